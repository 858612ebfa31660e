//! Nothing that a stranger does, and nothing else that differs, keeps a sweep from what an honest peer holds.

use tidewire_protocol::wire::{Fingerprint, Outcome, Reason, SliceFingerprint};
use tidewire_protocol::{Config, Message, Pool, Room};
use tidewire_transaction::{Slice, Transaction};

use crate::network::Network;
use crate::{ALICE, BOB, milliseconds, seconds};

/// Bob only dials Alice, and his offers are lost, so that only her sweeps find what he has. Returns her strangers too.
fn swept_beside(strangers: usize) -> (Network, Vec<usize>) {
    let mut network = Network::new(&[&[], &[ALICE]], |node, config| config.listens = node == ALICE);
    let config = Config { discovers: false, upstream: 0, ..Config::default() };
    let strangers: Vec<_> = (0..strangers).map(|_| network.join(config.clone(), &[ALICE])).collect();
    network.run_for(seconds(5));
    strangers.iter().for_each(|&stranger| network.make_puppet(stranger));
    network.intercept(BOB, |_, message| Some(message).filter(|it| !matches!(it, Message::Offer(_))));
    (network, strangers)
}

fn claim(slice: Slice) -> (Slice, SliceFingerprint) {
    (slice, SliceFingerprint { whole: Fingerprint { count: 1, hash: 1 }, sample: 1, is_in_flight: false })
}

/// After how many seconds a node holds them all, if that is within ten minutes. `act` is called in each tenth.
fn wait_for(network: &mut Network, node: usize, all: &[Transaction], mut act: impl FnMut(&mut Network)) -> Option<u64> {
    let tenths = (0..6000).find(|_| {
        act(network);
        network.run_for(milliseconds(100));
        network.holds_all(node, all)
    });
    tenths.map(|tenths| tenths / 10)
}

/// The peer then has nothing to send for the slice that it has claimed.
#[test]
fn a_stranger_that_brings_a_peers_oldest_as_orphans_does_not_make_it_a_liar() {
    let (mut network, strangers) = swept_beside(2);
    let pulls = network.overhear(ALICE, |to, message| to > BOB && matches!(message, Message::Pull(_)));
    network.cut_off([BOB]);
    let now_ms = network.now_ms();
    let parent = network.stamped(now_ms - 61_000, &[]);
    let children: Vec<_> = (0..40).map(|at| network.stamped(now_ms - 60_000 + 64 * at, &[&parent])).collect();
    [&parent].into_iter().chain(&children).for_each(|it| network.accept(BOB, it));
    let payments = network.load(&[BOB], 10, seconds(60));
    let act = |network: &mut Network| {
        network.forge(strangers[1], ALICE, Message::Offer(vec![claim(parent.id().slice())]));
        for (_, message) in pulls.take().into_iter().filter(|(to, _)| *to == strangers[0]) {
            let Message::Pull(pull) = message else { continue };
            let is_asked = |it: &&Transaction| pull.slices.iter().any(|held| held.slice == it.id().slice());
            let transactions = children.iter().filter(is_asked).take(pull.limit as usize).cloned().collect();
            network.forge(strangers[0], ALICE, Message::Bodies { reason: Reason::Pulled, transactions });
            network.forge(strangers[0], ALICE, Message::PullEnd(vec![Outcome::Done; pull.slices.len()]));
        }
        network.forge(strangers[0], ALICE, Message::Offer(children.iter().map(|it| claim(it.id().slice())).collect()));
    };
    for _ in 0..50 {
        act(&mut network);
        network.run_for(milliseconds(100));
    }
    network.heal();
    let took = wait_for(&mut network, ALICE, &payments, act);
    assert!(took.is_some_and(|took| took < 30), "{took:?}");
}

