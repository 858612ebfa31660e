use rand::{Rng, SeedableRng};
use tidewire_protocol::wire::{Description, Reason};
use tidewire_protocol::{Config, Event, Message, Pool, Room, Traffic};
use tidewire_transaction::Transaction;

use crate::interceptors::{behave, never_announce, never_pull, withhold_bodies};
use crate::network::Network;
use crate::*;

#[test]
fn what_the_flood_missed_is_found_by_a_sketch_of_a_few_words() {
    let mut network = Network::line(2);
    let mut transactions = network.load(&[ALICE], 2000, seconds(1));
    network.run_for(milliseconds(500));
    network.intercept(ALICE, never_announce);
    transactions.extend(network.load(&[ALICE], 10, milliseconds(300)));
    network.run_for(seconds(7));

    network.assert_everywhere(&transactions);
    assert_eq!(network.events(BOB, Event::Repaired), 3);
    assert!(network.received(ALICE, Traffic::Sketches) < 250, "a list would take 8,000 B");
}

#[test]
fn with_no_upstream_peers_at_all_reconciliation_delivers_everything() {
    let mut network = Network::mesh(24, |_, config| (config.upstream, config.outbound) = (0, 6));
    let transactions = network.load(&[0, 1, 2, 3, 4, 5], 4000, seconds(3));
    network.run_for(seconds(8));
    network.assert_everywhere(&transactions);
    assert_eq!(network.duplicates(), 0);
}

#[test]
fn an_even_split_heals_with_each_body_sent_once() {
    let mut network = Network::mesh(12, |_, config| config.outbound = 3);
    network.cut_off(0..6);
    let transactions = network.load(&(0..12).collect::<Vec<_>>(), 1000, seconds(40));
    let is_across = |node: usize, peer: &usize| (node < 6) != (*peer < 6);
    assert!((0..12).all(|node| !network.peers(node, |_| true).iter().any(|peer| is_across(node, peer))));
    assert!((0..12).all(|node| network.peers(node, |peer| peer.dialled.is_some()).len() == 3), "slots are refilled");

    let before = network.overhead();
    network.heal();
    network.run_for(seconds(20));
    network.assert_everywhere(&transactions);
    let per_gain = (network.overhead() - before) / (12 * transactions.len() as u64 / 2);
    assert!(per_gain < 24, "{per_gain} B for each transaction gained");
    assert!((0..12).all(|node| network.received(node, Traffic::Duplicates) == 0));
}

#[test]
fn a_new_node_copies_the_pool_and_is_ready_only_then() {
    let mut network = Network::mesh(3, |_, _| {});
    let transactions = network.load(&[ALICE, BOB, CAROL], 2000, seconds(30));
    network.run_for(seconds(5));
    let newcomer = network.join(Config::default(), &[ALICE, BOB, CAROL]);
    for _ in 0..100 {
        network.run_for(milliseconds(80));
        assert!(!network.status(newcomer).caught_up || network.pool(newcomer).admitted().len() == transactions.len());
    }
    assert!(network.status(newcomer).caught_up);
    network.assert_everywhere(&transactions);
}

#[test]
fn what_never_left_a_node_is_relayed_after_its_restart() {
    let mut network = Network::line(3);
    let transaction = network.transaction();
    network.accept(ALICE, &transaction);
    network.restart(ALICE);
    network.run_for(seconds(8));
    network.assert_everywhere(&[transaction]);
}

#[test]
fn scattered_damage_is_fetched_again_for_a_few_hundred_bytes_each() {
    let mut network = Network::line(2);
    let transactions = network.load(&[ALICE], 500, seconds(200));
    network.run_for(seconds(30));
    let at_rest = network.overhead();
    network.run_for(seconds(10));
    // The probes of as long a time would have been sent anyway.
    let before = 2 * network.overhead() - at_rest;
    transactions.iter().step_by(5000).for_each(|transaction| network.damage(BOB, transaction));
    network.run_for(seconds(10));
    network.assert_everywhere(&transactions);
    assert!(network.overhead() - before < 20 * 400, "{} B", network.overhead() - before);
}

