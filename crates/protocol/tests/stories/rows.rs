//! Payments cross several full nodes in a row, and nobody gains by asking for that.

use tidewire_protocol::wire::{Features, Step};
use tidewire_protocol::{CloseReason, Config, Message, Room, Traffic};

use crate::bypass::around_a_full_node;
use crate::circuits::{open, step};
use crate::network::Network;
use crate::*;

/// A line in which only the first and the last node have room.
pub fn row_of(full: usize, configure: impl Fn(usize, &mut Config)) -> Network {
    let mut network = Network::line_with(full + 2, |node, config| {
        config.discovers = false;
        configure(node, config);
    });
    network.run_for(seconds(25));
    (1..=full).for_each(|node| network.pool(node).room = Room::Full);
    network.run_for(seconds(2));
    network
}

#[track_caller]
fn assert_no_breach(network: &Network, nodes: impl IntoIterator<Item = usize>) {
    let mut reasons = nodes.into_iter().flat_map(|node| network.close_reasons(node));
    assert_eq!(reasons.find(|it| matches!(it, CloseReason::Violation(_))), None);
}

#[test]
fn payments_cross_a_row_both_ways_though_both_ends_open_circuits_at_once() {
    for (full, rate, within) in [(2, 10, 15), (2, 1000, 15), (3, 200, 20), (6, 50, 30), (17, 10, 50)] {
        let mut network = row_of(full, |_, _| {});
        let ends = [0, full + 1];
        let accepted: Vec<_> = ends.into_iter().flat_map(|node| network.offer(node, rate, seconds(5))).collect();
        network.run_for(seconds(within));
        assert!(ends.iter().all(|&node| network.holds_all(node, &accepted)), "{full} in a row, at {rate} tx/s");
        assert!(!accepted.iter().any(|it| network.holds(1, it)));
        assert_no_breach(&network, 0..full + 2);
    }
}

#[test]
fn so_do_they_a_row_in_which_each_has_full_diallers() {
    for full in [5, 12] {
        let mut network = row_of(full, |_, _| {});
        for listener in (1..=full).flat_map(|listener| [listener; 3]) {
            let dialler = network.join(Config { discovers: false, ..Config::default() }, &[listener]);
            network.pool(dialler).room = Room::Full;
        }
        network.run_for(seconds(15));
        let accepted = network.offer(0, 10, seconds(1));
        network.run_for(seconds(10));
        assert!(accepted.len() == 10 && network.holds_all(full + 1, &accepted), "it has not crossed {full}");
    }
}

fn join_listener(network: &mut Network, seeds: &[usize]) -> usize {
    network.join(Config { discovers: false, listens: true, ..Config::default() }, seeds)
}

/// N122. Each site has four full listeners that are linked with each other, and one link to the next site.
#[test]
fn so_do_they_a_row_with_loops() {
    for sites in [5, 8] {
        let (mut network, mut last) = (Network::line_with(1, |_, config| config.discovers = false), 0);
        for _ in 0..sites {
            let mut site = vec![join_listener(&mut network, &[last])];
            for _ in 0..3 {
                last = join_listener(&mut network, &site);
                site.push(last);
            }
        }
        let far = join_listener(&mut network, &[last]);
        network.run_for(seconds(15));
        (1..far).for_each(|node| network.pool(node).room = Room::Full);
        network.run_for(seconds(15));
        let accepted = network.offer(0, 10, seconds(1));
        network.run_for(seconds(10));
        assert!(accepted.len() == 10 && network.holds_all(far, &accepted), "it has not crossed {sites}");
    }
}

/// Joins sites of listeners in a row behind node 0, each linked in itself. Returns one more listener behind the last.
fn join_sites(network: &mut Network, sites: usize, each: usize) -> usize {
    let mut last = 0;
    for _ in 0..sites {
        let mut site = vec![join_listener(network, &[last])];
        for _ in 1..each {
            last = join_listener(network, &site);
            site.push(last);
        }
    }
    join_listener(network, &[last])
}

