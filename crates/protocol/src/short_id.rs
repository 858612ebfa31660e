//! Short, salted names for transactions.
//!
//! Collisions are certain at these widths, and anyone who knows a salt can grind for them. So a short ID only ever
//! decides that a download can be skipped *for now*. What is held is decided by digests over full IDs, and every
//! attempt to mend a difference draws a new salt.

use siphasher::sip::SipHasher13;
use tidewire_transaction::{Entry, Slice, TransactionId};

/// The key of a SipHash-1-3.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Salt(pub [u8; 16]);

/// How announcements name a transaction. It need only be unique within its slice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShortId {
    /// The slice of the transaction's stamp.
    pub slice: Slice,
    /// Its hash, under the salt of the node that is told.
    pub tag: u32,
}

impl Salt {
    /// The low 32 bits of the keyed hash of a SHA-256.
    pub fn hash(&self, digest: &[u8; 32]) -> u32 {
        SipHasher13::new_with_key(&self.0).hash(digest) as u32
    }

    /// How a trade names a transaction. A sketch cannot hold zero.
    pub fn element(&self, id: &TransactionId) -> u32 {
        self.hash(&id.hash).max(1)
    }
}

/// How one node wants transactions named to it. It asks the same of all its peers, so that it can see when two of them
/// announce the same thing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Naming {
    /// Drawn when the node starts.
    pub salt: Salt,
    /// How many of the hash's low bits are kept.
    pub bits: u8,
}

impl Naming {
    /// The widths that a node may ask for.
    pub const BITS: std::ops::RangeInclusive<u8> = 8..=32;

    /// The short ID of a transaction.
    pub fn short_id(&self, id: &TransactionId) -> ShortId {
        ShortId { slice: id.slice(), tag: self.salt.hash(&id.hash) & (u32::MAX >> (32 - self.bits)) }
    }

    /// The short IDs of some members of a list of at most 65,536, in ascending order as the wire has them, and the place
    /// in the list that each stands for.
    pub(crate) fn list<'a>(&self, members: impl Iterator<Item = (usize, &'a Entry)>) -> (Vec<ShortId>, Vec<u16>) {
        // One number sorts several times as fast as a pair of a struct and a place.
        let pack = |(place, entry): (usize, &Entry)| {
            let ShortId { slice, tag } = self.short_id(&entry.id);
            u128::from(slice.0) << 64 | u128::from(tag) << 16 | place as u128
        };
        let mut packed: Vec<_> = members.map(pack).collect();
        packed.sort_unstable();
        let unpack =
            |packed: u128| (ShortId { slice: Slice((packed >> 64) as u64), tag: (packed >> 16) as u32 }, packed as u16);
        packed.into_iter().map(unpack).unzip()
    }
}
