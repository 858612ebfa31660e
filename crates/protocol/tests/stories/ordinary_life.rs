//! Healthy nodes refuse little while others restart, crash and are replaced. Every node dials every listener, so any listener's doubt
//! is everybody's.
//!
//! `SEEDS=100..110` tries others, and `--nocapture` shows the figures.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::{Config, Ticket};
use tidewire_transaction::TransactionId;

use crate::network::{Answer, Network, Question, address_of, machine_of};
use crate::*;

const NODES: usize = 15;
/// In tenths of a second, like all times here.
const LENGTH: u64 = 1800;
const HEALTHY_AFTER: u64 = 300;

#[derive(Debug, Clone, Copy, PartialEq)]
enum State {
    Running { since: u64 },
    Stopping { until: u64, returns: bool },
    Down { until: u64, returns: bool },
    Gone,
}

struct Life {
    network: Network,
    random: ChaCha8Rng,
    states: Vec<State>,
    now: u64,
    /// For 404s, and for digests.
    asked: [Vec<Ticket>; 2],
}

impl Life {
    fn join(&mut self) {
        let node = self.states.len();
        let (listens, place) = (node.is_multiple_of(3), machine_of(node));
        let config = Config { listens, advertised: listens.then(|| address_of(node)), place, ..Config::default() };
        let seeds = (0..NODES.max(node)).step_by(3).filter(|&it| self.states.get(it) != Some(&State::Gone));
        self.network.join(config, &Vec::from_iter(seeds));
        for other in 0..node {
            self.network.path(node, other).one_way = milliseconds(2 + 24 * (node % 5).abs_diff(other % 5) as u64);
        }
        self.states.push(State::Running { since: self.now });
    }

    fn running_for(&self, time: u64) -> Vec<usize> {
        let has_run = |&node: &usize| matches!(self.states[node], State::Running { since } if self.now >= since + time);
        (0..self.states.len()).filter(has_run).collect()
    }

    fn strike(&mut self, plan: &mut impl Rng, returning: f64) {
        let running = self.running_for(0);
        let node = running[(plan.random::<f64>() * running.len() as f64) as usize];
        let (is_clean, returns) = (plan.random_bool(0.7), plan.random_bool(returning));
        self.states[node] = State::Stopping { until: self.now + if is_clean { 40 } else { 0 }, returns };
    }

    fn go_on(&mut self, node: usize) {
        match self.states[node] {
            State::Stopping { until, returns } if self.now >= until || self.network.hand_over(node).is_complete() => {
                self.network.kill(node);
                self.states[node] = State::Down { until: self.now + [5, 5, 40, 150][until as usize / 7 % 4], returns };
            }
            State::Down { until, returns: true } if self.now >= until => {
                self.network.revive(node, false, None);
                self.states[node] = State::Running { since: self.now };
            }
            State::Down { until, .. } if self.now >= until => {
                self.states[node] = State::Gone;
                self.join();
            }
            _ => {}
        }
    }

    /// 300 a second. One in twenty is stamped up to a minute wrong.
    fn pay(&mut self) {
        let running = self.running_for(0);
        for _ in 0..30 {
            let error_ms = if self.random.random_bool(0.05) { self.random.random_range(-60_000..60_000) } else { 0 };
            let payment = self.network.stamped(self.network.now_ms().saturating_add_signed(error_ms), &[]);
            self.network.submit(running[self.random.random_range(0..running.len())], &payment);
        }
    }

    fn ask(&mut self) {
        for node in self.running_for(HEALTHY_AFTER) {
            let age_ms = if self.random.random() { 2000 } else { self.random.random_range(10_000..100 * self.now) };
            let id = TransactionId { created_ms: self.network.now_ms() - age_ms, hash: self.random.random() };
            let questions = [(10, Question::Id(id)), (40, Question::Digest(0..u64::MAX))];
            for (asked, (interval, question)) in self.asked.iter_mut().zip(questions) {
                if (self.now + 3 * node as u64).is_multiple_of(interval) {
                    asked.push(self.network.ask(node, question));
                }
            }
        }
    }
}

/// Of 404s and of digests, in percent, with a fault every 6 s. That share of the nodes comes back.
fn refused_in(seed: u64, returning: f64) -> [f64; 2] {
    let (mut plan, random) = (ChaCha8Rng::seed_from_u64(seed), ChaCha8Rng::seed_from_u64(!seed));
    let mut life =
        Life { network: Network::watched(seed), random, states: Vec::new(), now: 0, asked: Default::default() };
    (0..NODES).for_each(|_| life.join());
    while life.now < LENGTH {
        if life.now > HEALTHY_AFTER && plan.random_ratio(1, 60) {
            life.strike(&mut plan, returning);
        }
        (0..life.states.len()).for_each(|node| life.go_on(node));
        life.pay();
        life.ask();
        life.network.run_for(milliseconds(100));
        life.network.take_overheard();
        life.now += 1;
    }
    life.network.await_answers();
    life.asked.map(|asked| {
        let refused = asked.iter().filter(|&&ticket| life.network.answer(ticket) != Some(Answer::Denied)).count();
        100.0 * refused as f64 / asked.len() as f64
    })
}

/// T248.
#[test]
fn healthy_nodes_refuse_little_beside_restarts() {
    assert_few_are_refused("1..2", 1.0, [5.0, 10.0]);
}

/// A known issue: `journal/bugs/open/T113-late-to-deny-in-the-audit.md`.
#[test]
#[should_panic(expected = "too many are refused")]
fn they_should_refuse_one_in_twenty_at_most_even_beside_deaths() {
    assert_few_are_refused("2..17", 0.8, [5.0, 5.0]);
}

fn assert_few_are_refused(seeds: &str, returning: f64, most: [f64; 2]) {
    let seeds = std::env::var("SEEDS").unwrap_or(seeds.into());
    let seeds = seeds.split_once("..").map(|(first, end)| first.parse().unwrap()..end.parse().unwrap()).unwrap();
    for seed in seeds {
        let [misses, digests] = refused_in(seed, returning);
        println!("seed {seed}: {misses:.1}% of 404s and {digests:.1}% of digests are refused");
        assert!(misses <= most[0] && digests <= most[1], "too many are refused");
    }
}
