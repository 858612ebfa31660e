//! The transactions that attackers single out. They are too few to show in the p99 of all, so they are judged apart.

use super::{Acceptance, Checker, Entry};
use crate::report::{Spread, Unit, Verdict};
use crate::{Topology, Way};

impl Checker {
    pub(super) fn target_verdicts(&self) -> Vec<Verdict> {
        let topology = &self.plan.topology;
        let is_censored = topology.attackers().any(|node| topology.way(node).is_some_and(Way::censors));
        let is_siege = self.plan.scenario.hostile.siege;
        let verdict = |promise, what: &str, counts: &dyn Fn(&Entry, Acceptance) -> bool| {
            let times = Spread::of(self.delivery_times(counts).0);
            let what = format!("to the last node at p99, for the {} {what}", times.count);
            let limit = self.plan.scenario.limits.delivery_p99.as_secs_f64();
            Some(Verdict::at_most(promise, &what, Unit::Seconds, times.p99()?, limit))
        };
        let verdicts = [
            verdict("chosen", "that attackers held back", &|entry, _| is_censored && Way::is_chosen(&entry.id)),
            verdict("victim", "that the victim accepted", &|_, it| is_siege && it.node == Topology::VICTIM),
        ];
        verdicts.into_iter().flatten().collect()
    }
}
