//! The first screen: what was asked, the answer, and the reasons to doubt it.

use maud::{Markup, html};
use tidewire_scenario::report::{Unit, Verdict};
use tidewire_scenario::{Comparison, Outcome, Report};

use super::{Page, Run};
use crate::chart::label;

type Figure = fn(&Report) -> Option<f64>;

/// Those that no run has are left out.
const KEY_FIGURES: [(&str, Unit, Figure); 10] = [
    ("Overhead, listeners", Unit::Bytes, |it| it.costs.listeners.overhead),
    ("Overhead, dial-only", Unit::Bytes, |it| it.costs.dial_only.overhead),
    ("Delivery, p99", Unit::Seconds, |it| it.time_to_last_node.p99()),
    ("Time to an OK, p99", Unit::Seconds, |it| it.time_to_ok.p99()),
    ("Slowest heal", Unit::Seconds, |it| {
        it.heals.iter().filter(|heal| heal.has_backlog()).map(|heal| heal.heal_seconds).reduce(f64::max)
    }),
    ("Upload, mean", Unit::MegabitsPerSecond, |it| it.costs.all.upload_mbit),
    ("Upload, busiest node", Unit::MegabitsPerSecond, |it| it.costs.all.upload_mbit_worst),
    ("CPU per transaction", Unit::Microseconds, |it| it.costs.all.cpu_microseconds),
    ("Memory, largest node", Unit::Megabytes, |it| it.costs.all.peak_memory_mb),
    ("Outbound links at the end", Unit::Count, |it| Some(per_node(it, it.links_held))),
];

impl Page<'_> {
    pub(super) fn heading(&self) -> String {
        match &self.runs[..] {
            [run] => run.report.scenario.title.clone(),
            [first, .., last] if self.growth.is_some() => {
                format!("Can the network go from {} to {}?", first.report.scenario.node.outbound, last.name)
            }
            runs => format!("{} runs side by side", runs.len()),
        }
    }

    pub(super) fn conditions(&self) -> Markup {
        let first = self.runs[0].report;
        html! {
            @if self.is_single() {
                p { (size(first)) ", " (first.scenario.node.outbound) " outbound links" }
            } @else if self.growth.is_some() {
                p { (first.scenario.title) } p { (size(first)) }
            } @else {
                @for Run { report, name, colour } in &self.runs {
                    p {
                        b { (super::key(colour, name)) } " " (report.scenario.title) ". "
                        (size(report)) ", " (report.scenario.node.outbound) " outbound links"
                    }
                }
            }
        }
    }

    /// Bands across the top of the page.
    pub(super) fn notices(&self) -> Markup {
        let simulated: Vec<_> = self.runs.iter().filter(|run| run.report.is_simulated()).map(|it| &*it.name).collect();
        html! {
            @for run in &self.runs {
                @if let Some((word, meaning)) = shortfall(run) {
                    aside.notice.warning role="alert" {
                        strong { (word) @if !self.is_single() { ": " (run.name) } } " " (meaning)
                        ul { @for reason in &run.report.overloads { li { (reason) } } }
                    }
                }
            }
            @if !simulated.is_empty() {
                aside.notice {
                    strong { "Simulated" @if simulated.len() < self.runs.len() { ": " (simulated.join(", ")) } }
                    " Virtual time, not real processes. CPU time, TCP/IP headers and packet loss are left out."
                }
            }
        }
    }

    pub(super) fn answer(&self) -> Markup {
        let worst = self.runs.iter().map(|run| run.report.outcome).max().unwrap_or(Outcome::Incomplete);
        let (class, word, sentence) = self.growth.as_ref().map_or_else(|| judge(worst), judge_links);
        html! {
            section.answer.(class) {
                h2 { (word) }
                p { (sentence) }
                ul {
                    @for verdict in self.growth_verdicts() { li { (mark(verdict)) " " (finding(verdict)) } }
                    @for run in self.runs.iter().filter(|run| run.report.outcome == Outcome::Fail) {
                        @for verdict in run.report.verdicts.iter().filter(|verdict| !verdict.kept) {
                            li { (mark(verdict)) " " (finding(verdict)) @if !self.is_single() { " · " (run.label()) } }
                        }
                    }
                }
            }
        }
    }

    /// None if the costs that they rest on may not be quoted.
    pub(super) fn growth_verdicts(&self) -> &[Verdict] {
        let are_sound = self.runs.iter().all(Run::is_quotable);
        self.growth.as_ref().filter(|_| are_sound).map_or(&[], |it| &it.verdicts)
    }

    pub(super) fn key_figures(&self) -> Markup {
        let shows_change = self.runs.len() == 2 && self.runs.iter().all(Run::is_quotable);
        let change = |figure: Figure| {
            let ratio = figure(self.runs[1].report)? / figure(self.runs[0].report)?;
            let text = if ratio < 2.0 { format!("{:+.1}%", (ratio - 1.0) * 100.0) } else { format!("×{ratio:.1}") };
            ratio.is_finite().then_some(text)
        };
        html! {
            section.scrolls {
                table {
                    tr { th { "Per node" } (self.columns()) @if shows_change { th.number { "Change" } } }
                    @for (name, unit, figure) in KEY_FIGURES {
                        @if self.runs.iter().any(|run| figure(run.report).is_some()) {
                            tr {
                                td { (name) }
                                @for run in &self.runs { (run.cell(unit, figure(run.report))) }
                                @if shows_change { td.number { b { (change(figure).unwrap_or_default()) } } }
                            }
                        }
                    }
                }
                p.note {
                    "Overhead is what a node receives for each transaction beyond one copy of it. "
                    "Delivery is the time from the OK to the last connected node."
                }
            }
        }
    }
}

