//! The thread that appends the tail to the log, and syncs it.
//!
//! A segment is synced before the next one's file is made, so only the newest file can ever have a torn end. An OK takes a
//! sync of the segment and then one of the watermark, or only the first within [prepared](crate::prepared) space.
//!
//! What nobody waits for is only [secured](crate::securing).

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::DiskError;
use crate::chunk::Chunk;
use crate::error::POISONED;
use crate::folder::Folder;
use crate::manifest::{self, Watermark};
use crate::prepared::{Demand, Filler, SECTOR, STRETCH};
use crate::securing::{End, Securing};
use crate::segment::Segment;
use crate::shared::Shared;
use crate::unreadable;

/// How long less than a batch may wait to be written, and how often a disk that takes no writes is tried again.
const TICK: Duration = Duration::from_millis(250);
/// A sync that several have shared, and that still carried little, is followed by the next no sooner than this after it began.
/// That bounds the CPU that syncs take on a fast disk, and delays neither a lone client nor batches.
const SYNC_INTERVAL_MIN: Duration = Duration::from_millis(1);
const LITTLE_BYTES: u64 = 6 << 10;
/// Beyond this the writer syncs unasked, so that a submission never waits for a whole segment of relayed transactions.
const UNSYNCED_BYTES_MAX: u32 = 16 << 20;
/// The system caches a large write in large pieces, and would then go through a whole one for each small sync.
const FILLER_WRITE_BYTES: u32 = 64 << 10;

