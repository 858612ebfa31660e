//! Proving a debt by an import of its debtor's folder.
//!
//! An import lists a pool in the order of admission. The first so many in a range are then just what a fingerprint of that pool
//! stood for. That is only a [guess](super::prover), so a backup, a clone or any other folder proves nothing that it does not hold.

use tidewire_transaction::TransactionId;

use super::Readiness;
use crate::SliceRange;

/// 25 MB, or 150 s of the peak.
const LISTED_MAX: usize = 1 << 20;

impl Readiness {
    /// Takes the next IDs of an import. None at all mean that it has ended, and that the pool holds them.
    pub fn listed(&mut self, ids: &[TransactionId]) {
        self.shadow.iter_mut().for_each(|it| it.imported(ids));
        let listing = &mut self.prover.listing;
        let owed = ids.iter().filter(|id| self.debts.touch(SliceRange::of_slice(id.slice())));
        owed.take(LISTED_MAX - listing.len()).for_each(|id| listing.add(id));
        if ids.is_empty() && listing.len() > 0 {
            self.prover.pulled.imported = std::mem::take(listing);
            self.prover.abandon_search();
            self.debts.try_import();
        }
    }
}
