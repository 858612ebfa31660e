//! A count that forgets.

use std::time::Duration;

use crate::Instant;

/// How often something has happened lately: a count that decays exponentially.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Rate<const MEMORY_MS: u64 = 1000> {
    count: f64,
    counted_at: Instant,
    /// The time in which the count falls by a factor of e. It begins as `MEMORY_MS`.
    pub memory: Duration,
}

impl<const MEMORY_MS: u64> Rate<MEMORY_MS> {
    pub fn new(memory: Duration) -> Self {
        Self { count: 0.0, counted_at: Instant::default(), memory }
    }

    pub fn add(&mut self, now: Instant, amount: usize) {
        let count = if now == self.counted_at { self.count } else { self.count(now) };
        (self.count, self.counted_at) = (count + amount as f64, now);
    }

    /// At a steady rate, as many as happen within its memory.
    pub fn count(&self, now: Instant) -> f64 {
        // Most links deliver nothing, and every tick asks about them all.
        if self.count == 0.0 {
            return 0.0;
        }
        self.count * (-(now - self.counted_at).div_duration_f64(self.memory)).exp()
    }

    pub fn per_second(&self, now: Instant) -> f64 {
        self.count(now) / self.memory.as_secs_f64()
    }
}

impl<const MEMORY_MS: u64> Default for Rate<MEMORY_MS> {
    fn default() -> Self {
        Self::new(Duration::from_millis(MEMORY_MS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_a_steady_rate_and_forgets_it() {
        let (mut rate, at) = (<Rate>::default(), |ms| Instant::from_start(Duration::from_millis(ms)));
        (0..1000).for_each(|step| rate.add(at(step * 10), 70));
        assert!((rate.per_second(at(10_000)) - 7000.0).abs() < 70.0);
        assert!(rate.per_second(at(20_000)) < 1.0);
    }
}