#[test]
fn sets_of_equal_size_that_differ_are_not_mistaken_for_equal() {
    let mut network = Network::line(2);
    [ALICE, BOB].into_iter().for_each(|node| network.intercept(node, never_announce));
    let transactions = [network.transaction(), network.transaction()];
    network.accept(ALICE, &transactions[0]);
    network.accept(BOB, &transactions[1]);
    network.run_for(seconds(10));
    network.assert_everywhere(&transactions);
}

#[test]
fn a_miss_is_found_among_the_noise_of_wrong_clocks_and_the_noise_is_cheap() {
    let overheads = [0, 110, 530].map(overhead_among_wrong_clocks);
    assert!(overheads.iter().any(|&it| it < 20.0), "{overheads:?} B for each transaction");
}

/// For a load that begins after so many milliseconds.
fn overhead_among_wrong_clocks(start_ms: u64) -> f64 {
    let mut network = Network::mesh(8, |_, _| {});
    network.run_for(milliseconds(start_ms));
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(7);
    let mut any_stamp =
        |network: &mut Network| network.stamped(network.now_ms() + random.random_range(0..180_000) - 90_000, &[]);
    let mut transactions = network.load_with(&[ALICE, BOB], 1000, seconds(20), &mut any_stamp);
    network.intercept(CAROL, never_announce);
    let missed = any_stamp(&mut network);
    network.accept(CAROL, &missed);

    let announced = |network: &Network| (0..8).map(|node| network.received(node, Traffic::Announcements)).sum::<u64>();
    let before = [network.overhead(), announced(&network)];
    transactions.extend(network.load_with(&[ALICE, BOB], 1000, seconds(30), &mut any_stamp));
    network.assert_everywhere(&[missed]);
    // Announcements take 11 to 12.5 B, by how the nodes' batches happen to be in phase.
    let [all, flood] = [network.overhead() - before[0], announced(&network) - before[1]].map(|it| it as f64 / 240e3);
    assert!(all - flood < 8.9 && flood < 13.0, "{all} B for each transaction, {flood} of them for announcements");
    network.run_for(seconds(10));
    network.assert_everywhere(&transactions);
    all
}

#[test]
fn a_pull_that_stalls_goes_to_another_peer() {
    let mut network = Network::mesh(4, |_, _| {});
    let transactions = network.load(&[ALICE], 2000, seconds(20));
    [ALICE, CAROL, MALLORY].into_iter().for_each(|node| network.intercept(node, withhold_bodies));
    let newcomer = network.join(Config::default(), &[ALICE, BOB, CAROL, MALLORY]);
    network.run_for(seconds(12));
    assert!(network.events(newcomer, Event::RequestStalled) > 0);
    assert!(transactions[..38_000].iter().all(|transaction| network.holds(newcomer, transaction)));
}

#[test]
fn a_peer_that_lies_in_its_echoes_wastes_no_more_than_the_budget() {
    let mut network = Network::line(2);
    network.load(&[ALICE], 2000, seconds(5));
    network.lie_in_comparisons(ALICE, 2000, |message| message);
    let before = network.overhead();
    network.run_for(seconds(120));
    assert!(network.overhead() - before < 200_000, "{} B", network.overhead() - before);
}

/// A known issue: `journal/bugs/open/H451-false-landmarks-cost-lists.md`.
#[test]
#[should_panic(expected = "B beside false landmarks")]
fn a_peer_whose_landmarks_are_false_too_should_waste_no_more_than_the_budget() {
    let mut network = Network::line(2);
    network.load(&[ALICE], 2000, seconds(5));
    network.lie(ALICE, 2000);
    let before = network.overhead();
    network.run_for(seconds(120));
    let wasted = network.overhead() - before;
    assert!(wasted < 400_000, "{wasted} B is more than is known");
    assert!(wasted < 200_000, "{wasted} B beside false landmarks");
}

