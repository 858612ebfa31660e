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
    let (mut store, watermark) = (Store::open(folder.path(), CONFIG, START_MS).unwrap(), folder.path().join("synced"));
    fs::remove_file(&watermark).and_then(|()| std::os::unix::fs::symlink("/dev/null", watermark)).unwrap();
    store.tidy().unwrap();
    fill(&mut store, START_MS, 1, 400);
    assert!(matches!(sync(&store), Err(DiskError::Failed(_))));

    assert!(Directory::lock("/proc/self/task".as_ref()).unwrap().sync().is_err());
}

#[test]
fn a_torn_end_is_cut_off_the_real_file_and_expiry_removes_that_file() {
    let folder = tempfile::tempdir().unwrap();
    fill(&mut Store::open(folder.path(), CONFIG, START_MS).unwrap(), START_MS, 10, 400);
    let mut files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
    let segment = files.find(|path| path.extension().is_some_and(|end| end == "segment")).unwrap();
    fs::write(&segment, [fs::read(&segment).unwrap(), vec![0xff; 50_000]].concat()).unwrap();

    // The compactor may seal it at any moment, which renames it.
    let file = fs::File::open(&segment).unwrap();
    let mut store = Store::open(folder.path(), CONFIG, START_MS).unwrap();
    assert!(file.metadata().unwrap().len() < 10_000);
    store.expire_before(floor_at(START_MS + 2 * SPAN_MS));
    store.tidy().unwrap();
    let sizes = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().metadata().unwrap().len());
    assert!(!segment.exists() && sizes.max() < Some(400));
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
