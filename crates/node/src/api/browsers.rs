//! Keeps web pages away from an API that has no token, unless the operator [allows them](super::origins).
//!
//! Loopback keeps strangers out, but not the pages that a browser on the same machine has open. A page has two ways in:
//!
//! - It can post to any address without asking first. The browser then sends `Origin`. The node's own page only
//!   reads, which takes none, so every request with that header is a stranger's.
//! - Its owner can point its name at 127.0.0.1 (DNS rebinding). To the browser the node is then of the page's own origin,
//!   so the page may read the answers, and its reads carry no `Origin`. But `Host` still has the page's name.

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use std::net::{IpAddr, Ipv4Addr};

use super::Origins;
use super::answer::{Code, Problem};

/// Refuses what may come from a page. An API that is not on loopback is meant to be reached by name, so any will do there.
pub(super) async fn refuse(
    State((bound_to, allowed)): State<(IpAddr, Origins)>,
    request: Request,
    next: Next,
) -> Response {
    let headers = request.headers();
    let detail = if headers.get(header::ORIGIN).is_some_and(|origin| !allowed.allow(origin, request.uri())) {
        "a web page may use only what a wallet needs, and only if `api-allow-origin` names its origin"
    } else if bound_to.is_loopback() && headers.get(header::HOST).is_some_and(is_public_name) {
        "a node without a token must be addressed as `localhost` or by its IP address, so have a proxy set `Host` to that"
    } else {
        return next.run(request).await;
    };
    ([(header::CONNECTION, "close")], Problem::new(Code::Forbidden, StatusCode::FORBIDDEN, detail)).into_response()
}

/// Whether a stranger could own this host's name. Nobody can register an IP address, one label, or part of `localhost`.
pub(super) fn is_public_name(host: impl AsRef<[u8]>) -> bool {
    let host = String::from_utf8_lossy(host.as_ref());
    // Of an IPv6 address this leaves the bracket and the first group, which have no dot.
    let name = host.split_once(':').map_or(&*host, |(name, _port)| name);
    name.contains('.') && !name.ends_with(".localhost") && name.parse::<Ipv4Addr>().is_err()
}
