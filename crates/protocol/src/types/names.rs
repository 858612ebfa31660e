//! The short, salted names by which peers speak of transactions.
//!
//! Every name comes from one function: a 64-bit hash, under a salt, of the first 128 bits of the transaction's SHA-256.
//! Collisions are certain at the widths that are sent, and whoever knows a salt can grind for them. So a name only ever
//! decides that a download can be skipped *for now*. What is held is decided by full IDs, and every pull draws a new
//! salt.

use tidewire_transaction::{Slice, TransactionId};

/// The first 128 bits of a SHA-256. Making two transactions share them takes 2^64 hashes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Key(pub(crate) [u64; 2]);

impl Key {
    /// The key of a transaction's hash, or of a digest.
    pub fn of(hash: &[u8; 32]) -> Self {
        let words = hash.as_chunks().0;
        Self([u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1])])
    }
}

/// What makes one node's names, or one pull's, unlike all others.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Salt(pub [u64; 2]);

impl Salt {
    /// The two halves of a 128-bit product, added without carry.
    ///
    /// This is no general pseudorandom function, and need not be: its inputs are SHA-256 outputs, which nobody can
    /// choose. It takes a nanosecond, so a range of thousands of transactions can be salted anew for each peer.
    #[inline]
    pub fn hash(&self, Key([low, high]): Key) -> u64 {
        let product = u128::from(low ^ self.0[0]) * u128::from(high ^ self.0[1]);
        product as u64 ^ (product >> 64) as u64
    }

    /// How sketches and filters name a transaction. A sketch cannot hold zero.
    pub fn element(&self, key: Key) -> u32 {
        Self::element_of(self.hash(key))
    }

    pub(crate) fn element_of(hash: u64) -> u32 {
        (hash as u32).max(1)
    }

    /// A salt that only those who know both can know.
    pub fn mixed_with(&self, other: &Self) -> Self {
        Self([self.0[0] ^ other.0[0], self.0[1] ^ other.0[1]])
    }
}

/// How announcements name a transaction. It need only be unique within its slice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShortId {
    /// The slice of the transaction's stamp.
    pub slice: Slice,
    /// The [tag](Naming::tag) of its long ID. In an announcement it may be the [wide one](Naming::wide_tag).
    pub tag: u32,
}

const WIDE: u32 = 1 << 31;

/// How one node wants transactions named to it. It asks the same of all its peers, so that it can see when two of them
/// announce the same thing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Naming {
    /// Drawn when the node starts.
    pub salt: Salt,
    /// The width of a tag.
    pub bits: u8,
}

impl Naming {
    /// The widths that a node may ask for.
    pub const BITS: std::ops::RangeInclusive<u8> = 8..=28;

    /// What a short ID is cut from. It is never sent, but an announcement carries the XOR of those of its members.
    pub fn long_id(&self, id: &TransactionId) -> u64 {
        self.salt.hash(Key::of(&id.hash))
    }

    /// The top bits of a product. Were it plain bits of the long ID, the XOR of two that collide would look the same
    /// whichever they were, and a checksum could not point to the collision.
    pub fn tag(&self, long_id: u64) -> u32 {
        self.narrow(Self::wide_tag(long_id))
    }

    /// Where ordinary tags collide too often: 31 bits of the same product, and a bit above them that no other tag has.
    pub fn wide_tag(long_id: u64) -> u32 {
        WIDE | (long_id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 33) as u32
    }

    /// A tag with so many bits more than an ordinary one, and a bit above them that tells its width.
    pub fn longer_tag(&self, long_id: u64, more_bits: u8) -> u32 {
        if more_bits == 0 {
            self.tag(long_id)
        } else {
            Self::wide_tag(long_id) >> 31_u8.saturating_sub(self.bits + more_bits)
        }
    }

    /// Whether two tags, of any widths, may be those of one long ID.
    pub fn agree(&self, one: u32, other: u32) -> bool {
        let (shorter, longer) = (one.min(other), one.max(other));
        shorter
            == if shorter >> self.bits == 0 {
                self.narrow(longer)
            } else {
                longer >> (longer.ilog2() - shorter.ilog2())
            }
    }

    /// Whether a tag is a wide one.
    pub fn is_wide(tag: u32) -> bool {
        tag >= WIDE
    }

    /// The ordinary tag that a tag of any width stands for.
    pub fn narrow(&self, tag: u32) -> u32 {
        (tag >> (tag >> self.bits).checked_ilog2().unwrap_or(0)) & ((1 << self.bits) - 1)
    }

    /// Whether a tag of any width is that of this long ID.
    pub fn is_tag_of(&self, tag: u32, long_id: u64) -> bool {
        self.agree(tag, Self::wide_tag(long_id))
    }

    /// The short ID of a transaction.
    pub fn short_id(&self, id: &TransactionId) -> ShortId {
        ShortId { slice: id.slice(), tag: self.tag(self.long_id(id)) }
    }
}
