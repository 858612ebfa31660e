//! Evidence against a clock counts at once, and until it is withdrawn, outvoted or out of date.

use tidewire_protocol::{Busy, Verdict};

use crate::clocks::{short_lived, start_afresh, submit_by_its_clock};
use crate::network::Network;
use crate::*;

const HOUR_MS: i64 = 3_600_000;
const ASTRAY: Option<Verdict> = Some(Verdict::Busy(Busy::ClockAstray));

/// To the other it is just as if its machine had been paused, with its clocks.
#[test]
fn a_peer_that_has_confirmed_a_clock_refutes_it_once_its_own_is_put_right() {
    for (error_ms, wrong) in [(-3 * HOUR_MS, ALICE), (-3 * HOUR_MS, BOB), (3 * HOUR_MS, ALICE), (3 * HOUR_MS, BOB)] {
        let mut network = Network::new(&[&[], &[ALICE]], |_, _| {});
        network.cut_off([BOB]);
        [ALICE, BOB].into_iter().for_each(|node| start_afresh(&mut network, node, error_ms));
        network.heal();
        network.run_for(seconds(30));
        assert!(network.is_whole(wrong));
        network.set_clock_error(ALICE + BOB - wrong, 0);
        network.run_for(seconds(2));
        assert_eq!(submit_by_its_clock(&mut network, wrong, error_ms), ASTRAY);
        assert!(!network.status(wrong).caught_up);
        network.set_clock_error(wrong, 0);
        network.run_for(seconds(15));
        assert_eq!(submit_by_its_clock(&mut network, wrong, 0), Some(Verdict::Held));
    }
}

#[test]
fn no_dialler_keeps_the_other_peers_from_refuting_a_clock() {
    for seeds_of_alice in [&[BOB][..], &[]] {
        for odd_ms in [-24 * HOUR_MS, -3 * HOUR_MS] {
            let mut network = Network::new(&[seeds_of_alice, &[], &[ALICE], &[ALICE], &[ALICE]], |_, _| {});
            start_afresh(&mut network, CAROL, odd_ms);
            start_afresh(&mut network, ALICE, -3 * HOUR_MS);
            network.run_for(seconds(15));
            assert_eq!(submit_by_its_clock(&mut network, ALICE, -3 * HOUR_MS), ASTRAY);
        }
    }
}

#[test]
fn a_cut_that_leaves_a_node_with_a_peer_that_shares_its_error_ends_no_refutation() {
    for error_ms in [-3 * HOUR_MS, 3 * HOUR_MS] {
        let mut network = Network::mesh(4, |_, _| {});
        let accepted = network.load(&[ALICE], 10, seconds(1));
        [ALICE, BOB].into_iter().for_each(|node| network.set_clock_error(node, error_ms));
        network.run_for(seconds(15));
        network.cut_off([ALICE, BOB]);
        network.run_for(seconds(40));
        assert_eq!(submit_by_its_clock(&mut network, ALICE, error_ms), ASTRAY);
        assert!(network.holds_all(ALICE, &accepted));
    }
}

#[test]
fn one_of_two_who_have_refuted_a_clock_does_not_outvote_both() {
    for error_ms in [-3 * HOUR_MS, 3 * HOUR_MS] {
        let mut network = Network::new(&[&[BOB, CAROL], &[CAROL], &[]], |_, _| {});
        for (node, verdict) in [(ALICE, ASTRAY), (BOB, ASTRAY), (CAROL, Some(Verdict::Held))] {
            network.set_clock_error(node, error_ms);
            network.run_for(seconds(15));
            assert_eq!(submit_by_its_clock(&mut network, ALICE, error_ms), verdict);
        }
    }
}

#[test]
fn one_outbound_peer_or_only_inbound_ones_refute_a_clock_and_are_not_stopped_by_it() {
    let (dials_one, is_dialled): (&[&[usize]], &[&[usize]]) =
        (&[&[BOB], &[], &[BOB], &[BOB]], &[&[], &[ALICE, 2, 3], &[ALICE, BOB, 3], &[ALICE, BOB, 2]]);
    for seeds in [dials_one, is_dialled] {
        // At the last of these a payment would reach the peers, and live there for half a minute.
        for error_ms in [3 * HOUR_MS, -3 * HOUR_MS, -2 * HOUR_MS - 90_000] {
            let mut network = Network::new(seeds, |_, _| {});
            start_afresh(&mut network, ALICE, error_ms);
            network.run_for(seconds(3));
            assert_eq!(submit_by_its_clock(&mut network, ALICE, error_ms), Some(Verdict::Busy(Busy::ClockAstray)));
            assert_eq!(submit_by_its_clock(&mut network, BOB, 0), Some(Verdict::Held));
            network.run_for(seconds(30));
            assert!(!network.status(ALICE).caught_up);

            network.cut_off([ALICE]);
            network.run_for(seconds(30));
            assert_eq!(submit_by_its_clock(&mut network, ALICE, error_ms), Some(Verdict::Busy(Busy::ClockAstray)));
            network.set_clock_error(ALICE, 0);
            assert_eq!(submit_by_its_clock(&mut network, ALICE, 0), Some(Verdict::Held));
        }
    }
}

#[test]
fn a_node_that_started_hours_ahead_and_its_only_peer_work_once_its_clock_is_set_right() {
    let mut network = Network::line(2);
    network.set_clock_error(BOB, 8 * HOUR_MS);
    network.restart(BOB);
    network.run_for(seconds(5));
    network.set_clock_error(BOB, 0);
    network.run_for(seconds(1));
    let transactions = network.load(&[ALICE], 10, seconds(5));
    network.run_for(seconds(60));
    network.assert_everywhere(&transactions);
}

