//! What a network that has an owner says of grants that have ended early.

use serde::Deserialize;
use tidewire_transaction::{TransactionId, Voucher};

/// An account's payments with some stamps. They spread no further, so ledgers may differ in them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct Void {
    /// Whose.
    pub account: u16,
    /// The first stamp.
    pub from_ms: u64,
    /// The one after the last.
    pub to_ms: u64,
}

impl Void {
    /// Whether that payment is among them.
    pub fn covers(&self, id: &TransactionId) -> bool {
        Voucher::of(id).account == self.account && (self.from_ms..self.to_ms).contains(&id.created_ms)
    }
}
