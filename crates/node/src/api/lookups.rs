//! `POST /v1/lookups`: what became of many transactions.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use tidewire_protocol::{Finding, Subject};
use tidewire_store::Reader;
use tidewire_transaction::TransactionId;
use tokio::sync::Semaphore;
use utoipa::{IntoParams, ToSchema};

use super::answer::{Hex, JSON, Problem, respond, to_json};
use super::customer::Customer;
use super::finder::{Finder, Miss};
use super::submit::receive;
use super::{Query, Shared};
use crate::driver::Asker;
use crate::limiter::{Client, Purpose};

const IDS_MAX: usize = 1000;
/// Room for JSON that is indented.
const BODY_SIZE_MAX: usize = 128 * IDS_MAX;
/// What one asker may have under way, in about 10 MB. It is more than the peers can be asked about in time.
const IDS_PER_ASKER_MAX: usize = 64 * IDS_MAX;
/// The same for all askers together.
const IDS_UNDER_WAY_MAX: usize = 6 * IDS_PER_ASKER_MAX;
/// All but one of the threads that read the pool.
const READS_PER_ASKER_MAX: usize = 3;

/// The askers that have lookups under way.
#[derive(Default)]
pub(super) struct Shares(Mutex<BTreeMap<Asker, Arc<Share>>>);

struct Share {
    ids: Semaphore,
    reads: Semaphore,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Options {
    /// Also count the peers that hold each.
    #[param(default = false)]
    peers: Option<bool>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LookupRequest {
    #[schema(max_items = 1000)]
    ids: Vec<Hex>,
}

#[derive(Serialize, ToSchema)]
struct Lookups {
    /// One for each ID, in the order sent.
    results: Vec<Lookup>,
}

/// What became of one transaction.
#[derive(Serialize, ToSchema)]
struct Lookup {
    id: Hex,
    state: LookupState,
    /// With `peers=true`: how many peers were asked. It is 0 if there are none, or the budget for questions is used up.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    peers_asked: Option<u32>,
    /// With `peers=true`: how many of them said that they hold it. A peer that knows the ID can lie.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    peers_holding: Option<u32>,
}

/// `held` where a `GET` would give 200, `absent` for its 404, `void` for its 410, and `unknown` for its 503. `expired` if the stamp is past
/// expiry, so that no node will take it any more, though it may have spread before.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum LookupState {
    Held,
    Absent,
    Expired,
    Void,
    Unknown,
}

/// Look up many transactions
///
/// Before it calls one absent, the node asks its peers about that very ID, as it does before a 404.
#[utoipa::path(post, path = "/v1/lookups", operation_id = "look_up", tag = "Reading", params(Options),
    request_body = LookupRequest,
    responses(
        (status = 200, description = "A state for each", body = Lookups),
        (status = 400, description = "`invalid`: the body or a parameter is wrong"),
        (status = 413, description = "`invalid`: too many"),
        (status = 503, description = "`busy`: this client has too many lookups under way"),
    )
)]
pub(super) async fn look_up(
    State(api): Shared,
    Extension(client): Extension<Client>,
    Extension(customer): Extension<Arc<Customer>>,
    asker: Asker,
    Query(options): Query<Options>,
    body: Body,
) -> Result<Response, Problem> {
    let (ids, share) = (read_ids(&client, body).await?, api.turns.lookups.of(asker));
    let under_way = share.ids.try_acquire_many(ids.len() as u32).ok().filter(|_| api.turns.lookups.is_fair(&share));
    let _under_way = under_way.ok_or_else(|| Problem::busy("this client has too many lookups under way"))?;
    customer.add_reads(ids.len().saturating_sub(1))?;
    let _seat = client.reserve_seat(Purpose::Reading);
    // They are counted first, so that the states are the last to be settled.
    let counted = ids.iter().filter(|_| options.peers == Some(true));
    let mut counts = api.ask_peers(asker, counted.copied().map(Subject::Holders).collect()).await.into_iter();
    let fetch = |pool: &Reader, ids: &[_]| pool.serves(ids).into_iter().map(|it| Ok(it?.then_some(()))).collect();
    let outcomes = Finder { api: &api, asker, permits: Some(&share.reads), fetch, keep: drop }.find(&ids).await;
    let results = ids.into_iter().zip(outcomes).map(|(id, outcome)| Lookup::new(id, &outcome, counts.next()));
    let lookups = Lookups { results: results.collect() };
    let answer = client.answer_within_budget(Purpose::Reading, || async { Ok::<_, Problem>(to_json(&lookups)) });
    Ok(respond(JSON, answer.await?))
}

async fn read_ids(client: &Client, body: Body) -> Result<Vec<TransactionId>, Problem> {
    let (bytes, _loan) = receive(client, body, "lookup", BODY_SIZE_MAX).await?;
    let wrong = |error| Problem::invalid(format_args!(r#"the body must be like {{"ids": [...]}}: {error:.200}"#));
    let LookupRequest { ids } = serde_json::from_slice(&bytes).map_err(|error| wrong(error.to_string()))?;
    if ids.len() > IDS_MAX {
        return Err(Problem::too_large(format_args!("a lookup may have at most {IDS_MAX} IDs")));
    }
    Ok(ids.into_iter().map(|Hex(id)| id).collect())
}

impl Lookup {
    fn new(id: TransactionId, outcome: &Result<(), Miss>, count: Option<Finding>) -> Self {
        let count =
            count.map(|it| if let Finding::Holders { asked, holding } = it { (asked, holding) } else { (0, 0) });
        let (peers_asked, peers_holding) = count.unzip();
        let state = match outcome {
            Ok(()) => LookupState::Held,
            // A peer that was counted may have left since.
            Err(Miss::Absent) if peers_holding.unwrap_or(0) == 0 => LookupState::Absent,
            Err(Miss::Expired) => LookupState::Expired,
            Err(Miss::Void) => LookupState::Void,
            Err(_) => LookupState::Unknown,
        };
        Self { id: Hex(id), state, peers_asked, peers_holding }
    }
}

impl Shares {
    /// As among [customers](super::customer), none may have more under way than is still free.
    fn is_fair(&self, share: &Share) -> bool {
        let under_way = |share: &Share| IDS_PER_ASKER_MAX - share.ids.available_permits();
        let of_all: usize = self.0.lock().expect("panics abort").values().map(|it| under_way(it)).sum();
        of_all + under_way(share) <= IDS_UNDER_WAY_MAX
    }

    fn of(&self, asker: Asker) -> Arc<Share> {
        let mut shares = self.0.lock().expect("panics abort");
        shares.retain(|_, share| Arc::strong_count(share) > 1);
        let new = || Share { ids: Semaphore::new(IDS_PER_ASKER_MAX), reads: Semaphore::new(READS_PER_ASKER_MAX) };
        shares.entry(asker).or_insert_with(|| new().into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_askers_stay_within_the_room_for_all_and_leave_some_for_a_small_lookup() {
        let shares = Shares::default();
        let take = |share: &Share, count| {
            share.ids.try_acquire_many(count).ok().filter(|_| shares.is_fair(share)).map(|it| it.forget())
        };
        let askers = Vec::from_iter((0..100).map(|number| shares.of(Asker(number))));
        let taken = Vec::from_iter(askers.iter().map(|share| std::iter::from_fn(|| take(share, 1000)).count()));
        assert_eq!((taken[0], taken.iter().sum::<usize>()), (64, 383));
        assert!(take(&askers[99], 100).is_some());
    }
}
