//! One run, or several side by side, as one HTML file.
//!
//! The page has no scripts and fetches nothing. It puts the answer first, with every reason to doubt it, and then the
//! evidence. A report may come from anyone: the templates escape all its text, and none of it goes into a chart.

mod answer;
mod figures;
mod machines;
mod setup;
mod tables;

use anyhow::{Result, ensure};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use tidewire_scenario::{Comparison, Outcome, Report};

use crate::chart;

const STYLE: &str = include_str!("page/style.css");

/// The page for these runs. If they differ only in their outbound links, it also judges how overhead grows.
pub fn page(reports: &[Report]) -> Result<String> {
    ensure!(!reports.is_empty(), "there are no runs to show");
    let page = Page::new(reports);
    let markup = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { (page.heading()) " · Tidewire" }
                style { (PreEscaped(STYLE)) }
            }
            body {
                (page.notices())
                main {
                    header { h1 { (page.heading()) } (page.conditions()) }
                    div.first.pair[page.runs.len() <= 2] { (page.answer()) (page.key_figures()) }
                    div.pair { (page.delivery()?) (page.backlog()?) }
                    (page.promises())
                    div.pair { (page.bytes_by_kind()) (page.faults()) }
                    @for run in &page.runs { (page.machines(run)?) }
                    (page.setup()?)
                }
            }
        }
    };
    Ok(markup.into_string())
}

struct Page<'a> {
    /// At least one.
    runs: Vec<Run<'a>>,
    /// If nothing but their links sets the runs apart. They are then in the order of those.
    growth: Option<Comparison>,
}

struct Run<'a> {
    report: &'a Report,
    name: String,
    colour: String,
}

impl<'a> Page<'a> {
    fn new(reports: &'a [Report]) -> Self {
        let mut reports: Vec<_> = reports.iter().collect();
        let is_about_links = differ_only_in_links(&reports);
        if is_about_links {
            reports.sort_by_key(|report| report.scenario.node.outbound);
        }
        let growth = is_about_links.then(|| Comparison::new(reports.iter().copied().cloned().collect()));
        let name = |place: usize, report: &Report| match reports.len() {
            1 => "This run".to_owned(),
            _ if is_about_links => format!("{} links", report.scenario.node.outbound),
            _ => format!("Run {}", place + 1),
        };
        let run = |(place, &report)| Run { report, name: name(place, report), colour: chart::colour(place) };
        Self { runs: reports.iter().enumerate().map(run).collect(), growth }
    }

    fn is_single(&self) -> bool {
        self.runs.len() == 1
    }

    /// A table's heading for each run.
    fn columns(&self) -> Markup {
        html! { @for run in &self.runs { th.number { @if !self.is_single() { (run.label()) } } } }
    }
}

impl Run<'_> {
    fn label(&self) -> Markup {
        key(&self.colour, &self.name)
    }

    /// Whether its times and costs say anything about Tidewire. A wrong answer fails a run even if they do not.
    fn is_quotable(&self) -> bool {
        match self.report.outcome {
            Outcome::Pass => true,
            Outcome::Fail => self.report.overloads.is_empty(),
            Outcome::Cramped | Outcome::Overloaded | Outcome::Incomplete => false,
        }
    }
}

/// Or in their seeds too. Growth from a simulated run to a real one would mean nothing.
fn differ_only_in_links(reports: &[&Report]) -> bool {
    let rest = |report: &Report| {
        let mut scenario = report.scenario.clone();
        (scenario.node.outbound, scenario.seed) = (0, None);
        (scenario, report.is_simulated())
    };
    let mut links: Vec<_> = reports.iter().map(|report| report.scenario.node.outbound).collect();
    links.sort_unstable();
    links.len() > 1
        && links.is_sorted_by(|few, many| few < many)
        && reports.iter().all(|it| rest(it) == rest(reports[0]))
}

/// A name after a dash of its colour.
fn key(colour: &str, name: &str) -> Markup {
    html! { span.key style={ "--colour:" (colour) } { (name) } }
}
