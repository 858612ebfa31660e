use tidewire_protocol::{CloseReason, Config, Event, Message, Room, Traffic};

use crate::meddlers::{never_announce, never_pull, withhold_bodies};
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
        assert!((0..24).all(|node| network.received(node, Traffic::Duplicates) == 0));
        (network.overhead() - before) as f64 / (24 * transactions.len()) as f64
    };
    let (few, many) = (overhead(5), overhead(20));
    assert!(many < 12.0 && many < few * 1.1, "{few} B with 5 links, {many} B with 20");
}

#[test]
fn a_peer_that_announces_and_withholds_only_delays_a_transaction() {
    let mut network = Network::new(&[&[], &[ALICE, MALLORY], &[], &[]], |_, _| {});
    network.meddle(MALLORY, withhold_bodies);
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
fn an_upstream_peer_that_stops_announcing_is_replaced_within_seconds() {
    let mut network = Network::mesh(8, |_, _| {});
    let follower = network.join(Config::default(), &[0, 1, 2, 3, 4, 5, 6, 7]);
    network.run_for(seconds(5));
    let silent = *network.upstream(follower).first().unwrap();
    network.meddle(silent, never_announce);
    let others: Vec<_> = (0..8).filter(|&node| node != silent).collect();
    let transactions = network.load(&others, 200, seconds(4));

    let upstream = network.upstream(follower);
    assert!(upstream.len() == 1 && !upstream.contains(&silent), "{silent} is still among {upstream:?}");
    network.run_for(seconds(8));
    network.assert_everywhere(&transactions);
}

#[test]
fn a_new_upstream_peer_announces_what_was_missed_while_the_old_one_was_silent() {
    let mut network = Network::new(&[&[], &[ALICE], &[ALICE], &[ALICE]], |_, _| {});
    let follower = network.join(Config::default(), &[1, 2, 3]);
    let mut transactions = network.load(&[ALICE], 200, seconds(5));
    network.cut_off(network.upstream(follower));
    // So that no pull can bring any of them.
    network.meddle(follower, never_pull);
    transactions.extend(network.load(&[ALICE], 200, seconds(2)));
    network.run_for(milliseconds(600));
    assert!(transactions.iter().all(|transaction| network.holds(follower, transaction)));
}

#[test]
fn a_node_with_a_full_pool_sends_its_subscribers_elsewhere_at_once() {
    let mut network = Network::mesh(8, |_, _| {});
    let (full, count) = (*network.upstream(ALICE).first().unwrap(), network.upstream(ALICE).len());
    network.pool(full).room = Room::Full;
    network.run_for(milliseconds(300));
    let upstream = network.upstream(ALICE);
    assert!(upstream.len() == count && !upstream.contains(&full), "{full} is still among {upstream:?}");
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
fn a_listener_declines_subscribers_beyond_its_budget_and_they_go_elsewhere() {
    let network = Network::mesh(10, |_, config| config.max_downstream = 3);
    for node in 0..10 {
        assert!((2..=3).contains(&network.upstream(node).len()));
        assert!(network.downstream(node).len() <= 3);
    }
}

#[test]
fn inbound_peers_are_not_subscribed_to_while_there_are_outbound_ones() {
    let hub: &[usize] = &[ALICE];
    let network = Network::new(&[&[BOB, CAROL], &[], &[], hub, hub, hub, hub, hub], |_, _| {});
    assert_eq!(network.upstream(ALICE), [BOB, CAROL].into());
}

#[test]
fn a_peer_that_pushes_unrequested_bodies_loses_its_link() {
    let mut network = Network::line(2);
    let extra = network.transaction();
    network.meddle(ALICE, move |_, mut message| {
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
fn a_lone_listener_serves_more_than_its_fair_share_when_they_have_nowhere_else_to_go() {
    let seeds: Vec<&[usize]> = (0..20).map(|node| if node == ALICE { &[][..] } else { &[ALICE][..] }).collect();
    let network = Network::new(&seeds, |_, _| {});
    assert_eq!(network.downstream(ALICE).len(), 19);
}
