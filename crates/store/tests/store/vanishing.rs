//! Files that are emptied, cut short or removed, and files that come back.

use std::num::NonZeroU64;

use tidewire_store::{Cursor, Disk, Flaw, Progress, Store};
use tidewire_transaction::Transaction;

use crate::damage::{RECORD_SIZE, closed_pool};
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;
use crate::verify::findings;

fn insert_all(store: &mut Store, transactions: &[Transaction]) {
    transactions.iter().for_each(|transaction| _ = store.insert(transaction, START_MS));
}

#[test]
fn a_segment_that_loses_whole_records_or_its_file_is_reported_once() {
    let bytes = |records: usize| Flaw::LostBytes((records * RECORD_SIZE) as u64);
    for (sealed, kept, flaws) in [
        (true, Some(0), vec![Flaw::LostTransactions(100)]),
        (true, Some(60), vec![Flaw::LostTransactions(40)]),
        (true, None, vec![Flaw::Missing, Flaw::LostTransactions(100)]),
        (false, Some(0), vec![bytes(100)]),
        (false, None, vec![Flaw::Missing, bytes(100)]),
    ] {
        let (disk, name, held) = closed_pool(sealed);
        match kept {
            Some(kept) => disk.tamper(&name, |bytes| bytes.truncate(kept * RECORD_SIZE)),
            None => disk.remove(&name).unwrap(),
        }
        let kept = kept.unwrap_or(0);
        assert_eq!(findings(&disk), (kept as u64, flaws));

        let mut store = open(&disk, START_MS);
        assert_eq!(store.reader().stats().damage_found, 1);
        assert_holds(&store, &held[..kept]);
        insert_all(&mut store, &held[kept..]);
        store.tidy().unwrap();
        drop(store);
        assert_eq!(findings(&disk), (100, vec![]));
        assert_eq!(open(&disk, START_MS).reader().stats().damage_found, 0);
    }
}

#[test]
fn a_segment_that_is_removed_with_all_that_bears_its_number_does_not_pass_for_expired() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let held = fill(&mut store, START_MS, 1_000, 400);
    store.close().unwrap();
    let mut finished = disk.segments();
    finished.pop();
    assert!(finished.len() >= 3);
    for segment in finished {
        let disk = SimulatedDisk::holding(disk.image());
        let bears_its_number = |name: &String| name.starts_with(&segment[..12]);
        disk.list().unwrap().into_iter().filter(bears_its_number).for_each(|name| disk.remove(&name).unwrap());
        assert_eq!(findings(&disk).1, [Flaw::Missing], "{segment}");

        let stats = open(&disk, START_MS).reader().stats();
        assert!(stats.damage_found == 1 && stats.transactions < held.len() as u64, "{stats:?}");
        assert_eq!(open(&disk, START_MS).reader().stats().damage_found, 0);
    }
}

#[test]
fn a_file_that_is_removed_from_under_a_running_store_is_written_again() {
    for sealed in [false, true] {
        let disk = if sealed { closed_pool(true).0 } else { SimulatedDisk::default() };
        let mut store = open(&disk, START_MS);
        fill(&mut store, START_MS + 500, 10, 400);
        let held = admitted(&store, None);
        disk.remove(&disk.segments()[0]).unwrap();
        store.tidy().unwrap();
        store.expire_before(floor_at(START_MS));
        store.tidy().unwrap();
        assert_eq!(store.reader().stats().damage_found, 1);
        assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
    }
}

#[test]
fn so_is_the_format_without_which_no_record_can_be_read() {
    let (disk, _, held) = closed_pool(true);
    let store = open(&disk, START_MS);
    disk.remove("format").unwrap();
    store.tidy().unwrap();
    assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
}

#[test]
fn a_running_store_tells_its_owner_of_a_file_that_is_emptied() {
    for sealed in [false, true] {
        let disk = if sealed { closed_pool(true).0 } else { SimulatedDisk::default() };
        let mut store = open(&disk, START_MS);
        if !sealed {
            fill(&mut store, START_MS, 100, 200);
            sync(&store).unwrap();
        }
        disk.tamper(&disk.segments()[0], Vec::clear);
        let later = fill(&mut store, START_MS + 6_000, 1, 200);
        store.tidy().unwrap();
        store.expire_before(floor_at(START_MS));
        store.tidy().unwrap();
        assert_eq!((store.take_damaged_slices().len(), store.reader().stats().damage_found), (2, 1));
        assert_holds(&store, &later);
    }
}

