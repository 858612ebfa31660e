//! The index of a sealed segment, read into memory and put in the order of the log.

use tidewire_transaction::TransactionId;

use crate::ReadError;
use crate::index::Place;
use crate::landmarks::Landmarks;
use crate::segment::Segment;

/// It takes 64 B for each row, and 10 MB for a full segment.
#[derive(Default)]
pub(crate) struct SortedIndex {
    /// As the file has them.
    rows: Vec<(TransactionId, Place)>,
    /// For each its origin, and below that its number. Plain numbers sort several times faster than rows.
    order: Vec<u64>,
}

impl SortedIndex {
    /// Reads a segment's index into its own memory, since fresh memory costs more than the reading does.
    pub fn refilled(mut self, segment: &Segment) -> Result<Self, ReadError> {
        segment.read_index(&mut self.rows)?;
        self.order.clear();
        self.order.extend(self.rows.iter().zip(0..).map(|((_, place), number)| u64::from(place.origin) << 32 | number));
        self.order.sort_unstable();
        Ok(self)
    }

    /// The rows with this origin or a later one.
    pub fn log_from(&self, origin: u32) -> impl Iterator<Item = (TransactionId, Place)> {
        let rest = &self.order[self.order.partition_point(|key| key >> 32 < origin.into())..];
        rest.iter().map(|&key| self.rows[key as u32 as usize])
    }

    pub fn landmarks(&self) -> Landmarks {
        let mut landmarks = Landmarks::default();
        self.log_from(0).enumerate().for_each(|(before, (id, place))| landmarks.consider(before, id, place));
        landmarks
    }
}
