//! Checking a pool that is not open.

use tidewire_store::{Disk, Flaw, OpenError, verify};

use crate::damage::{RECORD_SIZE, closed_pool};
use crate::simulated::SimulatedDisk;
use crate::support::*;

/// The rows of a hundred transactions, in two blocks with a checksum each.
const BLOCKS_SIZE: usize = 100 * 50 + 2 * 4;

/// The intact transactions and the flaws, having made sure that finding them changed nothing.
pub fn findings(disk: &SimulatedDisk) -> (u64, Vec<Flaw>) {
    let disk = SimulatedDisk::holding(disk.image()).recording();
    let (before, mut last_report) = (disk.moment(), None);
    let found = verify(&disk, |done, total| last_report = Some((done, total))).unwrap();
    assert_eq!((disk.moment(), last_report), (before, Some((found.bytes, found.bytes))));
    (found.transactions, found.flaws.into_iter().map(|(_, flaw)| flaw).collect())
}

#[test]
fn no_loss_of_power_while_a_segment_is_sealed_or_deleted_passes_for_damage() {
    for now_ms in [START_MS, START_MS + 2 * SPAN_MS] {
        let disk = SimulatedDisk::default();
        fill(&mut open(&disk, START_MS), START_MS, 10, 400);
        let (disk, mut random) = (disk.recording(), seeded(1));
        let mut store = open(&disk, START_MS);
        store.tidy().unwrap();
        store.expire_before(floor_at(now_ms));
        store.tidy().unwrap();
        for image in disk.history().iter().flat_map(|image| [image; 40]) {
            let flaws = findings(&SimulatedDisk::holding(image.after_power_loss(0.5, &mut random))).1;
            assert!(flaws.iter().all(|flaw| !flaw.is_damage()), "{flaws:?}");
        }
    }
}

#[test]
fn every_flipped_bit_is_found_and_called_what_it_is() {
    for (sealed, lost) in [(false, Flaw::LostBytes(RECORD_SIZE as u64)), (true, Flaw::LostTransactions(1))] {
        let (pristine, name, _) = closed_pool(sealed);
        assert_eq!(findings(&pristine), (100, vec![]));
        let size = pristine.bytes(&name).len();
        for at in (0..size).step_by(61).chain(size - 20..size) {
            let disk = SimulatedDisk::holding(pristine.image());
            disk.tamper(&name, |bytes| bytes[at] ^= 1 << (at % 8));
            let expected = if at < 100 * RECORD_SIZE { (99, vec![lost]) } else { (100, vec![Flaw::Index]) };
            assert_eq!(findings(&disk), expected, "byte {at}");
        }
    }
}

#[test]
fn an_unfinished_write_is_told_from_a_file_that_was_cut_short() {
    let (disk, name, _) = closed_pool(false);
    disk.tamper(&name, |bytes| bytes.extend([7; 50]));
    assert_eq!(findings(&disk), (100, vec![Flaw::TornEnd(50)]));
    disk.tamper(&name, |bytes| bytes.truncate(98 * RECORD_SIZE));
    assert_eq!(findings(&disk), (98, vec![Flaw::LostBytes(2 * RECORD_SIZE as u64)]));
}

#[test]
fn a_crash_between_an_index_and_its_directory_is_no_damage() {
    let (pristine, name, _) = closed_pool(true);
    let cut_to = |size| {
        let disk = SimulatedDisk::holding(pristine.image());
        disk.tamper(&name, |bytes| bytes.truncate(size));
        findings(&disk)
    };
    assert_eq!(cut_to(100 * RECORD_SIZE + BLOCKS_SIZE), (100, vec![Flaw::TornEnd(BLOCKS_SIZE as u64)]));
    // A file that has lost part of a record is as short, and must not pass for that.
    assert_eq!(cut_to(100 * RECORD_SIZE - 1), (99, vec![Flaw::LostTransactions(1), Flaw::Index]));
}

#[test]
fn a_newer_format_is_not_judged() {
    let (disk, ..) = closed_pool(true);
    disk.tamper("format", |bytes| *bytes = b"tidewire pool, format 3\n".into());
    assert!(matches!(verify(&disk, |_, _| ()), Err(OpenError::UnknownFormat(3))));
}

#[test]
fn a_folder_without_its_format_is_not_judged_and_a_torn_end_is_no_damage() {
    let (disk, ..) = closed_pool(true);
    disk.remove("format").unwrap();
    assert!(matches!(verify(&disk, |_, _| ()), Err(OpenError::DamagedFormat)));
    assert!(!Flaw::TornEnd(1).is_damage());
}

