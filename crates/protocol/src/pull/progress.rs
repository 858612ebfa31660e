//! Where in history pulls have lately brought something, and how fast they are working through it.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::measure::Rate;
use crate::range::BUCKET;
use crate::{Instant, SliceRange};

/// As long as a heal may take.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
const PRUNING_INTERVAL: Duration = Duration::from_secs(1);
/// A comparison describes as much of a backlog as is being pulled in this time.
const REACH_SECONDS: f64 = 2.0;
/// A backlog with fewer in each slice is *thin*. It is pulled faster than it is described, which costs little, so
/// comparisons reach so many times as far.
pub(crate) const THIN_BELOW: u64 = 8;
const THIN_REACH_FACTOR: f64 = 4.0;

#[derive(Default)]
pub(crate) struct Progress {
    slices: Rate,
    /// What the peers had in those.
    transactions: Rate,
    /// When each bucket last gained. There are 14,000 in all the stamps that can be alive.
    buckets: BTreeMap<u64, Instant>,
    pruned_at: Instant,
}

impl Progress {
    /// A slice has been pulled from a peer that had so many there.
    pub fn mended(&mut self, now: Instant, slice: Slice, count: u64) {
        self.transactions.add(now, count as usize);
        self.slices.add(now, 1);
        self.buckets.insert(slice.0 / BUCKET, now);
    }

    pub fn is_thin(&self, now: Instant) -> bool {
        self.transactions.count(now) < THIN_BELOW as f64 * self.slices.count(now)
    }

    /// How many slices are worth describing. It is not measured in transactions, since counts cannot tell how many of a
    /// peer's are new: the two sides of a partition count about the same, and share none.
    pub fn reach(&self, now: Instant) -> u64 {
        let factor = if self.is_thin(now) { THIN_REACH_FACTOR } else { 1.0 };
        (factor * REACH_SECONDS * self.slices.per_second(now)) as u64
    }

    /// Whether the pulls have got to the end of a range.
    pub fn has_passed(&self, range: SliceRange) -> bool {
        self.buckets.contains_key(&((range.end.0 - 1) / BUCKET))
    }

    pub fn tick(&mut self, now: Instant) {
        if now - self.pruned_at >= PRUNING_INTERVAL {
            self.pruned_at = now;
            self.buckets.retain(|_, at| now - *at < REMEMBERED_FOR);
        }
    }
}
