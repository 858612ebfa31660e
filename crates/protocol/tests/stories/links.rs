use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeSet;
use tidewire_protocol::{CloseReason, Config, Input, PeerStatus, Policy};

use crate::network::{Network, address_of};
use crate::*;

fn is_outbound(peer: &PeerStatus) -> bool {
    peer.dialled.is_some()
}

#[test]
fn a_node_that_has_all_its_links_dials_itself_only_once() {
    let mut network = Network::new(&[&[ALICE], &[]], |_, config| config.outbound = 1);
    network.restart(ALICE);
    network.run_for(milliseconds(150));
    let before = network.close_reasons(ALICE).len();
    network.introduce(ALICE, BOB);
    network.run_for(seconds(1000));
    assert_eq!(network.close_reasons(ALICE)[before..], [CloseReason::SelfDial; 2]);
    assert_eq!(network.peers(ALICE, |_| true), [BOB].into());
}

#[test]
fn a_node_that_lacks_links_dials_itself_seldom_and_never_links_to_itself() {
    let mut network = Network::new(&[&[ALICE]], |_, _| {});
    network.run_for(seconds(60));
    let before = network.dials(ALICE);
    for _ in 0..6000 {
        network.run_for(milliseconds(100));
        assert!(network.status(ALICE).peers.is_empty());
    }
    assert!(before <= 20 && (100..=140).contains(&(network.dials(ALICE) - before)));
    assert!(network.close_reasons(ALICE).iter().all(|reason| *reason == CloseReason::SelfDial));
}

#[test]
fn two_nodes_meet_although_their_only_seed_first_leads_each_to_itself() {
    let mut network = Network::new(&[&[], &[], &[]], |_, _| {});
    network.balance(CAROL, &[ALICE, BOB, ALICE, BOB, BOB, ALICE]);
    for node in [ALICE, BOB] {
        network.introduce(node, CAROL);
        network.run_for(milliseconds(500));
    }
    network.run_for(seconds(10));
    assert_eq!(network.peers(ALICE, |_| true), [BOB].into());
}

#[test]
fn an_address_that_once_led_to_the_node_itself_or_to_a_peer_is_dialled_again() {
    const BALANCER: usize = MALLORY;
    let pin = Input::Policy(Box::new(Policy { pinned: vec![address_of(BALANCER).into()], ..Policy::default() }));
    let seed = || Input::Seed(address_of(BALANCER));
    for (input, first, within) in [(seed(), ALICE, 62), (seed(), BOB, 302), (pin, ALICE, 302)] {
        let mut network = Network::new(&[&[BOB], &[], &[], &[]], |_, _| {});
        network.balance(BALANCER, &[first, CAROL]);
        network.tell(ALICE, input);
        network.run_for(seconds(within));
        assert_eq!(network.peers(ALICE, is_outbound), [BOB, CAROL].into());
    }
}

/// Their only seed pairs them off at first, and then leads to each in turn. Returns whether a payment crosses.
fn pairs_behind_a_balancer_meet(discovers: bool) -> bool {
    let mut network = Network::new(&[&[] as &[usize]; 5], |node, config| {
        (config.discovers, config.advertised) = (discovers, Some(address_of(node)));
    });
    let balancer = 4;
    for (node, partner) in [(0, 1), (1, 0), (2, 3), (3, 2)] {
        network.balance(balancer, &[partner]);
        network.introduce(node, balancer);
        network.run_for(milliseconds(500));
    }
    assert_eq!([0, 2].map(|node| network.peers(node, |_| true)), [[1].into(), [3].into()]);
    network.balance(balancer, &[0, 1, 2, 3]);
    let payments = network.load(&[0, 2], 2, seconds(1));
    network.run_for(seconds(900));
    (0..4).all(|node| network.holds_all(node, &payments))
}

#[test]
fn pairs_that_a_load_balancer_has_made_meet_by_discovery() {
    assert!(pairs_behind_a_balancer_meet(true));
}

#[test]
fn pairs_that_a_load_balancer_has_made_meet_without_discovery() {
    assert!(pairs_behind_a_balancer_meet(false), "they are still two pairs");
}

/// So many listeners whose only seed is the next node's address, which leads to them in an order that has no pattern.
fn behind_a_balancer(count: usize, seed: u64, configure: impl Fn(&mut Config)) -> Network {
    let mut network = Network::new(&vec![&[] as &[usize]; count + 1], |_, config| configure(config));
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    network.balance(count, &Vec::from_iter((0..997).map(|_| random.random_range(0..count))));
    (0..count).for_each(|node| network.introduce(node, count));
    network
}

