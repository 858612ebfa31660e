//! Where one peer has been seen to differ from the node, and the node has not since been seen to hold all that it did.
//!
//! Every fingerprint is entered, whatever state the node is in. Counts decide nothing: a peer with fewer may hold some of its
//! own, and other transactions can make up for a surplus. A part leaves on evidence, or when it expires.
//!
//! A peer that answers is asked before each denial, so these stamps are [unproven](super::unproven) only once it is slow,
//! silent or gone. Of a stranger, only a part that is *firm* counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_transaction::Slice;

use super::kept_snapshot::KeptSnapshot;
use super::record::OVERDUE;
use super::unproven::{Unproven, hull};
use crate::types::range::BUCKET;
use crate::{Instant, SliceRange};

/// Beyond this, the oldest are joined into a range that no fingerprint proves.
const PARTS_MAX: usize = 512;
const PRUNING_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Differences {
    /// By the start of what is left of each. None overlap.
    parts: BTreeMap<Slice, Part>,
    /// All is firm that had been shown by then.
    firm_until: Option<Instant>,
    pruned_at: Instant,
    pub snapshot: Option<KeptSnapshot>,
}

#[derive(Clone, Copy)]
struct Part {
    left: SliceRange,
    /// A fingerprint says nothing of a part of its range, so all of it is kept for whatever is left.
    theirs: Unproven,
    /// When the peer first differed there, and when it gave this fingerprint.
    since: Instant,
    shown_at: Instant,
    /// The peer was clearly ahead there, or may well have been in a slice that keeps gaining.
    is_pointed: bool,
}

/// How much of what a peer has shown is meant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Weight {
    Any,
    Pointed,
    Firm,
}

impl Differences {
    /// A pool only grows, so a fingerprint takes the place of all earlier ones in its range. But unless it is
    /// part of an echo, it is left out where a wider one stands for it, since a heal describes thousands.
    pub fn note(&mut self, now: Instant, theirs: Unproven, is_echo: bool, is_pointed: bool) {
        let is_wider = |it: &Part| it.left.end >= theirs.range.end && it.left != theirs.range;
        if !is_echo && self.at(theirs.range.start).is_some_and(is_wider) {
            return;
        }
        let mut part = Part { left: theirs.range, theirs, since: now, shown_at: now, is_pointed };
        for earlier in self.take(theirs.range) {
            (part.since, part.is_pointed) = (part.since.min(earlier.since), part.is_pointed || earlier.is_pointed);
        }
        self.parts.insert(part.left.start, part);
        self.bound();
    }

    /// The node has been seen to hold all that the peer did in a range, at that time or later.
    pub fn close(&mut self, as_of: Instant, range: SliceRange) {
        for part in self.take(range).into_iter().filter(|it| it.shown_at > as_of) {
            self.parts.insert(part.left.start, Part { since: part.since.max(as_of), ..part });
        }
        self.bound();
    }

    /// All that the peer has shown so far is more than a claim.
    pub fn make_firm(&mut self, now: Instant) {
        self.firm_until = Some(now);
    }

    /// It has sent something new in this slice. Where it has long differed, that bears out its word.
    pub fn delivered(&mut self, now: Instant, slice: Slice) {
        if self.firm_until != Some(now) && self.at(slice).is_some_and(|it| now - it.since >= OVERDUE) {
            self.make_firm(now);
        }
    }

    /// Drops what has expired.
    pub fn tick(&mut self, now: Instant, alive_from: Slice) {
        if now - self.pruned_at < PRUNING_INTERVAL {
            return;
        }
        self.pruned_at = now;
        self.parts.retain(|_, it| it.left.end > alive_from);
        self.snapshot.take_if(|_| self.parts.is_empty() && self.firm_until.is_none_or(|at| now - at > OVERDUE));
    }

    /// Drops the fingerprints that are found to be of what the node holds.
    pub fn prove(&mut self, mut is_proven: impl FnMut(&mut Unproven) -> bool) {
        self.parts.retain(|_, it| !is_proven(&mut it.theirs));
    }

