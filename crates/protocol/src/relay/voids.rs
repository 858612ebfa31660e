//! What the driver tells of [void](Pool) transactions.

use tidewire_transaction::Slice;

use super::Relay;
use crate::{Pool, SliceRange};

impl<P: Pool> Relay<P> {
    /// Some with these stamps have become void. No proof lapses: a node that held all that a peer did still holds all that is left.
    pub fn note_void(&mut self, stamps: SliceRange) {
        self.intake.note_return(&mut self.holdings, stamps);
        // One that is open has described a slice by a count from before.
        self.links.iter().for_each(|(link, _)| self.repair.readiness.spoil_pull(link));
    }

    /// These slices are [settled](Pool::is_settled) again, and show less than before.
    pub fn note_settled(&mut self, slices: &[Slice]) {
        self.holdings.settled(slices);
    }
}
