//! Catching up ends, though clients whose clocks are wrong keep some old slice or other from ever agreeing.

use tidewire_protocol::{Config, Event, Message};

use crate::network::Network;
use crate::*;

impl Network {
    /// A tenth of a second's load, of which every third stamp is up to 100 s off.
    fn load_among_late_stamps(&mut self, nodes: &[usize]) {
        let mut count = 0..;
        self.load_with(nodes, 300, milliseconds(100), |it| {
            let error = if count.next().unwrap() % 3 == 0 { it.now_ms() * 7919 % 200_000 } else { 100_000 };
            it.stamped(it.now_ms() - 100_000 + error, &[])
        });
    }

    fn tenths_until_all_are_whole_among_late_stamps(&mut self, count: usize) -> usize {
        let nodes = Vec::from_iter(0..count);
        let are_whole_after = |_: &usize| {
            self.load_among_late_stamps(&nodes);
            nodes.iter().all(|&node| self.is_whole(node))
        };
        (1..400).find(are_whole_after).unwrap_or(400)
    }
}

#[test]
fn a_node_that_restarts_among_late_stamps_does_not_wait_out_the_timeout() {
    let mut network = Network::line(3);
    (0..50).for_each(|_| network.load_among_late_stamps(&[ALICE, CAROL]));
    network.restart(BOB);
    let tenths = network.tenths_until_all_are_whole_among_late_stamps(3);
    assert!(tenths <= 150, "it takes {tenths} tenths of a second");
}

#[test]
fn nor_do_nodes_that_all_restart_together() {
    let mut network = Network::mesh(8, |_, _| {});
    (0..50).for_each(|_| network.load_among_late_stamps(&[ALICE, CAROL]));
    (0..8).for_each(|node| network.restart(node));
    let tenths = network.tenths_until_all_are_whole_among_late_stamps(8);
    assert!(tenths <= 150, "it takes {tenths} tenths of a second");
}

/// It looks like any miss to each node that pulls it, and comes after all have stopped waiting for things to spread.
#[test]
fn yet_none_of_them_denies_one_payment_that_is_slow_to_leave_its_holder_five_links_away() {
    for held_up_for in [0, 30, 100, 200] {
        let mut network = Network::line(6);
        let nodes = Vec::from_iter(0..6);
        (0..30).for_each(|_| network.load_among_late_stamps(&nodes));
        let only = [network.stamped(network.now_ms() - 110_000, &[])];
        network.salvage(ALICE, &only[0]);
        network.limit_uplink(ALICE, if held_up_for == 0 { 10_000_000 } else { 150 });
        nodes.iter().for_each(|&node| network.restart(node));
        for step in 0..500 {
            if step == held_up_for {
                network.set_uplink(ALICE, 10_000_000);
            }
            network.load_among_late_stamps(&nodes[1..]);
            nodes.iter().for_each(|&node| network.assert_undenied(node, &only));
        }
        assert!(nodes.iter().all(|&node| network.is_whole(node)));
    }
}

/// Whenever the doubt falls, the time of one has just come, and it looks like the flood's usual misses.
#[test]
fn nor_any_that_was_stamped_ahead() {
    for held_up_for in [30, 60, 100] {
        let mut network = Network::new(&[&[], &[0], &[1], &[2, 4], &[], &[4]], |_, _| {});
        let nodes = Vec::from_iter(0..6);
        (0..30).for_each(|_| network.load_among_late_stamps(&nodes));
        let hers = Vec::from_iter((0..40).map(|at| network.stamped(network.now_ms() + 700 * at, &[])));
        hers.iter().for_each(|it| network.salvage(ALICE, it));
        network.limit_uplink(ALICE, 150);
        nodes.iter().for_each(|&node| network.restart(node));
        for step in 0..350 {
            if step == held_up_for {
                network.set_uplink(ALICE, 10_000_000);
            }
            network.load_among_late_stamps(&nodes[1..]);
            nodes.iter().for_each(|&node| network.assert_undenied(node, &hers));
        }
        network.assert_everywhere(&hers);
    }
}

/// They come too fast to be offered, and only the last, whose time is passing, are left when the doubt falls.
#[test]
fn nor_any_of_a_backlog_that_was_stamped_ahead() {
    for (thin, held_up_for) in [(1, 15), (2, 22), (3, 8)] {
        let mut network = Network::new(&[&[], &[0, 2], &[], &[2], &[3], &[4]], |_, _| {});
        let nodes = Vec::from_iter(0..6);
        (0..30).for_each(|_| network.load_among_late_stamps(&nodes[thin + 1..]));
        let hers = Vec::from_iter((0..900).map(|at| network.stamped(network.now_ms() + 31 * at, &[])));
        hers.iter().for_each(|it| network.salvage(ALICE, it));
        network.limit_uplink(thin, 6000);
        nodes.iter().for_each(|&node| network.restart(node));
        for step in 0..200 {
            if step == held_up_for {
                network.set_uplink(thin, 10_000_000);
            }
            network.load_among_late_stamps(&nodes[thin + 1..]);
            nodes.iter().for_each(|&node| network.assert_undenied(node, &hers));
        }
        assert!(nodes.iter().all(|&node| network.is_whole(node)));
    }
}

