//! Where a rule has knowingly given up a promise, for the sake of another. Each story demands the promise.

use tidewire_protocol::{CloseReason, Config, MemoryPool, Message, Room};
use tidewire_transaction::{Lifetime, Transaction};

use crate::circuits::without_circuits;
use crate::interceptors::{never_announce, withhold_bodies};
use crate::network::{Answer, Network, Question, machine_of};
use crate::overload::payment;
use crate::unproven::{described_by_a_holder_that_leaves, run_without_404};
use crate::*;

fn listener() -> Config {
    Config { listens: true, discovers: false, ..Config::default() }
}

/// Carol dials Bob, who is whole. Alice is apart, alone holds 30 payments, and gets none of them out.
fn held_by_a_third() -> (Network, Vec<Transaction>) {
    let mut network = Network::new(&[&[], &[3], &[BOB], &[]], |_, _| {});
    let hers = network.load(&[ALICE], 3, seconds(10));
    network.run_for(seconds(40));
    network.intercept(ALICE, |to, it| withhold_bodies(to, never_announce(to, it)?));
    (network, hers)
}

/// W184.
#[test]
fn what_an_inbound_peer_has_shown_is_not_denied() {
    let (mut network, hers) = held_by_a_third();
    network.introduce(ALICE, CAROL);
    network.run_for(seconds(15));
    assert!(network.peers(CAROL, |_| true).contains(&ALICE));
    run_without_404(&mut network, CAROL, &hers, 5);
}

/// W184.
#[test]
fn nor_what_it_has_shown_during_a_catch_up_once_it_has_gone() {
    let (mut network, hers) = held_by_a_third();
    network.introduce(ALICE, CAROL);
    network.run_for(seconds(5));
    network.pause(CAROL);
    network.run_for(seconds(3));
    network.resume(CAROL);
    network.run_for(seconds(3));
    network.restart(ALICE);
    network.cut_off([ALICE]);
    run_without_404(&mut network, CAROL, &hers, 60);
}

/// Only a full node that carries nothing links Alice with a row of others.
fn run_behind_a_full_node(count: usize, configure: impl Fn(usize, &mut Config)) {
    let mut network = Network::line_with(2 + count, |node, config| {
        without_circuits(node, config);
        configure(node, config);
    });
    if count > 16 {
        network.excuse_the_status();
    }
    network.pool(BOB).room = Room::Full;
    network.run_for(seconds(10));
    let missed = network.load(&[ALICE], 10, seconds(2));
    network.run_for(seconds(10));
    run_without_404(&mut network, 1 + count, &missed, 5);
}

#[test]
fn the_word_that_a_node_is_behind_is_heeded_sixteen_links_away() {
    run_behind_a_full_node(16, |_, _| {});
}

/// W185.
#[test]
fn so_it_is_further_away() {
    run_behind_a_full_node(17, |_, _| {});
}

/// W185.
#[test]
fn what_is_unproven_at_one_outbound_peer_is_not_denied_beside_another() {
    let (mut network, hers) = described_by_a_holder_that_leaves();
    network.excuse_the_status();
    let seed = network.join(listener(), &[]);
    let whole = network.join(listener(), &[seed]);
    let node = network.join(listener(), &[whole, CAROL]);
    network.run_for(seconds(60));
    assert_eq!(network.await_answer(CAROL, Question::Id(*hers[0].id())), Answer::NotReady, "her stamp is proven");
    run_without_404(&mut network, node, &hers, 5);
}

/// A new node joins Alice so many milliseconds before her payment expires.
fn run_until_expiry(remaining_ms: u64) {
    let lifetime = Lifetime { ttl_ms: 30_000, max_clock_error_ms: 1000 };
    let mut network = Network::new(&[&[]], |_, config| config.lifetime = lifetime);
    let hers = [network.transaction()];
    network.accept(ALICE, &hers[0]);
    network.run_for(milliseconds(31_000 - remaining_ms));
    if remaining_ms < 3000 {
        network.excuse_the_status();
    }
    let bob = network.join(Config { lifetime, ..listener() }, &[ALICE]);
    run_without_404(&mut network, bob, &hers, (remaining_ms - 1) / 1000);
}

#[test]
fn what_has_ten_seconds_to_live_is_not_denied() {
    run_until_expiry(10_000);
}

/// W186.
#[test]
fn nor_is_it_in_its_last_seconds() {
    run_until_expiry(2100);
}

/// A node has been fetching Alice's backlog for 15 s, at ten a second. Its other two outbound peers lack that too.
fn amid_a_slow_backlog() -> (Network, Vec<Transaction>) {
    let mut network = Network::new(&[&[], &[], &[], &[BOB, CAROL]], |node, config| {
        config.max_upload = [1000, 0, 0, 0][node].try_into().ok();
    });
    let hers = network.load(&[ALICE], 100, seconds(20));
    network.load(&[BOB], 1000, seconds(5));
    network.run_for(seconds(30));
    network.introduce(3, ALICE);
    network.run_for(seconds(15));
    assert!(hers.iter().any(|it| network.holds(3, it)) && !network.holds_all(3, &hers), "it is not under way");
    (network, hers)
}

