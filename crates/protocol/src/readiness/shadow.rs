//! Runs the [gap tracker](crate::absence) beside the [debts](super::debts), on the same events.
//!
//! It exists only in a node that offers [`Features::HOLDING`]. No answer goes by its gaps. They only make the node visit and cover
//! the peers that left them, as debts do, since otherwise they could not be seen to end.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::{Entry, Slice};

use super::deliveries::is_old;
use super::differences::Weight;
use super::identity::Identity;
use super::witness::Witness;
use super::{Readiness, Shown};
use crate::absence::{Admitted, Departure, GapTracker, OpenGap, Origin};
use crate::context::Context;
use crate::holdings::Holdings;
use crate::links::Peer;
use crate::types::range::{FLOOD_TIME, LEAD_TIME};
use crate::wire::{Claim, Features, HalfId, Holding, Method, Parts, Query};
use crate::{Address, Gap, GapCause, Instant, LinkId, Message, Pool, SliceRange};

/// A stamp so many slices behind the flood's last may be compared before a sample of its second is taken.
const LATE_FROM: u64 = 2 * LEAD_TIME.as_millis() as u64 / Slice::MS;

pub(super) type Shadow = Option<GapTracker<Identity>>;

/// What the gap tracker keeps for the next run.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SavedGaps {
    claim: Claim,
    gaps: Arc<[OpenGap<Identity>]>,
}

/// What departed peers have left, by the mechanism that answers and by the one that runs beside it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Verdicts {
    /// The stamps of the debts.
    pub debts_ms: Vec<Range<u64>>,
    /// Whether a catch-up would wait for one of those.
    pub awaits_debt: bool,
    /// What would be refused in their place.
    pub gaps: Vec<Gap>,
    /// Whether a catch-up would wait for one of these.
    pub awaits_gap: bool,
}

impl<P: Pool> Admitted for Holdings<P> {
    fn includes(&mut self, id: HalfId) -> bool {
        self.pool.count(id.slice) > 0 && self.pool.find(id).is_ok_and(|it| !it.is_empty())
    }

    fn count_in(&mut self, range: SliceRange) -> u64 {
        self.require_settled(range).map_or(0, |()| self.count(range))
    }
}

impl Readiness {
    pub fn start_shadow(&mut self, now: Instant, saved: &SavedGaps, pool: &mut impl Pool) {
        let mut log_end = std::collections::VecDeque::new();
        _ = pool.visit_log(0, |entry| {
            log_end.drain(..log_end.len().saturating_sub(GapTracker::<Identity>::LOG_END - 1));
            log_end.push_back(entry.id);
            true
        });
        self.shadow = Some(GapTracker::new(now, &saved.claim, &saved.gaps, log_end.make_contiguous()));
    }

    // Events of the rest of the node.

    /// The pool has admitted something, from a client or else on a link, and then whether it was pulled.
    pub fn entered(&mut self, now: Instant, entry: &Entry, source: Option<(LinkId, bool)>) {
        let Some(tracker) = &mut self.shadow else { return };
        let slice = entry.id.slice();
        let origin = match source {
            None => Origin::Own,
            Some((link, true)) => Origin::Pulled(link),
            Some((link, false)) => Origin::Flooded(link),
        };
        tracker.admitted(now, entry, origin, slice >= self.present || slice.0 + LATE_FROM < self.present.0);
    }

    /// The pool has lost something in a slice, or has got something back there.
    pub fn damaged(&mut self, now: Instant, slice: Slice) {
        self.shadow.iter_mut().for_each(|it| it.damaged(now, slice));
    }

