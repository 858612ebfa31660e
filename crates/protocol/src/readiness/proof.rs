//! What each tick decides: whether the proof has been regained, and whether it has lapsed.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::absence::{Absence, TIMEOUT};
use super::prover::Prover;
use super::record::View;
use super::witness::Witness;
use super::{Lapse, Readiness};
use crate::holdings::{Holdings, Latecomers};
use crate::types::range::FLOOD_TIME;
use crate::{Instant, LinkId, Pool, SliceRange};

/// A node that takes longer to make up for a pause has been absent.
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// Nodes that catch up together were all unfed, and that number falls by only one with each link and tick. One that
/// lasts longer may have a cause, or be a lie, and must not keep the node out of service.
const FADING_MAX: Duration = Duration::from_secs(2);

/// What the rest of the repair sees.
pub(crate) struct Signs<F> {
    /// Where the flood's slices end.
    pub present: Slice,
    pub is_dialling: bool,
    /// The outbound peers have shown a large backlog.
    pub is_far_behind: bool,
    /// The peer, of any kind, that is delivering a large backlog.
    pub supplier: Option<LinkId>,
    /// Whether a peer had claimed something from before the node's return by some time, which has yet to come.
    pub has_claims: F,
}

impl Readiness {
    pub fn tick(
        &mut self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        signs: &Signs<impl Fn(LinkId, Instant) -> bool>,
    ) {
        (self.present, self.is_full) = (signs.present, holdings.is_full());
        self.share_out_gains();
        let view = View { present: self.present, is_behind: self.has_lapsed() || signs.is_far_behind };
        self.witnesses.values_mut().for_each(|witness| witness.tick(now, holdings, view));
        self.note_blindness(holdings.span().end);
        self.horizon = self.horizon.min(holdings.span().end);
        self.bind(now, holdings, signs.supplier);
        self.find_bypasses(now);
        self.uncrossed.tick(now);

        self.review_unfed(now);
        let is_vouched = self.is_vouched();
        let is_filled = !self.witnesses.is_empty() && self.sync_peers().all(|(_, witness)| witness.is_covered());
        let covered = self.witnesses.values().filter(|witness| witness.is_covered());
        // By a wrong clock, a debtor is covered in another part of history.
        if self.refuted_lag.is_none() {
            let alive = SliceRange { start: holdings.span().start, end: self.present };
            self.unpaid.look(now, self.debts.believed(is_vouched), alive);
            let turn = &mut self.prover.turn(now, is_filled || is_vouched);
            self.debts.settle((holdings, turn), covered, is_vouched);
            if self.debts.has_any() && self.are_debts_stale(now) {
                self.witnesses
                    .values()
                    .filter(|it| it.is_covered())
                    .for_each(|it| self.debts.stop_waiting(&it.identity));
            }
            if is_vouched && now - self.returned_at >= TIMEOUT {
                self.debts.forget_strangers();
            }
        }
        self.debts.forget_lapsed(self.present);
        self.wait_for_dials(now, signs.is_dialling, is_vouched);

        self.tick_caveats(now, holdings.span().start);
        self.try_to_end_pause(now);
        self.try_to_end_absence(now, holdings, signs);
        self.caveats.unread = holdings.pool.in_doubt();
        self.caveats.unadmitted_from = holdings.latecomers.as_ref().and_then(Latecomers::first_slice);
        self.review_own_caveat();
        if let Some(lapse) = self.find_lapse(now, holdings, signs) {
            self.lapse(now, self.present, lapse);
        }
        if self.is_whole() && !self.debts.has_any_met() && self.witnesses.values().all(|it| it.unproven.is_none()) {
            self.prover = Prover::default();
        }
        self.was_full |= self.has_lagged && holdings.is_full();
        let may_stop_waiting = !signs.is_far_behind && (is_vouched || !self.debts.is_any_borne_out());
        let awaits_newcomer = || now - self.returned_at < TIMEOUT && self.trusted().any(|it| it.is_newcomer);
        self.fading_until = self.fading_until.filter(|&until| self.unfed > 0 && now < until || awaits_newcomer());
        self.is_fit = self.paused_at.is_none()
            && self.fading_until.is_none()
            && self.absence.as_ref().is_none_or(|it| it.has_timed_out() && may_stop_waiting);
        self.review_if_behind(now);
        self.review_differences(now, holdings);
        self.record_debts(now);
    }

    /// Finds what each linked peer leaves unproven.
    fn review_differences(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>) {
        let (has_outbound, has_one_source) = (self.has_outbound, self.trusted().count() == 1);
        let (is_catching_up, turn) =
            (self.absence.is_some() && !self.is_fit, &mut self.prover.turn(now, !self.debts.has_any_met()));
        for witness in self.witnesses.values_mut() {
            let is_trusted = witness.is_trusted(has_outbound);
            if is_catching_up || has_one_source && is_trusted {
                witness.differences.make_firm(now);
            }
            if self.is_fit
                && is_trusted
                && (witness.is_silent || witness.record.is_mute() || witness.delay.spell.is_some())
            {
                witness.differences.prove(|it| it.is_met(holdings, &mut turn.budget) || it.is_outgrown(holdings, turn));
            }
        }
        let found = Vec::from_iter(
            self.witnesses.values().map(|it| (self.unproven_by(now, it, false), self.unproven_by(now, it, true))),
        );
        self.witnesses.values_mut().zip(found).for_each(|(it, found)| (it.unproven, it.unproven_for_peers) = found);
    }

