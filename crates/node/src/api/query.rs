//! Query strings. A parameter that is ignored gives a wrong answer, so one that is not known is refused.

use axum::extract::{FromRequestParts, MatchedPath, Request, State};
use axum::http::{Method, request::Parts};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::collections::HashMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use super::answer::Problem;
use crate::parse_duration;

/// Longer than most proxies let a request be silent.
const WAIT_MAX: Duration = Duration::from_mins(5);

/// A query string. One that does not parse gets a problem document.
pub(super) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query = axum::extract::Query::try_from_uri(&request.uri);
        // The cause names the parameter, and the rest is about the library.
        query.map(|query| Self(query.0)).map_err(|error| Problem::invalid(error.source().unwrap_or(&error)))
    }
}

/// How long a client will wait, written like `10s`.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Wait(Duration);

impl Wait {
    /// `None` if it will not wait at all.
    pub fn deadline(wait: Option<Self>) -> Option<Instant> {
        wait.filter(|wait| !wait.0.is_zero()).map(|wait| Instant::now() + wait.0)
    }
}

impl TryFrom<String> for Wait {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let time = parse_duration(&text).ok().filter(|time| *time <= WAIT_MAX);
        time.map(Self).ok_or("it must be a time like 500ms or 10s, and at most 5m")
    }
}

/// The names that each operation takes, as the API's description gives them.
pub(super) struct Parameters(HashMap<(Method, String), Vec<String>>);

impl Parameters {
    pub fn of(document: &OpenApi) -> Arc<Self> {
        // The description does not list itself.
        let mut names = HashMap::from([Method::GET, Method::HEAD].map(|it| ((it, "/openapi.json".into()), Vec::new())));
        for (path, item) in &document.paths.paths {
            let operations = [
                (Method::GET, &item.get),
                (Method::HEAD, &item.get),
                (Method::POST, &item.post),
                (Method::PUT, &item.put),
                (Method::DELETE, &item.delete),
            ];
            for (method, operation) in operations {
                let Some(operation) = operation else { continue };
                let in_query = operation.parameters.iter().flatten().filter_map(|parameter| match parameter {
                    RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(parameter.name.clone()),
                    _ => None,
                });
                names.insert((method, path.clone()), in_query.collect());
            }
        }
        Arc::new(Self(names))
    }

    fn check(&self, request: &Request) -> Result<(), Problem> {
        let (Some(query), Some(path)) = (request.uri().query(), request.extensions().get::<MatchedPath>()) else {
            return Ok(());
        };
        let Some(known) = self.0.get(&(request.method().clone(), path.as_str().to_owned())) else { return Ok(()) };
        let mut names = form_urlencoded::parse(query.as_bytes()).map(|(name, _)| name);
        let Some(unknown) = names.find(|name| known.iter().all(|known| known != name)) else { return Ok(()) };
        let known = if known.is_empty() { "none".into() } else { known.join(", ") };
        Err(Problem::invalid(format_args!("there is no parameter `{unknown:.100}`; this request takes {known}")))
    }
}

pub(super) async fn refuse_unknown(State(known): State<Arc<Parameters>>, request: Request, next: Next) -> Response {
    match known.check(&request) {
        Ok(()) => next.run(request).await,
        Err(problem) => problem.into_response(),
    }
}
