//! Whether a node's time may be stamped by.
//!
//! What is stamped by a clock that is far behind expires when that is put right. So a node's time counts only if a second
//! clock agrees with it, and the node does not say that it is disputed.
//!
//! - The second clock may be this machine's. On the node's own machine that is the same clock, so it never outweighs the
//!   node's peers.
//! - Or it is that of the node's peers. But a machine that was paused has halted its clocks, and takes what its peers said
//!   before for news. So against this machine's clock they count only once they have spoken since the node was first asked.

use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tidewire_transaction::Lifetime;
use tokio::time::Instant;

use crate::Status;

/// A node that says that it has caught up has heard from its peers within 3 s.
const CAUGHT_UP_LIFE: Duration = Duration::from_secs(4);
/// Any other closes a link after 10 s of silence.
const LINK_LIFE: Duration = Duration::from_secs(12);

/// Judges the clock of one node by its statuses.
#[derive(Debug, Default)]
pub struct ClockCheck {
    /// By how many milliseconds the node was ahead of this machine when its peers first seemed to agree, and when that was.
    first_vouched: Option<(i128, Instant)>,
}

/// What a status shows of a node's clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ClockVerdict {
    /// It may be stamped by.
    Confirmed,
    /// Its peers agreed with it, but perhaps long ago. Ask again after this long.
    Pending(Duration),
    /// No other clock agrees with it.
    Unconfirmed,
    /// The node has evidence against it.
    Disputed,
}

/// A moment by both of this machine's clocks. The steady one halts while the machine sleeps, and the other can be set.
#[derive(Debug, Clone, Copy)]
pub struct Moment {
    steady: Instant,
    unix_ms: u64,
}

impl Moment {
    /// The present one.
    pub fn now() -> Self {
        let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64);
        Self { steady: Instant::now(), unix_ms }
    }

    /// In milliseconds since 1970.
    pub fn unix_ms(self) -> u64 {
        self.unix_ms
    }

    /// The most time that may have passed since.
    pub fn age(self) -> Duration {
        self.steady.elapsed().max(Duration::from_millis(Self::now().unix_ms.abs_diff(self.unix_ms)))
    }

    /// What a clock reads now at the least, if it read `time_ms` at this moment.
    pub(crate) fn count_on(self, time_ms: u64) -> u64 {
        time_ms.saturating_add(self.steady.elapsed().as_millis() as u64)
    }
}

impl ClockCheck {
    /// Judges a status that was asked for at that moment, and has just come.
    pub fn judge(&mut self, status: &Status, asked: Moment) -> ClockVerdict {
        self.judge_between(status, asked, Moment::now())
    }

    fn judge_between(&mut self, status: &Status, asked: Moment, heard: Moment) -> ClockVerdict {
        let agrees = |difference_ms: i128| difference_ms.unsigned_abs() <= status.error_max_ms().into();
        let lead_ms = i128::from(status.time_ms) - i128::from(status.time_ms.max(asked.unix_ms).min(heard.unix_ms));
        let is_vouched_for = status.clock_ahead_ms.is_some_and(|ahead_ms| agrees(ahead_ms.into()));
        // A node that is ahead goes on accepting only if that can lose nothing.
        let is_outvoted = status.clock_ahead_ms.is_some_and(|ahead_ms| ahead_ms < 0 || status.busy.is_some());
        let is_refuted = status.clock_refuted.unwrap_or(status.busy.is_some() && !is_vouched_for);
        if is_outvoted && !is_vouched_for || is_refuted {
            return ClockVerdict::Disputed;
        } else if agrees(lead_ms) {
            return ClockVerdict::Confirmed;
        } else if !is_vouched_for {
            return ClockVerdict::Unconfirmed;
        }
        self.first_vouched.take_if(|(earlier_lead_ms, _)| !agrees(lead_ms - *earlier_lead_ms));
        let (_, since) = *self.first_vouched.get_or_insert((lead_ms, heard.steady));
        let news_from = since + if status.caught_up { CAUGHT_UP_LIFE } else { LINK_LIFE };
        match asked.steady >= news_from {
            true => ClockVerdict::Confirmed,
            false => ClockVerdict::Pending(news_from.saturating_duration_since(heard.steady)),
        }
    }
}