    /// Stamps from `span_end` on are neither taken nor asked about. By a clock that is far behind, those of the present are such.
    fn note_blindness(&mut self, span_end: Slice) {
        for witness in self.witnesses.values_mut() {
            witness.was_out_of_sight = match self.refuted_lag {
                Some(_) => witness.was_out_of_sight || self.end > span_end,
                None => witness.was_out_of_sight && !witness.is_covered(),
            };
        }
    }

    fn wait_for_dials(&mut self, now: Instant, is_dialling: bool, is_vouched: bool) {
        self.witnesses.values_mut().for_each(|witness| witness.is_expected |= self.missed.is_back(witness));
        if !self.has_lapsed() {
            self.missed.forget_old(now);
        }
        let awaits = |it: &Absence| is_dialling && it.waits_for_dials(now) || self.missed.awaited(now, !is_vouched) > 0;
        self.awaits_dials = self.absence.as_ref().is_some_and(awaits);
    }

    fn try_to_end_pause(&mut self, now: Instant) {
        let Some(paused_at) = self.paused_at else { return };
        let (covered, linked) = self.count_trusted(Witness::is_covered_since_pause);
        let all = linked + self.missed.awaited(now, !self.has_outbound);
        if covered == all || 2 * covered > all && now - paused_at >= FLOOD_TIME {
            (self.paused_at, self.has_lagged, self.was_full) = (None, false, false);
            self.keep_stragglers(now);
        }
    }

    pub(super) fn end_pause(&mut self) {
        (self.paused_at, self.has_lagged, self.was_full) = (None, false, false);
        self.witnesses.values_mut().for_each(Witness::forget_pause);
    }

    fn try_to_end_absence(
        &mut self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        signs: &Signs<impl Fn(LinkId, Instant) -> bool>,
    ) {
        // By a clock that is far behind there is nothing to compare, so all peers pass for covered at once.
        if self.absence.is_none() || self.refuted_lag.is_some() {
            return;
        }
        let is_proven = !signs.is_far_behind && self.has_no_doubt(now);
        let is_covered = is_proven && self.debts.is_empty(now) && self.sync_peers().all(|(_, it)| it.is_covered());
        let sync_peers = Vec::from_iter(self.sync_peers().map(|(link, _)| link));
        let has_claims = |made_by| sync_peers.iter().any(|&link| (signs.has_claims)(link, made_by));
        self.absence.iter_mut().for_each(|absence| absence.tick(now, is_covered, has_claims));
        let Some(absence) = &self.absence else { return };
        let is_fresh = |witness: &Witness| !absence.was_away || absence.is_fresh(now, witness.last_look);
        let is_final = |(link, it): (LinkId, &Witness)| {
            absence.is_final(it.last_look)
                && !(signs.has_claims)(link, it.last_look.ended_at)
                && !it.record.is_overdue(now)
        };
        let has_looked =
            is_covered && (self.sync_peers().all(|(_, it)| is_fresh(it)) || self.sync_peers().all(is_final));
        // By a clock that is far behind, even the present has expired.
        let has_expired = (self.end..=self.present).contains(&holdings.span().start);
        if has_looked || is_proven && absence.has_timed_out() || has_expired {
            self.fading_until = (!absence.has_timed_out()).then_some(now + FADING_MAX);
            self.history = holdings.count(SliceRange { start: Slice(0), end: self.absent_until });
            (self.absence, self.fetched_at) = Default::default();
            self.debts.end_absence(self.end);
            self.witnesses.values_mut().filter(|_| !self.is_fit).for_each(|it| it.differences.make_firm(now));
            self.witnesses.values_mut().for_each(Witness::forget_cover);
            let debtors = self.witnesses.values_mut().filter(|witness| self.debts.is_debtor(witness));
            debtors.for_each(|witness| witness.reopen(now, self.end));
        }
    }

    fn find_lapse<F>(&self, now: Instant, holdings: &Holdings<impl Pool>, signs: &Signs<F>) -> Option<Lapse> {
        let is_overdue = self.paused_at.is_some_and(|paused_at| now - paused_at > PAUSE_MAX);
        if self.witnesses.is_empty() || !self.has_lease(now) || is_overdue {
            return Some(Lapse::Absence);
        }
        // A stranger can fill a node with valid transactions, so its word alone must not end the node's service.
        let outbound = || self.witnesses.values().filter(|witness| witness.is_outbound());
        let is_confirmed = outbound().any(|it| it.is_binding) || outbound().all(|it| it.doubt > 0);
        if self.absence.is_none() && (signs.is_far_behind || self.is_being_filled && is_confirmed) {
            return Some(Lapse::Behind);
        }
        let (ahead, all) = self.count_trusted(|it| it.record.is_overdue(now) && !it.is_stranger);
        let is_poured_into = self.absence.is_none() && self.trusted().any(|witness| witness.lag.is_pouring(now));
        (holdings.is_full() || is_poured_into || !self.has_lapsed() && 2 * ahead > all).then_some(Lapse::Lag)
    }
}
