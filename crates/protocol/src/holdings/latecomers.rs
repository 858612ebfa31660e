//! What peers send to a node that is stopping.
//!
//! It does not admit them, since the promises that its handover gets would not cover them, and under load
//! it could never begin again often enough. It only notes their IDs. With those it can still show that a peer, which has
//! them, also has all that the node itself holds in the same slice.

use std::collections::{BTreeMap, BTreeSet};
use tidewire_transaction::{Slice, TransactionId};

/// A stop takes 4 s, in which the peak brings 28,000. These take 16 MB.
const COUNT_MAX: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct Latecomers {
    /// In the order in which they came.
    slices: BTreeMap<Slice, Vec<TransactionId>>,
    all: BTreeSet<TransactionId>,
}

impl Latecomers {
    /// Returns whether it is news, and there was room for it.
    pub fn note(&mut self, id: TransactionId) -> bool {
        let is_noted = self.all.len() < COUNT_MAX && self.all.insert(id);
        if is_noted {
            self.slices.entry(id.slice()).or_default().push(id);
        }
        is_noted
    }

    pub fn ids_in(&self, slice: Slice) -> impl Iterator<Item = &TransactionId> {
        self.slices.get(&slice).into_iter().flatten()
    }

    /// A client has submitted it too.
    pub fn forget(&mut self, id: &TransactionId) {
        if self.all.remove(id) {
            self.slices.entry(id.slice()).or_default().retain(|other| other != id);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }
}
