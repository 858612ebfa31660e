//! The checker on one machine of a [fleet](crate::fleet). It knows the whole load, but only its own nodes and clients.
//! It finds their wrong answers, and sums up the rest for the [merge](super::merge).

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tidewire_transaction::TransactionId;

use super::{Breaches, Checker, Rule};
use crate::FaultKind;
use crate::fleet::{Arrivals, CatchUp, Fleet};

/// Each adds a few bytes for each node to a record.
const TRACED_MAX: usize = 48;

/// The breaches of one rule.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Finding {
    rule: Rule,
    breaches: Breaches,
}

impl Finding {
    /// Adds it to a list that has at most one for each rule.
    pub(crate) fn add_to(self, findings: &mut Vec<Self>) {
        match findings.iter_mut().find(|other| other.rule == self.rule) {
            Some(Self { breaches, .. }) => {
                breaches.count += self.breaches.count;
                breaches.first = breaches.first.clone().min(self.breaches.first);
            }
            None => findings.push(self),
        }
    }
}

impl Checker {
    /// Hands over the breaches found since it was last asked.
    pub fn take_findings(&self) -> Vec<Finding> {
        let breaches = std::mem::take(&mut *self.breaches.lock());
        breaches.into_iter().map(|(rule, breaches)| Finding { rule, breaches }).collect()
    }

    /// Starts from what other checkers have found.
    pub(super) fn adopt(&self, findings: impl Iterator<Item = Finding>) {
        let mut by_rule = Vec::new();
        findings.for_each(|finding| finding.add_to(&mut by_rule));
        *self.breaches.lock() = by_rule.into_iter().map(|Finding { rule, breaches }| (rule, breaches)).collect();
    }

    /// A number that differs between two loads.
    pub fn fingerprint(&self) -> u64 {
        self.entries.iter().map(|(_, entry)| u64::from(entry.id.sample_number())).sum()
    }

    /// How many bodies it has been [served](Self::served).
    pub fn bodies_checked(&self) -> u64 {
        self.audited.load(Relaxed)
    }

    /// When a client made this transaction, whatever its stamp says.
    pub fn made_at(&self, id: &TransactionId) -> Option<Duration> {
        self.serial(id).map(|serial| self.entries[serial].made_at)
    }

    /// How many of these transactions are of the load, and their bytes.
    pub fn weigh<'a>(&self, ids: impl IntoIterator<Item = &'a TransactionId>) -> (u64, u64) {
        let sizes = ids.into_iter().filter_map(|id| self.serial(id)).map(|serial| self.entries[serial].size);
        sizes.fold((0, 0), |(count, bytes), size| (count + 1, bytes + size))
    }

    /// Judges the list of all that a node holds, in the order admitted, and returns the rest of the load.
    pub fn lacking(&self, now: Duration, node: usize, ids: impl IntoIterator<Item = TransactionId>) -> BTreeSet<usize> {
        self.restarted(now, node, FaultKind::Kill, ids);
        let record = self.nodes[node].lock();
        (0..self.entries.count()).filter(|&serial| !record.held.contains(serial)).collect()
    }

    /// Sums up when each of these nodes admitted each transaction that is timed.
    pub fn arrivals(
        &self,
        fleet: &Fleet,
        nodes: Range<usize>,
        admitted_at: impl Fn(usize, &TransactionId) -> Option<Duration>,
    ) -> Vec<Arrivals> {
        let entries = self.entries.iter().map(|(_, entry)| entry).filter(|entry| fleet.is_sampled(&entry.id));
        let sum_up = |entry: &super::Entry| {
            let since = entry.made_at.saturating_sub(self.plan.scenario.limits.heal);
            let mut latest = BTreeMap::new();
            for node in nodes.clone() {
                let at = admitted_at(node, &entry.id).unwrap_or(Duration::MAX);
                let faults = self.plan.episodes_ending_after(since).filter(|(_, it)| it.from <= at && it.strikes(node));
                // A node that is yet to be stopped must not stand for the healthy ones, whose time is judged apart.
                let treatment = (self.healthy.contains(node), faults.map(|(index, _)| index).collect::<Vec<_>>());
                let group = latest.entry(treatment).or_insert((at, node));
                *group = (at, node).max(*group);
            }
            let delay_ms = |at: Duration| at.saturating_sub(entry.made_at).as_millis().try_into().ok();
            latest.into_values().map(|(at, node)| (node, delay_ms(at))).collect()
        };
        entries.map(sum_up).collect()
    }

    /// Sums up a node's admissions of what is timed, as far as that was made before `end`.
    pub fn catch_up(&self, end: Duration, admissions: &HashMap<TransactionId, Duration>) -> CatchUp {
        let earlier = admissions.iter().filter(|(id, _)| self.made_at(id).is_some_and(|at| at < end));
        earlier.fold(CatchUp::default(), |so_far, (_, at)| CatchUp {
            count: so_far.count + 1,
            last_ms: so_far.last_ms.max(at.as_millis() as u64),
        })
    }

    /// The transactions whose ways are traced: some without parents, from all through the measured time.
    pub fn traced(&self, fleet: &Fleet) -> Vec<TransactionId> {
        self.traced_entries(fleet).into_iter().map(|entry| entry.id).collect()
    }

    pub(super) fn traced_entries(&self, fleet: &Fleet) -> Vec<&super::Entry> {
        let timed = self.entries.iter().map(|(_, entry)| entry).filter(|entry| fleet.is_sampled(&entry.id));
        let fit: Vec<_> = timed.filter(|it| it.parents.is_empty() && it.made_at >= fleet.scenario.warm_up).collect();
        fit.iter().copied().step_by(fit.len().div_ceil(TRACED_MAX).max(1)).collect()
    }
}
