//! A partition heals however long it has lasted, and whatever netgroups its sides share.

use std::collections::BTreeSet;
use std::time::Duration;
use tidewire_protocol::Config;

use crate::network::{Network, address_of};
use crate::*;

const NODES: [usize; 12] = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12];

/// Twelve listeners whose seed has been retired, in so many netgroups. Each of those has odd and even ones.
fn listeners(netgroups: Option<usize>) -> Network {
    let mut network = Network::default();
    let seed = network.join(Config { listens: true, advertised: Some(address_of(0)), ..Config::default() }, &[]);
    for node in NODES {
        network.join(Config { listens: true, advertised: "0.0.0.0:7400".parse().ok(), ..Config::default() }, &[seed]);
        netgroups.into_iter().for_each(|count| network.move_beside(node, 200 + (node - 1) / 2 % count));
        network.run_for(seconds(1));
    }
    network.run_for(seconds(600));
    network.pause(seed);
    network.run_for(seconds(30));
    let payments = network.load(&NODES, 2, seconds(10));
    network.run_for(seconds(10));
    assert!(NODES.iter().all(|&node| network.holds_all(node, &payments)), "they are not one network");
    network
}

/// Cuts the odd from the even for 90 s.
fn assert_heals(network: &mut Network, at_the_cut: impl FnOnce(&mut Network)) {
    network.cut_off((1..=12).step_by(2));
    at_the_cut(network);
    let payments = network.load(&NODES, 2, seconds(90));
    network.heal();
    network.run_for(seconds(30));
    let lacking = payments.iter().filter(|payment| NODES.iter().any(|&node| !network.holds(node, payment))).count();
    assert_eq!(lacking, 0, "of {} payments, so many are not everywhere", payments.len());
}

#[test]
fn sides_that_share_their_netgroups_meet_again() {
    [1, 2, 3].into_iter().for_each(|netgroups| assert_heals(&mut listeners(Some(netgroups)), |_| {}));
}

#[test]
fn so_do_nodes_that_have_a_netgroup_each() {
    assert_heals(&mut listeners(None), |_| {});
}

#[test]
fn so_do_sides_that_share_a_netgroup_and_are_restarted_meanwhile() {
    let restart = |network: &mut Network| {
        network.run_for(seconds(30));
        NODES.into_iter().for_each(|node| network.restart_without_seeds(node));
    };
    assert_heals(&mut listeners(Some(1)), restart);
}

#[test]
fn only_a_node_with_four_links_or_fewer_has_two_in_one_netgroup() {
    for netgroups in [1, 6] {
        let mut network = listeners(Some(netgroups));
        assert_heals(&mut network, |_| {});
        for node in NODES {
            let peers = network.peers(node, |peer| peer.dialled.is_some());
            let spread: BTreeSet<_> = peers.iter().map(|peer| (peer - 1) / 2 % netgroups).collect();
            assert!(peers.len() <= spread.len().max(4), "{node} has {peers:?}");
        }
    }
}

/// A node with one peer is cut off, and accepts a single payment. Returns the longest that it took to cross after a heal.
fn slowest_heal(cut: Duration) -> Duration {
    let (mut network, mut slowest) = (Network::new(&[&[]], |_, _| {}), Duration::ZERO);
    let node = network.join(Config::default(), &[ALICE]);
    for _ in 0..300 {
        network.run_for(seconds(20));
        network.cut_off([node]);
        let payment = network.transaction();
        network.accept(node, &payment);
        network.run_for(cut);
        network.heal();
        let mut took = Duration::ZERO;
        while !network.holds(ALICE, &payment) && took < seconds(100) {
            network.run_for(milliseconds(100));
            took += milliseconds(100);
        }
        slowest = slowest.max(took);
    }
    slowest
}

#[test]
fn a_cut_of_ten_minutes_heals_in_thirty_seconds() {
    let slowest = slowest_heal(seconds(600));
    assert!(slowest <= seconds(30), "it took {slowest:?}");
}

#[test]
fn a_cut_of_four_minutes_heals_in_five_seconds() {
    let slowest = slowest_heal(seconds(240));
    assert!(slowest <= seconds(5), "it took {slowest:?}");
}

#[test]
fn a_node_that_lacks_links_does_not_give_up_on_a_peer_after_a_day() {
    let mut network = Network::new(&[&[], &[ALICE], &[ALICE]], |node, config| {
        (config.discovers, config.advertised) = (true, Some(address_of(node)));
    });
    network.run_for(seconds(300));
    network.cut_off([CAROL]);
    network.pause(CAROL);
    network.run_for(seconds(26 * 3600));
    assert!(network.remembered(BOB).iter().any(|entry| entry.address == address_of(CAROL)));
}

/// A node that only dials is all that links five listeners. Two of those are paused for 18 s, the second so many tenths
/// of a second later. Returns the longest that a payment took among the others.
fn slowest_beside_paused_peers([first, second]: [usize; 2], later: u32) -> Duration {
    let (mut network, listeners) = (Network::new(&[&[][..]; 5], |_, _| {}), [0, 1, 2, 3, 4]);
    let hub = network.join(Config::default(), &listeners);
    let running = Vec::from_iter((0..=hub).filter(|&node| node != first && node != second));
    network.run_for(seconds(2));
    network.load(&[0, 1, 2, 3, 4, hub], 60, seconds(5));
    let (mut waiting, mut slowest) = (Vec::new(), Duration::ZERO);
    for tenth in 0..400 {
        for (node, from) in [(first, 0), (second, later)] {
            if tenth == from {
                network.pause(node);
            } else if tenth == from + 180 {
                network.resume(node);
            }
        }
        waiting.extend(network.load(&running, 40, milliseconds(100)).into_iter().map(|it| (tenth, it)));
        waiting.retain(|(_, payment)| !running.iter().all(|&node| network.holds(node, payment)));
        slowest = slowest.max(waiting.first().map_or(Duration::ZERO, |(since, _)| milliseconds(100) * (tenth - since)));
    }
    slowest
}

