//! A file that lacks records may be a copy that is still under way. However late the rest comes, the pool gets it.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use tidewire_store::{Config, Disk, File, Flaw, Progress, Room, Shortage, Store};
use tidewire_transaction::Transaction;

use crate::damage::{RECORD_SIZE, closed_pool};
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;
use crate::verify::findings;

/// In the middle of a record.
const HALF: usize = 50 * RECORD_SIZE + 100;
/// What a pool counts for each segment beyond its bytes, and a little more.
const SEGMENT_RESERVE: usize = 4_200;

/// A segment's file that is being put back under its own name.
struct Copying {
    disk: SimulatedDisk,
    name: String,
    file: Arc<dyn File>,
    whole: Vec<u8>,
    held: Vec<Transaction>,
}

impl Copying {
    /// `is_struck` is whether a run has found the file missing.
    fn begin(is_sealed: bool, is_struck: bool) -> Self {
        let (disk, name, held) = closed_pool(is_sealed);
        let whole = disk.try_remove(&name).unwrap();
        disk.set_faults(hidden_writers());
        if is_struck {
            drop(open(&disk, START_MS));
        }
        Self { file: disk.create(&name).unwrap(), disk, name, whole, held }
    }

    fn preallocate(&self) {
        self.file.truncate(self.whole.len() as u64).unwrap();
    }

    /// The file then does not end early, and is just what damage could leave.
    fn write_its_end(&self) {
        self.write(self.whole.len() - 16..usize::MAX);
    }

    fn write(&self, part: Range<usize>) {
        let part = part.start..part.end.min(self.whole.len());
        self.file.write(part.start as u64, &self.whole[part]).unwrap();
    }

    /// As `>>` does.
    fn append(&self, part: Range<usize>) {
        let file = self.disk.open(&self.name).or_else(|_| self.disk.create(&self.name)).unwrap();
        file.write(file.size().unwrap(), &self.whole[part.start..part.end.min(self.whole.len())]).unwrap();
    }

    /// Has the store read all that is there, and do what it ever would about the file.
    fn pause(&self, store: &mut Store) {
        eventually("the store has dealt with it", || {
            store.reader().read(&all_entries(store));
            store.expire_before(floor_at(START_MS));
            store.tidy().unwrap();
            !store.may_have_more()
        });
    }

    #[track_caller]
    fn assert_arrives(&self, store: &mut Store) {
        self.pause(store);
        let mut held = admitted(store, None);
        held.sort_by_key(|transaction| *transaction.id());
        assert!(held == self.held, "only {} are left", held.len());
    }

    fn partial_files(&self) -> Vec<String> {
        partial_files(&self.disk)
    }

    /// Closes the file.
    fn abandon(self) -> SimulatedDisk {
        self.disk
    }
}

fn partial_files(disk: &SimulatedDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(".partial")).collect()
}

/// The store then takes every file for closed, and can go only by what it holds.
fn hidden_writers() -> Faults {
    Faults { hides_writers: true, ..Faults::default() }
}

/// An unsealed file that is not struck passes for the one that was being written.
#[test]
fn a_copy_survives_a_start_and_any_pause_wherever_it_has_got_to() {
    for case in 0..8 {
        let [is_sealed, is_struck, is_preallocated] = [1, 2, 4].map(|bit| case & bit > 0);
        for reached in [0, 10, HALF, 99 * RECORD_SIZE] {
            let copy = Copying::begin(is_sealed, is_struck);
            is_preallocated.then(|| copy.preallocate());
            copy.write(0..reached);
            let mut store = open(&copy.disk, START_MS);
            copy.pause(&mut store);
            copy.write(reached..usize::MAX);
            copy.assert_arrives(&mut store);
        }
    }
}

#[test]
fn so_does_one_whose_end_comes_first() {
    for is_struck in [false, true] {
        let copy = Copying::begin(true, is_struck);
        copy.write(HALF..usize::MAX);
        let mut store = open(&copy.disk, START_MS);
        copy.pause(&mut store);
        copy.write(0..HALF);
        copy.assert_arrives(&mut store);
        assert!(copy.partial_files().is_empty());
    }
}

#[test]
fn and_one_over_the_file_of_a_running_store() {
    let copy = Copying::begin(true, false);
    copy.write(0..usize::MAX);
    let mut store = open(&copy.disk, START_MS);
    copy.file.truncate(0).unwrap();
    copy.write(0..HALF);
    copy.pause(&mut store);
    copy.write(HALF..usize::MAX);
    copy.assert_arrives(&mut store);
}

#[test]
fn and_one_that_a_start_had_no_room_to_deal_with() {
    let copy = Copying::begin(true, false);
    copy.write(0..HALF);
    copy.disk.set_faults(Faults { capacity: Some(copy.disk.size() + 1_000), ..Faults::default() });
    assert!(open(&copy.disk, START_MS).tidy().is_err());
    copy.disk.set_faults(Faults::default());
    let mut store = open(&copy.disk, START_MS);
    copy.pause(&mut store);
    copy.write(HALF..usize::MAX);
    copy.assert_arrives(&mut store);
}

