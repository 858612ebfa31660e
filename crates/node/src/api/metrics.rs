//! `GET /metrics`. The protocol and the store count in plain integers, which become metrics only when someone asks.

use axum::extract::State;
use axum::response::Response;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use std::sync::atomic::Ordering::Relaxed;
use tidewire_protocol::{Counters, Event, Traffic};
use tidewire_store::Stats;

use super::answer::{Code, Problem, respond};
use super::health::{PeerCounts, why_not_ready};
use super::{Api, Shared};
use crate::driver::{Request, Snapshot};

type Label = [(&'static str, &'static str); 1];

/// How many submissions got each answer.
#[derive(Default)]
pub(crate) struct Submissions([Counter; Code::OF_SUBMISSIONS.len()]);

impl Submissions {
    pub(super) fn count(&self, code: Code) {
        if let Some(at) = Code::OF_SUBMISSIONS.iter().position(|&each| each == code) {
            self.0[at].inc();
        }
    }
}

/// Metrics for Prometheus
#[utoipa::path(get, path = "/metrics", operation_id = "metrics", tag = "Watching", responses(
    (status = 200, description = "Each has its help text", body = String, content_type = "application/openmetrics-text"),
    (status = 503, description = "`busy`: the node is stopping"),
))]
pub(super) async fn scrape(State(api): Shared) -> Result<Response, Problem> {
    let snapshot = api.ask(Request::Inspect).await?;
    let mut metrics = Metrics(Registry::with_prefix("tidewire"));
    metrics.add_traffic(&api, &snapshot.counters);
    metrics.add_relay(&api, &snapshot);
    metrics.add_pool(api.pool.stats());
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &metrics.0).expect("strings grow");
    Ok(respond("application/openmetrics-text; version=1.0.0; charset=utf-8", text))
}

struct Metrics(Registry);

impl Metrics {
    fn add_traffic(&mut self, api: &Api, counters: &Counters) {
        let received = Traffic::ALL.map(|traffic| (traffic.name(), counters.received(traffic)));
        let received = received.into_iter().chain([("transport", api.meter.transport_received.load(Relaxed))]);
        self.counters("peer_received_bytes", "Bytes from peers. All but transactions is overhead", "kind", received);
        self.counter("peer_sent_bytes", "Bytes to peers, as TCP got them", api.meter.sent.load(Relaxed));
        let answers = Code::OF_SUBMISSIONS.iter().zip(&api.submissions.0).map(|(&code, n)| (code.into(), n.get()));
        self.counters("submissions", "Answers to submissions. A batch refused whole counts once", "code", answers);
    }

    fn add_relay(&mut self, api: &Api, snapshot: &Snapshot) {
        for event in Event::ALL {
            let (name, help) = event.describe();
            self.counter(name, help, snapshot.counters.events(event));
        }
        let (status, links) = (&snapshot.status, Family::<Label, Gauge>::default());
        let peers = PeerCounts::of(status);
        links.get_or_create(&[("direction", "outbound")]).set(peers.outbound as i64);
        links.get_or_create(&[("direction", "inbound")]).set(peers.inbound as i64);
        self.0.register("peers", "Links whose greetings are done", links);
        self.gauge("feeds", "Peers that announce everything to this node", peers.feeds as u64);
        self.gauge("subscribers", "Peers that this node announces everything to", peers.subscribers as u64);
        self.gauge("ready", "Whether /readyz answers 200", why_not_ready(api, snapshot).is_none().into());
        self.gauge("backlog_transactions", "About how many settled ones the node lacks", status.backlog.unwrap_or(0));
        self.gauge("downloads", "Transactions requested that have not come yet", status.downloads as u64);
        self.gauge("parked_bytes", "Bytes of transactions that wait for a parent", status.parked_bytes as u64);
        let delay = ConstGauge::new(status.settling_delay.as_secs_f64());
        self.0.register("settling_delay_seconds", "How long the flood is given before reconciliation", delay);
    }

    fn add_pool(&mut self, pool: Stats) {
        self.gauge("pool_transactions", "Transactions held", pool.transactions);
        self.gauge("pool_body_bytes", "The sum of their lengths", pool.body_bytes);
        self.gauge("pool_disk_bytes", "The size of the pool's files", pool.disk_bytes);
        self.gauge("pool_segments", "The pool's files", pool.segments);
        self.gauge("pool_unwritten_bytes", "Memory taken by transactions that wait for the disk", pool.unwritten_bytes);
        self.counter("pool_syncs", "Syncs of the log", pool.syncs);
        self.counter("pool_damage", "Times that a file of the pool was found damaged", pool.damage_found);
    }

    fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstGauge::new(value as i64));
    }

    fn counter(&mut self, name: &str, help: &str, total: u64) {
        self.0.register(name, help, ConstCounter::new(total));
    }

    fn counters(
        &mut self,
        name: &str,
        help: &str,
        by: &'static str,
        totals: impl Iterator<Item = (&'static str, u64)>,
    ) {
        let family = Family::<Label, Counter>::default();
        for (label, total) in totals {
            family.get_or_create(&[(by, label)]).inc_by(total);
        }
        self.0.register(name, help, family);
    }
}
