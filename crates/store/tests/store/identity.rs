//! A running store whose `format` is damaged, or whose folder is moved or replaced.

use std::fs;

use tidewire_store::{Disk, DiskError, Room, Shortage, Store};
use tidewire_transaction::Transaction;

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
fn another_pools_format_is_kept_under_another_name() {
    let ((disk, _, held), theirs) = (closed_pool(true), closed_pool(true).0.bytes("format"));
    let store = open(&disk, START_MS);
    disk.tamper("format", |bytes| bytes.clone_from(&theirs));
    store.tidy().unwrap();
    assert_holds(&open(&SimulatedDisk::holding(disk.image()), START_MS), &held);
    assert!(store.has_foreign_files() && disk.list().unwrap().iter().any(|name| disk.bytes(name) == theirs));
}

#[test]
fn a_store_neither_syncs_nor_touches_anything_while_another_pool_is_in_its_place() {
    let folder = tempfile::tempdir().unwrap();
    let [path, aside, other] = ["pool", "aside", "other"].map(|name| folder.path().join(name));
    let files = |path| {
        let paths = fs::read_dir(path).unwrap().map(|file| file.unwrap().path());
        paths.map(|path| (fs::read(&path).unwrap(), path)).collect::<std::collections::BTreeSet<_>>()
    };
    fill(&mut Store::open(&other, CONFIG, START_MS).unwrap(), START_MS, 10, 200);
    let theirs = files(&other);
    let mut store = Store::open(&path, CONFIG, START_MS).unwrap();
    fs::rename(&path, &aside).and_then(|()| fs::rename(&other, &path)).unwrap();
    let held = fill(&mut store, START_MS, 100, 400);
    assert!(matches!(sync(&store), Err(DiskError::Stalled(_))) && store.may_have_more());

    fs::rename(&path, &other).and_then(|()| fs::rename(&aside, &path)).unwrap();
    eventually("it syncs again", || sync(&store).is_ok());
    drop(store);
    assert_holds(&Store::open(&path, CONFIG, START_MS).unwrap(), &held);
    assert!(files(&other) == theirs);
}

#[test]
fn it_locks_and_fills_an_empty_folder_that_has_taken_its_place() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("pool");
    let mut store = Store::open(&path, CONFIG, START_MS).unwrap();
    let held = fill(&mut store, START_MS, 100, 400);
    store.tidy().unwrap();
    fs::rename(&path, folder.path().join("aside")).and_then(|()| fs::create_dir(&path)).unwrap();
    eventually("all is on the disk again", || {
        store.expire_before(floor_at(START_MS));
        store.tidy().is_ok() && store.reader().read_back(&[*held[99].id()]) == [true]
    });
    assert!(Store::open(&path, CONFIG, START_MS).is_err());
    drop(store);
    assert_holds(&Store::open(&path, CONFIG, START_MS).unwrap(), &held);
}

/// Two histories of one pool, which have used the same number for so many other transactions of one size.
fn forked(counts: [usize; 2], is_sealed: bool) -> [(SimulatedDisk, Store, Vec<Transaction>); 2] {
    let backup = SimulatedDisk::default();
    drop(open(&backup, START_MS));
    [0, 1].map(|side| {
        let disk = SimulatedDisk::holding(backup.image());
        let mut store = open(&disk, START_MS);
        let held = fill(&mut store, START_MS + 640 * side as u64, counts[side], 200);
        if is_sealed {
            drop(store);
            store = open(&disk, START_MS);
        }
        store.tidy().unwrap();
        (disk, store, held)
    })
}

#[test]
fn a_file_from_another_history_of_the_pool_does_not_pass_for_the_one_that_is_open() {
    for (counts, is_sealed) in [([10, 100], false), ([10, 10], true)] {
        let [(disk, mut store, mut held), (other, _, theirs)] = forked(counts, is_sealed);
        let name = other.segments().remove(0);
        disk.create("incoming").and_then(|file| file.write(0, &other.bytes(&name))).unwrap();
        disk.rename("incoming", &name).unwrap();
        held.extend(fill(&mut store, START_MS + 2_000, 5, 200));
        sync(&store).unwrap();
        held.extend(theirs);
        eventually("it has both", || {
            store.expire_before(floor_at(START_MS));
            store.tidy().is_ok() && !store.may_have_more() && admitted(&store, None).len() == held.len()
        });
        drop(store);
        let restarted = open(&disk, START_MS);
        assert!(held.iter().all(|it| restarted.contains(it.id()) == Ok(true)));
    }
}

