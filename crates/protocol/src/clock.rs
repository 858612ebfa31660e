//! Time that the node can trust, made from two clocks that it cannot.
//!
//! - **A paused process** wakes to find every timer overdue, and the answers it was waiting for still unread. Time for
//!   which it did not run is therefore taken out of the clock that timers use.
//! - **A wall clock that jumps forward** would expire transactions that were promised a whole `ttl`. So expiry ignores
//!   a jump until everything admitted before it has lived out its time. A jump that was a correction costs only disk.

use std::time::Duration;
use tidewire_transaction::Lifetime;

use crate::{Instant, Now};

/// The node is woken every 100 ms, so it was not running for the part of a gap that is longer than this.
const GAP_MAX: Duration = Duration::from_millis(600);
/// The two clocks are not read at quite the same moment, nor to the same precision.
const JUMP_MIN_MS: u64 = 500;

pub(crate) struct Clock {
    last: Now,
    paused: Duration,
    /// How far the wall clock is ahead of the time that expiry goes by.
    ignored_ms: u64,
    ignored_until: Instant,
}

impl Clock {
    pub fn new(now: Now) -> Self {
        Self { last: now, paused: Duration::ZERO, ignored_ms: 0, ignored_until: now.instant }
    }

    pub fn advance(&mut self, now: Now, lifetime: &Lifetime) {
        let elapsed = now.instant - self.last.instant;
        self.paused += elapsed.saturating_sub(GAP_MAX);
        let expected_ms = self.last.unix_ms.saturating_add(elapsed.as_millis() as u64);
        if now.unix_ms > expected_ms.saturating_add(JUMP_MIN_MS) {
            self.ignored_ms += now.unix_ms - expected_ms;
            // The last transaction accepted before the jump may have been stamped a clock error ahead.
            let longest_life_ms = lifetime.span_ms().saturating_add(lifetime.max_clock_error_ms);
            self.ignored_until = now.instant + Duration::from_millis(longest_life_ms);
        } else if now.unix_ms.saturating_add(JUMP_MIN_MS) < expected_ms {
            self.ignored_ms = self.ignored_ms.saturating_sub(expected_ms - now.unix_ms);
        }
        if now.instant >= self.ignored_until {
            self.ignored_ms = 0;
        }
        self.last = now;
    }

    /// The time for timers.
    pub fn running(&self) -> Instant {
        Instant::from_start(self.last.instant.since_start().saturating_sub(self.paused))
    }

    /// When a timer is due, on the driver's clock.
    pub fn for_driver(&self, timer: Instant) -> Instant {
        timer + self.paused
    }

    /// The wall clock as it stands.
    pub fn unix_ms(&self) -> u64 {
        self.last.unix_ms
    }

    /// The time that expiry goes by.
    pub fn expiry_ms(&self) -> u64 {
        self.last.unix_ms.saturating_sub(self.ignored_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFETIME: Lifetime = Lifetime { ttl_ms: 10_000, max_clock_error_ms: 1000 };

    fn at(steady_ms: u64, unix_ms: u64) -> Now {
        Now { instant: Instant::from_start(Duration::from_millis(steady_ms)), unix_ms }
    }

    #[test]
    fn expiry_follows_a_forward_jump_only_after_a_whole_lifetime() {
        let mut clock = Clock::new(at(0, 50_000));
        clock.advance(at(100, 950_100), &LIFETIME);
        clock.advance(at(12_000, 962_000), &LIFETIME);
        assert_eq!(clock.expiry_ms(), 62_000);
        clock.advance(at(12_100, 962_100), &LIFETIME);
        assert_eq!(clock.expiry_ms(), 962_100);
    }

    #[test]
    fn a_jump_that_is_taken_back_leaves_no_trace() {
        let mut clock = Clock::new(at(0, 50_000));
        clock.advance(at(100, 950_100), &LIFETIME);
        clock.advance(at(200, 50_200), &LIFETIME);
        assert_eq!(clock.expiry_ms(), 50_200);
    }

    #[test]
    fn a_pause_stops_timers_but_not_expiry() {
        let mut clock = Clock::new(at(0, 50_000));
        clock.advance(at(30_000, 80_000), &LIFETIME);
        assert_eq!((clock.running().since_start(), clock.expiry_ms()), (GAP_MAX, 80_000));
        assert_eq!(clock.for_driver(clock.running()), at(30_000, 0).instant);
    }
}