/// N132. The shortest way has the 32 full nodes that are promised, and nearly every other has more.
#[test]
fn so_do_they_the_longest_row_with_loops() {
    for each in [3, 4] {
        let mut network = Network::line_with(1, |_, config| config.discovers = false);
        let far = join_sites(&mut network, 16, each);
        network.run_for(seconds(15));
        (1..far).for_each(|node| network.pool(node).room = Room::Full);
        network.run_for(seconds(5));
        let accepted = network.offer(0, 10, seconds(1));
        network.run_for(seconds(30));
        assert!(accepted.len() == 10 && network.holds_all(far, &accepted), "it has not crossed sites of {each}");
    }
}

/// Node 0 accepts payments and fills up while a node is cut off. Returns the seconds from the heal until they have crossed.
fn time_from_a_full_holder(sites: usize, cut: usize) -> u32 {
    let mut network = Network::line_with(1, |_, config| config.discovers = false);
    let far = join_sites(&mut network, sites, 3);
    network.run_for(seconds(15));
    (1..far).for_each(|node| network.pool(node).room = Room::Full);
    network.cut_off([cut]);
    network.run_for(seconds(15));
    let accepted = network.offer(0, 10, seconds(1));
    assert_eq!(accepted.len(), 10);
    network.pool(0).room = Room::Full;
    network.run_for(seconds(15));
    network.heal();
    let has_crossed = |_: &u32| {
        network.run_for(seconds(1));
        network.holds_all(far, &accepted)
    };
    (1..=60).find(has_crossed).expect("they have not crossed")
}

/// N132.
#[test]
fn a_full_holder_finds_room_beyond_a_row_with_loops() {
    for cut in [0, 19] {
        assert!(time_from_a_full_holder(6, cut) <= 30, "with node {cut} cut off");
    }
}

/// A known issue: `journal/bugs/open/T286-heal-across-the-longest-row.md`.
#[test]
#[should_panic(expected = "the heal took")]
fn and_should_heal_in_time_across_the_longest() {
    let took = time_from_a_full_holder(16, 25);
    assert!(took <= 30, "the heal took {took} s");
}

/// N123.
#[test]
fn a_full_holder_is_found_beyond_a_row_in_which_each_has_full_diallers() {
    let mut network = row_of(7, |_, _| {});
    for listener in (1..=7).flat_map(|listener| [listener; 3]) {
        let dialler = network.join(Config { discovers: false, ..Config::default() }, &[listener]);
        network.pool(dialler).room = Room::Full;
    }
    network.cut_off([8]);
    network.run_for(seconds(15));
    let accepted = network.offer(0, 10, seconds(1));
    network.pool(0).room = Room::Full;
    network.run_for(seconds(15));
    network.heal();
    network.run_for(seconds(30));
    assert!(accepted.len() == 10 && network.holds_all(8, &accepted));
}

#[test]
fn so_do_they_a_row_of_eighteen() {
    let mut network = row_of(18, |_, _| {});
    let accepted = network.offer(0, 10, seconds(1));
    network.run_for(seconds(60));
    assert!(network.holds_all(19, &accepted), "it has not crossed");
}

#[test]
fn so_do_chains_and_wrong_stamps_among_wrong_clocks() {
    let mut network = row_of(3, |_, _| {});
    (0..5).for_each(|node| network.set_clock_error(node, [0, 8000, -8000][node % 3]));
    let mut chain = Vec::new();
    for step in 0..300 {
        let stamp = network.now_ms().saturating_add_signed([-100_000, 0, 100_000][step / 100]);
        chain.push(network.stamped(stamp, &Vec::from_iter(chain.last())));
        network.accept(4, chain.last().unwrap());
        network.run_for(milliseconds(10));
    }
    network.run_for(seconds(30));
    assert!(network.holds_all(0, &chain));
    assert_no_breach(&network, 0..5);
}

#[test]
fn each_keeps_to_the_cap_on_uploads() {
    let mut network = row_of(3, |node, it| it.max_upload = [0, 0, 20_000, 0, 0][node].try_into().ok());
    let accepted = network.offer(4, 500, seconds(10));
    let before = network.fetched(0);
    network.run_for(seconds(30));
    assert!(network.fetched(0) - before <= 33 * 20_000);
    network.run_for(seconds(150));
    assert!(network.holds_all(0, &accepted));
}

