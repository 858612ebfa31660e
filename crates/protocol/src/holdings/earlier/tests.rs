use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_transaction::Transaction;

use super::*;
use crate::MemoryPool;
use crate::testing::*;

const SALT: Salt = Salt([7, 11]);

fn holding<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) -> Holdings<MemoryPool> {
    let mut holdings = Bench::new(0).holdings;
    transactions.into_iter().for_each(|it| _ = holdings.admit(it, START_MS));
    holdings
}

/// Whether a search, which is given so much at each tick, proves that `ours` has all of `theirs`. And how many ticks it takes.
fn search(
    query: Query,
    order: Order,
    (ours, pulled): (&[Transaction], &Pulled),
    theirs: &[Transaction],
) -> (bool, usize) {
    let theirs = holding(theirs).fingerprint(query, &SALT).unwrap();
    let (mut holdings, mut search) = (holding(ours), Search::new(query, SALT, theirs, order));
    (1..).find_map(|ticks| Some((search.advance(&mut holdings, pulled, &mut 10_000)?, ticks))).unwrap()
}

fn scattered(random: &mut ChaCha8Rng, range: SliceRange, count: usize) -> Vec<Transaction> {
    (0..count).map(|number| transaction(Slice(random.random_range(range.start.0..range.end.0)), number)).collect()
}

fn query(method: Method, width: u64) -> Query {
    Query { range: SliceRange { start: slice_before(width + 7), end: slice_before(7) }, method }
}

#[test]
fn each_choice_has_as_many_as_the_plain_one_and_they_are_few_enough() {
    assert!(CHOICES.iter().all(|choice| choice.count_ones() == PLAIN.count_ones()));
    assert!(CHOICES[0] == PLAIN && (CHOICES.len() + 8 * BRIEF) * 9_000_000 <= 1 << 32);
}

#[test]
fn an_earlier_set_is_found_though_some_came_out_of_turn_but_not_if_it_has_one_of_its_own() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let queries = [(Method::Sum, 1), (Method::Sum, 16), (Method::Tree, 16), (Method::Tree, 300), (Method::Tree, 9000)];
    for query in queries.map(|(method, width)| query(method, width)) {
        for size in [2, 5, 40, 150, 400] {
            let (ours, count) = (scattered(random, query.range, size), random.random_range(1..size));
            let mut theirs = ours.clone();
            let (from, to) = (count.saturating_sub(random.random_range(1..=64)), (count + 63).min(size - 1));
            match random.random_range(0..3) {
                0 => theirs[from..=count].rotate_left(1),
                1 => theirs[count - 1..=to].rotate_right(1),
                _ => theirs[count.saturating_sub(4)..size.min(count + 4)].reverse(),
            }
            theirs.truncate(count);
            assert!(search(query, Order::Admitted, (&ours, &Pulled::default()), &theirs).0, "{query:?}, {size}");
            let replaced = &mut theirs[random.random_range(0..count)];
            *replaced = transaction(replaced.id().slice(), size);
            assert!(Order::ALL.iter().all(|&order| !search(query, order, (&ours, &Pulled::default()), &theirs).0));
        }
    }
}

#[test]
fn each_order_finds_what_the_others_do_not_and_takes_its_time() {
    let query = query(Method::Tree, 500);
    let (ours, mut pulled) = (scattered(&mut ChaCha8Rng::seed_from_u64(1), query.range, 1000), Pulled::default());
    let is_pulled = |position: usize| position / 100 % 2 == 1;
    (0..1000).for_each(|position| pulled.note(position as u64, is_pulled(position)));
    let ahead = Vec::from_iter((0..1000).filter(|&at| at < 50 || is_pulled(at)).map(|at| ours[at].clone()));
    let older = Vec::from_iter(ours.iter().filter(|it| it.id().slice() < slice_before(200)).cloned());
    for (theirs, expected) in [&ahead[..], &ours[..600], &older].into_iter().zip(Order::ALL) {
        for order in Order::ALL {
            let (is_found, ticks) = search(query, order, (&ours, &pulled), theirs);
            assert!(is_found == (order == expected) && ticks > 50, "{order:?} for {expected:?}");
        }
    }
}

#[test]
fn the_last_that_were_pulled_of_two_slices_in_a_bucket_may_be_newer_than_the_fingerprint() {
    let (query, mut pulled) = (query(Method::Sum, BUCKET), Pulled::default());
    let ours = Vec::from_iter(query.range.slices().flat_map(|slice| (0..100).map(move |at| transaction(slice, at))));
    (0..ours.len()).for_each(|position| pulled.note(position as u64, true));
    let theirs = [&ours[..99], &ours[100..799], &ours[800..]].concat();
    assert!(search(query, Order::PulledFirst, (&ours, &pulled), &theirs).0);
}

#[test]
fn only_the_latest_runs_of_pulls_are_kept() {
    let (mut pulled, end) = (Pulled::default(), 4 * RUNS_MAX as u64);
    (0..end).for_each(|position| pulled.note(position, position % 3 > 0));
    assert_eq!(pulled.runs.len(), RUNS_MAX);
    assert!(!pulled.contains(1) && (end - 9..end).all(|position| pulled.contains(position) == (position % 3 > 0)));
}
