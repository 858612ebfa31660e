//! What could not be read may be the only copy. It is kept, and comes back at the end of the log.

use std::num::NonZeroU64;

use tidewire_store::{Config, Disk, Flaw, Progress, Room, Shortage, Store};
use tidewire_transaction::Transaction;

use crate::damage::{RECORD_SIZE, closed_pool};
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;
use crate::verify::findings;

fn quarantined(disk: &SimulatedDisk) -> usize {
    disk.list().unwrap().iter().filter(|name| name.ends_with(".quarantined")).count()
}

fn fail_file(disk: &SimulatedDisk, name: &str) {
    disk.set_faults(Faults { unreadable_files: [disk.inode(name)].into(), ..Faults::default() });
}

/// Plays the owner until no file is left in quarantine.
fn salvage(store: &mut Store, disk: &SimulatedDisk, now_ms: u64) {
    eventually("all is salvaged", || {
        store.expire_before(floor_at(now_ms));
        store.tidy().unwrap();
        quarantined(disk) == 0
    });
}

/// A running store that has given up all of its first segment.
fn robbed_by_reads() -> (SimulatedDisk, Store, Vec<Transaction>) {
    let (disk, name, held) = closed_pool(true);
    let mut store = open(&disk, START_MS);
    fail_file(&disk, &name);
    assert!(store.contains(held[0].id()).is_err());
    store.tidy().unwrap();
    assert_holds(&store, &[]);
    assert_eq!(store.take_damaged_slices().len(), 2);
    (disk, store, held)
}

#[test]
fn a_read_from_the_systems_cache_does_not_prove_that_the_disk_works() {
    let (disk, name, held) = closed_pool(true);
    let (store, inode) = (open(&disk, START_MS), disk.inode(&name));
    disk.set_faults(Faults { device_fails_reads: true, ..Faults::default() });
    disk.drop_caches();
    assert!(store.contains(held[0].id()).is_err());
    assert!(store.tidy().is_err() && store.contains(held[0].id()).is_err());

    disk.set_faults(Faults::default());
    assert_holds(&store, &held);
    assert_eq!((store.reader().stats().damage_found, disk.inode(&name)), (0, inode));
}

#[test]
fn what_was_given_up_comes_back_once_it_can_be_read() {
    let (disk, mut store, held) = robbed_by_reads();
    let (refetched, cursor) = (held[7].clone(), store.reader().end());
    store.insert(&refetched, START_MS);
    disk.set_faults(Faults::default());
    salvage(&mut store, &disk, START_MS);
    let expected = [&[refetched][..], &held[..7], &held[8..]].concat();
    assert_holds(&store, &expected);
    assert_eq!((admitted(&store, Some(cursor)), store.take_damaged_slices().len()), (expected, 2));
}

#[test]
fn no_loss_of_power_takes_what_could_not_be_read() {
    let (disk, name, mut held) = closed_pool(true);
    let disk = disk.recording();
    let mut store = open(&disk, START_MS);
    fail_file(&disk, &name);
    assert!(store.contains(held[0].id()).is_err());
    store.tidy().unwrap();
    disk.set_faults(Faults::default());
    salvage(&mut store, &disk, START_MS);
    held.sort_by_key(|transaction| *transaction.id());
    for (image, seed) in disk.history().iter().flat_map(|image| (0..4).map(move |seed| (image, seed))) {
        let store = open(&SimulatedDisk::holding(image.after_power_loss(0.5, &mut seeded(seed))), START_MS);
        let ids: Vec<_> = store.reader().ids(0..u64::MAX).map(Result::unwrap).collect();
        assert!(ids.iter().eq(held.iter().map(Transaction::id)) && store.reader().stats().transactions == 100);
    }
}

#[test]
fn opening_does_not_cut_off_what_it_cannot_read() {
    let (disk, name, held) = closed_pool(false);
    let sector = 90 * RECORD_SIZE / 512 * 512;
    disk.set_faults(Faults { unreadable: Some((disk.inode(&name), sector..usize::MAX)), ..Faults::default() });
    let store = open(&disk, START_MS);
    store.tidy().unwrap();
    assert_holds(&store, &held[..sector / RECORD_SIZE]);
    assert_eq!(store.reader().stats().damage_found, 1);
    drop(store);
    disk.set_faults(Faults::default());
    assert_holds(&open(&disk, START_MS), &held);
}

