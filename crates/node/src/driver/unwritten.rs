//! What peers have sent, and a full disk has refused. The next run would lack it, and its holders may have gone without leaving a gap.
//!
//! So the record names it. That has room on a full disk, a start drops the names that the pool holds, and the others end as any do.

use std::sync::Arc;
use tidewire_protocol::{NamedId, Saved, SavedGap};
use tidewire_store::Store;

use crate::state::Pledge;

/// Of more, only the stamps are kept.
const NAMES_MAX: usize = 16_384;

/// The last answer, with the end of the log and the record that it was for. A saver tells news by the lists' addresses.
#[derive(Default)]
pub(super) struct Unwritten(Option<(u64, Lists, Lists)>);

type Lists = (Arc<[NamedId]>, Arc<[SavedGap]>);

impl Unwritten {
    pub fn add_to(&mut self, saved: &mut Saved, store: &Store, pledge: &Pledge) {
        if store.room() != tidewire_store::Room::Full(tidewire_store::Shortage::DiskUnwritable) {
            return self.0 = None;
        }
        let (log_end, given) = (store.reader().last_position(), (saved.names.clone(), saved.gaps.clone()));
        self.0.take_if(|(end, old, _)| *end != log_end || *old != given);
        let (.., lists) = self.0.get_or_insert_with(|| {
            // A submission among them has had no OK, and may never come again.
            let relayed = store.refused_entries().into_iter().filter(|entry| !pledge.awaits(entry.position));
            let names = Vec::from_iter(relayed.map(|entry| NamedId::new(entry.id)));
            let lists = match names.len() <= NAMES_MAX {
                true => (given.0.iter().copied().chain(names).collect(), given.1.clone()),
                false => (given.0.clone(), given.1.iter().cloned().chain(SavedGap::of_names(&names)).collect()),
            };
            (log_end, given, lists)
        });
        (saved.names, saved.gaps) = lists.clone();
    }
}
