//! Payments cross several full nodes in a row, and nobody gains by asking for that.

use std::cell::RefCell;
use std::rc::Rc;
use tidewire_protocol::wire::{Description, Features, Held, Method, Pull, Query, Reason};
use tidewire_protocol::{CloseReason, Config, Message, Room, Salt, SliceRange, Traffic};
use tidewire_transaction::{Slice, Transaction};

use crate::bypass::around_a_full_node;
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

/// Alice is full, and all that links Bob and Carol. Mallory is her peer too, and hears no answer to what is forged.
/// Returns what Alice sends the other two.
fn with_an_asker() -> (Network, Rc<RefCell<Vec<Message>>>) {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE], &[ALICE]], |_, config| config.discovers = false);
    let sent = Rc::new(RefCell::new(Vec::new()));
    let copies = sent.clone();
    network.intercept(ALICE, move |to, it| {
        copies.borrow_mut().extend((to != MALLORY).then(|| it.clone()));
        let is_answer = matches!(it, Message::Surveyed(_) | Message::Order(_) | Message::PullEnd(_));
        (to != MALLORY || !is_answer).then_some(it)
    });
    (network, sent)
}

fn ask(network: &mut Network, messages: impl IntoIterator<Item = Message>) {
    [Message::Extend(u8::MAX)].into_iter().chain(messages).for_each(|it| network.forge(MALLORY, ALICE, it));
}

fn survey(slice: Slice, method: Method) -> Message {
    let range = SliceRange { start: Slice(slice.0 / 4096 * 4096), end: Slice(slice.0 / 4096 * 4096 + 4096) };
    Message::Survey { salt: Salt([1, 2]), queries: vec![Query { range, method }] }
}

#[track_caller]
fn assert_no_breach(network: &Network, nodes: impl IntoIterator<Item = usize>) {
    let mut reasons = nodes.into_iter().flat_map(|node| network.close_reasons(node));
    assert_eq!(reasons.find(|it| matches!(it, CloseReason::Violation(_))), None);
}

#[test]
fn payments_cross_a_row_both_ways_though_both_ends_begin_crossings_at_once() {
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

/// A known issue: `journal/bugs/open/W35-denied-behind-a-full-peer.md`.
#[test]
#[should_panic(expected = "it has not crossed")]
fn so_should_they_a_row_of_eighteen() {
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
fn a_passage_keeps_to_the_cap_on_uploads() {
    let mut network = row_of(3, |node, it| it.max_upload = [0, 0, 20_000, 0, 0][node].try_into().ok());
    let accepted = network.offer(4, 500, seconds(10));
    let before = network.fetched(0);
    network.run_for(seconds(30));
    assert!(network.fetched(0) - before <= 33 * 20_000);
    network.run_for(seconds(150));
    assert!(network.holds_all(0, &accepted));
}

#[test]
fn any_of_them_may_get_room_or_restart_in_the_middle_of_a_crossing() {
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
    let extensions = network.overhear(BOB, |_, it| matches!(it, Message::Extend(1..)));
    network.run_for(seconds(20));
    assert!((1..200).contains(&extensions.borrow().len()), "{} were asked for", extensions.borrow().len());
    assert!(network.received(BOB, Traffic::Fingerprints) - before < 20 * 10_000);
    assert_no_breach(&network, 0..6);
}

#[test]
fn a_peer_without_the_feature_is_asked_for_none() {
    let lacking = [Features(0), Features(0), Features::FERRY, Features(0)];
    let mut network = row_of(2, |node, it| it.features = it.features.without(lacking[node]));
    let extensions = network.overhear(1, |_, it| matches!(it, Message::Extend(_)));
    network.run_for(seconds(10));
    assert!(extensions.borrow().is_empty());
}

#[test]
fn a_stranger_that_keeps_asking_does_not_keep_the_others_apart() {
    let (mut network, _) = with_an_asker();
    let his = network.load(&[BOB], 10, seconds(1));
    for _ in 0..300 {
        ask(&mut network, []);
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
            askers.for_each(|node| network.forge(node, ALICE, Message::Extend(1)));
            if tenths == 100 {
                his = network.load(&[BOB], 10, seconds(1));
            }
            network.run_for(milliseconds(100));
        }
        assert!(network.holds_all(CAROL, &his), "among {count}");
    }
}

/// A known issue: `journal/bugs/open/T43-strangers-dilute-the-crossings.md`.
#[test]
#[should_panic(expected = "they have not crossed")]
fn nor_do_many_that_have_room_and_pass_nothing_on() {
    let strangers = MALLORY..MALLORY + 40;
    let seeds = Vec::from_iter((0..strangers.end).map(|node| if node == ALICE { &[][..] } else { &[ALICE] }));
    let mut network = around_a_full_node(&seeds, |_, config| config.discovers = false);
    strangers.for_each(|node| network.intercept(node, |_, it| (!matches!(it, Message::Bodies { .. })).then_some(it)));
    // Each batch may be lucky, so there are several.
    for _ in 0..5 {
        let his = network.load(&[BOB], 10, seconds(1));
        network.run_for(seconds(30));
        assert!(network.holds_all(CAROL, &his), "they have not crossed");
    }
}

#[test]
fn nor_can_it_have_a_far_end_asked_what_no_crossing_asks_or_asked_without_end() {
    let (mut network, sent) = with_an_asker();
    let slice = Slice::containing(network.now_ms());
    let is_strangers = |it: &&Message| match it {
        Message::Survey { salt, .. } | Message::Pull(Pull { salt, .. }) => *salt == Salt([1, 2]),
        _ => false,
    };
    let passed_on = || sent.borrow().iter().filter(is_strangers).count();
    let slices = vec![Held { slice, description: Description::First(0) }];
    let pull = Message::Pull(Pull { limit: 100, insists: true, salt: Salt([1, 2]), slices });
    for question in [survey(slice, Method::Count), pull].into_iter().cycle().take(10) {
        ask(&mut network, [question]);
        network.run_for(seconds(2));
    }
    assert_eq!(passed_on(), 0);
    network.run_for(seconds(10));
    ask(&mut network, []);
    network.run_for(seconds(2));
    for _ in 0..100 {
        network.forge(MALLORY, ALICE, survey(slice, Method::Tree));
        network.run_for(milliseconds(250));
    }
    assert_eq!(passed_on(), 40);
    assert_no_breach(&network, [ALICE, BOB, CAROL]);
}

#[test]
fn what_it_brings_unordered_costs_its_own_link_and_not_the_far_ends() {
    let (mut network, sent) = with_an_asker();
    let made_up = network.stamped(network.now_ms() - 20_000, &[]);
    let expired = Transaction::new(1, &[], &[0; 50]).unwrap();
    let bring = |transactions| Message::Bodies { reason: Reason::Ferried, transactions };
    ask(&mut network, [Message::Invite(vec![made_up.id().slice()])]);
    network.run_for(seconds(2));
    network.forge(MALLORY, ALICE, bring(vec![made_up.clone(), made_up.clone(), expired]));
    network.run_for(milliseconds(100));
    assert_eq!(Vec::from_iter(sent.take().into_iter().filter(Message::is_backlog)), [bring(vec![made_up.clone()])]);
    network.forge(MALLORY, ALICE, Message::Invite(Vec::new()));
    network.forge(MALLORY, ALICE, bring(vec![made_up]));
    network.run_for(seconds(1));
    assert_eq!(network.close_reasons(ALICE), [CloseReason::Violation("transactions that were not ordered")]);
    assert_no_breach(&network, [BOB, CAROL]);
}
