//! The messages by which a node learns whether it holds all that a peer does in a range, and which IDs it lacks.

use tidewire_transaction::{Slice, TransactionId};

use super::{Fingerprint, Outcome, Parts, Pull, Query};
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
    /// What do you hold from this slice on, in a form that a larger pool can be checked against?
    TakeSnapshot(Slice),
    /// The answer to that, or a refusal.
    Snapshot(Option<Snapshot>),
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

/// All that the sender holds from some slice on, in three ranges and under the link's salt.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Snapshot {
    /// Where each range starts, in order. The last has no end.
    pub borders: [Slice; 3],
    /// By [`Method::Tree`](super::Method::Tree).
    pub settled: Fingerprint,
    /// Its words are a sketch, as in a pull.
    pub sketched: Section,
    /// Its words are the elements.
    pub listed: Section,
}

/// One range of a [`Snapshot`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Section {
    /// How many transactions.
    pub count: u64,
    /// Of their salted hashes, modulo 2^64.
    pub sum: u64,
    /// What tells which they are.
    pub words: Vec<u32>,
}

impl Snapshot {
    /// The ranges between such borders.
    pub fn ranges([first, second, third]: [Slice; 3]) -> [SliceRange; 3] {
        [(first, second), (second, third), (third, SliceRange::END_MAX)].map(|(start, end)| SliceRange { start, end })
    }
}
