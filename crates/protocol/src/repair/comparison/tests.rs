use tidewire_transaction::Transaction;

use super::*;
use crate::holdings::Source;
use crate::testing::*;

/// The peer counts one in each of the first two buckets, and a backlog in the fourth. Returns which of them are followed.
fn followed(awaited_bucket: Option<u64>) -> Vec<u64> {
    let Bench { mut context, mut holdings, .. } = Bench::new(0);
    let start = Slice(slice_before(1000).0 / BUCKET * BUCKET);
    if let Some(bucket) = awaited_bucket {
        let parent = *transaction(Slice(start.0 + bucket * BUCKET), 0).id();
        let source = Source { link: ALICE, is_pulled: true, is_fetched: false, is_flooded: false, seen_index: None };
        holdings.orphans.add(&Transaction::new(START_MS, &[parent], &[]).unwrap(), parent, source, context.now);
    }
    let query = Query { range: SliceRange { start, end: Slice(start.0 + 5 * BUCKET) }, method: Method::Count };
    let mut comparison = Comparison::new(context.now, Depth::Counts, vec![query], None);
    let progress = &Progress::default();
    let reach = Reach {
        link: crate::LinkId(0),
        claimed: None,
        slices: 0,
        progress,
        is_catching_up: true,
        is_for_readiness: false,
        open: &[],
        unconfirmed: &[],
    };
    let counts = vec![Parts::Counts(vec![1, 1, 0, 100, 100])];
    comparison.advance(&mut context, (&mut holdings, &Zones::default()), &NAMING.salt, counts, reach).unwrap();
    comparison.queries.iter().map(|it| (it.range.start.0 - start.0) / BUCKET).collect()
}

#[test]
fn a_backlog_goes_before_a_small_difference_unless_orphans_wait_for_a_parent_there() {
    assert_eq!(followed(None), [3, 4]);
    assert_eq!(followed(Some(2)), [3, 4]);
    assert_eq!(followed(Some(1)), [1, 3, 4]);
}
