//! What the driver tells of [void](Pool) transactions.

use tidewire_transaction::Slice;

use super::Relay;
use crate::repair::Parties;
use crate::{LinkId, Pool, SliceRange};

impl<P: Pool> Relay<P> {
    /// Some with these stamps have become void. No proof lapses: a node that held all that a peer did still holds all that is left.
    pub fn note_void(&mut self, stamps: SliceRange) {
        self.intake.note_return(&mut self.holdings, stamps);
        self.repair.readiness.excuse_refusals(self.context.now);
        // One that is open has described a slice by a count from before.
        self.links.iter().for_each(|(link, _)| self.repair.readiness.spoil_pull(link));
    }

    /// Has a peer probed, unless a probe is open. Its echo shows that it has read all that was sent before.
    pub fn ping(&mut self, link: LinkId) {
        let parties = &mut Parties { context: &mut self.context, links: &mut self.links, holdings: &mut self.holdings };
        self.repair.ping(parties, link);
    }

    /// These slices are [settled](Pool::is_settled) again, and show less than before.
    pub fn note_settled(&mut self, slices: &[Slice]) {
        if !slices.is_empty() {
            self.holdings.settled(slices);
            self.repair.readiness.excuse_refusals(self.context.now);
        }
    }
}
