//! The bounds on what a store keeps in memory, leaves unsynced, and hands to a follower at once.

use std::num::NonZeroU64;

use tidewire_store::{Config, Progress, Room, Store};
use tidewire_transaction::Transaction;

use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

const MIB: usize = 1 << 20;
/// Sixteen of these are a mebibyte.
const LARGE: usize = Transaction::SIZE_MAX;

/// Its segments end at 32 MiB, so nothing here is synced for the sake of a new one.
fn open_roomy(disk: &SimulatedDisk, now_ms: u64) -> Store {
    Store::open_on(Box::new(disk.clone()), Config { max_size: 1 << 30, ..CONFIG }, now_ms).unwrap()
}

fn bytes_in_memory(store: &Store) -> usize {
    let recent = all_entries(store).into_iter().filter_map(|entry| store.reader().read_recent(&[entry]));
    recent.flatten().map(|transaction| transaction.size()).sum()
}

/// How many transactions each step gives a follower that starts from the beginning.
fn steps(store: &Store) -> Vec<usize> {
    let (mut follower, mut steps) = (store.reader().admissions(None, NonZeroU64::MIN), Vec::new());
    loop {
        let mut step = Vec::new();
        let progress = follower.read(&mut step);
        steps.extend(Some(step.len()).filter(|&count| count > 0));
        if progress == Progress::CaughtUp {
            return steps;
        }
    }
}

#[test]
fn what_waits_for_the_writer_is_counted_until_it_is_written_and_is_synced_once() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    disk.set_faults(Faults { frozen: true, ..Faults::default() });
    fill(&mut store, START_MS, 100, 400);
    let waiting = store.reader().stats();
    disk.set_faults(Faults::default());
    assert!((40_000..80_000).contains(&waiting.unwritten_bytes) && waiting.syncs == 0, "{waiting:?}");

    sync(&store).unwrap();
    store.tidy().unwrap();
    let after = store.reader().stats();
    assert_eq!((after.unwritten_bytes, after.syncs), (0, 1));
}

#[test]
fn relayed_transactions_are_written_unasked_and_synced_once_there_are_many() {
    let mut store = open_roomy(&SimulatedDisk::default(), START_MS);
    let reader = store.reader();
    for from_ms in [START_MS, START_MS + 100] {
        fill(&mut store, from_ms, 6 * 16, LARGE);
        eventually("all is written", || reader.stats().unwritten_bytes == 0);
    }
    assert_eq!(reader.stats().syncs, 0);
    fill(&mut store, START_MS + 200, 6 * 16, LARGE);
    eventually("it syncs", || reader.stats().syncs == 1);
}

#[test]
fn memory_keeps_the_last_eight_mebibytes_for_five_seconds() {
    let mut store = open_roomy(&SimulatedDisk::default(), START_MS);
    for (later_ms, count, kept) in [
        (0, 6 * 16, 6 * MIB..7 * MIB),
        (200, 6 * 16, 7 * MIB..8 * MIB),
        (4_000, 1, 7 * MIB..8 * MIB),
        (10_000, 1, LARGE..2 * LARGE),
    ] {
        fill(&mut store, START_MS + later_ms, count, LARGE);
        assert!(kept.contains(&bytes_in_memory(&store)), "{} B after {later_ms} ms", bytes_in_memory(&store));
        sync(&store).unwrap();
    }
}

#[test]
fn a_follower_is_given_half_a_megabyte_at_a_time_from_memory_and_from_the_disk() {
    let disk = SimulatedDisk::default();
    let mut store = open_roomy(&disk, START_MS);
    fill(&mut store, START_MS, 20, LARGE);
    assert_eq!(steps(&store), [8, 8, 4]);
    drop(store);
    let store = open_roomy(&disk, START_MS);
    store.tidy().unwrap();
    assert_eq!(steps(&store), [8, 8, 4]);

    let mut store = open_roomy(&SimulatedDisk::default(), START_MS);
    fill(&mut store, START_MS, 3_000, 20);
    assert_eq!(steps(&store), [2_048, 952]);
}

