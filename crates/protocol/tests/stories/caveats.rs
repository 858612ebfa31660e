//! A node does not vouch for stamps that are unproven, and that spreads no further than it must.

use tidewire_protocol::wire::Caveat;
use tidewire_protocol::{Config, Message, SliceRange};
use tidewire_transaction::{Lifetime, Slice};

use crate::interceptors::behave;
use crate::network::Network;
use crate::unproven::{described_by_a_holder_that_leaves, run_without_404};
use crate::*;

fn listener() -> Config {
    Config { listens: true, discovers: false, ..Config::default() }
}

fn has_all_proven(network: &Network, node: usize) -> bool {
    !network.is_partial(node)
}

fn of_everything() -> Message {
    Message::Caveat(Box::new(Caveat([Some(SliceRange { start: Slice(0), end: SliceRange::END_MAX }); 5])))
}

#[test]
fn a_pool_that_lacks_what_a_peer_has_described_is_not_passed_off_as_whole() {
    let (mut network, hers) = described_by_a_holder_that_leaves();
    network.run_for(seconds(40));
    assert!(network.holds_all(CAROL, &hers) || !has_all_proven(&network, CAROL));
}

#[test]
fn what_is_unproven_is_not_denied_by_the_nodes_for_which_that_one_vouches() {
    let (mut network, hers) = described_by_a_holder_that_leaves();
    let dave = network.join(listener(), &[CAROL]);
    let erin = network.join(listener(), &[dave]);
    for _ in 0..300 {
        network.run_for(milliseconds(200));
        [dave, erin].iter().for_each(|&node| network.assert_undenied(node, &hers));
    }
    let fresh = [network.transaction()];
    assert!([dave, erin].iter().all(|&node| network.is_whole(node) && network.denies(node, &fresh)));
    for node in [CAROL, dave] {
        network.restart(node);
        run_without_404(&mut network, erin, &hers, 20);
    }
    network.intercept(ALICE, behave);
    network.heal();
    network.introduce(CAROL, ALICE);
    network.run_for(seconds(60));
    assert!([dave, erin].iter().all(|&node| network.holds_all(node, &hers) && has_all_proven(&network, node)));
}

/// Alice's list of debts was damaged, and then all of these start together.
fn started_after_damage(seeds: &[&[usize]]) -> Network {
    let mut network = Network::new(seeds, |_, _| {});
    network.damage_gaps(ALICE);
    (0..seeds.len()).for_each(|node| network.restart(node));
    network.run_for(seconds(40));
    assert!((0..seeds.len()).all(|node| network.is_whole(node)));
    network
}

#[test]
fn nor_by_a_listener_that_has_caught_up_with_no_other() {
    let network = started_after_damage(&[&[BOB], &[]]);
    assert!(!has_all_proven(&network, BOB));
}

#[test]
fn nodes_that_dial_each_other_overrule_one_that_is_unsure() {
    let network = started_after_damage(&[&[], &[ALICE, 3], &[BOB], &[CAROL]]);
    assert!(!has_all_proven(&network, ALICE) && (1..4).all(|node| has_all_proven(&network, node)));
}

/// In a heal no peer is whole, so for a moment all go by her word, whether they have dialled her or she them.
#[test]
fn a_heal_leaves_one_nodes_caveat_with_that_node() {
    for her_dialler in [&[ALICE][..], &[]] {
        let seeds = [[BOB, CAROL, 3], [CAROL, 3, 4], [BOB, 3, 4], [BOB, CAROL, 4], [BOB, CAROL, 3]];
        let seeds = seeds.map(|it| [&it, her_dialler].concat());
        let mut network = started_after_damage(&seeds.each_ref().map(Vec::as_slice));
        network.cut_off([3, 4]);
        let accepted = network.load(&[BOB, 4], 500, seconds(15));
        network.heal();
        network.run_for(seconds(30));
        network.assert_everywhere(&accepted);
        assert!(!has_all_proven(&network, ALICE) && (1..5).all(|node| has_all_proven(&network, node)));
    }
}

#[test]
fn a_ring_keeps_no_caveat_alive() {
    let mut network = started_after_damage(&[&[3], &[ALICE], &[BOB], &[CAROL]]);
    assert!((0..4).all(|node| !has_all_proven(&network, node)));
    network.put_gaps_back(ALICE, &Default::default());
    network.restart(ALICE);
    network.run_for(seconds(20));
    assert!((0..4).all(|node| has_all_proven(&network, node)));
}

