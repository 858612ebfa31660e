//! Reports as text for a terminal.

use std::fmt::{Display, Formatter, Result};

use super::{Comparison, Cost, Heal, Origins, Outcome, Report, Spread, Unit, Verdict};
use crate::Scenario;

/// Episodes beyond this many are left to the JSON.
const HEALS_SHOWN: usize = 5;
const CHART_WIDTH: usize = 80;

impl Unit {
    /// A figure and its unit, with as many digits as are worth reading.
    pub fn show(self, value: f64) -> String {
        match self {
            Self::Seconds if value.is_infinite() => "never".into(),
            _ if !value.is_finite() => "unknown".into(),
            Self::Seconds if value < 1.0 => format!("{:.0} ms", value * 1e3),
            Self::Seconds => format!("{value:.2} s"),
            Self::Microseconds => format!("{value:.1} µs"),
            Self::MegabitsPerSecond => format!("{value:.2} Mbit/s"),
            // Not "-0.00", for what is left over from a subtraction.
            Self::Bytes if value.abs() < 0.005 => "0.00 B".into(),
            Self::Bytes => format!("{value:.2} B"),
            Self::Megabytes => format!("{value:.0} MB"),
            Self::Percent => format!("{:.2}%", value * 100.0),
            Self::Count => format!("{value:.1}"),
            Self::Ratio => format!("{value:.3}"),
        }
    }
}

/// Two lines that say what is run.
impl Display for Scenario {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        let Self { title, network, node, load, warm_up, duration, .. } = self;
        writeln!(out, "{title}")?;
        write!(out, "{} nodes ({:.0}% listening), ", network.nodes, network.listening * 100.0)?;
        match &self.hostile {
            hostile if hostile.siege => write!(out, "one of them under siege, ")?,
            hostile if hostile.is_present() => write!(out, "{:.0}% of all listeners hostile, ", hostile.share * 100.0)?,
            _ => {}
        }
        write!(out, "{} outbound links, {} tx/s for {duration:?} after {warm_up:?}", node.outbound, load.rate)?;
        self.seed.map_or(Ok(()), |seed| write!(out, ", seed {seed}"))
    }
}

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        let answers = &self.answers;
        writeln!(out, "{}\n", self.scenario)?;
        writeln!(out, "Links held    {} of {} possible", self.links_held, self.links_possible)?;
        if let Some(linking) = &self.linking {
            let [least, p10, p50, p90, most] = linking.inbound;
            writeln!(out, "Inbound links {least} at the least, p10 {p10}, p50 {p50}, p90 {p90}, {most} at the most")?;
        }
        if let Some(Origins { first_heard, informed, certain }) = self.origins {
            let [first_heard, informed, certain] = [first_heard, informed, certain].map(|it| Unit::Percent.show(it));
            writeln!(
                out,
                "Origins named {first_heard} by who spoke first, {informed} by all signs, {certain} for certain"
            )?;
        }
        writeln!(out, "Transactions  {} made, {} accepted", self.made, self.accepted)?;
        write!(out, "Answers       {} accepted, {} busy, ", answers.accepted, answers.busy)?;
        writeln!(
            out,
            "{} missing parents, {} refused, {} none",
            answers.missing_parents, answers.refused, answers.none
        )?;
        if self.accepted > 0 {
            writeln!(out, "\n{:<36}{:>10}{:>10}{:>10}{:>10}", "Time", "p50", "p90", "p99", "max")?;
            if let Some(linking) = &self.linking {
                write_spread(out, "from the start to all links", &linking.time_to_all_links)?;
            }
            write_spread(out, "to OK", &self.time_to_ok)?;
            write_spread(out, "to OK, with parents", &self.time_to_ok_with_parents)?;
            write_spread(out, "to be turned away", &self.time_to_refusal)?;
            write_spread(out, "from OK to the last node", &self.time_to_last_node)?;
            write_spread(out, "from making to the last node", &self.time_from_making)?;
        }
        self.write_costs(out)?;
        let kinds = self.costs.overhead_by_kind.iter().map(|(kind, bytes)| (kind, format!("{bytes:.2}")));
        write_pairs(out, "Overhead by kind of message, B per transaction", kinds)?;
        write_pairs(out, "Counters, summed over nodes", self.counters.iter().filter(|(_, count)| **count > 0))?;
        write_pairs(out, "The harness", self.driver.iter().map(|(name, value)| (name, format!("{value:.1}"))))?;
        self.machines.iter().try_for_each(|machines| write!(out, "\n{machines}"))?;
        self.phases.iter().try_for_each(|phases| write!(out, "\n{phases}"))?;
        self.write_heals(out)?;
        writeln!(out)?;
        self.verdicts.iter().try_for_each(|verdict| writeln!(out, "{verdict}"))?;
        self.overloads.iter().try_for_each(|overload| writeln!(out, "overloaded: {overload}"))?;
        write!(out, "\n{}", self.outcome)
    }
}