#[test]
fn a_file_that_is_whole_again_after_its_loss_was_made_good_leaves_nothing_stored_twice() {
    let (disk, name, held) = closed_pool(true);
    let mut store = open(&disk, START_MS);
    disk.change_faults(|faults| faults.has_no_inodes = true);
    let whole = disk.try_tamper(&name, Vec::clear).unwrap();
    assert_eq!(store.contains(held[0].id()), Ok(false));
    insert_all(&mut store, &held);
    drop(store);
    disk.set_faults(Faults::default());
    disk.tamper(&name, |bytes| *bytes = whole);
    assert_eq!(findings(&disk), (200, vec![Flaw::Duplicates(100)]));

    // Where the first copy is damaged, the second must stay.
    disk.tamper(&name, |bytes| bytes[99 * RECORD_SIZE + 50] ^= 1);
    let store = open(&disk, START_MS);
    store.summary(held[0].id().slice()).unwrap();
    store.tidy().unwrap();
    assert_holds(&store, &held);
    drop(store);
    assert_eq!(findings(&disk), (100, vec![]));
}

#[test]
fn a_second_copy_is_not_dropped_for_a_first_whose_file_has_been_removed() {
    let (disk, name, held) = closed_pool(true);
    let mut store = open(&disk, START_MS);
    store.tidy().unwrap();
    // The file is empty just while peers offer what it held, and whole again before it is repaired.
    disk.change_faults(|faults| faults.frozen = true);
    let whole = disk.try_tamper(&name, Vec::clear).unwrap();
    assert_eq!(store.contains(held[0].id()), Ok(false));
    store.insert(&held[0], START_MS);
    disk.tamper(&name, |bytes| *bytes = whole);
    disk.change_faults(|faults| faults.frozen = false);
    store.tidy().unwrap();

    disk.remove(&disk.segments()[0]).unwrap();
    store.reader().ids(0..u64::MAX).for_each(drop);
    eventually("the second copy has been judged", || {
        store.expire_before(floor_at(START_MS));
        !store.is_mending()
    });
    assert_eq!(open(&SimulatedDisk::holding(disk.image()), START_MS).contains(held[0].id()), Ok(true));
}

#[test]
fn what_a_repair_brings_back_is_found_again_however_often_it_was_missed_before() {
    let (disk, name, held) = closed_pool(true);
    let store = open(&disk, START_MS);
    store.tidy().unwrap();
    disk.change_faults(|faults| faults.frozen = true);
    // The first record is all that is left, so the look-ups end in a locator that knows of no other.
    let whole = disk.try_tamper(&name, |bytes| bytes.truncate(RECORD_SIZE)).unwrap();
    assert!(held[1..].iter().all(|transaction| store.contains(transaction.id()) == Ok(false)));
    disk.tamper(&name, |bytes| *bytes = whole);
    disk.change_faults(|faults| faults.frozen = false);
    store.tidy().unwrap();
    assert_holds(&store, &held);
}

#[test]
fn a_position_is_not_used_again_even_if_no_trace_of_its_segment_is_left() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let seen = store.insert(&transaction(START_MS, 0, 200), START_MS);
    let disk = SimulatedDisk::holding(disk.image());
    disk.remove(&disk.segments()[0]).unwrap();
    assert!(open(&disk, START_MS).insert(&transaction(START_MS, 1, 200), START_MS).position > seen.position);
}

#[test]
fn a_gap_in_a_finished_segment_is_no_torn_write_even_if_all_newer_files_are_gone() {
    let (disk, name, mut held) = closed_pool(true);
    disk.segments().iter().filter(|other| **other != name).for_each(|newer| disk.remove(newer).unwrap());
    disk.remove("synced").unwrap();
    disk.tamper(&name, |bytes| bytes.truncate(100 * RECORD_SIZE));
    disk.tamper(&name, |bytes| bytes[10 * RECORD_SIZE + 50] ^= 1);
    held.remove(10);
    assert_holds(&open(&disk, START_MS), &held);
}