#[test]
fn paused_peers_do_not_delay_what_a_node_passes_on_between_the_others() {
    let pauses = [[0, 1], [1, 0], [2, 3], [4, 1]].into_iter().flat_map(|pair| [0, 3, 10].map(|later| (pair, later)));
    let slowest: Vec<_> = pauses.map(|(pair, later)| slowest_beside_paused_peers(pair, later)).collect();
    assert!(slowest.iter().all(|&it| it < seconds(10)), "{slowest:?}");
}

#[test]
fn seeds_that_never_answer_do_not_push_a_lost_peer_out() {
    let (mut network, dead) = (Network::new(&[&[][..]; 17], |_, _| {}), 5..17);
    let node = network.join(Config { discovers: false, outbound: 4, ..Config::default() }, &[ALICE]);
    network.run_for(seconds(5));
    network.cut_off(dead.clone().chain([ALICE]));
    network.run_for(seconds(15));
    for seeds in [dead.clone(), 1..5] {
        seeds.for_each(|seed| network.introduce(node, seed));
        network.run_for(seconds(60));
    }
    network.heal();
    network.cut_off(dead);
    network.run_for(seconds(10));
    assert!(network.peers(node, |_| true).contains(&ALICE));
}

/// A gateway that only dials has all its links in the far site, and then learns of its own. Returns it too.
fn gateway_between_sites(slots: usize, own_count: usize, discovers: bool) -> (Network, usize) {
    let mut network = Network::default();
    for (first, count) in [(0, slots), (slots, own_count)] {
        for node in first..first + count {
            let config = Config {
                listens: true,
                advertised: Some(address_of(node)),
                discovers,
                outbound: 2,
                ..Config::default()
            };
            network.join(config, &Vec::from_iter((first..node).rev().take(2)));
        }
    }
    let gateway = network.join(Config { outbound: slots, discovers, ..Config::default() }, &Vec::from_iter(0..slots));
    network.run_for(seconds(5));
    (slots..gateway).for_each(|node| network.introduce(gateway, node));
    assert_eq!(network.peers(gateway, |_| true), BTreeSet::from_iter(0..slots));
    (network, gateway)
}

/// Pauses all its peers, and returns them once it has replaced them.
fn lose_peers(network: &mut Network, gateway: usize) -> BTreeSet<usize> {
    let peers = network.peers(gateway, |_| true);
    peers.iter().for_each(|&peer| network.pause(peer));
    network.run_for(seconds(30));
    assert_eq!(network.peers(gateway, |_| true).difference(&peers).count(), peers.len(), "they are not replaced");
    peers
}

fn assert_reaches(network: &mut Network, gateway: usize, site: &BTreeSet<usize>) {
    network.run_for(seconds(20));
    let payment = network.transaction();
    network.accept(gateway, &payment);
    network.run_for(seconds(10));
    assert!(site.iter().all(|&node| network.holds(node, &payment)), "it does not reach {site:?}");
}

/// N491. Those that died may come back too, before the heal or after it.
#[test]
fn a_partition_heals_though_stand_ins_have_died_meanwhile() {
    for (slots, rounds) in [(1, 1), (1, 5), (2, 1), (2, 4), (3, 2), (8, 1), (8, 3)] {
        for (discovers, are_back_first) in [(false, false), (true, false), (false, true), (true, true)] {
            let (mut network, gateway) = gateway_between_sites(slots, (rounds + 1) * slots, discovers);
            network.cut_off(0..slots);
            network.run_for(seconds(30));
            let dead = Vec::from_iter((0..rounds).flat_map(|_| lose_peers(&mut network, gateway)));
            for is_heal in [!are_back_first, are_back_first] {
                if is_heal {
                    network.heal()
                } else {
                    dead.iter().for_each(|&node| network.resume(node))
                }
                network.run_for(seconds(10));
            }
            assert_reaches(&mut network, gateway, &BTreeSet::from_iter(0..slots));
            assert!(network.peers(gateway, |_| true).len() <= slots + 1);
        }
    }
}

/// N146. Here it is the stand-ins that are beyond the cut, and the seniors that come back first.
#[test]
fn a_lost_stand_in_that_is_back_stays_beside_the_senior_of_its_slot() {
    for slots in [1, 2, 8] {
        let (mut network, gateway) = gateway_between_sites(slots, slots, false);
        let seniors = lose_peers(&mut network, gateway);
        let stand_ins = network.peers(gateway, |_| true);
        network.cut_off(stand_ins.clone());
        network.run_for(seconds(15));
        seniors.iter().for_each(|&node| network.resume(node));
        network.run_for(seconds(15));
        network.heal();
        assert_reaches(&mut network, gateway, &stand_ins);
        let peers = network.peers(gateway, |_| true);
        assert!(peers.is_superset(&seniors) && peers.len() == slots + 1, "{peers:?}");
    }
}
