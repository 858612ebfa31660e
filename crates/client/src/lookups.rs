//! What became of many transactions.

use hyper::body::Incoming;
use hyper::{Method, Response};
use serde::Deserialize;
use tidewire_transaction::TransactionId;

use crate::client::{read, require_ok};
use crate::{Client, Error};

/// The most IDs in one lookup.
pub const LOOKUP_LENGTH_MAX: usize = 1000;

/// What a node says of one transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct Lookup {
    /// Which.
    #[serde(deserialize_with = "crate::replies::id")]
    pub id: TransactionId,
    /// What became of it.
    pub state: LookupState,
    /// If that was wanted: how many peers the node asked.
    pub peers_asked: Option<u32>,
    /// How many of those said that they hold it. A peer that knows the ID can lie.
    pub peers_holding: Option<u32>,
}

/// What became of a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LookupState {
    /// The node holds it.
    Held,
    /// The node has caught up, and neither it nor its peers hold it. It may still be on its way.
    Absent,
    /// No node will take it any more, though it may have spread before.
    Expired,
    /// Its sponsor's grant is void, so no node takes it any more, though it may have spread before.
    Void,
    /// The node cannot tell now.
    Unknown,
}

impl Client {
    /// What became of up to [`LOOKUP_LENGTH_MAX`] transactions, in their order. With `peers`, also how many peers hold each.
    pub async fn look_up(&self, ids: &[TransactionId], peers: bool) -> Result<Vec<Lookup>, Error> {
        read_lookups(self.ask_about(ids, peers).await?, ids).await
    }

    pub(crate) async fn ask_about(&self, ids: &[TransactionId], peers: bool) -> Result<Response<Incoming>, Error> {
        let body = serde_json::json!({"ids": Vec::from_iter(ids.iter().map(ToString::to_string))}).to_string();
        let path = format!("/v1/lookups?peers={peers}");
        self.send_as(Method::POST, &path, "application/json", body.into()).await
    }
}

pub(crate) async fn read_lookups(response: Response<Incoming>, ids: &[TransactionId]) -> Result<Vec<Lookup>, Error> {
    #[derive(Deserialize)]
    struct Reply {
        results: Vec<Lookup>,
    }
    let Reply { results } = serde_json::from_slice(&read(require_ok(response).await?).await?)?;
    if !results.iter().map(|result| &result.id).eq(ids) {
        return Err(Error::Malformed("it has looked up other IDs than it was given".into()));
    }
    Ok(results)
}
