use std::collections::BTreeSet;
use tidewire_protocol::{Address, CloseReason, Config, Event, Input, Message, Mismatch, PeerStatus, Traffic};

use crate::network::{Network, address_of};
use crate::unproven::run_without_404;
use crate::*;

fn is_outbound(peer: &PeerStatus) -> bool {
    peer.dialled.is_some()
}

/// So many listeners that know only of Alice.
fn from_one_seed(count: usize, configure: impl Fn(usize, &mut Config)) -> Network {
    Network::new(&vec![&[ALICE][..]; count], |node, config| {
        (config.discovers, config.advertised) = (true, Some(address_of(node)));
        configure(node, config);
    })
}

fn known(network: &Network, node: usize) -> BTreeSet<Address> {
    network.remembered(node).into_iter().map(|entry| entry.address).collect()
}

#[test]
fn nodes_that_know_one_seed_find_the_rest_though_it_has_no_room() {
    let mut network = from_one_seed(20, |node, config| {
        (config.outbound, config.max_inbound) = (6, if node == ALICE { 0 } else { 120 });
    });
    network.run_for(seconds(10));
    assert!((0..20).all(|node| network.peers(node, is_outbound).len() == 6));
}

/// More than enough for a node not to ask for addresses.
const FULL_SEEDS: usize = 100;

/// A node whose seeds all name the first of a chain of listeners. Each of those names the next, and only the last has room.
fn chain_of_referrals(length: usize) -> (Network, usize) {
    let last = FULL_SEEDS + length - 1;
    let mut network = Network::new(&vec![&[][..]; last + 1], |node, config| config.max_inbound = (node == last).into());
    for node in 0..last {
        let next = Message::Addresses(vec![address_of(FULL_SEEDS.max(node + 1))]);
        network.intercept(node, move |_, it| Some(if matches!(it, Message::Addresses(_)) { next.clone() } else { it }));
    }
    let node = network.join(Config { outbound: 1, ..Config::default() }, &Vec::from_iter(0..FULL_SEEDS));
    network.run_for(seconds(10));
    (network, node)
}

#[test]
fn a_node_goes_where_full_listeners_send_it_and_keeps_no_note_of_those_on_the_way() {
    let (network, node) = chain_of_referrals(8);
    assert_eq!(network.peers(node, is_outbound), [FULL_SEEDS + 7].into());
    assert_eq!((network.dials(node), network.status(node).known_addresses), (1 + 8, FULL_SEEDS + 1));
}

#[test]
fn a_chain_of_referrals_that_is_too_long_is_given_up() {
    let (network, node) = chain_of_referrals(9);
    assert!(network.peers(node, is_outbound).is_empty() && network.dials(node) > 1 + 8);
}

#[test]
fn a_listener_on_all_interfaces_is_known_by_where_it_dials_from() {
    let network = from_one_seed(3, |_, config| config.advertised = "0.0.0.0:7400".parse().ok());
    assert!(known(&network, BOB).contains(&address_of(CAROL)));
}

#[test]
fn a_listener_that_comes_late_is_found_and_a_small_network_then_stops_asking_so_often() {
    let mut network = from_one_seed(2, |_, _| {});
    let wallet = network.join(Config::default(), &[ALICE]);
    network.run_for(seconds(300));
    let late = network.join(Config { listens: true, advertised: Some(address_of(3)), ..Config::default() }, &[ALICE]);
    network.run_for(seconds(100));
    assert_eq!(network.peers(wallet, is_outbound), [ALICE, BOB, late].into());

    network.run_for(seconds(100));
    let dials = network.dials(wallet);
    network.run_for(seconds(600));
    assert!(network.dials(wallet) - dials <= 13 && network.received(wallet, Traffic::Addresses) < 1000);
}

#[test]
fn a_restart_needs_no_seed_and_keeps_the_oldest_links() {
    let mut network = from_one_seed(30, |node, config| config.outbound = if node == BOB { 8 } else { 2 });
    network.run_for(seconds(20));
    let anchors = |network: &Network| -> BTreeSet<_> {
        network.remembered(BOB).into_iter().filter(|entry| entry.is_anchor).map(|entry| entry.address).collect()
    };
    for _ in 0..3 {
        let before = anchors(&network);
        network.restart_without_seeds(BOB);
        network.run_for(seconds(2));
        let linked: BTreeSet<_> = network.peers(BOB, is_outbound).into_iter().map(address_of).collect();
        assert!(before.len() == 2 && linked.len() == 8 && linked.is_superset(&before));
    }
}

/// As the runbook has it done. The seed does not follow.
#[test]
fn nodes_that_change_their_settings_one_by_one_find_each_other_again() {
    for pause in [3, 600] {
        let mut network = from_one_seed(4, |_, _| {});
        network.run_for(seconds(20));
        for node in 1..4 {
            let book = network.remembered(node);
            network.restart_with(node, |config| config.lifetime.ttl_ms *= 2);
            book.into_iter().for_each(|entry| network.tell(node, Input::Recalled(entry)));
            network.run_for(seconds(pause));
        }
        network.run_for(seconds(5));
        assert!((1..4).all(|node| network.peers(node, |_| true).len() == 2));
    }
}

/// W192. The first knows the listener only from its book, and has no other peer meanwhile.
#[test]
fn a_listener_that_changes_its_settings_minutes_after_a_dialler_denies_nothing_that_this_has_accepted() {
    for pause in (300..360).step_by(7) {
        let mut network = Network::new(&[&[], &[ALICE], &[ALICE]], |node, config| config.listens = node == ALICE);
        let change = |config: &mut Config| (config.discovers, config.lifetime.ttl_ms) = (true, 10_800_000);
        let book = network.remembered(BOB);
        network.restart_without_seeds(BOB);
        network.restart_with(BOB, change);
        book.into_iter().for_each(|entry| network.tell(BOB, Input::Recalled(entry)));
        let payment = [network.transaction()];
        network.accept(BOB, &payment[0]);
        network.run_for(seconds(pause));
        [CAROL, ALICE].into_iter().for_each(|node| network.restart_with(node, change));
        // A dial that meets the restart may hang for 10 s, before its pause of up to 6.
        run_without_404(&mut network, ALICE, &payment, 17);
        assert!(network.holds(ALICE, &payment[0]), "after {pause} s");
    }
}

