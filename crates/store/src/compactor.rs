//! The thread that looks after the segments that the writer is done with.
//!
//! Expired and damaged records are cleared away by one means: copying the rest of their segment to a new file, which
//! then takes the old one's place. Records keep their positions, so the order of admission and every cursor survive.

mod jobs;
mod losses;
mod rewrite;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use self::jobs::{Job, Jobs, Sealing, unsealed};
use crate::ancestry_check::AncestryCheck;
use crate::catalog::Catalog;
use crate::error::POISONED;
use crate::expired::Cleared;
use crate::folder::{self, Folder, SegmentName};
use crate::index::Listing;
use crate::manifest;
use crate::quarantine::{Quarantine, Rule};
use crate::scrub::Scrub;
use crate::segment::Segment;
use crate::shared::Shared;
use crate::table::Table;
use crate::unreadable::read_into;
use crate::{DiskError, ReadError, Room};

/// How often it looks for expired segments, and retries what a full disk refused.
const TICK: Duration = Duration::from_millis(500);
/// How often it looks for files that have been removed or cut short. For a full pool that is 550 `open`s.
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The log names so many of the files that are no part of the pool.
const FOREIGN_NAMES_MAX: usize = 8;
/// The flood is still in a segment's last slices when it ends, and a look-up in a sealed one is a read.
const SEALING_DELAY: Duration = Duration::from_millis(750);

pub(crate) struct Compactor {
    shared: Arc<Shared>,
    /// Locked for the length of a job, since the owner may lend a hand.
    folder: Mutex<Arc<Folder>>,
    ancestry_check: Mutex<AncestryCheck>,
    /// Locked after the folder.
    quarantine: Mutex<Quarantine>,
    /// How long a pass of the scrub is to take, once the owner has said, and what the wall clock showed then.
    pub scrub_period: OnceLock<(Duration, u64)>,
    /// How long the check after damage stops for a lost parent, once the owner has said.
    pub patience: OnceLock<Duration>,
}

impl Compactor {
    pub fn new(shared: Arc<Shared>, folder: Arc<Folder>) -> Self {
        Self {
            shared,
            folder: folder.into(),
            ancestry_check: AncestryCheck::new().into(),
            quarantine: Quarantine::new().into(),
            scrub_period: OnceLock::new(),
            patience: OnceLock::new(),
        }
    }

    pub fn salvage_by(&self, rule: Rule) {
        self.quarantine.lock().expect(POISONED).rule = rule;
    }

    pub fn run(&self) {
        let (mut jobs, mut files_checked_at, mut scrub) = (Jobs::retried_after(TICK), Instant::now(), None);
        let mut unfinished = (0, 0);
        while !self.shared.is_closing() {
            let needs_its_format = self.folder.lock().expect(POISONED).needs_its_format();
            let has_doubt_ended = std::mem::take(&mut self.shared.catalog().lost.has_ended);
            if needs_its_format || has_doubt_ended || files_checked_at.elapsed() >= FILE_CHECK_INTERVAL {
                self.check_files();
                files_checked_at = Instant::now();
                let size = self.shared.catalog().size();
                if self.shared.config.room_on_disk(size, 0) != Room::Plenty {
                    self.save_unfinished_shares(&self.folder.lock().expect(POISONED), &mut unfinished);
                }
            }
            let outcome = self.work(&mut jobs, TICK);
            self.salvage();
            self.prove_returns();
            if let Some(&(period, began_ms)) = self.scrub_period.get() {
                let scrub = scrub.get_or_insert_with(|| Scrub::resumed(&self.shared, period, Instant::now(), began_ms));
                scrub.step(&self.shared, period, Instant::now());
            }
            if self.check_ancestry(TICK) || outcome == Ok(true) {
                continue;
            }
            let stalled = outcome.is_err() || jobs.error().is_some();
            jobs.sealing = Sealing::All;
            let idle = |catalog: &mut Catalog| {
                !self.shared.is_closing()
                    && !catalog.lost.has_ended
                    && (outcome.is_err() || jobs.next(catalog, &self.shared.config).is_none())
            };
            drop(self.shared.compactor_bell.wait_timeout_while(self.shared.catalog(), TICK, idle));
            let can_wait = |catalog: &mut Catalog| {
                unsealed(catalog) == 1
                    && !catalog.has_damaged_segment()
                    && !catalog.lost.has_ended
                    && !stalled
                    && !self.shared.is_closing()
            };
            drop(self.shared.compactor_bell.wait_timeout_while(self.shared.catalog(), SEALING_DELAY, can_wait));
            jobs.sealing = if unsealed(&self.shared.catalog()) > 1 { Sealing::AllButNewest } else { Sealing::All };
        }
        // This is the last chance, since only this run still knows the secret.
        let folder = self.folder.lock().expect(POISONED);
        let _ = self.restore_small_files(&folder).and_then(|()| self.save_losses(&folder));
        self.save_unfinished_shares(&folder, &mut unfinished);
    }