#[test]
fn one_answer_that_a_short_cut_held_up_does_not_leave_a_peers_slices_to_strangers() {
    let (mut network, strangers) = swept_beside(2);
    let pulls = network.overhear(ALICE, |_, message| matches!(message, Message::Pull(_)));
    let now_ms = network.now_ms();
    let [first, payment] = [60_000, 30_000].map(|age| network.stamped(now_ms - age, &[]));
    network.pool(BOB).insert(&first, now_ms);
    network.tell(BOB, tidewire_protocol::Input::Damaged(first.id().slice()));
    while pulls.take().is_empty() {
        network.run_for(milliseconds(10));
    }
    network.hold_up(seconds(6));
    network.run_for(seconds(7));
    assert!(network.holds(ALICE, &first));
    let took = wait_for(&mut network, ALICE, std::slice::from_ref(&payment), |network| {
        for (stranger, message) in pulls.take().into_iter().filter(|(to, _)| *to > BOB) {
            let Message::Pull(pull) = message else { continue };
            network.forge(stranger, ALICE, Message::PullEnd(vec![Outcome::Done; pull.slices.len()]));
        }
        for &stranger in &strangers {
            network.forge(stranger, ALICE, Message::Offer(vec![claim(payment.id().slice())]));
        }
        if !network.holds(BOB, &payment) {
            network.salvage(BOB, &payment);
        }
    });
    assert!(took.is_some_and(|took| took < 15), "{took:?}");
}

/// For ten minutes Bob has had room for only half of each slice. Then he is cut off, accepts payments, and is full. The
/// first of those shares its slice with what Alice has too.
fn full_beside_a_busier_peer() -> (Network, Vec<Transaction>) {
    let mut network = Network::new(&[&[], &[ALICE]], |node, config| config.listens = node == ALICE);
    network.cut_off([BOB]);
    network.run_for(seconds(15));
    let now_ms = network.now_ms();
    for created_ms in (now_ms - 600_000..now_ms + 90_000).step_by(2) {
        let transaction = network.stamped(created_ms, &[]);
        network.pool(ALICE).insert(&transaction, now_ms);
        if created_ms < now_ms + 64 && transaction.id().hash[0] < 128 {
            network.pool(BOB).insert(&transaction, now_ms);
        }
    }
    [ALICE, BOB].into_iter().for_each(|node| network.restart(node));
    let payments = network.load(&[BOB], 1, seconds(90));
    network.run_for(seconds(10));
    network.pool(BOB).room = Room::Full;
    (network, payments)
}

#[test]
fn a_node_that_has_long_been_full_is_rid_of_its_payments_and_knows_it() {
    let (mut network, payments) = full_beside_a_busier_peer();
    network.heal();
    let took = wait_for(&mut network, ALICE, &payments, |_| {});
    assert!(took.is_some_and(|took| took < 30), "{took:?}");
    network.run_for(seconds(2));
    assert_eq!(network.status(BOB).unbroadcast, 0);
}

#[test]
fn after_a_restart_those_that_have_their_slices_to_themselves_are_skimmed() {
    let (mut network, payments) = full_beside_a_busier_peer();
    network.restart(BOB);
    // As if his list of them had not been saved.
    network.pool(BOB).saved.strays = [].into();
    network.restart(BOB);
    network.heal();
    let took = wait_for(&mut network, ALICE, &payments[1..], |_| {});
    assert!(took.is_some_and(|took| took < 30), "{took:?}");
}

/// No skim is sure of that slice, so Bob has to remember which are his own.
#[test]
fn after_a_restart_one_that_shares_its_slice_gets_out_too() {
    let (mut network, payments) = full_beside_a_busier_peer();
    network.restart(BOB);
    network.heal();
    network.run_for(seconds(30));
    assert!(network.holds_all(ALICE, &payments), "it waited for the whole sweep");
}

#[test]
fn and_after_several_restarts_before_the_heal_after_which_nothing_is_left_to_remember() {
    let (mut network, payments) = full_beside_a_busier_peer();
    for _ in 0..3 {
        network.restart(BOB);
        network.run_for(seconds(12));
    }
    network.heal();
    network.run_for(seconds(30));
    assert!(network.holds_all(ALICE, &payments));
    assert_eq!(*network.pool(BOB).saved.strays, []);
}
