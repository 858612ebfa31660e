//! What the tasks of a run share, on one machine or on each of many.

use anyhow::Result;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::Answer;
use tidewire_scenario::{Checker, Measurements, Plan};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::machine::Gauges;
use crate::node::Node;
use crate::wan::Wan;

/// Further reasons are not counted.
const REASONS_MAX: usize = 24;

/// A run whose nodes are laid out.
pub(crate) struct Run {
    pub plan: Arc<Plan>,
    pub checker: Arc<Checker>,
    /// It carries nothing if a fleet is on a real network.
    pub wan: Arc<Wan>,
    /// Those on this machine, in order.
    pub nodes: Vec<Arc<Node>>,
    /// Their numbers follow those of the nodes.
    pub attackers: Vec<Arc<Node>>,
    /// The nodes that a fault has stopped and that have not been ready since. The run waits for them.
    pub nodes_away: Mutex<BTreeSet<usize>>,
    /// How often the nodes have given each reason for a refusal.
    refusals: Mutex<BTreeMap<String, u64>>,
    began_at: Instant,
}

impl Run {
    pub fn new(
        plan: Arc<Plan>,
        checker: Arc<Checker>,
        wan: Arc<Wan>,
        nodes: Vec<Arc<Node>>,
        attackers: Vec<Arc<Node>>,
        began_at: Instant,
    ) -> Self {
        Self {
            plan,
            checker,
            wan,
            nodes,
            attackers,
            nodes_away: Mutex::default(),
            refusals: Mutex::default(),
            began_at,
        }
    }

    /// The time since the load began.
    pub fn now(&self) -> Duration {
        self.began_at.elapsed()
    }

    pub async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until(self.began_at + time).await;
    }

    /// A node or an attacker.
    pub fn machine(&self, index: usize) -> &Node {
        let place = index - self.nodes[0].index;
        self.nodes.get(place).unwrap_or_else(|| &self.attackers[place - self.nodes.len()])
    }

    pub fn note_answer(&self, answer: &Answer) {
        if let Answer::Busy { detail } = answer {
            self.note_refusal("busy", detail);
        }
    }

    /// Reasons that differ only in their figures count as one.
    pub fn note_refusal(&self, what: &str, detail: &str) {
        let words =
            detail.split(' ').map(|word| if word.contains(|it: char| it.is_ascii_digit()) { "N" } else { word });
        let reason = format!("{what}: {}", words.collect::<Vec<_>>().join(" "));
        let mut refusals = self.refusals.lock();
        if refusals.len() < REASONS_MAX || refusals.contains_key(&reason) {
            *refusals.entry(reason).or_default() += 1;
        }
    }

    pub fn note_refusals(&self, measurements: &mut Measurements) {
        measurements.counters.extend(self.refusals.lock().clone());
    }

    pub fn note_failed_dials(&self, measurements: &mut Measurements) {
        if let failures @ 1.. = self.wan.failures() {
            measurements.overloads.push(format!("{failures} dials failed for want of files, ports or memory"));
        }
    }

    /// Looks at the processes, on a thread that may block.
    pub async fn read(self: &Arc<Self>, mut gauges: Gauges, is_measured: bool) -> Result<Gauges> {
        let run = self.clone();
        let reading = spawn_blocking(move || {
            for node in run.nodes.iter().chain(&run.attackers) {
                node.has_exited().into_iter().for_each(|how| run.checker.failed(run.now(), node.index, how));
            }
            let (now, allowed) = (run.now(), run.plan.scenario.limits.heal);
            let is_healing = run.plan.episodes.iter().any(|it| (it.until..it.until + allowed).contains(&now));
            gauges.read(&run.nodes, is_measured, is_healing);
            gauges
        });
        Ok(reading.await?)
    }
}
