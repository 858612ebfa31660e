//! How long what has expired is kept for peers by a pool that has no room to spare.
//!
//! A new node whose clock is behind must wait for parents that have expired everywhere else, and their descendants must
//! still be there when that wait is over. It shows this need by asking about slices that have expired here. So the pool keeps
//! as much as peers are asking about, at the cost of room.
//!
//! Any stranger can ask. That gains him what a pool with room keeps anyway: the greatest clock error's worth of traffic,
//! which is 1.6% of the pool with the defaults.

use std::time::Duration;

use crate::Instant;

/// A question counts for at least this long, and at most twice as long. Every link has a pass more often.
const PERIOD: Duration = Duration::from_secs(15);
/// The answer to a question is followed by a pull, and that by its bodies.
const MARGIN_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Grace {
    period_ends_at: Instant,
    /// The most that was called for in this period, and in the last.
    current_ms: u64,
    previous_ms: u64,
}

impl Grace {
    /// A peer has asked about a stamp that expired so long ago.
    pub fn asked(&mut self, expired_for_ms: u64) {
        self.current_ms = self.current_ms.max(expired_for_ms.saturating_add(MARGIN_MS));
    }

    pub fn tick(&mut self, now: Instant) {
        if now >= self.period_ends_at {
            (self.previous_ms, self.period_ends_at) = (std::mem::take(&mut self.current_ms), now + PERIOD);
        }
    }

    pub fn wanted_ms(&self) -> u64 {
        self.current_ms.max(self.previous_ms)
    }
}
