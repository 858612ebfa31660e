//! Full pools, full disks and slow disks, and the room that expiry gives back.

use tidewire_store::{Config, Disk, DiskError, Room, Shortage, Store};
use tidewire_transaction::{Lifetime, Slice, Transaction};

use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

/// Inserts until the store takes no more, and returns the rooms that it went through.
fn fill_up(store: &mut Store, held: &mut Vec<Transaction>, stamp: impl Fn(usize) -> u64, size: usize) -> Vec<Room> {
    let mut rooms = vec![store.room()];
    while !matches!(store.room(), Room::Full(_)) {
        held.push(transaction(stamp(held.len()), held.len(), size));
        store.insert(held.last().unwrap(), START_MS);
        rooms.push(store.room());
    }
    rooms.dedup();
    rooms
}

#[test]
fn a_full_pool_refuses_clients_first_and_never_outgrows_its_size() {
    for size in [0, 400, Transaction::SIZE_MAX] {
        let (disk, mut held) = (SimulatedDisk::default(), Vec::new());
        let mut store = open(&disk, START_MS);
        // Every other one outlives the first expiry, so that room can only be made by rewriting.
        let stamp = |serial| START_MS + serial as u64 % 2 * SPAN_MS + serial as u64 % 1000;
        let rooms = fill_up(&mut store, &mut held, stamp, size);
        assert_eq!(rooms, [Room::Plenty, Room::PeersOnly(Shortage::PoolFull), Room::Full(Shortage::PoolFull)]);
        store.tidy().unwrap();
        assert!(disk.size() as u64 > CONFIG.max_size * 8 / 10);

        let now_ms = START_MS + SPAN_MS + 2_000;
        store.expire_before(floor_at(now_ms));
        store.tidy().unwrap();
        assert_eq!(store.room(), Room::Plenty);
        assert_holds(&store, &alive_at(now_ms, &held));
        assert!(disk.size_peak() as u64 <= CONFIG.max_size);
    }
}

/// Inserts for as long as clients may, and returns how many.
fn fill_for_clients(store: &mut Store, first: usize, stamp: impl Fn(usize) -> u64) -> usize {
    let insert = |serial: &usize| {
        let has_room = store.room() == Room::Plenty;
        has_room.then(|| store.insert(&transaction(stamp(*serial), *serial, 400), START_MS)).is_some()
    };
    (first..).take_while(insert).count()
}

/// A full pool, of which so many expire, and are kept because a stranger asks about them. Returns how many clients may add.
fn room_while_keeping(expired: usize) -> usize {
    let mut store = open(&SimulatedDisk::default(), START_MS);
    let held = fill_for_clients(&mut store, 0, |serial| START_MS + if serial < expired { 0 } else { 5_000 });
    store.hide_before(floor_at(START_MS + SPAN_MS + 2_000));
    let added = fill_for_clients(&mut store, held, |_| START_MS + 5_000);
    assert_eq!(store.room(), Room::PeersOnly(Shortage::PoolFull));
    added
}

/// With the defaults it is a sixtieth of the pool, which holds about 7,500 here.
#[test]
fn what_is_kept_only_for_peers_takes_no_room_from_clients() {
    let added = room_while_keeping(125);
    assert!((120..=130).contains(&added), "clients could add {added}");
}

/// A known issue: `journal/bugs/open/T114-kept-for-peers-takes-clients-room.md`.
#[test]
#[should_panic(expected = "clients could add only")]
fn nor_does_it_if_the_clock_error_is_a_large_part_of_the_ttl() {
    let added = room_while_keeping(2_500);
    assert!(added >= 2_400, "clients could add only {added}");
}

