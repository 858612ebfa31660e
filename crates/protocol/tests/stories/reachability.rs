//! A listener finds out whether it can be dialled.

use std::time::Duration;
use tidewire_protocol::{Address, Config, Input, Message, Policy};

use crate::network::{Network, address_of};
use crate::*;

/// Alice, and Bob, who dials her and advertises this. Neither wants another link, so nobody dials him unasked.
fn bob_advertises(address: Option<Address>, is_alice_helpful: bool) -> Network {
    Network::new(&[&[], &[ALICE]], |node, config| {
        let is_bob = node == BOB;
        *config = Config { outbound: is_bob.into(), discovers: !is_bob && is_alice_helpful, ..config.clone() };
        config.advertised = address.clone().filter(|_| is_bob);
    })
}

#[test]
fn a_listener_that_nobody_has_dialled_learns_whether_anybody_could() {
    let at = |text: &str| text.parse().ok();
    let cases = [
        (Some(address_of(BOB)), true),
        (at("0.0.0.0:7400"), true),
        (at("192.0.2.1:7400"), false),
        (Some(address_of(ALICE)), false),
        (at("10.0.0.1:7400"), false),
        (at("no-such-name.example.org:7400"), false),
        (None, false),
    ];
    for (address, is_reachable) in cases {
        let mut network = bob_advertises(address.clone(), true);
        assert_eq!(network.status(BOB).is_reachable, None);
        for _ in 0..30 {
            network.run_for(seconds(20));
            assert_eq!(network.status(BOB).is_reachable, Some(is_reachable), "{address:?}");
        }
    }
}

#[test]
fn the_verdict_follows_the_firewall() {
    let mut network = bob_advertises(Some(address_of(BOB)), true);
    network.run_for(seconds(10));
    let astray = Message::DialBack("192.0.2.1:7400".parse().unwrap());
    network.intercept(BOB, move |_, it| Some(if matches!(it, Message::DialBack(_)) { astray.clone() } else { it }));
    network.run_for(seconds(90));
    assert_eq!(network.status(BOB).is_reachable, Some(false));
    network.intercept(BOB, |_, message| Some(message));
    network.run_for(seconds(75));
    assert_eq!(network.status(BOB).is_reachable, Some(true));
}

#[test]
fn peers_that_dial_their_seeds_alone_are_no_evidence() {
    let mut network = bob_advertises(Some(address_of(BOB)), false);
    network.forge(BOB, ALICE, Message::DialBack(address_of(BOB)));
    network.run_for(seconds(300));
    assert_eq!((network.status(BOB).is_reachable, network.dials(ALICE)), (None, 0));
}

/// T213.
#[test]
fn among_those_a_listener_finds_a_wrong_address_by_itself() {
    for address in
        ["192.0.2.1:7400".parse().unwrap(), "no-such-name.example.org:7400".parse().unwrap(), address_of(ALICE)]
    {
        let mut network = bob_advertises(Some(address.clone()), false);
        network.run_for(seconds(20));
        assert_eq!((network.status(BOB).is_reachable, network.dials(ALICE)), (Some(false), 0), "{address}");
    }
}

#[test]
fn a_peer_gets_one_dial_a_minute_and_none_into_a_private_network_or_to_a_name() {
    for (victim, dials) in [("192.0.2.1:80", 1), ("10.0.0.1:80", 0), ("slow.example.org:80", 0)] {
        let mut network = bob_advertises(None, true);
        for _ in 0..50 {
            network.forge(BOB, ALICE, Message::DialBack(victim.parse().unwrap()));
            network.run_for(seconds(1));
        }
        assert_eq!(network.dials(ALICE), dials);
    }
}

/// Bob has pinned Alice, and strangers keep asking him to dial this node back. Returns for how long the pin has no link
/// after Alice restarts, up to five minutes.
fn time_unlinked(named: usize) -> Duration {
    let mut network = Network::new(&[&[], &[], &[]], |node, config| config.discovers = node == BOB);
    let policy = Policy { pinned: vec![address_of(ALICE).into()], ..Policy::default() };
    network.tell(BOB, Input::Policy(Box::new(policy)));
    let config = Config { discovers: false, upstream: 0, ..Config::default() };
    let strangers = [(); 6].map(|()| network.join(config.clone(), &[BOB]));
    network.run_for(seconds(5));
    assert_eq!(network.status(BOB).missing_pins, []);

    // Six or seven new links a second, each for one request. Two IP addresses are allowed eight.
    for turn in 0..2010 {
        let stranger = strangers[turn % strangers.len()];
        network.forge(stranger, BOB, Message::DialBack(address_of(named)));
        network.restart(stranger);
        if turn == 10 {
            network.restart(ALICE);
        }
        network.run_for(milliseconds(150));
        if turn >= 10 && network.status(BOB).missing_pins.is_empty() {
            return milliseconds(150 * (turn as u64 - 9));
        }
    }
    seconds(300)
}

#[test]
fn requests_to_dial_back_keep_no_pinned_peer_away() {
    assert!(time_unlinked(CAROL) < seconds(10));
    assert!(time_unlinked(ALICE) < seconds(10));
}

/// A listener takes only four handshakes a second from one address, and the node needs some of those for its own link.
#[test]
fn many_peers_together_get_one_address_dialled_back_once_a_second() {
    let mut network = bob_advertises(None, true);
    let strangers = [(); 10].map(|()| network.join(Config { discovers: false, ..Config::default() }, &[ALICE]));
    network.run_for(seconds(2));
    let dials = network.dials(ALICE);
    strangers.into_iter().for_each(|it| network.forge(it, ALICE, Message::DialBack(address_of(BOB))));
    network.run_for(milliseconds(900));
    assert_eq!(network.dials(ALICE) - dials, 1);
}
