//! From a transaction's ID to its serial number.
//!
//! Every admission on every node looks here: millions a second in a heal, from all threads. A general map would have
//! them write to a lock and miss the cache twice. But nothing is ever removed, the size is known beforehand, and an ID
//! is a hash already, so this is one array that readers only read.

use std::sync::atomic::{AtomicU64, Ordering};
use tidewire_transaction::TransactionId;

const EMPTY: u64 = u64::MAX;

/// An open-addressed table. Each slot has 32 bits of the ID above 32 of the serial number.
pub(super) struct Index {
    slots: Box<[AtomicU64]>,
}

impl Index {
    /// A table that is at most half full with `expected` transactions.
    pub fn new(expected: usize) -> Self {
        Self { slots: (0..(2 * expected).next_power_of_two()).map(|_| AtomicU64::new(EMPTY)).collect() }
    }

    pub fn insert(&self, id: &TransactionId, serial: usize) {
        let content = u64::from(id.sample_number()) << 32 | serial as u64;
        let claim = |slot: &AtomicU64| slot.compare_exchange(EMPTY, content, Ordering::Release, Ordering::Relaxed);
        assert!(self.probe(id).any(|slot| claim(slot).is_ok()), "the load is twice what its scenario allows");
    }

    /// The serial numbers that may be this ID's. Its own is among them if it has one, and others seldom are.
    pub fn candidates(&self, id: &TransactionId) -> impl Iterator<Item = usize> {
        let tag = u64::from(id.sample_number());
        let taken = self.probe(id).map(|slot| slot.load(Ordering::Acquire)).take_while(|&content| content != EMPTY);
        taken.filter(move |content| content >> 32 == tag).map(|content| content as u32 as usize)
    }

    /// Fetches these IDs' slots into the cache. Loads that nothing depends on overlap, where look-ups wait in turn.
    pub fn warm(&self, ids: &[TransactionId]) {
        std::hint::black_box(ids.iter().fold(0, |sum, id| sum ^ self.slots[self.home(id)].load(Ordering::Relaxed)));
    }

    fn home(&self, id: &TransactionId) -> usize {
        u32::from_be_bytes(std::array::from_fn(|at| id.hash[at])) as usize & (self.slots.len() - 1)
    }

    fn probe(&self, id: &TransactionId) -> impl Iterator<Item = &AtomicU64> + use<'_> {
        let home = self.home(id);
        (home..home + self.slots.len()).map(|at| &self.slots[at & (self.slots.len() - 1)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_that_want_the_last_slot_are_all_found() {
        let index = Index::new(4);
        let id = |tag| TransactionId { created_ms: 0, hash: std::array::from_fn(|at| if at < 4 { 255 } else { tag }) };
        [1, 2, 1].into_iter().enumerate().for_each(|(serial, tag)| index.insert(&id(tag), serial));
        assert_eq!([1, 2, 3].map(|tag| index.candidates(&id(tag)).collect::<Vec<_>>()), [vec![0, 2], vec![1], vec![]]);
    }
}