#[test]
fn survivors_pin_no_segments_and_keep_their_order_and_cursors() {
    let (disk, mut held) = (SimulatedDisk::default(), Vec::new());
    let mut store = open(&disk, START_MS);
    for serial in 0..6_000 {
        held.push(transaction(START_MS + if serial % 10 == 0 { 9_000 - serial as u64 } else { 0 }, serial, 400));
        store.insert(&held[serial], START_MS);
    }
    store.close().unwrap();
    let mut store = open(&disk, START_MS);
    let (before, stale_entries) = (admissions(&store, None), all_entries(&store));

    let now_ms = START_MS + SPAN_MS + 1_000;
    store.expire_before(floor_at(now_ms));
    store.tidy().unwrap();
    let survivors = alive_at(now_ms, &held);
    assert_holds(&store, &survivors);
    assert!(disk.size() < survivors.len() * 400 * 14 / 10, "{} bytes", disk.size());
    assert_eq!(store.reader().read(&stale_entries), survivors);
    for at in (0..held.len()).step_by(333) {
        assert_eq!(admitted(&store, Some(before[at].cursor)), alive_at(now_ms, &held[at + 1..]));
    }

    store.expire_before(floor_at(now_ms + SPAN_MS));
    store.tidy().unwrap();
    assert_holds(&store, &[]);
    assert!(disk.size() < 100);
}

#[test]
fn a_full_disk_stops_the_store_only_until_there_is_room_again() {
    for capacity in (1_000..330_000).step_by(4_001) {
        let disk = SimulatedDisk::default();
        let mut store = open(&disk, START_MS);
        let mut held = fill(&mut store, START_MS, 1, 400);
        sync(&store).unwrap();
        disk.set_faults(Faults { capacity: Some(capacity), ..Faults::default() });
        held.extend(fill(&mut store, START_MS + 1, 800, 400));

        assert!(matches!(sync(&store), Err(DiskError::Stalled(_))));
        assert_eq!((store.room(), store.failure()), (Room::Full(Shortage::DiskUnwritable), None));
        assert!(store.is_synced(held[0].id()) && !store.is_synced(held[800].id()));
        assert_holds(&store, &held);
        let restarted = SimulatedDisk::holding(disk.image());
        restarted.set_faults(Faults { capacity: Some(capacity), ..Faults::default() });
        let found = admitted(&open(&restarted, START_MS), None);
        assert!(!found.is_empty() && held.starts_with(&found));

        disk.set_faults(Faults::default());
        store.tidy().unwrap();
        assert_eq!(store.room(), Room::Plenty);
        let disk = SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0)));
        assert_holds(&open(&disk, START_MS), &held);
    }
}

#[test]
fn expiry_frees_a_full_disk_without_being_asked() {
    let disk = SimulatedDisk::default();
    disk.set_faults(Faults { capacity: Some(400_000), ..Faults::default() });
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS, 700, 400);
    let later = fill(&mut store, START_MS + 5_000, 300, 400);
    assert!(sync(&store).is_err());

    store.expire_before(floor_at(START_MS + SPAN_MS + 1_000));
    while store.room() != Room::Plenty {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    sync(&store).unwrap();
    assert_holds(&store, &later);
}

/// At 100,000 a second, the usual room would be a quarter of a second, which one slow sync can take.
#[test]
fn a_store_that_keeps_more_in_memory_bears_a_longer_hang() {
    let (disk, mut held) = (SimulatedDisk::default(), Vec::new());
    let mut store = Store::open_on(Box::new(disk.clone()), Config { max_size: 1 << 30, ..CONFIG }, START_MS).unwrap();
    store.keep_in_memory(32 << 20);
    disk.set_faults(Faults { frozen: true, ..Faults::default() });
    fill(&mut store, START_MS + 1, 3000, 10_000);
    let room = store.room();
    fill_up(&mut store, &mut held, |_| START_MS, 10_000);
    let unwritten = store.reader().stats().unwritten_bytes;
    disk.set_faults(Faults::default());

    assert_eq!((room, unwritten >> 20), (Room::Plenty, 64));
}

#[test]
fn a_disk_that_hangs_blocks_nobody_and_bounds_what_waits_for_it() {
    let (disk, mut held) = (SimulatedDisk::default(), Vec::new());
    let mut store = Store::open_on(Box::new(disk.clone()), Config { max_size: 1 << 30, ..CONFIG }, START_MS).unwrap();
    disk.set_faults(Faults { frozen: true, ..Faults::default() });
    let rooms = fill_up(&mut store, &mut held, |_| START_MS, 10_000);
    let (served, stats) = (store.reader().read_recent(&all_entries(&store)), store.reader().stats());
    disk.set_faults(Faults::default());

    assert_eq!(rooms, [Room::Plenty, Room::PeersOnly(Shortage::DiskSlow), Room::Full(Shortage::DiskSlow)]);
    assert!(stats.unwritten_bytes < 25 << 20);
    assert_eq!(served, Some(held));
    sync(&store).unwrap();
    assert_eq!(store.room(), Room::Plenty);
}

