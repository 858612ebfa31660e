//! Noticing that clients offer this node more than its uplink carries.
//!
//! If peers answer, and still no receipt is prompt, the uplink is the bottleneck. Then clients get a window, as peers do:
//! the node accepts only while less is queued than has left in the last second or so. Attackers can stage that only until
//! the [first hop](super::first_hop) has found an honest peer. A node that is cut off never sees it, however briefly or
//! often, since a stall is timed on a clock that runs only while peers answer.

use std::time::Duration;

use crate::Instant;
use crate::measure::Rate;

/// So long without a prompt receipt, in which so much was sent, shows a thin uplink.
const BOTTLENECK_AFTER: Duration = Duration::from_millis(1500);
const BOTTLENECK_BYTES: usize = 192 << 10;
/// The most that one answer moves that clock. A healthy node gets one every 60 ms.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(250);
/// With no answer from any peer for so long, the node is cut off.
const CUT_OFF_AFTER: Duration = Duration::from_millis(1200);
/// The clients' window, however little has left.
const WINDOW_FLOOR_BYTES: f64 = 8192.0;
/// The window is lifted once it has turned nobody away for so long.
const WINDOW_LIFE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Uplink {
    /// The bytes of submissions that have no receipt, and of those that have lately got one.
    pub(super) queued: usize,
    pub(super) left: Rate,
    /// When the newest whole batch was sent whose receipt was prompt. A piece slips through the thinnest line.
    pub(super) flowed_at: Instant,
    answered_at: Instant,
    /// For how long peers have been answering, in all.
    pub(super) heard_for: Duration,
    /// It has been found to be the bottleneck, and the owner has yet to take back what waits in TCP's queues.
    pub(super) is_newly_limited: bool,
    window_until: Instant,
}

impl Uplink {
    /// Some peer has answered something.
    pub fn answered(&mut self, now: Instant) {
        self.heard_for += (now - std::mem::replace(&mut self.answered_at, now)).min(ANSWER_TIME_MAX);
    }

    /// So many bytes have been sent since it last flowed, and the first of them are overdue after waiting so long.
    pub(super) fn stalled(&mut self, now: Instant, waited: Duration, bytes: usize) {
        if waited > BOTTLENECK_AFTER && bytes >= BOTTLENECK_BYTES && self.is_beyond_window(now) {
            self.is_newly_limited |= !self.is_limited(now);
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
        self.is_limited(now) && self.is_beyond_window(now)
    }

    fn is_beyond_window(&self, now: Instant) -> bool {
        self.queued as f64 > WINDOW_FLOOR_BYTES + self.left.count(now)
    }

    /// Whether so little is queued that no uplink is too thin for a second copy.
    pub(super) fn is_nearly_empty(&self) -> bool {
        self.queued as f64 <= WINDOW_FLOOR_BYTES
    }
}