impl Status {
    /// The time to stamp by, once the clock is confirmed. Two nodes that are out in opposite directions refuse each other's
    /// time, so it moves towards the peers': as far as the node takes if that is busy, and otherwise if this machine agrees.
    pub(crate) fn stamp_ms(&self, own_ms: u64) -> u64 {
        let (ahead_ms, error_max_ms) = (self.clock_ahead_ms.unwrap_or(0), self.error_max_ms().min(1 << 60) as i64);
        let lead_ms = self.time_ms.wrapping_sub(own_ms) as i64;
        let (ahead_ms, limit_ms) = match self.busy {
            Some(_) => (ahead_ms, error_max_ms / 12 * 11),
            None => (ahead_ms.clamp(lead_ms.min(0), lead_ms.max(0)), error_max_ms / 2),
        };
        self.time_ms.saturating_sub_signed(ahead_ms.clamp(-limit_ms, limit_ms))
    }

    pub(crate) fn error_max_ms(&self) -> u64 {
        self.max_clock_error_ms.unwrap_or(Lifetime::default().max_clock_error_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::ClockVerdict::*;
    use super::*;
    use crate::Peers;

    const NOON_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: i64 = 3_600_000;

    fn status(time_ms: u64, clock_ahead_ms: Option<i64>, busy: Option<&str>, caught_up: bool) -> Status {
        let (busy, peers) = (busy.map(String::from), Peers { outbound: 1, inbound: 0 });
        Status {
            time_ms,
            clock_ahead_ms,
            max_clock_error_ms: None,
            busy,
            clock_refuted: None,
            caught_up,
            transactions: 0,
            peers,
            gaps: Vec::new(),
        }
    }

    /// Each status is the second at which it is given, the node's lead over this machine and over its peers, and `busy`.
    fn verdicts<const N: usize>(
        caught_up: bool,
        statuses: [(u64, i64, Option<i64>, Option<&str>); N],
    ) -> [ClockVerdict; N] {
        let (mut check, start) = (ClockCheck::default(), Instant::now());
        statuses.map(|(second, lead_ms, clock_ahead_ms, busy)| {
            let now = Moment { steady: start + Duration::from_secs(second), unix_ms: NOON_MS + 1000 * second };
            let status = status(now.unix_ms.saturating_add_signed(lead_ms), clock_ahead_ms, busy, caught_up);
            check.judge_between(&status, now, now)
        })
    }

    #[test]
    fn this_machines_clock_confirms_none_that_is_disputed() {
        for (ahead_ms, busy, expected) in [
            (None, None, Confirmed),
            (Some(0), Some("the pool is full"), Confirmed),
            (Some(HOUR_MS), None, Confirmed),
            (Some(HOUR_MS), Some("the pool is full"), Disputed),
            (Some(-HOUR_MS), None, Disputed),
            (None, Some("this node's clock shows an earlier time"), Disputed),
        ] {
            assert_eq!(verdicts(true, [(0, 0, ahead_ms, busy)]), [expected], "{ahead_ms:?}, {busy:?}");
        }
    }

    #[test]
    fn a_member_says_whether_a_clock_is_refuted_and_no_wording_does() {
        for (is_refuted, words, expected) in [(true, "full", Disputed), (false, "cannot dial clock.example", Confirmed)]
        {
            let now = Moment::now();
            let status = Status { clock_refuted: Some(is_refuted), ..status(now.unix_ms, None, Some(words), true) };
            assert_eq!(ClockCheck::default().judge_between(&status, now, now), expected);
        }
    }

    #[test]
    fn a_stamp_leans_towards_the_peers_time_so_that_another_node_takes_it() {
        for (lead_ms, ahead_ms, busy, expected_ms) in [
            (0, -70_000, Some("full"), 70_000),
            (0, 120_000, Some("full"), -110_000),
            (0, -70_000, None, 0),
            (-70_000, -70_000, None, 60_000),
            (HOUR_MS, 0, None, 0),
        ] {
            let status = status(NOON_MS, Some(ahead_ms), busy, true);
            assert_eq!(
                status.stamp_ms(NOON_MS.saturating_sub_signed(lead_ms)),
                NOON_MS.saturating_add_signed(expected_ms)
            );
        }
    }

    #[test]
    fn peers_outweigh_this_machines_clock_only_once_they_have_spoken_again() {
        let vouched_at = |second| (second, -HOUR_MS, Some(0), None);
        assert_eq!(verdicts(true, [0, 4].map(vouched_at)), [Pending(CAUGHT_UP_LIFE), Confirmed]);
        assert_eq!(verdicts(false, [0, 4, 12].map(vouched_at))[1..], [Pending(LINK_LIFE - CAUGHT_UP_LIFE), Confirmed]);
        assert_eq!(verdicts(true, [vouched_at(0), (4, -HOUR_MS, None, None)])[1], Unconfirmed);

        let paused = (9000, -3 * HOUR_MS, Some(0), None);
        assert_eq!(verdicts(true, [vouched_at(0), vouched_at(4), paused])[2], Pending(CAUGHT_UP_LIFE));
    }
}
