//! Payments that may have reached the legacy node before a parent, and so have been dropped.
//!
//! An envelope may have no room to name every parent. One that it leaves out may have expired, or be yet to come. So the
//! payment is sent at once, and again after each such parent. Its descendants are sent again once it has come back from the
//! legacy node, which shows that it was taken.

use std::collections::{HashMap, HashSet, VecDeque};
use tidewire_transaction::TransactionId;

use crate::index::Index;
use crate::{Payment, PaymentId};

/// How often it looks for parents that nothing waits for any more.
const SWEEP_INTERVAL_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct Early {
    unsure: Index,
    /// Those that are to be sent again after each payment.
    children: HashMap<PaymentId, HashSet<PaymentId>>,
    due: VecDeque<TransactionId>,
    swept_ms: u64,
}

impl Early {
    /// Notes a payment that is being sent, for the first time or not.
    pub fn note_sent(&mut self, payment: &Payment, carrier: TransactionId, is_unknown: impl Fn(&PaymentId) -> bool) {
        let parents = payment.parents().iter().copied();
        let awaited: Vec<_> = match parents.clone().find(|parent| self.unsure.get(parent).is_some()) {
            Some(unsure) => vec![unsure],
            None => parents.filter(is_unknown).collect(),
        };
        if awaited.is_empty() {
            return self.note_settled(&payment.id());
        }
        self.unsure.insert(payment.id(), carrier);
        awaited.into_iter().for_each(|parent| _ = self.children.entry(parent).or_default().insert(payment.id()));
    }

    /// The legacy node has a payment, or will have before anything that is sent from now on.
    pub fn note_settled(&mut self, id: &PaymentId) {
        self.unsure.remove(id);
        let children = self.children.remove(id).unwrap_or_default();
        self.due.extend(children.iter().filter_map(|child| self.unsure.get(child)));
    }

    pub fn next_due(&mut self) -> Option<TransactionId> {
        self.due.pop_front()
    }

    pub fn forget_before(&mut self, oldest_ms: u64) {
        self.unsure.forget_before(oldest_ms);
        if oldest_ms.abs_diff(self.swept_ms) >= SWEEP_INTERVAL_MS {
            self.children.retain(|_, children| children.iter().any(|child| self.unsure.get(child).is_some()));
            self.swept_ms = oldest_ms;
        }
    }
}
