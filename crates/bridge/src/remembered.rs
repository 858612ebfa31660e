//! What a bridge knows of payments that are not in its node's pool, for as long as a child of theirs could cross.

use std::collections::{HashMap, VecDeque};

use crate::PaymentId;

/// Each is kept for as long as a transaction is, so there are about as many as a pool holds, at the most.
pub(crate) struct Remembered<T> {
    facts: HashMap<PaymentId, T>,
    /// With the node's time when each was noted.
    in_order: VecDeque<(u64, PaymentId)>,
}

impl<T> Remembered<T> {
    pub fn new() -> Self {
        Self { facts: HashMap::new(), in_order: VecDeque::new() }
    }

    pub fn insert(&mut self, id: PaymentId, fact: T, now_ms: u64) {
        if self.facts.insert(id, fact).is_none() {
            self.in_order.push_back((now_ms, id));
        }
    }

    pub fn get(&self, id: &PaymentId) -> Option<&T> {
        self.facts.get(id)
    }

    pub fn contains(&self, id: &PaymentId) -> bool {
        self.facts.contains_key(id)
    }

    pub fn forget_before(&mut self, oldest_ms: u64) {
        while let Some((_, id)) = self.in_order.pop_front_if(|(at_ms, _)| *at_ms < oldest_ms) {
            self.facts.remove(&id);
        }
    }
}
