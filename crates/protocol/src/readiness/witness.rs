//! What one peer may hold that the node does not.

use std::collections::BTreeSet;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::absence::{Look, TIMEOUT};

use super::bypass::Bypass;
use super::caveats::Exchange;
use super::delay::Delay;
use super::differences::Differences;
use super::identity::Identity;
use super::lag::Lag;
use super::open::{Open, join};
use super::record::{Record, View};

use super::unproven::Unproven;
use crate::holdings::Holdings;
use crate::links::Peer;
use crate::types::range::FLOOD_TIME;
use crate::wire::{Fingerprint, Query, SliceFingerprint};
use crate::{Instant, Pool, Salt, SliceRange};

/// The doubt of a node with something open. It is also the longest chain of nodes that can wait for one holder.
pub(super) const DOUBT_MAX: u8 = 6;
/// What a link starts with. It neither vouches nor holds anyone up.
const DOUBT_UNSAID: u8 = 1;
/// Between two comparisons, after an absence, and after a pause or of only a few slices.
const INTERVAL: Duration = Duration::from_secs(1);
const SHORT_INTERVAL: Duration = Duration::from_millis(200);
/// Comparisons would crowd out the very backlog that fills a thin line. So for each moment that an echo has queued beyond
/// the first, the next waits so many times as long.
const QUEUE_TOLERATED: Duration = Duration::from_millis(500);
const YIELD_FACTOR: u32 = 100;
const YIELD_MAX: Duration = Duration::from_secs(25);

#[derive(Default)]
pub(super) struct Witness {
    pub identity: Identity,
    is_outbound: bool,
    /// It was a peer when the proof last lapsed, so it is [missed](super::missed) if it leaves.
    pub is_expected: bool,
    pub is_pinned: bool,
    /// The time that it last told was [too far ahead](super::outvoted).
    pub is_outvoted: bool,
    /// Its link is ending, and not by the node's choice.
    pub has_hung_up: bool,
    /// It is stopping, so it admits nothing more, and hands what it holds to its outbound peers.
    pub is_leaving: bool,
    /// It is stopping, and has seen the node hold all that it did. What it gains from then on is other nodes'.
    pub has_handed_over: bool,
    pub linked_at: Instant,
    /// The node has admitted something from it, or has caught up with it.
    pub is_known: bool,
    pub salt: Salt,
    /// Since the last absence, and since the last pause. They are kept apart so that pauses cannot undo a long catch-up.
    pub open: Open,
    open_since_pause: Open,
    /// It had been covered, and is open again only because it has since said that it has nothing open itself.
    is_recheck: bool,
    /// It linked just before the node became fit for use, and has yet to be covered.
    pub is_newcomer: bool,
    /// It lacks so much that no count could show a backlog of its own, and has just sent what may be the first of one.
    pub hiding_until: Option<Instant>,
    probed_at: Option<Instant>,
    revisited_at: Instant,
    /// When it last left a claim unmet, if it has since it was last compared with.
    fell_short_at: Option<Instant>,
    yields_for: Duration,
    pub last_look: Look,
    pub differences: Differences,
    /// No whole message has come from it for a lease, or it has gone.
    pub is_silent: bool,
    pub delay: Delay,
    /// What it [leaves unproven](super::owing) as of the last tick, and what peers are told of that.
    pub unproven: Option<SliceRange>,
    pub unproven_for_peers: Option<SliceRange>,
    pub owes_snapshot: bool,

    /// The pool has been given a debt of it to keep.
    pub is_recorded: bool,
    pub would_not_say: bool,
    /// Since it was last covered, the node's clock has been too far behind to ask it about the present.
    pub was_out_of_sight: bool,
    /// It has delivered something that was open.
    pub has_delivered: bool,
    /// Its oldest open pull has brought something that was not admitted.
    pub is_pull_spoilt: bool,
    pub record: Record,
    pub lag: Lag,
    /// The open slices that are covered as of some time once just this has arrived.
    pub awaited: Vec<(Instant, Slice, Fingerprint)>,
    /// The other peers that count outnumber those that have something overdue, were this one of them.
    pub is_minority: bool,
    pub is_stranger: bool,
    /// It has something overdue, and has sent old stamps by the flood.
    pub is_flooding: bool,
    /// It is an outbound one that has shown more than has come, and has [the benefit of the doubt](super::lag).
    pub is_heeded: bool,
    /// Its record [binds](super::gate).
    pub is_binding: bool,
    /// It does so for all that it has shown until then, overdue or not.
    pub bound_until: Instant,
    /// When its stamps are to be opened for that, at the latest.
    pub cover_by: Option<Instant>,
    /// That rests on more than its word, which must not keep the node out of service.
    pub is_borne_out: bool,
    /// When the node last had no room, until it has covered the peer since, or that has had its chance.
    full_at: Option<Instant>,
    pub doubt: u8,
    /// What it has said since, and when, while its offers from before that have yet to come.
    pub lesser_doubt: Option<(u8, Instant)>,
    /// The node's own doubt as it was last told.
    pub told: u8,
    /// Where the node has [gained](super::gains) something since.
    pub unoffered: BTreeSet<Slice>,
    /// What it has said of [its sources](super::vouching), and what it has been told of the node's.
    pub unfed: u8,
    pub told_unfed: u8,
    /// Since when the node's number for it has been 1, which alone would go no further.
    pub unfed_faint_since: Option<Instant>,
    pub bypass: Bypass,
    pub caveats: Exchange,
}

