//! The web pages that an operator lets use the API (CORS).
//!
//! They get what a wallet needs and no more. In particular they cannot change the node, though their requests may come
//! from its own machine.

use axum::http::{HeaderName, HeaderValue, Method, Uri, header};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use tower_http::cors::{AllowOrigin, CorsLayer};

/// How long a browser may remember that it has asked. It is the most that Chromium does.
const PREFLIGHT_LIFE: Duration = Duration::from_hours(2);
const WALLET_PATHS: [&str; 6] =
    ["/v1/transactions", "/v1/batches", "/v1/lookups", "/v1/admissions", "/v1/digest", "/v1/status"];

/// Where a web page comes from, as its browser says it: `https://wallet.example`. Or `*`, for anywhere.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Origin(String);

/// Text that no browser would send as an origin.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("an origin is like https://wallet.example or http://localhost:8000, with no path or wildcard; or it is *")]
pub struct MalformedOrigin;

impl FromStr for Origin {
    type Err = MalformedOrigin;

    fn from_str(text: &str) -> Result<Self, MalformedOrigin> {
        if text == "*" {
            return Ok(Self(text.into()));
        }
        let uri: Uri = text.to_ascii_lowercase().parse().or(Err(MalformedOrigin))?;
        let (scheme, host) = uri.scheme_str().zip(uri.host()).ok_or(MalformedOrigin)?;
        if uri.path_and_query().is_some_and(|rest| rest != "/") || text.contains(['*', '@']) {
            return Err(MalformedOrigin);
        }
        Ok(Self(match (scheme, uri.port_u16()) {
            (_, None) | ("http", Some(80)) | ("https", Some(443)) => format!("{scheme}://{host}"),
            (_, Some(port)) => format!("{scheme}://{host}:{port}"),
        }))
    }
}

/// All that are allowed.
#[derive(Clone)]
pub(crate) struct Origins(pub Arc<[Origin]>);

impl Origins {
    pub(super) fn allow(&self, origin: &HeaderValue, uri: &Uri) -> bool {
        self.0.iter().any(|allowed| allowed.0 == "*" || allowed.0 == *origin)
            && WALLET_PATHS.iter().any(|path| uri.path().starts_with(path))
    }

    /// Tells browsers so, unless there are none. It must come before the token, since a browser asks without one.
    pub(super) fn layer(&self) -> Option<CorsLayer> {
        let origins = self.clone();
        let layer = CorsLayer::new()
            .allow_origin(AllowOrigin::predicate(move |origin, request| origins.allow(origin, &request.uri)))
            .allow_methods([Method::GET, Method::POST])
            .allow_headers([header::AUTHORIZATION, header::CONTENT_TYPE, HeaderName::from_static("last-event-id")])
            .expose_headers([header::RETRY_AFTER, super::name::HEADER])
            .allow_private_network(true)
            .max_age(PREFLIGHT_LIFE);
        (!self.0.is_empty()).then_some(layer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_is_kept_as_a_browser_would_send_it() {
        for (given, sent) in
            [("HTTPS://Pay.example:443/", "https://pay.example"), ("http://[::1]:8000", "http://[::1]:8000")]
        {
            assert_eq!(given.parse(), Ok(Origin(sent.into())));
        }
        for wrong in ["", "null", "pay.example", "https://*.example", "https://pay.example/wallet", "https://a@b"] {
            assert_eq!(wrong.parse::<Origin>(), Err(MalformedOrigin), "{wrong}");
        }
    }
}
