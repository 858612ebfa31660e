//! Heavy loads and long lines through full nodes.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::Room;
use tidewire_transaction::Transaction;

use crate::bypass::around_a_full_node;
use crate::network::Network;
use crate::one_stamp::{family, time_to_hold};
use crate::overload::payment;
use crate::*;

/// Alice is full, and all that links Bob and Carol.
const ENDS: &[&[usize]] = &[&[], &[ALICE], &[ALICE]];

/// If Carol trickles more than Bob, the counts never show that she lacks any.
#[test]
fn a_slice_that_keeps_gaining_crosses_meanwhile() {
    for hers in [0, 3] {
        let mut network = around_a_full_node(ENDS, |_, _| {});
        let (stamp, mut his) = (network.now_ms() + 90_000, Vec::new());
        for second in 0..30 {
            for node in [vec![BOB], vec![CAROL; hers]].concat() {
                let payment = network.stamped(stamp, &[]);
                network.accept(node, &payment);
                his.extend((node == BOB).then_some(payment));
            }
            network.run_for(seconds(1));
            assert!(second < 10 || network.holds(CAROL, &his[second - 10]), "after {second} s, beside {hers}");
        }
    }
}

#[test]
fn long_chains_under_one_stamp_cross_from_either_side_or_both() {
    for counts in [[50_000, 0], [20_000, 6000], [12_000, 12_000]] {
        let mut network = around_a_full_node(ENDS, |_, _| {});
        let stamp = network.now_ms() - 50_000;
        for (node, count) in [BOB, CAROL].into_iter().zip(counts) {
            family(stamp, node as u8, count, 1).iter().for_each(|payment| network.accept(node, payment));
        }
        let took = time_to_hold(&mut network, &[BOB, CAROL], stamp, counts[0] + counts[1]);
        assert!(took.is_ok(), "{counts:?}: {took:?}");
    }
}

/// Both lines have a round trip of 200 ms. Bob has a fourth node to send him receipts.
fn keeps_up_with(rate: u32) -> bool {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE], &[BOB]], |_, _| {});
    network.starve(ALICE, milliseconds(100));
    network.run_for(seconds(15));
    let accepted = network.load_with(&[BOB], rate, seconds(40), payment);
    network.run_for(seconds(12));
    network.holds_all(CAROL, &accepted)
}

#[test]
fn it_keeps_up_with_two_thousand_a_second_over_long_lines() {
    assert!(keeps_up_with(2000));
}

#[test]
fn and_with_the_peak() {
    assert!(keeps_up_with(7000), "it falls behind");
}

/// N45.
#[test]
fn so_do_two_in_a_row() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[4], &[BOB], &[ALICE]], |_, it| it.discovers = false);
    network.pool(4).room = Room::Full;
    network.starve(ALICE, milliseconds(100));
    network.run_for(seconds(15));
    let accepted = network.load_with(&[BOB], 7000, seconds(20), payment);
    network.run_for(seconds(12));
    assert!(network.holds_all(CAROL, &accepted), "it falls behind");
}

/// Both lines have a round trip of 400 ms.
fn over_long_lines() -> Network {
    let mut network = around_a_full_node(ENDS, |_, _| {});
    network.starve(ALICE, milliseconds(300));
    network.run_for(seconds(15));
    network
}

/// Bob accepts twenty megabytes while he is cut off. They are given 30 s.
fn burst_of_large_ones(network: &mut Network) -> Vec<Transaction> {
    let large =
        |it: &mut Network| Transaction::new(it.now_ms(), &[], &it.transaction().id().hash.repeat(1875)).unwrap();
    network.cut_off([BOB]);
    let accepted = network.load_with(&[BOB], 110, seconds(3), large);
    network.heal();
    network.run_for(seconds(30));
    accepted
}

#[test]
fn large_payments_cross_long_lines_in_time() {
    let mut network = over_long_lines();
    let accepted = burst_of_large_ones(&mut network);
    assert!(network.holds_all(CAROL, &accepted));
}

/// Each spends those of the last three whose stamps are not later.
#[test]
fn so_do_payments_that_spend_each_other_with_stamps_scattered_over_four_minutes() {
    let (mut network, mut random, mut all) = (over_long_lines(), ChaCha8Rng::seed_from_u64(1), Vec::new());
    let mut child = |it: &mut Network| {
        let stamp = it.now_ms().saturating_add_signed(random.random_range(-115_000..115_000));
        let parents = all.iter().rev().take(3).filter(|it: &&Transaction| it.id().created_ms <= stamp);
        let child = it.stamped(stamp, &Vec::from_iter(parents));
        all.push(child.clone());
        child
    };
    let mut earlier = Vec::new();
    for _ in 0..4 {
        let accepted = network.load_with(&[BOB], 60, seconds(25), &mut child);
        assert!(network.holds_all(CAROL, &std::mem::replace(&mut earlier, accepted)));
    }
}