#[test]
fn records_after_a_gap_that_was_never_synced_are_part_of_the_torn_end() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let (name, before_any_sync) = (disk.segments().remove(0), disk.bytes("synced"));
    fill(&mut store, START_MS, 100, 200);
    store.close().unwrap();
    disk.tamper("synced", |bytes| *bytes = before_any_sync);
    disk.tamper(&name, |bytes| bytes[10 * RECORD_SIZE + 50] ^= 1);
    assert_eq!(findings(&disk), (10, vec![Flaw::TornEnd(90 * RECORD_SIZE as u64)]));
}

#[test]
fn an_index_that_a_full_disk_stopped_at_any_byte_is_no_damage() {
    let (pristine, name, _) = closed_pool(true);
    let size = pristine.bytes(&name).len();
    for cut in (100 * RECORD_SIZE + 1..size).step_by(41).chain([size - 1]) {
        let disk = SimulatedDisk::holding(pristine.image());
        disk.tamper(&name, |bytes| bytes.truncate(cut));
        assert_eq!(findings(&disk), (100, vec![Flaw::TornEnd((cut - 100 * RECORD_SIZE) as u64)]));
    }
}

#[test]
fn a_flipped_bit_in_the_watermark_or_the_roll_is_found_and_a_start_mends_it() {
    let (pristine, ..) = closed_pool(true);
    for name in ["synced", "roll"] {
        for at in 0..pristine.bytes(name).len() {
            let disk = SimulatedDisk::holding(pristine.image());
            disk.tamper(name, |bytes| bytes[at] ^= 1 << (at % 8));
            assert_eq!(findings(&disk), (100, vec![Flaw::Record]), "byte {at} of {name}");
            drop(open(&disk, START_MS));
            assert_eq!(findings(&disk), (100, vec![]), "byte {at} of {name}");
        }
    }
}

#[test]
fn a_damaged_last_record_is_no_torn_end_if_the_watermark_is_damaged_too() {
    let (disk, name, held) = closed_pool(false);
    disk.tamper(&name, |bytes| bytes[100 * RECORD_SIZE - 1] ^= 1);
    disk.tamper("synced", |bytes| bytes.fill(0));
    assert_eq!(findings(&disk), (99, vec![Flaw::LostBytes(RECORD_SIZE as u64), Flaw::Record]));
    let store = open(&disk, START_MS);
    assert_eq!(store.reader().stats().damage_found, 1);
    assert_holds(&store, &held[..99]);
}

#[test]
fn the_scrub_mends_an_index_in_which_nobody_looks_anything_up() {
    for after_records in [20, BLOCKS_SIZE + 10] {
        let (disk, name, _) = closed_pool(true);
        let store = open(&disk, START_MS);
        store.tidy().unwrap();
        disk.tamper(&name, |bytes| bytes[100 * RECORD_SIZE + after_records] ^= 1);
        store.start_scrubbing(std::time::Duration::from_millis(100));
        eventually("it has found the damage", || store.reader().stats().damage_found > 0);
        store.tidy().unwrap();
        assert_eq!(findings(&disk), (100, vec![]));
    }
}

/// W198. The writer has entered a segment just after the compactor struck out the only other.
#[test]
fn a_roll_that_has_its_new_bytes_and_its_old_length_is_no_damage_during_a_deletion() {
    let (disk, ..) = crate::damage::closed_pool(true);
    tidewire_store::Disk::create(&disk, "000000000005-expired.count").unwrap();
    disk.tamper("roll", |bytes| bytes.truncate(4));
    assert_eq!(findings(&disk).1, []);
}

#[test]
fn a_flipped_bit_in_an_entry_or_in_the_list_of_losses_is_found() {
    let (pristine, segment, _) = closed_pool(true);
    pristine.tamper(&segment, |bytes| bytes[10] ^= 1);
    let store = open(&pristine, START_MS);
    store.reader().read(&all_entries(&store));
    store.tidy().unwrap();
    drop(store);
    assert_eq!(findings(&pristine), (99, vec![]));
    let entry = pristine.list().unwrap().into_iter().find(|name| name.ends_with("-99.count")).unwrap();
    for name in [&entry, "lost"] {
        for at in 0..pristine.bytes(name).len() {
            let disk = SimulatedDisk::holding(pristine.image());
            disk.tamper(name, |bytes| bytes[at] ^= 1);
            assert_eq!(findings(&disk), (99, vec![Flaw::Record]), "byte {at} of {name}");
        }
    }
}

/// T310. One loss of power leaves its new bytes with its old length, and another, during the next start, gives it the new length.
#[test]
fn a_roll_that_two_losses_of_power_have_torn_is_no_damage() {
    let disk = SimulatedDisk::default();
    for run in 0..3 {
        fill(&mut open(&disk, START_MS), START_MS + 1000 * run, 10, 400);
    }
    open(&disk, START_MS).tidy().unwrap();
    disk.tamper("roll", |bytes| bytes.last_chunk_mut::<8>().unwrap().fill(0));
    assert_eq!(findings(&disk), (30, vec![]));
    assert_eq!(open(&disk, START_MS).reader().stats().damage_found, 0);
}
