//! Which [gaps](crate::absence) a peer leaves, and how its return ends them.
//!
//! A gap ends when [the very same peer](crate::Identity) is back and has been covered: what it no longer has, it had not synced or
//! has lost, and nobody can deliver that. In between, that peer's own "no" will do for a 404, as if it had never left.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::ahead::Weight;
use super::record::OVERDUE;
use super::witness::Witness;
use super::{Readiness, TIMEOUT};
use crate::absence::{Account, Departure};
use crate::holdings::Holdings;
use crate::types::range::{FLOOD_TIME, intersection};
use crate::{Address, Gap, GapEnd, Identity, Instant, LinkId, Pool, SavedGap, SliceRange};

/// How far a peer that leaves now is believed.
struct Credit {
    /// The node was catching up with it, so it may have held more than it had yet shown.
    is_awaited: bool,
    /// How much of what it has shown counts, if any does.
    least: Option<Weight>,
    /// None of that is overdue, but the run is ending. A hash is then left out, since the next run could seldom match it.
    is_in_flight: bool,
}

/// The gap of a peer whose stamps lay beyond the latest, by the node's clock of that time.
pub(super) fn of_anything(peer: &Identity) -> SavedGap {
    let end = if peer.dialled.is_some() { GapEnd::Return } else { GapEnd::TimeToDial };
    SavedGap { end, ..SavedGap::undescribed(Some(peer.clone()), SliceRange::ALL) }
}

impl Readiness {
    /// What a peer would leave if it went now, with so many of its samples at most.
    pub(super) fn gaps_of(&self, now: Instant, (link, it): (LinkId, &Witness), ids_max: usize) -> Vec<SavedGap> {
        let Some(account) = self.tracker.account(link) else { return Vec::new() };
        let Credit { is_awaited, least, is_in_flight } = self.credit_of(now, account, it);
        let undescribed =
            |stamps| SavedGap { since: self.present, ..SavedGap::undescribed(Some(it.identity.clone()), stamps) };
        let mut gaps = Vec::from_iter(self.unnamed_by(it).map(undescribed));
        if it.was_out_of_sight {
            let anything = SavedGap { since: self.present, ..of_anything(&it.identity) };
            // Even a dialler leaves more than a wait if it has said that it holds something there.
            let has_marked = account.has_marked_beyond_span || account.is_sparse_beyond_span;
            gaps.push(if has_marked { SavedGap { end: GapEnd::Return, ..anything } } else { anything });
        }
        let Some(least) = least else { return gaps };
        if least == Weight::Any || it.is_firm {
            let (awaited_to, flooded) = (is_awaited.then(|| self.latest_stamp()), self.flooded_slices());
            let is_compared = it.cover.was_asked || it.deliveries.is_sending(now);
            let (peer, salt, latest) = (&it.identity, it.salt, self.latest_stamp());
            let departure = Departure { peer, salt, awaited_to, is_compared, flooded, latest, ids_max };
            let ends_by_arrival = |gap: &SavedGap| matches!(gap.end, GapEnd::Arrival { .. } | GapEnd::Announced { .. });
            gaps.extend(account.gaps(now, &departure).into_iter().filter(|it| !is_in_flight || ends_by_arrival(it)));
        }
        if !it.has_handed_over && !is_in_flight {
            // Only the wait for what it has not shown lapses.
            let anything = |lasts: bool| SavedGap {
                end: if lasts { GapEnd::Return } else { GapEnd::Time(self.wait_for(it)) },
                ..undescribed(self.all_stamps())
            };
            if let Some(was_sending) = self.would_not_say(now, it) {
                gaps.push(SavedGap { is_awaited: true, ..anything(was_sending) });
            } else if self.is_unprobed_supplier(now, it) {
                gaps.push(anything(!it.record.has_answered && !account.has_sampled()));
            }
        }
        let is_borne_out = it.deliveries.is_delivering(now) || self.absence.as_ref().is_some_and(|it| it.has_fetched);
        gaps.iter_mut().filter(|gap| gap.is_awaited && !gap.is_wait()).for_each(|gap| gap.is_borne_out = is_borne_out);
        gaps
    }

