//! While late stamps are in flight, the newest zone is compared by buckets. That saves bytes, and costs no time.

use tidewire_protocol::{Config, Traffic};

use crate::interceptors::{never_announce, withhold_bodies};
use crate::network::Network;
use crate::{milliseconds, seconds};

fn node_with_32_peers() -> (Network, usize, Vec<usize>) {
    let (mut network, peers) = (Network::mesh(32, |_, config| config.outbound = 4), Vec::from_iter(0..32));
    let node = network.join(Config { discovers: false, ..Config::default() }, &peers);
    network.run_for(seconds(5));
    (network, node, peers)
}

/// For a tenth of a second, clients whose clocks are up to 20 s behind submit to these nodes.
fn load_late(network: &mut Network, nodes: &[usize], turn: &mut u64) {
    network.load_with(nodes, 400, milliseconds(100), |network| {
        *turn += 1;
        network.stamped(network.now_ms() - *turn * 7919 % 20_000, &[])
    });
}

#[test]
fn looks_at_32_peers_cost_little_while_late_stamps_are_in_flight() {
    let ((mut network, node, peers), mut turn) = (node_with_32_peers(), 0);
    (0..30).for_each(|_| load_late(&mut network, &peers, &mut turn));
    let before = network.received(node, Traffic::Probes);
    (0..100).for_each(|_| load_late(&mut network, &peers, &mut turn));
    let per_second = (network.received(node, Traffic::Probes) - before) / 10;
    assert!(per_second < 3000, "{per_second} B a second");
}

/// The most tenths of a second that a payment takes, while the one honest peer's lag grows to so much. So few
/// are withheld that they could pass for being in flight.
fn worst_under_siege(lag_ms: u64) -> usize {
    let ((mut network, victim, peers), mut turn) = (node_with_32_peers(), 0);
    (0..30).for_each(|_| load_late(&mut network, &[victim], &mut turn));
    let honest = peers.iter().copied().rfind(|peer| !network.upstream(victim).contains(peer)).unwrap();
    for &peer in &peers {
        let interceptor = if peer == honest { never_announce } else { withhold_bodies };
        network.intercept(peer, move |to, message| if to == victim { interceptor(to, message) } else { Some(message) });
    }
    let mut waiting = Vec::new();
    let mut worst = 0;
    for tenth in 0..250_usize {
        network.starve(honest, milliseconds(lag_ms * tenth as u64 / 250));
        if tenth % 7 == 0 {
            let payment = network.transaction();
            network.accept(honest, &payment);
            waiting.push((tenth, payment));
        }
        load_late(&mut network, &[victim], &mut turn);
        waiting.retain(|(_, payment)| !network.holds(victim, payment));
        worst = worst.max(waiting.first().map_or(0, |it| tenth - it.0));
    }
    worst
}

#[test]
fn the_bound_under_siege_holds_while_late_stamps_are_in_flight() {
    let worst = worst_under_siege(0);
    assert!(worst < 78, "one took {worst} tenths of a second");
}

/// The limit allows for five more round trips at the greatest lag.
#[test]
fn the_bound_under_siege_holds_while_the_honest_peers_answers_queue_too() {
    let worst = worst_under_siege(300);
    assert!(worst < 78 + 15, "one took {worst} tenths of a second");
}

#[test]
fn the_bound_under_siege_holds_while_the_attackers_stage_a_crowd_by_answering_late() {
    let ((mut network, victim, peers), mut turn, mut waiting) = (node_with_32_peers(), 0, Vec::new());
    (0..30).for_each(|_| load_late(&mut network, &[victim], &mut turn));
    let honest = peers.iter().copied().rfind(|peer| !network.upstream(victim).contains(peer)).unwrap();
    for &peer in &peers {
        let interceptor = if peer == honest { never_announce } else { withhold_bodies };
        network.intercept(peer, move |to, message| if to == victim { interceptor(to, message) } else { Some(message) });
    }
    for tenth in 0..250 {
        // A lag that stood still would pass for a longer path.
        peers.iter().filter(|&&it| it != honest).for_each(|&it| network.starve(it, milliseconds(100 + tenth)));
        if tenth % 7 == 0 {
            waiting.push((tenth, network.transaction()));
            network.accept(honest, &waiting[waiting.len() - 1].1);
        }
        load_late(&mut network, &[victim], &mut turn);
        waiting.retain(|(_, payment)| !network.holds(victim, payment));
        assert!(waiting.first().is_none_or(|it| tenth - it.0 < 78), "one is late after {tenth} tenths of a second");
    }
}

/// The most milliseconds that a payment takes under siege, at a node that gets a processor only five times a second.
fn worst_under_siege_while_short_of_time() -> u64 {
    let ((mut network, victim, peers), mut made) = (node_with_32_peers(), 0);
    let honest = peers.iter().copied().rfind(|peer| !network.upstream(victim).contains(peer)).unwrap();
    for &peer in &peers {
        let interceptor = if peer == honest { never_announce } else { withhold_bodies };
        network.intercept(peer, move |to, message| if to == victim { interceptor(to, message) } else { Some(message) });
    }
    network.ration(victim, milliseconds(200));
    let (mut waiting, mut worst) = (Vec::new(), 0);
    for turn in 0..300 {
        for _ in 0..40 {
            made += 1;
            let late = network.stamped(network.now_ms() - made * 7919 % 20_000, &[]);
            network.submit(victim, &late);
        }
        if turn >= 15 && turn % 4 == 0 {
            waiting.push(network.transaction());
            network.accept(honest, &waiting[waiting.len() - 1]);
        }
        network.run_for(milliseconds(200));
        waiting.retain(|payment| !network.holds(victim, payment));
        worst = worst.max(waiting.first().map_or(0, |it| network.now_ms() - it.id().created_ms));
    }
    worst
}

/// A sweep leaves out the last 12 s of stamps, and comes round every 12 s.
#[test]
fn a_node_that_is_short_of_processor_time_gets_what_is_withheld_by_the_sweeps() {
    let worst = worst_under_siege_while_short_of_time();
    assert!(worst < 35_000, "one took {worst} ms");
}

/// A known issue: `journal/bugs/open/T29-siege-while-short-of-time.md`.
#[test]
#[should_panic(expected = "one took")]
fn and_within_ten_seconds() {
    let worst = worst_under_siege_while_short_of_time();
    assert!(worst < 10_000, "one took {worst} ms");
}

/// No stamp is late here. It is the thin uplink that slows the probes, and the pulls behind them.
/// A known issue: `journal/bugs/open/T22-siege-behind-a-thin-uplink.md`.
#[test]
#[should_panic(expected = "it has not come")]
fn the_bound_under_siege_holds_behind_a_thin_uplink() {
    let (mut network, victim, peers) = node_with_32_peers();
    network.limit_uplink(victim, 20_000);
    network.offer(victim, 1500, seconds(15));
    let honest = peers.iter().copied().rfind(|peer| !network.upstream(victim).contains(peer)).unwrap();
    for &peer in &peers {
        let interceptor = if peer == honest { never_announce } else { withhold_bodies };
        network.intercept(peer, move |to, message| if to == victim { interceptor(to, message) } else { Some(message) });
    }
    let mut payments = Vec::new();
    for second in 0..30_usize {
        payments.push(network.transaction());
        network.accept(honest, &payments[second]);
        network.load(&peers[..1], 400, milliseconds(500));
        network.offer(victim, 1500, milliseconds(500));
        let due = second.checked_sub(9).map(|made_in| &payments[made_in]);
        assert!(due.is_none_or(|due| network.holds(victim, due)), "after 10 s it has not come, in second {second}");
    }
}
