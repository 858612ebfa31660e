//! The index of a segment that is not sealed yet, in memory.
//!
//! Rows are appended to one list, and each slice has a small hash table of places in it. Transactions arrive roughly in
//! the order of their stamps, when catching up too, so the few tables in use stay in the processor's cache.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use tidewire_transaction::{Slice, TransactionId};

use crate::filter::Filter;
use crate::record::Record;
use crate::table::{Key, Listing, Place, Share};

#[derive(Default)]
pub(crate) struct Rows {
    /// In the order of the file.
    rows: Vec<(TransactionId, Place)>,
    slices: BTreeMap<Slice, HashTable<u32>>,
    /// Keyed, since IDs can be ground.
    hasher: RandomState,
    records_end: u32,
    compacted: bool,
}

impl Rows {
    /// Adds the record that follows all the others in the file. It replaces any earlier one with its ID.
    pub fn add(&mut self, id: TransactionId, place: Place) {
        let Self { rows, slices, hasher, .. } = self;
        let id_at = |at: &u32| &rows[*at as usize].0;
        let (is_same, rehash) = (|at: &u32| *id_at(at) == id, |at: &u32| hasher.hash_one(id_at(at)));
        let table = slices.entry(id.slice()).or_default();
        let at = *table.entry(hasher.hash_one(id), is_same, rehash).or_insert(rows.len() as u32).get();
        match rows.get_mut(at as usize) {
            Some(row) => row.1 = place,
            None => rows.push((id, place)),
        }
        self.records_end = place.end();
        self.compacted |= place.offset != place.origin;
    }

    pub fn add_record(&mut self, offset: u32, record: &Record) {
        let place = Place { origin: record.position.origin(), offset, size: record.transaction.size() as u32 };
        self.add(*record.transaction.id(), place);
    }

    pub fn count(&self) -> u32 {
        self.rows.len() as u32
    }

    pub fn records_end(&self) -> u32 {
        self.records_end
    }

    /// Whether any record lies at an offset other than its origin.
    pub fn is_compacted(&self) -> bool {
        self.compacted
    }

    pub fn find(&self, id: &TransactionId) -> Option<Place> {
        let at = self.slices.get(&id.slice())?.find(self.hasher.hash_one(id), |&at| self.rows[at as usize].0 == *id)?;
        Some(self.rows[*at as usize].1)
    }

    /// One slice's rows, in ascending order of hash.
    pub fn slice(&self, slice: Slice) -> Vec<(TransactionId, Place)> {
        let Some(table) = self.slices.get(&slice) else { return Vec::new() };
        let key = |at: u32| Key(self.rows[at as usize].0);
        // Plain numbers sort several times faster than rows, and leave only the rare ties to be put right.
        let mut order: Vec<_> = table.iter().map(|&at| key(at).hash_start() >> 32 << 32 | u64::from(at)).collect();
        order.sort_unstable();
        for tied in order.chunk_by_mut(|one, other| one >> 32 == other >> 32) {
            tied.sort_unstable_by_key(|&at| key(at as u32));
        }
        order.into_iter().map(|at| self.rows[at as u32 as usize]).collect()
    }

    /// All rows, in the order of their keys.
    pub fn sorted(&self) -> impl Iterator<Item = (TransactionId, Place)> {
        self.slices.keys().flat_map(|&slice| self.slice(slice))
    }

    pub fn filter(&self) -> Filter {
        Filter::new(self.rows.iter().map(|(id, _)| id))
    }

    /// One for each slice, in order, without summaries.
    pub fn listings(&self) -> Vec<Listing> {
        let share = |table: &HashTable<u32>| Share {
            count: table.len() as u32,
            body_bytes: table.iter().map(|&at| self.rows[at as usize].1.size).sum(),
        };
        self.slices.iter().map(|(&slice, table)| Listing { slice, share: share(table), summary: None }).collect()
    }
}

impl FromIterator<(u32, Record)> for Rows {
    fn from_iter<Records: IntoIterator<Item = (u32, Record)>>(records: Records) -> Self {
        let mut rows = Self::default();
        records.into_iter().for_each(|(offset, record)| rows.add_record(offset, &record));
        rows
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_that_begin_alike_are_sorted_and_a_repeat_replaces_its_row() {
        let id = |last| TransactionId { created_ms: 0, hash: std::array::from_fn(|at| if at < 31 { 7 } else { last }) };
        let mut rows = Rows::default();
        for (origin, last) in [(0, 3), (100, 1), (200, 2), (300, 1)] {
            rows.add(id(last), Place { origin, offset: origin, size: 10 });
        }
        let sorted: Vec<_> = rows.sorted().map(|(id, place)| (id, place.origin)).collect();
        assert_eq!((sorted, rows.count()), (vec![(id(1), 300), (id(2), 200), (id(3), 0)], 3));
    }
}
