//! Reading the end of the log, before a peer is told that it may give up its own copies.
//!
//! A damaged record counts as held until it is read. All of a large pool cannot be read while a peer waits, so it goes back
//! as far as there is time for, and the rest is left to the scrub. That has had the longest to spread.

use std::sync::Arc;
use std::time::{Duration, Instant};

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

impl NewestRecords {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        let all: Vec<_> = shared.catalog().segments().cloned().collect();
        let segments = all.into_iter().rev().map(|segment| (segment.clone(), segment.records_end()));
        Self { segments: segments.filter(|&(_, end)| end > 0).collect(), shared }
    }

    /// Whether the newest 64 MiB lie intact in files that the next run would find. Any damage is reported.
    ///
    /// It reads for a while. Call it only once they are synced.
    pub fn are_intact(&self) -> bool {
        self.are_intact_as_far_as(Duration::ZERO)
    }

    /// The same, but it goes on to older segments until it has taken so long.
    pub fn are_intact_as_far_as(&self, time: Duration) -> bool {
        let read_cold_at = || self.shared.read_cold_at.lock().expect(POISONED);
        let is_cold = read_cold_at().is_none_or(|at| at.elapsed() >= COLD_READING_INTERVAL);
        let (began_at, mut bytes) = (Instant::now(), 0);
        let mut due = self.segments.iter().take_while(|&&(_, end)| {
            let is_due = bytes < BYTES_MIN || began_at.elapsed() < time;
            bytes += u64::from(end);
            is_due
        });
        let are_intact = self.shared.folder.upgrade().is_some_and(|folder| folder.has_its_format())
            && due.all(|(it, end)| it.has_file() && self.is_intact(it, *end, is_cold));
        // One that ended early has not been to the device for the rest.
        if is_cold && are_intact {
            *read_cold_at() = Some(Instant::now());
        }
        are_intact
    }

    fn is_intact(&self, segment: &Segment, end: u32, is_cold: bool) -> bool {
        if is_cold {
            segment.file().uncache();
        }
        let mut scanner = segment.scan(0..end);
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
