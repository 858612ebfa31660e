//! Honest peers, and faults of machines, disks, clocks and lines.

use tidewire_protocol::wire::Features;
use tidewire_protocol::{Config, MemoryPool, Room, Traffic};
use tidewire_transaction::{Lifetime, Transaction};

use super::{CatchUp, DELIVERY, HEAL, Setup, USUAL, wallets};
use crate::interceptors::answers_for_backlog;
use crate::network::Network;
use crate::{ALICE, BOB, CAROL, milliseconds, seconds};

const WITHOUT_REPLAY: Features = Features(Features::ALL.0 & !Features::REPLAY.0);

/// The fault strikes early, half way and near the end, each in a run of its own.
#[track_caller]
fn assert_survives(setup: Setup, fault: impl Fn(&mut CatchUp)) {
    for percent in [2, 50, 97] {
        println!("at {percent}%");
        let mut it = setup.heal();
        it.run_until(percent);
        fault(&mut it);
        it.assert_ends_well();
        assert!(it.copies() < 1.5, "it was sent {:.2} copies", it.copies());
    }
}

#[test]
fn a_backlog_comes_in_time_though_its_supplier_dies() {
    assert_survives(USUAL, |it| {
        let supplier = it.single_out_supplier();
        it.network.kill(supplier);
    });
}

#[test]
fn a_backlog_comes_in_time_though_its_supplier_freezes_for_a_while() {
    assert_survives(USUAL, |it| {
        let supplier = it.single_out_supplier();
        it.network.pause(supplier);
        it.run_for(seconds(6));
        it.network.resume(supplier);
    });
}

#[test]
fn a_backlog_comes_in_time_though_its_supplier_comes_back_with_an_empty_pool() {
    assert_survives(USUAL, |it| {
        let supplier = it.single_out_supplier();
        it.network.kill(supplier);
        it.network.revive(supplier, true, Some(MemoryPool::default()));
    });
}

#[test]
fn a_backlog_comes_in_time_though_its_only_supplier_restarts() {
    assert_survives(Setup { peers: 1, ..USUAL }, |it| it.network.restart(ALICE));
}

#[test]
fn a_backlog_comes_in_time_though_its_supplier_slows_to_a_trickle() {
    for bytes_per_second in [5000, 200_000] {
        assert_survives(USUAL, |it| {
            let supplier = it.single_out_supplier();
            it.network.set_uplink(supplier, bytes_per_second);
        });
    }
}

#[test]
fn a_backlog_comes_in_time_though_its_supplier_stops_sending_it() {
    assert_survives(USUAL, |it| {
        let supplier = it.single_out_supplier();
        it.network.intercept(supplier, |_, message| Some(message).filter(|it| !answers_for_backlog(it)));
    });
}

#[test]
fn a_backlog_comes_in_time_though_its_suppliers_disk_hangs() {
    assert_survives(USUAL, |it| {
        let supplier = it.single_out_supplier();
        it.network.pool(supplier).unread = 0..u64::MAX;
    });
}

#[test]
fn a_backlog_comes_in_time_though_no_peer_can_read_its_log_beyond_one_place() {
    let mut it = USUAL.cut();
    (0..USUAL.peers).for_each(|peer| it.network.pool(peer).unread = 10_000..10_001);
    it.heal(USUAL);
    it.assert_ends_well();
}

#[test]
fn a_node_that_restarts_in_a_catch_up_goes_on_where_it_was() {
    assert_survives(USUAL, |it| it.network.restart(it.node));
}

#[test]
fn a_node_that_freezes_in_a_catch_up_goes_on_where_it_was() {
    assert_survives(USUAL, |it| {
        it.network.pause(it.node);
        it.network.run_for(seconds(5));
        it.network.resume(it.node);
    });
}

#[test]
fn a_node_whose_pool_is_full_for_a_while_in_a_catch_up_goes_on_where_it_was() {
    for room in [Room::PeersOnly, Room::Full] {
        assert_survives(USUAL, |it| {
            it.network.pool(it.node).room = room;
            it.run_for(seconds(5));
            it.network.pool(it.node).room = Room::Plenty;
        });
    }
}

#[test]
fn a_node_whose_pool_stays_full_in_a_catch_up_stops_fetching() {
    let mut it = USUAL.heal();
    it.run_until(20);
    it.network.pool(it.node).room = Room::Full;
    it.run_for(seconds(40));
    assert!(it.copies() < 0.5, "it was sent {:.2} copies", it.copies());
}

#[test]
fn a_node_that_cannot_look_into_its_pool_for_a_while_in_a_catch_up_misses_nothing() {
    assert_survives(USUAL, |it| {
        it.network.pool(it.node).fails_look_ups = true;
        it.run_for(seconds(3));
        it.network.pool(it.node).fails_look_ups = false;
    });
}

