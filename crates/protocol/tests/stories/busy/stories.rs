//! Loads that the search does not draw, at a node with a cap.

use tidewire_protocol::wire::{Description, Held, Pull};
use tidewire_protocol::{Config, Message, Salt, Verdict};
use tidewire_transaction::{Slice, Transaction};

use crate::network::Network;
use crate::overload::payment;
use crate::*;

/// Alice has a cap of 200 kB/s.
fn capped(seeds: &[&[usize]], listens: impl Fn(usize) -> bool) -> Network {
    Network::new(seeds, |node, config| {
        config.listens = listens(node);
        config.max_upload = 200_000.try_into().ok().filter(|_| node == ALICE);
    })
}

/// Gives her a batch, and lets so many seconds pass. Returns how many she has refused.
fn refused(network: &mut Network, count: usize, pause: u64) -> usize {
    let is_refused = |_: &usize| {
        let payment = payment(network);
        let ticket = network.submit(ALICE, &payment);
        network.verdict(ticket) != Some(Verdict::Held)
    };
    let refused = (0..count).filter(is_refused).count();
    network.run_for(seconds(pause));
    refused
}

fn accept_large(network: &mut Network, count: u32) {
    let large = |serial: u32| Transaction::new(network.now_ms() + u64::from(serial), &[], &[7; 16_000]).unwrap();
    let all = Vec::from_iter((0..count).map(large));
    all.iter().for_each(|it| network.accept(ALICE, it));
}

#[test]
fn a_light_load_reaches_every_dialler_while_a_backlog_leaves() {
    let mut network = capped(&[&[], &[ALICE], &[ALICE], &[ALICE]], |node| node == ALICE);
    network.cut_off([ALICE]);
    accept_large(&mut network, 400);
    network.run_for(seconds(15));
    network.heal();
    network.run_for(seconds(12));
    let live = network.offer(ALICE, 10, seconds(5));
    network.run_for(seconds(5));
    assert!(live.len() == 50 && (1..4).all(|node| network.holds_all(node, &live)));
}

#[test]
fn small_bursts_for_two_peers_are_not_rationed() {
    let mut network = capped(&[&[BOB, CAROL], &[], &[]], |node| node != ALICE);
    assert_eq!([(); 15].map(|()| refused(&mut network, 400, 4)), [0; 15]);
}

#[test]
fn a_window_lapses_though_each_batch_of_a_light_load_overruns_it() {
    let mut network = capped(&[&[BOB], &[]], |node| node != ALICE);
    network.offer(ALICE, 4000, seconds(8));
    let refusals = Vec::from_iter((0..20).map(|_| refused(&mut network, 400, 2)));
    assert_eq!(refusals[10..], [0; 10]);
}

/// She holds it from an earlier run, so nothing tells her that she accepted it herself.
#[test]
fn history_leaves_though_clients_fill_the_cap_for_good() {
    let mut network = capped(&[&[]], |_| true);
    let stamp = network.now_ms() - 60_000;
    let history = Vec::from_iter((0..1000).map(|at| Transaction::new(stamp + 10 * at, &[], &[7; 400]).unwrap()));
    history.iter().for_each(|payment| network.salvage(ALICE, payment));
    let bob = network.join(dialler(), &[ALICE]);
    network.offer(ALICE, 4000, seconds(40));
    assert!(network.holds_all(bob, &history));
}

/// A known issue: `journal/bugs/open/T269-strangers-cost-clients-their-rate.md`. Nothing tells them from diallers that have no other way.
#[test]
#[should_panic(expected = "they have cost")]
fn a_crowd_of_strangers_should_leave_clients_their_usual_rate() {
    let mut network = capped(&[&[BOB], &[]], |_| true);
    (0..65).for_each(|_| assert_eq!(refused(&mut network, 50, 1), 0));
    (0..16).for_each(|_| _ = network.join(dialler(), &[ALICE]));
    let refusals = Vec::from_iter((0..90).map(|_| refused(&mut network, 50, 1)));
    assert!(refusals[30..].iter().sum::<usize>() < 60 * 50 / 10, "they have cost {refusals:?}");
}

/// Alice has a cap of 200 kB/s, and dials three peers. Carol's own line takes 5 kB/s, so she falls ever further behind.
/// Returns how many of so many payments of 1 kB a second Alice accepts in her third minute.
fn accepted_beside_a_slow_peer(rate: usize) -> usize {
    let mut network = capped(&[&[BOB, CAROL, 3], &[], &[], &[BOB]], |_| true);
    network.limit_downlink(CAROL, 5000);
    let mut accepted = 0;
    for step in 0..1800 {
        for serial in 0..rate / 10 {
            let payment = Transaction::new(network.now_ms(), &[], &[serial as u8; 1000]).unwrap();
            let ticket = network.submit(ALICE, &payment);
            accepted += usize::from(step >= 1200 && network.verdict(ticket) == Some(Verdict::Held));
        }
        network.run_for(milliseconds(100));
    }
    assert!(4 * network.fetched(CAROL) < network.fetched(BOB), "she has kept up");
    accepted
}

#[test]
fn a_peer_that_falls_behind_by_its_own_fault_costs_clients_nothing() {
    assert_eq!(accepted_beside_a_slow_peer(40), 60 * 40);
}

#[test]
fn and_leaves_them_half_of_a_cap_that_they_overload() {
    let accepted = accepted_beside_a_slow_peer(400);
    assert!(accepted > 60 * 200 / 2, "only {accepted}");
}

/// It pulls the oldest again and again, as fast as the cap allows.
#[test]
fn a_stranger_that_never_gains_leaves_clients_their_usual_rate() {
    let mut network = capped(&[&[BOB], &[]], |_| true);
    let first = Slice::containing(network.now_ms());
    accept_large(&mut network, 10);
    (0..95).for_each(|_| assert_eq!(refused(&mut network, 50, 1), 0));
    let mallory = network.join(dialler(), &[ALICE]);
    network.run_for(seconds(5));
    network.make_puppet(mallory);
    let slices = vec![Held { slice: first, description: Description::First(0) }];
    let pull = Pull { limit: 200, insists: true, salt: Salt([0; 2]), slices };
    let refusals = (0..150).map(|_| {
        network.forge(mallory, ALICE, Message::Pull(pull.clone()));
        network.forge(mallory, ALICE, Message::Pull(pull.clone()));
        refused(&mut network, 50, 1)
    });
    let refusals = Vec::from_iter(refusals);
    assert!(refusals.iter().sum::<usize>() < 150 * 50 / 10, "it has cost {refusals:?}");
    assert!(network.peers(ALICE, |_| true).contains(&mallory));
}

fn dialler() -> Config {
    Config { discovers: false, ..Config::default() }
}
