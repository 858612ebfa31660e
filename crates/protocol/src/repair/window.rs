//! How much catching up may be on its way at once.
//!
//! The lanes put live traffic first on one link, but a catch-up also competes with the flood for the node's downlink, for
//! its processor and for those of its peers. Each shows as feeds that take longer than they should. So the window
//! works much as TCP's does: it starts small and doubles, shrinks when the feeds are late, and then grows more slowly.

use std::time::Duration;

use crate::Instant;

/// In transactions: seven seconds of the peak. The seeker [scales](crate::scale) the result.
const SIZE_MAX: f64 = 50_000.0;
const SIZE_AT_FIRST: f64 = 2000.0;
/// The least is this much of the flood, within these bounds, so that late feeds cannot put a heal off for long.
const FLOOD_SECONDS_MIN: f64 = 0.75;
const SIZE_MIN: std::ops::RangeInclusive<f64> = 500.0..=8000.0;
/// At first, a little more than lateness takes to show.
const DOUBLING_AT_FIRST: Duration = Duration::from_millis(600);
const DOUBLING_LATER: Duration = Duration::from_secs(2);
/// Well below the lateness that counts as overload, so that catching up gives way before clients are turned away.
const LATENESS_MAX: Duration = Duration::from_millis(150);
const SHRINKS_TO: f64 = 0.6;
/// About how long a smaller window takes to show.
const SHRINK_INTERVAL: Duration = Duration::from_millis(400);
/// A catch-up that has asked for nothing for this long is over, and the next starts small again.
const IDLE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Window {
    /// When this catch-up began, and when it last asked for more.
    begun_at: Instant,
    used_at: Instant,
    /// When it last shrank, and to what.
    shrunk: Option<(Instant, f64)>,
}

impl Window {
    pub fn size(&self, now: Instant) -> usize {
        let grown = |size: f64, since: Instant, doubling| size * (now - since).div_duration_f64(doubling).exp2();
        let size = match self.shrunk {
            _ if self.is_idle(now) => SIZE_AT_FIRST,
            Some((at, size)) => grown(size, at, DOUBLING_LATER),
            None => grown(SIZE_AT_FIRST, self.begun_at, DOUBLING_AT_FIRST),
        };
        size.min(SIZE_MAX) as usize
    }

    /// A trade for part of a backlog has begun.
    pub fn used(&mut self, now: Instant) {
        if self.is_idle(now) {
            (self.begun_at, self.shrunk) = (now, None);
        }
        self.used_at = now;
    }

    /// A parcel of the flood has come, so much later than it was to be expected.
    pub fn flood_came(&mut self, now: Instant, lateness: Duration, flood_rate: f64) {
        if lateness > LATENESS_MAX && self.shrunk.is_none_or(|(at, _)| now - at >= SHRINK_INTERVAL) {
            let size_min = (flood_rate * FLOOD_SECONDS_MIN).clamp(*SIZE_MIN.start(), *SIZE_MIN.end());
            self.shrunk = Some((now, size_min.max(self.size(now) as f64 * SHRINKS_TO)));
        }
    }

    fn is_idle(&self, now: Instant) -> bool {
        now - self.used_at >= IDLE_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Catches up for some seconds, beside a flood of 2,000 a second that is so late, and returns the size then.
    fn catch_up(window: &mut Window, seconds: std::ops::Range<u64>, lateness: Duration) -> usize {
        let at = |tenths: u64| Instant::from_start(IDLE_MAX + Duration::from_millis(100 * tenths));
        for tenths in 10 * seconds.start..10 * seconds.end {
            window.used(at(tenths));
            window.flood_came(at(tenths), lateness, 2000.0);
        }
        window.size(at(10 * seconds.end))
    }

    #[test]
    fn it_opens_within_seconds_closes_all_the_way_while_the_flood_is_late_and_starts_small_each_time() {
        let (mut window, late) = (Window::default(), 2 * LATENESS_MAX);
        assert!(catch_up(&mut window, 0..1, Duration::ZERO) < 8000);
        assert_eq!(catch_up(&mut window, 1..3, Duration::ZERO), 50_000);
        assert!((1500..1750).contains(&catch_up(&mut window, 3..9, late)));
        assert_eq!(catch_up(&mut window, 9..20, Duration::ZERO), 50_000);
        assert!(catch_up(&mut window, 30..31, Duration::ZERO) < 8000);
    }
}