/// The seconds until a payment of each of these nodes has reached them all.
fn time_to_meet(network: &mut Network, count: usize) -> usize {
    let payments: Vec<_> = (0..count).flat_map(|node| network.load(&[node], 1000, milliseconds(1))).collect();
    let has_met = |_: &usize| {
        network.run_for(seconds(1));
        (0..count).all(|node| network.holds_all(node, &payments))
    };
    (1..600).find(has_met).expect("they are still apart")
}

#[test]
fn listeners_behind_a_load_balancer_meet_whichever_way_it_chooses() {
    for seed in 0..60 {
        let count = 4 + seed as usize % 5;
        let took = time_to_meet(&mut behind_a_balancer(count, seed, |_| {}), count);
        assert!(took <= 70, "seed {seed}: {took} s");
    }
}

/// A known issue: `journal/bugs/open/T255-balanced-pairs-meet-late.md`.
#[test]
#[should_panic(expected = "they took")]
fn and_their_first_payments_should_take_ten_seconds_at_most() {
    let times = Vec::from_iter((0..60).map(|seed| time_to_meet(&mut behind_a_balancer(4, seed, |_| {}), 4)));
    assert!(times.iter().all(|&took| took <= 10), "they took {times:?} s");
}

/// Discovery is of no help if all advertise the balancer's address.
#[test]
fn so_do_those_that_have_no_other_address() {
    for seed in 0..30 {
        let count = 4 + seed as usize % 5;
        let configure = |config: &mut Config| (config.discovers, config.advertised) = (true, Some(address_of(count)));
        let took = time_to_meet(&mut behind_a_balancer(count, seed, configure), count);
        assert!(took <= 70, "seed {seed}: {took} s");
    }
}

/// Their two seeds are load balancers, which at first make two triangles of them. Returns the seconds until those meet.
fn triangles_meet(outbound: usize) -> usize {
    let mut network = Network::new(&[&[] as &[usize]; 8], |_, config| config.outbound = outbound);
    for (node, turn) in (0..6).flat_map(|node| [(node, 0), (node, 1)]) {
        network.balance(6 + turn, &[node / 3 * 3 + (node + 1 + turn) % 3]);
        network.introduce(node, 6 + turn);
        network.run_for(milliseconds(500));
    }
    (6..8).for_each(|balancer| network.balance(balancer, &[0, 1, 2, 3, 4, 5, 3, 1, 4]));
    time_to_meet(&mut network, 6)
}

#[test]
fn so_do_groups_in_which_each_has_two_links() {
    let took = triangles_meet(32);
    assert!(took <= 70, "{took} s");
}

#[test]
fn also_if_that_is_all_the_links_that_they_may_have() {
    triangles_meet(2);
}

/// With one link each, they are seldom all joined at once. But every payment gets round.
#[test]
fn or_if_they_may_have_only_one() {
    for seed in 0..20 {
        let count = 4 + seed as usize % 5;
        time_to_meet(&mut behind_a_balancer(count, seed, |config| config.outbound = 1), count);
    }
}

/// T32.
#[test]
fn and_within_ten_seconds() {
    assert_none_is_late_once_they_have_met(1);
}

/// A known issue: `journal/bugs/open/T32-one-link-behind-a-balancer.md`.
#[test]
#[should_panic(expected = "the first payments are late")]
fn so_should_the_first_payments_after_a_common_start() {
    for seed in 0..40 {
        let mut network = behind_a_balancer(10, seed, |config| config.outbound = 1);
        assert!(time_to_meet(&mut network, 10) <= 10, "the first payments are late");
    }
}

fn assert_none_is_late_once_they_have_met(seed: u64) {
    let mut network = behind_a_balancer(10, seed, |config| config.outbound = 1);
    time_to_meet(&mut network, 10);
    for _ in 0..360 {
        assert!(time_to_meet(&mut network, 10) <= 10, "a payment is late");
        network.run_for(seconds(10));
    }
}

/// Twelve listeners that may have so many links, and have as many load balancers for seeds.
fn behind_as_many_balancers(outbound: usize, discovers: bool) -> Network {
    let mut network = Network::new(&vec![&[] as &[usize]; 12 + outbound], |_, config| {
        (config.outbound, config.discovers, config.advertised) = (outbound, discovers, Some(address_of(12)));
    });
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for balancer in 12..12 + outbound {
        network.balance(balancer, &Vec::from_iter((0..997).map(|_| random.random_range(0..12))));
        (0..12).for_each(|node| network.introduce(node, balancer));
    }
    network
}

