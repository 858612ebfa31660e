//! What still got done during an overload, by its victims and by everyone else. Each verdict is given only if the
//! scenario has its limit.

use super::Checker;
use super::traffic::{Sample, first_from};
use crate::report::{Heal, Spread, Unit, Verdict};
use crate::{Episode, FaultKind};

impl Checker {
    /// Each is judged by the worst overload.
    pub(super) fn overload_verdicts(&self, heals: &[Heal]) -> Vec<Verdict> {
        let limits = &self.plan.scenario.limits;
        let overloads = heals.iter().filter(|heal| heal.kind.is_overload());
        let others_p99 = overloads.filter_map(|heal| heal.meanwhile_others.p99()).reduce(f64::max);
        let others = limits.others_p99.zip(others_p99).map(|(limit, p99)| {
            let what = "to the last node at p99, for what the others accepted";
            Verdict::at_most("others", what, Unit::Seconds, p99, limit.as_secs_f64())
        });
        let slowdown = limits.slowdown.and_then(|limit| {
            let (p99, usual) = (others_p99?, self.usual_p99()?);
            let what = format!("slower for the others at p99, from {usual:.2} s to {p99:.2} s");
            Some(Verdict::at_most("slowdown", &what, Unit::Percent, p99 / usual - 1.0, limit))
        });
        let at_least = |promise, what, kind, figure: fn(&Self, &Episode) -> Option<f64>, limit: Option<f64>| {
            let (limit, episodes) = (limit?, self.plan.episodes.iter().filter(|episode| episode.kind == kind));
            let worst = episodes.filter_map(|episode| figure(self, episode)).reduce(f64::min)?;
            Some(Verdict::at_least(promise, what, Unit::Ratio, worst, limit))
        };
        let pace = at_least("pace", "of what a slow node could read", FaultKind::SlowCpu, Self::pace, limits.pace);
        let what = "times the usual rate was accepted in a surge";
        let throughput = at_least("throughput", what, FaultKind::Surge, Self::throughput, limits.throughput);
        [others, slowdown, pace, throughput].into_iter().flatten().collect()
    }

    /// Of what was accepted before the first fault, leaving out its last seconds, which the fault could overtake.
    fn usual_p99(&self) -> Option<f64> {
        let first = self.plan.episodes.iter().map(|episode| episode.from).min()?;
        let calm_until = first.saturating_sub(self.plan.scenario.limits.delivery_p99);
        Spread::of(self.delivery_times(|_, accepted| accepted.at < calm_until).0).p99()
    }

    /// What the worst of its victims admitted, over the lesser of what it could read and what there was.
    fn pace(&self, episode: &Episode) -> Option<f64> {
        let samples = self.samples.lock();
        let (start, end) = (first_from(&samples, episode.from)?, first_from(&samples, episode.until)?);
        let accepted = self.accepted_entries().filter(|(_, accepted)| (start.at..end.at).contains(&accepted.at));
        let accepted_bytes = accepted.map(|(entry, _)| entry.size).sum::<u64>() as f64;
        let paces = episode.nodes.iter().filter_map(|&node| {
            let readable = self.plan.conditions(node, episode.from).read_rate? * (end.at - start.at).as_secs_f64();
            let admitted = |sample: &Sample| sample.totals[node].admitted_bytes as f64;
            Some((admitted(end) - admitted(start)) / readable.min(accepted_bytes))
        });
        paces.reduce(f64::min)
    }

    fn throughput(&self, surge: &Episode) -> Option<f64> {
        let accepted = self.accepted_entries().filter(|(_, it)| (surge.from..surge.until).contains(&it.at)).count();
        let usual = self.plan.scenario.load.rate * (surge.until - surge.from).as_secs_f64();
        (usual > 0.0).then(|| accepted as f64 / usual)
    }
}
