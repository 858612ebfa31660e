//! Noticing that clients offer this node more than its uplink carries.
//!
//! If peers answer, and still no receipt is prompt, the uplink is the bottleneck. Then clients get a window, as peers do:
//! the node accepts only while less is queued than has left in the last second or so. Attackers can stage that only until
//! the [first hop](super::first_hop) has found an honest peer. A node that is cut off never sees it, since nobody answers.

use std::time::Duration;

use crate::Instant;
use crate::measure::Rate;

/// So long without a prompt receipt, in which so much was sent, shows a thin uplink.
const BOTTLENECK_AFTER: Duration = Duration::from_millis(1500);
const BOTTLENECK_BYTES: usize = 192 << 10;
/// With no answer from any peer for so long, the node is cut off.
const CUT_OFF_AFTER: Duration = Duration::from_millis(1200);
/// The clients' window, however little has left.
const WINDOW_FLOOR_BYTES: f64 = 8192.0;
/// The window is lifted once it has turned nobody away for so long.
const WINDOW_LIFE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Uplink {
    /// The bytes of submissions that may still be waiting for it, and of those that have lately left.
    pub(super) queued: usize,
    pub(super) left: Rate,
    /// When the newest whole batch was sent whose receipt was prompt. A piece slips through the thinnest line.
    pub(super) flowed_at: Instant,
    answered_at: Instant,
    window_until: Instant,
}

impl Uplink {
    /// Some peer has answered something.
    pub fn answered(&mut self, now: Instant) {
        self.answered_at = now;
    }

    /// So many bytes have been sent since it last flowed, and the first of them are overdue after waiting so long.
    pub(super) fn stalled(&mut self, now: Instant, waited: Duration, bytes: usize) {
        if waited > BOTTLENECK_AFTER && bytes >= BOTTLENECK_BYTES {
            self.window_until = now + WINDOW_LIFE;
        }
    }

    /// A client has been turned away.
    pub fn refused(&mut self, now: Instant) {
        if self.is_full(now) && now - self.answered_at <= WINDOW_LIFE {
            self.window_until = now + WINDOW_LIFE;
        }
    }

    pub(super) fn is_cut_off(&self, now: Instant) -> bool {
        now - self.answered_at > CUT_OFF_AFTER
    }

    /// Whether it has been found to be the bottleneck.
    pub fn is_limited(&self, now: Instant) -> bool {
        now < self.window_until
    }

    /// Whether a submission would be beyond the clients' window.
    pub fn is_full(&self, now: Instant) -> bool {
        self.is_limited(now) && self.queued as f64 > WINDOW_FLOOR_BYTES + self.left.count(now)
    }

    /// Whether so little is queued that no uplink is too thin for a second copy.
    pub(super) fn is_nearly_empty(&self) -> bool {
        self.queued as f64 <= WINDOW_FLOOR_BYTES
    }
}
