//! All that readiness is told of comparisons and pulls, in plain values. It knows nothing of how they are made.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::absence::Look;

use super::record::holds_sample;
use super::unproven::Unproven;
use super::witness::Witness;
use super::{LEASE, LEASE_MAX, Readiness};
use crate::holdings::Holdings;
use crate::links::{Links, Peer};
use crate::wire::{Fingerprint, Query, SliceFingerprint};
use crate::{Instant, LinkId, Pool, SliceRange};

/// A peer that has so many more in one range has a backlog, and not a few misses or transactions in flight.
const BACKLOG_FROM: u64 = 16;
/// Each costs the reading of a slice, at most once.
const AWAITED_MAX: usize = 64;

/// The fingerprints in an answer or an offer of which the node may not hold all.
#[derive(Default)]
pub(crate) struct Shown<'a> {
    pub ranges: &'a [(Query, Fingerprint)],
    /// In order. They may be the flood's own.
    pub slices: &'a [(Slice, SliceFingerprint)],
    /// They are the first answer of a comparison. Later ones only add detail.
    pub is_echo: bool,
}

/// What a peer has yet to send, as of one tick.
pub(crate) struct Waits {
    /// When its open comparison began, and when the last question of that was sent.
    pub comparison: Option<(Instant, Instant)>,
    /// When its oldest open pull was.
    pub pull: Option<Instant>,
}

impl Readiness {
    /// A peer has been asked what it holds. A ping is no such question.
    pub fn asked(&mut self, now: Instant, link: LinkId) {
        self.with(link, |it| it.record.asked(now));
    }

    /// A comparison that was [due](Self::due) has begun. Returns whether to follow all that is open, which a liar can make costly.
    pub fn probed(&mut self, now: Instant, link: LinkId) -> bool {
        self.witnesses.get_mut(&link).is_some_and(|it| it.probed(now))
    }

    /// A peer has answered any question of a comparison, or a ping, that was sent then.
    pub fn answered(&mut self, now: Instant, link: LinkId, asked_at: Instant, round_trip: Duration) {
        // The path is no longer than this very answer took, whatever the handshake did.
        let round_trip = round_trip.min(now - asked_at);
        if self.is_trusted(link) {
            self.lease_until =
                self.lease_until.max(asked_at + (LEASE + 2 * round_trip).min(LEASE_MAX + round_trip / 2));
        }
    }

    /// An echo has waited so long, at either end.
    pub fn queued(&mut self, link: LinkId, queued: Duration) {
        self.with(link, |it| it.queued(queued));
    }

    /// A peer has answered a probe that was no ping. That says nothing of its present if the node's clock is a lifetime
    /// away from those of most of its peers.
    pub fn echoed(&mut self, links: &Links, span: SliceRange, link: LinkId, was_refused: bool) {
        let is_far = |peer: &Peer| peer.clock_ms.is_some_and(|time_ms| !span.contains(Slice::containing(time_ms)));
        let are_most_far = || 2 * links.trusted().filter(|(_, peer)| is_far(peer)).count() > links.trusted().count();
        if links.get(link).is_some_and(is_far) && are_most_far() {
            self.with(link, |it| it.record.is_out_of_reach());
        } else if !was_refused {
            self.with(link, |it| it.record.answered());
        }
    }

    /// The node has admitted all that a peer held in these ranges when it answered. The question, or the comparison that it is
    /// part of, was `asked_at` a time, and the answer had come by the other.
    pub fn covered(&mut self, link: LinkId, asked_at: Instant, answered_at: Instant, ranges: Vec<SliceRange>) {
        self.with(link, |it| it.close(asked_at, answered_at, ranges));
    }

    /// A peer may hold something that the node lacks. `live` is the flood's slices.
    pub fn shown(
        &mut self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        link: LinkId,
        live: SliceRange,
        shown: &Shown,
    ) {
        let span = holdings.span();
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        let mut more = Vec::new();
        for &(query, theirs) in shown.ranges.iter().filter(|(_, theirs)| theirs.count > 0) {
            let surplus = theirs.count.saturating_sub(holdings.count(query.range));
            witness.differences.note(
                now,
                Unproven::of(witness.salt, query, theirs),
                shown.is_echo,
                surplus > BACKLOG_FROM,
            );
            // On a new link that is a backlog, where later it may be what the flood has missed.
            if surplus > BACKLOG_FROM && !witness.record.has_compared {
                witness.delay.note(now);
            }
            if surplus > 0 && query.range.within(live) != query.range {
                witness.record.shown(now, (query.range, theirs.count), false);
                more.push(query.range);
            }
        }
        let slices = || shown.slices.iter().filter(|(slice, theirs)| span.contains(*slice) && theirs.whole.count > 0);
        witness
            .record
            .in_flight(&Vec::from_iter(slices().filter(|it| it.1.is_in_flight).map(|it| SliceRange::of_slice(it.0))));
        for &(slice, theirs) in slices() {
            let has_more = theirs.whole.count > holdings.pool.count(slice);
            if !live.contains(slice) {
                witness.claimed(now, (slice, theirs), has_more, shown.is_echo);
                more.extend(has_more.then(|| SliceRange::of_slice(slice)));
            } else if has_more && witness.may_hold_more() || witness.differences.contains(slice) {
                // The rest is still on its way, and may not even be on the peer's disk.
                witness.differences.note(
                    now,
                    Unproven::of_slice(witness.salt, slice, theirs.whole),
                    shown.is_echo,
                    false,
                );
            }
        }
        self.look_ahead(now, link, &more);
        self.record_new_debt(now, link);
    }

