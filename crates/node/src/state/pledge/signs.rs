//! What one peer has shown that it has admitted. It counts once that peer has said that it is synced, too.

use std::ops::Range;
use tidewire_transaction::{Entry, Slice};

use super::book::ROWS_MAX;
use super::held::Held;

/// Only a disk that hangs lets so many gather. A comparison makes up for those that are left out.
const RECEIPTS_MAX: usize = 4 * ROWS_MAX;

#[derive(Default)]
pub(crate) struct Signs {
    /// Positions.
    pub(super) receipts: Vec<u64>,
    pub(super) agreed: Held,
}

impl Signs {
    pub fn add_receipt(&mut self, entry: &Entry) {
        if self.receipts.len() < RECEIPTS_MAX {
            self.receipts.push(entry.position);
        }
    }

    /// The peer has all with these stamps that lies before this position.
    pub fn add_agreement(&mut self, slices: Range<Slice>, before: u64) {
        self.agreed.add(slices, before);
    }

    pub fn merge(&mut self, other: Self) {
        self.receipts.extend(other.receipts.into_iter().take(RECEIPTS_MAX - self.receipts.len()));
        self.agreed.merge(&other.agreed);
    }

    pub fn has_receipts(&self) -> bool {
        !self.receipts.is_empty()
    }
}

impl<'a> FromIterator<&'a Entry> for Signs {
    fn from_iter<I: IntoIterator<Item = &'a Entry>>(receipts: I) -> Self {
        Self { receipts: receipts.into_iter().map(|it| it.position).take(RECEIPTS_MAX).collect(), ..Self::default() }
    }
}
