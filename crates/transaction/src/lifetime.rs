//! How long transactions live.

use crate::{Invalid, Transaction};

/// The two durations that every node of a network must agree on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lifetime {
    /// How long a transaction is kept, at the least, after its first OK.
    pub ttl_ms: u64,
    /// How far a new submission's stamp may be from the clock of the node that takes it.
    pub max_clock_error_ms: u64,
}

impl Default for Lifetime {
    fn default() -> Self {
        Self { ttl_ms: 2 * 60 * 60 * 1000, max_clock_error_ms: 2 * 60 * 1000 }
    }
}

impl Lifetime {
    /// From a transaction's stamp to its expiry. It includes the clock error, so that a stamp that was as old as is
    /// allowed still leaves a whole `ttl`.
    pub fn span_ms(&self) -> u64 {
        self.ttl_ms.saturating_add(self.max_clock_error_ms)
    }

    /// The first moment at which a transaction with this stamp has expired.
    pub fn expires_at_ms(&self, created_ms: u64) -> u64 {
        created_ms.saturating_add(self.span_ms())
    }

    /// The oldest stamp that has not expired at `now_ms`.
    pub fn oldest_alive_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_add(1).saturating_sub(self.span_ms())
    }

    /// Checks the one rule of validity that depends on the network: no parent is more than `ttl` older than its child.
    pub fn check(&self, transaction: &Transaction) -> Result<(), Invalid> {
        let oldest_ms = transaction.id().created_ms.saturating_sub(self.ttl_ms);
        match transaction.parents().find(|parent| parent.created_ms < oldest_ms) {
            Some(parent) => Err(Invalid::ParentTooOld(parent)),
            None => Ok(()),
        }
    }
}
