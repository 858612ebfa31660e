//! What a peer leaves [unproven](super::unproven) while it is linked, and what it would leave as a [debt](super::debts).

use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::absence::TIMEOUT;
use super::differences::Weight;
use super::record::OVERDUE;
use super::unproven::{Unproven, hull};
use super::witness::Witness;
use super::{Debt, Readiness};
use crate::{Address, Instant, LinkId, SliceRange};

/// How often the debts are listed for the next run while there are any.
const RECORD_INTERVAL: Duration = Duration::from_millis(500);
/// A debt keeps so many counts. They only say when the node is whole again, and the fingerprints say what it may deny.
const COUNTS_MAX: usize = 64;

impl Readiness {
    /// What would be owed if all peers left now.
    pub(super) fn debts(&self, now: Instant) -> Vec<Debt> {
        let mut debts = self.debts.clone();
        debts.restore(&self.recalled);
        self.witnesses.values().flat_map(|witness| self.debts_of(now, witness)).for_each(|debt| debts.add(debt));
        debts.iter_mut().for_each(|debt| debt.snapshot = None);
        debts.into_list().into_iter().chain(self.outvoted.debts(self.present.0.saturating_mul(Slice::MS))).collect()
    }

    /// What the next run is to have.
    pub fn saved_debts(&self) -> Arc<[Debt]> {
        self.saved_debts.clone()
    }

    /// Whether those have gained a debtor since the last call.
    pub fn take_new_debt(&mut self) -> bool {
        std::mem::take(&mut self.has_new_debt)
    }

    /// Brings them up to date, unless it has just done so.
    pub(super) fn record_debts(&mut self, now: Instant) {
        if now >= self.debts_due_at {
            let debts = self.debts(now);
            self.debts_due_at = if debts.is_empty() { now } else { now + RECORD_INTERVAL };
            self.saved_debts = debts.into();
        }
    }

    /// It does so at once for a peer of which it keeps nothing yet. So no crash loses a debt but one that comes before the disk
    /// has had its time.
    pub(super) fn record_new_debt(&mut self, now: Instant, link: LinkId) {
        if self.witnesses.get(&link).is_some_and(|it| !it.is_recorded && self.debts_of(now, it).next().is_some()) {
            self.witnesses.entry(link).and_modify(|witness| witness.is_recorded = true);
            (self.debts_due_at, self.has_new_debt) = (now, true);
            self.record_debts(now);
        }
    }

    /// The debtors that are worth a visit. While a backlog is coming, other peers may still settle their debts.
    pub fn debtors_to_visit(&self, now: Instant) -> Vec<&Address> {
        let is_time = self.absence.as_ref().is_none_or(|it| it.has_timed_out() || !it.has_backlog(now));
        self.debts.addresses().filter(|_| is_time).collect()
    }

    /// Where the living stamps began when a debt last expired [unpaid](super::unpaid).
    pub fn unpaid_before(&self) -> Slice {
        self.unpaid.expired_before
    }

