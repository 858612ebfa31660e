//! What orphans show to exist.

use tidewire_transaction::TransactionId;

use super::Orphans;
use crate::LinkId;

impl Orphans {
    /// The children that a peer has sent by the flood, and their parents. What is pulled has been shown by a comparison first.
    pub fn flooded_by(&self, link: LinkId) -> Vec<TransactionId> {
        if self.accounts.get(&link).is_none_or(|it| it.held + it.stubs == 0) {
            return Vec::new();
        }
        let mut ids = Vec::from_iter(self.stubs.ids_of(|stub| stub.link == link && !stub.is_pulled));
        for child in self.children.iter().filter(|it| it.note.link == link && !it.note.is_pulled) {
            ids.extend(child.transaction.parents().chain([*child.transaction.id()]));
        }
        ids
    }
}
