//! The operator's imports. They need the node's admin token, or if it has none, to come from its own machine.

use data_encoding::HEXLOWER;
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
        Ok(self.list("", ids).await?.lacking)
    }

    /// The same, and tells the node of each whether a peer is known to have had it. Such a one makes no dead letter there.
    pub async fn lacking_of(&self, ids: &[TransactionId], are_delivered: &[bool]) -> Result<Vec<usize>, Error> {
        let as_byte = |bits: &[bool]| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit));
        let bits = HEXLOWER.encode(&Vec::from_iter(are_delivered.chunks(8).map(as_byte)));
        Ok(self.list(&format!("?delivered={bits}"), ids).await?.lacking)
    }

    /// Says that the node has all of the pool that these runs have written, and that the pool has these IDs. That ends the gaps
    /// which the runs have left. Returns the IDs that would end further ones, if the pool has them.
    pub async fn complete_import(&self, runs: &[u64], ids: &[TransactionId]) -> Result<Vec<TransactionId>, Error> {
        let names = String::from_iter(runs.iter().map(|name| format!("{name:016x}")));
        let awaited = self.list(&format!("?complete={names}"), ids).await?.awaited;
        awaited
            .iter()
            .map(|id| id.parse().or(Err(Error::Malformed("it awaits something that is no ID".into()))))
            .collect()
    }

    /// Gives the node the evidence of a void, from another node's folder. It returns once that is in force, and on the disk.
    pub async fn import_void(&self, evidence: &[u8]) -> Result<(), Error> {
        self.list(&format!("?void={}", HEXLOWER.encode(evidence)), &[]).await.map(drop)
    }

    async fn list(&self, query: &str, ids: &[TransactionId]) -> Result<Reply, Error> {
        // Releases up to 0.3.0 take an empty list for the end of an import, so an ID that nothing has stands in for none.
        let mut body = Vec::from_iter(ids.iter().flat_map(TransactionId::to_bytes));
        body.resize(body.len().max(TransactionId::SIZE), 0);
        let response = self.send(Method::POST, &format!("/v1/imports/lacking{query}"), body.into()).await?;
        let mut reply: Reply = match (response.status(), read(response).await?) {
            (StatusCode::OK, body) => serde_json::from_slice(&body)?,
            (status, body) => return Err(refusal(status, &body)),
        };
        reply.lacking.retain(|_| !ids.is_empty());
        if reply.lacking.iter().any(|&place| place >= ids.len()) {
            return Err(Error::Malformed("it lacks an ID that it was not asked about".into()));
        }
        Ok(reply)
    }
}

#[derive(Deserialize)]
struct Reply {
    lacking: Vec<usize>,
    #[serde(default)]
    awaited: Vec<String>,
}
