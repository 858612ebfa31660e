//! Files that are not the pool's, and what it may promise of its folder.

use tidewire_store::{Config, Disk, Room, Store};

use crate::damage::{RECORD_SIZE, closed_pool};
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

/// The first segment of another pool.
fn foreign_segment(count: usize, is_sealed: bool) -> Vec<u8> {
    let disk = SimulatedDisk::default();
    fill(&mut open(&disk, START_MS), START_MS + 500, count, 400);
    if is_sealed {
        open(&disk, START_MS).tidy().unwrap();
    }
    disk.bytes(&disk.segments()[0])
}

fn move_in(disk: &SimulatedDisk, name: &str, bytes: &[u8]) {
    disk.create("moved").unwrap().write(0, bytes).unwrap();
    disk.rename("moved", name).unwrap();
}

fn withholds_the_all_clear(store: &Store) -> bool {
    store.may_have_more() || store.has_foreign_files()
}

#[test]
fn a_segment_of_another_pool_is_kept_whole_wherever_and_whenever_it_is_put() {
    // Before the pool's own, over a finished one, over the last, and after that.
    for number in [5, 1024, 2048, 9000] {
        for (count, is_sealed, is_running) in
            (0..8).map(|bits| (if bits & 1 == 0 { 100 } else { 1 }, bits & 2 == 0, bits & 4 == 0))
        {
            let (case, (disk, _, _)) = ((number, count, is_sealed, is_running), closed_pool(false));
            let (name, bytes) = (format!("{number:012}.segment"), foreign_segment(count, is_sealed));
            let mut store = open(&disk, START_MS);
            fill(&mut store, START_MS + 200, 2, 100);
            sync(&store).unwrap();
            store.tidy().unwrap();
            assert_eq!(disk.segments(), ["000000001024.segment", "000000002048.segment"]);
            if count == 1 && !is_sealed && disk.segments().contains(&name) {
                // Nothing tells that from damage, so it is kept under another name. A test below has it.
                continue;
            }
            let running = is_running.then_some(store);
            move_in(&disk, &name, &bytes);
            let mut store = running.unwrap_or_else(|| open(&disk, START_MS));
            assert!(withholds_the_all_clear(&store), "{case:?}");

            for now_ms in [START_MS, START_MS, START_MS + 3 * SPAN_MS] {
                store.expire_before(floor_at(now_ms));
                sync(&store).unwrap();
                store.tidy().unwrap();
                assert!(withholds_the_all_clear(&store), "{case:?}");
            }
            drop(store);
            assert!(withholds_the_all_clear(&open(&disk, START_MS)), "{case:?}");
            let is_it = |kept: &String| kept.starts_with(&name) && disk.bytes(kept) == bytes;
            assert!(disk.list().unwrap().iter().any(|kept| kept.ends_with(".foreign") && is_it(kept)), "{case:?}");
        }
    }
}

#[test]
fn so_are_the_pools_own_under_the_format_of_another() {
    let ((disk, name, held), other) = (closed_pool(false), closed_pool(false).0);
    let (before, bytes) = (disk.image(), disk.bytes(&name));
    move_in(&disk, "format", &other.bytes("format"));
    open(&disk, START_MS).tidy().unwrap();
    let kept = disk.list().unwrap().into_iter().find(|kept| kept.ends_with(".foreign")).expect("it is destroyed");
    assert_eq!(disk.bytes(&kept), bytes);

    let own = SimulatedDisk::holding(before);
    move_in(&own, &name, &disk.bytes(&kept));
    assert_holds(&open(&own, START_MS), &held);
}

/// A CRC is linear, so records of one size that have the same bit flipped agree on another secret too.
#[test]
fn but_not_a_segment_of_its_own_whose_first_records_are_damaged_alike() {
    for (is_sealed, damaged) in [(false, 2), (false, 99), (true, 2), (true, 100)] {
        let (disk, name, held) = closed_pool(is_sealed);
        disk.tamper(&name, |bytes| (1..=damaged).for_each(|nth| bytes[nth * RECORD_SIZE - 1] ^= 1));
        let store = open(&disk, START_MS);
        assert_eq!(admitted(&store, None), held[damaged..], "{is_sealed}, {damaged}");
        store.tidy().unwrap();
        assert_holds(&store, &held[damaged..]);
        assert!(!store.has_foreign_files(), "{is_sealed}, {damaged}");
    }
}

