//! `GET /v1/transactions/{id}` and `GET /v1/digest`.

use axum::Extension;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::response::Response;
use data_encoding::HEXLOWER;
use serde::Deserialize;
use serde_json::json;
use sha2::{Digest, Sha256};
use tidewire_transaction::TransactionId;

use super::answer::{JSON, Problem, respond, to_json};
use super::crowd::{Client, Purpose};
use super::{Query, Shared, off_thread};

/// A digest of the whole pool takes seconds. After this many IDs it lets other readers in, and ends if the client has.
const DIGEST_STEP: usize = 32_768;

pub(super) async fn transaction(
    State(api): Shared,
    Extension(client): Extension<Client>,
    id: Result<Path<String>, PathRejection>,
) -> Result<Response, Problem> {
    let id: TransactionId = id.map_err(Problem::invalid)?.parse().map_err(Problem::invalid)?;
    // One transaction is small enough to serve whether or not this frees anything.
    client.make_room(Purpose::Reading);
    let pool = api.pool.clone();
    let found = off_thread(move || pool.get(&id)).await?;
    let found = found.ok_or_else(|| Problem::not_found("this node does not hold it, or not any more"))?;
    Ok(respond("application/octet-stream", client.lend_until_sent(Purpose::Reading, found.bytes().to_vec())))
}

#[derive(Deserialize)]
pub(super) struct Stretch {
    from_ms: Option<u64>,
    to_ms: Option<u64>,
}

pub(super) async fn digest(State(api): Shared, Query(stretch): Query<Stretch>) -> Result<Response, Problem> {
    let (from_ms, to_ms) = (stretch.from_ms.unwrap_or(0), stretch.to_ms.unwrap_or(u64::MAX));
    if from_ms > to_ms {
        return Err(Problem::invalid("from_ms is later than to_ms"));
    }
    let (mut ids, mut hasher, mut count) = (api.pool.ids(from_ms..to_ms), Sha256::new(), 0);
    loop {
        let hashed;
        (hashed, ids, hasher) = off_thread(move || {
            let hashed = ids.by_ref().take(DIGEST_STEP).map(|id| hasher.update(id.to_bytes())).count();
            (hashed, ids, hasher)
        })
        .await?;
        count += hashed;
        if hashed < DIGEST_STEP {
            return Ok(respond(JSON, to_json(&json!({"count": count, "sha256": HEXLOWER.encode(&hasher.finalize())}))));
        }
    }
}
