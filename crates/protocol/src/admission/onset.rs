//! The first seconds of a surge that all share. All rates are in bytes a second.
//!
//! Reports take seconds to bring a limit, and by then the network has accepted ten seconds of its capacity. But the flood is a clock,
//! as acks are TCP's: it brings what the network clears. So **clients get their usual share of what arrives**, and may be only a
//! little ahead of that. If there is room the flood rises, and their rate with it. They never get less than their usual rate.
//!
//! It takes some sign of lateness, however slight, and ends once there is a lasting [limit](super::limit).

use std::time::Duration;

use super::limit::HEADROOM;
use super::traffic::Traffic;
use crate::Instant;

/// Others have surged once they send so many times their usual rate.
const SURGE_FROM: f64 = 1.3;
/// Clients may be so many seconds ahead, which is more than a flood takes. At a small origin chance would exceed that.
const AHEAD_SECONDS: f64 = 1.5;
const AHEAD_BYTES_MIN: f64 = 8000.0;
/// One in so many for each listener is added to a share. So a new origin gets some, and an overload goes on to bring a limit.
const ORIGINS: f64 = 8.0;
/// A rise that the network has carried for so long is not what has made it late.
const BEGINS_WITHIN: Duration = Duration::from_secs(4);
/// A sign of lateness counts for so long.
const SIGN_LIFE: Duration = Duration::from_secs(3);
/// The shares may have changed, so they bind for no longer.
const LASTS: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Onset {
    /// When clients were first held back, until the surge is over or has become usual.
    began_at: Option<Instant>,
    pub is_superseded: bool,
    late_until: Instant,
    /// When the others last sent no more than usual.
    calm_at: Instant,
    /// The bytes that clients have submitted beyond their share.
    pub ahead: f64,
}

impl Onset {
    /// Returns whether clients have to wait.
    pub fn tick(&mut self, now: Instant, elapsed: f64, traffic: &Traffic, is_late: bool, listeners: f64) -> bool {
        let (flood, usual) = (traffic.flood(now), traffic.usual);
        let rate = (flood * usual.own / usual.all.max(1.0)).max(HEADROOM * usual.own) + flood / (ORIGINS * listeners);
        let ahead_max = AHEAD_BYTES_MIN.max(AHEAD_SECONDS * rate);
        self.ahead = (self.ahead - rate * elapsed).clamp(0.0, ahead_max + rate);
        // A node that is nearly the only origin has no other's traffic to go by.
        let others = (usual.all - usual.own).max(usual.own / 2.0);
        let is_shared = flood - traffic.own(now) > SURGE_FROM * others;
        self.late_until = if is_late { now + SIGN_LIFE } else { self.late_until };
        let is_ahead = now < self.late_until && self.ahead > ahead_max;
        self.calm_at = if is_shared { self.calm_at } else { now };
        if is_shared && is_ahead && !traffic.is_new() && now - self.calm_at < BEGINS_WITHIN {
            self.began_at.get_or_insert(now);
        } else if !is_shared && !self.is_under_way(now) {
            (self.began_at, self.is_superseded) = (None, false);
        }
        is_ahead && self.is_under_way(now)
    }

    pub fn is_under_way(&self, now: Instant) -> bool {
        !self.is_superseded && self.began_at.is_some_and(|at| now - at < LASTS)
    }
}