/// They are the parents of all that is yet to come.
#[test]
fn a_node_that_loses_what_it_has_just_fetched_fetches_it_again() {
    assert_survives(USUAL, |it| {
        let held = Vec::from_iter(it.backlog.iter().filter(|payment| it.network.holds(it.node, payment)).cloned());
        let lost = &held[held.len() - 300..];
        lost.iter().for_each(|payment| it.network.damage(it.node, payment));
        it.lacking.extend_from_slice(lost);
    });
}

#[test]
fn a_backlog_comes_in_time_though_its_supplier_loses_parts_of_it() {
    assert_survives(USUAL, |it| {
        let supplier = it.single_out_supplier();
        it.lacking.iter().skip(50).step_by(499).for_each(|payment| it.network.damage(supplier, payment));
    });
}

/// Each peer has lost some of the first, and has got them back after all their descendants.
#[test]
fn a_backlog_comes_in_time_though_every_log_has_parents_after_their_children() {
    for peers in [1, 3] {
        let setup = Setup { peers, ..USUAL };
        let mut it = setup.cut();
        for peer in 0..peers {
            it.backlog[500..700].iter().for_each(|payment| it.network.damage(peer, payment));
            it.backlog[500..700].iter().for_each(|payment| it.network.salvage(peer, payment));
        }
        it.network.run_for(seconds(3));
        it.heal(setup);
        it.assert_ends_well();
        assert!(it.copies() < 1.5, "it was sent {:.2} copies", it.copies());
    }
}

#[test]
fn a_backlog_comes_in_time_though_the_nodes_clock_jumps() {
    for error_ms in [-100_000, 100_000] {
        assert_survives(USUAL, |it| it.network.set_clock_error(it.node, error_ms));
    }
}

#[test]
fn a_backlog_comes_in_time_though_its_suppliers_clock_is_a_day_off_for_a_while() {
    for error_ms in [-86_400_000, 86_400_000] {
        assert_survives(USUAL, |it| {
            let supplier = it.single_out_supplier();
            it.network.set_clock_error(supplier, error_ms);
            it.run_for(seconds(6));
            it.network.set_clock_error(supplier, 0);
        });
    }
}

/// The line needs 12 s for what is alive, and its oldest expire meanwhile.
#[test]
fn a_new_node_catches_up_with_chains_whose_start_keeps_expiring() {
    let configure = |_, it: &mut Config| it.lifetime = Lifetime { ttl_ms: 55_000, max_clock_error_ms: 5000 };
    for wallets in [1, 100, 10_000] {
        let mut it = Setup { cut_s: 70, wallets, is_new: true, configure, ..USUAL }.heal();
        // These outlive the heal.
        it.lacking.drain(..45_000);
        it.assert_ends_well();
    }
}

#[test]
fn one_chain_of_a_hundred_thousand_comes_in_time() {
    let mut it = Setup { cut_s: 100, wallets: 1, line: 4_000_000, ..USUAL }.heal();
    it.assert_ends_well();
    assert!(it.copies() < 1.1, "it was sent {:.2} copies", it.copies());
}

/// The line needs 80 s.
#[track_caller]
fn assert_new_payments_pass_on_a_thin_line(is_new: bool) {
    let mut it = Setup { line: 200_000, is_new, ..USUAL }.heal();
    it.assert_ends_within(seconds(100));
    assert!(it.slowest < DELIVERY, "a new payment took {:?}", it.slowest);
}

#[test]
fn new_payments_pass_a_backlog_that_fills_a_thin_line() {
    assert_new_payments_pass_on_a_thin_line(false);
}

/// A known issue: `journal/bugs/open/T315-empty-node-on-a-slow-line.md`.
#[test]
#[should_panic(expected = "a new payment took")]
fn new_payments_pass_the_history_that_fills_a_new_nodes_thin_line() {
    assert_new_payments_pass_on_a_thin_line(true);
}

/// The cap needs 40 s.
#[test]
fn a_capped_supplier_keeps_to_its_cap_and_uses_it() {
    const CAP: u64 = 400_000;
    let configure = |node, it: &mut Config| it.max_upload = CAP.try_into().ok().filter(|_| node == ALICE);
    let mut it = Setup { peers: 1, configure, ..USUAL }.heal();
    let received = |it: &CatchUp| Traffic::ALL.map(|traffic| it.network.received(it.node, traffic)).iter().sum::<u64>();
    it.run_until(2);
    for _ in 0..3 {
        let before = received(&it);
        it.run_for(seconds(10));
        let rate = (received(&it) - before) / 10;
        assert!(rate < CAP * 105 / 100, "she sends {rate} B/s");
    }
    it.assert_ends_within(seconds(60));
    assert!(it.slowest < DELIVERY, "a new payment took {:?}", it.slowest);
}

#[test]
fn a_backlog_crosses_between_this_release_and_the_last_in_time() {
    let old_peers = |node, it: &mut Config| it.features = if node < 3 { WITHOUT_REPLAY } else { it.features };
    let old_node = |node, it: &mut Config| it.features = if node == 3 { WITHOUT_REPLAY } else { it.features };
    for configure in [old_peers, old_node] {
        Setup { configure, ..USUAL }.heal().assert_ends_well();
    }
}