#[test]
fn what_a_wrong_clock_hides_stays_in_quarantine() {
    let (disk, mut store, held) = robbed_by_reads();
    store.hide_before(floor_at(START_MS + 100 * SPAN_MS));
    disk.set_faults(Faults::default());
    store.tidy().unwrap();
    assert_eq!(quarantined(&disk), 1);
    store.hide_before(floor_at(START_MS));
    salvage(&mut store, &disk, START_MS);
    assert_holds(&store, &held);
}

#[test]
fn putting_right_a_clock_that_was_behind_does_not_expire_a_file_in_quarantine() {
    let (disk, mut store, held) = robbed_by_reads();
    for now_ms in [START_MS - 100 * SPAN_MS, START_MS] {
        store.hide_before(floor_at(now_ms));
        store.expire_before(floor_at(now_ms));
        store.tidy().unwrap();
    }
    disk.set_faults(Faults::default());
    salvage(&mut store, &disk, START_MS);
    assert_holds(&store, &held);
}

#[test]
fn a_file_that_can_never_be_read_counts_towards_the_pool_until_all_in_it_has_expired() {
    let (disk, mut store, _) = robbed_by_reads();
    for now_ms in [START_MS, START_MS + 2 * SPAN_MS - 1_000] {
        store.expire_before(floor_at(now_ms));
        store.tidy().unwrap();
        assert!(quarantined(&disk) == 1 && store.reader().stats().disk_bytes >= disk.size() as u64);
    }
    salvage(&mut store, &disk, START_MS + 3 * SPAN_MS);
}

#[test]
fn a_follower_is_given_what_comes_back_from_peers_after_its_file_was_lost() {
    let disk = SimulatedDisk::default();
    let all = fill(&mut open(&disk, START_MS), START_MS, 1_000, 410);
    disk.remove(&disk.segments()[0]).unwrap();
    let seen = admissions(&open(&disk, START_MS), None);
    let (mut store, lost) = (open(&disk, START_MS), &all[..all.len() - seen.len()]);
    lost.iter().for_each(|transaction| _ = store.insert(transaction, START_MS));
    assert!(!lost.is_empty() && admitted(&store, seen.last().map(|line| line.cursor)) == lost);
    assert_eq!(store.reader().stats().transactions, 1_000);
}

#[test]
fn a_salvaged_child_is_not_given_before_a_parent_that_is_still_lost() {
    let (disk, parent) = (SimulatedDisk::default(), transaction(START_MS, 0, 200));
    let child = Transaction::new(START_MS, &[*parent.id()], b"").unwrap();
    let mut store = open(&disk, START_MS);
    [&parent, &child].into_iter().for_each(|member| _ = store.insert(member, START_MS));
    drop(store);
    let mut store = open(&disk, START_MS);
    store.tidy().unwrap();
    let name = disk.segments().remove(0);
    disk.tamper(&name, |bytes| bytes[50] ^= 1);
    fail_file(&disk, &name);
    assert!(store.reader().get(child.id()).is_err());
    store.tidy().unwrap();
    fill(&mut store, START_MS + 1, 1, 200);
    let mut follower = store.reader().admissions(None, NonZeroU64::MIN);
    drain(&mut follower);

    disk.set_faults(Faults::default());
    salvage(&mut store, &disk, START_MS);
    let mut lines = Vec::new();
    while follower.read(&mut lines) == Progress::More {}
    assert!(lines.is_empty() && !store.reader().has_all_ancestors());
    let restarted = open(&SimulatedDisk::holding(disk.image()), START_MS);
    assert!(restarted.tidy().is_ok() && !restarted.reader().has_all_ancestors());
    store.insert(&parent, START_MS);
    assert!(drain(&mut follower).into_iter().map(|line| line.transaction).eq([parent, child]));
}

/// A sector that holds parts of the records 9 to 11, which are all in the first slice.
fn fail_sector(disk: &SimulatedDisk, name: &str) {
    let inode = disk.inode(name);
    disk.change_faults(|faults| faults.unreadable = Some((inode, 2048..2560)));
}

fn is_in_doubt(store: &Store, transaction: &Transaction) -> bool {
    let created_ms = transaction.id().created_ms;
    store.reader().is_in_doubt(created_ms..created_ms + 1)
}

