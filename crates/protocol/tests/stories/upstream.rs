//! Whom a node subscribes to, and who may subscribe to it.

use tidewire_protocol::{Config, Event, Room};

use crate::interceptors::{never_announce, never_pull};
use crate::network::Network;
use crate::*;

#[test]
fn an_upstream_peer_that_stops_announcing_is_replaced_within_seconds() {
    let mut network = Network::mesh(8, |_, _| {});
    let follower = network.join(Config::default(), &[0, 1, 2, 3, 4, 5, 6, 7]);
    network.run_for(seconds(5));
    let silent = *network.upstream(follower).first().unwrap();
    network.intercept(silent, never_announce);
    let others: Vec<_> = (0..8).filter(|&node| node != silent).collect();
    let mut transactions = network.load(&others, 200, seconds(4));
    let upstream = network.upstream(follower);
    assert!(upstream.len() == 1 && !upstream.contains(&silent), "{silent} is still among {upstream:?}");
    let prompt = network.load(&others, 200, seconds(1));
    assert!(network.holds_all(follower, &prompt[..40]), "the flood has not resumed");
    transactions.extend(prompt);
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
    network.intercept(follower, never_pull);
    transactions.extend(network.load(&[ALICE], 200, seconds(2)));
    network.run_for(milliseconds(600));
    assert!(transactions.iter().all(|transaction| network.holds(follower, transaction)));
}

#[test]
fn a_node_with_a_full_pool_sends_its_downstream_peers_elsewhere_at_once() {
    let mut network = Network::mesh(8, |_, _| {});
    let (full, count) = (*network.upstream(ALICE).first().unwrap(), network.upstream(ALICE).len());
    network.pool(full).room = Room::Full;
    network.run_for(milliseconds(300));
    let upstream = network.upstream(ALICE);
    assert!(upstream.len() == count && !upstream.contains(&full), "{full} is still among {upstream:?}");
}

#[test]
fn a_listener_declines_subscriptions_beyond_its_budget_and_they_go_elsewhere() {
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
fn a_lone_listener_serves_more_than_its_fair_share_when_they_have_nowhere_else_to_go() {
    let seeds: Vec<&[usize]> = (0..20).map(|node| if node == ALICE { &[][..] } else { &[ALICE][..] }).collect();
    let network = Network::new(&seeds, |_, _| {});
    assert_eq!(network.downstream(ALICE).len(), 19);
}

#[test]
fn one_good_peer_among_many_that_pass_on_nothing_is_the_next_upstream_peer_and_stays_one() {
    let mut seeds = vec![&[][..]; 24];
    let listeners: Vec<_> = (0..24).collect();
    seeds[BOB] = &listeners;
    let mut network = Network::new(&seeds, |node, config| {
        config.outbound = 23;
        config.upstream = if node == BOB { 2 } else { 0 };
        config.first_hops = 0;
        config.max_downstream = if node == BOB { 0 } else { 1 };
    });
    assert!(!network.upstream(BOB).contains(&ALICE));
    let at_first = network.upstream(BOB);
    while network.upstream(BOB) == at_first {
        assert!(network.pool(ALICE).admitted().len() < 4000, "no other peer was tried in 8 s");
        network.load(&[ALICE], 500, milliseconds(100));
    }
    for _ in 0..10 {
        assert!(network.upstream(BOB).contains(&ALICE));
        network.load(&[ALICE], 500, seconds(1));
    }
}

#[test]
fn a_node_that_only_dials_takes_two_of_a_listeners_ten_slots() {
    let mut network = Network::new(&[&[], &[]], |_, _| {});
    for _ in 0..10 {
        network.join(Config::default(), &[ALICE, BOB]);
        network.run_for(seconds(1));
    }
    assert_eq!([ALICE, BOB].map(|node| network.downstream(node).len()), [5, 5]);
}

#[test]
fn a_peer_that_makes_up_a_gap_gets_a_trial_but_not_the_slot() {
    let mut network = Network::new(&[&[], &[], &[], &[]], |_, _| {});
    let follower = network.join(Config { discovers: false, ..Config::default() }, &[ALICE]);
    network.run_for(seconds(1));
    network.introduce(follower, MALLORY);
    network.intercept(MALLORY, never_announce);
    for _ in 0..200 {
        let made_up = network.transaction();
        network.accept(MALLORY, &made_up);
        network.load(&[ALICE], 200, milliseconds(100));
        assert!(network.upstream(follower).contains(&ALICE));
    }
    assert!(network.events(follower, Event::Trial) > 0);
}

#[test]
fn after_a_heal_the_sides_subscribe_to_each_other_and_the_flood_crosses_again() {
    let (mut network, all) = (Network::mesh(16, |_, config| config.outbound = 6), Vec::from_iter(0..16));
    network.cut_off(0..8);
    network.load(&all, 200, seconds(15));
    assert!(all.iter().all(|&node| network.upstream(node).iter().all(|&peer| (peer < 8) == (node < 8))));
    network.heal();
    network.load(&all, 200, seconds(10));
    all.iter().for_each(|&node| network.intercept(node, never_pull));
    let transactions = network.load(&all, 200, seconds(2));
    network.run_for(milliseconds(1500));
    assert!(all.iter().all(|&node| network.holds_all(node, &transactions)));
}
