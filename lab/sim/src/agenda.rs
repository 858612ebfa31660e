//! Things to do, in order.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

/// A queue that gives the lowest key first, and equal keys in the order in which they were added.
pub(crate) struct Agenda<K, T> {
    items: BinaryHeap<Item<K, T>>,
    added: u64,
}

impl<K: Ord + Copy, T> Agenda<K, T> {
    pub fn new() -> Self {
        Self { items: BinaryHeap::new(), added: 0 }
    }

    pub fn add(&mut self, key: K, value: T) {
        self.added += 1;
        self.items.push(Item { rank: (key, self.added), value });
    }

    pub fn first_key(&self) -> Option<K> {
        self.items.peek().map(|item| item.rank.0)
    }

    pub fn pop(&mut self) -> Option<(K, T)> {
        self.items.pop().map(|item| (item.rank.0, item.value))
    }
}

struct Item<K, T> {
    rank: (K, u64),
    value: T,
}

impl<K: Ord, T> Ord for Item<K, T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.rank.cmp(&self.rank)
    }
}

impl<K: Ord, T> PartialOrd for Item<K, T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<K: Ord, T> PartialEq for Item<K, T> {
    fn eq(&self, other: &Self) -> bool {
        self.rank == other.rank
    }
}

impl<K: Ord, T> Eq for Item<K, T> {}
