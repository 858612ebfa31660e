//! The figures that a store gives its operator.

use crate::index::Share;

/// The size of a store, and what has happened to it since it was opened.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stats {
    /// Transactions held.
    pub transactions: u64,
    /// The sum of their lengths.
    pub body_bytes: u64,
    /// The bytes of all files, with indexes still to be written and expired records still to be cleared away.
    pub disk_bytes: u64,
    /// Segments, which is also the number of open files.
    pub segments: u64,
    /// Memory taken by transactions that wait for the writer.
    pub unwritten_bytes: u64,
    /// Syncs of the log.
    pub syncs: u64,
    /// Times that a segment was found damaged.
    pub damage_found: u64,
    /// All of that, and all that earlier runs have found, lay before this [position](crate::Cursor::position).
    pub damaged_before: u64,
    /// Times that `format` or a part of the manifest was, which costs no record.
    pub formats_lost: u64,
    /// Files in its folder that are no part of it, as of a few seconds ago.
    pub foreign_files: u64,
}

/// What the present traffic would make of a store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Forecast {
    /// The [`max_size`](crate::Config::max_size) that it takes to turn no client away, if that lasts for a whole lifetime.
    pub needed_size: u64,
    /// The one that it has.
    pub max_size: u64,
}

impl Stats {
    /// Times that a segment or `format` was found damaged.
    pub fn damaged_files(&self) -> u64 {
        self.damage_found + self.formats_lost
    }

    pub(crate) fn add(&mut self, share: &Share) {
        self.transactions += u64::from(share.count);
        self.body_bytes += u64::from(share.body_bytes);
    }

    pub(crate) fn subtract(&mut self, share: &Share) {
        self.transactions -= u64::from(share.count);
        self.body_bytes -= u64::from(share.body_bytes);
    }
}
