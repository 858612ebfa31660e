use std::time::Duration;
use tidewire_protocol::wire::Features;
use tidewire_protocol::{Busy, Input, Room, Ticket, Traffic, Verdict};
use tidewire_transaction::{Invalid, Transaction};

use crate::network::Network;
use crate::*;

#[test]
fn refusals_come_in_the_order_of_the_contract() {
    let mut network = Network::line(1);
    let now_ms = network.now_ms();
    let (held, absent, ancient) =
        (network.stamped(now_ms - 119_000, &[]), network.transaction(), network.stamped(0, &[]));
    network.accept(ALICE, &held);
    network.run_for(seconds(2));
    network.pool(ALICE).room = Room::PeersOnly;

    let cases = [
        (network.stamped(now_ms + 200_000, &[&ancient]), Verdict::Invalid(Invalid::ParentTooOld(*ancient.id()))),
        (held, Verdict::Held),
        (network.stamped(now_ms + 200_000, &[&absent]), Verdict::Clock(network.now_ms())),
        (network.child_of(&[&absent]), Verdict::Busy(Busy::NoRoom)),
    ];
    for (transaction, verdict) in cases {
        let ticket = network.submit(ALICE, &transaction);
        assert_eq!(network.verdict(ticket), Some(verdict));
    }
}

#[test]
fn a_child_is_answered_as_soon_as_its_parent_comes_from_afar() {
    let mut network = Network::line(3);
    let parent = network.transaction();
    let child = network.child_of(&[&parent]);
    let tickets = [network.submit(CAROL, &child), network.submit(CAROL, &child)];
    network.run_for(seconds(3));
    assert_eq!(network.verdict(tickets[0]), None);
    network.accept(ALICE, &parent);
    network.run_for(milliseconds(400));
    assert_eq!(tickets.map(|ticket| network.verdict(ticket)), [Some(Verdict::Held), Some(Verdict::Held)]);
}

#[test]
fn a_child_whose_parent_never_comes_is_handed_back_and_not_kept() {
    let mut network = Network::line(1);
    let (held, absent) = (network.transaction(), network.transaction());
    network.accept(ALICE, &held);
    let child = network.child_of(&[&held, &absent]);
    let ticket = network.submit(ALICE, &child);
    network.run_for(seconds(9));
    assert_eq!(network.verdict(ticket), Some(Verdict::MissingParents(vec![*absent.id()])));
    network.accept(ALICE, &absent);
    assert!(!network.holds(ALICE, &child));
}

#[test]
fn a_node_that_is_cut_off_accepts_and_relays_when_it_can() {
    let mut network = Network::mesh(4, |_, _| {});
    network.load(&[ALICE], 100, seconds(2));
    network.cut_off([ALICE]);
    let transactions = network.load(&[ALICE], 100, seconds(30));
    network.heal();
    network.run_for(seconds(10));
    network.assert_everywhere(&transactions);
}

#[test]
fn a_clock_that_jumps_forward_expires_nothing_early() {
    let mut network = Network::new(&[&[]], |_, config| config.lifetime.ttl_ms = 60_000);
    let transaction = network.transaction();
    network.accept(ALICE, &transaction);
    network.set_clock_error(ALICE, 86_400_000);
    network.run_for(seconds(179));
    assert!(network.holds(ALICE, &transaction));
    network.run_for(seconds(2));
    assert!(!network.holds(ALICE, &transaction));
}

#[test]
fn short_cuts_in_a_row_are_not_taken_for_overload() {
    let mut network = Network::mesh(4, |_, _| {});
    let mut transactions = network.load(&[ALICE, BOB], 100, seconds(3));
    for _ in 0..2 {
        network.hold_up(milliseconds(950));
        transactions.extend(network.load(&[ALICE, BOB], 100, seconds(1)));
    }
    transactions.extend(network.load(&[ALICE, BOB], 100, seconds(3)));
    network.run_for(seconds(10));
    network.assert_everywhere(&transactions);
}

