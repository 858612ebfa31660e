//! When a link's connections are not enough for what it sends, and what to do about it.
//!
//! A link is *short* if what it writes has to wait. There are four causes, and only the first two have a cure:
//!
//! 1. **Packets are lost at random,** and congestion control takes that for a full line. BBR does not, so it is asked
//!    for. If the host refuses, more lanes each get a window of their own.
//! 2. **The kernel's buffers hold less than a round trip's worth.** More lanes each get buffers of their own.
//! 3. **The line is full,** which shows as a queue. More lanes would only take other people's share of it.
//! 4. **The peer reads slowly.**

use std::time::{Duration, Instant};

use super::LANES_MAX;
use super::gauge::{BUFFERED_MAX, Gauge};

/// A short link gets lanes for so many times what it has just carried. So their number can triple at each step.
const HEADROOM: f64 = 3.0;
/// Over a shorter path one connection carries all that a node can take.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(5);
/// Rates are measured over a round trip, but no less than two batches of the flood.
const PERIOD_MIN: Duration = Duration::from_millis(120);
/// New lanes take so many periods to be asked for, to connect and to be felt.
const STEP_PERIODS: u32 = 2;
/// BBR is slow to raise its estimate, and new lanes start afresh. It leaves no queue on a full line, so it gets only a few:
/// each is expected to have at least this window.
const LANES_FOR_BBR: usize = 3;
const BBR_WINDOW_MIN: usize = BUFFERED_MAX / 4;
/// After lanes that were asked for have not come.
const RETRY_AFTER: Duration = Duration::from_secs(3);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Remedy {
    Bbr,
    /// So many in all.
    Lanes(usize),
}

pub(super) struct Demand {
    round_trip: Duration,
    /// The bytes a second that were written in the last period.
    pub rate: f64,
    period_began: Instant,
    written: usize,
    /// For how long in this period a socket would take no more.
    pub blocked_for: Duration,
    /// `None` until it has been asked for.
    pub has_bbr: Option<bool>,
    /// The last step, and how many lanes there were before it.
    stepped: Option<(Instant, usize)>,
}

impl Demand {
    pub fn new(now: Instant, round_trip: Duration, may_ask_for_bbr: bool) -> Self {
        let (blocked_for, has_bbr) = (Duration::ZERO, (!may_ask_for_bbr).then_some(false));
        Self { round_trip, rate: 0.0, period_began: now, written: 0, blocked_for, has_bbr, stepped: None }
    }

    /// Counts a write. Returns whether it ends a period for most of which the link was blocked.
    pub fn wrote(&mut self, now: Instant, bytes: usize) -> bool {
        self.written += bytes;
        let period = now - self.period_began;
        if period < self.period() {
            return false;
        }
        (self.rate, self.period_began) = (std::mem::take(&mut self.written) as f64 / period.as_secs_f64(), now);
        std::mem::take(&mut self.blocked_for) > period / 2
    }

    /// The link is short with these lanes, of which the first is the busiest.
    pub fn remedy(&mut self, now: Instant, gauges: &[Gauge]) -> Option<Remedy> {
        let (lanes, first) = (gauges.len(), gauges.first()?);
        let pause = |before| if lanes > before { STEP_PERIODS * self.period() } else { RETRY_AFTER };
        if self.round_trip < ROUND_TRIP_MIN || self.stepped.is_some_and(|(at, before)| now - at < pause(before)) {
            return None;
        }
        if first.has_retransmitted && self.has_bbr.is_none() {
            return Some(Remedy::Bbr);
        }
        let is_misled = first.is_held_back && !first.is_queueing;
        let mean_window = gauges.iter().map(|it| it.window).sum::<usize>() / lanes;
        let (window, least) = match is_misled {
            true if self.has_bbr == Some(true) => (mean_window.max(BBR_WINDOW_MIN), LANES_FOR_BBR),
            true => (mean_window.max(1), 1),
            false => (BUFFERED_MAX, 1),
        };
        let in_flight = self.rate * self.round_trip.as_secs_f64();
        let wanted = ((HEADROOM * in_flight / window as f64).ceil() as usize).clamp(least, LANES_MAX);
        (wanted > lanes).then(|| {
            self.stepped = Some((now, lanes));
            Remedy::Lanes(wanted)
        })
    }

    fn period(&self) -> Duration {
        self.round_trip.max(PERIOD_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATH: Duration = Duration::from_millis(200);
    const LOSSY: Gauge = Gauge { window: 14_000, is_held_back: true, has_retransmitted: true, ..Gauge::UNKNOWN };

    fn remedy(has_bbr: Option<bool>, bytes_per_round_trip: usize, gauge: Gauge) -> Option<Remedy> {
        let now = Instant::now();
        let mut demand = Demand { has_bbr, ..Demand::new(now, PATH, true) };
        demand.wrote(now + PATH, bytes_per_round_trip);
        demand.remedy(now + PATH, &[gauge])
    }

    #[test]
    fn loss_takes_bbr_and_many_lanes_only_without_that() {
        let remedies = [None, Some(true), Some(false)].map(|has_bbr| remedy(has_bbr, 35_000, LOSSY));
        assert_eq!(remedies, [Some(Remedy::Bbr), Some(Remedy::Lanes(3)), Some(Remedy::Lanes(8))]);
    }

    #[test]
    fn full_buffers_take_more_lanes_but_a_full_line_and_a_slow_reader_do_not() {
        assert_eq!(remedy(None, 3_500_000, Gauge::UNKNOWN), Some(Remedy::Lanes(4)));
        assert_eq!(remedy(Some(false), 20_000, Gauge { is_queueing: true, ..LOSSY }), None);
        assert_eq!(remedy(None, 20_000, Gauge::UNKNOWN), None);
    }

    #[test]
    fn one_large_message_on_an_idle_link_takes_no_lanes() {
        let (now, idle) = (Instant::now(), Duration::from_secs(3));
        let mut demand = Demand::new(now, PATH, false);
        demand.wrote(now + idle, 60_000);
        assert_eq!(demand.remedy(now + idle, &[LOSSY]), None);
    }

    #[test]
    fn lanes_that_did_not_come_are_not_asked_for_again_at_once() {
        let now = Instant::now();
        let mut demand = Demand::new(now, PATH, false);
        demand.wrote(now + PATH, 35_000);
        let asks = (0..30).filter(|&step| demand.remedy(now + PATH * step, &[LOSSY]).is_some());
        assert_eq!(Vec::from_iter(asks), [0, 15]);
    }
}
