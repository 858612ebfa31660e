//! The doubt that nodes tell each other, and what follows from a peer's.
//!
//! A node that is whole is *unfed* while all its outbound peers say that they deny nothing: it misses what they miss, and
//! nobody shows it that. So is one whose outbound peers are all unfed. That is a number too, which falls with each link, or a
//! ring could keep it alive. It is not part of the doubt, since such a node has nothing open, and others need not wait for it.
//!
//! The number stops falling where it would end: a node that has said 1 for [`FAINT_TIME`] says 2. In a ring that has lost its
//! cause, that first 1 makes the next node say 0. The gap grows by the same time with each link, until it covers the ring.
//!
//! A peer takes that word back as soon as it has the last of a backlog. So the node stays unfed until it has compared with
//! such a peer, and has all that this showed.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::Readiness;
use super::absence::{Absence, TIMEOUT};
use super::debts::RETURN_TIME;
use super::telling::Grounds;
use super::witness::{DOUBT_MAX, Witness};

use crate::{Instant, LinkId, NodeKey};

/// Of a node whose outbound peers are behind.
const UNFED_MAX: u8 = 16;
/// What such a peer says itself.
pub(super) const BEHIND: u8 = UNFED_MAX + 1;
/// Several ticks, so that in a short ring the 0 has come round first.
const FAINT_TIME: Duration = Duration::from_millis(500);
/// Of a node that has been shown more after a pause. The most would have peers cover it anew after each hiccup.
const DOUBT_PAUSED: u8 = 2;

impl Witness {
    /// What it is told of a number that `is_faint`, and would go no further.
    pub(super) fn keep_from_fading(&mut self, now: Instant, unfed: u8, is_faint: bool) -> u8 {
        self.unfed_faint_since = is_faint.then(|| self.unfed_faint_since.unwrap_or(now));
        unfed + u8::from(self.unfed_faint_since.is_some_and(|since| now - since >= FAINT_TIME))
    }

    /// Whether it denies nothing, for a reason of its own.
    pub(super) fn is_behind(&self) -> bool {
        self.unfed == BEHIND
    }
}

impl Readiness {
    /// A peer has said how unsure it is of its own pool.
    pub fn doubted(&mut self, now: Instant, link: LinkId, doubt: u8) {
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        let (was, doubt) = (witness.doubt, doubt.min(DOUBT_MAX));
        let has_fallen = doubt < was && self.absence.is_some();
        witness.lesser_doubt = (has_fallen && (2..DOUBT_MAX).contains(&was)).then_some((doubt, now));
        witness.doubt = if witness.lesser_doubt.is_some() { was } else { doubt };
        if has_fallen && was == DOUBT_MAX {
            // What it has been filled with may be later than a long catch-up's stamps.
            if witness.is_outbound() && self.unfed > 0 {
                self.end = self.end.max(Slice(self.present.0 + self.lead_max));
            }
            witness.recheck(now, self.end);
        }
    }

    /// A peer has closed its link, and may only be restarting. If the node knows of a holder through it alone, its last
    /// word counts a little longer. That of every peer would keep a large network in doubt for as long as nodes restart.
    pub fn hung_up(&mut self, now: Instant, link: LinkId) {
        self.witnesses.entry(link).and_modify(|witness| witness.has_hung_up = true);
        let Some(witness) = self.witnesses.get(&link).filter(|_| self.absence.is_some()) else { return };
        let mut others = self.witnesses.values().filter(|it| it.identity.key != witness.identity.key);
        if others.all(|other| other.doubt < witness.doubt || other.is_bypassed()) {
            self.debts.add_last_doubt(now, witness.doubt);
        }
    }

    /// The doubt that a peer is told. Above 1, the node withholds something on another's account than this peer's.
    pub(super) fn doubt_for(&self, now: Instant, key: Option<NodeKey>, grounds: &Grounds) -> u8 {
        match grounds.is_whole {
            true => 0,
            false if !self.are_debts_stale(now) && self.debts.binds(now, grounds.is_vouched, key) => DOUBT_MAX,
            false => grounds.own_doubt.max(grounds.doubt.except(key)).max(1),
        }
    }

