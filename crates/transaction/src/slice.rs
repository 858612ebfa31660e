//! Slices of time, and what an index knows about them.

use crate::TransactionId;

/// The transactions stamped within the same 64 ms, numbered from 1970.
///
/// At 7,000 a second that is 450 transactions: few enough to hash again when a late one arrives, and for 32 bits to
/// tell them apart.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slice(pub u64);

impl Slice {
    /// The length of a slice.
    pub const MS: u64 = 64;

    /// The slice that a moment falls into.
    pub const fn containing(time_ms: u64) -> Self {
        Self(time_ms / Self::MS)
    }

    /// Its first millisecond.
    pub const fn start_ms(self) -> u64 {
        self.0.saturating_mul(Self::MS)
    }

    /// The slice after it.
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// A held transaction, without its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Entry {
    /// Which transaction it is.
    pub id: TransactionId,
    /// Where the pool keeps it. Positions rise in the order of admission, so sorting by them puts parents first.
    pub position: u64,
    /// Its length in bytes.
    pub size: u32,
}
