//! A clock that is wrong for a while.

use std::num::NonZeroU64;

use tidewire_store::Room;
use tidewire_transaction::Slice;

use crate::simulated::SimulatedDisk;
use crate::support::*;

const WRONG_MS: u64 = START_MS + 100 * SPAN_MS;

#[test]
fn opening_with_a_clock_far_ahead_hides_everything_and_deletes_nothing() {
    let disk = SimulatedDisk::default();
    let held = fill(&mut open(&disk, START_MS), START_MS, 1_000, 400);
    let mut store = open(&disk, WRONG_MS);
    store.expire_before(Slice(0));
    store.tidy().unwrap();
    assert_holds(&store, &[]);
    assert!(!store.contains(held[0].id()).unwrap());
    assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);

    let mut follower = store.reader().admissions(None, NonZeroU64::MIN);
    assert_eq!(drain(&mut follower), []);
    store.hide_before(floor_at(START_MS));
    assert_holds(&store, &held);
    assert_eq!(drain(&mut follower), admissions(&store, None));
}

#[test]
fn what_is_only_hidden_is_not_deleted_even_when_the_room_is_needed() {
    let disk = SimulatedDisk::default();
    let held = fill(&mut open(&disk, START_MS), START_MS, 62, 60_000);
    let mut store = open(&disk, WRONG_MS);
    store.expire_before(Slice(0));
    store.tidy().unwrap();
    assert_ne!(store.room(), Room::Plenty);
    assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
    store.expire_before(floor_at(WRONG_MS));
    store.tidy().unwrap();
    assert_eq!(store.room(), Room::Plenty);
}

#[test]
fn a_floor_that_falls_below_what_was_deleted_finds_the_rest_and_takes_the_lost_again() {
    let disk = SimulatedDisk::default();
    let held = fill(&mut open(&disk, START_MS), START_MS, 1_000, 400);
    let mut store = open(&disk, START_MS);
    store.expire_before(floor_at(START_MS + SPAN_MS + 500));
    store.tidy().unwrap();
    store.hide_before(floor_at(START_MS));

    let (mut expected, deleted): (Vec<_>, Vec<_>) =
        held.into_iter().partition(|held| store.contains(held.id()).unwrap());
    assert!(expected.len() >= 500 && !deleted.is_empty());
    for transaction in deleted {
        store.insert(&transaction, START_MS);
        expected.push(transaction);
    }
    store.tidy().unwrap();
    assert_holds(&store, &expected);
}

#[test]
fn a_cursor_given_out_by_a_wrong_clock_skips_nothing_that_it_hid() {
    let disk = SimulatedDisk::default();
    let mut held = fill(&mut open(&disk, START_MS), START_MS, 10, 400);
    let mut store = open(&disk, WRONG_MS);
    held.extend(fill(&mut store, WRONG_MS, 10, 400));
    let cursor = admissions(&store, None)[4].cursor.to_string().parse().ok();
    assert_eq!(admitted(&store, cursor), held[15..]);
    drop(store);
    assert_eq!(admitted(&open(&disk, START_MS), cursor), held);
}

#[test]
fn what_is_hidden_is_kept_for_peers_alone_until_it_is_dead() {
    let mut store = open(&SimulatedDisk::default(), START_MS);
    let held = fill(&mut store, START_MS, 1_000, 400);
    let (entries, late) = (all_entries(&store), &held[999]);
    let (slice, summary) = (late.id().slice(), store.summary(late.id().slice()).unwrap());
    store.hide_before(floor_at(START_MS + 2 * SPAN_MS));
    // This rewrites a segment, so its survivors are no longer where their entries say.
    store.expire_before(held[900].id().slice());
    store.tidy().unwrap();

    assert_holds(&store, &[]);
    assert_eq!((store.contains(late.id()), store.reader().get(late.id())), (Ok(false), Ok(None)));
    assert_eq!((store.count(slice), store.summary(slice).unwrap().count), (0, 0));
    assert_eq!((store.kept().count(slice), store.kept().summary(slice)), (summary.count, Ok(summary)));
    assert_eq!(store.kept().first_slice_from(Slice(0)), Some(held[900].id().slice()));
    let kept: Vec<_> = held.iter().filter(|it| it.id().slice() >= held[900].id().slice()).cloned().collect();
    assert_eq!(store.reader().read(&entries), kept);

    store.expire_before(slice.next());
    assert_eq!((store.kept().count(slice), store.reader().read(&entries)), (0, Vec::new()));
}

#[test]
fn a_stream_that_starts_anew_for_what_was_hidden_is_not_skipped_past_it() {
    let mut store = open(&SimulatedDisk::default(), START_MS);
    let mut held = fill(&mut store, START_MS, 10, 200);
    held.extend(fill(&mut store, START_MS + 5_000, 10, 200));
    store.hide_before(floor_at(START_MS + SPAN_MS + 1_000));
    let mut stream = store.reader().admissions(None, std::num::NonZeroU64::MIN);
    assert_eq!(drain(&mut stream).len(), 10);
    store.hide_before(floor_at(START_MS));
    assert!(!stream.skip_to(store.reader().end()));
    assert!(drain(&mut stream).into_iter().map(|line| line.transaction).eq(held));
}
