//! What ends a read early: the node stops, the client may have gone, or its token is good no longer.
//!
//! A read can go on for minutes or for ever, and can be given up at any point. If its answer has not begun, the client is
//! told why. Otherwise the answer is broken off. Submissions are not for this: they end by themselves, and one that has
//! been taken cannot be refused.

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{BoxError, Extension};
use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::try_unfold;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::admissions::{HEARTBEAT_INTERVAL, ask_again};
use super::answer::Problem;
use super::customer::Customer;
use super::{Api, ApiToken, Scope, Shared, read, stopping, token};
use crate::limiter::Client;

/// How long the node works for a client that has closed its side, with nothing to write that would show if it is there.
const HALF_CLOSED_TIMEOUT: Duration = Duration::from_secs(15);
const POSTED_READS: [&str; 3] = ["/v1/lookups", "/v1/admissions", "/v1/admissions/page"];

const _: () =
    assert!(HEARTBEAT_INTERVAL.as_secs() < HALF_CLOSED_TIMEOUT.as_secs(), "heartbeats must keep a stream open");

/// Whether a request's client has closed its side of the connection.
#[derive(Clone)]
pub(super) struct HalfClosed(pub watch::Receiver<bool>);

struct Patience {
    api: Arc<Api>,
    half_closed: HalfClosed,
    /// The one that it was let in by, if it needed any.
    token: Option<ApiToken>,
    scope: Option<Scope>,
    /// If it counts among that one's open reads.
    customer: Option<Arc<Customer>>,
    /// How its client is told to try again.
    turn_away: fn(Problem) -> Response,
    /// The end of a wait for one transaction, which costs no work, and so is not cut short for a closed side.
    waits_until: Option<Instant>,
    /// A stream is not polled while its socket is full, so a task of its own waits for the token to go.
    guard: JoinSet<()>,
}

pub(super) async fn limit(
    State(api): Shared,
    Extension(half_closed): Extension<HalfClosed>,
    Extension(client): Extension<Client>,
    request: Request,
    next: Next,
) -> Response {
    if !request.method().is_safe() && !POSTED_READS.contains(&request.uri().path()) {
        return next.run(request).await;
    }
    let needs_token = api.tokens.get().are_required && !token::is_open(request.uri().path());
    let token = needs_token.then(|| token::bearer(request.headers())?.ok()).flatten();
    let scope = token::scope_of(request.uri().path());
    let mut patience = Patience {
        api,
        half_closed,
        token,
        scope,
        customer: request.extensions().get().filter(|_| needs_token && scope == Some(Scope::Read)).cloned(),
        turn_away: match request.uri().path() {
            "/v1/admissions/events" => |problem| ask_again(&problem),
            _ => Problem::into_response,
        },
        waits_until: read::deadline_of(request.uri()),
        guard: JoinSet::new(),
    };
    let response = tokio::select! {
        biased;
        response = next.run(request) => response,
        refusal = patience.run_out() => return refusal,
    };
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    if let Some(token) = token {
        let tokens = patience.api.tokens.clone();
        patience.guard.spawn(async move {
            tokens.revocation(token, scope).await;
            client.hang_up();
        });
    }
    response.map(|body| Body::from_stream(try_unfold((body.into_data_stream(), patience), next_chunk)))
}

type Streaming = (BodyDataStream, Patience);

async fn next_chunk((mut chunks, mut patience): Streaming) -> Result<Option<(Bytes, Streaming)>, BoxError> {
    let chunk = tokio::select! {
        biased;
        _ = patience.run_out() => return Err("the answer is broken off".into()),
        chunk = chunks.try_next() => chunk?,
    };
    Ok(chunk.map(|chunk| (chunk, (chunks, patience))))
}

impl Patience {
    async fn run_out(&mut self) -> Response {
        let may_be_gone = async {
            let _ = self.half_closed.0.wait_for(|&is_closed| is_closed).await;
            let now = Instant::now();
            tokio::select! {
                () = sleep_until(self.waits_until.unwrap_or(now).max(now) + HALF_CLOSED_TIMEOUT) => {}
                Some(()) = OptionFuture::from(self.customer.as_ref().map(|it| self.api.turns.abandoned.displacement(it))) => {}
            }
        };
        tokio::select! {
            () = self.api.last_call() => (self.turn_away)(stopping()),
            () = may_be_gone => (self.turn_away)(Problem::busy("the client has closed its side, and may be gone")),
            Some(refusal) = async { Some(self.api.tokens.revocation(self.token?, self.scope).await) } => refusal,
        }
    }
}
