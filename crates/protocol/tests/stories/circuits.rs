//! A full node carries between its peers what it cannot keep.

use tidewire_protocol::wire::{Cell, Features, Reason, Setup, Source, Step};
use tidewire_protocol::{CloseReason, Config, Message, Room, Salt, Traffic};
use tidewire_transaction::Transaction;

use crate::bypass::around_a_full_node;
use crate::interceptors::withhold_bodies;
use crate::network::Network;
use crate::*;

const DAVE: usize = 3;

/// Alice is full, and all that links Dave with Bob, who also has Carol. He dials Alice, or she dials him.
const LAYOUTS: [&[&[usize]]; 2] = [&[&[], &[ALICE, CAROL], &[], &[ALICE]], &[&[BOB], &[CAROL], &[], &[ALICE]]];

/// For stories of what a full node does not let past.
pub fn without_circuits(_node: usize, config: &mut Config) {
    config.features = config.features.without(Features::CIRCUITS);
}

/// The step of a circuit that a message is, if any.
pub fn step(message: &Message) -> Option<&Step> {
    if let Message::Circuit(cell) = message { Some(&cell.step) } else { None }
}

/// What a dialler sends to open its circuit of this number, for a node that it has made up.
pub fn open(number: u64) -> Message {
    let (features, salt) = (Features::ALL, Salt([number, 2]));
    let setup = Setup { hops: u8::MAX, features, salt, name: Source(7), path: number + 1, round_trip_ms: 0 };
    Cell { label: 1_000_001 + 2 * number, step: Step::Open(setup) }.into()
}

/// A message along that.
pub fn along(number: u64, message: Message) -> Message {
    Cell { label: 1_000_001 + 2 * number, step: Step::Carry(message) }.into()
}

#[track_caller]
fn assert_carried(network: &mut Network, accepted: &[Transaction], within: u64) {
    network.run_for(seconds(within));
    for node in [BOB, CAROL, DAVE] {
        let lacking = accepted.iter().filter(|it| !network.holds(node, it)).count();
        assert_eq!(lacking, 0, "node {node} lacks {lacking} of {}", accepted.len());
    }
    assert!(!accepted.iter().any(|it| network.holds(ALICE, it)));
}

/// A node with free slots tries its seeds again, and closes those links as duplicates.
#[track_caller]
fn assert_no_link_lost(network: &Network) {
    assert_eq!((0..4).flat_map(|node| network.close_reasons(node)).find(|it| **it != CloseReason::Duplicate), None);
}

#[test]
fn payments_cross_it_both_ways_within_ten_seconds_and_no_link_is_the_worse() {
    for (seeds, rate) in LAYOUTS.into_iter().flat_map(|seeds| [(seeds, 10), (seeds, 1000)]) {
        let mut network = around_a_full_node(seeds, |_, _| {});
        let accepted = network.load(&[CAROL, DAVE], rate, seconds(20));
        assert_carried(&mut network, &accepted, 10);
        assert_no_link_lost(&network);
        network.run_for(seconds(30));
        assert!(network.is_whole(BOB) && network.is_whole(CAROL));
    }
}

#[test]
fn so_do_those_with_wrong_stamps_and_as_many_on_either_side() {
    let mut network = around_a_full_node(LAYOUTS[1], |_, _| {});
    let mut accepted = Vec::new();
    for (error_ms, node) in [-100_000, 0, 100_000].into_iter().flat_map(|it| [(it, CAROL), (it, DAVE)]) {
        accepted.push(network.stamped(network.now_ms().saturating_add_signed(error_ms), &[]));
        network.accept(node, accepted.last().unwrap());
    }
    assert_carried(&mut network, &accepted, 12);
}

#[test]
fn so_do_chains_on_either_side() {
    let mut network = around_a_full_node(LAYOUTS[1], |_, _| {});
    let mut chains = [CAROL, DAVE].map(|node| (node, network.load(&[node], 1, seconds(1))));
    for step in 0..6000 {
        let (node, chain) = &mut chains[usize::from(step % 7 < 3 + step / 100 % 2)];
        chain.push(network.child_of(&[chain.last().unwrap()]));
        network.accept(*node, chain.last().unwrap());
        network.run_for(milliseconds(3));
    }
    assert_carried(&mut network, &chains.map(|(_, chain)| chain).concat(), 15);
}

#[test]
fn so_do_large_ones() {
    let mut network = around_a_full_node(LAYOUTS[1], |_, _| {});
    let accepted: Vec<_> =
        (0..50).map(|fill| Transaction::new(network.now_ms(), &[], &[fill; 60_000]).unwrap()).collect();
    accepted.iter().for_each(|it| network.accept(DAVE, it));
    assert_carried(&mut network, &accepted, 15);
}

#[test]
fn nothing_is_denied_while_a_backlog_crosses() {
    let mut network = around_a_full_node(LAYOUTS[1], |_, _| {});
    network.load(&[CAROL], 1000, seconds(30));
    network.cut_off([DAVE]);
    let his = network.load(&[DAVE], 1000, seconds(30));
    network.heal();
    for _ in 0..300 {
        network.run_for(milliseconds(100));
        if network.holds(BOB, &his[1000]) {
            network.assert_undenied(BOB, &his);
        }
    }
    assert_carried(&mut network, &his, 0);
}

