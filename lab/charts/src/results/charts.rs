//! The charts of the page of results. All are of simulations, and say so.

use tidewire_scenario::Report;

use super::measurement::Measurement;
use crate::chart::{Axis, Chart, Series, Shade, label};

/// How the names of a design's measurements begin, and what the legend calls it.
const DESIGNS: [(&str, &str); 5] = [
    ("tidewire", "Tidewire"),
    ("erlay", "Erlay, one peer a second (at 500 tx/s)"),
    ("flood-short", "Flooding, 4-byte IDs"),
    ("erlay-every-peer", "Erlay, every peer every second"),
    ("flood", "Flooding, 32-byte IDs"),
];

pub(super) fn overhead(measurements: &[Measurement]) -> Chart {
    let runs = |design| named(measurements, design);
    let point = |run: &Report| Some((run.scenario.node.outbound as f64, run.costs.all.overhead?));
    Chart {
        title: title("overhead against links", runs("tidewire").next().map(size)),
        x: Axis::Linear("outbound links"),
        y: Axis::Logarithmic("bytes per transaction, beyond its body and TCP/IP"),
        series: DESIGNS.map(|(design, name)| Series::new(name, runs(design).filter_map(point))).into(),
        shades: Vec::new(),
    }
}

pub(super) fn delivery(measurements: &[Measurement]) -> Chart {
    let runs = || named(measurements, "step");
    let series = |name, time: fn(&Report) -> f64| {
        Series::new(name, runs().map(|run| (run.scenario.network.nodes as f64, time(run))))
    };
    Chart {
        title: title(
            "delivery time against size",
            runs().next().map(|run| format!("{} tx/s", label(run.scenario.load.rate))),
        ),
        x: Axis::Logarithmic("nodes"),
        y: Axis::Linear("seconds from the OK to the last node"),
        series: vec![
            series("slowest transaction", |run| run.time_to_last_node.max),
            series("99th percentile", |run| run.time_to_last_node.p99),
            series("median", |run| run.time_to_last_node.p50),
        ],
        shades: Vec::new(),
    }
}

pub(super) fn heal(measurements: &[Measurement]) -> Chart {
    let run = named(measurements, "capped").next();
    let samples = || run.iter().flat_map(|run| &run.backlog);
    let heals = run.iter().flat_map(|run| &run.heals);
    Chart {
        title: title("a partition (shaded) and its heal", run.map(size)),
        x: Axis::Linear("seconds"),
        y: Axis::Linear("accepted transactions that a node lacks"),
        series: vec![
            Series::new("at the worst node", samples().map(|it| (it.seconds, it.worst as f64))),
            Series::new("mean over nodes", samples().map(|it| (it.seconds, it.mean))),
        ],
        shades: heals.map(|heal| Shade { name: "", span: heal.from_seconds..heal.until_seconds }).collect(),
    }
}

/// The runs that are named `STEM-NUMBER`, in the order of that number.
fn named<'a>(measurements: &'a [Measurement], stem: &'a str) -> impl Iterator<Item = &'a Report> {
    measurements
        .iter()
        .filter(move |it| it.name.rsplit_once('-').is_some_and(|it| it.0 == stem))
        .flat_map(Measurement::runs)
}

fn title(subject: &str, conditions: Option<String>) -> String {
    format!("Simulated: {subject}, {}", conditions.as_deref().unwrap_or("not measured yet"))
}

fn size(run: &Report) -> String {
    format!("{} nodes, {} tx/s", label(run.scenario.network.nodes as f64), label(run.scenario.load.rate))
}
