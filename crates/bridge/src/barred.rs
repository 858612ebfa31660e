//! Payments that cannot cross to Tidewire, and their descendants, which a ledger must not be given without them.

use std::collections::{HashSet, VecDeque};

use crate::{Payment, PaymentId};

/// No more than came from the legacy node in one `ttl`. A parent that is older than that would have expired anyway.
#[derive(Default)]
pub(crate) struct Barred {
    ids: HashSet<PaymentId>,
    /// With the node's time when each was barred.
    in_order: VecDeque<(u64, PaymentId)>,
}

impl Barred {
    pub fn insert(&mut self, id: PaymentId, now_ms: u64) {
        if self.ids.insert(id) {
            self.in_order.push_back((now_ms, id));
        }
    }

    pub fn has_a_parent_of(&self, payment: &Payment) -> bool {
        payment.parents().iter().any(|parent| self.ids.contains(parent))
    }

    pub fn forget_before(&mut self, oldest_ms: u64) {
        while let Some((_, id)) = self.in_order.pop_front_if(|(at_ms, _)| *at_ms < oldest_ms) {
            self.ids.remove(&id);
        }
    }
}
