//! What has yet to cross a full node is not denied beyond it.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::wire::Source;
use tidewire_protocol::{Message, Room, SliceRange};
use tidewire_transaction::{Slice, Transaction};

use crate::bypass::around_a_full_node;
use crate::interceptors::{Kept, naming_in, never_announce};
use crate::network::{Network, machine_of};
use crate::*;

const DAVE: usize = 3;
const ERIN: usize = 4;

/// Bob has Carol, who is whole, and Alice, who is full and has Dave behind her. Erin has only Bob.
const BESIDE_A_WHOLE_PEER: &[&[usize]] = &[&[], &[ALICE, CAROL], &[], &[ALICE], &[BOB]];

fn denies_all(network: &Network, node: usize) -> bool {
    !network.is_partial(node)
}

#[test]
fn the_rest_of_a_backlog_is_not_denied_however_slowly_it_crosses_and_that_ends() {
    let mut network = around_a_full_node(BESIDE_A_WHOLE_PEER, |node, config| {
        config.discovers = false;
        config.max_upload = (4000 * u64::from(node == ALICE)).try_into().ok();
    });
    network.cut_off([DAVE]);
    let his = network.load(&[DAVE], 100, seconds(20));
    network.heal();
    while !his.iter().any(|it| network.holds(BOB, it)) {
        network.run_for(milliseconds(10));
    }
    network.run_for(milliseconds(200));
    for tenths in 0.. {
        [BOB, ERIN].iter().for_each(|&it| network.assert_undenied(it, &his));
        assert!(tenths < 3000 && network.is_ready(BOB));
        if network.holds_all(ERIN, &his) {
            assert!(tenths > 200, "it came too soon to tell");
            break;
        }
        network.run_for(milliseconds(100));
    }
    network.run_for(seconds(21));
    assert!(denies_all(&network, BOB) && denies_all(&network, ERIN));
}

/// Dave's backlog has begun to reach Bob.
fn amid_a_crossing(seeds: &[&[usize]]) -> (Network, Vec<Transaction>) {
    amid_a_crossing_with(seeds, |_| {})
}

fn amid_a_crossing_with(seeds: &[&[usize]], prepare: impl FnOnce(&mut Network)) -> (Network, Vec<Transaction>) {
    let mut network = around_a_full_node(seeds, |node, config| {
        config.discovers = false;
        config.max_upload = (4000 * u64::from(node == ALICE)).try_into().ok();
    });
    network.cut_off([DAVE]);
    let his = network.load(&[DAVE], 100, seconds(20));
    prepare(&mut network);
    network.heal();
    while !his.iter().any(|it| network.holds(BOB, it)) {
        network.run_for(milliseconds(10));
    }
    network.run_for(seconds(1));
    (network, his)
}

/// W333.
#[test]
fn nor_is_it_once_its_carrier_has_gone_until_it_has_come_another_way() {
    for restarts in [false, true] {
        let (mut network, his) = amid_a_crossing(BESIDE_A_WHOLE_PEER);
        network.cut_off([ALICE]);
        if restarts {
            network.restart(BOB);
        }
        for _ in 0..90 {
            network.run_for(seconds(1));
            network.assert_undenied(BOB, &his[1900..]);
        }
        network.introduce(BOB, DAVE);
        network.run_for(seconds(60));
        assert!(network.holds_all(BOB, &his) && denies_all(&network, BOB));
    }
}

/// W333.
#[test]
fn nor_if_its_holder_has_gone_long_before_its_carrier() {
    let (mut network, his) = amid_a_crossing(BESIDE_A_WHOLE_PEER);
    network.cut_off([DAVE]);
    network.run_for(seconds(60));
    network.cut_off([ALICE, DAVE]);
    network.excuse_the_status();
    for _ in 0..60 {
        network.run_for(seconds(1));
        network.assert_undenied(BOB, &his[1000..1100]);
    }
}

