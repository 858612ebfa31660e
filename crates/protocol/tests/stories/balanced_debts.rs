//! A listener that shares a debtor's address, behind a load balancer, does not settle its debt.

use tidewire_protocol::{Config, MemoryPool, Pool};
use tidewire_transaction::Transaction;

use crate::interceptors::{behave, is_delivery};
use crate::network::Network;
use crate::unproven::run_without_404;
use crate::*;

/// Carol's seed leads to Alice, who shows her payments, delivers none, and is gone. Then it leads to Bob.
fn led_to_another() -> (Network, Vec<Transaction>) {
    let mut network = Network::new(&[&[], &[]], |_, config| config.discovers = false);
    let hers = network.load(&[ALICE], 10, seconds(1));
    network.run_for(seconds(10));
    network.intercept(ALICE, |_, it| (!is_delivery(&it)).then_some(it));
    network.join(Config { discovers: false, ..Config::default() }, &[ALICE]);
    network.run_for(seconds(3));
    network.balance(ALICE, &[BOB]);
    network.restart_with_new_key(ALICE);
    (network, hers)
}

#[track_caller]
fn assert_settled(network: &mut Network) {
    assert!(network.is_whole(CAROL) && network.pool(CAROL).recorded_debts().is_empty());
    assert_eq!(network.peers(CAROL, |_| true), [BOB].into());
}

#[test]
fn what_the_debtor_has_shown_is_not_denied_and_is_fetched_once_the_balancer_leads_to_it() {
    let (mut network, hers) = led_to_another();
    run_without_404(&mut network, CAROL, &hers, 60);
    network.intercept(ALICE, behave);
    network.balance(ALICE, &[BOB, ALICE]);
    run_without_404(&mut network, CAROL, &hers, 60);
    assert!(network.holds_all(CAROL, &hers));
    assert_settled(&mut network);
}

#[test]
fn a_debtor_that_is_back_with_an_empty_folder_and_a_new_key_still_settles_it() {
    let (mut network, hers) = led_to_another();
    run_without_404(&mut network, CAROL, &hers, 10);
    *network.pool(ALICE) = MemoryPool::default();
    network.restart_with_new_key(ALICE);
    network.balance(ALICE, &[BOB, ALICE]);
    network.run_for(seconds(60));
    assert_settled(&mut network);
}

#[test]
fn visits_that_lead_to_yet_another_keep_their_pause() {
    let mut network = Network::new(&[&[], &[], &[]], |_, config| config.discovers = false);
    network.load(&[ALICE], 10, seconds(1));
    network.run_for(seconds(10));
    network.intercept(ALICE, |_, it| (!is_delivery(&it)).then_some(it));
    let dave = network.join(Config { discovers: false, ..Config::default() }, &[ALICE]);
    network.run_for(seconds(3));
    network.balance(ALICE, &[BOB, CAROL]);
    network.restart(ALICE);
    network.run_for(seconds(40));
    let before = network.dials(dave);
    network.run_for(seconds(60));
    assert!((5..=25).contains(&(network.dials(dave) - before)), "{} dials", network.dials(dave) - before);
}

/// A known issue: `journal/bug-W47-debt-settled-behind-a-balancer.md`.
#[test]
#[should_panic(expected = "it denies")]
fn nor_does_one_that_has_restarted_since() {
    let (mut network, hers) = led_to_another();
    network.restart_with_new_key(BOB);
    run_without_404(&mut network, CAROL, &hers, 60);
}
