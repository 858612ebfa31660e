//! Asking nodes which grants they have seen used. A node that has not said may know of any.

use anyhow::{Context, Result};
use futures_util::future::join_all;
use std::io::{self, ErrorKind};
use std::time::Duration;
use tidewire_client::{Client, Error};
use tidewire_node::status::GrantUse;
use tokio::time::{Instant, sleep, timeout};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const REST: Duration = Duration::from_millis(500);

/// Names each node that has not answered. Also returns whether the others' word is enough.
///
/// It is if those are not running, since a node remembers no use from before its start.
pub async fn grants_in_use(nodes: Vec<Client>, patience: Duration) -> (Vec<GrantUse>, bool) {
    let (deadline, mut open, mut grants) = (Instant::now() + patience, Vec::from_iter(&nodes), Vec::new());
    loop {
        let mut failures = Vec::new();
        for (node, answer) in open.iter().zip(join_all(open.iter().map(|node| ask(node))).await) {
            match answer {
                Ok(seen) => grants.extend(seen),
                Err(error) => failures.push((*node, error)),
            }
        }
        let is_enough = failures.len() < nodes.len() && failures.iter().all(|(_, error)| is_not_running(error));
        if is_enough || Instant::now() >= deadline {
            for (node, error) in failures {
                let (address, cause) = (node.address(), error.root_cause());
                crate::tell(format_args!("warning: {address} has not said which grants it has seen used: {cause}"));
            }
            return (grants, is_enough);
        }
        open = failures.into_iter().map(|(node, _)| node).collect();
        sleep(REST).await;
    }
}

async fn ask(node: &Client) -> Result<Vec<GrantUse>> {
    let mut status = timeout(ANSWER_TIMEOUT, node.status_json()).await.ok().context("no answer in time")??;
    let grants = status.pointer_mut("/owner/grants").context("it is of no network with an owner")?;
    Ok(serde_json::from_value(grants.take())?)
}

fn is_not_running(error: &anyhow::Error) -> bool {
    let is_refusal = |it: &io::Error| it.kind() == ErrorKind::ConnectionRefused;
    matches!(error.downcast_ref(), Some(Error::Connection(_)))
        && error.chain().filter_map(|it| it.downcast_ref()).any(is_refusal)
}
