//! A run on this machine alone, from starting the nodes to the report.

use anyhow::{Context, Result};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tidewire_scenario::{Checker, Measurements, Plan, Report};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::machine::Gauges;
use crate::node::{Programs, Site, scrape_all};
use crate::ports::Ports;
use crate::run::Run;
use crate::setup::{lay_out, start, wire};
use crate::wan::Wan;
use crate::watch::Watch;
use crate::{faults, load, progress};

/// The load starts when all links are up, or their number has not risen for this long.
const LINKING_TIMEOUT: Duration = Duration::from_secs(8);
/// About how many bodies are read back from each node. One node is read in full.
const BODIES_AUDITED: u64 = 5000;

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
    let run = Arc::new(Run::new(plan, checker, wan, nodes, attackers, Instant::now()));
    let mut tasks: JoinSet<_> = watches(&run).map(Watch::keep).collect();
    tasks.spawn(faults::inject(run.clone()));
    let measurements = measure(&run, wires).await?;
    let ended_at = run.now();
    tasks.shutdown().await;

    progress::say("Reading bodies back");
    let sample = (run.checker.answers().accepted / BODIES_AUDITED).max(1) as u32;
    let in_full = run.plan.seed as usize % run.nodes.len();
    let audits = watches(&run).enumerate().map(|(node, watch)| watch.audit(if node == in_full { 1 } else { sample }));
    audits.collect::<JoinSet<_>>().join_all().await;
    // All at once, since a process with much to unmap takes a while to die.
    run.nodes.iter().for_each(|node| node.signal(rustix::process::Signal::KILL));
    Ok(run.checker.report(ended_at, measurements))
}

async fn await_links(wan: &Wan, possible: usize) {
    let (mut most, mut rose_at) = (0, Instant::now());
    while most < possible && rose_at.elapsed() < LINKING_TIMEOUT {
        if wan.links_held() > most {
            (most, rose_at) = (wan.links_held(), Instant::now());
        }
        // Also gives the last links time for their greetings.
        sleep(Duration::from_secs(1)).await;
    }
}

fn watches(run: &Arc<Run>) -> impl Iterator<Item = Watch> {
    run.nodes.iter().map(|node| Watch::new(run.clone(), node.clone()))
}

/// Sends the load, and takes samples until it is everywhere or time is up.
async fn measure(run: &Arc<Run>, wires: &Handle) -> Result<Measurements> {
    let scenario = &run.plan.scenario;
    let (from, until) = (scenario.warm_up, run.checker.measured_until().unwrap_or(Duration::MAX));
    let mut gauges = Gauges::new(run.nodes.len(), [("wires", wires), ("clients", &Handle::current())]);
    let scrape = || tokio::spawn(scrape_all(run.nodes.clone()));
    let (mut first_scrape, mut last_scrape, mut links_held) = (None, None, 0);
    let mut load = JoinSet::from_iter([load::send(run.clone())]);

    let seconds = (0..=scenario.deadline().as_secs()).map(Duration::from_secs);
    for time in seconds.chain([from, scenario.load_end()]).collect::<BTreeSet<_>>() {
        run.sleep_until(time).await;
        let is_sent = load.try_join_next().is_some() || load.is_empty();
        let backlog = run.checker.sample(run.now(), |node| run.wan.traffic(node));
        first_scrape = first_scrape.or_else(|| (time == from).then(scrape));
        last_scrape = last_scrape.or_else(|| (time == until).then(scrape));
        if time == scenario.load_end() {
            links_held = run.wan.links_held();
        }
        gauges = run.read(gauges, from < time && time <= until).await?;
        progress::show(run, &backlog);
        if time >= scenario.load_end() && is_sent && backlog.worst == 0 && run.nodes_away.lock().is_empty() {
            break;
        }
    }

    let mut measurements = Measurements { links_held, ..gauges.finish() };
    let first_scrape = first_scrape.context("the measured time never began")?.await?;
    last_scrape.unwrap_or_else(scrape).await?.note_rise_since(&first_scrape, &mut measurements);
    run.note_failed_dials(&mut measurements);
    run.note_refusals(&mut measurements);
    Ok(measurements)
}
