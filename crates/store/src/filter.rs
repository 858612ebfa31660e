//! A Bloom filter over one segment's rows, which spares reading its index for a transaction that it does not hold.
//!
//! Every new transaction is first looked for. A few clients with fast clocks are enough to put part of the present
//! slice into each of the last several segments, and without filters every one of those would be read every time.

use tidewire_transaction::TransactionId;

/// Each ID sets bits in one word only, so a look-up touches one cache line. About 1% of absent IDs then pass.
const BITS_PER_ROW: usize = 12;
const BITS_SET: usize = 5;

/// It is not keyed: IDs that are ground to pass it cost only the read that it would have saved.
pub(crate) struct Filter {
    words: Vec<u64>,
}

impl Filter {
    pub fn new<'a>(count: usize, ids: impl Iterator<Item = &'a TransactionId>) -> Self {
        let mut filter = Self { words: vec![0; count * BITS_PER_ROW / 64 + 1] };
        for id in ids {
            let (word, bits) = filter.locate(id);
            filter.words[word] |= bits;
        }
        filter
    }

    pub fn may_hold(&self, id: &TransactionId) -> bool {
        let (word, bits) = self.locate(id);
        self.words[word] & bits == bits
    }

    pub fn size(&self) -> usize {
        size_of_val(&self.words[..])
    }

    fn locate(&self, id: &TransactionId) -> (usize, u64) {
        let word = (u64::from(id.sample_number()) * self.words.len() as u64) >> 32;
        (word as usize, id.hash[..BITS_SET].iter().fold(0, |bits, byte| bits | 1 << (byte % 64)))
    }
}