#[test]
fn reopening_and_summarising_read_a_segment_twice_and_serving_it_once() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    // Scattered, so that every slice reaches into every segment.
    let held: Vec<_> = (0..5_000).map(|serial| transaction(START_MS + serial as u64 % 50 * 64, serial, 400)).collect();
    let entries: Vec<_> = held.iter().map(|transaction| store.insert(transaction, START_MS)).collect();
    drop(store);
    open(&disk, START_MS).tidy().unwrap();

    let (segments, before) = (disk.segments().len(), disk.reads());
    let store = open(&disk, START_MS);
    assert!(held.iter().all(|transaction| store.summary(transaction.id().slice()).unwrap().count == 100));
    assert!(disk.reads() - before <= 2 * segments + 2);
    let before = disk.reads();
    assert_eq!(store.reader().read_recent(&entries), None);
    assert_eq!(store.reader().read(&entries), held);
    assert!(disk.reads() - before <= segments);
}

#[test]
fn looking_for_a_new_transaction_seldom_reads_the_segments_that_share_its_slice() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    for serial in 0..3_000 {
        store.insert(&transaction(START_MS, serial, 400), START_MS);
    }
    store.tidy().unwrap();
    assert!(disk.segments().len() > 10);

    let before = disk.reads();
    assert!((3_000..4_000).all(|serial| !store.contains(transaction(START_MS, serial, 400).id()).unwrap()));
    assert!(disk.reads() - before < 200, "{} reads", disk.reads() - before);
}

#[test]
fn history_that_came_all_at_once_still_expires_a_little_at_a_time() {
    let disk = SimulatedDisk::default();
    let mut store = Store::open_on(Box::new(disk.clone()), Config { max_size: 32 << 30, ..CONFIG }, START_MS).unwrap();
    let held = fill(&mut store, START_MS - 9_000, 9_000, 2_500);
    store.tidy().unwrap();
    let size = disk.size();

    store.expire_before(floor_at(START_MS + 3_000));
    store.tidy().unwrap();
    assert_holds(&store, &alive_at(START_MS + 3_000, &held));
    assert!(disk.size() < size * 9 / 10 && disk.size_peak() < size * 12 / 10);
}

#[test]
fn a_store_opens_serves_and_deletes_on_a_disk_where_no_file_can_be_made() {
    let disk = SimulatedDisk::default();
    let held = fill(&mut open(&disk, START_MS), START_MS, 1_000, 400);
    disk.set_faults(Faults { has_no_inodes: true, ..Faults::default() });
    open(&disk, START_MS).close().unwrap();
    let mut store = open(&disk, START_MS);
    assert_holds(&store, &held);
    assert_eq!((store.room(), store.reader().stats().damage_found), (Room::Full(Shortage::DiskUnwritable), 0));
    let (cursor, later_ms) = (store.reader().end(), START_MS + 2 * SPAN_MS);
    store.expire_before(floor_at(later_ms));
    eventually("the expired is deleted", || disk.segments().len() == 1);
    assert_eq!(open(&SimulatedDisk::holding(disk.image()), later_ms).reader().stats().damage_found, 0);

    disk.set_faults(Faults::default());
    eventually("it takes more", || store.room() == Room::Plenty);
    let later = fill(&mut store, later_ms, 10, 400);
    store.close().unwrap();
    let store = open(&disk, later_ms);
    assert!(store.reader().owns(cursor) && store.reader().stats().damage_found == 0);
    assert_holds(&store, &later);
}

/// What a kill leaves once a sync of the second ten has failed or, with `None`, has not been asked for.
fn killed_with_an_unsynced_end(syncs_until_failure: Option<usize>) -> (SimulatedDisk, Vec<Transaction>) {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let mut held = fill(&mut store, START_MS, 10, 400);
    sync(&store).unwrap();
    disk.set_faults(Faults { syncs_until_failure, ..Faults::default() });
    held.extend(fill(&mut store, START_MS + 10, 10, 400));
    assert!(syncs_until_failure.is_none() || sync(&store).is_err());
    eventually("they are written", || store.reader().stats().unwritten_bytes == 0);
    let disk = SimulatedDisk::holding(disk.image());
    disk.set_faults(Faults { takes_no_writes: true, ..Faults::default() });
    (disk, held)
}

