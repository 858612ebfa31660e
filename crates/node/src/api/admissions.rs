//! `GET /v1/admissions`: the log as lines of JSON, at the pace of whoever reads it.
//!
//! A stream is only a position in the log. One that is not being read is not polled, and costs its last chunk.

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::{BoxError, Extension};
use bytes::Bytes;
use data_encoding::BASE64;
use serde::Deserialize;
use std::fmt::Write;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;
use tidewire_store::{Admission, Admissions, Progress};
use utoipa::{IntoParams, ToSchema};

use super::answer::{Hex, Problem};
use super::{Api, NOT_CAUGHT_UP, Query, Shared};
use crate::crowd::{Client, Purpose};
use crate::milestones::CaughtUp;

/// How often a follower looks for more. Waking it for each admission would cost the relay's thread a system call.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(50);
/// More than one step through the log makes of ordinary traffic, with its bodies.
const CHUNK_SIZE: usize = 1 << 20;
/// When memory is short, streams go on in smaller chunks. If they waited instead, those that read would queue behind
/// those that never will.
const FRUGAL_CHUNK_SIZE: usize = 16 << 10;
/// A line without a body.
const LINE_SIZE: usize = 160;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Options {
    /// Resume after the line with this cursor. Another node's cursor starts from the beginning.
    after: Option<String>,
    /// Go on with new admissions as they come.
    #[param(default = true)]
    follow: Option<bool>,
    /// With `follow=false`: answer even if the node has not caught up since it started.
    #[param(default = false)]
    partial: Option<bool>,
    /// Add each transaction's bytes.
    #[param(default = false)]
    bodies: Option<bool>,
    /// Keep only the IDs whose last 4 bytes, as a big-endian number, divide by this.
    #[param(value_type = Option<u64>, minimum = 1)]
    sample: Option<NonZeroU64>,
}

/// One line of the stream of admissions.
#[derive(ToSchema)]
#[schema(as = Admission)]
#[expect(dead_code, reason = "it only describes what `write_line` writes")]
struct Line {
    /// Opaque, and good only at this node.
    cursor: String,
    id: Hex,
    /// By this node's clock.
    admitted_at_ms: u64,
    /// With `bodies=true`: the whole transaction.
    #[schema(nullable = false, content_encoding = "base64")]
    body: Option<String>,
}

/// Follow what the node admits
///
/// A line of JSON for each transaction held, in the order admitted and so parents first, and then for each new one.
/// Resuming skips none, but after a crash it may repeat some. The answer never ends unless `follow=false`.
#[utoipa::path(get, path = "/v1/admissions", operation_id = "admissions", tag = "Reading", params(Options), responses(
    (status = 200, description = "Any number of lines like this", body = Line, content_type = "application/x-ndjson"),
    (status = 400, description = "`invalid`: a parameter is malformed"),
    (status = 503, description = "With `follow=false`. `not_ready`: the node has not caught up. `busy`: reads fail"),
))]
pub(super) async fn stream(
    State(api): Shared,
    Extension(client): Extension<Client>,
    Query(options): Query<Options>,
) -> Result<Response, Problem> {
    let after = options.after.map(|cursor| cursor.parse()).transpose().map_err(Problem::invalid)?;
    let (sample, follow) = (options.sample.unwrap_or(NonZeroU64::MIN), options.follow.unwrap_or(true));
    let caught_up = api.milestones.caught_up();
    if !follow {
        api.require_whole_pool(caught_up, 0, options.partial)?;
        // A stream that meets the trouble later can only wait.
        api.pool.check_readable().map_err(Problem::busy)?;
    }
    let stream = Stream {
        log: api.pool.admissions(after, sample),
        api,
        sample,
        progress: Progress::More,
        follow,
        whole_since: (options.partial != Some(true)).then_some(caught_up),
        bodies: options.bodies.unwrap_or(false),
        client,
    };
    let body = Body::from_stream(futures_util::stream::try_unfold(stream, Stream::next_chunk));
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], body).into_response())
}

struct Stream {
    log: Admissions,
    api: Arc<Api>,
    sample: NonZeroU64,
    progress: Progress,
    follow: bool,
    /// Unless a part will do. A listing that has met damage is broken off, since its end would say that there is no more.
    whole_since: Option<CaughtUp>,
    bodies: bool,
    client: Client,
}

impl Stream {
    /// One or more lines, or `None` at the end.
    async fn next_chunk(mut self) -> Result<Option<(Bytes, Self)>, BoxError> {
        let mut chunk = String::new();
        while chunk.is_empty() {
            match self.progress {
                Progress::More => tokio::task::yield_now().await,
                Progress::CaughtUp if self.follow => tokio::time::sleep(FOLLOW_INTERVAL).await,
                Progress::CaughtUp if self.whole_since.is_none_or(|it| it.holds_for(&self.api.pool)) => {
                    return Ok(None);
                }
                Progress::CaughtUp => return Err(NOT_CAUGHT_UP.into()),
            }
            let size_max = if self.client.make_room(Purpose::Reading) { CHUNK_SIZE } else { FRUGAL_CHUNK_SIZE };
            let mut found = Vec::new();
            if let Some(progress) = self.log.read_recent(&mut found) {
                self.progress = progress;
                chunk = self.write_lines(&found, size_max);
            } else {
                let _loan = self.client.lend(Purpose::Reading, size_max).secure();
                let reads = self.api.reads.clone();
                let step = move || {
                    self.progress = self.log.read(&mut found);
                    (self.write_lines(&found, size_max), self)
                };
                (chunk, self) = reads.run(step).await?;
            }
        }
        self.client.note_activity();
        Ok(Some((self.client.lend_until_sent(Purpose::Reading, chunk.into_bytes()), self)))
    }

    /// Stops at the line that reaches `size_max`, and winds the log back to there.
    fn write_lines(&mut self, found: &[Admission], size_max: usize) -> String {
        let mut text = String::with_capacity(size_max.min(found.len() * LINE_SIZE));
        for admission in found {
            write_line(&mut text, admission, self.bodies);
            if text.len() >= size_max {
                self.log = self.api.pool.admissions(Some(admission.cursor), self.sample);
                self.progress = Progress::More;
                break;
            }
        }
        text
    }
}

/// Nothing in a line needs escaping, and a follower gets one for every transaction, so it is written directly.
fn write_line(text: &mut String, Admission { cursor, admitted_at_ms, transaction }: &Admission, with_body: bool) {
    let id = transaction.id();
    write!(text, r#"{{"cursor":"{cursor}","id":"{id}","admitted_at_ms":{admitted_at_ms}"#).expect("strings grow");
    if with_body {
        text.push_str(r#","body":""#);
        BASE64.encode_append(transaction.bytes(), text);
        text.push('"');
    }
    text.push_str("}\n");
}
