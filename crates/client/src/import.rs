//! The operator's imports. They need the node's admin token, or if it has none, to come from its own machine.

use hyper::{Method, StatusCode};
use serde::Deserialize;
use tidewire_transaction::{Transaction, TransactionId};

use crate::client::{read, refusal};
use crate::{Answer, Client, Error};

impl Client {
    /// As [`submit_batch`](Self::submit_batch), but judged as if from a peer, so any unexpired stamp is taken.
    ///
    /// [`Answer::Clock`] means that one has expired, if its stamp is before the node's time, and otherwise that it is
    /// too far ahead. With `waits`, a child waits a few seconds for a parent that is not in the batch.
    pub async fn import(&self, transactions: &[Transaction], waits: bool) -> Result<Vec<Answer>, Error> {
        self.post_batch(&format!("/v1/imports?wait_for_parents={waits}"), transactions).await
    }

    /// The places of those among up to [`BATCH_LENGTH_MAX`](crate::BATCH_LENGTH_MAX) IDs that an import has to send. The
    /// node has synced the others, and has just read them back.
    pub async fn lacking(&self, ids: &[TransactionId]) -> Result<Vec<usize>, Error> {
        #[derive(Deserialize)]
        struct Reply {
            lacking: Vec<usize>,
        }
        let body = Vec::from_iter(ids.iter().flat_map(TransactionId::to_bytes));
        let response = self.send(Method::POST, "/v1/imports/lacking", body.into()).await?;
        let Reply { lacking } = match (response.status(), read(response).await?) {
            (StatusCode::OK, body) => serde_json::from_slice(&body)?,
            (status, body) => return Err(refusal(status, &body)),
        };
        if lacking.iter().any(|&place| place >= ids.len()) {
            return Err(Error::Malformed("it lacks an ID that it was not asked about".into()));
        }
        Ok(lacking)
    }
}
