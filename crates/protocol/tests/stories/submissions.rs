use tidewire_protocol::{Busy, Room, Verdict};
use tidewire_transaction::Invalid;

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
