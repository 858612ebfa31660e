//! The playground's page, and the few requests that it makes.

use anyhow::Result;
use axum::extract::{Path, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Serialize;
use serde_json::json;
use std::collections::HashMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::net::TcpListener;

use super::Playground;
use super::payments::Payment;

const PAGE: &str = include_str!("../../page/index.html");
const STYLE: &str = concat!(include_str!("../../../../crates/node/page/base.css"), include_str!("../../page/play.css"));
const SCRIPT: &str = concat!(include_str!("../../../../crates/node/page/dom.js"), include_str!("../../page/play.js"));

type Shared = State<Arc<Playground>>;

/// All that the page shows.
#[derive(Serialize)]
struct View {
    is_cut: bool,
    rate: f64,
    nodes: Vec<NodeView>,
    payments: Vec<Payment>,
}

#[derive(Serialize)]
struct NodeView {
    api: SocketAddr,
    region: &'static str,
    is_east: bool,
    listens: bool,
    is_running: bool,
    /// Null while it does not answer.
    transactions: Option<u64>,
    not_ready: Option<String>,
    /// The nodes that it has dialled, and those among them that it has subscribed to.
    dialled: Vec<usize>,
    upstream: Vec<usize>,
}

pub(super) async fn serve(playground: Arc<Playground>, listener: TcpListener) -> Result<()> {
    let routes = Router::new()
        .route("/", get(async || Html(PAGE.replace("{style}", STYLE).replace("{script}", SCRIPT))))
        .route("/state", get(async |State(playground): Shared| Json(playground.view())))
        .route("/cut", post(async |State(playground): Shared| playground.set_cut(true)))
        .route("/heal", post(async |State(playground): Shared| playground.set_cut(false)))
        .route("/nodes/{node}/{action}", post(act))
        .fallback(async || problem(StatusCode::NOT_FOUND, "there is nothing here"))
        .layer(from_fn(refuse_other_pages));
    Ok(axum::serve(listener, routes.with_state(playground)).await?)
}

async fn act(State(playground): Shared, Path((node, action)): Path<(String, String)>) -> Response {
    let node = node.parse().ok().and_then(|index: usize| playground.nodes.get(index));
    let outcome = match (node, &*action) {
        (Some(node), "pay") => playground.payments.send(node).await,
        (Some(node), "kill") => playground.set_running(node, false).await,
        (Some(node), "start") => playground.set_running(node, true).await,
        _ => return problem(StatusCode::NOT_FOUND, "name a node by its number, and then pay, kill or start"),
    };
    outcome.map_err(|error| problem(StatusCode::CONFLICT, format_args!("{error:#}"))).into_response()
}

/// Any page that the browser has open can post to loopback, or point its own name there.
async fn refuse_other_pages(headers: HeaderMap, request: Request, next: Next) -> Response {
    let text = |name| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
    let host = text(header::HOST).unwrap_or_default();
    let is_loopback = matches!(host.split(':').next(), Some("127.0.0.1" | "localhost"));
    match is_loopback && text(header::ORIGIN).is_none_or(|origin| origin == format!("http://{host}")) {
        true => next.run(request).await,
        false => problem(StatusCode::FORBIDDEN, "only the playground's own page may use it, at 127.0.0.1 or localhost"),
    }
}

fn problem(status: StatusCode, detail: impl Display) -> Response {
    let document = json!({"status": status.as_u16(), "title": status.canonical_reason(), "detail": detail.to_string()});
    (status, [(header::CONTENT_TYPE, "application/problem+json")], Json(document)).into_response()
}

impl Playground {
    fn view(&self) -> View {
        let reports: Vec<_> = self.reports.iter().map(|report| report.lock()).collect();
        let by_key: HashMap<_, _> = (0..).zip(&reports).filter_map(|(at, it)| Some((&it.as_ref()?.key, at))).collect();
        let nodes = self.nodes.iter().zip(&reports).map(|(node, report)| {
            let ((region, is_east), is_running) = (self.region(node.index), node.process_id().is_some());
            let report = report.as_ref().filter(|_| is_running);
            let dialled = || report.iter().flat_map(|it| &it.links).filter(|link| link.dialled.is_some());
            NodeView {
                api: node.api,
                region,
                is_east,
                listens: self.wan.plan.topology.listens(node.index),
                is_running,
                transactions: report.map(|it| it.transactions),
                not_ready: report.and_then(|it| it.not_ready.clone()),
                dialled: dialled().filter_map(|link| by_key.get(&link.key).copied()).collect(),
                upstream: dialled().filter(|it| it.upstream).filter_map(|it| by_key.get(&it.key).copied()).collect(),
            }
        });
        let rate = self.wan.plan.scenario.load.rate;
        View { is_cut: self.is_cut.load(Relaxed), rate, nodes: nodes.collect(), payments: self.payments.latest() }
    }
}
