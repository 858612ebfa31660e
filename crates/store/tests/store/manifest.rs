//! A manifest that is lost or replaced, and single files that cannot be used. Neither may cost a payment, or stop a start.

use tidewire_store::{Disk, Flaw, Store, verify};
use tidewire_transaction::Transaction;

use crate::damage::{RECORD_SIZE, closed_pool};
use crate::foreign::{copy_in, go_on};
use crate::simulated::{Faults, Image, SimulatedDisk};
use crate::support::*;
use crate::verify::findings;

fn remove_all(disk: &SimulatedDisk, is_to_go: impl Fn(&str) -> bool) {
    disk.list().unwrap().iter().filter(|name| is_to_go(name)).for_each(|name| disk.remove(name).unwrap());
}

fn is_manifest(name: &str) -> bool {
    name == "roll" || name.ends_with(".count")
}

#[track_caller]
fn assert_serves(store: &Store, held: &[Transaction]) {
    assert!(held.iter().all(|it| store.reader().get(it.id()) == Ok(Some(it.clone()))), "it lacks some");
}

/// Both `verify` and a start must tell of it, and only once.
#[track_caller]
fn assert_reported(disk: &SimulatedDisk, held: &[Transaction]) {
    for is_first in [true, false] {
        assert_eq!(findings(disk).1.iter().any(|flaw| flaw.is_damage()), is_first, "{:?}", findings(disk));
        let store = open(disk, START_MS);
        assert_serves(&store, held);
        store.tidy().unwrap();
        assert_eq!(store.reader().stats().damage_found > 0, is_first);
    }
}

#[test]
fn a_segment_that_the_manifest_has_lost_is_taken_back() {
    let (disk, _, held) = closed_pool(true);
    remove_all(&disk, is_manifest);
    assert_reported(&disk, &held);
}

#[test]
fn a_running_store_writes_its_manifest_again() {
    let (disk, _, held) = closed_pool(true);
    let store = open(&disk, START_MS);
    store.tidy().unwrap();
    remove_all(&disk, |name| is_manifest(name) || name == "synced");
    store.tidy().unwrap();
    assert_eq!((store.reader().stats().damaged_files(), findings(&disk)), (3, (100, vec![])));
    assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
}

#[test]
fn also_as_it_closes_after_another_pool_was_copied_over_it() {
    // Which pool has the higher numbers is a matter of chance.
    for _ in 0..12 {
        let (disk, other) = (SimulatedDisk::default(), closed_pool(true).0);
        let mut store = open(&disk, START_MS);
        let held = fill(&mut store, START_MS + 500, 20, 200);
        sync(&store).unwrap();
        other.list().unwrap().iter().for_each(|name| copy_in(&disk, name, &other.bytes(name)));
        drop(store);
        assert_holds(&open(&disk, START_MS), &held);
    }
}

#[test]
fn the_newest_segment_is_not_disowned_under_the_manifest_of_another_history_or_pool() {
    for common in [closed_pool(true).0.image(), Image::default()] {
        let pools = [200, 300].map(|after_ms| go_on(&common, START_MS + after_ms, 20, false));
        for [(own, held), (other, _)] in [[&pools[0], &pools[1]], [&pools[1], &pools[0]]] {
            let disk = SimulatedDisk::holding(own.image());
            let names = other.list().unwrap().into_iter().filter(|name| name != "format");
            names.for_each(|name| copy_in(&disk, &name, &other.bytes(&name)));
            assert_serves(&open(&disk, START_MS), held);
        }
    }
}

#[test]
fn another_pools_file_that_could_not_be_told_from_its_own_is_not_destroyed() {
    let ((disk, ..), (other, name, _)) = (closed_pool(true), closed_pool(true));
    copy_in(&disk, &name, &other.bytes(&name));
    disk.remove("roll").unwrap();
    disk.set_faults(Faults { forbidden_files: [disk.inode(&name)].into(), ..Faults::default() });
    let store = open(&disk, START_MS);
    assert!(store.has_unread_files());
    disk.set_faults(Faults::default());
    store.tidy().unwrap();
    assert!(!store.has_unread_files() && disk.list().unwrap().iter().any(|it| disk.bytes(it) == other.bytes(&name)));
}

