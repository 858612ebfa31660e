//! A node cannot vouch for stamps that are [unproven](super::unproven), so it tells its peers of them, as its *caveat*.
//!
//! Most such stamps lack nothing, and stay unproven for long. So a node keeps only what was shown to it. What its peers are
//! unsure of is worked out anew from their present words, and counts only while it has nobody better to go by:
//!
//! 1. An outbound peer that is whole and has no caveat is *sure*, and overrules all others.
//! 2. Otherwise a peer's own caveat counts. What an outbound one passes on counts if all outbound peers have a caveat.
//! 3. Anyone may dial in. So an inbound peer is heeded only if it had a caveat while the node caught up, and only for the
//!    stamps that the node was catching up on. Unless there is no outbound one, and all have a caveat.
//! 4. What counts is passed on to the node's inbound peers, as lying one link further off than the *farthest* reason why an
//!    outbound peer is not sure. If nodes are unsure only because of each other, that distance grows until the word is dropped.
//!    By the nearest reason, one node's caveat would keep all that dial it and each other unsure until it expires.

use std::collections::VecDeque;
use tidewire_transaction::Slice;

use super::absence::Absence;
use super::debts::RETURN_TIME;
use super::telling::Grounds;
use super::unproven::hull;
use super::witness::Witness;
use super::{Debt, Readiness};
use crate::wire::Caveat;
use crate::{Instant, LinkId, NodeKey, SliceRange};

const LEFT_MAX: usize = 64;

/// What has been said on one link.
#[derive(Default)]
pub(super) struct Exchange {
    heard: Caveat,
    /// What it has said since, and when. It takes its own back as soon as it has the last of a backlog, so that counts only
    /// once the node has compared with it anew, and has all that this showed.
    lesser: Option<(Caveat, Instant)>,
    /// If its own dates from a catch-up of the node, where the stamps of that catch-up end.
    caught_up_to: Option<Slice>,
    pub told: Caveat,
    /// What each end cannot read, once it has said so.
    unread_heard: Option<Option<SliceRange>>,
    unread_told: Option<Option<SliceRange>>,
}

#[derive(Default)]
pub(super) struct Caveats {
    /// What peers that have gone have left unproven at this node.
    own: Option<SliceRange>,
    /// What its pool may hold and cannot read.
    pub unread: Option<SliceRange>,
    /// From where on it has left something out, since it is stopping.
    pub unadmitted_from: Option<Slice>,
    /// Those of peers that may only be restarting, oldest first, each with until when it counts.
    left: VecDeque<(Instant, Caveat)>,
    /// Earlier stamps have expired, whatever a peer says of them.
    alive_from: Slice,
}

/// What is told of stamps that keep changing is rounded outwards, to so many slices.
const ROUNDED_TO: u64 = 256;

impl Witness {
    /// The stamps of which it may leave something out of its answers. A peer that does not say so has them among its caveat.
    fn unread(&self) -> Option<SliceRange> {
        self.caveats.unread_heard.unwrap_or(self.caveats.heard.0[0])
    }

    /// Whether its answers cannot settle a debt. A mere caveat may last until expiry, so it counts only for what is surely lacking.
    pub(super) fn leaves_out_some_of(&self, debt: &Debt) -> bool {
        let is_unproven_in = |stamps| debt.unproven().is_some_and(|it| it.within(stamps).width() > 0);
        self.unread().is_some_and(|it| debt.is_certain_in(it))
            || self.caveats.unread_heard.flatten().is_some_and(is_unproven_in)
    }
}

impl Exchange {
    /// What the node cannot read, if the peer has yet to be told of it. That goes without saying until it has a caveat.
    pub fn unread_news(&mut self, unread: Option<SliceRange>) -> Option<Option<SliceRange>> {
        let is_due = self.unread_told.map_or(self.told.0[0].is_some(), |told| told != unread);
        is_due.then(|| *self.unread_told.insert(unread))
    }

    /// What the peer has said of itself, and what it has been told of the node itself.
    pub fn own_as_heard(&self) -> Option<SliceRange> {
        self.heard.0[0]
    }

    pub fn own_as_told(&self) -> Option<SliceRange> {
        self.told.0[0]
    }

    pub fn dates_from_catch_up(&self) -> bool {
        self.caught_up_to.is_some()
    }

