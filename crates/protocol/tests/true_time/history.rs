//! A network and what befalls it, drawn from a seed.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::fmt;

const ERRORS_MS: [i64; 6] = [-10_800_000, -100_000, -20_000, 20_000, 100_000, 10_800_000];
const LOST_MS: i64 = -1_799_000_000_000;
/// Around the time that a link takes to die, and around a lifetime.
const DURATIONS_MS: [i64; 8] = [1000, 2000, 5000, 14_000, 14_000, 20_000, 36_000, 50_000];
/// Whom each node dials.
const SMALL_NETWORKS: [&[&[usize]]; 4] = [&[&[]], &[&[1], &[]], &[&[], &[0]], &[&[1, 2], &[], &[1]]];

#[derive(Clone)]
pub struct History {
    pub seed: u64,
    /// For each node, whom it dials.
    pub seeds: Vec<Vec<usize>>,
    /// How far each clock is ahead at the start.
    pub errors_ms: Vec<i64>,
    /// Each with how long it is until the next.
    pub faults: Vec<(Fault, i64)>,
}

#[derive(Debug, Clone)]
pub enum Fault {
    /// The wall clocks of these nodes are set so far ahead of the true time.
    Step(Vec<usize>, i64),
    /// From now on both clocks of a node gain so many milliseconds in a second.
    Drift(usize, i64),
    /// The machine of a node is paused for so long, and its clocks with it.
    Halt(usize, i64),
    /// Only the process is.
    Pause(usize, i64),
    /// It is killed, and started so much later.
    Restart(usize, i64),
    /// The same, and its machine's uptime is lost.
    Reboot(usize, i64),
    /// The same, with an empty folder.
    Replace(usize, i64),
    /// These nodes hear nothing from the others.
    Cut(Vec<usize>),
    Heal,
    /// The machine of a node is down for so long, and comes up with its wall clock so far ahead.
    Boot(usize, i64, i64),
    /// Whether the wallets pay from now on.
    Paying(bool),
}

impl History {
    pub fn draw(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (count, density) = (random.random_range(1..=5), random.random_range(0.3..1.0));
        let seeds = (0..count).map(|node| (0..count).filter(|&it| it != node && random.random_bool(density)).collect());
        let seeds = seeds.collect();
        // Machines of one image, or with one time server, have the same error.
        let usual_ms = *ERRORS_MS.choose(random).unwrap();
        let errors_ms = (0..count).map(|_| draw_error(random, usual_ms, 0.2)).collect();
        let mut faults = vec![(Fault::Heal, *DURATIONS_MS.choose(random).unwrap())];
        for _ in 0..random.random_range(3..10) {
            faults.push((draw_fault(random, count, usual_ms), *DURATIONS_MS.choose(random).unwrap()));
        }
        Self { seed, seeds, errors_ms, faults }
    }

    /// One node is booted again and again, each time with any clock. Its peers are right, but mostly out of its reach.
    pub fn draw_boots(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let seeds = *SMALL_NETWORKS.choose(random).unwrap();
        let usual_ms = *ERRORS_MS.choose(random).unwrap();
        let mut errors_ms = vec![0; seeds.len()];
        errors_ms[0] = draw_error(random, usual_ms, 0.3);
        // Half of the histories have a long downtime first, which leaves the reckoning far behind.
        let mut faults = vec![(Fault::Heal, 5000)];
        faults.extend(random.random_bool(0.5).then_some((Fault::Boot(0, 150_000, errors_ms[0]), 156_000)));
        faults.extend([(Fault::Cut(vec![0]), 0), (Fault::Paying(random.random_bool(0.3)), 0)]);
        for _ in 0..random.random_range(2..7) {
            let (error_ms, then_ms) =
                (draw_error(random, usual_ms, 0.8), *[1000, 1000, 2500, 6000].choose(random).unwrap());
            let down_ms = *[500, 500, 500, 5000, 14_000].choose(random).unwrap();
            faults.push(match random.random_range(0..14) {
                0..7 => (Fault::Boot(0, down_ms, error_ms), down_ms + then_ms),
                7..10 => (Fault::Step(vec![0], error_ms), then_ms),
                10 => (Fault::Restart(0, down_ms), down_ms + then_ms),
                11 => (Fault::Paying(random.random()), then_ms),
                12 => (Fault::Heal, then_ms),
                _ => (Fault::Cut(vec![0]), then_ms),
            });
        }
        faults.push((Fault::Paying(true), 4000));
        Self { seed, seeds: seeds.iter().map(|it| it.to_vec()).collect(), errors_ms, faults }
    }

    /// The clocks that would be furthest behind show 1970, as on a machine that has lost its clock.
    pub fn with_lost_clocks(mut self) -> Self {
        let drawn = self.faults.iter_mut().filter_map(|(fault, _)| match fault {
            Fault::Step(_, error_ms) | Fault::Boot(_, _, error_ms) => Some(error_ms),
            _ => None,
        });
        drawn.chain(&mut self.errors_ms).filter(|it| **it == ERRORS_MS[0]).for_each(|it| *it = LOST_MS);
        self
    }

    /// Leaves out each fault, link and wrong clock that it is as bad without.
    pub fn shrink(mut self, is_as_bad: impl Fn(&Self) -> bool) -> Self {
        while let Some(simpler) = self.simpler().into_iter().find(&is_as_bad) {
            self = simpler;
        }
        self
    }

    fn simpler(&self) -> Vec<Self> {
        let with = |change: &dyn Fn(&mut Self)| {
            let mut copy = self.clone();
            change(&mut copy);
            copy
        };
        let mut all: Vec<_> = (0..self.faults.len()).rev().map(|at| with(&|it| drop(it.faults.remove(at)))).collect();
        for node in 0..self.seeds.len() {
            all.extend((0..self.seeds[node].len()).map(|at| with(&|it| _ = it.seeds[node].remove(at))));
            all.extend((self.errors_ms[node] != 0).then(|| with(&|it| it.errors_ms[node] = 0)));
        }
        all
    }
}

/// Even a right clock may be most of a second out.
fn draw_error(random: &mut ChaCha8Rng, usual_ms: i64, chance: f64) -> i64 {
    match (random.random_bool(chance), random.random_bool(0.7)) {
        (true, true) => usual_ms,
        (true, false) => *ERRORS_MS.choose(random).unwrap(),
        (false, true) => 0,
        (false, false) => -700,
    }
}

fn draw_fault(random: &mut ChaCha8Rng, count: usize, usual_ms: i64) -> Fault {
    let (node, lasting_ms) = (random.random_range(0..count), *DURATIONS_MS.choose(random).unwrap());
    let some = (0..count).filter(|&it| it == node || random.random_bool(0.25)).collect();
    match random.random_range(0..20) {
        0..7 => Fault::Step(some, draw_error(random, usual_ms, 0.6)),
        7 => Fault::Drift(node, *[-500, 0, 500].choose(random).unwrap()),
        8..10 => Fault::Halt(node, lasting_ms),
        10 => Fault::Pause(node, lasting_ms),
        11..13 => Fault::Restart(node, lasting_ms),
        13..15 => Fault::Reboot(node, lasting_ms),
        15 => Fault::Replace(node, lasting_ms),
        16..19 => Fault::Cut(some),
        _ => Fault::Heal,
    }
}

impl fmt::Display for History {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "  The nodes dial {:?}, and are {:?} ms ahead", self.seeds, self.errors_ms)?;
        self.faults.iter().try_for_each(|(fault, then_ms)| writeln!(formatter, "  {fault:?}, and {then_ms} ms pass"))
    }
}
