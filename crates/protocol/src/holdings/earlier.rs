//! Proving that a peer's fingerprint of a range is of what this node holds there, less what came afterwards.
//!
//! A hash cannot be taken apart, so the subset has to be guessed. The node ranks what it holds in the [`Order`] in which the
//! peer may have got it, takes as many of the first as the peer had, and tries some of the last of those in [exchange](CHOICES)
//! for some of the next. A wrong guess can only make that fail. But the hash has 32 bits, so where the peer did hold something
//! else, each try may match all the same, and so they are few. No third party knows the salt, so none can add to that chance.
//!
//! A range may hold millions, so a search does a little at each tick.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};
use tidewire_transaction::{Entry, Slice, Summary, TransactionId};

use super::{Holdings, fingerprint, tree};
use crate::context::work::price;
use crate::types::range::BUCKET;
use crate::wire::{Fingerprint, Method, Query};
use crate::{Key, Pool, Salt, SliceRange, Unreadable};

/// So many on each side of the peer's count are doubtful.
const DOUBTFUL: usize = Choice::BITS as usize / 2;
/// The peer had just the first so many.
const PLAIN: Choice = (1 << DOUBTFUL) - 1;
/// The likeliest choices, which are all that a [brief](Search::brief) search tries.
const BRIEF: usize = 19;
/// 16 MB of ranks, or the widest range that a probe has at the peak and the usual `ttl`.
const ENTRIES_MAX: u64 = 1 << 21;
/// A node of the tree's top level. Its digests take 5 MB.
const WIDTH_MAX: u64 = 1 << 16;
/// 1.5 MB, or an hour of catching up while the flood comes in between.
const RUNS_MAX: usize = 1 << 16;

/// One bit for each of the doubtful transactions, in the order of their ranks.
type Choice = u128;

/// The choices that are tried. Those in which the fewest have overtaken others come first.
static CHOICES: LazyLock<Vec<Choice>> = LazyLock::new(|| {
    // Transactions in flight overtake each other.
    let (near, below) = (4, DOUBTFUL - 4);
    let any = (0..1 << (2 * near)).filter(|bits: &Choice| bits.count_ones() == near);
    let any = any.map(|bits| bits << below | PLAIN >> near);
    // One may have come by a much quicker way than the rest, or by a much slower one.
    let one = (0..DOUBTFUL).map(|at| (PLAIN << 1 | 1) ^ 1 << at);
    let one = one.flat_map(|choice: Choice| [choice, !choice.reverse_bits()]);
    // And a pull may have brought a newer one in any two slices of a bucket.
    let first = DOUBTFUL + 2 - BUCKET as usize;
    let pairs = (first..DOUBTFUL + 2).flat_map(|at| (first..at).map(move |other| 1 << at | 1 << other));
    let mut choices = Vec::from_iter(any.chain(one).chain(pairs.map(|pair: Choice| (PLAIN << 2 | 3) ^ pair)));
    choices.sort_by_cached_key(|&choice| ((0..Choice::BITS).filter(|at| choice >> at & 1 == 1).sum::<u32>(), choice));
    choices.dedup();
    choices
});

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Order {
    /// For a peer that was ahead of the node: what that had to pull, and then the rest as it was admitted.
    PulledFirst,
    /// For one that had fallen behind while the node was there.
    Admitted,
    /// For one that had fallen behind while the node was away.
    Stamped,
    /// For one whose folder has been imported. That is its very order, so only one choice is tried.
    Imported,
}

/// The positions of what pulls have brought, in order. The oldest are forgotten first.
#[derive(Default)]
pub(crate) struct Pulled {
    runs: VecDeque<RangeInclusive<u64>>,
    is_in_run: bool,
    /// Where this is known, it goes first in their place.
    pub known: Option<Arc<Known>>,
    pub imported: Listing,
}

/// The place of each transaction in a list, by the start of its hash.
#[derive(Default)]
pub(crate) struct Listing(BTreeMap<u64, u32>);