#[test]
fn a_caveat_ends_at_a_node_that_has_another_source() {
    let network = started_after_damage(&[&[], &[ALICE], &[BOB, 3], &[], &[ALICE, CAROL]]);
    assert!(!has_all_proven(&network, BOB) && (2..5).all(|node| has_all_proven(&network, node)));
}

#[test]
fn neither_a_stranger_nor_one_of_two_outbound_peers_can_make_stamps_unproven() {
    let mut network = Network::new(&[&[], &[], &[ALICE, BOB]], |_, _| {});
    network.join(listener(), &[BOB, CAROL]);
    network.run_for(seconds(10));
    for (liar, victim) in [(MALLORY, BOB), (MALLORY, CAROL), (ALICE, CAROL)] {
        network.forge(liar, victim, of_everything());
        network.run_for(seconds(2));
        network.pause(victim);
        network.run_for(milliseconds(500));
        network.resume(victim);
        network.run_for(seconds(5));
        assert!(has_all_proven(&network, victim), "{liar} against {victim}");
    }
}

#[test]
fn a_stranger_is_heeded_no_longer_once_an_outbound_peer_has_vouched() {
    let mut network = Network::new(&[&[BOB], &[CAROL], &[ALICE]], |_, _| {});
    network.join(listener(), &[ALICE]);
    network.run_for(seconds(10));
    network.forge(MALLORY, ALICE, of_everything());
    network.pause(ALICE);
    network.run_for(seconds(3));
    network.resume(ALICE);
    network.run_for(seconds(20));
    assert!(has_all_proven(&network, ALICE));
    network.forge(BOB, ALICE, Message::Doubt(1));
    network.run_for(seconds(1));
    assert!(has_all_proven(&network, ALICE));
}

/// Alice is a seed that dials nobody, and Bob and Carol dial only her. Mallory gives her a caveat just as she has restarted.
fn seed_with_a_strangers_caveat() -> Network {
    let lifetime = Lifetime { ttl_ms: 80_000, max_clock_error_ms: 1000 };
    let mut network = Network::new(&[&[], &[ALICE], &[ALICE], &[ALICE]], |_, config| config.lifetime = lifetime);
    network.intercept(MALLORY, |_, it| Some(if matches!(it, Message::Doubt(_)) { of_everything() } else { it }));
    network.restart(ALICE);
    network.run_for(seconds(20));
    assert!([ALICE, BOB].iter().all(|&node| network.is_whole(node) && !has_all_proven(&network, node)), "unheeded");
    network
}

#[test]
fn nor_is_one_heeded_for_stamps_from_after_the_catch_up() {
    let mut network = seed_with_a_strangers_caveat();
    let fresh = [network.transaction()];
    assert!([ALICE, BOB].iter().all(|&node| network.denies(node, &fresh)));
}

#[test]
fn nor_for_stamps_that_have_expired() {
    let mut network = seed_with_a_strangers_caveat();
    network.run_for(seconds(80));
    assert!(network.peers(ALICE, |_| true).contains(&MALLORY));
    assert!([ALICE, BOB].iter().all(|&node| has_all_proven(&network, node)));
}

/// All dial each other. Alice's list of debts was damaged so many seconds ago, and she is whole again.
fn mesh_with_a_caveat_for(duration: u64) -> Network {
    let mut network = Network::mesh(3, |_, _| {});
    network.damage_gaps(ALICE);
    network.restart(ALICE);
    network.run_for(seconds(duration));
    assert!(network.is_whole(ALICE) && !has_all_proven(&network, ALICE));
    assert!(has_all_proven(&network, BOB) && has_all_proven(&network, CAROL));
    network
}

#[test]
fn a_rolling_restart_does_not_spread_a_caveat() {
    let mut network = mesh_with_a_caveat_for(20);
    for node in [BOB, CAROL, BOB] {
        network.restart(node);
        network.run_for(seconds(20));
        assert!(has_all_proven(&network, BOB) && has_all_proven(&network, CAROL), "it spreads from {node}");
    }
}

#[test]
fn but_it_counts_once_no_other_outbound_peer_is_left() {
    for age in [7, 20] {
        let mut network = mesh_with_a_caveat_for(age);
        network.restart(BOB);
        network.cut_off([BOB]);
        network.run_for(seconds(45));
        assert!(network.is_whole(CAROL) && !has_all_proven(&network, CAROL), "after {age} s");
    }
}
