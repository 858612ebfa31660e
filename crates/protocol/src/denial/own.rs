//! What the node's own clients have submitted, where a question finds it at next to no cost.
//!
//! A listener passes over a stranger that cannot look. So a node that is out of budget, or cannot read its pool, still has to prove
//! what it may be the only one to hold. It does not know which of an earlier run's those are, so it takes the newest.

use std::collections::{BTreeSet, VecDeque};
use tidewire_transaction::{Slice, TransactionId};

use crate::holdings::Holdings;
use crate::wire::{HalfId, Proof};
use crate::{Pool, SliceRange};

/// 4 MB. A node with more on one link has delivered some of them, and is no stranger.
const KEPT_MAX: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Own {
    /// Oldest first.
    all: VecDeque<(HalfId, Proof)>,
    /// The first so many of those. Most nodes never need it, so it grows only at a question.
    index: BTreeSet<(HalfId, Proof)>,
    indexed: usize,
}

/// The same for what the pool held at the start, or has got back by itself.
#[derive(Default)]
pub(crate) struct Earlier {
    own: Own,
    /// The stamps that have yet to be read. That is done only at a question.
    unread: Option<SliceRange>,
}

impl Earlier {
    /// No stamp of an earlier run lies beyond `end`.
    pub fn new(end: Slice) -> Self {
        Self { own: Own::default(), unread: Some(SliceRange { start: Slice(0), end }) }
    }

    /// The pool may have got something back there.
    pub fn changed(&mut self, slice: Slice) {
        let changed = SliceRange::of_slice(slice);
        self.unread = Some(self.unread.unwrap_or(changed).spanning(changed));
    }

    pub fn proof_of(&mut self, holdings: &mut Holdings<impl Pool>, id: HalfId) -> Option<Proof> {
        if let Some(stamps) = self.unread.take().map(|it| it.within(holdings.span())) {
            let stamps = holdings.newest(stamps, KEPT_MAX as u64);
            for slice in holdings.held_slices(stamps) {
                if !holdings.is_stuffed(slice) {
                    _ = holdings.pool.for_each_entry(slice, |entry| self.own.add(&entry.id));
                }
            }
        }
        self.own.proof_of(id)
    }
}

impl Own {
    pub fn add(&mut self, id: &TransactionId) {
        if self.all.len() == KEPT_MAX
            && let Some(oldest) = self.all.pop_front()
        {
            self.index.remove(&oldest);
            self.indexed = self.indexed.saturating_sub(1);
        }
        self.all.push_back((HalfId::of(id), Proof::of(id)));
    }

    pub fn proof_of(&mut self, id: HalfId) -> Option<Proof> {
        self.index.extend(self.all.range(std::mem::replace(&mut self.indexed, self.all.len())..));
        self.index.range((id, Proof([0; 8]))..=(id, Proof([u8::MAX; 8]))).next().map(|it| it.1)
    }
}
