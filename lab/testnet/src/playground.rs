//! A network that is left running, with a page on which a person sends the payments and makes the faults.
//!
//! The nodes and the wires are those of any run. Nothing is judged: the page shows what the nodes themselves say.

mod payments;
mod server;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewire_node::status::Report;
use tidewire_scenario::Plan;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::node::{Node, Programs, Site};
use crate::ports::Ports;
use crate::setup::{lay_out, start, wire};
use crate::wan::Wan;
use payments::Payments;

const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// A node that takes longer to answer is shown as down.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// By [`Topology::region`](tidewire_scenario::Topology::region): its name, and whether a cut leaves it in the east.
const REGIONS: [(&str, bool); 5] =
    [("US East", false), ("US West", false), ("Europe", true), ("Asia", true), ("South America", false)];

struct Playground {
    wan: Arc<Wan>,
    nodes: Vec<Arc<Node>>,
    /// What each node last said of itself, if it answers.
    reports: Vec<Mutex<Option<Report>>>,
    payments: Payments,
    is_cut: AtomicBool,
    /// Held while a node is killed or started, so that two clicks cannot give it two processes.
    switch: tokio::sync::Mutex<()>,
}

/// Serves the page at this port of loopback, or at any if it is 0. It returns only if it cannot start.
pub(crate) async fn run(plan: Arc<Plan>, programs: &Programs, folder: &Path, wires: &Handle, port: u16) -> Result<()> {
    ensure!(
        plan.episodes.is_empty() && plan.topology.attackers().is_empty(),
        "a network to play with has no attackers, and no faults but yours; leave those out of the scenario"
    );
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener =
        listener.with_context(|| format!("cannot serve the page at port {port}; choose another with --port"))?;
    let mut ports = Ports::default();
    let listeners = plan.topology.listeners().map(|node| Ok((node, ports.take()?))).collect::<Result<_>>()?;
    let wan = wire(&plan, &listeners, folder)?;
    let site = Site { programs, folder, network: None };
    let nodes = lay_out(&wan, 0..plan.topology.nodes(), &listeners, site, &mut ports, wires)?;
    start(&wan, &nodes).await?;

    let (reports, payments) = (nodes.iter().map(|_| Mutex::default()).collect(), Payments::new(nodes.len()));
    let playground = Arc::new(Playground { wan, nodes, reports, payments, is_cut: false.into(), switch: ().into() });
    let mut tasks = JoinSet::new();
    println!("NODE  REGION         PAGE AND API             LINKS");
    for node in &playground.nodes {
        let links = listeners.get(&node.index).map_or("only dials".into(), |address| format!("listens at {address}"));
        println!("{:>4}  {:<13}  http://{}/  {links}", node.index, playground.region(node.index).0, node.api);
        tasks.spawn(playground.clone().observe(node.clone()));
        tasks.spawn(playground.clone().follow(node.clone()));
        tasks.spawn(playground.clone().send_load(node.clone()));
    }
    println!("\nPlay at http://{}/\nCtrl-C stops the nodes.", listener.local_addr()?);
    server::serve(playground, listener).await
}

impl Playground {
    fn region(&self, node: usize) -> (&'static str, bool) {
        REGIONS[self.wan.plan.topology.region(node)]
    }

    /// Cuts the Americas off from Europe and Asia, or heals that.
    fn set_cut(&self, is_cut: bool) {
        self.is_cut.store(is_cut, Relaxed);
        (0..self.nodes.len()).for_each(|node| self.wan.set_apart(node, is_cut && self.region(node).1));
    }

    /// Starts a node from the folder that it left, or kills it without warning.
    async fn set_running(&self, node: &Arc<Node>, is_running: bool) -> Result<()> {
        let (_one_at_a_time, node) = (self.switch.lock().await, node.clone());
        match is_running {
            true if node.process_id().is_none() => node.start().await,
            true => Ok(()),
            false => Ok(spawn_blocking(move || node.kill()).await?),
        }
    }

    async fn observe(self: Arc<Self>, node: Arc<Node>) {
        loop {
            if let Some(how) = node.has_exited() {
                eprintln!("node {} {how}", node.index);
            }
            let status = timeout(ANSWER_TIMEOUT, node.client.status_json()).await.ok().and_then(Result::ok);
            *self.reports[node.index].lock() = status.and_then(|status| serde_json::from_value(status).ok());
            sleep(STATUS_INTERVAL).await;
        }
    }
}
