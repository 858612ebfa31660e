//! The messages by which a node tells its peers what would be lost with it. They need [`Features::HOLDING`](super::Features::HOLDING).

use tidewire_transaction::TransactionId;

use super::format::List::Rest;
use super::format::{Usual, layout};
use super::replay::STAMPS;
use super::{HalfId, Message};
use crate::{ShortId, SliceRange};

/// One of those.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Holding {
    /// This is what I may be the only one to hold. It replaces my last claim, and a link starts with one.
    Claim(Claim),
    /// I hold these, in zones in which my next echo differs. They are in ascending order.
    Samples(Vec<HalfId>),
    /// I have admitted these from you, in the range of your claim. They are in ascending order.
    Kept(Vec<HalfId>),
    /// These are all that I hold in some stamps of which I know no other holder, and in which we differ. They are in ascending order.
    Inventory(Vec<HalfId>),
    /// In these stamps I may hold something that you lack, and have given you no IDs that would show it. They are in order, and
    /// replace the last.
    Unlisted(Vec<SliceRange>),
    /// In these stamps my samples leave out some of what I held before this link. They are in order.
    Sparse(Vec<SliceRange>),
    /// I hold these, and their push or their announcement follows. They are given as in an announcement, with the checksum.
    Preview(u64, Vec<ShortId>),
}

/// What a node has accepted or imported, and has not seen two peers get.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Claim {
    /// The stamps of those that no peer has confirmed, if they are too many to name.
    pub stamps: Option<SliceRange>,
    /// The last in its log that has such a stamp. A copy of its pool that lacks it is too old.
    pub last: Option<TransactionId>,
    /// All others that no peer has confirmed, and some that only one has. On the wire they are in ascending order.
    pub names: Vec<HalfId>,
}

impl Holding {
    /// The most names in a claim.
    pub const NAMES_MAX: usize = 32;
    /// The most IDs in one `Samples`.
    pub const SAMPLES_MAX: usize = 8192;
    /// The most IDs in one `Inventory`.
    pub const INVENTORY_MAX: usize = 4096;
    /// The most ranges in one `Unlisted` or `Sparse`.
    pub const UNLISTED_MAX: usize = 16;
    /// The most transactions in one `Kept`.
    pub const KEPT_MAX: usize = 2048;
}

impl Message {
    /// Whether it shows what its sender holds, and so must not wait behind bodies.
    pub fn is_evidence(&self) -> bool {
        matches!(self, Self::Announce(_)) || matches!(self, Self::Holding(it) if !matches!(**it, Holding::Kept(_)))
    }

    /// What goes ahead for such a message, and whether that still has to follow in its place. Only a claim need not, since an
    /// answer that it has overtaken cannot take it back.
    pub fn into_overtaking(self) -> (Self, bool) {
        let follows = !matches!(&self, Self::Holding(it) if matches!(**it, Holding::Claim(_)));
        let Self::Announce(it) = self else { return (self, follows) };
        (Self::Holding(Box::new(Holding::Preview(it.checksum, it.short_ids))), follows)
    }
}

layout! { Holding, "type":
    [120] => [Self::Claim(Claim { stamps, last: None, names })] stamps, names: Rest(Holding::NAMES_MAX, Usual);
    [121] => [Self::Claim(Claim { stamps, last: Some(last), names })] stamps, last, names: Rest(Holding::NAMES_MAX, Usual);
    [122] => [Self::Samples(ids)] ids: Rest(Holding::SAMPLES_MAX, Usual);
    [123] => [Self::Kept(ids)] ids: Rest(Holding::KEPT_MAX, Usual);
    [124] => [Self::Inventory(ids)] ids: Rest(Holding::INVENTORY_MAX, Usual);
    [125] => [Self::Unlisted(ranges)] ranges: Rest(Holding::UNLISTED_MAX, STAMPS);
    [126] => [Self::Sparse(ranges)] ranges: Rest(Holding::UNLISTED_MAX, STAMPS);
    [127] => [Self::Preview(checksum, short_ids)] checksum, short_ids;
}

pub(super) fn is_holding(message: &[u8]) -> bool {
    matches!(message, [120..=127, ..])
}
