//! Wrapping a payload anew, as the API asks of a client whose stamp has grown too old.

use std::collections::HashMap;
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};

use crate::Checker;

/// What has taken the place of each transaction that was wrapped anew.
#[derive(Default)]
pub(super) struct Restamps {
    successors: HashMap<TransactionId, Transaction>,
}

impl Restamps {
    /// Whether a transaction waits for a parent that its client has since given up on.
    pub fn has_stale_parent(&self, transaction: &Transaction) -> bool {
        transaction.parents().any(|parent| self.successors.contains_key(&parent))
    }

    /// The same payload under a stamp of `now`, and with the latest form of each parent.
    pub fn renew(&mut self, checker: &Checker, now: Duration, old: &Transaction) -> Option<Transaction> {
        if let Some(successor) = self.successors.get(old.id()) {
            return Some(successor.clone());
        }
        let scenario = &checker.plan().scenario;
        // The checker has room for only so many more than were planned.
        if self.successors.len() as f64 >= scenario.expected_transactions() / 2.0 {
            return None;
        }
        let mut parents: Vec<_> = old.parents().map(|parent| self.latest(parent)).collect();
        let created_ms = parents.iter().map(|parent| parent.created_ms).fold(checker.unix_ms(now), u64::max);
        parents.retain(|parent| created_ms - parent.created_ms <= scenario.node.lifetime().ttl_ms);
        let new = Transaction::new(created_ms, &parents, old.payload()).ok().filter(|new| new != old)?;
        checker.remade(now, old.id(), &new);
        self.successors.insert(*old.id(), new.clone());
        Some(new)
    }

    fn latest(&self, mut id: TransactionId) -> TransactionId {
        while let Some(successor) = self.successors.get(&id) {
            id = *successor.id();
        }
        id
    }
}
