//! As much of Tidewire's API as the test network needs. It trusts its client, and keeps no bodies.

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use std::convert::Infallible;
use std::fmt::Write;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::sync::{mpsc, oneshot};

use crate::bundle;
use crate::gossip::Submission;

/// As in Tidewire's node, so that both are seen equally late.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(50);

/// What has arrived since the node's one follower last looked.
#[derive(Default)]
pub struct Arrivals(Mutex<Vec<TransactionId>>);

impl Arrivals {
    pub fn push(&self, id: TransactionId) {
        self.0.lock().expect("a panic aborts").push(id);
    }

    /// The test network times each line by its own clock, and with no faults it never resumes from a cursor.
    fn take_lines(&self) -> String {
        let mut lines = String::new();
        for id in self.0.lock().expect("a panic aborts").drain(..) {
            writeln!(lines, r#"{{"cursor":"","id":"{id}","admitted_at_ms":0}}"#).expect("strings grow");
        }
        lines
    }
}

#[derive(Serialize)]
#[serde(tag = "code", rename_all = "snake_case")]
enum Answer {
    /// Only queued for peers, and kept nowhere.
    Accepted {
        id: String,
        expires_at_ms: u64,
    },
    Busy {
        detail: String,
    },
}

#[derive(Serialize)]
struct Batch {
    results: Vec<Answer>,
}

#[derive(Deserialize)]
struct Listing {
    follow: bool,
}

type Submit = mpsc::Sender<Submission>;

pub fn routes(submit: Submit, arrivals: Arc<Arrivals>) -> Router {
    Router::new()
        .route("/healthz", get(()))
        .route("/v1/transactions", post(single).with_state(submit.clone()))
        .route("/v1/batches", post(batch).with_state(submit))
        .route("/v1/admissions", get(admissions).with_state(arrivals))
        .layer(DefaultBodyLimit::disable())
}

async fn single(State(submit): State<Submit>, body: Bytes) -> Result<Json<Answer>, StatusCode> {
    Ok(Json(publish(&submit, vec![body]).await?.remove(0)))
}

async fn batch(State(submit): State<Submit>, body: Bytes) -> Result<Json<Batch>, StatusCode> {
    let members = bundle::split(body).ok_or(StatusCode::BAD_REQUEST)?;
    Ok(Json(Batch { results: publish(&submit, members).await? }))
}

async fn publish(submit: &Submit, bodies: Vec<Bytes>) -> Result<Vec<Answer>, StatusCode> {
    let transactions: Result<Vec<_>, _> = bodies.into_iter().map(Transaction::parse).collect();
    let transactions = transactions.map_err(|_| StatusCode::BAD_REQUEST)?;
    let (reply, outcomes) = oneshot::channel();
    submit.send((transactions.clone(), reply)).await.expect("the swarm runs for ever");
    let outcomes = outcomes.await.expect("the swarm answers");
    let answers = transactions.iter().zip(outcomes).map(|(transaction, outcome)| match outcome {
        Ok(()) => Answer::Accepted { id: transaction.id().to_string(), expires_at_ms: 0 },
        Err(error) => Answer::Busy { detail: error.to_string() },
    });
    Ok(answers.collect())
}

/// A listing of what the node holds is empty. A follower gets what arrives.
async fn admissions(State(arrivals): State<Arc<Arrivals>>, Query(Listing { follow }): Query<Listing>) -> Body {
    if !follow {
        return Body::empty();
    }
    let pauses = stream::repeat(FOLLOW_INTERVAL).then(tokio::time::sleep);
    Body::from_stream(pauses.map(move |()| Ok::<_, Infallible>(arrivals.take_lines())))
}
