//! `GET /v1/status`, `GET /healthz` and `GET /readyz`.

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use data_encoding::HEXLOWER;
use serde::Serialize;
use tidewire_protocol::{PeerStatus, Status};
use utoipa::ToSchema;

use super::answer::{Code, JSON, Problem, respond, to_json};
use super::{Api, Shared};
use crate::driver::{Request, Snapshot};

/// The state of a node.
#[derive(Serialize, ToSchema)]
#[schema(as = Status)]
struct Report {
    /// The release that it runs.
    version: &'static str,
    /// Its public key, in hex.
    key: String,
    /// The address that it advertises, if it accepts links.
    address: Option<String>,
    /// Its clock, to stamp transactions by.
    time_ms: u64,
    /// How long the network keeps a transaction.
    ttl_ms: u64,
    /// How far a submission's stamp may be from `time_ms`.
    max_clock_error_ms: u64,
    /// How many it holds.
    transactions: u64,
    /// The disk that they take.
    disk_bytes: u64,
    peers: PeerCounts,
    links: Vec<Link>,
    /// About how many transactions it lacks. Null until it has compared with a peer.
    backlog: Option<u64>,
    /// Whether it lacks no more than the usual stragglers.
    caught_up: bool,
    /// How many transactions are on their way to it.
    downloads: usize,
    /// The memory of those that wait for a parent.
    parked_bytes: usize,
    /// How long it gives the flood before it reconciles.
    settling_delay_ms: u64,
    /// Why it would answer `busy`, or null.
    busy: Option<String>,
    /// Why `/readyz` would fail, or null.
    not_ready: Option<String>,
}

/// A link to another node.
#[derive(Serialize, ToSchema)]
struct Link {
    /// The address that was dialled, or null if the link is inbound.
    dialled: Option<String>,
    round_trip_ms: u64,
    /// The peer announces everything to this node.
    feed: bool,
    /// This node announces everything to the peer.
    subscriber: bool,
}

/// The node's clock, pool and links
#[utoipa::path(get, path = "/v1/status", tag = "Watching", responses(
    (status = 200, description = "Later releases may add members", body = Report),
    (status = 503, description = "`busy`: the node is stopping"),
))]
pub(super) async fn status(State(api): Shared) -> Result<Response, Problem> {
    let (snapshot, pool) = (api.ask(Request::Inspect).await?, api.pool.stats());
    let status = &snapshot.status;
    let report = Report {
        version: env!("CARGO_PKG_VERSION"),
        key: HEXLOWER.encode(&api.key.0),
        address: api.advertised.clone(),
        time_ms: api.clock.unix_ms(),
        ttl_ms: api.lifetime.ttl_ms,
        max_clock_error_ms: api.lifetime.max_clock_error_ms,
        transactions: pool.transactions,
        disk_bytes: pool.disk_bytes,
        peers: PeerCounts::of(status),
        links: status.peers.iter().map(describe_link).collect(),
        backlog: status.backlog,
        caught_up: status.caught_up,
        downloads: status.downloads,
        parked_bytes: status.parked_bytes,
        settling_delay_ms: status.settling_delay.as_millis() as u64,
        busy: why_busy(&snapshot),
        not_ready: why_not_ready(&api, &snapshot),
    };
    Ok(respond(JSON, to_json(&report)))
}

/// Whether the API answers
#[utoipa::path(get, path = "/healthz", tag = "Watching", responses((status = 200, description = "It does", body = String)))]
pub(super) async fn alive() -> &'static str {
    "ok\n"
}

/// Whether the node is fit to be used
#[utoipa::path(get, path = "/readyz", tag = "Watching", responses(
    (status = 200, description = "It has a peer, has caught up, and has room", body = String),
    (status = 503, description = "`not_ready`, with the reason as `detail`"),
))]
pub(super) async fn ready(State(api): Shared) -> Result<&'static str, Problem> {
    match why_not_ready(&api, &api.ask(Request::Inspect).await?) {
        Some(reason) => Err(Problem::new(Code::NotReady, StatusCode::SERVICE_UNAVAILABLE, reason)),
        None => Ok("ready\n"),
    }
}

/// How many links are of each kind.
#[derive(Serialize, ToSchema)]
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

fn describe_link(peer: &PeerStatus) -> Link {
    Link {
        dialled: peer.dialled.as_ref().map(|address| address.0.to_string()),
        round_trip_ms: peer.round_trip.as_millis() as u64,
        feed: peer.is_feed,
        subscriber: peer.is_subscriber,
    }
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
