//! Carrying out the faults. When to stop a node is up to its [`Watch`](crate::watch::Watch).

use anyhow::Result;
use rustix::process::Signal;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::AdmissionsQuery;
use tidewire_scenario::{Episode, FaultKind};
use tokio::task::{JoinSet, spawn_blocking};

use crate::abuse::abuse;
use crate::faulty::Order;
use crate::node::Node;
use crate::run::Run;

/// A node whose clock has jumped is looked at this long before the clock is put right.
const LAST_LOOK: Duration = Duration::from_secs(1);
/// It is asked for one in so many of its transactions.
const SAMPLE: u32 = 4;

/// Begins and ends each on time.
pub(crate) async fn inject(run: Arc<Run>) {
    let mut tasks = JoinSet::new();
    for step in run.plan.steps() {
        let episode = &run.plan.episodes[step.episode];
        run.sleep_until(step.at).await;
        if episode.kind.cuts_links() {
            run.wan.set_partition(step.episode, step.begins);
            continue;
        }
        for &node in &episode.nodes {
            let conditions = run.plan.conditions(node, step.at);
            run.wan.set_caps(node, &conditions);
            run.nodes[node].set_conditions(conditions);
            if step.begins {
                tasks.spawn(attend(run.clone(), episode.clone(), node));
            }
        }
    }
    tasks.join_all().await;
}

/// Does what a fault needs done to one node while it lasts.
async fn attend(run: Arc<Run>, episode: Episode, node: usize) {
    match episode.kind {
        FaultKind::AbusiveClients => tokio::select! {
            () = abuse(run.nodes[node].api, episode.degree as usize) => {}
            () = run.sleep_until(episode.until) => {}
        },
        FaultKind::ClockJump => {
            run.sleep_until(episode.until.saturating_sub(LAST_LOOK)).await;
            let (asked_at, mut ids) = (run.now(), Vec::new());
            let query = AdmissionsQuery { sample: Some(SAMPLE), ..AdmissionsQuery::default() };
            let listing = run.nodes[node].list(&query, |admission| ids.push(admission.id)).await;
            match listing {
                _ if run.plan.is_stopped(node, episode.from, run.now()) => {}
                Ok(()) => run.checker.listed_after_jump(asked_at, node, SAMPLE, &ids),
                Err(error) => run.checker.failed(run.now(), node, format!("{error:#}")),
            }
        }
        _ => {}
    }
}

/// Pauses or kills a node, and returns when the fault is over. A node that was killed is left for the caller to start.
pub(crate) async fn hold_down(run: &Run, node: &Arc<Node>, episode: &Episode) -> Result<()> {
    if episode.kind == FaultKind::Pause {
        node.signal(Signal::STOP);
        run.sleep_until(episode.until).await;
        node.signal(Signal::CONT);
        return Ok(());
    }
    // A node that has just died by itself must not hide behind the kill.
    if let Some(how) = node.has_exited() {
        run.checker.failed(run.now(), node.index, how);
    }
    let order = match episode.kind {
        FaultKind::PowerLoss => Some(Order::CutPower),
        FaultKind::Outage => Some(Order::CutPowerSilently),
        FaultKind::FailedSync => Some(Order::FailSync),
        _ => None,
    };
    let doomed = order.map(|order| node.doom(&order));
    let (node, is_wiped) = (node.clone(), episode.kind == FaultKind::Wipe);
    let killing = spawn_blocking(move || {
        node.kill();
        if is_wiped { node.wipe() } else { Ok(()) }
    });
    killing.await??;
    run.sleep_until(episode.until).await;
    Ok(spawn_blocking(|| drop(doomed)).await?)
}
