//! Whether a node is still the one that the bridge has been reading, with about the clock that it had.
//!
//! A restart can fall between two requests, and lose what the node had listed. And by a clock that was wrong, the bridge
//! has passed over payments as too old. Either moves the moment at which the node says that it started.
//!
//! So does a small correction of the clock, which some machines make every minute. That must not count, since reading
//! both pools again can take longer.

use std::time::Duration;
use tokio::time::Instant;

/// For rounding, and for a system whose two clocks do not tick quite together.
const SLACK: Duration = Duration::from_millis(100);
/// Half of what any node's clock may be out by, so it changes the fate only of payments that are at the very limit.
const CORRECTION_MAX: Duration = Duration::from_secs(60);

/// One status. The node read its two clocks at any moments of the request.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub time_ms: u64,
    pub uptime_ms: u64,
    pub asked_at: Instant,
    pub took: Duration,
}

impl Reading {
    /// Whether the two give starts that are more than this far apart.
    fn differs(&self, other: &Self, by: Duration) -> bool {
        let [one, another] = [self, other].map(|it| i128::from(it.time_ms) - i128::from(it.uptime_ms));
        one.abs_diff(another) > (self.took + other.took + by).as_millis()
    }

    /// Whether the node has aged by less than the time between the two requests, even if its seconds are a little long.
    fn is_too_young_after(&self, earlier: &Self) -> bool {
        let between = self.asked_at.saturating_duration_since(earlier.asked_at + earlier.took);
        u128::from(self.uptime_ms) + SLACK.as_millis() < u128::from(earlier.uptime_ms) + between.as_millis() * 99 / 100
    }

    /// Whether the node may have started since an earlier reading, even if its machine's seconds are much the shorter.
    fn may_be_new_since(&self, earlier: &Self) -> bool {
        let between = self.asked_at + self.took - earlier.asked_at;
        self.uptime_ms < earlier.uptime_ms || u128::from(self.uptime_ms) <= 2 * between.as_millis()
    }
}

/// The first reading, and the last that was about as quick as the one before it. A slow one could be of either run.
#[derive(Default)]
pub(crate) struct Epoch(Option<[Reading; 2]>);

impl Epoch {
    /// Whether a reading agrees with those before it.
    pub fn continues(&mut self, reading: Reading) -> bool {
        let [first, last] = self.0.unwrap_or([reading; 2]);
        self.0 = Some([first, if reading.took <= last.took + SLACK { reading } else { last }]);
        // If the first was slow, it agrees with any start that came soon after.
        let is_another = reading.differs(&last, SLACK) || reading.is_too_young_after(&last);
        let has_restarted = reading.may_be_new_since(&last) && is_another;
        !has_restarted && !reading.differs(&first, CORRECTION_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK_MS: u64 = 1;
    const SLOW_MS: u64 = 20_000;

    /// Each reading is when it was asked for, how long it took, the node's time, and its uptime.
    fn verdicts<const N: usize>(readings: [[u64; 4]; N]) -> [bool; N] {
        let (mut epoch, start) = (Epoch::default(), Instant::now());
        readings.map(|[asked_ms, took_ms, time_ms, uptime_ms]| {
            let (asked_at, took) = (start + Duration::from_millis(asked_ms), Duration::from_millis(took_ms));
            epoch.continues(Reading { time_ms, uptime_ms, asked_at, took })
        })
    }

    #[test]
    fn a_slow_answer_is_no_change_and_hides_none_from_the_next() {
        let readings = [
            [0, QUICK_MS, 960_000, 910_000],
            // The node was held up between reading its uptime and its time.
            [10_500, SLOW_MS, 990_000, 921_000],
            [31_000, QUICK_MS, 991_000, 941_000],
            // Its clock is set back by 65 s.
            [45_000, SLOW_MS, 940_000, 955_000],
            [66_000, QUICK_MS, 961_000, 976_000],
        ];
        assert_eq!(verdicts(readings), [true, true, true, true, false]);
    }

    #[test]
    fn nor_does_it_hide_a_restart() {
        let first = [0, QUICK_MS, 60_000, 1000];
        // The second run began 5 s after the first, and the slow answer is from either.
        for slow in [[1000, SLOW_MS, 61_000, 2000], [5000, SLOW_MS, 70_000, 6000]] {
            assert_eq!(verdicts([first, slow, [26_000, QUICK_MS, 86_000, 22_000]]), [true, true, false]);
        }
    }

    #[test]
    fn nor_if_it_is_the_first() {
        // The node started while it was being asked, and then did so again, or not.
        let first = [0, SLOW_MS, 80_000, 1000];
        assert_eq!(verdicts([first, [26_000, QUICK_MS, 86_000, 1000]]), [true, false]);
        assert_eq!(verdicts([first, [26_000, QUICK_MS, 86_000, 7000]]), [true, true]);
    }

    #[test]
    fn small_corrections_count_only_once_they_add_up() {
        let reading = |count: u64| [1000 * count, QUICK_MS, 900_000 + 26_000 * count, 500_000 + 1000 * count];
        assert_eq!(verdicts([0, 1, 2, 3].map(reading)), [true, true, true, false]);
    }

    #[test]
    fn a_restart_is_noticed_even_if_the_node_has_since_run_for_longer_than_it_had() {
        let first = [0, QUICK_MS, 60_000, 1000];
        assert_eq!(verdicts([first, [500, QUICK_MS, 60_500, 200]]), [true, false]);
        assert_eq!(verdicts([first, [500_000, QUICK_MS, 560_000, 499_000]]), [true, false]);
        assert_eq!(verdicts([first, [500_000, QUICK_MS, 560_000, 501_000]]), [true, true]);
    }
}