#[test]
fn a_backlog_comes_from_peers_of_the_last_release_when_the_only_newer_one_dies() {
    let configure = |node, it: &mut Config| it.features = if node < CAROL { WITHOUT_REPLAY } else { it.features };
    assert_survives(Setup { configure, ..USUAL }, |it| it.network.kill(CAROL));
}

/// Bob and Carol have each other, so neither has to catch up, and each would say "no" for the other. Alice dies so many
/// milliseconds after the first of her backlog has come.
#[test]
fn what_a_dead_supplier_had_yet_to_send_is_not_denied() {
    for (own_s, after_ms) in [(0, 0), (0, 300), (0, 2500), (20, 0), (20, 300), (20, 2500)] {
        println!("with {own_s} s of their own, after {after_ms} ms");
        let mut network = Network::watched(after_ms);
        for node in [ALICE, BOB, CAROL] {
            network.join(Config { listens: true, discovers: false, ..Config::default() }, &Vec::from_iter(0..node));
        }
        network.run_for(seconds(5));
        network.cut_off([ALICE]);
        let (mut hers, mut pay) = (Vec::new(), [wallets(100, 0), wallets(100, 1)]);
        for tenth in 0..200 {
            hers.extend(network.load_with(&[ALICE], 2000, milliseconds(50), &mut pay[0]));
            network.load_with(&[BOB], 2000, milliseconds(if tenth < 10 * own_s { 50 } else { 0 }), &mut pay[1]);
        }
        network.run_for(seconds(15));
        network.limit_uplink(ALICE, 1_000_000);
        network.heal();
        let fetchers = loop {
            network.run_for(milliseconds(20));
            let fetchers = Vec::from_iter([BOB, CAROL].into_iter().filter(|&node| network.holds(node, &hers[0])));
            if !fetchers.is_empty() {
                break fetchers;
            }
        };
        network.run_for(milliseconds(after_ms));
        network.kill(ALICE);
        let sought = Vec::from_iter(hers.iter().rev().step_by(1999).cloned());
        for tenth in 0..600 {
            fetchers.iter().for_each(|&node| network.assert_undenied(node, &sought));
            network.run_for(milliseconds(100));
            if tenth == 400 {
                network.restart(fetchers[0]);
            }
        }
        assert!(!network.holds(fetchers[0], &sought[0]), "it came too soon");
        network.revive(ALICE, true, None);
        network.run_for(HEAL);
        network.assert_everywhere(&hers);
    }
}

/// Nine listeners. Each side's wallets go on spending after the heal.
#[test]
fn three_sides_heal_in_time_with_few_duplicates_and_deny_nothing_meanwhile() {
    let (mut network, nodes) = (Network::watched(1), Vec::from_iter(0..9));
    for &node in &nodes {
        network.join(Config { listens: true, discovers: false, ..Config::default() }, &nodes[..node]);
        network.limit_downlink(node, 2_000_000);
    }
    network.run_for(seconds(5));
    network.excuse_the_status();
    let set_cut = |network: &mut Network, is_cut| {
        for (one, other) in (0..9).flat_map(|one| (0..one / 3 * 3).map(move |other| (one, other))) {
            let path = network.path(one, other);
            (path.is_cut, path.one_way) = (is_cut, milliseconds(50));
        }
    };
    let mut pay = [0, 1, 2].map(|side| wallets(100, side));
    let mut pay_a_tenth = |network: &mut Network| -> Vec<Transaction> {
        let made = (0..120).map(|at| (at % 3, pay[at % 3](network))).collect::<Vec<_>>();
        made.iter().for_each(|(side, payment)| network.accept(3 * side, payment));
        network.run_for(milliseconds(100));
        network.take_overheard();
        made.into_iter().map(|(_, payment)| payment).collect()
    };
    set_cut(&mut network, true);
    let backlog = Vec::from_iter((0..400).flat_map(|_| pay_a_tenth(&mut network)));
    set_cut(&mut network, false);
    let (mut lacking, mut was_behind) = (vec![backlog.clone(); 9], [false; 9]);
    let took = (1..=300).find(|_| {
        pay_a_tenth(&mut network);
        for &node in &nodes {
            lacking[node].retain(|payment| !network.holds(node, payment));
            // Until it has been sent something, its side looks like the whole network.
            was_behind[node] |= lacking[node].len() < backlog.len() * 2 / 3;
            if was_behind[node] {
                let sought = lacking[node].iter().rev().step_by(lacking[node].len() / 4 + 1);
                network.assert_undenied(node, &Vec::from_iter(sought.cloned()));
            }
        }
        lacking.iter().all(Vec::is_empty)
    });
    let copies = network.duplicates() as f64 / (6 * backlog.iter().map(Transaction::size).sum::<usize>()) as f64;
    println!("it took {took:?} tenths of a second, and {copies:.2} copies in vain");
    assert!(took.is_some() && copies < 0.3, "it took {took:?} tenths of a second, and {copies:.2} copies in vain");
}
