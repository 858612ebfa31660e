//! One transaction that a peer is known to have held, by the sample in its fingerprint of a slice.
//!
//! A count alone can be met by other transactions, as when the peer was on the smaller side of a partition.

use std::fmt;
use tidewire_transaction::Slice;

use crate::holdings::Holdings;
use crate::{Pool, Salt, SliceRange};

/// For each peer. Those that it claimed last are kept, since they would have come last.
pub(super) const SAMPLES_MAX: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Sample {
    pub slice: Slice,
    salt: Salt,
    hash: u16,
    /// How many the slice held when it was last searched, so that it is read again only once that has changed.
    searched: u64,
}

impl Sample {
    pub fn new(slice: Slice, salt: Salt, hash: u16) -> Self {
        Self { slice, salt, hash, searched: 0 }
    }

    /// Whether it has been admitted, or has expired.
    pub(super) fn is_met(&mut self, holdings: &mut Holdings<impl Pool>) -> bool {
        // In a stuffed slice, most hashes of 16 bits would be found by chance.
        if self.slice < holdings.span().start || holdings.is_stuffed(self.slice) {
            return true;
        }
        let count = holdings.pool.count(self.slice);
        if count == self.searched {
            return false;
        }
        let hashes = holdings.hashes(self.slice, &self.salt);
        // The peer that has gone cannot pay for that, and no other is to.
        holdings.take_work();
        let Ok(hashes) = hashes else { return false };
        self.searched = count;
        // The orphans come last.
        hashes.iter().take(count as usize).any(|&hash| hash as u16 == self.hash)
    }

    /// The reverse of its `Display`.
    pub(super) fn parse(word: &str) -> Option<Self> {
        let mut numbers = word.splitn(4, '/').map(|number| number.parse::<u64>().ok());
        let mut next = || numbers.next()?;
        let slice = next().map(Slice).filter(|&slice| slice < SliceRange::END_MAX)?;
        Some(Self::new(slice, Salt([next()?, next()?]), next()?.try_into().ok()?))
    }
}

impl fmt::Display for Sample {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}/{}/{}/{}", self.slice.0, self.salt.0[0], self.salt.0[1], self.hash)
    }
}
