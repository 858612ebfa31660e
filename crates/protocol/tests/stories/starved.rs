//! Nodes that have to wait for a processor say `busy` once that makes the flood late, and not before.

use std::time::Duration;
use tidewire_protocol::{Config, Event, Verdict};
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::overload::payment;
use crate::*;

const NODES: usize = 5;
const TURN: Duration = Duration::from_millis(200);

/// Five listeners carry 2,000 payments a second. Then each is stopped for so long in every turn, reads its links so late, and is offered
/// so many times what it can read. Returns how long it takes until one is busy.
/// If that is over five seconds, all must have been delivered in time.
fn time_to_busy(stopped: Duration, lag: Duration, surge: usize) -> Option<Duration> {
    let mut network = Network::mesh(NODES, |_, _| {});
    // Time passes only while some node runs.
    network.join(Config::default(), &[]);
    (0..75).for_each(|_| assert!(accepted_in_a_turn(&mut network, Duration::ZERO, 1).is_some()));
    let turns = Vec::from_iter((0..24).map_while(|turn| {
        (0..NODES).for_each(|node| network.starve(node, lag + turn * (TURN - TURN / surge as u32)));
        accepted_in_a_turn(&mut network, stopped, surge)
    }));
    if turns.len() < 24 {
        return Some(TURN * (turns.len() as u32 + 1));
    }
    assert!((0..NODES).all(|node| network.holds_all(node, &turns[..5].concat())), "it took over 4 s");
    None
}

/// It is `None` if a node has been busy.
fn accepted_in_a_turn(network: &mut Network, stopped: Duration, surge: usize) -> Option<Vec<Transaction>> {
    (0..NODES).for_each(|node| network.pause(node));
    network.run_for(stopped);
    (0..NODES).for_each(|node| network.resume(node));
    let submit = |count| {
        let payment = payment(network);
        let ticket = network.submit(count % NODES, &payment);
        (network.verdict(ticket) == Some(Verdict::Held)).then_some(payment)
    };
    let accepted = (0..400 * surge).map(submit).collect();
    network.run_for(TURN - stopped);
    accepted
}

#[test]
fn nodes_that_wait_for_a_processor_and_fall_behind_with_their_links_refuse_a_surge_within_two_seconds() {
    for lag_ms in [100, 200, 300] {
        let time = time_to_busy(milliseconds(150), milliseconds(lag_ms), 3);
        assert!(time.is_some_and(|time| time <= seconds(2)), "{time:?} with a lag of {lag_ms} ms");
    }
}

#[test]
fn but_not_their_usual_load_while_that_arrives_in_time() {
    for (stopped_ms, lag_ms) in [(150, 0), (0, 300), (150, 100), (150, 200), (150, 300)] {
        assert_eq!(time_to_busy(milliseconds(stopped_ms), milliseconds(lag_ms), 1), None);
    }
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
