//! What a peer has shown ends only once it has arrived or expired, or that very peer is back without it. No timer or quota ends it.

use tidewire_protocol::wire::Place;
use tidewire_protocol::{Config, GapEnd, Identity, MemoryPool, Message, SavedGap, SliceRange};
use tidewire_transaction::{Slice, Transaction};

use crate::interceptors::{behave, is_delivery, name_nothing, never_announce};
use crate::network::{Network, address_of, machine_of};
use crate::unproven::run_without_404;
use crate::*;

const TWIN: usize = 3;

/// Carol dials Bob, who is whole. Alice and a fourth are apart.
fn apart(configure_alice: impl Fn(&mut Config)) -> Network {
    let mut network = Network::watched(1);
    for (node, seeds) in [&[][..], &[], &[BOB], &[]].into_iter().enumerate() {
        let mut config = Config { listens: true, discovers: false, place: machine_of(node), ..Config::default() };
        if node == ALICE {
            configure_alice(&mut config);
        }
        network.join(config, seeds);
        (0..node).for_each(|other| network.path(node, other).one_way = milliseconds(50));
    }
    network.run_for(seconds(40));
    network
}

/// Alice accepts so many payments of this size, with stamps that are a minute old.
fn backlog(network: &mut Network, count: u64, size: usize) -> Vec<Transaction> {
    let first_ms = network.now_ms() - 60_000;
    let payment = |at: u64| Transaction::new(first_ms + 3 * at, &[], &at.to_le_bytes().repeat(size / 8)).unwrap();
    let hers = Vec::from_iter((0..count).map(payment));
    hers.iter().for_each(|it| network.accept(ALICE, it));
    network.run_for(seconds(15));
    hers
}

fn sample(payments: &[Transaction]) -> Vec<Transaction> {
    payments.iter().step_by(payments.len().div_ceil(20)).cloned().collect()
}

#[track_caller]
fn assert_settled_once_she_is_back(network: &mut Network, hers: &[Transaction]) {
    network.intercept(ALICE, behave);
    network.revive(ALICE, false, None);
    network.restart_with(ALICE, |config| config.max_upload = None);
    network.introduce(ALICE, CAROL);
    network.run_for(seconds(30));
    assert!(network.holds_all(CAROL, hers) && !network.is_partial(CAROL));
}

/// Alice dials Carol, only replies to the questions of her clients, and dies.
fn proven_by_a_dialler_that_dies(count: u64) -> (Network, Vec<Transaction>) {
    let mut network = apart(|_| {});
    network.excuse_the_status();
    let hers = backlog(&mut network, count, 80);
    network.intercept(ALICE, |to, it| {
        let is_shown = |it: &Message| matches!(it, Message::Offer(_) | Message::Echo(_) | Message::Parts(_));
        never_announce(to, it).filter(|it| !is_delivery(it) && !is_shown(it))
    });
    network.link(ALICE, CAROL);
    network.run_for(milliseconds(300));
    network.assert_undenied(CAROL, &hers);
    network.run_for(seconds(2));
    network.kill(ALICE);
    (network, hers)
}

#[test]
fn proofs_beyond_a_diallers_quota_are_not_denied() {
    let (mut network, hers) = proven_by_a_dialler_that_dies(900);
    run_without_404(&mut network, CAROL, &sample(&hers), 45);
    network.restart(CAROL);
    run_without_404(&mut network, CAROL, &sample(&hers), 45);
    assert_settled_once_she_is_back(&mut network, &hers);
}

#[test]
fn what_a_new_dialler_has_proven_is_left_out_of_no_digest() {
    let (mut network, hers) = proven_by_a_dialler_that_dies(1);
    run_without_404(&mut network, CAROL, &hers, 45);
    network.restart(CAROL);
    run_without_404(&mut network, CAROL, &hers, 45);
    assert!(network.is_partial(CAROL));
    assert_settled_once_she_is_back(&mut network, &hers);
}

#[test]
fn the_backlog_of_a_dialler_that_has_died_is_not_denied_beside_a_peer_that_is_sure() {
    for (count, size, cap) in [(5000, 80, 20_000), (600, 4000, 20_000)] {
        let mut network = apart(|config| config.max_upload = cap.try_into().ok());
        let hers = backlog(&mut network, count, size);
        network.link(ALICE, CAROL);
        network.run_for(seconds(8));
        network.kill(ALICE);
        assert!(hers.iter().any(|it| network.holds(CAROL, it)) && !network.holds_all(CAROL, &sample(&hers)));
        run_without_404(&mut network, CAROL, &sample(&hers), 45);
        assert!(network.is_ready(CAROL));
        network.restart(CAROL);
        run_without_404(&mut network, CAROL, &sample(&hers), 45);
        assert_settled_once_she_is_back(&mut network, &hers);
    }
}

