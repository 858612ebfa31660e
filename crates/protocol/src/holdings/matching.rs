//! Proving, without the peer, that the node holds all that went into a fingerprint or an announcement of that peer's.
//!
//! A hash cannot be taken apart, so its set is guessed from the order in which the node admitted things. A peer that kept pace had the
//! first so many, but for some in flight. One that was across a cut had the last so many too. One that was ahead had what the node has
//! pulled. A wrong guess passes once in 2^32, and one look makes fewer than 2^12.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::RangeInclusive;
use tidewire_transaction::{Entry, Slice, Summary};

use super::parity::{explains, groups_in};
use super::subset::reduce;
use super::tree::{Joined, TOP, largest_node};
use super::{Busy, Holdings, fingerprint, is_subset};
use crate::context::work::price;
use crate::measure::TokenBucket;
use crate::wire::{Announcement, Fingerprint, Method, Naming, Parity, Query};
use crate::{Instant, Key, Pool, Salt, SliceRange, Unreadable};

/// A range with more has to be just the same as the peer's.
const GUESSED_MAX: u64 = 1 << 17;
/// So many guesses are made of where the first end and the last begin, in a sum.
const SPLITS_MAX: usize = 512;
/// The checksum of an announcement tells which of two with one short ID is meant, so many times. It has 32 bits to spare.
const AMBIGUOUS_MAX: usize = 32;
/// 1.5 MB.
const RUNS_MAX: usize = 1 << 16;
/// In nanoseconds a second: for gaps, and for linked peers. A fifth of that can be saved up.
const WORK_PER_SECOND: [f64; 2] = [1e8, 2e6];

/// What a peer held in a range.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Print {
    /// The range, and how it was hashed.
    pub query: Query,
    /// The peer's fingerprint.
    pub theirs: Fingerprint,
    /// Its parity, if it gave one.
    pub parity: Parity,
    /// How many the node held there then.
    pub ours: u64,
}

