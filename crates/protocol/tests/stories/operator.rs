//! Pins, keys, drops and bans.

use std::net::SocketAddr;
use tidewire_protocol::{Address, CloseReason, Config, Input, Mismatch, NodeKey, PeerAddress, PeerStatus, Policy};

use crate::network::{Network, address_of};
use crate::*;

fn is_outbound(peer: &PeerStatus) -> bool {
    peer.dialled.is_some()
}

fn key_of(node: usize) -> NodeKey {
    NodeKey([node as u8; 32])
}

fn with_key(node: usize) -> PeerAddress {
    PeerAddress { address: address_of(node), key: Some(key_of(node)) }
}

/// Gives a node a policy, and some seconds to act on it.
fn decree(network: &mut Network, node: usize, policy: Policy) {
    network.tell(node, Input::Policy(Box::new(policy)));
    network.run_for(seconds(8));
}

fn pin(pinned: impl IntoIterator<Item = PeerAddress>) -> Policy {
    Policy { pinned: pinned.into_iter().collect(), ..Policy::default() }
}

fn ban(target: impl ToString) -> Policy {
    Policy { banned: vec![target.to_string().parse().unwrap()], ..Policy::default() }
}

#[test]
fn a_pinned_peer_takes_no_slot_and_is_dialled_until_it_is_unpinned() {
    let mut network = Network::new(&[&[BOB], &[], &[]], |_, config| config.outbound = 1);
    decree(&mut network, ALICE, pin([with_key(CAROL)]));
    assert_eq!(network.peers(ALICE, is_outbound), [BOB, CAROL].into());
    assert_eq!(network.peers(ALICE, |peer| peer.is_pinned), [CAROL].into());

    network.cut_off([CAROL]);
    let transactions = network.load(&[CAROL], 1, seconds(600));
    assert_eq!(network.status(ALICE).missing_pins, [address_of(CAROL)]);
    network.heal();
    network.run_for(seconds(15));
    network.assert_everywhere(&transactions);

    decree(&mut network, ALICE, Policy::default());
    assert_eq!(network.peers(ALICE, is_outbound), [BOB].into());
}

#[test]
fn a_pin_does_not_make_way_instead_of_a_stand_in_at_the_same_address() {
    let mut network = Network::new(&[&[], &[], &[BOB], &[]], |_, config| config.outbound = 1);
    decree(&mut network, CAROL, pin([PeerAddress { address: address_of(ALICE), key: None }]));
    network.balance(ALICE, &[3]);
    network.introduce(CAROL, ALICE);
    network.cut_off([BOB]);
    network.run_for(seconds(12));
    assert_eq!(network.peers(CAROL, is_outbound), [ALICE, 3].into());
    network.heal();
    network.run_for(seconds(12));
    assert_eq!(network.peers(CAROL, is_outbound), [ALICE, BOB].into(), "the pin has made way");
}

#[test]
fn a_pin_that_is_taken_back_during_its_dial_gives_no_link() {
    let mut network = Network::new(&[&[], &[]], |_, _| {});
    network.tell(ALICE, Input::Policy(Box::new(pin([with_key(BOB)]))));
    network.run_for(seconds(1) / 8);
    decree(&mut network, ALICE, Policy::default());
    assert_eq!((network.dials(ALICE), network.close_reasons(ALICE)), (1, &[CloseReason::Dropped][..]));
}

#[test]
fn pins_of_the_node_itself_and_of_a_peer_that_it_has_cost_one_dial_each() {
    let mut network = Network::new(&[&[BOB], &[]], |_, _| {});
    decree(&mut network, ALICE, pin([address_of(ALICE).into(), "11.1.0.1:7401".parse().unwrap()]));
    network.run_for(seconds(120));
    assert_eq!((network.dials(ALICE), network.peers(ALICE, |peer| peer.is_pinned)), (3, [BOB].into()));
    assert_eq!(network.status(ALICE).missing_pins, []);
}

