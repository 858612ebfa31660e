//! Whose [record](super::record) stops the node's denials. Every one that is overdue does, unless its peer is *excused*.
//!
//! Words are free, so the promises excuse two kinds of peer, and nothing else does:
//!
//! - A minority of the [trusted](Readiness::is_trusted) ones, until its word is [borne out](super::lag).
//!   Until then, an outbound one that is not known to lie still leaves the stamps that it has shown [unproven](super::unproven).
//! - An inbound one of a node that has an outbound one, unless it delivers a large backlog, or has doubled the node's history.
//!
//! A record that has begun to *bind* does so until the peer has been covered anew, and all has come that it showed meanwhile,
//! however long that takes. Only an inbound peer can be excused again, and only while an outbound one vouches. One that is
//! not excused when it leaves, leaves a debt. Two kinds of peer would gain too much by that, for nothing:
//!
//! - A *stranger* has dialled a node that had caught up, and has never brought it anything. While an older peer is whole
//!   without what it claims, that does not make the node unready.
//! - One that has been mute for a whole lifetime is written off, if another answers. All that it held when it last spoke has
//!   expired, and an honest node that cannot say what it holds accepts nothing.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::delay::Delay;
use super::witness::Witness;
use super::{Readiness, lag};
use crate::holdings::Holdings;
use crate::{Instant, LinkId, Pool, STATUS_LIFE, SliceRange};

/// While a backlog is still coming, comparisons would only crowd it out. But late stamps may never stop.
const COVER_WAITS_MAX: Duration = Duration::from_secs(15);

impl Witness {
    /// Whether it has yet to be covered, or something has yet to come that it showed before that. Asked once in each tick.
    fn is_unsettled(&mut self, now: Instant) -> bool {
        if !self.is_covered() {
            self.bound_until = now + STATUS_LIFE;
        }
        !self.is_covered()
            || self.record.is_overdue(now)
            || self.cover_by.is_some()
            || self.record.has_any_from(self.bound_until)
    }

    /// It has brought a late stamp by the flood. That is part of a backlog if its own clients' payments are queueing.
    pub(super) fn flooded_late(&mut self, now: Instant) {
        self.lag.flooded_late(now);
        if self.delay.do_submissions_queue {
            self.lag.supplied(now, 1);
        }
    }

    /// Notes if its answers wait behind what the node lacks. A refusal tells that only of one that has been late. One that is not
    /// trusted is not probed again, so only what it brings can show that its line is full.
    fn note_if_backed_up(&mut self, now: Instant, is_trusted: bool, is_fit: bool) {
        let Delay { is_slow, owes_bodies, .. } = self.delay;
        let is_backed_up = is_slow && owes_bodies || self.lag.has_been_late(now) && (is_slow || self.record.is_mute());
        if is_trusted && is_backed_up || is_fit && !self.is_outbound() && self.lag.has_just_supplied(now) {
            self.delay.note(now).is_everywhere = true;
        }
    }
}

impl Readiness {
    /// Finds the peers that are no minority, and the strangers. It must follow each change of the links, since all may end at once.
    pub(super) fn find_minority(&mut self, now: Instant) {
        self.was_vouched = self.is_vouched();
        let (overdue, all) = self.count_trusted(|it| it.record.is_overdue(now));
        let has_outbound = self.has_outbound;
        let agreeing = self.trusted().filter(|it| it.doubt == 0 && !it.record.is_overdue(now));
        let oldest = agreeing.map(|it| it.linked_at).min().filter(|_| !self.has_lapsed());
        for witness in self.witnesses.values_mut() {
            witness.is_stranger = !witness.is_familiar() && oldest.is_some_and(|at| at < witness.linked_at);
            let alike = overdue + usize::from(!witness.record.is_overdue(now));
            witness.is_minority = !witness.is_trusted(has_outbound) || 2 * alike < all;
        }
    }

