//! Payments that are given time to spread on Tidewire before they go to the legacy network.
//!
//! Those are the ones whose envelope another bridge would not make: its stamp is not by the rule, or it names a parent
//! that is too misdated to be wrapped. If the legacy flood overtook it, that bridge would wrap the payment a second time.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;
use tokio::time::Instant;

use crate::{Payment, PaymentId};

/// Repair takes up to a sweep, of 12 s.
pub(crate) const SPREADING_TIME: Duration = Duration::from_secs(15);
/// Beyond this the first go at once.
const BYTES_MAX: usize = 100 << 20;

#[derive(Default)]
pub(crate) struct Spreading {
    /// By when they are due, and then in the order in which they came.
    queue: BTreeMap<(Instant, u64), Payment>,
    due_at: HashMap<PaymentId, Instant>,
    count: u64,
    bytes: usize,
}

impl Spreading {
    /// Keeps a payment for so long, and until its parents have gone. Gives it back if it need not wait.
    pub fn add(&mut self, payment: Payment, time: Duration) -> Option<Payment> {
        let own = (!time.is_zero()).then(|| Instant::now() + time).max(self.due_at.get(&payment.id()).copied());
        let Some(due_at) = payment.parents().iter().filter_map(|id| self.due_at.get(id).copied()).chain(own).max()
        else {
            return Some(payment);
        };
        (self.count, self.bytes) = (self.count + 1, self.bytes + payment.bytes().len());
        self.due_at.entry(payment.id()).and_modify(|at| *at = due_at.max(*at)).or_insert(due_at);
        self.queue.insert((due_at, self.count), payment);
        None
    }

    /// The legacy node has a payment already, as it has most of what is listed after a restart. No child need wait for that.
    pub fn note_arrived(&mut self, id: &PaymentId) {
        self.due_at.remove(id);
    }

    /// Parents first.
    pub fn take_due(&mut self) -> Vec<Payment> {
        let (now, mut due) = (Instant::now(), Vec::new());
        while let Some(first) = self.queue.first_entry().filter(|it| it.key().0 <= now || self.bytes > BYTES_MAX) {
            let ((due_at, _), payment) = first.remove_entry();
            if self.due_at.get(&payment.id()) == Some(&due_at) {
                self.due_at.remove(&payment.id());
            }
            self.bytes -= payment.bytes().len();
            due.push(payment);
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_is_listed_again_meanwhile_still_waits() {
        let (mut spreading, payment) = (Spreading::default(), Payment::new(0, &[], b"late").unwrap());
        assert!([SPREADING_TIME, Duration::ZERO].iter().all(|&time| spreading.add(payment.clone(), time).is_none()));
    }

    #[test]
    fn a_child_does_not_wait_for_a_parent_that_the_legacy_node_has() {
        let (mut spreading, parent) = (Spreading::default(), Payment::new(0, &[], b"late").unwrap());
        let child = Payment::new(1, &[parent.id()], b"child").unwrap();
        spreading.add(parent.clone(), SPREADING_TIME);
        spreading.note_arrived(&parent.id());
        assert!(spreading.add(child, Duration::ZERO).is_some());
    }
}