#[test]
fn a_full_listener_has_room_for_a_pinned_key_and_never_displaces_it() {
    let mut network = Network::new(&[&[], &[ALICE]], |_, config| config.max_inbound = 2);
    network.join(Config::default(), &[ALICE]);
    let friend = PeerAddress { address: "192.0.2.1:1".parse().unwrap(), key: Some(key_of(3)) };
    decree(&mut network, ALICE, pin([friend]));
    let friend = network.join(Config { discovers: false, ..Config::default() }, &[ALICE]);
    (0..4).for_each(|_| _ = network.join(Config::default(), &[ALICE]));
    for _ in 0..60 {
        network.run_for(seconds(1));
        assert!(network.peers(ALICE, |_| true).contains(&friend) && network.status(ALICE).peers.len() == 3);
    }
    assert_eq!(network.dials(friend), 1);
}

#[test]
fn whoever_answers_in_the_place_of_a_seed_or_a_pin_is_not_even_greeted() {
    let impostor = PeerAddress { address: address_of(BOB), key: Some(key_of(CAROL)) };
    for policy in [pin([impostor.clone()]), Policy { seeds: vec![impostor], ..Policy::default() }] {
        let mut network = Network::new(&[&[], &[]], |_, _| {});
        network.intercept(ALICE, |_, message| panic!("{message:?} was sent"));
        decree(&mut network, ALICE, policy);
        assert!(network.status(ALICE).peers.is_empty());
        assert_eq!(network.close_reasons(ALICE)[0], CloseReason::Incompatible(Mismatch::Key(key_of(BOB))));
    }
}

#[test]
fn a_dropped_peer_is_not_dialled_straight_back() {
    let mut network = Network::new(&[&[BOB], &[]], |_, _| {});
    network.tell(ALICE, Input::Drop(network.status(ALICE).peers[0].link));
    network.run_for(seconds(50));
    assert_eq!((network.dials(ALICE), network.status(BOB).peers.len()), (1, 0));
}

/// T249.
#[test]
fn a_dropped_listener_is_soon_called_back_if_it_is_owed_something() {
    let mut network = Network::new(&[&[BOB, CAROL], &[], &[]], |_, config| config.discovers = false);
    network.intercept(ALICE, |to, it| if to == BOB { crate::interceptors::withhold_bodies(to, it) } else { Some(it) });
    let hers = network.load(&[ALICE], 10, seconds(8));
    let link = network.status(ALICE).peers.iter().find(|it| it.dialled == Some(address_of(BOB))).unwrap().link;
    network.tell(ALICE, Input::Drop(link));
    network.intercept(ALICE, crate::interceptors::behave);
    network.run_for(seconds(40));
    assert!(network.holds_all(BOB, &hers));
}

/// H120.
#[test]
fn a_seed_that_has_been_removed_is_not_called_back() {
    let mut network = Network::new(&[&[CAROL], &[], &[]], |node, config| config.discovers = node == ALICE);
    decree(&mut network, ALICE, Policy { seeds: vec![with_key(BOB)], ..Policy::default() });
    network.load(&[ALICE], 10, seconds(5));
    network.cut_off([BOB]);
    network.run_for(seconds(20));
    network.tell(ALICE, Input::Policy(Box::default()));
    network.heal();
    network.restart_with_new_key(BOB);
    for _ in 0..6000 {
        network.run_for(milliseconds(10));
        assert!(!network.peers(ALICE, is_outbound).contains(&BOB));
    }
}

#[test]
fn a_ban_ends_links_both_ways_until_it_is_lifted() {
    for target in ["11.1.0.0/16".to_owned(), key_of(BOB).to_string()] {
        let mut network = Network::mesh(3, |_, _| {});
        let dials = network.dials(ALICE);
        decree(&mut network, ALICE, Policy { pinned: vec![with_key(BOB)], ..ban(&target) });
        network.run_for(seconds(40));
        assert_eq!((network.peers(ALICE, |_| true), network.dials(ALICE)), ([CAROL].into(), dials));
        decree(&mut network, ALICE, Policy::default());
        assert_eq!(network.status(ALICE).peers.len(), 4);
    }
}

