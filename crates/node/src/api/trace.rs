//! `GET /v1/admin/traces/{id}`. It tells where a transaction entered the network, so it is for the operator alone.

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::response::Response;
use serde::Serialize;
use tidewire_protocol::Way;
use tidewire_transaction::TransactionId;
use utoipa::ToSchema;

use super::Shared;
use super::answer::{Hex, JSON, Problem, respond, to_json};
use super::operator::Operator;
use crate::driver::{Request, Run};

/// One node's record of a transaction.
#[derive(Serialize, ToSchema)]
struct Trace {
    /// The node's public key, in hex.
    key: String,
    /// Its clock.
    time_ms: u64,
    /// Null if it has no record, which does not say that it lacks the transaction.
    hop: Option<Hop>,
}

/// The last step of a transaction's way to a node.
#[derive(Serialize, ToSchema)]
struct Hop {
    /// By this node's clock.
    admitted_at_ms: u64,
    /// `submitted`, `imported`, `flooded` or `repaired`.
    way: &'static str,
    /// The public key of the peer that sent it.
    peer_key: Option<String>,
    /// The address that this node dialled, or else the other end of the connection.
    peer_address: Option<String>,
    /// How long it waited for a parent after that peer had sent it.
    waited_ms: u16,
}

/// Tell when, from whom and how a recent transaction came
///
/// The record is in memory, and covers the last 131,072 messages and requests that brought any transaction.
#[utoipa::path(get, path = "/v1/admin/traces/{id}", operation_id = "trace", tag = "Operating", params(("id" = Hex, Path)),
    responses(
        (status = 200, description = "What the node has recorded", body = Trace),
        (status = 400, description = "`invalid`: that is not an ID"),
        (status = 503, description = "`busy`: the node is stopping, or is held up. `not_ready`: its clock is in dispute"),
    )
)]
pub(super) async fn show(
    _: Operator,
    State(api): Shared,
    id: Result<Path<String>, PathRejection>,
) -> Result<Response, Problem> {
    let id: TransactionId = id.map_err(Problem::invalid)?.parse().map_err(Problem::invalid)?;
    let run = api.ask(|reply| Request::Trace(id, reply)).await?.filter(|_| !api.pool.has_expired(id.created_ms));
    run.iter().try_for_each(|_| api.require_undisputed(id.created_ms))?;
    Ok(respond(JSON, to_json(&Trace { key: api.key.to_string(), time_ms: api.clock.unix_ms(), hop: run.map(Hop::of) })))
}

impl Hop {
    fn of(Run { admitted_at_ms, way, sender, waited_ms, .. }: Run) -> Self {
        let way = match way {
            Way::Submitted => "submitted",
            Way::Imported => "imported",
            Way::Flooded => "flooded",
            Way::Repaired => "repaired",
        };
        let (peer_key, peer_address) = sender.map(|it| (it.key.to_string(), it.address.clone())).unzip();
        Self { admitted_at_ms, way, peer_key, peer_address: peer_address.flatten(), waited_ms }
    }
}