impl Witness {
    pub fn new(peer: &Peer, is_pinned: bool) -> Self {
        Self {
            identity: Identity::new(peer.link.key, peer.link.dialled.clone(), None),
            is_outbound: peer.is_outbound(),
            is_pinned,
            linked_at: peer.link.seniority,
            salt: peer.salt,
            is_minority: true,
            doubt: DOUBT_UNSAID,
            told: DOUBT_UNSAID,
            ..Self::default()
        }
    }

    // What the comparisons and the pulls find.

    /// A comparison of everything has begun. Returns whether to follow all that is open, which a liar can make costly.
    pub fn probed(&mut self, now: Instant) -> bool {
        self.probed_at = Some(now);
        self.fell_short_at.take().is_none()
    }

    /// An echo has waited so long, at either end.
    pub fn queued(&mut self, queued: Duration) {
        self.yields_for = (queued.saturating_sub(QUEUE_TOLERATED) * YIELD_FACTOR).min(YIELD_MAX);
    }

    /// It has left a claim unmet, so its last look was not the last word.
    pub fn fell_short(&mut self, now: Instant) {
        (self.last_look.began_at, self.fell_short_at) = (Instant::default(), Some(now));
    }

    /// The answer to a question that was sent then has shown that the node holds all that the peer did in these ranges.
    pub fn close(&mut self, asked_at: Instant, answered_at: Instant, mut covered: Vec<SliceRange>) {
        join(&mut covered);
        self.record.proven(answered_at, &covered);
        covered.iter().for_each(|&range| self.differences.close(answered_at, range));
        // Ranges close one by one, so one may have before the peer showed something there that found no room.
        for open in [&mut self.open, &mut self.open_since_pause] {
            if open.close(asked_at, &covered) && self.full_at < Some(open.counts_from) {
                self.record.proven(open.counts_from, &[SliceRange::ALL]);
                self.full_at = None;
            }
        }
    }

    /// It has this in a slice that is not the flood's, where the node may not have all of it.
    pub fn claimed(&mut self, now: Instant, (slice, theirs): (Slice, SliceFingerprint), has_more: bool, is_echo: bool) {
        let is_pointed = has_more || theirs.is_in_flight && self.doubt == 0;
        self.differences.note(now, Unproven::of_slice(self.salt, slice, theirs.whole), is_echo, is_pointed);
        if has_more {
            self.record.shown(now, (SliceRange::of_slice(slice), theirs.whole.count), theirs.is_in_flight);
        }
        if !theirs.is_in_flight {
            self.record.sampled(now, slice, theirs.sample);
        }
    }

    // What readiness does with that.

    /// Opens all stamps before `end`.
    pub fn reopen(&mut self, counts_from: Instant, end: Slice) {
        (self.open, self.is_recheck) = (Open::all_before(end, counts_from), false);
        self.cover_by = None;
    }

    /// The same for a peer that may have gained something since it was covered. If that made the node's own doubt the
    /// greatest, two nodes could make each other begin again for ever.
    pub fn recheck(&mut self, now: Instant, end: Slice) {
        let is_recheck = self.is_recheck || self.is_covered();
        self.reopen(now, end);
        (self.is_recheck, self.probed_at) = (is_recheck, None);
    }

    pub fn reopen_for_pause(&mut self, counts_from: Instant, end: Slice) {
        self.open_since_pause = Open::all_before(end, counts_from);
    }

    pub fn forget_pause(&mut self) {
        self.open_since_pause = Open::default();
    }

    /// It has [long been mute](super::gate), so nothing is open with it, and that counts for nothing until it has answered.
    pub fn write_off(&mut self) {
        (self.open, self.cover_by) = Default::default();
        self.record.is_written_off = true;
    }

    pub fn forget_cover(&mut self) {
        (self.open, self.is_recorded, self.would_not_say, self.has_delivered) = Default::default();
        (self.is_newcomer, self.was_out_of_sight, self.is_known) = (false, false, true);
    }