#[test]
fn a_follower_that_is_part_of_the_way_through_a_segment_skips_nothing_when_that_is_compacted() {
    let disk = SimulatedDisk::default();
    let mut store = open_roomy(&disk, START_MS);
    fill(&mut store, START_MS, 16, LARGE);
    let lasting = fill(&mut store, START_MS + 5_000, 16, LARGE);
    drop(store);

    let mut store = open_roomy(&disk, START_MS);
    store.tidy().unwrap();
    let mut follower = store.reader().admissions(None, NonZeroU64::MIN);
    follower.read(&mut Vec::new());
    store.expire_before(floor_at(START_MS + SPAN_MS + 1_000));
    store.tidy().unwrap();
    assert!(disk.size() < MIB + LARGE);
    let lines = drain(&mut follower);
    assert!(lines.iter().map(|line| &line.transaction).eq(&lasting));

    drop(store);
    assert_eq!(admitted(&open_roomy(&disk, START_MS + SPAN_MS + 1_000), Some(lines[3].cursor)), lasting[4..]);
}

#[test]
fn rows_that_are_sealed_no_longer_count_against_the_room() {
    let mut store = open_roomy(&SimulatedDisk::default(), START_MS);
    (0..170_000).for_each(|serial| _ = store.insert(&transaction(START_MS, serial, 0), START_MS));
    store.tidy().unwrap();
    assert_eq!((store.reader().stats().segments, store.room()), (2, Room::Plenty));
}

#[test]
fn a_follower_resumes_anywhere_in_a_compacted_segment_without_reading_it_from_its_start() {
    let disk = SimulatedDisk::default();
    let mut store = open_roomy(&disk, START_MS);
    fill(&mut store, START_MS, 32, LARGE);
    let lasting = fill(&mut store, START_MS + 5_000, 64, LARGE);
    drop(store);
    let mut store = open_roomy(&disk, START_MS);
    store.expire_before(floor_at(START_MS + SPAN_MS + 1_000));
    store.tidy().unwrap();
    assert!(disk.size() < 66 * LARGE);
    drop(store);

    let store = open_roomy(&disk, START_MS + SPAN_MS + 1_000);
    store.tidy().unwrap();
    for (line, next) in crate::support::admissions(&store, None).iter().zip(&lasting[1..]) {
        let mut found = Vec::new();
        store.reader().admissions(Some(line.cursor), NonZeroU64::MIN).read(&mut found);
        assert_eq!(found.first().map(|it| it.transaction.id()), Some(next.id()));
    }
}

#[test]
fn rows_that_are_kept_spare_the_reads_until_they_are_not_wanted_and_outlive_no_repair() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    store.keep_rows_in_memory(10_000);
    let held = fill(&mut store, START_MS, 2_000, 400);
    store.tidy().unwrap();
    let reads_to_find = |store: &Store, held: &[Transaction]| {
        let before = disk.reads();
        assert!(held.iter().all(|it| store.contains(it.id()) == Ok(true)));
        disk.reads() - before
    };
    assert!(disk.segments().len() > 4 && reads_to_find(&store, &held) < 10);
    let reads = disk.reads();
    assert_eq!((store.reader().ids(0..u64::MAX).count(), disk.reads()), (held.len(), reads));

    disk.tamper(&disk.segments()[0], |bytes| bytes[0] ^= 1);
    assert_eq!(store.reader().read_back(&[*held[0].id()]), [false]);
    store.tidy().unwrap();
    assert_eq!(store.contains(held[0].id()), Ok(false));

    store.keep_rows_in_memory(500);
    assert!(reads_to_find(&store, &held[1_500..]) < 10 && reads_to_find(&store, &held[1..=1_000]) >= 1_000);
}
