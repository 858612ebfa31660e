//! `/v1/admin/`: pinning, dropping and banning peers while the node runs.
//!
//! Whoever may call these can choose all of the node's peers. They share a prefix so that a proxy can keep them in.

use axum::Extension;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use serde::Deserialize;
use std::convert::Infallible;
use std::time::Duration;
use tidewire_protocol::{BanTarget, LinkId, PeerAddress};
use tracing::info;
use utoipa::IntoParams;

use super::answer::{Code, JSON, Problem, respond, to_json};
use super::operator::Operator;
use super::{Api, Query, Shared};
use crate::driver::Request;
use crate::limiter::{Client, Purpose};
use crate::parse_duration;
use crate::peering::TooMany;
use crate::status::Ban;

const BAN_DEFAULT: Duration = Duration::from_hours(24);
const BAN_MAX: Duration = Duration::from_hours(100 * 365 * 24);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WhichPeer {
    /// `HOST:PORT`, or `KEY@HOST:PORT` if no other key may answer there.
    #[param(example = "127.0.0.1:7400")]
    peer: String,
}

/// Pin a peer
///
/// The node keeps a link to it, beside its usual ones, until it is unpinned or the node stops.
#[utoipa::path(put, path = "/v1/admin/pins", tag = "Operating", params(WhichPeer), responses(
    (status = 204, description = "It will be dialled. `pins` in the status says when it is linked"),
    (status = 400, description = "`invalid`: that is not a peer's address"),
    (status = 409, description = "`invalid`: too many are pinned"),
))]
pub(super) async fn pin(_: Operator, State(api): Shared, Query(it): Query<WhichPeer>) -> Result<StatusCode, Problem> {
    let peer: PeerAddress = it.peer.parse().map_err(Problem::invalid)?;
    api.peering.pin(peer.clone())?;
    info!(%peer, "pinned a peer");
    Ok(StatusCode::NO_CONTENT)
}

/// Unpin a peer
///
/// The link that the pin made is closed. A pin from the settings is back after the next reload.
#[utoipa::path(delete, path = "/v1/admin/pins", tag = "Operating", params(WhichPeer), responses(
    (status = 204, description = "It is pinned no longer"),
    (status = 400, description = "`invalid`: that is not a peer's address"),
    (status = 404, description = "`not_found`: it was not pinned"),
))]
pub(super) async fn unpin(_: Operator, State(api): Shared, Query(it): Query<WhichPeer>) -> Result<StatusCode, Problem> {
    let PeerAddress { address, .. } = it.peer.parse().map_err(Problem::invalid)?;
    if !api.peering.unpin(&address) {
        return Err(Problem::not_found(format_args!("{address} is not pinned")));
    }
    info!(%address, "unpinned a peer");
    Ok(StatusCode::NO_CONTENT)
}

/// Drop a link
///
/// The node leaves that address alone for a minute or more, unless it is pinned. But the peer may dial in at once.
#[utoipa::path(delete, path = "/v1/admin/links/{id}", tag = "Operating",
    params(("id" = u64, Path, description = "From `links` in the status", maximum = 9007199254740991u64)),
    responses(
        (status = 204, description = "It is closed"),
        (status = 400, description = "`invalid`: that is not a link's number"),
        (status = 404, description = "`not_found`: there is no such link"),
        (status = 503, description = "`busy`: the node is stopping"),
    )
)]
pub(super) async fn drop_link(
    _: Operator,
    State(api): Shared,
    id: Result<Path<u64>, PathRejection>,
) -> Result<StatusCode, Problem> {
    let Path(link) = id.map_err(Problem::invalid)?;
    if !api.ask(|reply| Request::Drop(LinkId(link), reply)).await? {
        return Err(Problem::not_found(format_args!("there is no link {link}, or not any more")));
    }
    info!(link, "dropped a link");
    Ok(StatusCode::NO_CONTENT)
}

/// List the bans
#[utoipa::path(get, path = "/v1/admin/bans", tag = "Operating", responses(
    (status = 200, description = "Those in force", body = Vec<Ban>),
))]
pub(super) async fn bans(_: Operator, State(api): Shared, Extension(client): Extension<Client>) -> Response {
    let now_ms = api.clock.unix_ms();
    let until_ms = |left: Duration| now_ms.saturating_add(left.as_millis() as u64);
    let ban = |(target, left): (BanTarget, _)| Ban { target: target.to_string(), until_ms: until_ms(left) };
    let bans: Vec<_> = api.peering.bans().into_iter().map(ban).collect();
    let Ok(answer) =
        client.answer_within_budget(Purpose::Watching, || async { Ok::<_, Infallible>(to_json(&bans)) }).await;
    respond(JSON, answer)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct NewBan {
    /// An IP address, a subnet or a key.
    #[param(example = "192.0.2.0/24")]
    target: String,
    /// How long, written like `90m` or `7d`.
    #[param(default = "24h")]
    duration: Option<String>,
}

/// Ban a subnet or a key
///
/// Its links are closed, and no new ones are made in either direction. The ban outlasts a restart.
#[utoipa::path(put, path = "/v1/admin/bans", tag = "Operating", params(NewBan), responses(
    (status = 204, description = "It is in force, and on the disk"),
    (status = 400, description = "`invalid`: the target or the duration is malformed"),
    (status = 409, description = "`invalid`: there are too many bans"),
    (status = 503, description = "`busy`: it is in force, but could not be saved"),
))]
pub(super) async fn ban(_: Operator, State(api): Shared, Query(ban): Query<NewBan>) -> Result<StatusCode, Problem> {
    let target: BanTarget = ban.target.parse().map_err(Problem::invalid)?;
    let parse = |text: String| parse_duration(&text).ok().filter(|it| !it.is_zero() && *it <= BAN_MAX);
    let duration = ban.duration.map_or(Some(BAN_DEFAULT), parse);
    let duration = duration.ok_or_else(|| Problem::invalid("a duration is written like 90m or 7d, up to 99y"))?;
    api.peering.ban(target, duration)?;
    info!(peer = %target, duration = %humantime::format_duration(duration), "banned");
    api.save_bans().await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WhichBan {
    /// As it was banned.
    #[param(example = "192.0.2.0/24")]
    target: String,
}

/// Lift a ban
#[utoipa::path(delete, path = "/v1/admin/bans", tag = "Operating", params(WhichBan), responses(
    (status = 204, description = "It is lifted"),
    (status = 400, description = "`invalid`: the target is malformed"),
    (status = 404, description = "`not_found`: there is no such ban"),
    (status = 503, description = "`busy`: it is lifted, but that could not be saved"),
))]
pub(super) async fn unban(_: Operator, State(api): Shared, Query(it): Query<WhichBan>) -> Result<StatusCode, Problem> {
    let target: BanTarget = it.target.parse().map_err(Problem::invalid)?;
    if !api.peering.unban(target) {
        return Err(Problem::not_found(format_args!("there is no ban for exactly {target}")));
    }
    info!(peer = %target, "lifted a ban");
    api.save_bans().await
}

impl Api {
    async fn save_bans(&self) -> Result<StatusCode, Problem> {
        let peering = self.peering.clone();
        let failure =
            |error| Problem::busy(format_args!("it holds until the node stops, but cannot be saved: {error}"));
        self.off_thread(move || peering.save_bans()).await?.map(|()| StatusCode::NO_CONTENT).map_err(failure)
    }
}

impl From<TooMany> for Problem {
    fn from(limit: TooMany) -> Self {
        Self::new(Code::Invalid, StatusCode::CONFLICT, limit)
    }
}
