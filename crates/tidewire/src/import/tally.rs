//! What became of the transactions that an import has read.

use std::ops::AddAssign;
use tidewire_node::Exported;
use tidewire_transaction::TransactionId;

#[derive(Default)]
pub struct Tally {
    /// Sent, and now synced.
    pub imported: u64,
    /// Synced before, and so not sent.
    pub held: u64,
    pub expired: u64,
    /// The latest stamp among those.
    pub newest_expired_ms: Option<u64>,
    /// Those of the expired that no peer is known to hold, and the newest of them with its position.
    pub undelivered: u64,
    pub newest_undelivered: Option<(TransactionId, u64)>,
    /// Those that no node takes any more, since their grant is void.
    pub void: u64,
    /// Those whose parents the node lacks.
    pub orphans: u64,
    /// The same behind a torn write. They were never acknowledged, and a start would cut them off.
    pub torn_off: u64,
    /// Those that the node will not take.
    pub refused: u64,
    pub first_refusal: Option<String>,
}

impl Tally {
    pub fn total(&self) -> u64 {
        self.imported + self.held + self.expired + self.void + self.orphans + self.torn_off + self.refused
    }

    pub fn expire(&mut self, found: &Exported, is_owed: bool) {
        if is_owed {
            self.undelivered += 1;
            self.newest_undelivered = self.newest_undelivered.max(Some((*found.transaction.id(), found.position)));
        }
        self.expired += 1;
        self.newest_expired_ms = self.newest_expired_ms.max(Some(found.transaction.id().created_ms));
    }

    pub fn refuse(&mut self, found: &Exported, reason: &str) {
        self.refused += 1;
        self.first_refusal.get_or_insert_with(|| format!("{}: {reason}", found.transaction.id()));
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.imported += other.imported;
        self.held += other.held;
        self.expired += other.expired;
        self.newest_expired_ms = self.newest_expired_ms.max(other.newest_expired_ms);
        self.undelivered += other.undelivered;
        self.newest_undelivered = self.newest_undelivered.max(other.newest_undelivered);
        self.void += other.void;
        self.orphans += other.orphans;
        self.torn_off += other.torn_off;
        self.refused += other.refused;
        self.first_refusal = self.first_refusal.take().or(other.first_refusal);
    }
}
