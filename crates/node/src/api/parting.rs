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
}

impl Exchange {
    pub fn begin() -> Self {
        Self { since: Instant::now(), bytes_read: 0, request_size: None }
    }

    pub fn note_read(&mut self, bytes: usize) {
        self.bytes_read += bytes as u64;
    }

    pub fn note_request(&mut self, request: &Request<impl HttpBody>) {
        let target = request.uri().path_and_query().map_or(0, |it| it.as_str().len());
        let line = request.method().as_str().len() + target + "  HTTP/1.1\r\n\r\n".len();
        let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len());
        let head = line + headers.sum::<usize>();
        self.request_size = Some(request.body().size_hint().lower().saturating_add(head as u64));
    }

    /// Hyper does not tell what it has read ahead. But any other client has sent just this request since its last answer.
    pub fn may_be_pipelined(&self) -> bool {
        self.request_size.is_none_or(|size| size.abs_diff(self.bytes_read) >= REQUEST_SIZE_MIN)
    }

    pub fn is_quiet(&self) -> bool {
        self.request_size.is_none() && self.since.elapsed() >= QUIET_TIME
    }
}
