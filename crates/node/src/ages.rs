//! How old transactions are when they are admitted, by their stamps.
//!
//! Every ID begins with its stamp and the pool is told the time anyway, so this reads no clock and keeps nothing for a
//! transaction. The relay's thread owns the counts, so they need no atomics either.

use std::time::Duration;

use crate::status::AgeBucket;

/// Finest around the usual second, and with a bound at each promise: 10 s, and 30 s more than a partition of 90 s.
pub(crate) const BOUNDS_MS: [u64; 14] =
    [50, 100, 200, 300, 500, 750, 1000, 1500, 2000, 3000, 5000, 10_000, 30_000, 120_000];

/// A histogram.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ages {
    /// Those up to each bound and above the one before, and then all the rest.
    pub counts: [u64; BOUNDS_MS.len() + 1],
    sum_ms: u64,
}

impl Ages {
    /// A stamp that is ahead of the clock counts as an age of 0.
    pub fn observe(&mut self, created_ms: u64, now_ms: u64) {
        let age_ms = now_ms.saturating_sub(created_ms);
        self.add(Self::bucket_of(age_ms), 1, age_ms);
    }

    pub fn bucket_of(age_ms: u64) -> usize {
        BOUNDS_MS.partition_point(|&bound| bound < age_ms)
    }

    pub fn add(&mut self, bucket: usize, count: u64, sum_ms: u64) {
        self.counts[bucket] += count;
        self.sum_ms = self.sum_ms.wrapping_add(sum_ms);
    }

    pub fn sum(&self) -> Duration {
        Duration::from_millis(self.sum_ms)
    }

    /// How many were older than this, which should be one of the bounds.
    pub fn older_than(&self, bound_ms: u64) -> u64 {
        self.counts[BOUNDS_MS.partition_point(|&bound| bound <= bound_ms)..].iter().sum()
    }

    pub fn since(&self, then: &Self) -> Vec<AgeBucket> {
        let bucket = |at: usize| AgeBucket {
            up_to_ms: BOUNDS_MS.get(at).copied(),
            transactions: self.counts[at].saturating_sub(then.counts[at]),
        };
        (0..self.counts.len()).map(bucket).collect()
    }
}