#[test]
fn a_banned_subnet_is_never_dialled_though_it_was_lost_or_is_heard_of_later() {
    let mut network = Network::new(&[&[BOB], &[], &[]], |_, _| {});
    network.cut_off([BOB]);
    network.run_for(seconds(20));
    decree(&mut network, ALICE, ban("11.0.0.0/8"));
    let dials = network.dials(ALICE);
    network.heal();
    network.introduce(ALICE, CAROL);
    network.run_for(seconds(600));
    assert_eq!(network.dials(ALICE), dials);
}

#[test]
fn a_seed_that_is_taken_back_is_no_longer_dialled() {
    let mut network = Network::new(&[&[], &[]], |_, config| config.max_inbound = 0);
    decree(&mut network, ALICE, Policy { seeds: vec![address_of(BOB).into()], ..Policy::default() });
    decree(&mut network, ALICE, Policy::default());
    assert_eq!(network.status(ALICE).known_addresses, 0);
}

#[test]
fn the_addresses_of_a_seeds_name_give_one_link_for_each_range() {
    let name: Address = "seed.example.org:7400".parse().unwrap();
    // Each of five listeners under two addresses.
    let sockets = (0..10).map(|it| SocketAddr::from(([11, 1 + it / 2, 0, 1], 7400 + u16::from(it % 2))));
    let addresses: Vec<Address> = sockets.map(Into::into).collect();
    let seed = |key| vec![PeerAddress { address: name.clone(), key }];
    for (seeds, links) in [(seed(None), 5), (seed(Some(key_of(BOB))), 0), (Vec::new(), 0)] {
        let mut network = Network::new(&[&[][..]; 6], |_, _| {});
        network.tell(ALICE, Input::Policy(Box::new(Policy { seeds, ..Policy::default() })));
        network.tell(ALICE, Input::Resolved { name: name.clone(), addresses: addresses.clone() });
        network.run_for(seconds(8));
        assert_eq!((network.status(ALICE).peers.len(), network.close_reasons(ALICE)), (links, &[][..]));
    }
}

#[test]
fn without_discovery_it_is_not_dialled_again_once_its_link_or_its_dial_has_ended() {
    for is_down in [false, true] {
        let mut network = Network::new(&[&[], &[]], |_, _| {});
        decree(&mut network, ALICE, Policy { seeds: vec![with_key(BOB)], ..Policy::default() });
        if is_down {
            network.cut_off([BOB]);
            network.run_for(seconds(20));
        }
        network.tell(ALICE, Input::Policy(Box::default()));
        network.heal();
        network.restart_with_new_key(BOB);
        network.run_for(seconds(30));
        assert_eq!((network.status(ALICE).peers.len(), network.status(ALICE).known_addresses), (0, 0));
    }
}

#[test]
fn a_pin_whose_last_key_is_banned_is_dialled_until_another_answers() {
    let mut network = Network::new(&[&[], &[]], |_, _| {});
    let pinned = vec![address_of(BOB).into()];
    decree(&mut network, ALICE, pin(pinned.clone()));
    decree(&mut network, ALICE, Policy { pinned, ..ban(key_of(BOB)) });
    network.run_for(seconds(60));
    assert!(network.status(ALICE).peers.is_empty() && network.dials(ALICE) < 8);
    network.restart_with_new_key(BOB);
    network.run_for(seconds(20));
    assert_eq!(network.status(ALICE).peers.len(), 1);
}

fn seed(seed: impl Into<PeerAddress>) -> Policy {
    Policy { seeds: vec![seed.into()], ..Policy::default() }
}

#[test]
fn a_seeds_name_that_is_given_a_key_stands_for_no_other_any_more() {
    assert_name_stands_for_one_under(seed);
}

/// H119.
#[test]
fn nor_does_one_that_is_pinned_with_a_key() {
    assert_name_stands_for_one_under(|keyed| Policy { pinned: vec![keyed.clone()], ..seed(keyed.address) });
}