    /// Whether a peer may be one that has left a debt.
    pub fn is_debtor(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|it| self.debts.is_debtor(it))
    }

    /// Whether a peer owes nothing, and would not if it left now.
    pub fn is_settled(&self, now: Instant, link: LinkId) -> bool {
        let is_settled = |it: &Witness| {
            it.is_covered()
                && !self.debts.is_debtor(it)
                && self.debts_of(now, it).next().is_none()
                && it.differences.stamps(Weight::Any).is_none()
        };
        self.witnesses.get(&link).is_some_and(is_settled)
    }

    /// A peer that is stopping has seen that the node holds all that it does. That covers it.
    pub fn handed_over(&mut self, now: Instant, link: LinkId) {
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        witness.close(now, now, vec![SliceRange::ALL]);
        witness.has_handed_over = true;
    }

    /// The stamps that a linked peer leaves unproven. If that `is_for_peers`, only what has lasted counts: among late
    /// stamps, the rest is mostly a false alarm, and each word of one would go to all peers.
    pub(super) fn unproven_by(&self, now: Instant, it: &Witness, is_for_peers: bool) -> Option<SliceRange> {
        let is_heeded = it.is_heeded && (!is_for_peers || it.lag.has_long_been_lacking(now));
        let has_more = (it.was_turned_away() || it.is_flooding || is_heeded || it.is_newcomer) && self.is_believed(it);
        let spell = it.delay.spell.filter(|it| !is_for_peers || it.until - it.since >= OVERDUE);
        let is_unheard = !is_for_peers && (it.is_silent || it.record.is_mute());
        let is_hiding = !is_for_peers && it.hiding_until.is_some();
        if !has_more && spell.is_none() && !is_unheard && !is_hiding {
            return None;
        }
        let spell = spell.filter(|_| self.heeds_spell(now, it));
        let least = match self.least_weight(now, it) {
            _ if has_more => Weight::Any,
            weight if spell.is_some() || is_unheard => weight?,
            weight => weight?.max(Weight::Firm),
        };
        let stamps = SliceRange { start: Slice(0), end: self.latest_stamp() };
        let is_everywhere =
            spell.is_some_and(|it| it.is_everywhere) || has_more && it.is_flooding && it.record.is_mute();
        let all = [
            it.differences.stamps(least),
            spell.and(it.delay.submissions),
            is_everywhere.then_some(stamps),
            is_hiding.then_some(SliceRange { end: self.present, ..stamps }),
        ];
        hull(all.into_iter().flatten().map(|range| range.within(stamps)))
    }

    /// What a peer would owe if it left now: for good, and for as long as a heal may take.
    pub(super) fn debts_of(&self, now: Instant, it: &Witness) -> impl Iterator<Item = Debt> + use<> {
        let is_open = self.absence.is_some() && !it.is_covered();
        let is_awaited = is_open || it.was_turned_away() && self.is_believed(it);
        let is_ahead = (it.record.has_counts() || it.record.is_lacking(now)) && !self.is_excused(it);
        let owes_all = is_awaited || is_ahead || it.is_newcomer || self.has_backlog(it);
        // What is not yet overdue is mostly about to come, so it is not worth keeping against a crash.
        let is_unheard = it.is_silent || it.record.is_mute() || it.delay.spell.is_some();
        let least = is_unheard.then(|| self.least_weight(now, it)).flatten();
        if !owes_all && least.is_none() && !it.was_out_of_sight || it.has_handed_over && !it.record.has_counts() {
            return Vec::new().into_iter();
        }

        // A long catch-up has not opened the latest stamps.
        let is_all_open = is_open && it.record.stamps().is_none_or(|stamps| stamps.end <= self.end);
        let stamps = SliceRange { start: Slice(0), end: if is_all_open { self.end } else { self.latest_stamp() } };
        let mut lasting = Debt::of(it, stamps.end);
        let is_trusted = it.is_trusted(self.has_outbound);
        let lasts = match it.delay.spell {
            None if it.is_leaving && !it.record.is_mute() => OVERDUE,
            _ if is_trusted || it.record.is_mute() => TIMEOUT,
            _ => it.lag.supply_lasts(now),
        };
        let mut lapsing =
            Debt { lapses: Some(Slice(self.present.0 + lasts.as_millis() as u64 / Slice::MS)), ..lasting.clone() };
        lasting.is_borne_out = it.is_borne_out || is_open && (self.fetched_at.is_some() || it.has_delivered);
        if is_awaited || is_ahead || it.has_hung_up && is_trusted && least == Some(Weight::Any) {
            lasting.shown = it.record.counts(COUNTS_MAX);
        }
        lasting.shown.extend((is_open && it.has_delivered && it.is_unheard()).then_some((stamps, u64::MAX)));

        for (weight, theirs) in
            it.differences.unproven().filter(|&(weight, _)| owes_all || least.is_some_and(|it| weight >= it))
        {
            if owes_all || weight > Weight::Any { &mut lasting } else { &mut lapsing }.unproven.push(theirs);
        }
        // A catch-up has the peer's fingerprints to go by, unless it has had none.
        if !is_open || lasting.unproven.is_empty() {
            let spell = it.delay.spell.filter(|_| self.heeds_spell(now, it));
            // It announces a burst only a little ahead, so the rest may reach the present.
            let burst = spell.and(it.delay.submissions).map(|it| SliceRange { end: it.end.max(self.present), ..it });
            lasting.unproven.extend(burst.map(Unproven::all_of));
            match spell.filter(|it| it.is_everywhere) {
                Some(spell) if is_trusted && it.delay.is_slow && it.lag.has_sent_old_since(spell.since) => {
                    lasting.unproven.push(Unproven::all_of(stamps))
                }
                None if !(it.is_binding && it.record.is_mute()) || it.is_stranger => {}
                _ => lapsing.unproven = vec![Unproven::all_of(stamps)],
            }
        }
        let mut debts = vec![lasting, lapsing];
        debts.retain(|debt| !debt.shown.is_empty() || !debt.unproven.is_empty());
        debts.extend(it.was_out_of_sight.then(|| Debt::of_anything(it)));
        debts.into_iter()
    }

    /// The least weight at which a peer's [differences](super::differences) count once it is slow, silent or gone, if any do.
    fn least_weight(&self, now: Instant, it: &Witness) -> Option<Weight> {
        let is_trusted = it.is_trusted(self.has_outbound);
        let is_credible = it.lag.is_sending(now) || !it.is_minority && !it.is_stranger;
        let is_believed = it.is_outbound() || is_trusted && is_credible || self.is_fit && it.lag.is_supplying(now);
        let is_heeded = is_believed && !it.lag.is_distrusted(now) && !it.is_outvoted;
        let counts = is_heeded || is_trusted || self.absence.is_some();
        counts.then_some(if is_heeded { Weight::Any } else { Weight::Firm })
    }

    /// Being slow shows nothing. So unless the peer is sending old stamps, it counts only for as long as a heal may take.
    fn heeds_spell(&self, now: Instant, it: &Witness) -> bool {
        let is_sending = it.lag.is_sending(now) || it.lag.is_supplying(now);
        it.delay.spell.is_some_and(|spell| is_sending || now - spell.since < TIMEOUT)
            && self.least_weight(now, it) == Some(Weight::Any)
    }

    fn has_backlog(&self, it: &Witness) -> bool {
        (it.is_binding || it.is_flooding || it.is_heeded) && self.is_believed(it)
    }
}
