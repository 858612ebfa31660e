//! What peers may be told of.

use tidewire_transaction::{Entry, Slice, Summary, TransactionId};

use crate::ReadError;
use crate::shared::Shared;

/// All that a store has not been told to delete, hidden or not. A peer whose clock is behind may still need it.
#[derive(Clone, Copy)]
pub struct Kept<'a> {
    shared: &'a Shared,
}

impl<'a> Kept<'a> {
    pub(crate) fn new(shared: &'a Shared) -> Self {
        Self { shared }
    }

    /// As [`Store::for_each_entry`](crate::Store::for_each_entry).
    pub fn for_each_entry(self, slice: Slice, visit: impl FnMut(Entry)) -> Result<(), ReadError> {
        self.shared.for_each_entry(slice, visit)
    }

    /// As [`Store::entry`](crate::Store::entry).
    pub fn entry(self, id: &TransactionId) -> Result<Option<Entry>, ReadError> {
        let found = self.shared.find_kept(id)?;
        Ok(found.map(|(segment, place)| Entry { id: *id, position: segment.position(place).0, size: place.size }))
    }

    /// What is kept in a slice whose hash begins with these bytes. It reads about one block of each segment that has the slice.
    pub fn find_by_prefix(self, slice: Slice, prefix: [u8; 8]) -> Result<Vec<Entry>, ReadError> {
        let ((holders, _), mut found) = (self.shared.catalog().holders(slice), Vec::new());
        let keep = |entry: Entry| found.extend(entry.id.hash.starts_with(&prefix).then_some(entry));
        self.shared.visit_piece(&holders, slice, &(prefix[0]..=prefix[0]), keep)?;
        Ok(found)
    }

    /// As [`Store::first_slice_from`](crate::Store::first_slice_from).
    pub fn first_slice_from(self, slice: Slice) -> Option<Slice> {
        self.shared.catalog().first_kept_from(slice)
    }

    /// The last slice before this one that holds anything.
    pub fn last_slice_before(self, slice: Slice) -> Option<Slice> {
        self.shared.catalog().last_kept_before(slice)
    }

    /// As [`Store::count`](crate::Store::count).
    pub fn count(self, slice: Slice) -> u64 {
        self.shared.catalog().count(slice)
    }

    /// As [`Store::summary`](crate::Store::summary).
    pub fn summary(self, slice: Slice) -> Result<Summary, ReadError> {
        self.shared.summary_of_kept(slice)
    }
}
