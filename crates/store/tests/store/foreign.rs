//! Only the store writes in its folder. Whatever else is put there is reported, and left as it is.

use std::collections::BTreeMap;

use tidewire_store::{Disk, DiskError, Flaw, Room, Store};
use tidewire_transaction::Transaction;

use crate::damage::{RECORD_SIZE, closed_pool};
use crate::simulated::{Faults, Image, SimulatedDisk};
use crate::support::*;
use crate::verify::findings;

type Files = BTreeMap<String, Vec<u8>>;

/// As `cp` does, over any file that has the name.
pub fn copy_in(disk: &SimulatedDisk, name: &str, bytes: &[u8]) {
    if disk.try_tamper(name, |old| *old = bytes.into()).is_none() {
        disk.create(name).unwrap().write(0, bytes).unwrap();
    }
}

fn segments_of(disk: &SimulatedDisk) -> Files {
    disk.segments().into_iter().map(|name| (name.clone(), disk.bytes(&name))).collect()
}

/// Runs a copy of a folder, and gives it one more segment.
pub fn go_on(backup: &Image, stamp_ms: u64, count: usize, is_sealed: bool) -> (SimulatedDisk, Vec<Transaction>) {
    let disk = SimulatedDisk::holding(backup.clone());
    let held = fill(&mut open(&disk, START_MS), stamp_ms, count, 200);
    is_sealed.then(|| open(&disk, START_MS).tidy().unwrap());
    (disk, held)
}

/// Puts the files into the folder, with its store running or not, and runs that until all that it holds has expired.
/// Reading any of them would fail, and show.
#[track_caller]
fn assert_left_alone(disk: &SimulatedDisk, files: &Files, held: &[Transaction]) {
    for is_running in [false, true] {
        let disk = SimulatedDisk::holding(disk.image());
        let running = is_running.then(|| open(&disk, START_MS));
        files.iter().for_each(|(name, bytes)| copy_in(&disk, name, bytes));
        let unreadable_files = files.keys().map(|name| disk.inode(name)).collect();
        disk.set_faults(Faults { unreadable_files, ..Faults::default() });
        let mut store = running.unwrap_or_else(|| open(&disk, START_MS));
        store.tidy().unwrap();
        assert_holds(&store, held);
        assert_eq!(findings(&disk).1, vec![Flaw::Foreign; files.len()]);
        for _ in 0..2 {
            store.expire_before(floor_at(START_MS + 5 * SPAN_MS));
            store.tidy().unwrap();
            let stats = store.reader().stats();
            assert_eq!((stats.foreign_files, stats.damage_found, disk.failed_reads()), (files.len() as u64, 0, 0));
            drop(store);
            store = open(&disk, START_MS);
        }
        assert!(files.iter().all(|(name, bytes)| disk.bytes(name) == *bytes));
    }
}

#[test]
fn the_segments_of_another_pool_are_left_alone() {
    for case in 0..4 {
        let ((disk, _, held), (other, ..)) = (closed_pool(case & 1 > 0), closed_pool(case & 2 > 0));
        assert_left_alone(&disk, &segments_of(&other), &held);
    }
}

/// W193. A folder and its backup go on by themselves.
#[test]
fn so_are_those_of_another_history_of_the_same_pool() {
    let (backup, _, common) = closed_pool(true);
    open(&backup, START_MS).tidy().unwrap();
    for (case, count) in (0..4).flat_map(|case| [10, 20, 30].map(|count| (case, count))) {
        let (other, _) = go_on(&backup.image(), START_MS + 200, count, case & 1 > 0);
        let (disk, own) = go_on(&backup.image(), START_MS + 300, 20, case & 2 > 0);
        let mut files = segments_of(&other);
        files.retain(|name, _| !backup.segments().contains(name));
        assert_left_alone(&disk, &files, &[&common[..], &own].concat());
    }
}

#[test]
fn so_is_a_copy_from_while_a_segment_grew() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let mut held = fill(&mut store, START_MS, 50, 200);
    sync(&store).unwrap();
    let backup = segments_of(&disk);
    held.extend(fill(&mut store, START_MS + 100, 50, 200));
    drop(store);
    open(&disk, START_MS).tidy().unwrap();
    assert_left_alone(&disk, &backup, &held);
}