#[test]
fn nor_does_one_that_is_copied_over_it_hide_what_is_written_afterwards() {
    let [(disk, mut store, _), (other, _other_store, _)] = forked([0, 100], true);
    let sealed = other.bytes(&other.segments()[0]);
    let active = disk.segments().pop().unwrap();
    disk.open(&active).and_then(|file| file.write(0, &sealed)).unwrap();
    let held = fill(&mut store, START_MS + 2_000, 5, 200);
    sync(&store).unwrap();
    assert!(store.reader().stats().damage_found > 0);
    store.tidy().unwrap();
    drop(store);
    let restarted = open(&disk, START_MS);
    assert!(held.iter().all(|it| restarted.contains(it.id()) == Ok(true)));
}

#[test]
fn a_segment_that_is_being_deleted_does_not_pass_for_one_that_is_missing() {
    let (disk, name, _) = closed_pool(true);
    let mut store = open(&disk, START_MS);
    store.tidy().unwrap();
    // As the compactor leaves it between its steps.
    disk.try_move(&name, "elsewhere").unwrap();
    disk.change_faults(|faults| faults.frozen = true);
    store.expire_before(floor_at(START_MS + 2 * SPAN_MS));
    let are_intact = store.newest_records().are_intact();
    disk.set_faults(Faults::default());
    assert!(are_intact && store.reader().stats().damage_found == 0);
}

/// The copy holds a chain. The store writes five records of the same size over its start, syncs them, and is killed.
fn killed_just_after_writing_inside_a_copy() -> (Store, Vec<Transaction>, Vec<Transaction>) {
    let [(disk, mut store, _), (other, mut other_store, _)] = forked([0, 0], false);
    let link = |parent: &Transaction| Transaction::new(START_MS, &[*parent.id()], &[0; 150]).ok();
    let chain: Vec<_> = std::iter::successors(Some(transaction(START_MS, 0, 200)), link).take(100).collect();
    chain.iter().for_each(|it| _ = other_store.insert(it, START_MS));
    drop(other_store);
    open(&other, START_MS).tidy().unwrap();
    let active = disk.segments().pop().unwrap();
    disk.tamper(&active, |bytes| *bytes = other.bytes(&active));
    let held = fill(&mut store, START_MS + 2_000, 5, 200);
    sync(&store).unwrap();
    (open(&SimulatedDisk::holding(disk.image()), START_MS), held, chain)
}

#[test]
fn what_is_synced_inside_a_copy_outlasts_a_kill_in_the_next_moment() {
    let (restarted, held, _) = killed_just_after_writing_inside_a_copy();
    assert!(held.iter().all(|it| restarted.contains(it.id()) == Ok(true)));
}

#[test]
fn and_the_rest_of_that_copy_does_not_pass_for_having_its_parents() {
    let (restarted, _, chain) = killed_just_after_writing_inside_a_copy();
    restarted.tidy().unwrap();
    assert!(restarted.contains(chain[5].id()) == Ok(true) && !restarted.reader().has_all_ancestors());
}

#[test]
fn nor_does_a_file_from_a_later_history_that_is_put_in_while_the_store_is_closed() {
    for is_sealed in [false, true] {
        let (disk, parent) = (SimulatedDisk::default(), transaction(START_MS, 0, 200));
        drop(open(&disk, START_MS));
        let backup = SimulatedDisk::holding(disk.image());
        for next in [parent.clone(), Transaction::new(START_MS, &[*parent.id()], b"child").unwrap()] {
            open(&disk, START_MS).insert(&next, START_MS);
        }
        let name = disk.segments().pop().unwrap();
        is_sealed.then(|| open(&disk, START_MS).tidy().unwrap());
        backup.create(&name).and_then(|file| file.write(0, &disk.bytes(&name))).unwrap();
        // The second start has only what the first has recorded.
        for _ in 0..2 {
            let store = open(&backup, START_MS);
            store.tidy().unwrap();
            assert!(store.reader().stats().transactions == 1 && !store.reader().has_all_ancestors());
        }
    }
}

#[test]
fn a_file_that_was_moved_away_while_it_grew_can_be_put_back_in_any_way_at_any_time() {
    let mut stores = Vec::new();
    // With `None` nothing is put back, and the spare alone must add nothing.
    for (is_closed, is_renamed) in
        [false, true].into_iter().flat_map(|it| [Some(true), Some(false), None].map(|way| (it, way)))
    {
        let disk = SimulatedDisk::default();
        let mut store = open(&disk, START_MS);
        let mut held = fill(&mut store, START_MS, 100, 200);
        sync(&store).unwrap();
        let name = disk.segments().remove(0);
        let moved = disk.try_remove(&name).unwrap();
        held.extend(fill(&mut store, START_MS + 640, 50, 200));
        let settle = |store: &mut Store| {
            eventually("all is on the disk", || {
                store.expire_before(floor_at(START_MS));
                let ids: Vec<_> = held.iter().map(|it| *it.id()).collect();
                store.tidy().is_ok() && !store.reader().read_back(&ids).contains(&false) && !store.may_have_more()
            })
        };
        settle(&mut store);
        let running = (!is_closed).then_some(store);
        if is_renamed == Some(true) {
            disk.create("incoming").and_then(|file| file.write(0, &moved)).unwrap();
            disk.rename("incoming", &name).unwrap();
        } else if is_renamed == Some(false) {
            disk.tamper(&name, |bytes| *bytes = moved);
        }
        let mut store = running.unwrap_or_else(|| open(&disk, START_MS));
        settle(&mut store);
        assert!(admitted(&store, None).len() == 150 && !store.has_foreign_files());
        stores.push((disk, store));
    }
    let has_a_spare = |disk: &SimulatedDisk| disk.list().unwrap().iter().any(|name| name.ends_with("-spare.partial"));
    assert!(stores.iter().any(|(disk, _)| has_a_spare(disk)));
    for (disk, mut store) in stores {
        eventually("the spare has gone", || {
            store.expire_before(floor_at(START_MS + 5 * SPAN_MS));
            store.tidy().is_ok() && !has_a_spare(&disk)
        });
    }
}