/// Either of the two, with what it was hashed under.
#[derive(Clone, Copy)]
pub(crate) enum Clue<'a> {
    Print(Salt, &'a Print),
    Announcement(Naming, &'a Announcement),
}

pub(crate) struct Matcher {
    /// The positions of what pulls have brought in this run, in order. The oldest are forgotten first.
    pulled: VecDeque<RangeInclusive<u64>>,
    is_in_run: bool,
    work: [TokenBucket; 2],
    /// The node is short of time, or its flood is late. Gaps then have to do with the lesser budget, and linked peers get none.
    pub is_strained: bool,
}

impl Matcher {
    pub fn new(now: Instant) -> Self {
        let work = WORK_PER_SECOND.map(|it| TokenBucket::full(it / 5.0, it, now));
        Self { pulled: VecDeque::new(), is_in_run: false, work, is_strained: false }
    }

    /// The pool has admitted something there.
    pub fn admitted(&mut self, position: u64, is_pulled: bool) {
        let was_in_run = std::mem::replace(&mut self.is_in_run, is_pulled);
        if is_pulled {
            let start = self.pulled.pop_back_if(|_| was_in_run).map_or(position, |run| *run.start());
            self.pulled.drain(..self.pulled.len().saturating_sub(RUNS_MAX - 1));
            self.pulled.push_back(start..=position);
        }
    }

    fn is_pulled(&self, position: u64) -> bool {
        let at = self.pulled.partition_point(|run| *run.end() < position);
        self.pulled.get(at).is_some_and(|run| run.contains(&position))
    }
}

impl<P: Pool> Holdings<P> {
    /// Whether the node can be shown to have admitted all of that. `None` if it has no time for that now, or cannot read.
    pub fn matches(&mut self, clue: Clue, has_peer_gone: bool) -> Option<bool> {
        let budget = usize::from(!has_peer_gone || self.matcher.is_strained);
        (self.matcher.work[budget].balance(self.now) > 0.0 && (has_peer_gone || !self.matcher.is_strained))
            .then_some(())?;
        let is_match = match clue {
            Clue::Print(salt, print) => self.matches_print(print, &salt),
            Clue::Announcement(naming, announcement) => self.holds_announced(announcement, naming),
        };
        let work = self.take_work();
        self.matcher.work[budget].spend(work as f64);
        is_match.ok()
    }

    fn holds_announced(&mut self, it: &Announcement, naming: Naming) -> Result<bool, Unreadable> {
        let (mut rest, mut basis) = (it.checksum, Vec::new());
        for group in it.short_ids.chunk_by(|one, next| one.slice == next.slice) {
            let mut tags = Vec::from_iter(group.iter().map(|it| (naming.narrow(it.tag), it.tag, None)));
            tags.sort_unstable();
            self.add_work(price::ENTRY * group.len() as u64);
            self.for_each_key(group[0].slice, |key| {
                let long_id = naming.salt.hash(key);
                let from = tags.partition_point(|it| it.0 < naming.tag(long_id));
                let alike = tags[from..].iter_mut().take_while(|it| it.0 == naming.tag(long_id));
                for (.., first) in alike.filter(|it| naming.is_tag_of(it.1, long_id)) {
                    let other = reduce(u128::from(*first.get_or_insert(long_id) ^ long_id), &basis);
                    basis.extend(Some(other).filter(|&it| it != 0 && basis.len() < AMBIGUOUS_MAX));
                }
            })?;
            let Some(sum) = tags.iter().try_fold(0, |sum, it| Some(sum ^ it.2?)) else { return Ok(false) };
            rest ^= sum;
        }
        Ok(reduce(rest.into(), &basis) == 0)
    }

    fn matches_print(&mut self, print: &Print, salt: &Salt) -> Result<bool, Unreadable> {
        let &Print { query: query @ Query { range, method }, theirs, ours, .. } = print;
        self.require_settled(range)?;
        let (held, mut log) = (self.count(range), Vec::new());
        if held <= theirs.count || held > GUESSED_MAX {
            return Ok(held == theirs.count && self.fingerprint(query, salt)? == theirs);
        }
        for slice in self.held_slices(range) {
            self.for_each_entry(slice, |entry| log.push(entry))?;
        }
        self.add_work(if method == Method::Tree { 16 } else { 2 } * price::REHASH * held + 4 * price::NO_SUBSET);
        // Most likely the peer had all that has come since.
        let likeliest = theirs.count.saturating_sub(held.saturating_sub(ours)) as usize;
        log.sort_unstable_by_key(|it| it.position);
        if method == Method::Sum && range.split(u64::MAX).len() == 1 {
            let (earlier, later) = log.split_at(log.len().min(ours as usize));
            let pairs = (0..log.len()).flat_map(|at| [(later.get(at), true), (earlier.iter().nth_back(at), false)]);
            let nearest = Vec::from_iter(pairs.filter_map(|(it, is_later)| Some((is_later, Key::of(&it?.id.hash)))));
            let busy = Busy { range, theirs, parity: print.parity.clone() };
            if self.tally(range, (salt, groups_in(busy.parity.0.len())), |it| explains(&busy, salt, it, &nearest))? {
                return Ok(true);
            }
        }
        let is_among = |log: &[Entry]| log.len() as u64 >= theirs.count && is_among(log, print, likeliest, salt);
        Ok(is_among(&log) || {
            log.sort_by_key(|it| !self.matcher.is_pulled(it.position));
            is_among(&log)
        })
    }
}

/// Whether a fingerprint is of the first and the last of these. It is `likeliest` of so many of the first.
fn is_among(log: &[Entry], &Print { query, theirs, .. }: &Print, likeliest: usize, salt: &Salt) -> bool {
    let count = theirs.count as usize;
    let last_from = |first: usize| log.len() - (count - first);
    if query.method == Method::Tree {
        let mut sorted = Vec::from_iter(log.iter().enumerate());
        sorted.sort_unstable_by_key(|(_, it)| (it.id.slice(), it.id.hash));
        let is_guessed = |is_in: &dyn Fn(usize) -> bool| {
            let guess = Vec::from_iter(sorted.iter().filter(|it| is_in(it.0)).map(|it| &it.1.id));
            let leaves = guess.chunk_by(|one, next| one.slice() == next.slice());
            let leaves = leaves.map(|run| (run[0].slice(), Summary::of_slice(run.iter().map(|it| &it.hash))));
            let Summary { count, digest } = combine(&mut leaves.peekable(), query.range, TOP);
            fingerprint(count, salt.hash(Key::of(&digest))) == theirs
        };
        // Transactions in flight overtake each other.
        let mut swaps = (count.saturating_sub(2)..count).flat_map(|out| (count..count + 2).map(move |to| (out, to)));
        return [count, likeliest, 0].into_iter().any(|first| is_guessed(&|at| at < first || at >= last_from(first)))
            || swaps.any(|(out, to)| is_guessed(&|at| at < count && at != out || at == to));
    }
    let hashes = Vec::from_iter(log.iter().map(|it| salt.hash(Key::of(&it.id.hash))));
    let sums = hashes.iter().scan(0, |sum: &mut u64, &hash| (*sum = sum.wrapping_add(hash), Some(*sum)).1);
    let sums = Vec::from_iter([0].into_iter().chain(sums));
    let sum = |first: usize| sums[first].wrapping_add(sums[log.len()]).wrapping_sub(sums[last_from(first)]);
    let firsts = (likeliest.saturating_sub(SPLITS_MAX / 2)..=count).take(SPLITS_MAX);
    is_subset(theirs, &hashes) || firsts.map(sum).any(|sum| fingerprint(theirs.count, sum) == theirs)
}

/// What the tree would say of a pool with only these leaves.
fn combine(leaves: &mut Peekable<impl Iterator<Item = (Slice, Summary)>>, range: SliceRange, top: usize) -> Summary {
    let mut joined = Joined::default();
    while let Some(&(slice, leaf)) = leaves.peek().filter(|it| range.contains(it.0)) {
        let (node, level) = largest_node(slice, range, top);
        joined.add(level, if level == 0 { (leaves.next(), leaf).1 } else { combine(leaves, node, level - 1) });
    }
    joined.summary()
}
