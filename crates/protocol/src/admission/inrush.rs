//! The *inrush*: what has entered the network in a surge, beyond what the flood has cleared.
//!
//! Lags show that only after seconds, since it waits at every hop and each measures one. But a listener is the first hop of a
//! steady share of all submissions, so it sees at once by how much they have risen. That counts only while it waits for a
//! processor, and only as far as the flood's arrivals have grown older. See `journal/decisions/inrush.md`.

use std::time::Duration;

use super::Signs;
use super::traffic::Shares;

/// The node is past its deadlines for this share of the time, and so many times the flood is entering.
const LATENESS_FROM: f64 = 0.15;
const EXCESS_FROM: f64 = 1.5;
/// A node that is late sees only half of a rise, and the rest comes in before a report has reached the clients' nodes.
const WEIGHT: f64 = 3.0;
/// The delay is at most so many times what has been added to the arrivals' age.
const DELAY_PER_AGE_MAX: f64 = 12.0;

#[derive(Default)]
pub(super) struct Inrush {
    bytes: f64,
}

impl Inrush {
    /// Returns the delay that it stands for. `offered` enters the whole network in a second, and `flood` arrives here.
    pub fn update(&mut self, elapsed: f64, [offered, flood]: [f64; 2], usual: Shares, signs: Signs) -> Duration {
        if signs.lateness <= LATENESS_FROM {
            self.bytes = 0.0;
        } else if offered < flood || offered > EXCESS_FROM * flood.max(usual.all) {
            self.bytes = (self.bytes + elapsed * (offered - flood)).max(0.0);
        }
        let to_clear = WEIGHT * self.bytes / flood.max(usual.all).max(1.0);
        Duration::from_secs_f64(to_clear.min(DELAY_PER_AGE_MAX * (signs.age.as_secs_f64() - usual.age).max(0.0)))
    }
}
