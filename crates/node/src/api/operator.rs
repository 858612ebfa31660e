//! Who may change a node. The API's token is not enough, since every wallet has that.

use axum::extract::FromRequestParts;
use axum::http::{StatusCode, header, request::Parts};
use std::net::SocketAddr;
use std::sync::Arc;

use super::answer::{Code, Problem};
use super::token::{self, Tokens};
use super::{Api, ApiToken};

/// What proxies add to a request.
const PROXY_HEADERS: [&str; 6] =
    ["forwarded", "via", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto", "x-real-ip"];

/// Proof that a request's head showed the admin token, or came straight from this machine to a node that has no token at all.
#[derive(Clone, Copy)]
pub(super) struct Operator {
    shown: Option<ApiToken>,
    is_from_a_page: bool,
    /// A proxy on this machine that adds no header looks the same.
    seems_direct: bool,
}

impl FromRequestParts<Arc<Api>> for Operator {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        let (claimed, tokens) = (Self::claimed_by(request), api.tokens.get());
        let verdict = claimed.judge(tokens.admin, tokens.are_required);
        verdict.map(|()| claimed).map_err(|why| Problem::new(Code::Forbidden, StatusCode::FORBIDDEN, why))
    }
}

impl Operator {
    /// Checks again once the body has come, which may have taken a minute.
    pub fn confirm(self, tokens: &Tokens) -> Result<(), Problem> {
        self.judge(tokens.admin, tokens.are_required).map_err(|_| token::replaced())
    }

    fn claimed_by(request: &Parts) -> Self {
        let is_local = request.extensions.get().is_some_and(|from: &SocketAddr| from.ip().to_canonical().is_loopback());
        Self {
            shown: token::bearer(&request.headers).and_then(Result::ok),
            is_from_a_page: request.headers.contains_key(header::ORIGIN),
            seems_direct: is_local && !PROXY_HEADERS.iter().any(|&name| request.headers.contains_key(name)),
        }
    }

    fn judge(self, admin_token: Option<ApiToken>, has_other_tokens: bool) -> Result<(), &'static str> {
        match admin_token {
            _ if self.is_from_a_page => Err("no web page may change a node, whatever its origin"),
            Some(_) if self.shown == admin_token => Ok(()),
            Some(_) => Err("this takes the token in the node's `admin-token-file`"),
            None if has_other_tokens => Err("this takes an admin token: give the node an `admin-token-file`"),
            None if self.seems_direct => Ok(()),
            None => Err(
                "a node with no `admin-token-file` can be changed only from its own machine, and not through a proxy",
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::http::Request;

    #[test]
    fn another_machine_needs_the_admin_token() {
        let token = "correct-horse-battery-staple";
        for (from, is_local) in [
            ("127.0.0.2:1", true),
            ("[::1]:1", true),
            ("[::ffff:127.0.0.1]:1", true),
            ("192.0.2.1:1", false),
            ("10.0.0.1:1", false),
            ("[2001:db8::1]:1", false),
        ] {
            let request = Request::builder().extension(from.parse::<SocketAddr>().unwrap());
            let (request, ()) =
                request.header("authorization", format!("Bearer {token}")).body(()).unwrap().into_parts();
            let claimed = Operator::claimed_by(&request);
            assert_eq!(claimed.judge(None, false).is_ok(), is_local, "{from}");
            assert!(claimed.judge(token.parse().ok(), false).is_ok(), "{from}");
        }
    }
}
