//! A node knows when something has expired that a linked peer had shown, so that it can warn its followers.

use tidewire_protocol::Room;
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::*;

/// In a line of so many nodes, Alice has come by payments that expire in 25 s. Returns whether each other node has them
/// shortly before, and whether it knows of something unmet once they have expired.
fn outcome(nodes: usize, harm: impl Fn(&mut Network)) -> Vec<(bool, bool)> {
    let mut network = Network::line_with(nodes, |_, config| config.discovers = false);
    network.run_for(seconds(5));
    harm(&mut network);
    let stamp = network.now_ms() + 25_000 - tidewire_protocol::Config::default().lifetime.span_ms();
    let all = Vec::from_iter((0..300).map(|at| Transaction::new(stamp + at, &[], &[7; 2000]).unwrap()));
    all.iter().for_each(|payment| network.salvage(ALICE, payment));
    network.run_for(seconds(15));
    (1..nodes).for_each(|node| network.assert_undenied(node, &all[290..]));
    network.run_for(seconds(2));
    let are_held = Vec::from_iter((1..nodes).map(|node| network.holds_all(node, &all)));
    network.run_for(seconds(13));
    let outcome = |network: &Network| {
        Vec::from_iter((1..nodes).map(|node| (are_held[node - 1], network.status(node).unpaid_before_ms > 0)))
    };
    let before = outcome(&network);
    (1..nodes).for_each(|node| network.restart(node));
    network.run_for(seconds(5));
    assert_eq!(outcome(&network), before, "W335: a restart changes that");
    before
}

#[test]
fn nothing_is_unmet_if_all_comes_in_time() {
    assert_eq!(outcome(3, |_| {}), [(true, false); 2]);
}

/// W179.
#[test]
fn a_node_knows_what_has_expired_while_its_peer_was_still_sending_it() {
    assert_eq!(outcome(2, |network| network.limit_uplink(ALICE, 10_000)), [(false, true)]);
}

#[test]
fn and_what_it_had_no_room_for() {
    assert_eq!(outcome(2, |network| network.pool(BOB).room = Room::Full), [(false, true)]);
}

/// N45. They are full from Bob on, but for the last.
fn beyond_slow_carriers(nodes: usize) -> Vec<(bool, bool)> {
    outcome(nodes, |network| {
        (BOB..nodes - 1).for_each(|node| network.pool(node).room = Room::Full);
        network.limit_uplink(BOB, 20_000);
    })
}

#[test]
fn and_what_a_carrier_was_too_slow_to_bring() {
    assert_eq!(beyond_slow_carriers(3)[1], (false, true));
    assert_eq!(beyond_slow_carriers(4)[2], (false, true));
}

#[test]
fn but_nothing_if_a_carrier_brings_all_in_time() {
    assert_eq!(outcome(3, |network| network.pool(BOB).room = Room::Full)[1], (true, false));
}
