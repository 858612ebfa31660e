//! The machines of a fleet: which were slowest, and what went on in them.

use anyhow::Result;
use maud::{Markup, html};
use tidewire_scenario::report::{Gauge, Machine, Machines};

use super::figures::{faults, figure};
use super::{Page, Run};
use crate::chart::{Axis, Chart, Series};

/// What is drawn second by second, with its title and the caption of its axis.
const DRAWN: [(Gauge, &str, &str); 6] = [
    (Gauge::Lag, "Lag", "ms from the OK to its last node"),
    (Gauge::Busy, "Cores busy", "%"),
    (Gauge::Stolen, "Stolen by the hypervisor", "% of the cores"),
    (Gauge::Answer, "The slowest node's answer", "ms"),
    (Gauge::RoundTrip, "TCP's round trips, beyond those intended", "ms"),
    (Gauge::PathExcess, "The probes' round trips, beyond those intended", "ms"),
];

impl Page<'_> {
    pub(super) fn machines(&self, run: &Run) -> Result<Markup> {
        let Some(machines) = &run.report.machines else { return Ok(html! {}) };
        let shown = || [&machines.median].into_iter().chain(machines.slowest());
        let chart = |(gauge, title, caption): (Gauge, &str, &'static str)| Chart {
            title: title.into(),
            x: Axis::Linear("seconds since the load began"),
            y: Axis::Linear(caption),
            series: shown().map(|machine| line(machine, gauge)).collect(),
            shades: faults(run.report),
        };
        Ok(html! {
            section {
                h2 { "The slowest machines " @if !self.is_single() { (run.label()) } }
                @for line in machines.slowest().iter().filter_map(|it| machines.explain(it)) { p { (line) } }
                (table(machines, shown()))
                p.note { "Means while the load lasted. TCP's round trips include delayed acknowledgements." }
                details { summary { "All " (machines.each.len()) " machines" } (table(machines, &machines.each)) }
                div.pair {
                    @for chart in DRAWN.into_iter().filter(|it| machines.median.means.contains_key(&it.0)).map(chart) {
                        div { h3 { (chart.title) } (figure(&chart)?) }
                    }
                }
            }
        })
    }
}

fn line(machine: &Machine, gauge: Gauge) -> Series {
    let points = machine.seconds.iter().filter_map(|(&second, readings)| {
        let intended = readings.get(&Gauge::Intended).filter(|_| gauge == Gauge::RoundTrip);
        Some((second as f64, f64::from(readings.get(&gauge)? - intended.unwrap_or(&0.0)).max(0.0)))
    });
    Series::new(&machine.name, points)
}

fn table<'a>(machines: &Machines, rows: impl IntoIterator<Item = &'a Machine>) -> Markup {
    let gauges = || Gauge::ALL.into_iter().filter(|gauge| machines.median.means.contains_key(gauge));
    html! {
        div.scrolls { table {
            tr {
                th {}
                th.number { "last for" br; "%" }
                @for (name, unit) in gauges().map(Gauge::heading) { th.number { (name) br; (unit) } }
            }
            @for machine in rows {
                tr {
                    td { (machine.name) }
                    td.number { (format!("{:.1}", 100.0 * machine.last_for)) }
                    @for gauge in gauges() { td.number { (gauge.show(&machine.means)) } }
                }
            }
        } }
    }
}
