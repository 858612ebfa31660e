//! A processor that is shared with other work, so that a node has to wait for its turns, and may be *starved*: it then
//! gets through what it is sent about as fast as the load comes, and no faster.

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use std::ops::Range;
use std::time::Duration;
use tidewire_protocol::Instant;

use crate::world::World;

/// What a starved node can read, as a share of the load.
const STARVED_PACE: Range<f64> = 0.8..1.3;

pub(crate) struct Processor {
    random: ChaCha8Rng,
    mean_wait: Duration,
    /// Only if it is starved.
    bytes_per_second: Option<f64>,
    free_at: Instant,
}

impl Processor {
    pub fn new(world: &World, node: usize) -> Self {
        // A stream that no host has, so that waiting changes none of their draws.
        let mut random = world.random(world.plan.topology.machines() + node);
        let mean_wait = world.machines.processor_wait.mul_f64(random.random_range(0.5..1.5));
        let load = &world.plan.scenario.load;
        let is_starved = world.machines.starved > 0.0 && random.random_bool(world.machines.starved);
        let bytes_per_second =
            is_starved.then(|| load.rate * load.mean_size as f64 * random.random_range(STARVED_PACE));
        Self { random, mean_wait, bytes_per_second, free_at: Instant::default() }
    }

    /// Takes a turn, or else returns when the next can be had.
    pub fn take_turn(&mut self, now: Instant) -> Option<Instant> {
        if now < self.free_at {
            return Some(self.free_at);
        }
        self.free_at = now;
        if !self.mean_wait.is_zero() && self.bytes_per_second.is_none() {
            // Exponentially distributed, as waits in a queue are.
            self.free_at += self.mean_wait.mul_f64(-(1.0 - self.random.random::<f64>()).ln());
        }
        None
    }

    /// So many bytes have been read. If that ends the turn, returns when the next can be had.
    pub fn read(&mut self, bytes: usize) -> Option<Instant> {
        self.free_at += Duration::from_secs_f64(bytes as f64 / self.bytes_per_second?);
        Some(self.free_at)
    }
}
