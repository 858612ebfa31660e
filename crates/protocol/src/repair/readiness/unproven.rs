//! The stamps in which a peer held something, and the node has not been seen to hold all of that.
//!
//! Other transactions can meet a count, and a peer's own can hide behind a sample that is shared. So a [debt](super::debts)
//! that has been met proves nothing. Only the same fingerprint does, of all that the node holds there or of a part that it
//! has [guessed](super::prover), or the peer once it is back. So a peer that was merely behind, or had many late stamps in flight,
//! can leave some stamps unproven too.
//! That is why they do not keep the node from being whole. It only calls no transaction with such a stamp absent.

use std::collections::BTreeMap;
use std::fmt;
use tidewire_transaction::Slice;

use super::prover::{Attempts, Turn};
use super::snapshot::KeptSnapshot;
use super::witness::SHOWN_MAX;
use crate::holdings::{self, Holdings};
use crate::wire::{Fingerprint, Method, Parts, Query};
use crate::{Pool, Salt, SliceRange};

/// What a peer last said of each range, which is found by its start. None overlap.
///
/// A fingerprint says nothing of a part of its range. So where a later answer replaces only part of one, all of it is kept for the rest.
#[derive(Default)]
pub(super) struct Description {
    parts: BTreeMap<Slice, (SliceRange, Unproven)>,
    pub snapshot: Option<KeptSnapshot>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::repair) struct Unproven {
    pub range: SliceRange,
    /// What the peer held there, unless that is not known, or part of it has expired.
    theirs: Option<(Method, Salt, Fingerprint)>,
    /// That has been compared with what the node held when it first had as many.
    is_compared: bool,
    attempts: Attempts,
    /// It was described before the peer's last snapshot.
    pub(super) is_in_snapshot: bool,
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
                    self.insert(Unproven::new(range, Some((query.method, salt, theirs))));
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
        let before = self.parts.range(..=slice).next_back();
        if theirs.count > 0 && before.is_none_or(|(_, (it, _))| *it == range || !it.contains(slice)) {
            self.insert(Unproven::of_slice(salt, slice, theirs));
        }
    }

    /// The same for the flood's slices, which count only where the peer had described something before they became that.
    pub fn note_live(&mut self, salt: Salt, query: Query, answer: &Parts) {
        match answer {
            Parts::Same => self.clear(query.range),
            Parts::Slices(slices) => {
                for (slice, theirs) in query.range.slices().zip(slices) {
                    if self.last_in(SliceRange::of_slice(slice)).is_some() {
                        self.clear(SliceRange::of_slice(slice));
                        self.note_slice(salt, slice, theirs.whole);
                    }
                }
            }
            Parts::Ranges(_) | Parts::Counts(_) | Parts::Refused => {}
        }
    }

    /// What stands for the ranges that are `wanted`, and begins before `end`. If the description has more than `parts_max`, they are given as one range,
    /// which no fingerprint proves.
    pub fn in_brief(&self, end: Slice, parts_max: usize, wanted: impl Fn(SliceRange) -> bool) -> Vec<Unproven> {
        let counts = |&&(range, ref part): &&(SliceRange, Unproven)| part.range.start < end && wanted(range);
        if self.parts.len() <= parts_max {
            let mut parts = Vec::with_capacity(self.parts.len());
            self.parts.values().filter(counts).for_each(|&(_, part)| parts.push(part));
            return parts;
        }
        let ends = [self.parts.values().find(counts), self.parts.values().rfind(counts)];
        let Some(ends) = hull(ends.into_iter().flatten().map(|(_, part)| part.range)) else { return Vec::new() };
        // What is left of a wide range stands for all of it.
        let wider = self.parts.values().filter(|(_, part)| part.range.within(ends) != part.range).filter(counts);
        Vec::from_iter(hull(wider.map(|(_, part)| part.range).chain([ends])).map(Unproven::all_of))
    }

    /// Where a snapshot has to start to take in the whole part that has this slice.
    pub fn start_of(&self, slice: Slice) -> Slice {
        self.last_in(SliceRange::of_slice(slice)).map_or(slice, |(_, part)| part.range.start)
    }

    /// A link keeps the order of its messages, and a pool only grows. So a snapshot has all that has been described so far.
    pub fn keep_snapshot(&mut self, snapshot: KeptSnapshot) {
        self.parts.values_mut().for_each(|(_, part)| part.is_in_snapshot = true);
        self.snapshot = Some(snapshot);
    }

    pub fn last_in(&self, range: SliceRange) -> Option<(SliceRange, Unproven)> {
        self.parts.range(..range.end).next_back().map(|(_, &last)| last).filter(|(it, _)| it.end > range.start)
    }

    fn clear(&mut self, range: SliceRange) {
        while let Some((last, part)) = self.last_in(range) {
            self.parts.remove(&last.start);
            let rest = range.complement().map(|outside| last.within(outside));
            self.parts.extend(rest.into_iter().filter(|it| it.width() > 0).map(|it| (it.start, (it, part))));
        }
    }

    fn insert(&mut self, part: Unproven) {
        self.parts.insert(part.range.start, (part.range, part));
        while self.parts.len() > SHOWN_MAX
            && let (Some((start, _)), Some((_, (next, _)))) = (self.parts.pop_first(), self.parts.pop_first())
        {
            let both = SliceRange { start, ..next };
            self.parts.insert(start, (both, Unproven::all_of(both)));
        }
    }
}

