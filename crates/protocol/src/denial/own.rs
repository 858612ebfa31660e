//! What the node's own clients have submitted, where a question finds it at next to no cost.
//!
//! A listener passes over a stranger that cannot look. So a node that is out of budget, or cannot read its pool, still has to prove
//! what it may be the only one to hold.

use std::collections::{BTreeSet, VecDeque};
use tidewire_transaction::TransactionId;

use crate::wire::{HalfId, Proof};

/// 4 MB. A node with more on one link has delivered some of them, and is no stranger.
const KEPT_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Own {
    /// Oldest first.
    all: VecDeque<(HalfId, Proof)>,
    /// The first so many of those. Most nodes never need it, so it grows only at a question.
    index: BTreeSet<(HalfId, Proof)>,
    indexed: usize,
}

impl Own {
    pub fn add(&mut self, id: &TransactionId) {
        if self.all.len() == KEPT_MAX
            && let Some(oldest) = self.all.pop_front()
        {
            self.index.remove(&oldest);
            self.indexed = self.indexed.saturating_sub(1);
        }
        self.all.push_back((HalfId::of(id), Proof::of(id)));
    }

    pub fn proof_of(&mut self, id: HalfId) -> Option<Proof> {
        self.index.extend(self.all.range(std::mem::replace(&mut self.indexed, self.all.len())..));
        self.index.range((id, Proof([0; 8]))..=(id, Proof([u8::MAX; 8]))).next().map(|it| it.1)
    }
}