/// L15. Streams have passed the places of what it has.
#[test]
fn so_is_all_or_part_of_a_copy_from_before_a_loss() {
    for (is_sealed, is_removed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (disk, name, held) = closed_pool(is_sealed);
        let whole = disk.try_tamper(&name, |bytes| bytes.truncate(60 * RECORD_SIZE)).unwrap();
        is_removed.then(|| disk.remove(&name).unwrap());
        open(&disk, START_MS).tidy().unwrap();
        let out_of_order = [&vec![0; 4096], &whole[4096..]].concat();
        for bytes in [&whole, &whole[..80 * RECORD_SIZE + 7], &out_of_order, &[]] {
            assert_left_alone(&disk, &[(name.clone(), bytes.into())].into(), &held[..if is_removed { 0 } else { 60 }]);
        }
    }
}

#[test]
fn so_is_anything_under_a_name_that_the_store_does_not_use() {
    let (disk, name, held) = closed_pool(true);
    copy_in(&disk, "lost+found", b"entries");
    let (number, bytes) = (&name[..12], disk.bytes(&name));
    let ends = [".quarantined", "-x.quarantined", "-00000001-5-00000002.partial", ".rest", "-00000001.first"];
    let names = ends.into_iter().chain([".segment", "-00000001.segment"]).map(|end| format!("{number}{end}"));
    let names = names.chain([format!("{name}.copy"), "pool.1800000000".into(), "backup.run".into()]);
    assert_left_alone(&disk, &names.map(|name| (name, bytes.clone())).collect(), &held);
}

/// W174, W201
#[test]
fn a_file_that_is_renamed_over_an_open_one_is_left_alone_and_the_segment_is_written_again() {
    for (is_sealed, is_forbidden) in [(false, false), (true, false), (true, true)] {
        let disk = if is_sealed { closed_pool(true).0 } else { SimulatedDisk::default() };
        let mut store = open(&disk, START_MS);
        fill(&mut store, START_MS + 500, 10, 200);
        store.tidy().unwrap();
        let (name, held) = (disk.segments().remove(0), admitted(&store, None));
        let bytes = disk.bytes(&name);
        copy_in(&disk, "incoming", &bytes);
        let inode = disk.inode("incoming");
        disk.change_faults(|faults| faults.forbidden_files.extend(is_forbidden.then_some(inode)));
        // Or the store could write the segment again before it answers, and would then be right to vouch.
        disk.change_faults(|faults| faults.has_no_inodes = true);
        disk.rename("incoming", &name).unwrap();
        assert_eq!(store.reader().read_back(&[*held[0].id()]), [false], "it vouches for a file that is not its own");
        disk.change_faults(|faults| faults.has_no_inodes = false);
        eventually("it is written again", || {
            store.expire_before(floor_at(START_MS));
            store.tidy().is_ok() && store.reader().stats().foreign_files == 1
        });
        assert_eq!((store.reader().read_back(&[*held[0].id()]), store.reader().stats().damage_found), (vec![true], 1));
        assert_holds(
            &open(&SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0))), START_MS),
            &held,
        );
        store.expire_before(floor_at(START_MS + 2 * SPAN_MS));
        store.tidy().unwrap();
        assert!(disk.inode(&name) == inode && disk.bytes(&name) == bytes);
    }
}

#[test]
fn the_writer_waits_rather_than_replace_a_file_that_has_its_next_name() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let name = format!("{:012}.segment", number_of(&disk.segments()[0]) + 1);
    copy_in(&disk, &name, b"payments");
    let held = fill(&mut store, START_MS, 4, 60_000);
    assert!(matches!(sync(&store), Err(DiskError::Stalled(_))) && disk.bytes(&name) == b"payments");
    disk.remove(&name).unwrap();
    eventually("it syncs again", || sync(&store).is_ok());
    assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
}

/// Its manifest comes along, and its watermark and roll take the place of newer ones.
#[test]
fn a_whole_backup_that_is_copied_over_the_folder_costs_nothing() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let mut held = fill(&mut store, START_MS, 1_000, 200);
    sync(&store).unwrap();
    let backup = SimulatedDisk::holding(disk.image());
    held.extend(fill(&mut store, START_MS + 1_000, 2_000, 200));
    store.tidy().unwrap();
    drop(store);
    backup.list().unwrap().iter().for_each(|name| copy_in(&disk, name, &backup.bytes(name)));
    assert_holds(&open(&disk, START_MS), &held);
}