impl Report {
    fn write_costs(&self, out: &mut Formatter<'_>) -> Result {
        writeln!(out, "\n{:<36}{:>10}{:>10}{:>10}", "Cost per node", "all", "listeners", "dial-only")?;
        let mut row = |name: &str, figure: fn(&Cost) -> Option<f64>| {
            if figure(&self.costs.all).is_none() {
                return Ok(());
            }
            let [all, listeners, dial_only] = [&self.costs.all, &self.costs.listeners, &self.costs.dial_only]
                .map(|cost| figure(cost).map_or("-".into(), |value| format!("{value:.2}")));
            writeln!(out, "  {name:<34}{all:>10}{listeners:>10}{dial_only:>10}")
        };
        row("overhead, B per transaction", |cost| cost.overhead)?;
        row("  at the worst node", |cost| cost.overhead_worst)?;
        row("overhead, B per second", |cost| cost.overhead_per_second)?;
        row("upload, Mbit/s", |cost| cost.upload_mbit)?;
        row("  at the worst node", |cost| cost.upload_mbit_worst)?;
        row("CPU, µs per transaction", |cost| cost.cpu_microseconds)?;
        row("CPU, % of a core", |cost| cost.cpu_percent)?;
        row("peak memory at the worst node, MB", |cost| cost.peak_memory_mb)?;
        self.costs
            .headers
            .map_or(Ok(()), |bytes| writeln!(out, "  {:<34}{bytes:>10.2}", "TCP/IP headers, B per transaction"))
    }

    fn write_heals(&self, out: &mut Formatter<'_>) -> Result {
        if self.heals.is_empty() {
            return Ok(());
        }
        let mut slowest: Vec<_> = self.heals.iter().collect();
        slowest.sort_by(|one, other| other.heal_seconds.total_cmp(&one.heal_seconds));
        if slowest.len() > HEALS_SHOWN {
            writeln!(out, "\nOf {} faults, these were the slowest to heal.", slowest.len())?;
        }
        slowest.iter().take(HEALS_SHOWN).try_for_each(|heal| write!(out, "\n{heal}"))?;

        let columns = self.backlog.chunks(self.backlog.len().div_ceil(CHART_WIDTH).max(1));
        let heights: Vec<_> = columns.filter_map(|column| column.iter().map(|backlog| backlog.worst).max()).collect();
        let peak = heights.iter().copied().max().unwrap_or(0);
        let bar = |&height: &u64| ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'][(height * 8 / (peak + 1)) as usize];
        writeln!(out, "\nBacklog at the worst node through the run, at most {peak} transactions")?;
        writeln!(out, "  {}", heights.iter().map(bar).collect::<String>())
    }
}

impl Display for Heal {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        let Self { kind, nodes, from_seconds, until_seconds, .. } = self;
        write!(out, "Fault {} of {nodes}, from {from_seconds:.0} s to {until_seconds:.0} s", kind.name())?;
        if let Some(seconds) = self.resume_seconds {
            write!(out, ". Time to resume: {}", Unit::Seconds.show(seconds))?;
        }
        if self.has_backlog() {
            write!(out, ". Time to heal: {}", Unit::Seconds.show(self.heal_seconds))?;
            self.storm.map_or(Ok(()), |storm| write!(out, "; at worst {storm:.3} bytes received for each gained"))?;
        }
        writeln!(out)?;
        write_spread(out, "meanwhile, on their side", &self.meanwhile_struck)?;
        write_spread(out, "meanwhile, among the others", &self.meanwhile_others)?;
        write_spread(out, "fresh during the heal", &self.fresh)?;
        write_spread(out, "  with an ancestor in the backlog", &self.fresh_behind_backlog)
    }
}

/// The verdicts on growth. The runs are printed by themselves.
impl Display for Comparison {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        self.verdicts.iter().try_for_each(|verdict| writeln!(out, "{verdict}"))?;
        write!(out, "\nAll {} runs together: {}", self.runs.len(), self.outcome)
    }
}

impl Display for Verdict {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        write!(out, "{:<8}{:<12}{}", if self.kept { "kept" } else { "BROKEN" }, self.promise, self.detail)
    }
}

impl Display for Outcome {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        out.write_str(match self {
            Self::Pass => "PASS: every promise tested was kept.",
            Self::Cramped => "NO ANSWER: the network has too few listeners for so many links. Try more nodes.",
            Self::Overloaded => {
                "OVERLOADED: this machine could not keep up, so quote nothing. Try fewer nodes or less load."
            }
            Self::Incomplete => "INCOMPLETE: a machine left no result, so quote nothing.",
            Self::Fail => "FAIL: a promise was broken.",
        })
    }
}

fn write_spread(out: &mut Formatter<'_>, name: &str, spread: &Spread) -> Result {
    if spread.count == 0 {
        return Ok(());
    }
    let [p50, p90, p99, max] = [spread.p50, spread.p90, spread.p99, spread.max].map(|time| Unit::Seconds.show(time));
    writeln!(out, "  {name:<34}{p50:>10}{p90:>10}{p99:>10}{max:>10}")
}

/// Names and values in two columns, under a heading unless there are none.
fn write_pairs<'a>(
    out: &mut Formatter<'_>,
    heading: &str,
    pairs: impl Iterator<Item = (&'a String, impl Display)>,
) -> Result {
    let cells: Vec<_> = pairs.map(|(name, value)| format!("  {name:<34}{value:>10}")).collect();
    if !cells.is_empty() {
        writeln!(out, "\n{heading}")?;
    }
    cells.chunks(2).try_for_each(|row| writeln!(out, "{}", row.join("  ")))
}
