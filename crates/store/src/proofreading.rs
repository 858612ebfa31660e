//! Reading the end of the log, before a peer is told that it may give up its own copies.
//!
//! A damaged record counts as held until it is read. All of a large pool cannot be read while a peer waits, so it goes back
//! as far as there is time for, and the rest is left to the scrub. That has had the longest to spread.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crate::File;
use crate::error::POISONED;
use crate::limits::SEGMENT_SIZE_MAX;
use crate::segment::Segment;
use crate::shared::Shared;

/// However long that takes, whole segments are read until they make up so much.
const BYTES_MIN: u64 = SEGMENT_SIZE_MAX;
/// The system's cache may hide damage on the device. But anyone may ask, and syncs must not have to queue behind that.
const COLD_READING_INTERVAL: Duration = Duration::from_secs(60);

/// The records that there were at some moment, newest first.
pub struct NewestRecords {
    shared: Arc<Shared>,
    /// Each with where they ended in it.
    segments: Vec<(Arc<Segment>, u32)>,
}

/// Where some [`NewestRecords`] ended.
#[derive(Clone, Default)]
pub struct RecordsEnd {
    segment: u64,
    file: Option<Weak<dyn File>>,
    offset: u32,
}

#[derive(Clone, Copy)]
enum Part {
    Newest,
    Older,
}

impl NewestRecords {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        let all: Vec<_> = shared.catalog().segments().cloned().collect();
        let segments = all.into_iter().rev().map(|segment| (segment.clone(), segment.records_end()));
        Self { segments: segments.filter(|&(_, end)| end > 0).collect(), shared }
    }

    /// Whether the newest 64 MiB lie intact in files that the next run would find. Any damage is reported.
    ///
    /// It reads for a while. Call it, or either of the next two, only once they are synced.
    pub fn are_intact(&self) -> bool {
        self.shared.folder.upgrade().is_some_and(|folder| folder.has_its_format())
            && self.read(Part::Newest, self.segments[..self.newest_count()].iter())
    }

    /// The same for the older segments, as far back as it gets in this time.
    pub fn are_older_intact(&self, time: Duration) -> bool {
        let began_at = Instant::now();
        self.read(Part::Older, self.segments[self.newest_count()..].iter().take_while(|_| began_at.elapsed() < time))
    }

    /// The same for all that has come since the [end](Self::end) of earlier ones.
    pub fn are_intact_since(&self, earlier: &RecordsEnd) -> bool {
        self.segments.iter().take_while(|(it, _)| it.number() >= earlier.segment).all(|(it, end)| {
            // A rewrite moves the records.
            let is_same = || earlier.file.as_ref().is_some_and(|file| file.ptr_eq(&Arc::downgrade(it.file())));
            it.has_file() && self.is_intact(it, if is_same() { earlier.offset } else { 0 }..*end, false)
        })
    }

    /// Where they end.
    pub fn end(&self) -> RecordsEnd {
        let Some((last, offset)) = self.segments.first() else { return RecordsEnd::default() };
        RecordsEnd {
            segment: last.number(),
            file: last.has_file().then(|| Arc::downgrade(last.file())),
            offset: *offset,
        }
    }

    fn newest_count(&self) -> usize {
        let mut bytes = 0;
        self.segments.iter().take_while(|&&(_, end)| (bytes < BYTES_MIN, bytes += u64::from(end)).0).count()
    }

    fn read<'a>(&self, part: Part, mut segments: impl Iterator<Item = &'a (Arc<Segment>, u32)>) -> bool {
        let read_cold_at = || self.shared.read_cold_at.lock().expect(POISONED);
        let is_cold = read_cold_at()[part as usize].is_none_or(|at| at.elapsed() >= COLD_READING_INTERVAL);
        let are_intact = segments.all(|(it, end)| it.has_file() && self.is_intact(it, 0..*end, is_cold));
        // One that ended early has not been to the device for the rest.
        if is_cold && are_intact {
            read_cold_at()[part as usize] = Some(Instant::now());
        }
        are_intact
    }

    fn is_intact(&self, segment: &Segment, Range { start, end }: Range<u32>, is_cold: bool) -> bool {
        if is_cold {
            segment.file().uncache();
        }
        let mut scanner = segment.scan(start..end);
        scanner.skim_to(end);
        if let Err(error) = scanner.check() {
            self.shared.report_failed_read(segment, &error);
            return false;
        }
        if scanner.take_skipped() > 0 {
            self.shared.report_damage(segment);
            return false;
        }
        self.shared.size_in_folder(segment) >= end.into() || self.shared.is_spent(segment)
    }
}