    /// The fingerprints of which something is left.
    pub fn unproven(&self) -> impl Iterator<Item = (Weight, Unproven)> {
        let (parts, mut seen) = (self.parts.values().map(|it| (it.weight(self.firm_until), it)), BTreeSet::new());
        let each_once = parts.filter(move |&(weight, it)| {
            it.left == it.theirs.range || seen.insert((weight, it.theirs.range, it.shown_at))
        });
        each_once.map(|(weight, it)| (weight, it.theirs))
    }

    /// What is left of those that have at least this weight.
    pub fn stamps(&self, least: Weight) -> Option<SliceRange> {
        let mut left = self.parts.values().filter(|it| it.weight(self.firm_until) >= least).map(|it| it.left);
        hull(left.next().into_iter().chain(left.next_back()))
    }

    /// Where the peer's stamps end. That is the `latest` that can have been accepted, unless it has shown some beyond.
    pub fn end(&self, latest: Slice) -> Slice {
        self.parts.range(latest..).next_back().map_or(latest, |(_, it)| it.left.end)
    }

    pub fn contains(&self, slice: Slice) -> bool {
        self.at(slice).is_some()
    }

    /// Where a snapshot has to start to take in the whole part that has this slice.
    pub fn start_of(&self, slice: Slice) -> Slice {
        self.at(slice).map_or(slice, |it| it.theirs.range.start)
    }

    /// A link keeps the order of its messages, so a snapshot has all that has been shown so far.
    pub fn keep_snapshot(&mut self, snapshot: KeptSnapshot) {
        self.parts.values_mut().for_each(|it| it.theirs.is_in_snapshot = true);
        self.snapshot = Some(snapshot);
    }

    /// The slices and buckets for which the peer has given a fingerprint, and no [parities](super::busy_slices) since.
    pub fn without_parities(&self) -> impl Iterator<Item = SliceRange> {
        let all = self.parts.values().map(|it| it.theirs);
        all.filter(|it| it.range.width() <= BUCKET && !it.is_in_parities).map(|it| it.range)
    }

    pub fn note_parities(&mut self, range: SliceRange) {
        let parts = self.parts.range_mut(range.start..range.end).map(|(_, it)| &mut it.theirs);
        parts.filter(|it| it.range == range).for_each(|it| it.is_in_parities = true);
    }

    fn at(&self, slice: Slice) -> Option<&Part> {
        self.last_in(SliceRange::of_slice(slice))
    }

    fn last_in(&self, range: SliceRange) -> Option<&Part> {
        self.parts.range(..range.end).next_back().map(|(_, it)| it).filter(|it| it.left.within(range).width() > 0)
    }

    /// Cuts out what lies in a range.
    fn take(&mut self, range: SliceRange) -> Vec<Part> {
        let mut taken = Vec::new();
        while let Some(&part) = self.last_in(range) {
            self.parts.remove(&part.left.start);
            let rest = range.complement().map(|outside| part.left.within(outside));
            self.parts
                .extend(rest.into_iter().filter(|it| it.width() > 0).map(|left| (left.start, Part { left, ..part })));
            taken.push(Part { left: part.left.within(range), ..part });
        }
        taken
    }

    /// Joins neighbours, if possible two that are left of one fingerprint.
    fn bound(&mut self) {
        while self.parts.len() > PARTS_MAX {
            let pairs = || self.parts.values().zip(self.parts.values().skip(1));
            let twins =
                pairs().find(|(one, next)| (one.theirs.range, one.shown_at) == (next.theirs.range, next.shown_at));
            let Some((&one, &next)) = twins.or(pairs().next()) else { return };
            let left = SliceRange { start: one.left.start, end: next.left.end };
            let theirs = if twins.is_some() { one.theirs } else { Unproven::all_of(left) };
            let (since, shown_at) = (one.since.min(next.since), one.shown_at.max(next.shown_at));
            self.parts.remove(&next.left.start);
            self.parts.insert(
                left.start,
                Part { left, theirs, since, shown_at, is_pointed: one.is_pointed || next.is_pointed },
            );
        }
    }
}

impl Part {
    fn weight(&self, firm_until: Option<Instant>) -> Weight {
        match self.is_pointed {
            _ if Some(self.since) <= firm_until => Weight::Firm,
            true => Weight::Pointed,
            false => Weight::Any,
        }
    }
}
