use proptest::prelude::*;

use super::*;
use crate::testing::*;

const CLOCK_ERROR: Duration = Duration::from_secs(120);

fn zones_at(unix_ms: u64, late_stamps: usize) -> Zones {
    let mut zones = Zones::default();
    zones.tick(at(0), unix_ms);
    (0..late_stamps).for_each(|_| zones.arrived(at(0), Slice(Slice::containing(unix_ms).0 + 1000)));
    zones
}

#[test]
fn a_late_stamp_is_in_flight_for_a_while_and_a_timely_one_never() {
    let (mut zones, late, timely) = (zones_at(START_MS, 0), slice_before(1000), slice_before(0));
    (0..NOISY_FROM).for_each(|_| [late, timely].into_iter().for_each(|slice| zones.arrived(at(0), slice)));
    assert_eq!((zones.in_flight(late), zones.in_flight(timely), zones.is_noisy()), (NOISY_FROM as u64, 0, true));
    zones.tick(at(1) + FLIGHT_TIME, START_MS);
    assert_eq!((zones.in_flight(late), zones.is_noisy()), (0, false));
}

#[test]
fn late_stamps_in_a_stuffed_slice_are_compared_by_the_tree() {
    let (zones, span) = (zones_at(START_MS, NOISY_FROM), SliceRange { start: Slice(0), end: SliceRange::END_MAX });
    for is_stuffed in [false, true] {
        let queries = zones.queries(span, CLOCK_ERROR, Depth::Hashes, |_| is_stuffed);
        assert_eq!(queries.iter().all(|query| query.method == Method::Tree), is_stuffed);
    }
}

#[test]
fn a_shallow_probe_is_one_zone_that_an_echo_describes_by_slices() {
    let zones = zones_at(START_MS, NOISY_FROM);
    let queries =
        zones.queries(SliceRange { start: Slice(0), end: SliceRange::END_MAX }, CLOCK_ERROR, Depth::Newest, |_| false);
    assert!(matches!(queries[..], [query] if query.is_narrow() && query.range.end == zones.live().start));
}

proptest! {
    #[test]
    fn a_deep_probe_covers_the_span_but_for_the_floods_slices(
        unix_ms in prop_oneof![0..10_000u64, START_MS..START_MS + 10_000],
        (before, after, clock_error_ms) in (0..5000u64, 1..5000u64, 0..1_000_000u64),
        is_noisy: bool,
        depth in prop_oneof![Just(Depth::Counts), Just(Depth::Hashes)],
    ) {
        let (zones, now) = (zones_at(unix_ms, if is_noisy { NOISY_FROM } else { 0 }), Slice::containing(unix_ms));
        let span = SliceRange { start: Slice(now.0.saturating_sub(before)), end: Slice(now.0 + after) };
        let queries = zones.queries(span, ms(clock_error_ms), depth, |_| false);
        let covered = queries.iter().flat_map(|query| query.range.slices());
        prop_assert!(covered.eq(span.slices().filter(|&slice| !zones.live().contains(slice))));
        let is_lawful = |query: &Query| query.method != Method::Sum || query.range.width() <= Query::SUM_WIDTH_MAX;
        prop_assert!(queries.iter().all(is_lawful));
    }
}
