//! One run, from starting the nodes to the report.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tidewire_hostile::Role;
use tidewire_scenario::{Checker, Measurements, Plan, Report};
use tokio::runtime::Handle;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep};

use crate::counters::Sums;
use crate::fleet::bindable;
use crate::machine::Gauges;
use crate::node::{self, Addresses, Node, Programs, Site};
use crate::ports::Ports;
use crate::wan::Wan;
use crate::watch::Watch;
use crate::{faults, load, progress};

/// The load starts when all links are up, or their number has not risen for this long.
const LINKING_PATIENCE: Duration = Duration::from_secs(8);
/// About how many bodies are read back from each node. One node is read in full.
const BODIES_AUDITED: u64 = 5000;

/// What the tasks of a run share once the load has begun.
pub(crate) struct Run {
    pub plan: Arc<Plan>,
    pub checker: Arc<Checker>,
    pub wan: Arc<Wan>,
    /// Those on this machine, in order.
    pub nodes: Vec<Arc<Node>>,
    /// Their numbers follow those of the nodes.
    pub attackers: Vec<Arc<Node>>,
    /// The nodes that a fault has stopped and that have not been ready since. The run waits for them.
    pub nodes_away: Mutex<BTreeSet<usize>>,
    began_at: Instant,
}

pub(crate) async fn run(plan: Arc<Plan>, programs: &Programs, folder: &Path, wires: &Handle) -> Result<Report> {
    progress::say(&format!("{}\nStarting the nodes", plan.scenario));
    let mut ports = Ports::default();
    let listeners = plan.topology.listeners().map(|node| Ok((node, ports.take()?))).collect::<Result<_>>()?;
    let wan = wire(&plan, &listeners, folder)?;
    let site = Site { programs, folder, network: None };
    let mut nodes = lay_out(&wan, 0..plan.topology.machines(), &listeners, site, &mut ports, wires)?;
    start(&wan, &nodes).await?;
    let attackers = nodes.split_off(plan.topology.nodes());
    await_links(&wan, plan.links_possible()).await;

    let epoch_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let checker = Arc::new(Checker::new(plan.clone(), epoch_ms));
    let run = Arc::new(Run { attackers, ..Run::new(plan, checker, wan, nodes, Instant::now()) });
    let mut tasks: JoinSet<_> = run.watches().map(Watch::keep).collect();
    tasks.spawn(faults::inject(run.clone()));
    let measurements = run.measure(wires).await?;
    let ended_at = run.now();
    tasks.shutdown().await;

    progress::say("Reading bodies back");
    let sample = (run.checker.answers().accepted / BODIES_AUDITED).max(1) as u32;
    let in_full = run.plan.seed as usize % run.nodes.len();
    let audits = run.watches().enumerate().map(|(node, watch)| watch.audit(if node == in_full { 1 } else { sample }));
    audits.collect::<JoinSet<_>>().join_all().await;
    // All at once, since a process with much to unmap takes a while to die.
    run.nodes.iter().for_each(|node| node.signal(rustix::process::Signal::KILL));
    Ok(run.checker.report(ended_at, measurements))
}

/// Prepares a network whose listeners are at these addresses.
pub(crate) fn wire(plan: &Arc<Plan>, listeners: &HashMap<usize, SocketAddr>, folder: &Path) -> Result<Arc<Wan>> {
    let seeds: String = plan.topology.seeds().map(|node| format!("{}\n", listeners[&node])).collect();
    std::fs::write(node::seeds_file(folder), seeds).context("cannot write the seeds file")?;
    Ok(Wan::new(plan.clone(), listeners.iter().map(|(&node, &address)| (address, node)).collect()))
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
        let addresses = Addresses { api: ports.take()?, listen, advertise, proxy };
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

async fn await_links(wan: &Wan, possible: usize) {
    let (mut most, mut rose_at) = (0, Instant::now());
    while most < possible && rose_at.elapsed() < LINKING_PATIENCE {
        if wan.links_held() > most {
            (most, rose_at) = (wan.links_held(), Instant::now());
        }
        // Also gives the last links time for their greetings.
        sleep(Duration::from_secs(1)).await;
    }
}

impl Run {
    pub fn new(
        plan: Arc<Plan>,
        checker: Arc<Checker>,
        wan: Arc<Wan>,
        nodes: Vec<Arc<Node>>,
        began_at: Instant,
    ) -> Self {
        Self { plan, checker, wan, nodes, attackers: Vec::new(), nodes_away: Mutex::default(), began_at }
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

    fn watches(self: &Arc<Self>) -> impl Iterator<Item = Watch> {
        self.nodes.iter().map(|node| Watch::new(self.clone(), node.clone()))
    }

    /// Sends the load, and takes samples until it is everywhere or time is up.
    async fn measure(self: &Arc<Self>, wires: &Handle) -> Result<Measurements> {
        let scenario = &self.plan.scenario;
        let (from, until) = (scenario.warm_up, self.checker.measured_until().unwrap_or(Duration::MAX));
        let mut gauges = Gauges::new(self.nodes.len(), [("wires", wires), ("clients", &Handle::current())]);
        let scrape = || tokio::spawn(Sums::take(self.nodes.clone()));
        let (mut first_scrape, mut last_scrape, mut links_held) = (None, None, 0);
        let mut load = JoinSet::from_iter([load::send(self.clone())]);

        let seconds = (0..=scenario.deadline().as_secs()).map(Duration::from_secs);
        for time in seconds.chain([from, scenario.load_end()]).collect::<BTreeSet<_>>() {
            self.sleep_until(time).await;
            let is_sent = load.try_join_next().is_some() || load.is_empty();
            let backlog = self.checker.sample(self.now(), |node| self.wan.traffic(node));
            first_scrape = first_scrape.or_else(|| (time == from).then(scrape));
            last_scrape = last_scrape.or_else(|| (time == until).then(scrape));
            if time == scenario.load_end() {
                links_held = self.wan.links_held();
            }
            gauges = self.read(gauges, from < time && time <= until).await?;
            progress::show(self, &backlog);
            if time >= scenario.load_end() && is_sent && backlog.worst == 0 && self.nodes_away.lock().is_empty() {
                break;
            }
        }

        let mut measurements = Measurements { links_held, ..gauges.finish() };
        let first_scrape = first_scrape.context("the measured time never began")?.await?;
        last_scrape.unwrap_or_else(scrape).await?.note_rise_since(&first_scrape, &mut measurements);
        self.note_failed_dials(&mut measurements);
        Ok(measurements)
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