/// W333. Erin says of Alice's run, and of every run that Bob has on record, that it has handed over to her.
#[test]
fn nor_by_a_peer_that_its_carrier_has_handed_over_to() {
    let mut greetings = Kept::default();
    let (mut network, his) = amid_a_crossing_with(&[&[], &[ALICE, CAROL], &[], &[ALICE], &[BOB, 5], &[]], |network| {
        greetings = network.overhear(ALICE, |_, it| matches!(it, Message::Hello(_)));
    });
    network.cut_off([ALICE]);
    network.run_for(seconds(60));
    let mut runs = network.runs_on_record(BOB);
    runs.push(Source::of(network.key_of(ALICE), &naming_in(&greetings).salt));
    network.forge(ERIN, BOB, Message::Inherited(runs));
    network.run_for(seconds(15));
    network.excuse_the_status();
    network.assert_undenied(ERIN, &his[1000..1100]);
}

/// W344. Erin is full too, and stands between Alice and Dave.
#[test]
fn nor_once_a_further_carrier_has_gone_until_that_is_back() {
    let seeds: &[&[usize]] = &[&[], &[ALICE, CAROL], &[], &[ERIN], &[ALICE]];
    let mut network = around_a_full_node(seeds, |node, config| {
        config.discovers = false;
        config.max_upload = (4000 * u64::from(node == ALICE)).try_into().ok();
    });
    network.pool(ERIN).room = Room::Full;
    network.cut_off([DAVE]);
    let his = network.load(&[DAVE], 100, seconds(20));
    network.heal();
    while !network.holds(BOB, &his[100]) {
        network.run_for(milliseconds(10));
    }
    network.cut_off([ERIN, DAVE]);
    for _ in 0..60 {
        network.run_for(seconds(1));
        network.assert_undenied(BOB, &his[1000..1100]);
    }
    network.heal();
    network.run_for(seconds(200));
    assert!(network.holds_all(BOB, &his) && denies_all(&network, BOB));
}

/// W344.
#[test]
fn nor_if_its_carrier_is_back_with_an_empty_folder() {
    let (mut network, his) = amid_a_crossing(BESIDE_A_WHOLE_PEER);
    network.cut_off([DAVE]);
    *network.pool(ALICE) = Default::default();
    network.restart(ALICE);
    for _ in 0..60 {
        network.run_for(seconds(1));
        network.assert_undenied(BOB, &his[1000..1100]);
    }
}

/// Each node has a place. Bob has payments of his own among Dave's, so no guess proves what Dave has shown.
/// Carol has Erin, and so stays whole while Bob restarts.
fn amid_a_crossing_both_ways() -> (Network, Vec<Transaction>) {
    let mut network = around_a_full_node(&[&[], &[ALICE, CAROL], &[ERIN], &[ALICE], &[]], |node, config| {
        (config.discovers, config.place) = (false, machine_of(node));
        config.max_upload = (8000 * u64::from(node == ALICE)).try_into().ok();
    });
    network.cut_off([DAVE]);
    let mut his = network.load(&[DAVE, BOB], 100, seconds(20));
    his.retain(|it| network.holds(DAVE, it));
    network.heal();
    while !network.holds(BOB, &his[100]) {
        network.run_for(milliseconds(10));
    }
    network.run_for(seconds(1));
    assert!(!network.holds(BOB, &his[800]));
    (network, his)
}

/// T292.
#[test]
fn denials_come_back_whichever_node_of_the_way_restarts() {
    for node in [DAVE, BOB, ALICE] {
        let (mut network, his) = amid_a_crossing_both_ways();
        network.restart_with_new_key(node);
        for _ in 0..150 {
            network.run_for(seconds(1));
            network.assert_undenied(BOB, &his[800..900]);
        }
        assert!(network.holds_all(BOB, &his), "{node}");
        assert!(denies_all(&network, BOB) && denies_all(&network, CAROL), "{node}");
        assert!(!network.recalls_a_gap(DAVE), "{node}");
    }
}

