//! Requests whose head cannot be parsed, or is too long.
//!
//! Hyper answers those itself, with a bare status, and has no hook for that. So its answer is caught on the way to the socket, and
//! replaced by a problem document like any other.

use axum::http::StatusCode;

use super::answer::{Code, PROBLEM_JSON, Problem, to_json};

/// What to send in place of these bytes, if they are such an answer. They must be the first since all earlier ones were sent.
///
/// Those are never taken for a head unless they are one: no transaction, line or frame begins like it. And each of the API's own
/// heads has `Cache-Control`.
pub(super) fn replacement(bytes: &[u8]) -> Option<Vec<u8>> {
    let status = bytes.strip_prefix(b"HTTP/1.")?.get(2..5).filter(|status| status[0] == b'4')?;
    let status = StatusCode::from_bytes(status).ok()?;
    if bytes.split(|&byte| byte == b'\n').any(|line| line.starts_with(b"cache-control:")) {
        return None;
    }
    let detail = match status {
        StatusCode::BAD_REQUEST => "this is not a request of HTTP/1.1",
        _ => "the request's head is too long, or has too many headers",
    };
    let body = to_json(&Problem::new(Code::Invalid, status, detail));
    let headers = format!("content-type: {PROBLEM_JSON}\r\ncache-control: no-store\r\nconnection: close");
    Some(
        [format!("HTTP/1.1 {status}\r\n{headers}\r\ncontent-length: {}\r\n\r\n", body.len()).into_bytes(), body]
            .concat(),
    )
}
