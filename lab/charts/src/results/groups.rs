//! The sections of the page, one for each folder of `results/`. `results/regenerate.sh` says what is run for each.

use super::charts;
use super::measurement::Measurement;
use super::tables::{
    BUSIEST, BUSY, CPU, Column, DELIVERY, DUPLICATES, FRESH, FROM_MAKING, GROWTH, HEADERS, HEAL, MEMORY, ORIGINS,
    OVERHEAD, STORM,
};
use crate::chart::Chart;

type Draw = fn(&[Measurement]) -> Chart;

pub(super) struct Group {
    pub name: &'static str,
    pub title: &'static str,
    pub about: &'static str,
    pub columns: &'static [Column],
    /// Its file's name, and how it is drawn.
    pub chart: Option<(&'static str, Draw)>,
}

const fn group(name: &'static str, title: &'static str, columns: &'static [Column], about: &'static str) -> Group {
    Group { name, title, about, columns, chart: None }
}

impl Group {
    const fn with_chart(self, file: &'static str, draw: Draw) -> Self {
        Self { chart: Some((file, draw)), ..self }
    }
}

const STEADY: &[Column] = &[DELIVERY, OVERHEAD, GROWTH, CPU, MEMORY];
const HARD: &[Column] = &[DELIVERY, HEAL, OVERHEAD, DUPLICATES, BUSY, CPU, MEMORY];
const FLOOD: &[Column] = &[DELIVERY, OVERHEAD, GROWTH, DUPLICATES, BUSIEST];

#[rustfmt::skip]
pub(super) const GROUPS: &[Group] = &[
    group("fleet", "Fleet: many machines", &[DELIVERY, OVERHEAD, GROWTH, HEADERS, HEAL, STORM, FRESH, CPU],
        "The aims, for 10,000 nodes at 7,000 tx/s: 3 s at p99, 6 B of overhead (listeners 12), a growth of 15%, and a heal \
         in 30 s for 1.1 bytes for each gained. Times are those of a sample. Headers depend on the machines' MTU. \
         [How a fleet is run](fleet.md)."),
    group("peak", "Real: the peak", STEADY,
        "The aims, at 32 links: 5.5 B of overhead, 1.0 s at p99, 2.5 s for the slowest, and 60% of the first design's CPU, \
         which was 8 µs (listeners 10). CPU varies by a third between machines."),
    group("light", "Real: lighter traffic", STEADY,
        "Probes and frames are paid for by the second, so each transaction costs more when there are few. The aims: a growth \
         under 30% at 70 tx/s, and at 700 tx/s 60% of the first design's 27 µs. `demo` is the README's first run."),
    group("heal", "Real: a 90 s partition", &[HEAL, STORM, FRESH, DELIVERY, BUSY, MEMORY],
        "Two halves, with the load going on. The aim is 15 s. All nodes catch up at once, on one machine's cores."),
    group("faults", "Real: faults and overload", HARD,
        "Each is the scenario file of its name. `crashes` is the peak with a kill every 2 s and a pause every 3 s, for which the aim is 2.5 s at p99."),
    group("clocks", "Real: wrong clocks", STEADY,
        "5% of the clients' clocks, or all of them, are wrong by up to 90 s. The aims: 1.2 and 1.6 times the CPU of \
         [the peak](#real-the-peak), and 10 s for the slowest."),
    group("attacks", "Real: attackers", HARD,
        "Three listeners in ten attack in a mix of [ways](threat-model.md#the-attacks), or all of one node's peers do but a single outbound one."),
    group("tenfold", "Real: ten times the peak and more", &[DELIVERY, BUSY, DUPLICATES, CPU, MEMORY],
        "The aim is 120,000 tx/s with every promise kept."),
    group("gossipsub", "Real: beside GossipSub", &[FROM_MAKING, DELIVERY, OVERHEAD, CPU, MEMORY],
        "rust-libp2p's GossipSub, [on the same load and network](../benchmarks/gossipsub), with its default mesh or a lean one of 3. \
         It bundles 100 ms of a node's payments in a message. It stores nothing, keeps no order and cannot heal a partition. \
         Tidewire's time from making includes a child's wait for its parent to be relayed."),
    group("pool", "Real: a full pool", &[],
        "Three nodes with a whole lifetime of the peak on a real disk, a new node that copies it, and one node's intake. \
         The aims: 256 MB of memory, an API within 5 s of a kill, 100,000 tx/s copied, and an OK in 50 ms at p99."),
    group("size", "Simulated: up to 60,000 nodes", &[DELIVERY, BUSIEST],
        "All sizes run with the same defaults. `step` is one second of the peak after a warm-up at 100 tx/s, and `steady` is 20 s at \
         500 tx/s. The aims: 1.5 s at p99, and the busiest listener uploading at most 2.3 times the mean. \
         [What so short a run bends](simulator.md#what-is-scaled-down-at-60000-nodes).").with_chart("delivery.svg", charts::delivery),
    group("flood", "Simulated: the flood", FLOOD,
        "The aims. `thousand`: 5 B (listeners 11) and a growth of 10%. `churn`, where a listener fails every 2 s: 3 s and 1 B of \
         duplicates. `uneven`, with thin and distant nodes: 1.5 times the usual p99. `grown` was built up node by node."),
    group("links", "Simulated: beside flooding and Erlay", &[OVERHEAD, DELIVERY],
        "The other designs are at [their best settings](../journal/decisions/baselines.md). Erlay with one peer a second runs at a lower rate, \
         which hardly changes its cost.").with_chart("overhead.svg", charts::overhead),
    group("partition", "Simulated: a 90 s partition", &[HEAL, STORM, FRESH, DELIVERY, BUSY],
        "`capped` has lines of 500 Mbit/s for listeners and 150 for the rest. `even` predicts [the real run](#real-a-90-s-partition), \
         and `peak` [the real peak](#real-the-peak); the aim is to be within 25% of each.").with_chart("heal.svg", charts::heal),
    group("hostile", "Simulated: attackers among 10,000 nodes", &[DELIVERY, OVERHEAD, DUPLICATES, BUSY],
        "Three listeners in ten attack, in one [way](threat-model.md#the-attacks) or a mix. The aims: 10 s at p99, and 20 B."),
    group("origins", "Simulated: spies", &[ORIGINS, DELIVERY],
        "How often [spies](simulator.md#spies) that hold 5% or 30% of the listeners name the node that a transaction was submitted to. \
         The aim is to do no worse than flooding."),
    group("own-size", "Simulated: every scenario at its own size", &[],
        "The files of [`scenarios/`](../scenarios), up to 1,000 nodes: partitions, overloads, slow paths and processors, thin uplinks, \
         sieges and wrong clocks. Each says what it tests, and has its own limits."),
    group("sweep", "Simulated: every scenario over many seeds", &[],
        "The same files, [shrunk](simulator.md#the-sweep), which makes overhead and CPU higher than at the peak. Each figure is the \
         worst over the seeds, and a verdict says on how many it failed. The aim is that 20 fresh seeds all pass."),
    group("search", "Simulated: the search for bugs", &[],
        "Each seed [draws a network, a load and faults](simulator.md#the-search-for-bugs). The aim is that 20,000 pass."),
];
