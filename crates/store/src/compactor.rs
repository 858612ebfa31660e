//! The thread that looks after the segments that the writer is done with.
//!
//! Expired and damaged records are cleared away by one means: copying the rest of their segment to a new file, which
//! then takes the old one's name. Records keep their positions, so the order of admission and every cursor survive.

mod copies;
mod rewrite;

use std::io::ErrorKind;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use crate::ancestry_check::AncestryCheck;
use crate::catalog::{Catalog, Filed};
use crate::doubt::Reach;
use crate::error::POISONED;
use crate::expired::Cleared;
use crate::folder::Folder;
use crate::foreign::Owner;
use crate::history::Signature;
use crate::index::Listing;
use crate::partial::{Pace, Partials, is_short_of_room};
use crate::quarantine::{Quarantine, Rule};
use crate::scrub::Scrub;
use crate::segment::Segment;
use crate::shared::Shared;
use crate::table::Table;
use crate::unreadable::{Unreadable, read_into};
use crate::{Config, DiskError, ReadError, Room};

/// How often it looks for expired segments, and retries what a full disk refused.
const TICK: Duration = Duration::from_millis(500);
/// How often it looks for files that have been removed or cut short. For a full pool that is 550 `open`s.
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Expired records may take this fraction of what the living do. Nearly all segments die whole before that is reached,
/// and are never copied.
const DEAD_FRACTION: u64 = 10;
/// Less than this is not worth a rewrite.
const DEAD_BYTES_MIN: u64 = 32 * 1024;
/// The flood is still in a segment's last slices when it ends, and a look-up in a sealed one is a read.
const SEALING_DELAY: Duration = Duration::from_millis(750);

pub(crate) struct Compactor {
    shared: Arc<Shared>,
    /// Locked for the length of a job, since the owner may lend a hand.
    folder: Mutex<Arc<Folder>>,
    ancestry_check: Mutex<AncestryCheck>,
    /// Locked after the folder.
    quarantine: Mutex<Quarantine>,
    /// Likewise.
    partials: Mutex<Partials>,
    /// How long a pass of the scrub is to take, once the owner has said.
    pub scrub_period: OnceLock<Duration>,
    /// How long the check after damage stops for a lost parent, once the owner has said.
    pub patience: OnceLock<Duration>,
}

enum Job {
    Delete,
    Seal,
    Rewrite,
}

/// What to do about a segment that cannot be read in full.
#[derive(Clone, Copy)]
pub(crate) enum BadSectors {
    WaitFor,
    /// Provided that the rest of the disk works. Its file is kept in quarantine.
    GiveUp,
    /// The same, for the one segment that has been waited for long enough.
    GiveUpIn(u64),
}

/// A job that failed.
pub(crate) struct Stall {
    segment: u64,
    pub error: DiskError,
}

impl BadSectors {
    fn may_give_up_in(self, segment: &Segment) -> bool {
        match self {
            Self::WaitFor => false,
            Self::GiveUp => true,
            Self::GiveUpIn(number) => number == segment.number(),
        }
    }
}

impl Compactor {
    pub fn new(shared: Arc<Shared>, folder: Arc<Folder>) -> Self {
        Self {
            shared,
            folder: folder.into(),
            ancestry_check: AncestryCheck::new().into(),
            quarantine: Quarantine::new().into(),
            partials: Mutex::default(),
            scrub_period: OnceLock::new(),
            patience: OnceLock::new(),
        }
    }

    pub fn salvage_by(&self, rule: Rule) {
        self.quarantine.lock().expect(POISONED).rule = rule;
    }