    /// Writes `format` and the manifest again where they are not as this run has left them.
    fn restore_small_files(&self, folder: &Folder) -> Result<(), DiskError> {
        let note_loss = &|name: &str| {
            self.shared.formats_lost.fetch_add(1, SeqCst);
            tracing::error!("the pool's `{name}` file has been removed, damaged or replaced; writing it again");
        };
        folder.restore_format(note_loss)?;
        self.shared.tail().failure().map_or(Ok(()), Err)?;
        folder.restore_marks(note_loss)?;
        let finished = Vec::from_iter(self.shared.catalog().finished().map(|filed| filed.segment.clone()));
        let entered = manifest::entered(folder.disk()).map_err(DiskError::stalled)?;
        for entry in finished.iter().filter(|it| !entered.contains(&it.name())).map(|it| it.entry()) {
            entry.add(folder.disk()).map_err(DiskError::stalled)?;
            note_loss(&entry.to_string());
            folder.sync().map_err(DiskError::failed)?;
        }
        Ok(())
    }

    /// Has the segments repaired whose files have been removed, cut short or replaced. One that was only removed is still open,
    /// so rewriting it loses nothing.
    pub fn check_files(&self) {
        let folder = self.folder.lock().expect(POISONED);
        if self.shared.tail().failure().is_some() {
            // A rewrite may have been left half done.
            return;
        }
        if let Err(error) = self.restore_small_files(&folder).and_then(|()| self.save_losses(&folder)) {
            self.shared.note_failure(error);
        }
        let catalog = self.shared.catalog();
        let living = catalog.finished().filter(|filed| filed.usage.alive > 0);
        let finished = living.map(|filed| (filed.segment.clone(), filed.segment.file_sizes()));
        let segments: Vec<_> = finished.chain(catalog.unfinished().map(|segment| (segment, 0..=u64::MAX))).collect();
        drop(catalog);
        for (segment, sizes) in segments {
            if folder.size_in_place(&segment).is_ok_and(|size| size.is_none_or(|size| !sizes.contains(&size))) {
                self.shared.report_damage(&segment);
            }
        }
        // If either fails, the next check will do it.
        let _ = self.report_foreign_files(&folder);
        let _ = self.quarantine.lock().expect(POISONED).review(&folder, &self.shared);
    }

    /// Takes in what earlier runs have put in quarantine, and looks for files that are no part of the pool.
    pub fn take_stock(&self) -> std::io::Result<()> {
        let (folder, mut quarantine) = (self.folder.lock().expect(POISONED), self.quarantine.lock().expect(POISONED));
        for (number, name) in folder::quarantined(folder.disk())? {
            quarantine.take_in(&folder, &self.shared, (number, name), None);
        }
        self.report_foreign_files(&folder)
    }

