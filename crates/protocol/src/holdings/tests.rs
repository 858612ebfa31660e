use super::*;
use crate::testing::*;

fn hashes(count: usize) -> Vec<u64> {
    transactions(slice_before(0), count).iter().map(|it| NAMING.long_id(it.id())).collect()
}

fn fingerprint_of<'a>(hashes: impl IntoIterator<Item = &'a u64>) -> Fingerprint {
    let (count, sum) = hashes.into_iter().fold((0, 0u64), |(count, sum), &hash| (count + 1, sum.wrapping_add(hash)));
    fingerprint(count, sum)
}

#[test]
fn what_the_node_had_at_any_earlier_moment_is_a_subset() {
    let ours = hashes(100);
    assert!((0..=100).all(|count| is_subset(fingerprint_of(&ours[..count]), &ours)));
}

#[test]
fn so_is_the_same_with_the_last_few_overtaken() {
    let ours = hashes(100);
    assert!(is_subset(fingerprint_of(ours[..50].iter().chain([&ours[52], &ours[55]])), &ours));
}

#[test]
fn a_set_with_anything_else_in_it_is_not() {
    let all = hashes(101);
    let (foreign, ours) = all.split_last().unwrap();
    assert!((0..=100).all(|count| !is_subset(fingerprint_of(ours[..count].iter().chain([foreign])), ours)));
    assert!(!is_subset(Fingerprint { count: u64::MAX, hash: 0 }, ours));
}

/// Or a few bytes would buy an answer about thousands of slices.
#[test]
fn describing_an_empty_slice_is_not_free() {
    let mut holdings = Bench::new(0).holdings;
    holdings.slice_fingerprint(slice_before(0), &NAMING.salt).unwrap();
    assert!(holdings.take_work() > 0);
}

#[test]
fn a_wide_sum_stops_at_its_budget_and_goes_on_from_there_the_next_time() {
    let mut holdings = Bench::new(0).holdings;
    (1..=100).flat_map(|age| transactions(slice_before(age), 100)).for_each(|it| _ = holdings.admit(&it, START_MS));
    let query = Query { range: SliceRange { start: slice_before(100), end: slice_before(0) }, method: Method::Sum };
    let budget = 60 * 100 * price::ENTRY;
    let answers = [(); 2].map(|()| {
        holdings.limit_work(Some(budget));
        let count = holdings.fingerprint(query, &NAMING.salt).map(|it| it.count);
        assert!(holdings.take_work() <= budget + price::SLICE);
        count
    });
    assert_eq!(answers, [Err(Unreadable), Ok(10_000)]);
}

/// A node that has these in its pool.
fn holding(all: &[Transaction]) -> Holdings<crate::MemoryPool> {
    let mut holdings = Bench::new(0).holdings;
    all.iter().for_each(|it| _ = holdings.admit(it, START_MS));
    holdings
}

#[test]
fn a_slice_that_is_compared_as_it_grows_has_each_key_salted_once_for_a_link() {
    let (slice, salts) = (slice_before(1), [Salt([1, 2]), Salt([1, 3])]);
    let all = transactions(slice, 100);
    let mut holdings = holding(&all[..50]);
    for count in 51..=100 {
        holdings.admit(&all[count - 1], START_MS);
        for salt in &salts {
            let fresh = holding(&all[..count]).slice_fingerprint(slice, salt);
            assert_eq!(holdings.slice_fingerprint(slice, salt), fresh);
        }
    }
    assert_eq!(holdings.hashed, salts.len() * all.len());
}

#[test]
fn no_sum_outlasts_the_damage_of_its_slice() {
    let (slice, salt) = (slice_before(1), &NAMING.salt);
    let all = transactions(slice, 100);
    let (mut holdings, mut other) = (holding(&all[..50]), holding(&all[50..]));
    holdings.slice_fingerprint(slice, salt).unwrap();
    let expected = other.slice_fingerprint(slice, salt);
    holdings.pool = other.pool;
    holdings.damaged(slice);
    assert_eq!(holdings.slice_fingerprint(slice, salt), expected);
}

#[test]
fn a_bucket_that_is_compared_as_it_grows_is_read_once_for_a_link() {
    let (start, salt) = (Slice(slice_before(20).0 / BUCKET * BUCKET), &NAMING.salt);
    let query = Query { range: SliceRange { start, end: Slice(start.0 + BUCKET) }, method: Method::Sum };
    let all = transactions(start, 400);
    let mut holdings = holding(&all[..50]);
    holdings.fingerprint(query, salt).unwrap();
    holdings.take_work();
    for count in 51..=all.len() {
        holdings.admit(&all[count - 1], START_MS);
        assert_eq!(holdings.fingerprint(query, salt), holding(&all[..count]).fingerprint(query, salt));
        assert_eq!(holdings.take_work(), price::RANGE + price::SLICE);
    }
}
