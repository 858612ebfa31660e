//! Many transactions in one allocation.

use std::ops::Range;

use bytes::Bytes;

use crate::{Transaction, TransactionId};

/// Copies of some transactions, end to end. They are made and freed together, with no count of references for each.
#[derive(Debug)]
pub struct Bundle {
    bytes: Bytes,
    /// Each ID, and where its transaction ends.
    members: Box<[(TransactionId, usize)]>,
}

impl Bundle {
    /// Copies these, so that the buffers that they came in need not be kept.
    pub fn of(transactions: &[Transaction]) -> Self {
        let mut bytes = Vec::with_capacity(transactions.iter().map(Transaction::size).sum());
        let add = |transaction: &Transaction| {
            bytes.extend_from_slice(transaction.bytes());
            (*transaction.id(), bytes.len())
        };
        Self { members: transactions.iter().map(add).collect(), bytes: bytes.into() }
    }

    /// How many members it has.
    pub fn count(&self) -> usize {
        self.members.len()
    }

    /// The bytes of all its members.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The ID of a member. This and the next two panic if there is none at that place.
    pub fn id(&self, at: usize) -> &TransactionId {
        &self.members[at].0
    }

    /// Where in the [bytes](Self::bytes) a member lies.
    pub fn range(&self, at: usize) -> Range<usize> {
        at.checked_sub(1).map_or(0, |previous| self.members[previous].1)..self.members[at].1
    }

    /// A member, which keeps all the bundle's bytes in memory for as long as it lives.
    pub fn transaction(&self, at: usize) -> Transaction {
        Transaction::of_copy(*self.id(at), self.bytes.slice(self.range(at)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_gives_back_what_went_in() {
        let transactions = [0, 400, 1].map(|size| Transaction::new(7, &[], &vec![9; size]).unwrap());
        let bundle = Bundle::of(&transactions);
        assert_eq!((0..bundle.count()).map(|at| bundle.transaction(at)).collect::<Vec<_>>(), transactions);
    }
}