#[test]
fn a_running_store_takes_what_it_lacks_from_a_whole_file_that_is_put_in_the_place_of_a_mended_one() {
    for is_in_place in [false, true] {
        let copy = Copying::begin(true, false);
        copy.write(0..usize::MAX);
        copy.disk.tamper(&copy.name, |bytes| bytes[50] ^= 1);
        let mut store = open(&copy.disk, START_MS);
        copy.pause(&mut store);
        let cursor = admissions(&store, None).pop().unwrap().cursor;
        if is_in_place {
            copy.disk.tamper(&copy.name, |bytes| *bytes = copy.whole.clone());
        } else {
            copy.disk.create("copy").unwrap().write(0, &copy.whole).unwrap();
            copy.disk.rename("copy", &copy.name).unwrap();
        }
        copy.assert_arrives(&mut store);
        assert!(admitted(&store, Some(cursor)).contains(&copy.held[0]), "a follower skips it");
    }
}

#[test]
fn what_a_file_has_gained_is_told_of_until_it_has_been_read_also_after_a_restart() {
    let copy = Copying::begin(true, true);
    copy.write_its_end();
    copy.write(0..HALF);
    let mut store = open(&copy.disk, START_MS);
    copy.pause(&mut store);
    assert_eq!(findings(&copy.disk), (50, vec![]));
    copy.disk.change_faults(|faults| faults.frozen = true);
    copy.disk.tamper(&copy.partial_files()[0], |bytes| *bytes = copy.whole.clone());
    let (may_have_more, stopped) = (store.may_have_more(), SimulatedDisk::holding(copy.disk.image()));
    copy.disk.set_faults(Faults::default());
    assert!(may_have_more);
    assert_eq!(findings(&stopped), (50, vec![Flaw::Quarantined]));
    assert_holds(&open(&stopped, START_MS), &copy.held);
}

#[test]
fn a_failed_read_does_not_show_that_a_file_is_unchanged() {
    let copy = Copying::begin(true, true);
    copy.preallocate();
    let mut store = open(&copy.disk, START_MS);
    copy.pause(&mut store);
    let inode = copy.disk.inode(&copy.partial_files()[0]);
    copy.disk.set_faults(Faults { unreadable_files: [inode].into(), ..Faults::default() });
    copy.write(0..usize::MAX);
    store.tidy().unwrap();
    assert!(store.may_have_more());
    copy.disk.set_faults(Faults::default());
    copy.assert_arrives(&mut store);
}

#[test]
fn no_loss_of_power_takes_what_a_partial_file_held() {
    for is_struck in [false, true] {
        let mut copy = Copying::begin(true, is_struck);
        copy.write(0..HALF);
        copy.file.sync().and_then(|()| copy.disk.sync()).unwrap();
        copy.disk = copy.disk.recording();
        let mut store = open(&copy.disk, START_MS);
        copy.pause(&mut store);
        copy.write(HALF..usize::MAX);
        copy.file.sync().unwrap();
        let completed = copy.disk.moment();
        copy.assert_arrives(&mut store);
        for (moment, image) in copy.disk.history().iter().enumerate() {
            let image = image.after_power_loss(0.5, &mut seeded(moment as u64));
            let store = open(&SimulatedDisk::holding(image), START_MS);
            let owed = &copy.held[..if moment < completed { 50 } else { 100 }];
            assert!(owed.iter().all(|transaction| store.contains(transaction.id()) == Ok(true)), "moment {moment}");
        }
    }
}

/// By then the name is that of the mended segment, which has another length.
#[test]
fn the_rest_should_arrive_even_if_the_copy_opens_the_file_again_to_append_it() {
    let copy = Copying::begin(true, false);
    copy.write(0..HALF);
    let mut store = open(&copy.disk, START_MS);
    copy.pause(&mut store);
    let file = copy.disk.open(&copy.name).unwrap();
    file.write(file.size().unwrap(), &copy.whole[HALF..]).unwrap();
    copy.assert_arrives(&mut store);
}

#[test]
fn also_if_it_does_so_twice_or_while_the_store_is_closed_wherever_it_has_paused() {
    for case in 0..8 {
        let [is_sealed, is_struck, is_closed] = [1, 2, 4].map(|bit| case & bit > 0);
        for [first, second] in [[10, 4_096], [8_192, HALF], [50 * RECORD_SIZE, 100 * RECORD_SIZE - 1]] {
            let copy = Copying::begin(is_sealed, is_struck);
            copy.write(0..first);
            let mut store = open(&copy.disk, START_MS);
            for part in [first..second, second..usize::MAX] {
                copy.pause(&mut store);
                if is_closed {
                    drop(store);
                    copy.append(part);
                    store = open(&copy.disk, START_MS);
                } else {
                    copy.append(part);
                }
            }
            copy.assert_arrives(&mut store);
        }
    }
}

