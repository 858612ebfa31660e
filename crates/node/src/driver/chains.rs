//! How far an early child is from the gap in its chain.
//!
//! When a late parent comes, only the children up to the next gap follow it. So those nearest to it are worth keeping, and
//! it is the far end that has to give way. A child that has been refused still counts, since its own children wait for it.

use foldhash::HashMap;
use std::time::Duration;
use tidewire_protocol::waiting_size;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::Instant;

/// At least so many early children are remembered, and at most twice as many, in 12 MB. That is more than can wait.
const REMEMBERED_MIN: usize = 57_000;
/// Longer than one waits. To forget is safe: its child then passes for the first of a chain.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Chains {
    /// By early child: the newer, and the older. It is a union-find, since the links of a chain come in any order.
    ways: [HashMap<TransactionId, Way>; 2],
    aged_at: Option<Instant>,
}

/// From a child towards the gap.
#[derive(Clone, Copy)]
struct Way {
    ancestor: TransactionId,
    /// The memory that the child takes, and those between the two.
    size: usize,
}

impl Chains {
    /// It has come before a parent, most likely its newest.
    pub fn add(&mut self, child: &Transaction) {
        if self.ways[0].len() >= REMEMBERED_MIN {
            self.age();
        }
        let Some(ancestor) = child.parents().max() else { return };
        self.ways[0].insert(*child.id(), Way { ancestor, size: waiting_size(child) });
    }

    /// The memory that an early child takes, with those that it has to wait behind.
    pub fn size_up_to(&mut self, child: TransactionId) -> usize {
        let mut whole = Way { ancestor: child, size: 0 };
        while let Some(&mut way) = self.way_from(&whole.ancestor) {
            whole = Way { size: whole.size + way.size, ..way };
        }
        let (mut next, mut left) = (child, whole.size);
        while let Some(way) = self.way_from(&next) {
            let old = std::mem::replace(way, Way { size: left, ..whole });
            (next, left) = (old.ancestor, left - old.size);
        }
        whole.size
    }

    fn way_from(&mut self, child: &TransactionId) -> Option<&mut Way> {
        self.ways.iter_mut().find_map(|ways| ways.get_mut(child))
    }

    pub fn tick(&mut self) {
        if self.aged_at.is_none_or(|at| at.elapsed() >= REMEMBERED_FOR) {
            self.age();
        }
    }

    fn age(&mut self) {
        (self.ways, self.aged_at) = ([HashMap::default(), std::mem::take(&mut self.ways[0])], Some(Instant::now()));
    }
}