    /// Whether all that departed peers owe has had the time of a heal to come. The node is then merely unsure of those stamps,
    /// and says so by its caveat. If it went on holding its peers up, none could ever vouch for it, and all would wait until expiry.
    pub(super) fn are_debts_stale(&self, now: Instant) -> bool {
        now - self.last_debt_at >= TIMEOUT && self.absence.as_ref().is_none_or(Absence::has_timed_out)
    }

    /// Whether nothing and nobody holds the node up.
    pub(super) fn has_no_doubt(&self, now: Instant) -> bool {
        let is_vouched = self.is_vouched();
        self.own_doubt(now, is_vouched) == 0
            && !self.debts.binds(now, is_vouched, None)
            && self.witnesses.values().all(|it| self.doubt_by(it, is_vouched) == 0)
    }

    pub(super) fn own_doubt(&self, now: Instant, is_vouched: bool) -> u8 {
        match is_vouched {
            _ if self.witnesses.is_empty() || self.awaits_dials || self.has_lagged || self.is_full => DOUBT_MAX,
            true => 0,
            false => self.debts.last_doubt(now).saturating_sub(1),
        }
    }

    pub(super) fn doubt_by(&self, it: &Witness, is_vouched: bool) -> u8 {
        match self.absence {
            Some(_) => it.holds_up(is_vouched),
            None if it.is_binding => DOUBT_MAX,
            None if it.is_trusted(self.has_outbound) && !it.is_covered_since_pause() && it.record.has_counts() => {
                DOUBT_PAUSED
            }
            None => 0,
        }
    }

    /// A peer has said how it is fed.
    pub fn peer_unfed(&mut self, now: Instant, link: LinkId, unfed: u8) {
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        if std::mem::replace(&mut witness.unfed, unfed.min(BEHIND)) == 0 {
            self.unfed = self.unfed.max(self.unfed(now));
        } else if unfed <= 1 && witness.is_outbound() {
            // A stalled link can bring both ends of a gap between two ticks.
            self.witnesses.values_mut().for_each(|it| it.unfed_faint_since = None);
        }
    }

    /// The same of the node, for a peer that is told this doubt.
    pub(super) fn unfed_for(&self, now: Instant, key: Option<NodeKey>, doubt: u8, grounds: &Grounds) -> u8 {
        // A peer that vouches ends the doubt, but a node that has just returned still waits for what inbound ones have shown.
        let awaits_others = || grounds.has_more.except(key) || self.debts.binds(now, false, key);
        let is_back = self.absence.is_some() && now - self.returned_at < TIMEOUT;
        let is_waiting = || doubt > 1 || self.debts.binds(now, grounds.is_vouched, key) || is_back && awaits_others();
        match !self.is_fit && is_waiting() || self.is_being_filled || grounds.is_binding.except(key) {
            true => BEHIND,
            // That would only be its own word again.
            false if self.unfed > 0 && self.are_all_behind() => 0,
            false => self.unfed,
        }
    }

    /// A peer that would deny nothing itself says so, and nobody may on its word.
    fn unfed(&self, now: Instant) -> u8 {
        let outbound = || self.witnesses.iter().filter(|(_, witness)| witness.is_outbound());
        let by_word_of = |(_, witness): (&LinkId, &Witness)| match witness.is_doubting() && witness.is_bypassed() {
            true => self.unfed_by_others(now),
            false if witness.is_behind() => UNFED_MAX,
            false => witness.unfed.saturating_sub(1),
        };
        // The sources of a bypassed peer may be going by this node's word. So they must not outvote a peer that is behind,
        // and if there are no others, the worst decides.
        let bypasses = || outbound().filter_map(|(_, witness)| witness.bypass.links.as_ref());
        let is_apart = |(_, witness): &(&LinkId, &Witness)| {
            let is_twin = |source| self.witnesses[source].identity.key == witness.identity.key;
            !witness.is_bypassed() && !bypasses().flatten().any(is_twin)
        };
        let unfed = outbound().filter(is_apart).map(by_word_of).min().or_else(|| outbound().map(by_word_of).max());
        let is_fed = outbound().any(|(_, witness)| witness.doubt == 0 && witness.unfed == 0);
        let (last_unfed, until) = self.last_unfed;
        let unfed = unfed.unwrap_or_else(|| if self.are_all_behind() { UNFED_MAX } else { 0 });
        unfed.max(if now < until && !is_fed { last_unfed } else { 0 })
    }

