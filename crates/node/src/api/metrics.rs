//! `GET /metrics`. The protocol and the store count in plain integers, which become metrics only when someone asks.

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tidewire_protocol::Event;
use tidewire_store::Stats;

use super::answer::{Code, Problem, respond};
use super::customer::Customer;
use super::exposition::{CONTENT_TYPE, Histogram, Metrics};
use super::{Api, Shared};
use crate::ages;
use crate::driver::{Request, Snapshot};
use crate::limiter::{Client, Purpose};
use crate::state::hull;
use crate::status::{Gap, PeerCounts, Pin};

/// Most gaps end sooner, and each that is listed adds series to the monitoring. So does each peer, of which the oldest are listed.
const GAP_AGE_MIN: Duration = Duration::from_secs(30);
const GAP_SERIES_MAX: usize = 16;

/// How many submissions got each answer, and how soon.
#[derive(Default)]
pub(crate) struct Submissions {
    answers: [AtomicU64; Code::OF_SUBMISSIONS.len()],
    durations: Histogram,
}

/// Records its own lifetime, so that a client who gives up waiting is counted too.
pub(super) struct Timer<'a>(&'a Histogram, Instant);

impl Submissions {
    pub(super) fn count(&self, customer: &Customer, codes: impl Iterator<Item = Code> + Clone) {
        for (at, code) in Code::OF_SUBMISSIONS.into_iter().enumerate() {
            if let count @ 1.. = codes.clone().filter(|&it| it == code).count() as u64 {
                [&self.answers, &customer.answers].iter().for_each(|answers| _ = answers[at].fetch_add(count, Relaxed));
            }
        }
    }

    pub(super) fn time(&self) -> Timer<'_> {
        Timer(&self.durations, Instant::now())
    }
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        self.0.observe(self.1.elapsed());
    }
}

/// Metrics for Prometheus
#[utoipa::path(get, path = "/metrics", operation_id = "metrics", tag = "Watching", responses(
    (status = 200, description = "Each has its help text", body = String),
    (status = 503, description = "`busy`: the node is stopping, or is held up"),
))]
pub(super) async fn scrape(State(api): Shared, Extension(client): Extension<Client>) -> Result<Response, Problem> {
    Ok(respond(CONTENT_TYPE, client.answer_within_budget(Purpose::Watching, || write(&api)).await?))
}

async fn write(api: &Api) -> Result<Vec<u8>, Problem> {
    let snapshot = api.ask(Request::Inspect).await?;
    let mut metrics = Metrics { text: String::new(), prefix: "tidewire" };
    metrics.add_health(&snapshot);
    metrics.add_traffic(api, &snapshot);
    metrics.add_relay(api, &snapshot);
    metrics.add_peering(api, &snapshot);
    metrics.add_gaps(api, &snapshot);
    metrics.add_validator(api);
    metrics.add_grants(api, &snapshot.budgets);
    Some(api.tokens.get()).filter(|tokens| tokens.are_shared()).inspect(|it| metrics.add_customers(&it.customers));
    metrics.add_pool(api, api.pool.stats());
    metrics.prefix = "process";
    metrics.add_process();
    Ok(metrics.text.into_bytes())
}

impl Metrics {
    fn add_health(&mut self, snapshot: &Snapshot) {
        self.gauges("build_info", "Always 1, to name the release", "version", [(env!("CARGO_PKG_VERSION"), 1)]);
        self.gauge("uptime_seconds", "How long the node has been running", snapshot.uptime.as_secs());
        self.gauge("ready", "Whether /readyz answers 200", u8::from(snapshot.not_ready.is_none()));
        self.gauge("busy", "Whether a submission would be answered busy", u8::from(snapshot.busy.is_some()));
        if let Some(ahead_ms) = snapshot.status.clock_ahead_ms {
            self.gauge("clock_ahead_seconds", "The clock, less most outbound peers'", ahead_ms as f64 / 1000.0);
        }
    }

