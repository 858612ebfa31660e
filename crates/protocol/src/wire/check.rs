//! The messages by which a node learns whether it holds all that a peer does in a range, and which IDs it lacks.

use tidewire_transaction::{Slice, TransactionId};

use super::cursor::{Reader, Result, Writer, require};
use super::format::List::{Counted, Rest};
use super::format::{BORDER, Pair, Usual, Wire, layout};
use super::repair::ZONE;
use super::{Outcome, Parts, Pull, Query, WireError};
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
    /// You [rest](super::Message::Resting), and your last statement will not do. Give me another.
    Restate(ParityQuery),
    /// The answer to that, if there is any. One also comes unasked as a rest begins.
    Statement(Statement),
    /// Only release 0.2.1 asks this: what do you hold from this slice on?
    TakeSnapshot(Slice),
    /// The answer to that, which is always a refusal.
    NoSnapshot,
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
    /// All other slices in which the sender knows of more than it has, in ascending order, each with how many exist there at least.
    pub claimed: Vec<(Slice, u64)>,
    /// One for each group, or none if that was refused.
    pub parities: Vec<u128>,
    /// One for each query. Those that are left out at the end are refused.
    pub parts: Vec<Parts>,
}

impl Described {
    /// The last count, if the list has no room for all. It stands for anything in that slice and all later ones.
    pub const CUT_SHORT: u64 = 1 << 48;
}

/// All that a node holds which [rests](super::Message::Resting).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Statement {
    /// For the stamps around the present.
    pub query: ParityQuery,
    /// One for each group.
    pub parities: Vec<u128>,
    /// The stamps before and after those, each with the hash of its fingerprint under the same salt.
    pub sides: Vec<(Query, u32)>,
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

layout! { Check, "type":
    [54, 2] => [Self::Restate(query)] query: PARITY;
    [54, 3] => [Self::Statement(Statement { query, parities, sides })]
        query: PARITY, parities: Counted(ParityQuery::GROUPS_MAX, Usual), sides: Rest(2, ZONE);
    [58] => [Self::TakeSnapshot(start)] start: BORDER;
    [59] => [Self::NoSnapshot];
    [60] => [Self::Describe(Describe { missing_in, parity, queries })]
        missing_in, parity, queries: Rest(Query::MAX, ZONE);
    [61] => [Self::Described(described)] described;
    [62] => [Self::Name(pull)] pull;
    [63] => [Self::Named(outcomes, ids)] ids, outcomes: Rest(Pull::SLICES_MAX, Usual);
}
layout!(Described {
    missing,
    claimed: Counted(Check::IDS_MAX, CLAIM),
    parities: Counted(ParityQuery::GROUPS_MAX, Usual),
    parts
});

const CLAIM: Pair<(Slice, u64)> =
    Pair(|(slice, count), out| _ = out.put(slice).number(*count), |input| Ok((input.get()?, input.count()?)));

const PARITY: Pair<ParityQuery> = Pair(
    |query, out| _ = out.put(&Some(*query)),
    |input| input.get::<Option<ParityQuery>>()?.ok_or(WireError::OutOfRange("range of a parity")),
);

impl Wire for Option<ParityQuery> {
    fn write(&self, out: &mut Writer) {
        out.put(&self.map(|it| it.range));
        self.iter().for_each(|it| _ = out.put(&it.salt).number(it.groups as u64));
    }

    fn read(input: &mut Reader) -> Result<Self> {
        let Some(range) = input.get::<Option<SliceRange>>()? else { return Ok(None) };
        let (salt, groups) = (input.get()?, input.count()?);
        require(range.width() <= ParityQuery::WIDTH_MAX, "range of a parity")?;
        require((1..=ParityQuery::GROUPS_MAX as u64).contains(&groups), "number of parities")?;
        Ok(Some(ParityQuery { range, salt, groups: groups as usize }))
    }
}

/// In ascending order, each stamp by its distance from the last.
impl Wire for Vec<TransactionId> {
    fn write(&self, out: &mut Writer) {
        out.number(self.len() as u64);
        self.iter().fold(0, |previous_ms, id| {
            out.number(id.created_ms - previous_ms).put(&id.hash);
            id.created_ms
        });
    }

    fn read(input: &mut Reader) -> Result<Self> {
        let (count, mut created_ms) = (input.count()?, 0u64);
        require(count <= Check::IDS_MAX as u64, "number of IDs")?;
        let id = |_| {
            created_ms = created_ms.saturating_add(input.number()?);
            require(Slice::containing(created_ms) < SliceRange::END_MAX, "stamp")?;
            Ok(TransactionId { created_ms, hash: input.get()? })
        };
        (0..count).map(id).collect()
    }
}
