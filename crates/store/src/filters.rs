//! Finding a transaction in a stuffed slice, without reading the index of each segment that it fills.
//!
//! A [locator](crate::locator) takes 8 B for each member, and has to be built anew from the whole slice as that grows.
//! So in a slice of millions, each finished segment's share gets a Bloom filter instead, which is built once.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use fastbloom::BloomFilter;
use foldhash::fast::RandomState;
use tidewire_transaction::{Entry, Slice, TransactionId};

/// One look-up in 300 then reads a segment in vain.
const BITS_PER_MEMBER: usize = 12;
/// Sixteen million members, in however many slices.
const BYTES_MAX: usize = 24 << 20;

/// Of one segment's share of one slice. That gains no members until the segment is rewritten, which ends the filter.
pub(crate) struct Filter {
    /// Keyed, since IDs can be ground.
    hasher: RandomState,
    bits: BloomFilter,
}

impl Filter {
    /// `list` goes through the share's entries, which are at most `count_max`.
    pub fn build<E>(count_max: usize, list: impl FnOnce(&mut dyn FnMut(Entry)) -> Result<(), E>) -> Result<Self, E> {
        let (hasher, count) = (RandomState::default(), count_max.max(1));
        let mut bits = BloomFilter::with_num_bits(count * BITS_PER_MEMBER).expected_items(count);
        list(&mut |entry| _ = bits.insert_hash(hasher.hash_one(entry.id.hash)))?;
        Ok(Self { hasher, bits })
    }

    fn size(&self) -> usize {
        self.bits.num_bits() / 8
    }
}

#[derive(Default)]
pub(crate) struct Filters {
    by_share: BTreeMap<(Slice, u64), Filter>,
    bytes: usize,
}

impl Filters {
    pub fn has(&self, slice: Slice, segment: u64) -> bool {
        self.by_share.contains_key(&(slice, segment))
    }

    /// Whether a segment surely lacks a transaction.
    pub fn rule_out(&self, id: &TransactionId, segment: u64) -> bool {
        let filter = self.by_share.get(&(id.slice(), segment));
        filter.is_some_and(|Filter { hasher, bits }| !bits.contains_hash(hasher.hash_one(id.hash)))
    }

    /// When memory runs out all the others go, as locators do.
    pub fn insert(&mut self, slice: Slice, segment: u64, filter: Filter) {
        if self.bytes + filter.size() > BYTES_MAX {
            *self = Self::default();
        }
        self.bytes += filter.size();
        self.bytes -= self.by_share.insert((slice, segment), filter).map_or(0, |older| older.size());
    }

    pub fn forget_segment(&mut self, segment: u64) {
        let gone = self.by_share.extract_if(.., |&(_, number), _| number == segment);
        self.bytes -= gone.map(|(_, filter)| filter.size()).sum::<usize>();
    }
}
