//! What one peer has been told, and the receipts that it is owed.
//!
//! **Invariant:** a sample goes ahead of the first echo that differs in its slice after its admission. The receipts are bounded,
//! and one that does not fit is left to the peer's comparisons.

use tidewire_transaction::{Slice, TransactionId};

use super::claimant::Claimant;
use super::sampler::Sampler;
use super::spans::Spans;
use crate::types::range::touches;
use crate::wire::{HalfId, Holding};
use crate::{Instant, SliceRange};

/// A tick of a heal at 650,000 a second.
const RECEIPTS_MAX: usize = 32 * Holding::KEPT_MAX;

#[derive(Default)]
pub(super) struct Told {
    /// The version of the claim, or 0.
    claim: u64,
    /// When an echo last answered for each slice.
    echoed: Spans,
    /// Where the peer's own first differing echo did, until that has had its samples. A listener may never probe a dialler.
    unsampled: Option<Vec<SliceRange>>,
    receipts: Vec<HalfId>,
}

impl Told {
    pub fn owe_receipt(&mut self, id: &TransactionId) {
        self.receipts.extend((self.receipts.len() < RECEIPTS_MAX).then(|| HalfId::of(id)));
    }

    /// The peer's echo differs in these ranges, which are in order. So it is about to be offered what it lacks there.
    pub fn heard_echo(&mut self, differing: Vec<SliceRange>) {
        if !differing.is_empty() {
            self.unsampled.get_or_insert(differing);
        }
    }

    /// The claim if that has changed, the samples for its first echo, and the receipts.
    pub fn take_news(&mut self, now: Instant, claimant: &Claimant, sampler: &Sampler) -> Vec<Holding> {
        let is_new = std::mem::replace(&mut self.claim, claimant.version()) != claimant.version();
        let mut news = Vec::from_iter(is_new.then(|| Holding::Claim(claimant.claim().clone())));
        let differing = self.unsampled.as_mut().map(std::mem::take).unwrap_or_default();
        news.extend(self.take_samples(now, sampler, (&[], &differing)));
        let mut receipts = std::mem::take(&mut self.receipts);
        receipts.sort_unstable();
        news.extend(receipts.chunks(Holding::KEPT_MAX).map(|ids| Holding::Kept(ids.to_vec())));
        news
    }

    /// What goes ahead of an echo that is the `same` in some ranges and differs in others. Each list is in order.
    pub fn take_samples(
        &mut self,
        now: Instant,
        sampler: &Sampler,
        (same, differing): (&[SliceRange], &[SliceRange]),
    ) -> Option<Holding> {
        let differs_in = |slice: Slice| touches(differing, SliceRange::of_slice(slice));
        let mut ids = Vec::new();
        if differing.iter().any(|&range| !self.echoed.includes(range)) {
            ids.extend(
                sampler.first_samples().filter(|it| differs_in(it.slice) && self.echoed.time_of(it.slice).is_none()),
            );
        }
        if let Some(since) = differing.iter().filter_map(|&range| self.echoed.earliest_in(range)).min() {
            let is_new =
                |(id, at): &(HalfId, Instant)| differs_in(id.slice) && Some(*at) >= self.echoed.time_of(id.slice);
            ids.extend(sampler.samples_since(since).filter(is_new).map(|(id, _)| id));
        }
        same.iter().chain(differing).for_each(|&range| self.echoed.enter(now, range));
        ids.sort_unstable();
        ids.dedup();
        (!ids.is_empty()).then_some(Holding::Samples(ids))
    }

    pub fn check_invariants(&self) {
        self.echoed.check_invariants();
        assert!(self.receipts.len() <= RECEIPTS_MAX);
    }
}