#[test]
fn a_store_opens_after_a_kill_on_a_full_disk_that_cannot_even_overwrite() {
    let (disk, held) = killed_with_an_unsynced_end(None);
    assert_holds(&open(&disk, START_MS), &held);
    let disk = SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(1)));
    assert_holds(&open(&disk, START_MS), &held);
}

#[test]
fn such_a_disk_does_not_pass_off_as_synced_what_a_failed_sync_has_lost() {
    let (disk, held) = killed_with_an_unsynced_end(Some(0));
    assert!(Store::open_on(Box::new(disk.clone()), CONFIG, START_MS).is_err());
    assert_holds(&open(&disk, START_MS), &held[..10]);
}

/// Looking at the first part drops the cache of the rest too, which then reads alike both times.
#[test]
fn nor_what_it_has_lost_far_into_an_end_that_begins_well() {
    let config = Config { max_size: 1 << 30, ..CONFIG };
    let open = |disk: &SimulatedDisk| Store::open_on(Box::new(disk.clone()), config, START_MS);
    let disk = SimulatedDisk::default();
    let mut store = open(&disk).unwrap();
    let before_any_sync = disk.bytes("synced");
    let held = fill(&mut store, START_MS, 1_000, 400);
    sync(&store).unwrap();
    disk.set_faults(Faults { syncs_until_failure: Some(0), ..Faults::default() });
    let lost = fill(&mut store, START_MS + 1_000, 1_000, 400);
    assert!(sync(&store).is_err());
    // As if the system had written the first thousand back by itself.
    let disk = SimulatedDisk::holding(disk.image());
    disk.tamper("synced", |bytes| *bytes = before_any_sync);
    disk.set_faults(Faults { takes_no_writes: true, ..Faults::default() });

    let store = open(&disk).or_else(|_| open(&disk)).unwrap();
    assert!(!store.is_synced(lost[999].id()), "it counts as synced, but is not on the disk");
    assert_holds(&store, &held);
}

#[test]
fn a_segment_that_a_full_disk_kept_out_of_the_manifest_is_entered_once_there_is_room() {
    let (mut disk, full) =
        (SimulatedDisk::default(), || Faults { has_no_inodes: true, takes_no_writes: true, ..Faults::default() });
    let held = [START_MS, START_MS + 100].map(|from_ms| fill(&mut open(&disk, START_MS), from_ms, 10, 400)).concat();
    for _ in 0..2 {
        disk = SimulatedDisk::holding(disk.image());
        disk.set_faults(full());
        let store = open(&disk, START_MS);
        assert_holds(&store, &held);
        disk.set_faults(Faults::default());
        eventually("the run has its file", || store.tidy().is_ok());
    }
}

/// Else the file would have its old place if it came back, though streams have passed that.
#[test]
fn so_is_a_missing_one_struck_out() {
    let disk = SimulatedDisk::default();
    let held = [START_MS, START_MS + 100].map(|from_ms| fill(&mut open(&disk, START_MS), from_ms, 10, 400));
    let name = disk.segments().remove(0);
    disk.try_move(&name, "elsewhere").unwrap();
    disk.set_faults(Faults { has_no_inodes: true, ..Faults::default() });
    let store = open(&disk, START_MS);
    disk.set_faults(Faults::default());
    eventually("the run has its file", || store.tidy().is_ok());
    let cursor = admissions(&store, None).pop().unwrap().cursor;
    drop(store);
    disk.try_move("elsewhere", &name).unwrap();
    let mut store = open(&disk, START_MS);
    assert_eq!(store.reader().stats().foreign_files, 1);
    assert_holds(&store, &held[1]);
    held[0].iter().for_each(|imported| _ = store.insert(imported, START_MS));
    assert_eq!(admitted(&store, Some(cursor)), held[0]);
}

