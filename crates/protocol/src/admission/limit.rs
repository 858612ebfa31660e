//! How much an origin accepts from when the network is late until it has room again. All rates are in bytes a second.
//!
//! 1. It keeps a *reserve* of a little more than its usual rate. On top of that it gets the *fair rate*, which is the same for
//!    all. So the origins that have added most are held back first, and a false alarm costs a steady load nothing.
//! 2. While the network is late, each half second of that divides the fair rate by e. The network's *capacity* is measured
//!    meanwhile: it is what the nodes admit that lag. An origin that has surged, and sees the lateness itself, cuts its reserve too.
//! 3. Otherwise the fair rate is steered so that the flood is just under the capacity. That is taken to grow, ever faster,
//!    until the network is late again or the limit holds nobody back.
//! 4. Listeners tell their fair rate, and each node stays near the middle third of its outbound peers'. So none drifts away.
//! 5. The network may no longer carry even the usual load. If the delay goes on rising, and not just by hearsay, a falling
//!    ceiling cuts the reserves, the largest first. Hearsay that no limit ends makes them grow.

use std::time::Duration;

use super::traffic::Shares;
use crate::Instant;

const HEADROOM: f64 = 1.15;
/// Peers that lag are believed to admit at least so much, and at most so many times what the node does.
const CAPACITY_MIN: f64 = 1000.0;
const CAPACITY_PER_FLOOD_MAX: f64 = 8.0;
/// Clients start with so many seconds of their usual rate, and can save so many of their limit.
const FIRST_SECONDS: f64 = 0.5;
const SAVED_SECONDS: f64 = 2.0;
/// Short processors are late after any hiccup. There they start with all that they can save, up to so many bytes: a few batches.
const FIRST_WHEN_LATE_MAX: f64 = 32_000.0;
/// Two seconds of a small origin's rate are a few payments, which chance exceeds. So where a light flood is late only by hearsay,
/// clients start with so many bytes, and can save as many.
const SAVED_ON_HEARSAY_MIN: f64 = 8000.0;
/// The first fair rate divides what the usual flood leaves of the capacity among so many origins for each listener. The least one
/// divides all of it among so many.
const FIRST_ORIGINS: f64 = 2.0;
const ORIGINS_MAX: f64 = 32.0;
/// Lateness that is over in fewer seconds was a hiccup, and leaves no limit behind.
const HICCUP_SECONDS: f64 = 2.0;
/// The capacity, and the trend of the delay, are measured over so many seconds.
const MEASURED_SECONDS: f64 = 2.0;
/// The delay is falling once its excess is less than this part of its mean.
const FALLING_BELOW: f64 = 0.97;
/// A second of lateness counts for so many. Overloaded processors carry less and less, so it counts for more there.
const LATE_GAIN: f64 = 2.0;
const STARVED_GAIN: f64 = 3.0;
/// The flood is steered to this part of the capacity.
const AIM: f64 = 0.95;
/// Of that aim, the fair rate is taken not to move the usual flood, within these parts.
const UNMOVED: [f64; 2] = [0.3, 0.6];
/// These are changes of the fair rate's logarithm in a second. A change shows in the flood only after a second or two.
const GAIN: f64 = 0.4;
const SPEED_MAX: f64 = 0.7;
const WHILE_RISING: f64 = -0.1;
/// Peers pull more weakly than the node can steer, so that liars cannot hold it. What they tell may be so much out of date.
const PULL_MAX: f64 = 0.5;
const TOLERANCE: f64 = 1.2;
/// With so many seconds to spare, the capacity grows by this share a second, which doubles in so many seconds.
const SPARE_SECONDS: f64 = 0.5;
const CREEP: f64 = 0.03;
const CREEP_DOUBLES_IN: f64 = 4.0;
/// It grows only to so many times the flood.
const UNPROVEN_MAX: f64 = 1.3;
/// Reserves are cut from so many seconds of lateness. Their ceiling halves, and later doubles, in so many seconds.
const DIRE_SECONDS: f64 = 2.0;
const CEILING_HALVES_IN: f64 = 1.5;
/// A real delay would have fallen in so many seconds. On hearsay beyond that, the reserve doubles in so many.
const HEARSAY_SECONDS: f64 = 25.0;
const HEARSAY_DOUBLES_IN: f64 = 10.0;
const DOUBLINGS_MAX: f64 = 16.0;