#[test]
fn a_node_that_was_full_catches_up_when_there_is_room() {
    let mut network = Network::line(2);
    network.pool(BOB).room = Room::Full;
    let transactions = network.load(&[ALICE], 500, seconds(10));
    assert_eq!(network.fetched(BOB), 0);
    network.pool(BOB).room = Room::PeersOnly;
    network.run_for(seconds(8));
    network.assert_everywhere(&transactions);
}

#[test]
fn a_peer_whose_clock_is_behind_does_not_bring_the_expired_back() {
    let mut network = Network::new(&[&[], &[ALICE]], |_, config| config.lifetime.ttl_ms = 30_000);
    network.set_clock_error(ALICE, -60_000);
    let transactions = network.load(&[BOB], 100, seconds(10));
    network.run_for(seconds(151));
    assert!(
        transactions.iter().all(|transaction| network.holds(ALICE, transaction) && !network.holds(BOB, transaction))
    );
    network.run_for(seconds(30));
    assert_eq!(network.fetched(BOB), 0);
}

#[test]
fn a_slice_stuffed_with_more_than_one_pull_can_bring_is_still_caught_up() {
    let mut network = Network::line(1);
    let stamp_ms = network.now_ms();
    let transactions = network.load_with(&[ALICE], 10_000, seconds(5), |network| network.stamped(stamp_ms, &[]));
    network.join(Config::default(), &[ALICE]);
    network.run_for(seconds(20));
    network.assert_everywhere(&transactions);
}

#[test]
fn a_node_sees_a_backlog_of_late_stamps_that_its_peer_does_not_deliver() {
    let mut network = Network::line(2);
    network.load(&[BOB], 100, seconds(5));
    let late = |network: &mut Network| network.stamped(network.now_ms() - 4500, &[]);
    let transactions = network.load_with(&[ALICE], 200, seconds(5), late);
    network.run_for(seconds(30));

    network.intercept(ALICE, withhold_bodies);
    transactions.iter().for_each(|transaction| network.damage(BOB, transaction));
    network.run_for(seconds(10));
    assert_eq!(network.status(BOB).backlog, Some(1000));
}

#[test]
fn the_backlog_falls_as_transactions_come_and_not_only_with_each_probe() {
    let mut network = Network::line(1);
    let transactions = network.load(&[ALICE], 1000, seconds(5));
    network.run_for(seconds(10));
    let newcomer = network.join(Config::default(), &[ALICE]);
    let deadline_ms = network.now_ms() + 30_000;
    while !transactions.iter().all(|transaction| network.holds(newcomer, transaction)) {
        assert!(network.now_ms() < deadline_ms, "it never caught up");
        network.run_for(seconds(1) / 20);
    }
    assert_eq!(network.status(newcomer).backlog, Some(0));
}

#[test]
fn a_backlog_does_not_queue_ahead_of_the_flood() {
    let mut network = Network::mesh(3, |_, _| {});
    let backlog = network.load(&[ALICE], 4000, seconds(20));
    network.run_for(seconds(15));
    let newcomer = network.join(Config::default(), &[ALICE, BOB, CAROL]);
    network.limit_downlink(newcomer, 1_000_000);
    network.run_for(seconds(1));
    for _ in 0..4 {
        let live = network.load(&[ALICE, BOB, CAROL], 500, milliseconds(1500));
        assert!(network.holds_all(newcomer, &live[..250]), "live traffic took over a second");
    }
    assert!(!network.holds_all(newcomer, &backlog), "the line was not full");
    network.run_for(seconds(6));
    network.assert_everywhere(&backlog);
}