    fn report_foreign_files(&self, folder: &Folder) -> std::io::Result<()> {
        // The owner lists a segment before the writer makes its file.
        let is_in_use =
            |name: SegmentName| self.shared.catalog().segment(name.number).is_some_and(|it| it.name() == name);
        let all = folder.disk().list()?;
        let is_own = |name: &str| folder::is_own_name(name, is_in_use) || folder::is_quarantined_in_place(name, &all);
        let mut names = Vec::from_iter(all.iter().filter(|name| !is_own(name)));
        let count = names.len();
        if self.shared.catalog().set_foreign_files(count as u64) && count > 0 {
            names.sort_unstable();
            tracing::warn!(
                count,
                files = ?&names[..count.min(FOREIGN_NAMES_MAX)],
                "the pool's folder has files that are no part of the pool, and are never read; \
                 restore any transactions in them with `tidewire import`, and move them out"
            );
        }
        Ok(())
    }

    /// Finds more for the owner to salvage. Returns whether there will be more to do once it has.
    pub fn salvage(&self) -> bool {
        let folder = self.folder.lock().expect(POISONED);
        self.quarantine.lock().expect(POISONED).advance(&folder, &self.shared)
    }

    /// Goes on with the check that follows damage, for about so long. Returns whether it could go on at once.
    pub fn check_ancestry(&self, time: Duration) -> bool {
        let folder = self.folder.lock().expect(POISONED).clone();
        let (mut check, began) = (self.ancestry_check.lock().expect(POISONED), Instant::now());
        while check.step(&self.shared, folder.disk(), self.patience.get().copied().unwrap_or(Duration::MAX)) {
            if began.elapsed() >= time || self.shared.is_closing() {
                return true;
            }
        }
        let folder = self.folder.lock().expect(POISONED);
        let mut catalog = self.shared.catalog();
        let kept_from = catalog.kept_from();
        let closed = catalog.ancestry.expire_before(kept_from);
        drop(catalog);
        closed
            .into_iter()
            .for_each(|segment| _ = folder.close_gap(segment).map_err(|error| self.shared.note_failure(error)));
        false
    }

    /// Tries each job that there is, and returns the error of one that has failed.
    pub fn finish_jobs(&self) -> Result<(), DiskError> {
        let mut jobs = Jobs::tried_once();
        self.work(&mut jobs, Duration::MAX)?;
        jobs.error().cloned().map_or(Ok(()), Err)
    }

    /// Does jobs for about so long, since expiry may bring them as fast as they are done. Returns whether there may be more.
    /// It fails only if the store has.
    fn work(&self, jobs: &mut Jobs, time: Duration) -> Result<bool, DiskError> {
        let (folder, began) = (self.folder.lock().expect(POISONED), Instant::now());
        while !self.shared.is_closing() && began.elapsed() < time {
            self.shared.tail().failure().map_or(Ok(()), Err)?;
            folder.check_path().map_err(|error| self.shared.note_failure(error))?;
            self.retry_failed_reads();
            let damage_found = self.shared.catalog().stats().damage_found;
            folder.record_later_tags(&self.shared.runs, damage_found);
            let Some((job, segment)) = jobs.next(&self.shared.catalog(), &self.shared.config) else {
                jobs.forget_needless();
                return Ok(false);
            };
            let outcome = match job {
                Job::Delete => self.delete(&folder, &segment),
                // The release that `format` may still name would not find a file that has been renamed.
                _ if folder.needs_its_format() => folder.check_identity(),
                Job::Seal => self.seal(&folder, &segment),
                Job::Tag => self.tag(&folder, &segment),
                Job::Repair | Job::Compact => {
                    self.rewrite(&folder, &segment, jobs.may_give_up_in(&segment) && self.has_room_for_two(&segment))
                }
            };
            match outcome.map_err(|error| self.shared.note_failure(error)) {
                Err(failure @ DiskError::Failed(_)) => return Err(failure),
                outcome => jobs.note_outcome(job, &segment, outcome),
            }
        }
        Ok(true)
    }

    /// Whether the pool can hold a segment's copy as well as its original. If not, it takes nothing until expiry makes room.
    fn has_room_for_two(&self, segment: &Segment) -> bool {
        let catalog = self.shared.catalog();
        catalog.size() + catalog.usage(segment.number()).size <= self.shared.config.max_size
    }

