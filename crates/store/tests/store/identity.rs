//! A running store whose `format` is damaged, or whose folder is moved or replaced.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::Path;

use tidewire_store::{Disk, DiskError, Store};

use crate::damage::closed_pool;
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

#[test]
fn a_damaged_format_is_written_again_while_the_store_runs_or_as_it_closes() {
    let injuries: [fn(&mut Vec<u8>); 4] =
        [Vec::clear, |bytes| bytes[22] ^= 2, |bytes| bytes[35] ^= 1, |bytes| bytes.push(b'!')];
    for (injure, closes) in injuries.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (disk, _, held) = closed_pool(true);
        let store = open(&disk, START_MS);
        disk.tamper("format", injure);
        if closes { store.close() } else { store.tidy() }.unwrap();
        assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
    }
}

/// W195
#[test]
fn that_is_counted_once() {
    let (disk, ..) = closed_pool(true);
    let store = open(&disk, START_MS);
    disk.tamper("format", Vec::clear);
    (0..2).for_each(|_| store.tidy().unwrap());
    assert_eq!(store.reader().stats().damaged_files(), 1);
}

#[test]
fn nothing_counts_as_synced_until_there_is_room_for_that() {
    let (disk, _, held) = closed_pool(true);
    let mut store = open(&disk, START_MS);
    disk.set_faults(Faults { has_no_inodes: true, ..Faults::default() });
    disk.remove("format").unwrap();
    let _ = store.tidy();
    fill(&mut store, START_MS + 500, 1, 200);
    assert!(matches!(sync(&store), Err(DiskError::Stalled(_))));
    assert_eq!(store.reader().read_back(&[*held[0].id()]), [false]);
    disk.set_faults(Faults::default());
    eventually("it syncs again", || sync(&store).is_ok());
    assert_eq!(admitted(&open(&SimulatedDisk::holding(disk.image()), START_MS), None).len(), held.len() + 1);
}

#[test]
fn so_is_one_that_another_pools_has_replaced() {
    let ((disk, _, held), theirs) = (closed_pool(true), closed_pool(true).0.bytes("format"));
    let store = open(&disk, START_MS);
    disk.tamper("format", |bytes| *bytes = theirs);
    store.tidy().unwrap();
    assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
}

fn files_in(path: &Path) -> BTreeMap<OsString, Vec<u8>> {
    let entries = fs::read_dir(path).into_iter().flatten().map(Result::unwrap);
    entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
}

#[test]
fn a_store_whose_folder_is_swapped_stops_and_does_not_touch_the_new_one() {
    let replacements: [fn(&Path, &Path); 4] = [
        |_, _| {},
        |_, path| fs::create_dir(path).unwrap(),
        |_, path| _ = fill(&mut Store::open(path, CONFIG, START_MS).unwrap(), START_MS, 10, 200),
        |own, path| {
            fs::create_dir(path).unwrap();
            files_in(own).iter().for_each(|(name, bytes)| fs::write(path.join(name), bytes).unwrap());
        },
    ];
    for make in replacements {
        let folder = tempfile::tempdir().unwrap();
        let [path, aside, other] = ["pool", "aside", "other"].map(|name| folder.path().join(name));
        let mut store = Store::open(&path, CONFIG, START_MS).unwrap();
        let held = fill(&mut store, START_MS, 1_000, 400);
        store.tidy().unwrap();
        make(&path, &other);
        let theirs = files_in(&other);
        fs::rename(&path, &aside).unwrap();
        other.exists().then(|| fs::rename(&other, &path).unwrap());
        assert_eq!(store.reader().read_back(&[*held[0].id()]), [false]);
        eventually("it has stopped unasked", || store.failure().is_some());
        fill(&mut store, START_MS + 2_000, 1_000, 400);
        assert!(matches!(sync(&store), Err(DiskError::Failed(_))) && store.close().is_err());
        assert!(files_in(&path) == theirs);
        assert_holds(&Store::open(&aside, CONFIG, START_MS).unwrap(), &held);
    }
}

/// As `cp` or `mv` leaves it: nothing is synced.
fn put_in(disk: &SimulatedDisk, name: &str, bytes: &[u8]) {
    disk.create("incoming").and_then(|file| file.write(0, bytes)).unwrap();
    disk.rename("incoming", name).unwrap();
}

fn after_a_loss_of_power(disk: &SimulatedDisk) -> Store {
    open(&SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0))), START_MS)
}

/// L71
#[test]
fn a_folder_that_has_just_been_copied_is_synced_by_the_start() {
    let ((original, _, held), disk) = (closed_pool(true), SimulatedDisk::default());
    original.list().unwrap().iter().for_each(|name| put_in(&disk, name, &original.bytes(name)));
    let _running = open(&disk, START_MS);
    assert_holds(&after_a_loss_of_power(&disk), &held);
}
