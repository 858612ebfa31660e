//! The sponsor's time, from two clocks: this machine's and a node's.
//!
//! A run endorses by the earlier of the two, and the next opens its book by the later. So a book that was rolled back
//! stays clear of its old vouchers if either clock has been right. Between readings the steady clock counts on, so a step
//! of this machine's clock cannot put the book's bound hours ahead.

use anyhow::{Result, ensure};
use std::time::{Duration, Instant};
use tidewire_client::Moment;

/// Clocks that differ by more confirm nothing. A start waits for about as long as they differ.
pub(crate) const DIFFERENCE_MS_MAX: u64 = 10_000;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    earliest_ms: u64,
    /// What that would have been, had the node's answer taken no time on its way back.
    earliest_ms_max: u64,
    latest_ms: u64,
    read_at: Instant,
}

impl Clock {
    /// From a node's time that was asked for at that moment, and has just come.
    pub fn read(nodes_ms: u64, asked: Moment) -> Result<Self> {
        Self::between(Moment::now().unix_ms(), nodes_ms, asked.age().as_millis() as u64)
    }

    fn between(own_ms: u64, nodes_ms: u64, round_trip_ms: u64) -> Result<Self> {
        // Both are rounded down, and the node may have read its clock at any time since it was asked.
        let nodes_ms_max = nodes_ms.saturating_add(round_trip_ms);
        let (earliest_ms, earliest_ms_max) = (own_ms.min(nodes_ms), own_ms.min(nodes_ms_max));
        let latest_ms = own_ms.max(nodes_ms_max).saturating_add(2);
        let clock = Self { earliest_ms, earliest_ms_max, latest_ms, read_at: Instant::now() };
        let seconds = own_ms.abs_diff(nodes_ms) / 1000;
        ensure!(
            clock.latest_ms - clock.earliest_ms <= DIFFERENCE_MS_MAX,
            "its clock and this machine's differ by {seconds} s; put the wrong one right"
        );
        Ok(clock)
    }

    /// Takes a new reading. A slow answer alone does not put the time back.
    pub fn adjust(&mut self, reading: Self) {
        *self = Self { earliest_ms: self.earliest_ms().clamp(reading.earliest_ms, reading.earliest_ms_max), ..reading };
    }

    pub fn earliest_ms(&self) -> u64 {
        self.earliest_ms + self.age().as_millis() as u64
    }

    pub fn latest_ms(&self) -> u64 {
        self.latest_ms + self.age().as_millis() as u64
    }

    fn age(&self) -> Duration {
        self.read_at.elapsed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON_MS: u64 = 1_800_000_000_000;

    #[test]
    fn a_run_endorses_by_the_earlier_clock_and_the_next_opens_by_the_later() {
        for (own_ms, nodes_ms) in [(NOON_MS, NOON_MS + 5000), (NOON_MS + 5000, NOON_MS)] {
            let clock = Clock::between(own_ms, nodes_ms, 0).unwrap();
            assert!(clock.earliest_ms == NOON_MS && clock.latest_ms > NOON_MS + 5000);
        }
        assert!([NOON_MS - 11_000, NOON_MS + 11_000].iter().all(|&it| Clock::between(NOON_MS, it, 0).is_err()));
    }

    #[test]
    fn a_slow_answer_does_not_put_the_time_back_and_an_earlier_clock_does() {
        let mut clock = Clock::between(NOON_MS, NOON_MS, 0).unwrap();
        clock.adjust(Clock::between(NOON_MS, NOON_MS - 1500, 1500).unwrap());
        assert_eq!(clock.earliest_ms, NOON_MS);
        clock.adjust(Clock::between(NOON_MS, NOON_MS - 1500, 0).unwrap());
        assert_eq!(clock.earliest_ms, NOON_MS - 1500);
    }
}
