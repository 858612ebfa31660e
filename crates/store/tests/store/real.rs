//! Real folders and real threads.

use std::fs;
use std::num::NonZeroU64;

use tidewire_store::{Config, OpenError, Store};

use crate::support::*;

#[test]
fn a_folder_serves_one_store_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("data/pool");
    let mut first = Store::open(&path, CONFIG, START_MS).unwrap();
    assert!(matches!(Store::open(&path, CONFIG, START_MS), Err(OpenError::Locked)));
    let (held, _reader_that_outlives_it) = (fill(&mut first, START_MS, 1_000, 400), first.reader());
    drop(first);

    assert_holds(&Store::open(&path, CONFIG, START_MS).unwrap(), &held);
    let now_ms = START_MS + SPAN_MS + 500;
    assert_holds(&Store::open(&path, CONFIG, now_ms).unwrap(), &alive_at(now_ms, &held));
}

/// No test can see bytes reach the platter. But the system refuses to sync a device or a folder in `/proc`, and only
/// a sync that really asks it can learn that.
#[test]
#[cfg(target_os = "linux")]
fn syncs_reach_the_system_and_its_refusals_come_back() {
    use tidewire_store::{Directory, Disk, DiskError};

    let folder = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("/dev/null", folder.path().join("synced")).unwrap();
    let mut store = Store::open(folder.path(), CONFIG, START_MS).unwrap();
    fill(&mut store, START_MS, 1, 400);
    assert!(matches!(sync(&store), Err(DiskError::Failed(_))));

    assert!(Directory::lock("/proc/self/task".as_ref()).unwrap().sync().is_err());
}

#[test]
#[cfg(target_os = "linux")]
fn the_system_tells_whether_a_file_is_open_elsewhere_and_opening_it_meanwhile_ends_no_process() {
    use tidewire_store::{Directory, Disk};

    let folder = tempfile::tempdir().unwrap();
    let (file, path) = (Directory::lock(folder.path()).unwrap().create("file").unwrap(), folder.path().join("file"));
    let has_leases = fs::read_to_string("/proc/sys/fs/leases-enable").is_ok_and(|text| text.trim() == "1");
    let open = || fs::File::options().write(true).open(&path).unwrap();
    let writer = open();
    assert_eq!(file.is_open_elsewhere(), has_leases.then_some(true));
    drop(writer);
    assert_eq!(file.is_open_elsewhere(), has_leases.then_some(false));
    std::thread::scope(|scope| {
        let opener = scope.spawn(|| (0..20_000).for_each(|_| drop(open())));
        while !opener.is_finished() {
            file.is_open_elsewhere();
        }
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_partial_file_keeps_its_room_for_a_writer_but_not_for_a_reader() {
    use std::os::unix::fs::{FileExt, MetadataExt};
    use tidewire_store::{Room, Shortage};

    const SIZE: u64 = 100_000;
    let folder = tempfile::tempdir().unwrap();
    let open = || Store::open(folder.path(), CONFIG, START_MS).unwrap();
    let mut store = open();
    crate::partial::fill_until(&mut store, Room::PeersOnly(Shortage::PoolFull));
    drop(store);
    open().tidy().unwrap();
    let mut paths = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
    let segment = paths.find(|path| fs::metadata(path).unwrap().len() > SIZE).unwrap();
    let (reader, writer) = (fs::File::open(&segment).unwrap(), fs::File::options().write(true).open(segment).unwrap());
    // One that only ends early would still serve as the segment.
    writer.set_len(SIZE).and_then(|()| writer.write_all_at(b"rot", 100)).unwrap();

    let store = open();
    let has_given_way = || {
        store.tidy().unwrap();
        reader.metadata().is_ok_and(|it| it.nlink() == 0 || it.blocks() * 512 < SIZE / 2)
    };
    let has_leases = fs::read_to_string("/proc/sys/fs/leases-enable").is_ok_and(|text| text.trim() == "1");
    assert!(!has_leases || (0..3).all(|_| !has_given_way()));
    drop(writer);
    eventually("it has given up its room", has_given_way);
}

#[test]
fn a_torn_end_is_cut_off_the_real_file_and_expiry_removes_that_file() {
    let folder = tempfile::tempdir().unwrap();
    fill(&mut Store::open(folder.path(), CONFIG, START_MS).unwrap(), START_MS, 10, 400);
    let mut files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
    let segment = files.find(|path| path.extension().is_some_and(|end| end == "segment")).unwrap();
    fs::write(&segment, [fs::read(&segment).unwrap(), vec![0xff; 50_000]].concat()).unwrap();

    let mut store = Store::open(folder.path(), CONFIG, START_MS).unwrap();
    assert!(fs::metadata(&segment).unwrap().len() < 10_000);
    store.expire_before(floor_at(START_MS + 2 * SPAN_MS));
    store.tidy().unwrap();
    assert!(!segment.exists());
}

#[test]
fn a_cursor_from_another_pool_starts_from_the_beginning() {
    let folders = [tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap()];
    let [mut ours, mut theirs] = folders.each_ref().map(|folder| Store::open(folder.path(), CONFIG, START_MS).unwrap());
    let held = fill(&mut ours, START_MS, 10, 400);
    fill(&mut theirs, START_MS, 10, 400);
    assert_eq!(admitted(&ours, Some(admissions(&theirs, None)[5].cursor)), held);
}

#[test]
fn a_follower_misses_nothing_while_segments_are_written_sealed_and_rewritten() {
    const COUNT: usize = 60_000;
    let folder = tempfile::tempdir().unwrap();
    let mut store = Store::open(folder.path(), Config { max_size: 64 << 20, ..CONFIG }, START_MS).unwrap();
    let lasting = |serial: usize| transaction(START_MS + 10 * COUNT as u64, serial, 300);
    let reader = store.reader();

    std::thread::scope(|scope| {
        scope.spawn(|| {
            let (mut stream, mut next) = (reader.admissions(None, NonZeroU64::MIN), 0);
            while next < COUNT {
                for line in drain(&mut stream).into_iter().filter(|line| line.transaction.size() == 300) {
                    assert_eq!(line.transaction, lasting(next));
                    assert_eq!(reader.get(lasting(next / 2).id()).unwrap(), Some(lasting(next / 2)));
                    next += 1;
                }
                std::thread::yield_now();
            }
        });
        for serial in 0..COUNT {
            let now_ms = START_MS + serial as u64;
            store.insert(&lasting(serial), now_ms);
            store.insert(&transaction(now_ms - 9_000, serial, 400), now_ms);
            store.expire_before(floor_at(now_ms));
        }
    });
    store.tidy().unwrap();
    assert_eq!(reader.stats().damage_found, 0);
}

#[test]
fn what_a_follower_is_told_of_can_be_fetched_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = Store::open(folder.path(), Config { max_size: 1 << 30, ..CONFIG }, START_MS).unwrap();
    let reader = store.reader();
    std::thread::scope(|scope| {
        scope.spawn(|| fill(&mut store, START_MS, 100_000, 20));
        let mut follower = reader.admissions(None, NonZeroU64::MIN);
        let mut told = 0;
        while told < 100_000 {
            let mut lines = drain(&mut follower);
            told += lines.len();
            let Some(newest) = lines.pop() else { continue };
            assert_eq!(reader.get(newest.transaction.id()), Ok(Some(newest.transaction)));
        }
    });
}
