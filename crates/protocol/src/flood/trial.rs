//! Other ways to choose feeds and to settle, switched on from the environment so that they can be measured.

use std::sync::LazyLock;
use std::time::Duration;

/// `TRIAL_NEAR_FEEDS`: how many feeds are drawn from the nearest peers.
pub(super) static NEAR_FEEDS: LazyLock<usize> = LazyLock::new(|| number("TRIAL_NEAR_FEEDS").unwrap_or(1));
/// `TRIAL_DRAWS`: how many peers are drawn, of which the least loaded is taken.
pub(super) static DRAWS: LazyLock<usize> = LazyLock::new(|| number("TRIAL_DRAWS").unwrap_or(2));
/// `TRIAL_SETTLING_SECONDS`: a fixed delay in place of the learned one.
pub(super) static SETTLING: LazyLock<Option<Duration>> =
    LazyLock::new(|| number("TRIAL_SETTLING_SECONDS").map(|seconds| Duration::from_secs(seconds as u64)));

fn number(name: &str) -> Option<usize> {
    std::env::var(name).ok()?.parse().ok()
}
