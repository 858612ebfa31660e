//! The messages by which a node learns whether it holds all that a peer does in a range, and which IDs it lacks.

use tidewire_transaction::{Slice, TransactionId};

use super::cursor::{Reader, Result, Writer, require};
use super::format::List::{Counted, Rest};
use super::format::{BORDER, COUNT, Pair, Usual, Wire, layout};
use super::repair::ZONE;
use super::{Description, Fingerprint, Outcome, Parts, Pull, Query};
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

layout! { Check, "type":
    [58] => [Self::TakeSnapshot(start)] start: BORDER;
    [59] if is_end => [Self::Snapshot(None)];
    [59] => [Self::Snapshot(Some(Snapshot { borders: [first, second, third], settled, sketched, listed }))]
        first: BORDER, second: BORDER, third: BORDER, settled: SETTLED, sketched => has_sketch(&sketched), listed;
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
layout!(Section { count: COUNT, sum, words: Counted(Description::ELEMENTS_MAX, Usual) });

const CLAIM: Pair<(Slice, u64)> =
    Pair(|(slice, count), out| _ = out.put(slice).number(*count), |input| Ok((input.get()?, input.count()?)));
/// Its hash is sent though the count is 0.
const SETTLED: Pair<Fingerprint> = Pair(
    |it, out| _ = out.number(it.count).put(&it.hash),
    |input| Ok(Fingerprint { count: input.count()?, hash: input.get()? }),
);

fn is_end(rest: &[u8]) -> bool {
    rest.is_empty()
}

fn has_sketch(Section { words, .. }: &Section) -> Result<()> {
    require(!words.is_empty() && words.len().is_multiple_of(Description::SYNDROMES_MAX), "number of syndromes")
}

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
