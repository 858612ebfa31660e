//! Short, salted names for transactions.
//!
//! Collisions are certain at these widths, and anyone who knows a salt can grind for them. So a short ID only ever
//! decides that a download can be skipped *for now*. What is held is decided by digests over full IDs, and every
//! attempt to mend a difference draws a new salt.

use siphasher::sip::SipHasher13;
use tidewire_transaction::{Slice, TransactionId};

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
    pub const BITS: std::ops::RangeInclusive<u8> = 8..=28;

    /// The short ID of a transaction.
    pub fn short_id(&self, id: &TransactionId) -> ShortId {
        ShortId { slice: id.slice(), tag: self.salt.hash(&id.hash) & self.mask() }
    }

    /// How offers name a transaction: its short ID, with the rest of the 32 bits taken from its element in the trade.
    /// The low bits show whether it is on its way already, and the fresh ones tell it from a twin that is held.
    pub fn widened(&self, id: &TransactionId, element: u32) -> ShortId {
        let ShortId { slice, tag } = self.short_id(id);
        ShortId { slice, tag: tag | element & !self.mask() }
    }

    /// The short ID within a widened one.
    pub fn narrowed(&self, widened: ShortId) -> ShortId {
        ShortId { tag: widened.tag & self.mask(), ..widened }
    }

    fn mask(&self) -> u32 {
        (1 << self.bits) - 1
    }
}

/// Puts short IDs in ascending order, as the wire has them, and with them the places in some list that they stand for.
pub(crate) fn in_wire_order(named: impl Iterator<Item = (ShortId, u16)>) -> (Vec<ShortId>, Vec<u16>) {
    // One number sorts faster than three fields.
    let pack = |(ShortId { slice, tag }, place)| u128::from(slice.0) << 64 | u128::from(tag) << 16 | u128::from(place);
    let unpack =
        |packed: u128| (ShortId { slice: Slice((packed >> 64) as u64), tag: (packed >> 16) as u32 }, packed as u16);
    let mut packed: Vec<_> = named.map(pack).collect();
    packed.sort_unstable();
    packed.into_iter().map(unpack).unzip()
}
