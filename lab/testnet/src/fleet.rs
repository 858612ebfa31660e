//! One machine's part in a run on many.
//!
//! The machines [wait for each other](barrier) to start their nodes, and again to begin the load. From then on only the
//! clock holds them together: each looks at what its nodes hold at the scenario's deadline. On a [real network](real) the
//! nodes dial each other directly. On an emulated one, a link is carried by the proxy of the machine that dialled it,
//! wherever it leads, so it is delayed, capped, cut and counted exactly once.
//!
//! Watching costs little, so that the cores go to the nodes. While the load runs only a sample of admissions is read.
//! Everything else is proved afterwards, by [digests](audit).

mod audit;
mod barrier;
mod clock;
mod cores;
mod founders;
mod heals;
mod journal;
mod member;
mod meters;
mod reads;
mod real;
mod relay_threads;
mod trails;
mod trial;
mod watch;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tidewire_node::NetworkName;
use tidewire_scenario::fleet::{Ending, Fleet, Note, Record};
use tidewire_scenario::{Checker, Clients, Plan};
use tokio::runtime::Handle;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::Instant;

use crate::node::{Node, Site};
use crate::ports::{PORTS, Ports, bindable};
use crate::run::Run;
use crate::setup::{self, Options};
use crate::wan::Wan;
use crate::{load, progress};
use barrier::{Barrier, Stage};
pub use journal::read_result;
use journal::{Claim, Journal};
use member::Member;
use real::{Block, Prober, RealNetwork};
pub use trial::Trial;

/// A machine that has no nodes by this long after the load began has spoilt the run.
const LATENESS_MAX: Duration = Duration::from_secs(1);

/// Which part of a run this machine has.
#[derive(Debug, Clone)]
pub struct Part {
    /// The run, but for when it begins.
    pub fleet: Fleet,
    /// Tells it from other runs on the same machines.
    pub number: u32,
    /// This machine's place among its hosts.
    pub machine: usize,
    /// Every machine answers at this UDP port and the next two, and its nodes have the TCP ports from here up.
    pub port: u16,
    /// How long after all machines are ready the load begins.
    pub lead: Duration,
    /// How long the machines wait for one that is missing, and again for one that is not ready.
    pub patience: Duration,
    /// On a real network, whether the kernel holds the nodes to their caps, and makes the cuts.
    pub is_shaped: bool,
    /// On an emulated one, whether listeners are held to their cap over all machines' links together, which takes a second proxy.
    pub has_gates: bool,
    /// Whether one listener on each machine starts ahead of the rest.
    pub is_grown: bool,
    /// The folder for the result, and for the notes from which an interrupted machine goes on.
    pub results: PathBuf,
}

/// Does this machine's part, or the rest of it, and returns where the result is. Returns `None` if it is interrupted.
///
/// Only if it is killed, or the machine loses power, are the nodes' folders and the notes left to go on from.
pub fn run_part(part: &Part, options: &Options) -> Result<Option<PathBuf>> {
    let name = format!("tidewire-{}-{}", part.number, part.machine);
    let result = part.results.join(&name).with_extension("json.gz");
    if result.exists() {
        return Ok(Some(result));
    }
    let (folder, notes) = (options.data_dir.join(&name), part.results.join(name).with_extension("notes"));
    let hosts = resolve(part)?;
    if !notes.exists() {
        setup::check_room(&part.fleet.plan([]), part.fleet.nodes_of(part.machine).len(), &options.data_dir)?;
    }
    for folder in [&folder, &part.results] {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    }
    let claim = Claim::new(&notes)?;

    let site = Site { programs: &options.programs, folder: &folder, network: Some(network_name(part.number)) };
    let setting = Setting { part, hosts, site };
    let outcome = setup::drive(async |wires| journal::write_result(&result, &setting.run(claim, wires).await?));
    _ = fs::remove_file(notes);
    if !options.keep {
        _ = fs::remove_dir_all(folder);
    }
    Ok(outcome?.map(|()| result))
}

/// A slow machine may still be in the last run, at the same ports, and its nodes would pour that run's transactions into
/// this one. So each run is a network of its own, named by what a machine that restarts is told again.
fn network_name(run: u32) -> NetworkName {
    format!("fleet-{run}").parse().expect("any number fits in a name")
}

/// The moment at which this machine's clock shows a time.
fn instant_of(unix_ms: u64) -> Result<Instant> {
    let (now, then) = (SystemTime::UNIX_EPOCH.elapsed()?, Duration::from_millis(unix_ms));
    Ok(if now > then { Instant::now() - (now - then) } else { Instant::now() + (then - now) })
}

