//! Watching a machine's nodes: for their links, and then for a sample of their admissions, through the faults.

use anyhow::Context;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{AdmissionsQuery, Error, Readiness};
use tokio::time::{Instant, sleep};

use super::member::Member;
use crate::faults::hold_down;
use crate::node::Node;
use crate::progress;
use crate::run::Run;

const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
/// Nodes that have gained no outbound link in this long have all that they will get.
const LINKING_PAUSE: Duration = Duration::from_secs(2);

/// Returns once all the nodes say that they are ready, and have stopped gaining links, with the time since which they have.
pub(super) async fn until_linked(nodes: &[Arc<Node>]) -> Instant {
    let (mut most, mut looked_at) = (None, Instant::now());
    loop {
        let links = outbound_if_ready(nodes).await;
        if links.is_some() && links <= most {
            return looked_at;
        }
        (most, looked_at) = (most.max(links), Instant::now());
        links.into_iter().for_each(|links| progress::say(&format!("Its nodes are ready, with {links} outbound links")));
        sleep(if links.is_some() { LINKING_PAUSE } else { RECONNECT_PAUSE }).await;
    }
}

async fn outbound_if_ready(nodes: &[Arc<Node>]) -> Option<u64> {
    let mut links = 0;
    for node in nodes {
        node.client.readiness().await.ok().filter(|it| matches!(it, Readiness::Ready))?;
        links += node.client.status().await.ok()?.peers.outbound as u64;
    }
    Some(links)
}

/// Notes when a node admits each transaction that is timed, and checks its body. Runs until it is dropped.
pub(super) async fn follow(member: Arc<Member>, node: Arc<Node>) {
    loop {
        match read(&member, &node).await {
            Ok(()) | Err(Error::Connection(_) | Error::Refused { status: 503, .. }) => sleep(RECONNECT_PAUSE).await,
            Err(error) => return member.blame(node.index, &anyhow::Error::new(error).context("did not stream")),
        }
    }
}

async fn read(member: &Member, node: &Node) -> Result<(), Error> {
    let (run, after) = (&member.run, member.seen_of(node.index).cursor.clone());
    let sample = Some(member.fleet.sample());
    let query = AdmissionsQuery { after, follow: true, bodies: true, sample, ..AdmissionsQuery::default() };
    let mut stream = node.client.admissions(&query).await?;
    while let Some(admissions) = stream.next().await? {
        let (now, mut seen) = (run.now(), member.seen_of(node.index));
        for admission in admissions {
            // For the time before an outage there is only the node's word.
            let claimed = Duration::from_millis(admission.admitted_at_ms.saturating_sub(member.fleet.epoch_ms));
            seen.arrivals.insert(admission.id, if claimed < member.present_since { claimed } else { now });
            run.checker.served(now, node.index, &admission.id, admission.body.unwrap_or_default());
            seen.cursor = Some(admission.cursor.into());
        }
    }
    Ok(())
}

/// Pauses and kills a node as the plan says. What a kill has cost is left to the [audit](super::audit).
pub(super) async fn strike(member: Arc<Member>, node: Arc<Node>) {
    let run = &member.run;
    let faults = run.plan.episodes.iter().filter(|it| it.kind.is_stop() && it.strikes(node.index));
    for episode in faults.filter(|it| it.until > member.present_since) {
        run.sleep_until(episode.from).await;
        let outcome = async {
            hold_down(run, &node, episode).await?;
            if episode.kind.is_restart() { node.start().await.context("did not come back") } else { Ok(()) }
        };
        if let Err(error) = outcome.await {
            return member.blame(node.index, &error);
        }
    }
}

/// Begins and ends each partition on time, for the links that this machine carries.
pub(super) async fn partition(run: Arc<Run>) {
    for step in run.plan.steps().into_iter().filter(|step| run.plan.episodes[step.episode].kind.cuts_links()) {
        run.sleep_until(step.at).await;
        run.wan.set_partition(step.episode, step.begins);
    }
}
