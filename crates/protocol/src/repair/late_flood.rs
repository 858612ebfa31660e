//! How far a late flood has got. The repair keeps behind that.
//!
//! Stamps normally leave the flood after [`FLOOD_TIME`](crate::types::range::FLOOD_TIME). When processors or lines are short, most
//! transactions take longer. Comparing their slices then costs several times what relaying them does, and pulls bring what the
//! flood is about to. Both make the flood later still.
//!
//! Whoever can make up a heavy flood of old stamps, or starve the node, delays the repair of a miss by [`DELAY_MAX`] at most.

use tidewire_transaction::Slice;

use crate::SliceRange;
use crate::context::pace::Conditions;
use crate::holdings::Arrivals;
use crate::types::range::{BUCKET, FLIGHT_TIME, SEEN_FOR};

/// In slices. Peers have forgotten the short IDs of anything later.
const DELAY_MAX: u64 = SEEN_FOR.as_millis() as u64 / Slice::MS;
/// The flood is late once this share of it is. Wrong clocks scatter their stamps too widely for that.
const LATE_SHARE: f64 = 0.125;
/// And so many a second, since fewer are cheap to compare: with processor time to spare, and without.
const LATE_RATES_MIN: [f64; 2] = [8000.0, 1000.0];
/// The oldest one in so many are stragglers, which hold nothing up.
const STRAGGLERS_ONE_IN: u64 = 64;

/// The slices that the flood is still filling, up to the end of the `live` zone, if it is late.
pub(super) fn slices(arrivals: &Arrivals, live: SliceRange, conditions: Conditions) -> Option<SliceRange> {
    let past = SliceRange { start: Slice(live.start.0.saturating_sub(DELAY_MAX)), end: live.start };
    let late: u64 = arrivals.by_bucket(past).map(|(_, count)| count).sum();
    let rate_min = (LATE_SHARE * conditions.rate).max(LATE_RATES_MIN[usize::from(conditions.is_strained())]);
    if (late as f64) < rate_min * FLIGHT_TIME.as_secs_f64() {
        return None;
    }
    let mut older = 0;
    let (first, _) = arrivals.by_bucket(past).find(|(_, count)| {
        older += count;
        older > late / STRAGGLERS_ONE_IN
    })?;
    Some(SliceRange { start: Slice(first.start.0 / BUCKET * BUCKET), ..live })
}

#[cfg(test)]
mod tests {
    use tidewire_transaction::{Entry, TransactionId};

    use super::*;
    use crate::context::pace::Pace;
    use crate::testing::*;
    use crate::types::range::live_at;

    /// The seconds that are left to a flood of this rate, if so many have just come that were so many seconds old.
    fn seconds(rate: f64, is_short_of_time: bool, late: &[(usize, u64)]) -> Option<u64> {
        let mut arrivals = Arrivals::default();
        for &(count, age) in late {
            let id = TransactionId { created_ms: START_MS - 1000 * age, hash: [0; 32] };
            (0..count).for_each(|_| arrivals.add(at(0), &Entry { id, position: 0, size: 0 }));
        }
        let ([is_overloaded, is_flood_slow, are_requests_delayed, is_recovering], pace) = ([false; 4], Pace::Prompt);
        let conditions = Conditions {
            is_short_of_time,
            is_delay_reported: false,
            is_in_crowd: false,
            is_overloaded,
            is_flood_slow,
            are_requests_delayed,
            pace,
            is_recovering,
            rate,
        };
        slices(&arrivals, live_at(START_MS), conditions).map(|it| (START_MS - it.start.start_ms()) / 1000)
    }

    #[test]
    fn the_repair_keeps_behind_the_bulk_of_a_flood_but_not_behind_stragglers_or_very_old_stamps() {
        assert_eq!(seconds(50_000.0, false, &[(40_000, 4), (100, 9), (30_000, 20)]), Some(4));
    }

    #[test]
    fn a_light_flood_holds_it_up_only_on_a_node_that_is_short_of_time() {
        assert_eq!([false, true].map(|is_short| seconds(7000.0, is_short, &[(10_000, 4)])), [None, Some(4)]);
        assert_eq!(seconds(100_000.0, true, &[(10_000, 4)]), None);
    }
}
