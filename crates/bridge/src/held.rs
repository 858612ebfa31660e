//! Payments that the legacy node has sent, and that cannot be wrapped yet.
//!
//! They are kept apart from the queue, which they would fill. Each is filed under the parent or the time that it waits for.
//!
//! Of some the bridge has only the IDs, since damage has taken them from its node or there was no room for them here. Those
//! are *missing*, and are [read again](crate::replay). So nobody's payments ever keep it from reading on.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use tokio::time::Instant;

use crate::{Payment, PaymentId};

/// A minute at 7,000 a second.
const HELD_BYTES_MAX: usize = 250 << 20;

#[derive(Default)]
pub(crate) struct Held {
    /// All that have been put off and have yet to be wrapped, also if they are back in the queue. Their children wait.
    ///
    /// Each has the end of its [wait for other bridges](crate::horizon), should it need one. That is fixed when it is first
    /// put off, so that the links of a chain wait together, and not one after another.
    unsettled: HashMap<PaymentId, Instant>,
    for_a_parent: HashMap<PaymentId, Vec<Payment>>,
    for_a_time: BTreeMap<Instant, Vec<Payment>>,
    /// The room that those take.
    bytes: usize,
    /// Each with its time.
    missing: HashMap<PaymentId, u64>,
}

impl Held {
    /// Holds a payment until a parent is settled.
    pub fn add(&mut self, payment: Payment, parent: PaymentId, due_at: Instant) {
        if self.take_room(&payment, due_at) {
            self.for_a_parent.entry(parent).or_default().push(payment);
        }
    }

    /// Holds a payment until it is due. Gives it back if it was by the time that the node's pool was listed.
    pub fn delay(&mut self, payment: Payment, due_at: Instant, listed_from: Instant) -> Option<Payment> {
        let due_at = self.unsettled.get(&payment.id()).copied().unwrap_or(due_at);
        if due_at <= listed_from {
            return Some(payment);
        }
        self.add_until(payment, due_at);
        None
    }

    pub fn add_until(&mut self, payment: Payment, due_at: Instant) {
        if self.take_room(&payment, due_at) {
            self.for_a_time.entry(due_at).or_default().push(payment);
        }
    }

    /// Those that are due go to the back of the queue.
    pub fn release_due(&mut self, queue: &mut VecDeque<Payment>) {
        let later = self.for_a_time.split_off(&Instant::now());
        std::mem::replace(&mut self.for_a_time, later).into_values().for_each(|due| self.release(due, queue));
    }

    /// If there is none, the payment is missing.
    fn take_room(&mut self, payment: &Payment, due_at: Instant) -> bool {
        self.unsettled.entry(payment.id()).or_insert(due_at);
        if self.bytes + payment.size_in_memory() > HELD_BYTES_MAX {
            self.add_missing([(payment.id(), payment.time_ms())]);
            return false;
        }
        self.bytes += payment.size_in_memory();
        true
    }

    fn release(&mut self, payments: Vec<Payment>, queue: &mut VecDeque<Payment>) {
        self.bytes -= payments.iter().map(Payment::size_in_memory).sum::<usize>();
        queue.extend(payments);
    }

    pub fn add_missing(&mut self, payments: impl IntoIterator<Item = (PaymentId, u64)>) {
        self.missing.extend(payments);
    }

    /// Puts a payment back in the queue, and has its children wait for it.
    pub fn put_back(&mut self, payment: Payment, queue: &mut VecDeque<Payment>) {
        self.missing.remove(&payment.id());
        self.unsettled.entry(payment.id()).or_insert_with(Instant::now);
        queue.push_front(payment);
    }

    pub fn contains(&self, id: &PaymentId) -> bool {
        self.unsettled.contains_key(id) || self.is_missing(id)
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
        self.release(children, queue);
    }

    /// Gives up the missing ones that are dated before this.
    pub fn settle_missing_before(&mut self, time_ms: u64, queue: &mut VecDeque<Payment>) {
        let old: Vec<_> = self.missing.iter().filter(|&(_, &own_ms)| own_ms < time_ms).map(|(id, _)| *id).collect();
        old.iter().for_each(|id| self.settle(id, queue));
        self.missing.shrink_to_fit();
    }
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
        held.add(second.clone(), first.id(), Instant::now());
        held.add(third.clone(), second.id(), Instant::now());
        held.settle(&first.id(), &mut queue);
        assert!(queue == [second.clone()] && held.contains(&second.id()));
        held.settle(&second.id(), &mut queue);
        assert!(queue == [second.clone(), third] && !held.contains(&second.id()) && held.bytes == 0);
    }

    #[tokio::test(start_paused = true)]
    async fn the_links_of_a_chain_wait_for_other_bridges_together() {
        let (mut held, mut queue, [parent, child]) = (Held::default(), VecDeque::new(), [1, 2].map(payment));
        let wait = crate::spreading::SPREADING_TIME;
        assert!(held.delay(parent.clone(), Instant::now() + wait, Instant::now()).is_none());
        held.add(child.clone(), parent.id(), Instant::now() + wait);
        held.release_due(&mut queue);
        assert!(queue.is_empty());
        tokio::time::advance(2 * wait).await;
        held.release_due(&mut queue);
        held.settle(&parent.id(), &mut queue);
        assert!(queue == [parent, child.clone()] && held.bytes == 0);
        assert!(held.delay(child, Instant::now() + wait, Instant::now()).is_some());
    }

    #[test]
    fn of_what_there_is_no_room_for_only_the_id_is_kept_until_it_is_too_old() {
        let (mut held, mut queue, [parent, child]) = (Held::default(), VecDeque::new(), [1, 2].map(payment));
        held.add(child.clone(), parent.id(), Instant::now());
        held.bytes += HELD_BYTES_MAX;
        held.add(parent.clone(), payment(0).id(), Instant::now());
        assert!(held.for_a_parent.len() == 1 && held.contains(&parent.id()));
        held.settle_missing_before(1, &mut queue);
        assert!(queue.is_empty() && held.missing() == [parent.id()].into());
        held.settle_missing_before(2, &mut queue);
        assert!(queue == [child] && !held.contains(&parent.id()));
    }
}
