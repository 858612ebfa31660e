use tidewire_protocol::{Config, Verdict};
use tidewire_transaction::Transaction;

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
