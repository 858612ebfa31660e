//! `GET /v1/status` and `GET /readyz`.

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use data_encoding::HEXLOWER;
use serde::Serialize;
use serde_json::json;
use tidewire_protocol::{PeerStatus, Status};

use super::answer::{Code, JSON, Problem, respond, to_json};
use super::{Api, Shared};
use crate::driver::{Request, Snapshot};

pub(super) async fn status(State(api): Shared) -> Result<Response, Problem> {
    let (snapshot, pool) = (api.ask(Request::Inspect).await?, api.pool.stats());
    let status = &snapshot.status;
    let answer = json!({
        "version": env!("CARGO_PKG_VERSION"),
        "key": HEXLOWER.encode(&api.key.0),
        "address": api.advertised,
        "time_ms": api.clock.unix_ms(),
        "ttl_ms": api.lifetime.ttl_ms,
        "max_clock_error_ms": api.lifetime.max_clock_error_ms,
        "transactions": pool.transactions,
        "disk_bytes": pool.disk_bytes,
        "peers": PeerCounts::of(status),
        "links": status.peers.iter().map(describe_link).collect::<Vec<_>>(),
        "backlog": status.backlog,
        "caught_up": status.caught_up,
        "downloads": status.downloads,
        "parked_bytes": status.parked_bytes,
        "settling_delay_ms": status.settling_delay.as_millis() as u64,
        "busy": why_busy(&snapshot),
        "not_ready": why_not_ready(&api, &snapshot),
    });
    Ok(respond(JSON, to_json(&answer)))
}

pub(super) async fn ready(State(api): Shared) -> Result<&'static str, Problem> {
    match why_not_ready(&api, &api.ask(Request::Inspect).await?) {
        Some(reason) => Err(Problem::new(Code::NotReady, StatusCode::SERVICE_UNAVAILABLE, reason)),
        None => Ok("ready\n"),
    }
}

#[derive(Serialize)]
pub(super) struct PeerCounts {
    pub outbound: usize,
    pub inbound: usize,
    pub feeds: usize,
    pub subscribers: usize,
}

impl PeerCounts {
    pub fn of(status: &Status) -> Self {
        let count = |test: fn(&PeerStatus) -> bool| status.peers.iter().filter(|peer| test(peer)).count();
        Self {
            outbound: count(|peer| peer.dialled.is_some()),
            inbound: count(|peer| peer.dialled.is_none()),
            feeds: count(|peer| peer.is_feed),
            subscribers: count(|peer| peer.is_subscriber),
        }
    }
}

fn describe_link(peer: &PeerStatus) -> serde_json::Value {
    json!({
        "dialled": peer.dialled.as_ref().map(|address| &*address.0),
        "round_trip_ms": peer.round_trip.as_millis() as u64,
        "feed": peer.is_feed,
        "subscriber": peer.is_subscriber,
    })
}

/// The store knows better than the protocol why it has no room.
fn why_busy(snapshot: &Snapshot) -> Option<String> {
    snapshot.shortage.map(|reason| reason.to_string()).or(snapshot.status.busy.map(|reason| reason.to_string()))
}

pub(super) fn why_not_ready(api: &Api, snapshot: &Snapshot) -> Option<String> {
    let status = &snapshot.status;
    why_busy(snapshot).or_else(|| match status.backlog {
        _ if api.stands_alone => None,
        _ if status.peers.is_empty() => Some("the node has no peer".into()),
        _ if status.caught_up => None,
        Some(backlog) => Some(format!("the node is catching up, and lacks about {backlog} transactions")),
        None => Some("the node has not yet compared its pool with a peer's".into()),
    })
}
