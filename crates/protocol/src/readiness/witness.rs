//! What one peer may hold that the node does not.

mod owed;
mod trial;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tidewire_transaction::Slice;

use super::Shown;
use super::absence::{Look, TIMEOUT};
use super::awaited::{Awaited, Claim};
use super::bypass::Bypass;
use super::caveats::Exchange;
use super::differences::Differences;
use super::identity::Identity;
use super::lag::Lag;
use super::open::Open;
use super::outline::Outline;
use super::record::{OVERDUE, Record, View};
use super::sample::{SAMPLES_MAX, Sample};
use super::unproven::Unproven;
use crate::holdings::Holdings;
use crate::links::Peer;
use crate::range::FLOOD_TIME;
use crate::range::touches;
use crate::wire::{Fingerprint, Method, Parts, Query, SliceFingerprint};
use crate::{Instant, Pool, Salt, SliceRange};
use trial::Trial;

/// The doubt of a node with something open. It is also the longest chain of nodes that can wait for one holder.
pub(super) const DOUBT_MAX: u8 = 6;
/// What a link starts with. It neither vouches nor holds anyone up.
const DOUBT_UNSAID: u8 = 1;
/// Between two comparisons, after an absence and after a pause.
const INTERVAL: Duration = Duration::from_secs(1);
const INTERVAL_AFTER_PAUSE: Duration = Duration::from_millis(200);
/// Comparisons would crowd out the very backlog that fills a thin line. So for each moment that an echo has queued beyond
/// the first, the next waits so many times as long.
const QUEUE_TOLERATED: Duration = Duration::from_millis(500);
const YIELD_FACTOR: u32 = 100;
const YIELD_MAX: Duration = Duration::from_secs(25);
/// The widest ranges come first, so those that do not fit add only detail.
pub(super) const SHOWN_MAX: usize = 512;

pub(crate) struct Witness {
    pub(super) identity: Identity,
    is_outbound: bool,
    /// It was a peer when the proof last lapsed, so it is [missed](super::missed) if it leaves.
    pub(super) is_expected: bool,
    pub is_pinned: bool,
    /// The time that it last told was [too far ahead](super::outvoted).
    pub is_outvoted: bool,
    /// Its link is ending, and not by the node's choice.
    pub(super) has_hung_up: bool,
    /// It is stopping, and has seen the node hold all that it did. What it gains from then on is other nodes'.
    pub(super) has_handed_over: bool,
    pub(super) linked_at: Instant,
    /// The node has admitted something from it, or has caught up with it.
    pub(super) is_known: bool,
    pub(super) salt: Salt,
    /// Since the last absence, and since the last pause. They are kept apart so that pauses cannot undo a long catch-up.
    pub(super) open: Open,
    open_since_pause: Open,
    /// It had been covered, and is open again only because it has since said that it has nothing open itself.
    is_recheck: bool,
    trial: Trial,
    hiding_until: Instant,
    probed_at: Option<Instant>,
    /// When it last left a claim unmet, if it has since it was last compared with.
    fell_short_at: Option<Instant>,
    yields_for: Duration,
    pub(super) last_look: Look,
    /// What it has shown while something was open.
    shown: Shown,
    samples: VecDeque<Sample>,
    outline: Outline,
    pub(super) differences: Differences,
    /// It is silent, or slow to answer, so a client may be answered without its word.
    pub(super) is_unresponsive: bool,
    pub(super) owes_snapshot: bool,
    /// That has all that it held when it was last asked about everything.
    pub is_described: bool,
    /// The pool has been given a debt of it to keep.
    pub(super) is_recorded: bool,
    would_not_say: bool,
    /// Since it was last covered, the node's clock has been too far behind to ask it about the present.
    pub(super) was_out_of_sight: bool,
    /// It has delivered something that was open.
    has_delivered: bool,
    /// Its oldest open pull has brought something that was not admitted.
    is_pull_spoilt: bool,
    pub record: Record,
    pub(super) lag: Lag,
    /// For the sake of its word, and of what is open.
    awaited: Awaited,
    awaited_in_open: Awaited,
    /// The other peers that count outnumber those that have something overdue, were this one of them.
    pub(super) is_minority: bool,
    pub(super) is_stranger: bool,
    /// It has something overdue, and has sent old stamps by the flood.
    pub(super) is_flooding: bool,
    /// It is an outbound one that has shown more than has come, and has [the benefit of the doubt](super::lag).
    pub(super) is_heeded: bool,
    /// That has lasted. Most such spells are short, and each word of one would go to all peers.
    pub(super) is_long_heeded: bool,
    /// It lacks so much that no count could show a backlog of its own, and has just sent what may be the first of one.
    pub(super) may_hide: bool,
    /// Its record [binds](super::gate).
    pub(super) is_binding: bool,
    /// It does so for all that it has shown until then, overdue or not.
    pub(super) bound_until: Instant,
    /// When its stamps are to be opened for that, at the latest.
    pub(super) cover_by: Option<Instant>,
    /// That rests on more than its word, which must not keep the node out of service.
    pub(super) is_borne_out: bool,
    /// When the node last had no room, until it has covered the peer since, or that has had its chance.
    full_at: Option<Instant>,
    pub(super) doubt: u8,
    /// What it has said since, and when, while its offers from before that have yet to come.
    pub(super) lesser_doubt: Option<(u8, Instant)>,
    /// The node's own doubt as it was last told.
    pub(super) told: u8,
    /// Where the node has [gained](super::gains) something since.
    pub(super) unoffered: BTreeSet<Slice>,
    /// What it has said of [its sources](super::vouching), and what it has been told of the node's.
    pub(super) unfed: u8,
    pub(super) told_unfed: u8,
    /// Since when the node's number for it has been 1, which alone would go no further.
    pub(super) unfed_faint_since: Option<Instant>,
    pub(super) bypass: Bypass,
    pub(super) caveats: Exchange,
}