/// Its records no longer lie at their origins, so nothing in one says which offset its checksum is for.
fn rewritten_and_cut_short() -> Copying {
    let mut copy = Copying::begin(true, false);
    copy.write(0..usize::MAX);
    let first = admitted(&open(&copy.disk, START_MS), None).remove(0);
    copy.disk.tamper(&copy.name, |bytes| bytes[50] ^= 1);
    copy.pause(&mut open(&copy.disk, START_MS));
    copy.held.retain(|transaction| *transaction != first);
    copy.whole = copy.disk.bytes(&copy.name);
    copy.disk.tamper(&copy.name, |bytes| bytes.truncate(HALF));
    copy
}

#[test]
fn and_so_it_should_if_the_segment_had_been_rewritten_before() {
    for ends in [&[HALF, usize::MAX][..], &[HALF, HALF + 3_000, HALF + 7_000, usize::MAX]] {
        let copy = rewritten_and_cut_short();
        let mut store = open(&copy.disk, START_MS);
        for part in ends.windows(2) {
            copy.pause(&mut store);
            copy.append(part[0]..part[1]);
        }
        copy.assert_arrives(&mut store);
    }
}

/// A store that has been filled until it refuses clients, while a copy pauses.
fn filled_up(faults: Faults) -> (Copying, Store) {
    filled_up_beside(faults, |_| ())
}

fn filled_up_beside(faults: Faults, prepare: impl FnOnce(&Copying)) -> (Copying, Store) {
    let copy = Copying::begin(true, false);
    copy.disk.set_faults(faults);
    prepare(&copy);
    copy.write(0..HALF);
    let mut store = open(&copy.disk, START_MS);
    copy.pause(&mut store);
    assert!(copy.partial_files().len() == 1 && store.reader().stats().disk_bytes >= copy.disk.size() as u64);
    fill_until(&mut store, Room::PeersOnly(Shortage::PoolFull));
    store.tidy().unwrap();
    (copy, store)
}

pub fn fill_until(store: &mut Store, room: Room) -> Vec<Transaction> {
    let insert = |serial| {
        let next = transaction(START_MS, serial, 4_000);
        (store.room() != room).then(|| store.insert(&next, START_MS)).map(|_| next)
    };
    (100..).map_while(insert).collect()
}

#[test]
fn a_file_that_stays_partial_counts_towards_the_pool_and_gives_up_its_room_when_that_is_needed() {
    let (copy, store) = filled_up_beside(hidden_writers(), Copying::write_its_end);
    assert!(copy.file.metadata().unwrap().allocated < 4_096, "more is left than the block in which it has paused");
    assert!(store.reader().stats().disk_bytes >= copy.disk.size() as u64 && !store.may_have_more());
}

#[test]
fn it_goes_then_if_the_file_system_has_no_holes() {
    let (copy, store) = filled_up_beside(Faults { has_no_holes: true, ..Faults::default() }, Copying::write_its_end);
    let disk = copy.abandon();
    store.tidy().unwrap();
    assert!(partial_files(&disk).is_empty());
}

/// A full pool beside a closed file that ends early and cannot serve as the segment: it is damaged, or has no place in the log.
fn filled_up_beside_a_short_one(faults: Faults, is_struck: bool) -> (SimulatedDisk, Store, usize) {
    let copy = Copying::begin(true, is_struck);
    copy.disk.set_faults(faults);
    copy.write(0..HALF);
    copy.disk.tamper(&copy.name, |bytes| bytes[50] ^= u8::from(!is_struck));
    let mut store = open(&copy.disk, START_MS);
    copy.pause(&mut store);
    assert_eq!(copy.partial_files().len(), 1);
    let (inode, disk) = (copy.disk.inode(&copy.partial_files()[0]), copy.abandon());
    fill_until(&mut store, Room::PeersOnly(Shortage::PoolFull));
    (0..2).for_each(|_| store.tidy().unwrap());
    (disk, store, inode)
}

#[test]
fn so_does_one_that_is_cut_short_and_cannot_serve_as_the_segment() {
    for is_struck in [false, true] {
        let (disk, store, inode) = filled_up_beside_a_short_one(Faults::default(), is_struck);
        let name = partial_files(&disk).pop().filter(|name| disk.inode(name) == inode).unwrap();
        assert!(disk.open(&name).unwrap().metadata().unwrap().allocated < 4_096);
        assert!(store.reader().stats().disk_bytes >= disk.size() as u64 && !store.may_have_more());
    }
    let (disk, ..) = filled_up_beside_a_short_one(Faults { has_no_holes: true, ..Faults::default() }, false);
    assert!(partial_files(&disk).is_empty());
}