#[test]
fn a_running_store_mends_a_sealed_file_that_loses_its_last_byte() {
    let (disk, name, _) = closed_pool(true);
    let store = open(&disk, START_MS);
    disk.tamper(&name, |bytes| _ = bytes.pop());
    store.tidy().unwrap();
    assert_eq!((findings(&disk), store.reader().stats().damage_found), ((100, vec![]), 1));
}

#[test]
fn an_empty_segment_that_is_removed_is_mended_before_anything_is_written_to_it() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    disk.remove(&disk.segments()[0]).unwrap();
    store.tidy().unwrap();
    store.expire_before(floor_at(START_MS));
    store.tidy().unwrap();
    assert!(!store.is_mending());
    let held = fill(&mut store, START_MS, 1, 200);
    sync(&store).unwrap();
    assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
}

#[test]
fn what_is_synced_to_a_file_that_has_lost_its_name_is_not_on_the_disk_until_it_is_written_again() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let (reader, soundness) = (store.reader(), store.reader().soundness());
    disk.remove(&disk.segments()[0]).unwrap();
    let ids = [*fill(&mut store, START_MS, 1, 200)[0].id()];
    sync(&store).unwrap();
    assert!(soundness.is_some() && reader.soundness().is_none() && reader.read_back(&ids) == [false]);
    store.expire_before(floor_at(START_MS));
    store.tidy().unwrap();
    assert!(reader.soundness().is_some_and(|now| Some(now) != soundness) && reader.read_back(&ids) == [true]);
}

#[test]
fn a_cursor_from_a_clone_skips_nothing_at_the_original() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS, 100, 200);
    sync(&store).unwrap();
    let clone = open(&SimulatedDisk::holding(disk.image()), START_MS);
    let late = fill(&mut store, START_MS + 500, 100, 200);
    drop(store);

    let (original, mut stream) = (open(&disk, START_MS), clone.reader().admissions(None, NonZeroU64::MIN));
    let last_line = drain(&mut stream).pop().unwrap();
    for cursor in [last_line.cursor, stream.cursor(), clone.reader().end()] {
        assert!(admitted(&original, Some(cursor)).ends_with(&late), "{cursor}");
    }
}

#[test]
fn a_cursor_that_passed_damage_in_a_clone_skips_nothing_at_the_original() {
    let (disk, name, held) = closed_pool(true);
    let copy = SimulatedDisk::holding(disk.image());
    copy.tamper(&name, |bytes| bytes[50] ^= 1);
    for _ in 0..2 {
        let clone = open(&copy, START_MS);
        let lines = admissions(&clone, None);
        clone.tidy().unwrap();
        assert!(admitted(&open(&disk, START_MS), Some(lines[98].cursor)).contains(&held[0]));
    }
}

/// What a follower has been given, and the cursor of the last.
#[derive(Default)]
struct Followed(Vec<Transaction>, Option<Cursor>);

impl Followed {
    /// Until it has had this one, or for so many steps.
    fn follow(&mut self, store: &Store, last: &Transaction, steps: usize) {
        let (mut stream, mut lines) = (store.reader().admissions(self.1, NonZeroU64::MIN), Vec::new());
        for _ in 0..steps {
            if stream.read(&mut lines) == Progress::CaughtUp || lines.iter().any(|line| line.transaction == *last) {
                break;
            }
        }
        self.1 = lines.last().map(|line| line.cursor.to_string().parse().unwrap()).or(self.1);
        self.0.extend(lines.into_iter().map(|line| line.transaction));
    }

    fn assert_gets(&mut self, store: &Store, held: &[Transaction]) {
        self.0.extend(admitted(store, self.1));
        assert!(held.iter().all(|transaction| self.0.contains(transaction)), "the follower skipped one");
    }
}