impl Witness {
    pub(super) fn new(peer: &Peer) -> Self {
        Self {
            identity: Identity::new(peer.link.key, peer.link.dialled.clone(), None),
            is_outbound: peer.is_outbound(),
            is_expected: false,
            is_pinned: false,
            is_outvoted: false,
            has_hung_up: false,
            has_handed_over: false,
            linked_at: peer.link.seniority,
            is_known: false,
            salt: peer.salt,
            open: Open::default(),
            open_since_pause: Open::default(),
            is_recheck: false,
            trial: Trial::NotYet,
            hiding_until: Instant::default(),
            probed_at: None,
            fell_short_at: None,
            yields_for: Duration::ZERO,
            last_look: Look::default(),
            shown: Vec::new(),
            samples: VecDeque::new(),
            outline: Outline::default(),
            differences: Differences::default(),
            is_unresponsive: false,
            owes_snapshot: false,
            is_described: false,
            is_recorded: false,
            would_not_say: false,
            was_out_of_sight: false,
            has_delivered: false,
            is_pull_spoilt: false,
            record: Record::default(),
            lag: Lag::default(),
            is_minority: true,
            is_stranger: false,
            is_flooding: false,
            is_heeded: false,
            is_long_heeded: false,
            may_hide: false,
            awaited: Awaited::default(),
            awaited_in_open: Awaited::default(),
            is_binding: false,
            bound_until: Instant::default(),
            cover_by: None,
            is_borne_out: false,
            full_at: None,
            doubt: DOUBT_UNSAID,
            lesser_doubt: None,
            unoffered: BTreeSet::new(),
            unfed: 0,
            told_unfed: 0,
            unfed_faint_since: None,
            bypass: Bypass::default(),
            caveats: Exchange::default(),
            told: DOUBT_UNSAID,
        }
    }

    // What the comparisons and the pulls find.

    /// A comparison of everything has begun. Returns whether to follow all that is open, which a liar can make costly.
    pub fn probed(&mut self, now: Instant) -> bool {
        self.probed_at = Some(now);
        self.fell_short_at.take().is_none()
    }

    /// One has ended, and no part of it was refused.
    pub fn compared(&mut self, began_at: Instant, ended_at: Instant, is_exact: bool) {
        self.last_look = Look { began_at, ended_at, is_exact };
    }

    /// An echo has waited so long, at either end.
    pub fn queued(&mut self, queued: Duration) {
        self.yields_for = (queued.saturating_sub(QUEUE_TOLERATED) * YIELD_FACTOR).min(YIELD_MAX);
    }