impl Listing {
    pub fn add(&mut self, id: &TransactionId) {
        let place = self.0.len() as u32;
        self.0.entry(Key::of(&id.hash).0[0]).or_insert(place);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    fn place_of(&self, id: &TransactionId) -> Option<u64> {
        self.0.get(&Key::of(&id.hash).0[0]).map(|&place| place.into())
    }
}

/// Just which of the node's transactions a peer held a little before it gave a fingerprint.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Known {
    pub salt: Salt,
    /// In order. Before the `border` it had all but these, and from there on only these.
    pub elements: Vec<u32>,
    pub border: Slice,
}

impl Known {
    fn contains(&self, id: &TransactionId) -> bool {
        self.elements.binary_search(&self.salt.element(Key::of(&id.hash))).is_ok() == (id.slice() >= self.border)
    }
}

pub(crate) struct Search {
    query: Query,
    salt: Salt,
    theirs: Fingerprint,
    order: Order,
    choices: &'static [Choice],
    /// What the stage has yet to read.
    rest: SliceRange,
    stage: Stage,
}

enum Stage {
    /// The ranks of all that has been read.
    Ranking(Vec<u64>),
    Reading(Cut),
    /// What has been read, the top of its tree, and the choices that are left.
    Trying(Cut, Vec<Node>, std::slice::Iter<'static, Choice>),
}

/// What has been read, but for those that rank too high.
#[derive(Default)]
struct Cut {
    /// In ascending order. The peer is taken to have had all that rank lower, and none that rank higher.
    doubtful_ranks: Vec<u64>,
    /// The bit of the first of those, and all their bits.
    first_bit: usize,
    mask: Choice,
    /// By [`Method::Sum`]: the number and the sum of the certain, and the hash and the bit of each other.
    certain: (u64, u64),
    doubtful: Vec<(u64, Choice)>,
    /// By [`Method::Tree`].
    leaves: VecDeque<(Slice, Node)>,
}

/// A node of the [tree], for any choice.
struct Node {
    level: usize,
    /// The doubtful that are below it.
    mask: Choice,
    content: Content,
    /// For the choices within the mask that have been tried, so that a try hashes little but the top.
    known: BTreeMap<Choice, Summary>,
}

enum Content {
    Certain(Summary),
    /// In ascending order, each with its bit if it is doubtful.
    Hashes(Vec<([u8; 32], Choice)>),
    Children(Vec<Node>),
}

impl Order {
    pub const ALL: [Self; 3] = [Self::PulledFirst, Self::Admitted, Self::Stamped];

    /// The rank and the hash of each that is held in one slice of a range.
    fn rank(
        self,
        holdings: &mut Holdings<impl Pool>,
        (slice, range): (Slice, SliceRange),
        pulled: &Pulled,
    ) -> Result<impl Iterator<Item = (u64, [u8; 32])>, Unreadable> {
        holdings.add_work(price::RANGE);
        let (entries, mut later_pulls) = (super::entries(&mut holdings.pool, slice)?, 0);
        holdings.add_work(price::REHASH * entries.len() as u64);
        Ok(entries.into_iter().rev().map(move |Entry { id, position, .. }| {
            let first_by = |key: u64| key << 40 | (position % (1 << 40));
            let is_known = pulled.known.as_ref().map(|it| it.contains(&id));
            let rank = match self {
                Self::PulledFirst if is_known == Some(true) => position,
                Self::PulledFirst if is_known.is_some() || !pulled.contains(position) => 1 << 63 | position,
                // A pull can be quicker than the flood, and brings the newest of a slice last.
                Self::PulledFirst if range.width() <= BUCKET => {
                    later_pulls += 1;
                    first_by(Summary::ORDERED_MAX.saturating_sub(later_pulls))
                }
                Self::PulledFirst | Self::Admitted => position,
                Self::Imported => pulled.imported.place_of(&id).unwrap_or(1 << 63 | position),
                Self::Stamped => first_by(id.created_ms - range.start.start_ms()),
            };
            (rank, id.hash)
        }))
    }
}

impl Pulled {
    /// The pool has admitted something there.
    pub fn note(&mut self, position: u64, is_pulled: bool) {
        let was_in_run = std::mem::replace(&mut self.is_in_run, is_pulled);
        if is_pulled {
            let start = self.runs.pop_back_if(|_| was_in_run).map_or(position, |run| *run.start());
            self.runs.drain(..self.runs.len().saturating_sub(RUNS_MAX - 1));
            self.runs.push_back(start..=position);
        }
    }