/// Each host's address, at the first port.
fn resolve(part: &Part) -> Result<Vec<SocketAddr>> {
    let (machines, ports) = (part.fleet.hosts.len(), part.fleet.nodes_of(0).len() * usize::from(Block::SIZE));
    ensure!(part.machine < machines, "there are {machines} hosts, so the index must be from 0 to {}", machines - 1);
    let has_room = usize::from(part.port) + ports <= PORTS.start.into();
    ensure!(
        has_room,
        "the nodes need {ports} ports from {} up, and their APIs have those from {}",
        part.port,
        PORTS.start
    );
    let address = |host: &String| {
        let mut found = (host.as_str(), part.port).to_socket_addrs().with_context(|| format!("cannot find {host}"))?;
        found.find(SocketAddr::is_ipv4).with_context(|| format!("{host} has no IPv4 address"))
    };
    part.fleet.hosts.iter().map(address).collect()
}

struct Setting<'a> {
    part: &'a Part,
    hosts: Vec<SocketAddr>,
    site: Site<'a>,
}

impl Setting<'_> {
    async fn run(&self, claim: Claim, wires: &Handle) -> Result<Record> {
        let Part { ref fleet, number, machine, lead, patience, .. } = *self.part;
        let (nodes, plan) = (fleet.nodes_of(machine), Arc::new(fleet.plan([])));
        let clock = clock::Comparer::start(self.hosts[machine], self.hosts[0], fleet.round_trip(machine, 0)).await?;
        progress::say(&format!("{}\nThis is machine {machine}, with nodes {nodes:?}", plan.scenario));

        let mut ports = Ports::default();
        let (real, (wan, own)) = if fleet.real_network {
            let (real, own) = RealNetwork::open(self, &plan, &mut ports).await?;
            (Some(real), (Wan::new(plan.clone(), HashMap::new()), own))
        } else {
            (None, self.emulate(&plan, &mut ports, wires)?)
        };
        let barrier = Barrier::open(&self.hosts, machine, number, patience).await?;
        let mut linked_after = None;
        let (epoch_ms, was_ready) = match claim.epoch_ms() {
            Some(epoch_ms) => (epoch_ms, true),
            None => {
                barrier.pass(Stage::Present, async {}).await;
                let joining =
                    if self.part.is_grown { self.found((&plan, &wan), &own, &barrier).await? } else { own.clone() };
                let started_at = Instant::now();
                setup::start(&wan, &joining).await?;
                let linking = async { linked_after = Some(watch::until_linked(&own).await - started_at) };
                let passage = barrier.pass(Stage::Linked, linking).await;
                (passage.at_ms + lead.as_millis() as u64, passage.was_ready)
            }
        };
        let (mut fleet, began_at) = (fleet.clone(), instant_of(epoch_ms)?);
        fleet.epoch_ms = epoch_ms;
        let is_back = claim.epoch_ms().is_some();
        ensure!(is_back || began_at.elapsed() < fleet.scenario.load_end(), "the load ended before this machine began");
        progress::say(&format!("The load begins at {:.3} s since 1970", epoch_ms as f64 / 1e3));

        let (journal, earlier) = Journal::open(claim, Record::new(fleet.clone(), machine), began_at.elapsed())?;
        let outages = journal.read(|record| record.outages.clone());
        let plan = Arc::new(fleet.plan(outages.iter().map(|&outage| (machine, outage))));
        let prober = if real.is_some() {
            Some(Prober::start(fleet.clone(), machine, &self.hosts, began_at).await?)
        } else {
            None
        };
        let checker = Arc::new(Checker::new(plan.clone(), epoch_ms));
        let run = Arc::new(Run::new(plan, checker, wan, own, Vec::new(), began_at));
        let seen = nodes.clone().map(|_| Mutex::default()).collect();
        let member = Arc::new(Member { present_since: run.now(), run, fleet, journal, real, prober, seen });
        let run = &member.run;

        let mut clients = Clients::new(run.checker.clone()).only_of(nodes);
        if is_back {
            setup::start(&run.wan, &run.nodes).await?;
        }
        let lateness = if outages.is_empty() { run.now() } else { Duration::ZERO };
        if !outages.is_empty() {
            clients = member.resume(clients, earlier).await?;
        }
        let mut ending = member.take_part(clients, self.hosts[machine], wires).await?;
        (ending.clock, ending.linked_after) = (clock.reading(), linked_after);
        if lateness > LATENESS_MAX {
            ending.measurements.overloads.push(format!("its nodes started {lateness:.1?} after the load"));
        }
        ending.measurements.overloads.extend((!was_ready).then(|| "the load began before it was ready".into()));
        Ok(member.journal.read(|record| record.clone().ended(ending)))
    }

    /// Opens the proxies, and prepares the nodes that dial through them.
    fn emulate(&self, plan: &Arc<Plan>, ports: &mut Ports, wires: &Handle) -> Result<(Arc<Wan>, Vec<Arc<Node>>)> {
        let (nodes, listeners) = (self.part.fleet.nodes_of(self.part.machine), self.listeners(plan));
        let wan = setup::wire(plan, &listeners, self.site.folder)?;
        for (&node, &address) in listeners.iter().filter(|(node, _)| self.part.has_gates && nodes.contains(node)) {
            let gate = wan.open_gate(node, bindable(address), ports.take()?, wires);
            gate.with_context(|| format!("cannot listen at {address}"))?;
        }
        let own = setup::lay_out(&wan, nodes, &listeners, self.site, ports, wires)?;
        Ok((wan, own))
    }

    /// Where every listener of the run is dialled.
    fn listeners(&self, plan: &Plan) -> HashMap<usize, SocketAddr> {
        let address = |node| {
            let machine = self.part.fleet.machine_of(node);
            let (host, place) = (self.hosts[machine], node - self.part.fleet.nodes_of(machine).start);
            (node, Block::of(host, place).first)
        };
        plan.topology.listeners().map(address).collect()
    }
}

