//! Whether a node is still the one that the bridge has been reading, with the clock that it had.
//!
//! A restart can fall between two requests, and lose what the node had listed. And by a clock that was wrong, the bridge
//! has passed over payments as too old. Either moves the moment at which the node says that it started.

use std::ops::RangeInclusive;
use std::time::Duration;

/// For rounding, and for a system whose two clocks do not tick quite together.
const SLACK_MS: i64 = 100;

/// When the node started, by its own clock, as far as its answers so far have narrowed that down.
pub(crate) struct Epoch(RangeInclusive<i64>);

impl Default for Epoch {
    fn default() -> Self {
        Self(i64::MIN..=i64::MAX)
    }
}

impl Epoch {
    /// Whether a status agrees with all before it. The node read its two clocks at any moments of the request.
    pub fn continues(&mut self, time_ms: u64, uptime_ms: u64, request_time: Duration) -> bool {
        let (start_ms, error_ms) = (time_ms.wrapping_sub(uptime_ms) as i64, request_time.as_millis() as i64 + SLACK_MS);
        let (earliest_ms, latest_ms) = (start_ms.saturating_sub(error_ms), start_ms.saturating_add(error_ms));
        self.0 = earliest_ms.max(*self.0.start())..=latest_ms.min(*self.0.end());
        !self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_answer_is_no_change_and_hides_none_from_the_next() {
        let (mut epoch, [quick, slow]) = (Epoch::default(), [1, 20_000].map(Duration::from_millis));
        assert!(epoch.continues(60_000, 10_000, quick));
        // The node was held up between reading its uptime and its time.
        assert!(epoch.continues(90_000, 21_000, slow) && epoch.continues(91_000, 41_000, quick));
        // Its clock is set back by 5 s.
        assert!(epoch.continues(100_000, 55_000, slow));
        assert!(!epoch.continues(101_000, 56_000, quick));
    }
}
