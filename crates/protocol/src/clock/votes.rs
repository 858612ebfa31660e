//! What time the peers that are present say it is.
//!
//! Each outbound peer has a vote, but those that were drawn from one netgroup share theirs. Anyone can open inbound links,
//! so all of those share one. That counts only if there is no other, except that it can keep a clock from being confirmed.

use super::Offset;
use super::tolerance::Own;
use crate::types::address::Netgroup;
use crate::types::link_map::LinkMap;
use crate::wire::Keeping;
use crate::{Instant, LinkId};

/// Whose vote a peer's word goes into.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Voter {
    /// An outbound peer that the operator chose.
    Chosen(LinkId),
    /// One that the node drew from its address book.
    Drawn(Netgroup),
    Inbound,
}

/// Where some clocks lie. The two ends differ only if the clocks are evenly divided.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Estimate {
    /// Most have reached this time, and half have not passed it.
    pub earliest: Offset,
    /// Half have reached this time, and most have not passed it.
    pub latest: Offset,
}

impl Estimate {
    pub fn of(mut clocks: Vec<Offset>) -> Option<Self> {
        clocks.sort_unstable();
        Some(Self { earliest: clocks[clocks.len().checked_sub(1)? / 2], latest: clocks[clocks.len() / 2] })
    }
}

#[derive(Default)]
pub(super) struct Votes {
    pub readings: LinkMap<Reading>,
}

/// What a peer has said of the time.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub voter: Voter,
    pub clock: Offset,
    pub heard_at: Instant,
    pub keeping: Keeping,
}

impl Votes {
    pub fn last_heard(&self, link: LinkId) -> Option<(Offset, Instant)> {
        self.readings.get(&link).map(|reading| (reading.clock, reading.heard_at))
    }

    pub fn has_outbound(&self) -> bool {
        self.outbound().next().is_some()
    }

    /// Two clocks for each outbound vote, so that a netgroup which is evenly divided gives half a vote to each side.
    pub fn outbound_halves(&self) -> Vec<Offset> {
        self.halves_by(|reading| reading.clock)
    }

    fn halves_by(&self, clock_of: impl Fn(&Reading) -> Offset) -> Vec<Offset> {
        let mut clocks = Vec::from_iter(self.outbound().map(|reading| (reading.voter, clock_of(reading))));
        clocks.sort_unstable();
        let middle = |it: &[(Voter, Offset)]| [it[(it.len() - 1) / 2].1, it[it.len() / 2].1];
        clocks.chunk_by(|one, next| one.0 == next.0).flat_map(middle).collect()
    }

    /// Twice the number of outbound votes that have said such a thing, or else of links.
    pub fn halves_for(&self, are_outbound: bool, is_meant: impl Fn(&Reading) -> bool) -> usize {
        match are_outbound {
            true => self.halves_by(|reading| is_meant(reading).into()).into_iter().sum::<Offset>() as usize,
            false => 2 * self.readings.values().filter(|reading| is_meant(reading)).count(),
        }
    }

    /// The time that most votes have reached with no step of their own. Peers that were stepped along with this node show
    /// only that no more time has passed for them than for it.
    pub fn reached_without_a_step(&self) -> Offset {
        let clock_of = |reading: &Reading| if reading.keeping == Keeping::No { reading.clock } else { Offset::MIN };
        let inbound = || Estimate::of(self.readings.values().map(clock_of).collect());
        Estimate::of(self.halves_by(clock_of)).or_else(inbound).map_or(Offset::MIN, |it| it.earliest)
    }

    /// Whether all that have reached this time say that they came to it by a step.
    pub fn is_reached_by_steps(&self, clock: Offset) -> bool {
        self.readings.values().all(|it| it.clock < clock || it.keeping == Keeping::AfterStep)
    }

    /// The inbound peers' clocks. An earlier time is not credible once one of them confirms the wall clock, since it would
    /// bring back what has expired, unless most of them and the node's own reckoning stand for it. A later one still is, since
    /// a peer that shares the node's error confirms it too.
    pub fn credible_inbound(&self, own: Own) -> Vec<Offset> {
        let clocks: Vec<_> = self.inbound().collect();
        let is_borne_out = 2 * clocks.iter().filter(|&&clock| own.bears_out(clock)).count() > clocks.len();
        let confirming = self.inbound().filter(|&clock| own.agrees(clock) && !is_borne_out).min();
        clocks.into_iter().map(|clock| clock.max(confirming.unwrap_or(Offset::MIN))).collect()
    }

    /// The time that most inbound peers have reached.
    pub fn most_inbound(&self) -> Option<Offset> {
        Some(Estimate::of(self.inbound().collect())?.earliest)
    }

    /// The time that no inbound peer has passed, if there are outbound ones too.
    pub fn latest_beside_outbound(&self) -> Option<Offset> {
        self.outbound().next().and(self.inbound().max())
    }

    /// Whether a peer of that kind has said another time than the wall clock's, since that was last stepped.
    pub fn has_objection(&self, is_outbound: bool, own: Own) -> bool {
        let mut readings = self.readings.values().filter(|it| (it.voter != Voter::Inbound) == is_outbound);
        readings.any(|it| it.heard_at >= own.unchanged_from && !own.agrees(it.clock))
    }

    /// How many other links of that kind agree with the wall clock.
    pub fn others_for(&self, link: LinkId, is_outbound: bool, own: Own) -> usize {
        let others =
            self.readings.iter().filter(|(other, it)| **other != link && (it.voter != Voter::Inbound) == is_outbound);
        others.filter(|(_, it)| own.agrees(it.clock)).count()
    }

    /// What it takes to confirm a clock: most outbound votes, with the inbound one and without. That says only what every
    /// inbound peer says, so strangers cannot outnumber an honest peer.
    pub fn confirmed(&self) -> Option<Estimate> {
        let outbound = self.outbound_halves();
        let inbound: Vec<_> = self.inbound().min().into_iter().chain(self.inbound().max()).collect();
        let with = |clock: Option<&Offset>| Estimate::of(outbound.iter().chain(clock).chain(clock).copied().collect());
        let (low, high) = (with(inbound.first())?, with(inbound.last())?);
        let alone = with(None).unwrap_or(low);
        Some(Estimate { earliest: low.earliest.min(alone.earliest), latest: high.latest.max(alone.latest) })
    }

    pub fn outbound(&self) -> impl Iterator<Item = &Reading> {
        self.readings.values().filter(|reading| reading.voter != Voter::Inbound)
    }

    fn inbound(&self) -> impl Iterator<Item = Offset> {
        self.readings.values().filter(|reading| reading.voter == Voter::Inbound).map(|reading| reading.clock)
    }
}
