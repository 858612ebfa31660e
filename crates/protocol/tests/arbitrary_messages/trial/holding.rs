//! What peers say that they hold, or have kept.

use rand::Rng;
use tidewire_protocol::wire::{Claim, Fingerprint, HalfId, Holding};
use tidewire_protocol::{Message, ShortId, SliceRange};
use tidewire_transaction::{Slice, TransactionId};

use super::Trial;

impl Trial {
    pub(super) fn holding(&mut self) -> Message {
        Message::Holding(Box::new(match self.random.random_range(0..7) {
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
            4 => {
                let short_id =
                    |id: HalfId| ShortId { slice: id.slice, tag: u32::from(id.prefix[0]) << (id.prefix[1] % 24) };
                let mut short_ids = Vec::from_iter(self.some_halves(128).into_iter().take(128).map(short_id));
                short_ids.push(ShortId { slice: Slice(self.random.random_range(0..9)), tag: 1 });
                short_ids.sort_unstable();
                Holding::List(self.random.random(), short_ids)
            }
            5 => {
                let mut range = || self.any_range().filter(|it| it.start < it.end);
                let (older, ranges) = (range(), [range(), range()].into_iter().flatten().collect());
                let older = older.map(|it| (it, Fingerprint { count: self.random.random_range(0..9), hash: 7 }));
                Holding::Complete {
                    is_ahead: self.random.random(),
                    lists: self.random.random_range(0..3),
                    older,
                    ranges,
                }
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