    /// A segment is rewritten only if its read fails again, so a disk that was away for a moment costs no copying.
    fn retry_failed_reads(&self) {
        let failed_reads = self.shared.catalog().failed_reads();
        for (segment, ReadError { offset, size, .. }) in &failed_reads {
            if read_into(&**segment.file(), *offset, &mut vec![0; *size]).is_err() {
                return;
            }
            self.shared.catalog().forget_failed_read(segment.number());
        }
        if !failed_reads.is_empty() {
            tracing::info!("the disk can be read again");
        }
    }

    fn delete(&self, folder: &Folder, segment: &Segment) -> Result<(), DiskError> {
        let number = segment.number();
        let strike = || {
            folder.change_roll(|roll| _ = roll.remove(&number))?;
            manifest::strike(folder.disk(), number).map_err(DiskError::stalled)
        };
        self.note_cleared(folder, Cleared::of_segment(segment, &self.shared));
        // Without room for that entry, a crash may leave the file behind, as one that is no part of the pool.
        let is_marked = manifest::begin_deletion(folder.disk(), segment.name()).is_ok();
        (!is_marked).then(strike).transpose()?;
        folder.sync().map_err(DiskError::failed)?;
        folder.remove_segment(segment).map_err(DiskError::stalled)?;
        folder.sync().map_err(DiskError::failed)?;
        is_marked.then(strike).transpose()?;
        self.shared.catalog().remove(number);
        Ok(())
    }

    /// Call it before expired records leave the files, and sync the folder in between.
    fn note_cleared(&self, folder: &Folder, more: Cleared) {
        let old = self.shared.catalog().cleared;
        folder.set_cleared(old, old.and(more));
        self.shared.catalog().cleared = old.and(more);
    }

    fn seal(&self, folder: &Folder, segment: &Segment) -> Result<(), DiskError> {
        let listings = segment.rows().listings();
        let listings = self.summarised(listings);
        let table = Table::write(&**segment.file(), segment.checksum(), &segment.rows(), &listings)?;
        folder.save_times(segment.entry(), segment.rows().times());
        let landmarks = segment.rows().landmarks().clone();
        folder.save_shares(segment.entry(), &listings, &landmarks);
        let sealed = Segment::sealed(segment.name(), segment.checksum(), segment.file().clone(), table);
        sealed.set_landmarks(landmarks);
        self.shared.catalog().seal(Arc::new(sealed));
        Ok(())
    }

    /// Gives a sealed file a [name](SegmentName) that no copy has from while it grew.
    fn tag(&self, folder: &Folder, segment: &Segment) -> Result<(), DiskError> {
        if folder.size_under_name(segment).map_err(DiskError::stalled)?.is_none() {
            self.shared.report_damage(segment);
            return Ok(());
        }
        let (disk, tagged) = (folder.disk(), Arc::new(segment.renamed(SegmentName::fresh(segment.number()))));
        let entry = tagged.entry();
        // A second name keeps its times, and needs no new file.
        let entered = disk.link(&segment.entry().to_string(), &entry.to_string()).or_else(|_| entry.add(disk));
        entered.map_err(DiskError::stalled)?;
        folder.sync().map_err(DiskError::failed)?;
        let swapping = self.shared.swapping.lock().expect(POISONED);
        match folder.move_durably(&segment.name().to_string(), &tagged.name().to_string()) {
            Err(DiskError::Stalled(cause)) => {
                let _ = folder.remove(&entry.to_string());
                return Err(DiskError::Stalled(cause));
            }
            outcome => outcome?,
        }
        self.shared.catalog().rename(tagged);
        self.shared.swaps.fetch_add(1, SeqCst);
        drop(swapping);
        // An old entry that stays has no file, and so does not count.
        let _ = entry.set(disk);
        folder.sync().map_err(DiskError::failed)
    }

    fn summarised(&self, mut listings: Vec<Listing>) -> Vec<Listing> {
        listings.iter_mut().for_each(|listing| listing.summary = self.shared.summary(listing.slice).ok());
        listings
    }
}
