//! What a run makes of the time in its record, and when that has to be saved anew.
//!
//! An earlier time, or none, only makes the node slower to delete and to notice a clock that is behind.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use tidewire_protocol::{Evidence, Saved, Stance, Testimony, TimeSource, Told};
use tidewire_transaction::Lifetime;

/// No working clock runs fast by a thousandth.
const DRIFT_DIVISOR: u64 = 1000;
/// A loss of power sets the time of a file back by no more.
const WRITE_BACK_MS: u64 = 35_000;

/// Carries the last run's times forward, as far as the downtime is known. The wall clock shows `wall_ms`.
pub(super) fn add_downtime(saved: &mut Saved, lifetime: &Lifetime, wall_ms: u64) {
    let (recalled, lag_max_ms) = (&mut saved.evidence, Evidence::lag_max_ms(lifetime));
    if let Some((time_ms, downtime_ms)) = saved.time_ms.as_mut().zip(recalled.age_ms) {
        *time_ms = after_downtime(*time_ms, downtime_ms, wall_ms, lifetime);
    }
    // The node may have accepted by its last setting until the next save was due.
    for setting in recalled.testimonies.iter_mut().filter(|it| it.time_ms == recalled.wall_ms) {
        setting.lasts_ms = setting.lasts_ms.saturating_add(lag_max_ms);
    }
    // And it may have passed over parents until then, which a clock that has gone back brings to life.
    if wall_ms.saturating_add(1000) < recalled.wall_ms.saturating_add(recalled.age_ms.unwrap_or(0)) {
        let hidden_ms = lifetime.oldest_alive_ms(recalled.expiry_ms.saturating_add(lag_max_ms));
        recalled.passed_over_ms = recalled.passed_over_ms.max(hidden_ms);
    }
}

/// A node that has never been told the time counts none of a reboot's downtime by the wall clock. It counts what the uptime
/// proves, as far as that clock bears it out. The clocks by which it has accepted stay, so it still denies none of that.
pub(super) fn add_least_downtime(saved: &mut Saved, least_ms: u64, wall_ms: u64) {
    if saved.evidence.told == Told::Never {
        let passed_ms = least_ms.min(wall_ms.saturating_sub(saved.evidence.wall_ms));
        let own = saved
            .evidence
            .testimonies
            .iter_mut()
            .filter(|it| matches!(it.source, TimeSource::Own | TimeSource::Uptime));
        own.map(|it| &mut it.time_ms).chain(&mut saved.time_ms).for_each(|it| *it = it.saturating_add(passed_ms));
    }
}

