//! The state of one node's machine at one moment, as the plan has it.

use serde::{Deserialize, Serialize};
use std::time::Duration;

use crate::{FaultKind, Plan};

/// What a node has to put up with. Rates are in bytes a second, and the default is a machine without faults or caps.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// How far ahead its wall clock is.
    pub clock_error_ms: i64,
    /// How fast its disk writes.
    pub disk_rate: Option<f64>,
    /// Whether its disk has run out of space.
    pub is_disk_full: bool,
    /// How fast it can send.
    pub uplink: Option<f64>,
    /// How fast it can receive.
    pub downlink: Option<f64>,
    /// How fast its processor gets through what it has received.
    pub read_rate: Option<f64>,
}

impl Plan {
    /// They change only at the [steps](Self::steps) of faults that strike the node.
    pub fn conditions(&self, node: usize, now: Duration) -> Conditions {
        let (clock_error_ms, cap) = (self.topology.clock_error_ms(node), self.topology.bandwidth(node));
        let mut conditions = Conditions { clock_error_ms, uplink: cap, downlink: cap, ..Conditions::default() };
        let Conditions { clock_error_ms, disk_rate, is_disk_full, uplink, downlink, read_rate } = &mut conditions;
        let load = self.scenario.load.rate * self.scenario.load.mean_size as f64;
        *uplink = uplink.iter().copied().chain(self.thin_uplink(node)).reduce(f64::min);
        for (_, episode) in self.episodes_ending_after(now).filter(|(_, it)| it.from <= now && it.strikes(node)) {
            let rate = episode.degree * if episode.kind == FaultKind::SlowCpu { load } else { 1e6 / 8.0 };
            let tighten = |cap: &mut Option<f64>| *cap = Some(cap.map_or(rate, |cap| cap.min(rate)));
            match episode.kind {
                FaultKind::ClockJump => *clock_error_ms += (episode.degree * 1e3) as i64,
                FaultKind::SlowDisk => tighten(disk_rate),
                FaultKind::FullDisk => *is_disk_full = true,
                FaultKind::ThinUplink => tighten(uplink),
                FaultKind::SlowCpu => tighten(read_rate),
                FaultKind::SlowLine => [&mut *uplink, &mut *downlink].into_iter().for_each(tighten),
                _ => {}
            }
        }
        conditions
    }

    /// The lowest cap that a node ever has, in either direction.
    pub fn tightest_cap(&self, node: usize) -> Option<f64> {
        let changes = self.episodes.iter().filter(|it| it.kind.unit().is_some() && it.strikes(node));
        let caps = changes.filter_map(|episode| self.conditions(node, episode.from).uplink);
        caps.chain(self.topology.bandwidth(node)).chain(self.thin_uplink(node)).reduce(f64::min)
    }

    fn thin_uplink(&self, node: usize) -> Option<f64> {
        self.topology.is_thin(node).then_some(2.0 * self.scenario.load.rate * self.scenario.load.mean_size as f64)
    }

    /// Whether a node's disk or clock ever does what a real one cannot be made to.
    pub fn needs_faulty_machine(&self, node: usize) -> bool {
        use FaultKind::{ClockJump, FailedSync, FullDisk, Outage, PowerLoss, SlowDisk};
        let mut kinds = self.episodes.iter().filter(|episode| episode.strikes(node)).map(|episode| episode.kind);
        self.topology.clock_error_ms(node) != 0
            || kinds.any(|kind| matches!(kind, ClockJump | FailedSync | FullDisk | Outage | PowerLoss | SlowDisk))
    }
}
