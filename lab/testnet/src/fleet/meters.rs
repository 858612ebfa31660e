//! The readings that a machine takes from the start of the load until the deadline.

use anyhow::Result;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use sysinfo::Networks;
use tidewire_scenario::fleet::{Ending, Mark, Note, Second};
use tidewire_scenario::{Measurements, Traffic};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::member::Member;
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
pub(super) async fn read_until_deadline(member: &Member, host: SocketAddr, wires: &Handle) -> Result<Ending> {
    let Member { run, fleet, journal, .. } = member;
    let (marks, scenario) = (fleet.marks(), &fleet.scenario);
    let mut gauges = Gauges::new(run.nodes.len(), [("wires", wires), ("clients", &Handle::current())]);
    let mut networks = Networks::new_with_refreshed_list();
    let traffic_before = traffic(run);
    let counters_before = scrape_all(run.nodes.clone()).await;
    let caps = tokio::spawn(watch_listeners(run.clone()));
    let (mut held, mut links_held) = (vec![0; run.nodes.len()], 0);
    gauges = run.read(gauges, false).await?;

    let seconds = (0..=scenario.deadline().as_secs()).map(Duration::from_secs);
    let times: BTreeSet<_> = seconds.chain(marks.iter().copied()).chain([scenario.load_end()]).collect();
    for time in times.into_iter().filter(|&time| time >= member.present_since) {
        run.sleep_until(time).await;
        if time == scenario.load_end() {
            links_held = run.wan.links_held();
        }
        let moved = marks.contains(&time).then(|| rise(&traffic_before, &traffic(run), time == scenario.deadline()));
        count_held(run, &mut held).await;
        let (held_sum, held_least) = (held.iter().sum(), held.iter().copied().min().unwrap_or(0));
        journal.note(Note::Second(Second { second: time.as_secs(), held_sum, held_least }));
        moved.into_iter().for_each(|traffic| journal.note(Note::Mark(Mark { at: time, traffic, held: held.clone() })));
        gauges = run.read(gauges, true).await?;
        member.note_findings();
        journal.check()?;
        progress::show_holding(run, held_least);
    }

    let mut measurements = Measurements { links_held, ..gauges.finish() };
    scrape_all(run.nodes.clone()).await.note_rise_since(&counters_before, &mut measurements);
    run.note_failed_dials(&mut measurements);
    if let Some(share) = caps.await? {
        measurements.driver.insert("a listener's cap used, %".into(), 100.0 * share);
        let is_gated = run.nodes.iter().any(|node| run.wan.behind_gate(node.index).is_some());
        if breaks_cap(share, is_gated) {
            measurements.overloads.push(format!("a listener moved {share:.2} times what its cap allows"));
        }
    }
    networks.refresh(true);
    Ok(Ending { measurements, header_share: header_share(&networks, host), ..Ending::default() })
}

/// Whether a listener that moved this share of its cap has had more than the scenario gives it.
/// Behind a gate the counters include what is still in buffers.
fn breaks_cap(share: f64, is_gated: bool) -> bool {
    share > if is_gated { 1.05 } else { 1.0 }
}

fn traffic(run: &Run) -> Vec<Traffic> {
    (0..run.plan.topology.nodes()).map(|node| run.wan.traffic(node)).collect()
}

/// The nodes that have moved anything. What they sent is of use only at the end, and would double the size.
fn rise(before: &[Traffic], after: &[Traffic], with_sent: bool) -> Vec<(usize, u64, u64)> {
    let changed = before.iter().zip(after).enumerate().filter(|(_, (before, after))| before != after);
    let rise = |(node, (before, after)): (usize, (&Traffic, &Traffic))| {
        (node, after.received - before.received, if with_sent { after.sent - before.sent } else { 0 })
    };
    changed.map(rise).collect()
}

async fn count_held(run: &Run, held: &mut [u64]) {
    let ask = |(place, node): (usize, Arc<Node>)| async move {
        Some((place, timeout(STATUS_TIMEOUT, node.client.status()).await.ok()?.ok()?.transactions))
    };
    let answers = run.nodes.iter().cloned().enumerate().map(ask).collect::<JoinSet<_>>().join_all().await;
    answers.into_iter().flatten().for_each(|(place, count)| held[place] = count);
}

/// Keeps the nodes' counters fresh against their being killed, and returns the largest share of its cap that a
/// listener used between two looks.
///
/// Each machine holds the links that it carries to a listener's cap, and only a gate holds them to it together. So a
/// run without gates counts only if they never needed to be.
async fn watch_listeners(run: Arc<Run>) -> Option<f64> {
    let listens = |node: &&Arc<Node>| run.plan.topology.listens(node.index);
    let moved = || run.nodes.iter().filter(listens).map(|node| node.counters.lock().traffic()).collect::<Vec<_>>();
    let (mut before, mut before_at, mut most) = (moved(), run.now(), 0.0_f64);
    while before_at + SCRAPE_EVERY < run.plan.scenario.deadline() {
        run.sleep_until(before_at + SCRAPE_EVERY).await;
        let asked_at = run.now();
        scrape_all(run.nodes.clone()).await;
        let (after, seconds) = (moved(), (run.now() - before_at).as_secs_f64());
        for (before, after) in before.iter().zip(&after) {
            let bytes = (after.sent - before.sent).max(after.received - before.received);
            most = most.max(bytes as f64 / seconds);
        }
        (before, before_at) = (after, asked_at);
    }
    run.plan.scenario.network.listener_mbit.map(|mbit| most * 8.0 / 1e6 / mbit)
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
