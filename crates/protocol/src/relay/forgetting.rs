//! The operator's word that what has not come is lost, or has been imported, and need not be waited for.

use tidewire_transaction::TransactionId;

use super::Relay;
use crate::wire::Source;
use crate::{Gap, NodeKey, Pool};

impl<P: Pool> Relay<P> {
    /// Ends the gaps of the peer that has this key, or all. Returns them, and how many missing IDs no longer stop digests: the
    /// overdue ones within those gaps, or all. Such an ID is still not called absent.
    pub fn give_up_gaps(&mut self, peer: Option<NodeKey>) -> (Vec<Gap>, usize) {
        let gaps = self.forget_gaps(|gap| peer.is_none() || gap.peer == peer);
        let is_meant = |created_ms| peer.is_none() || gaps.iter().any(|gap| gap.created_ms.contains(&created_ms));
        let count = self.holdings.named.write_off_overdue(self.context.now, is_meant);
        (gaps, count)
    }

    /// What peers know [this run](crate::Identity::run_name) by.
    pub fn run_name(&self) -> Source {
        self.links.run_name()
    }

    /// The pool of these runs, which has these IDs, has been imported whole. Returns the IDs that would end further gaps if it has them.
    pub fn note_import(&mut self, runs: &[Source], ids: &[TransactionId]) -> Vec<TransactionId> {
        self.repair.readiness.tracker.gaps.imported(runs, ids)
    }

    /// Forgets the IDs that peers have named, and that should have come by now. Returns how many.
    pub fn forget_missing(&mut self) -> usize {
        self.holdings.named.forget_overdue(self.context.now)
    }
}