#[test]
fn one_that_ends_early_is_left_as_it_is_and_needs_no_room_to_be_given_up() {
    let copy = Copying::begin(true, false);
    copy.write(0..HALF);
    let (before, mut store) = (copy.disk.size(), open(&copy.disk, START_MS));
    copy.pause(&mut store);
    assert!(copy.disk.bytes(&copy.name) == copy.whole[..HALF] && findings(&copy.disk) == (50, vec![]));
    let (taken, counted) = (copy.disk.size(), store.reader().stats().disk_bytes as usize);
    assert!(
        taken < before + 4_096 && (taken..taken + 2 * SEGMENT_RESERVE).contains(&counted),
        "{before}, {taken}, {counted}"
    );
}

#[test]
fn or_else_once_all_that_it_could_hold_has_expired() {
    let copy = Copying::begin(true, false);
    let mut store = open(&copy.disk, START_MS);
    copy.pause(&mut store);
    store.expire_before(floor_at(START_MS + 2 * SPAN_MS - 1_000));
    store.tidy().unwrap();
    assert_eq!(copy.partial_files().len(), 1);
    eventually("it has gone", || {
        store.expire_before(floor_at(START_MS + 5 * SPAN_MS));
        copy.partial_files().is_empty()
    });
}

#[test]
fn a_flipped_bit_costs_no_room() {
    let copy = Copying::begin(true, false);
    copy.write(0..usize::MAX);
    copy.disk.tamper(&copy.name, |bytes| bytes[50] ^= 1);
    let disk = copy.abandon();
    disk.set_faults(Faults::default());
    let store = open(&disk, START_MS);
    store.reader().read(&all_entries(&store));
    store.tidy().unwrap();
    assert!(partial_files(&disk).is_empty() && !store.may_have_more());
    assert_eq!(store.reader().stats().transactions, 99);
}

#[test]
fn unless_somebody_has_the_file_open_and_may_yet_mend_it() {
    let copy = Copying::begin(true, false);
    copy.disk.set_faults(Faults::default());
    copy.write(0..usize::MAX);
    copy.disk.tamper(&copy.name, |bytes| bytes[50] ^= 1);
    let mut store = open(&copy.disk, START_MS);
    copy.pause(&mut store);
    copy.write(0..usize::MAX);
    copy.assert_arrives(&mut store);
}

#[test]
fn nor_should_a_copy_be_lost_for_want_of_room() {
    assert_survives_a_full_pool(Faults::default());
    assert_survives_a_full_pool(hidden_writers());
}

#[test]
fn nor_if_the_file_system_has_no_holes() {
    assert_survives_a_full_pool(Faults { has_no_holes: true, ..Faults::default() });
}

#[test]
fn nor_if_it_does_not_tell_whether_a_file_is_open() {
    for has_no_holes in [false, true] {
        assert_survives_a_full_pool(Faults { has_no_holes, has_no_leases: true, ..Faults::default() });
    }
}

#[test]
fn nor_if_it_has_no_holes_and_hides_the_writer() {
    assert_survives_a_full_pool(Faults { has_no_holes: true, ..hidden_writers() });
}

#[test]
fn nor_should_it_if_that_one_has_given_the_file_its_length_first() {
    assert_survives(filled_up_beside(Faults { has_no_holes: true, ..hidden_writers() }, Copying::preallocate));
}

/// A known issue: `journal/bug-L15-removed-while-being-copied-back.md`.
#[test]
#[should_panic(expected = "only 50 are left")]
fn nor_should_it_if_that_one_writes_out_of_order() {
    assert_survives(filled_up_beside(Faults { has_no_holes: true, ..hidden_writers() }, Copying::write_its_end));
}

#[test]
fn one_that_was_given_its_length_first_gives_up_its_zeros_once_it_is_closed_and_may_go_on_by_name() {
    for has_no_holes in [false, true] {
        let (copy, mut store) = filled_up_beside(Faults { has_no_holes, ..Faults::default() }, Copying::preallocate);
        let allocated = |file: &dyn File| file.metadata().unwrap().allocated as usize;
        assert!(allocated(&*copy.file) >= copy.whole.len(), "somebody may be about to write there");
        let Copying { disk, name, whole, held, file } = copy;
        drop(file);
        eventually("it has", || store.tidy().is_ok() && allocated(&*disk.open(&name).unwrap()) < HALF + 2 * 4_096);
        let copy = Copying { file: disk.open(&name).unwrap(), disk, name, whole, held };
        copy.pause(&mut store);
        assert_survives((copy, store));
    }
}

