//! Asking the nodes, once the run is over, how some of its payments came to them.

use std::sync::Arc;
use std::time::Duration;
use tidewire_client::Hop;
use tidewire_scenario::fleet::{Step, Trail};
use tidewire_transaction::TransactionId;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::member::Member;
use crate::node::Node;

/// Nothing is judged by a trail, so a node that is slower leaves none.
const TIMEOUT: Duration = Duration::from_secs(5);

/// One for each of this machine's nodes.
pub(super) async fn gather(member: &Member) -> Vec<Trail> {
    let (ids, epoch_ms) = (Arc::new(member.run.checker.traced(&member.fleet)), member.fleet.epoch_ms);
    let ask = |node: &Arc<Node>| {
        let (node, ids) = (node.clone(), ids.clone());
        async move { (node.index, timeout(TIMEOUT, trail(&node, &ids, epoch_ms)).await.ok().flatten()) }
    };
    let mut trails = member.run.nodes.iter().map(ask).collect::<JoinSet<_>>().join_all().await;
    trails.sort_by_key(|(node, _)| *node);
    trails.into_iter().map(|(_, trail)| trail.unwrap_or_default()).collect()
}

async fn trail(node: &Node, ids: &[TransactionId], epoch_ms: u64) -> Option<Trail> {
    let (client, mut trail) = (node.client.clone().with_token(&node.admin_token().ok()?).ok()?, Trail::default());
    for id in ids {
        let trace = client.trace(id).await.ok()?;
        let step = |hop: Hop| Step {
            at_ms: hop.admitted_at_ms.saturating_sub(epoch_ms),
            from: hop.peer_key.as_deref().and_then(start_of),
            is_repaired: hop.way == "repaired",
        };
        trail.key = start_of(&trace.key)?;
        trail.steps.push(trace.hop.map(step));
    }
    Some(trail)
}

/// Five bytes tell a few ten thousand keys apart.
fn start_of(key: &str) -> Option<u64> {
    u64::from_str_radix(key.get(..10)?, 16).ok()
}