    /// `catching_up_to` is where the stamps end that the node is catching up on, if it is.
    fn tick(&mut self, is_needed: bool, catching_up_to: Option<Slice>) {
        self.caught_up_to = catching_up_to.or(self.caught_up_to).filter(|_| is_needed && self.heard.0[0].is_some());
    }
}

impl Readiness {
    /// A peer has said for which stamps it does not vouch.
    pub fn peer_caveat(&mut self, now: Instant, link: LinkId, mut caveat: Caveat) {
        if self.witnesses.get(&link).is_some_and(|it| it.caveats.unread_heard.is_none()) {
            self.cover_if_readable(now, link, caveat.0[0]);
        }
        let is_needed = !self.has_sure_peer() && self.is_trusted(link);
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        let is_taken_back = caveat.0[0].is_none() && witness.caveats.heard.0[0].is_some();
        witness.caveats.lesser = (is_taken_back && is_needed).then_some((caveat, now));
        if witness.caveats.lesser.is_some() {
            witness.record.begin_anew(now);
            caveat.0[0] = witness.caveats.heard.0[0];
        }
        witness.caveats.heard = caveat;
    }

    /// A peer has said which stamps it cannot read.
    pub fn peer_unread(&mut self, now: Instant, link: LinkId, stamps: Option<SliceRange>) {
        self.cover_if_readable(now, link, stamps);
        self.witnesses.entry(link).and_modify(|witness| witness.caveats.unread_heard = Some(stamps));
    }

    /// If just these are left `unread`, a debtor may have become able to read what it owes.
    fn cover_if_readable(&mut self, now: Instant, link: LinkId, unread: Option<SliceRange>) {
        let has_changed = |it: &&mut Witness| it.unread().is_some_and(|was| Some(was) != unread);
        let witness = self.witnesses.get_mut(&link).filter(has_changed);
        witness
            .filter(|it| self.debts.is_debtor(it) && it.is_covered())
            .into_iter()
            .for_each(|it| it.reopen(now, self.end));
    }

    /// The node's caveat, as a peer is told it. What that leaves unproven itself is left out.
    pub(super) fn caveat_for(&self, now: Instant, witness: &Witness, doubt: u8, grounds: &Grounds) -> Caveat {
        let (key, is_outbound) = (witness.identity.key, witness.is_outbound());
        // A full node says by its doubt and its sources what it lacks, so that it can be bypassed.
        let has_room = !self.is_full && !self.was_full;
        let is_lasting = self.absence.as_ref().map_or(self.debts.has_any(), Absence::has_timed_out);
        let is_waiting = || doubt > 1 || self.debts.binds(now, grounds.is_vouched, Some(key));
        let unverified =
            (has_room && is_lasting && is_waiting()).then_some(SliceRange { start: Slice(0), end: self.end });
        let linked = (doubt <= 1 || unverified.is_some()).then_some(&grounds.unproven).into_iter().flatten();
        let linked = linked.filter(|(of, _)| *of != key).map(|&(_, range)| range);
        let unadmitted = self.caveats.unadmitted_from.map(|start| SliceRange { start, end: self.latest_stamp() });
        let changing = hull(linked.chain(unverified).chain(self.uncrossed()).chain(unadmitted)).map(|it| SliceRange {
            start: Slice(it.start.0 / ROUNDED_TO * ROUNDED_TO),
            end: Slice(it.end.0.next_multiple_of(ROUNDED_TO)).min(SliceRange::END_MAX),
        });
        let Caveat(mut ranges) = if is_outbound || self.is_only_source_of_caveats(key, grounds) {
            Caveat::default()
        } else {
            grounds.passed_on
        };
        ranges[0] = hull(self.caveats.own.into_iter().chain(self.caveats.unread).chain(changing));
        Caveat(ranges)
    }

    /// Whether all that the node would pass on is what this peer has passed on to it. Two nodes that dial each other would
    /// hand that back and forth.
    fn is_only_source_of_caveats(&self, key: NodeKey, grounds: &Grounds) -> bool {
        let has_none =
            |it: &Witness| it.identity.key == key && it.caveats.own_as_heard().is_none() || it.caveats.heard.is_empty();
        !grounds.passed_on.is_empty() && self.caveats.left.is_empty() && self.witnesses.values().all(has_none)
    }

