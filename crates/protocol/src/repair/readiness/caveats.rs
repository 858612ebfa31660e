//! A node cannot vouch for stamps that are [unproven](super::unproven), so it tells its peers of them, as its *caveat*.
//!
//! Most such stamps lack nothing, and stay unproven for long. So a caveat must spread no further than the word that it limits:
//!
//! 1. None counts while some outbound peer is whole and has none.
//! 2. Otherwise what is unproven at an outbound peer itself is so here too. What that has only been told counts if every
//!    outbound peer has a caveat, or after a blackout one node would take the whole network with it.
//! 3. Anyone may dial in. So an inbound peer is heeded only for itself, and only if it had a caveat while the node caught up.

use std::collections::VecDeque;
use tidewire_transaction::Slice;

use super::Readiness;
use super::debts::RETURN_TIME;
use super::unproven::hull;
use super::witness::Witness;
use crate::links::Peer;
use crate::wire::{Caveat, Features};
use crate::{Instant, LinkId, NodeKey, SliceRange};

const LEFT_MAX: usize = 64;

/// What has been said on one link.
pub(super) struct Exchange {
    heard: Caveat,
    /// That dates from a catch-up of the node.
    is_heeded: bool,
    /// Unless the peer lacks the feature.
    told: Option<Caveat>,
}

#[derive(Default)]
pub(super) struct Caveats {
    /// What peers that have gone have left unproven at this node.
    own: Option<SliceRange>,
    /// Those of peers that may only be restarting, oldest first, each with until when it counts.
    left: VecDeque<(Instant, Caveat)>,
}

impl Exchange {
    pub fn new(peer: &Peer) -> Self {
        let told = peer.features.has(Features::CAVEAT).then(Caveat::default);
        Self { heard: Caveat::default(), is_heeded: false, told }
    }
}

impl Readiness {
    /// A peer has said for which stamps it does not vouch.
    pub fn peer_caveat(&mut self, link: LinkId, caveat: Caveat) {
        self.witnesses.entry(link).and_modify(|witness| witness.caveats.heard = caveat);
    }

    /// The same of the node, if this peer has yet to be told of it. What it has said itself is left out.
    pub fn caveat_news_for(&mut self, link: LinkId) -> Option<Caveat> {
        let key = self.witnesses.get(&link)?.identity.key;
        let Caveat(mut ranges) = self.inherited(Some(key));
        ranges.rotate_right(1);
        ranges[0] = self.caveats.own;
        let told = self.witnesses.get_mut(&link)?.caveats.told.as_mut()?;
        (std::mem::replace(told, Caveat(ranges)) != *told).then_some(*told)
    }

    /// The stamps that are unproven by the word of peers.
    pub(super) fn unproven_by_word(&self) -> Option<SliceRange> {
        let stamps = SliceRange { start: Slice(0), end: self.latest_stamp() };
        hull(self.inherited(None).0.into_iter().flatten().map(|range| range.within(stamps)))
    }

    /// Must come before a lapse can end.
    pub(super) fn tick_caveats(&mut self, now: Instant) {
        let is_catching_up = self.absence.is_some() || self.has_lagged;
        let is_needed = !self.is_vouched_without_caveat();
        for Exchange { heard, is_heeded, .. } in self.witnesses.values_mut().map(|witness| &mut witness.caveats) {
            *is_heeded = is_needed && heard.0[0].is_some() && (*is_heeded || is_catching_up);
        }
        self.caveats.left.retain(|&(until, _)| now < until);
    }

    /// The debts may have changed.
    pub(super) fn review_own_caveat(&mut self) {
        self.caveats.own = self.debts.unproven(SliceRange::END_MAX);
    }

    /// A peer is about to leave, and may only be restarting, so its caveat counts a little longer.
    pub(super) fn keep_caveat(&mut self, now: Instant, link: LinkId) {
        let Some(witness) = self.witnesses.get(&link) else { return };
        let caveat = heeded(witness, self.have_all_outbound_caveats());
        if !caveat.is_empty() && !self.is_vouched_without_caveat() {
            self.caveats.left.push_back((now + RETURN_TIME, caveat));
            self.caveats.left.drain(..self.caveats.left.len().saturating_sub(LEFT_MAX));
        }
    }

    /// All that counts, but for the word of one peer.
    fn inherited(&self, except: Option<NodeKey>) -> Caveat {
        if self.is_vouched_without_caveat() {
            return Caveat::default();
        }
        let is_unanimous = self.have_all_outbound_caveats();
        let linked =
            self.witnesses.values().filter(|it| !it.caveats.heard.is_empty() && Some(it.identity.key) != except);
        let all = linked.map(|it| heeded(it, is_unanimous)).chain(self.caveats.left.iter().map(|&(_, it)| it));
        all.fold(Caveat::default(), |one, other| {
            Caveat(std::array::from_fn(|at| hull(one.0[at].into_iter().chain(other.0[at]))))
        })
    }

    fn is_vouched_without_caveat(&self) -> bool {
        self.witnesses.values().any(|it| it.is_outbound() && it.doubt == 0 && it.caveats.heard.is_empty())
    }

    fn have_all_outbound_caveats(&self) -> bool {
        self.witnesses.values().all(|it| !it.is_outbound() || !it.caveats.heard.is_empty())
    }
}

/// What counts of a peer's caveat, by the second rule and the third.
fn heeded(witness: &Witness, is_unanimous: bool) -> Caveat {
    let Exchange { heard, is_heeded, .. } = witness.caveats;
    let counts = |at: usize| if witness.is_outbound() { at == 0 || is_unanimous } else { at == 0 && is_heeded };
    Caveat(std::array::from_fn(|at| heard.0[at].filter(|_| counts(at))))
}
