//! How much larger than usual the room for recovering from a stall has to be.
//!
//! A stall of a second leaves a second's traffic to catch up on, for peers to look through, and its children to park
//! meanwhile. So the limits on those are really spans of time. They are given for Kestrel's peak, and grow with the flood.
//!
//! Only what the flood has got admitted counts. So neither orphans nor a backlog can make a node take more memory.

use crate::Instant;

/// The transactions a second that the limits serve as they stand, which is the peak with its bursts.
const RATE_SERVED: f64 = 10_000.0;
/// Parking then takes 320 MiB at the most.
const FACTOR_MAX: f64 = 10.0;
/// How long the rate is averaged over, and how long its highest is remembered. The flood thins out in a stall, which is
/// just when the room is needed.
const AVERAGE_SECONDS: f64 = 3.0;
const MEMORY_SECONDS: f64 = 300.0;

#[derive(Default)]
pub(crate) struct Scale {
    rate: f64,
    highest_rate: f64,
    ticked_at: Instant,
}

impl Scale {
    /// A client or the flood has brought a transaction, and it has been admitted.
    pub fn flooded(&mut self) {
        self.rate += 1.0 / AVERAGE_SECONDS;
    }

    pub fn tick(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        let kept = |memory: f64| (-elapsed.as_secs_f64() / memory).exp();
        self.rate *= kept(AVERAGE_SECONDS);
        self.highest_rate = self.rate.max(self.highest_rate * kept(MEMORY_SECONDS));
    }

    /// The most transactions a second that the flood has lately brought.
    pub fn flood_rate(&self) -> f64 {
        self.highest_rate
    }

    /// What a limit that is given for the peak comes to here.
    pub fn apply(&self, limit: usize) -> usize {
        (limit as f64 * self.factor()) as usize
    }

    /// What some work counts for, against an allowance that is given for the peak.
    pub fn discount(&self, price: usize) -> usize {
        (price as f64 / self.factor()).ceil() as usize
    }

    fn factor(&self) -> f64 {
        (self.highest_rate / RATE_SERVED).clamp(1.0, FACTOR_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    fn run(scale: &mut Scale, rate: u32, seconds: u32) -> usize {
        for _ in 0..10 * seconds {
            (0..rate / 10).for_each(|_| scale.flooded());
            scale.tick(scale.ticked_at + Duration::from_millis(100));
        }
        scale.apply(100)
    }

    #[test]
    fn limits_grow_only_beyond_the_peak_and_only_so_far_and_outlast_a_stall() {
        let mut scale = Scale::default();
        assert_eq!(run(&mut scale, 7000, 30), 100);
        assert!((650..=700).contains(&run(&mut scale, 70_000, 10)));
        assert!(run(&mut scale, 0, 30) > 550);
        assert_eq!(run(&mut scale, 500_000, 10), 1000);
        assert_eq!(run(&mut scale, 7000, 1200), 100);
    }
}