    /// The stamps that are unproven by the word of peers.
    pub(super) fn unproven_by_word(&self) -> Option<SliceRange> {
        let stamps = SliceRange { start: Slice(0), end: self.latest_stamp() };
        hull(self.words_that_count().0.into_iter().flatten().map(|range| range.within(stamps)))
    }

    /// Must come before a lapse can end.
    pub(super) fn tick_caveats(&mut self, now: Instant, alive_from: Slice) {
        let catching_up_to = (self.absence.is_some() || self.has_lagged).then_some(self.end);
        for Witness { caveats, record, .. } in self.witnesses.values_mut() {
            let lesser = caveats.lesser.take_if(|(_, at)| record.is_settled_anew() || now - *at >= RETURN_TIME);
            lesser.into_iter().for_each(|(caveat, _)| caveats.heard = caveat);
        }
        let is_needed = !self.has_sure_peer();
        self.witnesses.values_mut().for_each(|witness| witness.caveats.tick(is_needed, catching_up_to));
        self.caveats.alive_from = alive_from;
        self.caveats.left.retain(|&(until, _)| now < until);
    }

    /// The debts may have changed.
    pub(super) fn review_own_caveat(&mut self) {
        self.caveats.own = self.debts.unproven(SliceRange::END_MAX);
    }

    /// A peer is about to leave, and may only be restarting, so its caveat counts a little longer.
    pub(super) fn keep_caveat(&mut self, now: Instant, link: LinkId) {
        let Some(witness) = self.witnesses.get(&link) else { return };
        let caveat = heeded(witness, self.is_trusted(link) && self.is_unanimous());
        if !caveat.is_empty() && !self.has_sure_peer() {
            self.caveats.left.push_back((now + RETURN_TIME, caveat));
            self.caveats.left.drain(..self.caveats.left.len().saturating_sub(LEFT_MAX));
        }
    }

    pub(super) fn caveat_to_pass_on(&self) -> Caveat {
        if self.has_sure_peer() {
            return Caveat::default();
        }
        let (Caveat(words), mut passed_on) = (self.words_that_count(), Caveat::default());
        let nearest = |it: &Witness| it.caveats.heard.0.iter().position(Option::is_some);
        let farthest = self.witnesses.values().filter(|it| it.is_outbound()).filter_map(nearest).max().unwrap_or(0);
        for (at, range) in passed_on.0.iter_mut().enumerate().skip(farthest + 1) {
            let from = if at == farthest + 1 { 0 } else { at - 1 };
            *range = hull(words[from..at].iter().flatten().copied());
        }
        passed_on
    }

    fn words_that_count(&self) -> Caveat {
        if self.has_sure_peer() {
            return Caveat::default();
        }
        let (is_unanimous, has_outbound) = (self.is_unanimous(), self.has_outbound);
        let linked = self.witnesses.values().filter(|it| !it.caveats.heard.is_empty());
        let linked = linked.map(|it| heeded(it, is_unanimous && it.is_trusted(has_outbound)));
        let alive = |Caveat(ranges)| Caveat(ranges.map(|it| it.filter(|range| range.end > self.caveats.alive_from)));
        linked.chain(self.caveats.left.iter().map(|&(_, it)| it)).map(alive).fold(Caveat::default(), join)
    }

    fn has_sure_peer(&self) -> bool {
        self.witnesses.values().any(|it| it.is_outbound() && it.doubt == 0 && it.caveats.heard.is_empty())
    }

    fn is_unanimous(&self) -> bool {
        self.trusted().all(|it| !it.caveats.heard.is_empty())
    }
}

fn join(one: Caveat, other: Caveat) -> Caveat {
    Caveat(std::array::from_fn(|at| hull(one.0[at].into_iter().chain(other.0[at]))))
}

/// What counts of a peer's caveat while no outbound peer is sure.
fn heeded(witness: &Witness, is_unanimous: bool) -> Caveat {
    let Exchange { heard, caught_up_to, .. } = witness.caveats;
    let counts = |at: usize| at == 0 || is_unanimous;
    let end =
        if witness.is_outbound() || is_unanimous { SliceRange::END_MAX } else { caught_up_to.unwrap_or(Slice(0)) };
    let stamps = SliceRange { start: Slice(0), end };
    Caveat(std::array::from_fn(|at| hull(heard.0[at].filter(|_| counts(at)).map(|range| range.within(stamps)))))
}
