//! Whether the operator's cap is the bottleneck. The node's own queue shows that, so nothing has to be inferred from peers.

use std::time::Duration;

use crate::Instant;

/// It is once it has held bodies back for so long, and is taken to be for so much longer.
const BINDS_AFTER: Duration = Duration::from_millis(200);
const BINDS_FOR: Duration = Duration::from_secs(3);
/// It takes so long to measure how much of it is left for submissions.
const MEASURED_AFTER: Duration = Duration::from_secs(6);
/// Once it has held bodies back for so long on end, the load is taken to be steady for so much longer.
const FULL_AFTER: Duration = Duration::from_secs(3);
const FULL_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(in crate::flood) struct Cap {
    /// In bytes a second.
    pub rate: f64,
    holds_since: Option<Instant>,
    binds_since: Instant,
    binds_until: Instant,
    full_until: Instant,
}

impl Cap {
    /// `rate` is the cap, if that is holding bodies back just now.
    pub fn tick(&mut self, now: Instant, rate: Option<f64>) {
        let Some(rate) = rate else { return self.holds_since = None };
        let held = now - *self.holds_since.get_or_insert(now);
        if held >= FULL_AFTER {
            self.full_until = now + FULL_FOR;
        }
        if held >= BINDS_AFTER {
            if !self.binds(now) {
                self.binds_since = now;
            }
            (self.rate, self.binds_until) = (rate, now + BINDS_FOR);
        }
    }

    pub fn binds(&self, now: Instant) -> bool {
        now < self.binds_until
    }

    pub fn is_holding(&self) -> bool {
        self.holds_since.is_some()
    }

    /// What the line is taken to carry at least, if it has had idle moments, which a measurement would count against it.
    pub fn unmeasured(&self, now: Instant) -> f64 {
        if self.binds(now) && now >= self.full_until { self.rate } else { self.presumed(now) }
    }

    /// What the line is taken to carry at least, while it is too early to go by a measurement.
    pub fn presumed(&self, now: Instant) -> f64 {
        if self.binds(now) && now - self.binds_since < MEASURED_AFTER { self.rate } else { 0.0 }
    }
}
