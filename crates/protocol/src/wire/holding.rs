//! The messages by which a node tells its peers what would be lost with it. They need [`Features::HOLDING`](super::Features::HOLDING).

use tidewire_transaction::TransactionId;

use super::format::List::Rest;
use super::format::{COUNT, Pair, Usual, layout};
use super::replay::STAMPS;
use super::{Fingerprint, HalfId, Message};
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
    /// Part of my manifest, in the same form. It needs [`Features::MANIFESTS`](super::Features::MANIFESTS), as does the next.
    List(u64, Vec<ShortId>),
    /// The end of a manifest.
    Complete {
        /// It goes for the next message too, which was made no later.
        is_ahead: bool,
        /// My last so many have all that I hold in the ranges.
        lists: u64,
        /// The fingerprint, by the tree, of what I have cut off the first.
        older: Option<(SliceRange, Fingerprint)>,
        /// They are in order.
        ranges: Vec<SliceRange>,
    },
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
    /// The most ranges in one `Complete`.
    pub const COMPLETE_MAX: usize = 256;
}

impl Message {
    /// Whether it shows what its sender holds, and so must not wait behind bodies.
    pub fn is_evidence(&self) -> bool {
        let may_wait = |it: &Holding| matches!(it, Holding::Kept(_) | Holding::List(..) | Holding::Complete { .. });
        matches!(self, Self::Announce(_)) || matches!(self, Self::Holding(it) if !may_wait(it))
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
    [55, 0] => [Self::List(checksum, short_ids)] checksum, short_ids;
    [55, 1] => [Self::Complete { is_ahead, lists, older, ranges }]
        is_ahead, lists: COUNT, older: OLDER, ranges: Rest(Holding::COMPLETE_MAX, STAMPS);
    [120] => [Self::Claim(Claim { stamps, last: None, names })] stamps, names: Rest(Holding::NAMES_MAX, Usual);
    [121] => [Self::Claim(Claim { stamps, last: Some(last), names })] stamps, last, names: Rest(Holding::NAMES_MAX, Usual);
    [122] => [Self::Samples(ids)] ids: Rest(Holding::SAMPLES_MAX, Usual);
    [123] => [Self::Kept(ids)] ids: Rest(Holding::KEPT_MAX, Usual);
    [124] => [Self::Inventory(ids)] ids: Rest(Holding::INVENTORY_MAX, Usual);
    [125] => [Self::Unlisted(ranges)] ranges: Rest(Holding::UNLISTED_MAX, STAMPS);
    [126] => [Self::Sparse(ranges)] ranges: Rest(Holding::UNLISTED_MAX, STAMPS);
    [127] => [Self::Preview(checksum, short_ids)] checksum, short_ids;
}

const OLDER: Pair<Option<(SliceRange, Fingerprint)>> = Pair(
    |older, out| {
        _ = older.iter().fold(out.put(&older.map(|it| it.0)), |out, it| out.number(it.1.count).put(&it.1.hash))
    },
    |input| {
        let Some(range) = input.get()? else { return Ok(None) };
        Ok(Some((range, Fingerprint { count: input.count()?, hash: input.get()? })))
    },
);

pub(super) fn is_holding(message: &[u8]) -> bool {
    matches!(message, [55 | 120..=127, ..])
}
