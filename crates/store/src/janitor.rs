//! The thread that looks after the segments that the writer is done with.
//!
//! Expired and damaged records are cleared away by one means: copying the rest of their segment to a new file, which
//! then takes the old one's name. Records keep their positions, so the order of admission and every cursor survive.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::catalog::{Catalog, Filed};
use crate::folder::Folder;
use crate::rows::Rows;
use crate::segment::Segment;
use crate::shared::{POISONED, Shared};
use crate::table::{Listing, Table};
use crate::unreadable::Unreadable;
use crate::{Config, DiskError, File, Room};

/// How often it looks for expired segments, and retries what a full disk refused.
const TICK: Duration = Duration::from_millis(500);
/// Expired records may take this fraction of what the living do. Nearly all segments die whole before that is reached,
/// and are never copied.
const DEAD_FRACTION: u64 = 10;
/// Less than this is not worth a rewrite.
const DEAD_BYTES_MIN: u64 = 32 * 1024;
const COPY_SIZE: usize = 256 * 1024;

pub(crate) struct Janitor {
    shared: Arc<Shared>,
    /// Locked for the length of a job, since the owner may lend a hand.
    folder: Mutex<Arc<Folder>>,
}

enum Job {
    Delete,
    Seal,
    Rewrite,
}

/// What to do about a segment that cannot be read in full.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BadSectors {
    WaitFor,
    /// Provided that the rest of the disk works.
    GiveUp,
}

impl Janitor {
    pub fn new(shared: Arc<Shared>, folder: Arc<Folder>) -> Self {
        Self { shared, folder: folder.into() }
    }

    pub fn run(&self) {
        let mut stalled_since: Option<Instant> = None;
        while !self.shared.is_closing() {
            let outcome = self.work(match stalled_since {
                Some(since) if since.elapsed() >= Unreadable::PATIENCE => BadSectors::GiveUp,
                _ => BadSectors::WaitFor,
            });
            if let (Err(error @ DiskError::Stalled(_)), None) = (&outcome, stalled_since) {
                tracing::warn!("cannot finish a segment for now: {error}");
            }
            let stalled = outcome.is_err();
            stalled_since = stalled.then(|| stalled_since.unwrap_or_else(Instant::now));
            let idle = |catalog: &mut Catalog| {
                !self.shared.is_closing() && (stalled || next_job(catalog, &self.shared.config).is_none())
            };
            drop(self.shared.janitor_bell.wait_timeout_while(self.shared.catalog(), TICK, idle));
        }
    }

    /// Does jobs until there are none, or one fails.
    pub fn work(&self, bad_sectors: BadSectors) -> Result<(), DiskError> {
        let folder = self.folder.lock().expect(POISONED);
        while !self.shared.is_closing() {
            self.shared.tail().failure().map_or(Ok(()), Err)?;
            let Some((job, segment)) = next_job(&self.shared.catalog(), &self.shared.config) else { break };
            let outcome = match job {
                Job::Delete => self.delete(&folder, &segment),
                Job::Seal => self.seal(&segment),
                Job::Rewrite => self.rewrite(&folder, &segment, bad_sectors),
            };
            if let Err(failure @ DiskError::Failed(_)) = &outcome {
                self.shared.report_trouble(Some(failure.clone()));
            }
            outcome?;
        }
        Ok(())
    }

    /// Needs no sync: if a loss of power brings the file back, everything in it has still expired.
    fn delete(&self, folder: &Folder, segment: &Segment) -> Result<(), DiskError> {
        folder.remove_segment(segment.number()).map_err(DiskError::stalled)?;
        self.shared.catalog().remove(segment.number());
        Ok(())
    }

    fn seal(&self, segment: &Segment) -> Result<(), DiskError> {
        let listings = segment.rows().listings();
        let listings = self.summarised(listings);
        let table = Table::write(&**segment.file(), segment.checksum(), &segment.rows(), &listings)?;
        let filter = segment.rows().filter();
        let mut catalog = self.shared.catalog();
        catalog.seal(Arc::new(Segment::sealed(segment.checksum(), segment.file().clone(), table)));
        catalog.set_filter(segment.number(), filter);
        Ok(())
    }

