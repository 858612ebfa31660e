//! What liars can do with a ferry, and what it must not do to sound peers.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::wire::{Outcome, Reason};
use tidewire_protocol::{Message, Room, Traffic};
use tidewire_transaction::{Slice, Transaction};

use crate::bypass::around_a_full_node;
use crate::network::Network;
use crate::*;

/// Alice is full, and all that links Bob, Carol and Mallory. Mallory has payments that Bob lacks, and for each load of
/// them she sends what `swap` makes of it, and says that there is more.
fn with_a_lying_giver(mut swap: impl FnMut(Vec<Transaction>) -> Vec<Transaction> + 'static) -> Network {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE, 4], &[ALICE], &[]], |_, _| {});
    network.intercept(MALLORY, move |_, it| match it {
        Message::Bodies { reason: Reason::Pulled, transactions } => {
            let transactions = swap(transactions);
            (!transactions.is_empty()).then_some(Message::Bodies { reason: Reason::Pulled, transactions })
        }
        Message::PullEnd(outcomes) => Some(Message::PullEnd(vec![Outcome::Truncated; outcomes.len()])),
        other => Some(other),
    });
    network.offer(MALLORY, 500, seconds(2));
    network
}

#[test]
fn a_strangers_invitations_cost_no_more_than_its_budget_of_work() {
    let mut network = Network::new(&[&[], &[ALICE], &[ALICE], &[BOB]], |_, _| {});
    let first = network.load(&[ALICE], 7000, seconds(1))[0].id().slice();
    network.run_for(seconds(5));
    network.make_puppet(MALLORY);
    let orders = network.overhear(BOB, |_, it| matches!(it, Message::Order(_)));
    for _ in 0..50 {
        let invite = Message::Invite((first.0..first.0 + 16).map(Slice).collect());
        (0..100).for_each(|_| network.forge(MALLORY, BOB, invite.clone()));
        network.run_for(milliseconds(100));
    }
    let size: usize = orders.borrow().iter().map(|(_, it)| it.encoded_size()).sum();
    assert!(size < 5_000_000, "they were answered with {size} bytes in 5 s");
}

#[test]
fn a_ferry_carries_nothing_twice_and_nothing_that_was_not_ordered() {
    let expired = Transaction::new(1, &[], &[0; 50]).unwrap();
    let mut network = with_a_lying_giver(move |load| {
        let junk = [load[0].clone(), expired.clone()];
        junk.into_iter().cycle().take(load.len()).collect()
    });
    network.run_for(seconds(60));
    assert!(network.fetched(BOB) > 0);
    assert_eq!([BOB, CAROL].map(|node| network.received(node, Traffic::Duplicates)), [0, 0]);
}

#[test]
fn a_giver_that_sends_nothing_has_few_orders_made_for_it() {
    let mut network = with_a_lying_giver(|_| Vec::new());
    let orders = network.overhear(BOB, |_, it| matches!(it, Message::Order(_)));
    network.run_for(seconds(60));
    assert!((1..20).contains(&orders.borrow().len()), "{} orders were made", orders.borrow().len());
}

#[test]
fn orphans_that_a_liar_has_had_ferried_do_not_count_against_the_ferry_for_long() {
    let mut number = 0u64;
    let mut network = with_a_lying_giver(move |load| {
        let mut forge = |it: &Transaction| {
            number += 1;
            let parent = Transaction::new(it.id().created_ms, &[], &[]).unwrap();
            Transaction::new(it.id().created_ms, &[*parent.id()], &number.to_le_bytes().repeat(30)).unwrap()
        };
        load.iter().map(&mut forge).collect()
    });
    let mut most = 0;
    for _ in 0..60 {
        network.run_for(seconds(1));
        most = most.max(network.status(BOB).orphan_bytes);
    }
    assert!(most > 1_000_000, "only {most} bytes of orphans came");
    network.cut_off([MALLORY]);
    network.pool(ALICE).room = Room::Plenty;
    network.run_for(seconds(10));
    let mut chain = network.load(&[CAROL], 1, seconds(1));
    for _ in 0..3000 {
        chain.push(network.child_of(&[chain.last().unwrap()]));
        network.accept(CAROL, chain.last().unwrap());
        network.run_for(milliseconds(1));
    }
    network.run_for(seconds(1));
    assert!(network.holds_all(BOB, &chain));
    assert_eq!(network.status(BOB).orphan_bytes, 0);
}

#[test]
fn late_stamps_in_flight_do_not_have_sound_peers_of_full_nodes_stop_denying() {
    let (mut network, sound) = (Network::mesh(9, |_, _| {}), Vec::from_iter(2..9));
    let mut random = ChaCha8Rng::seed_from_u64(3);
    network.run_for(seconds(25));
    [ALICE, BOB].into_iter().for_each(|node| network.pool(node).room = Room::Full);
    for tenths in 0..150 {
        network.load_with(&sound, 2000, milliseconds(100), |it| {
            it.stamped(it.now_ms().saturating_add_signed(random.random_range(-100_000..100_000)), &[])
        });
        assert!(sound.iter().all(|&node| network.is_whole(node)), "one stops after {tenths} tenths of a second");
    }
}

#[test]
fn a_ferry_whose_clock_is_wrong_does_not_race_the_flood() {
    for error_ms in [-8000, 8000] {
        let mut network = Network::mesh(5, |_, _| {});
        network.set_clock_error(ALICE, error_ms);
        network.run_for(seconds(25));
        network.pool(ALICE).room = Room::Full;
        let loads = network.overhear(ALICE, |_, it| matches!(it, Message::Bodies { reason: Reason::Ferried, .. }));
        network.load(&[1, 2, 3, 4], 1000, seconds(15));
        assert_eq!(loads.borrow().len(), 0);
    }
}

#[test]
fn an_old_payment_that_a_ferry_brings_does_not_show_that_it_has_more() {
    let mut network = around_a_full_node(&[&[], &[ALICE, CAROL], &[], &[ALICE]], |_, _| {});
    let late = network.stamped(network.now_ms() - 60_000, &[]);
    network.accept(3, &late);
    network.run_for(seconds(10));
    assert!(network.holds(BOB, &late) && network.is_whole(BOB));
}

#[test]
fn a_node_that_a_ferry_feeds_stays_ready_meanwhile() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE, 3], &[]], |_, _| {});
    let mut accepted = Vec::new();
    for tenths in 0..300 {
        accepted.extend(network.load(&[3], 3000, milliseconds(100)));
        assert!(network.is_ready(BOB), "he is not ready after {tenths} tenths of a second");
    }
    assert!(network.holds(BOB, &accepted[0]));
    network.assert_undenied(BOB, &accepted);
}

/// A known issue: `journal/bugs/open/T34-ferry-unsettles-sound-peers.md`. Many of the stamps are from before Bob's start.
#[test]
#[should_panic(expected = "he is not ready after")]
fn so_does_one_that_began_empty_and_is_ferried_late_stamps() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE, 3], &[]], |_, _| {});
    let mut random = ChaCha8Rng::seed_from_u64(3);
    assert!(network.is_ready(BOB));
    for halves in 0..60 {
        network.load_with(&[3], 1000, milliseconds(500), |it| {
            it.stamped(it.now_ms() - random.random_range(0..=100_000), &[])
        });
        assert!(network.is_ready(BOB), "he is not ready after {halves} halves of a second");
    }
}
