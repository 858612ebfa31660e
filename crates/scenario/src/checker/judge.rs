//! From the record to a verdict on each promise.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{Checker, Measurements, Rule};
use crate::report::{Heal, Outcome, Report, Spread, Unit, Verdict};

impl Checker {
    /// Judges the run, which ended at `now`. Call it once, after the last [sample](Self::sample).
    pub fn report(&self, now: Duration, measurements: Measurements) -> Report {
        self.find_undelivered(now);
        let (time_to_last_node, time_from_making) = self.delivery_times();
        let [time_to_ok, time_to_ok_with_parents] = std::mem::take(&mut self.clients.lock().waits).map(Spread::of);
        let backlog = self.samples.lock().iter().map(|sample| sample.backlog).collect();
        let mut report = Report {
            outcome: Outcome::Fail,
            verdicts: Vec::new(),
            made: self.entries.count() as u64,
            accepted: self.accepted_entries().count() as u64,
            answers: self.answers(),
            links_held: measurements.links_held,
            links_possible: self.plan.links_possible(),
            time_to_ok,
            time_to_ok_with_parents,
            time_to_last_node,
            time_from_making,
            costs: self.costs(&measurements),
            heals: self.plan.episodes.iter().enumerate().map(|(index, episode)| self.heal(index, episode)).collect(),
            counters: measurements.counters,
            driver: measurements.driver,
            overloads: [&measurements.overloads[..], &measurements.strains].concat(),
            scenario: self.plan.scenario.clone(),
            backlog,
        };
        report.verdicts = [self.rule_verdicts(&report), limit_verdicts(&report), heal_verdicts(&report)].concat();
        // A machine that is short of breath explains slowness, even undelivered transactions, but no wrong answer.
        let is_wrong = self.breaches.lock().keys().any(|&rule| rule != Rule::Complete);
        report.outcome = match Outcome::of(&report.verdicts) {
            Outcome::Pass if !measurements.overloads.is_empty() => Outcome::Overloaded,
            Outcome::Fail if !is_wrong && !report.overloads.is_empty() => Outcome::Overloaded,
            outcome => outcome,
        };
        report
    }

    fn rule_verdicts(&self, report: &Report) -> Vec<Verdict> {
        let (accepted, nodes, audited) = (report.accepted, self.nodes.len(), self.audited.load(Relaxed));
        let kills = self.plan.episodes.iter().filter(|episode| episode.kind == crate::FaultKind::Kill);
        let restarts: usize = kills.map(|episode| episode.nodes.len()).sum();
        let rules = [
            (Rule::Complete, "complete", format!("all {accepted} accepted transactions reached all {nodes} nodes")),
            (Rule::Order, "order", "no child was admitted before its parent, and nothing twice".into()),
            (Rule::Bodies, "bodies", format!("nothing unknown was admitted, and {audited} bodies match their IDs")),
            (Rule::Durable, "durable", format!("no accepted transaction was lost in {restarts} restarts")),
            (Rule::Answers, "answers", "every answer was one that the transaction could rightly get".into()),
            (Rule::Alive, "alive", "no node stopped by itself".into()),
        ];
        let breaches = self.breaches.lock();
        let verdict = |(rule, promise, praise): (Rule, &str, String)| match breaches.get(&rule) {
            None if rule == Rule::Durable && restarts == 0 => None,
            None => Some(Verdict { promise: promise.into(), kept: true, detail: praise }),
            Some(super::Breaches { count, first: (at, node, what) }) => {
                let detail = format!("{count} times; first at {at:.1?}, node {node} {what}");
                Some(Verdict { promise: promise.into(), kept: false, detail })
            }
        };
        rules.into_iter().filter_map(verdict).collect()
    }
}

fn limit_verdicts(report: &Report) -> Vec<Verdict> {
    let Report { answers, costs, scenario, .. } = report;
    let limits = &scenario.limits;
    let share = |part: u64, whole: u64| (whole > 0).then(|| part as f64 / whole as f64);
    let mut verdicts = Vec::new();
    let mut judge = |promise, what, unit, value: Option<f64>, limit: Option<f64>| {
        verdicts.extend(value.zip(limit).map(|(value, limit)| Verdict::at_most(promise, what, unit, value, limit)));
    };
    let [delivery_p99, ok_p99] = [limits.delivery_p99, limits.ok_p99].map(|limit| Some(limit.as_secs_f64()));
    judge("delivery", "from OK to the last node at p99", Unit::Seconds, report.time_to_last_node.p99(), delivery_p99);
    judge("prompt", "to an OK at p99", Unit::Seconds, report.time_to_ok.p99(), ok_p99);
    judge("busy", "of answers were busy", Unit::Percent, share(answers.busy, answers.total()), Some(limits.busy));
    let unaccepted = share(report.made - report.accepted, report.made);
    judge("accepted", "of transactions were never accepted", Unit::Percent, unaccepted, Some(limits.unaccepted));
    let missing = share(report.links_possible.saturating_sub(report.links_held) as u64, report.links_possible as u64);
    let missing_max = scenario.faults.is_empty().then_some(limits.missing_links);
    judge("links", "of the possible links were missing", Unit::Percent, missing, missing_max);
    judge("overhead", "per transaction for listeners", Unit::Bytes, costs.listeners.overhead, limits.overhead);
    judge("overhead", "per transaction for dial-only nodes", Unit::Bytes, costs.dial_only.overhead, limits.overhead);
    // The nodes count these themselves, and must not pass by leaving them uncounted.
    let bodies = costs.bodies_per_transaction.or((report.accepted > 0).then_some(f64::INFINITY));
    judge("duplicates", "bodies received per transaction", Unit::Ratio, bodies, limits.bodies_per_transaction);
    let memory_max = limits.memory.map(|memory| memory.as_u64() as f64 / 1e6);
    judge("memory", "resident in the largest node", Unit::Megabytes, costs.all.peak_memory_mb, memory_max);
    verdicts
}

/// Each is judged by the worst episode.
fn heal_verdicts(report: &Report) -> Vec<Verdict> {
    let limits = &report.scenario.limits;
    let partitions = || report.heals.iter().filter(|heal| heal.kind.is_partition());
    let worst = |figure: fn(&Heal) -> Option<f64>| partitions().filter_map(figure).reduce(f64::max);
    let slowest = report.heals.iter().map(|heal| heal.heal_seconds).reduce(f64::max);
    let sides = partitions().flat_map(|heal| [heal.meanwhile_struck.p99(), heal.meanwhile_others.p99()]);
    let meanwhile = sides.flatten().reduce(f64::max);
    let seconds = |promise, what, value: Option<f64>, limit: Duration| {
        Some(Verdict::at_most(promise, what, Unit::Seconds, value?, limit.as_secs_f64()))
    };
    let storm = worst(|heal| heal.storm).zip(limits.storm).map(|(value, limit)| {
        Verdict::at_most("storm", "bytes received for each gained, at the worst node", Unit::Ratio, value, limit)
    });
    let verdicts = [
        seconds("meanwhile", "to the last node of the same side at p99", meanwhile, limits.delivery_p99),
        seconds("heal", "until the backlog was everywhere", slowest, limits.heal),
        seconds("fresh", "to the last node at p99 during a heal", worst(|heal| heal.fresh.p99()), limits.fresh_p99),
        storm,
    ];
    verdicts.into_iter().flatten().collect()
}