#[test]
fn only_so_many_clients_wait_on_one_child() {
    let mut network = Network::line(1);
    let parent = network.transaction();
    let child = network.child_of(&[&parent]);
    let tickets = [(); 65].map(|()| network.submit(ALICE, &child));
    network.accept(ALICE, &parent);
    assert!(tickets[..64].iter().all(|&ticket| network.verdict(ticket) == Some(Verdict::Held)));
    assert_eq!(network.verdict(tickets[64]), Some(Verdict::Busy(Busy::TooManyWaiting)));
}

#[test]
fn children_that_wait_take_only_so_much_memory() {
    let mut network = Network::line(1);
    let (parent, now_ms) = (network.transaction(), network.now_ms());
    let large = |serial: u16| Transaction::new(now_ms, &[*parent.id()], &serial.to_be_bytes().repeat(32_000)).unwrap();
    let tickets: Vec<_> = (0..500).map(|serial| network.submit(ALICE, &large(serial))).collect();
    assert_eq!(network.verdict(tickets[300]), None);
    assert_eq!(network.verdict(tickets[499]), Some(Verdict::Busy(Busy::TooManyWaiting)));
}

#[test]
fn a_child_that_is_sent_again_has_a_whole_wait_of_its_own() {
    let mut network = Network::line(1);
    let parent = network.transaction();
    let child = network.child_of(&[&parent]);
    let first = network.submit(ALICE, &child);
    network.run_for(seconds(7));
    let second = network.submit(ALICE, &child);
    network.run_for(seconds(7));
    assert_eq!(network.verdict(first), Some(Verdict::MissingParents(vec![*parent.id()])));
    network.accept(ALICE, &parent);
    assert_eq!(network.verdict(second), Some(Verdict::Held));
}

/// Alice is given 8,000 children of the same 64 parents, of which she holds the first 32. It returns the rest.
fn crowd_the_waiting_room(network: &mut Network) -> (Vec<Transaction>, Vec<Ticket>) {
    let mut parents: Vec<_> = (0..64).map(|_| network.transaction()).collect();
    parents.sort_by_key(|parent| *parent.id());
    let children: Vec<_> = (0..8000).map(|_| network.child_of(&Vec::from_iter(&parents))).collect();
    parents.drain(..32).for_each(|parent| network.accept(ALICE, &parent));
    (parents, children.iter().map(|child| network.submit(ALICE, child)).collect())
}

/// The most parents that Alice looks up in any one `window`.
fn most_lookups(network: &mut Network, window: Duration, duration: Duration) -> u64 {
    let step = |_| {
        let before = network.pool(ALICE).lookups;
        network.run_for(window);
        network.pool(ALICE).lookups - before
    };
    (0..duration.as_millis() / window.as_millis()).map(step).max().unwrap()
}

#[test]
fn parents_that_many_early_children_share_cannot_stop_the_node() {
    let mut network = Network::line(1);
    let (parents, tickets) = crowd_the_waiting_room(&mut network);
    let before = network.pool(ALICE).lookups;
    parents.iter().rev().for_each(|parent| network.accept(ALICE, parent));
    assert!(network.pool(ALICE).lookups - before < 100_000);
    assert!(most_lookups(&mut network, milliseconds(1), seconds(8)) < 100_000);
    assert!(network.pool(ALICE).lookups - before < 8000 * 64 * 3, "each parent was looked up again and again");
    assert!(tickets.iter().all(|&ticket| network.verdict(ticket) == Some(Verdict::Held)));
}

#[test]
fn children_whose_parents_come_at_the_last_moment_are_accepted_though_their_turn_was_put_off() {
    let mut network = Network::line(1);
    let (parents, tickets) = crowd_the_waiting_room(&mut network);
    network.run_for(milliseconds(7900));
    parents.iter().for_each(|parent| network.accept(ALICE, parent));
    network.run_for(seconds(2));
    assert!(tickets.iter().all(|&ticket| network.verdict(ticket) == Some(Verdict::Held)));
}

#[test]
fn a_chain_that_comes_last_first_is_accepted_promptly_behind_a_crowd_of_early_children() {
    let mut network = Network::line(1);
    let mut chain = vec![network.stamped(network.now_ms() - 30_000, &[])];
    (0..500).for_each(|at| chain.push(network.stamped(chain[at].id().created_ms, &[&chain[at]])));
    let tickets: Vec<_> = chain[1..].iter().rev().map(|child| network.submit(ALICE, child)).collect();
    let (parents, _) = crowd_the_waiting_room(&mut network);
    parents.iter().chain(&chain[..1]).for_each(|parent| network.accept(ALICE, parent));
    network.run_for(milliseconds(200));
    assert!(tickets.iter().all(|&ticket| network.verdict(ticket) == Some(Verdict::Held)));
}

