//! One run on many machines, none of which is in charge.
//!
//! The machines agree only on when to begin. Each works out the same plan and the same load from the seed, runs its own
//! nodes, and sends them their part of the load. So a transaction needs no name in a machine's [`Record`], only its place
//! in the load, and [`merge`](crate::merge) makes the load once more to read the records by.

mod holdings;
mod record;
mod strain;

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;
use tidewire_transaction::TransactionId;

use crate::file::require;
use crate::topology::{REGIONS, ROUND_TRIPS_MS};
use crate::{Episode, FaultKind, Latency, Plan, Scenario, ScenarioError};
pub(crate) use holdings::Holding;
pub use holdings::Holdings;
pub use record::{
    Arrivals, Attempt, CatchUp, ClockReading, Ending, Mark, Note, Outage, Read, ReadKind, Record, Second, Step, Trail,
};
pub use strain::Strain;

/// Delivery times are taken from at least this many transactions of the measured time, or from all.
pub(crate) const SAMPLED_MIN: usize = 2000;
/// How many are aimed at. The margin is for chance, and for those that are never accepted.
const SAMPLED: f64 = 2500.0;
/// Each partition adds four [`Mark`]s to a record, of up to 7 kB each.
const PARTITIONS_MAX: usize = 3;
/// A real cut may end this much earlier than the scenario's.
pub(crate) const CUT_SHIFT_MAX: Duration = Duration::from_secs(15);

/// What all the machines of a run must agree on.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    /// What is run, seed included.
    pub scenario: Scenario,
    /// The machines' names. The nodes are dealt out in this order, in even blocks.
    pub hosts: Vec<String>,
    /// The region of each, if they all have one.
    regions: Option<Vec<usize>>,
    /// When the load begins, in milliseconds since 1970.
    pub epoch_ms: u64,
    /// Whether the nodes dial each other directly, so that delays and partitions are those of the real network.
    pub real_network: bool,
}

impl Fleet {
    /// Checks that machines which cannot compare notes can run and judge a scenario. Its seed defaults to the time.
    ///
    /// Each host is a name, which may be followed by a space and its region.
    pub fn new(
        mut scenario: Scenario,
        hosts: Vec<String>,
        epoch_ms: u64,
        real_network: bool,
    ) -> Result<Self, ScenarioError> {
        use FaultKind::{Kill, OneWayPartition, Outage, Partition, Pause, PowerLoss};
        scenario.seed.get_or_insert(epoch_ms / 1000);
        let Scenario { network, node, faults, limits, .. } = &scenario;
        let one_machine = "is for runs on one machine";
        require("network.nodes", (1..=network.nodes).contains(&hosts.len()), "must give each host a node")?;
        require("network.wrong_clocks", network.wrong_clocks == 0.0, one_machine)?;
        require("hostile", !scenario.hostile.is_present(), one_machine)?;
        require("limits.drift", limits.drift.is_none(), one_machine)?;
        require("node.ttl", node.ttl > scenario.deadline(), "must outlast a run on several machines")?;
        for (index, fault) in faults.iter().enumerate() {
            let is_known = matches!(fault.kind, Partition | OneWayPartition | Pause | Kill | PowerLoss | Outage);
            require(&format!("fault.{index}.kind"), is_known, one_machine)?;
        }
        let region = |host: &String| REGIONS.iter().position(|&it| host.split_whitespace().nth(1) == Some(it));
        let regions = hosts.iter().map(region).collect();
        let hosts = hosts.iter().map(|host| host.split_whitespace().next().unwrap_or_default().into()).collect();
        let fleet = Self { scenario, hosts, regions, epoch_ms, real_network };
        let is_few = partitions(&fleet.plan([])).count() <= PARTITIONS_MAX;
        require("fault", is_few, &format!("makes more than {PARTITIONS_MAX} partitions"))?;
        if real_network {
            fleet.check_real_network()?;
        }
        Ok(fleet)
    }