/// T304. Both sides take payments throughout, some with late stamps, so each circuit differs somewhere when it ends.
#[test]
fn and_when_the_carrier_gets_room_with_a_restart_or_without() {
    for restarts in [false, true] {
        let mut network =
            around_a_full_node(&[&[], &[ALICE, CAROL], &[ERIN], &[ALICE, 5], &[], &[]], |node, config| {
                (config.discovers, config.place) = (false, machine_of(node));
            });
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for step in 0..7000 {
            for node in [BOB, DAVE] {
                let payment = network.stamped(network.now_ms() - random.random_range(0..20_000) * (step % 2), &[]);
                network.submit(node, &payment);
            }
            network.run_for(milliseconds(10));
            if step == 2000 {
                network.pool(ALICE).room = Room::Plenty;
                if restarts {
                    network.restart_with_new_key(ALICE);
                }
            }
        }
        network.run_for(seconds(30));
        assert!(denies_all(&network, BOB) && denies_all(&network, DAVE), "{restarts}");
    }
}

#[test]
fn but_not_by_a_clone_of_the_holder_nor_while_that_cannot_read_its_pool() {
    for is_clone in [true, false] {
        let (mut network, his) = amid_a_crossing_both_ways();
        let saved = network.pool(DAVE).saved.clone();
        *network.pool(DAVE) = Default::default();
        (network.pool(DAVE).saved, network.pool(DAVE).in_doubt) =
            (saved, (!is_clone).then_some(SliceRange { start: Slice(0), end: SliceRange::END_MAX }));
        network.restart_with(DAVE, |config| config.place = machine_of(if is_clone { 9 } else { DAVE }));
        network.run_for(seconds(150));
        assert!(network.is_partial(BOB) && network.recalls_a_gap(BOB), "{is_clone}");
        network.assert_undenied(BOB, &his[800..900]);
    }
}

/// W334.
#[test]
fn nor_if_its_carrier_has_dialled_in() {
    let (mut network, his) = amid_a_crossing(&[&[BOB], &[CAROL], &[], &[ALICE]]);
    while !network.holds_all(BOB, &his) {
        assert!(network.is_partial(BOB));
        network.run_for(seconds(1));
    }
}

/// Mallory has dialled Bob, and has Erin behind her.
#[test]
fn a_stranger_that_plays_a_carrier_leaves_no_stamp_unproven() {
    let mut network = Network::new(&[&[], &[ALICE], &[ALICE], &[BOB], &[MALLORY]], |_, _| {});
    network.run_for(seconds(10));
    network.pool(MALLORY).room = Room::Full;
    let made_up = network.stamped(network.now_ms() - 20_000, &[]);
    network.accept(ERIN, &made_up);
    network.run_for(seconds(6));
    assert!(network.holds(BOB, &made_up) && denies_all(&network, BOB));
}

/// Each dials four others, so none is linked with all the peers of a full one.
/// The flood misses so many batches in a hundred. Returns how often a node with room would not deny everything.
fn doubters_beside_full_nodes(missed: u32) -> usize {
    let seeds = Vec::from_iter((0..14).map(|node| [1, 2, 3, 5].map(|step| (node + step) % 14)));
    let mut network = Network::new(&Vec::from_iter(seeds.iter().map(|it| &it[..])), |_, it| it.discovers = false);
    let (sound, mut random) = (Vec::from_iter(3..14), ChaCha8Rng::seed_from_u64(3));
    network.run_for(seconds(25));
    (0..3).for_each(|node| network.pool(node).room = Room::Full);
    for &node in &sound {
        let mut random = ChaCha8Rng::seed_from_u64(node as u64);
        network.intercept(
            node,
            move |to, it| if random.random_ratio(missed, 100) { never_announce(to, it) } else { Some(it) },
        );
    }
    let mut doubters = 0;
    for _ in 0..300 {
        network.load_with(&sound, 1000, milliseconds(100), |it| {
            it.stamped(it.now_ms().saturating_add_signed(random.random_range(-100_000..100_000)), &[])
        });
        doubters += sound.iter().filter(|&&node| !denies_all(&network, node)).count();
    }
    doubters
}

#[test]
fn nor_do_full_nodes_whose_peers_have_other_ways_though_stamps_are_late() {
    assert_eq!(doubters_beside_full_nodes(0), 0);
}

#[test]
fn nor_though_circuits_bring_some_of_what_the_flood_misses() {
    assert_eq!(doubters_beside_full_nodes(2), 0);
}