#[test]
fn any_of_them_may_get_room_or_restart_while_it_carries() {
    for tenths in 0..24 {
        let (mut network, node) = (row_of(3, |_, _| {}), 1 + tenths as usize % 3);
        let accepted = network.load(&[0, 4], 100, seconds(6) + milliseconds(100 * tenths));
        if tenths % 2 == 0 {
            network.pool(node).room = Room::Plenty
        } else {
            network.restart(node)
        }
        network.run_for(seconds(25));
        assert!(network.holds_all(0, &accepted) && network.holds_all(4, &accepted));
        assert!(tenths % 2 == 1 || network.holds_all(node, &accepted));
        assert_no_breach(&network, 0..5);
    }
}

#[test]
fn a_ring_of_full_nodes_beside_one_with_room_costs_little() {
    let mut network = Network::mesh(6, |_, _| {});
    network.load(&[ALICE], 100, seconds(20));
    (1..6).for_each(|node| network.pool(node).room = Room::Full);
    network.load(&[ALICE], 100, seconds(5));
    let before = network.received(BOB, Traffic::Fingerprints);
    let extensions = network.overhear(BOB, |_, it| matches!(step(it), Some(Step::Open(_))));
    network.run_for(seconds(20));
    assert!((1..200).contains(&extensions.borrow().len()), "{} were asked for", extensions.borrow().len());
    assert!(network.received(BOB, Traffic::Fingerprints) - before < 20 * 10_000);
    assert_no_breach(&network, 0..6);
}

#[test]
fn a_peer_without_the_feature_is_asked_for_none() {
    let lacking = [Features(0), Features(0), Features::CIRCUITS, Features(0)];
    let mut network = row_of(2, |node, it| it.features = it.features.without(lacking[node]));
    let extensions = network.overhear(1, |to, it| to == 2 && step(it).is_some());
    network.run_for(seconds(10));
    assert!(extensions.borrow().is_empty());
}

#[test]
fn a_stranger_that_keeps_asking_does_not_keep_the_others_apart() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE], &[ALICE]], |_, _| {});
    let his = network.load(&[BOB], 10, seconds(1));
    for number in 0..300 {
        network.forge(MALLORY, ALICE, open(number));
        network.run_for(milliseconds(100));
    }
    assert!(network.holds_all(CAROL, &his));
}

#[test]
fn nor_do_many_that_take_turns() {
    for (count, every_tenths) in [(3, 23), (4, 10), (8, 45), (16, 23)] {
        let strangers = MALLORY..MALLORY + count;
        let seeds = Vec::from_iter((0..strangers.end).map(|node| if node == ALICE { &[][..] } else { &[ALICE] }));
        let mut network = around_a_full_node(&seeds, |_, config| config.discovers = false);
        strangers.clone().for_each(|node| network.pool(node).room = Room::Full);
        let mut his = Vec::new();
        for tenths in 0..450 {
            let askers = strangers.clone().filter(|node| (tenths + 7 * node) % every_tenths == 0);
            askers.for_each(|node| network.forge(node, ALICE, open((100 * tenths + node) as u64)));
            if tenths == 100 {
                his = network.load(&[BOB], 10, seconds(1));
            }
            network.run_for(milliseconds(100));
        }
        assert!(network.holds_all(CAROL, &his), "among {count}");
    }
}

/// T43.
#[test]
fn nor_do_many_that_have_room_and_pass_nothing_on() {
    cross_among(40);
}

#[test]
fn nor_do_they_if_they_take_all_other_inbound_slots() {
    cross_among(118);
}

fn cross_among(count: usize) {
    let strangers = MALLORY..MALLORY + count;
    let seeds = Vec::from_iter((0..strangers.end).map(|node| if node == ALICE { &[][..] } else { &[ALICE] }));
    let mut network = around_a_full_node(&seeds, |_, config| config.discovers = false);
    strangers.for_each(|node| {
        network.intercept(node, |_, it| (!matches!(it.payload(), Message::Bodies { .. })).then_some(it))
    });
    // Each batch may be lucky, so there are several.
    for _ in 0..5 {
        let his = network.load(&[BOB], 10, seconds(1));
        network.run_for(seconds(30));
        assert!(network.holds_all(CAROL, &his), "they have not crossed");
    }
}
