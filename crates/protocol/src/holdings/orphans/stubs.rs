//! What is left of an orphan for which there was no room: its ID, and the parent that it lacked.
//!
//! A stub counts in what the node tells its peers that it has, so the body is not sent again while it could only be
//! dropped again. It goes when that parent comes or expires, and its sender is then asked for the body again.

use std::collections::BTreeMap;
use tidewire_transaction::TransactionId;

use crate::holdings::waiting::Awaited;
use crate::{Instant, LinkId, SliceRange};

#[derive(Default)]
pub(super) struct Stubs {
    children: BTreeMap<TransactionId, Stub>,
    pub awaited: Awaited,
}

#[derive(Clone, Copy)]
pub(super) struct Stub {
    pub awaited: TransactionId,
    pub link: LinkId,
    pub is_pulled: bool,
    pub since: Instant,
}

impl Stubs {
    pub fn len(&self) -> usize {
        self.children.len()
    }

    pub fn add(&mut self, id: TransactionId, stub: Stub) {
        self.awaited.0.insert((stub.awaited, id));
        self.children.insert(id, stub);
    }

    pub fn remove(&mut self, id: &TransactionId) -> Option<Stub> {
        self.children.remove(id).inspect(|stub| _ = self.awaited.0.remove(&(stub.awaited, *id)))
    }

    /// Those that are picked, by stamp.
    pub fn ids_of(&self, is_picked: impl Fn(&Stub) -> bool) -> impl DoubleEndedIterator<Item = TransactionId> {
        self.children.iter().filter(move |(_, stub)| is_picked(stub)).map(|(&id, _)| id)
    }

    pub fn ids_in(&self, range: SliceRange) -> impl Iterator<Item = TransactionId> {
        self.children.range(range.ids()).map(|(&id, _)| id)
    }
}
