//! The requests. `docs/grant-formats.md` describes them.

use axum::Router;
use axum::body::to_bytes;
use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::sync::Arc;
use std::time::Instant;
use tidewire_grants::{Draft, request};

use crate::desk::{Granted, Refusal};
use crate::{Customer, Halt, Sponsor, server};

type Shared = State<Arc<Sponsor>>;

pub(crate) fn for_wallets(sponsor: Arc<Sponsor>) -> Router {
    let routes = Router::new().route("/v1/sponsor", get(describe)).route("/v1/endorsements", post(endorse));
    let unknown =
        async || Problem(StatusCode::NOT_FOUND, "not_found", "this is a sponsor, and has no such path".into());
    routes.route("/healthz", get("ok\n")).route("/readyz", get(readiness)).fallback(unknown).with_state(sponsor)
}

/// The metrics name customers, so they have an address of their own.
pub(crate) fn for_a_scraper(sponsor: Arc<Sponsor>) -> Router {
    let kind = [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")];
    let metrics = async move |State(sponsor): Shared| (kind, sponsor.metrics.text(&sponsor));
    Router::new().route("/metrics", get(metrics)).with_state(sponsor)
}

/// A refusal of a whole request, with its code and detail.
struct Problem(StatusCode, &'static str, String);

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let Self(status, code, detail) = self;
        let title = status.canonical_reason();
        let problem = json!({"code": code, "status": status.as_u16(), "title": title, "detail": detail});
        (status, reply("application/problem+json", &problem)).into_response()
    }
}

fn reply(kind: &'static str, body: &impl Serialize) -> Response {
    let body = serde_json::to_vec(body).expect("it has only text and numbers");
    ([(header::CONTENT_TYPE, kind)], body).into_response()
}

async fn describe(State(sponsor): Shared) -> Response {
    let [key, network_id] = [&sponsor.key, sponsor.network.id()].map(const_hex::encode);
    let (network, time_ms) = (&sponsor.network_name, sponsor.now_ms());
    let description = json!({
        "key": key,
        "network": network,
        "network_id": network_id,
        "time_ms": time_ms,
        "max_clock_error_ms": sponsor.max_clock_error_ms,
    });
    reply("application/json", &description)
}

async fn readiness(State(sponsor): Shared) -> Result<&'static str, Problem> {
    sponsor.why_unready().map_or(Ok("ready\n"), |why| Err(unavailable(why)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    signature: Option<String>,
}

#[derive(Serialize)]
struct Answers {
    time_ms: u64,
    results: Vec<Answer>,
}

#[derive(Serialize)]
#[serde(tag = "code", rename_all = "snake_case")]
enum Answer {
    Endorsed {
        tail: String,
    },
    #[serde(untagged)]
    Not(Refusal),
}

async fn endorse(State(sponsor): Shared, request: Request) -> Response {
    let answers = async {
        let (head, body) = request.into_parts();
        let signature = signature_in(&head.uri)?;
        // A stranger is turned away before its body is read.
        if signature.is_none() {
            by_token(&sponsor, &head.headers)?;
        }
        let body = tokio::time::timeout(server::READ_TIMEOUT, to_bytes(body, request::BYTES_MAX)).await;
        let body = body.map_err(|_| Problem(StatusCode::REQUEST_TIMEOUT, "timeout", "the body is too slow".into()))?;
        let too_large = |_| Problem(StatusCode::PAYLOAD_TOO_LARGE, "invalid", "a request has at most 128 KiB".into());
        let (body, began) = (body.map_err(too_large)?, Instant::now());
        let drafts = request::split(&body)
            .ok_or_else(|| invalid("the body must be 1 to 1,000 drafts, each behind its length in 4 bytes"))?;
        let customer = match signature {
            Some(signature) => by_signature(&sponsor, &body, &drafts, &signature)?,
            None => by_token(&sponsor, &head.headers)?,
        };
        let results = answer(&sponsor, &customer, &drafts).await?;
        sponsor.metrics.note_request(began.elapsed());
        Ok(Answers { time_ms: sponsor.now_ms(), results })
    };
    let answers: Result<_, Problem> = answers.await;
    answers.map_or_else(
        |problem| {
            sponsor.metrics.note_problem(problem.1);
            problem.into_response()
        },
        |answers| reply("application/json", &answers),
    )
}

fn signature_in(uri: &axum::http::Uri) -> Result<Option<[u8; 64]>, Problem> {
    let Query(Parameters { signature }) = Query::try_from_uri(uri).map_err(|flaw| invalid(&flaw.body_text()))?;
    signature.map(const_hex::decode_to_array).transpose().map_err(|_| invalid("a signature is 128 hex digits"))
}

fn by_token(sponsor: &Sponsor, headers: &HeaderMap) -> Result<Arc<Customer>, Problem> {
    let shown = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let (_, token) = shown.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).ok_or_else(|| {
        unauthorized("the sponsor needs a token, sent as `Authorization: Bearer TOKEN`, or the payer's `signature`")
    })?;
    sponsor.customers.read().with_token(token.trim()).ok_or_else(|| unauthorized("the token is wrong"))
}

