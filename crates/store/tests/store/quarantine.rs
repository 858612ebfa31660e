//! What could not be read, or was away, may be the only copy. It is kept, and comes back at the end of the log.

use std::num::NonZeroU64;

use tidewire_store::{Disk, Progress, Store};
use tidewire_transaction::Transaction;

use crate::damage::{RECORD_SIZE, closed_pool};
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

fn quarantined(disk: &SimulatedDisk) -> usize {
    disk.list().unwrap().iter().filter(|name| name.ends_with(".quarantined")).count()
}

fn fail_file(disk: &SimulatedDisk, name: &str) {
    disk.set_faults(Faults { unreadable_files: [disk.inode(name)].into(), ..Faults::default() });
}

/// Plays the owner until no file is left in quarantine.
fn salvage(store: &mut Store, disk: &SimulatedDisk, now_ms: u64) {
    eventually("all is salvaged", || {
        store.expire_before(floor_at(now_ms));
        store.tidy().unwrap();
        quarantined(disk) == 0
    });
}

/// A running store that has given up all of its first segment.
fn robbed_by_reads() -> (SimulatedDisk, Store, Vec<Transaction>) {
    let (disk, name, held) = closed_pool(true);
    let mut store = open(&disk, START_MS);
    fail_file(&disk, &name);
    assert!(store.contains(held[0].id()).is_err());
    store.tidy().unwrap();
    assert_holds(&store, &[]);
    assert_eq!(store.take_damaged_slices().len(), 2);
    (disk, store, held)
}

#[test]
fn a_read_from_the_systems_cache_does_not_prove_that_the_disk_works() {
    let (disk, name, held) = closed_pool(true);
    let (store, inode) = (open(&disk, START_MS), disk.inode(&name));
    disk.set_faults(Faults { device_fails_reads: true, ..Faults::default() });
    disk.drop_caches();
    assert!(store.contains(held[0].id()).is_err());
    assert!(store.tidy().is_err() && store.contains(held[0].id()).is_err());

    disk.set_faults(Faults::default());
    assert_holds(&store, &held);
    assert_eq!((store.reader().stats().damage_found, disk.inode(&name)), (0, inode));
}

#[test]
fn what_was_given_up_comes_back_once_it_can_be_read() {
    let (disk, mut store, held) = robbed_by_reads();
    let (refetched, cursor) = (held[7].clone(), store.reader().end());
    store.insert(&refetched, START_MS);
    disk.set_faults(Faults::default());
    salvage(&mut store, &disk, START_MS);
    let expected = [&[refetched][..], &held[..7], &held[8..]].concat();
    assert_holds(&store, &expected);
    assert_eq!((admitted(&store, Some(cursor)), store.take_damaged_slices().len()), (expected, 2));
}

#[test]
fn no_loss_of_power_takes_what_could_not_be_read() {
    let (disk, name, mut held) = closed_pool(true);
    let disk = disk.recording();
    let mut store = open(&disk, START_MS);
    fail_file(&disk, &name);
    assert!(store.contains(held[0].id()).is_err());
    store.tidy().unwrap();
    disk.set_faults(Faults::default());
    salvage(&mut store, &disk, START_MS);
    held.sort_by_key(|transaction| *transaction.id());
    for (image, seed) in disk.history().iter().flat_map(|image| (0..4).map(move |seed| (image, seed))) {
        let store = open(&SimulatedDisk::holding(image.after_power_loss(0.5, &mut seeded(seed))), START_MS);
        let ids: Vec<_> = store.reader().ids(0..u64::MAX).map(Result::unwrap).collect();
        assert!(ids.iter().eq(held.iter().map(Transaction::id)) && store.reader().stats().transactions == 100);
    }
}

