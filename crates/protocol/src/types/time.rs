//! Time as an argument.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

/// A moment on a clock that never jumps, counted from wherever the driver likes. All timers run on it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant {
    microseconds: u64,
}

/// Both clocks, read together.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Now {
    /// The steady clock.
    pub instant: Instant,
    /// The wall clock, which stamps are compared with. It may be wrong, and it may jump.
    pub unix_ms: u64,
}

impl Instant {
    /// The moment that is `elapsed` after the clock's start.
    pub const fn from_start(elapsed: Duration) -> Self {
        Self { microseconds: elapsed.as_micros() as u64 }
    }

    /// How long after the clock's start this is.
    pub const fn since_start(self) -> Duration {
        Duration::from_micros(self.microseconds)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self { microseconds: self.microseconds.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)) }
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

/// The time from `earlier` to `self`, or none if it is not earlier.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.microseconds.saturating_sub(earlier.microseconds))
    }
}

/// The moment so long before, or the clock's start if that is later.
impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self::from_start(self.since_start().saturating_sub(duration))
    }
}