    /// Returns whether what it has delivered was open. A backlog makes a recheck a catch-up.
    pub fn note_delivery(&mut self, slice: Slice, is_backlog: bool) -> bool {
        let was_open = self.open.contains(slice);
        if was_open {
            (self.has_delivered, self.is_recheck) = (true, self.is_recheck && !is_backlog);
        }
        was_open
    }

    pub fn tick(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>, view: View) {
        self.open.expire_before(holdings.span().start);
        self.open_since_pause.expire_before(holdings.span().start);
        self.record.tick(now, holdings, &self.salt, view);
        self.awaited.retain(|&(as_of, slice, _)| now - as_of <= TIMEOUT && holdings.span().contains(slice));
        for (as_of, slice, theirs) in
            Vec::from_iter(self.awaited.extract_if(.., |(_, slice, it)| holdings.pool.count(*slice) >= it.count))
        {
            if self.is_open(slice)
                && !holdings.is_stuffed(slice)
                && Unproven::of_slice(self.salt, slice, theirs).is_met(holdings, &mut 1)
            {
                self.close(as_of, as_of, vec![SliceRange::of_slice(slice)]);
            }
        }
        // Once it is whole, its counts show whatever it has more.
        self.hiding_until.take_if(|until| now >= *until || self.doubt == 0);
        self.full_at = if holdings.is_full() { Some(now) } else { self.full_at.filter(|&at| now - at < TIMEOUT) };
        self.is_newcomer &= !self.is_covered();
        self.differences.tick(now, holdings.span().start);
    }

    pub fn may_hold_more(&self) -> bool {
        !self.is_covered() || self.was_turned_away()
    }

    /// Whether the node has lately had no room for what it may hold.
    pub fn was_turned_away(&self) -> bool {
        self.full_at.is_some()
    }

    /// Whether a slice is, for an absence or for a pause.
    pub fn is_open(&self, slice: Slice) -> bool {
        self.open.contains(slice) || self.open_since_pause.contains(slice)
    }

    pub fn is_outbound(&self) -> bool {
        self.is_outbound
    }

    pub fn is_trusted(&self, has_any_outbound: bool) -> bool {
        self.is_outbound || !has_any_outbound
    }

    pub fn is_familiar(&self) -> bool {
        self.is_outbound || self.is_pinned || self.is_expected || self.is_known
    }

    pub fn is_bypassed(&self) -> bool {
        self.bypass.links.is_some()
    }

    pub fn is_covered(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_covered_since_pause(&self) -> bool {
        self.open_since_pause.is_empty()
    }

    pub fn is_doubting(&self) -> bool {
        self.doubt > DOUBT_UNSAID
    }

    pub fn is_unheard(&self) -> bool {
        self.would_not_say && !self.is_covered()
    }

    pub fn vouches(&self) -> bool {
        self.is_outbound() && self.doubt == 0 && self.is_covered()
    }

    /// Whether it is to be compared with for the sake of an absence.
    pub fn is_due(&self, now: Instant) -> bool {
        self.open.awaits_question(now) && self.has_rested(now, INTERVAL)
    }

    /// The last few slices that are open, if it is time to ask for just those.
    pub fn remainder(&mut self, now: Instant) -> &[SliceRange] {
        let has_rested = self.probed_at.is_some_and(|at| now - at.max(self.revisited_at) >= SHORT_INTERVAL);
        let is_prompt = self.fell_short_at.is_none() && !self.is_yielding(now) && !self.record.is_overdue(now);
        if !has_rested || !is_prompt || self.open.ranges.iter().map(|it| it.width()).sum::<u64>() > Query::SLICES_MAX {
            return &[];
        }
        self.revisited_at = now;
        &self.open.ranges
    }

    pub fn is_due_for_pause(&self, now: Instant) -> bool {
        self.open_since_pause.awaits_question(now) && self.has_rested(now, SHORT_INTERVAL)
    }

    /// An inbound peer is not probed otherwise, so nothing would show that its queue has gone.
    pub fn is_yielding(&self, now: Instant) -> bool {
        self.is_outbound() && self.probed_at.is_some_and(|at| now - at < self.yields_for)
    }

    fn has_rested(&self, now: Instant, interval: Duration) -> bool {
        match self.fell_short_at {
            Some(at) => now - at >= FLOOD_TIME,
            None => self.probed_at.is_none_or(|at| now - at >= interval),
        }
    }

    /// The doubt that it gives a node that has been absent.
    pub fn holds_up(&self, is_vouched: bool) -> u8 {
        match (self.is_covered(), self.is_recheck) {
            _ if is_vouched && !self.is_outbound() => 0,
            (false, false) => DOUBT_MAX,
            _ if is_vouched => 0,
            (false, true) => DOUBT_MAX - 1,
            // Its sources hold the node up themselves.
            (true, _) if self.is_bypassed() => 0,
            (true, _) => self.doubt.saturating_sub(1),
        }
    }
}
