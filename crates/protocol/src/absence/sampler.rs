//! The IDs by which a peer can tell, after the node's departure, whether all that it was shown has come.
//!
//! A backlog is a run near the end of the log: what the flood brought during a cut, or what the node has just pulled from across
//! one. So there is a [reservoir](super::reservoir) of each. For stamps that differ for the first time a link gets the sparse
//! samples, which are about a hundred of a million, and all that came while the node had few peers. So the more links a node has,
//! the less each gets. For stamps that differ again it gets a few of the pulls, what was latest 1, 2, 4 and so on seconds ago, and
//! each source's last late stamp.
//!
//! **Invariant:** the size is fixed, and an admission costs a few steps.

use std::collections::VecDeque;
use tidewire_transaction::Slice;

use super::reservoir::{self, Reservoir, Sample};
use crate::measure::TokenBucket;
use crate::types::range::{FLOODED_SLICES, LEAD_TIME};
use crate::wire::{HalfId, Holding};
use crate::{Instant, LinkId};

/// The longest is 8 s, since a link that is silent for 10 s ends.
const PERIODS: usize = 4;
const SOURCES_MAX: usize = 8;
/// A stamp so many slices behind the flood's last may be compared before a sample of its second is taken.
const LATE_FROM: u64 = 2 * LEAD_TIME.as_millis() as u64 / Slice::MS;
/// So many are no larger than the echo behind them, and never wait.
const FREE_MAX: usize = 32;
/// Under a cap, any more take one part in so many of it, at about 10 B each. They can be saved up for so many seconds.
const CAP_SHARE_ONE_IN: f64 = 32.0;
const ID_SIZE: f64 = 10.0;
const SAVED_SECONDS: f64 = 4.0;
/// What the node admits beside so many live peers is soon at too many nodes for a few deaths to take it.
pub(super) const MANY_PEERS: usize = 4;

const _: () = assert!(3 * reservoir::SIZE_MAX + 2 * PERIODS + SOURCES_MAX < Holding::SAMPLES_MAX);

/// How a transaction came.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// From a client or an import.
    Own,
    Flooded(LinkId),
    Pulled(LinkId),
}

#[derive(Default)]
pub(super) struct Sampler {
    /// What came in any way but a pull. The two are apart so that the other side's backlog cannot push out the node's own.
    flooded: Reservoir,
    pulled: Reservoir,
    /// What was stamped ahead of the flood's slices. A replay leaves those out, so its cursor says nothing of them.
    ahead: Reservoir,
    /// Where those slices ended at the last tick.
    present: Slice,
    /// For each length of period, what was latest at the end of the last two.
    periods: [[Option<Sample>; 2]; PERIODS],
    second: u64,
    /// The most recent comes last.
    late: VecDeque<Sample>,
    /// In IDs.
    budget: Option<TokenBucket>,
    pub is_uplink_thin: bool,
    /// Those that are linked and not silent.
    pub peers: usize,
}

impl Sampler {
    /// The upload may have a `cap`, in bytes a second.
    pub fn new(now: Instant, cap: Option<u64>) -> Self {
        let share = cap.map(|cap| cap as f64 / CAP_SHARE_ONE_IN / ID_SIZE);
        Self { budget: share.map(|it| TokenBucket::full(SAVED_SECONDS * it, it, now)), ..Self::default() }
    }

    /// The flood's slices end at the `present`.
    pub fn admitted(&mut self, now: Instant, id: HalfId, origin: Origin, present: Slice) {
        let source = match origin {
            Origin::Own => None,
            Origin::Flooded(link) | Origin::Pulled(link) => Some(link),
        };
        let sample = Sample { id, admitted_at: now, source, is_exposed: self.peers < MANY_PEERS };
        if id.slice >= present {
            self.ahead.add(sample);
        }
        if matches!(origin, Origin::Pulled(_)) {
            return self.pulled.add(sample);
        }
        self.flooded.add(sample);
        // Such a stamp may differ at once.
        if id.slice >= present || id.slice.0 + LATE_FROM < present.0 {
            self.late.retain(|it| it.source != source);
            self.late.drain(..self.late.len().saturating_sub(SOURCES_MAX - 1));
            self.late.push_back(sample);
        }
    }

    /// One that the pool has been found to hold. The `newest` stamps stand for what the flood had brought.
    pub fn recall(&mut self, now: Instant, id: HalfId, is_newest: bool) {
        let sample = Sample { id, admitted_at: now, source: None, is_exposed: true };
        if is_newest { &mut self.flooded } else { &mut self.pulled }.add(sample);
    }

    pub fn tick(&mut self, now: Instant, present: Slice) {
        let (second, latest) = (now.since_start().as_secs(), self.flooded.iter().next());
        let last = std::mem::replace(&mut self.second, second);
        for (_, period) in self.periods.iter_mut().enumerate().filter(|(at, _)| last >> at != second >> at) {
            *period = [latest, period[0]];
        }
        self.present = present;
    }

    /// For stamps that this link's peer has not been told of before.
    pub fn first_samples(&self, link: Option<LinkId>) -> impl Iterator<Item = Sample> {
        let ahead = self.ahead.sparse().filter(|it| it.id.slice.0 + FLOODED_SLICES >= self.present.0);
        let all = self.flooded.sparse().chain(self.pulled.sparse()).chain(ahead);
        all.filter(move |it| it.source != link)
    }

    /// All that were admitted by then, but for the exposed ones, which are among the first samples.
    pub fn dense_samples(&self, by: Instant) -> impl Iterator<Item = HalfId> {
        let all = [&self.flooded, &self.pulled, &self.ahead].into_iter().flat_map(Reservoir::iter);
        all.filter(move |it| it.admitted_at <= by && !it.is_exposed).map(|it| it.id)
    }

    /// For stamps that it has been told of, no earlier than that time. Each comes with when it was admitted.
    pub fn samples_since(&self, since: Instant, link: Option<LinkId>) -> impl Iterator<Item = (HalfId, Instant)> {
        let few = self.periods.iter().flatten().flatten().chain(&self.late).copied().chain(self.flooded.iter().take(1));
        let all = self.pulled.iter().take_while(move |it| it.admitted_at >= since).chain(few);
        all.filter(move |it| it.source != link).map(|it| (it.id, it.admitted_at))
    }

    /// Whether the uplink has room for so many now.
    pub fn has_room_for(&mut self, now: Instant, count: usize) -> bool {
        count <= FREE_MAX
            || !self.is_uplink_thin && self.budget.as_mut().is_none_or(|it| it.balance(now) >= count as f64)
    }

    /// The same. If so, they are paid for.
    pub fn pays_for(&mut self, now: Instant, count: usize) -> bool {
        let has_room = self.has_room_for(now, count);
        self.budget.iter_mut().filter(|_| has_room && count > FREE_MAX).for_each(|it| it.spend(count as f64));
        has_room
    }

    pub fn check_invariants(&self) {
        [&self.flooded, &self.pulled, &self.ahead].into_iter().for_each(Reservoir::check_invariants);
        assert!(self.late.len() <= SOURCES_MAX);
    }
}
