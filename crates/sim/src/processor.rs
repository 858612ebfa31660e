//! A processor that is shared with other work, so that a node has to wait for its turns.

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use tidewire_protocol::Instant;

use crate::world::World;

pub(crate) struct Processor {
    random: ChaCha8Rng,
    mean_wait: Duration,
    free_at: Instant,
}

impl Processor {
    pub fn new(world: &World, node: usize) -> Self {
        // A stream that no host has, so that waiting changes none of their draws.
        let mut random = world.random(world.plan.topology.machines() + node);
        let mean_wait = world.machines.processor_wait.mul_f64(random.random_range(0.5..1.5));
        Self { random, mean_wait, free_at: Instant::default() }
    }

    /// Takes a turn, or else returns when the next can be had.
    pub fn take_turn(&mut self, now: Instant) -> Option<Instant> {
        if now < self.free_at {
            return Some(self.free_at);
        }
        if !self.mean_wait.is_zero() {
            // Exponentially distributed, as waits in a queue are.
            self.free_at = now + self.mean_wait.mul_f64(-(1.0 - self.random.random::<f64>()).ln());
        }
        None
    }
}