    fn contains(&self, position: u64) -> bool {
        self.runs.get(self.runs.partition_point(|run| *run.end() < position)).is_some_and(|run| run.contains(&position))
    }
}

impl Search {
    pub fn new(query: Query, salt: Salt, theirs: Fingerprint, order: Order) -> Self {
        let choices = if order == Order::Imported { &[PLAIN] } else { &CHOICES[..] };
        Self { query, salt, theirs, order, choices, rest: query.range, stage: Stage::Ranking(Vec::new()) }
    }

    /// The same with far fewer tries.
    pub fn brief(self) -> Self {
        Self { choices: &self.choices[..BRIEF.min(self.choices.len())], ..self }
    }

    pub fn is_for(&self, query: Query, salt: Salt, theirs: Fingerprint, order: Order) -> bool {
        (self.query, self.salt, self.theirs, self.order) == (query, salt, theirs, order)
    }

    /// Goes on while the `budget` lasts, and takes its work off that. Once it has ended, returns whether it has found a match.
    pub fn advance(&mut self, holdings: &mut Holdings<impl Pool>, pulled: &Pulled, budget: &mut u64) -> Option<bool> {
        let mut verdict = None;
        while verdict.is_none() && *budget > 0 {
            verdict = self.step(holdings, pulled).unwrap_or(Some(false));
            *budget = budget.saturating_sub(price::SLICE + holdings.take_work());
        }
        verdict
    }

    fn step(&mut self, holdings: &mut Holdings<impl Pool>, pulled: &Pulled) -> Result<Option<bool>, Unreadable> {
        let Self { query: Query { range, method }, salt, theirs, order, .. } = *self;
        let slice = holdings.pool.first_slice_from(self.rest.start).filter(|&slice| slice < self.rest.end);
        self.rest.start = slice.map_or(self.rest.end, Slice::next);
        if range.width() > WIDTH_MAX || slice.is_some_and(|slice| holdings.pool.count(slice) > Summary::ORDERED_MAX) {
            return Ok(Some(false));
        }
        match (&mut self.stage, slice) {
            (Stage::Ranking(ranks), _) if ranks.len() as u64 > ENTRIES_MAX => return Ok(Some(false)),
            (Stage::Ranking(ranks), Some(slice)) => {
                ranks.extend(order.rank(holdings, (slice, range), pulled)?.map(|(rank, _)| rank));
            }
            (Stage::Ranking(ranks), None) => {
                holdings.add_work(price::KEY * ranks.len() as u64);
                let Some(cut) = Cut::after(theirs.count, ranks) else { return Ok(Some(false)) };
                (self.rest, self.stage) = (range, Stage::Reading(cut));
            }
            (Stage::Reading(cut), Some(slice)) => {
                let ranked = order.rank(holdings, (slice, range), pulled)?;
                let hashes = Vec::from_iter(ranked.filter_map(|(rank, hash)| Some((hash, cut.bit_of(rank)?))));
                holdings.add_work(price::REHASH * hashes.len() as u64);
                cut.add(slice, hashes, method, &salt);
            }
            (Stage::Reading(cut), None) => {
                let nodes = Node::covering(range, tree::TOP, &mut cut.leaves);
                self.stage = Stage::Trying(std::mem::take(cut), nodes, self.choices.iter());
            }
            (Stage::Trying(cut, nodes, choices), _) => {
                let Some(&choice) = choices.find(|&choice| (choice ^ PLAIN) & !cut.mask == 0) else {
                    return Ok(Some(false));
                };
                let mut hashed = 0;
                let (count, sum) = if method == Method::Tree {
                    let Summary { count, digest } = Node::combine(nodes, choice, &mut hashed);
                    (count, salt.hash(Key::of(&digest)))
                } else {
                    cut.add_up(choice)
                };
                holdings.add_work(price::REHASH * hashed + price::KEY * cut.doubtful.len() as u64);
                return Ok((fingerprint(count, sum) == theirs).then_some(true));
            }
        }
        Ok(None)
    }
}

impl Cut {
    /// After so many of these ranks, unless there are fewer.
    fn after(count: u64, ranks: &mut [u64]) -> Option<Self> {
        let count = usize::try_from(count).ok().filter(|count| (1..=ranks.len()).contains(count))?;
        let (first, last) = (count.saturating_sub(DOUBTFUL), (count + DOUBTFUL).min(ranks.len()) - 1);
        ranks.select_nth_unstable(last);
        ranks[..=last].select_nth_unstable(first);
        let mut doubtful_ranks = ranks[first..=last].to_vec();
        doubtful_ranks.sort_unstable();
        let first_bit = DOUBTFUL - (count - first);
        let mask = (0..doubtful_ranks.len()).fold(0, |mask, at| mask | 1 << (first_bit + at));
        Some(Self { doubtful_ranks, first_bit, mask, ..Self::default() })
    }