#[test]
fn a_partition_heals_although_load_balancers_have_refilled_every_slot() {
    for (outbound, discovers) in [(2, false), (2, true), (4, false), (4, true)] {
        let mut network = behind_as_many_balancers(outbound, discovers);
        network.run_for(seconds(60));
        network.cut_off(0..6);
        network.run_for(seconds(900));
        network.heal();
        let took = time_to_meet(&mut network, 12);
        assert!(took <= 30, "{took} s with {outbound} links");
    }
}

#[test]
fn links_that_fill_every_slot_are_renewed_without_holding_anything_up() {
    let (mut network, all) = (behind_as_many_balancers(3, false), Vec::from_iter(0..12));
    network.run_for(seconds(330));
    let mut earlier = Vec::new();
    for _ in 0..200 {
        let payments = network.load(&all, 50, seconds(1));
        assert!((0..12).all(|node| network.status(node).caught_up && network.peers(node, is_outbound).len() <= 3));
        earlier.push(payments);
        let due = earlier.iter().nth_back(5);
        assert!(due.is_none_or(|due| (0..12).all(|node| network.holds_all(node, due))));
    }
    assert!((0..12).any(|node| network.close_reasons(node).contains(&CloseReason::NoRoom)));
}

#[test]
fn a_partition_behind_a_load_balancer_heals_although_each_side_has_filled_its_links() {
    fill_links_behind_a_balancer_and_heal(3600);
}

/// A known issue: `journal/bugs/open/T1868-last-link-behind-a-balancer.md`.
#[test]
#[should_panic(expected = "some have not filled their links")]
fn each_side_should_have_filled_them_within_ten_minutes() {
    fill_links_behind_a_balancer_and_heal(660);
}

fn fill_links_behind_a_balancer_and_heal(filled_by_s: u64) {
    let mut network = behind_a_balancer(12, 1, |_| {});
    network.run_for(seconds(60));
    network.cut_off(0..6);
    network.run_for(seconds(600));
    // It is the balancer's luck when a node finds the last peer that it lacks.
    while !(0..12).all(|node| network.peers(node, is_outbound).len() == 4) {
        assert!(network.now().since_start() < seconds(filled_by_s), "some have not filled their links");
        network.run_for(seconds(10));
    }
    network.heal();
    let took = time_to_meet(&mut network, 12);
    assert!(took <= 30, "{took} s");
}

#[test]
fn links_through_a_load_balancer_are_renewed_without_holding_anything_up() {
    let mut network = behind_a_balancer(8, 1, |_| {});
    network.run_for(seconds(20));
    let mut earlier = Vec::new();
    for _ in 0..40 {
        let payments = network.load(&[0, 1, 2, 3, 4, 5, 6, 7], 50, seconds(5));
        assert!((0..8).all(|node| network.holds_all(node, &earlier) && network.status(node).caught_up));
        assert!((0..8).all(|node| network.peers(node, is_outbound).len() <= 4));
        earlier = payments;
    }
    assert!((0..8).any(|node| network.close_reasons(node).contains(&CloseReason::NoRoom)));
}

#[test]
fn a_seed_that_is_one_listener_is_dialled_again_seldom_and_keeps_its_link() {
    let mut network = Network::line(3);
    let links = |network: &Network| Vec::from_iter(network.status(BOB).peers.iter().map(|peer| peer.link));
    let before = links(&network);
    network.run_for(seconds(3600));
    assert!(network.dials(BOB) <= 17, "{} dials", network.dials(BOB));
    assert_eq!(links(&network), before);
}

#[test]
fn so_do_such_seeds_if_they_fill_every_slot() {
    let pair_ring_and_star: [&[&[usize]]; 3] = [&[&[1], &[0]], &[&[1], &[2], &[0]], &[&[1, 2], &[0], &[0]]];
    for seeds in pair_ring_and_star {
        let mut network = Network::new(seeds, |node, config| config.outbound = seeds[node].len());
        let all = Vec::from_iter(0..seeds.len());
        let links = |network: &Network| {
            Vec::from_iter(all.iter().flat_map(|&node| network.status(node).peers).map(|peer| peer.link))
        };
        let (before, dials) = (links(&network), network.dials(ALICE));
        for _ in 0..1800 {
            let payments = network.load(&all, 1, seconds(1));
            assert!(all.iter().all(|&node| network.holds_all(node, &payments) && network.status(node).caught_up));
        }
        assert_eq!(links(&network), before);
        assert!((1..=10).contains(&(network.dials(ALICE) - dials)));
    }
}

#[test]
fn two_listeners_may_each_dial_the_other() {
    let network = Network::mesh(2, |_, _| {});
    assert_eq!(network.status(ALICE).peers.iter().map(is_outbound).collect::<BTreeSet<_>>(), [false, true].into());
}