/// Bob dials Alice, who dials Carol. He may also have a full peer of his own, which leads nowhere.
#[test]
fn what_a_full_node_has_accepted_gets_past_a_full_neighbour() {
    for seeds in [&[&[CAROL][..], &[ALICE], &[]][..], &[&[CAROL], &[ALICE], &[], &[BOB]]] {
        let mut network = around_a_full_node(seeds, |_, _| {});
        (3..seeds.len()).for_each(|node| network.pool(node).room = Room::Full);
        network.cut_off([BOB]);
        let his = network.load(&[BOB], 100, seconds(20));
        network.pool(BOB).room = Room::Full;
        network.load(&[CAROL], 100, seconds(10));
        network.heal();
        network.run_for(seconds(30));
        assert!(network.holds_all(CAROL, &his), "among {} nodes", seeds.len());
    }
}

#[test]
fn and_what_it_was_only_handed() {
    let mut network = Network::line(5);
    network.run_for(seconds(15));
    (1..4).for_each(|node| network.pool(node).room = Room::Full);
    network.run_for(seconds(10));
    let payment = network.transaction();
    network.salvage(2, &payment);
    network.run_for(seconds(30));
    assert!(network.holds(0, &payment), "it has not crossed");
}

#[test]
fn loads_do_not_shrink_for_the_length_of_the_lines() {
    let mut network = around_a_full_node(ENDS, |_, _| {});
    network.starve(ALICE, milliseconds(500));
    network.run_for(seconds(15));
    let accepted = network.load(&[BOB], 5, seconds(50));
    network.run_for(seconds(20));
    assert!(network.holds_all(CAROL, &accepted));
}

#[test]
fn full_nodes_that_each_have_a_submission_of_their_own_do_not_cut_a_row() {
    let mut network = Network::line(10);
    network.run_for(seconds(15));
    (1..9).for_each(|node| network.pool(node).room = Room::Full);
    let mut accepted = Vec::new();
    for node in 1..9 {
        network.cut_off([node]);
        network.pool(node).room = Room::Plenty;
        accepted.extend(network.load(&[node], 1, seconds(1)));
        network.run_for(seconds(10));
        network.pool(node).room = Room::Full;
        network.heal();
    }
    network.run_for(seconds(10));
    for _ in 0..4 {
        accepted.extend(network.load(&[0], 1, seconds(1)));
        network.run_for(seconds(29));
        assert!(network.holds_all(9, &accepted));
    }
}

#[test]
fn walks_that_have_ended_do_not_pass_over_what_either_end_gains_later() {
    let mut network = around_a_full_node(ENDS, |_, _| {});
    let (stamp, mut count) = (network.now_ms() - 10_000, 0);
    for (round, counts) in [[6000, 0], [0, 1], [1, 1]].into_iter().enumerate() {
        for (node, more) in [BOB, CAROL].into_iter().zip(counts) {
            family(stamp, (3 * round + node) as u8, more, 0).iter().for_each(|payment| network.accept(node, payment));
            count += more;
        }
        assert!(time_to_hold(&mut network, &[BOB, CAROL], stamp, count).is_ok(), "in round {round}");
        network.run_for(seconds(3));
    }
}

#[test]
fn a_long_chain_under_one_stamp_crosses_though_its_holder_is_full_too() {
    let mut network = around_a_full_node(ENDS, |_, _| {});
    network.cut_off([BOB]);
    let stamp = network.now_ms() - 50_000;
    family(stamp, 0, 40_000, 1).iter().for_each(|payment| network.accept(BOB, payment));
    network.pool(BOB).room = Room::Full;
    network.heal();
    time_to_hold(&mut network, &[CAROL], stamp, 40_000).unwrap();
}

/// T81.
#[test]
fn large_payments_reach_all_of_five_distant_peers_in_time_too() {
    let mut network = around_a_full_node(&[&[&[][..]][..], &[&[ALICE][..]; 5]].concat(), |_, it| it.discovers = false);
    network.starve(ALICE, milliseconds(300));
    network.run_for(seconds(15));
    let accepted = burst_of_large_ones(&mut network);
    assert!((CAROL..=5).all(|node| network.holds_all(node, &accepted)), "they have not crossed");
}

/// Each node gets a processor only now and then. Both ends have a backlog, so counts show little of it.
#[test]
fn scattered_backlogs_cross_slow_nodes_both_ways_and_leave_no_tail() {
    let mut network = around_a_full_node(ENDS, |_, _| {});
    let mut random = ChaCha8Rng::seed_from_u64(1);
    [170, 130, 110].into_iter().enumerate().for_each(|(node, turn)| network.ration(node, milliseconds(turn)));
    network.cut_off([ALICE]);
    let accepted = network.load_with(&[BOB, CAROL], 50, seconds(20), |it| {
        let error_ms = if random.random() { random.random_range(-100_000..100_000) } else { 0 };
        it.stamped(it.now_ms().saturating_add_signed(error_ms), &[])
    });
    network.heal();
    network.load(&[BOB, CAROL], 10, seconds(13));
    assert!(network.holds_all(BOB, &accepted) && network.holds_all(CAROL, &accepted));
}
