//! One run on many machines, none of which is in charge.
//!
//! The machines never talk about the run. Each works out the same plan and the same load from the seed, runs its own
//! nodes, and sends them their part of the load. So a transaction needs no name in a machine's [`Record`], only its place
//! in the load, and [`merge`](crate::merge) makes the load once more to read the records by.

mod holdings;
mod record;

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;
use tidewire_transaction::TransactionId;

use crate::file::require;
use crate::{Episode, FaultKind, Plan, Scenario, ScenarioError};
pub(crate) use holdings::Holding;
pub use holdings::Holdings;
pub use record::{Arrivals, Attempt, ClockReading, Ending, Mark, Note, Outage, Record, Second};

/// Delivery times are taken from at least this many transactions of the measured time, or from all.
pub(crate) const SAMPLED_MIN: usize = 2000;
/// How many are aimed at. The margin is for chance, and for those that are never accepted.
const SAMPLED: f64 = 2500.0;
/// Each partition adds four [`Mark`]s to a record, of up to 7 kB each.
const PARTITIONS_MAX: usize = 3;

/// What all the machines of a run must agree on.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    /// What is run, seed included.
    pub scenario: Scenario,
    /// The machines' names. The nodes are dealt out in this order, in even blocks.
    pub hosts: Vec<String>,
    /// When the load begins, in milliseconds since 1970.
    pub epoch_ms: u64,
    /// Whether someone else makes the scenario's partitions, in the real network.
    pub real_partitions: bool,
}

impl Fleet {
    /// Checks that machines which cannot compare notes can run and judge a scenario. Its seed defaults to the time.
    pub fn new(
        mut scenario: Scenario,
        hosts: Vec<String>,
        epoch_ms: u64,
        real_partitions: bool,
    ) -> Result<Self, ScenarioError> {
        use FaultKind::{Kill, OneWayPartition, Partition, Pause, PowerLoss};
        scenario.seed.get_or_insert(epoch_ms / 1000);
        let Scenario { network, node, faults, limits, .. } = &scenario;
        let one_machine = "is for runs on one machine";
        require("network.nodes", (1..=network.nodes).contains(&hosts.len()), "must give each host a node")?;
        require("network.wrong_clocks", network.wrong_clocks == 0.0, one_machine)?;
        require("hostile", !scenario.hostile.is_present(), one_machine)?;
        require("limits.drift", limits.drift.is_none(), one_machine)?;
        require("node.ttl", node.ttl > scenario.deadline(), "must outlast a run on several machines")?;
        for (index, fault) in faults.iter().enumerate() {
            let is_known = matches!(fault.kind, Partition | OneWayPartition | Pause | Kill | PowerLoss);
            require(&format!("fault.{index}.kind"), is_known, one_machine)?;
        }
        let fleet = Self { scenario, hosts, epoch_ms, real_partitions };
        let is_few = partitions(&fleet.plan([])).count() <= PARTITIONS_MAX;
        require("fault", is_few, &format!("makes more than {PARTITIONS_MAX} partitions"))?;
        Ok(fleet)
    }

    /// The plan, in which each outage of a machine is a loss of power to its nodes. They change nothing else in it.
    pub fn plan(&self, outages: impl IntoIterator<Item = (usize, Outage)>) -> Plan {
        let mut plan = Plan::new(self.scenario.clone(), self.scenario.seed.unwrap_or_default());
        plan.episodes.extend(outages.into_iter().map(|(machine, Outage { from, until, .. })| Episode {
            kind: FaultKind::PowerLoss,
            degree: 0.0,
            from,
            until,
            nodes: self.nodes_of(machine).collect(),
        }));
        plan.episodes.sort_by_key(|episode| episode.until);
        plan
    }

    /// The nodes that a machine runs.
    pub fn nodes_of(&self, machine: usize) -> Range<usize> {
        let first_of = |machine: usize| (machine * self.scenario.network.nodes).div_ceil(self.hosts.len());
        first_of(machine)..first_of(machine + 1)
    }

    /// The machine that runs a node.
    pub fn machine_of(&self, node: usize) -> usize {
        node * self.hosts.len() / self.scenario.network.nodes
    }

    /// One in so many transactions is timed.
    pub fn sample(&self) -> u32 {
        ((self.scenario.load.rate * self.scenario.duration.as_secs_f64() / SAMPLED) as u32).max(1)
    }

    /// Whether this one is.
    pub fn is_sampled(&self, id: &TransactionId) -> bool {
        id.sample_number().is_multiple_of(self.sample())
    }

    /// When the clients give up. Nobody can know that all is delivered, so every run lasts until its deadline, and the
    /// rest of the drain is for what was accepted last.
    pub fn clients_leave_at(&self) -> Duration {
        self.scenario.load_end() + self.scenario.drain / 4
    }

    /// When the bytes of every node are noted: at the deadline, and through each heal.
    pub fn marks(&self) -> BTreeSet<Duration> {
        let (heal, deadline) = (self.scenario.limits.heal, self.scenario.deadline());
        let plan = self.plan([]);
        let in_heals = partitions(&plan).flat_map(|it| [0, 1, 2, 3].map(|thirds| it.until + heal * thirds / 3));
        in_heals.filter(|&time| time < deadline).chain([deadline]).collect()
    }

    /// For each partition whose time to heal ends before the run does: when it ended, and when that time does.
    pub fn heals(&self) -> Vec<Range<Duration>> {
        let plan = self.plan([]);
        let heals = partitions(&plan).map(|it| it.until..it.until + self.scenario.limits.heal);
        heals.filter(|heal| heal.end < self.scenario.deadline()).collect()
    }
}

pub(crate) fn partitions(plan: &Plan) -> impl Iterator<Item = &Episode> {
    plan.episodes.iter().filter(|episode| episode.kind.is_partition())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fleet(text: &str, machines: usize) -> Result<Fleet, ScenarioError> {
        Fleet::new(Scenario::parse(text, &[]).unwrap(), vec![String::new(); machines], 0, false)
    }

    #[test]
    fn every_node_is_on_one_machine_and_the_shares_are_even() {
        for machines in 1..=23 {
            let fleet = fleet("network.nodes = 23", machines).unwrap();
            let blocks = || (0..machines).map(|machine| fleet.nodes_of(machine));
            assert!(blocks().flatten().eq(0..23));
            assert!(blocks().all(|block| block.len().abs_diff(23 / machines) <= 1));
            assert!((0..23).all(|node| fleet.nodes_of(fleet.machine_of(node)).contains(&node)));
        }
    }

    #[test]
    fn clients_may_have_wrong_clocks() {
        fleet(include_str!("../../../scenarios/partition-crowded.toml"), 8).unwrap();
    }

    #[test]
    fn what_cannot_be_judged_apart_is_refused() {
        let complaint = |text| fleet(text, 4).unwrap_err().to_string();
        assert_eq!(complaint("network.nodes = 3"), "`network.nodes` must give each host a node");
        assert!(complaint("fault = [{ kind = 'wipe', lasting = '1s' }]").starts_with("`fault.0.kind`"));
        assert!(complaint("node.ttl = '1m'").starts_with("`node.ttl`"));
    }
}