/// The copy may go on at any moment, also between the reading of its bytes and their punching.
#[test]
fn no_hole_is_punched_where_a_copy_may_be_about_to_write() {
    for has_no_leases in [false, true] {
        let (copy, store) = filled_up_beside_a_large_one(|copy| {
            copy.disk.set_faults(Faults { has_no_leases, ..Faults::default() });
            copy.write_its_end();
            copy.write(0..HALF);
        });
        store.tidy().unwrap();
        let punched = copy.whole.len() - copy.file.metadata().unwrap().allocated as usize;
        assert!(if has_no_leases { (1..HALF).contains(&punched) } else { punched == 0 }, "{punched}");

        // The start of this one serves as the segment, so nothing of it may go.
        let (copy, store) = filled_up_beside_a_large_one(|copy| {
            copy.disk.set_faults(Faults { has_no_leases, ..Faults::default() });
            copy.preallocate();
            copy.write(0..HALF);
        });
        store.tidy().unwrap();
        assert_eq!(copy.file.metadata().unwrap().allocated as usize, copy.whole.len());
    }
}

fn assert_survives_a_full_pool(faults: Faults) {
    let Faults { has_no_holes, has_no_leases, hides_writers, .. } = faults;
    let same = || Faults { has_no_holes, has_no_leases, hides_writers, ..Faults::default() };
    if !(has_no_holes && hides_writers) {
        assert_survives(filled_up_beside(same(), Copying::write_its_end));
    }
    assert_survives(filled_up_beside(same(), Copying::preallocate));
    assert_survives(filled_up(faults));
}

fn assert_survives((copy, mut store): (Copying, Store)) {
    copy.write(HALF..usize::MAX);
    copy.pause(&mut store);
    let left = copy.held.iter().filter(|transaction| store.contains(transaction.id()) == Ok(true)).count();
    assert!(left == 100, "only {left} are left");
}

/// Like [`filled_up`], with a segment that is far larger than what a copy can leave unfinished.
fn filled_up_beside_a_large_one(begin: impl FnOnce(&Copying)) -> (Copying, Store) {
    let disk = SimulatedDisk::default();
    let config = Config { max_size: 32 << 20, ..CONFIG };
    let open = || Store::open_on(Box::new(disk.clone()), config, START_MS).unwrap();
    let held = fill(&mut open(), START_MS, 200, 4_000);
    open().tidy().unwrap();
    let name = disk.segments().remove(0);
    let whole = disk.try_remove(&name).unwrap();
    let copy = Copying { file: disk.create(&name).unwrap(), disk: disk.clone(), name, whole, held };
    begin(&copy);
    let mut store = open();
    copy.pause(&mut store);
    for serial in 1_000.. {
        if store.room() != Room::Plenty {
            break;
        }
        store.insert(&transaction(START_MS, serial, 60_000), START_MS);
        sync(&store).unwrap();
    }
    (copy, store)
}

#[test]
fn nor_if_it_is_written_over_other_bytes_than_zeros() {
    let (copy, mut store) = filled_up_beside_a_large_one(|copy| {
        copy.file.write(0, &vec![0xff; copy.whole.len()]).unwrap();
        copy.write(0..HALF);
    });
    store.tidy().unwrap();
    copy.write(HALF..usize::MAX);
    copy.pause(&mut store);
    assert!(copy.held.iter().all(|it| store.contains(it.id()) == Ok(true)), "the rest has been destroyed");
}

#[test]
fn nor_if_it_is_written_in_many_places_at_once() {
    const STRIPE: usize = 20_000;
    let write_every_other = |copy: &Copying, first| {
        (first..copy.whole.len()).step_by(2 * STRIPE).for_each(|start| copy.write(start..start + STRIPE));
    };
    let (copy, mut store) = filled_up_beside_a_large_one(|copy| write_every_other(copy, 0));
    store.tidy().unwrap();
    write_every_other(&copy, STRIPE);
    copy.pause(&mut store);
    assert_eq!(copy.held.iter().filter(|transaction| store.contains(transaction.id()) != Ok(true)).count(), 0);
}

/// It is hollowed at each pause, and what those leave behind must not add up.
#[test]
fn nor_is_a_copy_taken_for_damage_because_it_has_paused_often() {
    const PAUSES: usize = 60;
    let (copy, mut store) = filled_up_beside_a_large_one(|copy| copy.disk.set_faults(hidden_writers()));
    let step = copy.whole.len() / PAUSES + 1;
    for start in (0..copy.whole.len()).step_by(step) {
        copy.write(start..start + step);
        copy.pause(&mut store);
        store.tidy().unwrap();
    }
    assert_eq!(copy.held.iter().filter(|transaction| store.contains(transaction.id()) != Ok(true)).count(), 0);
}

