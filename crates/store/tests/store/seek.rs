//! Starting at a time.

use tidewire_store::{Config, Store};
use tidewire_transaction::Lifetime;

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
fn a_clock_that_was_set_back_hides_nothing_admitted_since_it_last_reached_the_time() {
    let mut store = open(&SimulatedDisk::default());
    admit_at(&mut store, (0..1500).chain(200..1700));
    for time in (250..1700).step_by(97) {
        assert!(times_from(&store, time).ends_with(&Vec::from_iter(time..1700)), "from {time}");
    }
}
