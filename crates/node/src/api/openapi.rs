//! `GET /openapi.json`: the API described by the code that serves it.
//!
//! A handler is routed by its own description, so no path can go unlisted, and each schema is derived from the type that
//! is serialised. The doc comments of those handlers and types are therefore read by clients' authors.

use axum::Router;
use axum::middleware::from_fn_with_state;
use axum::routing::get;
use bytes::Bytes;
use std::sync::Arc;
use utoipa::openapi::path::Operation;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Header, Ref, RefOr, Response};
use utoipa::{OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{JSON, PROBLEM_JSON, Problem, respond, to_json};
use super::lines::Heartbeat;
use super::query::{Parameters, refuse_unknown};
use super::{
    Api, Scope, admin, admissions, forget, health, import, lookups, metrics, page, read, stream, submit, token, trace,
};

const TOKEN_SCHEME: &str = "token";

#[derive(OpenApi)]
#[openapi(
    info(title = "Tidewire", description = "Submit Kestrel Pay's transactions to a relay node, and follow them."),
    components(schemas(Problem, Heartbeat))
)]
struct Document;

/// Every route, and one more for the document that describes them.
pub(super) fn routes() -> Router<Arc<Api>> {
    let (routes, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(submit::one))
        .routes(routes!(submit::batch))
        .routes(routes!(stream::open))
        .routes(routes!(import::batch))
        .routes(routes!(import::lacking))
        .routes(routes!(read::transaction))
        .routes(routes!(lookups::look_up))
        .routes(routes!(read::digest))
        .routes(routes!(admissions::stream, admissions::stream_of_keys))
        .routes(routes!(admissions::events))
        .routes(routes!(admissions::page, admissions::page_of_keys))
        .routes(routes!(health::status))
        .routes(routes!(health::alive))
        .routes(routes!(health::ready))
        .routes(routes!(metrics::scrape))
        .routes(routes!(page::show))
        .routes(routes!(admin::pin, admin::unpin))
        .routes(routes!(trace::show))
        .routes(routes!(admin::drop_link))
        .routes(routes!(admin::bans, admin::ban, admin::unban))
        .routes(routes!(forget::gaps))
        .routes(routes!(forget::missing))
        .split_for_parts();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme(TOKEN_SCHEME, token);
    for (path, item) in &mut document.paths.paths {
        for operation in [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten() {
            if !token::is_open(path) {
                describe_token(operation, token::scope_of(path));
            }
            let refusal = Response::new(match token::is_for_operators(path) {
                true => "`forbidden`: it lacks the admin token, or it is a web page's",
                false => "`forbidden`: the token lacks the scope, or there is none and the request may be a web page's",
            });
            operation.responses.responses.insert("403".into(), refusal.into());
            let unknown = || Response::new("`invalid`: there is no such parameter").into();
            operation.responses.responses.entry("400".into()).or_insert_with(unknown);
            describe_problems(operation);
        }
    }
    let (parameters, document) = (Parameters::of(&document), Bytes::from(to_json(&document)));
    routes
        .route("/openapi.json", get(async || respond(JSON, document)))
        .route_layer(from_fn_with_state(parameters, refuse_unknown))
}

/// Whether a token is needed is up to the node's operator, which the empty requirement says.
fn describe_token(operation: &mut Operation, scope: Option<Scope>) {
    if matches!(scope, Some(Scope::Submit | Scope::Read)) {
        let refusal = Response::new("`busy`: the token's customer has reached the `limit`, and nothing is done");
        operation.responses.responses.insert("429".into(), refusal.into());
    }
    operation.security =
        Some(vec![SecurityRequirement::default(), SecurityRequirement::new(TOKEN_SCHEME, scope.map(Scope::name))]);
    let refusal = Response::new("`unauthorized`: this node needs a token, and it is missing or wrong");
    operation.responses.responses.insert("401".into(), refusal.into());
}

/// Every failure has the same form, so a handler says only when each one happens.
fn describe_problems(operation: &mut Operation) {
    for (status, response) in operation.responses.responses.range_mut("400".to_owned()..) {
        let RefOr::T(response) = response else { continue };
        let problem = Content::new(Some(Ref::from_schema_name(Problem::name())));
        response.content.insert(PROBLEM_JSON.into(), problem.into());
        if status == "429" || status == "503" {
            let mut header = Header::default();
            header.description = Some("The seconds to wait before asking this node again".into());
            response.headers.insert("Retry-After".into(), header.into());
        }
    }
}