    fn add_traffic(&mut self, api: &Api, snapshot: &Snapshot) {
        let received = snapshot.totals.received_by_kind();
        self.counters("peer_received_bytes", "Bytes from peers. All but transactions is overhead", "kind", received);
        self.counter("peer_sent_bytes", "Bytes to peers, as TCP got them", api.meter.sent.load(Relaxed));
        self.gauge(
            "extra_connections",
            "TCP connections that links have beyond their first",
            api.meter.further_lanes.load(Relaxed),
        );
        let Submissions { answers, durations } = &api.submissions;
        let answers = Code::OF_SUBMISSIONS.iter().zip(answers).map(|(&code, n)| (code.into(), n.load(Relaxed)));
        self.counters("submissions", "Answers to submissions. A batch refused whole counts once", "code", answers);
        self.histogram("submission_duration_seconds", "How long a submission or a batch took to answer", durations);
        self.gauge(
            "api_waiters",
            "Clients that wait for a transaction, or for a peer's receipt",
            api.limiter.waiters() as u64,
        );
        self.gauge("api_helper_threads", "Further threads that serve submitters now", api.threads.helpers_in_use());
        self.counter("admitted_transactions", "Transactions admitted, from anyone", snapshot.totals.admitted);
        let (ages, bounds) = (&snapshot.totals.ages, ages::BOUNDS_MS.map(|bound| bound as f64 / 1000.0));
        self.buckets(
            "arrival_age_seconds",
            "From a transaction's stamp to its admission",
            &bounds,
            &ages.counts,
            ages.sum(),
        );
        let (times, help) = (&snapshot.deliveries, "How long transactions took to come, with wrong stamps corrected");
        self.buckets("delivery_seconds", help, &bounds, &times.counts, times.sum());
        self.counter(
            "misdated_transactions",
            "Flooded with a far older stamp than those around them",
            snapshot.misdated,
        );
    }

    fn add_relay(&mut self, api: &Api, snapshot: &Snapshot) {
        for event in Event::ALL {
            let (name, help) = event.describe();
            self.counter(name, help, snapshot.counters.events(event));
        }
        let (status, peers) = (&snapshot.status, PeerCounts::of(&snapshot.status, &api.relay));
        let both = |outbound, inbound| [("outbound", outbound as u64), ("inbound", inbound as u64)];
        self.gauges("peers", "Links whose greetings are done", "direction", both(peers.outbound, peers.inbound));
        let limits = both(peers.outbound_wanted, peers.inbound_max);
        self.gauges("max_peers", "The links that the node dials, or accepts at most", "direction", limits);
        self.gauge("known_addresses", "Listeners in the address book", status.known_addresses as u64);
        self.gauge("upstream_peers", "Peers that this node has subscribed to", peers.upstream as u64);
        self.gauge("downstream_peers", "Peers that have subscribed to this node", peers.downstream as u64);
        self.gauge("backlog_transactions", "About how many the node lacks", status.backlog.unwrap_or(0));
        self.gauge("downloads", "Transactions requested that have not come yet", status.downloads as u64);
        self.gauge("unbroadcast_transactions", "Submissions that no peer is known to hold", status.unbroadcast as u64);
        self.gauge("dead_letters", "Submissions that expired with no sign that a peer has them", snapshot.dead_letters);
        self.counter("dead_letters_dropped", "Dead letters whose bytes are not kept", snapshot.dead_letters_dropped);
        self.gauge("orphan_bytes", "Bytes of transactions that wait for a parent", status.orphan_bytes as u64);
    }

