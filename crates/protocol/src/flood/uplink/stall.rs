//! Guessing in the first second or two that the line is too thin, since all that is accepted meanwhile has to leave too.
//!
//! It does only while what is held up would take seconds to leave at the [pace of the receipts](super::flow), and that pace is
//! not rising. A node that is cut off never does, since a stall is timed on [a clock](super::hearing) that runs only while
//! peers answer.

use std::time::Duration;

use super::{FEW_BYTES, MANY_BYTES, Uplink, WINDOW_LIFE};
use crate::Instant;

/// Clients get no window while what is held up would leave in so long. Once they have one, half of that will do.
const CLEARS_IN: Duration = Duration::from_secs(4);
/// How long many bytes may be held up: if receipts are late for a load that the line has just carried, or there are none
/// for such a load, or in any other case.
const LATE_AFTER: Duration = Duration::from_millis(700);
const MISSING_AFTER: Duration = Duration::from_millis(1100);
pub(super) const STALLED_AFTER: Duration = Duration::from_millis(1500);
/// The second of those allows for a search to try each peer in so long, and so many of them.
const SEARCH_STEP: Duration = Duration::from_millis(15);
const SEARCHED_MAX: usize = 32;
/// How long fewer bytes may be, if receipts are late.
const OVERDUE_AFTER: Duration = Duration::from_secs(3);
/// A window that opens doubles in so many round trips: one for the request, and one for TCP.
const DOUBLING_ROUND_TRIPS: f64 = 2.0;

/// What has been held up since the uplink last flowed.
#[derive(Clone, Copy)]
pub(in crate::flood) struct Stall {
    pub bytes: usize,
    /// For how long the oldest has, on the [uplink's clock](super::hearing::Hearing::heard_for).
    pub waited: Duration,
    /// How many peers a search has to try.
    pub witnesses: usize,
}

impl Uplink {
    /// Takes the second and the third step, if they are due.
    pub(in crate::flood) fn stalled(&mut self, now: Instant, stall: Stall) {
        let clears_in = if self.has_window(now) { CLEARS_IN / 2 } else { CLEARS_IN };
        let is_too_slow = |pace: f64| stall.bytes as f64 >= clears_in.as_secs_f64() * pace;
        let is_heard = self.hearing.silence(now) <= WINDOW_LIFE;
        if !is_heard || !self.is_beyond_window(now) || !self.flow.steady_pace(now, self.path()).is_some_and(is_too_slow)
        {
            return;
        }
        let Some((patience, allowance)) = self.patience(now, stall) else { return };
        let waited = (stall.waited + self.hearing.since_answer(now)).saturating_sub(allowance);
        if waited <= patience {
            return;
        }
        self.give_window(now, waited > STALLED_AFTER);
    }

    /// How long a stall may last, if it tells against the line at all, and what is added to that for the path.
    fn patience(&self, now: Instant, Stall { bytes, waited, witnesses }: Stall) -> Option<(Duration, Duration)> {
        let is_many = bytes >= MANY_BYTES && !self.hearing.is_restarting(now);
        // Receipts are late too if the node's downlink or processor is what holds them up.
        let is_line_late = self.flow.is_trickling() && !self.hearing.is_way_back_slow();
        let patience = match (is_many, self.flow.has_carried(bytes, waited)) {
            (true, true) if is_line_late => return Some((LATE_AFTER, self.path())),
            (true, _) if self.is_unwanted && !self.flow.is_trickling() => return None,
            (true, true) => MISSING_AFTER + SEARCH_STEP * witnesses.min(SEARCHED_MAX) as u32,
            (true, false) => STALLED_AFTER,
            (false, _) if is_line_late && bytes >= FEW_BYTES => OVERDUE_AFTER,
            (false, _) => return None,
        };
        let doublings = (self.queued as f64 / self.window(now)).log2();
        Some((patience, self.path().mul_f64(DOUBLING_ROUND_TRIPS * doublings.max(0.0))))
    }
}
