//! How a catch-up ends that nobody vouches for, though some node is always restarting or starved.
//!
//! A [doubt](super::word) says that some node within five links is unsettled now, which among thousands is always so.
//!
//! 1. So it counts as it stands only while the node is *founding*: for 10 s after its return, and until its old peers have had the
//!    time to link. **From then on each peer's doubt can only fall,** and a new peer holds up nobody but the node itself. Pools only
//!    grow, so what a peer has once said stays true. Each node waits for a fixed set of peers, which need no common moment.
//! 2. A holder can come later. So a node also tells how much of its doubt is *shown*: a peer that it has yet to cover has more, and
//!    the receiver lacks that too. A node that merely copies what its peers hold has no such doubt. The number falls with each link,
//!    and all who hear it are founding again.
//! 3. A peer whose links never last may never settle. After 30 s in which nothing was shown, it counts as a new one.
//! 4. A *starved* node lapses again and again, and never covers the newest stamps. It holds up only its own peers once it has
//!    covered the *early* ones, from before its first lapse.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::record::OVERDUE;
use super::witness::Witness;
use super::word::DOUBT_MAX;
use super::{RETURN_TIME, Readiness, TIMEOUT};
use crate::Instant;
use crate::types::range::LEAD_TIME;

/// All that was accepted before the return has then had the time of a delivery.
const FOUNDING_TIME: Duration = RETURN_TIME;
/// A starved node that has covered no peer and fetched nothing for so long passes nothing on, and is no better than a cut.
const STUCK_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Founding {
    pub is_over: bool,
    /// It is not over before then.
    until: Instant,
    /// The first of the lapses that have followed each other closely.
    since: Instant,
    pub early_end: Slice,
    /// Since when the node has known of a doubt that is shown.
    alarmed_at: Option<Instant>,
    /// Since when an uncovered peer has had more.
    suspected_at: Option<Instant>,
}

impl Founding {
    pub fn new(now: Instant, present: Slice) -> Self {
        let early_end = Slice(present.0.saturating_sub(LEAD_TIME.as_millis() as u64 / Slice::MS));
        Self { until: now + FOUNDING_TIME, since: now, early_end, ..Self::default() }
    }
}

impl Readiness {
    /// Whether the node is catching up, and so are all its outbound peers.
    pub fn has_no_voucher(&self) -> bool {
        self.absence.is_some() && !self.is_choosy()
    }

    pub(super) fn review_founding(&mut self, now: Instant) {
        if self.absence.is_none() {
            return;
        }
        let earlier = self.founding.suspected_at.filter(|&at| self.is_starved() || at >= self.returned.0);
        self.founding.suspected_at =
            earlier.into_iter().chain([now]).find(|&at| self.witnesses.values().any(|it| self.is_suspect(it, at)));
        let is_alarmed = self.witnesses.values().any(|it| self.shown_by(it) > 0 || self.lacks_it_too(now, it));
        // Each lapse renews these waits, so a starved node has to end them.
        let is_awaiting = (self.awaits_dials || self.awaited_gaps().next().is_some())
            && self.returned.0 - self.founding.since < TIMEOUT;
        let Founding { is_over, until, alarmed_at, .. } = &mut self.founding;
        // It goes on for as long again, so that a holder is waited for that links just as the last one has been covered.
        *alarmed_at = alarmed_at.or(Some(now)).filter(|_| is_alarmed);
        *until = alarmed_at.map_or(*until, |at| (now + (now - at).min(FOUNDING_TIME)).max(*until));
        *is_over = now > *until && (*is_over || !is_awaiting) && !self.hearsay.is_vouched;
        let is_stuck = now - self.founding.until.max(self.behind.progressed_at.unwrap_or_default()) >= STUCK_AFTER
            && self.is_starved()
            && self.witnesses.values().all(|it| self.is_uncovered(it));
        let least = Vec::from_iter(self.witnesses.values().map(|it| self.least_doubt_by(now, it, is_stuck)));
        self.witnesses.values_mut().zip(least).for_each(|(it, least)| it.least_doubt = least);
    }

