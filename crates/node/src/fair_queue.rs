//! One queue for many senders, of which none can delay another by sending more.
//!
//! This is self-clocked fair queueing: the next turn goes to the sender that will have had the least service once its first
//! item is done. A sender saves nothing up while it has nothing queued.
//!
//! The queue does not own its items. Whoever waits for one does, and withdraws it by dropping it, so the limits on waiters
//! bound the queue too.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use tidewire_protocol::CustomerId;
use tidewire_transaction::Transaction;

/// What any transaction costs beside its bytes, in bytes.
const FIXED_WEIGHT: u64 = 1600;
/// The weight of a payment of 400 bytes.
pub(crate) const USUAL_WEIGHT: u64 = FIXED_WEIGHT + 400;

pub(crate) fn weight_of(transactions: &[Transaction]) -> u64 {
    transactions.iter().map(|transaction| FIXED_WEIGHT + transaction.size() as u64).sum()
}

/// How much service one sender has had from one queue, in units of weight. Clones are the same sender.
#[derive(Clone, Default)]
pub(crate) struct Share(Arc<AtomicU64>);

pub(crate) struct FairQueue<T> {
    /// One for each sender that has something queued.
    flows: Vec<Flow<T>>,
    /// What a sender would have had by now if it had always been waiting.
    clock: u64,
}

struct Flow<T> {
    share: Share,
    /// With their weights. It is never empty.
    items: VecDeque<(u64, Weak<T>)>,
}

impl Share {
    /// No other has the same while this one lasts.
    pub fn customer(&self) -> CustomerId {
        CustomerId(Arc::as_ptr(&self.0).addr() as u64)
    }

    /// For a turn that has cost more than its weight.
    pub fn charge(&self, weight: u64) {
        self.0.fetch_add(weight, Relaxed);
    }
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { flows: Vec::new(), clock: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn push(&mut self, share: &Share, weight: u64, item: &Arc<T>) {
        let at = self.flows.iter().position(|flow| Arc::ptr_eq(&flow.share.0, &share.0)).unwrap_or_else(|| {
            share.0.fetch_max(self.clock, Relaxed);
            self.flows.push(Flow { share: share.clone(), items: VecDeque::new() });
            self.flows.len() - 1
        });
        let items = &mut self.flows[at].items;
        if items.len() == items.capacity() {
            items.retain(|(_, item)| item.strong_count() > 0);
            items.reserve(items.len());
        }
        items.push_back((weight, Arc::downgrade(item)));
    }

    /// The next turn: whose it is, its weight, and its items in their order. Those are at least one, and no more once they
    /// weigh so much.
    pub fn pop(&mut self, weight_max: u64) -> Option<(Share, u64, Vec<Arc<T>>)> {
        loop {
            let ends = self.flows.iter().map(|flow| flow.share.0.load(Relaxed) + flow.items[0].0);
            let (ends_at, at) = ends.zip(0..).min()?;
            let (flow, mut total, mut items) = (&mut self.flows[at], 0, Vec::new());
            while let Some((weight, item)) = flow.items.pop_front_if(|_| items.is_empty() || total < weight_max) {
                items.extend(item.upgrade().inspect(|_| total += weight));
            }
            let share = if flow.items.is_empty() { self.flows.remove(at).share } else { flow.share.clone() };
            if !items.is_empty() {
                self.clock = self.clock.max(ends_at);
                share.charge(total);
                return Some((share, total, items));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain(queue: &mut FairQueue<char>) -> String {
        std::iter::from_fn(|| queue.pop(0)).map(|(_, _, items)| *items[0]).collect()
    }

    #[test]
    fn senders_get_equal_weight_whatever_they_queue_and_whenever_they_come() {
        let (mut queue, [heavy, light]) = (FairQueue::default(), ['H', 'l'].map(|it| (Share::default(), Arc::new(it))));
        (0..8).for_each(|_| queue.push(&heavy.0, 30, &heavy.1));
        (0..5).for_each(|_| drop(queue.pop(0)));
        (0..6).for_each(|_| queue.push(&light.0, 10, &light.1));
        assert_eq!(drain(&mut queue), "llHlllHlH");

        heavy.0.charge(1000);
        (0..2).for_each(|_| [&heavy, &light].iter().for_each(|(share, item)| queue.push(share, 10, item)));
        assert_eq!(drain(&mut queue), "llHH");
    }

    #[test]
    fn what_is_withdrawn_is_neither_served_nor_kept() {
        let (mut queue, share, kept) = (FairQueue::default(), Share::default(), Arc::new('k'));
        queue.push(&share, 1, &kept);
        (0..10_000).for_each(|_| queue.push(&share, 1, &Arc::new('x')));
        assert!(queue.flows[0].items.len() < 10);
        assert_eq!(drain(&mut queue), "k");
    }
}