#[test]
fn a_bad_sector_leaves_only_its_slices_in_doubt_and_only_until_peers_have_made_up_for_it() {
    for restarts in [false, true] {
        let (disk, name, held) = closed_pool(true);
        let disk = disk.recording();
        let mut store = open(&disk, START_MS);
        fail_sector(&disk, &name);
        assert!(store.reader().get(held[10].id()).is_err());
        store.tidy().unwrap();
        if restarts {
            drop(store);
            store = open(&disk, START_MS);
        }
        // Another in the same slice makes up for nothing.
        for refetched in [&held[9], &held[10], &transaction(START_MS, 100, 200)] {
            store.insert(refetched, START_MS);
            store.tidy().unwrap();
            assert!(is_in_doubt(&store, &held[11]) && !is_in_doubt(&store, &held[99]) && store.has_unread_files());
        }
        assert_eq!(findings(&disk).1, [Flaw::Quarantined]);

        let revision = store.reader().revision();
        store.insert(&held[11], START_MS);
        eventually("the file has gone", || quarantined(&disk) == 0 && !store.is_mending());
        assert!(!store.reader().is_in_doubt(0..u64::MAX) && store.reader().revision() > revision);
        for (image, seed) in disk.history().iter().zip(0..) {
            let store = open(&SimulatedDisk::holding(image.after_power_loss(0.5, &mut seeded(seed))), START_MS);
            assert!(held.iter().all(|transaction| store.contains(transaction.id()) == Ok(true)), "moment {seed}");
        }
    }
}

#[test]
fn so_does_a_file_of_which_not_even_the_index_can_be_read() {
    let (disk, mut store, held) = robbed_by_reads();
    assert!(!store.reader().is_in_doubt(0..START_MS) && !store.reader().is_in_doubt(START_MS + 128..u64::MAX));
    for refetched in held[1..].iter().chain([&transaction(START_MS, 100, 200)]) {
        store.insert(refetched, START_MS);
    }
    store.tidy().unwrap();
    assert!(is_in_doubt(&store, &held[0]) && !is_in_doubt(&store, &held[99]) && quarantined(&disk) == 1);

    let (disk, mut store, held) = robbed_by_reads();
    held.iter().for_each(|refetched| _ = store.insert(refetched, START_MS));
    salvage(&mut store, &disk, START_MS);
}

#[test]
fn a_file_that_cannot_tell_its_slices_leaves_all_in_doubt_that_a_client_could_have_used() {
    let (disk, store, _) = robbed_by_reads();
    drop(store);
    notes(&disk).iter().for_each(|name| disk.tamper(name, |bytes| bytes[10] ^= 1));
    // As a node does, which has yet to settle on the time.
    let mut store = open(&disk, 0);
    store.hide_before(floor_at(START_MS));
    let latest_ms = START_MS + CONFIG.lifetime.max_clock_error_ms;
    assert!(
        store.reader().is_in_doubt(START_MS - SPAN_MS / 2..u64::MAX)
            && !store.reader().is_in_doubt(latest_ms + 500..u64::MAX)
    );
    for now_ms in [START_MS, START_MS + 2 * SPAN_MS - 1_000] {
        store.expire_before(floor_at(now_ms));
        store.tidy().unwrap();
        assert_eq!(quarantined(&disk), 1);
    }
    salvage(&mut store, &disk, START_MS + 3 * SPAN_MS);
}

#[test]
fn a_bad_sector_in_a_directory_leaves_nothing_in_doubt() {
    let (disk, name, held) = closed_pool(true);
    let last_sector = (disk.bytes(&name).len() - 1) / 512 * 512;
    disk.set_faults(Faults { unreadable: Some((disk.inode(&name), last_sector..usize::MAX)), ..Faults::default() });
    let store = open(&disk, START_MS);
    assert!(!store.is_mending() && quarantined(&disk) == 0);
    eventually("it is mended", || store.tidy().is_ok() && store.reader().ids(0..u64::MAX).all(|id| id.is_ok()));
    assert!(!store.is_mending() && quarantined(&disk) == 0);
    assert_holds(&store, &held);
}

#[test]
fn a_full_disk_does_not_keep_a_file_in_quarantine_for_ever() {
    let (disk, mut store, _) = robbed_by_reads();
    store.expire_before(floor_at(START_MS));
    store.tidy().unwrap();
    disk.set_faults(Faults { capacity: Some(disk.size()), ..Faults::default() });
    eventually("the salvage is stuck", || {
        store.expire_before(floor_at(START_MS));
        store.tidy().is_err()
    });
    eventually("the file has gone", || {
        store.expire_before(floor_at(START_MS + 4 * SPAN_MS));
        quarantined(&disk) == 0
    });
}