#[test]
fn a_small_hole_does_not_pass_for_rot() {
    for (is_sealed, hole) in [(true, 1_024..1_536), (false, 1_024..1_536), (false, 21_790..21_800)] {
        let (disk, name, mut held) = match is_sealed {
            true => closed_pool(true),
            false => (SimulatedDisk::default(), "000000001024.segment".into(), Vec::new()),
        };
        let mut store = open(&disk, START_MS);
        if !is_sealed {
            held = fill(&mut store, START_MS, 100, 200);
            sync(&store).unwrap();
        }
        let copy = Copying { file: disk.open(&name).unwrap(), whole: disk.bytes(&name), disk, name, held };
        copy.disk.set_faults(hidden_writers());
        copy.disk.tamper(&copy.name, |bytes| bytes[hole.clone()].fill(0));
        assert!(!store.newest_records().are_intact());
        copy.pause(&mut store);
        copy.write(hole);
        copy.assert_arrives(&mut store);
    }
}

/// A pool that is full to the brim is stopped, and this is done to each of its segments. Returns what they were, by inode.
fn full_and_injured(injure: fn(&mut Vec<u8>)) -> (SimulatedDisk, Vec<Transaction>, BTreeMap<usize, Vec<u8>>) {
    let disk = SimulatedDisk::default();
    let held = fill_until(&mut open(&disk, START_MS), Room::Full(Shortage::PoolFull));
    open(&disk, START_MS).tidy().unwrap();
    let disk = SimulatedDisk::holding(disk.image());
    let names = disk.segments().into_iter().filter(|name| disk.bytes(name).len() > 100_000);
    let wholes = names.map(|name| (disk.inode(&name), disk.try_tamper(&name, injure).unwrap())).collect();
    (disk, held, wholes)
}

/// Has the store find its damage, and mend it.
fn mend(store: &mut Store) {
    eventually("it is mended", || {
        store.expire_before(floor_at(START_MS));
        let was_intact = store.newest_records().are_intact();
        // The second time, nobody is still reading the file that the first has set aside.
        (0..2).for_each(|_| store.tidy().unwrap());
        was_intact && !store.may_have_more()
    });
}

#[test]
fn a_full_pool_keeps_a_paused_copy_of_every_segment_and_makes_room_for_what_they_lack() {
    let injuries: [fn(&mut Vec<u8>); 3] =
        [|bytes| bytes.truncate(90_000), |bytes| bytes[30_000..].fill(0), |bytes| bytes[10_000..50_000].fill(0)];
    for injure in injuries {
        let (disk, held, wholes) = full_and_injured(injure);
        let before: Vec<_> = wholes.keys().map(|inode| disk.bytes_of(*inode)).collect();
        let mut store = open(&disk, START_MS);
        mend(&mut store);
        assert!(disk.size() as u64 <= CONFIG.max_size);
        assert_eq!(store.room(), Room::Plenty);
        for ((inode, whole), before) in wholes.iter().zip(before) {
            let is_missing = |at: &usize| before.get(*at) != Some(&whole[*at]);
            let (start, last) = ((0..whole.len()).find(is_missing), (0..whole.len()).rfind(is_missing));
            disk.write_behind(*inode, start.unwrap(), &whole[start.unwrap()..=last.unwrap()]);
        }
        mend(&mut store);
        assert_eq!(held.iter().filter(|transaction| store.contains(transaction.id()) != Ok(true)).count(), 0);
    }
}

#[test]
fn nor_does_damage_in_every_segment_take_a_full_pool_beyond_its_size_or_keep_it_full() {
    let injuries: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes[..100_000].iter_mut().step_by(8_100).for_each(|byte| *byte ^= 1),
        |bytes| bytes[8_192..24_576].fill(0),
        |bytes| bytes[8_192..24_576].fill(0xff),
    ];
    for injure in injuries {
        let (disk, ..) = full_and_injured(injure);
        let mut store = open(&disk, START_MS);
        mend(&mut store);
        assert!(disk.size_peak() as u64 <= CONFIG.max_size + CONFIG.max_size / 32, "{}", disk.size_peak());
        assert!(disk.size() as u64 <= CONFIG.max_size);
        assert_ne!(store.room(), Room::Full(Shortage::PoolFull));
    }
}

/// A known issue: `journal/bug-N33-repair-on-a-full-disk.md`.
#[test]
#[should_panic(expected = "the pool is beyond its size")]
fn nor_should_it_if_the_file_system_has_neither_holes_nor_leases() {
    let (disk, ..) = full_and_injured(|bytes| bytes[8_192..24_576].fill(0));
    disk.set_faults(Faults { has_no_holes: true, has_no_leases: true, ..Faults::default() });
    mend(&mut open(&disk, START_MS));
    assert!(disk.size() as u64 <= CONFIG.max_size, "the pool is beyond its size");
}

#[test]
fn nor_does_a_segment_that_is_both_damaged_and_cut_short() {
    let (disk, ..) = full_and_injured(|bytes| {
        bytes[100] ^= 1;
        bytes.truncate(90_000);
    });
    let mut store = open(&disk, START_MS);
    mend(&mut store);
    assert!(disk.size() as u64 <= CONFIG.max_size && store.room() == Room::Plenty);
}

