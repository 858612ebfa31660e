//! Sending a chain again when the node that accepted it has died with it.
//!
//! A node names only the parents that it lacks, and not theirs. To obey that takes a request for each link, and meanwhile
//! the stamps grow too old. So what was accepted is kept for a while, and a node that lacks a parent is sent its ancestors.
//!
//! A repeat uses up a customer's allowance like any other transaction. So the cost must be in proportion to what was lost,
//! and not to what is kept. At a limit it waits and goes on, since the children would only use the allowance up.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::{Instant, sleep};

use super::tries::{REST_AT_A_LIMIT, Setback};
use super::{Network, Node};
use crate::replies::Reply;
use crate::{Answer, SubmitOptions};

/// A node refuses a stamp that is over `max-clock-error` old, and this is five times its default.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// That is 16 s at 7,000 a second. Beyond it the oldest are forgotten.
const KEPT_BYTES_MAX: usize = 64 << 20;
/// What a transaction takes here beside its bytes.
const OVERHEAD: usize = 200;
/// A node dies with the last moments of a chain, so the nearest ancestors of this size are sent first. If the node lacks
/// older ones too, twice as much is sent, and so on.
const FIRST_TRY_BYTES: usize = 8 << 10;

/// What nodes have lately accepted.
#[derive(Debug, Default)]
pub(super) struct Accepted {
    by_id: foldhash::HashMap<TransactionId, Transaction>,
    in_order: VecDeque<(Instant, TransactionId)>,
    bytes: usize,
}

impl Accepted {
    fn insert(&mut self, transaction: Transaction) {
        let (id, size) = (*transaction.id(), transaction.size());
        if self.by_id.insert(id, transaction).is_none() {
            self.in_order.push_back((Instant::now(), id));
            self.bytes += size + OVERHEAD;
        }
        while let Some(&(at, oldest)) = self.in_order.front()
            && (self.bytes > KEPT_BYTES_MAX || at.elapsed() > KEPT_FOR)
        {
            self.in_order.pop_front();
            self.bytes -= self.by_id.remove(&oldest).map_or(0, |it| it.size() + OVERHEAD);
        }
    }

    /// Those of these that are kept, and their nearest ancestors up to about this size, parents first. With them come the
    /// parents of those that are kept too, but left out. The search stops at those that are known to be held.
    fn with_ancestors(
        &self,
        ids: &[TransactionId],
        bytes_max: usize,
        held: &HashSet<TransactionId>,
    ) -> (Vec<Transaction>, HashSet<TransactionId>) {
        let (mut chosen, mut left_out, mut bytes) = (HashMap::new(), HashSet::new(), 0);
        let mut nearest = VecDeque::from_iter(ids.iter().map(|id| (*id, true)));
        while let Some((id, is_named)) = nearest.pop_front() {
            let Some(transaction) = self.by_id.get(&id).filter(|_| !chosen.contains_key(&id) && !held.contains(&id))
            else {
                continue;
            };
            if is_named || bytes < bytes_max {
                bytes += if is_named { 0 } else { transaction.size() + OVERHEAD };
                chosen.insert(id, transaction);
                nearest.extend(transaction.parents().map(|parent| (parent, false)));
            } else {
                left_out.insert(id);
            }
        }
        (Vec::from_iter(parents_first(ids, chosen).into_iter().cloned()), left_out)
    }
}

/// Those of `among` that have these IDs or are their ancestors, each after its parents.
pub(super) fn parents_first<'a>(
    ids: &[TransactionId],
    mut among: HashMap<TransactionId, &'a Transaction>,
) -> Vec<&'a Transaction> {
    // Each is put on the stack a second time, beneath its parents, and listed when that comes up.
    let (mut chain, mut stack) = (Vec::new(), Vec::from_iter(ids.iter().map(|id| (*id, None))));
    while let Some((id, opened)) = stack.pop() {
        chain.extend(opened);
        if let Some(transaction) = among.remove(&id) {
            stack.push((id, Some(transaction)));
            stack.extend(transaction.parents().map(|parent| (parent, None)));
        }
    }
    chain
}

impl Network {
    /// Keeps a transaction that was accepted earlier, to be sent again if a node lacks it as an ancestor of a later one.
    ///
    /// That is done by itself for all that may spread through this network or its clones: for ten minutes, and up to
    /// 64 MiB. A wallet that has restarted calls this with what it had saved.
    pub fn remember(&self, transaction: Transaction) {
        self.shared.accepted.lock().expect("no holder panics").insert(transaction);
    }

    /// Whether that one is [kept](Self::remember).
    pub fn remembers(&self, id: &TransactionId) -> bool {
        self.shared.accepted.lock().expect("no holder panics").by_id.contains_key(id)
    }