/// As by `cp --no-clobber`. Its manifest and its runs come along, and either pool may have the higher numbers.
#[test]
fn nor_does_all_of_another_pool_cost_either_of_them_anything() {
    let pools = [START_MS, START_MS + 2_000].map(|stamp_ms| go_on(&Image::default(), stamp_ms, 1_000, false));
    for [(own, held), (other, _)] in [[&pools[0], &pools[1]], [&pools[1], &pools[0]]] {
        let disk = SimulatedDisk::holding(own.image());
        let names = other.list().unwrap().into_iter().filter(|name| own.try_inode(name).is_none());
        names.for_each(|name| copy_in(&disk, &name, &other.bytes(&name)));
        for _ in 0..2 {
            let store = open(&disk, START_MS);
            store.tidy().unwrap();
            assert_holds(&store, held);
            assert_eq!(store.reader().stats().foreign_files, other.segments().len() as u64);
        }
        assert!(segments_of(other).iter().all(|(name, bytes)| disk.bytes(name) == *bytes));
    }
}

#[test]
fn the_pools_own_files_are_kept_under_the_format_of_another() {
    for is_sealed in [false, true] {
        let ((disk, name, _), other) = (closed_pool(is_sealed), closed_pool(false).0);
        let bytes = disk.bytes(&name);
        copy_in(&disk, "format", &other.bytes("format"));
        for damage_found in [1, 0] {
            let store = open(&disk, START_MS);
            store.tidy().unwrap();
            let stats = store.reader().stats();
            assert!(stats.damage_found == damage_found && stats.foreign_files == 1 && disk.bytes(&name) == bytes);
        }
    }
}

#[test]
fn but_not_a_segment_of_its_own_that_is_damaged_throughout() {
    for (is_sealed, damaged) in [(false, 2), (false, 100), (true, 2), (true, 100)] {
        let (disk, name, held) = closed_pool(is_sealed);
        disk.tamper(&name, |bytes| (1..=damaged).for_each(|nth| bytes[nth * RECORD_SIZE - 1] ^= 1));
        let store = open(&disk, START_MS);
        assert_eq!(admitted(&store, None), held[damaged..], "{is_sealed}, {damaged}");
        store.tidy().unwrap();
        assert_holds(&store, &held[damaged..]);
        assert!(disk.try_inode(&name).is_none() && !store.has_unread_files(), "{is_sealed}, {damaged}");
    }
}

#[test]
fn a_file_under_one_of_its_names_that_has_other_records_than_the_manifest_says_is_salvaged() {
    let (disk, name, held) = closed_pool(true);
    let whole = disk.try_tamper(&name, |bytes| bytes.truncate(60 * RECORD_SIZE)).unwrap();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS + 500, 1, 200);
    store.tidy().unwrap();
    let cursor = admissions(&store, None).pop().unwrap().cursor;
    drop(store);
    for bytes in [&whole[..], &whole[..100 * RECORD_SIZE]] {
        let disk = SimulatedDisk::holding(disk.image());
        copy_in(&disk, &disk.segments()[0], bytes);
        assert!(admitted(&open(&disk, START_MS), Some(cursor)).ends_with(&held[60..]), "a follower skips them");
    }
}

/// A segment that is sealed, renamed, mended and deleted.
#[test]
fn no_loss_of_power_makes_a_file_of_its_own_pass_for_foreign() {
    let disk = closed_pool(false).0.recording();
    let mut store = open(&disk, START_MS);
    store.tidy().unwrap();
    disk.tamper(&disk.segments()[0], |bytes| bytes.truncate(60 * RECORD_SIZE));
    fill(&mut store, START_MS + 500, 3, 60_000);
    store.tidy().unwrap();
    store.expire_before(floor_at(START_MS + 2 * SPAN_MS));
    store.tidy().unwrap();
    let mut random = seeded(0);
    for (moment, image) in disk.history().iter().enumerate().flat_map(|it| [it; 8]) {
        let store: Store = open(&SimulatedDisk::holding(image.after_power_loss(0.5, &mut random)), START_MS);
        assert_eq!(store.reader().stats().foreign_files, 0, "moment {moment}");
    }
}

#[test]
fn a_segment_of_its_own_with_one_damaged_record_leaves_nothing_in_doubt_and_can_be_made_up_for() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let held = fill(&mut store, START_MS, 1, 400);
    sync(&store).unwrap();
    drop(store);
    disk.tamper(&disk.segments()[0], |bytes| bytes[100] ^= 1);
    let mut store = open(&disk, START_MS);
    store.tidy().unwrap();
    let stats = store.reader().stats();
    assert_eq!((store.has_unread_files(), store.is_mending(), stats.foreign_files), (false, false, 0));
    assert_eq!((store.room(), stats.damage_found), (Room::Plenty, 1));
    store.insert(&held[0], START_MS);
    assert_holds(&store, &held);
}