#[test]
fn bad_sectors_do_not_take_a_full_pool_beyond_its_size() {
    let disk = SimulatedDisk::default();
    let held = fill_until(&mut open(&disk, START_MS), Room::Full(Shortage::PoolFull));
    let mut store = open(&disk, START_MS);
    store.tidy().unwrap();
    let entries = all_entries(&store);
    for name in &disk.segments()[..8] {
        fail_sector(&disk, name);
        let first = entries.iter().find(|entry| number_of(name) == entry.position >> 26).unwrap();
        assert!(store.reader().get(&first.id).is_err());
        if store.tidy().is_err() {
            break;
        }
        // The next sector takes the place of this one, so the file is made to fail as a whole.
        let kept = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".quarantined"));
        let inodes = kept.map(|name| disk.inode(&name)).collect();
        disk.change_faults(|faults| faults.unreadable_files = inodes);
    }
    assert!(disk.size_peak() as u64 <= CONFIG.max_size, "{}", disk.size_peak());
    disk.set_faults(Faults::default());
    salvage(&mut store, &disk, START_MS);
    assert!(held.iter().all(|transaction| store.contains(transaction.id()) == Ok(true)));
}

/// N33. Both files keep a bad sector, so they stay, and there is room for the rest of only one.
#[test]
fn nor_does_their_salvage() {
    let disk = SimulatedDisk::default();
    let config = Config { max_size: 4 * CONFIG.max_size, ..CONFIG };
    let mut store = Store::open_on(Box::new(disk.clone()), config, START_MS).unwrap();
    let held = fill(&mut store, START_MS + 2_000, 300, 4_000);
    store.tidy().unwrap();
    let inodes: Vec<_> = disk.segments()[..2].iter().map(|name| disk.inode(name)).collect();
    disk.change_faults(|faults| faults.unreadable_files.extend(&inodes));
    held.iter().for_each(|transaction| _ = store.reader().get(transaction.id()));
    eventually("both are given up", || store.tidy().is_ok() && quarantined(&disk) == 2);
    fill_until(&mut store, Room::Full(Shortage::PoolFull));
    disk.set_faults(Faults { bad_first_sectors: inodes.into_iter().collect(), ..Faults::default() });
    let count_held = |store: &Store| held.iter().filter(|it| store.contains(it.id()) == Ok(true)).count();
    let mut work_until = |now_ms, count| {
        eventually("it has salvaged what fits", || {
            store.expire_before(floor_at(now_ms));
            store.tidy().is_ok() && count_held(&store) > count
        });
        (0..5).for_each(|_| (store.expire_before(floor_at(now_ms)), store.tidy().unwrap()).0);
        assert!(disk.size_peak() as u64 <= config.max_size, "the pool is beyond its size");
        (store.is_mending(), count_held(&store))
    };
    assert!(work_until(START_MS, 150).0, "what waits for room must not be denied");
    assert_eq!(work_until(START_MS + SPAN_MS + 1_000, 290), (false, 298));
}

#[test]
fn a_file_in_quarantine_that_cannot_be_opened_keeps_its_slices_in_doubt() {
    let (disk, store, held) = robbed_by_reads();
    drop(store);
    disk.change_faults(|faults| faults.forbidden_files = std::mem::take(&mut faults.unreadable_files));
    let mut store = open(&disk, START_MS);
    store.tidy().unwrap();
    assert!(is_in_doubt(&store, &held[0]));
    disk.set_faults(Faults::default());
    salvage(&mut store, &disk, START_MS);
    assert_holds(&store, &held);
}

#[test]
fn a_store_opens_on_a_disk_that_is_full_and_has_a_bad_sector() {
    let (disk, name, held) = closed_pool(false);
    disk.set_faults(Faults { capacity: Some(disk.size()), ..Faults::default() });
    fail_sector(&disk, &name);
    let mut store = open(&disk, START_MS);
    assert!(is_in_doubt(&store, &transaction(START_MS - SPAN_MS / 2, 0, 200)));
    disk.set_faults(Faults::default());
    salvage(&mut store, &disk, START_MS);
    assert!(held.iter().all(|transaction| store.contains(transaction.id()) == Ok(true)));
}

#[test]
fn a_restart_does_not_forget_the_slices_of_a_file_that_cannot_be_read_at_all() {
    let (disk, store, held) = robbed_by_reads();
    drop(store);
    let mut store = open(&disk, START_MS);
    assert!(is_in_doubt(&store, &held[0]) && !store.reader().is_in_doubt(0..START_MS));
    held.iter().for_each(|refetched| _ = store.insert(refetched, START_MS));
    salvage(&mut store, &disk, START_MS);
    eventually("its note has gone too", || notes(&disk).is_empty());
}

fn notes(disk: &SimulatedDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(".reach")).collect()
}
