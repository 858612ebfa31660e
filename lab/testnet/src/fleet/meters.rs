//! The readings that a machine takes from the start of the load until the deadline.

use anyhow::Result;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use sysinfo::Networks;
use tidewire_scenario::fleet::{Ending, Mark, Note, Second};
use tidewire_scenario::report::{Gauge, Readings};
use tidewire_scenario::{Measurements, Traffic};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::cores::CoreTimes;
use super::member::Member;
use super::real::Census;
use super::relay_threads::RelayThreads;
use crate::machine::Gauges;
use crate::node::{Node, scrape_all};
use crate::progress;
use crate::run::Run;

/// A node that takes longer is stopped or swamped, and what it said last will do.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
const SCRAPE_EVERY: Duration = Duration::from_secs(5);
/// IPv4 and TCP with timestamps.
const HEADER_SIZE: u64 = 52;

/// Returns an ending that has the measurements and nothing else.
pub(super) async fn read_until_deadline(member: &Arc<Member>, host: SocketAddr, wires: &Handle) -> Result<Ending> {
    let Member { run, fleet, journal, real, prober, .. } = &**member;
    let (marks, scenario, clients) = (fleet.marks(), &fleet.scenario, Handle::current());
    let runtimes = [("clients", &clients)].into_iter().chain(real.is_none().then_some(("wires", wires)));
    let mut gauges = run.read(Gauges::new(run.nodes.len(), runtimes), false).await?;
    let mut networks = Networks::new_with_refreshed_list();
    let mut last = Look::take(member, &gauges, &RelayThreads::default()).await?;
    // Nodes that have restarted have been catching up since then, and all of that counts.
    let has_restarted = journal.read(|record| !record.outages.is_empty());
    let traffic_before = if has_restarted { Vec::new() } else { last.traffic.clone() };
    let counters_before = scrape_all(run.nodes.clone()).await;
    let caps = tokio::spawn(watch_caps(member.clone()));
    let (mut held, mut at_load_end) = (vec![0; run.nodes.len()], last.clone());

    let seconds = (1..=scenario.deadline().as_secs()).map(Duration::from_secs);
    let times: BTreeSet<_> = seconds.chain(marks.iter().copied()).chain([scenario.load_end()]).collect();
    let second = |second, held: &[u64]| {
        Note::Second(Second {
            second,
            held_sum: held.iter().sum(),
            held_least: held.iter().copied().min().unwrap_or(0),
        })
    };
    for time in times.into_iter().filter(|&time| time >= member.present_since) {
        run.sleep_until(time).await;
        gauges = run.read(gauges, true).await?;
        let look = Look::take(member, &gauges, &last.relays).await?;
        let slowest_answer = count_held(run, &mut held).await;
        journal.note(second(time.as_secs(), &held));
        if marks.contains(&time) {
            let traffic = rise(&traffic_before, &look.traffic, time == scenario.deadline());
            journal.note(Note::Mark(Mark { at: time, traffic, held: held.clone() }));
        }
        journal.note(Note::Readings(time.as_secs(), look.readings_since(&last, member, slowest_answer)));
        member.note_findings();
        journal.check()?;
        progress::show_holding(run, look.links_held, held.iter().copied().min().unwrap_or(0));
        if time == scenario.load_end() {
            at_load_end = look.clone();
        }
        last = look;
    }

    let mut measurements = Measurements { links_held: at_load_end.links_held, ..gauges.finish() };
    scrape_all(run.nodes.clone()).await.note_rise_since(&counters_before, &mut measurements);
    note_cap_used(member, caps.await??, &mut measurements);
    run.note_failed_dials(&mut measurements);
    run.note_refusals(&mut measurements);
    if let Some(real) = real {
        measurements.driver.insert("links inside it, %".into(), 100.0 * real.share_inside(&at_load_end.census));
        measurements.overloads.extend(prober.iter().flat_map(|prober| prober.shortcuts()));
        measurements.overloads.extend(last.census.has_gaps.then(|| "some closed links were not counted".into()));
    }
    networks.refresh(true);
    Ok(Ending { measurements, header_share: header_share(&networks, host), ..Ending::default() })
}

/// The machine's running totals at one moment.
#[derive(Clone)]
struct Look {
    at: Instant,
    cores: CoreTimes,
    relays: RelayThreads,
    /// The CPU time of the nodes, and of the harness.
    spent: [Duration; 2],
    /// For every node of the run.
    traffic: Vec<Traffic>,
    links_held: usize,
    /// Blank on an emulated network.
    census: Census,
}

impl Look {
    async fn take(Member { run, real, .. }: &Member, gauges: &Gauges, relays: &RelayThreads) -> Result<Self> {
        let (at, cores, spent) = (Instant::now(), CoreTimes::read(), gauges.cpu_so_far());
        let relays = relays.read(run.nodes.iter().filter_map(|node| node.process_id()));
        let nodes = 0..run.plan.topology.nodes();
        let Some(real) = real else {
            let traffic = nodes.map(|node| run.wan.traffic(node)).collect();
            return Ok(Self {
                at,
                cores,
                relays,
                spent,
                traffic,
                links_held: run.wan.links_held(),
                census: Census::default(),
            });
        };
        let (census, mut traffic) = (real.census().await?, vec![Traffic::default(); nodes.len()]);
        run.nodes.iter().zip(&census.traffic).for_each(|(node, own)| traffic[node.index] = *own);
        Ok(Self { at, cores, relays, spent, traffic, links_held: census.links_held(), census })
    }

