//! What liars can do with circuits, and what those must not do to sound peers.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::wire::{Cell, Method, Outcome, Probe, Query, Reason, Step};
use tidewire_protocol::{CloseReason, Message, Room, SliceRange};
use tidewire_transaction::{Slice, Transaction};

use crate::bypass::around_a_full_node;
use crate::circuits::{along, open, step};
use crate::network::Network;
use crate::*;

/// Alice is full, and all that links Bob, Carol and Mallory. Mallory has payments that Bob lacks, and for each batch of
/// them she sends what `swap` makes of it, and says that there is more.
fn with_a_lying_giver(mut swap: impl FnMut(Vec<Transaction>) -> Vec<Transaction> + 'static) -> Network {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE, 4], &[ALICE], &[]], |_, _| {});
    network.intercept(MALLORY, move |_, mut it| {
        if let Message::Circuit(cell) = &mut it {
            match &mut cell.step {
                Step::Carry(Message::Bodies { transactions, .. }) => *transactions = swap(std::mem::take(transactions)),
                Step::Carry(Message::PullEnd(outcomes)) => outcomes.fill(Outcome::Truncated),
                _ => {}
            }
        }
        Some(it)
    });
    network.offer(MALLORY, 500, seconds(2));
    network
}

/// Mallory has dialled Bob, and says only what is forged.
fn with_a_stranger() -> (Network, Slice) {
    let mut network = Network::new(&[&[], &[ALICE], &[ALICE], &[BOB]], |_, _| {});
    let first = network.load(&[ALICE], 7000, seconds(1))[0].id().slice();
    network.run_for(seconds(5));
    network.make_puppet(MALLORY);
    (network, first)
}

#[test]
fn a_strangers_circuits_are_few_and_cost_no_more_than_their_budgets_of_work() {
    let (mut network, first) = with_a_stranger();
    let cells = network.overhear(BOB, |_, it| step(it).is_some());
    let split = Message::Split(vec![Query {
        range: SliceRange { start: first, end: Slice(first.0 + 16) },
        method: Method::Sum,
    }]);
    for number in 0..5000 {
        [open(number), along(number, split.clone())].into_iter().for_each(|it| network.forge(MALLORY, BOB, it));
        network.run_for(milliseconds(1));
        assert!(network.is_whole(BOB));
    }
    let opened = cells.borrow().iter().filter(|(_, it)| matches!(step(it), Some(Step::Opened(_)))).count();
    assert!((1..=32 + 5 * 8).contains(&opened), "{opened} were opened");
    let size: usize = cells.borrow().iter().map(|(_, it)| it.encoded_size()).sum();
    assert!(size < 500_000, "they were answered with {size} bytes in 5 s");
}

#[test]
fn far_ends_have_no_vote_on_the_time_and_no_word_of_theirs_gets_through() {
    let mut network = Network::new(&[&[BOB], &[], &[BOB], &[BOB]], |_, _| {});
    network.make_puppet(MALLORY);
    (0..20).for_each(|number| network.forge(MALLORY, BOB, open(number)));
    for number in (0..20).cycle().take(200) {
        let probe = Probe { unix_ms: network.now_ms() + 86_400_000, zones: Vec::new() };
        network.forge(MALLORY, BOB, along(number, Message::Probe(probe)));
        network.run_for(milliseconds(20));
    }
    let status = network.status(BOB);
    assert!(network.is_whole(BOB) && status.inbound_clock_ahead_ms.is_none_or(|ms| ms.abs() < 1000));
    assert_eq!((status.peers.len(), status.busy, network.close_reasons(BOB)), (3, None, &[][..]));
    network.forge(MALLORY, BOB, along(0, Message::Doubt(0)));
    network.run_for(seconds(1));
    assert_eq!(network.close_reasons(BOB), [CloseReason::Violation("a message that no circuit carries")]);
}

/// Alice could have made Carol up, so Bob must not take her word that he lacks nothing, nor that she has all of his.
#[test]
fn a_far_end_vouches_for_nothing() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE, 3], &[]], |_, _| {});
    let his = network.load(&[BOB], 1, seconds(1));
    network.restart(BOB);
    network.run_for(seconds(20));
    assert!(network.holds_all(CAROL, &his) && network.is_whole(CAROL) && !network.is_whole(BOB));
    for _ in 0..40 {
        assert_eq!(network.hand_over(BOB).confirmed, 0);
        network.run_for(milliseconds(100));
    }
}