    /// Decides which records bind. `supplier` is the peer that is delivering a large backlog.
    pub(super) fn bind(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>, supplier: Option<LinkId>) {
        let has_more = |it: &Witness| it.record.is_overdue(now) || it.is_outbound() && it.is_doubting();
        let is_filling = |it: &Witness| it.lag.is_delivering(now) && has_more(it);
        self.is_being_filled = self.absence.is_none()
            && (supplier.is_some() || self.witnesses.values().any(is_filling))
            && holdings.count(SliceRange { start: Slice(0), end: self.absent_until }) > 2 * self.history;
        self.write_off_mute(now);
        self.find_minority(now);
        let (has_outbound, is_vouched, end) = (self.has_outbound, self.is_vouched(), self.latest_stamp());
        for (&link, witness) in &mut self.witnesses {
            let (is_overdue, is_trusted) = (witness.record.is_overdue(now), witness.is_trusted(has_outbound));
            let is_borne_out = is_overdue && witness.lag.is_delivering(now) && (is_trusted || self.is_being_filled)
                || witness.lag.is_pouring(now)
                || supplier == Some(link);
            let binds = is_borne_out || is_overdue && !witness.is_minority;
            let is_new = binds && !witness.is_binding;
            let goes_on = witness.is_unsettled(now) && (witness.is_outbound() || !is_vouched);
            witness.is_binding = binds || witness.is_binding && goes_on;
            witness.cover_by = witness.cover_by.filter(|_| witness.is_binding);
            witness.is_borne_out = is_borne_out || witness.is_borne_out && goes_on;
            witness.is_flooding = is_overdue && (witness.lag.is_flooding(now) || witness.is_flooding && goes_on);
            witness.is_heeded = witness.is_outbound() && witness.lag.is_heeded(now, witness.record.is_lacking(now));
            // What it holds by a later time counts once that time does.
            witness.is_heeded = witness.is_heeded && !witness.is_outvoted;
            witness.note_if_backed_up(now, is_trusted, self.is_fit);
            // An absence has opened everything already.
            if witness.is_binding && witness.is_covered() && self.absence.is_none() {
                if is_new || is_overdue {
                    witness.cover_by.get_or_insert(now + COVER_WAITS_MAX);
                }
                let is_coming = binds && witness.lag.has_just_delivered(now);
                if witness.cover_by.is_some_and(|by| !is_coming || now >= by) {
                    witness.reopen(now, end);
                }
            }
        }
    }

    fn write_off_mute(&mut self, now: Instant) {
        let lifetime = Duration::from_millis((self.reach + self.lead_max).saturating_mul(Slice::MS));
        if !self.has_lapsed() && self.trusted().any(|it| it.record.is_answering()) {
            let mute = self.witnesses.values_mut().filter(|it| it.record.has_been_mute_for(now, lifetime));
            mute.for_each(Witness::write_off);
        }
    }

    /// A peer has sent an orphan. An outbound one has the benefit of the doubt without that.
    pub fn orphaned(&mut self, now: Instant, link: LinkId, slice: Slice) {
        self.witnesses.entry(link).and_modify(|it| it.differences.delivered(now, slice));
        if !self.has_outbound {
            self.sent_old(now, link, slice);
        }
    }

    /// A peer has sent something that may be part of a backlog, though it proves none. That counts too on any other link
    /// on which it refuses to say what it holds.
    pub(super) fn sent_old(&mut self, now: Instant, link: LinkId, slice: Slice) {
        let Some(witness) =
            self.witnesses.get(&link).filter(|it| lag::is_old(slice, self.present) && !it.lag.has_flooded_at(now))
        else {
            return;
        };
        let key = witness.identity.key;
        let links =
            self.witnesses.iter_mut().filter(|(at, it)| **at == link || it.identity.key == key && it.record.is_mute());
        links.for_each(|(_, it)| it.lag.flooded(now));
    }

    /// Whether some record stops all digests.
    pub(super) fn is_bound(&self) -> bool {
        self.is_being_filled || self.witnesses.values().any(|it| it.is_binding)
    }

    /// Whether what a peer has shown would be forgotten if it left now.
    pub(super) fn is_excused(&self, witness: &Witness) -> bool {
        let is_awaited = || self.has_lapsed() && witness.is_trusted(self.has_outbound);
        !((witness.is_binding || !witness.is_minority || is_awaited()) && self.is_believed(witness))
    }

    /// Whether a peer is one that the node chose, or the node has none such.
    pub fn is_trusted(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|witness| witness.is_trusted(self.has_outbound))
    }

    pub(super) fn trusted(&self) -> impl Iterator<Item = &Witness> {
        let has_outbound = self.has_outbound;
        self.witnesses.values().filter(move |witness| witness.is_trusted(has_outbound))
    }

    /// How many of those pass a test, and how many there are.
    pub(super) fn count_trusted(&self, test: impl Fn(&Witness) -> bool) -> (usize, usize) {
        self.trusted().fold((0, 0), |(passed, all), witness| (passed + usize::from(test(witness)), all + 1))
    }
}