    /// A peer had more in these slices when it answered a question that was sent then. If just that arrives, in whichever way, it
    /// covers them. No later answer would while they keep gaining.
    pub fn will_cover(
        &mut self,
        link: LinkId,
        asked_at: Instant,
        slices: impl Iterator<Item = (Slice, SliceFingerprint)>,
    ) {
        self.with(link, |it| {
            let mut open = Vec::from_iter(slices.filter(|&(slice, _)| it.is_open(slice)));
            // Pulls will cover a backlog. They do not go for the flood's slices, nor for what is in flight.
            if open.len() > BACKLOG_FROM as usize {
                open.retain(|(_, theirs)| theirs.is_in_flight);
            }
            open.retain(|(slice, _)| it.awaited.iter().all(|other| other.1 != *slice));
            open.truncate(AWAITED_MAX - it.awaited.len());
            it.awaited.extend(open.into_iter().map(|(slice, theirs)| (asked_at, slice, theirs.whole)));
        });
    }

    /// A peer has refused part of a comparison, or is about to be replaced for its silence, so it may hold anything.
    pub fn refused(&mut self, link: LinkId) {
        self.with(link, |it| it.would_not_say = true);
    }

    /// A comparison of all stamps has ended, and no part of it was refused.
    pub fn compared(&mut self, link: LinkId, look: Look, was_due: bool) {
        self.with(link, |it| {
            it.record.compared(look.began_at, look.ended_at);
            it.would_not_say = false;
            it.last_look = if was_due { look } else { it.last_look };
        });
    }

    /// Something that was pulled has not been admitted, so that pull covers nothing.
    pub fn spoil_pull(&mut self, link: LinkId) {
        self.with(link, |it| it.is_pull_spoilt = true);
    }

    /// A peer's oldest open pull has ended. It has sent all that it held at that time in these slices, each with what it had claimed.
    pub fn pull_ended(
        &mut self,
        holdings: &mut Holdings<impl Pool>,
        link: LinkId,
        as_of: Instant,
        done: impl Iterator<Item = (Slice, SliceFingerprint)>,
    ) {
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        if !std::mem::take(&mut witness.is_pull_spoilt) {
            // A peer that claimed more than it has sent has lost it, cannot read it, or was lying. The next comparison tells which.
            let met = done.filter(|&(slice, claimed)| {
                holdings.pool.count(slice) >= claimed.whole.count
                    && holds_sample(holdings, &witness.salt, slice, claimed.sample)
            });
            let met = met.map(|(slice, _)| SliceRange::of_slice(slice)).collect();
            witness.close(as_of, as_of, met);
        }
    }

    /// A peer has left a claim unmet. It may have said that it had sent all. So does one whose reads fail, but that doubts.
    pub fn fell_short(&mut self, now: Instant, link: LinkId, has_said_done: bool) {
        self.with(link, |it| {
            it.fell_short(now);
            if has_said_done && !it.is_doubting() {
                it.lag.lied(now);
            }
        });
    }

    /// A peer has announced submissions with these stamps, the first at this time, and they have not come.
    pub fn announced(&mut self, (link, peer): (LinkId, &Peer), submissions: Option<(SliceRange, Instant)>) {
        self.with(link, |it| it.delay.note_submissions(peer, submissions));
    }

    /// A peer has said that it is stopping.
    pub fn leaving(&mut self, link: LinkId) {
        self.with(link, |it| it.is_leaving = true);
    }

    /// Must come before each tick.
    pub fn waiting(&mut self, now: Instant, (link, peer): (LinkId, &Peer), waits: &Waits) {
        self.with(link, |it| {
            it.is_silent = now - peer.read_at > LEASE;
            it.record.heard(peer.link.heard_at, peer.round_trip().least());
            it.delay.review(now, peer, waits, |time| it.record.is_settled_until(time));
        });
    }

    /// A peer has told the time, which may be [too far ahead](super::outvoted).
    pub fn note_if_outvoted(&mut self, link: LinkId, is_outvoted: bool) {
        self.with(link, |it| it.is_outvoted = is_outvoted);
    }

    pub(super) fn with(&mut self, link: LinkId, change: impl FnOnce(&mut Witness)) {
        self.witnesses.entry(link).and_modify(change);
    }
}
