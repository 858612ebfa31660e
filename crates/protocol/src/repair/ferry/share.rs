//! How much of the time [passages](super::passage) may hold the peers that the node's own crossings need.
//!
//! Anyone may ask for a passage, and a few strangers who take turns would never leave two peers free at once.

use std::time::Duration;

use crate::Instant;

/// Once peers have been held for so much longer than they have been free, there is a break.
const EXCESS_MAX: Duration = Duration::from_secs(20);
const BREAK: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Share {
    excess: Duration,
    ticked_at: Instant,
    break_until: Instant,
}

impl Share {
    pub fn tick(&mut self, now: Instant, are_held: bool) {
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        self.excess = if are_held { self.excess + elapsed } else { self.excess.saturating_sub(elapsed) };
        if self.excess >= EXCESS_MAX {
            (self.excess, self.break_until) = (Duration::ZERO, now + BREAK);
        }
    }

    pub fn is_used_up(&self, now: Instant) -> bool {
        now < self.break_until
    }
}
