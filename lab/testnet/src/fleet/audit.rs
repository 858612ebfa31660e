//! Finding out exactly what every node holds, for the price of a digest each.
//!
//! Nodes with the same digest hold the same. One of them is listed, and if the list has that digest too, what it lacks
//! of the load is what they all lack. Whether any of that was accepted, on some other machine, is for the merge to say.

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER;
use sha2::{Digest as _, Sha256};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{AdmissionsQuery, Digest};
use tidewire_scenario::fleet::Holdings;
use tidewire_transaction::TransactionId;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, timeout};

use super::member::Member;
use crate::node::Node;

const DIGEST_TIMEOUT: Duration = Duration::from_secs(30);
/// No further node is listed after this long. A network that is so far from agreement has failed, and must not take
/// minutes to say so.
const LISTINGS_LAST_MAX: Duration = Duration::from_secs(30);

/// Returns what the nodes held at the deadline, which is now, and what they had come back with after an outage.
pub(super) async fn take_stock(member: &Arc<Member>) -> (Holdings, Vec<(u64, u64)>) {
    let run = &member.run;
    let ask = |node: Arc<Node>| async move { (node.index, digest(&node).await) };
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (node, digest) in run.nodes.iter().cloned().map(ask).collect::<JoinSet<_>>().join_all().await {
        match digest {
            Ok(Digest { count, sha256, .. }) => groups.entry((count, sha256)).or_default().push(node),
            Err(error) => member.blame(node, &error),
        }
    }
    // This reuses the checker's record of a node, so it comes before the listings.
    let restarts = run.nodes.iter().map(|node| check_restarts(member.clone(), node.clone()));
    let recovered: BTreeMap<_, _> = restarts.collect::<JoinSet<_>>().join_all().await.into_iter().flatten().collect();

    let (mut holdings, give_up_at) = (Holdings::default(), Instant::now() + LISTINGS_LAST_MAX);
    // The fullest come first, since only they can be complete.
    while let Some(((count, sha256), mut nodes)) = groups.pop_last() {
        let (sync_peer, digest) = (nodes[0], Digest { count, sha256, voids: Vec::new(), gaps: Vec::new() });
        let mut lacking = None;
        if holdings.may_name(count) && Instant::now() < give_up_at {
            match list(run.machine(sync_peer), &digest).await {
                Ok(Listing { ids, has_the_digest }) => {
                    if !has_the_digest && nodes.len() > 1 {
                        groups.insert((count, digest.sha256), nodes.split_off(1));
                    }
                    let run = run.clone();
                    lacking = spawn_blocking(move || run.checker.lacking(run.now(), sync_peer, ids)).await.ok();
                }
                Err(error) => member.blame(sync_peer, &error),
            }
        }
        holdings.add(nodes, count, lacking);
    }
    (holdings, recovered.into_values().collect())
}

async fn digest(node: &Node) -> Result<Digest> {
    let digest = async { anyhow::Ok(timeout(DIGEST_TIMEOUT, node.client.partial_digest(0, u64::MAX)).await??) };
    digest.await.context("gave no digest")
}

/// What a node had admitted when it gave a digest, in order.
struct Listing {
    ids: Vec<TransactionId>,
    /// If not, it speaks for no other node.
    has_the_digest: bool,
}

/// A digest is no snapshot: one that is taken while a node catches up has some of what came meanwhile, and not the
/// rest. So it need be that of the list only if the node has gained nothing since.
async fn list(node: &Node, given: &Digest) -> Result<Listing> {
    let (query, mut ids) = (AdmissionsQuery::default(), Vec::new());
    let listing = node.list_while(&query, |admission| {
        let is_covered = (ids.len() as u64) < given.count;
        ids.extend(is_covered.then_some(admission.id));
        is_covered
    });
    listing.await?;
    let (listed, ids) = spawn_blocking(move || (digest_of(&ids), ids)).await?;
    let has_the_digest = listed == *given;
    let is_honest = has_the_digest || (listed.count == given.count && digest(node).await?.count > given.count);
    ensure!(is_honest, "gave a digest that is not that of its list");
    Ok(Listing { ids, has_the_digest })
}

