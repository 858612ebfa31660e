//! Which transaction carries each payment.

use std::collections::{BTreeSet, HashMap};
use tidewire_transaction::TransactionId;

use crate::{Payment, PaymentId};

/// The payments in a node's pool, and so no more than that holds.
#[derive(Default)]
pub(crate) struct Index {
    carriers: HashMap<PaymentId, TransactionId>,
    by_stamp: BTreeSet<(u64, PaymentId)>,
    /// The times of those that the legacy node has sent.
    sent: HashMap<PaymentId, u64>,
}

impl Index {
    pub fn get(&self, payment: &PaymentId) -> Option<TransactionId> {
        self.carriers.get(payment).copied()
    }

    /// Of two envelopes of one payment it keeps the lesser ID. If each bridge kept the first that it met, they would name
    /// different parents, and every descendant would have two envelopes as well.
    pub fn insert(&mut self, payment: PaymentId, carrier: TransactionId) {
        let kept = self.carriers.entry(payment).or_insert(carrier);
        self.by_stamp.remove(&(kept.created_ms, payment));
        *kept = carrier.min(*kept);
        self.by_stamp.insert((kept.created_ms, payment));
    }

    /// Notes that the legacy node has sent a payment that is in the index, and so would send it again on another link.
    pub fn note_sent(&mut self, payment: &Payment) {
        self.sent.insert(payment.id(), payment.time_ms());
    }

    pub fn is_sent(&self, payment: &PaymentId) -> bool {
        self.sent.contains_key(payment)
    }

    /// Empties it, and returns those with their times.
    pub fn take_sent(&mut self) -> HashMap<PaymentId, u64> {
        std::mem::take(self).sent
    }

    pub fn remove(&mut self, payment: &PaymentId) -> Option<TransactionId> {
        self.carriers.remove(payment).inspect(|carrier| _ = self.by_stamp.remove(&(carrier.created_ms, *payment)))
    }

    /// Returns those that it has forgotten.
    pub fn forget_before(&mut self, oldest_ms: u64) -> Vec<(PaymentId, TransactionId)> {
        let mut forgotten = Vec::new();
        while let Some(&(_, payment)) = self.by_stamp.first().filter(|&&(created_ms, _)| created_ms < oldest_ms) {
            self.by_stamp.pop_first();
            forgotten.extend(self.carriers.remove_entry(&payment));
            self.sent.remove(&payment);
        }
        forgotten
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_earlier_of_two_envelopes_is_kept_in_whichever_order_they_come_until_it_expires() {
        let payment = Payment::new(0, &[], b"").unwrap().id();
        let [earlier, later] = [10, 20].map(|created_ms| TransactionId { created_ms, hash: [0; 32] });
        for order in [[earlier, later], [later, earlier]] {
            let mut index = Index::default();
            order.into_iter().for_each(|carrier| index.insert(payment, carrier));
            index.forget_before(10);
            assert_eq!(index.get(&payment), Some(earlier));
            index.forget_before(11);
            assert!(index.carriers.is_empty() && index.by_stamp.is_empty());
        }
    }
}
