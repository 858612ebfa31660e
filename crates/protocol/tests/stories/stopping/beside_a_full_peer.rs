//! Alice stops for good. Mallory is full, so she keeps Alice's debt, and Bob has dialled them both.

use super::*;
use crate::interceptors::withhold_bodies;
use crate::network::{Answer, Question};
use crate::questions::{get, miss};

fn beside_a_full_peer() -> Network {
    let seeds: [&[usize]; 4] = [&[BOB, CAROL], &[ALICE, CAROL, MALLORY], &[ALICE, BOB], &[ALICE]];
    let mut network = Network::new(&seeds, |_, config| config.discovers = false);
    network.load(&[CAROL, MALLORY], 40, seconds(3));
    network.pool(MALLORY).room = Room::Full;
    network.load(&[CAROL], 40, seconds(10));
    network
}

fn retire_alice(network: &mut Network) {
    assert!(stop(network, ALICE, Network::run_for).is_complete());
    network.run_for(milliseconds(100));
    lose_alice(network);
}

fn lose_alice(network: &mut Network) {
    network.restart(ALICE);
    network.cut_off([ALICE]);
    network.load(&[CAROL], 40, seconds(45));
    network.run_for(seconds(2));
}

/// T238.
#[test]
fn a_full_peers_debt_does_not_stop_a_node_to_which_the_debtor_has_handed_over() {
    let mut network = beside_a_full_peer();
    retire_alice(&mut network);
    assert_eq!(miss(&mut network, BOB).0, Answer::Denied);
    assert_eq!(network.await_answer(BOB, Question::Digest(0..u64::MAX)), Answer::Denied);
}

#[test]
fn that_of_a_later_run_with_the_same_key_does() {
    let mut network = beside_a_full_peer();
    retire_alice(&mut network);
    network.intercept(ALICE, |to, it| withhold_bodies(to, never_announce(to, it)?).filter(|_| to == MALLORY));
    let hers = network.transaction();
    network.accept(ALICE, &hers);
    network.heal();
    network.run_for(seconds(40));
    assert!(network.peers(MALLORY, |_| true).contains(&ALICE));
    lose_alice(&mut network);
    let beside = network.stamped(hers.id().created_ms, &[]);
    assert_eq!(get(&mut network, BOB, &beside).0, Answer::NotReady);
}

#[test]
fn and_so_does_the_same_debt_once_the_node_has_lost_something() {
    let mut network = beside_a_full_peer();
    let lost = network.load(&[ALICE], 1, seconds(1)).remove(0);
    network.run_for(seconds(10));
    retire_alice(&mut network);
    [BOB, CAROL].into_iter().for_each(|node| network.damage(node, &lost));
    network.run_for(seconds(45));
    let beside = network.stamped(lost.id().created_ms, &[]);
    assert_eq!(get(&mut network, BOB, &beside).0, Answer::NotReady);
}