    /// 0 for one that is certain, and none for one that is left out.
    fn bit_of(&self, rank: u64) -> Option<Choice> {
        match self.doubtful_ranks.binary_search(&rank) {
            Ok(at) => Some(1 << (self.first_bit + at)),
            Err(at) => (at == 0).then_some(0),
        }
    }

    fn add(&mut self, slice: Slice, mut hashes: Vec<([u8; 32], Choice)>, method: Method, salt: &Salt) {
        if method != Method::Tree {
            for (hash, bit) in hashes.iter().map(|(hash, bit)| (salt.hash(Key::of(hash)), *bit)) {
                if bit == 0 { self.certain = with(self.certain, hash) } else { self.doubtful.push((hash, bit)) }
            }
        } else if !hashes.is_empty() {
            hashes.sort_unstable();
            let mask = hashes.iter().fold(0, |mask, (_, bit)| mask | bit);
            let content = match mask {
                0 => Content::Certain(Summary::of_slice(hashes.iter().map(|(hash, _)| hash))),
                _ => Content::Hashes(hashes),
            };
            self.leaves.push_back((slice, Node { level: 0, mask, content, known: BTreeMap::new() }));
        }
    }

    fn add_up(&self, choice: Choice) -> (u64, u64) {
        self.doubtful.iter().filter(|(_, bit)| bit & choice != 0).map(|&(hash, _)| hash).fold(self.certain, with)
    }
}

fn with((count, sum): (u64, u64), hash: u64) -> (u64, u64) {
    (count + 1, sum.wrapping_add(hash))
}

impl Node {
    /// The largest, up to level `highest`, that cover the leaves in a range. Takes those from the front.
    fn covering(range: SliceRange, highest: usize, leaves: &mut VecDeque<(Slice, Self)>) -> Vec<Self> {
        let mut nodes = Vec::new();
        while let Some(&(slice, _)) = leaves.front().filter(|(slice, _)| range.contains(*slice)) {
            let (span, level) = tree::largest_node(slice, range, highest);
            let Some(below) = level.checked_sub(1) else {
                nodes.extend(leaves.pop_front().map(|(_, leaf)| leaf));
                continue;
            };
            let children = Self::covering(span, below, leaves);
            let mask = children.iter().fold(0, |mask, child| mask | child.mask);
            nodes.push(Self { level, mask, content: Content::Children(children), known: BTreeMap::new() });
        }
        nodes
    }

    /// Adds to `hashed` how many digests and hashes that has taken.
    fn combine(nodes: &mut [Self], choice: Choice, hashed: &mut u64) -> Summary {
        *hashed += nodes.len() as u64;
        let mut joined = tree::Joined::default();
        let summaries = nodes.iter_mut().map(|node| (node.level, node.summary(choice & node.mask, hashed)));
        summaries.filter(|(_, summary)| summary.count > 0).for_each(|(level, summary)| joined.add(level, summary));
        joined.summary()
    }

    fn summary(&mut self, choice: Choice, hashed: &mut u64) -> Summary {
        if let Some(&summary) = self.known.get(&choice) {
            return summary;
        }
        let summary = match &mut self.content {
            Content::Certain(summary) => return *summary,
            Content::Children(children) => Self::combine(children, choice, hashed),
            Content::Hashes(hashes) => {
                *hashed += hashes.len() as u64;
                Summary::of_slice(hashes.iter().filter(|(_, bit)| bit & !choice == 0).map(|(hash, _)| hash))
            }
        };
        self.known.insert(choice, summary);
        summary
    }
}

#[cfg(test)]
mod tests;
