//! One peer's part in a round: the stamps in which it may still hold something that the node lacks.
//!
//! A range closes only once an answer has [covered](Findings::covered) it, on an explained [parity](crate::holdings::subset), or once the peer has named
//! all that the node lacks there. Pools only grow, so a later answer covers what the peer held when the round began.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use crate::context::Violation;
use crate::holdings::Holdings;
use crate::holdings::subset::{Residues, Verifier};
use crate::reconcile::{Findings, Pair};
use crate::wire::{Described, Method, Parts, Query};
use crate::{Instant, Pool, SliceRange};

/// For so long a parity waits for what was in flight. Then the range is split like any other.
pub(super) const PARITY_WAIT: Duration = Duration::from_millis(1500);
/// The queries in one question, whose answer then takes 30 kB at most unless the ranges are sums.
const BATCH_MAX: usize = 128;
/// A peer that differs in more places is asked no further in this round.
const OPEN_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Leg {
    /// The ranges that are to be split, or that wait for the answer to that.
    open: BTreeMap<SliceRange, Method>,
    /// The slices for which the peer is being asked to name what the node lacks, each with its count.
    pub unnamed: BTreeMap<Slice, u64>,
    pub parity: Parity,
    /// Ranges in which the peer surely had something that the node lacked, each with the least count that could make up for that.
    shown: BTreeMap<SliceRange, u64>,
    /// What was named to the peer, and it lacks.
    pub missing: Vec<TransactionId>,
    /// The same for counts that its own peers have claimed.
    pub claimed: Vec<(Slice, u64)>,
    pub has_answered: bool,
    /// Its peer has been a stranger for all of the round, and has shown no difference.
    pub is_stranger: bool,
}

/// How the range with transactions in flight stands.
#[derive(Default)]
pub(super) enum Parity {
    /// It is explained, or is among the open ranges.
    #[default]
    Over,
    Wanted(SliceRange),
    /// Until that time.
    Waiting(SliceRange, Residues, Instant),
}

impl Leg {
    /// `moving` is the part of the range in which transactions are in flight.
    pub fn new(range: SliceRange, moving: SliceRange, has_parity: bool) -> Self {
        let mut leg = Self::default();
        if moving.width() == 0 {
            leg.open.insert(range, Method::Tree);
            return leg;
        }
        let sides = moving.complement().map(|side| side.within(range));
        leg.open.extend(sides.into_iter().filter(|it| it.width() > 0).map(|it| (it, Method::Tree)));
        leg.parity = Parity::Wanted(moving);
        if !has_parity {
            leg.give_up_parity();
        }
        leg
    }

    /// Whether the peer has nothing more to say.
    pub fn is_done(&self) -> bool {
        self.open.is_empty() && self.unnamed.is_empty() && matches!(self.parity, Parity::Over)
    }

    /// Whether it has something more to say about these stamps.
    pub fn is_open_in(&self, stamps: SliceRange) -> bool {
        let moving = match self.parity {
            Parity::Over => None,
            Parity::Wanted(range) | Parity::Waiting(range, ..) => Some(range),
        };
        let slices = self.unnamed.keys().map(|&slice| SliceRange::of_slice(slice));
        self.open.keys().copied().chain(moving).chain(slices).any(|range| range.within(stamps).width() > 0)
    }

    /// Whether what it has said so far shows that the node lacks something with these stamps.
    pub fn shows_more(&self, holdings: &mut Holdings<impl Pool>, stamps: SliceRange) -> bool {
        let mut shown = self.shown.iter().map(|(range, &count)| (*range, range.within(stamps), count));
        let mut missing = self.missing.iter().filter(|id| stamps.contains(id.slice()));
        missing.any(|id| holdings.pool.contains(id) != Ok(true) && !holdings.pool.holds_lookalike(id))
            || self.claimed.iter().any(|&(slice, count)| stamps.contains(slice) && holdings.pool.count(slice) < count)
            || self.claimed.last().is_some_and(|&(slice, count)| count == Described::CUT_SHORT && slice < stamps.end)
            || shown
                .any(|(range, both, count)| both.width() > 0 && holdings.count(range) < count && self.is_open_in(both))
    }

    /// What to ask next, the oldest first, if anything is to be asked now.
    pub fn next_queries(&self) -> Option<Vec<Query>> {
        let (mut parts, is_wanted) = (0, matches!(self.parity, Parity::Wanted(_)) || !self.open.is_empty());
        let queries = self.open.iter().map(|(&range, &method)| Query { range, method }).take(BATCH_MAX);
        let fitting = queries.take_while(|&query| {
            parts += query.answers();
            parts <= Parts::ALL_MAX / 4
        });
        let may_ask = self.open.len() + self.unnamed.len() <= OPEN_MAX;
        (is_wanted && may_ask).then(|| fitting.collect())
    }

    /// Takes the peer's parities, or its refusal to give them.
    pub fn take_parities(&mut self, now: Instant, verifier: &Verifier, theirs: &[u128]) {
        if let (&Parity::Wanted(range), Some(residues)) = (&self.parity, verifier.residues(theirs)) {
            self.parity = Parity::Waiting(range, residues, now + PARITY_WAIT);
        }
    }

    /// Closes the moving range if what has arrived explains the parities.
    pub fn explain(&mut self, now: Instant, verifier: &Verifier) {
        let Parity::Waiting(_, residues, until) = &mut self.parity else { return };
        verifier.explain(residues);
        if residues.is_empty() {
            self.parity = Parity::Over;
        } else if now >= *until {
            self.give_up_parity();
        }
    }

    fn give_up_parity(&mut self) {
        if let Parity::Wanted(range) | Parity::Waiting(range, ..) = std::mem::take(&mut self.parity) {
            let starts = (range.start.0..range.end.0).step_by(Query::SUM_WIDTH_MAX as usize);
            let sums = starts.map(|start| SliceRange { start: Slice(start), end: Slice(start + Query::SUM_WIDTH_MAX) });
            self.open.extend(sums.map(|it| (it.within(range), Method::Sum)));
        }
    }

    /// Takes the answer to one query. The slices that differ are then to be named.
    pub fn read(&mut self, pair: &mut Pair<impl Pool>, query: Query, answer: Parts) -> Result<(), Violation> {
        let mut found = Findings::default();
        if !found.read(pair, query, answer)? {
            return Ok(());
        }
        self.open.remove(&query.range);
        self.is_stranger &= found.slices.is_empty() && found.ranges.iter().all(|it| it.theirs.count == 0);
        for it in found.ranges.iter().filter(|it| it.theirs.count > 0) {
            if it.is_surplus() {
                self.shown.entry(it.query.range).or_insert(it.theirs.count);
            }
            self.open.insert(it.query.range, query.method);
        }
        for it in &found.slices {
            let (range, theirs) = (SliceRange::of_slice(it.slice), it.theirs.whole.count);
            if it.is_sure {
                self.shown.entry(range).or_insert(theirs.max(it.ours + 1));
            }
            self.unnamed.insert(it.slice, theirs);
        }
        Ok(())
    }
}
