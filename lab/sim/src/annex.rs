//! What a pool holds that is not in the catalog: payloads that clients have stamped anew, because of how they were
//! answered. These are few, so they are kept plainly.

use std::collections::BTreeMap;
use tidewire_transaction::{Slice, Transaction, TransactionId};

/// Each with its position in the pool's log, by slice and then by hash.
#[derive(Default)]
pub(crate) struct Annex(BTreeMap<(Slice, [u8; 32]), (Transaction, u32)>);

impl Annex {
    pub fn insert(&mut self, transaction: &Transaction, position: u32) {
        let old = self.0.insert((transaction.id().slice(), transaction.id().hash), (transaction.clone(), position));
        assert!(old.is_none(), "{transaction:?} was admitted twice");
    }

    pub fn read(&self, id: &TransactionId) -> Option<&Transaction> {
        self.0.get(&(id.slice(), id.hash)).map(|(transaction, _)| transaction).filter(|held| held.id() == id)
    }

    /// Those of this slice and all later ones, in order.
    pub fn from(&self, slice: Slice) -> impl Iterator<Item = (&Transaction, u32)> {
        self.0.range((slice, [0; 32])..).map(|(_, (transaction, position))| (transaction, *position))
    }

    pub fn of(&self, slice: Slice) -> impl Iterator<Item = (&Transaction, u32)> {
        self.from(slice).take_while(move |(transaction, _)| transaction.id().slice() == slice)
    }

    /// Returns the bytes that are freed.
    pub fn remove_before(&mut self, slice: Slice) -> u64 {
        size(self.0.extract_if(..(slice, [0; 32]), |_, _| true).map(|(_, (transaction, _))| transaction))
    }

    /// Returns the bytes that are freed.
    pub fn remove_after(&mut self, end: u32) -> u64 {
        size(self.0.extract_if(.., |_, (_, position)| *position > end).map(|(_, (transaction, _))| transaction))
    }
}

fn size(transactions: impl Iterator<Item = Transaction>) -> u64 {
    transactions.map(|transaction| transaction.size() as u64).sum()
}
