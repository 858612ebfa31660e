//! A run in which the nodes dial each other directly, so that none of their bytes passes through the harness.
//!
//! Delays are the real network's, and the harness only [finds out](prober) what they were, and when it was cut. All else
//! goes by ports: each node has a [block](Block) of its own, at whose first it listens and from whose others it dials. By
//! those the kernel [caps and cuts](shaper) it and [counts](sockets) its bytes.

#[cfg_attr(not(target_os = "linux"), path = "real/no_diag.rs")]
mod diag;
mod prober;
mod shaper;
mod sockets;

use anyhow::{Context, Result};
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tidewire_scenario::fleet::Fleet;
use tidewire_scenario::report::{Gauge, Readings};
use tidewire_scenario::{Episode, FaultKind, Plan};
use tokio::task::spawn_blocking;

use super::Setting;
use crate::node::{Addresses, Node, Route};
use crate::ports::{Ports, bindable};
use crate::run::Run;
use crate::setup;
pub(super) use prober::Prober;
use shaper::{Loss, Shaper};
pub(super) use sockets::Census;
use sockets::Sockets;

/// A partition is held this much longer than planned, since the probes find its end up to a round trip early.
const CUT_MARGIN: Duration = Duration::from_millis(500);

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
    sockets: Arc<Sockets>,
    shaper: Option<Arc<Shaper>>,
    /// Each host's address, at the first port.
    hosts: Vec<SocketAddr>,
    machine: usize,
    /// The round trip that there should be to each host.
    intended: HashMap<IpAddr, Duration>,
}

impl RealNetwork {
    /// Begins to count, and prepares the nodes.
    pub async fn open(setting: &Setting<'_>, plan: &Plan, ports: &mut Ports) -> Result<(Self, Vec<Arc<Node>>)> {
        let (fleet, machine) = (&setting.part.fleet, setting.part.machine);
        let (host, nodes) = (setting.hosts[machine], fleet.nodes_of(machine));
        let blocks = || nodes.clone().enumerate().map(|(place, node)| (node, Block::of(host, place)));
        let rates = blocks().filter_map(|(node, block)| Some((block, plan.topology.bandwidth(node)?)));
        let neighbour = setting.hosts[(machine + 1) % setting.hosts.len()].ip();
        let shaper = setting.part.is_shaped.then(|| Shaper::new(host.port(), neighbour, rates)).transpose();
        let intended = setting.hosts.iter().enumerate().map(|(other, it)| (it.ip(), fleet.round_trip(machine, other)));
        let network = Self {
            shaper: shaper.context("cannot have the kernel cap the nodes")?.map(Arc::new),
            sockets: Sockets::watch(host, nodes.len()).context("cannot read the kernel's counts for sockets")?,
            hosts: setting.hosts.clone(),
            machine,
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
        self.shaper.is_some()
    }

    /// If the kernel shapes this machine's traffic, has it make each partition and silence each outage.
    pub async fn make_cuts(&self, fleet: &Fleet, run: &Run) -> Result<()> {
        let Some(shaper) = &self.shaper else { return Ok(()) };
        let mut steps = Vec::new();
        for (index, episode) in run.plan.episodes.iter().enumerate().filter(|(_, it)| it.until > run.now()) {
            let Some(loss) = self.loss_in(fleet, episode) else { continue };
            let margin = if episode.kind.is_partition() { CUT_MARGIN } else { Duration::ZERO };
            steps.extend([(episode.from, index, Some(loss)), (episode.until + margin, index, None)]);
        }
        steps.sort_by_key(|(at, ..)| *at);
        for (at, cut, loss) in steps {
            run.sleep_until(at).await;
            let shaper = shaper.clone();
            spawn_blocking(move || shaper.set_loss(cut, loss)).await?.context("cannot have the kernel make a cut")?;
        }
        Ok(())
    }

    fn loss_in(&self, fleet: &Fleet, episode: &Episode) -> Option<Loss> {
        let (host, nodes) = (self.hosts[self.machine], fleet.nodes_of(self.machine));
        if episode.kind == FaultKind::Outage {
            let struck = nodes.enumerate().filter(|&(_, node)| episode.strikes(node));
            let blocks: Vec<_> = struck.map(|(place, _)| Block::of(host, place)).collect();
            return (!blocks.is_empty()).then_some(Loss::Of(blocks));
        }
        let far =
            self.hosts.iter().enumerate().filter(|&(other, _)| episode.cuts(fleet.nodes_of(other).start, nodes.start));
        let hosts: Vec<_> = far.map(|(_, host)| host.ip()).collect();
        (!hosts.is_empty()).then(|| Loss::From { hosts, ports: host.port()..Block::of(host, nodes.len()).first.port() })
    }

    /// Asks the kernel about the nodes' sockets.
    pub async fn census(&self) -> Result<Census> {
        let sockets = self.sockets.clone();
        spawn_blocking(move || sockets.census()).await?.context("cannot read the kernel's counts for sockets")
    }

    /// The network's gauges for the time between two censuses.
    pub fn readings(&self, before: &Census, now: &Census, elapsed: Duration) -> Readings {
        let rate = |before: u64, now: u64| (now - before) as f32 / elapsed.as_secs_f32();
        let live =
            || now.links.iter().filter_map(|link| Some((link.round_trip?, *self.intended.get(&link.peer.ip())?)));
        let mean_ms = |sum: Duration| Some(1e3 * sum.checked_div(live().count() as u32)?.as_secs_f32());
        let readings = [
            (Gauge::Unread, Some(now.unread as f32 / 1e3)),
            (Gauge::Packets, Some(rate(before.packets, now.packets))),
            (Gauge::Resent, Some(rate(before.resent, now.resent))),
            (Gauge::RoundTrip, mean_ms(live().map(|(measured, _)| measured).sum())),
            (Gauge::Intended, mean_ms(live().map(|(_, intended)| intended).sum())),
        ];
        readings.into_iter().filter_map(|(gauge, value)| Some((gauge, value?))).collect()
    }

    /// The share of the links that do not leave this machine, and so are neither delayed nor capped.
    pub fn share_inside(&self, census: &Census) -> f64 {
        census.links.iter().filter(|link| link.peer.ip() == self.hosts[self.machine].ip()).count() as f64
            / census.links.len().max(1) as f64
    }
}
