//! The bearer tokens that an operator may ask for: of customers, of other clients, and of whoever would change the node.

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;
use sha2::{Digest, Sha256};
use std::collections::HashMap;
use std::fmt;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use tokio::sync::watch;

use super::Shared;
use super::answer::{Code, Problem};
use super::customer::{Customer, DEFAULT_CUSTOMER, Scope};
use super::operator::Operator;
use super::own_token::OwnToken;
use crate::Config;

/// Nothing slows down a guesser, so the token must be beyond guessing.
const LENGTH_MIN: usize = 16;

/// A secret that clients must show. Only its hash is kept, so how long a comparison takes says nothing about it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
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

/// The tokens that a node asks for, and whose they are.
pub(crate) struct Tokens {
    /// If not, the API serves everybody.
    pub are_required: bool,
    /// It changes the node, and is also good wherever the API's is.
    pub admin: ApiToken,
    /// That token, if the node was given none.
    own: Option<OwnToken>,
    owners: HashMap<ApiToken, Arc<Customer>>,
    /// The first is `default`.
    pub customers: Vec<Arc<Customer>>,
}

impl Tokens {
    /// Those of the `earlier` customers that are still named keep their counts.
    fn new(config: &Config, own: Option<OwnToken>, earlier: &[Arc<Customer>]) -> Self {
        let admin =
            config.admin_token.or(own.as_ref().map(|own| own.hash)).expect("a node that is given none makes one");
        let by_name: HashMap<_, _> = earlier[1..].iter().map(|customer| (customer.name(), customer)).collect();
        let defaults = config.api_token.into_iter().chain([admin]);
        let mut owners: HashMap<_, _> = defaults.map(|token| (token, earlier[0].clone())).collect();
        let mut customers = vec![earlier[0].clone()];
        for config in config.customers.iter().flatten() {
            let known = by_name.get(config.name.as_str()).map(|&customer| customer.clone());
            let customer = known.unwrap_or_else(|| Arc::new(earlier[0].beside(&config.name)));
            customer.configure(config);
            owners.extend(config.tokens.iter().map(|&token| (token, customer.clone())));
            customers.push(customer);
        }
        Self { are_required: config.asks_for_a_token(), admin, own, owners, customers }
    }

    /// The admin token, if the node has made it. Of one that it is given, it keeps only the hash.
    pub(super) fn own_text(&self) -> Option<String> {
        self.own.as_ref().map(|own| own.text.clone())
    }

    /// Whose request this is, unless it lacks a token that it needs.
    pub(super) fn customer(&self, headers: &HeaderMap) -> Option<&Arc<Customer>> {
        self.owner(|| bearer(headers)?.ok())
    }

    fn owner(&self, token: impl FnOnce() -> Option<ApiToken>) -> Option<&Arc<Customer>> {
        if self.are_required { self.owners.get(&token()?) } else { self.customers.first() }
    }

    /// Whether there is more than one customer.
    pub(super) fn are_shared(&self) -> bool {
        self.customers.len() > 1
    }
}

/// Those in force, which a reload may replace, and the node's folder.
#[derive(Clone)]
pub(crate) struct SharedTokens(watch::Sender<Tokens>, Arc<Path>);

impl SharedTokens {
    pub fn new(config: &Config) -> Self {
        let own = config.admin_token.is_none().then(|| OwnToken::read_or_make(&config.data_dir));
        Self(
            watch::Sender::new(Tokens::new(config, own, &[Arc::new(Customer::first())])),
            config.data_dir.as_path().into(),
        )
    }

    pub fn replace(&self, config: &Config) {
        let kept = self.get().own.clone();
        let own = config.admin_token.is_none().then(|| kept.unwrap_or_else(|| OwnToken::read_or_make(&self.1)));
        self.0.send_modify(|tokens| *tokens = Tokens::new(config, own, &tokens.customers));
    }

    pub fn get(&self) -> watch::Ref<'_, Tokens> {
        self.0.borrow()
    }

    /// Waits until this one, which a read was let in by, is in force no longer or has lost its scope. Gives the answer to that.
    pub(super) async fn revocation(&self, shown: ApiToken, scope: Option<Scope>) -> Response {
        refuse(self.refusal(|tokens| allow(tokens.owners.get(&shown), scope)).await)
    }

    /// Waits until those in force fail a check.
    pub(super) async fn refusal(&self, check: impl Fn(&Tokens) -> Result<(), Problem>) -> Problem {
        let mut refusal = None;
        let fails = |tokens: &Tokens| {
            refusal = check(tokens).err();
            refusal.is_some()
        };
        let _ = self.0.subscribe().wait_for(fails).await;
        refusal.expect("the sender is still there")
    }

    pub fn subscribe(&self) -> watch::Receiver<Tokens> {
        self.0.subscribe()
    }
}