impl Member {
    /// Brings the clients up to the present. Those that were due meanwhile went down with the machine.
    async fn resume(&self, mut clients: Clients, earlier: Vec<Note>) -> Result<Clients> {
        let run = self.run.clone();
        let resuming = spawn_blocking(move || {
            // The second time is for what fell due during the first.
            (0..2).for_each(|_| clients.resume(run.now(), &earlier));
            clients
        });
        let clients = resuming.await?;
        self.journal.note(Note::Resumed(self.run.now()));
        Ok(clients)
    }

    /// Sends the load and carries out the faults until the deadline, and then finds out what the nodes hold.
    async fn take_part(self: &Arc<Self>, clients: Clients, host: SocketAddr, wires: &Handle) -> Result<Ending> {
        let run = &self.run;
        run.sleep_until(Duration::ZERO).await;
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().send(clients));
        tasks.spawn(heals::note_ends(self.clone()));
        if self.real.is_none() {
            tasks.spawn(watch::partition(run.clone()));
        }
        for node in &run.nodes {
            tasks.spawn(watch::follow(self.clone(), node.clone()));
            tasks.spawn(watch::strike(self.clone(), node.clone()));
            if let Some(every) = self.fleet.scenario.load.reads_every {
                tasks.spawn(reads::ask_throughout(self.clone(), node.clone(), every));
            }
        }
        let cuts = async { if let Some(real) = &self.real { real.make_cuts(&self.fleet, run).await } else { Ok(()) } };
        let (mut ending, ()) = tokio::try_join!(meters::read_until_deadline(self, host, wires), cuts)?;

        progress::say("Taking digests");
        ending.silence = self.prober.as_ref().and_then(Prober::silence);
        (ending.holdings, ending.recovered) = audit::take_stock(self).await;
        ending.unhealed = heals::find_late(self).await;
        ending.trails = trails::gather(self).await;
        tasks.shutdown().await;
        run.nodes.iter().for_each(|node| node.signal(rustix::process::Signal::KILL));
        let first = run.nodes[0].index;
        let admitted_at = |node: usize, id: &_| self.seen_of(node).arrivals.get(id).copied();
        ending.arrivals = run.checker.arrivals(&self.fleet, first..first + run.nodes.len(), admitted_at);
        let catch_ups =
            |end| run.nodes.iter().map(move |it| run.checker.catch_up(end, &self.seen_of(it.index).arrivals));
        ending.catch_ups = self.fleet.first_faults().iter().map(|it| catch_ups(it.until).collect()).collect();
        (ending.load, ending.bodies) = (run.checker.fingerprint(), run.checker.bodies_checked());
        self.note_findings();
        Ok(ending)
    }

    async fn send(self: Arc<Self>, mut clients: Clients) {
        let note = |now, answers: &[_]| {
            let notes =
                answers.iter().map(|(submission, answer)| Note::answered(&self.fleet, now, submission, *answer));
            self.journal.note_all(notes.collect());
        };
        tokio::select! {
            () = load::send_for(&self.run, &mut clients, note) => {}
            () = self.run.sleep_until(self.fleet.clients_leave_at()) => {}
        }
        // A machine that has fallen behind must still know the whole load.
        clients.resume(self.fleet.scenario.load_end(), &[]);
    }
}