/// When the last run last wrote its pool's watermark. Call it before the pool is opened, which writes that too.
pub(crate) fn last_synced_ms(data_dir: &Path) -> Option<u64> {
    let about = std::fs::metadata(data_dir.join(crate::POOL_FOLDER).join(tidewire_store::WATERMARK)).ok()?;
    Some(about.modified().ok()?.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
}

/// No client can have used a later stamp for anything that an earlier run has synced.
///
/// The record may be stale, and so may the time of a file. So it takes both to show that the last run ended before now.
pub(crate) fn latest_stamp_ms(saved: &Saved, synced_ms: Option<u64>, lifetime: &Lifetime, now_ms: u64) -> u64 {
    let Evidence { wall_ms, testimonies, age_ms, .. } = &saved.evidence;
    let times = testimonies.iter().map(|it| it.time_ms).chain([*wall_ms]);
    let recorded_ms =
        saved.went_down_ms.map(|it| times.fold(it, u64::max).saturating_add(2 * Evidence::lag_max_ms(lifetime)));
    let synced_ms = synced_ms.map(|it| it.saturating_add(if age_ms.is_some() { 0 } else { WRITE_BACK_MS }));
    let ended_ms = recorded_ms.zip(synced_ms).map_or(u64::MAX, |(recorded_ms, synced_ms)| recorded_ms.max(synced_ms));
    ended_ms.min(now_ms.max(saved.time_ms.unwrap_or(0))).saturating_add(2 * lifetime.max_clock_error_ms)
}

/// The earliest that it can be by the folder. The reckoning may be as far ahead as the clock, and then only peers know.
pub(super) fn earliest_ms(saved: &Saved) -> Option<u64> {
    let Evidence { certain_ms, testimonies, age_ms, .. } = &saved.evidence;
    let counts = |source| match source {
        TimeSource::Own | TimeSource::Synchronised | TimeSource::Uptime | TimeSource::Promise => false,
        TimeSource::Peers(_, Stance::Floor) => false,
        TimeSource::Peers(voters, _) => voters.are_outbound || voters.are_most,
    };
    let words = testimonies.iter().filter(|it| counts(it.source)).map(|it| it.time_ms);
    let times = words.chain([*certain_ms]);
    Some(times.map(|time_ms| time_ms.saturating_add(age_ms.unwrap_or(0))).fold(saved.time_ms?, u64::min))
}

/// Whether more is known of the time than that so much has `passed` since then. A word against the wall clock always is news,
/// since it counts from when it was last said.
pub(super) fn has_news(now: &Saved, then: &Saved, passed: Duration, lifetime: &Lifetime) -> bool {
    let passed_ms = passed.as_millis() as u64;
    let is_same = |now_ms: u64, then_ms: u64| {
        now_ms.abs_diff(then_ms.saturating_add(passed_ms)) <= Evidence::lag_max_ms(lifetime)
    };
    let is_reckoning_same = match (now.time_ms, then.time_ms) {
        (Some(now_ms), Some(then_ms)) => is_same(now_ms, then_ms),
        (now_ms, then_ms) => now_ms == then_ms,
    };
    let mut words =
        now.evidence.testimonies.iter().filter(|it| matches!(it.source, TimeSource::Peers(_, Stance::Against)));
    words.any(|it| it.time_ms.abs_diff(now.evidence.wall_ms) > lifetime.max_clock_error_ms)
        || !is_reckoning_same
        || is_news(&now.evidence, &then.evidence, is_same)
}

/// Whether this says more than that time has passed since the other. `is_same` compares a time of each.
fn is_news(now: &Evidence, then: &Evidence, is_same: impl Fn(u64, u64) -> bool) -> bool {
    let covers = |then: &Testimony, now: &Testimony| then.source == now.source && is_same(now.time_ms, then.time_ms);
    // Hiding stands still while the wall clock makes up for a small step back.
    let has_stopped = now.expiry_ms > now.wall_ms && now.expiry_ms > then.expiry_ms;
    has_stopped
        || now.told != then.told
        || !is_same(now.wall_ms, then.wall_ms)
        || now.testimonies.iter().any(|now| !then.testimonies.iter().any(|then| covers(then, now)))
        || then.testimonies.iter().any(|then| !now.testimonies.iter().any(|now| covers(then, now)))
}

/// As far as the wall clock bears it out, unless that lags by more than clocks differ and drift: then it has been set back.
fn after_downtime(saved_ms: u64, downtime_ms: u64, wall_ms: u64, lifetime: &Lifetime) -> u64 {
    let surely_ms = saved_ms.saturating_add(downtime_ms - downtime_ms / DRIFT_DIVISOR);
    let is_set_back = surely_ms.saturating_sub(wall_ms) > lifetime.max_clock_error_ms.max(1000);
    if is_set_back { surely_ms } else { saved_ms + downtime_ms.min(wall_ms.saturating_sub(saved_ms)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_was_set_back_during_the_downtime_does_not_cut_that_short() {
        let time_ms = |wall_ms| after_downtime(1_000_000, 3_600_000, wall_ms, &Lifetime::default());
        assert_eq!(
            [1_600_000, 4_500_000, 4_600_000, 9_000_000].map(time_ms),
            [4_596_400, 4_500_000, 4_600_000, 4_600_000]
        );
    }
}
