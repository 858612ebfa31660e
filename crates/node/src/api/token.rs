//! The bearer tokens that an operator may ask for: one of clients, and one of whoever would change the node.

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use sha2::{Digest, Sha256};
use std::fmt;
use std::str::FromStr;
use tokio::sync::watch;

use super::answer::{Code, Problem};
use crate::Config;

const REPLACED: &str = "the token has been replaced";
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

/// The tokens that a node asks for.
#[derive(Clone, Copy)]
pub(crate) struct Tokens {
    /// Without one, the API serves everybody.
    pub api: Option<ApiToken>,
    /// It changes the node, and is also good wherever the other is.
    pub admin: Option<ApiToken>,
}

impl Tokens {
    fn include(self, shown: ApiToken) -> bool {
        [self.api, self.admin].contains(&Some(shown))
    }

    /// Whether anyone could have sent this, even to a node that asks for a token.
    pub(super) fn is_stranger<B>(self, request: &Request<B>) -> bool {
        match self.api {
            Some(_) => !matches!(bearer(request.headers()), Some(Ok(shown)) if self.include(shown)),
            None => is_open(request.uri().path()),
        }
    }
}

impl From<&Config> for Tokens {
    fn from(config: &Config) -> Self {
        Self { api: config.api_token, admin: config.admin_token }
    }
}

/// Those in force, which a reload may replace.
#[derive(Clone)]
pub(crate) struct SharedTokens(watch::Sender<Tokens>);

impl SharedTokens {
    pub fn new(tokens: Tokens) -> Self {
        Self(watch::Sender::new(tokens))
    }

    pub fn replace(&self, tokens: Tokens) {
        self.0.send_replace(tokens);
    }

    pub fn get(&self) -> Tokens {
        *self.0.borrow()
    }

    /// Waits until this one is in force no longer, and gives the answer for those who showed it.
    pub(super) async fn revocation(&self, shown: ApiToken) -> Response {
        let _ = self.0.subscribe().wait_for(|tokens| !tokens.include(shown)).await;
        refuse(REPLACED)
    }

    /// Checks again a request that was let in, since its body may have been long in coming.
    pub(super) fn confirm(&self, headers: &HeaderMap) -> Result<(), Problem> {
        let tokens = self.get();
        let is_good = tokens.api.is_none() || matches!(bearer(headers), Some(Ok(shown)) if tokens.include(shown));
        is_good.then_some(()).ok_or_else(|| unauthorized(REPLACED))
    }
}

/// Load balancers' probes cannot always send a token, and neither the empty page nor the API's description is a secret.
pub(super) fn is_open(path: &str) -> bool {
    matches!(path, "/" | "/healthz" | "/readyz" | "/openapi.json")
}

/// Turns a stranger away before any of the body is read.
pub(super) async fn require(State(tokens): State<SharedTokens>, request: Request, next: Next) -> Response {
    let detail = match bearer(request.headers()) {
        _ if is_open(request.uri().path()) => return next.run(request).await,
        Some(Ok(shown)) if tokens.get().include(shown) => return next.run(request).await,
        Some(_) => "the token is wrong",
        None => "this node needs a token, sent as `Authorization: Bearer TOKEN`",
    };
    refuse(detail)
}

fn refuse(detail: &str) -> Response {
    ([(header::CONNECTION, "close")], unauthorized(detail)).into_response()
}

fn unauthorized(detail: &str) -> Problem {
    Problem::new(Code::Unauthorized, StatusCode::UNAUTHORIZED, detail)
}

/// What a request shows as its token, if anything.
pub(super) fn bearer(headers: &HeaderMap) -> Option<Result<ApiToken, WeakToken>> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim().parse())
}