#[test]
fn anything_in_the_folder_under_a_name_that_the_store_does_not_use_is_told_of() {
    let disk = closed_pool(true).0;
    let store = open(&disk, START_MS);
    store.tidy().unwrap();
    move_in(&disk, "lost+found", b"entries");
    disk.create("empty").unwrap();
    let alike = ["000000001024.quarantined", "000000001024.partial", "000000001024-x.partial", "000000001024-x.rest"];
    let others = ["pool.1800000000", "000000001024.segment.copy", "000000001024.segment.partial", "backup.run"];
    for name in others.into_iter().chain(alike) {
        assert!(!withholds_the_all_clear(&store));
        move_in(&disk, name, b"payment");
        assert!(withholds_the_all_clear(&store), "{name}");
        disk.remove(name).unwrap();
    }
}

#[test]
fn reading_the_newest_records_finds_damage_that_nothing_has_met() {
    for (newest, is_cut) in [(false, false), (false, true), (true, false), (true, true)] {
        let disk = closed_pool(true).0;
        let mut store = open(&disk, START_MS);
        fill(&mut store, START_MS + 200, 100, 400);
        let records = store.newest_records();
        sync(&store).unwrap();
        // What comes later may not have been written yet, which is no damage.
        fill(&mut store, START_MS + 400, 10, 400);
        assert!(records.are_intact() && store.reader().stats().damage_found == 0);

        let name = if newest { disk.segments().pop().unwrap() } else { disk.segments().remove(0) };
        disk.tamper(&name, |bytes| if is_cut { bytes.truncate(50 * RECORD_SIZE) } else { bytes[5_000] ^= 1 });
        assert!(!records.are_intact());
        assert!(store.reader().stats().damage_found > 0);
    }
}

#[test]
fn it_goes_past_the_systems_cache_but_not_as_often_as_anyone_asks() {
    for has_just_done_so in [false, true] {
        let (disk, _, held) = closed_pool(true);
        let store = open(&disk, START_MS);
        assert!(!has_just_done_so || store.newest_records().are_intact());
        disk.set_faults(Faults { device_fails_reads: true, ..Faults::default() });
        assert_eq!(admitted(&store, None), held);
        assert_eq!(store.newest_records().are_intact(), has_just_done_so);
    }
}

#[test]
fn so_does_reading_only_what_has_come_since() {
    for count in [1, 1_000] {
        let disk = SimulatedDisk::default();
        let mut store = open(&disk, START_MS);
        fill(&mut store, START_MS, 10, 400);
        sync(&store).unwrap();
        let (end, name) = (store.newest_records().end(), disk.segments().remove(0));
        let read_before = disk.bytes(&name).len();
        fill(&mut store, START_MS + 200, count, 400);
        store.tidy().unwrap();
        disk.tamper(&name, |bytes| bytes[50] ^= 1);
        assert!(store.newest_records().are_intact_since(&end));
        disk.tamper(&name, |bytes| bytes[read_before + 50] ^= 1);
        assert!(!store.newest_records().are_intact_since(&end));
    }
}

fn large_with_old_damage() -> Store {
    large_with_old_damage_on_a_disk().1
}

fn large_with_old_damage_on_a_disk() -> (SimulatedDisk, Store) {
    let (disk, config) = (SimulatedDisk::default(), Config { max_size: 128 << 20, ..CONFIG });
    let mut store = Store::open_on(Box::new(disk.clone()), config, START_MS).unwrap();
    for at_ms in 0..80 {
        fill(&mut store, START_MS + 16 * at_ms, 16, 60_000);
        sync(&store).unwrap();
    }
    disk.tamper(&disk.segments()[0], |bytes| bytes[5_000] ^= 1);
    (disk, store)
}

#[test]
fn so_does_reading_a_larger_pool_if_there_is_time() {
    assert!(!large_with_old_damage().newest_records().prove_intact_within(std::time::Duration::MAX));
}

#[test]
fn what_there_is_no_time_to_read_is_not_vouched_for() {
    let store = open(&closed_pool(true).0, START_MS);
    assert!(!store.newest_records().prove_intact_within(std::time::Duration::ZERO));
    assert!(store.newest_records().are_intact() && store.reader().stats().damage_found == 0);
}

#[test]
fn a_read_that_takes_its_time_does_not_hold_up_the_others() {
    let (disk, store) = large_with_old_damage_on_a_disk();
    disk.tamper(&disk.segments()[1], |bytes| bytes[5_000] ^= 1);
    disk.change_faults(|faults| faults.held_reader = Some("slow"));
    let records = store.newest_records();
    let reading = std::thread::Builder::new().name("slow".into()).spawn(move || records.are_intact()).unwrap();
    eventually("the others have got to the damage", || store.reader().stats().damage_found > 0);
    disk.set_faults(Faults::default());
    assert!(!reading.join().unwrap());
}