    fn least_doubt_by(&self, now: Instant, it: &Witness, is_stuck: bool) -> Option<u8> {
        let present = self.present_doubt_by(it);
        if !self.founding.is_over {
            Some(present)
        } else if is_stuck || now - self.founding.until >= TIMEOUT && now - it.greeted_at < TIMEOUT {
            // The node itself still waits until that peer has once covered its own.
            Some((self.last_doubt_by(it) > 0 && present >= DOUBT_MAX - 1).into())
        } else {
            // It has said who it is by its first answer.
            (it.least_doubt.is_some() || it.record.has_answered).then(|| self.last_doubt_by(it).min(present))
        }
    }

    /// A peer that is back takes up where it was.
    fn last_doubt_by(&self, it: &Witness) -> u8 {
        let twins = self.witnesses.values().filter_map(|twin| Some((&twin.identity, twin.least_doubt?)));
        let earlier = || Some(twins.chain(self.hearsay.last_doubts()).find(|(peer, _)| it.identity.may_be(peer))?.1);
        it.least_doubt.or_else(earlier).unwrap_or(1)
    }

    /// The doubt that a peer gives the node.
    pub(super) fn doubt_by(&self, it: &Witness) -> u8 {
        let doubt = if self.founding.is_over { self.last_doubt_by(it) } else { self.present_doubt_by(it) };
        if self.is_open(it) && self.is_believed(it) { doubt.max(1 + u8::from(self.is_starved())) } else { doubt }
    }

    // What is shown.

    /// Whether it is uncovered, and had something overdue at that time, or does not say. To a starved node all peers look so.
    fn is_suspect(&self, it: &Witness, at: Instant) -> bool {
        let Witness { record, word, deliveries, .. } = it;
        let is_evasive = (record.is_mute || record.is_stalled) && (word.shown() > 0 || deliveries.is_sending(at));
        let is_overdue = record.has_count_from(at - OVERDUE);
        let has_more = match self.is_starved() {
            true => is_overdue && record.counts().any(|it| it.end <= self.founding.early_end),
            false => is_overdue || is_evasive,
        };
        (has_more || record.would_not_say) && self.is_uncovered(it) && self.is_believed(it)
    }

    /// If this peer is covered as of that time, it lacks what another has shown. One that is unsettled may be copying it too.
    pub(super) fn suspected_at(&self, now: Instant, it: &Witness) -> Option<Instant> {
        let is_concerned = self.absence.is_some() && (it.word.heard.doubt > 0 || !self.hearsay.is_vouched);
        let is_due = |&at: &Instant| it.word.heard.doubt < DOUBT_MAX || now - at >= FOUNDING_TIME;
        self.founding.suspected_at.filter(|at| is_concerned && is_due(at))
    }

    fn lacks_it_too(&self, now: Instant, it: &Witness) -> bool {
        self.suspected_at(now, it).is_some_and(|at| it.cover.counts_as_of(at, self.starved_until()))
    }

    /// How much of a peer's doubt is shown, as the node would pass it on.
    pub(super) fn shown_by(&self, it: &Witness) -> u8 {
        if self.hearsay.is_vouched || it.is_bypassed() { 0 } else { it.word.shown().saturating_sub(1) }
    }

    /// How much of its doubt the node tells a peer to be shown, if the other peers make that so much.
    pub(super) fn shown_for(&self, now: Instant, it: &Witness, by_others: u8) -> u8 {
        // Nothing can pass a node that is full, or has a wrong clock.
        if self.absence.is_none() || self.was_full() || self.refuted_lag.is_some() || self.lacks_it_too(now, it) {
            DOUBT_MAX
        } else if by_others > 1 {
            by_others
        } else {
            (!self.is_starved()).into()
        }
    }

    // Starved nodes.

    /// Whether a lapse at this time is one more of a row, in a catch-up that nobody can vouch for.
    pub(super) fn goes_on_lapsing(&self, now: Instant) -> bool {
        let is_soon = !self.witnesses.is_empty() && now - self.returned.0 < FOUNDING_TIME;
        is_soon && self.has_no_voucher() && self.refuted_lag.is_none()
    }

    fn is_starved(&self) -> bool {
        self.absence.is_some() && self.returned.0 - self.founding.since >= FOUNDING_TIME
    }

    /// Up to then the early stamps will do for what the node tells others. It has to cover all as of then before it denies any.
    pub(super) fn starved_until(&self) -> Option<Instant> {
        self.is_starved().then_some(self.returned.0)
    }

    pub(super) fn is_uncovered(&self, it: &Witness) -> bool {
        self.is_open(it) && !(self.is_starved() && it.cover.counts_as_of(self.founding.since, self.starved_until()))
    }
}