#[test]
fn a_peer_with_another_ttl_is_turned_away() {
    let network = Network::new(&[&[], &[ALICE]], |node, config| config.lifetime.ttl_ms += node as u64);
    assert!(network.status(BOB).peers.is_empty());
    assert!(matches!(network.close_reasons(BOB)[0], CloseReason::Incompatible(_)));
}

#[test]
fn a_full_listener_keeps_its_senior_peers_and_lets_the_others_take_turns() {
    let mut network = Network::new(&[&[], &[ALICE]], |_, config| config.max_inbound = 2);
    let late_arrivals = [CAROL, MALLORY].map(|_| network.join(Config::default(), &[ALICE]));
    let mut ever_linked = BTreeSet::new();
    for _ in 0..30 {
        network.run_for(seconds(1));
        let linked = network.peers(ALICE, |_| true);
        assert!(linked.contains(&BOB) && linked.len() == 2);
        ever_linked.extend(linked);
    }
    assert!(late_arrivals.iter().all(|late_arrival| ever_linked.contains(late_arrival)));
}

#[test]
fn one_range_can_fill_a_listener_but_cannot_keep_anyone_out() {
    let mut network = Network::new(&[&[]], |_, config| config.max_inbound = 8);
    for _ in 0..12 {
        let accomplice = network.join(Config::default(), &[ALICE]);
        network.move_beside(accomplice, MALLORY);
    }
    network.run_for(seconds(20));
    let honest: BTreeSet<_> = (0..6).map(|_| network.join(Config::default(), &[ALICE])).collect();
    for _ in 0..60 {
        network.run_for(seconds(1));
        let linked = network.peers(ALICE, |_| true);
        assert!(linked.len() == 8 && linked.is_superset(&honest));
    }
}

#[test]
fn strangers_do_not_displace_a_junior_peer_that_brings_transactions() {
    let mut network = Network::new(&[&[], &[ALICE], &[ALICE], &[ALICE]], |_, config| config.max_inbound = 4);
    let supplier = network.join(Config::default(), &[ALICE]);
    network.load(&[supplier], 5, seconds(3));
    let link = network.status(supplier).peers[0].link;
    (0..4).for_each(|_| _ = network.join(Config::default(), &[ALICE]));
    network.load(&[supplier], 5, seconds(100));
    assert_eq!(network.status(supplier).peers[0].link, link);
}

#[test]
fn the_sides_of_a_partition_meet_again_though_every_slot_has_been_refilled() {
    // Twenty nodes want two links each, and four listeners have just room for them.
    let seeds: Vec<&[usize]> = (0..24).map(|node| if node < 4 { &[][..] } else { &[0, 1, 2, 3][..] }).collect();
    let mut network = Network::new(&seeds, |_, config| (config.outbound, config.max_inbound) = (2, 10));
    network.run_for(seconds(20));
    network.cut_off((0..24).step_by(2));
    network.run_for(seconds(90));
    let links_across = |network: &Network| {
        (4..24)
            .flat_map(|node| network.peers(node, is_outbound).into_iter().filter(move |peer| peer % 2 != node % 2))
            .count()
    };
    assert_eq!(links_across(&network), 0);
    assert!((0..4).all(|listener| network.status(listener).peers.len() == 10));

    network.heal();
    network.run_for(seconds(4));
    assert!(links_across(&network) >= 10, "only {} links cross", links_across(&network));
    assert!((0..24).all(|node| network.peers(node, is_outbound).len() <= 2 && network.status(node).peers.len() <= 10));
}

#[test]
fn sides_that_were_started_apart_meet_after_the_heal() {
    let mut network = Network::mesh(10, |_, config| config.outbound = 2);
    network.cut_off(0..5);
    (0..10).for_each(|node| network.restart(node));
    let transactions = network.load(&[0, 9], 10, seconds(30));
    network.heal();
    network.run_for(seconds(15));
    network.assert_everywhere(&transactions);
}

#[test]
fn a_node_that_a_partition_leaves_with_one_peer_soon_looks_for_more() {
    let mut network = Network::mesh(40, |_, config| config.outbound = 8);
    network.load(&[39], 100, seconds(10));
    let linked = network.peers(39, |_| true);
    let kept = *network.peers(39, |peer| is_outbound(peer) && !peer.is_upstream).first().unwrap();
    let stranger =
        (0..39).find(|node| !linked.contains(node) && !network.peers(kept, |_| true).contains(node)).unwrap();
    network.cut_off([39, kept, stranger]);
    network.load(&[39], 100, seconds(4));
    assert_eq!(network.peers(39, is_outbound), [kept, stranger].into());
}
