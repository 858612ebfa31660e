//! Starting at a time.

use tidewire_store::{Config, Disk, Store};
use tidewire_transaction::{Lifetime, Transaction};

use crate::simulated::SimulatedDisk;
use crate::support::{START_MS, admissions, sync, transaction};

/// Segments of 1 MiB, so that a search has both segments and their bytes to bisect.
fn open(disk: &SimulatedDisk) -> Store {
    Store::open_on(Box::new(disk.clone()), Config { max_size: 32 << 20, lifetime: Lifetime::default() }, START_MS)
        .unwrap()
}

/// Stamps have nothing to do with the times of admission.
fn admit_at(store: &mut Store, times: impl IntoIterator<Item = u64>) {
    for time in times {
        let serial = store.reader().stats().transactions as usize;
        store.insert(&transaction(START_MS + 997 * serial as u64 % 1000, serial, 2000), START_MS + time);
    }
    sync(store).unwrap();
}

fn times_from(store: &Store, time: u64) -> Vec<u64> {
    let found = admissions(store, Some(store.reader().before_time(START_MS + time).unwrap()));
    found.iter().map(|admission| admission.admitted_at_ms - START_MS).collect()
}

#[test]
fn a_stream_starts_with_the_first_admission_at_or_after_a_time() {
    let (disk, times) = (SimulatedDisk::default(), Vec::from_iter((0..3000).map(|serial| 100 + serial / 3 * 10)));
    let mut store = open(&disk);
    assert_eq!(times_from(&store, 0), []);
    admit_at(&mut store, times[..2000].to_vec());
    drop(store);
    store = open(&disk);
    admit_at(&mut store, times[2000..].to_vec());
    for time in (0..10_400).step_by(335) {
        assert_eq!(times_from(&store, time), times[times.partition_point(|&it| it < time)..], "from {time}");
    }
    let end = store.reader().end();
    admit_at(&mut store, [20_000]);
    assert_eq!(admissions(&store, Some(end)).len(), 1);
}

#[test]
fn a_clock_that_was_set_back_hides_nothing_admitted_since_it_first_reached_the_time() {
    let (disk, times) = (SimulatedDisk::default(), Vec::from_iter((0..1500).chain(200..1700)));
    let check = |store: &Store| {
        for time in (250..1700).step_by(97) {
            assert_eq!(
                times_from(store, time),
                times[times.iter().position(|&it| it >= time).unwrap()..],
                "from {time}"
            );
        }
    };
    let mut store = open(&disk);
    admit_at(&mut store, times.clone());
    check(&store);
    store.tidy().unwrap();
    drop(store);
    check(&open(&disk));
    // As an earlier release leaves them.
    disk.list().unwrap().iter().filter(|name| name.ends_with(".count")).for_each(|name| disk.tamper(name, Vec::clear));
    check(&open(&disk));
}

/// Fifty a second for a minute. From the 20th second to the 40th the clock is so far behind.
#[test]
fn nothing_is_skipped_if_the_clock_was_later_behind_for_a_while() {
    for behind_ms in [0, 60_000] {
        let (disk, config) = (SimulatedDisk::default(), Config { max_size: 4 << 20, lifetime: Lifetime::default() });
        let open = || Store::open_on(Box::new(disk.clone()), config, START_MS).unwrap();
        let mut store = open();
        for true_ms in (START_MS..START_MS + 60_000).step_by(20) {
            let clock_ms = true_ms - if (20_000..40_000).contains(&(true_ms - START_MS)) { behind_ms } else { 0 };
            store.insert(&Transaction::new(true_ms, &[], &[7; 400]).unwrap(), clock_ms);
        }
        store.close().unwrap();
        let store = open();
        assert_eq!(admissions(&store, Some(store.reader().before_time(START_MS + 10_000).unwrap())).len(), 2_500);
    }
}

#[test]
fn a_search_after_a_restart_reads_no_segment_through() {
    let disk = SimulatedDisk::default();
    admit_at(&mut open(&disk), 0..5000);
    open(&disk).tidy().unwrap();
    let (store, before) = (open(&disk), disk.reads());
    store.reader().before_time(START_MS + 4900).unwrap();
    assert!(disk.reads() - before <= disk.segments().len() + 8, "{}", disk.reads() - before);
}

#[test]
fn a_large_segment_whose_times_fall_is_not_bisected() {
    let (disk, config) = (SimulatedDisk::default(), Config { max_size: 1 << 30, lifetime: Lifetime::default() });
    let open = || Store::open_on(Box::new(disk.clone()), config, START_MS).unwrap();
    let mut store = open();
    for (serial, time) in (1_000..1_100).chain(0..1_000).enumerate() {
        store.insert(&transaction(START_MS, serial, 2_000), START_MS + time);
    }
    store.close().unwrap();
    for _ in 0..2 {
        let store = open();
        assert_eq!(admissions(&store, Some(store.reader().before_time(START_MS + 1_050).unwrap())).len(), 1_050);
        store.tidy().unwrap();
    }
}

#[test]
fn times_that_are_not_in_the_manifest_are_read_only_once() {
    let disk = SimulatedDisk::default();
    admit_at(&mut open(&disk), 0..5000);
    open(&disk).tidy().unwrap();
    disk.list().unwrap().iter().filter(|name| name.ends_with(".count")).for_each(|name| disk.tamper(name, Vec::clear));
    let reads = [0, 1].map(|_| {
        let store = open(&disk);
        let before = disk.reads();
        assert_eq!(store.reader().before_time(u64::MAX).unwrap().position(), store.reader().end().position());
        disk.reads() - before
    });
    assert!(reads[1] < reads[0] && reads[1] <= disk.segments().len(), "{reads:?}");
}
