//! A follower that moves from one pool to another.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::sync::Arc;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewire_store::{Admission, Checkpoint, Config, Passed, Progress, Store, Unread};
use tidewire_transaction::{Lifetime, Slice, Transaction, TransactionId};

use crate::simulated::SimulatedDisk;
use crate::support::{SPAN_MS, START_MS, admissions, fill, floor_at, open, seeded, transaction};

const HOUR_MS: u64 = 3_600_000;
const NOW_MS: u64 = START_MS + 2 * HOUR_MS;

/// One a second for two hours.
fn history() -> Vec<Transaction> {
    (0..7200).map(|second| transaction(START_MS + 1000 * second as u64, second, 100)).collect()
}

fn holding(transactions: &[Transaction]) -> Store {
    let config = Config { max_size: Config::SIZE_MIN, lifetime: Lifetime::default() };
    let mut store = Store::open_on(Box::new(SimulatedDisk::default()), config, NOW_MS).unwrap();
    transactions.iter().for_each(|transaction| _ = store.insert(transaction, NOW_MS));
    store.tidy().unwrap();
    store
}

/// That of a follower that has read all of it, by way of its text.
fn checkpoint(store: &Store) -> Arc<Checkpoint> {
    let (checkpoints, mut passed) = (store.reader().checkpoints(), Passed::default());
    checkpoints.take(NOW_MS).unwrap();
    let text = checkpoints.pass(&mut passed, store.reader().end()).unwrap().to_string();
    assert!(text.len() < 400);
    Arc::new(text.parse().unwrap())
}

/// What the follower is given there, and in how many steps.
fn take_over(
    store: &mut Store,
    checkpoint: Arc<Checkpoint>,
    meanwhile: impl FnOnce(&mut Store),
) -> (BTreeSet<TransactionId>, usize) {
    let (_, overlap) = store.reader().checkpoints().take_over(checkpoint).unwrap();
    meanwhile(store);
    let (mut stream, mut given) = (store.reader().admissions(None, NonZeroU64::MIN), BTreeSet::new());
    for steps in 1.. {
        let mut found = Vec::new();
        let progress = stream.read(&mut found);
        overlap.leave_out(&mut stream, &mut found);
        given.extend(found.iter().map(|admission| *admission.transaction.id()));
        if progress == Progress::CaughtUp {
            return (given, steps);
        }
    }
    unreachable!()
}

#[test]
fn all_that_the_first_pool_lacked_is_given_whatever_its_stamp_and_place_and_minutes_of_the_rest() {
    for seed in 0..20 {
        let (mut random, common) = (seeded(seed), history());
        let mut stray = |serial| transaction(random.random_range(START_MS..NOW_MS + HOUR_MS), serial, 50);
        let (only_first, only_second, later) = (stray(0), stray(1), stray(2));
        let first = holding(&[&common[..], &[only_first]].concat());
        let mut second = [&common[..], std::slice::from_ref(&only_second)].concat();
        second.shuffle(&mut random);
        let (given, _) = take_over(&mut holding(&second), checkpoint(&first), |store| _ = store.insert(&later, NOW_MS));
        assert!(given.contains(only_second.id()) && given.contains(later.id()), "seed {seed}");
        assert!(given.len() <= 2 + 2 * 260, "seed {seed}: {}", given.len());
    }
}

#[test]
fn expiry_and_the_flood_cost_seconds_and_the_segments_between_are_not_read() {
    let history = history();
    let (first, mut second) = (holding(&history[..7198]), holding(&history));
    second.expire_before(Slice::containing(START_MS + 10_000));
    let (given, steps) = take_over(&mut second, checkpoint(&first), |_| {});
    assert!(given.len() <= 10 && given.contains(history[7199].id()), "{}", given.len());
    assert!(second.reader().stats().segments >= 10 && steps <= 5, "{steps}");
}

#[test]
fn what_a_wrong_clock_hid_from_the_comparison_is_given_when_it_comes_back() {
    let history = history();
    let (first, mut second) = (holding(&[&history[..1], &history[3600..]].concat()), holding(&history));
    second.hide_before(history[3600].id().slice());
    let (given, _) = take_over(&mut second, checkpoint(&first), |store| store.hide_before(Slice(0)));
    assert!(history[1..3600].iter().all(|transaction| given.contains(transaction.id())));
}

#[test]
fn what_a_wrong_clock_hid_from_a_follower_is_given_at_another_pool() {
    let history = history();
    for is_put_right in [false, true] {
        let mut first = holding(&history);
        let (checkpoints, mut passed) = (first.reader().checkpoints(), Passed::default());
        checkpoints.take(NOW_MS).unwrap();
        first.expire_before(history[3600].id().slice());
        if is_put_right {
            first.hide_before(Slice(0));
        }
        let cursor = admissions(&first, None).last().unwrap().cursor;
        let Some(checkpoint) = checkpoints.pass(&mut passed, cursor) else {
            assert!(is_put_right);
            continue;
        };
        let (given, _) = take_over(&mut holding(&history), Arc::new(checkpoint.to_string().parse().unwrap()), |_| {});
        assert!(history[..3600].iter().all(|it| given.contains(it.id())) && given.len() <= 3600 + 260);
    }
}