#[test]
fn what_a_stranger_brings_unasked_costs_its_circuit_and_no_link() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE]], |_, _| {});
    network.make_puppet(CAROL);
    let made_up = network.stamped(network.now_ms() - 20_000, &[]);
    let cells = network.overhear(ALICE, |to, it| to == CAROL && step(it).is_some());
    network.forge(CAROL, ALICE, open(0));
    network.forge(
        CAROL,
        ALICE,
        along(0, Message::Bodies { reason: Reason::Pulled, transactions: vec![made_up.clone()] }),
    );
    network.run_for(seconds(1));
    assert!(cells.borrow().iter().any(|(_, it)| matches!(step(it), Some(Step::Opened(_)))));
    assert!(cells.borrow().contains(&(CAROL, Cell { label: 1_000_001, step: Step::Close { hops: 1 } }.into())));
    assert!(!network.holds(BOB, &made_up));
    assert_eq!([network.close_reasons(ALICE), network.close_reasons(BOB)].concat(), []);
}

#[test]
fn a_giver_that_sends_junk_costs_no_link_and_keeps_no_others_apart() {
    let expired = Transaction::new(1, &[], &[0; 50]).unwrap();
    let mut network = with_a_lying_giver(move |load| {
        let junk = [load[0].clone(), expired.clone()];
        junk.into_iter().cycle().take(load.len()).collect()
    });
    let hers = network.load(&[CAROL], 10, seconds(50));
    network.run_for(seconds(10));
    assert!(network.holds_all(BOB, &hers));
    assert_eq!([ALICE, BOB, CAROL].map(|node| network.close_reasons(node)).concat(), []);
}

#[test]
fn a_giver_that_sends_nothing_is_asked_for_little() {
    let mut network = with_a_lying_giver(|_| Vec::new());
    let pulls = network.overhear(BOB, |_, it| matches!(it.payload(), Message::Pull(_)));
    network.run_for(seconds(60));
    let size: usize = pulls.borrow().iter().map(|(_, it)| it.encoded_size()).sum();
    assert!((1..60 * 1000).contains(&size), "it was sent {size} bytes of pulls");
}

#[test]
fn orphans_that_a_liar_has_had_carried_do_not_count_against_the_carrier_for_long() {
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
fn a_carrier_whose_clock_is_wrong_does_not_race_the_flood() {
    for error_ms in [-8000, 8000] {
        let mut network = Network::mesh(5, |_, _| {});
        network.set_clock_error(ALICE, error_ms);
        network.run_for(seconds(25));
        network.pool(ALICE).room = Room::Full;
        let loads = network.overhear(ALICE, |_, it| step(it).is_some() && it.is_backlog());
        network.load(&[1, 2, 3, 4], 1000, seconds(15));
        assert_eq!(loads.borrow().len(), 0);
    }
}

#[test]
fn an_old_payment_that_a_carrier_brings_does_not_show_that_it_has_more() {
    let mut network = around_a_full_node(&[&[], &[ALICE, CAROL], &[], &[ALICE]], |_, _| {});
    let late = network.stamped(network.now_ms() - 60_000, &[]);
    network.accept(3, &late);
    network.run_for(seconds(10));
    assert!(network.holds(BOB, &late) && network.is_whole(BOB));
}

#[test]
fn a_node_that_a_carrier_feeds_stays_ready_meanwhile() {
    let mut network = around_a_full_node(&[&[], &[ALICE], &[ALICE, 3], &[]], |_, _| {});
    let mut accepted = Vec::new();
    for tenths in 0..300 {
        accepted.extend(network.load(&[3], 3000, milliseconds(100)));
        assert!(network.is_ready(BOB), "he is not ready after {tenths} tenths of a second");
    }
    assert!(network.holds(BOB, &accepted[0]));
    network.assert_undenied(BOB, &accepted);
}

/// T34. Many of the stamps are from before Bob's start.
#[test]
fn so_does_one_that_began_empty_and_is_brought_late_stamps() {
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