    pub fn run(&self) {
        let (mut stalled_on, mut files_checked_at) = (None::<(u64, Instant)>, Instant::now());
        let mut scrub = Scrub::new();
        while !self.shared.is_closing() {
            let needs_its_format = self.folder.lock().expect(POISONED).needs_its_format();
            if needs_its_format || files_checked_at.elapsed() >= FILE_CHECK_INTERVAL {
                self.check_files(Pace::Usual);
                files_checked_at = Instant::now();
            }
            let outcome = self.work(match stalled_on {
                Some((segment, since)) if since.elapsed() >= Unreadable::TIMEOUT => BadSectors::GiveUpIn(segment),
                _ => BadSectors::WaitFor,
            });
            if let (Err(Stall { error: error @ DiskError::Stalled(_), .. }), None) = (&outcome, stalled_on) {
                tracing::warn!("cannot finish a segment for now: {error}");
            }
            let stalled = outcome.is_err();
            stalled_on = outcome.err().map(|Stall { segment, .. }| {
                stalled_on.filter(|&(earlier, _)| earlier == segment).unwrap_or((segment, Instant::now()))
            });
            self.salvage();
            self.scrub_period.get().inspect(|&&period| scrub.step(&self.shared, period, Instant::now()));
            if self.check_ancestry(TICK) {
                continue;
            }
            let idle = |catalog: &mut Catalog| {
                !self.shared.is_closing() && (stalled || next_job(catalog, &self.shared.config).is_none())
            };
            drop(self.shared.compactor_bell.wait_timeout_while(self.shared.catalog(), TICK, idle));
            let can_wait = |catalog: &mut Catalog| {
                let unsealed = catalog.finished().filter(|filed| !filed.segment.is_sealed()).count();
                unsealed == 1 && !catalog.has_damaged_segment() && !stalled && !self.shared.is_closing()
            };
            drop(self.shared.compactor_bell.wait_timeout_while(self.shared.catalog(), SEALING_DELAY, can_wait));
        }
        // This is the last chance, since only this run still knows the secret.
        let _ = self.folder.lock().expect(POISONED).restore_format(&self.shared.formats_lost);
    }

    /// Has the segments repaired whose files have been removed, cut short or replaced. One that was only removed is still open,
    /// so rewriting it loses nothing.
    pub fn check_files(&self, pace: Pace) {
        let folder = self.folder.lock().expect(POISONED);
        if self.shared.tail().failure().is_some() {
            // A rewrite may have been left half done.
            return;
        }
        if let Err(error) = folder.restore_format(&self.shared.formats_lost) {
            self.shared.note_failure(error);
        }
        if folder.check_path().is_err() {
            return;
        }
        let catalog = self.shared.catalog();
        let finished = catalog.finished().map(|filed| (filed.segment.clone(), filed.segment.file_sizes()));
        let segments: Vec<_> = finished.chain(catalog.unfinished().map(|segment| (segment, 0..=u64::MAX))).collect();
        drop(catalog);
        for (segment, sizes) in segments {
            let size = folder.open_segment(segment.number()).and_then(|file| file.size());
            // One that is still open under its name is at least as long a moment later, and need not be read.
            let is_longer = |size| segment.has_file() && segment.file().size().is_ok_and(|own| own < size);
            let is_odd = |size| is_longer(size) || has_lost_its_name(&folder, &segment);
            let is_another = |size| !sizes.contains(&size) || is_odd(size) && is_displaced(&folder, &segment);
            let is_gone = |error: std::io::Error| match error.kind() {
                ErrorKind::PermissionDenied if segment.has_file() => {
                    folder.has_another_than(segment.number(), &**segment.file())
                }
                kind => kind == ErrorKind::NotFound,
            };
            if size.map_or_else(is_gone, is_another) {
                self.shared.report_damage(&segment);
            }
        }
        self.move_over_to_copies(&folder, pace);
        self.quarantine_returned_files(&folder);
        let watched = folder.watch_all(|number| {
            let segment = self.shared.catalog().segment(number);
            segment.is_some_and(|it| it.has_file() && it.file().is_joined())
        });
        let _ = watched.map_err(|error| self.shared.note_failure(error));
        // If this or the listing fails, the next check will do it.
        let _ = self.partials.lock().expect(POISONED).review(&folder, &self.shared, pace);
        let mut quarantine = self.quarantine.lock().expect(POISONED);
        quarantine.retry();
        let _ = quarantine.list(&folder, &self.shared, None);
    }

    /// Whether a segment's file has come back or been replaced since the last check.
    pub fn has_overlooked_a_file(&self, folder: &Folder) -> bool {
        let is_strange = |&number: &u64| {
            let segment = self.shared.catalog().segment(number);
            segment.is_none_or(|segment| {
                folder.open_segment(number).is_err_and(|error| error.kind() != ErrorKind::NotFound)
                    || segment.is_sealed() && may_be_copied_in(folder, &segment)
                    || is_displaced(folder, &segment)
            })
        };
        let look = || folder.segments().map_or(true, |numbers| numbers.iter().any(is_strange));
        // A job that is under way looks like that too, so that one is waited for.
        folder.peek(look) && {
            let _no_job = self.folder.lock().expect(POISONED);
            look()
        }
    }