    fn credit_of(&self, now: Instant, account: &Account, it: &Witness) -> Credit {
        let Witness { record, deliveries, .. } = it;
        let is_decisive = !it.is_minority || self.has_lapsed() && it.is_trusted;
        let is_certain =
            self.is_open(it) || self.is_believed(it) && (it.is_ahead() || is_decisive && record.has_count_from(now));
        let owes_all = is_certain || self.has_more(now, it);
        // What is not yet overdue is mostly about to come, so it is not worth keeping against a crash.
        let is_due =
            record.is_unheard() || record.is_lacking(now) || deliveries.is_amid_backlog(now, false) || account.is_due();
        let is_mere_claim = it.is_stranger || it.is_outvoted || deliveries.has_lied;
        let weight = if is_mere_claim { self.least_weight(now, it) } else { Some(Weight::Any) };
        let least = if owes_all { Some(Weight::Any) } else { weight.filter(|_| is_due || self.ledger.is_last) };
        let is_awaited = is_certain || it.is_lost && it.is_trusted && least == Some(Weight::Any);
        Credit { is_awaited, least, is_in_flight: !owes_all && !is_due }
    }

    /// The stamps of the names that a peer has given beyond its quota. A node that is stopping is sent more until its last moment.
    fn unnamed_by(&self, it: &Witness) -> Option<SliceRange> {
        let until = self.unadmitted_from.map_or(Slice(0), |_| self.latest_stamp());
        it.unnamed.map(|(so_far, _)| SliceRange { end: so_far.end.max(until), ..so_far })
    }

    /// If a peer has not said what it holds, whether it was sending a backlog. Otherwise it may only be restarting, and is later
    /// one that was never heard from.
    fn would_not_say(&self, now: Instant, it: &Witness) -> Option<bool> {
        let Witness { record, deliveries, .. } = it;
        let is_so = self.is_open(it) && record.would_not_say
            || it.is_ahead() && (record.is_mute || record.is_stalled) && !it.is_stranger;
        is_so.then(|| {
            self.is_believed(it) && deliveries.is_delivering(now)
                || it.is_trusted && record.is_stalled && deliveries.is_sending(now)
        })
    }

    /// Such a peer has begun on a backlog and has never described its pool, or is not probed again. So the rest may lie anywhere.
    fn is_unprobed_supplier(&self, now: Instant, it: &Witness) -> bool {
        let has_shown_more = it.record.has_count_from(now) || it.has_unfinished_lane;
        let is_undescribed = !it.record.has_answered && it.deliveries.is_amid_backlog(now, has_shown_more);
        is_undescribed || !it.is_trusted && self.is_fit && it.deliveries.has_supplied_much(now)
    }

    /// Until which present the node waits for a peer that has left and has shown nothing.
    fn wait_for(&self, it: &Witness) -> Slice {
        let is_orderly = it.is_leaving && it.record.slow_since().is_none() && !it.record.is_mute;
        Slice(self.present.0 + if is_orderly { OVERDUE } else { TIMEOUT }.as_millis() as u64 / Slice::MS)
    }

    pub(super) fn keep_gaps(&mut self, now: Instant, link: LinkId, witness: &Witness) {
        let gaps = self.gaps_of(now, (link, witness), usize::MAX);
        if gaps.iter().any(|it| it.is_borne_out) {
            self.behind.bereft_at = now;
        }
        self.tracker.link_down(now, link, gaps);
        self.review_holders(now, Slice(0));
    }

    // What ends them.

    pub(super) fn review_gaps(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>) {
        let alive = SliceRange { start: holdings.span().start, end: self.present };
        // By a wrong clock, a peer is covered in another part of history. Stamps beyond its span are not even asked about.
        if self.refuted_lag.is_some() {
            let is_blind = self.latest_stamp() > holdings.span().end;
            self.witnesses.values_mut().for_each(|it| it.was_out_of_sight |= is_blind);
        } else {
            self.end_gaps_of_returned(now);
            self.unpaid.look(now, &self.tracker.gaps, alive);
            let latest = Slice(self.present.0 + TIMEOUT.as_millis() as u64 / Slice::MS);
            self.tracker.gaps.limit_waits(latest, self.hearsay.is_vouched && now - self.returned.0 >= TIMEOUT);
        }
        self.review_holders(now, if self.refuted_lag.is_none() { alive.start } else { Slice(0) });
        self.tracker.tick(now, holdings, alive, self.refuted_lag.is_none());
    }

    fn end_gaps_of_returned(&mut self, now: Instant) {
        let is_stale = now - self.tracker.gaps.added_at >= TIMEOUT;
        let times = Vec::from_iter(self.witnesses.values().map(|it| self.ends_gaps_from(it)));
        for (it, from) in self.witnesses.values_mut().zip(times) {
            it.was_out_of_sight &= !it.cover.is_as_of(self.returned.0);
            if it.cover.is_as_of(from) && self.tracker.gaps.hull().is_some() {
                self.tracker.gaps.covered(&it.identity, from, &it.word.readable_of(&[SliceRange::ALL]));
                if is_stale {
                    self.tracker.gaps.stop_awaiting(&it.identity);
                }
            }
        }
    }

