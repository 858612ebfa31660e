//! Getting this machine ready for a run: its room, its threads, the wires and the nodes.

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rustix::process::{Resource, getrlimit};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tidewire_hostile::Role;
use tidewire_scenario::{FaultKind, Plan};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

use crate::node::{self, Addresses, Node, Programs, Route, Site};
use crate::ports::{Ports, bindable};
use crate::wan::Wan;
use crate::{load, machine};

/// What a node's folder takes for each byte of transactions.
const DISK_FACTOR: f64 = 1.2;

/// What a run needs to know about this machine.
#[derive(Debug, Clone)]
pub struct Options {
    /// What the nodes run.
    pub programs: Programs,
    /// Where to make the run's folder.
    pub data_dir: PathBuf,
    /// Leave that folder behind, with each node's data, log and last metrics.
    pub keep: bool,
}

/// Refuses a run for which there is too little disk, or there are too few file descriptors, for this many of its nodes.
pub(crate) fn check_room(plan: &Plan, nodes: usize, data_dir: &Path) -> Result<()> {
    let scenario = &plan.scenario;
    if let Some(name) = scenario.simulated_only() {
        anyhow::bail!("only the simulator can run a scenario with `{name}`");
    }
    let share_alive =
        (scenario.node.ttl + scenario.node.max_clock_error).div_duration_f64(scenario.load_end()).min(1.0);
    let pool = scenario.expected_transactions() * share_alive * scenario.load.mean_size as f64 * DISK_FACTOR;
    let pool = (pool as u64).min(scenario.node.max_pool_size.map_or(u64::MAX, |size| size.as_u64()));
    let needed = ByteSize(pool.saturating_mul(nodes as u64));
    let disk = rustix::fs::statvfs(data_dir).with_context(|| format!("cannot use {}", data_dir.display()))?;
    let free = ByteSize(disk.f_bavail.saturating_mul(disk.f_frsize));
    ensure!(
        needed <= free,
        "the nodes will store about {needed}, and {} has {free} free. Choose another place with --data-dir, \
         or lower the nodes, the rate or the duration",
        data_dir.display()
    );

    let requests = (scenario.load.rate as usize).min(load::requests_max(scenario.load.requests));
    let abuses = plan.episodes.iter().filter(|episode| episode.kind == FaultKind::AbusiveClients);
    let abusers = abuses.map(|episode| episode.nodes.len() * episode.degree as usize).max().unwrap_or(0);
    let links = plan.links_possible() * nodes / plan.topology.nodes();
    let needed = (2 * links + 8 * nodes + requests + abusers) as u64;
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(needed <= allowed, "this run needs {needed} open files, and `ulimit -n` allows {allowed}");
    Ok(())
}

/// Does a run's work, unless a signal interrupts it. The nodes are gone when it returns.
pub(crate) fn drive<T>(work: impl AsyncFnOnce(&Handle) -> Result<T>) -> Result<Option<T>> {
    machine::take_precedence();
    // The wires have threads of their own, so that a burst of checking cannot delay a message.
    let (wires, harness) = (runtime("wan")?, runtime("harness")?);
    harness.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hang_up = signal(SignalKind::hangup())?;
        tokio::select! {
            outcome = work(wires.handle()) => outcome.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            _ = hang_up.recv() => Ok(None),
        }
    })
}

fn runtime(name: &str) -> std::io::Result<Runtime> {
    // In a heal, following the nodes takes a sixth of the cores. With too few threads it would lag, and time itself.
    let threads = (std::thread::available_parallelism()?.get() / 2).clamp(1, 8);
    Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build()
}

/// Prepares a network whose listeners are at these addresses.
pub(crate) fn wire(plan: &Arc<Plan>, listeners: &HashMap<usize, SocketAddr>, folder: &Path) -> Result<Arc<Wan>> {
    write_seeds(folder, plan.topology.seeds().map(|node| listeners[&node]))?;
    Ok(Wan::new(plan.clone(), listeners.iter().map(|(&node, &address)| (address, node)).collect()))
}

/// Tells the nodes in this folder where to start from.
pub(crate) fn write_seeds(folder: &Path, seeds: impl Iterator<Item = SocketAddr>) -> Result<()> {
    let lines: String = seeds.map(|seed| format!("{seed}\n")).collect();
    std::fs::write(node::seeds_file(folder), lines).context("cannot write the seeds file")
}

/// Prepares some of its nodes.
pub(crate) fn lay_out(
    wan: &Arc<Wan>,
    nodes: Range<usize>,
    listeners: &HashMap<usize, SocketAddr>,
    site: Site,
    ports: &mut Ports,
    wires: &Handle,
) -> Result<Vec<Arc<Node>>> {
    let node = |index| {
        let proxy = wan.open_proxy(index, wires).context("cannot open a port to dial through")?;
        let dialled = listeners.get(&index).copied();
        let listen = wan.behind_gate(index).or(dialled.map(bindable));
        let advertise = dialled.filter(|_| dialled != listen);
        let addresses = Addresses { api: ports.take()?, listen, advertise, route: Route::Proxy(proxy) };
        let role = Role::of(&wan.plan, index, |node| listeners[&node].to_string());
        Node::new(index, site, &addresses, &wan.plan, role).map(Arc::new)
    };
    nodes.map(node).collect()
}

/// Starts all nodes before any can be reached, or the first listeners would get more than their share of the links.
pub(crate) async fn start(wan: &Wan, nodes: &[Arc<Node>]) -> Result<()> {
    nodes.iter().for_each(|node| wan.set_unplugged(node.index, true));
    let start = |node: Arc<Node>| async move { node.start().await.with_context(|| format!("node {}", node.index)) };
    nodes.iter().cloned().map(start).collect::<JoinSet<_>>().join_all().await.into_iter().collect::<Result<()>>()?;
    nodes.iter().for_each(|node| wan.set_unplugged(node.index, false));
    Ok(())
}
