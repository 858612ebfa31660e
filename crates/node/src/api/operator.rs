//! Who may change a node: whoever shows the admin token.
//!
//! The API's token is not enough, since every wallet has that. Nor is coming from this machine, as a proxy's clients all do.

use axum::extract::FromRequestParts;
use axum::http::{StatusCode, header, request::Parts};
use std::sync::Arc;

use super::answer::{Code, Problem};
use super::token::{self, Tokens};
use super::{Api, ApiToken};

/// Proof that a request's head showed the admin token.
#[derive(Clone, Copy)]
pub(super) struct Operator(ApiToken);

impl FromRequestParts<Arc<Api>> for Operator {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        let why = match token::bearer(&request.headers) {
            _ if request.headers.contains_key(header::ORIGIN) => "no web page may change a node, whatever its origin",
            Some(Ok(shown)) if shown == api.tokens.get().admin => return Ok(Self(shown)),
            _ => {
                "this takes the token in the node's `admin-token-file`, or if it has none, in `admin-token` in its folder"
            }
        };
        Err(Problem::new(Code::Forbidden, StatusCode::FORBIDDEN, why))
    }
}

impl Operator {
    /// Checks again once the body has come, which may have taken a minute.
    pub fn confirm(self, tokens: &Tokens) -> Result<(), Problem> {
        if self.0 == tokens.admin { Ok(()) } else { Err(token::replaced()) }
    }
}