    /// It has left a claim unmet, so its last look was not the last word.
    pub fn fell_short(&mut self, now: Instant) {
        (self.last_look.began_at, self.fell_short_at) = (Instant::default(), Some(now));
    }

    /// It did so though it said that it had sent all. So does one whose reads fail, but that says that it doubts.
    pub fn lied(&mut self, now: Instant) {
        if !self.is_doubting() {
            self.lag.lied(now);
        }
    }

    /// The answer to a question that was sent then has shown that the node holds all that the peer did in these ranges.
    pub fn close(&mut self, asked_at: Instant, mut covered: Vec<SliceRange>) {
        covered.sort_unstable();
        self.record.proven(asked_at, &covered);
        self.resolved(asked_at, &covered);
        // Ranges close one by one, so one may have before the peer showed something there that found no room.
        for open in [&mut self.open, &mut self.open_since_pause] {
            if open.close(asked_at, &covered) && self.full_at < Some(open.counts_from) {
                self.record.covered(open.counts_from);
                self.full_at = None;
            }
        }
    }

    /// It has said where it holds more. If that `is_everything`, it replaces what it said before.
    pub fn shown(&mut self, now: Instant, shown: Shown, is_everything: bool) {
        self.record.shown(now, &shown, &self.open.ranges);
        if is_everything {
            (self.shown, self.would_not_say) = Default::default();
        }
        self.shown_in_open(shown);
    }

    /// The same for slices, which replaces nothing.
    pub fn shown_slices(&mut self, now: Instant, slices: &[(Slice, SliceFingerprint)]) {
        slices.iter().for_each(|&(slice, theirs)| self.record.shown_slice(now, slice, theirs, &self.open.ranges));
        self.shown_in_open(slices.iter().map(|&(slice, theirs)| (SliceRange::of_slice(slice), theirs.whole.count)));
    }

    fn shown_in_open(&mut self, shown: impl IntoIterator<Item = (SliceRange, u64)>) {
        let open = shown.into_iter().filter(|&(range, _)| touches(&self.open.ranges, range));
        self.shown.extend(open.take(SHOWN_MAX - self.shown.len()));
    }

    /// It has answered a query for stamps that have left the flood.
    pub fn described(&mut self, holdings: &mut Holdings<impl Pool>, query: Query, answer: &Parts) {
        if !self.is_covered() {
            self.outline.note(holdings, self.salt, query, answer);
        }
    }

    /// It has answered a query of a probe. The flood's slices count only where it had differed before they became that.
    pub fn echoed(&mut self, now: Instant, query: Query, answer: &Parts, is_live: bool) {
        match answer {
            _ if query.method == Method::Count => {}
            Parts::Ranges(ranges) => {
                query.parts().zip(ranges).for_each(|(range, &it)| self.differs(now, Query { range, ..query }, it))
            }
            Parts::Slices(slices) => {
                for (slice, theirs) in query.range.slices().zip(slices) {
                    if !is_live || self.differences.contains(slice) {
                        self.differs(
                            now,
                            Query { range: SliceRange::of_slice(slice), method: Method::Sum },
                            theirs.whole,
                        );
                    }
                }
            }
            Parts::Same | Parts::Counts(_) | Parts::Refused => {}
        }
    }

    /// It has given this fingerprint, and the node may not hold all of that.
    pub fn differs(&mut self, now: Instant, query: Query, theirs: Fingerprint) {
        if theirs.count > 0 {
            self.differences.note(now, Unproven::of(self.salt, query, theirs), false);
        }
    }

    /// Nothing is left of what it had shown by then in these ranges.
    pub fn resolved(&mut self, as_of: Instant, ranges: &[SliceRange]) {
        for run in ranges.chunk_by(|one, next| one.end == next.start) {
            self.differences.close(as_of, SliceRange { start: run[0].start, end: run[run.len() - 1].end });
        }
    }

    /// It has this in a slice where the node has so many, and may not have all of it.
    pub fn claimed(&mut self, now: Instant, slice: Slice, theirs: SliceFingerprint, ours: u64) {
        if theirs.whole.count > 0 {
            let is_pointed = self.doubt == 0 && (theirs.is_in_flight || theirs.whole.count > ours);
            self.differences.note_slice(now, Unproven::of_slice(self.salt, slice, theirs.whole), is_pointed);
        }
    }

