//! Many transactions in one allocation.

use std::ops::Range;

use bytes::{Bytes, BytesMut};

use crate::{Transaction, TransactionId, prefetch};

/// Copies of some transactions, end to end. They are made and freed together, with no count of references for each.
#[derive(Debug)]
pub struct Bundle {
    bytes: Bytes,
    /// Each ID, and where its transaction ends.
    members: Box<[(TransactionId, usize)]>,
}

impl Bundle {
    /// Copies just one, so that the buffer that it came in need not be kept.
    pub fn of(transaction: &Transaction) -> Self {
        Self { members: [(*transaction.id(), transaction.size())].into(), bytes: transaction.bytes().to_vec().into() }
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

    /// A member, which keeps the bundle's whole block in memory for as long as it lives.
    pub fn transaction(&self, at: usize) -> Transaction {
        Transaction::of_copy(*self.id(at), self.bytes.slice(self.range(at)))
    }
}

/// Makes one bundle after another, out of blocks that are all of one size.
#[derive(Default)]
pub struct Bundler {
    block: BytesMut,
    members: Vec<(TransactionId, usize)>,
}

impl Bundler {
    const BLOCK_SIZE: usize = 64 << 10;
    /// No more of a block is left unused.
    const WASTE_MAX: usize = Self::BLOCK_SIZE / 16;
    /// A block has long left the cache, so its lines are fetched so far ahead of the copies.
    const LEAD: usize = 2048;

    /// Copies a transaction into the next bundle, or returns false if that has no room. An empty one has room for 4 KiB at least.
    pub fn try_add(&mut self, transaction: &Transaction) -> bool {
        if transaction.size() > self.block.capacity() - self.block.len() {
            if !self.members.is_empty() || transaction.size() > Self::WASTE_MAX {
                return false;
            }
            self.block = BytesMut::with_capacity(Self::BLOCK_SIZE);
        }
        prefetch(self.block.spare_capacity_mut().get(Self::LEAD..Self::LEAD + transaction.size()).unwrap_or_default());
        self.block.extend_from_slice(transaction.bytes());
        self.members.push((*transaction.id(), self.block.len()));
        true
    }

    /// The members of the next bundle.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = &TransactionId> {
        self.members.iter().map(|(id, _)| id)
    }

    /// Ends that bundle, unless it is empty.
    pub fn finish(&mut self) -> Option<Bundle> {
        let bundle =
            |it: &mut Self| Bundle { bytes: it.block.split().freeze(), members: it.members.drain(..).collect() };
        (!self.members.is_empty()).then(|| bundle(self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bundles_give_back_what_went_in_across_the_ends_of_blocks() {
        let sizes = (0..2000).map(|number| number * 7919 % if number % 50 == 0 { 65_000 } else { 800 });
        let transactions = Vec::from_iter(sizes.map(|size| Transaction::new(7, &[], &vec![9; size]).unwrap()));
        let (mut bundler, mut bundles) = (Bundler::default(), Vec::new());
        for transaction in &transactions {
            if !bundler.try_add(transaction) {
                bundles.extend(bundler.finish());
                let is_added = bundler.try_add(transaction);
                assert!(is_added || transaction.size() > Bundler::WASTE_MAX);
                bundles.extend((!is_added).then(|| Bundle::of(transaction)));
            }
        }
        bundles.extend(bundler.finish());
        assert!(bundles.iter().flat_map(|it| (0..it.count()).map(|at| it.transaction(at))).eq(transactions));
    }
}
