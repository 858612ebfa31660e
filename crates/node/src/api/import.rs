//! `POST /v1/imports` and `POST /v1/imports/lacking`: how an operator gives a node what another pool holds.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use tidewire_protocol::wire::Source;
use tidewire_transaction::TransactionId;
use utoipa::{IntoParams, ToSchema};

use super::answer::{Binary, JSON, Problem, respond, to_json};
use super::batch::BATCH_MEMBERS_MAX;
use super::operator::Operator;
use super::submit::{Options, Results, Submitter, receive, respond_with};
use super::{Api, Query, Shared};
use crate::driver::{Request, Synced};
use crate::limiter::{Client, Purpose};

/// Import a batch
///
/// As a batch, but judged as if from a peer: any unexpired stamp is taken, and a parent that has expired is not waited
/// for. `accepted` promises the sync, and no more life than the stamp has left. `clock` means that it has expired, or
/// is stamped further ahead than a peer could send. Peers get it when they next compare their pools with this node's.
#[utoipa::path(post, path = "/v1/imports", operation_id = "import", tag = "Operating", params(Options),
    request_body(content = inline(Binary), content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "Each has been judged, which is not to say accepted", body = Results),
        (status = 400, description = "`invalid`: the framing or a parameter is wrong, and none is taken"),
        (status = 413, description = "`invalid`: too many or too long, and none is taken"),
        (status = 503, description = "`busy`: none is taken"),
    )
)]
pub(super) async fn batch(
    operator: Operator,
    State(api): Shared,
    from: Submitter,
    body: Body,
) -> Result<Response, Problem> {
    let from = from.importing_as(operator);
    let judged = api.submit_batch(&from, body).await?;
    Ok(respond_with(&from, api.conclude(&from, judged).await))
}

/// What the importer knows of the pool that has these IDs.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Knowledge {
    /// A bit for each ID, from the lowest of the first byte, in hex. It is set if a peer is known to have had that transaction.
    #[param(pattern = "^([0-9a-f]{2})*$")]
    delivered: Option<String>,
    /// Says that all of that pool is synced here, and that these runs of its node have written it. Each name has 16 hex digits.
    #[param(pattern = "^([0-9a-f]{16})*$")]
    complete: Option<String>,
    /// The evidence of a void that its node knew of, in hex. The answer comes once that is in force here, and on the disk.
    #[param(pattern = "^([0-9a-f]{2})*$")]
    void: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Lacking {
    /// The places, from 0, of the IDs that are worth importing. All others are synced here, and have just been read back.
    lacking: Vec<usize>,
    /// With `complete`: a gap that one of those runs has left ends once such a request lists its ID.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    awaited: Vec<String>,
}

/// Ask what an import need not send
///
/// The body is up to 1,000 IDs of 40 bytes each, end to end. This denies nothing: the node may hold one that it lists,
/// and only have yet to sync it.
#[utoipa::path(post, path = "/v1/imports/lacking", operation_id = "import_lacking", tag = "Operating", params(Knowledge),
    request_body(content = inline(Binary), content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "Those that are not safely on this node's disk", body = Lacking),
        (status = 400, description = "`invalid`: the body ends within an ID, or a parameter is wrong"),
        (status = 413, description = "`invalid`: too many"),
        (status = 503, description = "`busy`: ask again later"),
    )
)]
pub(super) async fn lacking(
    operator: Operator,
    State(api): Shared,
    Extension(client): Extension<Client>,
    Query(knowledge): Query<Knowledge>,
    body: Body,
) -> Result<Response, Problem> {
    let size_max = BATCH_MEMBERS_MAX * TransactionId::SIZE;
    let (bytes, _loan) = api.before_last_call(receive(&client, body, "list of IDs", size_max)).await?;
    operator.confirm(&api.tokens.get())?;
    let (ids, []) = bytes.as_chunks() else {
        return Err(Problem::invalid(format_args!("the body must be IDs of {} bytes each", TransactionId::SIZE)));
    };
    let (ids, pool) = (Vec::from_iter(ids.iter().map(TransactionId::from_bytes)), api.pool.clone());
    drop(bytes);
    take_void(&api, from_hex(knowledge.void)?).await?;
    let (delivered, complete) = (from_hex(knowledge.delivered)?, from_hex(knowledge.complete)?);
    let (runs, []) = complete.as_chunks() else { return Err(Problem::invalid("a run's name has 16 hex digits")) };
    let runs = Vec::from_iter(runs.iter().map(|name| Source(u64::from_be_bytes(*name))));
    let is_delivered = |place: usize| delivered.get(place / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1);
    let (mut awaited, is_listing) = (Vec::new(), runs.is_empty());
    if is_listing {
        let listed = ids.iter().enumerate().map(|(place, id)| (*id, is_delivered(place))).collect();
        // The batch that follows takes another way to the driver, and must not come first.
        api.ask(|reply| Request::List(listed, reply)).await?;
    } else {
        awaited = api.ask(|reply| Request::Imported(runs, ids.clone(), reply)).await?;
    }
    let awaited = awaited.iter().map(TransactionId::to_string).collect();
    let found = api.off_thread(move || pool.entries_on_disk(&ids)).await?;
    let lacking = (0..found.len()).filter(|&place| found[place].is_none()).collect();
    let entries = Vec::from_iter(found.into_iter().flatten().filter(|_| is_listing));
    if !entries.is_empty() && !matches!(api.ask(|reply| Request::Pledge(entries, reply)).await?, Synced::Done) {
        return Err(Problem::busy("the node cannot write its pledge for now"));
    }
    Ok(respond(JSON, client.lend_until_sent(Purpose::Submitting, to_json(&Lacking { lacking, awaited }))))
}

async fn take_void(api: &Api, bytes: Vec<u8>) -> Result<(), Problem> {
    if bytes.is_empty() {
        return Ok(());
    }
    let evidence = api.owner.as_ref().and_then(|owner| owner.evidence(&bytes));
    let evidence = evidence.ok_or_else(|| Problem::invalid("`void` is no evidence of a void on this network"))?;
    api.ask(|reply| Request::TakeVoid(evidence, reply)).await?;
    if api.are_voids_saved().await { Ok(()) } else { Err(Problem::busy("the node cannot write its voids")) }
}

fn from_hex(text: Option<String>) -> Result<Vec<u8>, Problem> {
    HEXLOWER.decode(text.unwrap_or_default().as_bytes()).or(Err(Problem::invalid("a parameter is not hex")))
}