    /// It has this in a slice that the flood has left, which is more than the node has.
    pub fn claimed_more(&mut self, now: Instant, slice: Slice, theirs: Fingerprint) {
        // A catch-up waits for all that is open anyway.
        if self.is_outbound() && self.is_covered() {
            self.awaited.note(Claim { as_of: now, slice, theirs });
        }
    }

    /// The same for one that is open, in the answer to a question that was sent then.
    pub fn will_cover(&mut self, asked_at: Instant, slice: Slice, theirs: Fingerprint) {
        self.awaited_in_open.note(Claim { as_of: asked_at, slice, theirs });
    }

    /// Its fingerprint of a slice has this sample. `is_past` says whether that slice has left the flood.
    pub fn sampled(&mut self, slice: Slice, hash: u16, is_past: bool) {
        if is_past {
            self.outline.sampled(slice);
        }
        if self.open.contains(slice) {
            self.samples.retain(|sample| sample.slice != slice);
            if self.samples.len() == SAMPLES_MAX {
                // The outline counts on the latest.
                let is_latest = self.outline.rests_on(self.samples[0].slice);
                self.samples.remove(usize::from(is_latest));
            }
            self.samples.push_back(Sample::new(slice, self.salt, hash));
        }
    }

    /// Whether the node holds what it has claimed in a slice, by the count and by the sample.
    pub fn is_met(&self, holdings: &mut Holdings<impl Pool>, slice: Slice, theirs: SliceFingerprint) -> bool {
        self.is_open(slice)
            && holdings.pool.count(slice) >= theirs.whole.count
            && Sample::new(slice, self.salt, theirs.sample).is_met(holdings)
    }

    /// It has refused a comparison, or is being replaced for its silence, so it may hold anything.
    pub fn would_not_say(&mut self) {
        self.would_not_say = true;
    }

    pub fn spoil_pull(&mut self) {
        self.is_pull_spoilt = true;
    }

    /// Its oldest open pull has ended. Returns whether all that it brought was admitted.
    pub fn end_pull(&mut self) -> bool {
        !std::mem::take(&mut self.is_pull_spoilt)
    }

    // What readiness does with that.

    /// Opens all stamps before `end`.
    pub(super) fn reopen(&mut self, counts_from: Instant, end: Slice) {
        (self.open, self.is_recheck) = (Open::all_before(end, counts_from), false);
        (self.record.lost_before, self.cover_by) = (None, None);
    }

    /// The same for a peer that may have gained something since it was covered. If that made the node's own doubt the
    /// greatest, two nodes could make each other begin again for ever.
    pub(super) fn recheck(&mut self, now: Instant, end: Slice) {
        let is_recheck = self.is_recheck || self.is_covered();
        self.reopen(now, end);
        (self.is_recheck, self.probed_at) = (is_recheck, None);
    }

    pub(super) fn reopen_for_pause(&mut self, counts_from: Instant, end: Slice) {
        self.open_since_pause = Open::all_before(end, counts_from);
    }

    pub(super) fn forget_pause(&mut self) {
        self.open_since_pause = Open::default();
    }

    /// It has [long been mute](super::gate), so nothing is open with it, and that counts for nothing until it has answered.
    pub(super) fn write_off(&mut self) {
        (self.open, self.cover_by) = Default::default();
        self.record.write_off();
    }

    pub(super) fn forget_cover(&mut self) {
        (self.open, self.shown, self.samples, self.outline) = Default::default();
        (self.is_recorded, self.would_not_say, self.has_delivered) = Default::default();
        (self.trial, self.was_out_of_sight, self.is_known) = (Trial::Over, false, true);
    }

    /// Returns whether what it has delivered was open. A backlog makes a recheck a catch-up.
    pub(super) fn note_delivery(&mut self, slice: Slice, is_backlog: bool) -> bool {
        let was_open = self.open.contains(slice);
        if was_open {
            (self.has_delivered, self.is_recheck) = (true, self.is_recheck && !is_backlog);
        }
        was_open
    }

