//! What an index is made of, whether it is in memory or at the end of a file.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use tidewire_transaction::{Slice, Summary, TransactionId};

use crate::record::{HEADER_SIZE, Position};

/// An ID that sorts by slice and then by hash, which is the order that a [`Summary`] needs.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Key(pub TransactionId);

/// The start of a key.
pub(crate) type Fence = (Slice, u64);

impl Key {
    pub const ALL: RangeInclusive<Self> = Self(TransactionId { created_ms: u64::MIN, hash: [u8::MIN; 32] })
        ..=Self(TransactionId { created_ms: u64::MAX, hash: [u8::MAX; 32] });

    /// The keys of a slice whose hashes begin with one of these bytes.
    pub fn within(slice: Slice, first_bytes: &RangeInclusive<u8>) -> RangeInclusive<Self> {
        let hash = |first, fill| std::array::from_fn(|at| if at == 0 { first } else { fill });
        let key = |first, fill| Self(TransactionId { created_ms: slice.start_ms(), hash: hash(first, fill) });
        key(*first_bytes.start(), u8::MIN)..=key(*first_bytes.end(), u8::MAX)
    }

    pub fn hash_start(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|at| self.0.hash[at]))
    }

    pub fn fence(&self) -> Fence {
        (self.0.slice(), self.hash_start())
    }
}

impl Ord for Key {
    fn cmp(&self, other: &Self) -> Ordering {
        self.fence().cmp(&other.fence()).then_with(|| self.0.hash.cmp(&other.0.hash))
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Key {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Key {}

/// Where a record lies in its segment.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Place {
    pub origin: u32,
    pub offset: u32,
    /// Of the body alone.
    pub size: u32,
}

impl Place {
    pub fn end(&self) -> u32 {
        self.offset + HEADER_SIZE + self.size
    }

    pub fn is_possible(&self, records_end: u32) -> bool {
        u64::from(self.origin) < Position::ORIGIN_LIMIT && self.offset <= self.origin && self.end() <= records_end
    }
}

/// How much of one slice a segment holds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Share {
    pub count: u32,
    pub body_bytes: u32,
}

/// A segment's share of a slice, and the summary of the *whole* slice when the segment was sealed. With those, opening
/// a store does not have to read and hash every row.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Listing {
    pub slice: Slice,
    pub share: Share,
    pub summary: Option<Summary>,
}
