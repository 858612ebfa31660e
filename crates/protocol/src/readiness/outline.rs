//! The wide ranges that a peer has described, and that are later than any slice that it has.
//!
//! A count can be met by other transactions, and a wide range has no [sample](super::sample). A peer that was cut off has
//! its own in its latest stamps, so once the node holds a sample from a later slice, the two have been on one side since, and
//! counts will do. Without one, only the very same transactions meet a range. More do not, unless those are [found](super::prover)
//! among them.

use std::fmt;
use tidewire_transaction::Slice;

use super::prover::{Attempts, Turn};
use super::witness::SHOWN_MAX;
use crate::holdings::Holdings;
use crate::range::touches;
use crate::wire::{Fingerprint, Method, Parts, Query};
use crate::{Pool, Salt, SliceRange};

#[derive(Default)]
pub(super) struct Outline {
    /// In order.
    parts: Vec<Outlined>,
    /// The end of the latest slice of which the peer has given a sample, or that it is known to share with the node.
    sampled_until: Slice,
    /// The range in which it has listed that slice, and how many it had there. A wider one with no more tells nothing new.
    listed: Option<(SliceRange, u64)>,
}

/// What a peer held in one range.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Outlined {
    range: SliceRange,
    count: u64,
    /// By [`Method::Tree`], unless it was asked in another way.
    hash: Option<(Salt, u32)>,
    attempts: Attempts,
}

impl Outline {
    /// Takes the answer to a query for stamps that have left the flood.
    pub fn note(&mut self, holdings: &mut Holdings<impl Pool>, salt: Salt, query: Query, answer: &Parts) {
        let is_tree = query.method == Method::Tree;
        let theirs: Vec<_> = match answer {
            Parts::Ranges(ranges) => ranges.iter().map(|it| (it.count, is_tree.then_some((salt, it.hash)))).collect(),
            Parts::Counts(counts) => counts.iter().map(|&count| (count, None)).collect(),
            Parts::Slices(slices) => {
                let settled = query.range.slices().zip(slices).filter(|(_, it)| it.whole.count > 0 && !it.is_in_flight);
                if let Some((slice, _)) = settled.last().filter(|(slice, _)| slice.next() >= self.sampled_until) {
                    let count = slices.iter().filter(|it| !it.is_in_flight).map(|it| it.whole.count);
                    self.listed = Some((query.range, count.fold(0, u64::saturating_add)));
                    self.sampled(slice);
                }
                Vec::new()
            }
            Parts::Same if query.method != Method::Count => {
                let shared = holdings.pool.first_slice_from(query.range.start).filter(|&it| it < query.range.end);
                shared.into_iter().for_each(|slice| self.sampled(slice));
                Vec::new()
            }
            Parts::Same | Parts::Refused => return,
        };
        // A count does not replace a hash.
        let is_kept = |part: &Outlined| query.method == Method::Count && part.hash.is_some();
        self.parts.retain(|part| part.range.within(query.range).width() == 0 || is_kept(part));
        let kept: Vec<_> = self.parts.iter().map(|part| part.range).collect();
        let parts = query.parts().zip(theirs).map(|(range, (count, hash))| Outlined::new(range, count, hash));
        let is_listed =
            |part: &Outlined| self.listed.is_some_and(|(it, count)| it.within(part.range) == it && count == part.count);
        self.parts.extend(parts.filter(|part| part.count > 0 && !touches(&kept, part.range) && !is_listed(part)));
        self.parts.retain(|part| part.range.end > self.sampled_until);
        self.parts.sort_unstable_by_key(|part| part.range);
        self.parts.drain(..self.parts.len().saturating_sub(SHOWN_MAX));
    }

    pub fn sampled(&mut self, slice: Slice) {
        self.sampled_until = self.sampled_until.max(slice.next());
    }

    /// Whether this is the latest slice that has been sampled.
    pub fn rests_on(&self, slice: Slice) -> bool {
        slice.next() == self.sampled_until
    }

    /// Those that touch what is open, which is in order.
    pub fn within(&self, open: &[SliceRange]) -> Vec<Outlined> {
        self.parts.iter().copied().filter(|it| it.range.end > self.sampled_until && touches(open, it.range)).collect()
    }
}

impl Outlined {
    fn new(range: SliceRange, count: u64, hash: Option<(Salt, u32)>) -> Self {
        Self { range, count, hash, attempts: Attempts::default() }
    }

    /// Whether the node holds the same. A count alone tells that only once the node `is_filled`, since it passes through
    /// every smaller one.
    pub(super) fn is_met(&self, holdings: &mut Holdings<impl Pool>, is_filled: bool, is_vouched: bool) -> bool {
        let (Self { range, count, hash, .. }, alive_from) = (*self, holdings.span().start);
        if range.start < alive_from {
            return range.end <= alive_from || is_vouched;
        }
        if holdings.count(range) != count {
            return false;
        }
        let Some((salt, hash)) = hash else { return is_filled };
        let ours = holdings.fingerprint(Query { range, method: Method::Tree }, &salt);
        // The peer that has gone cannot pay for that, and no other is to.
        holdings.take_work();
        ours == Ok(Fingerprint { count, hash })
    }

    /// Whether the node, which holds more, has now been found to hold all that the peer did.
    pub(super) fn is_outgrown(&mut self, holdings: &mut Holdings<impl Pool>, turn: &mut Turn) -> bool {
        let Self { range, count, hash: Some((salt, hash)), .. } = *self else { return false };
        let query = Query { range, method: Method::Tree };
        turn.proves(holdings, (query, salt, Fingerprint { count, hash }), &mut self.attempts)
    }

    /// Whether it says no more than that the peer had so many in a range.
    pub(super) fn is_count(&self, range: SliceRange, count: u64) -> bool {
        (self.range, self.count, self.hash) == (range, count, None)
    }

    /// The reverse of its `Display`.
    pub(super) fn parse(word: &str) -> Option<Self> {
        let numbers: Vec<u64> = word.split('=').map(|number| number.parse().ok()).collect::<Option<_>>()?;
        let (&[start, end, count], rest) = numbers.split_first_chunk()?;
        let hash = match *rest {
            [] => None,
            [one, other, hash] => Some((Salt([one, other]), hash.try_into().ok()?)),
            _ => return None,
        };
        let range = SliceRange { start: Slice(start), end: Slice(end) };
        (range.width() > 0 && range.end <= SliceRange::END_MAX).then_some(Self::new(range, count, hash))
    }
}

impl fmt::Display for Outlined {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}={}={}", self.range.start.0, self.range.end.0, self.count)?;
        self.hash.iter().try_for_each(|(salt, hash)| write!(out, "={}={}={hash}", salt.0[0], salt.0[1]))
    }
}
