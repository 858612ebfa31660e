//! What only a full node holds, which takes nothing back.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::Room;
use tidewire_transaction::Transaction;

use crate::bypass::around_a_full_node;
use crate::network::Network;
use crate::one_stamp::{family, time_to_hold};
use crate::rows::row_of;
use crate::*;

/// A node of a row has room while it is cut off, and is full again when that ends.
fn apart<T>(network: &mut Network, node: usize, meanwhile: impl FnOnce(&mut Network) -> T) -> T {
    network.cut_off([node]);
    network.pool(node).room = Room::Plenty;
    let outcome = meanwhile(network);
    network.pool(node).room = Room::Full;
    network.heal();
    outcome
}

#[test]
fn what_any_node_of_a_row_was_handed_reaches_both_ends_however_long_it_has_been_full() {
    for holder in 1..=4 {
        let mut network = row_of(4, |_, _| {});
        network.run_for(seconds(100));
        let payment = network.transaction();
        network.salvage(holder, &payment);
        network.run_for(seconds(30));
        assert!(network.holds(0, &payment) && network.holds(5, &payment), "from node {holder}");
    }
}

#[test]
fn a_long_chain_under_one_stamp_leaves_a_full_node_through_two_more() {
    let mut network = row_of(3, |_, _| {});
    network.pool(4).room = Room::Full;
    let stamp = network.now_ms() - 50_000;
    apart(&mut network, 3, |it| family(stamp, 0, 20_000, 1).iter().for_each(|payment| it.accept(3, payment)));
    time_to_hold(&mut network, &[0], stamp, 20_000).unwrap();
}

#[test]
fn a_backlog_in_the_middle_of_a_row_does_not_keep_its_ends_apart() {
    let mut network = row_of(5, |node, it| it.max_upload = (20_000 * u64::from(node == 3)).try_into().ok());
    let backlog = apart(&mut network, 3, |it| it.load(&[3], 2000, seconds(20)));
    network.run_for(seconds(10));
    let accepted = network.load(&[0, 6], 2, seconds(1));
    network.run_for(seconds(30));
    assert!(!network.holds_all(0, &backlog), "it came too soon to tell");
    assert!(network.holds_all(0, &accepted) && network.holds_all(6, &accepted));
}

/// For 90 s Bob takes 20 payments a second, and Carol has more in each of their slices.
fn fewer_in_every_slice(network: &mut Network) -> Vec<Transaction> {
    let step = |_| {
        let (his, hers) = (network.transaction(), [(); 3].map(|()| network.transaction()));
        network.accept(BOB, &his);
        hers.iter().for_each(|it| network.accept(CAROL, it));
        network.run_for(milliseconds(50));
        his
    };
    (0..1800).map(step).collect()
}

#[test]
fn a_full_holder_gives_all_that_it_has_though_it_has_fewer_in_every_slice() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE]], |_, _| {});
    let his = apart(&mut network, BOB, fewer_in_every_slice);
    network.run_for(seconds(30));
    assert!(network.holds_all(CAROL, &his));
}

#[test]
fn also_where_it_has_just_as_many_by_chance() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE]], |_, _| {});
    let (mut random, now_ms) = (ChaCha8Rng::seed_from_u64(1), network.now_ms());
    let mut late = |it: &mut Network| it.stamped(now_ms - random.random_range(0..60_000), &[]);
    let [his, _] = [BOB, CAROL].map(|node| network.load_with(&[node], 1000, milliseconds(300), &mut late));
    network.run_for(seconds(30));
    assert!(network.holds_all(CAROL, &his));
}

#[test]
fn also_in_the_only_second_of_many_in_which_it_has_any() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE]], |_, _| {});
    let start = network.now_ms() - 50_000;
    let hers = Vec::from_iter((0..48).map(|at| network.stamped(start + 1024 * at, &[])));
    let his = [10_300, 30_300].map(|at| network.stamped(start + at, &[]));
    hers.iter().for_each(|it| network.accept(CAROL, it));
    his.iter().for_each(|it| network.accept(BOB, it));
    network.run_for(seconds(30));
    assert!(network.holds_all(CAROL, &his));
}

/// Whenever Carol compares, the present has moved on to some more of Bob's, which she leaves to the flood.
#[test]
fn stamps_that_are_ahead_do_not_keep_its_circuits_from_the_past() {
    // A fourth node gives Bob receipts, so that he accepts all, however late it crosses.
    cross_amid_stamps_that_are_ahead(around_a_full_node(&[&[], &[ALICE], &[ALICE], &[BOB]], |_, _| {}));
}

/// T222 and T241.
#[test]
fn and_all_are_accepted_though_its_only_peer_is_full() {
    cross_amid_stamps_that_are_ahead(around_a_full_node(&[&[], &[ALICE], &[ALICE]], |_, _| {}));
}

fn cross_amid_stamps_that_are_ahead(mut network: Network) {
    network.set_clock_error(CAROL, 8000);
    let mut lead_ms = 0;
    let mut ahead = |it: &mut Network| {
        lead_ms = (lead_ms + 7001) % 100_000;
        it.stamped(it.now_ms() + lead_ms, &[])
    };
    network.load_with(&[BOB], 1000, seconds(20), &mut ahead);
    let late = network.stamped(network.now_ms() - 60_000, &[]);
    network.accept(BOB, &late);
    network.load_with(&[BOB], 1000, seconds(30), &mut ahead);
    assert!(network.holds(CAROL, &late));
}

/// Bob drops most of what the flood brings him out of order, and so sends no receipt. Alice is full, and has a cap.
#[test]
fn a_full_node_does_not_keep_announcing_what_its_peer_is_waiting_to_pull() {
    let mut network = Network::line_with(2, |node, it| it.max_upload = [300_000, 0][node].try_into().ok());
    network.run_for(seconds(15));
    let mut accepted: Vec<Transaction> = Vec::new();
    for fill in 0..160 {
        let parents = Vec::from_iter(accepted.iter().rev().take(64).map(|it| *it.id()));
        accepted.push(Transaction::new(network.now_ms(), &parents, &[fill; 60_000]).unwrap());
        network.accept(ALICE, accepted.last().unwrap());
    }
    network.pool(ALICE).room = Room::Full;
    // Her cap needs 32 s for the flood's copies, and as long for the repair's.
    network.run_for(seconds(95));
    assert!(network.holds_all(BOB, &accepted));
}