#[test]
fn a_follower_is_given_no_checkpoint_that_covers_what_it_has_yet_to_read() {
    let history = history();
    let mut store = holding(&history[..10]);
    let checkpoints = store.reader().checkpoints();
    checkpoints.take(NOW_MS).unwrap();
    store.insert(&history[10], NOW_MS);
    checkpoints.take(NOW_MS).unwrap();
    let mut passed = Passed::default();
    for (count, line) in (1..).zip(admissions(&store, None)) {
        let checkpoint = checkpoints.pass(&mut passed, line.cursor).cloned();
        assert_eq!(checkpoint.is_some(), count >= 10);
        let Some(checkpoint) = checkpoint else { continue };
        let (given, _) = take_over(&mut holding(&history[..11]), checkpoint.into(), |_| {});
        assert_eq!(given.contains(history[10].id()), count == 10);
    }
}

#[test]
fn text_that_is_cut_or_padded_is_no_checkpoint() {
    let text = checkpoint(&holding(&history())).to_string();
    assert!((0..text.len()).all(|length| text[..length].parse::<Checkpoint>().is_err()));
    assert!(format!("{text}AAAAAAAA").parse::<Checkpoint>().is_err());
}

#[test]
fn a_checkpoint_that_comes_back_ahead_of_its_cursor_is_taken_over() {
    let store = holding(&history()[..10]);
    let (checkpoints, checkpoint) = (store.reader().checkpoints(), checkpoint(&store));
    assert!(checkpoints.resume(admissions(&store, None)[3].cursor, &checkpoint).is_none());
    assert!(checkpoints.resume(store.reader().end(), &checkpoint).is_some());
}

/// Whether it is only hidden, has been left out of a rewrite or has gone with its segment, and after a restart.
#[test]
fn the_pool_tells_exactly_behind_which_places_something_has_expired() {
    for (old, young) in [(3, 3), (100, 3), (100, 0)] {
        let disk = SimulatedDisk::default();
        let mut store = open(&disk, START_MS);
        fill(&mut store, START_MS + 5_000, young, 400);
        fill(&mut store, START_MS, old, 400);
        fill(&mut store, START_MS + 6_000, young, 400);
        let places: Vec<_> = admissions(&store, None).iter().map(|it| it.cursor.position()).collect();
        let assert_tells = |store: &Store| {
            for (read, &after) in (1..).zip(&places) {
                let unread = Unread { after, admitted_from_ms: 0, stamped_from: Slice(0) };
                assert_eq!(store.reader().has_any_expired(unread), read < young + old, "{read} of {old}, {young}");
                assert!(
                    !store
                        .reader()
                        .has_any_expired(Unread { stamped_from: Slice::containing(START_MS + 999), ..unread })
                );
            }
        };
        let later_ms = START_MS + SPAN_MS + 1_000;
        store.hide_before(floor_at(later_ms));
        assert_tells(&store);
        for _ in 0..2 {
            drop(store);
            store = open(&disk, later_ms);
            assert_tells(&store);
            store.expire_before(floor_at(later_ms));
            store.tidy().unwrap();
            assert_tells(&store);
        }
    }
}

#[test]
fn a_new_follower_is_not_dated_by_a_checkpoint_from_before_it_began() {
    let mut store = open(&SimulatedDisk::default(), START_MS);
    let checkpoints = store.reader().checkpoints();
    for at_ms in [START_MS, START_MS + 5_000] {
        fill(&mut store, at_ms, 1, 400);
        checkpoints.take(at_ms).unwrap();
    }
    let mut passed = Passed::nothing(Checkpoint::of_nothing(START_MS + 7_000).into());
    let is_of_nothing = |line: &Admission| checkpoints.pass(&mut passed, line.cursor).unwrap().is_of_nothing();
    assert!(admissions(&store, None).iter().map(is_of_nothing).eq([true, false]));
}

/// W168.
#[test]
fn a_pool_tells_whether_what_has_expired_since_anothers_checkpoint_was_in_that_one() {
    let history = history();
    let without = |gone: std::ops::Range<usize>| [&history[..gone.start], &history[gone.end..]].concat();
    let mut second = holding(&history);
    // This has it keep each slice's summary, as comparing it with a peer's does.
    checkpoint(&second);
    second.expire_before(history[1800].id().slice());
    second.tidy().unwrap();
    for (gone, has_missed) in [(0..0, false), (900..901, true), (0..1000, true), (0..7200, true), (3000..7200, false)] {
        let checkpoint = checkpoint(&holding(&without(gone.clone())));
        assert_eq!(second.reader().may_have_had_more(&checkpoint), Ok(has_missed), "{gone:?}");
    }

    // One that has long been behind dates its checkpoint in the past, and its follower had what has expired there since.
    let mut first = holding(&history);
    first.expire_before(history[600].id().slice());
    first.tidy().unwrap();
    assert_eq!(second.reader().may_have_had_more(&checkpoint(&first)), Ok(false));
}

#[test]
fn and_after_a_restart_that_it_may_not_have_been() {
    let (history, disk) = (history(), SimulatedDisk::default());
    let config = Config { max_size: Config::SIZE_MIN, lifetime: Lifetime::default() };
    let mut second = Store::open_on(Box::new(disk.clone()), config, NOW_MS).unwrap();
    history.iter().for_each(|transaction| _ = second.insert(transaction, NOW_MS));
    second.expire_before(history[1800].id().slice());
    second.tidy().unwrap();
    drop(second);
    let second = Store::open_on(Box::new(disk), config, NOW_MS).unwrap();
    assert_eq!(second.reader().may_have_had_more(&checkpoint(&holding(&history[1800..]))), Ok(true));
}
