//! A counting Bloom filter with two hashes, which an ID has already. Both counters lie in one line of the cache.
//!
//! Each admission asks whether it is an orphan, and whether any child waits for it. Among thousands, the trees take a tenth of a
//! busy node's time to say no. Whoever grinds IDs can only bring that cost back.

use tidewire_transaction::TransactionId;

/// The counters for each ID: the least, with which one other in sixteen passes, at first, and the most.
const COUNTERS_EACH: [usize; 3] = [8, 16, 256];
const COUNTERS: [usize; 2] = [1 << 10, 1 << 21];

/// A counter that has been full stays so.
pub(super) struct Filter(Box<[u8]>);

impl Filter {
    pub fn for_count(count: usize) -> Self {
        Self(vec![0; counters(count, 1).next_power_of_two()].into())
    }

    pub fn suits(&self, count: usize) -> bool {
        (counters(count, 0)..=counters(count, 2)).contains(&self.0.len())
    }

    pub fn add(&mut self, id: &TransactionId) {
        self.places(id).into_iter().for_each(|at| self.0[at] = self.0[at].saturating_add(1));
    }

    pub fn remove(&mut self, id: &TransactionId) {
        self.places(id).into_iter().for_each(|at| self.0[at] -= u8::from(self.0[at] < u8::MAX));
    }

    pub fn may_have(&self, id: &TransactionId) -> bool {
        let [one, other] = self.places(id);
        self.0[one].min(self.0[other]) > 0
    }

    fn places(&self, id: &TransactionId) -> [usize; 2] {
        let first = id.sample_number() as usize & (self.0.len() - 1);
        [first, first ^ (1 + usize::from(id.hash[0]) % 15)]
    }
}

fn counters(count: usize, which: usize) -> usize {
    (count * COUNTERS_EACH[which]).clamp(COUNTERS[0], COUNTERS[1])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_there_until_its_last_copy_is_removed_however_many_it_had() {
        let id = TransactionId { created_ms: 0, hash: [7; 32] };
        for copies in [1, 254, 255, 1000] {
            let mut filter = Filter::for_count(copies);
            (0..copies).for_each(|_| filter.add(&id));
            (1..copies).for_each(|_| filter.remove(&id));
            assert!(filter.suits(copies) && filter.may_have(&id));
            filter.remove(&id);
            assert_eq!(filter.may_have(&id), copies >= 255);
        }
    }
}