#[test]
fn a_parent_that_expires_frees_its_orphans_and_costs_an_early_child_nothing() {
    let mut network = Network::line_with(2, |_, config| config.lifetime.ttl_ms = 200_000);
    let absent = network.stamped(network.now_ms() - 200_000, &[]);
    let orphan = network.child_of(&[&absent]);
    network.run_for(seconds(115));
    network.salvage(BOB, &orphan);
    network.run_for(seconds(4));
    assert!(network.status(ALICE).orphan_bytes > 0);
    let child = network.stamped(orphan.id().created_ms, &[&absent]);
    let (ticket, before) = (network.submit(ALICE, &child), network.pool(ALICE).lookups);
    network.run_for(seconds(8));
    assert!(network.holds(ALICE, &orphan) && network.pool(ALICE).lookups - before < 100);
    assert_eq!(network.verdict(ticket), Some(Verdict::MissingParents(vec![*absent.id()])));
}

#[test]
fn a_child_that_one_client_withdraws_waits_on_for_another() {
    let mut network = Network::line(1);
    let parent = network.transaction();
    let child = network.child_of(&[&parent]);
    let [first, second] = [(); 2].map(|()| network.submit(ALICE, &child));
    (0..2).for_each(|_| network.tell(ALICE, Input::Withdrawn { ticket: first, id: *child.id() }));
    network.accept(ALICE, &parent);
    assert_eq!(
        [first, second].map(|it| network.verdict(it)),
        [Verdict::Busy(Busy::TooManyWaiting), Verdict::Held].map(Some)
    );
}

#[test]
fn many_early_children_are_handed_back_in_time_and_not_all_in_one_step() {
    let mut network = Network::line(1);
    let (parents, tickets) = crowd_the_waiting_room(&mut network);
    assert!(most_lookups(&mut network, milliseconds(50), milliseconds(9500)) < 100_000);
    let verdict = Some(Verdict::MissingParents(parents.iter().map(|parent| *parent.id()).collect()));
    assert!(tickets.iter().all(|&ticket| network.verdict(ticket) == verdict));
}

/// Alice has a new transaction, and Bob has asked for it but not got it yet.
fn request_one(network: &mut Network) -> Transaction {
    let transaction = network.transaction();
    network.accept(ALICE, &transaction);
    for _ in 0..1000 {
        network.run_for(milliseconds(1));
        if network.status(BOB).downloads > 0 {
            return transaction;
        }
    }
    panic!("Bob never asked");
}

#[test]
fn what_a_client_submits_while_a_peer_is_sending_it_is_admitted_once() {
    let mut network = Network::line(2);
    let transaction = request_one(&mut network);
    network.accept(BOB, &transaction);
    network.run_for(seconds(1));
    assert_eq!(network.pool(BOB).admitted(), [&transaction]);
    assert_eq!(network.received(BOB, Traffic::Duplicates), transaction.size() as u64);
}

#[test]
fn what_comes_after_the_pool_has_filled_is_not_admitted() {
    let mut network = Network::line(2);
    let transaction = request_one(&mut network);
    network.pool(BOB).room = Room::Full;
    network.run_for(seconds(1));
    assert!(!network.holds(BOB, &transaction));
}

#[test]
fn what_expires_on_its_way_is_not_admitted() {
    let mut network = Network::mesh(2, |_, config| {
        (config.lifetime.ttl_ms, config.lifetime.max_clock_error_ms) = (500, 500);
        config.features = Features::REQUIRED;
    });
    let transaction = request_one(&mut network);
    network.hold_up(milliseconds(1500));
    network.run_for(seconds(3));
    let received = [Traffic::Transactions, Traffic::Duplicates].map(|traffic| network.received(BOB, traffic));
    assert_eq!(received, [0, transaction.size() as u64]);
}