/// The first two have linked with each other, and are a network of their own meanwhile.
#[test]
fn nor_what_a_dialler_has_accepted_that_has_a_peer_with_its_new_settings() {
    for pause in (300..360).step_by(7) {
        let mut network = Network::new(&[&[], &[ALICE], &[]], |node, config| config.listens = node != BOB);
        let change = |config: &mut Config| config.lifetime.ttl_ms = 10_800_000;
        let book = network.remembered(BOB);
        network.restart_without_seeds(BOB);
        network.restart_with(BOB, |config| (config.discovers, config.lifetime.ttl_ms) = (true, 10_800_000));
        network.restart_with(CAROL, change);
        network.introduce(BOB, CAROL);
        book.into_iter().for_each(|entry| network.tell(BOB, Input::Recalled(entry)));
        let payment = [network.transaction()];
        network.accept(BOB, &payment[0]);
        network.run_for(seconds(pause));
        network.restart_with(ALICE, change);
        run_without_404(&mut network, ALICE, &payment, 17);
        assert!(network.holds(ALICE, &payment[0]), "after {pause} s");
    }
}

#[test]
fn a_run_under_other_settings_forgets_no_address_not_even_one_that_was_only_heard_of() {
    let mut network = from_one_seed(12, |_, config| config.outbound = 2);
    network.run_for(seconds(20));
    let (book, before) = (network.remembered(BOB), known(&network, BOB));
    network.restart_with(BOB, |config| config.lifetime.ttl_ms *= 2);
    book.into_iter().for_each(|entry| network.tell(BOB, Input::Recalled(entry)));
    network.run_for(seconds(600));
    assert!(before.len() > 2 && known(&network, BOB) == before);
}

#[test]
fn a_peer_with_two_addresses_is_dialled_once_at_each() {
    let mut network = Network::new(&[&[], &[ALICE]], |_, _| {});
    network.give_seed(BOB, "11.0.0.1:7401".parse().unwrap());
    network.run_for(seconds(120));
    assert_eq!((network.dials(BOB), network.close_reasons(BOB)), (2, &[CloseReason::Duplicate][..]));
    assert_eq!(network.peers(BOB, is_outbound), [ALICE].into());
}

#[test]
fn both_ends_learn_why_they_do_not_fit() {
    let network =
        Network::new(&[&[], &[ALICE]], |node, config| config.network = ["live", "test"][node].parse().unwrap());
    let reason = |name: &str| CloseReason::Incompatible(Mismatch::Network(name.parse().unwrap()));
    assert_eq!((network.close_reasons(ALICE)[0], network.close_reasons(BOB)[0]), (reason("test"), reason("live")));
    assert!(network.status(ALICE).peers.is_empty() && network.events(ALICE, Event::PeerIncompatible) > 0);
}

#[test]
fn a_public_peer_cannot_send_a_node_into_private_networks() {
    let mut network = from_one_seed(1, |_, _| {});
    let named = ["127.0.0.1:22", "10.0.0.1:1", "[fd00::1]:1", "localhost:1", "0.0.0.0:1", "224.0.0.1:1", "8.8.8.8:1"];
    let named: Vec<Address> = named.iter().map(|text| text.parse().unwrap()).collect();
    let lie = Message::Addresses(named.clone());
    network.intercept(ALICE, move |_, it| Some(if matches!(it, Message::Addresses(_)) { lie.clone() } else { it }));
    network.join(Config::default(), &[ALICE]);
    network.run_for(seconds(1));
    assert_eq!(known(&network, BOB), [address_of(ALICE), named[6].clone()].into());
}

#[test]
fn invented_addresses_fill_only_their_inventors_quota_and_go_no_further() {
    let mut network = from_one_seed(4, |_, config| config.outbound = 8);
    let mut invented = (0..).map(|it: u32| format!("{}.{}.0.1:1", 20 + it / 256 % 70, it % 256).parse().unwrap());
    network.intercept(MALLORY, move |to, message| match message {
        Message::Addresses(_) if to >= 4 => Some(Message::Addresses(invented.by_ref().take(32).collect())),
        other => Some(other),
    });
    let victim = Config { listens: true, advertised: Some(address_of(4)), outbound: 8, ..Config::default() };
    let victim = network.join(victim, &[ALICE, MALLORY]);
    network.run_for(seconds(300));
    assert_eq!(network.peers(victim, is_outbound), (0..4).collect());
    assert!(network.status(victim).known_addresses <= 4 + 64 && network.dials(victim) > 100);
    assert!((0..3).all(|node| network.status(node).known_addresses <= 5));
}

#[test]
fn a_peer_that_leaves_and_comes_back_takes_only_the_place_of_its_stand_in() {
    let mut network = Network::new(&[&[], &[], &[], &[], &[CAROL, MALLORY]], |_, config| config.outbound = 2);
    for (leaver, stand_in) in [(MALLORY, ALICE), (CAROL, BOB)] {
        network.introduce(4, stand_in);
        network.cut_off([leaver]);
        network.run_for(seconds(20));
    }
    network.heal();
    network.cut_off([CAROL]);
    network.run_for(seconds(5));
    assert_eq!(network.peers(4, is_outbound), [BOB, MALLORY].into());
}
