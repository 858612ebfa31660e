//! The index of a segment that is not sealed yet, in memory.
//!
//! Every transaction is looked for, more than once, before it is inserted, while a slice is listed only now and then.
//! So the rows lie in the order of the file, a hash table finds one, and a slice is sorted when it is asked for.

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
    rows: Vec<Row>,
    /// Indexes into `rows`. The hash is keyed, because clients can grind IDs.
    by_id: HashTable<u32>,
    hasher: RandomState,
    /// Each slice's newest row, from which the others are chained, and their totals.
    by_slice: BTreeMap<Slice, (u32, Share)>,
    compacted: bool,
}

struct Row {
    id: TransactionId,
    place: Place,
    /// The previous row of the same slice. Meaningless in its first.
    previous: u32,
}

impl Rows {
    /// Adds the record that follows all the others in the file.
    pub fn add(&mut self, id: TransactionId, place: Place) {
        let at = self.rows.len() as u32;
        let (newest, share) = self.by_slice.entry(id.slice()).or_default();
        self.rows.push(Row { id, place, previous: std::mem::replace(newest, at) });
        share.count += 1;
        share.body_bytes += place.size;
        let hash = |at: &u32| self.hasher.hash_one(self.rows[*at as usize].id.hash);
        self.by_id.insert_unique(hash(&at), at, hash);
        self.compacted |= place.offset != place.origin;
    }

    pub fn add_record(&mut self, offset: u32, record: &Record) {
        let place = Place { origin: record.position.origin(), offset, size: record.transaction.size() as u32 };
        self.add(*record.transaction.id(), place);
    }

    pub fn count(&self) -> usize {
        self.rows.len()
    }

    pub fn records_end(&self) -> u32 {
        self.rows.last().map_or(0, |row| row.place.end())
    }

    /// Whether any record lies at an offset other than its origin.
    pub fn is_compacted(&self) -> bool {
        self.compacted
    }

    pub fn find(&self, id: &TransactionId) -> Option<Place> {
        let at = self.by_id.find(self.hasher.hash_one(id.hash), |at| self.rows[*at as usize].id == *id)?;
        Some(self.rows[*at as usize].place)
    }

    /// One slice's rows, in ascending order of hash.
    pub fn slice(&self, slice: Slice) -> Vec<(TransactionId, Place)> {
        let Some(&(newest, share)) = self.by_slice.get(&slice) else { return Vec::new() };
        let row = |at: u32| &self.rows[at as usize];
        let chain = std::iter::successors(Some(row(newest)), |later| Some(row(later.previous)));
        let mut rows: Vec<_> = chain.take(share.count as usize).map(|row| (row.id, row.place)).collect();
        rows.sort_unstable_by_key(|(id, _)| Key(*id));
        rows
    }

    /// All rows, in the order of their keys.
    pub fn sorted(&self) -> impl Iterator<Item = (TransactionId, Place)> {
        self.by_slice.keys().flat_map(|slice| self.slice(*slice))
    }

    pub fn filter(&self) -> Filter {
        Filter::new(self.rows.iter().map(|row| &row.id))
    }

    /// One for each slice, in order, without summaries.
    pub fn listings(&self) -> Vec<Listing> {
        self.by_slice.iter().map(|(&slice, &(_, share))| Listing { slice, share, summary: None }).collect()
    }
}

impl FromIterator<(u32, Record)> for Rows {
    fn from_iter<Records: IntoIterator<Item = (u32, Record)>>(records: Records) -> Self {
        let mut rows = Self::default();
        records.into_iter().for_each(|(offset, record)| rows.add_record(offset, &record));
        rows
    }
}
