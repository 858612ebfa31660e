//! The sums over the machines: bytes, counters, backlog, and how hard each was pressed.
//!
//! Bytes are taken over the whole run, warm-up and drain included, since only at its two ends is it known to the byte
//! what each node holds. A figure per second is per second of load.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Merge, cut};
use crate::checker::traffic::{Sample, Totals};
use crate::fleet::{Holding, Mark, Record, SAMPLED_MIN};
use crate::report::{Answers, Backlog, Report, Spread};
use crate::{Measurements, Usage};

/// Clocks further apart than this would blur a delivery time by about a hop.
const CLOCK_ERROR_MAX_MS: f64 = 250.0;
/// A report gives only so many machines' reasons for being overloaded.
const REASONS_MAX: usize = 20;

impl Merge<'_> {
    /// The report without its verdicts, and what else they need.
    pub(super) fn figures(&self) -> (Report, Measurements) {
        let (checker, scenario) = (&self.checker, &self.fleet.scenario);
        let mut measurements = self.measurements();
        let (samples, is_counted) = self.samples();
        let are_bytes_known = is_counted.iter().all(|&it| it);
        let end = Sample { at: scenario.load_end(), ..samples[samples.len() - 1].clone() };
        let mut costs = checker.costs_between(&samples[0], &end, &measurements, |node| is_counted[node]);
        if !are_bytes_known {
            // The nodes' own counts are summed over all, so they explain no figure that leaves some out.
            costs.overhead_by_kind.clear();
        }
        *checker.samples.lock() = samples;

        let mut report = checker.figures(&measurements);
        report.made -= self.unsent.count_ones(..) as u64;
        report.accepted = checker.clients.lock().owed.count_ones(..) as u64;
        report.answers = self.records.iter().map(|record| record.answers).fold(Answers::default(), Answers::plus);
        report.unexcused_answers = report.answers;
        report.backlog = self.backlog();
        report.machines = Some(self.machines());
        report.phases = Some(self.phases());
        report.heals.iter_mut().filter(|heal| !heal.kind.is_partition()).for_each(|heal| heal.storm = None);
        let doubts = self.doubts(&report, are_bytes_known);
        report.costs = costs;
        report.costs.headers = self.header_share().map(|share| {
            let mean_size = self.bytes_made() as f64 / checker.entries.count() as f64;
            share * (mean_size + report.costs.all.overhead.unwrap_or(0.0))
        });
        report.overloads.extend(doubts.iter().cloned());
        measurements.overloads.extend(doubts);
        (report, measurements)
    }

    fn measurements(&self) -> Measurements {
        let mut all = Measurements::default();
        all.usage.resize(self.checker.nodes.len(), Usage::default());
        let mut gauges: BTreeMap<_, Vec<f64>> = BTreeMap::new();
        for Record { machine, ending, .. } in self.records {
            let own = &ending.measurements;
            for (sums, more) in [(&mut all.received_by_kind, &own.received_by_kind), (&mut all.counters, &own.counters)]
            {
                more.iter().for_each(|(name, count)| *sums.entry(name.clone()).or_default() += count);
            }
            self.fleet.nodes_of(*machine).zip(&own.usage).for_each(|(node, usage)| all.usage[node] = *usage);
            all.links_held += own.links_held;
            own.driver.iter().for_each(|(name, value)| gauges.entry(name).or_default().push(*value));
        }
        all.overloads = self.reasons("overloaded", |own| &own.overloads);
        all.heal_overloads = self.reasons("strained in a heal", |own| &own.heal_overloads);
        for (name, values) in gauges {
            let Spread { p50, max, .. } = Spread::of(values);
            all.driver.extend([(name.clone(), p50), (format!("worst: {name}"), max)]);
        }
        all.driver.extend(self.clock_error_ms().map(|ms| ("clock error, ms".into(), ms)));
        all
    }

    /// How many machines fell short in some way, and why the first of them did.
    fn reasons(&self, what: &str, of: fn(&Measurements) -> &Vec<String>) -> Vec<String> {
        let machines = self.fleet.hosts.iter().zip(&self.machines);
        let reasons = machines.filter_map(|(host, record)| Some((host, of(&(*record)?.ending.measurements))));
        let lines: Vec<_> =
            reasons.filter(|(_, it)| !it.is_empty()).map(|(host, it)| format!("{host}: {}", it.join("; "))).collect();
        let count = (!lines.is_empty()).then(|| format!("{} of {} machines {what}", lines.len(), self.machines.len()));
        count.into_iter().chain(lines.into_iter().take(REASONS_MAX)).collect()
    }

    /// Reasons why the figures cannot bear a pass, whatever they are.
    fn doubts(&self, report: &Report, are_bytes_known: bool) -> Vec<String> {
        let (limits, timed) = (&self.fleet.scenario.limits, report.time_to_last_node.count);
        let are_bytes_judged =
            limits.overhead.or(limits.mean_overhead).or(limits.storm).is_some() || limits.memory.is_some();
        let mut holdings = self.records.iter().flat_map(|record| record.ending.holdings.iter());
        let doubts = [
            (
                holdings.any(|holding| holding.lacking.is_none() && holding.count >= report.accepted),
                "some nodes hold enough transactions, but too much of the load is unsent to say which".into(),
            ),
            (
                are_bytes_judged && !are_bytes_known,
                "some counts are lost, so costs are only those of the other nodes".into(),
            ),
            (self.fleet.sample() > 1 && timed < SAMPLED_MIN, format!("only {timed} transactions were timed")),
            (
                self.clock_error_ms().is_none_or(|ms| ms > CLOCK_ERROR_MAX_MS),
                format!("the clocks are not known to agree within {CLOCK_ERROR_MAX_MS} ms"),
            ),
        ];
        let episodes = self.checker.plan.episodes.iter().enumerate();
        let healed_at = episodes.filter(|(_, it)| it.kind.is_partition()).map(|(it, _)| self.checker.heal_span(it).1);
        let cut = cut::shortfall(self.fleet, self.records, healed_at.max().unwrap_or_default());
        doubts.into_iter().filter_map(|(applies, doubt)| applies.then_some(doubt)).chain(cut).collect()
    }

    /// Every node's totals at the start and at each mark, and for which nodes the last are exact.
    ///
    /// If a machine's counts are lost, so are those of its nodes. If it emulated the network, so are those of the
    /// listeners, since it may have carried links to any. Their totals are left blank.
    fn samples(&self) -> (Vec<Sample>, Vec<bool>) {
        let (checker, bytes_made) = (&self.checker, self.bytes_made());
        let mean_size = bytes_made as f64 / checker.entries.count().max(1) as f64;
        let blank = |at: Duration| Sample {
            at,
            totals: vec![Totals::default(); checker.nodes.len()],
            backlog: Backlog { seconds: at.as_secs_f64(), mean: 0.0, worst: 0 },
        };
        let marks = self.fleet.marks();
        let mut samples: Vec<_> = [Duration::ZERO].into_iter().chain(marks.iter().copied()).map(blank).collect();
        let whole: Vec<_> = self.records.iter().filter(|record| self.has_all_counts(record, &marks)).collect();
        let are_all_whole = self.fleet.real_network || whole.len() == self.machines.len();
        let is_known = |&node: &usize| are_all_whole || !checker.plan.topology.listens(node);
        let mut is_exact = vec![false; checker.nodes.len()];
        for record in &whole {
            // Up to its first mark, a machine that restarted stands where its nodes came back.
            let recovered = record.ending.recovered.iter().zip(&record.accepted_before_restart);
            for (node, (&(admitted, admitted_bytes), &accepted_bytes)) in
                self.fleet.nodes_of(record.machine).zip(recovered)
            {
                let totals = Totals { admitted, admitted_bytes, accepted_bytes, ..Totals::default() };
                samples.iter_mut().for_each(|sample| sample.totals[node] = totals);
            }
            for (Sample { totals, .. }, (mark, accepted_bytes)) in
                samples[1..].iter_mut().rev().zip(latest_marks(record))
            {
                for &(node, received, sent) in &mark.traffic {
                    totals[node].traffic.received += received;
                    totals[node].traffic.sent += sent;
                }
                let nodes = self.fleet.nodes_of(record.machine).zip(&mark.held).zip(accepted_bytes);
                for ((node, &held), &bytes) in nodes.filter(|((node, _), _)| is_known(node)) {
                    let totals = &mut totals[node];
                    (totals.admitted, totals.accepted_bytes) = (held, bytes);
                    // Within a part in a thousand of the truth, which is near enough to tell a storm by.
                    totals.admitted_bytes = (held as f64 * mean_size) as u64;
                }
            }
            for Holding { nodes, count, lacking } in record.ending.holdings.iter() {
                let Some(lacking) = lacking else { continue };
                let entries = lacking.into_iter().filter_map(|serial| checker.entries.get(serial));
                let bytes = bytes_made.saturating_sub(entries.map(|entry| entry.size).sum());
                for node in nodes.iter().copied().filter(is_known) {
                    let totals = &mut samples[marks.len()].totals[node];
                    (totals.admitted, totals.admitted_bytes, is_exact[node]) = (count, bytes, true);
                }
            }
        }
        (samples, is_exact)
    }

    /// A machine that restarts on a real network counts afresh, from what its nodes came back with.
    fn has_all_counts(&self, record: &Record, marks: &BTreeSet<Duration>) -> bool {
        let noted = || latest_marks(record).map(|(mark, _)| &mark.at);
        if record.outages.is_empty() {
            return noted().eq(marks.iter().rev());
        }
        let is_recovered =
            self.fleet.real_network && record.ending.recovered.len() == record.accepted_before_restart.len();
        is_recovered && noted().eq(marks.iter().rev().take(noted().count().max(1)))
    }

    /// Each second, how many fewer transactions the nodes held than had been made of those that were accepted.
    fn backlog(&self) -> Vec<Backlog> {
        let owed = &self.checker.clients.lock().owed;
        let entries = self.checker.entries.iter().filter(|(serial, _)| owed.contains(*serial));
        let made_at: Vec<_> = entries.map(|(_, entry)| entry.made_at).collect();
        let mut seconds = BTreeMap::new();
        for record in self.records {
            for it in &record.seconds {
                let (sum, nodes, least) = seconds.entry(it.second).or_insert((0, 0, u64::MAX));
                *sum += it.held_sum;
                *nodes += self.fleet.nodes_of(record.machine).len();
                *least = it.held_least.min(*least);
            }
        }
        let backlog = |(second, (sum, nodes, least)): (u64, (u64, usize, u64))| {
            let due = made_at.partition_point(|&at| at <= Duration::from_secs(second)) as u64;
            let mean = (due as f64 - sum as f64 / nodes as f64).max(0.0);
            Backlog { seconds: second as f64, mean, worst: due.saturating_sub(least) }
        };
        seconds.into_iter().map(backlog).collect()
    }

    fn header_share(&self) -> Option<f64> {
        let shares: Vec<_> = self.records.iter().filter_map(|record| record.ending.header_share).collect();
        (!shares.is_empty()).then(|| shares.iter().sum::<f64>() / shares.len() as f64)
    }

    fn bytes_made(&self) -> u64 {
        self.checker.entries.iter().map(|(_, entry)| entry.size).sum()
    }
}

/// Those since the machine last restarted, the last one first.
fn latest_marks(record: &Record) -> impl Iterator<Item = &(Mark, Vec<u64>)> {
    let restarted_at = record.outages.last().map_or(Duration::ZERO, |outage| outage.until);
    record.marks.iter().rev().take_while(move |(mark, _)| mark.at >= restarted_at)
}