impl Run<'_> {
    /// One of its figures, struck out if it may not be quoted.
    pub(super) fn cell(&self, unit: Unit, value: Option<f64>) -> Markup {
        html! {
            td.number {
                @match value.map(|value| unit.show(value)) {
                    Some(text) if self.is_quotable() => (text),
                    Some(text) => s { (text) },
                    None => "–",
                }
            }
        }
    }
}

/// A class for the style, the answer in a word, and the same in a sentence.
type Answer = (&'static str, &'static str, &'static str);

fn judge(outcome: Outcome) -> Answer {
    match outcome {
        Outcome::Pass => ("kept", "Pass", "Every promise that was tested was kept."),
        Outcome::Fail => ("broken", "Fail", "A promise was broken."),
        Outcome::Cramped => {
            ("unknown", "No answer", "The network has too few listeners for so many links. Try more nodes.")
        }
        Outcome::Overloaded => ("unknown", "No answer", "The machine could not keep up. Try fewer nodes or less load."),
        Outcome::Incomplete => ("unknown", "No answer", "A machine left no result."),
    }
}

fn judge_links(comparison: &Comparison) -> Answer {
    match comparison.outcome {
        Outcome::Pass if comparison.verdicts.is_empty() => ("unknown", "No answer", "Overhead was not measured."),
        Outcome::Pass => (
            "kept",
            "Yes, under these conditions",
            "Overhead grew within its limit, and every promise tested was kept.",
        ),
        Outcome::Fail => ("broken", "Not on this evidence", "A promise was broken."),
        outcome => judge(outcome),
    }
}

fn per_node(report: &Report, links: usize) -> f64 {
    links as f64 / report.scenario.network.nodes as f64
}

/// How the machines let a run down, and what follows from it.
fn shortfall(run: &Run) -> Option<(&'static str, &'static str)> {
    match run.report.outcome {
        Outcome::Incomplete => Some(("Incomplete", "A machine left no result. Quote no time or cost from this run.")),
        _ if !run.is_quotable() => {
            Some(("Overloaded", "The machine could not keep up. Quote no time or cost from this run."))
        }
        _ if !run.report.overloads.is_empty() => Some((
            "Overloaded in a heal",
            "The machine slowed the nodes during a heal, which may be faster than it looks.",
        )),
        _ => None,
    }
}

fn size(report: &Report) -> String {
    let scenario = &report.scenario;
    let (nodes, rate) = (label(scenario.network.nodes as f64), label(scenario.load.rate));
    let kind = if report.is_simulated() { "simulated nodes" } else { "nodes as real processes" };
    let attack = if scenario.hostile.is_present() { " under attack" } else { "" };
    let faults = match report.heals.len() {
        0 => "no faults".into(),
        1 => "1 fault".into(),
        count => format!("{count} faults"),
    };
    format!("{nodes} {kind}{attack}, {rate} tx/s for {} s, {faults}", label(scenario.duration.as_secs_f64()))
}

/// In words as well as colour.
pub(super) fn mark(verdict: &Verdict) -> Markup {
    html! { @if verdict.kept { span.mark.kept { "kept" } } @else { span.mark.broken { "BROKEN" } } }
}

fn finding(verdict: &Verdict) -> Markup {
    html! { b { (verdict.promise) } ": " (verdict.detail) }
}