    /// A range is a value and no label, since expiry moves its start.
    fn add_gaps(&mut self, api: &Api, snapshot: &Snapshot) {
        let help = "Whether it may lack something, and so refuses a digest of the whole pool";
        self.gauge("partial", help, u8::from(!api.may_lack(snapshot).is_empty()));
        let gaps = &snapshot.status.gaps;
        self.gauge("gaps", "Ranges of stamps in which a peer that has left may have held more", gaps.len());
        let mut lasting = BTreeMap::<String, (Duration, Range<u64>)>::new();
        for gap in gaps.iter().filter(|it| it.age >= GAP_AGE_MIN) {
            let Gap { peer, address, cause, .. } = gap.into();
            let (peer, address) = (peer.unwrap_or_default(), address.unwrap_or_default());
            let labels = format!("{{peer={peer:?},address={address:?},cause={cause:?}}}");
            if lasting.len() < GAP_SERIES_MAX || lasting.contains_key(&labels) {
                let (age, stamps) = lasting.entry(labels).or_default();
                (*age, *stamps) = (gap.age.max(*age), hull(stamps.clone(), gap.created_ms.clone()));
            }
        }
        let each =
            |value: fn(&(Duration, Range<u64>)) -> u64| lasting.iter().map(move |(it, gap)| (it.clone(), value(gap)));
        self.family(
            "gauge",
            "gap_age_seconds",
            "How long ago the peer of a lasting gap left",
            each(|it| it.0.as_secs()),
        );
        self.family("gauge", "gap_from_timestamp_seconds", "Where its stamps begin", each(|it| it.1.start / 1000));
        self.family("gauge", "gap_to_timestamp_seconds", "Where they end", each(|it| it.1.end.div_ceil(1000)));
    }

    fn add_peering(&mut self, api: &Api, Snapshot { status, .. }: &Snapshot) {
        if let Some(is_reachable) = status.is_reachable {
            self.gauge("reachable", "Whether peers can dial this listener, once it knows", u8::from(is_reachable));
        }
        let pinned = api.peering.pinned();
        let linked = pinned.iter().filter(|peer| Pin::of(peer, status).linked).count();
        let states = [("linked", linked as u64), ("unlinked", (pinned.len() - linked) as u64)];
        self.gauges("pinned_peers", "Peers that the operator has pinned", "state", states);
        self.gauge("bans", "Subnets and keys that the operator has banned", api.peering.bans().len());
    }

    fn add_validator(&mut self, api: &Api) {
        let Some(usage) = api.checker.as_ref().map(|checker| checker.usage()) else { return };
        self.counter("validator_transactions", "Transactions put to the rule", usage.transactions.load(Relaxed));
        let seconds = usage.nanoseconds.load(Relaxed) as f64 / 1e9;
        self.counter("validator_seconds", "How long the rule's threads have worked, all together", seconds);
    }

    fn add_pool(&mut self, api: &Api, pool: Stats) {
        self.gauge("pool_transactions", "Transactions held", pool.transactions);
        self.gauge("pool_body_bytes", "The sum of their lengths", pool.body_bytes);
        self.gauge("pool_disk_bytes", "The size of the pool's files", pool.disk_bytes);
        self.gauge("pool_max_disk_bytes", "The most that they may take", api.max_pool_size);
        let needed = api.pool.forecast().needed_size;
        self.gauge("pool_needed_disk_bytes", "The limit that the last minute's traffic needs if it lasts", needed);
        self.gauge("pool_segments", "The pool's files", pool.segments);
        self.gauge("pool_foreign_files", "Files in its folder that are no part of it", pool.foreign_files);
        self.gauge("pool_unwritten_bytes", "Memory taken by transactions that wait for the disk", pool.unwritten_bytes);
        self.counter("pool_syncs", "Syncs of the log", pool.syncs);
        self.counter("pool_damage", "Times that a file of the pool was found damaged", pool.damaged_files());
    }

    /// The figures that every Prometheus client gives under these names.
    fn add_process(&mut self) {
        if let Some(ticks) = cpu_ticks() {
            self.counter("cpu_seconds", "Time on a CPU, as user and in the kernel", ticks as f64 / 100.0);
        }
        if let Some(kibibytes) = resident_kibibytes() {
            self.gauge("resident_memory_bytes", "Memory in use", kibibytes * 1024);
        }
    }
}

/// Linux shows programs 100 ticks a second, whatever its own rate.
fn cpu_ticks() -> Option<u64> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    let user_and_kernel = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    user_and_kernel.map(|ticks| ticks.parse::<u64>().ok()).sum()
}

fn resident_kibibytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()
}
