//! Measurements as Markdown tables.

use std::collections::BTreeMap;
use tidewire_scenario::Report;
use tidewire_scenario::report::{Heal, Unit, Verdict};
use tidewire_sim::sweep::{Row, Table};

use super::measurement::{Content, Measurement};
use crate::chart::label;

/// A heading, and a run's cell under it. The second report is the first of the same measurement.
pub(super) type Column = (&'static str, fn(&Report, &Report) -> Option<String>);

pub(super) const DELIVERY: Column = ("Last node: p50 / p99 / slowest, s", |run, _| {
    let times = run.time_to_last_node;
    times.p99().and(figures([times.p50, times.p99, times.max].map(Some), 2))
});
pub(super) const FROM_MAKING: Column = ("From making, p99, s", |run, _| figures([run.time_from_making.p99()], 2));
pub(super) const OVERHEAD: Column = ("Overhead: all / listeners / dial-only, B", |run, _| {
    figures([&run.costs.all, &run.costs.listeners, &run.costs.dial_only].map(|cost| cost.overhead), 1)
});
pub(super) const GROWTH: Column = ("Growth: listeners / dial-only, %", |run, base| {
    let kinds = [(&run.costs.listeners, &base.costs.listeners), (&run.costs.dial_only, &base.costs.dial_only)];
    let growth = kinds.map(|(many, few)| Some(100.0 * (many.overhead? / few.overhead? - 1.0)));
    figures(growth, 1).filter(|_| run.scenario.node.outbound > base.scenario.node.outbound)
});
pub(super) const HEADERS: Column = ("TCP/IP headers, B", |run, _| figures([run.costs.headers], 1));
pub(super) const DUPLICATES: Column =
    ("Duplicates, B", |run, _| figures([run.costs.overhead_by_kind.get("duplicates").copied()], 2));
pub(super) const CPU: Column = ("CPU: all / listeners, µs", |run, _| {
    figures([run.costs.all.cpu_microseconds, run.costs.listeners.cpu_microseconds], 1)
});
pub(super) const MEMORY: Column = ("Memory, MB", |run, _| figures([run.costs.all.peak_memory_mb], 0));
pub(super) const BUSY: Column = ("`busy`, %", |run, _| {
    figures([(run.made > 0).then(|| 100.0 * run.answers.busy as f64 / run.answers.total() as f64)], 1)
});
pub(super) const BUSIEST: Column = ("Busiest upload over the mean", |run, _| {
    figures([Some(run.costs.listeners.upload_mbit_worst? / run.costs.listeners.upload_mbit?)], 2)
});
pub(super) const HEAL: Column = ("Heal, s", |run, _| figures([worst_heal(run, |it| Some(it.heal_seconds))], 1));
pub(super) const STORM: Column = ("Bytes for each gained", |run, _| figures([worst_heal(run, |it| it.storm)], 3));
pub(super) const FRESH: Column =
    ("New during the heal, p99, s", |run, _| figures([worst_heal(run, |it| it.fresh.p99())], 1));
pub(super) const ORIGINS: Column = ("Origins named: by who spoke first / by all signs / for certain, %", |run, _| {
    let origins = run.origins?;
    figures([origins.first_heard, origins.informed, origins.certain].map(|share| Some(100.0 * share)), 1)
});

fn worst_heal(run: &Report, figure: fn(&Heal) -> Option<f64>) -> Option<f64> {
    run.heals.iter().filter(|heal| heal.has_backlog()).filter_map(figure).reduce(f64::max)
}

/// None if none of them was measured.
fn figures<const N: usize>(values: [Option<f64>; N], decimals: usize) -> Option<String> {
    let show = |value: Option<f64>| match value {
        None => "-".into(),
        Some(f64::INFINITY) => Unit::Seconds.show(f64::INFINITY),
        Some(value) => format!("{value:.decimals$}"),
    };
    values.iter().any(Option::is_some).then(|| values.map(show).join(" / "))
}

pub(super) fn markdown(headings: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: String = rows.map(|cells| format!("| {} |\n", cells.join(" | "))).collect();
    if rows.is_empty() {
        rows
    } else {
        format!("\n| {} |\n|{}\n{rows}", headings.join(" | "), "---|".repeat(headings.len()))
    }
}

/// A row for each run, without the columns that none of them fills.
pub(super) fn runs(measurements: &[Measurement], columns: &[Column]) -> String {
    let all = || measurements.iter().flat_map(|it| it.runs().iter().map(move |run| (it, run, &it.runs()[0])));
    let columns: Vec<_> =
        columns.iter().filter(|(_, cell)| all().any(|(_, run, base)| cell(run, base).is_some())).collect();
    let mut headings = vec!["Run", "Nodes", "tx/s", "Links"];
    headings.extend(columns.iter().map(|(heading, _)| *heading).chain(["Verdict"]));
    let rows = all().map(|(measurement, run, base)| {
        let scenario = &run.scenario;
        let size = [scenario.network.nodes as f64, scenario.load.rate, scenario.node.outbound as f64].map(label);
        let figures = columns.iter().map(|(_, cell)| cell(run, base).unwrap_or_default());
        let verdict = if is_rival(measurement) { "not Tidewire".into() } else { verdict(run) };
        [measurement.name.clone()].into_iter().chain(size).chain(figures).chain([verdict]).collect()
    });
    markdown(&headings, rows)
}

/// Another design is not held to our promises.
fn is_rival(measurement: &Measurement) -> bool {
    measurement.command.as_ref().is_some_and(|it| it.contains("--baseline") || it.contains("gossipsub-node"))
}

/// The broken promises, and the missed aims.
fn failures(run: &Report) -> (Vec<&Verdict>, Vec<&Verdict>) {
    run.verdicts.iter().filter(|it| !it.kept).partition(|it| it.breaks_promise(&run.scenario))
}

fn verdict(run: &Report) -> String {
    let (promises, aims) = failures(run);
    // What follows a semicolon is an example, with a whole ID in it.
    let show = |it: &&Verdict| format!("`{}`, {}", it.promise, it.detail.split(';').next().unwrap_or_default());
    let overload = if run.overloads.is_empty() { "" } else { "Machine overloaded. " };
    format!("{overload}{}", judgement(promises.iter().map(show), aims.iter().map(show)))
}

fn judgement(promises: impl Iterator<Item = String>, aims: impl Iterator<Item = String>) -> String {
    let lists = [("**Broke a promise:**", promises.collect::<Vec<_>>()), ("Missed an aim:", aims.collect())];
    let parts =
        lists.iter().filter(|(_, list)| !list.is_empty()).map(|(what, list)| format!("{what} {}", list.join("; ")));
    parts.reduce(|first, second| format!("{first}. {second}")).unwrap_or("Passed".into())
}

/// The rows of all sweeps, with those of one variant joined.
fn swept(measurements: &[Measurement]) -> Vec<Row> {
    let mut all = Table { commit: None, rows: Vec::new() };
    for measurement in measurements {
        let Content::Sweep(table) = &measurement.content else { continue };
        all.absorb(table.clone());
    }
    all.rows.sort_by_key(|row| (row.scenario.clone(), row.links));
    all.rows
}

pub(super) fn sweeps(measurements: &[Measurement]) -> String {
    let headings: Vec<_> =
        ["Scenario", "Nodes", "tx/s", "Links"].into_iter().chain(Table::headings()).chain(["Verdict"]).collect();
    let rows = swept(measurements).into_iter().map(|row| {
        let show = |(name, seeds): (&String, &usize)| format!("`{name}` on {seeds}");
        let only_aim =
            |(name, seeds): (&String, &usize)| (name.clone(), seeds - row.broken_promises.get(name).unwrap_or(&0));
        let aims: BTreeMap<_, _> = row.broken.iter().map(only_aim).filter(|&(_, seeds)| seeds > 0).collect();
        let verdict = judgement(row.broken_promises.iter().map(show), aims.iter().map(show));
        let size = [row.nodes as f64, row.rate, row.links as f64].map(label);
        [row.scenario.clone()].into_iter().chain(size).chain(row.results()).chain([verdict]).collect()
    });
    markdown(&headings, rows)
}

/// How many runs of Tidewire there were, how many broke a promise, and how many others missed an aim.
pub(super) fn score(measurements: &[Measurement]) -> [String; 3] {
    let (mut runs, mut broke, mut failed) = (0, 0, 0);
    for run in measurements.iter().filter(|it| !is_rival(it)).flat_map(Measurement::runs) {
        runs += 1;
        broke += usize::from(!failures(run).0.is_empty());
        failed += usize::from(run.verdicts.iter().any(|it| !it.kept));
    }
    for row in swept(measurements) {
        (runs, broke, failed) =
            (runs + row.seeds, broke + row.seeds_breaking_promises, failed + row.failed_seeds.len());
    }
    let outputs = measurements.iter().filter(|it| matches!(it.content, Content::Output(_))).count();
    match (runs, outputs) {
        (0, _) => ["see the output", "", ""].map(String::from),
        _ => [
            if outputs == 0 { label(runs as f64) } else { format!("{runs}, and {outputs} with no report") },
            if broke == 0 { "0".into() } else { format!("**{broke}**") },
            (failed - broke).to_string(),
        ],
    }
}