    /// Takes in what earlier runs have set aside.
    pub fn take_in_set_aside(&self) -> std::io::Result<()> {
        let folder = self.folder.lock().expect(POISONED);
        self.partials.lock().expect(POISONED).review(&folder, &self.shared, Pace::Usual)?;
        self.list_quarantine(&folder, None)
    }

    /// Takes in the files that the folder has in quarantine.
    fn list_quarantine(&self, folder: &Folder, known: Option<(String, Reach)>) -> std::io::Result<()> {
        self.quarantine.lock().expect(POISONED).list(folder, &self.shared, known)
    }

    /// Finds more for the owner to salvage. Returns whether there will be more to do once it has.
    pub fn salvage(&self) -> bool {
        let folder = self.folder.lock().expect(POISONED);
        folder.check_path().is_ok() && self.quarantine.lock().expect(POISONED).advance(&folder, &self.shared)
    }

    fn quarantine_returned_files(&self, folder: &Folder) {
        for number in folder.segments().unwrap_or_default() {
            // The owner lists a segment before the writer makes its file.
            let has_returned = self.shared.catalog().segment(number).is_none();
            let set_aside = || match folder.owner_of(number) {
                Owner::ThisPool | Owner::Unread => folder.set_aside(number),
                Owner::Unknown | Owner::AnotherPool => folder.disown(number),
            };
            if has_returned && let Err(error) = set_aside() {
                self.shared.note_failure(error);
            }
        }
    }

    /// Goes on with the check that follows damage, for about so long. Returns whether it could go on at once.
    pub fn check_ancestry(&self, time: Duration) -> bool {
        let (mut check, began) = (self.ancestry_check.lock().expect(POISONED), Instant::now());
        while check.step(&self.shared, self.patience.get().copied().unwrap_or(Duration::MAX)) {
            if began.elapsed() >= time || self.shared.is_closing() {
                return true;
            }
        }
        let folder = self.folder.lock().expect(POISONED);
        let mut catalog = self.shared.catalog();
        let kept_from = catalog.kept_from();
        let closed = catalog.ancestry.expire_before(kept_from);
        drop(catalog);
        closed.into_iter().filter(|_| folder.check_path().is_ok()).for_each(|segment| folder.forget_gap(segment));
        false
    }

    /// Does jobs until there are none, or one fails.
    pub fn work(&self, bad_sectors: BadSectors) -> Result<(), Stall> {
        let folder = self.folder.lock().expect(POISONED);
        while !self.shared.is_closing() {
            self.shared.tail().failure().map_or(Ok(()), |error| Err(Stall { segment: 0, error }))?;
            folder.check_path().map_err(|error| Stall { segment: 0, error })?;
            self.retry_failed_reads();
            let damage_found = self.shared.catalog().stats().damage_found;
            folder.record_later_tags(&self.shared.runs, damage_found);
            let Some((job, segment)) = next_job(&self.shared.catalog(), &self.shared.config) else { break };
            let (number, may_set_aside) = (segment.number(), !matches!(job, Job::Seal));
            may_set_aside.then(|| self.partials.lock().expect(POISONED).retire(&segment));
            let outcome = match job {
                Job::Delete => self.delete(&folder, &segment),
                Job::Seal => self.seal(&folder, &segment),
                Job::Rewrite => {
                    let may_give_up = bad_sectors.may_give_up_in(&segment) && self.has_room_for_two(&segment);
                    self.rewrite(&folder, &segment, may_give_up)
                }
            };
            drop(segment);
            if let Err(DiskError::Stalled(_)) = outcome {
                let _ = self.partials.lock().expect(POISONED).make_way(&folder, &self.shared);
            }
            outcome.map_err(|error| Stall { segment: number, error: self.shared.note_failure(error) })?;
            if may_set_aside && is_short_of_room(&self.shared) {
                // The next job may need the room. If this fails, the next check of the files will do it.
                let _ = self.partials.lock().expect(POISONED).review(&folder, &self.shared, Pace::Usual);
            }
        }
        Ok(())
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
            folder.set_count(number, None).map_err(DiskError::stalled)
        };
        self.note_cleared(folder, Cleared::of_segment(segment, &self.shared));
        let is_its_own = || {
            !folder.may_have_rest(number)
                && !may_be_copied_in(folder, segment)
                && !folder.owner_of(number).may_be_another()
        };
        // Without that entry, the next run takes a file that is left for one that has come back, and reads it.
        let is_marked = is_its_own() && folder.begin_deletion(number).is_ok();
        (!is_marked).then(strike).transpose()?;
        folder.sync().map_err(DiskError::failed)?;
        if is_its_own() {
            folder.remove_segment(number).map_err(DiskError::stalled)?;
        } else {
            folder.set_aside(number)?;
            self.list_quarantine(folder, None).map_err(DiskError::stalled)?;
        }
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
        folder.save_times(segment.number(), table.count(), segment.rows().times());
        folder.sign(Signature::of_index(segment.number(), &table));
        let sealed = Segment::sealed(segment.checksum(), segment.file().clone(), table);
        self.shared.catalog().seal(Arc::new(sealed.without(segment.dropped.clone())));
        Ok(())
    }

    fn summarised(&self, mut listings: Vec<Listing>) -> Vec<Listing> {
        listings.iter_mut().for_each(|listing| listing.summary = self.shared.summary(listing.slice).ok());
        listings
    }
}