#[test]
fn a_segment_that_is_removed_with_its_entry_and_the_roll_does_not_pass_for_expired() {
    let (disk, name, _) = closed_pool(true);
    remove_all(&disk, |other| is_manifest(other) || other == name);
    assert_reported(&disk, &[]);
}

#[test]
fn nor_does_a_damaged_watermark_hide_that_whole_records_are_cut_off() {
    let (disk, name, held) = closed_pool(false);
    disk.tamper(&name, |bytes| bytes.truncate(60 * RECORD_SIZE));
    disk.tamper("synced", |bytes| bytes[5] ^= 1);
    assert_reported(&disk, &held[..60]);
}

#[test]
fn nor_does_the_loss_of_an_entry() {
    let (disk, name, held) = closed_pool(true);
    disk.tamper(&name, |bytes| bytes.truncate(60 * RECORD_SIZE));
    remove_all(&disk, |name| name.ends_with(".count"));
    assert_reported(&disk, &held[..60]);
}

#[test]
fn a_roll_that_a_full_disk_could_not_keep_is_no_damage() {
    let (disk, ..) = closed_pool(true);
    disk.set_faults(Faults { has_no_inodes: true, takes_no_writes: true, cuts_no_file: true, ..Faults::default() });
    for _ in 0..2 {
        assert_eq!(open(&disk, START_MS).reader().stats().damaged_files(), 0);
        assert_eq!((disk.try_inode("roll"), findings(&disk)), (None, (100, vec![])));
    }
}

#[test]
fn nor_is_a_second_copy_that_a_crash_has_left_in_quarantine() {
    let (disk, name, _) = closed_pool(true);
    copy_in(&disk, &name.replace(".segment", ".quarantined"), &disk.bytes(&name));
    assert!(findings(&disk).1.iter().all(|flaw| !flaw.is_damage()));
    disk.remove(&name).unwrap();
    assert!(findings(&disk).1.contains(&Flaw::Quarantined));
}

#[test]
fn no_file_but_the_format_stops_a_start_by_failing_to_open_and_none_costs_anything_once_it_opens() {
    let (earlier, _, mut held) = closed_pool(true);
    let (pristine, later) = go_on(&earlier.image(), START_MS + 200, 20, false);
    held.extend(later);
    let names = pristine.list().unwrap().into_iter().filter(|name| name != "format");
    for (name, is_stuck) in names.flat_map(|name| [(name.clone(), false), (name, true)]) {
        let (disk, inode) = (SimulatedDisk::holding(pristine.image()), pristine.inode(&name));
        let stuck_files = is_stuck.then_some(inode).into_iter().collect();
        disk.set_faults(Faults { forbidden_files: [inode].into(), stuck_files, ..Faults::default() });
        verify(&disk, |_, _| ()).unwrap();
        for _ in 0..2 {
            let store = open(&disk, START_MS);
            let is_whole = store.reader().stats().transactions == 120;
            assert!(is_whole || name.ends_with(".segment") && store.has_unread_files(), "{name}, {is_stuck}");
            assert_eq!(store.reader().stats().foreign_files, 0, "{name}, {is_stuck}");
        }
        disk.set_faults(Faults::default());
        assert_serves(&open(&disk, START_MS), &held);
    }
}

#[test]
fn a_draft_that_cannot_be_removed_stops_neither_a_start_nor_a_repair() {
    let (disk, name, held) = closed_pool(true);
    copy_in(&disk, "draft", b"unfinished");
    disk.set_faults(Faults { stuck_files: [disk.inode("draft")].into(), ..Faults::default() });
    disk.tamper(&name, |bytes| bytes.truncate(60 * RECORD_SIZE));
    assert_reported(&disk, &held[..60]);
}
