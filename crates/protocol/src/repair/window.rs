//! How much catching up may be on its way at once, and how soon the next of it may be asked for.
//!
//! The lanes put live traffic first on one link, but a catch-up also competes with the flood for the node's downlink, for
//! its processor and for those of its peers. Each shows as feeds that take longer than their round trip. So the window
//! works as TCP's does: it starts small and doubles, shrinks when the feeds are late, and then grows back slowly.
//!
//! It cannot shrink below one trade, and trades back to back may still be too much. So while the feeds are late, they
//! are also spaced out.

use std::time::Duration;

use crate::Instant;

/// In transactions: from a single trade to seven seconds of the peak. The seeker [scales](crate::scale) the result.
const SIZE_MIN: f64 = 2000.0;
const SIZE_MAX: f64 = 50_000.0;
/// A little more than lateness takes to show.
const DOUBLING_TIME: Duration = Duration::from_millis(600);
const GROWTH_PER_SECOND: f64 = 5000.0;
/// Well below the lateness that counts as overload, so that catching up gives way before clients are turned away.
const LATENESS_MAX: Duration = Duration::from_millis(200);
const SHRINKS_TO: f64 = 0.6;
/// About how long a smaller window takes to show.
const SHRINK_INTERVAL: Duration = Duration::from_millis(400);
/// A catch-up that has asked for nothing for this long is over, and the next starts small again.
const IDLE_MAX: Duration = Duration::from_secs(5);
/// Trades are spaced out for this long after the window could shrink no further.
const SPACED_FOR: Duration = Duration::from_secs(1);
/// They then bring this many for each that the flood does, so that late feeds cannot put a heal off: one of two halves
/// still takes a quarter of the time that they were apart.
const PACE_PER_FLOODED: f64 = 2.0;
/// And at least this many a second.
const PACE_MIN: f64 = 2000.0;

#[derive(Default)]
pub(super) struct Window {
    /// When this catch-up began, and when it last asked for more.
    begun_at: Instant,
    used_at: Instant,
    /// When it last shrank, and to what.
    shrunk: Option<(Instant, f64)>,
    /// When the last trade would be over at the pace that late feeds allow.
    paced_until: Instant,
}

impl Window {
    pub fn size(&self, now: Instant) -> usize {
        let size = match self.shrunk {
            _ if self.is_idle(now) => SIZE_MIN,
            Some((at, size)) => size + GROWTH_PER_SECOND * (now - at).as_secs_f64(),
            None => SIZE_MIN * (now - self.begun_at).div_duration_f64(DOUBLING_TIME).exp2(),
        };
        size.min(SIZE_MAX) as usize
    }

    /// Whether it is too soon for another large trade.
    pub fn is_resting(&self, now: Instant) -> bool {
        now < self.paced_until && self.shrunk.is_some_and(|(at, size)| size <= SIZE_MIN && now - at < SPACED_FOR)
    }

    /// A large trade has begun, while the flood brings so many transactions a second.
    pub fn used(&mut self, now: Instant, gain: u64, flood_rate: f64) {
        if self.is_idle(now) {
            (self.begun_at, self.shrunk) = (now, None);
        }
        self.used_at = now;
        self.paced_until = now + Duration::from_secs_f64(gain as f64 / PACE_MIN.max(PACE_PER_FLOODED * flood_rate));
    }

    /// A parcel of the flood has come, so much later than a round trip after it was requested.
    pub fn flood_came(&mut self, now: Instant, lateness: Duration) {
        if lateness > LATENESS_MAX && self.shrunk.is_none_or(|(at, _)| now - at >= SHRINK_INTERVAL) {
            self.shrunk = Some((now, SIZE_MIN.max(self.size(now) as f64 * SHRINKS_TO)));
        }
    }

    fn is_idle(&self, now: Instant) -> bool {
        now - self.used_at >= IDLE_MAX
    }
}
