//! How a node reopens after an alarm. It is TCP's congestion control, with the alarm for a loss.
//!
//! 1. The node is open for a share of the time, which is the smaller the longer it was shut. The share moves against the
//!    number of submissions, so a node with many clients holds a rate, and opens as soon as they relent. One with few
//!    holds a share, so nothing depends on how many nodes there are.
//! 2. The share doubles quickly up to a **safe rate**, and slowly from there. An alarm takes seconds to come, so quick
//!    growth beyond it would let in the next overload.
//! 3. What was let in just before an alarm has been worked off by its end. So that amount over that time is this node's
//!    part of what the network carries, and is the safe rate. But it is always less than the rate that raised the alarm.
//! 4. The clients' usual rate is safe too, since an alarm may be false or due to a heal. That holds until another alarm
//!    shows otherwise.
//! 5. Safe rates drift apart, as each node hears other alarms. All see the same flood, though. So while that is well below
//!    what the network has carried, one whose safe rate has fallen too low soon catches up with the others.

use rand::Rng;
use std::time::Duration;

use crate::Instant;
use crate::context::Context;
use crate::measure::Rate;

/// The share halves in so long while the throttle is shut. Then it doubles in so long up to the safe rate, and beyond it.
const HALVES_IN: Duration = Duration::from_millis(2700);
const DOUBLES_IN: Duration = Duration::from_millis(1100);
const CAUTIOUSLY_DOUBLES_IN: Duration = Duration::from_secs(20);
/// While the flood is below this part of what it was in the alarm, it doubles in so long.
const ROOM_BELOW: f64 = 0.7;
const WITH_ROOM_DOUBLES_IN: Duration = Duration::from_secs(3);
/// For so long after an alarm the flood is low only because the throttles were shut.
const ROOM_SHOWS_AFTER: Duration = Duration::from_secs(5);
/// After so long without an alarm the network may carry far more than it did, and the share doubles in so long.
const CAUTIOUS_FOR: Duration = Duration::from_secs(30);
const LATER_DOUBLES_IN: Duration = Duration::from_secs(4);
/// About how long an overload takes to raise the alarm.
const ALARM_DELAY: Duration = Duration::from_secs(3);
/// A backlog is worked off by pulls, which cost more than the flood. So the network carries so many times that rate.
const FLOOD_GAIN: f64 = 1.6;
/// An alarm that returns sooner is the same one.
const SAME_ALARM_WITHIN: Duration = Duration::from_secs(2);
/// No more is safe than this part of the rate that raised an alarm. If the node was still cautious, not even the usual rate is.
const BACKOFF: f64 = 0.85;
/// The seconds for which it may have been open beyond its share: more than a tick.
const OVERDRAFT_MAX: f64 = 0.15;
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
    let_in_just_now: Rate,
    /// What was let in during each of the last seconds for which the throttle was wide open, and when the newest was noted.
    rates: [f64; USUAL_SECONDS],
    noted_at: Instant,
    overload: Option<Overload>,
    /// The transactions a second that the flood is bringing.
    pub flooded: f64,
}

/// The last time that the throttle was shut.
struct Overload {
    from: Instant,
    until: Instant,
    /// The submissions that were let in just before it, and during it.
    excess: f64,
    safe_rate_min: f64,
    safe_rate_max: f64,
    /// The most that the flood brought meanwhile.
    carried: f64,
}

impl Throttle {
    pub fn new() -> Self {
        Self {
            share: 1.0,
            is_open: true,
            owed: 0.0,
            moved_at: Instant::default(),
            submitted: Rate::default(),
            demand: DEMAND_MIN,
            let_in: Rate::new(ALARM_DELAY),
            let_in_just_now: Rate::default(),
            rates: [DEMAND_MIN; USUAL_SECONDS],
            noted_at: Instant::default(),
            overload: None,
            flooded: 0.0,
        }
    }

    pub fn submitted(&mut self, now: Instant, is_let_in: bool) {
        self.submitted.add(now, 1);
        if is_let_in {
            self.let_in.add(now, 1);
            self.let_in_just_now.add(now, 1);
            self.overload.iter_mut().filter(|it| it.until == self.moved_at).for_each(|it| it.excess += 1.0);
        }
    }

    /// A little more than is let in within a second when nothing is wrong.
    pub fn usual(&self) -> f64 {
        let mut rates = self.rates;
        HEADROOM * *rates.select_nth_unstable_by(USUAL_SECONDS / 2, f64::total_cmp).1
    }

    /// The reserve has let clients in since the last update. That comes out of the share, or the two would add up.
    pub fn was_bypassed(&mut self) {
        self.is_open = true;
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
            self.owed = self.owed.max(-OVERDRAFT_MAX);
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
            calm if calm >= ROOM_SHOWS_AFTER && self.flooded < ROOM_BELOW * overload.carried => WITH_ROOM_DOUBLES_IN,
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
            self.rates.rotate_right(1);
            (self.rates[0], self.noted_at) = (DEMAND_MIN + self.let_in_just_now.per_second(now), now);
        }
    }

    fn note_overload(&mut self, now: Instant) {
        let pause = self.overload.as_ref().map_or(Duration::MAX, |it| now - it.until);
        if let Some(overload) = self.overload.as_mut().filter(|_| pause <= SAME_ALARM_WITHIN) {
            (overload.until, overload.carried) = (now, overload.carried.max(self.flooded));
            return;
        }
        let last = self.overload.as_ref().filter(|_| pause < CAUTIOUS_FOR);
        // An alarm that comes while the throttle reopens is an echo of the last, and no measure of what is carried.
        let rate = self.let_in.per_second(now).max(last.map_or(0.0, |it| it.safe_rate().min(self.demand)));
        let (excess, safe_rate_max) = (rate * ALARM_DELAY.as_secs_f64(), BACKOFF * rate);
        let safe_rate_min = if last.is_some() { self.usual().min(safe_rate_max) } else { self.usual() };
        self.overload =
            Some(Overload { from: now, until: now, excess, safe_rate_min, safe_rate_max, carried: self.flooded });
    }
}

impl Overload {
    /// In submissions a second.
    fn safe_rate(&self) -> f64 {
        let took = ALARM_DELAY + (self.until - self.from);
        (FLOOD_GAIN * self.excess / took.as_secs_f64()).min(self.safe_rate_max).max(self.safe_rate_min)
    }
}

#[cfg(test)]
mod tests;