/// Whether the file that has a segment's name is not known to be as the store left it.
fn may_be_copied_in(folder: &Folder, segment: &Segment) -> bool {
    let size = folder.open_segment(segment.number()).and_then(|file| file.size());
    segment.was_found_lacking()
        || size.map_or_else(|error| error.kind() != ErrorKind::NotFound, |size| !segment.file_sizes().contains(&size))
        || is_replaced(folder, segment)
}

fn is_replaced(folder: &Folder, segment: &Segment) -> bool {
    folder.open_segment(segment.number()).is_ok_and(|named| segment.is_replaced_by(&*named))
}

/// Whether the file that has a segment's name is known not to be the one that is open.
fn has_lost_its_name(folder: &Folder, segment: &Segment) -> bool {
    folder.open_segment(segment.number()).is_ok_and(|named| segment.is_other_than(&*named))
}

/// Whether another file, or another pool's, may have taken a segment's name. There are too many sealed ones to read each for that.
fn is_displaced(folder: &Folder, segment: &Segment) -> bool {
    match has_lost_its_name(folder, segment) {
        true => is_replaced(folder, segment) || folder.owner_of(segment.number()) != Owner::ThisPool,
        false => !segment.is_sealed() && folder.owner_of(segment.number()).may_be_another(),
    }
}

/// Deleting comes first because it needs no room, and sealing next because it frees memory.
fn next_job(catalog: &Catalog, config: &Config) -> Option<(Job, Arc<Segment>)> {
    let first = |job, wanted: &dyn Fn(&Filed) -> bool| Some((job, catalog.finished().find(|filed| wanted(filed))?));
    // Sealing writes to the file, where somebody who is copying it in would.
    let is_lacking = |filed: &Filed| filed.segment.was_found_lacking() || catalog.is_damaged(filed.segment.number());
    first(Job::Delete, &|filed| filed.usage.alive == 0)
        .or_else(|| first(Job::Seal, &|filed| !filed.segment.is_sealed() && !is_lacking(filed)))
        .or_else(|| first(Job::Rewrite, &|filed| is_lacking(filed) || catalog.needs_repair(filed.segment.number())))
        .or_else(|| Some((Job::Rewrite, worth_compacting(catalog, config)?)))
        .map(|(job, filed)| (job, filed.segment.clone()))
}

/// The segment with the least to copy for the room it frees, if that room is needed.
fn worth_compacting<'a>(catalog: &'a Catalog, config: &Config) -> Option<&'a Filed> {
    let candidates =
        catalog.finished().filter(|filed| filed.dead() >= DEAD_BYTES_MIN && !filed.segment.file().is_joined());
    let best = candidates.max_by_key(|filed| filed.dead() * 1024 / filed.usage.size)?;
    let dead: u64 = catalog.finished().map(|filed| filed.dead()).sum();
    let wasteful = dead > (catalog.size() - dead) / DEAD_FRACTION;
    let pressed = config.room_on_disk(catalog.size(), 0) != Room::Plenty && best.dead() >= best.usage.alive;
    (wasteful || pressed).then_some(best)
}
