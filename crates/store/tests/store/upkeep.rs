//! What a store does to its folder by itself, and what it leaves alone.

use std::time::{Duration, Instant};

use tidewire_store::{Disk, Flaw, Room};

use crate::damage::{RECORD_SIZE, closed_pool};
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;
use crate::verify::findings;

#[test]
fn a_segment_ends_when_it_is_old_and_not_at_every_tick() {
    let mut store = open(&SimulatedDisk::default(), START_MS);
    fill(&mut store, START_MS, 1, 200);
    for (later_ms, segments) in [(0, 1), (500, 1), (1_500, 2), (5_000, 2)] {
        store.expire_before(floor_at(START_MS + later_ms));
        store.tidy().unwrap();
        assert_eq!(store.reader().stats().segments, segments, "after {later_ms} ms");
    }
}

#[test]
fn the_size_that_a_store_gives_is_that_of_its_files_with_each_rounded_up_to_a_page() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS, 3_000, 100);
    store.expire_before(floor_at(START_MS + 2_000));
    store.tidy().unwrap();
    let (stats, size) = (store.reader().stats(), disk.size() as u64);
    assert!((size..size + stats.segments * 4_200 + 3_000).contains(&stats.disk_bytes), "{size} B, and {stats:?}");
}

#[test]
fn a_little_waste_is_copied_away_only_when_the_pool_is_short_of_room() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS, 10, 10_000);
    fill(&mut store, START_MS + 5_000, 200, 10_000);
    store.expire_before(floor_at(START_MS + SPAN_MS + 1_000));
    store.tidy().unwrap();
    let first = disk.segments().remove(0);
    assert!(disk.bytes(&first).len() > 100_000);

    for serial in 0..200 {
        if store.room() == Room::Plenty {
            store.insert(&transaction(START_MS + 6_000, serial, 10_000), START_MS);
        }
    }
    store.tidy().unwrap();
    let rewritten = disk.segments().remove(0);
    assert!(number_of(&rewritten) == number_of(&first) && disk.bytes(&rewritten).len() < 40_000);
}

#[test]
fn a_bad_sector_is_given_up_unasked_but_only_after_five_seconds() {
    let (disk, name, _) = closed_pool(true);
    let (mut store, began) = (open(&disk, START_MS), Instant::now());
    disk.set_faults(Faults { unreadable: Some((disk.inode(&name), 1024..1536)), ..Faults::default() });
    store.reader().read(&all_entries(&store));
    eventually("the segment is repaired", || !store.take_damaged_slices().is_empty());
    assert!(began.elapsed() >= Duration::from_secs(5));
}

#[test]
fn a_file_that_is_removed_is_written_again_unasked() {
    let (disk, name, held) = closed_pool(true);
    let _store = open(&disk, START_MS);
    disk.remove(&name).unwrap();
    eventually("the file is back", || number_of(&disk.segments()[0]) == number_of(&name));
    assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
}

#[test]
fn a_file_that_is_removed_and_then_expires_does_not_stall_the_compactor() {
    let (disk, name, _) = closed_pool(true);
    let mut store = open(&disk, START_MS);
    disk.remove(&name).unwrap();
    store.expire_before(floor_at(START_MS + 2 * SPAN_MS));
    store.tidy().unwrap();
    assert_eq!(store.reader().stats().segments, 1);
}

#[test]
fn a_damaged_index_is_written_anew_once_a_look_up_has_met_it() {
    let (disk, name, held) = closed_pool(true);
    disk.tamper(&name, |bytes| bytes[100 * RECORD_SIZE + 20] ^= 1);
    assert_eq!(findings(&disk), (100, vec![Flaw::Index]));
    let store = open(&disk, START_MS);
    assert!(held.iter().all(|transaction| store.contains(transaction.id()) == Ok(true)));
    store.tidy().unwrap();
    assert_eq!((findings(&disk), store.reader().stats().damage_found), ((100, vec![]), 1));
}

#[test]
fn a_rewrite_that_runs_out_of_room_gives_that_room_back() {
    let (disk, name, held) = closed_pool(true);
    disk.tamper(&name, |bytes| bytes[50] ^= 1);
    let store = open(&disk, START_MS);
    store.tidy().unwrap();
    let size = disk.size();
    disk.set_faults(Faults { capacity: Some(size + 1_000), ..Faults::default() });
    assert_eq!(store.reader().get(held[0].id()), Ok(None));
    assert!(store.tidy().is_err());
    drop(store);
    assert_eq!(disk.size(), size);
}

#[test]
fn files_whose_names_only_resemble_the_stores_are_ignored_and_kept() {
    let (disk, _, held) = closed_pool(true);
    let odd = ["7", "+00000000007", "999999999999"];
    let strays = odd.map(|number| [".segment", "-5.count", "-000000ff.run"].map(|end| format!("{number}{end}")));
    strays.as_flattened().iter().for_each(|name| _ = disk.create(name).unwrap());

    let mut store = open(&disk, START_MS);
    let later = fill(&mut store, START_MS + 500, 1, 200);
    store.tidy().unwrap();
    assert_holds(&store, &[held, later].concat());
    assert_eq!(store.reader().stats().damage_found, 0);
    assert!(strays.as_flattened().iter().all(|name| disk.open(name).is_ok()));
}

/// H1212.
#[test]
fn a_segment_that_cannot_be_removed_holds_up_no_other() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS, 1_000, 1_000);
    store.tidy().unwrap();
    let before = disk.segments();
    disk.set_faults(Faults {
        stuck_files: [disk.inode(&before[0])].into(),
        forbidden_files: [disk.inode(&before[1])].into(),
        ..Faults::default()
    });
    store.expire_before(floor_at(START_MS + 2 * SPAN_MS));
    let left = || Vec::from_iter(disk.segments().into_iter().filter(|name| before.contains(name)));
    eventually("all others are deleted", || left() == before[..1]);
    disk.set_faults(Faults::default());
    eventually("it is deleted too", || left().is_empty());
}

/// W1211.
#[test]
fn what_nobody_waits_for_outlasts_a_loss_of_power_within_a_tick_and_at_once_if_it_is_served() {
    let disk = SimulatedDisk::default();
    let (mut store, mut waits) = (open(&disk, START_MS), Vec::new());
    for serial in 0..20 {
        let (transaction, began) = (transaction(START_MS, serial, 100), Instant::now());
        store.insert(&transaction, START_MS);
        if serial > 0 {
            assert!(store.reader().get(transaction.id()).unwrap().is_some());
        }
        eventually("it outlasts a loss of power", || {
            let disk = SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0)));
            open(&disk, START_MS).contains(transaction.id()).unwrap()
        });
        waits.push(began.elapsed());
    }
    // Each begins just after a sync, so without the read it would wait for most of a tick.
    assert!(waits[1..].iter().min() < Some(&Duration::from_millis(125)), "{waits:?}");
}