#[test]
fn a_deletion_that_is_cut_short_does_not_pass_for_a_loss_after_a_start_on_a_full_disk() {
    let (disk, later_ms) = (SimulatedDisk::default(), START_MS + 2 * SPAN_MS);
    fill(&mut open(&disk, START_MS), START_MS, 10, 400);
    let mut store = open(&disk, START_MS);
    fill(&mut store, later_ms, 10, 400);
    store.tidy().unwrap();
    // As if it had once lost a record.
    disk.create(&disk.segments()[0].replace("segment", "gap")).unwrap();
    let disk = disk.recording();
    store.expire_before(floor_at(later_ms));
    store.tidy().unwrap();
    for (moment, image) in disk.history().into_iter().enumerate() {
        for takes_no_writes in [false, true] {
            let disk = SimulatedDisk::holding(image.clone());
            disk.set_faults(Faults { has_no_inodes: true, takes_no_writes, ..Faults::default() });
            let on_full_disk = open(&disk, later_ms).reader().stats().damage_found;
            disk.set_faults(Faults::default());
            let afterwards = open(&disk, later_ms).reader().stats().damage_found;
            assert_eq!((on_full_disk, afterwards), (0, 0), "moment {moment}");
        }
    }
}

#[test]
fn a_store_opens_and_deletes_on_a_full_disk_that_cannot_even_cut_a_file() {
    let disk = SimulatedDisk::default();
    let old = fill(&mut open(&disk, START_MS), START_MS, 10, 400);
    let new = fill(&mut open(&disk, START_MS), START_MS + 2 * SPAN_MS, 10, 400);
    let [oldest, newest] = disk.segments().try_into().unwrap();
    disk.tamper(&newest, |bytes| bytes.extend([7; 50]));
    disk.set_faults(Faults { has_no_inodes: true, takes_no_writes: true, cuts_no_file: true, ..Faults::default() });
    assert_holds(&open(&disk, START_MS), &[old, new.clone()].concat());

    let mut store = open(&disk, START_MS);
    store.expire_before(floor_at(START_MS + 2 * SPAN_MS));
    eventually("it has deleted what has expired", || !disk.segments().contains(&oldest));
    disk.set_faults(Faults::default());
    eventually("it takes writes again", || store.tidy().is_ok());
    drop(store);
    assert_eq!(crate::verify::findings(&disk), (10, vec![]));
    assert_holds(&open(&disk, START_MS), &new);
}

#[test]
fn no_crash_during_a_deletion_passes_for_damage_or_for_a_file_that_has_come_back() {
    let (disk, later_ms) = (SimulatedDisk::default(), START_MS + 2 * SPAN_MS);
    fill(&mut open(&disk, START_MS), START_MS, 10, 400);
    let mut store = open(&disk, START_MS);
    let held = fill(&mut store, later_ms, 10, 400);
    store.tidy().unwrap();
    let (disk, mut random) = (disk.recording(), seeded(1));
    store.expire_before(floor_at(later_ms));
    store.tidy().unwrap();
    for (moment, image) in disk.history().into_iter().enumerate() {
        let after_power_loss = [0.0, 0.5, 0.5, 0.5].map(|survival| image.after_power_loss(survival, &mut random));
        for disk in after_power_loss.into_iter().chain([image]).map(SimulatedDisk::holding) {
            assert!(crate::verify::findings(&disk).1.iter().all(|flaw| !flaw.is_damage()), "moment {moment}");
            // A node opens its pool before it knows the time.
            let mut store = open(&disk, 0);
            store.expire_before(floor_at(later_ms));
            store.tidy().unwrap();
            assert_holds(&store, &held);
            let is_left_over = |name: &&String| name.contains("gap") || name.contains("expired");
            assert_eq!(disk.list().unwrap().iter().find(is_left_over), None, "moment {moment}");
        }
    }
}

/// A pool that is full to the brim is stopped, and this is done to each of its segments.
fn full_and_injured(injure: fn(&mut Vec<u8>)) -> (SimulatedDisk, usize) {
    let disk = SimulatedDisk::default();
    fill_until(&mut open(&disk, START_MS), Room::Full(Shortage::PoolFull));
    open(&disk, START_MS).tidy().unwrap();
    let disk = SimulatedDisk::holding(disk.image());
    let names = disk.segments().into_iter().filter(|name| disk.bytes(name).len() > 100_000);
    let count = names.map(|name| disk.tamper(&name, injure)).count();
    (disk, count)
}

/// Has the store meet all its damage, and mend it.
fn mend(store: &Store, segments: usize) {
    store.reader().read(&all_entries(store));
    store.tidy().unwrap();
    assert!(!store.is_mending() && store.reader().stats().damage_found == segments as u64);
}

