//! What the relaying cost: bytes, CPU and memory.
//!
//! Overhead is the bytes that a node received in the measured time, less those of the transactions that it admitted in
//! that same time and had not accepted from a client. Both ends of that time lie under full load, so what is in flight
//! at one end cancels what is in flight at the other. A run with no warm-up, or one at a lower rate, starts with
//! little in flight, and is therefore measured to the end of its drain.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

use super::Checker;
use crate::report::{Backlog, Cost, Costs};

/// The kind of message that is not overhead.
const FIRST_COPIES: &str = "transactions";

/// The bytes that a node has exchanged with its peers, counted from outside it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Traffic {
    pub received: u64,
    pub sent: u64,
}

/// What a driver has measured besides what it told the checker along the way. Any of it may be left empty.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Measurements {
    /// The bytes received in the measured time by kind of message, by the nodes' own count, summed over them.
    pub received_by_kind: BTreeMap<String, u64>,
    /// How much their other counters rose in that time, summed likewise.
    pub counters: BTreeMap<String, u64>,
    /// For each node.
    pub usage: Vec<Usage>,
    /// What the nodes took up, about once a second through the measured time.
    #[serde(skip)]
    pub footprints: Vec<Footprint>,
    /// The links that were up when the load ended.
    pub links_held: usize,
    /// How the nodes found them. Only the simulator can tell.
    #[serde(skip)]
    pub linking: Option<crate::report::Linking>,
    /// How well spies guessed. Only the simulator has any.
    #[serde(skip)]
    pub origins: Option<crate::report::Origins>,
    /// How hard the driver itself was pressed, by name.
    pub driver: BTreeMap<String, f64>,
    /// Reasons to think that the driver or its machine could not keep up. With any, a run cannot pass.
    pub overloads: Vec<String>,
    /// Reasons to think that the machine slowed the nodes in a heal. They leave a pass standing, but not a failure.
    pub heal_overloads: Vec<String>,
}

/// What one node's process used.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time, in the measured time.
    pub cpu: Duration,
    /// The most bytes that it ever had resident, which are none in the simulator.
    pub peak_memory: u64,
}

/// The bytes that the largest node takes up at one moment.
#[derive(Debug, Clone, Copy, Default)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Footprint {
    pub memory: u64,
    pub disk: u64,
}

/// One node's running totals.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Totals {
    pub traffic: Traffic,
    pub admitted: u64,
    pub admitted_bytes: u64,
    pub accepted_bytes: u64,
}

#[derive(Clone)]
pub(super) struct Sample {
    pub at: Duration,
    pub totals: Vec<Totals>,
    pub backlog: Backlog,
}

/// What one node did between two samples.
struct Change {
    received: f64,
    sent: f64,
    admitted: f64,
    /// The bytes of the transactions that it needed from its peers.
    gained: f64,
}

impl Change {
    fn between(start: &Sample, end: &Sample, node: usize) -> Self {
        let rise = |total: fn(&Totals) -> u64| total(&end.totals[node]) as f64 - total(&start.totals[node]) as f64;
        Self {
            received: rise(|totals| totals.traffic.received),
            sent: rise(|totals| totals.traffic.sent),
            admitted: rise(|totals| totals.admitted),
            gained: rise(|totals| totals.admitted_bytes) - rise(|totals| totals.accepted_bytes),
        }
    }
}

impl Checker {
    /// When the measured time ends, if that is before the run does.
    pub fn measured_until(&self) -> Option<Duration> {
        let scenario = &self.plan.scenario;
        (!scenario.warm_up.is_zero() && scenario.load.warm_up_rate.is_none()).then(|| scenario.load_end())
    }

    pub(super) fn costs(&self, measurements: &Measurements) -> Costs {
        let samples = self.samples.lock();
        let end = first_from(&samples, self.measured_until().unwrap_or(Duration::MAX));
        let ends = first_from(&samples, self.plan.scenario.warm_up).zip(end);
        ends.map_or_else(Costs::default, |(start, end)| self.costs_between(start, end, measurements, |_| true))
    }

