//! The stamps in which a peer may have held something, at some moment, that the node has not admitted.

use tidewire_transaction::Slice;

use crate::types::range::intersection;
use crate::types::range::touches;
use crate::{Instant, SliceRange};

/// Beyond this, the last range takes in the rest.
const RANGES_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Open {
    /// In order.
    pub ranges: Vec<SliceRange>,
    /// No question counts that was sent earlier.
    pub counts_from: Instant,
}

impl Open {
    pub fn all_before(end: Slice, counts_from: Instant) -> Self {
        Self { ranges: vec![SliceRange { start: Slice(0), end }], counts_from }
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn contains(&self, slice: Slice) -> bool {
        touches(&self.ranges, SliceRange::of_slice(slice))
    }

    /// Whether a question that is sent now could close anything.
    pub fn awaits_question(&self, now: Instant) -> bool {
        !self.is_empty() && now >= self.counts_from
    }

    /// Closes what the answer to a question that was sent then has covered, which is in order of its starts.
    /// Returns whether that was the last.
    pub fn close(&mut self, asked_at: Instant, covered: &[SliceRange]) -> bool {
        let Some(&last) = self.ranges.last().filter(|_| asked_at >= self.counts_from) else { return false };
        let (mut rest, mut start) = (Vec::new(), Slice(0));
        for range in covered {
            rest.push(SliceRange { start, end: range.start });
            start = start.max(range.end);
        }
        rest.push(SliceRange { start, end: last.end });
        rest.retain(|range| range.width() > 0);
        self.ranges = intersection(&self.ranges, &rest);
        if self.ranges.len() > RANGES_MAX {
            self.ranges.truncate(RANGES_MAX);
            self.ranges[RANGES_MAX - 1].end = last.end;
        }
        self.is_empty()
    }

    pub fn expire_before(&mut self, slice: Slice) {
        self.ranges.retain(|range| range.end > slice);
    }
}

/// Puts ranges in order, and joins those that meet.
pub(super) fn join(ranges: &mut Vec<SliceRange>) {
    ranges.sort_unstable();
    ranges.dedup_by(|next, range| {
        let is_joined = next.start <= range.end;
        range.end = if is_joined { range.end.max(next.end) } else { range.end };
        is_joined
    });
}