/// As `cp` does over a file that is there.
#[test]
fn a_follower_skips_nothing_of_a_file_that_is_cut_short_and_whole_again_before_its_repair() {
    for restarts in [false, true] {
        let (disk, name, held) = closed_pool(true);
        let mut store = open(&disk, START_MS);
        let later = fill(&mut store, START_MS + 500, 1, 200).remove(0);
        store.tidy().unwrap();
        disk.change_faults(|faults| faults.has_no_inodes = true);
        let whole = disk.try_tamper(&name, |bytes| bytes.truncate(60 * RECORD_SIZE)).unwrap();
        let mut followed = Followed::default();
        eventually("it has gone on without the repair", || {
            followed.follow(&store, &later, 10);
            followed.0.contains(&later)
        });

        disk.tamper(&name, |bytes| *bytes = whole);
        if restarts {
            store = open(&SimulatedDisk::holding(disk.image()), START_MS);
        }
        disk.set_faults(Faults::default());
        store.tidy().unwrap();
        followed.assert_gets(&store, &held);
    }
}

#[test]
fn nor_does_one_that_begins_at_a_time_within_what_is_missing() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS, 60, 200);
    let later = fill(&mut store, START_MS + 500, 40, 200);
    drop(store);
    let store = open(&disk, START_MS);
    store.tidy().unwrap();
    disk.change_faults(|faults| faults.has_no_inodes = true);
    let name = disk.segments().remove(0);
    let whole = disk.try_tamper(&name, |bytes| bytes.truncate(60 * RECORD_SIZE)).unwrap();
    let cursor = store.reader().before_time(START_MS + 500).unwrap();

    disk.tamper(&name, |bytes| *bytes = whole);
    disk.set_faults(Faults::default());
    store.tidy().unwrap();
    assert!(admitted(&store, Some(cursor)).ends_with(&later), "the follower skipped them");
}

#[test]
fn nor_of_one_that_is_replaced_while_it_reads_and_then_damaged() {
    let (disk, name, held) = closed_pool(true);
    let (store, original) = (open(&disk, START_MS), disk.inode(&name));
    store.tidy().unwrap();
    disk.set_faults(Faults { has_no_inodes: true, held_reader: Some("follower"), ..Faults::default() });
    disk.tamper(&name, |bytes| bytes[100 * RECORD_SIZE + 50] ^= 1);
    assert_eq!(store.contains(held[0].id()), Ok(true));
    assert_eq!(admitted(&store, None), held);

    let mut stream = store.reader().admissions(None, NonZeroU64::MIN);
    let follower = std::thread::Builder::new().name("follower".into()).spawn(move || drain(&mut stream)).unwrap();
    eventually("it is reading the file", || disk.has_held_a_read());
    disk.change_faults(|faults| faults.has_no_inodes = false);
    store.tidy().unwrap();
    disk.write_behind(original, 50, &[0; 10]);
    disk.set_faults(Faults::default());
    assert_eq!(follower.join().unwrap().len(), held.len(), "the follower skipped one");
}

#[test]
fn a_cursor_that_passed_damage_in_the_run_that_was_cloned_skips_nothing_at_the_clone() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let held = fill(&mut store, START_MS, 1_000, 200);
    store.tidy().unwrap();
    let clone = open(&SimulatedDisk::holding(disk.image()), START_MS);
    disk.tamper(&disk.segments()[0], |bytes| bytes.truncate(19 * RECORD_SIZE));
    store.tidy().unwrap();
    let lines = admissions(&store, None);
    assert!(lines.iter().all(|line| line.transaction != held[19]));

    let restarted = open(&SimulatedDisk::holding(disk.image()), START_MS);
    for cursor in [lines[lines.len() - 1].cursor, store.reader().end()] {
        assert!(admitted(&clone, Some(cursor)).contains(&held[19]), "{cursor}");
        assert!(admitted(&store, Some(cursor)).is_empty() && admitted(&restarted, Some(cursor)).is_empty());
    }
}

#[test]
fn a_file_that_comes_back_does_not_get_its_old_place_even_if_all_newer_ones_have_gone() {
    let (disk, name, held) = closed_pool(false);
    disk.try_move(&name, "elsewhere").unwrap();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS + 500, 1, 200);
    let cursor = admissions(&store, None).pop().unwrap().cursor;
    store.close().unwrap();
    disk.remove(&disk.segments()[0]).unwrap();
    disk.try_move("elsewhere", &name).unwrap();
    let mut store = open(&disk, START_MS);
    assert_holds(&store, &[]);
    insert_all(&mut store, &held);
    assert!(admitted(&store, Some(cursor)) == held, "the follower skipped them");
}
