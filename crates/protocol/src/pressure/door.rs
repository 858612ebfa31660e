//! How clients are let in again after an overload.
//!
//! Those who were turned away come back all at once, so a door that opened wide would overload the network again before
//! anyone could tell. It is open for a share of the time instead. A share of *demand* means the same at a node with one
//! client a minute as at one with thousands a second, which no quota would.
//!
//! The share is steered by the load that results: towards a target that starts well below what proved too much, and
//! rises slowly. So the door is soon wide open if the crowd has gone, and feels its way if it has not.

use rand::Rng;
use std::time::Duration;

use crate::context::Context;

/// Clients that retry can press with twenty times what a network carries.
const SHARE_MIN: f64 = 0.01;
/// The most that the share is multiplied or divided by in a second.
const STEERING_MAX: f64 = 1.7;
/// The target starts at this part of the load that proved too much.
const TARGET_AT_FIRST: f64 = 0.7;
/// It rises ever faster, since the line may have mended.
/// It is back at that load after 7 s, and at ten times it after 20.
const TARGET_RISE_SECONDS: f64 = 12.0;

pub(super) struct Door {
    /// Of the time for which it is open.
    share: f64,
    is_open: bool,
    /// The highest load of the last overload, and the time since.
    limit: f64,
    calm_seconds: f64,
}

impl Default for Door {
    fn default() -> Self {
        Self { share: 1.0, is_open: true, limit: 0.0, calm_seconds: 0.0 }
    }
}

impl Door {
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn is_wide_open(&self) -> bool {
        self.share == 1.0
    }

    /// Decides until the next tick. `load` is the transactions a second that are passing through the bottleneck.
    pub fn tick(&mut self, context: &mut Context, elapsed: Duration, is_overloaded: bool, load: f64) {
        if is_overloaded {
            // A relapse may be only the last of the backlog, and then the load says little.
            let so_far = match self.share {
                0.0 => self.limit,
                1.0 => 1.0,
                _ => TARGET_AT_FIRST * self.limit,
            };
            *self = Self { share: 0.0, is_open: false, limit: so_far.max(load), calm_seconds: 0.0 };
        } else if !self.is_wide_open() {
            self.calm_seconds += elapsed.as_secs_f64();
            let target = TARGET_AT_FIRST * self.limit * (self.calm_seconds / TARGET_RISE_SECONDS).powi(2).exp();
            let steering = (target / load).powi(2).clamp(1.0 / STEERING_MAX, STEERING_MAX);
            self.share = (self.share * steering.powf(elapsed.as_secs_f64())).clamp(SHARE_MIN, 1.0);
            self.is_open = context.random.random_bool(self.share);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Instant};

    const TICK: Duration = Duration::from_millis(100);

    /// The load in each tick after an overload at 1,000 a second, until the door is wide open.
    fn loads(demand: f64) -> Vec<f64> {
        let (mut context, mut door) = (Context::new(Config::default(), [0; 32], Instant::default()), Door::default());
        door.tick(&mut context, TICK, true, 1000.0);
        assert!(!door.is_open());
        std::iter::from_fn(|| {
            let load = demand * door.share;
            door.tick(&mut context, TICK, false, load);
            (!door.is_wide_open()).then_some(load)
        })
        .collect()
    }

    #[test]
    fn it_opens_soon_if_the_crowd_has_gone_and_feels_its_way_if_not() {
        assert!(loads(500.0).len() < 100);
        let crowded = loads(20_000.0);
        assert!(crowded[30..70].iter().all(|load| (500.0..1000.0).contains(load)), "{crowded:?}");
    }
}
