//! How a [stop](super::stopping) ends a connection without leaving a request unanswered.
//!
//! A close can cross the client's next request, and only `Connection: close` rules that out. So that goes on the first answer
//! that has no request pipelined behind it. A connection that gets no such answer is closed once it has been quiet for a while.

use axum::body::HttpBody;
use axum::http::Request;
use std::time::{Duration, Instant};

/// A busy client has sent its next request by then, even from another continent.
const QUIET_TIME: Duration = Duration::from_millis(300);
/// No request is shorter.
const REQUEST_SIZE_MIN: u64 = "GET / HTTP/1.1\n\n".len() as u64;

/// What a connection has carried since its last answer, or since it was opened.
pub(super) struct Exchange {
    since: Instant,
    bytes_read: u64,
    /// About how long the request is that is being answered.
    request_size: Option<u64>,
    /// An earlier one may have been pipelined. A client that keeps a window full looks like any other from then on.
    follows_a_pipeline: bool,
}

impl Exchange {
    pub fn begin() -> Self {
        Self { since: Instant::now(), bytes_read: 0, request_size: None, follows_a_pipeline: false }
    }

    /// Begins the next, and returns whether a request may be pipelined behind this one.
    ///
    /// Hyper does not tell what it has read ahead. But any other client has sent just this request since its last answer.
    pub fn end(&mut self) -> bool {
        let is_alone = self.request_size.is_some_and(|size| size.abs_diff(self.bytes_read) < REQUEST_SIZE_MIN);
        *self = Self { follows_a_pipeline: self.follows_a_pipeline || !is_alone, ..Self::begin() };
        self.follows_a_pipeline
    }

    pub fn note_read(&mut self, bytes: usize) {
        self.bytes_read += bytes as u64;
    }

    pub fn note_request(&mut self, size: u64) {
        self.request_size = Some(size);
    }

    pub fn is_quiet(&self) -> bool {
        self.request_size.is_none() && self.since.elapsed() >= QUIET_TIME
    }
}

/// About how many bytes it took.
pub(super) fn size_of_request(request: &Request<impl HttpBody>) -> u64 {
    let target = request.uri().path_and_query().map_or(0, |it| it.as_str().len());
    let line = request.method().as_str().len() + target + "  HTTP/1.1\r\n\r\n".len();
    let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len());
    request.body().size_hint().lower().saturating_add((line + headers.sum::<usize>()) as u64)
}