#[test]
fn a_minority_of_liars_expires_nothing_and_stops_a_node_only_while_no_others_are_left() {
    for error_ms in [8 * HOUR_MS, -8 * HOUR_MS] {
        let mut network = Network::mesh(7, |_, _| {});
        let transactions = network.load(&[ALICE], 10, seconds(1));
        [1, 2].into_iter().for_each(|liar| start_afresh(&mut network, liar, error_ms));
        network.run_for(seconds(15));
        assert_eq!(submit_by_its_clock(&mut network, ALICE, 0), Some(Verdict::Held));
        network.cut_off([ALICE, 1, 2]);
        network.run_for(seconds(30));
        assert_eq!(submit_by_its_clock(&mut network, ALICE, 0), ASTRAY);
        assert!(network.holds_all(ALICE, &transactions));
        network.heal();
        network.run_for(seconds(30));
        assert_eq!(submit_by_its_clock(&mut network, ALICE, 0), Some(Verdict::Held));
        assert!(network.holds_all(ALICE, &transactions));
    }
}

#[test]
fn one_clock_of_four_that_is_set_back_revives_nothing() {
    for error_ms in [-600_000, -3 * HOUR_MS, -100 * HOUR_MS] {
        let mut network = Network::mesh(4, short_lived);
        let expired = network.load(&[BOB], 100, seconds(2));
        network.run_for(seconds(250));
        let alive = network.load(&[BOB], 100, seconds(30));
        network.run_for(seconds(3));
        network.set_clock_error(ALICE, error_ms);
        for _ in 0..400 {
            network.load(&[BOB], 100, milliseconds(100));
            assert!(!expired.iter().any(|it| network.holds(ALICE, it)), "revived");
            assert!(network.holds_all(ALICE, &alive) && !network.is_whole(ALICE));
        }
        let missed = network.load(&[BOB], 100, seconds(5));
        network.set_clock_error(ALICE, 0);
        network.tenths_until_whole(&[ALICE, BOB, CAROL, 3]);
        network.assert_everywhere(&[alive, missed].concat());
    }
}

#[test]
fn a_reboot_does_not_forget_that_peers_refuted_the_clock() {
    for error_ms in [5 * HOUR_MS, -HOUR_MS] {
        let mut network = Network::mesh(3, |_, _| {});
        let accepted = network.load(&[ALICE], 10, seconds(1));
        network.set_clock_error(ALICE, error_ms);
        network.run_for(seconds(5));
        network.cut_off([ALICE]);
        for _ in 0..2 {
            network.restart(ALICE);
            assert!(network.holds_all(ALICE, &accepted));
            network.run_for(seconds(20));
            assert!(network.holds_all(ALICE, &accepted) && network.status(ALICE).busy == Some(Busy::ClockAstray));
        }
        network.set_clock_error(ALICE, 0);
        network.restart(ALICE);
        // An hour forward may as well be an hour's downtime with the same error.
        assert!(network.holds_all(ALICE, &accepted) && network.status(ALICE).busy.is_none() == (error_ms > 0));
        network.heal();
        network.run_for(seconds(30));
        assert!(network.holds_all(ALICE, &accepted) && network.status(ALICE).busy.is_none());
    }
}

#[test]
fn a_restart_after_a_small_step_back_revives_nothing() {
    let mut network = Network::line_with(2, short_lived);
    let payment = network.load(&[BOB], 1, seconds(1)).remove(0);
    network.run_for(seconds(275));
    network.set_clock_error(BOB, -20_000);
    for _ in 0..2 {
        network.run_for(seconds(2));
        assert!(!network.holds(BOB, &payment));
        network.restart(BOB);
    }
}

/// Alice holds both. By Bob's clock, which Carol's may share, the parent has expired and the child has not.
#[test]
fn a_node_that_has_accepted_by_a_clock_that_is_ahead_admits_no_child_before_its_parent() {
    for peers in [&[ALICE][..], &[CAROL, ALICE]] {
        let mut network = Network::new(&[&[] as &[usize]; 3], short_lived);
        let parent = network.stamped(network.now_ms() - 110_000, &[]);
        let child = network.stamped(network.now_ms() + 30_000, &[&parent]);
        [&parent, &child].into_iter().for_each(|it| network.accept(ALICE, it));
        [BOB, CAROL].into_iter().for_each(|node| start_afresh(&mut network, node, 200_000));
        assert_eq!(submit_by_its_clock(&mut network, BOB, 200_000), Some(Verdict::Held));
        for &peer in peers {
            network.introduce(BOB, peer);
            network.run_for(seconds(12));
        }
        [BOB, CAROL].into_iter().for_each(|node| network.set_clock_error(node, 0));
        network.run_for(seconds(40));
        assert_eq!(network.pool(BOB).admitted()[1..], [&parent, &child]);
    }
}

#[test]
fn a_dialler_in_1970_keeps_a_new_listener_from_nothing_once_another_peer_confirms_its_clock() {
    let mut network = Network::new(&[&[] as &[usize]; 3], |node, config| {
        short_lived(node, config);
        config.lifetime.max_clock_error_ms = 10_000;
    });
    let parent = network.load(&[CAROL], 1, seconds(1)).remove(0);
    network.run_for(seconds(140));
    let child = network.child_of(&[&parent]);
    network.accept(CAROL, &child);
    network.run_for(seconds(60));
    start_afresh(&mut network, ALICE, 0);
    let error_ms = 5000 - network.now_ms() as i64;
    start_afresh(&mut network, BOB, error_ms);
    for dialler in [BOB, CAROL] {
        network.introduce(dialler, ALICE);
        network.run_for(seconds(15));
    }
    assert!(network.holds(ALICE, &child) && network.status(ALICE).busy.is_none());
}
