//! The submissions that no peer had confirmed, and that have gone with the whole pool, as when its volume is not mounted.
//!
//! The node has accepted them, and no peer can be expected to show them. So it says "no" to none of them, to a client or to a peer,
//! until that is admitted again or expires.

use std::collections::BTreeSet;
use std::sync::Arc;
use tidewire_transaction::{Slice, TransactionId};

use super::{Holdings, Stray};
use crate::Pool;
use crate::wire::HalfId;

#[derive(Default)]
pub(crate) struct Vanished {
    lacking: BTreeSet<Stray>,
    /// Those that have come back stay in it until all have expired, since a crash could take them before they are synced.
    saved: Arc<[Stray]>,
}

impl Vanished {
    /// `saved` are those of earlier runs, and `strays` the last run's submissions if the pool has vanished since.
    pub fn recall(saved: &[Stray], strays: &[Stray], pool: &mut impl Pool) -> Self {
        let all =
            Vec::from_iter(BTreeSet::from_iter(strays.iter().chain(saved).copied()).into_iter().take(Stray::LIST_MAX));
        let mut lacking = BTreeSet::from_iter(all.iter().copied());
        for of_slice in all.chunk_by(|one, other| one.slice == other.slice) {
            let _ = pool.for_each_entry(of_slice[0].slice, |entry| _ = lacking.remove(&Stray::of(&entry.id)));
        }
        Self { saved: lacking.iter().copied().collect(), lacking }
    }

    pub fn arrived(&mut self, id: &TransactionId) {
        self.lacking.remove(&Stray::of(id));
    }

    pub fn forget_before(&mut self, floor: Slice) {
        while self.lacking.first().is_some_and(|it| it.slice < floor) {
            self.lacking.pop_first();
        }
        if self.saved.last().is_some_and(|it| it.slice < floor) {
            self.saved = Arc::default();
        }
    }

    pub fn may_include(&self, id: &HalfId) -> bool {
        self.lacking.contains(&Stray::of_half(id))
    }

    /// A list that is full may have left some out.
    pub fn is_empty(&self) -> bool {
        self.lacking.is_empty() && self.saved.len() < Stray::LIST_MAX
    }

    pub fn saved(&self) -> Arc<[Stray]> {
        self.saved.clone()
    }
}

impl<P: Pool> Holdings<P> {
    /// Whether something that the node has held may only be out of its sight, in a file that cannot be read or a pool that has gone.
    pub fn may_get_some_back(&mut self) -> bool {
        self.pool.in_doubt().is_some() || !self.vanished.is_empty()
    }
}
