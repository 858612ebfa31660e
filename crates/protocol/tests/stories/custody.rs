//! Launches that come to nothing. The repair is kept out of these stories, as it is when the node is far behind.

use tidewire_protocol::{Config, Event, Message, Traffic};

use crate::network::Network;
use crate::*;

/// Four listeners that never reconcile, and a node that dials them all.
fn network_with_submitter() -> (Network, usize) {
    let mut network = Network::mesh(4, |_, _| {});
    (0..4).for_each(|node| network.meddle(node, never_ask));
    let submitter = network.join(Config::default(), &[0, 1, 2, 3]);
    network.run_for(seconds(5));
    (network, submitter)
}

fn never_ask(_to: usize, message: Message) -> Option<Message> {
    (!matches!(message, Message::Ask { .. })).then_some(message)
}

#[test]
fn what_a_node_accepts_before_it_has_a_peer_is_launched_when_it_has() {
    let (mut network, submitter) = network_with_submitter();
    network.restart(submitter);
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(3));
    network.assert_everywhere(&[transaction]);
    network.run_for(seconds(30));
    assert_eq!(network.events(submitter, Event::Relaunched), 1);
}

#[test]
fn a_node_that_reads_every_request_too_late_still_gets_its_submissions_out() {
    let (mut network, submitter) = network_with_submitter();
    for lag in 1..=7 {
        network.starve(submitter, seconds(lag));
        network.run_for(seconds(5));
    }
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(10));
    network.assert_everywhere(&[transaction]);
}

#[test]
fn a_submission_whose_links_die_after_the_requests_is_launched_again() {
    let (mut network, submitter) = network_with_submitter();
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(milliseconds(75));
    network.cut_off([submitter]);
    network.run_for(seconds(40));
    assert!(!network.holds(ALICE, &transaction));
    network.heal();
    network.run_for(seconds(10));
    network.assert_everywhere(&[transaction]);
}

#[test]
fn a_submission_that_its_requesters_give_up_on_goes_to_another_peer() {
    let (mut network, submitter) = network_with_submitter();
    (0..4).for_each(|node| network.deafen(node));
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    let latecomer = network.join(Config { listens: true, ..Config::default() }, &[]);
    network.meddle(latecomer, never_ask);
    network.introduce(submitter, latecomer);
    network.run_for(seconds(15));
    assert!(network.holds(latecomer, &transaction));
}

#[test]
fn a_submission_that_was_no_news_is_named_once_more_and_not_sent() {
    let (mut network, submitter) = network_with_submitter();
    let transaction = network.transaction();
    [ALICE, BOB, CAROL, MALLORY, submitter].into_iter().for_each(|node| network.accept(node, &transaction));
    network.run_for(seconds(30));
    assert_eq!(network.events(submitter, Event::Relaunched), 1);
    assert!((0..5).all(|node| network.received(node, Traffic::Duplicates) == 0));
}

#[test]
fn peers_that_never_answer_are_told_only_a_few_times() {
    let (mut network, submitter) = network_with_submitter();
    let is_mute = |message: &Message| matches!(message, Message::Ask { .. } | Message::Request { .. });
    (0..4).for_each(|node| network.meddle(node, move |_, message| (!is_mute(&message)).then_some(message)));
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(90));
    assert_eq!(network.events(submitter, Event::Relaunched), 8);
}

#[test]
fn a_sound_network_relaunches_nothing_whatever_its_size_and_load() {
    for (count, rate) in [(2, 1), (2, 500), (3, 50), (12, 1), (12, 500)] {
        let mut network = Network::mesh(count, |_, _| {});
        network.load(&[ALICE, BOB], rate, seconds(6));
        network.run_for(seconds(10));
        assert!((0..count).all(|node| network.events(node, Event::Relaunched) == 0), "{count} nodes, {rate} a second");
    }
}