impl Unproven {
    fn new(range: SliceRange, theirs: Option<(Method, Salt, Fingerprint)>) -> Self {
        Self { range, theirs, is_compared: false, attempts: Attempts::default(), is_in_snapshot: false }
    }

    /// A range in which the peer may have held anything.
    pub(super) fn all_of(range: SliceRange) -> Self {
        Self::new(range, None)
    }

    /// A slice of which the peer has given its fingerprint.
    pub(super) fn of_slice(salt: Salt, slice: Slice, theirs: Fingerprint) -> Self {
        Self::new(SliceRange::of_slice(slice), Some((Method::Sum, salt, theirs)))
    }

    /// Whether it has expired, or the node is seen to hold all that the peer did. It is hashed only once, when the node
    /// holds as many, and that is taken off the `budget`.
    pub(super) fn is_met(&mut self, holdings: &mut Holdings<impl Pool>, budget: &mut u64) -> bool {
        let (range, alive_from) = (self.range, holdings.span().start);
        if range.start < alive_from {
            self.theirs = None;
            return range.end <= alive_from;
        }
        let Some((method, salt, theirs)) = self.theirs.filter(|_| *budget > 0 && !self.is_compared) else {
            return false;
        };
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
        self.is_compared = is_met.is_ok();
        is_met == Ok(true)
    }

    /// Whether the node, which holds more, has now been found to hold all that the peer did.
    pub(super) fn is_outgrown(&mut self, holdings: &mut Holdings<impl Pool>, turn: &mut Turn) -> bool {
        let Some((method, salt, theirs)) = self.theirs.filter(|_| self.is_compared) else { return false };
        turn.proves(holdings, (Query { range: self.range, method }, salt, theirs), &mut self.attempts)
    }

    /// How many the peer held, if that is known.
    pub(super) fn count(&self) -> Option<u64> {
        self.theirs.map(|(_, _, theirs)| theirs.count)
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
        (range.width() > 0 && range.end <= SliceRange::END_MAX).then_some(Self::new(range, theirs))
    }
}

impl fmt::Display for Unproven {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(words(&[*self]).trim_start())
    }
}

/// Each as text, after a space. In a heal a listener writes tens of thousands twice a second, and most share their salt.
pub(super) fn words(parts: &[Unproven]) -> String {
    let (mut text, mut digits, mut last) = (String::new(), itoa::Buffer::new(), (None, String::new()));
    let mut push = |text: &mut String, separator, number: u64| {
        text.push(separator);
        text.push_str(digits.format(number));
    };
    for Unproven { range, theirs, .. } in parts {
        push(&mut text, ' ', range.start.0);
        push(&mut text, '?', range.end.0);
        let &Some((method, salt @ Salt([one, other]), Fingerprint { count, hash })) = theirs else { continue };
        if last.0 != Some((method, salt)) {
            last = (Some((method, salt)), format!("?{}?{one}?{other}", u8::from(method == Method::Sum)));
        }
        push(&mut text, '?', count);
        text.push_str(&last.1);
        push(&mut text, '?', hash.into());
    }
    text
}

