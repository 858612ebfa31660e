//! The results of a run. Each type prints as text for people, and is written and read as JSON.
//!
//! Times are in seconds. *Never* is infinity, which JSON writes as `null`, as it does a figure that was not measured.

mod machines;
mod phases;
mod promises;
mod text;

use serde::{Deserialize, Deserializer, Serialize};
use std::collections::BTreeMap;

use crate::{Answer, FaultKind, Scenario};
pub use machines::{Gauge, Machine, Machines, Readings};
pub(crate) use machines::{mean_of, median};
pub use phases::{Phase, Phases, Route};

/// The results of one run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The verdicts in one word.
    pub outcome: Outcome,
    /// One for each promise that the run tested.
    pub verdicts: Vec<Verdict>,
    /// How the machine fell short, if it did.
    pub overloads: Vec<String>,
    /// The transactions that clients made, warm-up included. One that was wrapped anew before any OK counts once.
    pub made: u64,
    /// How many of those some node accepted.
    pub accepted: u64,
    /// The answers to all attempts.
    pub answers: Answers,
    /// Those of nodes that no fault was overloading.
    pub unexcused_answers: Answers,
    /// The links that were up when the load ended.
    pub links_held: usize,
    /// How many there could have been.
    pub links_possible: usize,
    /// How the nodes found them, if they knew only a few seeds and the driver can tell.
    pub linking: Option<Linking>,
    /// How well spies guessed where transactions were submitted, if there were any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origins: Option<Origins>,
    /// From sending a transaction without parents to its OK.
    pub time_to_ok: Spread,
    /// The same for children, which may have to wait for a parent to be relayed.
    pub time_to_ok_with_parents: Spread,
    /// From sending a transaction without parents to a running node until it says `busy`, or is given up on.
    pub time_to_refusal: Spread,
    /// From the OK to the last connected node.
    pub time_to_last_node: Spread,
    /// From the making of a transaction to that node, which a late OK cannot flatter.
    pub time_from_making: Spread,
    /// Bytes, CPU and memory.
    pub costs: Costs,
    /// How much the nodes' own counters rose in the measured time, summed over them.
    pub counters: BTreeMap<String, u64>,
    /// How hard the driver itself was pressed.
    pub driver: BTreeMap<String, f64>,
    /// How each machine fared, if the run was on a fleet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machines: Option<Machines>,
    /// Where its time went, likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phases: Option<Phases>,
    /// One for each episode of a fault.
    pub heals: Vec<Heal>,
    /// What was run, seed included.
    pub scenario: Scenario,
    /// The command line that repeats the run, if one does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub command: Option<String>,
    /// The time from the OK to the last connected node, in more detail.
    #[serde(default)]
    pub delivery_curve: Vec<Quantile>,
    /// About once a second.
    pub backlog: Vec<Backlog>,
}

impl Report {
    /// Whether the run was in virtual time, where no driver can be pressed.
    pub fn is_simulated(&self) -> bool {
        self.driver.is_empty()
    }

    /// Whether the network could hold about as many links as its nodes were told to dial.
    pub fn has_room(&self) -> bool {
        self.scenario.has_room(self.links_possible)
    }
}

/// How a network grew from its seeds.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Linking {
    /// From the start of the first node until each had all its outbound links.
    pub time_to_all_links: Spread,
    /// The listeners' inbound links at the end, at each of [`Self::PERCENTILES`].
    pub inbound: [usize; 5],
}

impl Linking {
    /// From the least loaded listener to the most.
    pub const PERCENTILES: [usize; 5] = [0, 10, 50, 90, 100];
}

/// The shares of the transactions, of those submitted to other nodes, whose origin spies named rightly.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Origins {
    /// By blaming the first peer that told any of them.
    pub first_heard: f64,
    /// By also allowing for each path's delay, and believing a peer that asks for a receipt.
    pub informed: f64,
    /// By that request alone, which leaves no doubt.
    pub certain: f64,
}

/// The verdicts in one word, from best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Every promise was kept.
    Pass,
    /// Of a comparison: the network had too few listeners for the links, so it shows nothing about growth.
    Cramped,
    /// The machine could not keep up, so the run shows nothing about speed or cost.
    Overloaded,
    /// A machine of several left no result, so the run shows nothing but the wrong answers of the rest.
    Incomplete,
    /// A promise was broken.
    Fail,
}

