//! The stamps in which a peer held something, and the node has not been seen to hold all of that.
//!
//! Other transactions can meet a count, and a peer's own can hide behind a sample that is shared. So a [debt](super::debts)
//! that has been met proves nothing. Only the same fingerprint does, or the peer once it is back. But a hash cannot tell a
//! subset from another set, so a peer that was merely behind, or had late stamps in flight, leaves some stamps unproven too.
//! That is why they do not keep the node from being whole. It only calls no transaction with such a stamp absent.

use std::collections::BTreeMap;
use std::fmt;
use tidewire_transaction::Slice;

use super::witness::SHOWN_MAX;
use crate::holdings::{self, Holdings};
use crate::wire::{Fingerprint, Method, Parts, Query};
use crate::{Pool, Salt, SliceRange};

/// What a peer last said of each range. None overlap, and they are found by their starts.
#[derive(Default)]
pub(super) struct Description(BTreeMap<Slice, Unproven>);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::repair) struct Unproven {
    pub range: SliceRange,
    /// What the peer held there, unless that is not known, or the node has come to hold something else.
    theirs: Option<(Method, Salt, Fingerprint)>,
}

impl Description {
    /// Takes the answer to a query of a probe. Splits would add only detail, and there may be thousands.
    pub fn note(&mut self, salt: Salt, query: Query, answer: &Parts) {
        if query.method == Method::Count || *answer == Parts::Refused {
            return;
        }
        self.clear(query.range);
        match answer {
            Parts::Ranges(ranges) => {
                for (range, &theirs) in query.parts().zip(ranges).filter(|(_, theirs)| theirs.count > 0) {
                    self.insert(Unproven { range, theirs: Some((query.method, salt, theirs)) });
                }
            }
            Parts::Slices(slices) => {
                query.range.slices().zip(slices).for_each(|(slice, it)| self.note_slice(salt, slice, it.whole))
            }
            Parts::Same | Parts::Counts(_) | Parts::Refused => {}
        }
    }

    /// Takes its fingerprint of a slice, unless a wider range stands for that.
    pub fn note_slice(&mut self, salt: Salt, slice: Slice, theirs: Fingerprint) {
        let range = SliceRange::of_slice(slice);
        let before = self.0.range(..=slice).next_back();
        if theirs.count > 0 && before.is_none_or(|(_, it)| it.range == range || !it.range.contains(slice)) {
            self.insert(Unproven::of_slice(salt, slice, theirs));
        }
    }

    pub fn parts(&self) -> impl Iterator<Item = Unproven> {
        self.0.values().copied()
    }

    /// A fingerprint says nothing of a part of its range, so what is left of one can no longer be proven.
    fn clear(&mut self, range: SliceRange) {
        while let Some((_, &part)) = self.0.range(..range.end).next_back().filter(|(_, it)| it.range.end > range.start)
        {
            self.0.remove(&part.range.start);
            let rest = range.complement().map(|outside| part.range.within(outside));
            self.0.extend(rest.into_iter().filter(|it| it.width() > 0).map(|it| (it.start, Unproven::all_of(it))));
        }
    }

    fn insert(&mut self, part: Unproven) {
        self.0.insert(part.range.start, part);
        while self.0.len() > SHOWN_MAX
            && let (Some((start, _)), Some((_, next))) = (self.0.pop_first(), self.0.pop_first())
        {
            self.0.insert(start, Unproven::all_of(SliceRange { start, ..next.range }));
        }
    }
}

impl Unproven {
    /// A range in which the peer may have held anything.
    pub(super) fn all_of(range: SliceRange) -> Self {
        Self { range, theirs: None }
    }

    /// A slice of which the peer has given its fingerprint.
    pub(super) fn of_slice(salt: Salt, slice: Slice, theirs: Fingerprint) -> Self {
        Self { range: SliceRange::of_slice(slice), theirs: Some((Method::Sum, salt, theirs)) }
    }

    /// Whether it has expired, or the node is seen to hold all that the peer did. It is hashed only once, when the node
    /// holds as many, and that is taken off the `budget`.
    pub(super) fn is_met(&mut self, holdings: &mut Holdings<impl Pool>, budget: &mut u64) -> bool {
        let (range, alive_from) = (self.range, holdings.span().start);
        if range.start < alive_from {
            self.theirs = None;
            return range.end <= alive_from;
        }
        let Some((method, salt, theirs)) = self.theirs.filter(|_| *budget > 0) else { return false };
        let ours = holdings.count(range);
        let is_met = if ours < theirs.count {
            return false;
        } else if ours == theirs.count {
            holdings.fingerprint(Query { range, method }, &salt).map(|ours| ours == theirs)
        } else if method == Method::Sum && range.width() == 1 && !holdings.is_stuffed(range.start) {
            // The orphans come last. The pool may have dropped damaged ones since it was counted.
            let hashes = holdings.hashes(range.start, &salt);
            hashes.map(|hashes| holdings::is_subset(theirs, &hashes[..hashes.len().min(ours as usize)]))
        } else {
            Ok(false)
        };
        // The peer that has gone cannot pay for that, and no other is to.
        *budget = budget.saturating_sub(holdings.take_work());
        self.theirs.take_if(|_| is_met.is_ok());
        is_met == Ok(true)
    }

    /// The reverse of its `Display`.
    pub(super) fn parse(word: &str) -> Option<Self> {
        let numbers: Vec<u64> = word.split('?').map(|number| number.parse().ok()).collect::<Option<_>>()?;
        let (&[start, end], rest) = numbers.split_first_chunk()?;
        let theirs = match *rest {
            [] => None,
            [count, is_sum @ (0 | 1), one, other, hash] => {
                let method = if is_sum == 1 { Method::Sum } else { Method::Tree };
                Some((method, Salt([one, other]), Fingerprint { count, hash: hash.try_into().ok()? }))
            }
            _ => return None,
        };
        let range = SliceRange { start: Slice(start), end: Slice(end) };
        (range.width() > 0 && range.end <= SliceRange::END_MAX).then_some(Self { range, theirs })
    }
}

impl fmt::Display for Unproven {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}?{}", self.range.start.0, self.range.end.0)?;
        let Some((method, Salt([one, other]), Fingerprint { count, hash })) = self.theirs else { return Ok(()) };
        write!(out, "?{count}?{}?{one}?{other}?{hash}", u8::from(method == Method::Sum))
    }
}

/// The least range that has all of these.
pub(super) fn hull(ranges: impl IntoIterator<Item = SliceRange>) -> Option<SliceRange> {
    let join = |one: SliceRange, other: SliceRange| SliceRange {
        start: one.start.min(other.start),
        end: one.end.max(other.end),
    };
    ranges.into_iter().filter(|range| range.width() > 0).reduce(join)
}