#[test]
fn opening_does_not_cut_off_what_it_cannot_read() {
    let (disk, name, held) = closed_pool(false);
    let sector = 90 * RECORD_SIZE / 512 * 512;
    disk.set_faults(Faults { unreadable: Some((disk.inode(&name), sector..usize::MAX)), ..Faults::default() });
    let store = open(&disk, START_MS);
    store.tidy().unwrap();
    assert_holds(&store, &held[..sector / RECORD_SIZE]);
    assert_eq!(store.reader().stats().damage_found, 1);
    drop(store);
    disk.set_faults(Faults::default());
    assert_holds(&open(&disk, START_MS), &held);
}

#[test]
fn what_a_wrong_clock_hides_stays_in_quarantine() {
    let (disk, mut store, held) = robbed_by_reads();
    store.hide_before(floor_at(START_MS + 100 * SPAN_MS));
    disk.set_faults(Faults::default());
    store.tidy().unwrap();
    assert_eq!(quarantined(&disk), 1);
    store.hide_before(floor_at(START_MS));
    salvage(&mut store, &disk, START_MS);
    assert_holds(&store, &held);
}

#[test]
fn a_file_that_can_never_be_read_counts_towards_the_pool_until_all_in_it_has_expired() {
    let (disk, mut store, _) = robbed_by_reads();
    for now_ms in [START_MS, START_MS + 2 * SPAN_MS - 1_000] {
        store.expire_before(floor_at(now_ms));
        store.tidy().unwrap();
        assert!(quarantined(&disk) == 1 && store.reader().stats().disk_bytes >= disk.size() as u64);
    }
    salvage(&mut store, &disk, START_MS + 3 * SPAN_MS);
}

#[test]
fn a_follower_is_given_what_comes_back_with_its_file_or_from_peers() {
    for (does_file_return, is_running) in [(false, false), (true, false), (true, true)] {
        let disk = SimulatedDisk::default();
        let all = fill(&mut open(&disk, START_MS), START_MS, 1_000, 410);
        let name = disk.segments().remove(0);
        disk.rename(&name, "elsewhere").unwrap();
        let mut store = open(&disk, START_MS);
        let seen = admissions(&store, None);
        if does_file_return {
            disk.rename("elsewhere", &name).unwrap();
        }
        if !is_running {
            drop(store);
            store = open(&disk, START_MS);
        }
        let lost = &all[..all.len() - seen.len()];
        if !does_file_return {
            lost.iter().for_each(|transaction| _ = store.insert(transaction, START_MS));
        }
        salvage(&mut store, &disk, START_MS);
        assert!(!lost.is_empty() && admitted(&store, seen.last().map(|line| line.cursor)) == lost);
        assert_eq!(store.reader().stats().transactions, 1_000);
    }
}

#[test]
fn a_salvaged_child_is_not_given_before_a_parent_that_is_still_lost() {
    let (disk, parent) = (SimulatedDisk::default(), transaction(START_MS, 0, 200));
    let child = Transaction::new(START_MS, &[*parent.id()], b"").unwrap();
    let mut store = open(&disk, START_MS);
    [&parent, &child].into_iter().for_each(|member| _ = store.insert(member, START_MS));
    drop(store);
    let name = disk.segments().remove(0);
    disk.tamper(&name, |bytes| bytes[50] ^= 1);
    disk.rename(&name, "elsewhere").unwrap();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS + 1, 1, 200);
    let mut follower = store.reader().admissions(None, NonZeroU64::MIN);
    drain(&mut follower);

    disk.rename("elsewhere", &name).unwrap();
    salvage(&mut store, &disk, START_MS);
    let mut lines = Vec::new();
    while follower.read(&mut lines) == Progress::More {}
    assert!(lines.is_empty() && !store.reader().has_all_ancestors());
    let restarted = open(&SimulatedDisk::holding(disk.image()), START_MS);
    assert!(restarted.tidy().is_ok() && !restarted.reader().has_all_ancestors());
    store.insert(&parent, START_MS);
    assert!(drain(&mut follower).into_iter().map(|line| line.transaction).eq([parent, child]));
}
