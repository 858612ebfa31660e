//! Streams that come through nginx.
//!
//! Once the answer has begun, nginx never resumes a write of the request that has blocked. So a stream through it answers a ping,
//! works for a while, and stalls for good at the first burst or pause. No setting changes that, and the node cannot prevent it.
//!
//! So the node answers no ping that comes before the first transaction, and the client sends batches, as behind any proxy that
//! lets no stream through. A client that asks nothing is served as far as it goes, and is told soon if its stream has stalled.

use axum::http::HeaderMap;
use std::time::Duration;

/// A stream that falls silent within a transaction for so long has stalled.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// nginx writes the headers that it sets before the body's, where Caddy and HAProxy write them after.
pub(super) fn is_nginx(headers: &HeaderMap) -> bool {
    let is_telling =
        |name: &&str| ["x-forwarded-for", "transfer-encoding", "content-length", "content-type"].contains(name);
    headers.keys().map(|name| name.as_str()).find(is_telling) == Some("x-forwarded-for")
}
