//! A node's processor. All [`Work`] takes time on it, and input waits while it is behind.
//!
//! The prices are fitted to real nodes: `docs/simulator.md` says to which. They go by bytes, frames and transactions,
//! and so hold for any protocol. The processor may also be shared with other work, so that the node has to wait for its
//! turns, and may be *starved*: it then reads no more than so many bytes a second, whatever is in them.

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use std::ops::Range;
use std::time::Duration;
use tidewire_protocol::Instant;
use tidewire_scenario::{Conditions, Network};

use crate::world::World;

/// What a starved node can read, as a share of the load.
const STARVED_PACE: Range<f64> = 0.8..1.3;
/// A process may get this far ahead of its processor, which spares an idle one an event for each input.
const LEAD_MAX: Duration = Duration::from_millis(1);

// In nanoseconds. A frame is a system call and often a wake-up, at each end.
const FRAME: f64 = 16_000.0;
const BYTE_READ: f64 = 2.5;
const BYTE_WRITTEN: f64 = 1.9;
const ADMISSION: f64 = 2000.0;
const ENTRY_SCANNED: f64 = 30.0;
/// With the bookkeeping around it, and from a cold cache.
const KEY_HASHED: f64 = 7.0;
const SKETCH_DECODED: f64 = 15_000.0;

/// Something that takes time.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    FrameRead {
        bytes: usize,
    },
    Written {
        frames: usize,
        bytes: usize,
    },
    Admitted(usize),
    /// So many of the pool's entries were listed or hashed.
    Scanned(usize),
    /// So many keys were salted anew.
    Hashed(u64),
    SketchesDecoded(u64),
}

pub(crate) struct Processor {
    random: ChaCha8Rng,
    mean_wait: Duration,
    /// What is left for work, and what goes whatever the work.
    cores: f64,
    idle_cores: f64,
    transaction_cost: f64,
    /// In bytes a second, if it is starved: for the whole run, and by a fault.
    read_rates: [Option<f64>; 2],
    /// Finer than an `Instant`, since most work takes a few microseconds.
    free_at: Duration,
    /// All the work so far, as time on one core.
    used: Duration,
}

impl Processor {
    pub fn new(world: &World, node: usize) -> Self {
        // A stream that no host has, so that waiting changes none of their draws.
        let mut random = world.random(world.plan.topology.machines() + node);
        let mean_wait = world.machines.processor_wait.mul_f64(random.random_range(0.5..1.5));
        let (load, &Network { cores, idle_cores, transaction_cost, .. }) =
            (&world.plan.scenario.load, &world.plan.scenario.network);
        let is_starved = world.machines.starved > 0.0 && random.random_bool(world.machines.starved);
        let read_rate = is_starved.then(|| load.rate * load.mean_size as f64 * random.random_range(STARVED_PACE));
        // Attackers have all the cores that they need.
        let cores = if world.plan.topology.way(node).is_some() { f64::INFINITY } else { cores - idle_cores };
        let (free_at, used) = Default::default();
        Self { random, mean_wait, cores, idle_cores, transaction_cost, read_rates: [read_rate, None], free_at, used }
    }

    /// The time on one core that the node has taken by now.
    pub fn used(&self, now: Instant) -> Duration {
        self.used + now.since_start().mul_f64(self.idle_cores)
    }

    pub fn set_conditions(&mut self, conditions: &Conditions) {
        self.read_rates[1] = conditions.read_rate;
    }

    /// If the node has to wait for the next turn, or for the work that it has done, when it can go on.
    pub fn busy_until(&self, now: Instant) -> Option<Instant> {
        (self.free_at > now.since_start() + LEAD_MAX).then(|| Instant::from_start(self.free_at))
    }

    /// The node has nothing left to do, and the processor goes to other work.
    pub fn end_turn(&mut self, now: Instant) {
        if !self.mean_wait.is_zero() && self.read_rate().is_none() {
            // Exponentially distributed, as waits in a queue are.
            let wait = self.mean_wait.mul_f64(-(1.0 - self.random.random::<f64>()).ln());
            self.free_at = self.free_at.max(now.since_start()) + wait;
        }
    }

    pub fn charge(&mut self, now: Instant, work: Work) {
        let (fixed, proportional) = match work {
            Work::FrameRead { bytes } => (FRAME, BYTE_READ * bytes as f64),
            Work::Written { frames, bytes } => (FRAME * frames as f64, BYTE_WRITTEN * bytes as f64),
            Work::Admitted(transactions) => (0.0, ADMISSION * transactions as f64),
            Work::Scanned(entries) => (0.0, ENTRY_SCANNED * entries as f64),
            Work::Hashed(keys) => (0.0, KEY_HASHED * keys as f64),
            Work::SketchesDecoded(sketches) => (SKETCH_DECODED * sketches as f64, 0.0),
        };
        self.used += Duration::from_nanos((fixed + proportional) as u64);
        let nanoseconds = match (self.read_rate(), work) {
            (None, _) => (fixed + proportional * self.transaction_cost) / self.cores,
            (Some(rate), Work::FrameRead { bytes }) => bytes as f64 / rate * 1e9,
            (Some(_), _) => 0.0,
        };
        self.free_at = self.free_at.max(now.since_start()) + Duration::from_nanos(nanoseconds as u64);
    }

    fn read_rate(&self) -> Option<f64> {
        self.read_rates.into_iter().flatten().reduce(f64::min)
    }
}