fn assert_name_stands_for_one_under(policy: fn(PeerAddress) -> Policy) {
    let name: Address = "seed.example.org:7400".parse().unwrap();
    let mut network = Network::new(&[&[][..]; 3], |_, _| {});
    decree(&mut network, ALICE, seed(name.clone()));
    network.tell(ALICE, Input::Resolved { name: name.clone(), addresses: [BOB, CAROL].map(address_of).into() });
    network.run_for(seconds(8));
    assert_eq!(network.peers(ALICE, is_outbound), [BOB, CAROL].into());
    decree(&mut network, ALICE, policy(PeerAddress { address: name, key: Some(key_of(BOB)) }));
    for _ in 0..30 {
        assert_eq!(network.peers(ALICE, is_outbound), [BOB].into());
        network.run_for(seconds(10));
    }
}

/// None of them answers.
fn fill_book(network: &mut Network, node: usize, count: u16) {
    for [high, low] in (0..count).map(u16::to_be_bytes) {
        network.tell(node, Input::Recalled(format!("{}.{low}.0.1:7400 heard 0", 20 + high).parse().unwrap()));
    }
}

#[test]
fn a_new_seed_is_soon_dialled_however_many_silent_addresses_the_book_has() {
    for count in [8000, 16_384] {
        let mut network = Network::new(&[&[], &[]], |_, _| {});
        fill_book(&mut network, ALICE, count);
        decree(&mut network, ALICE, seed(address_of(BOB)));
        assert_eq!(network.peers(ALICE, is_outbound), [BOB].into(), "{count}");
    }
}

#[test]
fn a_pin_is_dialled_again_though_the_key_that_it_last_led_to_is_linked_elsewhere() {
    let mut network = Network::new(&[&[][..]; 4], |_, _| {});
    network.balance(3, &[BOB]);
    network.introduce(ALICE, BOB);
    network.run_for(seconds(2));
    decree(&mut network, ALICE, pin([address_of(3).into()]));
    network.balance(3, &[CAROL]);
    network.cut_off([CAROL]);
    network.restart(BOB);
    network.run_for(seconds(20));
    assert_eq!(
        (network.peers(ALICE, is_outbound), network.status(ALICE).missing_pins),
        ([BOB].into(), vec![address_of(3)])
    );
    network.heal();
    network.run_for(seconds(10));
    assert_eq!(network.peers(ALICE, |peer| peer.is_pinned), [CAROL].into());
}

#[test]
fn a_banned_listener_behind_a_seed_does_not_keep_a_lone_node_from_the_others() {
    let mut network = Network::new(&[&[][..]; 4], |_, _| {});
    network.balance(3, &[BOB]);
    decree(&mut network, ALICE, Policy { seeds: vec![address_of(3).into()], ..ban(key_of(BOB)) });
    network.balance(3, &[CAROL]);
    network.run_for(seconds(8));
    assert_eq!(network.peers(ALICE, is_outbound), [CAROL].into());
}

/// N119.
#[test]
fn banned_seeds_do_not_stop_the_dials_through_a_balancer() {
    let (mut network, balancer) = (Network::new(&[&[][..]; 16], |_, _| {}), 3);
    network.balance(balancer, &[BOB]);
    let banned = (4..16).flat_map(|node| ban(key_of(node)).banned).collect();
    decree(
        &mut network,
        ALICE,
        Policy { seeds: (3..16).map(|it| address_of(it).into()).collect(), banned, ..Policy::default() },
    );
    network.balance(balancer, &[CAROL]);
    network.run_for(seconds(700));
    assert_eq!(network.peers(ALICE, is_outbound), [BOB, CAROL].into());
}

#[test]
fn a_banned_pin_does_not_stop_the_dials_through_a_balancer() {
    let (mut network, (balancer, banned)) = (Network::new(&[&[][..]; 5], |_, _| {}), (3, 4));
    network.balance(balancer, &[BOB]);
    let (seeds, pinned) = (vec![address_of(balancer).into()], vec![address_of(banned).into()]);
    decree(&mut network, ALICE, Policy { seeds, pinned, ..ban(key_of(banned)) });
    network.balance(balancer, &[CAROL]);
    network.run_for(seconds(400));
    assert_eq!(network.peers(ALICE, is_outbound), [BOB, CAROL].into());
}
