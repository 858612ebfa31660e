//! Launches that come to nothing. The repair is kept out of these stories, as it is when the node is far behind.

use tidewire_protocol::{Busy, Config, Event, Message, Traffic, Verdict};

use crate::network::{Network, never_ask, stay_mute, withhold_bodies};
use crate::*;

/// Four listeners that never reconcile, and a node that dials them all.
fn network_with_submitter() -> (Network, usize) {
    let mut network = Network::mesh(4, |_, _| {});
    (0..4).for_each(|node| network.meddle(node, never_ask));
    let submitter = network.join(Config::default(), &[0, 1, 2, 3]);
    network.run_for(seconds(5));
    (network, submitter)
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
fn on_a_clogged_uplink_nothing_is_relaunched_that_would_not_be_sent() {
    let (mut network, submitter) = network_with_submitter();
    network.starve(submitter, seconds(1));
    let (mut accepted, mut refusals) = (Vec::new(), 0);
    for step in 0..3000 {
        // From now on, what three of its peers request is lost on the way.
        if step == 1000 {
            network.meddle(
                submitter,
                |to, message| if to == ALICE { Some(message) } else { withhold_bodies(to, message) },
            );
        }
        let transaction = network.transaction();
        let ticket = network.submit(submitter, &transaction);
        match network.verdict(ticket) {
            Some(Verdict::Busy(Busy::Uplink)) => refusals += 1,
            _ => accepted.push(transaction),
        }
        network.run_for(milliseconds(10));
    }
    assert!(refusals > 0, "the uplink was never found clogged");
    network.run_for(seconds(60));
    network.assert_everywhere(&accepted);
}

#[test]
fn a_submission_that_a_peer_has_taken_without_complaint_is_let_go() {
    let (mut network, submitter) = network_with_submitter();
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(10));
    (0..4).for_each(|node| network.restart(node));
    network.run_for(seconds(20));
    assert_eq!(network.events(submitter, Event::Relaunched), 0);
}

#[test]
fn but_not_while_its_parcel_has_yet_to_leave() {
    let (mut network, submitter) = network_with_submitter();
    let never_complain = |to, message| never_ask(to, message).filter(|it| !matches!(it, Message::Cancel(_)));
    for node in 0..4 {
        network.deafen(node);
        network.meddle(node, never_complain);
    }
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(10));
    (0..4).for_each(|node| network.restart(node));
    network.run_for(seconds(20));
    assert!(network.events(submitter, Event::Relaunched) > 0);
}

#[test]
fn a_backlog_is_relaunched_a_little_at_a_time_and_only_its_newest_part() {
    let (mut network, submitter) = network_with_submitter();
    network.restart(submitter);
    let backlog: Vec<_> = (0..33_000).map(|_| network.transaction()).collect();
    // No announcement of them gets out.
    network.meddle(submitter, |_, message| {
        Some(message).filter(|it| !matches!(it, Message::Announce(ids) if !ids.is_empty()))
    });
    backlog.iter().for_each(|transaction| network.accept(submitter, transaction));
    network.run_for(seconds(10));
    assert!((256..=20 * 256).contains(&network.events(submitter, Event::Relaunched)));
    let oldest_kept = backlog.len() - 32_768;
    assert!(!network.holds(ALICE, &backlog[oldest_kept - 1]) && network.holds(ALICE, &backlog[oldest_kept]));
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
    (0..4).for_each(|node| network.meddle(node, stay_mute));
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
