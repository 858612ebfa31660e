//! How much catching up may be on its way at once.
//!
//! The lanes put live traffic first on one link, but a catch-up also competes with the flood for the node's downlink and
//! for its processor. Either shows as feeds that take longer than their round trip, so the window shrinks when they do,
//! and grows back when they do not.

use std::time::Duration;

use crate::Instant;

/// In transactions: from a single trade to seven seconds of the peak. The seeker [scales](crate::scale) the result.
const SIZE_MIN: f64 = 2000.0;
const SIZE_MAX: f64 = 50_000.0;
const GROWTH_PER_SECOND: f64 = 5000.0;
/// Well below the lateness that counts as overload, so that catching up gives way before clients are turned away.
const LATENESS_MAX: Duration = Duration::from_millis(200);
const SHRINKS_TO: f64 = 0.6;
/// About how long a smaller window takes to show.
const SHRINK_INTERVAL: Duration = Duration::from_millis(400);

pub(super) struct Window {
    /// As of the last shrinking.
    size: f64,
    shrunk_at: Instant,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self { size: SIZE_MAX / 4.0, shrunk_at: now }
    }

    pub fn size(&self, now: Instant) -> usize {
        (self.size + GROWTH_PER_SECOND * (now - self.shrunk_at).as_secs_f64()).min(SIZE_MAX) as usize
    }

    /// A parcel of the flood has come, so much later than a round trip after it was requested.
    pub fn flood_came(&mut self, now: Instant, lateness: Duration) {
        if lateness > LATENESS_MAX && now - self.shrunk_at >= SHRINK_INTERVAL {
            *self = Self { size: SIZE_MIN.max(self.size(now) as f64 * SHRINKS_TO), shrunk_at: now };
        }
    }
}