    /// Sends a batch. If the node lacks parents that are kept here, sends those chains, and then their children once more.
    ///
    /// With the replies comes the time for which ancestors were getting through.
    pub(super) async fn send_with_ancestors(
        &self,
        node: &Node,
        batch: &[Transaction],
        options: SubmitOptions,
        tag: Option<u64>,
    ) -> Result<(Vec<Reply>, Duration), Setback> {
        let mut replies = self.send(node, batch, options, tag).await?;
        let missing: Vec<_> = replies.iter().flat_map(Reply::missing).copied().collect();
        let began = Instant::now();
        let Ok(Some(accepted_at)) = self.send_chains(node, &missing).await else {
            return Ok((replies, Duration::ZERO));
        };
        let refused = replies.iter_mut().zip(batch).filter(|(reply, _)| !reply.missing().is_empty());
        let (places, children): (Vec<_>, Vec<_>) = refused.map(|(reply, child)| (reply, child.clone())).unzip();
        match self.send(node, &children, options, tag).await {
            Ok(again) => places.into_iter().zip(again).for_each(|(place, reply)| *place = reply),
            Err(setback) => places.into_iter().for_each(|place| place.is_stale = setback.leaves_doubt()),
        }
        Ok((replies, accepted_at - began))
    }

    /// Returns when the node last accepted one, if it did.
    async fn send_chains(&self, node: &Node, missing: &[TransactionId]) -> Result<Option<Instant>, Setback> {
        if missing.is_empty() {
            return Ok(None);
        }
        // Calls that wait for their turn need not send what the node has accepted meanwhile.
        let began = Instant::now();
        let mut restored = match node.restored.try_lock() {
            Ok(mut earlier) => {
                *earlier = Restored::default();
                earlier
            }
            Err(_) => node.restored.lock().await,
        };
        if restored.at.is_some_and(|at| at < began) || restored.ids.len() > KEPT_BYTES_MAX / OVERHEAD {
            *restored = Restored::default();
        }
        let (options, mut bytes_max) =
            (SubmitOptions { until_relayed: false, wait_for_parents: false }, FIRST_TRY_BYTES);
        'further_back: loop {
            let (chain, left_out) = self.shared.accepted.lock().expect("no holder panics").with_ancestors(
                missing,
                bytes_max,
                &restored.ids,
            );
            let mut rest = &chain[..];
            while !rest.is_empty() && restored.failed_at.is_none_or(|at| at < began) {
                let batch = &rest[..self.shared.batch_size.count(rest.iter().map(Transaction::size))];
                let replies = self
                    .send(node, batch, options, None)
                    .await
                    .inspect_err(|_| restored.failed_at = Some(Instant::now()))?;
                let judged = replies.iter().take_while(|reply| !reply.is_limited()).count();
                restored.note(&replies);
                if replies.iter().flat_map(Reply::missing).any(|id| left_out.contains(id)) {
                    bytes_max *= 2;
                    continue 'further_back;
                } else if judged < batch.len() && restored.at.unwrap_or(began).elapsed() >= self.patience {
                    break;
                } else if judged < batch.len() {
                    sleep(REST_AT_A_LIMIT).await;
                }
                rest = &rest[judged..];
            }
            return Ok(restored.at);
        }
    }
}

/// The ancestors that a node has accepted from calls that have followed each other without a gap.
#[derive(Debug, Default)]
pub(super) struct Restored {
    ids: HashSet<TransactionId>,
    at: Option<Instant>,
    /// Those that were waiting then do not each wait for a silent node again.
    failed_at: Option<Instant>,
}

impl Restored {
    fn note(&mut self, replies: &[Reply]) {
        for reply in replies {
            if let Answer::Accepted { id, .. } = reply.answer {
                self.ids.insert(id);
                self.at = Some(Instant::now());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_ancestor_comes_once_and_before_its_children() {
        let root = Transaction::new(1, &[], b"root").unwrap();
        let left = Transaction::new(1, &[*root.id()], b"left").unwrap();
        let right = Transaction::new(1, &[*left.id(), *root.id()], b"right").unwrap();
        let mut accepted = Accepted::default();
        for transaction in [&right, &Transaction::new(1, &[], b"other").unwrap(), &root, &left] {
            accepted.insert(transaction.clone());
        }
        assert_eq!(accepted.with_ancestors(&[*left.id(), *right.id()], 1000, &HashSet::new()).0, [root, left, right]);
    }

    #[test]
    fn the_nearest_ancestors_are_the_ends_of_all_chains_and_not_the_whole_of_one() {
        let child = |parent: &Transaction| Transaction::new(1, &[*parent.id()], &[0; 50]).ok();
        let chain = |root| Vec::from_iter(std::iter::successors(Transaction::new(1, &[], root).ok(), child).take(10));
        let (mut accepted, [one, other]) = (Accepted::default(), [b"1", b"2"].map(|root| chain(root)));
        one.iter().chain(&other).for_each(|transaction| accepted.insert(transaction.clone()));
        let (nearest, left_out) =
            accepted.with_ancestors(&[*one[9].id(), *other[9].id()], 2 * (100 + OVERHEAD), &HashSet::new());
        assert_eq!((nearest, left_out), ([&other[8..], &one[8..]].concat(), [*one[7].id(), *other[7].id()].into()));
    }

    #[test]
    fn the_oldest_are_forgotten_beyond_the_limit() {
        let (mut accepted, payment) =
            (Accepted::default(), |stamp| Transaction::new(stamp, &[], &[0; 60_000]).unwrap());
        (0..1200).for_each(|stamp| accepted.insert(payment(stamp)));
        assert!(accepted.bytes <= KEPT_BYTES_MAX);
        assert_eq!(
            accepted.with_ancestors(&[0, 1199].map(|it| *payment(it).id()), 0, &HashSet::new()).0,
            [payment(1199)]
        );
    }
}