pub(crate) struct Writer {
    shared: Arc<Shared>,
    folder: Arc<Folder>,
    segment: Arc<Segment>,
    /// Offsets in that segment.
    written: u32,
    synced: u32,
    secured: u32,
    securing: Securing,
    /// Where its prepared space ends, or zero.
    prepared: u32,
    /// Whether the rest of it is left unwritten, since all of it has expired while the disk was full.
    is_abandoned: bool,
    demand: Demand,
    batch: Vec<Arc<Chunk>>,
    buffer: Vec<u8>,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, folder: Arc<Folder>, segment: Arc<Segment>) -> Self {
        let (demand, batch, buffer) = (Demand::new(), Vec::new(), Vec::new());
        let (written, synced, secured, prepared, is_abandoned) = Default::default();
        Self {
            shared,
            folder,
            segment,
            written,
            synced,
            secured,
            securing: Securing::new(),
            prepared,
            is_abandoned,
            demand,
            batch,
            buffer,
        }
    }

    /// Gives the run its first file, unless it has that. On a disk with no room for one it is tried again at each tick.
    pub fn begin(&self) -> Result<(), DiskError> {
        if self.segment.has_file() {
            return Ok(());
        }
        self.folder.check_identity()?;
        let gaps = self.shared.catalog().ancestry.gaps();
        gaps.into_iter().try_for_each(|segment| self.folder.record_gap(segment))?;
        self.enter_last_segment()?;
        self.strike_missing_segments()?;
        let file = self.folder.record_run(&self.shared.runs, self.segment.number())?;
        let mut catalog = self.shared.catalog();
        self.segment.set_file(file);
        catalog.set_writing(self.segment.number());
        self.shared.compactor_bell.notify_one();
        Ok(())
    }

    /// The start may have had no room for that. One that is not entered, and not of the last run, would pass for foreign.
    fn enter_last_segment(&self) -> Result<(), DiskError> {
        let last = self.shared.catalog().unfinished();
        last.map_or(Ok(()), |last| last.entry().set(self.folder.disk()).map_err(DiskError::stalled))
    }

    /// Nor may it have had room to record their loss. A file that came back would then get a place that streams have passed.
    fn strike_missing_segments(&self) -> Result<(), DiskError> {
        let enrolled = self.folder.enrolled();
        for missing in enrolled.into_iter().filter(|&number| self.shared.catalog().segment(number).is_none()) {
            self.folder.record_gap(missing)?;
            manifest::strike(self.folder.disk(), missing).map_err(DiskError::stalled)?;
            self.folder.change_roll(|roll| _ = roll.remove(&missing))?;
        }
        Ok(())
    }

    pub fn run(mut self) {
        let mut rested_at = Instant::now();
        loop {
            let is_securing = self.wait_for_work();
            // Only now, since a rest that is over before anyone asks again would cost a wake-up for nothing.
            std::thread::sleep(rested_at.saturating_duration_since(Instant::now()));
            let (closing, began) = (self.shared.is_closing(), Instant::now());
            let (waiters, is_flush) = self.shared.tail().take_waiters();
            if waiters.len() > 1 && self.shared.tail().unwritten_bytes() < LITTLE_BYTES {
                rested_at = began + SYNC_INTERVAL_MIN;
            }

            let outcome = self.end_securing().and_then(|()| self.catch_up()).and_then(|()| {
                match (closing || is_flush, waiters.is_empty()) {
                    (true, _) => self.finish(),
                    (false, false) => self.sync_for_clients(began),
                    (false, true) => self.sync_if_due().and_then(|()| self.secure(is_securing)),
                }
            });
            self.shared.report_trouble(outcome.clone().err());
            waiters.into_iter().for_each(|waiter| waiter(outcome.clone()));
            if closing {
                return;
            }
        }
    }

    /// Returns whether all that there is by then is to be secured.
    fn wait_for_work(&mut self) -> bool {
        let (mut tail, began) = (self.shared.tail(), Instant::now());
        loop {
            let secures_at = self.securing.due_at(tail.has_served());
            let wait = secures_at.min(began + TICK).saturating_duration_since(Instant::now());
            let has_work =
                tail.waiters() > 0 || tail.has_securing_ended || tail.has_batch() && tail.trouble().is_none();
            if has_work || wait.is_zero() || self.shared.is_closing() {
                let is_due = Instant::now() >= secures_at;
                if is_due {
                    tail.begin_securing();
                    self.securing.note_due(tail.trouble().is_some());
                }
                return is_due;
            }
            tail = self.shared.writer_bell.wait_timeout(tail, wait).expect(POISONED).0;
        }
    }

    fn secure(&mut self, is_due: bool) -> Result<(), DiskError> {
        if is_due && self.secured.max(self.synced) < self.written {
            let end = (self.written, self.shared.tail().written());
            let secured = self.securing.begin(&self.shared, self.segment.file(), end)?;
            secured.map_or(Ok(()), |end| self.note_secured(end))?;
        }
        Ok(())
    }

    fn end_securing(&mut self) -> Result<(), DiskError> {
        let has_ended = self.shared.tail().has_securing_ended;
        let secured = if has_ended { self.securing.join(&self.shared)? } else { None };
        secured.map_or(Ok(()), |end| self.note_secured(end))
    }

    fn note_secured(&mut self, (offset, last): End) -> Result<(), DiskError> {
        self.folder.check_identity()?;
        // It only helps a start to tell damage from a torn end.
        let _ =
            self.folder.write_watermark(Watermark { segment: self.segment.number(), offset, prepared: self.prepared });
        self.secured = offset;
        self.check_name();
        self.shared.tail().mark_secured(last);
        Ok(())
    }

    /// Writes at least everything that has been appended by now.
    fn catch_up(&mut self) -> Result<(), DiskError> {
        let (last, active) = {
            let tail = self.shared.tail();
            tail.failure().map_or(Ok((tail.last(), tail.active())), Err)?
        };
        self.folder.check_identity()?;
        self.begin()?;
        // The next write would hide that the file has been cut short, by leaving a hole.
        if self.segment.file().size().is_ok_and(|size| self.has_lost_its_end(size)) {
            self.shared.report_damage(&self.segment);
        }
        while !self.shared.tail().is_written(last) || self.segment.number() < active {
            self.batch.clear();
            self.batch.extend(self.shared.tail().batch(self.segment.number()).cloned());
            if self.batch.is_empty() { self.next_segment() } else { self.write_or_abandon_batch() }?;
        }
        Ok(())
    }

    /// Whether the file has been cut short, or overwritten by an older copy of itself.
    fn has_lost_its_end(&self, size: u64) -> bool {
        const CHECKED: u32 = 8;
        let is_filler = |offset| {
            let bytes = unreadable::read(&**self.segment.file(), offset, CHECKED as usize);
            bytes.is_ok_and(|bytes| Filler::of(self.segment.checksum()).matches(offset, &bytes))
        };
        size < self.written.max(self.prepared).into() || self.prepared > 0 && is_filler(self.written - CHECKED)
    }

    /// Only a finished segment is deleted. A disk that has no room to finish it would otherwise stay full for good.
    fn write_or_abandon_batch(&mut self) -> Result<(), DiskError> {
        if !self.is_abandoned {
            let outcome = self.write_batch();
            let (number, active) = (self.segment.number(), || self.shared.tail().active());
            let is_dead = || number < active() && self.shared.catalog().usage(number).alive == 0;
            if !(matches!(outcome, Err(DiskError::Stalled(_))) && is_dead()) {
                return outcome;
            }
            self.is_abandoned = true;
        }
        self.shared.tail().mark_written(&self.batch);
        Ok(())
    }

    /// A write that fails is simply made again later: the records stay in the tail until one succeeds.
    fn write_batch(&mut self) -> Result<(), DiskError> {
        self.buffer.clear();
        self.batch.iter().for_each(|chunk| chunk.encode(self.segment.checksum(), &mut self.buffer));
        if self.prepared > 0 && !self.suits_prepared() {
            self.give_up_prepared()?;
        }
        self.shared.before_write.get().inspect(|call| call());
        self.segment.file().write(self.written.into(), &self.buffer).map_err(DiskError::stalled)?;
        self.written += self.buffer.len() as u32;
        self.shared.tail().mark_written(&self.batch);
        Ok(())
    }

    /// Whether a start could tell if the batch in the buffer had arrived.
    fn suits_prepared(&self) -> bool {
        let filler = Filler::of(self.segment.checksum());
        let mut origins = self.batch.iter().flat_map(|it| (0..it.count()).map(|at| it.position(at).origin()));
        self.written + self.buffer.len() as u32 + SECTOR <= self.prepared
            && !origins.any(|origin| filler.fills_sector(origin, &self.buffer[(origin - self.written) as usize..]))
    }

    fn sync_for_clients(&mut self, began: Instant) -> Result<(), DiskError> {
        let bytes @ 1.. = self.written - self.synced else { return Ok(()) };
        self.demand.note_request(began, bytes);
        let has_room = || self.shared.config.has_room_to_spare(self.shared.catalog().size());
        let wants_more = self.prepared == 0 && self.demand.is_high() && has_room();
        self.sync(if wants_more { self.write_filler().unwrap_or(0) } else { self.prepared })?;
        self.demand.note_answer();
        self.securing.note_sync(began);
        Ok(())
    }

    fn sync_if_due(&mut self) -> Result<(), DiskError> {
        let is_idle = self.prepared > 0 && self.demand.pause() >= TICK;
        if is_idle || self.written - self.synced >= UNSYNCED_BYTES_MAX { self.finish() } else { Ok(()) }
    }

    /// Syncs what is written, with any filler behind it, which ends at `prepared`.
    fn sync(&mut self, prepared: u32) -> Result<(), DiskError> {
        if self.synced < self.written {
            self.segment.file().sync().map_err(DiskError::failed)?;
            self.securing.join(&self.shared)?;
            self.folder.check_identity()?;
            let watermark = Watermark { segment: self.segment.number(), offset: self.written, prepared };
            match self.prepared {
                0 => self.folder.set_watermark(watermark)?,
                _ => drop(self.folder.write_watermark(watermark)?),
            }
            (self.synced, self.prepared) = (self.written, prepared);
            self.check_name();
            self.shared.tail().mark_written_as_synced();
        }
        Ok(())
    }

    /// Returns where it ends, unless the disk has no room for it.
    fn write_filler(&self) -> Option<u32> {
        let stretch = STRETCH.min(self.shared.config.segment_size() as u32);
        let (filler, end) = (Filler::of(self.segment.checksum()), (self.written + stretch).next_multiple_of(SECTOR));
        let mut start = self.written;
        while start < end {
            let next = (start + 1).next_multiple_of(FILLER_WRITE_BYTES).min(end);
            self.segment.file().write(start.into(), &filler.bytes(start..next)).ok()?;
            start = next;
        }
        Some(end)
    }

    /// Has the watermark alone say again what is synced.
    fn give_up_prepared(&mut self) -> Result<(), DiskError> {
        if self.prepared > 0 {
            self.folder.set_watermark(Watermark::at(self.segment.number(), self.synced))?;
            self.prepared = 0;
        }
        Ok(())
    }

    /// Leaves the file synced, and ending with its last record.
    fn finish(&mut self) -> Result<(), DiskError> {
        self.sync(self.prepared)?;
        self.give_up_prepared()?;
        // Filler that cannot be cut off passes for a torn end, and sealing or the next start removes it.
        let (file, filler) = (&**self.segment.file(), Filler::of(self.segment.checksum()));
        let rest = file.size().map_or(0, |size| size.saturating_sub(self.written.into()).min(SECTOR.into())) as u32;
        let expected = filler.bytes(self.written..self.written + rest);
        let has_filler = rest > 0 && unreadable::read(file, self.written, rest as usize) == Ok(expected);
        if has_filler && file.truncate(self.written.into()).is_ok() {
            file.sync().map_err(DiskError::failed)?;
        }
        Ok(())
    }

    /// A file that has been removed or replaced takes writes and syncs as ever, but no restart would find them.
    fn check_name(&self) {
        if self.folder.size_in_place(&self.segment).is_ok_and(|size| size.is_none_or(|it| self.has_lost_its_end(it))) {
            self.shared.report_damage(&self.segment);
        }
    }

    fn next_segment(&mut self) -> Result<(), DiskError> {
        self.finish()?;
        let number = self.segment.number() + 1;
        let entered = match self.is_abandoned {
            true => manifest::begin_deletion(self.folder.disk(), self.segment.name()),
            false => self.segment.entry().set(self.folder.disk()),
        };
        entered.map_err(DiskError::stalled)?;
        self.folder.change_roll(|roll| _ = roll.insert(self.segment.number()))?;
        let file = self.folder.create_segment(number)?;
        if std::mem::take(&mut self.is_abandoned) {
            self.shared.tail().mark_written_as_synced();
        }

        let mut catalog = self.shared.catalog();
        self.segment = catalog.segment(number).expect("the owner lists a segment before it appends to it");
        self.segment.set_file(file);
        (self.written, self.synced, self.secured) = (0, 0, 0);
        catalog.set_writing(number);
        self.shared.compactor_bell.notify_one();
        Ok(())
    }
}