fn by_signature(
    sponsor: &Sponsor,
    body: &[u8],
    drafts: &[&[u8]],
    signature: &[u8; 64],
) -> Result<Arc<Customer>, Problem> {
    let payer = Draft::payer_named_in(drafts[0]);
    let payer = payer.filter(|_| drafts.iter().all(|draft| Draft::payer_named_in(draft) == payer));
    let payer = payer.ok_or_else(|| invalid("all of a signed request must be drafts of one payer"))?;
    let customer = sponsor.customers.read().with_key(&payer);
    let customer =
        customer.ok_or_else(|| unauthorized("the sponsor does not know this payer, or needs a token for it"))?;
    let is_signed = request::is_signed(&sponsor.network, &sponsor.key, body, payer, signature);
    is_signed.then_some(customer).ok_or_else(|| {
        Problem(StatusCode::CONFLICT, "other_sponsor", "the payer has not signed this request for this sponsor".into())
    })
}

/// Signatures are checked before the desk is locked, and made after that, so all cores share the work.
async fn answer(sponsor: &Sponsor, customer: &Customer, drafts: &[&[u8]]) -> Result<Vec<Answer>, Problem> {
    let is_serving = || sponsor.run().map_err(unavailable);
    let run = is_serving()?;
    let drafts = Draft::check_all(&sponsor.network, drafts);
    let mut desk = run.desk.lock().await;
    is_serving()?;
    let (budgets, now_ms) = (sponsor.budgets.read().clone(), sponsor.now_ms());
    let decisions = drafts.iter().map(|draft| match draft {
        Ok(draft) => Ok(desk.decide(now_ms, &budgets, customer, draft)?.map(|granted| (granted, draft))),
        Err(flaw) => Ok(Err(Refusal::Refused { detail: flaw.to_string() })),
    });
    let decisions = decisions.collect::<std::io::Result<Vec<_>>>().map_err(|error| {
        let words = format!("the voucher book cannot be written: {error}");
        sponsor.stop_endorsing(Halt::Disk(words.clone()));
        unavailable(words)
    })?;
    drop(desk);
    let answer = |decision: Result<(Granted, &Draft), Refusal>| match decision {
        Ok((granted, draft)) => {
            sponsor.metrics.note_endorsement(customer, &granted, draft);
            Answer::Endorsed { tail: const_hex::encode(&granted.reservation.sign()[draft.bytes().len()..]) }
        }
        Err(refusal) => {
            sponsor.metrics.note_refusal(customer, &refusal);
            Answer::Not(refusal)
        }
    };
    Ok(decisions.into_iter().map(answer).collect())
}

fn invalid(detail: &str) -> Problem {
    Problem(StatusCode::BAD_REQUEST, "invalid", detail.into())
}

fn unauthorized(detail: &str) -> Problem {
    Problem(StatusCode::UNAUTHORIZED, "unauthorized", detail.into())
}

fn unavailable(detail: String) -> Problem {
    Problem(StatusCode::SERVICE_UNAVAILABLE, "unavailable", detail)
}
