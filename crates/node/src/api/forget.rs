//! `/v1/admin/gaps` and `/v1/admin/missing`: the operator accepts a loss, so that the node answers again.

use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use tracing::warn;
use utoipa::IntoParams;

use super::answer::{JSON, Problem, respond, to_json};
use super::operator::Operator;
use super::{Query, Shared};
use crate::driver::Request;
use crate::status::{Forgotten, Gap};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WhoseGaps {
    /// Only those of the peer that had this key, as `gaps` in the status gives it.
    #[param(pattern = "^[0-9a-f]{64}$")]
    peer: Option<String>,
}

/// Forget gaps
///
/// The node and its peers then give digests of those stamps, and may deny what only the departed peer held. An ID that a peer
/// has named is still not denied. A crash within a second may bring the gaps back.
#[utoipa::path(delete, path = "/v1/admin/gaps", operation_id = "forget_gaps", tag = "Operating", params(WhoseGaps), responses(
    (status = 200, description = "What it has forgotten, which may be nothing", body = Forgotten),
    (status = 400, description = "`invalid`: that is not a key"),
    (status = 503, description = "`busy`: the node is stopping"),
))]
pub(super) async fn gaps(_: Operator, State(api): Shared, Query(it): Query<WhoseGaps>) -> Result<Response, Problem> {
    let peer = it.peer.map(|key| key.parse()).transpose().or(Err(Problem::invalid("a key has 64 hex digits")))?;
    let (gaps, missing) = api.ask(|reply| Request::ForgetGaps(peer, reply)).await?;
    let gaps = Vec::from_iter(gaps.iter().map(Gap::from));
    for gap in &gaps {
        warn!("the operator has given up what {} may have held: {}", gap.peer_name(), gap.stamps);
    }
    Ok(respond(JSON, to_json(&Forgotten { gaps, missing })))
}

/// Forget what is missing
///
/// That is the IDs that peers have named and not sent, and what has been lost with a pool or to damage. The node may then deny them.
#[utoipa::path(delete, path = "/v1/admin/missing", operation_id = "forget_missing", tag = "Operating", responses(
    (status = 200, description = "`missing` counts those, as far as their number is known", body = Forgotten),
    (status = 503, description = "`busy`: the node is stopping"),
))]
pub(super) async fn missing(_: Operator, State(api): Shared) -> Result<Response, Problem> {
    let missing = api.ask(Request::ForgetMissing).await?;
    warn!(missing, "the operator has given up what the node was missing");
    Ok(respond(JSON, to_json(&Forgotten { gaps: Vec::new(), missing })))
}