pub(super) struct Limit {
    pub fair_rate: f64,
    /// What that was some seconds before the network last had time to spare. A flood that can rise no more winds it up.
    proven_rate: f64,
    capacity: f64,
    ceiling: f64,
    has_surged: bool,
    /// When the network last became late.
    late_since: Instant,
    /// The seconds for which it has been late in all, and has had time to spare since it last was.
    late_for: f64,
    calm_for: f64,
    /// Those for which the delay has not fallen and has been only hearsay, less twice those that were in time.
    hearsay_for: f64,
    mean_excess: f64,
    /// The bytes that clients may still submit.
    pub balance: f64,
}

/// What is known at one tick.
pub(super) struct Reading {
    pub now: Instant,
    /// The seconds since the last.
    pub elapsed: f64,
    pub delay: Duration,
    /// By how many seconds that is too long. It is negative while the network is in time.
    pub excess: f64,
    /// The node has a sign of its own for that, which no stranger can give.
    pub is_witnessed: bool,
    pub is_heavy: bool,
    /// It has to wait for a processor, and its clients have just submitted far more than usual, or than it can send.
    pub is_starved: bool,
    pub has_surged: bool,
    pub is_late: bool,
    /// None of its outbound peers is heard, so it accepts everything.
    pub is_cut_off: bool,
    pub flood: f64,
    pub sustained: f64,
    pub usual: Shares,
    /// What its lagging peers admit, or else the node itself if it is behind.
    pub bottleneck: Option<f64>,
    /// The middle third of its outbound peers' fair rates.
    pub agreed: Option<[f64; 2]>,
    /// How many listeners it knows of.
    pub listeners: f64,
}

impl Reading {
    fn capacity(&self) -> Option<f64> {
        self.bottleneck.map(|rate| rate.min(CAPACITY_PER_FLOOD_MAX * self.flood).max(CAPACITY_MIN))
    }

    fn saved_min(&self) -> f64 {
        if self.is_witnessed || self.is_heavy { 0.0 } else { SAVED_ON_HEARSAY_MIN }
    }
}

impl Limit {
    pub fn new(it: &Reading) -> Self {
        let capacity = it.capacity().unwrap_or(CAPACITY_MIN).max(it.sustained);
        let saved = if it.is_late { FIRST_WHEN_LATE_MAX.min(SAVED_SECONDS * it.usual.own) } else { 0.0 };
        Self {
            fair_rate: (capacity - it.usual.all.min(UNMOVED[1] * capacity)) / (FIRST_ORIGINS * it.listeners),
            proven_rate: capacity,
            capacity,
            ceiling: capacity.max(2.0 * it.usual.own),
            has_surged: it.has_surged,
            late_since: it.now,
            late_for: 0.0,
            calm_for: 0.0,
            hearsay_for: 0.0,
            mean_excess: 0.0,
            balance: saved.max(FIRST_SECONDS * it.usual.own).max(it.saved_min()),
        }
    }

    /// Returns whether the limit is still needed.
    pub fn steer(&mut self, it: &Reading) -> bool {
        let speed = if it.excess > 0.0 { self.while_late(it) } else { self.while_in_time(it) };
        let near =
            it.agreed.map_or(self.fair_rate, |[low, high]| self.fair_rate.clamp(low / TOLERANCE, high * TOLERANCE));
        let pull = (2.0 * (near / self.fair_rate).ln()).clamp(-PULL_MAX, PULL_MAX);
        let least = self.capacity / (ORIGINS_MAX * it.listeners);
        self.fair_rate = least.max(self.fair_rate * ((speed + pull) * it.elapsed).exp()).min(self.capacity);
        self.proven_rate = self.proven_rate.min(self.fair_rate);
        self.mean_excess += (it.excess - self.mean_excess) * it.elapsed / MEASURED_SECONDS;
        self.has_surged |= it.is_starved && it.has_surged;
        let cut = (it.excess.max(0.0) * if it.is_starved { STARVED_GAIN } else { LATE_GAIN }).exp();
        let rate = self.fair_rate / cut + self.reserve(it, cut);
        let saved_max = (SAVED_SECONDS * rate).max(it.saved_min());
        self.balance = if it.is_cut_off { rate } else { (self.balance + rate * it.elapsed).min(saved_max) };
        it.excess > 0.0 || self.is_confirmed() && self.fair_rate < self.capacity
    }

