use tidewire_protocol::{Busy, Config, Pool, Verdict};
use tidewire_transaction::{Slice, Transaction};

use crate::network::Network;
use crate::*;

fn short_lived(_node: usize, config: &mut Config) {
    config.lifetime.ttl_ms = 150_000;
}

/// Alice adds to one chain, ten times a second.
fn extend_chain(network: &mut Network, tip: &mut Transaction, duration: Duration) {
    network.load_with(&[ALICE], 10, duration, |network| {
        *tip = network.child_of(&[tip]);
        tip.clone()
    });
}

/// Alice has a chain whose first links have expired. Bob, who has been cut off, has none of it.
fn chain_older_than_the_ttl(clock_of_bob: impl FnOnce(&mut Network)) -> (Network, Transaction) {
    let mut network = Network::new(&[&[], &[ALICE]], short_lived);
    network.cut_off([BOB]);
    let mut tip = network.transaction();
    network.accept(ALICE, &tip);
    extend_chain(&mut network, &mut tip, seconds(280));
    clock_of_bob(&mut network);
    network.heal();
    (network, tip)
}

#[test]
fn a_node_whose_clock_is_behind_catches_up_on_a_chain_whose_start_has_expired_elsewhere() {
    let (mut network, mut tip) = chain_older_than_the_ttl(|network| {
        network.set_clock_error(BOB, -90_000);
        network.restart(BOB);
    });
    extend_chain(&mut network, &mut tip, seconds(120));
    network.run_for(seconds(1));
    assert!(network.holds(BOB, &tip));
}

#[test]
fn a_child_whose_stamp_grows_too_old_while_it_waits_is_not_promised_less_than_a_ttl() {
    let mut network = Network::line(1);
    let parent = network.stamped(network.now_ms() - 119_000, &[]);
    network.accept(ALICE, &parent);
    let bob = network.join(Config::default(), &[]);
    let child = network.stamped(parent.id().created_ms, &[&parent]);
    let ticket = network.submit(bob, &child);
    network.run_for(seconds(2));
    network.introduce(bob, ALICE);
    network.run_for(seconds(5));
    assert!(network.holds(bob, &parent));
    assert!(matches!(network.verdict(ticket), Some(Verdict::Clock(_))), "{:?}", network.verdict(ticket));
}

#[test]
fn a_node_whose_clock_is_ahead_is_not_ready_before_it_has_caught_up() {
    let mut network = Network::line(2);
    network.cut_off([BOB]);
    network.set_clock_error(BOB, 10_000);
    network.restart(BOB);
    network.load(&[ALICE], 1000, seconds(10));
    network.run_for(seconds(30));
    network.meddle(ALICE, crate::network::withhold_bodies);
    network.heal();
    network.run_for(seconds(8));
    assert!(network.pool(BOB).admitted().is_empty());
    assert!(!network.status(BOB).caught_up);
}

#[test]
fn a_node_whose_clock_was_set_right_after_its_start_catches_up_on_such_a_chain() {
    let (mut network, mut tip) = chain_older_than_the_ttl(|network| {
        network.set_clock_error(BOB, -3_600_000);
        network.restart(BOB);
        network.set_clock_error(BOB, 0);
    });
    extend_chain(&mut network, &mut tip, seconds(120));
    network.run_for(seconds(1));
    assert!(network.holds(BOB, &tip));
}

#[test]
fn a_node_that_started_hours_ahead_works_once_its_clock_is_set_right() {
    let mut network = Network::line(2);
    network.set_clock_error(BOB, 8 * 3_600_000);
    network.restart(BOB);
    network.run_for(seconds(5));
    network.set_clock_error(BOB, 0);
    let transactions = network.load(&[ALICE], 10, seconds(5));
    network.run_for(seconds(60));
    network.assert_everywhere(&transactions);
}

#[test]
fn a_start_hours_ahead_hides_what_was_accepted_and_a_right_clock_brings_it_back() {
    let mut network = Network::line(2);
    network.meddle(BOB, crate::network::withhold_bodies);
    let transactions = network.load(&[BOB], 10, seconds(5));
    network.set_clock_error(BOB, 8 * 3_600_000);
    network.restart(BOB);
    network.run_for(seconds(60));
    assert!(network.pool(BOB).admitted().is_empty() && network.pool(ALICE).admitted().is_empty());
    network.set_clock_error(BOB, 0);
    network.meddle(BOB, |_, message| Some(message));
    network.run_for(seconds(60));
    network.assert_everywhere(&transactions);
}

#[test]
fn what_expired_during_a_downtime_is_deleted_once_the_peers_confirm_the_time() {
    let mut network = Network::new(&[&[], &[ALICE]], short_lived);
    let transaction = network.transaction();
    network.accept(BOB, &transaction);
    for node in [ALICE, BOB] {
        network.set_clock_error(node, 3_600_000);
        network.restart(node);
    }
    network.run_for(seconds(20));
    network.pool(BOB).hide_before(Slice(0));
    assert!(!network.holds(BOB, &transaction));
}

#[test]
fn a_node_whose_clock_is_a_lifetime_out_accepts_nothing_that_could_not_spread() {
    for error_ms in [-10_800_000, 10_800_000] {
        let mut network = Network::new(&[&[1, 2], &[2], &[]], |_, _| {});
        network.set_clock_error(ALICE, error_ms);
        network.run_for(seconds(6));
        let by_her_clock = network.stamped(network.now_ms().saturating_add_signed(error_ms), &[]);
        let ticket = network.submit(ALICE, &by_her_clock);
        assert_eq!(network.verdict(ticket), Some(Verdict::Busy(Busy::ClockAstray)));

        network.set_clock_error(BOB, error_ms);
        network.run_for(seconds(6));
        network.accept(ALICE, &by_her_clock);
    }
}
