//! Who may change a node. The API's token is not enough, since every wallet has that.

use axum::extract::FromRequestParts;
use axum::http::{StatusCode, header, request::Parts};
use std::net::SocketAddr;
use std::sync::Arc;

use super::answer::{Code, Problem};
use super::{Api, ApiToken, token};

/// Proof that a request shows the admin token, or if there is none, comes straight from this machine.
pub(super) struct Operator;

impl FromRequestParts<Arc<Api>> for Operator {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        recognise(request, api.tokens.get().admin)
            .map_err(|why| Problem::new(Code::Forbidden, StatusCode::FORBIDDEN, why))
    }
}

fn recognise(request: &Parts, admin_token: Option<ApiToken>) -> Result<Operator, &'static str> {
    let is_local = request.extensions.get().is_some_and(|from: &SocketAddr| from.ip().to_canonical().is_loopback());
    let is_proxied = ["forwarded", "x-forwarded-for", "via"].iter().any(|&name| request.headers.contains_key(name));
    match admin_token {
        _ if request.headers.contains_key(header::ORIGIN) => Err("no web page may change a node, whatever its origin"),
        Some(admin_token) if token::bearer(&request.headers) == Some(Ok(admin_token)) => Ok(Operator),
        Some(_) => Err("this takes the token in the node's `admin-token-file`"),
        None if is_local && !is_proxied => Ok(Operator),
        None => {
            Err("a node with no `admin-token-file` can be changed only from its own machine, and not through a proxy")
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
            assert_eq!(recognise(&request, None).is_ok(), is_local, "{from}");
            assert!(recognise(&request, token.parse().ok()).is_ok(), "{from}");
        }
    }
}