fn digest_of(ids: &[TransactionId]) -> Digest {
    let mut ids: Vec<_> = ids.iter().map(|id| id.to_bytes()).collect();
    ids.sort_unstable();
    Digest {
        count: ids.len() as u64,
        sha256: HEXLOWER.encode(&Sha256::digest(ids.as_flattened())),
        voids: Vec::new(),
        gaps: Vec::new(),
    }
}

/// Holds a node that was restarted to the OKs that it had given before. If its machine had an outage, returns the
/// node, and how many transactions and bytes it had after the last.
///
/// It cannot be kept from its peers and asked at once, as on one machine, since those on other machines reach it by
/// themselves. But what it lost and fetched again has a new place in its log, and a new time of admission.
async fn check_restarts(member: Arc<Member>, node: Arc<Node>) -> Option<(usize, (u64, u64))> {
    let run = &member.run;
    let restarts: Vec<_> =
        run.plan.episodes.iter().filter(|it| it.kind.is_restart() && it.strikes(node.index)).collect();
    let last = restarts.last()?;
    let (query, mut log) = (AdmissionsQuery::default(), Vec::new());
    let listing = node.list_while(&query, |admission| {
        let at = Duration::from_millis(admission.admitted_at_ms.saturating_sub(member.fleet.epoch_ms));
        log.push((admission.id, at));
        at < last.until
    });
    if let Err(error) = listing.await {
        member.blame(node.index, &error);
        return None;
    }
    let kept = |until| log.iter().take_while(move |(_, at)| *at < until).map(|(id, _)| id);
    for restart in restarts {
        run.checker.restarted(restart.until, node.index, restart.kind, kept(restart.until).copied());
    }
    let outage = member.journal.read(|record| record.outages.last().copied())?;
    Some((node.index, run.checker.weigh(kept(outage.until))))
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::node::{Addresses, Route, Site};
    use serde_json::json;
    use std::path::Path;
    use tidewire_scenario::{Plan, Scenario};
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    fn ids(stamps: &[u64]) -> Vec<TransactionId> {
        stamps.iter().map(|&created_ms| TransactionId { created_ms, hash: [0; 32] }).collect()
    }

    /// A node whose log has these stamps, and whose digest is that of those. A stamp is also its line's cursor and time.
    pub async fn pretend(log: &[u64], digested: &[u64]) -> Node {
        let line = |id: TransactionId| {
            json!({"cursor": id.created_ms.to_string(), "id": id.to_string(), "admitted_at_ms": id.created_ms})
                .to_string()
        };
        let log: String = ids(log).into_iter().map(|id| line(id) + "\n").collect();
        let Digest { count, sha256, .. } = digest_of(&ids(digested));
        let digest = json!({"count": count, "sha256": sha256}).to_string();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let api = listener.local_addr().unwrap();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (mut stream, mut request) = (BufReader::new(stream), String::new());
                stream.read_line(&mut request).await.unwrap();
                let body = if request.contains("digest") { &digest } else { &log };
                stream.write_all(format!("HTTP/1.0 200 OK\r\n\r\n{body}").as_bytes()).await.unwrap();
            }
        });
        let (addresses, plan) = (
            Addresses { api, listen: None, advertise: None, route: Route::Proxy(api) },
            Plan::new(Scenario::default(), 1),
        );
        let site = Site { programs: &Default::default(), folder: Path::new(""), network: None };
        Node::new(0, site, &addresses, &plan, None).unwrap()
    }

    #[tokio::test]
    async fn a_digest_must_be_that_of_the_list_unless_the_node_was_catching_up() {
        let outcome = async |given: &[u64], log: &[u64], later: &[u64]| {
            let listing = list(&pretend(log, later).await, &digest_of(&ids(given))).await;
            listing.map(|it| (it.ids, it.has_the_digest)).map_err(|error| error.to_string())
        };
        assert_eq!(outcome(&[1, 5], &[5, 1, 9], &[1, 5, 9]).await, Ok((ids(&[5, 1]), true)));
        // The digest had passed the second when that came.
        assert_eq!(outcome(&[5, 9], &[5, 1, 9], &[1, 5, 9]).await, Ok((ids(&[5, 1]), false)));

        let lie = Err("gave a digest that is not that of its list".into());
        assert_eq!(outcome(&[5, 9], &[5, 1, 9], &[5, 9]).await, lie);
        assert_eq!(outcome(&[5, 9], &[5], &[1, 5, 9]).await, lie);
    }
}
