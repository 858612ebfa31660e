//! Reading the whole pool slowly, to find the damage in records that nobody asks for.
//!
//! Such a record counts as held, so no peer is asked for it. The scrub reads a share of the pool that is in proportion to
//! the time gone by, which makes its cost a fixed multiple of the rate of writing. It only checks checksums. Those of
//! a segment's index come after its last record.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crate::segment::Segment;
use crate::shared::Shared;

/// Less is not worth a read.
const STEP_BYTES_MIN: u64 = 256 << 10;
/// Time that was lost, to a pause or to other work, is not made up for beyond this.
const STEP_BYTES_MAX: u64 = 16 << 20;

pub(crate) struct Scrub {
    stepped_at: Instant,
    /// The number of the segment that it is in, and where the next record begins unless that has been rewritten.
    number: u64,
    bookmark: (Weak<Segment>, u32),
}

impl Scrub {
    pub fn new() -> Self {
        Self { stepped_at: Instant::now(), number: 0, bookmark: Default::default() }
    }

    /// Reads as much as is due, if a pass is to take `period`.
    pub fn step(&mut self, shared: &Shared, period: Duration) {
        let share = self.stepped_at.elapsed().div_duration_f64(period).min(1.0);
        let mut due = ((shared.catalog().size() as f64 * share) as u64).min(STEP_BYTES_MAX);
        if due < STEP_BYTES_MIN && share < 1.0 {
            return;
        }
        self.stepped_at = Instant::now();
        while due > 0 && !shared.is_closing() {
            let Some(segment) = shared.catalog().first_finished_from(self.number) else {
                self.number = 0;
                return;
            };
            let Some(read) = self.read(shared, &segment, due as u32) else { return };
            due = due.saturating_sub(read.into());
        }
    }

    /// Returns how much it has read, unless the disk failed.
    fn read(&mut self, shared: &Shared, segment: &Arc<Segment>, wanted: u32) -> Option<u32> {
        let (marked, offset) = std::mem::take(&mut self.bookmark);
        let start = if marked.as_ptr() == Arc::as_ptr(segment) { offset } else { 0 };
        let mut scanner = segment.scan(start..u32::MAX);
        scanner.skim_to(start + wanted);
        scanner.check().inspect_err(|error| shared.report_failed_read(segment, error)).ok()?;
        if scanner.take_skipped() > 0 {
            shared.report_damage(segment);
        }
        if scanner.offset() < segment.records_end() {
            (self.number, self.bookmark) = (segment.number(), (Arc::downgrade(segment), scanner.offset()));
        } else {
            self.number = segment.number() + 1;
            shared.ask(segment, Segment::check_index).ok()?;
        }
        Some(scanner.offset() - start)
    }
}
