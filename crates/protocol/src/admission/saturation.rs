//! Noticing that the listeners carry all that they can, seconds before any node is behind.
//!
//! When their processors are the limit, no upstream peer has more to announce than the node can fetch. The excess waits
//! at the first hop, unseen. What shows is a flood that has risen, and rises no more, while its answers stand in a queue.
//! A longer path brings no rise, and a window that is opening no plateau.

use std::time::Duration;

use crate::Instant;
use crate::measure::Growth;
use crate::pace::Symptom;

/// The flood has risen if it is this much above its average, and has stopped rising after so long.
const ABOVE_AVERAGE: f64 = 1.15;
const PLATEAU_AFTER: Duration = Duration::from_millis(500);
/// The queue stands from when the flood has lagged for the first share of about this time, until the second.
const LAG_MEMORY: Duration = Duration::from_secs(1);
const STANDS_FROM: f64 = 0.4;
const STANDS_UNTIL: f64 = 0.3;

#[derive(Default)]
pub(super) struct Saturation {
    flood: Growth,
    lagging_share: f64,
    updated_at: Instant,
    is_saturated: bool,
}

impl Saturation {
    /// `flooded` is the transactions a second that come by the flood, and `average` what has lately come in any way.
    pub fn update(&mut self, now: Instant, symptom: Symptom, flooded: f64, average: f64) -> bool {
        let weight = (now - std::mem::replace(&mut self.updated_at, now)).div_duration_f64(LAG_MEMORY).min(1.0);
        self.lagging_share += weight * (f64::from(symptom.is_lagging()) - self.lagging_share);
        self.flood.note(now, flooded);
        let is_plateau = flooded > ABOVE_AVERAGE * average && !self.flood.has_risen_within(now, PLATEAU_AFTER);
        let standing = if self.is_saturated { STANDS_UNTIL } else { STANDS_FROM };
        self.is_saturated = is_plateau && self.lagging_share > standing;
        self.is_saturated
    }
}
