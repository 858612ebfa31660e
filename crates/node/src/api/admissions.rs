//! `GET /v1/admissions`: the log as lines of JSON, at the pace of whoever reads it.
//!
//! A stream is only a position in the log. One that is not being read is not polled, and costs its last chunk.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use data_encoding::BASE64;
use serde::Deserialize;
use std::fmt::Write;
use std::num::NonZeroU64;
use std::time::Duration;
use tidewire_store::{Admission, Admissions, Progress};
use tokio::task::{JoinError, spawn_blocking};

use super::answer::Problem;
use super::crowd::{Client, Purpose};
use super::{Query, Shared};

/// How often a follower looks for more. Waking it for each admission would cost the relay's thread a system call.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(20);
/// What one step through the disk takes, with its lines.
const STEP_COST: usize = 1 << 20;
/// A line without a body.
const LINE_SIZE: usize = 160;

#[derive(Deserialize)]
pub(super) struct Options {
    after: Option<String>,
    follow: Option<bool>,
    bodies: Option<bool>,
    sample: Option<NonZeroU64>,
}

pub(super) async fn stream(
    State(api): Shared,
    Extension(client): Extension<Client>,
    Query(options): Query<Options>,
) -> Result<Response, Problem> {
    let after = options.after.map(|cursor| cursor.parse()).transpose().map_err(Problem::invalid)?;
    let stream = Stream {
        log: api.pool.admissions(after, options.sample.unwrap_or(NonZeroU64::MIN)),
        progress: Progress::More,
        follow: options.follow.unwrap_or(true),
        bodies: options.bodies.unwrap_or(false),
        client,
    };
    let body = Body::from_stream(futures_util::stream::try_unfold(stream, Stream::next_chunk));
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], body).into_response())
}

struct Stream {
    log: Admissions,
    progress: Progress,
    follow: bool,
    bodies: bool,
    client: Client,
}

impl Stream {
    /// One or more lines, or `None` at the end.
    async fn next_chunk(mut self) -> Result<Option<(Bytes, Self)>, JoinError> {
        let mut found = Vec::new();
        while found.is_empty() {
            match self.progress {
                Progress::More => tokio::task::yield_now().await,
                Progress::CaughtUp if self.follow => tokio::time::sleep(FOLLOW_INTERVAL).await,
                Progress::CaughtUp => return Ok(None),
            }
            self.client.wait_for_room(Purpose::Reading).await;
            if let Some(progress) = self.log.read_recent(&mut found) {
                self.progress = progress;
            } else {
                let _loan = self.client.lend(Purpose::Reading, STEP_COST).secure();
                (self.progress, self.log, found) =
                    spawn_blocking(move || (self.log.read(&mut found), self.log, found)).await?;
            }
        }
        self.client.note_activity();
        Ok(Some((self.client.lend_until_sent(Purpose::Reading, to_lines(&found, self.bodies)), self)))
    }
}

/// Nothing in a line needs escaping, and a follower gets one for every transaction, so they are written directly.
fn to_lines(admissions: &[Admission], bodies: bool) -> Vec<u8> {
    let mut text = String::with_capacity(admissions.len() * LINE_SIZE);
    for Admission { cursor, admitted_at_ms, transaction } in admissions {
        let id = transaction.id();
        write!(text, r#"{{"cursor":"{cursor}","id":"{id}","admitted_at_ms":{admitted_at_ms}"#).expect("strings grow");
        if bodies {
            text.push_str(r#","body":""#);
            BASE64.encode_append(transaction.bytes(), &mut text);
            text.push('"');
        }
        text.push_str("}\n");
    }
    text.into_bytes()
}
