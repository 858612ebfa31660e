//! A run in which the nodes dial each other directly, so that none of their bytes passes through the harness.
//!
//! Delays and partitions are the real network's, and the harness only [finds out](prober) what they were. All else goes
//! by ports: each node has a [block](Block) of its own, at whose first it listens and from whose others it dials. By
//! those the kernel [caps](caps) it and [counts](sockets) its bytes.

mod caps;
#[cfg_attr(not(target_os = "linux"), path = "real/no_diag.rs")]
mod diag;
mod prober;
mod sockets;

use anyhow::{Context, Result};
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tidewire_scenario::Plan;
use tidewire_scenario::report::{Gauge, Readings};
use tokio::task::spawn_blocking;

use super::Setting;
use crate::node::{Addresses, Node, Route};
use crate::ports::{Ports, bindable};
use crate::setup;
use caps::Caps;
use prober::Prober;
pub(super) use sockets::Census;
use sockets::Sockets;

/// The ports of one node. Its links to different peers share them.
#[derive(Debug, Clone, Copy)]
pub(super) struct Block {
    pub first: SocketAddr,
}

impl Block {
    /// A power of two, so that a mask picks a block out.
    pub const SIZE: u16 = 16;

    /// That of the node at this place on a host.
    pub fn of(host: SocketAddr, place: usize) -> Self {
        Self { first: SocketAddr::new(host.ip(), host.port() + place as u16 * Self::SIZE) }
    }

    fn route(self) -> Route {
        let (ip, first) = (bindable(self.first).ip(), self.first.port());
        Route::Direct(format!("{ip}:{}-{}", first + 1, first + Self::SIZE - 1))
    }
}

/// What this machine knows of the real network.
pub(super) struct RealNetwork {
    pub prober: Prober,
    sockets: Arc<Sockets>,
    caps: Option<Caps>,
    own_ip: IpAddr,
    /// The round trip that there should be to each host.
    intended: HashMap<IpAddr, Duration>,
}

impl RealNetwork {
    /// Begins to count and to probe, and prepares the nodes.
    pub async fn open(setting: &Setting<'_>, plan: &Plan, ports: &mut Ports) -> Result<(Self, Vec<Arc<Node>>)> {
        let (fleet, machine) = (&setting.part.fleet, setting.part.machine);
        let (host, nodes) = (setting.hosts[machine], fleet.nodes_of(machine));
        let blocks = || nodes.clone().enumerate().map(|(place, node)| (node, Block::of(host, place)));
        let rates = blocks().filter_map(|(node, block)| Some((block, plan.topology.bandwidth(node)?)));
        let neighbour = setting.hosts[(machine + 1) % setting.hosts.len()].ip();
        let caps = setting.part.is_shaped.then(|| Caps::set(host.port(), neighbour, rates)).transpose();
        let intended = setting.hosts.iter().enumerate().map(|(other, it)| (it.ip(), fleet.round_trip(machine, other)));
        let network = Self {
            caps: caps.context("cannot have the kernel cap the nodes")?,
            prober: Prober::start(setting).await?,
            sockets: Sockets::watch(host, nodes.len()).context("cannot read the kernel's counts for sockets")?,
            own_ip: host.ip(),
            intended: intended.collect(),
        };

        // A link inside a machine has no delay, and nodes would prefer it. They may still learn of one from their peers.
        let listeners = setting.listeners(plan);
        let is_all_here = plan.topology.seeds().all(|node| nodes.contains(&node));
        let seeds = plan.topology.seeds().filter(|node| is_all_here || !nodes.contains(node));
        setup::write_seeds(setting.site.folder, seeds.map(|node| listeners[&node]))?;
        let node = |(index, block): (usize, Block)| {
            let advertise = listeners.get(&index).copied();
            let addresses =
                Addresses { api: ports.take()?, listen: advertise.map(bindable), advertise, route: block.route() };
            Node::new(index, setting.site, &addresses, plan, None).map(Arc::new)
        };
        Ok((network, blocks().map(node).collect::<Result<_>>()?))
    }

    pub fn is_shaped(&self) -> bool {
        self.caps.is_some()
    }

    /// Asks the kernel about the nodes' sockets.
    pub async fn census(&self) -> Result<Census> {
        let sockets = self.sockets.clone();
        spawn_blocking(move || sockets.census()).await?.context("cannot read the kernel's counts for sockets")
    }

    /// The network's gauges for the time between two censuses.
    pub fn readings(&self, before: &Census, now: &Census, elapsed: Duration) -> Readings {
        let rate = |before: u64, now: u64| (now - before) as f32 / elapsed.as_secs_f32();
        let live = || now.links.iter().filter_map(|link| Some((link.round_trip?, *self.intended.get(&link.peer)?)));
        let mean_ms = |sum: Duration| Some(1e3 * sum.checked_div(live().count() as u32)?.as_secs_f32());
        let readings = [
            (Gauge::Unread, Some(now.unread as f32 / 1e3)),
            (Gauge::Packets, Some(rate(before.packets, now.packets))),
            (Gauge::Resent, Some(rate(before.resent, now.resent))),
            (Gauge::RoundTrip, mean_ms(live().map(|(measured, _)| measured).sum())),
            (Gauge::Intended, mean_ms(live().map(|(_, intended)| intended).sum())),
            (Gauge::PathExcess, self.prober.take_excess_ms()),
        ];
        readings.into_iter().filter_map(|(gauge, value)| Some((gauge, value?))).collect()
    }

    /// The share of the links that do not leave this machine, and so are neither delayed nor capped.
    pub fn share_inside(&self, census: &Census) -> f64 {
        census.links.iter().filter(|link| link.peer == self.own_ip).count() as f64 / census.links.len().max(1) as f64
    }
}
