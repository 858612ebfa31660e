//! Sending a chain again when the node that accepted it has died with it.
//!
//! A node names only the parents that it lacks, and not theirs. To obey that takes a request for each link, and meanwhile
//! the stamps grow too old. So what was accepted is kept for a while, and a node that lacks a parent is sent all its ancestors.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::Instant;

use super::tries::Setback;
use super::{Network, Node};
use crate::{Answer, SubmitOptions};

/// A node refuses a stamp that is over `max-clock-error` old, and this is five times its default.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// That is 16 s at 7,000 a second. Beyond it the oldest are forgotten.
const KEPT_BYTES_MAX: usize = 64 << 20;
/// What a transaction takes here beside its bytes.
const OVERHEAD: usize = 200;

/// What nodes have lately accepted.
#[derive(Debug, Default)]
pub(super) struct Accepted {
    by_id: HashMap<TransactionId, Transaction>,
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

    /// Those of these that are kept, behind their ancestors.
    fn with_ancestors(&self, ids: impl Iterator<Item = TransactionId>) -> Vec<Transaction> {
        let (mut chain, mut seen) = (Vec::new(), HashSet::new());
        let mut stack: Vec<_> = ids.map(|id| (id, false)).collect();
        while let Some((id, are_parents_listed)) = stack.pop() {
            let Some(transaction) = self.by_id.get(&id) else { continue };
            if are_parents_listed {
                chain.push(transaction.clone());
            } else if seen.insert(id) {
                stack.push((id, true));
                stack.extend(transaction.parents().map(|parent| (parent, false)));
            }
        }
        chain
    }
}

impl Network {
    /// Keeps a transaction that was accepted earlier, to be sent again if a node lacks it as an ancestor of a later one.
    ///
    /// That is done by itself for all that is accepted through this network or its clones: for ten minutes, and up to
    /// 64 MiB. A wallet that has restarted calls this with what it had saved.
    pub fn remember(&self, transaction: Transaction) {
        self.shared.accepted.lock().expect("no holder panics").insert(transaction);
    }

    /// Sends a batch. If the node lacks parents that are kept here, sends those chains, and then their children once more.
    pub(super) async fn send_with_ancestors(
        &self,
        node: &Node,
        batch: &[Transaction],
        options: SubmitOptions,
    ) -> Result<Vec<Answer>, Setback> {
        let mut answers = self.send(node, batch, options).await?;
        let missing = answers.iter().flat_map(missing_by).copied();
        let chain = self.shared.accepted.lock().expect("no holder panics").with_ancestors(missing);
        if chain.is_empty() || self.send_chain(node, &chain).await.is_err() {
            return Ok(answers);
        }
        let refused = answers.iter_mut().zip(batch).filter(|(answer, _)| !missing_by(answer).is_empty());
        let (places, children): (Vec<_>, Vec<_>) = refused.map(|(answer, child)| (answer, child.clone())).unzip();
        if let Ok(again) = self.send(node, &children, options).await {
            places.into_iter().zip(again).for_each(|(place, answer)| *place = answer);
        }
        Ok(answers)
    }

    /// As a rule only the end of a long chain is lacking, so that is tried first.
    async fn send_chain(&self, node: &Node, chain: &[Transaction]) -> Result<(), Setback> {
        let options = SubmitOptions { until_relayed: false, wait_for_parents: false };
        let count = self.shared.batch_size.count(chain.iter().rev().map(Transaction::size));
        let answers = self.send(node, &chain[chain.len() - count..], options).await?;
        if count == chain.len() || answers.iter().all(|answer| missing_by(answer).is_empty()) {
            return Ok(());
        }
        let mut rest = chain;
        while !rest.is_empty() {
            let (batch, later) = rest.split_at(self.shared.batch_size.count(rest.iter().map(Transaction::size)));
            if self.send(node, batch, options).await?.iter().all(|answer| !matches!(answer, Answer::Accepted { .. })) {
                break;
            }
            rest = later;
        }
        Ok(())
    }
}

fn missing_by(answer: &Answer) -> &[TransactionId] {
    if let Answer::MissingParents { missing } = answer { missing } else { &[] }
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
        assert_eq!(accepted.with_ancestors([*left.id(), *right.id()].into_iter()), [root, left, right]);
    }

    #[test]
    fn the_oldest_are_forgotten_beyond_the_limit() {
        let (mut accepted, payment) =
            (Accepted::default(), |stamp| Transaction::new(stamp, &[], &[0; 60_000]).unwrap());
        (0..1200).for_each(|stamp| accepted.insert(payment(stamp)));
        assert!(accepted.bytes <= KEPT_BYTES_MAX);
        assert_eq!(accepted.with_ancestors([0, 1199].map(|it| *payment(it).id()).into_iter()), [payment(1199)]);
    }
}