#[test]
fn a_peer_that_sends_no_bodies_or_answers_no_probe_holds_up_no_other_for_long() {
    let ignore_probes = |_, it: Message| (!matches!(it.payload(), Message::Echo(_) | Message::Parts(_))).then_some(it);
    for interceptor in [withhold_bodies, ignore_probes] {
        let mut network = around_a_full_node(&[&[BOB], &[CAROL], &[], &[ALICE], &[ALICE]], |_, _| {});
        network.intercept(4, interceptor);
        network.load(&[4], 10, seconds(1));
        let his = network.load(&[DAVE], 10, seconds(1));
        assert_carried(&mut network, &his, 25);
    }
}

#[test]
fn peers_that_have_another_way_are_brought_nothing_and_go_on_denying() {
    let mut network = around_a_full_node(&[&[], &[ALICE, CAROL], &[ALICE, DAVE], &[ALICE, BOB]], |_, _| {});
    let before = network.received(ALICE, Traffic::Duplicates);
    let loads = network.overhear(ALICE, |_, it| matches!(step(it), Some(Step::Carry(_))));
    for _ in 0..200 {
        network.load(&[BOB, CAROL, DAVE], 500, milliseconds(100));
        assert!([BOB, CAROL, DAVE].iter().all(|&node| network.is_whole(node)));
    }
    assert!(loads.borrow().is_empty());
    assert!(network.received(ALICE, Traffic::Duplicates) - before < 10_000);
}

#[test]
fn nodes_that_are_all_full_spend_next_to_nothing_on_circuits() {
    let mut network = Network::mesh(4, |_, _| {});
    for node in 0..4 {
        network.load(&[DAVE], 100, seconds(20));
        network.pool(node).room = Room::Full;
    }
    let answers = network.overhear(BOB, |_, it| step(it).is_some());
    network.run_for(seconds(20));
    assert!(answers.borrow().iter().map(|(_, it)| it.encoded_size()).sum::<usize>() < 20 * 100);
}

#[test]
fn a_carrier_keeps_to_the_cap_on_uploads() {
    let mut network =
        around_a_full_node(LAYOUTS[1], |node, it| it.max_upload = [20_000, 0, 0, 0][node].try_into().ok());
    // All at once, before he can find that they do not leave in time.
    let his = network.load(&[DAVE], 5000, seconds(2));
    network.run_for(seconds(8));
    let before = network.fetched(BOB);
    network.run_for(seconds(30));
    assert!(network.fetched(BOB) - before <= 33 * 20_000);
    assert_carried(&mut network, &his, 90);
}

#[test]
fn a_node_that_gets_room_while_it_carries_catches_up_and_loses_no_link() {
    for tenths in 0..12 {
        let mut network = around_a_full_node(LAYOUTS[0], |_, _| {});
        let accepted = network.load(&[BOB, DAVE], 200, seconds(8) + milliseconds(100 * tenths));
        network.pool(ALICE).room = Room::Plenty;
        network.run_for(seconds(10));
        network.assert_everywhere(&accepted);
        assert_no_link_lost(&network);
    }
}

/// H76. Bob reads no bodies, and Carol sends him 60 kB at a time, along three circuits.
#[test]
fn a_carrier_takes_no_more_than_a_megabyte_for_a_peer_that_does_not_read() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE]], |_, _| {});
    network.make_puppet(CAROL);
    network.deafen(BOB);
    let closings = network.overhear(ALICE, |to, it| to == CAROL && matches!(step(it), Some(Step::Close { .. })));
    let transactions = vec![Transaction::new(network.now_ms(), &[], &[0; 60_000]).unwrap()];
    let bodies = Message::Bodies { reason: Reason::Pulled, transactions };
    (0..3).for_each(|number| network.forge(CAROL, ALICE, open(number)));
    network.run_for(seconds(1));
    closings.take();
    for sent in 0..18 {
        assert!(closings.borrow().is_empty(), "after only {sent}");
        network.forge(CAROL, ALICE, along(sent % 3, bodies.clone()));
        network.run_for(milliseconds(100));
    }
    assert_eq!(closings.borrow().len(), 1);
    assert_eq!(network.close_reasons(ALICE), []);
}

/// Bob wants one link, and has it to Alice. Nothing passes her, and he learns of Carol only afterwards.
#[test]
fn a_full_peer_takes_no_outbound_slot_and_gains_no_new_draw_by_having_room_again() {
    let mut network = Network::new(&[&[], &[ALICE], &[], &[]], |_, config| config.outbound = 1);
    [CAROL, DAVE].into_iter().for_each(|listener| network.introduce(BOB, listener));
    let peers = [Room::Plenty, Room::Full, Room::Plenty, Room::Full].map(|room| {
        network.pool(ALICE).room = room;
        network.run_for(seconds(20));
        network.peers(BOB, |_| true)
    });
    assert_eq!(peers.each_ref().map(|it| it.len()), [1, 2, 2, 2]);
    assert_eq!(network.dials(BOB), 2);
}