    /// A real network knows machines, and not nodes.
    fn check_real_network(&self) -> Result<(), ScenarioError> {
        let has_regions = self.scenario.network.latency == Latency::Local || self.regions.is_some();
        let problem = format!("is worldwide, so each host needs one of the regions {}", REGIONS.join(", "));
        require("network.latency", has_regions, &problem)?;
        require("network.distant", self.scenario.network.distant == 0.0, "is for an emulated network")?;
        let plan = self.plan([]);
        require("fault", partitions(&plan).count() <= 1, "makes more than one partition of a real network")?;
        let is_whole =
            |cut: &Episode, node| cut.strikes(node) == cut.strikes(self.nodes_of(self.machine_of(node)).start);
        let are_whole = partitions(&plan).all(|cut| (0..plan.topology.nodes()).all(|node| is_whole(cut, node)));
        require("fault", are_whole, "makes a partition that runs through a machine")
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

    /// A machine's name, and its region if it has one.
    pub fn name_of(&self, machine: usize) -> String {
        let words = [Some(self.hosts[machine].as_str()), self.region_of(machine)];
        words.into_iter().flatten().collect::<Vec<_>>().join(" ")
    }

    /// The name of a machine's region.
    pub fn region_of(&self, machine: usize) -> Option<&'static str> {
        REGIONS.get(*self.regions.as_ref()?.get(machine)?).copied()
    }

    /// The time there and back that the real network is meant to add between two machines.
    pub fn round_trip(&self, one: usize, other: usize) -> Duration {
        let is_far = self.real_network && self.scenario.network.latency == Latency::Worldwide && one != other;
        let regions = self.regions.as_ref().filter(|_| is_far);
        Duration::from_millis(regions.map_or(0, |regions| ROUND_TRIPS_MS[regions[one]][regions[other]]))
    }

    /// The partition that someone else is to make, as the scenario has it.
    pub fn real_partition(&self) -> Option<Episode> {
        partitions(&self.plan([])).next().filter(|_| self.real_network).cloned()
    }

    /// The faults after which each node's [`CatchUp`] is noted.
    pub fn first_faults(&self) -> Vec<Episode> {
        let faults = self.plan([]).episodes.into_iter().filter(|it| it.until < self.scenario.deadline());
        faults.take(PARTITIONS_MAX).collect()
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

    /// When the bytes of every node are noted: at the deadline, and through each heal. That of a real partition may
    /// come at any second.
    pub fn marks(&self) -> BTreeSet<Duration> {
        let (heal, deadline) = (self.scenario.limits.heal, self.scenario.deadline());
        if let Some(cut) = self.real_partition() {
            let seconds = cut.until.saturating_sub(CUT_SHIFT_MAX).as_secs().max(1)..deadline.as_secs();
            return seconds.map(Duration::from_secs).chain([deadline]).collect();
        }
        let plan = self.plan([]);
        let in_heals = partitions(&plan).flat_map(|it| [0, 1, 2, 3].map(|thirds| it.until + heal * thirds / 3));
        in_heals.filter(|&time| time < deadline).chain([deadline]).collect()
    }

    /// For each partition whose time to heal ends before the run does: when it ended, and when that time does. A real
    /// one has such times only if it is known to have ended.
    pub fn heals(&self, real_end: Option<Duration>) -> Vec<Range<Duration>> {
        let plan = self.plan([]);
        let ends = partitions(&plan).filter_map(|it| if self.real_network { real_end } else { Some(it.until) });
        let heals = ends.map(|end| end..end + self.scenario.limits.heal);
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
    fn a_real_network_needs_regions_and_is_cut_between_machines() {
        let real = |text, hosts: [&str; 3]| {
            Fleet::new(Scenario::parse(text, &[]).unwrap(), hosts.map(String::from).into(), 0, true)
        };
        let hosts = ["a europe", "b asia", "c asia"];
        let fleet = real("", hosts).unwrap();
        assert_eq!([(0, 1), (1, 2), (1, 1)].map(|(one, other)| fleet.round_trip(one, other).as_millis()), [200, 50, 0]);
        assert!(real("", ["a europe", "b mars", "c"]).unwrap_err().to_string().contains("needs one of the regions"));
        let halves = "fault = [{ kind = 'partition', lasting = '1s', share = 0.5 }]";
        assert!(real(halves, hosts).unwrap_err().to_string().contains("runs through a machine"));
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
