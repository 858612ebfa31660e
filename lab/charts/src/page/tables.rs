//! The evidence that is better read than drawn: verdicts, bytes and faults.

use maud::{Markup, html};
use std::collections::BTreeSet;
use tidewire_scenario::report::{Heal, Unit, Verdict};

use super::answer::mark;
use super::{Page, Run};

/// Of each run's faults, only so many are listed: the slowest to heal.
const FAULTS_LISTED: usize = 6;

impl Page<'_> {
    pub(super) fn promises(&self) -> Markup {
        let mut promises = Vec::new();
        for verdict in self.runs.iter().flat_map(|run| &run.report.verdicts) {
            if !promises.contains(&&verdict.promise) {
                promises.push(&verdict.promise);
            }
        }
        let evidence = |verdict: &Verdict| html! { p { (mark(verdict)) span { (verdict.detail) } } };
        html! {
            section.promises {
                h2 { "The promises" }
                @if !self.runs.iter().all(Run::is_quotable) {
                    p.note { "See the notice at the top: of such a run, only a wrong answer counts." }
                }
                @if !self.growth_verdicts().is_empty() {
                    div.promise {
                        h3 { "growth" }
                        div { @for verdict in self.growth_verdicts() { (evidence(verdict)) } }
                    }
                }
                @for promise in promises {
                    div.promise {
                        h3 { (promise) }
                        @for run in &self.runs {
                            @let verdicts = run.report.verdicts.iter().filter(|it| it.promise == *promise);
                            div {
                                @if !self.is_single() { (run.label()) }
                                @if verdicts.clone().count() == 0 { p.note { "not tested" } }
                                @for verdict in verdicts { (evidence(verdict)) }
                            }
                        }
                    }
                }
            }
        }
    }

    pub(super) fn bytes_by_kind(&self) -> Markup {
        let bytes = |run: &Run, kind: &str| run.report.costs.overhead_by_kind.get(kind).copied();
        let most = |kind: &str| self.runs.iter().filter_map(|run| bytes(run, kind)).fold(0.0, f64::max);
        let kinds: BTreeSet<_> = self.runs.iter().flat_map(|run| run.report.costs.overhead_by_kind.keys()).collect();
        let mut kinds = Vec::from_iter(kinds);
        kinds.sort_by(|one, other| most(other).total_cmp(&most(one)));
        let scale = kinds.first().map_or(0.0, |kind| most(kind)).max(f64::MIN_POSITIVE);
        let bar = |run: &Run, kind: &str| {
            let width = format!("{:.1}%", 100.0 * bytes(run, kind).unwrap_or(0.0).max(0.0) / scale);
            html! { svg aria-hidden="true" { rect width=(width) height="100%" fill=(run.colour) {} } }
        };
        html! {
            section {
                h2 { "Overhead by kind of message" }
                @if kinds.is_empty() { p.note { "It was not measured." } } @else {
                    div.scrolls { table {
                        tr { th colspan="2" { "Per transaction" } (self.columns()) }
                        @for kind in kinds {
                            tr {
                                td { (kind) }
                                td.bars { @for run in &self.runs { (bar(run, kind)) } }
                                @for run in &self.runs { (run.cell(Unit::Bytes, bytes(run, kind))) }
                            }
                        }
                        tr.total {
                            td colspan="2" { "all" }
                            @for run in &self.runs { (run.cell(Unit::Bytes, run.report.costs.all.overhead)) }
                        }
                    } }
                    p.note { "The mean over nodes. The total is measured from outside; the split is their own." }
                }
            }
        }
    }

    pub(super) fn faults(&self) -> Markup {
        html! {
            section {
                h2 { "Faults" }
                @if self.runs.iter().all(|run| run.report.heals.is_empty()) { p.note { "None was injected." } }
                @for run in self.runs.iter().filter(|run| !run.report.heals.is_empty()) {
                    @if !self.is_single() { h3 { (run.label()) } }
                    (run.faults())
                }
            }
        }
    }
}

impl Run<'_> {
    fn faults(&self) -> Markup {
        let mut listed: Vec<&Heal> = self.report.heals.iter().collect();
        listed.sort_by(|one, other| other.heal_seconds.total_cmp(&one.heal_seconds));
        listed.truncate(FAULTS_LISTED);
        listed.sort_by(|one, other| one.from_seconds.total_cmp(&other.from_seconds));
        html! {
            div.scrolls { table {
                tr { th { "Kind" } @for name in ["Nodes", "When", "Time to heal"] { th.number { (name) } } }
                @for heal in &listed {
                    tr {
                        td { (heal.kind.name()) }
                        td.number { (heal.nodes) }
                        td.number { (format!("{:.0} to {:.0} s", heal.from_seconds, heal.until_seconds)) }
                        (self.cell(Unit::Seconds, heal.has_backlog().then_some(heal.heal_seconds)))
                    }
                }
            } }
            @if listed.len() < self.report.heals.len() {
                p.note { "Of " (self.report.heals.len()) " faults, these were the slowest to heal." }
            }
        }
    }
}