    /// A peer has sent its receipts for these first hops.
    pub fn receipted<'a>(&mut self, link: LinkId, entries: impl Iterator<Item = &'a Entry>) {
        let (Some(tracker), Some(it)) = (&mut self.shadow, self.witnesses.get(&link)) else { return };
        entries.for_each(|entry| tracker.receipted(it.identity.key, entry));
    }

    /// A peer has been found to hold all that the node did in these ranges at that time.
    pub fn confirmed(&mut self, link: LinkId, as_of: Instant, ranges: &[SliceRange]) {
        let (Some(tracker), Some(it)) = (&mut self.shadow, self.witnesses.get(&link)) else { return };
        tracker.confirmed(it.identity.key, as_of, ranges);
    }

    /// The node is about to answer the zones of a probe so.
    pub fn echoing(&mut self, context: &mut Context, link: LinkId, queries: &[Query], answers: &[Parts]) {
        let Some(tracker) = &mut self.shadow else { return };
        let ranges = |is_meant: fn(&Query, &Parts) -> bool| {
            let meant = queries.iter().zip(answers).filter(|(query, answer)| is_meant(query, answer));
            let mut ranges = Vec::from_iter(meant.map(|(query, _)| query.range));
            super::unproven::join(&mut ranges);
            ranges
        };
        let same = ranges(|query, it| *it == Parts::Same && query.method != Method::Count);
        let differing = ranges(|_, it| !matches!(it, Parts::Same | Parts::Refused));
        let samples = tracker.take_samples(context.now, link, (&same, &differing));
        samples.into_iter().for_each(|it| context.send(link, Message::Holding(Box::new(it))));
        self.confirmed(link, context.now, &same);
        self.shadow.iter_mut().for_each(|it| it.covered(link, context.now, &same));
    }

    pub fn receive_holding(&mut self, now: Instant, holdings: &Holdings<impl Pool>, link: LinkId, it: Holding) {
        let (Some(tracker), Some(witness)) = (&mut self.shadow, self.witnesses.get(&link)) else { return };
        tracker.receive(now, holdings.span(), (link, witness.identity.key), it);
    }

    /// Gives a peer the node's claim if that has changed, and its receipts.
    pub(super) fn tell_holding(&mut self, context: &mut Context, link: LinkId) {
        let Some(tracker) = &mut self.shadow else { return };
        for news in tracker.take_news(context.now, link) {
            context.send(link, Message::Holding(Box::new(news)));
        }
    }

    // Events of readiness.

    pub(super) fn shadow_link_up(&mut self, now: Instant, link: LinkId, peer: Option<&Peer>) {
        let has_feature = peer.is_some_and(|it| it.features.has(Features::HOLDING));
        let flooded_from = self.flooded_slices().start;
        self.shadow.iter_mut().for_each(|it| it.link_up(now, link, has_feature, flooded_from));
    }

    pub(super) fn shadow_shown(
        &mut self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        (link, live): (LinkId, SliceRange),
        shown: &Shown,
    ) {
        let is_owed_all = self.shadow.is_some() && self.witnesses.get(&link).is_some_and(|it| self.is_awaited(it));
        let Some(tracker) = &mut self.shadow else { return };
        if shown.is_echo {
            let slices = shown.slices.iter().map(|it| SliceRange::of_slice(it.0));
            let mut differing = Vec::from_iter(shown.ranges.iter().map(|it| it.0.range).chain(slices));
            super::unproven::join(&mut differing);
            tracker.heard_echo(link, differing);
        }
        for &(Query { range, .. }, theirs) in shown.ranges.iter().filter(|(_, theirs)| theirs.count > 0) {
            let is_surplus = theirs.count > holdings.count(range) && range.within(live) != range;
            tracker.differs(now, link, range, is_surplus.then_some(theirs.count));
        }
        let span = holdings.span();
        for &(slice, theirs) in shown.slices.iter().filter(|it| span.contains(it.0) && it.1.whole.count > 0) {
            let ours = holdings.pool.count(slice);
            let is_sure = theirs.whole.count > ours || shown.sure.binary_search(&slice).is_ok();
            // What the flood is still bringing may not even be on the peer's disk.
            if !live.contains(slice) || is_owed_all && theirs.whole.count > ours {
                let count = is_sure.then_some(theirs.whole.count.max(ours + 1));
                tracker.differs(now, link, SliceRange::of_slice(slice), count);
            }
        }
    }

    pub(super) fn shadow_pulled(&mut self, link: LinkId, slice: Slice, count: usize) {
        self.shadow.iter_mut().filter(|_| is_old(slice, self.present)).for_each(|it| it.delivered_old(link, count));
    }

    /// As [`covered`](Self::covered).
    pub(super) fn shadow_covered(&mut self, link: LinkId, times: (Instant, Instant), ranges: &[SliceRange]) {
        let ((asked_at, answered_at), Some(tracker)) = (times, &mut self.shadow) else { return };
        tracker.covered(link, answered_at, ranges);
        // By a wrong clock at either end, a peer is compared in another part of history.
        if self.refuted_lag.is_some() {
            return;
        }
        if let Some(way) = self.uncrossed.way_of(link) {
            tracker.covered_again(|peer| peer.way == Some(way), asked_at, ranges);
        } else if let Some(it) = self.witnesses.get(&link).filter(|it| !it.is_outvoted && it.can_read_since(asked_at)) {
            tracker.covered_again(|peer| it.identity.is(peer), asked_at, ranges);
        }
    }

    pub(super) fn tick_shadow(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>) {
        if self.shadow.is_none() {
            return;
        }
        let covers = self.witnesses.iter().filter_map(|(&link, it)| Some((link, it.cover.as_of()?)));
        for (link, as_of) in Vec::from_iter(covers) {
            self.shadow_covered(link, (as_of, as_of), &[SliceRange::ALL]);
        }
        let alive = SliceRange { start: holdings.span().start, end: self.present };
        self.shadow.iter_mut().for_each(|it| it.tick(now, holdings, alive));
    }

    pub(super) fn shadow_link_down(&mut self, now: Instant, link: LinkId, witness: Option<&Witness>) {
        if self.shadow.is_some() {
            let gaps = witness.map_or_else(|| self.gaps_of_circuit(now, link), |it| self.gaps_of(now, link, it));
            self.shadow.iter_mut().for_each(|it| it.link_down(now, link, gaps.clone()));
        }
    }

    fn flooded_slices(&self) -> SliceRange {
        let width = (FLOOD_TIME + LEAD_TIME).as_millis() as u64 / Slice::MS;
        SliceRange { start: Slice(self.present.0.saturating_sub(width)), end: self.present }
    }

    /// What a peer would leave if it went now.
    fn gaps_of(&self, now: Instant, link: LinkId, it: &Witness) -> Vec<OpenGap<Identity>> {
        let (Some(tracker), credit) = (&self.shadow, self.credit_of(now, it)) else { return Vec::new() };
        let is_believed = credit.least == Some(Weight::Any) || credit.least.is_some() && !it.is_stranger;
        let awaited_to = credit.is_awaited.then(|| self.latest_stamp());
        let departure =
            Departure { peer: it.identity.clone(), is_believed, awaited_to, flooded: self.flooded_slices() };
        let mut gaps = tracker.would_leave(now, link, &departure);
        let undescribed = |stamps, until| OpenGap::undescribed((now, self.present), it.identity.clone(), stamps, until);
        // By the node's clock of that time, the peer's stamps lay beyond the latest.
        gaps.extend(it.was_out_of_sight.then(|| undescribed(SliceRange::ALL, None)));
        gaps.extend(self.unnamed_by(it).map(|stamps| undescribed(stamps, None)));
        if credit.least.is_none() || it.has_handed_over {
            return gaps;
        }
        let until = |is_lasting: bool| (!is_lasting).then(|| self.wait_for(it));
        if let Some(was_sending) = self.would_not_say(now, it) {
            gaps.push(undescribed(self.all_stamps(), until(was_sending)).awaited());
        } else if self.is_unprobed_supplier(now, it) {
            gaps.push(undescribed(self.all_stamps(), until(!it.record.has_answered && !tracker.has_sampled(link))));
        }
        // Without a claim, the submissions that it has announced are all that is known of those that it holds alone.
        let burst = it.record.submissions.filter(|_| is_believed && !tracker.has_claimed(link));
        gaps.extend(burst.map(|it| undescribed(SliceRange { end: it.end.max(self.present), ..it }, None)));
        gaps
    }

    /// Its far end makes no claim. But it is compared only for a backlog, so a hash that differs once that has crossed is no gap.
    fn gaps_of_circuit(&self, now: Instant, link: LinkId) -> Vec<OpenGap<Identity>> {
        let (Some(tracker), Some(way)) = (&self.shadow, self.uncrossed.way_of(link)) else { return Vec::new() };
        let (peer, is_believed) = (Identity::of_way(way), self.uncrossed.is_borne_out(link));
        let departure = Departure { peer, is_believed, awaited_to: None, flooded: self.flooded_slices() };
        Vec::from_iter(
            tracker.would_leave(now, link, &departure).into_iter().filter(|it| it.cause() != GapCause::NoClaim),
        )
    }

    // What follows from the gaps.

    fn gaps(&self) -> impl Iterator<Item = &OpenGap<Identity>> {
        self.shadow.iter().flat_map(GapTracker::gaps)
    }

    /// The time as of which a peer has to be covered, if it has left a gap.
    pub(super) fn cover_for_gaps(&self, it: &Witness) -> Option<Instant> {
        let added_at = self.shadow.as_ref().filter(|_| self.has_left_gap(it))?.gap_added_at();
        Some(added_at.max(it.word.readable_from))
    }

    pub(super) fn has_left_gap(&self, it: &Witness) -> bool {
        self.gaps().filter_map(OpenGap::peer).any(|peer| it.identity.is(peer))
    }

    /// The addresses of the listeners whose return would end a gap.
    pub(super) fn gaps_to_visit(&self) -> impl Iterator<Item = &Address> {
        self.gaps().filter(|it| !it.is_wait()).filter_map(|it| it.peer()?.dialled.as_ref())
    }

    /// A crash ends every link at once, so these include what each linked peer would leave.
    pub fn saved_gaps(&self, now: Instant) -> SavedGaps {
        let Some(tracker) = &self.shadow else { return SavedGaps::default() };
        let of_links = self.witnesses.iter().flat_map(|(&link, it)| self.gaps_of(now, link, it));
        let of_circuits = self.uncrossed.links().flat_map(|link| self.gaps_of_circuit(now, link));
        SavedGaps {
            claim: tracker.claim().clone(),
            gaps: self.gaps().cloned().chain(of_links).chain(of_circuits).collect(),
        }
    }

    pub fn verdicts(&self) -> Verdicts {
        let in_ms = |range: SliceRange| range.start.start_ms()..range.end.start_ms();
        let report = |gap: &OpenGap<Identity>, range| Gap {
            peer: gap.peer().filter(|it| it.way.is_none()).map(|it| it.key),
            dialled: gap.peer().and_then(|it| it.dialled.clone()),
            created_ms: in_ms(range),
            age: Duration::from_millis(self.present.start_ms().saturating_sub(gap.since().start_ms())),
            cause: gap.cause(),
        };
        Verdicts {
            debts_ms: self.debts.iter().flat_map(|it| it.ranges()).map(in_ms).collect(),
            awaits_debt: self.debts.certain().next().is_some(),
            gaps: self.gaps().flat_map(|gap| gap.ranges().map(move |range| report(gap, range))).collect(),
            awaits_gap: self.gaps().any(OpenGap::is_awaited),
        }
    }
}