/// W187.
#[test]
fn a_node_is_not_ready_while_a_backlog_of_large_payments_comes_from_one_peer_of_three() {
    let mut network = apart(|config| config.max_upload = 20_000.try_into().ok());
    let hers = backlog(&mut network, 500, 4000);
    network.link(CAROL, TWIN);
    network.load(&[BOB], 1000, seconds(2));
    network.restart(CAROL);
    network.link(CAROL, TWIN);
    network.run_for(seconds(30));
    network.link(CAROL, ALICE);
    network.run_for(seconds(10));
    for second in 10..80 {
        assert!(!network.is_ready(CAROL) && !network.holds_all(CAROL, &hers), "it is ready after {second} s");
        network.run_for(seconds(1));
    }
    network.run_for(seconds(90));
    assert!(network.is_ready(CAROL) && network.holds_all(CAROL, &hers));
}

/// W1960. Bob dials Carol too, so that he asks her.
#[test]
fn a_listeners_peers_do_not_deny_its_diallers_backlog_of_large_payments() {
    let mut network = apart(|config| config.max_upload = 100_000.try_into().ok());
    let hers = backlog(&mut network, 200, 30_000);
    network.link(BOB, CAROL);
    network.run_for(seconds(5));
    network.link(ALICE, CAROL);
    network.run_for(seconds(10));
    run_without_404(&mut network, BOB, &sample(&hers), 30);
}

/// Carol is fetching Alice's backlog, of which she names nothing, when she dies.
fn owed_by_a_listener(prepare: impl FnOnce(&mut Network)) -> (Network, Vec<Transaction>) {
    let mut network = apart(|config| config.max_upload = 20_000.try_into().ok());
    network.intercept(ALICE, name_nothing);
    prepare(&mut network);
    let hers = backlog(&mut network, 5000, 80);
    network.link(CAROL, ALICE);
    network.run_for(seconds(8));
    network.kill(ALICE);
    network.run_for(seconds(1));
    (network, hers)
}

#[test]
fn a_node_that_ran_beside_the_debtor_with_the_same_key_settles_nothing() {
    for (dialler, listener) in [(CAROL, TWIN), (TWIN, CAROL)] {
        let (mut network, hers) = owed_by_a_listener(|network| network.restart_with_key_of(TWIN, ALICE));
        for _ in 0..2 {
            network.link(dialler, listener);
            run_without_404(&mut network, CAROL, &sample(&hers), 45);
            network.restart(CAROL);
        }
    }
}

#[test]
fn the_debtor_itself_does_with_its_key_on_another_machine_and_an_empty_disk() {
    let (mut network, _) = owed_by_a_listener(|_| {});
    network.revive(ALICE, true, Some(MemoryPool::default()));
    network.restart_with(ALICE, |config| config.place = Some(Place { host: 9, boot: 9, path: 9 }));
    network.run_for(seconds(30));
    assert!(!network.is_partial(CAROL));
}

/// Carol cannot visit her, and she has found another listener.
#[test]
fn a_dialler_goes_back_once_to_a_listener_that_it_has_left_with_a_debt() {
    let mut network = apart(|config| {
        (config.max_upload, config.listens) = (20_000.try_into().ok(), false);
        (config.discovers, config.outbound) = (true, 1);
    });
    let hers = backlog(&mut network, 5000, 80);
    network.link(ALICE, CAROL);
    network.run_for(seconds(8));
    network.restart_with(ALICE, |config| config.max_upload = None);
    network.link(ALICE, TWIN);
    network.run_for(seconds(1));
    assert!(network.is_partial(CAROL));
    run_without_404(&mut network, CAROL, &sample(&hers), 40);
    assert!(network.holds_all(CAROL, &hers) && !network.is_partial(CAROL));
    assert_eq!(network.peers(ALICE, |_| true), [TWIN].into());
    assert_eq!(network.pool(ALICE).saved.callbacks, [address_of(TWIN)]);
}

#[test]
fn a_wait_that_began_by_a_clock_that_was_ahead_is_no_longer_for_that() {
    let mut network = apart(|_| {});
    let (key, later) = (network.key_of(ALICE), Slice::containing(network.now_ms() + 3_600_000).0);
    let (peer, stamps) =
        (Identity::new(key, Some(address_of(ALICE)), None), SliceRange { start: Slice(0), end: Slice(later) });
    network.plant_gap(CAROL, SavedGap { end: GapEnd::Time(Slice(later)), ..SavedGap::undescribed(Some(peer), stamps) });
    network.restart(CAROL);
    network.run_for(seconds(20));
    assert!(network.is_partial(CAROL));
    network.run_for(seconds(15));
    assert!(!network.is_partial(CAROL));
}
