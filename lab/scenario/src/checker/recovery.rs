//! How well a partition healed, beyond how long it took. Each verdict is given only if the scenario has its limit.

use super::Checker;
use super::delivery::seconds;
use super::traffic::{Sample, first_from};
use crate::report::{Spread, Unit, Verdict};

/// The seconds that a heal may take to find its peers and its differences, before any line is full.
const RECONNECTING: f64 = 5.0;

impl Checker {
    /// Each is judged by the worst partition.
    pub(super) fn recovery_verdicts(&self) -> Vec<Verdict> {
        let (limits, episodes) = (&self.plan.scenario.limits, &self.plan.episodes);
        let verdict = |promise, what, unit, figure: fn(&Self, usize) -> Option<f64>, limit: Option<f64>| {
            let (limit, partitions) = (limit?, (0..episodes.len()).filter(|&it| episodes[it].kind.is_partition()));
            let worst = partitions.filter_map(|index| figure(self, index)).reduce(f64::max)?;
            Some(Verdict::at_most(promise, what, unit, worst, limit))
        };
        let tail_max = limits.tail.map(|limit| limit.as_secs_f64());
        let verdicts = [
            verdict("tail", "from 99% of a backlog being everywhere to all", Unit::Seconds, Self::tail, tail_max),
            verdict("line", "times what the slowest line allows, after 5 s", Unit::Ratio, Self::over_line, limits.line),
            verdict("copies", "copies of a backlog left those who held it", Unit::Ratio, Self::copies, limits.copies),
        ];
        verdicts.into_iter().flatten().collect()
    }

    fn tail(&self, index: usize) -> Option<f64> {
        let (until, healed_at) = self.heal_span(index);
        let earlier = self.accepted_entries().filter(|(_, accepted)| accepted.at < until);
        let arrivals = earlier.map(|(entry, _)| entry.backlog_arrival.get());
        let times = arrivals.filter(|at| (until..=healed_at).contains(at)).map(|at| seconds(until, at));
        let times = Spread::of(times.collect());
        times.p99().map(|p99| if p99.is_finite() { times.max - p99 } else { p99 })
    }

    /// A line allows what a node lacks to arrive at its cap, less the load that goes on meanwhile.
    fn over_line(&self, index: usize) -> Option<f64> {
        let (until, healed_at) = self.heal_span(index);
        let (samples, load) = (self.samples.lock(), &self.plan.scenario.load);
        let Sample { totals, .. } = first_from(&samples, until)?;
        let accepted = self.accepted_entries().filter(|(_, accepted)| accepted.at < until);
        let accepted_bytes: u64 = accepted.map(|(entry, _)| entry.size).sum();
        let needed = totals.iter().enumerate().filter_map(|(node, totals)| {
            let spare = self.plan.conditions(node, until).downlink? - load.rate * load.mean_size as f64;
            Some(accepted_bytes.saturating_sub(totals.admitted_bytes) as f64 / spare)
        });
        let needed = needed.reduce(f64::max).filter(|&needed| needed > 0.0)?;
        Some((seconds(until, healed_at) - RECONNECTING).max(0.0) / needed)
    }

    /// All that they sent counts, so this tells most where the load stops as the partition ends.
    fn copies(&self, index: usize) -> Option<f64> {
        let (episode, (until, healed_at)) = (&self.plan.episodes[index], self.heal_span(index));
        let samples = self.samples.lock();
        let [cut, joined, healed] = [episode.from, until, healed_at].map(|time| first_from(&samples, time));
        let (cut, joined, healed) = (&cut?.totals, &joined?.totals, &healed?.totals);
        let struck = || episode.nodes.iter().copied();
        let held: u64 = struck().map(|node| joined[node].accepted_bytes - cut[node].accepted_bytes).sum();
        let sent: u64 = struck().map(|node| healed[node].traffic.sent - joined[node].traffic.sent).sum();
        (held > 0).then(|| sent as f64 / held as f64)
    }
}