/// N33
#[test]
fn damage_in_every_segment_neither_takes_a_full_pool_beyond_its_size_nor_keeps_it_full() {
    let injuries: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes[..100_000].iter_mut().step_by(8_100).for_each(|byte| *byte ^= 1),
        |bytes| bytes[8_192..24_576].fill(0),
        |bytes| bytes[8_192..24_576].fill(0xff),
        |bytes| (bytes.truncate(90_000), bytes[100] ^= 1).0,
    ];
    for injure in injuries {
        let (disk, segments) = full_and_injured(injure);
        let store = open(&disk, START_MS);
        mend(&store, segments);
        assert!(disk.size_peak() as u64 <= CONFIG.max_size, "{}", disk.size_peak());
        assert_eq!(store.room(), Room::Plenty);
    }
}

/// N33. The pool is far from its size.
#[test]
fn a_disk_with_room_for_one_more_segment_is_enough_to_mend_them_all() {
    let disk = SimulatedDisk::default();
    fill(&mut open(&disk, START_MS), START_MS, 300, 4_000);
    open(&disk, START_MS).tidy().unwrap();
    disk.segments()[..8].iter().for_each(|name| disk.tamper(name, |bytes| bytes[8_192..24_576].fill(0)));
    disk.set_faults(Faults { capacity: Some(disk.size() + 140_000), ..Faults::default() });
    mend(&open(&disk, START_MS), 8);
}

/// Gives a pool of this size 50 kB a second for so long. Returns its forecast, unless it has had to turn clients away.
fn forecast_after(max_size: u64, lasting_ms: u64) -> Option<u64> {
    let config = Config { max_size, lifetime: Lifetime { ttl_ms: 120_000, max_clock_error_ms: 2_000 } };
    let mut store = Store::open_on(Box::new(SimulatedDisk::default()), config, START_MS).unwrap();
    for now_ms in (START_MS..START_MS + lasting_ms).step_by(100) {
        store.expire_before(Slice::containing(config.lifetime.oldest_alive_ms(now_ms)));
        now_ms.is_multiple_of(1000).then(|| store.tidy().unwrap());
        (store.room() == Room::Plenty).then(|| store.insert(&transaction(now_ms, 0, 5_000), now_ms))?;
    }
    Some(store.reader().forecast().needed_size)
}

#[test]
fn the_size_that_is_forecast_after_a_minute_is_enough_for_good_and_a_tenth_less_is_not() {
    let needed_size = forecast_after(1 << 30, 60_000).unwrap();
    assert!(forecast_after(needed_size, 400_000).is_some());
    assert_eq!(forecast_after(needed_size / 10 * 9, 400_000), None);
}

#[test]
fn a_backlog_is_not_taken_for_traffic() {
    let config = Config { lifetime: Lifetime::default(), ..CONFIG };
    let mut store = Store::open_on(Box::new(SimulatedDisk::default()), config, START_MS).unwrap();
    fill(&mut store, START_MS - 100_000, 1000, 400);
    assert!(store.reader().forecast().needed_size < config.max_size);
    fill(&mut store, START_MS - 50_000, 1000, 400);
    assert!(store.reader().forecast().needed_size > config.max_size);
}

#[test]
fn a_disk_with_less_room_than_one_segment_is_freed_by_expiry_too() {
    let disk = SimulatedDisk::default();
    disk.set_faults(Faults { capacity: Some(60_000), ..Faults::default() });
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS, 700, 400);
    assert!(sync(&store).is_err());

    let (disk, later_ms) = (disk.recording(), START_MS + 2 * SPAN_MS);
    eventually("there is room again", || {
        store.expire_before(floor_at(later_ms));
        disk.size() < 1_000 && store.room() == Room::Plenty
    });
    let later = fill(&mut store, later_ms, 10, 400);
    store.tidy().unwrap();
    assert_holds(&store, &later);
    assert_eq!(store.reader().stats().damaged_files(), 0);
    for image in disk.history() {
        let restarted = SimulatedDisk::holding(image.after_power_loss(0.5, &mut seeded(0)));
        assert_eq!(open(&restarted, later_ms).reader().stats().damage_found, 0);
    }
}

