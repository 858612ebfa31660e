//! `GET /`: a page for people, which draws `/v1/status` once a second. Its parts are in this crate's `page/`.
//!
//! It is the same for every node and holds no secret, so it needs no token, and asks for one if the status does. Its
//! policy lets the browser run its own script and style and talk to this node, and nothing else.

use axum::http::{HeaderValue, header};
use axum::response::{Html, IntoResponse};
use data_encoding::BASE64;
use sha2::{Digest, Sha256};
use std::sync::LazyLock;

const STYLE: &str = concat!(include_str!("../../page/base.css"), include_str!("../../page/node.css"));
const SCRIPT: &str = concat!(include_str!("../../page/dom.js"), include_str!("../../page/node.js"));

static PAGE: LazyLock<String> =
    LazyLock::new(|| include_str!("../../page/index.html").replace("{style}", STYLE).replace("{script}", SCRIPT));

static POLICY: LazyLock<HeaderValue> = LazyLock::new(|| {
    let [style, script] = [STYLE, SCRIPT].map(|text| BASE64.encode(&Sha256::digest(text)));
    let policy = format!(
        "default-src 'none'; style-src 'sha256-{style}'; script-src 'sha256-{script}'; connect-src 'self'; img-src data:; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    );
    policy.try_into().expect("it is ASCII")
});

/// A live page for people
#[utoipa::path(get, path = "/", operation_id = "page", tag = "Watching", responses(
    (status = 200, description = "It fetches nothing but `/v1/status`", body = String, content_type = "text/html"),
))]
pub(super) async fn show() -> impl IntoResponse {
    ([(header::CONTENT_SECURITY_POLICY, POLICY.clone())], Html(PAGE.as_str()))
}
