//! How bridges agree on old payments, of whose ancestors they may know more or less.
//!
//! An envelope's ID depends on all its ancestors, and a chain can be older than any pool. So a bridge that finds one
//! uncarried must begin it somewhere. If each began where its legacy pool did, no two would make the same bytes for any
//! descendant. Two rules prevent that:
//!
//! - Chains begin only from a round time, the *horizon*, which is a little inside what every legacy node still holds.
//!   Bridges that start together have the same one.
//! - An envelope that another bridge might not make waits, so that what that bridge has made can come first.

use std::time::Duration;

use crate::spreading::SPREADING_TIME;

/// The horizon is one or two such steps inside the legacy pool: two to four minutes, at the default `ttl`.
const STEPS_PER_TTL: u64 = 64;

#[derive(Clone, Copy)]
pub(crate) struct Horizon {
    /// A payment with a parent that the bridge does not know is passed over, if its stamp would be before this.
    pub time_ms: u64,
    /// Bridges that started before this have an earlier one.
    since_ms: u64,
    spreading_time: Duration,
}

impl Horizon {
    /// For a bridge that begins to wrap now.
    pub fn at(now_ms: u64, ttl_ms: u64) -> Self {
        let step_ms = (ttl_ms / STEPS_PER_TTL).max(1);
        let since_ms = now_ms - now_ms % step_ms;
        let spreading_time = SPREADING_TIME.min(Duration::from_millis(2 * step_ms));
        Self { time_ms: (since_ms + 2 * step_ms).saturating_sub(ttl_ms), since_ms, spreading_time }
    }

    /// How long such an envelope waits, if its payment comes now. A bridge with the horizon before this one may have
    /// started a moment earlier, and then needs as long again, since it waits too.
    pub fn wait(&self, now_ms: u64) -> Duration {
        let age = Duration::from_millis(now_ms.saturating_sub(self.since_ms));
        self.spreading_time + self.spreading_time.saturating_sub(age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const NOON_MS: u64 = 1_800_000_000_000;
    const TTL_MS: u64 = 7_200_000;

    proptest! {
        #[test]
        fn two_bridges_have_one_horizon_or_the_later_waits_for_what_the_other_makes(
            first_ms in NOON_MS..NOON_MS + TTL_MS,
            apart_ms in 0..30_000u64,
        ) {
            let [first, second] = [first_ms, first_ms + apart_ms].map(|now_ms| {
                let horizon = Horizon::at(now_ms, TTL_MS);
                (horizon.time_ms, Duration::from_millis(now_ms) + horizon.wait(now_ms))
            });
            prop_assert!(first.0 == second.0 || second.1 >= first.1 + SPREADING_TIME);
            prop_assert!((112_500..=225_000).contains(&(first.0 + TTL_MS - first_ms)));
        }
    }
}