    /// A peer that is back has been covered in these ranges, which are in order. Its gaps there need not wait for the present, which keeps differing.
    pub(super) fn narrow_gaps(&mut self, link: LinkId, asked_at: Instant, ranges: &[SliceRange]) {
        let counts =
            |it: &&Witness| it.is_back && !it.was_out_of_sight && asked_at > self.returned.0.max(it.word.readable_from);
        if let Some(it) = self.witnesses.get(&link).filter(counts).filter(|_| self.refuted_lag.is_none()) {
            let ranges = intersection(ranges, &[self.all_stamps()]);
            self.tracker.gaps.covered(&it.identity, asked_at, &it.word.readable_of(&ranges));
        }
    }

    /// The time as of which a peer has to be covered for that. It may be back before its last link has ended.
    pub(super) fn ends_gaps_from(&self, witness: &Witness) -> Instant {
        self.tracker.gaps.added_at.max(self.returned.0).max(witness.word.readable_from)
    }

    /// Finds the peers that are back. A key alone does not show that, until the peer has had its turn to prove a namesake.
    /// Nor is a peer asked in the right part of history while either clock is wrong.
    pub(super) fn find_returned(&mut self) {
        self.witnesses.values_mut().for_each(|it| it.is_back = false);
        self.tracker.gaps.find_returned(|peer| {
            let is_surely_it = |it: &Witness| {
                it.record.has_answered || it.identity.key != peer.key || it.identity.run_name == peer.run_name
            };
            let mut linked = self.witnesses.values_mut().filter(|it| self.refuted_lag.is_none() && !it.is_outvoted);
            linked.find(|it| it.identity.is(peer) && is_surely_it(it)).map(|it| it.is_back = true).is_some()
        });
    }

    // What the operator sees.

    /// Oldest first.
    pub fn gaps(&self) -> Vec<Gap> {
        self.tracker.gaps.iter().flat_map(|gap| report(gap, self.present)).collect()
    }

    /// Gives up each gap of which any range is meant, and returns all the ranges of those.
    pub fn forget_gaps(&mut self, now: Instant, is_meant: impl Fn(&Gap) -> bool) -> Vec<Gap> {
        let present = self.present;
        let is_meant = |gap: &SavedGap| report(gap, present).any(|it| is_meant(&it));
        let meant = self.tracker.gaps.iter().filter(|gap| is_meant(gap));
        let forgotten = meant.flat_map(|gap| report(gap, present)).collect();
        self.tracker.gaps.remove(is_meant);
        self.ledger.forget(now, is_meant);
        self.plan(now);
        self.record_gaps(now);
        forgotten
    }

    // Visits.

    /// The listeners whose return would end a gap. While a backlog is coming, other peers may still bring what those had shown.
    pub fn worth_a_visit(&self, now: Instant) -> Vec<&Address> {
        let is_time = self.is_fit && !self.is_behind()
            || now - self.behind.progressed_at.unwrap_or_default().max(self.returned.0) >= FLOOD_TIME;
        let lasting = self.tracker.gaps.iter().filter(|it| is_time && !it.is_wait());
        lasting.filter_map(|it| it.peer.as_ref()?.dialled.as_ref()).collect()
    }

    /// A dialler is told so, and also if it has left names.
    pub fn has_left_gap(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|Witness { identity, is_outbound, .. }| {
            self.tracker.gaps.of(identity).next().is_some() || !is_outbound && self.namers.include(identity)
        })
    }

    /// Whether a peer has left no gap, and would not if it went now.
    pub fn is_settled(&self, now: Instant, link: LinkId) -> bool {
        let is_settled = |it: &Witness| {
            !it.cover.is_wanted()
                && self.tracker.account(link).and_then(Account::stamps).is_none()
                && self.gaps_of(now, (link, it), 0).is_empty()
                && !self.callbacks.is_under_way(now, it)
        };
        self.witnesses.get(&link).is_some_and(is_settled) && !self.has_left_gap(link)
    }
}

/// One for each of its ranges.
fn report(gap: &SavedGap, present: Slice) -> impl Iterator<Item = Gap> {
    gap.stamps.iter().map(move |range| Gap {
        peer: gap.peer.as_ref().filter(|it| it.way.is_none()).map(|it| it.key),
        dialled: gap.peer.as_ref().and_then(|it| it.dialled.clone()),
        created_ms: range.start.start_ms()..range.end.start_ms(),
        age: Duration::from_millis(present.start_ms().saturating_sub(gap.since.start_ms())),
        cause: gap.cause,
    })
}
