//! Which stamps are compared, and by which method.
//!
//! Stamps near the present are the flood's. All others go by the hash tree, which costs next to nothing while they do not change.
//! Where transactions are [in flight](crate::holdings::Arrivals) they go by sums, which need no hashing anew, and are answered
//! with parities.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::Scope;
use crate::SliceRange;
use crate::holdings::Arrivals;
use crate::types::range::{BUCKET, live_at};
use crate::wire::{Method, Query};

/// The newest zone has so many slices, and up to a bucket more. A probe of each of 32 peers falls within it.
const NEWEST_SLICES: u64 = 40;
/// So many more are young, which makes about 12 s in all.
const YOUNG_SLICES: u64 = 7 * BUCKET;
/// So many in flight make it unlikely that two nodes agree.
const NOISY_FROM: u64 = 3;

const _: () = assert!(NEWEST_SLICES + BUCKET <= Query::SLICES_MAX, "an echo must describe the newest zone by slices");

#[derive(Clone, Copy)]
pub(crate) struct Zones {
    pub now_ms: u64,
    /// The flood is given so much longer than usual, for a late [mark](super::mark).
    pub lag: Duration,
}

impl Zones {
    pub fn at(now_ms: u64) -> Self {
        Self { now_ms, lag: Duration::ZERO }
    }

    /// As they were so long ago.
    pub fn before(&self, time: Duration) -> Self {
        Self { now_ms: self.now_ms.saturating_sub(time.as_millis() as u64), ..*self }
    }

    /// The slices that are left to the flood.
    pub fn live(&self) -> SliceRange {
        SliceRange { start: live_at(self.before(self.lag).now_ms).start, ..live_at(self.now_ms) }
    }

    /// Those that it has just left, where most of its misses are.
    pub fn newest(&self) -> SliceRange {
        let end = self.live().start;
        SliceRange { start: Slice(end.0.saturating_sub(NEWEST_SLICES) / BUCKET * BUCKET), end }
    }

    /// Those that a slow flood may still be filling.
    pub fn young(&self) -> SliceRange {
        SliceRange { start: Slice(self.newest().start.0.saturating_sub(YOUNG_SLICES)), ..self.live() }
    }

    /// Whether transactions are in flight beyond the newest zone.
    pub fn is_noisy(&self, arrivals: &Arrivals) -> bool {
        is_noisy(self.newest().complement().into_iter().flat_map(|it| arrivals.by_bucket(it)))
    }

    /// The ranges of a comparison, in order, within the `span` that both ends hold.
    pub(super) fn queries(&self, scope: Scope, span: SliceRange, arrivals: &Arrivals) -> Vec<Query> {
        let (newest, live, reach) = (self.newest(), self.live(), Query::SUM_WIDTH_MAX - BUCKET);
        let past = SliceRange { start: Slice(live.start.0.saturating_sub(reach) / BUCKET * BUCKET), end: live.start };
        let future = SliceRange { start: live.end, end: Slice(live.end.0 + reach) };
        let (mut start, mut end, mut method) = (newest.start, live.end, Method::Tree);
        if is_noisy(arrivals.by_bucket(past).chain(arrivals.by_bucket(future))) {
            // Only a range that is too wide to be answered by slices gets parities.
            let wide = Slice(live.start.0.saturating_sub(Query::SLICES_MAX + 1) / BUCKET * BUCKET);
            let first = arrivals.by_bucket(past).next().filter(|_| scope != Scope::Newest);
            (start, method) = (first.map_or(wide, |(it, _)| it.start.min(wide)), Method::Sum);
            let wide = Slice(live.end.0 + Query::SLICES_MAX + 1);
            end = arrivals.by_bucket(future).next_back().map_or(end, |(it, _)| it.end.max(wide));
        }
        let zones = [
            (SliceRange { end: start, ..span }.within(span), Method::Tree, Scope::All),
            (SliceRange { start, end: live.start }.within(span), method, Scope::Newest),
            (live, Method::Tree, Scope::Proof),
            (SliceRange { start: live.end, end }.within(span), method, Scope::All),
            (SliceRange { start: end, ..span }.within(span), Method::Tree, Scope::All),
        ];
        let wanted = zones.into_iter().filter(|&(range, _, least)| scope >= least && range.width() > 0);
        wanted.map(|(range, method, _)| Query { range, method }).collect()
    }
}

fn is_noisy(buckets: impl Iterator<Item = (SliceRange, u64)>) -> bool {
    buckets.take(NOISY_FROM as usize).map(|(_, count)| count).sum::<u64>() >= NOISY_FROM
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::*;
    use crate::types::range::FLIGHT_TIME;
    use tidewire_transaction::Entry;

    fn arrivals(slices: &[Slice]) -> Arrivals {
        let mut arrivals = Arrivals::default();
        for &slice in slices {
            arrivals.add(at(0), &Entry { id: *transaction(slice, 0).id(), position: 0, size: 0 });
        }
        arrivals
    }

    #[test]
    fn late_stamps_are_in_flight_for_a_while() {
        let (zones, late) = (Zones::at(START_MS), slice_before(1000));
        let mut arrivals = arrivals(&[late; NOISY_FROM as usize]);
        assert_eq!((arrivals.in_flight(late), zones.is_noisy(&arrivals)), (NOISY_FROM, true));
        arrivals.tick(at(1) + FLIGHT_TIME);
        assert_eq!((arrivals.in_flight(late), zones.is_noisy(&arrivals)), (0, false));
    }

    proptest! {
        #[test]
        fn a_comparison_of_all_covers_the_span_but_for_the_floods_slices(
            now_ms in prop_oneof![0..10_000u64, START_MS..START_MS + 10_000],
            lag_ms in prop_oneof![Just(0), 0..8000u64],
            (before, after) in (0..5000u64, 1..5000u64),
            offsets in prop::collection::vec(-4000..4000i64, 0..6),
        ) {
            let (zones, now) = (Zones { now_ms, lag: ms(lag_ms) }, Slice::containing(now_ms));
            let span = SliceRange { start: Slice(now.0.saturating_sub(before)), end: Slice(now.0 + after) };
            let late = Vec::from_iter(offsets.into_iter().map(|it| Slice(now.0.saturating_add_signed(it))));
            let queries = zones.queries(Scope::All, span, &arrivals(&late));
            let covered = queries.iter().flat_map(|query| query.range.slices());
            prop_assert!(covered.eq(span.slices().filter(|&slice| !zones.live().contains(slice))));
            let is_lawful = |query: &Query| query.method != Method::Sum || query.range.width() <= Query::SUM_WIDTH_MAX;
            prop_assert!(queries.iter().all(is_lawful));
        }
    }
}
