//! The messages by which a node learns whether it holds all that a peer does in a range, and which IDs it lacks.

use tidewire_transaction::{Slice, TransactionId};

use super::{Outcome, Parts, Pull, Query};
use crate::{Salt, SliceRange};

/// A question or its answer. A node has at most one question of each kind open on a link.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Check {
    /// What do you hold here?
    Describe(Describe),
    /// The answer to that.
    Described(Described),
    /// Which IDs would you send for this pull?
    Name(Pull),
    /// The answer to that: how each slice went, and the IDs in ascending order. A refusal has neither.
    Named(Vec<Outcome>, Vec<TransactionId>),
}

impl Check {
    /// The most IDs in one answer, and the most claimed slices.
    pub const IDS_MAX: usize = 1024;
}

/// Three questions about ranges, of which any may be left out.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Describe {
    /// The stamps for which the sender wants to hear of what the receiver knows to exist, and lacks.
    pub missing_in: Option<SliceRange>,
    /// For a range in which transactions are in flight.
    pub parity: Option<ParityQuery>,
    /// As in a split, but each with the hash of the sender's fingerprint, as in a probe.
    pub queries: Vec<(Query, u32)>,
}

/// The answer to each.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Described {
    /// Some IDs that were named to the sender, in ascending order.
    pub missing: Vec<TransactionId>,
    /// Some slices in which a peer of the sender has more than it does, in ascending order, each with that peer's count.
    pub claimed: Vec<(Slice, u64)>,
    /// One for each group, or none if that was refused.
    pub parities: Vec<u128>,
    /// One for each query. Those that are left out at the end are refused.
    pub parts: Vec<Parts>,
}

/// Asks for the XOR of the salted hashes of all that is held in a range, in so many groups.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the type explains its fields")]
pub struct ParityQuery {
    pub range: SliceRange,
    pub salt: Salt,
    pub groups: usize,
}

impl ParityQuery {
    /// The most groups, which take 64 KiB.
    pub const GROUPS_MAX: usize = 4096;
    /// The widest range: that of two sums, one on each side of the present.
    pub const WIDTH_MAX: u64 = 2 * Query::SUM_WIDTH_MAX;
}
