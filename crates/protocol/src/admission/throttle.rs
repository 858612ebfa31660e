//! How a node reopens after an alarm. It is TCP's congestion control, with the alarm for a loss.
//!
//! 1. The node is open for a share of the time, which is the smaller the longer it was shut. The share moves against the
//!    number of submissions, so a node with many clients holds a rate, and opens as soon as they relent. One with few
//!    holds a share, so nothing depends on how many nodes there are.
//! 2. The share doubles quickly up to a **safe rate**, and slowly from there. An alarm takes seconds to come, so quick
//!    growth beyond it would let in the next overload.
//! 3. What was let in just before an alarm has been worked off by its end. So that amount over that time is this node's
//!    part of what the network carries, and is the safe rate.
//! 4. The clients' usual rate is safe too, since an alarm may be false or due to a heal. That holds until another alarm
//!    shows otherwise.

use rand::Rng;
use std::time::Duration;

use crate::Instant;
use crate::context::Context;
use crate::measure::Rate;

/// The share halves in so long while the throttle is shut. Then it doubles in so long up to the safe rate, and beyond it.
const HALVES_IN: Duration = Duration::from_millis(2700);
const DOUBLES_IN: Duration = Duration::from_millis(1100);
const CAUTIOUSLY_DOUBLES_IN: Duration = Duration::from_secs(20);
/// After so long without an alarm the network may carry far more than it did, and the share doubles in so long.
const CAUTIOUS_FOR: Duration = Duration::from_secs(30);
const LATER_DOUBLES_IN: Duration = Duration::from_secs(4);
/// About how long an overload takes to raise the alarm.
const ALARM_DELAY: Duration = Duration::from_secs(3);
/// A backlog is worked off by pulls, which cost more than the flood. So the network carries so many times that rate.
const FLOOD_GAIN: f64 = 1.4;
/// An alarm that returns sooner is the same one.
const SAME_ALARM_WITHIN: Duration = Duration::from_secs(2);
/// If an alarm comes while the node is still cautious, the usual rate is safe only up to this part of the present one.
const BACKOFF: f64 = 0.8;
/// The share halves down to the first of these. Only a rise in the demand, or the safe rate, takes it to the second.
const HALVED_SHARE_MIN: f64 = 1.0 / 64.0;
const SHARE_MIN: f64 = 1.0 / 256.0;
/// Submissions a second that are added to those counted, since fewer say nothing of the load.
const DEMAND_MIN: f64 = 1.0;
/// The usual rate is the median of so many seconds, which a surge does not move before its alarm, with some headroom.
const USUAL_SECONDS: usize = 11;
const HEADROOM: f64 = 1.25;

/// It is open for a share of the time, and not for a share of the submissions, so that a batch is not torn apart.
pub(super) struct Throttle {
    share: f64,
    pub is_open: bool,
    /// The seconds for which it has been shut beyond its share.
    owed: f64,
    moved_at: Instant,
    /// What clients submit, accepted or not, and how many a second that was when it last moved.
    submitted: Rate,
    demand: f64,
    /// The part of that which has been let in.
    let_in: Rate,
    /// The demand in each of the last seconds for which the throttle was wide open, and when the newest was noted.
    demands: [f64; USUAL_SECONDS],
    noted_at: Instant,
    overload: Option<Overload>,
}

/// The last time that the throttle was shut.
struct Overload {
    from: Instant,
    until: Instant,
    /// The submissions that were let in just before it, and during it.
    excess: f64,
    safe_rate_min: f64,
}

impl Throttle {
    pub fn new() -> Self {
        let (moved_at, submitted, noted_at, overload) = Default::default();
        let (demand, let_in, demands) = (DEMAND_MIN, Rate::new(ALARM_DELAY), [DEMAND_MIN; USUAL_SECONDS]);
        Self { share: 1.0, is_open: true, owed: 0.0, moved_at, submitted, demand, let_in, demands, noted_at, overload }
    }

    pub fn submitted(&mut self, now: Instant, is_let_in: bool) {
        self.submitted.add(now, 1);
        if is_let_in {
            self.let_in.add(now, 1);
            self.overload.iter_mut().filter(|it| it.until == self.moved_at).for_each(|it| it.excess += 1.0);
        }
    }

    /// A little more than clients submit in a second when nothing is wrong.
    pub fn usual(&self) -> f64 {
        let mut demands = self.demands;
        HEADROOM * *demands.select_nth_unstable_by(USUAL_SECONDS / 2, f64::total_cmp).1
    }

    pub fn update(&mut self, context: &mut Context, is_overloaded: bool) {
        let now = context.now;
        let moved_at = std::mem::replace(&mut self.moved_at, now);
        let elapsed = now - moved_at;
        self.follow_demand(now);
        if is_overloaded {
            self.note_overload(now);
            let least = self.share.min(HALVED_SHARE_MIN);
            self.share = (self.share / elapsed.div_duration_f64(HALVES_IN).exp2()).max(least);
            // Nodes reopen together, and must not go on in step.
            self.owed = -elapsed.as_secs_f64() * context.random.random::<f64>();
        } else {
            self.grow(moved_at, now);
            self.owed += elapsed.as_secs_f64() * (self.share - f64::from(self.is_open));
        }
        self.is_open = !is_overloaded && (self.share == 1.0 || self.owed > 0.0);
    }

    fn grow(&mut self, moved_at: Instant, now: Instant) {
        let Some(overload) = &self.overload else { return };
        let safe_share = overload.safe_rate() / self.demand;
        if overload.until == moved_at {
            self.share = self.share.min(safe_share).max(SHARE_MIN);
        }
        let doubles_in = match now - overload.until {
            _ if self.share < safe_share => DOUBLES_IN,
            calm if calm < CAUTIOUS_FOR => CAUTIOUSLY_DOUBLES_IN,
            _ => LATER_DOUBLES_IN,
        };
        self.share = (self.share * (now - moved_at).div_duration_f64(doubles_in).exp2()).min(1.0);
    }

    fn follow_demand(&mut self, now: Instant) {
        let demand_before = std::mem::replace(&mut self.demand, DEMAND_MIN + self.submitted.per_second(now));
        if self.share < 1.0 {
            self.share = (self.share * demand_before / self.demand).clamp(SHARE_MIN, 1.0);
        } else if now - self.noted_at >= Duration::from_secs(1) {
            self.demands.rotate_right(1);
            (self.demands[0], self.noted_at) = (self.demand, now);
        }
    }

    fn note_overload(&mut self, now: Instant) {
        let pause = self.overload.as_ref().map_or(Duration::MAX, |it| now - it.until);
        if let Some(overload) = self.overload.as_mut().filter(|_| pause <= SAME_ALARM_WITHIN) {
            overload.until = now;
            return;
        }
        let most = if pause < CAUTIOUS_FOR { BACKOFF * self.share * self.demand } else { f64::INFINITY };
        let (excess, safe_rate_min) = (self.let_in.count(now), self.usual().min(most));
        self.overload = Some(Overload { from: now, until: now, excess, safe_rate_min });
    }
}

impl Overload {
    /// In submissions a second.
    fn safe_rate(&self) -> f64 {
        let took = ALARM_DELAY + (self.until - self.from);
        (FLOOD_GAIN * self.excess / took.as_secs_f64()).max(self.safe_rate_min)
    }
}

#[cfg(test)]
mod tests;
