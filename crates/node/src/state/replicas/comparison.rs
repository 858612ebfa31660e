//! How far comparisons have shown that a linked peer has all that the pool does.

use rangemap::RangeSet;
use std::ops::Range;
use tidewire_store::Store;
use tidewire_transaction::{Slice, TransactionId};

/// A peer whose agreements lie in more pieces begins anew.
const PIECES_MAX: usize = 256;

pub(super) struct Comparison {
    /// The peer's.
    pub names: Vec<u64>,
    pub is_full: bool,
    /// Where the log ended when the last whole pass began, or else the link. And when that pass ended.
    pub confirmed: u64,
    pub confirmed_at_ms: u64,
    /// When the present pass began: the end of the log, and of the stamps in which the peer has to agree.
    ends: (u64, Slice),
    /// And the last in the log.
    pub newest: Option<TransactionId>,
    agreed: RangeSet<Slice>,
    has_news: bool,
}

impl Comparison {
    pub fn new(store: &Store, log_end: u64, now_ms: u64, newest: Option<TransactionId>) -> Self {
        let (names, is_full, agreed, has_news) = Default::default();
        let ends = (log_end, end_of_stamps(store, now_ms));
        Self { names, is_full, confirmed: log_end, confirmed_at_ms: now_ms, ends, newest, agreed, has_news }
    }

    pub fn note_agreement(&mut self, slices: Range<Slice>) {
        if self.agreed.len() >= PIECES_MAX {
            self.agreed.clear();
        }
        if !slices.is_empty() {
            self.agreed.insert(slices);
            self.has_news = true;
        }
    }

    /// A handover has shown that the peer has all of the log. That ends a pass at the next review.
    pub fn note_handover(&mut self, log_end: u64) {
        self.ends.0 = log_end;
        self.note_agreement(Slice(0)..self.ends.1);
    }

    /// Returns whether a pass has ended. One that `is_awaited` can do so without an agreement, if the pool has nothing to compare.
    pub fn review(&mut self, store: &Store, present: (u64, u64, Option<TransactionId>), is_awaited: bool) -> bool {
        let (log_end, now_ms, newest) = present;
        let holds_any = |gap: Range<Slice>| store.first_slice_from(gap.start).is_some_and(|it| it < gap.end);
        // A peer whose disk is full also agrees in what it has only in memory.
        if self.is_full {
            self.agreed.clear();
        }
        let has_ended = (std::mem::take(&mut self.has_news) || is_awaited)
            && !self.agreed.gaps(&(Slice(0)..self.ends.1)).any(holds_any);
        if has_ended {
            (self.confirmed, self.confirmed_at_ms) = (self.ends.0, now_ms);
            self.agreed.clear();
        }
        if has_ended || self.agreed.is_empty() && !is_awaited {
            (self.ends, self.newest) = ((log_end, end_of_stamps(store, now_ms)), newest);
        }
        has_ended
    }
}

/// Beyond the present, and beyond all that clients with fast clocks have stamped.
fn end_of_stamps(store: &Store, now_ms: u64) -> Slice {
    Slice::containing(now_ms).max(store.last_slice().unwrap_or(Slice(0))).next()
}