#[test]
fn so_it_can_if_the_pool_has_been_short_of_room_meanwhile() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS, 100, 200);
    sync(&store).unwrap();
    let name = disk.segments().remove(0);
    let moved = disk.try_remove(&name).unwrap();
    let later = fill(&mut store, START_MS + 640, 50, 200);
    sync(&store).unwrap();
    store.expire_before(floor_at(START_MS));
    crate::partial::fill_until(&mut store, Room::PeersOnly(Shortage::PoolFull));
    (0..3).for_each(|_| store.tidy().unwrap());
    drop(store);
    disk.create("incoming").and_then(|file| file.write(0, &moved)).unwrap();
    disk.rename("incoming", &name).unwrap();
    let restarted = open(&disk, START_MS);
    assert!(later.iter().all(|it| restarted.contains(it.id()) == Ok(true)));
}

/// Earlier releases look nowhere else.
#[test]
fn a_shorter_file_that_takes_the_name_of_an_open_one_leaves_no_record_outside_the_segments() {
    let (disk, name, held) = closed_pool(true);
    let store = open(&disk, START_MS);
    disk.create("incoming").and_then(|file| file.write(0, &disk.bytes(&name)[..10_000])).unwrap();
    disk.rename("incoming", &name).unwrap();
    store.tidy().unwrap();
    drop(store);
    disk.list().unwrap().iter().filter(|name| name.ends_with(".rest")).for_each(|name| disk.remove(name).unwrap());
    assert_holds(&open(&disk, START_MS), &held);
}

#[test]
fn a_file_from_a_later_history_is_held_to_the_rule_whatever_its_number() {
    let disk = SimulatedDisk::default();
    drop(open(&disk, START_MS));
    let backup = SimulatedDisk::holding(disk.image());
    let held = fill(&mut open(&disk, START_MS), START_MS, 2, 200);
    let (name, refused) = (disk.segments().pop().unwrap(), held[0].clone());
    backup.create(&name).and_then(|file| file.write(0, &disk.bytes(&name))).unwrap();
    let store = Store::open_with_rule(Box::new(backup), CONFIG, START_MS, Box::new(move |it| *it != refused)).unwrap();
    assert_eq!(admitted(&store, None), held[1..]);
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

/// L72
#[test]
fn a_copy_that_takes_a_sealed_segments_name_is_vouched_for_only_once_it_is_compared_and_synced() {
    for is_damaged in [false, true] {
        let (disk, name, held) = closed_pool(true);
        let (mut store, mut copy) = (open(&disk, START_MS), disk.bytes(&name));
        copy[50] ^= u8::from(is_damaged);
        put_in(&disk, &name, &copy);
        disk.sync().unwrap();
        eventually("it is vouched for", || {
            let is_vouched_for = store.newest_records().are_intact() || store.reader().read_back(&[*held[0].id()])[0];
            if is_vouched_for {
                assert_holds(&after_a_loss_of_power(&disk), &held);
            }
            store.expire_before(floor_at(START_MS));
            store.tidy().is_ok() && is_vouched_for
        });
        assert_eq!(store.reader().stats().damage_found > 0, is_damaged);
        disk.tamper(&name, |bytes| bytes[50] ^= 1);
        assert!(!store.newest_records().are_intact(), "it still reads a file that has no name");
    }
}

/// W174
#[test]
fn a_sound_copy_over_a_damaged_segment_is_read_before_anything_is_missed() {
    let (disk, name, held) = closed_pool(true);
    let (store, sound) = (open(&disk, START_MS), disk.bytes(&name));
    disk.tamper(&name, |bytes| bytes[50] ^= 1);
    put_in(&disk, &name, &sound);
    store.tidy().unwrap();
    assert!(store.contains(held[0].id()) == Ok(true) || store.has_unread_files());
}
