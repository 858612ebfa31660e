//! The index of a segment that is not sealed yet, in memory.
//!
//! A tree, because it is already in the order that summaries and sealing need, and grows without a pause.

use std::collections::BTreeMap;

use tidewire_transaction::{Slice, TransactionId};

use crate::filter::Filter;
use crate::record::Record;
use crate::table::{Key, Listing, Place, Share};

#[derive(Default)]
pub(crate) struct Rows {
    rows: BTreeMap<Key, Place>,
    records_end: u32,
    compacted: bool,
}

impl Rows {
    /// Adds the record that follows all the others in the file.
    pub fn add(&mut self, id: TransactionId, place: Place) {
        self.rows.insert(Key(id), place);
        self.records_end = place.end();
        self.compacted |= place.offset != place.origin;
    }

    pub fn add_record(&mut self, offset: u32, record: &Record) {
        let place = Place { origin: record.position.origin(), offset, size: record.transaction.size() as u32 };
        self.add(*record.transaction.id(), place);
    }

    pub fn records_end(&self) -> u32 {
        self.records_end
    }

    /// Whether any record lies at an offset other than its origin.
    pub fn is_compacted(&self) -> bool {
        self.compacted
    }

    pub fn find(&self, id: &TransactionId) -> Option<Place> {
        self.rows.get_key_value(&Key(*id)).filter(|(key, _)| key.0 == *id).map(|(_, place)| *place)
    }

    /// One slice's rows, in ascending order of hash.
    pub fn slice(&self, slice: Slice) -> Vec<(TransactionId, Place)> {
        self.rows.range(Key::all_of(slice)).map(|(key, place)| (key.0, *place)).collect()
    }

    /// All rows, in the order of their keys.
    pub fn sorted(&self) -> impl ExactSizeIterator<Item = (TransactionId, Place)> {
        self.rows.iter().map(|(key, place)| (key.0, *place))
    }

    pub fn filter(&self) -> Filter {
        Filter::new(self.rows.keys().map(|key| &key.0))
    }

    /// One for each slice, in order, without summaries.
    pub fn listings(&self) -> Vec<Listing> {
        let mut shares = BTreeMap::<Slice, Share>::new();
        for (id, place) in self.sorted() {
            let share = shares.entry(id.slice()).or_default();
            share.count += 1;
            share.body_bytes += place.size;
        }
        shares.into_iter().map(|(slice, share)| Listing { slice, share, summary: None }).collect()
    }
}

impl FromIterator<(u32, Record)> for Rows {
    fn from_iter<Records: IntoIterator<Item = (u32, Record)>>(records: Records) -> Self {
        let mut rows = Self::default();
        records.into_iter().for_each(|(offset, record)| rows.add_record(offset, &record));
        rows
    }
}
