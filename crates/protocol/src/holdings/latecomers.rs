//! Transactions that the flood has just dropped into a settled slice.
//!
//! A client with a wrong clock stamps its transactions into slices that probes already cover, so every link differs
//! while they spread. For as long as the flood needs, a node leaves them out of its counts and its offers. Its digests
//! still differ from its peers', but a peer that counts fewer can now be *sure* that it lacks something, and the repair
//! does not race the flood for what is about to arrive anyway.

use std::collections::{BTreeMap, VecDeque};
use tidewire_transaction::{Entry, Slice};

use crate::{Instant, Stretch};

/// Six seconds of a peak in which every clock is wrong, in 1.5 MB. Beyond it the oldest are let out early.
const LATECOMERS_MAX: usize = 65_536;

#[derive(Default)]
pub(super) struct Latecomers {
    /// In the order admitted, and so by position.
    queue: VecDeque<Latecomer>,
    counts: BTreeMap<Slice, u64>,
}

struct Latecomer {
    position: u64,
    slice: Slice,
    until: Instant,
}

impl Latecomers {
    pub fn add(&mut self, entry: &Entry, until: Instant) {
        if self.queue.len() == LATECOMERS_MAX {
            self.release_oldest();
        }
        self.queue.push_back(Latecomer { position: entry.position, slice: entry.id.slice(), until });
        *self.counts.entry(entry.id.slice()).or_default() += 1;
    }

    pub fn contains(&self, position: u64) -> bool {
        self.queue.front().is_some_and(|oldest| oldest.position <= position)
            && self.queue.binary_search_by_key(&position, |latecomer| latecomer.position).is_ok()
    }

    pub fn count_in(&self, stretch: Stretch) -> u64 {
        self.counts.range(stretch.start..stretch.end).map(|(_, count)| count).sum()
    }

    pub fn tick(&mut self, now: Instant) {
        while self.queue.front().is_some_and(|oldest| oldest.until <= now) {
            self.release_oldest();
        }
    }

    fn release_oldest(&mut self) {
        let Some(Latecomer { slice, .. }) = self.queue.pop_front() else { return };
        if let Some(count) = self.counts.remove(&slice).filter(|&count| count > 1) {
            self.counts.insert(slice, count - 1);
        }
    }
}