    fn rewrite(&self, folder: &Folder, segment: &Segment, bad_sectors: BadSectors) -> Result<(), DiskError> {
        let draft = folder.create_draft().map_err(DiskError::stalled)?;
        let written = self.copy_survivors(segment, &*draft).and_then(|(rows, unreadable)| {
            if !unreadable.is_empty() && bad_sectors == BadSectors::WaitFor {
                return Err(DiskError::Stalled("part of a segment cannot be read".into()));
            }
            let listings = self.summarised(rows.listings());
            let table = Table::write(&*draft, segment.checksum(), &rows, &listings)?;
            unreadable.confirm(&**segment.file(), &*draft).map_err(DiskError::stalled)?;
            folder.replace_segment_with_draft(segment.number()).map_err(DiskError::stalled)?;
            Ok((table, listings, rows.filter()))
        });
        // On a full disk, the writer needs the room more. A draft that stays is overwritten by the next.
        let (table, listings, filter) = written.inspect_err(|_| drop(folder.remove_draft()))?;
        // Else the damaged original could come back after what it lost had been fetched and stored again.
        folder.sync().map_err(DiskError::failed)?;

        let rewritten = Arc::new(Segment::sealed(segment.checksum(), draft, table));
        let lost = self.shared.catalog().replace(rewritten, &listings);
        self.shared.catalog().set_filter(segment.number(), filter);
        if lost > 0 {
            tracing::error!(segment = segment.number(), lost, "dropped damaged transactions, to fetch them from peers");
        }
        Ok(())
    }

    fn copy_survivors(&self, segment: &Segment, draft: &dyn File) -> Result<(Rows, Unreadable), DiskError> {
        let kept_from = self.shared.catalog().kept_from();
        let mut scanner = segment.scan(0..u32::MAX);
        let mut survivors = scanner.by_ref().filter(|(_, record)| record.transaction.id().slice() >= kept_from);
        let (mut rows, mut buffer) = (Rows::default(), Vec::new());
        loop {
            let start = rows.records_end();
            while buffer.len() < COPY_SIZE
                && let Some((_, record)) = survivors.next()
            {
                record.encode(segment.checksum(), rows.records_end(), &mut buffer);
                rows.add_record(rows.records_end(), &record);
            }
            if buffer.is_empty() {
                return Ok((rows, scanner.unreadable));
            }
            draft.write(start.into(), &buffer).map_err(DiskError::stalled)?;
            buffer.clear();
        }
    }

    fn summarised(&self, mut listings: Vec<Listing>) -> Vec<Listing> {
        listings.iter_mut().for_each(|listing| listing.summary = Some(self.shared.summary(listing.slice)));
        listings
    }
}

/// Deleting comes first because it needs no room, and sealing next because it frees memory.
fn next_job(catalog: &Catalog, config: &Config) -> Option<(Job, Arc<Segment>)> {
    let first = |job, wanted: fn(&Filed) -> bool| Some((job, catalog.finished().find(|filed| wanted(filed))?));
    first(Job::Delete, |filed| filed.usage.alive == 0)
        .or_else(|| first(Job::Seal, |filed| !filed.segment.is_sealed()))
        .or_else(|| first(Job::Rewrite, |filed| filed.damaged))
        .or_else(|| Some((Job::Rewrite, worth_compacting(catalog, config)?)))
        .map(|(job, filed)| (job, filed.segment.clone()))
}

/// The segment with the least to copy for the room it frees, if that room is needed.
fn worth_compacting<'a>(catalog: &'a Catalog, config: &Config) -> Option<&'a Filed> {
    let candidates = catalog.finished().filter(|filed| filed.usage.dead() >= DEAD_BYTES_MIN);
    let best = candidates.max_by_key(|filed| filed.usage.dead() * 1024 / filed.usage.size)?;
    let dead: u64 = catalog.finished().map(|filed| filed.usage.dead()).sum();
    let wasteful = dead > (catalog.size() - dead) / DEAD_FRACTION;
    let pressed = config.room_on_disk(catalog.size()) != Room::Plenty && best.usage.dead() >= best.usage.alive;
    (wasteful || pressed).then_some(best)
}