/// W187.
#[test]
fn a_node_is_not_ready_while_one_outbound_peer_of_three_delivers_a_backlog() {
    let (network, _) = amid_a_slow_backlog();
    assert!(!network.is_ready(3), "it is ready");
}

/// A liar could do the same.
#[test]
fn but_one_that_only_trickles_keeps_it_out_of_service_for_half_a_minute_at_most() {
    let (mut network, hers) = amid_a_slow_backlog();
    network.run_for(seconds(20));
    for _ in 0..30 {
        network.run_for(seconds(1));
        assert!(network.is_ready(3) && !network.holds_all(3, &hers));
        network.assert_undenied(3, &hers[hers.len() - 1..]);
    }
}

/// A known issue: `journal/bugs/open/W187-ready-though-behind.md`. It is the last story, in which the peer is honest.
#[test]
#[should_panic(expected = "it is ready")]
fn yet_it_should_not_be_ready_without_that_backlog() {
    let (mut network, hers) = amid_a_slow_backlog();
    network.run_for(seconds(30));
    assert!(!network.is_ready(3) || network.holds_all(3, &hers), "it is ready");
}

/// W187 and H35. Bob and Carol dial each other, and are both fetching Alice's backlog when she dies.
#[test]
fn nodes_are_unready_without_a_dead_holders_backlog_for_half_a_minute_and_never_deny_it() {
    let mut network = Network::new(&[&[], &[CAROL], &[BOB]], |node, config| {
        config.max_upload = [4000, 0, 0][node].try_into().ok();
    });
    let hers = network.load(&[ALICE], 100, seconds(20));
    network.load(&[BOB], 1000, seconds(5));
    network.run_for(seconds(30));
    [BOB, CAROL].into_iter().for_each(|node| network.introduce(node, ALICE));
    network.run_for(seconds(10));
    network.restart_with(ALICE, |config| config.max_upload = None);
    network.cut_off([ALICE]);
    for second in 0..60 {
        network.run_for(seconds(1));
        assert!(!network.holds_all(BOB, &hers), "it has come");
        for node in [BOB, CAROL] {
            assert_eq!(network.is_ready(node), second >= 30, "after {second} s");
            network.assert_undenied(node, &hers);
        }
    }
    network.heal();
    network.run_for(seconds(30));
    assert!([BOB, CAROL].into_iter().all(|node| network.is_ready(node) && network.holds_all(node, &hers)));
}

/// W187 too. Carol's only peer is waiting for Alice's payments.
#[test]
#[should_panic(expected = "it is ready")]
fn nor_without_what_all_its_outbound_peers_are_waiting_for() {
    let mut network = Network::line(3);
    network.intercept(ALICE, crate::interceptors::withhold_bodies);
    let hers = network.load(&[ALICE], 10, seconds(1));
    network.run_for(seconds(15));
    network.assert_undenied(CAROL, &hers);
    assert!(!network.is_ready(CAROL) || network.holds_all(CAROL, &hers), "it is ready");
}

/// W187 too.
#[test]
#[should_panic(expected = "it is ready")]
fn nor_without_a_payment_that_hides_in_unproven_stamps() {
    let (mut network, hers) = crate::unproven::described_by_a_holder_that_leaves();
    network.run_for(seconds(40));
    assert!(!network.is_ready(CAROL) || network.holds_all(CAROL, &hers), "it is ready");
}

/// A known issue: `journal/bugs/open/H82-dialler-is-known-by-its-place.md`.
#[test]
#[should_panic(expected = "it is known again")]
fn a_dialler_without_its_secret_should_be_new_to_a_listener() {
    let mut network = Network::new(&[&[], &[ALICE]], |node, config| config.place = machine_of(node));
    let [first, second] = [(); 2].map(|()| {
        let told = network.overhear(BOB, |_, it| matches!(it, Message::Place(_)));
        *network.pool(BOB) = MemoryPool::default();
        network.restart_with_new_key(BOB);
        network.run_for(seconds(5));
        told.take().pop_front()
    });
    assert!(first.is_none() || first != second, "it is known again");
}

/// A known issue: `journal/bugs/open/T100-thin-uplink-resets-links.md`.
#[test]
#[should_panic(expected = "it cut a sound peer off")]
fn a_thin_uplink_should_close_no_link() {
    let mut network = Network::mesh(7, |_, _| {});
    for step in 0..20 * 20 {
        if step == 5 * 20 {
            network.limit_uplink(ALICE, 125_000);
        }
        for _ in 0..50 {
            let payment = payment(&mut network);
            network.submit(ALICE, &payment);
        }
        network.run_for(milliseconds(50));
        assert!(!network.close_reasons(ALICE).contains(&CloseReason::Congested), "it cut a sound peer off");
    }
}