/// The pool is far from its size, and nothing is being written that could show the disk to be full.
fn injured_on_a_nearly_full_disk(faults: Faults) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    fill(&mut open(&disk, START_MS), START_MS, 300, 4_000);
    open(&disk, START_MS).tidy().unwrap();
    let disk = SimulatedDisk::holding(disk.image());
    disk.segments()[..8].iter().for_each(|name| disk.tamper(name, |bytes| bytes[8_192..24_576].fill(0)));
    disk.set_faults(Faults { capacity: Some(disk.size() + 400_000), ..faults });
    disk
}

#[test]
fn what_is_set_aside_gives_way_to_a_repair_that_finds_the_disk_full() {
    let disk = injured_on_a_nearly_full_disk(Faults::default());
    let store = open(&disk, START_MS);
    eventually("it is mended", || {
        let was_intact = store.reader().read(&all_entries(&store)).len() as u64 == store.reader().stats().transactions;
        store.tidy().is_ok() && was_intact
    });
    assert_eq!(disk.list().unwrap().iter().filter(|name| name.ends_with(".partial")).count(), 8);
}

#[test]
fn so_it_should_if_the_file_system_has_no_holes() {
    assert_is_repaired(Faults { has_no_holes: true, ..Faults::default() });
}

/// A known issue: `journal/bug-N33-repair-on-a-full-disk.md`.
#[test]
#[should_panic(expected = "the repair still waits")]
fn and_if_it_has_no_leases_either() {
    assert_is_repaired(Faults { has_no_holes: true, has_no_leases: true, ..Faults::default() });
}

fn assert_is_repaired(faults: Faults) {
    let disk = injured_on_a_nearly_full_disk(faults);
    let store = open(&disk, START_MS);
    store.reader().read(&all_entries(&store));
    assert!((0..20).any(|_| store.tidy().is_ok()), "the repair still waits");
}

#[test]
fn a_file_that_has_another_name_is_not_hollowed() {
    let copy = Copying::begin(true, false);
    copy.write(0..HALF);
    copy.disk.link(&copy.name, "lost+found").unwrap();
    let mut store = open(&copy.disk, START_MS);
    fill_until(&mut store, Room::PeersOnly(Shortage::PoolFull));
    copy.pause(&mut store);
    assert!(copy.disk.bytes("lost+found") == copy.whole[..HALF]);
}

#[test]
fn nor_is_one_that_somebody_is_still_reading_as_a_segment() {
    let copy = Copying::begin(true, false);
    copy.write(0..usize::MAX);
    let mut store = open(&copy.disk, START_MS);
    let reading = store.newest_records();
    fill_until(&mut store, Room::PeersOnly(Shortage::PoolFull));
    copy.file.truncate(HALF as u64).unwrap();
    copy.preallocate();
    copy.pause(&mut store);
    assert!(copy.disk.bytes(&copy.partial_files()[0]).starts_with(&copy.whole[..HALF]));
    drop(reading);
    eventually("it is hollow", || store.tidy().is_ok() && copy.file.metadata().unwrap().allocated < 4_096);
}

#[test]
fn a_follower_is_given_what_comes_back_in_half_of_an_older_file() {
    for restarts in [false, true] {
        let copy = Copying::begin(true, false);
        copy.write(0..usize::MAX);
        copy.disk.tamper(&copy.name, |bytes| bytes[50] ^= 1);
        let mut store = open(&copy.disk, START_MS);
        copy.pause(&mut store);
        let cursor = admissions(&store, None).pop().unwrap().cursor;
        let stopped = restarts.then(|| SimulatedDisk::holding(copy.disk.image()));
        let disk = stopped.as_ref().unwrap_or(&copy.disk);
        disk.tamper(&copy.name, |bytes| *bytes = copy.whole[..HALF].to_vec());
        if restarts {
            store = open(disk, START_MS);
        }
        copy.pause(&mut store);
        assert!(admitted(&store, Some(cursor)).contains(&copy.held[0]), "a follower skips it");
        assert_eq!(store.reader().stats().transactions, 50);
    }
}

/// The store looks at its folder only every few seconds, and a stop may come sooner.
#[test]
fn a_file_that_has_just_come_back_is_told_of_at_once() {
    for was_mended in [false, true] {
        let (disk, name, _) = closed_pool(true);
        disk.create("copy").unwrap().write(0, &disk.bytes(&name)).unwrap();
        match was_mended {
            true => disk.tamper(&name, |bytes| bytes.truncate(HALF)),
            false => disk.remove(&name).unwrap(),
        }
        let store = open(&disk, START_MS);
        store.tidy().unwrap();
        assert!(!store.may_have_more());
        disk.rename("copy", &name).unwrap();
        assert!(store.may_have_more());
    }
}

