//! A folder and its backup go on to use the same numbers, for other transactions.

use tidewire_store::{Disk, Flaw};
use tidewire_transaction::Transaction;

use crate::copying::let_it_work;
use crate::damage::closed_pool;
use crate::simulated::{Image, SimulatedDisk};
use crate::support::*;
use crate::verify::findings;

/// Runs a copy of a folder, and gives it one more segment.
fn go_on(backup: &Image, stamp_ms: u64, count: usize, is_sealed: bool) -> (SimulatedDisk, String, Vec<Transaction>) {
    let disk = SimulatedDisk::holding(backup.clone());
    let held = fill(&mut open(&disk, START_MS), stamp_ms, count, 200);
    let name = disk.segments().pop().unwrap();
    is_sealed.then(|| open(&disk, START_MS).tidy().unwrap());
    (disk, name, held)
}

/// W193
#[test]
fn a_file_of_the_one_does_not_pass_for_the_others_at_a_start() {
    let backup = closed_pool(false).0.image();
    for (case, count) in (0..4).flat_map(|case| [10, 20, 30].map(|count| (case, count))) {
        let (other, name, theirs) = go_on(&backup, START_MS + 200, count, case & 1 > 0);
        let (disk, ..) = go_on(&backup, START_MS + 300, 20, case & 2 > 0);
        let cursor = admissions(&open(&SimulatedDisk::holding(disk.image()), START_MS), None).pop().unwrap().cursor;
        disk.tamper(&name, |bytes| *bytes = other.bytes(&name));
        assert!(findings(&disk).1.contains(&Flaw::Replaced), "{case}, {count}");
        let store = open(&disk, START_MS);
        let given = admitted(&store, Some(cursor));
        assert!(theirs.iter().all(|it| given.contains(it)), "a follower skips some: {case}, {count}");
        assert_eq!(store.reader().stats().damage_found, 1);
    }
}

#[test]
fn what_tells_them_apart_goes_with_its_segment() {
    let disk = closed_pool(true).0;
    let count =
        || disk.list().unwrap().iter().filter(|name| name.ends_with(".first") || name.ends_with(".sealed")).count();
    let mut store = open(&disk, START_MS);
    assert_eq!(count(), 2);
    store.expire_before(floor_at(START_MS + 2 * SPAN_MS));
    store.tidy().unwrap();
    assert_eq!(count(), 0);
}

/// W197. Earlier releases know no `.rest`, and enter whatever has a segment's name.
#[test]
fn a_file_that_has_no_place_in_the_log_does_not_get_one_by_a_run_of_an_earlier_release() {
    let (disk, name, held) = closed_pool(true);
    let whole = disk.try_remove(&name).unwrap();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS + 200, 1, 200);
    disk.create(&name).unwrap().write(0, &whole[..100]).unwrap();
    let_it_work(&mut store);
    let cursor = admissions(&store, None).pop().unwrap().cursor;
    drop(store);
    disk.remove(&name).and_then(|()| disk.create(&name)?.write(0, &whole)).unwrap();
    disk.remove("roll").and_then(|()| disk.create(&name.replace(".segment", "-100.count"))).unwrap();
    let given = admitted(&open(&disk, START_MS), Some(cursor));
    assert!(held.iter().all(|it| given.contains(it)), "a follower skips them");
}