impl Outcome {
    /// A pass if every promise was kept.
    pub fn of(verdicts: &[Verdict]) -> Self {
        if verdicts.iter().all(|verdict| verdict.kept) { Self::Pass } else { Self::Fail }
    }
}

/// Whether one promise was kept.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// Its name, in one word.
    pub promise: String,
    /// Whether it was.
    pub kept: bool,
    /// The evidence.
    pub detail: String,
}

/// What a figure is measured in.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Unit {
    Seconds,
    Microseconds,
    Bytes,
    Megabytes,
    MegabitsPerSecond,
    Percent,
    Ratio,
    Count,
}

impl Verdict {
    pub(crate) fn at_most(promise: &str, what: &str, unit: Unit, value: f64, limit: f64) -> Self {
        let detail = format!("{} {what} (limit {})", unit.show(value), unit.show(limit));
        Self { promise: promise.into(), kept: value <= limit, detail }
    }

    pub(crate) fn at_least(promise: &str, what: &str, unit: Unit, value: f64, limit: f64) -> Self {
        let detail = format!("{} {what} (at least {})", unit.show(value), unit.show(limit));
        Self { promise: promise.into(), kept: value >= limit, detail }
    }
}

/// How many of each [`Answer`] clients got.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are the API's codes")]
pub struct Answers {
    pub accepted: u64,
    pub busy: u64,
    pub missing_parents: u64,
    /// `clock`, `invalid`, or something malformed.
    pub refused: u64,
    pub none: u64,
}

impl Answers {
    pub(crate) fn count(&mut self, answer: Answer) {
        *match answer {
            Answer::Accepted => &mut self.accepted,
            Answer::Busy => &mut self.busy,
            Answer::MissingParents => &mut self.missing_parents,
            Answer::Clock | Answer::Invalid | Answer::Malformed => &mut self.refused,
            Answer::None => &mut self.none,
        } += 1;
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        Self {
            accepted: self.accepted + other.accepted,
            busy: self.busy + other.busy,
            missing_parents: self.missing_parents + other.missing_parents,
            refused: self.refused + other.refused,
            none: self.none + other.none,
        }
    }

    /// Of every kind.
    pub fn total(&self) -> u64 {
        self.accepted + self.busy + self.missing_parents + self.refused + self.none
    }
}

/// The distribution of some times.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Spread {
    pub count: usize,
    #[serde(deserialize_with = "time_or_never")]
    pub p50: f64,
    #[serde(deserialize_with = "time_or_never")]
    pub p90: f64,
    #[serde(deserialize_with = "time_or_never")]
    pub p99: f64,
    #[serde(deserialize_with = "time_or_never")]
    pub max: f64,
}

impl Spread {
    /// The distribution of these times, by nearest rank.
    pub fn of(mut times: Vec<f64>) -> Self {
        times.sort_unstable_by(f64::total_cmp);
        let at =
            |percent: usize| times.get((times.len() * percent).div_ceil(100).saturating_sub(1)).map_or(0.0, |it| *it);
        Self { count: times.len(), p50: at(50), p90: at(90), p99: at(99), max: at(100) }
    }

    /// The 99th percentile, if there are any times.
    pub fn p99(&self) -> Option<f64> {
        (self.count > 0).then_some(self.p99)
    }
}

/// One point of a distribution of times.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Quantile {
    /// The share of the times that come before this one.
    pub share: f64,
    /// The time.
    #[serde(deserialize_with = "time_or_never")]
    pub seconds: f64,
}

impl Quantile {
    /// From the shortest of these times to the longest, with ten points for each tenfold step into the tail.
    pub fn curve(times: &mut [f64]) -> Vec<Self> {
        times.sort_unstable_by(f64::total_cmp);
        let count = times.len() as f64;
        let tails = (0..).map(|step| count / 10_f64.powf(f64::from(step) / 10.0)).take_while(|&tail| tail >= 1.0);
        let mut places: Vec<_> = tails.map(|tail| times.len() - tail as usize).collect();
        places.dedup();
        places.into_iter().map(|place| Self { share: place as f64 / count, seconds: times[place] }).collect()
    }
}

fn time_or_never<'de, D: Deserializer<'de>>(json: D) -> Result<f64, D::Error> {
    Ok(Option::deserialize(json)?.unwrap_or(f64::INFINITY))
}