    fn readings_since(&self, earlier: &Self, member: &Member, slowest_answer: Duration) -> Readings {
        let (elapsed, mut readings) = (self.at - earlier.at, self.cores.since(earlier.cores));
        let [nodes, harness] = [0, 1].map(|who| (self.spent[who] - earlier.spent[who]).div_duration_f32(elapsed));
        readings.extend([
            (Gauge::Nodes, nodes),
            (Gauge::Harness, harness),
            (Gauge::Answer, 1e3 * slowest_answer.as_secs_f32()),
        ]);
        readings.extend(self.relays.since(&earlier.relays, elapsed));
        readings.extend(member.real.iter().flat_map(|real| real.readings(&earlier.census, &self.census, elapsed)));
        readings.extend(member.prober.as_ref().and_then(|it| Some((Gauge::PathExcess, it.take_excess_ms()?))));
        // More digits would only make the result larger.
        let round = |value: f32| if value.abs() < 10.0 { (100.0 * value).round() / 100.0 } else { value.round() };
        readings
            .into_iter()
            .filter(|(_, value)| value.is_finite())
            .map(|(gauge, value)| (gauge, round(value)))
            .collect()
    }
}

/// The nodes that have moved anything. What they sent is of use only at the end, and would double the size.
fn rise(before: &[Traffic], after: &[Traffic], with_sent: bool) -> Vec<(usize, u64, u64)> {
    let rise = |(node, after): (usize, &Traffic)| {
        let before = before.get(node).copied().unwrap_or_default();
        (before != *after)
            .then(|| (node, after.received - before.received, if with_sent { after.sent - before.sent } else { 0 }))
    };
    after.iter().enumerate().filter_map(rise).collect()
}

/// Asks each node how many transactions it holds, and returns the longest wait for one that no fault has stopped.
async fn count_held(run: &Run, held: &mut [u64]) -> Duration {
    let (asked_at, mut slowest) = (run.now(), Duration::ZERO);
    let ask =
        |(place, node): (usize, Arc<Node>)| async move { (place, timeout(STATUS_TIMEOUT, node.client.status()).await) };
    let mut answers: JoinSet<_> = run.nodes.iter().cloned().enumerate().map(ask).collect();
    while let Some(Ok((place, answer))) = answers.join_next().await {
        if let Ok(Ok(status)) = answer {
            held[place] = status.transactions;
        }
        if !run.plan.is_stopped(run.nodes[place].index, asked_at, run.now()) {
            slowest = run.now() - asked_at;
        }
    }
    slowest
}

/// Keeps the nodes' counters fresh against their being killed, and returns the largest share of its cap that a node used
/// between two looks.
///
/// Nothing holds a node to its cap on a real network that is not shaped, nor a listener on an emulated one without gates.
/// Such a run counts only if nothing needed to.
async fn watch_caps(member: Arc<Member>) -> Result<Option<f64>> {
    let Member { run, real, .. } = &*member;
    let of_listener = |node: &Arc<Node>| run.plan.topology.listens(node.index).then(|| node.counters.lock().traffic());
    let moved = async || match real {
        Some(real) => anyhow::Ok(real.census().await?.traffic),
        None => Ok(run.nodes.iter().map(|node| of_listener(node).unwrap_or_default()).collect()),
    };
    let (mut before_at, mut before, mut most) = (run.now(), moved().await?, None);
    while before_at + SCRAPE_EVERY < run.plan.scenario.deadline() {
        run.sleep_until(before_at + SCRAPE_EVERY).await;
        let mut asked_at = run.now();
        scrape_all(run.nodes.clone()).await;
        if real.is_some() {
            asked_at = run.now();
        }
        let (after, seconds) = (moved().await?, (run.now() - before_at).as_secs_f64());
        let shares = run.nodes.iter().zip(before.iter().zip(&after)).filter_map(|(node, (before, after))| {
            let bytes = (after.sent - before.sent).max(after.received - before.received);
            Some(bytes as f64 / seconds / run.plan.topology.bandwidth(node.index)?)
        });
        most = shares.chain(most).reduce(f64::max);
        (before, before_at) = (after, asked_at);
    }
    Ok(most)
}

fn note_cap_used(Member { run, real, .. }: &Member, share: Option<f64>, measurements: &mut Measurements) {
    let Some(share) = share else { return };
    measurements.driver.insert("a node's cap used, %".into(), 100.0 * share);
    let is_gated = run.nodes.iter().any(|node| run.wan.behind_gate(node.index).is_some());
    if breaks_cap(share, is_gated || real.as_ref().is_some_and(|real| real.is_shaped())) {
        measurements.overloads.push(format!("a node moved {share:.2} times what its cap allows"));
    }
}

/// Whether a node that moved this share of its cap has had more than the scenario gives it.
/// Where the cap is enforced, the counts include what is still in buffers.
fn breaks_cap(share: f64, is_enforced: bool) -> bool {
    share > if is_enforced { 1.05 } else { 1.0 }
}

/// Counts the packets that came in by the interface that has this machine's address, since the last refresh.
fn header_share(networks: &Networks, host: SocketAddr) -> Option<f64> {
    let has_host = |network: &&sysinfo::NetworkData| network.ip_networks().iter().any(|it| it.addr == host.ip());
    let network = networks.values().find(has_host).filter(|_| !host.ip().is_loopback())?;
    let headers = HEADER_SIZE * network.packets_received();
    let carried = network.received().checked_sub(headers).filter(|&bytes| bytes > 0)?;
    Some(headers as f64 / carried as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gate_excuses_what_buffers_hold_but_not_a_leak() {
        assert_eq!([1.0, 1.014, 1.06].map(|share| breaks_cap(share, false)), [false, true, true]);
        assert_eq!([1.0, 1.014, 1.06].map(|share| breaks_cap(share, true)), [false, false, true]);
    }
}
