use tidewire_protocol::{CloseReason, Config, Event, Message, Traffic};

use crate::interceptors::{never_pull, withhold_bodies};
use crate::network::Network;
use crate::*;

#[test]
fn a_transaction_crosses_a_line_of_nodes_without_any_repair() {
    let mut network = Network::line(4);
    let transaction = network.transaction();
    network.accept(ALICE, &transaction);
    network.run_for(milliseconds(500));
    network.assert_everywhere(&[transaction]);
    network.run_for(seconds(10));
    assert!((0..4).all(|node| network.events(node, Event::Pull) == 0));
}

#[test]
fn four_times_the_links_cost_almost_nothing_more() {
    let overhead = |outbound| {
        let mut network = Network::mesh(24, |_, config| config.outbound = outbound);
        let before = network.overhead();
        let transactions = network.load(&[0, 5, 10, 15, 20], 4000, seconds(4));
        network.run_for(seconds(2));
        network.assert_everywhere(&transactions);
        network.assert_no_duplicates_but_collisions();
        (network.overhead() - before) as f64 / (24 * transactions.len()) as f64
    };
    let (few, many) = (overhead(5), overhead(20));
    assert!(many < 12.0 && many < few * 1.1, "{few} B with 5 links, {many} B with 20");
}

#[test]
fn a_listener_that_naps_passes_a_batch_on_at_every_fifth_nap() {
    let (mut network, batches) = (Network::line(3), std::rc::Rc::new(std::cell::Cell::new(0)));
    (0..3).for_each(|node| network.let_nap(node, milliseconds(16)));
    let counted = batches.clone();
    network.intercept(BOB, move |to, message| {
        counted.update(|count| count + usize::from(to == 2 && matches!(message, Message::Announce(_))));
        Some(message)
    });
    let transactions = network.load(&[ALICE], 2000, seconds(8));
    network.run_for(milliseconds(500));
    network.assert_everywhere(&transactions);
    assert!((95..=105).contains(&batches.get()), "{batches:?}");
    assert!((0..3).all(|node| network.events(node, Event::Pull) == 0 && network.status(node).caught_up));
}

#[test]
fn a_peer_that_announces_and_withholds_only_delays_a_transaction() {
    let mut network = Network::new(&[&[], &[ALICE, MALLORY], &[], &[]], |_, _| {});
    network.intercept(MALLORY, withhold_bodies);
    let transaction = network.transaction();
    network.accept(MALLORY, &transaction);
    network.run_for(milliseconds(200));
    network.accept(ALICE, &transaction);

    network.run_for(seconds(1));
    assert!(!network.holds(BOB, &transaction), "Bob asks one peer at a time");
    network.run_for(milliseconds(700));
    assert!(network.holds(BOB, &transaction));
    assert_eq!((network.events(BOB, Event::RequestStalled), network.events(BOB, Event::Pull)), (1, 0));
}

#[test]
fn the_flood_finds_a_way_up_from_nodes_that_joined_later() {
    let founders: [&[usize]; 5] = [&[1, 2], &[2, 3], &[3, 4], &[4, 0], &[0, 1]];
    let mut network = Network::new(&founders, |_, _| {});
    let later = [[0, 1], [2, 3]].map(|seeds| network.join(Config::default(), &seeds));
    let last = network.join(Config::default(), &later);
    network.run_for(seconds(5));
    let submitters = [[0, 1, 2, 3, 4].repeat(2), vec![last]].concat();
    network.load(&submitters, 200, seconds(10));

    let transaction = network.transaction();
    network.accept(last, &transaction);
    network.run_for(milliseconds(1500));
    network.assert_everywhere(&[transaction]);
}

#[test]
fn a_peer_that_pushes_unrequested_bodies_loses_its_link() {
    let mut network = Network::line(2);
    let extra = network.transaction();
    network.intercept(ALICE, move |_, mut message| {
        if let Message::Bodies { transactions, .. } = &mut message {
            transactions.push(extra.clone());
        }
        Some(message)
    });
    let transaction = network.transaction();
    network.accept(ALICE, &transaction);
    network.run_for(milliseconds(300));
    assert_eq!(network.close_reasons(BOB), [CloseReason::Violation("transactions that were not requested")]);
}

#[test]
fn a_link_between_listeners_carries_the_flood_up_as_well_as_down_and_nothing_back() {
    for (origin, far_end) in [(ALICE, MALLORY), (MALLORY, ALICE)] {
        let mut network = Network::line(4);
        (0..4).for_each(|node| network.intercept(node, never_pull));
        let transactions = network.load(&[origin], 500, seconds(2));
        network.run_for(seconds(1));
        assert!(network.holds_all(far_end, &transactions));
        assert_eq!(network.received(origin, Traffic::Announcements), 0);
    }
}

#[test]
fn a_rewind_covers_what_came_in_the_last_two_seconds_whatever_its_stamp() {
    let mut network = Network::line(2);
    let late = |network: &mut Network| network.stamped(network.now_ms() - 60_000, &[]);
    let transactions = network.load_with(&[ALICE], 100, seconds(4), late);
    let newcomer = network.join(Config::default(), &[BOB]);
    network.intercept(newcomer, never_pull);
    network.run_for(seconds(1));
    assert!(network.holds_all(newcomer, &transactions[260..]));
    assert!(!transactions[..180].iter().any(|transaction| network.holds(newcomer, transaction)));
}