/// What relaying cost in the measured time.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    /// Over every node.
    pub all: Cost,
    /// Over those that accept inbound links.
    pub listeners: Cost,
    /// Over the rest.
    pub dial_only: Cost,
    /// The overhead of all nodes as they explain it. What they do not explain is `unattributed`.
    pub overhead_by_kind: BTreeMap<String, f64>,
    /// The bytes of TCP/IP headers that come on top, per transaction, in a run that crossed a real network.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub headers: Option<f64>,
    /// The bytes of bodies received over those of first copies, by the nodes' own count.
    pub bodies_per_transaction: Option<f64>,
}

/// What relaying cost one kind of node: the mean over those nodes, unless the name says otherwise.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    /// How many there are.
    pub nodes: usize,
    /// The bytes received beyond one copy of each transaction, per transaction.
    pub overhead: Option<f64>,
    /// The same at the worst node.
    pub overhead_worst: Option<f64>,
    /// The same bytes per second, which is the figure for an idle network.
    pub overhead_per_second: Option<f64>,
    /// Everything sent to peers, in Mbit/s.
    pub upload_mbit: Option<f64>,
    /// The same at the busiest node.
    pub upload_mbit_worst: Option<f64>,
    /// CPU time per transaction.
    pub cpu_microseconds: Option<f64>,
    /// The same time as a part of one core.
    pub cpu_percent: Option<f64>,
    /// The most that any of them ever had resident.
    pub peak_memory_mb: Option<f64>,
}

/// What happened during and after one episode of a fault.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Heal {
    /// The fault.
    pub kind: FaultKind,
    /// How many nodes it struck.
    pub nodes: usize,
    /// When it began.
    pub from_seconds: f64,
    /// When it was undone.
    pub until_seconds: f64,
    /// From then until all that it had held back was everywhere.
    #[serde(deserialize_with = "time_or_never")]
    pub heal_seconds: f64,
    /// From then until its victims served everyone again, if it was an overload.
    pub resume_seconds: Option<f64>,
    /// The bytes received in that time for each byte gained, at the worst node.
    pub storm: Option<f64>,
    /// Delivery within their side of what the struck nodes accepted while it lasted.
    pub meanwhile_struck: Spread,
    /// The same for the other side.
    pub meanwhile_others: Spread,
    /// Delivery of what was accepted during the heal and has no ancestor from before it.
    pub fresh: Spread,
    /// The same for what has such an ancestor.
    pub fresh_behind_backlog: Spread,
}

impl Heal {
    /// Whether the fault excuses late arrivals, so that there is anything to heal.
    pub fn has_backlog(&self) -> bool {
        self.kind.is_partition() || self.kind.is_stop() || self.kind.is_handicap()
    }
}

/// How many accepted transactions the nodes lack at one moment.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    /// The moment.
    pub seconds: f64,
    /// The mean over nodes.
    pub mean: f64,
    /// At the node that lacks most.
    pub worst: u64,
}

/// Runs that differ only in their outbound links, and how overhead grows from the first to each of the others.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    /// The worst of the runs' outcomes and the verdicts on growth.
    pub outcome: Outcome,
    /// On growth, for listeners and for dial-only nodes. None unless every run [had room](Report::has_room).
    pub verdicts: Vec<Verdict>,
    /// The runs.
    pub runs: Vec<Report>,
}

impl Comparison {
    /// Compares runs, the first being the one with the fewest links.
    pub fn new(runs: Vec<Report>) -> Self {
        let mut verdicts = Vec::new();
        let have_room = runs.iter().all(Report::has_room);
        for run in runs.iter().skip(1).filter(|_| have_room) {
            let (base, limit) = (&runs[0], run.scenario.limits.growth);
            let (few, many) = (base.scenario.node.outbound, run.scenario.node.outbound);
            let kinds = [
                ("listeners", base.costs.listeners.overhead, run.costs.listeners.overhead),
                ("dial-only nodes", base.costs.dial_only.overhead, run.costs.dial_only.overhead),
            ];
            for (kind, before, after) in kinds {
                let Some((before, after)) = before.zip(after) else { continue };
                let what = format!("for {kind}, from {before:.2} B at {few} links to {after:.2} B at {many}");
                verdicts.push(Verdict::at_most("growth", &what, Unit::Percent, after / before - 1.0, limit));
            }
        }
        let outcome = match runs.iter().map(|run| run.outcome).max() {
            Some(Outcome::Pass) if !have_room => Outcome::Cramped,
            None | Some(Outcome::Pass) => Outcome::of(&verdicts),
            Some(worse) => worse,
        };
        Self { outcome, verdicts, runs }
    }
}
