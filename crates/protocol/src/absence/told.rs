//! What one peer has been told, and the receipts that it is owed.
//!
//! **Invariant:** both lists are bounded. A sample that is forgotten is only sent again, and a receipt that does not fit is left
//! to the peer's comparisons.

use std::collections::VecDeque;
use tidewire_transaction::TransactionId;

use super::claimant::Claimant;
use crate::wire::{HalfId, Holding};

/// A tick of a heal at 650,000 a second.
const RECEIPTS_MAX: usize = 32 * Holding::KEPT_MAX;

#[derive(Default)]
pub(super) struct Told {
    /// The version of the claim, or 0.
    claim: u64,
    /// Oldest first.
    samples: VecDeque<HalfId>,
    receipts: Vec<HalfId>,
}

impl Told {
    pub fn owe_receipt(&mut self, id: &TransactionId) {
        self.receipts.extend((self.receipts.len() < RECEIPTS_MAX).then(|| HalfId::of(id)));
    }

    /// The claim if that has changed, and the receipts.
    pub fn take_news(&mut self, claimant: &Claimant) -> Vec<Holding> {
        let is_new = std::mem::replace(&mut self.claim, claimant.version()) != claimant.version();
        let mut receipts = std::mem::take(&mut self.receipts);
        receipts.sort_unstable();
        let kept = receipts.chunks(Holding::KEPT_MAX).map(|ids| Holding::Kept(ids.to_vec()));
        is_new.then(|| Holding::Claim(claimant.claim().clone())).into_iter().chain(kept).collect()
    }

    /// Those of these that it has not had.
    pub fn take_samples(&mut self, ids: impl Iterator<Item = TransactionId>) -> Option<Holding> {
        let new = Vec::from_iter(ids.filter(|id| !self.samples.contains(&HalfId::of(id))));
        self.samples.extend(new.iter().map(HalfId::of));
        self.samples.drain(..self.samples.len().saturating_sub(Holding::IDS_MAX));
        (!new.is_empty()).then_some(Holding::Samples(new))
    }

    pub fn check_invariants(&self) {
        assert!(self.samples.len() <= Holding::IDS_MAX && self.receipts.len() <= RECEIPTS_MAX);
    }
}
