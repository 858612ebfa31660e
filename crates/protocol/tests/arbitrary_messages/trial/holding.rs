//! What peers say that they hold, or have kept.

use rand::Rng;
use tidewire_protocol::wire::{Claim, HalfId, Holding};
use tidewire_protocol::{Message, SliceRange};
use tidewire_transaction::TransactionId;

use super::Trial;

impl Trial {
    pub(super) fn holding(&mut self) -> Message {
        Message::Holding(Box::new(match self.random.random_range(0..5) {
            0 => {
                let last = self.some_ids(1).pop();
                Holding::Claim(Claim { stamps: self.any_range(), last, names: self.some_halves(Holding::NAMES_MAX) })
            }
            1 => Holding::Samples(self.some_halves(Holding::SAMPLES_MAX)),
            2 => Holding::Inventory(self.some_halves(Holding::INVENTORY_MAX)),
            3 => {
                let ranges = (0..3).filter_map(|_| self.any_range()).filter(|it| it.start < it.end).collect();
                if self.random.random() { Holding::Unlisted(ranges) } else { Holding::Sparse(ranges) }
            }
            _ => Holding::Kept(self.some_halves(Holding::KEPT_MAX)),
        }))
    }

    /// In order. A liar makes up more, and now and then as many as it may.
    fn some_ids(&mut self, most: usize) -> Vec<TransactionId> {
        let mut ids = self.several(|trial| *trial.transaction().id());
        let invented = if self.lies() { self.pick([1, 1, 20, 40, most]) } else { 0 };
        for slice in self.slices().into_iter().cycle().take(invented) {
            ids.push(TransactionId { created_ms: slice.start_ms(), hash: self.random.random() });
        }
        ids.retain(|id| id.slice() < SliceRange::END_MAX);
        ids.sort_unstable();
        ids.dedup();
        ids.truncate(most);
        ids
    }

    fn some_halves(&mut self, most: usize) -> Vec<HalfId> {
        let mut halves = Vec::from_iter(self.some_ids(most).iter().map(HalfId::of));
        halves.sort_unstable();
        halves
    }
}