    pub(super) fn costs_between(
        &self,
        start: &Sample,
        end: &Sample,
        measurements: &Measurements,
        is_counted: impl Fn(usize) -> bool,
    ) -> Costs {
        let topology = &self.plan.topology;
        let cost_of = |belongs: &dyn Fn(usize) -> bool| {
            let nodes: Vec<_> = (0..topology.nodes()).filter(|&node| is_counted(node) && belongs(node)).collect();
            cost(&nodes, start, end, &measurements.usage)
        };
        let all = cost_of(&|_| true);

        let admitted: f64 = (0..topology.nodes()).map(|node| Change::between(start, end, node).admitted).sum();
        let overhead_kinds = measurements.received_by_kind.iter().filter(|(kind, _)| *kind != FIRST_COPIES);
        let per_transaction = |(kind, &bytes): (&String, &u64)| Some((kind.clone(), ratio(bytes as f64, admitted)?));
        let mut overhead_by_kind: BTreeMap<_, _> = overhead_kinds.filter_map(per_transaction).collect();
        if let Some(overhead) = all.overhead.filter(|_| !overhead_by_kind.is_empty()) {
            let explained: f64 = overhead_by_kind.values().sum();
            overhead_by_kind.insert("unattributed".into(), overhead - explained);
        }
        let bytes_of = |kind| measurements.received_by_kind.get(kind).map_or(0.0, |&bytes| bytes as f64);
        Costs {
            listeners: cost_of(&|node| topology.listens(node)),
            dial_only: cost_of(&|node| !topology.listens(node)),
            all,
            overhead_by_kind,
            headers: None,
            bodies_per_transaction: ratio(bytes_of(FIRST_COPIES) + bytes_of("duplicates"), bytes_of(FIRST_COPIES)),
        }
    }

    /// The most bytes that any node received for each that it gained, over some time.
    pub(super) fn storm(&self, from: Duration, until: Duration) -> Option<f64> {
        let samples = self.samples.lock();
        let (start, end) = (samples.iter().rfind(|sample| sample.at <= from)?, first_from(&samples, until)?);
        let changes = (0..self.nodes.len()).map(|node| Change::between(start, end, node));
        changes.filter_map(|change| ratio(change.received, change.gained)).reduce(f64::max)
    }
}

/// The first sample taken at or after `time`, or else the last.
pub(super) fn first_from(samples: &[Sample], time: Duration) -> Option<&Sample> {
    samples.iter().find(|sample| sample.at >= time).or(samples.last())
}

fn cost(nodes: &[usize], start: &Sample, end: &Sample, usage: &[Usage]) -> Cost {
    let changes: Vec<_> = nodes.iter().map(|&node| Change::between(start, end, node)).collect();
    let usage: Vec<_> = nodes.iter().filter_map(|&node| usage.get(node)).collect();
    let seconds = (end.at - start.at).as_secs_f64();
    let node_seconds = seconds * nodes.len() as f64;
    let admitted: f64 = changes.iter().map(|change| change.admitted).sum();
    let excess: f64 = changes.iter().map(|change| change.received - change.gained).sum();
    let cpu_seconds = usage.iter().map(|usage| usage.cpu.as_secs_f64()).reduce(|sum, more| sum + more);
    let mbit = |bytes: f64| bytes * 8.0 / 1e6;
    Cost {
        nodes: nodes.len(),
        overhead: ratio(excess, admitted),
        overhead_worst: changes.iter().filter_map(|it| ratio(it.received - it.gained, it.admitted)).reduce(f64::max),
        overhead_per_second: ratio(excess, node_seconds),
        upload_mbit: ratio(mbit(changes.iter().map(|change| change.sent).sum()), node_seconds),
        upload_mbit_worst: changes.iter().filter_map(|change| ratio(mbit(change.sent), seconds)).reduce(f64::max),
        cpu_microseconds: cpu_seconds.and_then(|cpu| ratio(cpu * 1e6, admitted)),
        cpu_percent: cpu_seconds.and_then(|cpu| ratio(cpu * 100.0, node_seconds)),
        peak_memory_mb: usage.iter().map(|it| it.peak_memory as f64 / 1e6).reduce(f64::max).filter(|&mb| mb > 0.0),
    }
}

fn ratio(dividend: f64, divisor: f64) -> Option<f64> {
    (divisor > 0.0).then(|| dividend / divisor)
}
