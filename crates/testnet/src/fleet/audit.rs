//! Finding out exactly what every node holds, for the price of a digest each.
//!
//! Nodes with the same digest hold the same. One of them is listed, and if the list has that digest too, what it lacks
//! of the load is what they all lack. Whether any of that was accepted, on some other machine, is for the merge to say.

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER;
use sha2::{Digest as _, Sha256};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{AdmissionsQuery, Digest};
use tidewire_scenario::fleet::{Gaps, Holding, Note};
use tidewire_transaction::TransactionId;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use super::Member;
use crate::node::Node;

const DIGEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Only so many different holdings are listed, and so many transactions named as lacking from them together. A network
/// that is further than that from agreement has failed, and must not take minutes and megabytes to say so.
const LISTINGS_MAX: usize = 4;
const LACKING_MAX: usize = 60_000;

/// Notes every node's digest of the time before each partition's end, when its time to heal is up.
pub(super) async fn take_digests_at_heals(member: Arc<Member>) {
    let heals = member.fleet.heals().into_iter().enumerate();
    for (heal, time) in heals.filter(|(_, time)| time.end > member.present_since) {
        member.run.sleep_until(time.end).await;
        for (node, digest) in digests(&member, Some(time.start)).await {
            _ = digest.map(|Digest { sha256, .. }| member.journal.note(Note::DigestAtHeal { heal, node, sha256 }));
        }
    }
}

/// Returns what the nodes hold, and for each heal the nodes that have gained something from before it since it was over.
pub(super) async fn audit(member: &Arc<Member>) -> (Vec<Holding>, Vec<Vec<usize>>) {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (node, digest) in digests(member, None).await {
        match digest {
            Ok(Digest { count, sha256 }) => groups.entry((count, sha256)).or_default().push(node),
            Err(error) => member.blame(node, &error),
        }
    }
    let mut groups: Vec<_> = groups.into_iter().collect();
    groups.sort_by_key(|(_, nodes)| Reverse(nodes.len()));
    // This reuses the checker's record of a node, so it comes before the listings.
    let restarts = member.run.nodes.iter().map(|node| check_restarts(member.clone(), node.clone()));
    let (_, unhealed) = tokio::join!(restarts.collect::<JoinSet<_>>().join_all(), find_unhealed(member));

    let (mut holdings, mut room) = (Vec::new(), LACKING_MAX);
    for ((count, sha256), nodes) in groups {
        let mut lacking = None;
        if holdings.len() < LISTINGS_MAX {
            let witness = nodes[0];
            let listing = find_lacking(member, witness, count, sha256).await;
            lacking = listing.inspect_err(|error| member.blame(witness, error)).ok().filter(|it| it.count() <= room);
            room -= lacking.as_ref().map_or(0, Gaps::count);
        }
        holdings.push(Holding { nodes, count, lacking });
    }
    (holdings, unhealed)
}

/// Asks all nodes at once, for a digest of everything or of what was stamped before a time.
async fn digests(member: &Member, before: Option<Duration>) -> BTreeMap<usize, Result<Digest>> {
    let to_ms = before.map_or(u64::MAX, |time| member.fleet.epoch_ms + time.as_millis() as u64);
    let ask = |node: Arc<Node>| async move {
        let digest = async { anyhow::Ok(timeout(DIGEST_TIMEOUT, node.client.digest(0, to_ms)).await??) };
        (node.index, digest.await.context("gave no digest"))
    };
    member.run.nodes.iter().cloned().map(ask).collect::<JoinSet<_>>().join_all().await.into_iter().collect()
}

async fn find_unhealed(member: &Member) -> Vec<Vec<usize>> {
    let mut unhealed = Vec::new();
    for (heal, time) in member.fleet.heals().into_iter().enumerate() {
        let mut last = digests(member, Some(time.start)).await;
        last.retain(|&node, digest| {
            let then = member.journal.read(|record| record.digests_at_heal.get(&(heal, node)).cloned());
            !digest.as_ref().is_ok_and(|digest| Some(&digest.sha256) == then.as_ref())
        });
        unhealed.push(last.into_keys().collect());
    }
    unhealed
}

/// Lists what a node had admitted when it gave a digest, which also shows the checker in what order.
async fn find_lacking(member: &Member, node: usize, count: u64, sha256: String) -> Result<Gaps> {
    let (run, query, mut ids) = (member.run.clone(), AdmissionsQuery::default(), Vec::new());
    let listing = member.run.machine(node).list_while(&query, |admission| {
        let is_covered = (ids.len() as u64) < count;
        ids.extend(is_covered.then_some(admission.id));
        is_covered
    });
    listing.await?;
    let judging = spawn_blocking(move || {
        let lacking = run.checker.lacking(run.now(), node, ids.iter().copied());
        ensure!(digest_of(ids) == sha256, "gave a digest that is not that of its list");
        Ok(lacking)
    });
    judging.await?
}

fn digest_of(ids: Vec<TransactionId>) -> String {
    let mut ids: Vec<_> = ids.into_iter().map(|id| id.to_bytes()).collect();
    ids.sort_unstable();
    HEXLOWER.encode(&Sha256::digest(ids.as_flattened()))
}

/// Holds a node that was restarted to the OKs that it had given before.
///
/// It cannot be kept from its peers and asked at once, as on one machine, since those on other machines reach it by
/// their own proxies. But what it lost and fetched again has a new place in its log, and a new time of admission.
async fn check_restarts(member: Arc<Member>, node: Arc<Node>) {
    let run = &member.run;
    let restarts: Vec<_> =
        run.plan.episodes.iter().filter(|it| it.kind.is_restart() && it.strikes(node.index)).collect();
    let Some(last) = restarts.last() else { return };
    let (query, mut log) = (AdmissionsQuery::default(), Vec::new());
    let listing = node.list_while(&query, |admission| {
        let at = Duration::from_millis(admission.admitted_at_ms.saturating_sub(member.fleet.epoch_ms));
        log.push((admission.id, at));
        at < last.until
    });
    if let Err(error) = listing.await {
        return member.blame(node.index, &error);
    }
    for restart in restarts {
        let kept = log.iter().take_while(|(_, at)| *at < restart.until).map(|(id, _)| *id);
        run.checker.restarted(restart.until, node.index, restart.kind, kept);
    }
}
