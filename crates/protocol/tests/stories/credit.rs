//! Pushes, and the credit that they take.

use tidewire_protocol::wire::Reason;
use tidewire_protocol::{CloseReason, Config, Event, Message, Room, Traffic};

use crate::interceptors::never_pull;
use crate::network::{Network, ONE_WAY};
use crate::*;

/// Carol only dials, and has Bob upstream, who has Alice.
fn network_with_follower() -> Network {
    Network::new(&[&[], &[ALICE], &[BOB]], |node, config| config.listens = node != CAROL)
}

#[test]
fn a_node_that_only_dials_is_pushed_everything_and_asks_for_nothing() {
    let mut network = network_with_follower();
    let mut transactions = network.load(&[ALICE], 2000, seconds(2));
    let announced = network.received(CAROL, Traffic::Announcements);
    transactions.extend(network.load(&[ALICE], 2000, seconds(5)));
    network.run_for(milliseconds(500));
    network.assert_everywhere(&transactions);
    assert_eq!((network.received(CAROL, Traffic::Announcements), network.duplicates()), (announced, 0));
}

#[test]
fn a_burst_beyond_the_credit_is_announced_and_needs_no_repair() {
    let mut network = network_with_follower();
    network.intercept(CAROL, never_pull);
    let burst: Vec<_> = (0..5000).map(|_| network.transaction()).collect();
    burst.iter().for_each(|transaction| network.accept(BOB, transaction));
    network.run_for(seconds(1));
    assert!(network.holds_all(CAROL, &burst));
    assert!(network.received(CAROL, Traffic::Announcements) > 0 && network.close_reasons(CAROL).is_empty());
}

/// Whether so many that are submitted to Carol reach Bob without a round trip.
fn is_pushed_at_once(network: &mut Network, count: usize) -> bool {
    let transactions: Vec<_> = (0..count).map(|_| network.transaction()).collect();
    transactions.iter().for_each(|transaction| network.accept(CAROL, transaction));
    network.run_for(2 * ONE_WAY);
    let is_pushed = network.holds_all(BOB, &transactions);
    network.run_for(seconds(1));
    is_pushed
}

#[test]
fn an_origin_pushes_a_few_from_the_start_and_more_once_it_has_had_a_receipt() {
    let mut network = network_with_follower();
    assert!(is_pushed_at_once(&mut network, 1));
    let mut network = network_with_follower();
    assert_eq!([50, 50].map(|count| is_pushed_at_once(&mut network, count)), [false, true]);
}

#[test]
fn a_peer_that_pushes_without_credit_loses_its_link() {
    let mut network = Network::line(2);
    // One more than a listener grants to any newcomer.
    let transactions: Vec<_> = (0..5).map(|_| network.transaction()).collect();
    let (reason, transaction) = (Reason::Pushed { receipt: None }, transactions[0].clone());
    network.forge(BOB, ALICE, Message::Bodies { reason, transactions });
    network.run_for(ONE_WAY);
    assert_eq!(network.close_reasons(ALICE), [CloseReason::Violation("a push without credit")]);
    assert!(!network.holds(ALICE, &transaction));
}

#[test]
fn a_peer_whose_pushes_are_duplicates_has_to_announce_and_nothing_is_lost() {
    let mut network = Network::line(1);
    let wallet = network.join(Config::default(), &[ALICE]);
    network.intercept(ALICE, |to, message| never_pull(to, message).filter(|it| !matches!(it, Message::Announce(_))));
    network.run_for(seconds(1));
    // Its clients submit nine in ten to Alice as well.
    let mut count = 0;
    let transactions = network.load_with(&[wallet], 200, seconds(60), |network| {
        let transaction = network.transaction();
        count += 1;
        if count % 10 != 0 {
            network.accept(ALICE, &transaction);
        }
        transaction
    });
    network.run_for(seconds(1));
    network.assert_everywhere(&transactions);
    let duplicates = network.received(ALICE, Traffic::Duplicates);
    assert!(network.events(ALICE, Event::PushSuspended) > 0);
    assert!(duplicates < 2 * transactions.len() as u64, "{duplicates} B");
}

#[test]
fn a_node_that_fills_up_takes_its_credit_back_and_keeps_its_link() {
    let mut network = network_with_follower();
    network.load(&[ALICE], 1000, seconds(2));
    network.pool(CAROL).room = Room::Full;
    network.load(&[ALICE], 1000, milliseconds(500));
    let fetched = network.fetched(CAROL);
    network.load(&[ALICE], 1000, seconds(5));
    assert_eq!((network.fetched(CAROL), network.close_reasons(CAROL)), (fetched, &[][..]));
}
