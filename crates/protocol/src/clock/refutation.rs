//! What one run tells the next of a wall clock that its peers refuted.

use std::time::Duration;
use tidewire_transaction::Lifetime;

use super::error_ms;

/// Peers have shown that the wall clock is wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Refutation {
    /// What it showed.
    pub wall_ms: u64,
    /// How far that was ahead of their time. Negative if it was behind.
    pub ahead_ms: i64,
    /// For how much longer that was to count, without word from any peer.
    pub lasts_ms: u64,
}

impl Refutation {
    /// For how long it still counts against a clock that shows this time. `None` if it has lapsed, or if the clock has
    /// moved so far towards the peers' time that it may have been put right.
    pub(super) fn time_left(&self, wall_ms: u64, lifetime: &Lifetime) -> Option<Duration> {
        let (moved_ms, error_ms) = (i128::from(wall_ms) - i128::from(self.wall_ms), i128::from(error_ms(lifetime)));
        let is_as_wrong = match i128::from(self.ahead_ms) {
            0.. => moved_ms >= -error_ms,
            ahead_ms => ahead_ms + moved_ms < -error_ms,
        };
        let left_ms = self.lasts_ms.checked_sub(wall_ms.saturating_sub(self.wall_ms));
        left_ms.filter(|_| is_as_wrong).map(Duration::from_millis)
    }
}