/// Alice and Bob share a stuffed slice, and each has so many more in it. Returns its stamp, and those.
fn stuff(network: &mut Network, more: [usize; 2]) -> (u64, Vec<Transaction>) {
    let (created_ms, mut differing) = (network.now_ms() - 60_000, Vec::new());
    for _ in 0..33_000 {
        let stuffing = network.stamped(created_ms, &[]);
        [ALICE, BOB].into_iter().for_each(|node| _ = network.pool(node).insert(&stuffing, 0));
    }
    for node in [ALICE, BOB].into_iter().flat_map(|node| vec![node; more[node]]) {
        let transaction = network.stamped(created_ms, &[]);
        network.pool(node).insert(&transaction, 0);
        differing.push(transaction);
    }
    [ALICE, BOB].into_iter().for_each(|node| network.restart(node));
    (created_ms, differing)
}

#[test]
fn a_stuffed_slice_that_differs_by_thousands_is_mended_by_a_few_sketches() {
    let mut network = Network::line(2);
    let (_, differing) = stuff(&mut network, [2000, 1990]);
    network.run_for(seconds(10));
    network.assert_everywhere(&differing);
    assert_eq!(network.duplicates(), 0);
    for node in [ALICE, BOB] {
        assert_eq!(network.events(node, Event::FilterSent), 0);
        assert!(network.events(node, Event::Pull) <= 4, "{} pulls", network.events(node, Event::Pull));
    }
}

#[test]
fn a_trickle_into_a_stuffed_slice_does_not_hide_a_miss() {
    let mut network = Network::line(2);
    let (created_ms, missed) = stuff(&mut network, [1, 0]);
    network.load_with(&[ALICE], 12, seconds(10), |network| network.stamped(created_ms, &[]));
    network.assert_everywhere(&missed);
}

#[test]
fn a_slice_too_large_for_one_filter_is_pulled_page_by_page_with_no_body_sent_twice() {
    let mut network = Network::line(2);
    let stuffing: Vec<_> = (0..32_000).map(|_| network.stamped(network.now_ms() - 60_000, &[])).collect();
    for (number, transaction) in stuffing.iter().enumerate() {
        // Each lacks 400 that the other has.
        for node in [ALICE, BOB].into_iter().filter(|&node| number % 80 != node) {
            network.pool(node).insert(transaction, 0);
        }
    }
    let pulls = network.overhear(BOB, |_, message| matches!(message, Message::Pull(_)));
    [ALICE, BOB].into_iter().for_each(|node| network.restart(node));
    network.run_for(seconds(10));
    network.assert_everywhere(&stuffing);
    assert_eq!(network.duplicates(), 0);
    let is_paged = |(_, message): &(usize, Message)| matches!(message, Message::Pull(it) if matches!(it.slices[0].description, Description::Filter(page, _) if page.number > 0));
    assert!(pulls.borrow().iter().any(is_paged));
    // One filter of it all takes 128 kB.
    assert!(
        network.received(ALICE, Traffic::Sketches) < 2 * 128_000,
        "{} B",
        network.received(ALICE, Traffic::Sketches)
    );
}

#[test]
fn what_a_pull_brings_ahead_of_the_flood_is_still_passed_on_whatever_its_stamp() {
    for error_ms in [-30_000, 30_000] {
        let mut network = Network::line(3);
        let is_flood = |_, it: &Message| {
            matches!(it, Message::Announce(_) | Message::Bodies { reason: Reason::Pushed { .. }, .. })
        };
        let late = network.hold_back(ALICE, is_flood, behave);
        network.intercept(CAROL, never_pull);
        let stray = network.stamped(network.now_ms().strict_add_signed(error_ms), &[]);
        network.accept(ALICE, &stray);
        network.run_for(seconds(3));
        assert!(network.holds(BOB, &stray) && !network.holds(CAROL, &stray));
        network.release(ALICE, &late);
        network.run_for(seconds(1));
        network.assert_everywhere(&[stray]);
    }
}
