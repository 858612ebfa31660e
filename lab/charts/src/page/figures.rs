//! The charts: how long delivery took, and what was undelivered when.

use anyhow::Result;
use maud::{Markup, PreEscaped, html};
use tidewire_scenario::Report;
use tidewire_scenario::report::{Backlog, Heal, Spread, Unit};

use super::{Page, Run, key};
use crate::chart::{Axis, Chart, Series, Shade, colour};

impl Page<'_> {
    pub(super) fn delivery(&self) -> Result<Markup> {
        let mut series: Vec<_> = self.runs.iter().map(|run| Series::new(&run.name, curve(run.report))).collect();
        let mut limits: Vec<_> = self.runs.iter().map(|run| run.report.scenario.limits.delivery_p99).collect();
        limits.dedup();
        series.extend(limits.iter().map(|limit| {
            let points = [0.0, 0.99].map(|share| (share, limit.as_secs_f64()));
            Series { is_limit: true, ..Series::new(format!("limit: {limit:?} for 99%"), points) }
        }));
        let chart = Chart {
            title: "Delivery time".into(),
            x: Axis::Nines("share of transactions"),
            y: Axis::Linear("seconds from the OK to the last node"),
            series,
            shades: Vec::new(),
        };
        let spreads = || self.runs.iter().map(|run| (run, run.report.time_to_last_node));
        Ok(html! {
            section {
                h2 { (chart.title) }
                @if spreads().all(|(_, spread)| spread.count == 0) {
                    p.note { "No transaction was timed." }
                } @else {
                    (figure(&chart)?)
                    div.scrolls { table {
                        tr { th {} @for name in ["median", "p90", "p99", "slowest"] { th.number { (name) } } }
                        @for (run, Spread { count, p50, p90, p99, max }) in spreads() {
                            tr {
                                td { (run.label()) }
                                @for time in [p50, p90, p99, max] {
                                    (run.cell(Unit::Seconds, (count > 0).then_some(time)))
                                }
                            }
                        }
                    } }
                }
                @if self.runs.iter().flat_map(|run| &run.report.heals).any(Heal::has_backlog) {
                    p.note { "What a fault keeps from a node counts towards its time to heal, and not here." }
                }
                @if spreads().any(|(_, spread)| spread.max.is_infinite()) {
                    p.note { b { "Some transactions never arrived everywhere." } " A line ends where those begin." }
                }
            }
        })
    }

    pub(super) fn backlog(&self) -> Result<Markup> {
        let line = |name: &str, run: &Run, lacking: fn(&Backlog) -> f64| {
            Series::new(name, run.report.backlog.iter().map(|backlog| (backlog.seconds, lacking(backlog))))
        };
        let series = match &self.runs[..] {
            [run] => vec![line("worst node", run, |it| it.worst as f64), line("mean", run, |it| it.mean)],
            runs => runs.iter().map(|run| line(&run.name, run, |it| it.worst as f64)).collect(),
        };
        let first = faults(self.runs[0].report);
        let are_alike = self.runs.iter().all(|run| faults(run.report) == first);
        let mut shades = if are_alike { first } else { self.runs.iter().flat_map(|it| faults(it.report)).collect() };
        shades.sort_by(|one, other| one.span.start.total_cmp(&other.span.start));
        let chart = Chart {
            title: if self.is_single() { "Backlog" } else { "Backlog at the worst node" }.into(),
            x: Axis::Linear("seconds since the load began"),
            y: Axis::Linear("transactions"),
            series,
            shades,
        };
        Ok(html! {
            section {
                h2 { (chart.title) }
                (figure(&chart)?)
                p.note {
                    "The accepted transactions that a node lacks. Under load, some are always on their way. "
                    @if !are_alike { "The runs had different faults, and those of all are marked in grey." }
                    @else if !chart.shades.is_empty() { "Faults are marked in grey." }
                }
            }
        })
    }
}

/// The names of the series go into the legend here, and not into the SVG.
pub(super) fn figure(chart: &Chart) -> Result<Markup> {
    Ok(html! {
        figure {
            figcaption {
                @for (place, Series { name, is_limit, .. }) in chart.series.iter().enumerate() {
                    @if *is_limit { span.key.limit { (name) } } @else { (key(&colour(place), name)) }
                }
            }
            div.chart role="img" aria-label=(chart.title) { (PreEscaped(chart.to_inline_svg()?)) }
        }
    })
}

/// Shares and their times. A report without a curve still gives four points.
fn curve(report: &Report) -> Vec<(f64, f64)> {
    let Spread { count, p50, p90, p99, max } = report.time_to_last_node;
    if report.delivery_curve.is_empty() && count > 100 {
        return vec![(0.5, p50), (0.9, p90), (0.99, p99), (1.0 - 1.0 / count as f64, max)];
    }
    report.delivery_curve.iter().map(|point| (point.share, point.seconds)).collect()
}

pub(super) fn faults(report: &Report) -> Vec<Shade> {
    report.heals.iter().map(|it| Shade { name: it.kind.name(), span: it.from_seconds..it.until_seconds }).collect()
}
