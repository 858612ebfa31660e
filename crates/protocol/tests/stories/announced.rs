//! What a peer has announced, or has begun to push, stays owed when it dies, until just those payments have come.

use tidewire_protocol::Message;
use tidewire_transaction::Transaction;

use crate::interceptors::{behave, is_delivery};
use crate::network::Network;
use crate::unproven::run_without_404;
use crate::*;

/// Carol is linked to Bob, and Alice dials her. Mallory is Alice's gateway. Each has delivered something.
fn linked(short_id_bits: u8) -> Network {
    let mut network =
        Network::new(&[&[CAROL], &[], &[BOB], &[ALICE]], |_, config| config.short_id_bits = short_id_bits);
    network.excuse_the_status();
    network.load(&[ALICE, BOB, MALLORY], 20, seconds(35));
    network.run_for(seconds(3));
    network
}

/// All else waits behind her bodies.
fn only_announce(to: usize, message: Message) -> Option<Message> {
    let passes = to != CAROL || matches!(message, Message::Announce(_) | Message::KeepAlive);
    Some(message).filter(|_| passes)
}

fn burst(network: &mut Network, origin: usize, count: usize) -> Vec<Transaction> {
    let payments = Vec::from_iter((0..count).map(|_| network.transaction()));
    payments.iter().for_each(|it| network.accept(origin, it));
    payments
}

fn lose_alices_side(network: &mut Network) {
    network.restart(ALICE);
    network.run_for(milliseconds(60));
    network.cut_off([ALICE, MALLORY]);
}

/// W1300 and W1301. It is her own burst or her gateway's, and she dies while it waits, or after Carol has given it up.
#[test]
fn a_burst_is_not_denied_until_it_has_come_and_then_leaves_no_gap() {
    for (origin, lives_ms) in [(ALICE, 500), (ALICE, 4500), (MALLORY, 700), (MALLORY, 6000)] {
        let mut network = linked(20);
        network.intercept(ALICE, only_announce);
        let hers = burst(&mut network, origin, 200);
        network.run_for(milliseconds(lives_ms));
        lose_alices_side(&mut network);
        run_without_404(&mut network, CAROL, &hers, 40);
        network.restart(CAROL);
        hers[1..].iter().for_each(|it| network.accept(BOB, it));
        run_without_404(&mut network, CAROL, &hers[..1], 20);
        network.accept(BOB, &hers[0]);
        network.run_for(seconds(15));
        assert!(!network.is_partial(CAROL), "{origin} after {lives_ms} ms: {:?}", network.gaps(CAROL));
    }
}

#[test]
fn nor_is_it_if_the_node_crashes_beside_its_holder() {
    let mut network = linked(20);
    network.intercept(ALICE, only_announce);
    let hers = burst(&mut network, MALLORY, 200);
    network.run_for(seconds(5));
    network.cut_off([ALICE, MALLORY]);
    network.restart(CAROL);
    run_without_404(&mut network, CAROL, &hers, 45);
}

/// W1474. She has announced a few, which Carol has asked for, or more than Carol may ask for at once.
#[test]
fn nor_if_the_node_ends_a_moment_after_the_announcement() {
    for (origin, count, is_stopped) in
        [(MALLORY, 5, true), (ALICE, 200, true), (ALICE, 200, false), (MALLORY, 200, false)]
    {
        let mut network = linked(20);
        network.intercept(ALICE, only_announce);
        let hers = burst(&mut network, origin, count);
        network.run_for(milliseconds(700));
        is_stopped.then(|| network.hand_over(CAROL));
        network.cut_off([ALICE, MALLORY]);
        network.restart(CAROL);
        run_without_404(&mut network, CAROL, &hers, 45);
        hers.iter().for_each(|it| network.accept(BOB, it));
        network.run_for(seconds(15));
        assert!(!network.is_partial(CAROL), "{count} of {origin}: {:?}", network.gaps(CAROL));
    }
}

/// W1475. Like a peer of 0.2.1, she makes no claim.
#[test]
fn the_rest_of_an_unclaimed_burst_is_not_denied_once_its_start_has_come() {
    for lives_ms in [500, 3000] {
        let mut network = linked(20);
        network.intercept(ALICE, |_, it| Some(it).filter(|it| !matches!(it, Message::Holding(_))));
        network.restart(ALICE);
        network.load(&[ALICE, BOB], 20, seconds(10));
        network.run_for(seconds(3));
        network.intercept(ALICE, only_announce);
        let shown = burst(&mut network, ALICE, 200);
        network.run_for(milliseconds(400));
        network.intercept(ALICE, |to, it| Some(it).filter(|it| to != CAROL || *it == Message::KeepAlive));
        let rest = burst(&mut network, ALICE, 10);
        network.run_for(milliseconds(lives_ms - 400));
        lose_alices_side(&mut network);
        shown.iter().for_each(|it| network.accept(BOB, it));
        run_without_404(&mut network, CAROL, &rest, 40);
    }
}

/// Tags of 8 bits are all taken in that slice.
#[test]
fn others_with_the_same_short_id_do_not_make_up_for_one() {
    let mut network = linked(8);
    network.intercept(ALICE, only_announce);
    let hers = burst(&mut network, MALLORY, 1);
    network.run_for(seconds(1));
    lose_alices_side(&mut network);
    for _ in 0..2000 {
        let other = network.stamped(hers[0].id().created_ms, &[]);
        network.accept(CAROL, &other);
    }
    run_without_404(&mut network, CAROL, &hers, 40);
    network.accept(CAROL, &hers[0]);
    network.run_for(seconds(5));
    assert!(!network.is_partial(CAROL), "{:?}", network.gaps(CAROL));
}

/// W1302.
#[test]
fn a_burst_that_is_pushed_on_earned_credit_is_not_denied() {
    let mut network = linked(20);
    network.load(&[ALICE], 200, seconds(3));
    network.run_for(milliseconds(500));
    network.intercept(ALICE, |to, it| Some(it).filter(|it| to != CAROL || !is_delivery(it)));
    let large = |at: u8| Transaction::new(network.now_ms(), &[], &[at; 400]).unwrap();
    let hers = Vec::from_iter((0..100).map(large));
    hers.iter().for_each(|it| network.accept(ALICE, it));
    network.run_for(milliseconds(180));
    lose_alices_side(&mut network);
    network.intercept(ALICE, behave);
    run_without_404(&mut network, CAROL, &hers, 40);
}
