//! Payments that the legacy node has sent, and that cannot be wrapped yet.
//!
//! They are kept apart from the queue, which they would fill. Each is filed under the parent that it waits for.
//!
//! Of some the bridge has only the IDs, since damage has taken them from its node or there was no room for them here. Those
//! are *missing*, and are [read again](crate::replay). So nobody's payments ever keep it from reading on.

use std::collections::{HashMap, HashSet, VecDeque};

use crate::{Payment, PaymentId};

/// A minute at 7,000 a second.
const HELD_BYTES_MAX: usize = 250 << 20;
/// What a payment takes in memory beside its bytes and its parents' IDs.
const OVERHEAD: usize = 200;

#[derive(Default)]
pub(crate) struct Held {
    /// All that have been put off and have yet to be wrapped, also if they are back in the queue. Their children wait.
    unsettled: HashSet<PaymentId>,
    for_a_parent: HashMap<PaymentId, Vec<Payment>>,
    /// The room that those take.
    bytes: usize,
    /// Each with its time.
    missing: HashMap<PaymentId, u64>,
}

impl Held {
    /// Holds a payment until a parent is settled.
    pub fn add(&mut self, payment: Payment, parent: PaymentId) {
        if self.bytes + room_of(&payment) > HELD_BYTES_MAX {
            return self.add_missing([(payment.id(), payment.time_ms())]);
        }
        self.bytes += room_of(&payment);
        self.unsettled.insert(payment.id());
        self.for_a_parent.entry(parent).or_default().push(payment);
    }

    pub fn add_missing(&mut self, payments: impl IntoIterator<Item = (PaymentId, u64)>) {
        self.missing.extend(payments);
    }

    /// Puts a payment back in the queue, and has its children wait for it.
    pub fn put_back(&mut self, payment: Payment, queue: &mut VecDeque<Payment>) {
        self.missing.remove(&payment.id());
        self.unsettled.insert(payment.id());
        queue.push_front(payment);
    }

    pub fn contains(&self, id: &PaymentId) -> bool {
        self.unsettled.contains(id) || self.is_missing(id)
    }

    pub fn is_missing(&self, id: &PaymentId) -> bool {
        self.missing.contains_key(id)
    }

    pub fn missing(&self) -> HashSet<PaymentId> {
        self.missing.keys().copied().collect()
    }

    /// A payment has been wrapped, or never will be. Those that waited for it go to the back of the queue.
    pub fn settle(&mut self, id: &PaymentId, queue: &mut VecDeque<Payment>) {
        self.unsettled.remove(id);
        self.missing.remove(id);
        let children = self.for_a_parent.remove(id).unwrap_or_default();
        self.bytes -= children.iter().map(room_of).sum::<usize>();
        queue.extend(children);
    }

    /// Gives up the missing ones that are dated before this.
    pub fn settle_missing_before(&mut self, time_ms: u64, queue: &mut VecDeque<Payment>) {
        let old: Vec<_> = self.missing.iter().filter(|&(_, &own_ms)| own_ms < time_ms).map(|(id, _)| *id).collect();
        old.iter().for_each(|id| self.settle(id, queue));
        self.missing.shrink_to_fit();
    }
}

fn room_of(payment: &Payment) -> usize {
    payment.bytes().len() + size_of_val(payment.parents()) + OVERHEAD
}

#[cfg(test)]
mod tests {
    use super::*;

    fn payment(serial: u32) -> Payment {
        Payment::new(serial.into(), &[], &[0; 60_000]).unwrap()
    }

    #[test]
    fn only_the_children_of_what_is_settled_are_looked_at_and_at_once() {
        let (mut held, mut queue, [first, second, third]) = (Held::default(), VecDeque::new(), [1, 2, 3].map(payment));
        held.add(second.clone(), first.id());
        held.add(third.clone(), second.id());
        held.settle(&first.id(), &mut queue);
        assert!(queue == [second.clone()] && held.contains(&second.id()));
        held.settle(&second.id(), &mut queue);
        assert!(queue == [second.clone(), third] && !held.contains(&second.id()) && held.bytes == 0);
    }

    #[test]
    fn of_what_there_is_no_room_for_only_the_id_is_kept_until_it_is_too_old() {
        let (mut held, mut queue, [parent, child]) = (Held::default(), VecDeque::new(), [1, 2].map(payment));
        held.add(child.clone(), parent.id());
        held.bytes += HELD_BYTES_MAX;
        held.add(parent.clone(), payment(0).id());
        assert!(held.for_a_parent.len() == 1 && held.contains(&parent.id()));
        held.settle_missing_before(1, &mut queue);
        assert!(queue.is_empty() && held.missing() == [parent.id()].into());
        held.settle_missing_before(2, &mut queue);
        assert!(queue == [child] && !held.contains(&parent.id()));
    }
}
