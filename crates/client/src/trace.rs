//! How a transaction reached a node. It needs the node's admin token, or if it has none, to come from its own machine.

use serde::Deserialize;
use tidewire_transaction::TransactionId;

use crate::{Client, Error};

/// One node's record of a transaction.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Trace {
    /// The node's public key, in hex.
    pub key: String,
    /// Its clock.
    pub time_ms: u64,
    /// Unless it has no record. That does not say that it lacks the transaction.
    pub hop: Option<Hop>,
}

/// The last step of a transaction's way to a node.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Hop {
    /// By the node's clock.
    pub admitted_at_ms: u64,
    /// `submitted`, `imported`, `flooded` or `repaired`.
    pub way: String,
    /// The public key of the peer that sent it.
    pub peer_key: Option<String>,
    /// The address that the node dialled, or else the other end of the connection.
    pub peer_address: Option<String>,
    /// How long it waited for a parent after that peer had sent it.
    pub waited_ms: u64,
}

impl Client {
    /// When, from whom and how the node got a transaction of the last few minutes.
    pub async fn trace(&self, id: &TransactionId) -> Result<Trace, Error> {
        self.get_json(&format!("/v1/admin/traces/{id}")).await
    }
}