    pub(super) fn tick(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>, view: View) {
        self.open.expire_before(holdings.span().start);
        self.open_since_pause.expire_before(holdings.span().start);
        self.record.tick(now, holdings, self.salt, view);
        if !self.awaited.take_met(now, (holdings, self.salt), |it| now - it.as_of >= OVERDUE).is_empty() {
            self.lag.confirm(now);
        }
        let open = [&self.open, &self.open_since_pause];
        let would_close = |it: &Claim| open.iter().any(|open| it.as_of >= open.counts_from && open.contains(it.slice));
        for Claim { as_of, slice, .. } in self.awaited_in_open.take_met(now, (holdings, self.salt), would_close) {
            self.close(as_of, vec![SliceRange::of_slice(slice)]);
        }
        // Once it is whole, its counts show whatever it has more.
        self.may_hide &= now < self.hiding_until && self.doubt > 0;
        self.full_at = if holdings.is_full() { Some(now) } else { self.full_at.filter(|&at| now - at < TIMEOUT) };
        if self.is_on_trial() && self.is_covered() {
            self.trial = Trial::Over;
        }
        if !self.may_hold_more() && !self.record.has_counts() {
            self.is_described = false;
        }
        self.differences.tick(now, holdings.span().start);
    }

    pub fn may_hold_more(&self) -> bool {
        !self.is_covered() || self.was_turned_away()
    }

    /// Whether the node has lately had no room for what it may hold.
    pub(super) fn was_turned_away(&self) -> bool {
        self.full_at.is_some()
    }

    /// Returns the node's doubt if that is news to the peer.
    pub(super) fn tell(&mut self, doubt: u8) -> Option<u8> {
        (std::mem::replace(&mut self.told, doubt) != doubt).then_some(doubt)
    }

    /// The same for how the node is fed.
    pub(super) fn tell_unfed(&mut self, unfed: u8) -> Option<u8> {
        (std::mem::replace(&mut self.told_unfed, unfed) != unfed).then_some(unfed)
    }

    pub(super) fn open(&self) -> Vec<SliceRange> {
        self.open.union(&self.open_since_pause)
    }

    /// Whether a slice is, for an absence or for a pause.
    pub(super) fn is_open(&self, slice: Slice) -> bool {
        self.open.contains(slice) || self.open_since_pause.contains(slice)
    }

    pub(super) fn is_outbound(&self) -> bool {
        self.is_outbound
    }

    pub(super) fn is_trusted(&self, has_any_outbound: bool) -> bool {
        self.is_outbound || !has_any_outbound
    }

    pub(super) fn is_bypassed(&self) -> bool {
        self.bypass.links.is_some()
    }

    pub(super) fn is_covered(&self) -> bool {
        self.open.is_empty()
    }

    pub(super) fn is_covered_since_pause(&self) -> bool {
        self.open_since_pause.is_empty()
    }

    pub(super) fn is_doubting(&self) -> bool {
        self.doubt > DOUBT_UNSAID
    }

    pub(super) fn is_unheard(&self) -> bool {
        self.would_not_say && !self.is_covered()
    }

    pub(super) fn vouches(&self) -> bool {
        self.is_outbound() && self.doubt == 0 && self.is_covered()
    }

    /// Whether it is to be compared with for the sake of an absence.
    pub(super) fn is_due(&self, now: Instant) -> bool {
        self.open.awaits_question(now) && self.has_rested(now, INTERVAL)
    }

    /// The same once the backlog has come, and only the proof is lacking.
    pub(super) fn is_due_at_end(&self, now: Instant) -> bool {
        self.open.awaits_question(now) && self.has_rested(now, INTERVAL_AFTER_PAUSE)
    }

    pub(super) fn is_due_for_pause(&self, now: Instant) -> bool {
        self.open_since_pause.awaits_question(now) && self.has_rested(now, INTERVAL_AFTER_PAUSE)
    }

    /// An inbound peer is not probed otherwise, so nothing would show that its queue has gone.
    pub(super) fn is_yielding(&self, now: Instant) -> bool {
        self.is_outbound() && self.probed_at.is_some_and(|at| now - at < self.yields_for)
    }

    fn has_rested(&self, now: Instant, interval: Duration) -> bool {
        match self.fell_short_at {
            Some(at) => now - at >= FLOOD_TIME,
            None => self.probed_at.is_none_or(|at| now - at >= interval),
        }
    }

    /// The doubt that it gives a node that has been absent.
    pub(super) fn holds_up(&self, is_vouched: bool) -> u8 {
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