/// What a submission was let in by.
#[derive(Clone, Copy, Default)]
pub(crate) struct Credentials {
    token: Option<ApiToken>,
    /// If it imports.
    operator: Option<Operator>,
}

impl Credentials {
    pub(super) fn shown_in(headers: &HeaderMap) -> Self {
        Self { token: bearer(headers).and_then(Result::ok), operator: None }
    }

    pub(super) fn of_operator(self, operator: Operator) -> Self {
        Self { operator: Some(operator), ..self }
    }

    /// Checks them again, since a body or a parent may be long in coming.
    pub(super) fn confirm(&self, tokens: &Tokens) -> Result<(), Problem> {
        allow(tokens.owner(|| self.token), Some(Scope::Submit))?;
        self.operator.map_or(Ok(()), |operator| operator.confirm(tokens))
    }

    pub fn are_good_under(&self, tokens: &Tokens) -> bool {
        self.confirm(tokens).is_ok()
    }
}

fn allow(customer: Option<&Arc<Customer>>, scope: Option<Scope>) -> Result<(), Problem> {
    let customer = customer.ok_or_else(replaced)?;
    scope.map_or(Ok(()), |scope| customer.require(scope))
}

/// Load balancers' probes cannot always send a token, and neither the empty page nor the API's description is a secret.
pub(super) fn is_open(path: &str) -> bool {
    matches!(path, "/" | "/healthz" | "/readyz" | "/openapi.json")
}

/// Whether it changes the node, or is otherwise none of a customer's business.
pub(super) fn is_for_operators(path: &str) -> bool {
    ["/v1/admin/", "/v1/imports"].iter().any(|start| path.starts_with(start))
}

/// What a customer needs for a path. A wallet takes its stamps from the status, so that needs none.
pub(super) fn scope_of(path: &str) -> Option<Scope> {
    match path {
        "/v1/transactions" | "/v1/batches" | "/v1/submissions" => Some(Scope::Submit),
        "/metrics" => Some(Scope::Metrics),
        _ if path == "/v1/status" || is_open(path) || is_for_operators(path) => None,
        _ => Some(Scope::Read),
    }
}

/// Turns a stranger away before any of the body is read, and a customer who lacks the scope or may read no more.
pub(super) async fn require(
    State(api): Shared,
    customer: Option<Extension<Arc<Customer>>>,
    request: Request,
    next: Next,
) -> Result<Response, Response> {
    let (path, scope) = (request.uri().path(), scope_of(request.uri().path()));
    let customer = match customer {
        _ if is_open(path) => return Ok(next.run(request).await),
        Some(Extension(customer)) => customer,
        None if bearer(request.headers()).is_some() => return Err(refuse(unauthorized("the token is wrong"))),
        None => return Err(refuse(unauthorized("this node needs a token, sent as `Authorization: Bearer TOKEN`"))),
    };
    allow(Some(&customer), scope).map_err(refuse)?;
    if is_for_operators(path) && customer.name() != DEFAULT_CUSTOMER {
        let detail = "this is for the node's operator, and no customer's token will do";
        return Err(refuse(Problem::new(Code::Forbidden, StatusCode::FORBIDDEN, detail)));
    }
    if scope != Some(Scope::Read) {
        return Ok(next.run(request).await);
    }
    let room = api.tokens.get().are_shared().then(|| api.limiter.waiters_max());
    api.turns.abandoned.make_way(&customer, || customer.crowding(room)).await;
    let holding = customer.begin_read(room).map_err(refuse)?;
    let response = next.run(request).await;
    if response.body().size_hint().exact().is_some() {
        return Ok(response);
    }
    // The read is open for as long as its stream is.
    Ok(response.map(|body| Body::new(body.map_frame(move |frame| (frame, &holding).0))))
}

fn refuse(problem: Problem) -> Response {
    ([(header::CONNECTION, "close")], problem).into_response()
}

pub(super) fn replaced() -> Problem {
    unauthorized("the token has been replaced")
}

fn unauthorized(detail: &str) -> Problem {
    Problem::new(Code::Unauthorized, StatusCode::UNAUTHORIZED, detail)
}

/// What a request shows as its token, if anything.
pub(super) fn bearer(headers: &HeaderMap) -> Option<Result<ApiToken, WeakToken>> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim().parse())
}
