//! Finding a transaction in a slice that lies in many segments, without reading all their indexes.
//!
//! Every new transaction is first looked for, and stamps are the sender's to choose. A few clients with fast clocks put
//! part of the present slice into each of the last several segments, and an attacker can put it into hundreds. So a slice
//! can have a *locator* in memory, which says from a fingerprint of an ID which segment to read.
//!
//! Building one reads all of the slice's rows. That is done once look-ups have wasted as many reads on the slice as it
//! would take, as in the ski rental problem. Few slices ever get one, and however locators are evicted, a look-up for
//! something new reads at most twice what it would without.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::RandomState;
use tidewire_transaction::{Entry, Slice, TransactionId};

use crate::index::Share;
use crate::record::Position;

/// Rows in all locators, at 8 B each. It is enough for three minutes of slices that each lie in 300 segments.
const ROWS_MAX: usize = 1 << 20;
/// A slice with more rows is stuffed, and gets [filters](crate::filters) instead.
pub(crate) const SLICE_ROWS_MAX: u64 = 1 << 16;

/// Which segment has each of a slice's transactions, among the segments that were finished when it was built.
///
/// Those gain transactions only by a repair, so it needs no upkeep until one of them is rewritten.
pub(crate) struct Locator {
    /// It covers the segments before this one.
    pub end: u64,
    /// Keyed, since IDs can be ground.
    hasher: RandomState,
    /// Sorted. Each is a fingerprint in the high 26 bits, and the number of a segment in the rest.
    rows: Vec<u64>,
}

impl Locator {
    const SEGMENT_MASK: u64 = Position::SEGMENT_LIMIT;

    /// `list` goes through all of the slice's entries in some of the oldest segments, which are at most `rows_max`.
    pub fn build<E>(rows_max: usize, list: impl FnOnce(&mut dyn FnMut(Entry)) -> Result<(), E>) -> Result<Self, E> {
        let mut locator = Self { end: 0, hasher: RandomState::default(), rows: Vec::with_capacity(rows_max) };
        list(&mut |entry| {
            let segment = Position(entry.position).segment();
            locator.end = locator.end.max(segment + 1);
            locator.rows.push(locator.fingerprint(&entry.id) | segment);
        })?;
        locator.rows.shrink_to_fit();
        locator.rows.sort_unstable();
        Ok(locator)
    }

    /// The segments that may hold a transaction: nearly always the one that does, or none.
    pub fn segments(&self, id: &TransactionId) -> impl Iterator<Item = u64> {
        let fingerprint = self.fingerprint(id);
        let from = &self.rows[self.rows.partition_point(|&row| row < fingerprint)..];
        from.iter().take_while(move |&row| row & !Self::SEGMENT_MASK == fingerprint).map(|row| row & Self::SEGMENT_MASK)
    }

    fn fingerprint(&self, id: &TransactionId) -> u64 {
        self.hasher.hash_one(id.hash) & !Self::SEGMENT_MASK
    }
}

const _: () = assert!((Locator::SEGMENT_MASK + 1).is_power_of_two());

/// The locators that there are, and the reads wasted on the way to the next ones.
#[derive(Default)]
pub(crate) struct Locators {
    built: BTreeMap<Slice, Arc<Locator>>,
    rows: usize,
    /// At most one entry for each slice that holds anything.
    wasted_reads: BTreeMap<Slice, u64>,
}

impl Locators {
    pub fn get(&self, slice: Slice) -> Option<&Arc<Locator>> {
        self.built.get(&slice)
    }

    /// Returns whether the reads wasted on the slice now pay for reading these shares, and if so starts over.
    pub fn waste<'a>(&mut self, slice: Slice, reads: u64, shares: impl Iterator<Item = &'a Share>) -> bool {
        let wasted = self.wasted_reads.entry(slice).or_default();
        *wasted += reads;
        *wasted >= shares.map(Share::blocks).sum() && self.wasted_reads.remove(&slice).is_some()
    }

    /// When memory runs out all the others go, and those that are still needed soon pay for themselves again.
    pub fn insert(&mut self, slice: Slice, locator: Locator) {
        if self.rows + locator.rows.len() > ROWS_MAX {
            (self.built, self.rows) = Default::default();
        }
        self.rows += locator.rows.len();
        self.rows -= self.built.insert(slice, locator.into()).map_or(0, |older| older.rows.len());
    }

    pub fn retain(&mut self, mut is_held: impl FnMut(&Slice) -> bool) {
        self.wasted_reads.retain(|slice, _| is_held(slice));
        self.built.retain(|slice, _| is_held(slice));
        self.rows = self.built.values().map(|locator| locator.rows.len()).sum();
    }
}
