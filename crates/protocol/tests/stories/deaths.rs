//! T33. A node dies for good in a heal, or just after an answer. Nothing is missing, so no node is to keep a gap of it.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use tidewire_protocol::Message;
use tidewire_protocol::wire::{Check, Parts};
use tidewire_transaction::Transaction;

use crate::interceptors::{is_delivery, never_announce};
use crate::network::Network;
use crate::*;

const LISTENERS: [usize; 4] = [0, 1, 2, 3];
const DIALLERS: [usize; 2] = [4, 5];

struct Story {
    network: Network,
    random: ChaCha8Rng,
    /// The nodes that have clients.
    homes: Vec<usize>,
    payments: Vec<Transaction>,
}

impl Story {
    fn new(seed: u64, homes: &[usize]) -> Self {
        let network = Network::new(&[&LISTENERS[..]; 6], |node, config| config.listens = LISTENERS.contains(&node));
        Self { network, random: ChaCha8Rng::seed_from_u64(seed), homes: homes.to_vec(), payments: Vec::new() }
    }

    /// 200 a second. One in twenty is stamped up to a minute wrong.
    fn pay(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 20 {
            for _ in 0..4 {
                let error_ms = self.random.random_range(-60_000..60_000) * i64::from(self.random.random_bool(0.05));
                self.submit(self.network.now_ms().saturating_add_signed(error_ms));
            }
            self.network.run_for(milliseconds(20));
        }
    }

    fn submit(&mut self, stamp: u64) {
        let payment = self.network.stamped(stamp, &[]);
        self.network.accept(self.homes[self.random.random_range(0..self.homes.len())], &payment);
        self.payments.push(payment);
    }

    /// Returns when the first of them has a link across the cut again.
    fn cut_and_heal(&mut self, apart: &[usize]) {
        self.network.cut_off(apart.iter().copied());
        self.pay(seconds(30));
        self.network.heal();
        while self.network.peers(apart[0], |_| true).iter().all(|it| apart.contains(it)) {
            self.pay(milliseconds(20));
        }
    }

    fn kill(&mut self, victim: usize) {
        self.homes.retain(|&it| it != victim);
        self.network.restart(victim);
        self.network.cut_off([victim]);
    }

    /// How many of the others are unsure a while later, though they hold every payment.
    fn unsure_without(&mut self, victim: usize) -> usize {
        self.kill(victim);
        self.pay(seconds(10));
        self.network.run_for(seconds(50));
        let others = || LISTENERS.into_iter().chain(DIALLERS).filter(|&it| it != victim);
        assert!(others().all(|it| self.network.holds_all(it, &self.payments)), "a payment is lost");
        let unsure = others().filter(|&it| self.network.is_partial(it));
        unsure.inspect(|&it| println!("node {it} has {:?}", self.network.gaps(it))).count()
    }
}

/// Bob and a dialler have been cut off with their clients. Their lines make the heal take some seconds.
fn slow_heal(seed: u64, prepare: impl FnOnce(&mut Network)) -> Story {
    let mut story = Story::new(seed, &[CAROL, CAROL, DIALLERS[0], DIALLERS[1]]);
    prepare(&mut story.network);
    [BOB, DIALLERS[0]].into_iter().for_each(|node| story.network.limit_downlink(node, 600_000));
    story.cut_and_heal(&[BOB, DIALLERS[0]]);
    story
}

/// How many nodes of 20 are left unsure, over four moments of the heal, by a victim that shows nothing more for a `pause` and then dies.
fn unsure_after_heal(victim: usize, pause: Duration) -> usize {
    let unsure = [400, 800, 1200, 1600].map(|after_ms| {
        let mut story = slow_heal(after_ms, |_| {});
        story.pay(milliseconds(after_ms));
        let shows = |it: &Message| matches!(it, Message::Echo(_) | Message::Parts(_) | Message::Offer(_));
        story.network.intercept(victim, move |_, it| Some(it).filter(|it| !shows(it)));
        story.pay(pause);
        story.unsure_without(victim)
    });
    unsure.iter().sum()
}

/// A known issue: `journal/bugs/open/T600-gap-though-nothing-is-lost.md`.
#[test]
#[should_panic(expected = "refuse though nothing is missing")]
fn a_listener_that_dies_as_it_catches_up_after_a_cut_seldom_leaves_a_gap() {
    let unsure = unsure_after_heal(BOB, seconds(1));
    assert!(unsure <= 2, "{unsure} refuse though nothing is missing");
}

/// A known issue: `journal/bugs/open/T600-gap-though-nothing-is-lost.md`.
#[test]
#[should_panic(expected = "refuse though nothing is missing")]
fn a_listener_that_dies_as_it_supplies_a_heal_leaves_no_gap() {
    assert_eq!(unsure_after_heal(ALICE, seconds(1)), 0, "some refuse though nothing is missing");
}