/// N137
#[test]
fn a_full_pool_keeps_the_ids_and_the_room_of_what_it_has_lost_until_that_is_back_or_expires() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let held = fill_until(&mut store, Room::Full(Shortage::PoolFull));
    store.tidy().unwrap();
    drop(store);
    disk.tamper(&disk.segments()[0], |bytes| bytes[..50_000].fill(0));
    mend(&open(&disk, START_MS), 1);
    let copy = SimulatedDisk::holding(disk.image());
    let has_list = |disk: &SimulatedDisk| disk.list().unwrap().contains(&"lost".into());

    let mut store = open(&disk, START_MS);
    let lost = Vec::from_iter(held.iter().filter(|it| !store.contains(it.id()).unwrap()));
    assert!(lost.len() > 1 && store.lost_from(0, usize::MAX).iter().map(|it| &it.id).eq(lost.iter().map(|it| it.id())));
    assert!(!store.can_mend(transaction(lost[0].id().created_ms, held.len(), 400).id()));
    for transaction in lost {
        assert!(store.room() == Room::Full(Shortage::PoolFull) && store.can_mend(transaction.id()));
        store.insert(transaction, START_MS);
    }
    store.tidy().unwrap();
    assert!(!has_list(&disk) && disk.size_peak() as u64 <= CONFIG.max_size);

    let mut store = open(&copy, START_MS);
    assert!(has_list(&copy));
    store.expire_before(held.last().unwrap().id().slice().next());
    store.tidy().unwrap();
    assert!(!has_list(&copy) && store.room() == Room::Plenty);
}

/// N141. The list is saved only every few seconds, so a start may find it out of date.
#[test]
fn a_start_keeps_no_room_for_what_has_come_back_since_the_list_was_saved() {
    let disk = SimulatedDisk::default();
    let held = fill(&mut open(&disk, START_MS), START_MS, 200, 400);
    let mut store = open(&disk, START_MS);
    store.tidy().unwrap();
    disk.tamper(&disk.segments()[0], |bytes| bytes.truncate(20_000));
    store.tidy().unwrap();
    let lost = Vec::from_iter(held.iter().filter(|it| !store.contains(it.id()).unwrap()));
    let lacking = |store: &Store| store.lost_slices_from(Slice(0), usize::MAX).iter().map(|it| it.1).sum::<u64>();
    assert!(lost.len() > 100 && lacking(&store) == lost.len() as u64);

    let list = disk.bytes("lost");
    lost[7..].iter().for_each(|transaction| _ = store.insert(transaction, START_MS));
    sync(&store).unwrap();
    drop(store);
    disk.tamper("lost", |bytes| *bytes = list.clone());
    assert_eq!(lacking(&open(&disk, START_MS)), 7);
}

/// N138
#[test]
fn a_start_keeps_the_room_of_a_segment_that_has_gone_or_been_cut_meanwhile() {
    for (length, takes_entry) in [(None, false), (Some(0), false), (Some(50_000), false), (None, true)] {
        let disk = SimulatedDisk::default();
        let mut store = open(&disk, START_MS);
        let held = fill_until(&mut store, Room::Full(Shortage::PoolFull));
        store.tidy().unwrap();
        drop(store);
        let name = &disk.segments()[0];
        length.map_or_else(|| disk.remove(name).unwrap(), |length| disk.tamper(name, |bytes| bytes.truncate(length)));
        let is_its_entry = |it: &String| it.ends_with(".count") && it[..12] == name[..12];
        disk.list()
            .unwrap()
            .into_iter()
            .filter(|it| takes_entry && is_its_entry(it))
            .for_each(|it| disk.remove(&it).unwrap());
        drop(open(&disk, START_MS));

        let mut store = open(&disk, START_MS);
        store.tidy().unwrap();
        let lost = Vec::from_iter(held.iter().filter(|it| !store.contains(it.id()).unwrap()));
        let lacking = |store: &Store| store.lost_slices_from(Slice(0), usize::MAX).iter().map(|it| it.1).sum::<u64>();
        assert!(lost.len() > 1 && lacking(&store) == lost.len() as u64, "{length:?}");
        for transaction in lost {
            assert!(store.can_mend(transaction.id()));
            store.insert(transaction, START_MS);
        }
        store.tidy().unwrap();
        assert!(lacking(&store) == 0 && disk.size_peak() as u64 <= CONFIG.max_size);
    }
}