    /// Whether the node has only inbound peers, and all are behind. One that is only unfed may be so by this node's word.
    fn are_all_behind(&self) -> bool {
        let is_behind = |it: &Witness| !it.is_outbound() && it.is_behind() && !it.is_bypassed();
        !self.witnesses.is_empty() && self.witnesses.values().all(is_behind)
    }

    /// A catch-up ends with a last look of its own, which does while the number fades. One that has timed out has none.
    pub(super) fn review_unfed(&mut self, now: Instant) {
        let by_word = self.unfed(now);
        let is_fed = |it: &&Witness| !it.is_behind() && it.unfed <= 1;
        let may_lack = |it: &Witness| !it.record.is_settled_anew() && !it.record.is_written_off;
        let lacks_tail = self.trusted().any(|it| is_fed(&it)) && self.trusted().filter(is_fed).all(may_lack);
        let will_look = self.absence.as_ref().is_some_and(|it| !it.has_timed_out());
        if by_word > 0 || will_look || self.fading_until.is_some() || !lacks_tail {
            self.unfed = by_word;
        }
        if by_word > 0 {
            self.witnesses.values_mut().for_each(|witness| witness.record.begin_anew(now));
        }
    }

    /// A peer that has just ceased to be behind or unfed, if the node is unfed only until it has compared with one.
    /// It is given once. Among late stamps its turn would come only after seconds, and so on for each link beyond.
    pub fn next_to_feed(&mut self, now: Instant, is_idle: impl Fn(LinkId) -> bool) -> Option<LinkId> {
        let is_due = |&(&link, it): &(&LinkId, &Witness)| {
            it.record.is_due_anew && !it.is_behind() && it.unfed <= 1 && self.is_trusted(link) && is_idle(link)
        };
        let may_be_fed = self.unfed > 0 && self.unfed(now) == 0;
        let (&link, _) = self.witnesses.iter().filter(|_| may_be_fed).find(is_due)?;
        self.witnesses.values_mut().for_each(|it| it.record.is_due_anew = false);
        Some(link)
    }

    /// An outbound peer has left, and may only be restarting. That does not feed the node, so its word counts a little longer.
    pub(super) fn keep_unfed(&mut self, now: Instant, witness: &Witness) {
        // Not that of every peer, or a large network would stay unfed for as long as nodes restart.
        if witness.is_outbound() && self.unfed > 0 && (witness.is_doubting() || !self.has_outbound) {
            self.last_unfed = (self.unfed, now + RETURN_TIME);
        }
    }

    /// What a bypassed peer counts as. The node is then fed by all its other peers, so the worst of those decides.
    fn unfed_by_others(&self, now: Instant) -> u8 {
        if self.departed(now).next().is_some() {
            return UNFED_MAX;
        }
        // What a full one holds itself is known only if the node asks it, as it does its outbound peers.
        let is_asked = |key| self.witnesses.values().any(|it| it.is_outbound() && it.identity.key == key);
        let others = self.witnesses.values().filter(|it| !(it.is_bypassed() && is_asked(it.identity.key)));
        others.map(|it| if it.doubt > 0 { UNFED_MAX } else { it.unfed.saturating_sub(1) }).max().unwrap_or(0)
    }

    /// Whether it has outbound peers, and all say that they are whole.
    pub(super) fn are_outbound_whole(&self) -> bool {
        self.has_outbound && self.witnesses.values().all(|witness| !witness.is_outbound() || witness.doubt == 0)
    }

    pub(super) fn is_vouched(&self) -> bool {
        self.witnesses.values().any(Witness::vouches)
    }
}