#[test]
fn so_does_reading_those_of_a_large_pool() {
    assert!(!large_with_old_damage().newest_records().are_intact(), "the damage has not been found");
}

/// Has a store do all that it would, and expects the bytes to outlast that and to stand in the way of the all-clear.
#[track_caller]
fn assert_is_kept(disk: &SimulatedDisk, mut store: Store, bytes: &[u8], case: impl std::fmt::Debug) {
    for now_ms in [START_MS, START_MS, START_MS + 3 * SPAN_MS] {
        assert!(withholds_the_all_clear(&store), "{case:?} is overlooked");
        store.expire_before(floor_at(now_ms));
        store.tidy().unwrap();
    }
    drop(store);
    assert!(withholds_the_all_clear(&open(disk, START_MS)), "{case:?} is overlooked");
    assert!(disk.list().unwrap().iter().any(|name| disk.bytes(name) == bytes), "{case:?} has been destroyed");
}

/// Puts a file over each kind of segment: finished, being written and empty.
fn assert_is_kept_in_any_place(bytes: &[u8], case: impl std::fmt::Debug) {
    for (number, is_empty) in [(1024, false), (2048, false), (2048, true)] {
        for is_running in [false, true] {
            let disk = closed_pool(false).0;
            let mut store = open(&disk, START_MS);
            fill(&mut store, START_MS + 200, if is_empty { 0 } else { 2 }, 100);
            store.tidy().unwrap();
            let running = is_running.then_some(store);
            move_in(&disk, &format!("{number:012}.segment"), bytes);
            let store = running.unwrap_or_else(|| open(&disk, START_MS));
            assert_is_kept(&disk, store, bytes, (&case, number, is_empty, is_running));
        }
    }
}

#[test]
fn a_single_record_of_another_pool_is_kept_in_place_of_any_segment() {
    assert_is_kept_in_any_place(&foreign_segment(1, false), "one");
}

#[test]
fn so_is_a_segment_of_another_pool_whose_first_record_is_damaged() {
    for (count, is_sealed) in [(2, false), (2, true), (100, false), (100, true)] {
        for damage in [0..1, 8..9, 100..101, 0..418] {
            let mut bytes = foreign_segment(count, is_sealed);
            bytes[damage.clone()].iter_mut().for_each(|byte| *byte ^= 0x55);
            assert_is_kept_in_any_place(&bytes, (count, is_sealed, damage));
        }
    }
}

#[test]
fn and_one_of_the_very_size_of_the_sealed_file_whose_name_it_takes() {
    let ((disk, name, held), other) = (closed_pool(true), closed_pool(true).0);
    let (store, bytes) = (open(&disk, START_MS), other.bytes(&name));
    move_in(&disk, &name, &bytes);
    assert!(withholds_the_all_clear(&store));
    store.tidy().unwrap();
    assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
    assert_is_kept(&disk, store, &bytes, "it");
}

#[test]
fn a_read_that_fails_makes_no_segment_pass_for_another_pools_nor_the_reverse() {
    for successes in 0..16 {
        let open_once_failing = |disk: &SimulatedDisk| {
            disk.set_faults(Faults { read_outage: (successes, 1), ..Faults::default() });
            drop(Store::open_on(Box::new(disk.clone()), CONFIG, START_MS));
            disk.set_faults(Faults::default());
            open(disk, START_MS)
        };
        let (disk, name, held) = closed_pool(false);
        disk.tamper(&name, |bytes| (1..=2).for_each(|nth| bytes[nth * RECORD_SIZE - 1] ^= 1));
        assert_eq!(admitted(&open_once_failing(&disk), None).len(), held.len() - 2, "after {successes} reads");

        let (disk, bytes) = (SimulatedDisk::default(), foreign_segment(100, false));
        drop(open(&disk, START_MS));
        move_in(&disk, &disk.segments()[0], &bytes);
        assert_is_kept(&disk, open_once_failing(&disk), &bytes, successes);
    }
}

#[test]
fn a_segment_of_its_own_with_one_damaged_record_leaves_nothing_in_doubt_and_can_be_made_up_for() {
    let disk = SimulatedDisk::default();
    let held = fill(&mut open(&disk, START_MS), START_MS, 1, 400);
    disk.tamper(&disk.segments()[0], |bytes| bytes[100] ^= 1);
    let mut store = open(&disk, START_MS);
    assert!(!store.has_unread_files() && !store.is_mending() && !store.has_foreign_files());
    assert_eq!((store.room(), store.reader().stats().damage_found), (Room::Plenty, 1));
    store.insert(&held[0], START_MS);
    assert_holds(&store, &held);
}
