//! Reading the whole log, before a peer is told that it may give up its own copies.
//!
//! A damaged record counts as held until it is read. So a pool that cannot be read while the peer waits is not vouched for.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use crate::File;
use crate::error::POISONED;
use crate::segment::Segment;
use crate::shared::Shared;

/// One reader leaves most disks idle between its reads.
const READERS_MAX: usize = 4;
/// Less is not worth a thread.
const BYTES_PER_READER: u64 = 16 << 20;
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

impl NewestRecords {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        let all: Vec<_> = shared.catalog().segments().cloned().collect();
        let segments = all.into_iter().rev().map(|segment| (segment.clone(), segment.records_end()));
        Self { segments: segments.filter(|&(_, end)| end > 0).collect(), shared }
    }

    /// Their size in all.
    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|&(_, end)| u64::from(end)).sum()
    }

    /// How many threads read them.
    pub fn readers(&self) -> usize {
        (self.bytes().div_ceil(BYTES_PER_READER) as usize).clamp(1, READERS_MAX)
    }

    /// Whether they all lie intact in files that the next run would find. Any damage is reported.
    ///
    /// It reads for a while. Call it, or either of the next two, only once they are synced.
    pub fn are_intact(&self) -> bool {
        self.prove_intact_within(Duration::MAX)
    }

    /// The same, but false if a segment has yet to be begun after this time.
    pub fn prove_intact_within(&self, time: Duration) -> bool {
        let read_cold_at = || self.shared.read_cold_at.lock().expect(POISONED);
        let is_cold = read_cold_at().is_none_or(|at| at.elapsed() >= COLD_READING_INTERVAL);
        let (began_at, next, are_intact) = (Instant::now(), AtomicUsize::new(0), AtomicBool::new(true));
        let read = || {
            while are_intact.load(Relaxed)
                && let Some((it, end)) = self.segments.get(next.fetch_add(1, Relaxed))
            {
                let is_intact = began_at.elapsed() < time && it.has_file() && self.is_intact(it, 0..*end, is_cold);
                are_intact.fetch_and(is_intact, Relaxed);
            }
        };
        thread::scope(|scope| {
            // The others do the share of one that cannot be started.
            (1..self.readers()).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, read)));
            read();
        });
        // One that ended early has not been to the device for the rest.
        if is_cold && are_intact.load(Relaxed) {
            *read_cold_at() = Some(Instant::now());
        }
        are_intact.into_inner() && self.shared.folder.upgrade().is_some_and(|folder| folder.has_its_format())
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
