//! A counting Bloom filter with one hash, which an ID has already.
//!
//! Each admission asks whether it is an orphan, and whether any child waits for it. Among thousands, the trees take a tenth of a
//! busy node's time to say no. Whoever grinds IDs can only bring that cost back.

use tidewire_transaction::TransactionId;

const COUNTERS: usize = 1 << 18;

/// A counter that has been full stays so.
pub(super) struct Filter(Box<[u8]>);

impl Filter {
    pub fn of<'a>(ids: impl Iterator<Item = &'a TransactionId>) -> Self {
        let mut filter = Self(vec![0; COUNTERS].into());
        ids.for_each(|id| filter.add(id));
        filter
    }

    pub fn add(&mut self, id: &TransactionId) {
        self.0[place(id)] = self.0[place(id)].saturating_add(1);
    }

    pub fn remove(&mut self, id: &TransactionId) {
        self.0[place(id)] -= u8::from(self.0[place(id)] < u8::MAX);
    }

    pub fn may_have(&self, id: &TransactionId) -> bool {
        self.0[place(id)] > 0
    }
}

fn place(id: &TransactionId) -> usize {
    id.sample_number() as usize % COUNTERS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_there_until_its_last_copy_is_removed_however_many_it_had() {
        let id = TransactionId { created_ms: 0, hash: [7; 32] };
        for copies in [1, 254, 255, 1000] {
            let mut filter = Filter::of(std::iter::repeat_n(&id, copies));
            (1..copies).for_each(|_| filter.remove(&id));
            assert!(filter.may_have(&id));
            filter.remove(&id);
            assert_eq!(filter.may_have(&id), copies >= 255);
        }
    }
}