    /// Whether the lateness was more than a hiccup.
    pub fn is_confirmed(&self) -> bool {
        self.late_for > HICCUP_SECONDS
    }

    /// The fair rate is being divided by `cut`.
    fn reserve(&self, it: &Reading, cut: f64) -> f64 {
        let usual = HEADROOM * it.usual.own;
        if !it.is_witnessed {
            return usual
                * ((self.hearsay_for - HEARSAY_SECONDS) / HEARSAY_DOUBLES_IN).clamp(0.0, DOUBLINGS_MAX).exp2();
        }
        usual.min(self.ceiling) / if self.has_surged { cut.sqrt() } else { 1.0 }
    }

    /// Returns how fast the fair rate is to change, as the next does.
    fn while_late(&mut self, it: &Reading) -> f64 {
        if std::mem::take(&mut self.calm_for) > 0.0 {
            (self.late_since, self.fair_rate) = (it.now, self.fair_rate.min(self.proven_rate));
            self.capacity = self.capacity.min(it.flood.max(self.capacity / UNPROVEN_MAX));
        }
        self.late_for += it.elapsed;
        let is_rising = it.excess >= FALLING_BELOW * self.mean_excess;
        // A backlog's tail is no measure: it comes more slowly than it could, or by pulls, which nobody has to pass on.
        if let Some(measured) = it.capacity().filter(|_| is_rising) {
            self.capacity += (measured - self.capacity) * it.elapsed / MEASURED_SECONDS;
        }
        // Until then, peers are working off what was accepted before.
        let has_shown = it.now - self.late_since > it.delay;
        let is_dire = (it.is_starved || has_shown) && it.excess > DIRE_SECONDS;
        if it.is_witnessed && is_rising && is_dire {
            self.ceiling = (self.ceiling / (it.elapsed / CEILING_HALVES_IN).exp2()).max(self.fair_rate / ORIGINS_MAX);
        }
        self.hearsay_for += if is_rising && !it.is_witnessed { it.elapsed } else { 0.0 };
        if is_rising && has_shown { WHILE_RISING } else { 0.0 }
    }

    fn while_in_time(&mut self, it: &Reading) -> f64 {
        self.hearsay_for = (self.hearsay_for - 2.0 * it.elapsed).max(0.0);
        let raised = self.ceiling * (it.elapsed / CEILING_HALVES_IN).exp2();
        self.ceiling = raised.min(self.capacity.max(2.0 * it.usual.own));
        if it.excess < -SPARE_SECONDS {
            self.calm_for += it.elapsed;
            self.proven_rate *= (self.fair_rate / self.proven_rate).powf(it.elapsed / MEASURED_SECONDS);
            let creep = (CREEP * (self.calm_for / CREEP_DOUBLES_IN).exp2()).min(SPEED_MAX);
            let grown = (self.capacity * (creep * it.elapsed).exp()).min(UNPROVEN_MAX * it.flood);
            self.capacity = self.capacity.max(grown).max(it.sustained);
        }
        let aim = AIM * self.capacity;
        let unmoved = it.usual.all.clamp(UNMOVED[0] * aim, UNMOVED[1] * aim);
        (GAIN * ((aim - unmoved) / (it.flood - unmoved).max(1.0)).ln()).clamp(-SPEED_MAX, SPEED_MAX)
    }
}