/// A known issue: `journal/bugs/open/T600-gap-though-nothing-is-lost.md`.
#[test]
#[should_panic(expected = "nothing is missing")]
fn a_listener_that_dies_just_after_an_answer_in_a_heal_should_leave_no_gap() {
    assert_eq!(unsure_after_heal(BOB, Duration::ZERO), 0, "some refuse though nothing is missing");
}

/// She delivers nothing and names nothing, but answers probes.
#[test]
fn a_heal_does_not_hide_a_payment_of_a_listener_that_dies_in_it() {
    let mut hers = Vec::new();
    let mut story = slow_heal(0, |network| {
        network.intercept(ALICE, |to, message| {
            let is_name = matches!(&message, Message::Check(it) if matches!(**it, Check::Named(..)));
            never_announce(to, message).filter(|it| !is_name && !is_delivery(it))
        });
        hers.push(network.stamped(network.now_ms() + 15_000, &[]));
        network.accept(ALICE, &hers[0]);
    });
    story.pay(seconds(3));
    story.kill(ALICE);
    story.pay(seconds(10));
    story.network.run_for(seconds(50));
    for node in [BOB, DIALLERS[0]] {
        assert!(!story.network.holds(node, &hers[0]), "it has come");
        assert!(
            story.network.recalled_stamps(node).contains(&hers[0].id().created_ms),
            "her debt has ended at node {node}"
        );
        story.network.assert_undenied(node, &hers);
    }
}

#[test]
fn a_dialler_that_has_supplied_its_backlog_leaves_no_gap() {
    let unsure = [8, 12, 16].map(|after| {
        let mut story = Story::new(after, &[CAROL, DIALLERS[0]]);
        story.cut_and_heal(&DIALLERS[..1]);
        story.homes = vec![CAROL];
        story.pay(seconds(after));
        story.unsure_without(DIALLERS[0])
    });
    assert_eq!(unsure, [0; 3], "some refuse though nothing is missing");
}

/// Wallets at three nodes share one stamp. The parities of her last echo have not been tried when her links end.
#[test]
fn a_listener_that_dies_just_after_an_echo_leaves_no_debt() {
    let debts = [0, 1, 2, 3, 4, 5].map(|seed| {
        let mut story = Story::new(seed, &[CAROL, DIALLERS[0], DIALLERS[1]]);
        (1..6).for_each(|node| story.network.starve(node, milliseconds(40 * node as u64)));
        let stamp = story.network.now_ms() + 50_000;
        let share = |story: &mut Story| {
            story.submit(stamp);
            story.network.run_for(milliseconds(3));
        };
        (0..1000 + 200 * seed).for_each(|_| share(&mut story));
        let is_busy = |it: &Parts| matches!(it, Parts::Busy(_));
        let is_busy = move |it: &Message| matches!(it, Message::Echo(it) if it.zones.iter().any(is_busy));
        let echoes = story.network.overhear(ALICE, move |to, it| to == DIALLERS[0] && is_busy(it));
        while echoes.borrow().is_empty() {
            share(&mut story);
        }
        story.kill(ALICE);
        (0..30).for_each(|_| share(&mut story));
        story.network.run_for(seconds(20));
        story.network.recalls_a_gap(DIALLERS[0])
    });
    assert_eq!(debts, [false; 6]);
}

/// How many deaths of so many leave some node unsure for good, in a steady network of four listeners and eight diallers. It takes 400
/// payments a second, of which that share is stamped up to a minute wrong. The victim has had no clients for a second.
fn lasting_among(deaths: u64, wrong_share: f64) -> usize {
    let is_lasting = |&seed: &u64| {
        let mut network = Network::new(&[&LISTENERS[..]; 12], |node, config| config.listens = node < 4);
        let (mut random, victim) = (ChaCha8Rng::seed_from_u64(seed), seed as usize % 6);
        (0..12).for_each(|node| network.starve(node, milliseconds(random.random_range(0..40))));
        let (all, others) = (Vec::from_iter(0..12), Vec::from_iter((0..12).filter(|&it| it != victim)));
        let mut make = |network: &mut Network| {
            let error_ms = random.random_range(-60_000..60_000) * i64::from(random.random_bool(wrong_share));
            network.stamped(network.now_ms().saturating_add_signed(error_ms), &[])
        };
        network.load_with(&all, 400, seconds(12 + seed % 5), &mut make);
        network.load_with(&others, 400, seconds(1), &mut make);
        network.restart(victim);
        network.run_for(milliseconds(60));
        network.cut_off([victim]);
        network.load_with(&others, 400, seconds(5), &mut make);
        network.run_for(seconds(35));
        others.iter().any(|&node| !network.gaps(node).is_empty())
    };
    (0..deaths).filter(is_lasting).count()
}

/// GP1.
#[test]
fn a_death_under_a_steady_load_leaves_no_gap_whatever_the_clients_clocks() {
    assert_eq!([0.0, 0.003, 0.05].map(|wrong_share| lasting_among(8, wrong_share)), [0; 3]);
}
