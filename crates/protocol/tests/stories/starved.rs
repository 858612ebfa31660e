//! Nodes that have to wait for a processor say `busy` as soon as that makes anything late, and not before.

use std::time::Duration;
use tidewire_protocol::{Busy, Config, Event, Verdict};

use crate::network::Network;
use crate::overload::payment;
use crate::*;

const NODES: usize = 5;
const TURN: Duration = Duration::from_millis(200);

/// Five listeners carry 2,000 payments a second. Then each is stopped for so long in every turn, and reads its links so late.
/// Returns how long it takes until one is busy, if that is under five seconds.
fn time_to_busy(stopped: Duration, lag: Duration) -> Option<Duration> {
    let mut network = Network::mesh(NODES, |_, _| {});
    // Time passes only while some node runs.
    network.join(Config::default(), &[]);
    (0..75).for_each(|_| assert!(!is_busy_in_a_turn(&mut network, Duration::ZERO)));
    (0..NODES).for_each(|node| network.starve(node, lag));
    (1..25).find(|_| is_busy_in_a_turn(&mut network, stopped)).map(|turns| TURN * turns)
}

fn is_busy_in_a_turn(network: &mut Network, stopped: Duration) -> bool {
    (0..NODES).for_each(|node| network.pause(node));
    network.run_for(stopped);
    (0..NODES).for_each(|node| network.resume(node));
    let mut is_busy = false;
    for node in (0..400).map(|count| count % NODES) {
        let payment = payment(network);
        let ticket = network.submit(node, &payment);
        is_busy |= network.verdict(ticket) == Some(Verdict::Busy(Busy::Behind));
    }
    network.run_for(TURN - stopped);
    is_busy
}

#[test]
fn nodes_that_wait_for_a_processor_and_fall_behind_with_their_links_are_busy_within_two_seconds() {
    for lag_ms in [100, 200, 300] {
        let time = time_to_busy(milliseconds(150), milliseconds(lag_ms));
        assert!(time.is_some_and(|time| time <= seconds(2)), "{time:?} with a lag of {lag_ms} ms");
    }
}

#[test]
fn but_neither_is_a_reason_by_itself() {
    assert_eq!(time_to_busy(milliseconds(150), Duration::ZERO), None);
    assert_eq!(time_to_busy(Duration::ZERO, milliseconds(300)), None);
}

/// T37. The window that it has earned would shut, and it would take nothing new until its backlog had come.
#[test]
fn a_node_whose_answers_queue_for_a_second_in_a_heal_keeps_up_with_the_flood() {
    let mut network = Network::mesh(4, |_, _| {});
    let node = network.join(Config { listens: true, ..Config::default() }, &[0, 1, 2, 3]);
    network.run_for(seconds(5));
    network.cut_off([node]);
    network.load(&[0], 6000, seconds(6));
    network.run_for(seconds(4));
    network.heal();
    while network.fetched(node) < 200_000 {
        network.load(&[0], 1000, milliseconds(100));
    }
    network.starve(node, seconds(1));
    network.load(&[0], 1000, seconds(8));
    assert_eq!(network.events(node, Event::FellBehind), 0);
}
