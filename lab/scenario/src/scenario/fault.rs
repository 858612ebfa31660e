//! A `[[fault]]` of a scenario file.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Something that goes wrong, once or again and again.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// When it first happens, counted from the end of the warm-up.
    #[serde(default, with = "humantime_serde")]
    pub at: Duration,
    /// How long until it is undone.
    #[serde(with = "humantime_serde")]
    pub lasting: Duration,
    /// Makes it recur this often on average. Gaps and lengths are then drawn from half to one and a half times theirs.
    #[serde(default, with = "humantime_serde")]
    pub every: Option<Duration>,
    /// It strikes this share of the nodes: the first ones, which are a fair sample of regions and listeners.
    pub share: Option<f64>,
    /// It strikes this many nodes, drawn anew each time. With neither `share` nor `count`, one.
    pub count: Option<usize>,
    /// Whether they are drawn among the listeners alone. A `share` is then of those, rounded up.
    #[serde(default)]
    pub listeners: bool,
    /// Whether it also strikes the first of `load.gateways`.
    #[serde(default)]
    pub gateway: bool,
    /// How bad it is, for the kinds that have a [unit](FaultKind::unit).
    pub degree: Option<f64>,
}

/// What a fault does to the nodes that it strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// Nothing passes between them and the rest, and nobody is told. Clients still reach every node.
    Partition,
    /// They hear the rest, but the rest do not hear them.
    OneWayPartition,
    /// Nothing passes between them and this share of the others. The network stays in one piece, so it excuses nothing.
    PartialPartition,
    /// Every round trip to or from them takes this much longer, which excuses nothing either.
    LongPaths,
    /// They can read only this many times the load's bytes, which must slow nobody else.
    SlowCpu,
    /// They are frozen, and then woken.
    Pause,
    /// They are killed, and then started on their old folders.
    Kill,
    /// The same, and what they had not synced is dropped or torn.
    PowerLoss,
    /// A loss of power that no connection is told of. Their clients fail over to another node.
    Outage,
    /// One sync fails and loses what it was to save. They may stop; in the end they are killed and started again.
    FailedSync,
    /// They are killed, and then started on empty folders.
    Wipe,
    /// Their disks write no faster than this.
    SlowDisk,
    /// Their disks let no file grow.
    FullDisk,
    /// They send no faster than this, and are still held to every promise.
    ThinUplink,
    /// They send and receive no faster than this, which must slow nobody else.
    SlowLine,
    /// Their clocks jump forward by this much, or back if it is negative, and in the end are put right.
    ClockJump,
    /// Clients make this many times as many transactions. It strikes all nodes.
    Surge,
    /// This many idle, slow and half-finished connections are kept open to each, and streams that nobody reads.
    AbusiveClients,
}

impl FaultKind {
    /// Whether it cuts the network, and leaves the nodes running.
    pub fn is_partition(self) -> bool {
        matches!(self, Self::Partition | Self::OneWayPartition | Self::PartialPartition)
    }

    /// Whether the network loses packets while it lasts.
    pub fn cuts_links(self) -> bool {
        self.is_partition() || self == Self::Outage
    }

    /// Whether the nodes are away while it lasts.
    pub fn is_stop(self) -> bool {
        self == Self::Pause || self.is_restart()
    }

    /// Whether it ends with new processes.
    pub fn is_restart(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::Outage | Self::FailedSync | Self::Wipe)
    }

    /// Whether the nodes run on, but cannot keep up with their peers.
    pub fn is_handicap(self) -> bool {
        matches!(self, Self::SlowDisk | Self::FullDisk | Self::SlowLine | Self::SlowCpu)
    }

    /// Whether it is a good reason to turn clients away.
    pub fn is_overload(self) -> bool {
        self.is_handicap() || matches!(self, Self::ThinUplink | Self::Surge)
    }

    /// What its [degree](Fault::degree) is measured in, if it has one.
    pub fn unit(self) -> Option<&'static str> {
        match self {
            Self::SlowDisk | Self::ThinUplink | Self::SlowLine => Some("Mbit/s"),
            Self::ClockJump | Self::LongPaths => Some("seconds"),
            Self::PartialPartition => Some("shares of the nodes"),
            Self::Surge | Self::SlowCpu => Some("times the rate"),
            Self::AbusiveClients => Some("connections"),
            _ => None,
        }
    }

    /// Its name in files and reports.
    pub fn name(self) -> &'static str {
        match self {
            Self::Partition => "partition",
            Self::OneWayPartition => "one-way-partition",
            Self::PartialPartition => "partial-partition",
            Self::LongPaths => "long-paths",
            Self::SlowCpu => "slow-cpu",
            Self::Pause => "pause",
            Self::Kill => "kill",
            Self::PowerLoss => "power-loss",
            Self::Outage => "outage",
            Self::FailedSync => "failed-sync",
            Self::Wipe => "wipe",
            Self::SlowDisk => "slow-disk",
            Self::FullDisk => "full-disk",
            Self::ThinUplink => "thin-uplink",
            Self::SlowLine => "slow-line",
            Self::ClockJump => "clock-jump",
            Self::Surge => "surge",
            Self::AbusiveClients => "abusive-clients",
        }
    }
}
