//! Reads that fail for a while. "Cannot read now" must never pass for "not held".

use tidewire_store::{Disk, Room, Shortage, Store};

use crate::damage::{RECORD_SIZE, closed_pool};
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

fn fail_reads(disk: &SimulatedDisk, successes: usize, failures: usize) {
    disk.set_faults(Faults { read_outage: (successes, failures), ..Faults::default() });
}

#[test]
fn no_question_is_answered_from_a_disk_that_cannot_be_read_and_all_are_once_it_can() {
    let (disk, name, mut held) = closed_pool(true);
    let (mut store, inode) = (open(&disk, START_MS), disk.inode(&name));
    // A newcomer voids the summary that came with the segment.
    held.push(transaction(START_MS, 100, 200));
    store.insert(&held[100], START_MS);
    let (reader, id, slice) = (store.reader(), held[0].id(), held[0].id().slice());

    fail_reads(&disk, 0, usize::MAX);
    assert!(store.contains(id).is_err() && reader.get(id).is_err());
    assert!(store.summary(slice).is_err() && store.entries(slice, &mut Vec::new()).is_err());
    assert!(reader.ids(0..u64::MAX).all(|id| id.is_err()) && reader.ids(0..u64::MAX).count() > 0);
    assert!(store.tidy().is_err() && reader.check_readable().is_err());
    assert_eq!(store.room(), Room::Full(Shortage::DiskUnreadable));

    disk.set_faults(Faults::default());
    assert_holds(&store, &held);
    store.tidy().unwrap();
    assert_eq!((store.room(), reader.check_readable()), (Room::Plenty, Ok(())));
    assert_eq!((reader.stats().damage_found, disk.inode(&name)), (0, inode), "there was nothing to repair");
}

#[test]
fn a_damaged_index_is_not_built_anew_from_reads_that_failed() {
    let (disk, name, held) = closed_pool(true);
    disk.tamper(&name, |bytes| bytes[100 * RECORD_SIZE] ^= 1);
    let store = open(&disk, START_MS);
    fail_reads(&disk, 1, usize::MAX);
    assert!(store.contains(held[0].id()).is_err());
    disk.set_faults(Faults::default());
    assert_holds(&store, &held);
}

#[test]
fn a_bad_sector_in_an_index_costs_nothing() {
    let (disk, name, held) = closed_pool(true);
    let store = open(&disk, START_MS);
    let sector = (100 * RECORD_SIZE).next_multiple_of(512);
    disk.set_faults(Faults { unreadable: Some((disk.inode(&name), sector..sector + 512)), ..Faults::default() });
    assert!(store.contains(held[0].id()).is_err());
    store.tidy().unwrap();
    assert_holds(&store, &held);
    assert_eq!(store.room(), Room::Plenty);
}

#[test]
fn a_failed_read_of_the_watermark_does_not_turn_damage_into_a_torn_write() {
    let (disk, name, held) = closed_pool(false);
    disk.tamper(&name, |bytes| bytes[50] ^= 1);
    // The first read is of the format.
    fail_reads(&disk, 1, 1);
    assert_holds(&open(&disk, START_MS), &held[1..]);
}

#[test]
fn a_start_that_fails_does_not_clear_away_the_evidence_of_a_loss() {
    let disk = SimulatedDisk::default();
    fill(&mut open(&disk, START_MS), START_MS, 500, 400);
    let segments = disk.segments();
    disk.tamper(&segments[0], Vec::clear);
    // The small files stay in the system's cache, and the newest segment cannot be read.
    disk.drop_caches();
    ["format", "synced", "roll"].iter().for_each(|name| disk.open(name).unwrap().read(0, &mut []).unwrap());
    disk.set_faults(Faults { device_fails_reads: true, ..Faults::default() });
    assert!(Store::open_on(Box::new(disk.clone()), CONFIG, START_MS).is_err());
    disk.set_faults(Faults::default());
    assert_eq!(open(&disk, START_MS).reader().stats().damage_found, 1);
}

/// The pool has a sealed segment, one that is only finished, and the one that was being written.
#[test]
fn whichever_reads_of_a_start_fail_nothing_is_denied() {
    let (disk, _, mut held) = closed_pool(true);
    for stamp_ms in [START_MS + 200, START_MS + 400] {
        held.extend(fill(&mut open(&disk, START_MS), stamp_ms, 100, 200));
    }
    // Each failure that lasts for two reads of a scan costs a start 5 s.
    std::thread::scope(|scope| {
        for read_outage in (0..16).flat_map(|reads| [1, 2, 3, 50].map(|failures| (reads, failures))) {
            let (disk, held) = (SimulatedDisk::holding(disk.image()), &held);
            disk.set_faults(Faults { read_outage, ..Faults::default() });
            scope.spawn(move || {
                let Ok(store) = Store::open_on(Box::new(disk.clone()), CONFIG, START_MS) else { return };
                let (reader, is_denied) = (store.reader(), |id| store.reader().get(id) == Ok(None));
                assert!(
                    held.iter().all(|it| !is_denied(it.id()) || reader.is_in_doubt(0..u64::MAX)),
                    "{read_outage:?}"
                );
            });
        }
    });
}

#[test]
fn a_look_up_that_never_waits_answers_only_what_takes_no_file() {
    for is_sealed in [false, true] {
        let (disk, _, held) = closed_pool(is_sealed);
        let mut store = open(&disk, START_MS);
        let (recent, reader) = (fill(&mut store, START_MS + 1000, 1, 400).remove(0), store.reader());
        fail_reads(&disk, 0, usize::MAX);
        assert_eq!(reader.get_recent(held[0].id()), None);
        assert_eq!(reader.get_recent(transaction(START_MS + 1000, 1, 400).id()), Some(None));
        assert_eq!(reader.get_recent(recent.id()), Some(Some(recent)));
    }
}