/// Carol only dials, and is all that joins the other two. Returns in how many of 100 looks Bob is whole.
fn whole_looks_behind_a_dialler(rate: u32, stamp: impl Fn(u64) -> u64) -> usize {
    let mut network = Network::new(&[&[], &[], &[ALICE, BOB]], |node, it| it.listens = node != CAROL);
    let is_whole_after = |step: &usize| {
        network.load_with(&[ALICE], rate, milliseconds(100), |it| it.stamped(stamp(it.now_ms()), &[]));
        *step >= 100 && network.is_whole(BOB)
    };
    (0..200).filter(is_whole_after).count()
}

#[test]
fn a_listener_that_is_fed_by_pulls_alone_is_whole_though_clients_clocks_are_ahead() {
    assert_eq!(whole_looks_behind_a_dialler(1000, |now_ms| now_ms), 100);
    assert!(whole_looks_behind_a_dialler(1000, |now_ms| now_ms + 1500) > 50, "he refuses");
}

#[test]
fn or_a_little_off_either_way_at_a_low_rate() {
    assert_eq!(whole_looks_behind_a_dialler(30, |now_ms| now_ms), 100);
    assert!(whole_looks_behind_a_dialler(30, |now_ms| now_ms - 2800 + now_ms * 7919 % 5600) > 50, "he refuses");
}

#[test]
fn so_are_all_three_if_both_listeners_take_payments() {
    for at_bob in [10, 50, 90] {
        let mut network = Network::new(&[&[], &[], &[ALICE, BOB]], |node, it| it.listens = node != CAROL);
        let are_whole_after = |step: &u64| {
            for (node, rate) in [(ALICE, 200 - 2 * at_bob), (BOB, 2 * at_bob)] {
                network.load_with(&[node], 2 * rate, milliseconds(50), |it| it.stamped(it.now_ms() + 1500, &[]));
            }
            *step >= 200 && [ALICE, BOB, CAROL].iter().all(|&node| network.is_whole(node))
        };
        assert_eq!((0..300).filter(are_whole_after).count(), 100, "with {at_bob}% at Bob");
    }
}

#[test]
fn the_dialler_stops_flooding_on_once_the_listeners_have_met() {
    let mut network = Network::new(&[&[], &[], &[ALICE, BOB]], |node, it| it.listens = node != CAROL);
    network.load(&[ALICE], 200, seconds(8));
    let repaired = network.events(BOB, Event::Repaired);
    network.load(&[ALICE], 200, seconds(4));
    assert_eq!(network.events(BOB, Event::Repaired), repaired);
    network.give_seed(BOB, network::address_of(ALICE));
    network.load(&[ALICE], 200, seconds(12));
    network.intercept(CAROL, |_, message| {
        assert!(!matches!(message, Message::Announce(_)), "she still announces");
        Some(message)
    });
    let all = network.load(&[ALICE], 200, seconds(2));
    network.run_for(seconds(1));
    network.assert_everywhere(&all);
}

#[test]
fn a_capped_dialler_does_not_flood_on_at_the_cost_of_its_own_clients() {
    let mut network = Network::new(&[&[], &[], &[ALICE, BOB]], |node, it| {
        (it.listens, it.max_upload) = (node != CAROL, [0, 0, 50_000][node].try_into().ok())
    });
    let mut hers = Vec::new();
    for _ in 0..600 {
        network.load(&[ALICE], 1200, milliseconds(50));
        hers.extend(network.offer(CAROL, 40, milliseconds(50)));
    }
    assert_eq!(hers.len(), 1200, "she was busy");
    network.run_for(seconds(5));
    assert!(network.holds_all(ALICE, &hers));
}

/// T94.
#[test]
fn nor_does_one_whose_line_is_thin() {
    for speed in [30_000, 60_000] {
        let mut network = Network::new(&[&[], &[], &[ALICE, BOB]], |node, it| it.listens = node != CAROL);
        network.limit_uplink(CAROL, speed);
        let mut hers = Vec::new();
        for step in 0..400 {
            network.offer(ALICE, 1200, milliseconds(50));
            hers.push(network.offer(CAROL, 80, milliseconds(50)));
            assert!(step < 100 || network.holds_all(BOB, &hers[step - 100]), "late at step {step} with {speed} B/s");
        }
    }
}

/// T96.
#[test]
fn a_dialler_stops_flooding_on_after_a_cut_though_its_way_is_the_quickest() {
    let (mut network, dialler) = (Network::watched(1), || Config { discovers: false, ..Config::default() });
    network.join(Config { listens: true, ..dialler() }, &[]);
    network.join(Config { listens: true, ..dialler() }, &[ALICE]);
    network.join(dialler(), &[ALICE, BOB]);
    network.path(ALICE, BOB).one_way = milliseconds(250);
    network.run_for(seconds(5));
    for is_cut in [true, false] {
        network.path(ALICE, BOB).is_cut = is_cut;
        network.load(&[ALICE, BOB], 200, seconds(20));
    }
    network.take_overheard();
    network.load(&[ALICE, BOB], 200, seconds(2));
    let heard = network.take_overheard();
    let is_hers =
        |(to, link, it): &(_, _, Message)| matches!(it, Message::Announce(_)) && network.peer_on(*link, *to) == CAROL;
    assert!(!heard.iter().any(is_hers), "she still announces");
}
