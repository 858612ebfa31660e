//! What a peer that is still linked would leave as a [debt](super::debts), and what it leaves [unproven](super::unproven) already.

use std::collections::BTreeSet;
use tidewire_transaction::Slice;

use super::absence::TIMEOUT;
use super::differences::Weight;
use super::unproven::{self, Unproven};
use super::witness::Witness;
use super::{Debt, Readiness};
use crate::{Address, Instant, LinkId, NodeKey, SliceRange};

impl Readiness {
    /// What would be owed if all peers left now.
    pub fn debts(&self, now: Instant) -> Vec<Debt> {
        let mut debts = self.debts.clone();
        debts.restore(&self.recalled);
        for witness in self.witnesses.values() {
            let mut owed = self.debts_of(witness, usize::MAX);
            if witness.is_unresponsive {
                self.add_differences(now, witness, &mut owed);
            }
            owed.into_iter().for_each(|debt| debts.add(debt));
        }
        debts.iter_mut().for_each(|debt| debt.snapshot = None);
        debts.into_list().into_iter().chain(self.outvoted.debts(self.present.0.saturating_mul(Slice::MS))).collect()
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
    pub fn is_settled(&self, link: LinkId) -> bool {
        let is_settled = |it: &Witness| it.is_covered() && !self.debts.is_debtor(it) && !self.would_owe(it);
        self.witnesses.get(&link).is_some_and(is_settled)
    }

    /// Whether a peer would owe something if it left now. It is true only once for each link and absence.
    pub fn is_new_debtor(&mut self, link: LinkId) -> bool {
        let is_new = self.witnesses.get(&link).is_some_and(|it| !it.is_recorded && self.would_owe(it));
        self.witnesses.entry(link).and_modify(|witness| witness.is_recorded |= is_new);
        is_new
    }

    /// A peer that is stopping has seen that the node holds all that it does. That covers it.
    pub fn handed_over(&mut self, now: Instant, link: LinkId) {
        let all = SliceRange { start: Slice(0), end: SliceRange::END_MAX };
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        witness.close(now, vec![all]);
        witness.has_handed_over = true;
    }

    /// The stamps that linked peers leave unproven. A link that has died is no different before it has been closed.
    pub(super) fn unproven_by_linked(&self) -> Option<SliceRange> {
        let may_hide = self.witnesses.values().any(|it| it.may_hide);
        let hidden = may_hide.then_some(SliceRange { start: Slice(0), end: self.present });
        unproven::hull(self.unproven_by_each(false).map(|(_, range)| range).chain(hidden).chain(self.unanswered))
    }

    /// The same for each of them. If that `is_for_peers`, only what has lasted counts, or is on trial: among late stamps,
    /// the rest is mostly a false alarm.
    pub(super) fn unproven_by_each(&self, is_for_peers: bool) -> impl Iterator<Item = (NodeKey, SliceRange)> {
        let stamps = SliceRange { start: Slice(0), end: self.latest_stamp() };
        self.witnesses.values().filter_map(move |it| {
            let is_heeded = if is_for_peers { it.is_long_heeded } else { it.is_heeded };
            let may_have_more = it.was_turned_away() || it.is_flooding || is_heeded || it.is_on_trial();
            let parts = match may_have_more && self.is_believed(it) {
                true if it.is_flooding && it.record.is_mute() => vec![Unproven::all_of(stamps)],
                true => self.unproven_of(it, stamps.end, 0).0,
                false => Vec::new(),
            };
            let ranges = parts.iter().map(|part| part.range).chain(it.record.unresolved.unproven(is_for_peers));
            Some((it.identity.key, unproven::hull(ranges.map(|range| range.within(stamps)))?))
        })
    }

    /// What a peer would owe if it left now: what it has shown of the stamps that an absence has opened, or else its record.
    pub(super) fn debts_of(&self, witness: &Witness, parts_max: usize) -> Vec<Debt> {
        let in_open = self.absence.as_ref().and_then(|_| witness.debt_in_open(self.end, self.fetched_at.is_some()));
        // What it was turned away with may lie in stamps that had been covered before.
        let was_turned_away = witness.was_turned_away() && self.is_believed(witness);
        // A long catch-up has not opened the latest stamps.
        let is_all_open = in_open.is_some() && !witness.record.has_any_beyond(self.end);
        let has_more = !is_all_open && !self.is_excused(witness) || was_turned_away;
        let overdue = has_more.then(|| witness.debt_overdue(self.latest_stamp()));
        let mut debts: Vec<_> = in_open.into_iter().chain(overdue.flatten()).collect();
        let (mut unproven, end) = self.unproven_of(witness, SliceRange::END_MAX, parts_max);
        // A catch-up has the peer's fingerprints to go by, unless it has got no further than counts.
        let is_undescribed = self.absence.is_none() || unproven.is_empty();
        let unresolved = witness.record.unresolved.owed(self.present).filter(|_| is_undescribed);
        unproven.extend(unresolved.map(Unproven::all_of));
        match debts.iter_mut().find(|debt| debt.end == end) {
            Some(debt) => debt.unproven = unproven,
            None if unproven.is_empty() => {}
            None => debts.push(Debt { unproven, ..witness.debt(Vec::new(), end) }),
        }
        debts.extend(witness.was_out_of_sight.then(|| Debt::of_anything(witness)));
        debts
    }

    /// The same for one that does leave. If it has hung up, and has [the benefit of the doubt](super::lag) or has begun to deliver,
    /// it owes even what is not yet overdue. Most of that is about to come, so it is not worth keeping against a crash.
    pub(super) fn debts_left_by(&self, now: Instant, witness: &Witness) -> Vec<Debt> {
        let mut debts = self.debts_of(witness, usize::MAX);
        let is_heeded = witness.is_outbound() && !witness.lag.is_distrusted(now) && !witness.is_outvoted;
        let is_borne_out = witness.is_trusted(self.has_outbound()) && witness.lag.is_delivering(now);
        if debts.iter().all(Debt::is_empty)
            && witness.has_hung_up
            && (is_heeded || is_borne_out)
            && witness.record.has_counts()
        {
            debts.push(witness.debt(witness.record.counts(), self.latest_stamp()));
        }
        self.add_differences(now, witness, &mut debts);
        let described = debts.iter_mut().filter(|debt| debt.unproven.iter().any(|it| it.is_in_snapshot));
        described.for_each(|debt| debt.snapshot.clone_from(&witness.differences.snapshot));
        debts
    }

    /// The least weight at which a peer's [differences](super::differences) count, if any do.
    pub(super) fn weight_that_counts(&self, now: Instant, witness: &Witness) -> Option<Weight> {
        let is_heeded = witness.is_outbound() && !witness.lag.is_distrusted(now) && !witness.is_outvoted;
        let counts = witness.is_outbound() || !self.has_outbound() || self.absence.is_some();
        (counts && !witness.has_handed_over).then_some(if is_heeded { Weight::Any } else { Weight::Firm })
    }

    /// Adds those of them that are not among its debts yet.
    fn add_differences(&self, now: Instant, witness: &Witness, debts: &mut Vec<Debt>) {
        let Some(least) = self.weight_that_counts(now, witness) else { return };
        let lapses = Slice(self.present.0 + TIMEOUT.as_millis() as u64 / Slice::MS);
        let mut known = BTreeSet::from_iter(debts.iter().flat_map(|it| &it.unproven).map(|it| (it.range, it.count())));
        for (weight, lapses) in [(least.max(Weight::Pointed), None), (least, Some(lapses))] {
            let unproven =
                Vec::from_iter(witness.differences.unproven(weight).filter(|it| known.insert((it.range, it.count()))));
            if !unproven.is_empty() {
                debts.push(Debt { unproven, lapses, ..witness.debt(Vec::new(), self.latest_stamp()) });
            }
        }
    }

    fn would_owe(&self, witness: &Witness) -> bool {
        !self.debts_of(witness, 0).is_empty()
    }

    /// What would be unproven then, of the parts that begin `before` a slice, and where the stamps end that count.
    ///
    /// A `parts_max` of 0 copies none, for those who need only the two ends. What is kept must have all, or nothing proves it.
    fn unproven_of(&self, witness: &Witness, before: Slice, parts_max: usize) -> (Vec<Unproven>, Slice) {
        let is_open = self.absence.is_some() && !witness.is_covered();
        let was_turned_away = witness.was_turned_away() && self.is_believed(witness);
        let has_more = witness.is_binding || witness.is_flooding || witness.is_heeded;
        let is_binding = !is_open && has_more && self.is_believed(witness);
        // A node without room pulls nothing, and so is given fingerprints of everything.
        let is_all_described =
            was_turned_away && witness.is_described && !witness.is_flooding && !witness.record.is_mute();
        let undelivered = (is_binding && !is_all_described).then(|| witness.undelivered(self.present)).flatten();
        let is_recorded = !is_open && undelivered.is_none() && witness.record.has_counts() && !self.is_excused(witness);
        let recorded = is_recorded.then(|| witness.record.slices(witness.salt)).into_iter().flatten();
        let is_described = is_open || was_turned_away || witness.is_on_trial() || is_binding || is_recorded;
        let parts = witness.differences.unproven(Weight::Any).filter(|it| it.range.start < before);
        let mut unproven = match parts_max {
            _ if !is_described => Vec::new(),
            0 => Vec::from_iter(witness.differences.stamps(Weight::Any).map(Unproven::all_of)),
            _ => parts.collect(),
        };
        unproven.splice(..0, undelivered.into_iter().chain(recorded));
        (unproven, if is_open { self.end } else { self.latest_stamp() })
    }
}
