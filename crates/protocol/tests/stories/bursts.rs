//! A peer's own clients fill its line, so it has announced more than has come. The node has whole outbound peers besides.

use tidewire_protocol::Config;
use tidewire_transaction::Transaction;

use crate::interceptors::withhold_bodies;
use crate::network::Network;
use crate::unproven::run_without_404;
use crate::*;

const HOLDER: usize = 3;
const LINE: u32 = 125_000;

/// Alice, Bob and Carol have dialled each other and their `other_seeds`. The holder dials the `dialled`, or else listens.
fn beside_three(other_seeds: &[usize], dialled: &[usize]) -> Network {
    let mut network = Network::watched(1);
    let config = |listens| Config { listens, discovers: false, ..Config::default() };
    for seeds in [[BOB, CAROL], [ALICE, CAROL], [ALICE, BOB]] {
        network.join(config(true), &seeds);
    }
    network.join(config(dialled.is_empty()), dialled);
    other_seeds.iter().for_each(|&seed| network.introduce(ALICE, seed));
    network.limit_uplink(HOLDER, LINE);
    network.send_buffer = 64_000;
    network.run_for(seconds(10));
    network
}

/// It takes the holder's line so many seconds.
fn accept_burst(network: &mut Network, duration: usize, size: usize) -> Vec<Transaction> {
    let payment = |at: usize| Transaction::new(network.now_ms(), &[], &at.to_le_bytes().repeat(size / 8)).unwrap();
    let burst = Vec::from_iter((0..duration * LINE as usize / size).map(payment));
    burst.iter().for_each(|it| network.accept(HOLDER, it));
    burst
}

fn denies_all_it_lacks(network: &Network, node: usize) -> bool {
    network.is_whole(node) && network.status(node).unproven_ms.is_empty()
}

/// W180.
#[test]
fn a_diallers_burst_is_denied_only_while_it_could_be_on_its_way() {
    for dialled in [&[ALICE][..], &[ALICE, BOB, CAROL]] {
        let mut network = beside_three(&[], dialled);
        let burst = accept_burst(&mut network, 20, 400);
        network.run_for(seconds(4));
        for tenth in 40.. {
            assert!(tenth < 900, "it has not come");
            dialled.iter().for_each(|&node| network.assert_undenied(node, &burst));
            if dialled.iter().all(|&node| network.holds_all(node, &burst)) {
                break;
            }
            network.run_for(milliseconds(100));
        }
        network.run_for(seconds(8));
        assert!(dialled.iter().all(|&node| denies_all_it_lacks(&network, node)));
    }
}

#[test]
fn nor_after_that_dialler_has_died() {
    let mut network = beside_three(&[], &[ALICE]);
    let burst = accept_burst(&mut network, 20, 400);
    network.run_for(seconds(8));
    network.kill(HOLDER);
    run_without_404(&mut network, ALICE, &burst, 60);
    network.revive(HOLDER, true, None);
    network.run_for(seconds(60));
    assert!(network.holds_all(ALICE, &burst) && denies_all_it_lacks(&network, ALICE));
}

#[test]
fn a_dialler_that_only_announces_a_burst_stops_no_denials() {
    let mut network = beside_three(&[], &[ALICE]);
    network.intercept(HOLDER, withhold_bodies);
    accept_burst(&mut network, 20, 400);
    for _ in 0..200 {
        network.run_for(milliseconds(100));
        assert!(denies_all_it_lacks(&network, ALICE));
    }
}

#[test]
fn nor_does_one_that_promptly_sends_hundreds_of_late_stamps_a_second() {
    let mut network = beside_three(&[], &[ALICE]);
    for _ in 0..100 {
        network.load_with(&[HOLDER], 400, milliseconds(100), |it| it.stamped(it.now_ms() - 20_000, &[]));
        assert!(denies_all_it_lacks(&network, ALICE));
    }
}

/// W177.
#[test]
fn the_rest_of_a_seeds_burst_is_not_denied_however_long_that_has_been_dead() {
    let mut network = beside_three(&[HOLDER], &[]);
    let burst = accept_burst(&mut network, 40, 2000);
    network.run_for(seconds(4));
    network.kill(HOLDER);
    run_without_404(&mut network, ALICE, &burst, 60);
    network.revive(HOLDER, true, None);
    network.run_for(seconds(90));
    assert!(network.holds_all(ALICE, &burst) && denies_all_it_lacks(&network, ALICE));
}