/// The least range that has all of these.
pub(super) fn hull(ranges: impl IntoIterator<Item = SliceRange>) -> Option<SliceRange> {
    let join = |one: SliceRange, other: SliceRange| SliceRange {
        start: one.start.min(other.start),
        end: one.end.max(other.end),
    };
    ranges.into_iter().filter(|range| range.width() > 0).reduce(join)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::SliceFingerprint;

    const SALT: Salt = Salt([1, 2]);
    const THEIRS: Fingerprint = Fingerprint { count: 5, hash: 9 };

    fn query(start: u64, end: u64) -> Query {
        Query { range: SliceRange { start: Slice(start), end: Slice(end) }, method: Method::Sum }
    }

    fn text(description: &Description) -> Vec<String> {
        description.in_brief(SliceRange::END_MAX, usize::MAX, |_| true).iter().map(Unproven::to_string).collect()
    }

    /// The stamps up to 80, of which the peer has described the first bucket, and later agreed in all from 2 on.
    fn partly_replaced() -> Description {
        let (mut description, none) = (Description::default(), Fingerprint::default());
        description.note(SALT, query(0, 80), &Parts::Ranges(vec![THEIRS, none, none, none, none]));
        description.note(SALT, query(2, 80), &Parts::Same);
        description
    }

    #[test]
    fn what_is_left_of_a_range_can_still_be_proven_by_all_of_it() {
        assert_eq!(text(&partly_replaced()), ["0?16?5?1?1?2?9"]);
    }

    #[test]
    fn the_floods_slices_replace_only_what_had_been_described() {
        let (mut description, slice) = (partly_replaced(), SliceFingerprint { whole: THEIRS, ..Default::default() });
        description.note_live(SALT, query(0, 4), &Parts::Refused);
        assert_eq!(text(&description), text(&partly_replaced()));
        description.note_live(SALT, query(0, 4), &Parts::Slices(vec![slice; 4]));
        assert_eq!(text(&description), ["0?1?5?1?1?2?9", "1?2?5?1?1?2?9"]);
    }

    #[test]
    fn what_is_left_of_a_wide_range_counts_in_full_between_two_slices() {
        let (mut description, none) = (Description::default(), Fingerprint::default());
        description.note(SALT, query(0, 80), &Parts::Ranges(vec![THEIRS, none, none, none, none]));
        [query(0, 6), query(7, 80)].into_iter().for_each(|rest| description.note(SALT, rest, &Parts::Same));
        [4, 9].into_iter().for_each(|slice| description.note_slice(SALT, Slice(slice), THEIRS));
        assert_eq!(words(&description.in_brief(Slice(80), 0, |_| true)), " 0?16");
    }

    #[test]
    fn each_part_is_written_with_its_own_salt_and_method() {
        let text = " 1?2?5?1?1?2?9 2?3?5?1?1?2?9 3?9 9?10?5?1?3?2?9 10?20?5?0?3?2?9";
        assert_eq!(words(&Vec::from_iter(text.split(' ').filter_map(Unproven::parse))), text);
    }

    #[test]
    fn a_description_that_is_too_long_is_given_as_one_range_around_all_that_is_wanted() {
        let mut description = partly_replaced();
        [30, 50, 20, 40].into_iter().for_each(|slice| description.note_slice(SALT, Slice(slice), THEIRS));
        let brief = |end, parts_max, starts: &[u64]| {
            let parts = description.in_brief(Slice(end), parts_max, |range| starts.contains(&range.start.0));
            Vec::from_iter(parts.iter().map(Unproven::to_string))
        };
        assert_eq!(brief(80, 5, &[20, 40]), ["20?21?5?1?1?2?9", "40?41?5?1?1?2?9"]);
        assert_eq!(brief(80, 4, &[20, 40]), ["20?41"]);
        assert_eq!(brief(40, 0, &[20, 30, 40]), ["20?31"]);
        assert_eq!(brief(80, 0, &[0]), ["0?16"]);
        assert!(brief(80, 0, &[]).is_empty());
    }
}