#[test]
fn a_repair_does_not_destroy_a_sound_file_that_has_taken_the_name_of_the_damaged_one() {
    let copy = Copying::begin(true, false);
    copy.write(0..usize::MAX);
    copy.disk.tamper(&copy.name, |bytes| bytes[50] ^= 1);
    let mut store = open(&copy.disk, START_MS);
    copy.disk.create("copy").unwrap().write(0, &copy.whole).unwrap();
    copy.disk.rename("copy", &copy.name).unwrap();
    copy.assert_arrives(&mut store);
}

/// A repair enters the new count before it removes the old one, and a crash may leave both.
#[test]
fn a_follower_is_given_what_comes_back_with_a_backup_whenever_the_power_failed_after_the_repair() {
    let (disk, name, held) = closed_pool(true);
    let whole = disk.try_tamper(&name, |bytes| bytes[50] ^= 1).unwrap();
    let disk = disk.recording();
    let store = open(&disk, START_MS);
    assert_eq!(store.reader().get(held[0].id()), Ok(None));
    store.tidy().unwrap();
    let assert_is_given = |disk: SimulatedDisk, cursor| {
        disk.tamper(&name, |bytes| *bytes = whole.clone());
        assert!(admitted(&open(&disk, START_MS), Some(cursor)).contains(&held[0]), "a follower skips it");
    };
    let cursor = admissions(&store, None).pop().unwrap().cursor;
    assert_is_given(SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0))), cursor);
    for image in disk.history() {
        let disk = SimulatedDisk::holding(image);
        let cursor = admissions(&open(&disk, START_MS), None).pop().unwrap().cursor;
        assert_is_given(disk, cursor);
    }
}

#[test]
fn a_stream_does_not_take_the_start_of_a_longer_file_for_all_of_a_mended_segment() {
    let (disk, name, held) = closed_pool(true);
    let whole = disk.try_tamper(&name, |bytes| bytes[50] ^= 1).unwrap();
    let mut store = open(&disk, START_MS);
    assert_eq!(store.reader().get(held[0].id()), Ok(None));
    store.tidy().unwrap();
    disk.tamper(&name, |bytes| *bytes = whole);
    let (mut stream, mut lines) = (store.reader().admissions(None, NonZeroU64::MIN), Vec::new());
    eventually("it has ended", || {
        store.expire_before(floor_at(START_MS));
        stream.read(&mut lines) == Progress::CaughtUp
    });
    assert!(lines.iter().any(|line| line.transaction == held[99]), "the stream skips the last");
}

/// Else a child of it would be admitted, and given to a follower that has passed its place.
#[test]
fn what_a_repair_has_dropped_is_not_held_in_its_old_place_when_a_backup_brings_it_back() {
    for restarts in [false, true] {
        let (disk, name, held) = closed_pool(true);
        let whole = disk.try_tamper(&name, |bytes| bytes[50] ^= 1).unwrap();
        let mut store = open(&disk, START_MS);
        assert_eq!(store.reader().get(held[0].id()), Ok(None));
        store.tidy().unwrap();
        if restarts {
            drop(store);
            store = open(&disk, START_MS);
        }
        disk.set_faults(Faults { has_no_inodes: true, ..Faults::default() });
        disk.tamper(&name, |bytes| *bytes = whole);
        assert_eq!((store.contains(held[0].id()), store.contains(held[1].id())), (Ok(false), Ok(true)));
    }
}

/// Each that is set aside takes room from the next.
#[test]
fn a_full_pool_destroys_none_of_several_whole_files_that_are_put_in_the_places_of_mended_ones() {
    for is_in_place in [false, true] {
        let disk = SimulatedDisk::default();
        let mut store = open(&disk, START_MS);
        let held = fill(&mut store, START_MS, 200, 4_000);
        store.tidy().unwrap();
        drop(store);
        let cut_short = |name: &String| (name.clone(), disk.try_tamper(name, |bytes| bytes.truncate(100_000)).unwrap());
        let backups: Vec<_> = disk.segments()[..4].iter().map(cut_short).collect();
        let mut store = open(&disk, START_MS);
        // The second time, the files that were cut short give up their room.
        for stamp_ms in [START_MS + 500, START_MS + 501] {
            store.tidy().unwrap();
            for serial in 0.. {
                if store.room() == Room::Full(Shortage::PoolFull) {
                    break;
                }
                store.insert(&transaction(stamp_ms, serial, 4_000), START_MS);
            }
        }
        for (name, whole) in backups {
            if is_in_place {
                disk.tamper(&name, |bytes| *bytes = whole);
            } else {
                disk.create("copy").unwrap().write(0, &whole).unwrap();
                disk.rename("copy", &name).unwrap();
            }
        }
        eventually("the store has dealt with them", || {
            store.expire_before(floor_at(START_MS));
            store.tidy().unwrap();
            !store.may_have_more()
        });
        let lost = held.iter().filter(|transaction| store.contains(transaction.id()) != Ok(true)).count();
        assert_eq!(lost, 0, "a whole file has been destroyed");
    }
}
