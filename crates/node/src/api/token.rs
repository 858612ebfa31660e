//! The bearer token that an operator may ask of clients.

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use sha2::{Digest, Sha256};
use std::fmt;
use std::str::FromStr;
use std::sync::{Arc, Mutex};

use super::answer::{Code, Problem};

/// Nothing slows down a guesser, so the token must be beyond guessing.
const LENGTH_MIN: usize = 16;

/// A secret that clients must show. Only its hash is kept, so how long a comparison takes says nothing about it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ApiToken([u8; 32]);

/// Text that is not fit to be a token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a token is one word of at least {LENGTH_MIN} ASCII characters; `openssl rand -hex 32` makes a good one")]
pub struct WeakToken;

impl FromStr for ApiToken {
    type Err = WeakToken;

    fn from_str(text: &str) -> Result<Self, WeakToken> {
        let is_fit = text.len() >= LENGTH_MIN && text.bytes().all(|byte| byte.is_ascii_graphic());
        is_fit.then(|| Self(Sha256::digest(text).into())).ok_or(WeakToken)
    }
}

impl fmt::Debug for ApiToken {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("ApiToken")
    }
}

/// The token in force, which a reload may replace.
#[derive(Clone)]
pub(crate) struct SharedToken(Arc<Mutex<ApiToken>>);

impl SharedToken {
    pub fn new(token: ApiToken) -> Self {
        Self(Arc::new(Mutex::new(token)))
    }

    pub fn replace(&self, token: ApiToken) {
        *self.0.lock().expect("panics abort") = token;
    }

    fn get(&self) -> ApiToken {
        *self.0.lock().expect("panics abort")
    }
}

/// Load balancers' probes cannot always send a token, and neither the empty page nor the API's description is a secret.
pub(super) fn is_open(path: &str) -> bool {
    matches!(path, "/" | "/healthz" | "/readyz" | "/openapi.json")
}

/// Turns a stranger away before any of the body is read.
pub(super) async fn require(State(token): State<SharedToken>, request: Request, next: Next) -> Response {
    let detail = match request.headers().get(header::AUTHORIZATION).and_then(bearer) {
        _ if is_open(request.uri().path()) => return next.run(request).await,
        Some(shown) if shown.parse() == Ok(token.get()) => return next.run(request).await,
        Some(_) => "the token is wrong",
        None => "this node needs a token, sent as `Authorization: Bearer TOKEN`",
    };
    let headers = [(header::WWW_AUTHENTICATE, "Bearer"), (header::CONNECTION, "close")];
    (headers, Problem::new(Code::Unauthorized, StatusCode::UNAUTHORIZED, detail)).into_response()
}

fn bearer(value: &HeaderValue) -> Option<&str> {
    let (scheme, token) = value.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}
