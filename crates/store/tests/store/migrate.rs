//! Pools that earlier releases have written. `tests/folders/make.py` says how.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use tidewire_store::{Config, Cursor, Disk, Flaw, Store};
use tidewire_transaction::{Lifetime, TransactionId};

use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;
use crate::verify::findings;

const SOUND: [&str; 2] = ["4d7d72a", "c1710f9c"];
const LAST_RELEASE: &str = "16d6c9c3";
const AMID_COPIES: &str = "c1710f9c-amid-copies";
const DEFAULTS: Config = Config { lifetime: Lifetime { ttl_ms: 7_200_000, max_clock_error_ms: 120_000 }, ..CONFIG };

struct Old {
    disk: SimulatedDisk,
    held: BTreeSet<TransactionId>,
    followed: Vec<(Cursor, TransactionId)>,
}

impl Old {
    /// The program gave some files two names, which a copy of its folder may or may not have kept.
    fn load(name: &str, keeps_links: bool) -> Self {
        let (path, disk) =
            (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/folders").join(name), SimulatedDisk::default());
        let files: BTreeSet<PathBuf> = fs::read_dir(path.join("pool")).unwrap().map(|it| it.unwrap().path()).collect();
        for file in files {
            let (name, bytes) = (file.file_name().unwrap().to_str().unwrap(), fs::read(&file).unwrap());
            let is_twin = |other: &String| keeps_links && !bytes.is_empty() && disk.bytes(other) == bytes;
            match disk.list().unwrap().into_iter().find(is_twin) {
                Some(twin) => disk.link(&twin, name),
                None => disk.create(name).and_then(|file| file.write(0, &bytes).and_then(|()| file.sync())),
            }
            .unwrap();
        }
        disk.sync().unwrap();
        let [held, followed] = ["held.txt", "followed.txt"].map(|name| fs::read_to_string(path.join(name)).unwrap());
        let line = |(cursor, id): (&str, &str)| (cursor.parse().unwrap(), id.parse().unwrap());
        let followed = followed.lines().map(|it| line(it.split_once(' ').unwrap())).collect();
        Self { disk, held: held.lines().map(|id| id.parse().unwrap()).collect(), followed }
    }

    /// Opens it as a node does. It must hold everything at once, parents first, and no cursor may skip any of it.
    #[track_caller]
    fn assert_opens_whole(&self, disk: &SimulatedDisk) -> Store {
        let store = Store::open_on(Box::new(disk.clone()), DEFAULTS, 0).unwrap();
        assert_eq!(store.reader().ids(0..u64::MAX).map(Result::unwrap).collect::<BTreeSet<_>>(), self.held);
        assert!(!store.has_unread_files());
        store.tidy().unwrap();
        let mut listed = BTreeSet::new();
        for transaction in admitted(&store, None) {
            assert!(transaction.parents().all(|parent| listed.contains(&parent)) && listed.insert(*transaction.id()));
        }
        assert_eq!(listed, self.held);
        for (at, (cursor, _)) in self.followed.iter().enumerate() {
            let later = admitted(&store, Some(*cursor)).into_iter().map(|it| *it.id());
            let given: BTreeSet<_> = self.followed[..=at].iter().map(|(_, id)| *id).chain(later).collect();
            assert_eq!(given, self.held, "{cursor} skips some");
        }
        assert_eq!((findings(disk), store.reader().stats().foreign_files), ((self.held.len() as u64, vec![]), 0));
        store
    }
}

fn has_old_format(disk: &SimulatedDisk) -> bool {
    disk.bytes("format").starts_with(b"tidewire pool, format 1\n")
}

#[test]
fn a_sound_pool_opens_whole_and_its_cursors_repeat_nothing() {
    for old in SOUND.map(|name| Old::load(name, false)) {
        assert!(has_old_format(&old.disk) && findings(&old.disk) == (old.held.len() as u64, vec![]));
        let store = old.assert_opens_whole(&old.disk);
        assert!(!has_old_format(&old.disk), "the old program would take the renamed segments for lost");
        assert_eq!(store.reader().stats().damage_found, 0);
        for (at, (cursor, _)) in old.followed.iter().enumerate() {
            assert_eq!(admitted(&store, Some(*cursor)).len(), old.held.len() - at - 1);
        }
    }
}

#[test]
fn so_does_one_of_the_last_release_which_needs_no_conversion() {
    let old = Old::load(LAST_RELEASE, false);
    let format = old.disk.bytes("format");
    assert_eq!(findings(&old.disk), (old.held.len() as u64, vec![]));
    let store = old.assert_opens_whole(&old.disk);
    assert_eq!((store.reader().stats().damaged_files(), old.disk.bytes("format")), (0, format));
    for (at, (cursor, _)) in old.followed.iter().enumerate() {
        assert_eq!(admitted(&store, Some(*cursor)).len(), old.held.len() - at - 1);
    }
}

#[test]
fn the_sound_pool_of_each_release_is_exported_whole() {
    for old in [SOUND[0], SOUND[1], LAST_RELEASE].map(|name| Old::load(name, false)) {
        assert_eq!(crate::export::export(&old.disk, None), (old.held, vec![]));
    }
}

#[test]
fn what_only_a_partial_or_unfinished_file_has_is_salvaged_once() {
    for keeps_links in [false, true] {
        let old = Old::load(AMID_COPIES, keeps_links);
        assert!(old.followed.len() + 20 < old.held.len());
        let partial = old.disk.list().unwrap().into_iter().find(|name| name.ends_with(".partial")).unwrap();
        let bytes = old.disk.bytes(&partial);
        drop(old.assert_opens_whole(&old.disk));
        assert_eq!(old.assert_opens_whole(&old.disk).reader().stats().damage_found, 0);

        old.disk.create(&partial).unwrap().write(0, &bytes).unwrap();
        drop(Store::open_on(Box::new(old.disk.clone()), DEFAULTS, 0).unwrap());
        assert_eq!(findings(&old.disk).1, [Flaw::Foreign]);
    }
}

#[test]
fn no_kill_or_loss_of_power_during_the_first_start_costs_anything() {
    let names = [(SOUND[0], false), (SOUND[1], false), (AMID_COPIES, true), (LAST_RELEASE, false)];
    std::thread::scope(|scope| {
        for (name, keeps_links) in names {
            scope.spawn(move || {
                let old = Old::load(name, keeps_links);
                let (disk, mut random) = (old.disk.clone().recording(), seeded(0));
                drop(old.assert_opens_whole(&disk));
                for image in disk.history() {
                    for crashed in
                        [image.after_power_loss(0.0, &mut random), image.after_power_loss(0.5, &mut random), image]
                    {
                        let disk = SimulatedDisk::holding(crashed);
                        let has_tags = disk.segments().iter().any(|name| name.contains('-'));
                        assert!(
                            !(has_old_format(&disk) && has_tags),
                            "the old program would open it, and miss segments"
                        );
                        old.assert_opens_whole(&disk);
                    }
                }
            });
        }
    });
}

#[test]
fn a_pool_opens_on_a_disk_where_no_file_can_be_made() {
    for old in SOUND.map(|name| Old::load(name, false)) {
        old.disk.set_faults(Faults { has_no_inodes: true, capacity: Some(old.disk.size()), ..Faults::default() });
        let store = Store::open_on(Box::new(old.disk.clone()), DEFAULTS, 0).unwrap();
        assert_eq!(admitted(&store, None).len(), old.held.len());
        drop(store);
        old.disk.set_faults(Faults::default());
        old.assert_opens_whole(&old.disk);
    }
}

#[test]
fn a_segment_of_another_pool_is_left_alone() {
    let [other, old] = SOUND.map(|name| Old::load(name, false));
    let (name, bytes) = ("000000000005.segment", other.disk.bytes(&other.disk.segments()[0]));
    old.disk.create(name).unwrap().write(0, &bytes).unwrap();
    let store = Store::open_on(Box::new(old.disk.clone()), DEFAULTS, 0).unwrap();
    store.tidy().unwrap();
    assert!(admitted(&store, None).len() == old.held.len() && old.disk.bytes(name) == bytes);
}

#[test]
fn a_pool_opens_on_a_full_disk_that_cannot_overwrite_and_is_converted_once_there_is_room() {
    for old in SOUND.map(|name| Old::load(name, false)) {
        let names = old.disk.segments();
        old.disk.set_faults(Faults { takes_no_writes: true, cuts_no_file: true, ..Faults::default() });
        let store = Store::open_on(Box::new(old.disk.clone()), DEFAULTS, 0).unwrap();
        assert_eq!(admitted(&store, None).len(), old.held.len());
        assert!(store.tidy().is_err() && has_old_format(&old.disk) && old.disk.segments() == names);
        old.disk.set_faults(Faults::default());
        eventually("it is converted", || store.tidy().is_ok() && !has_old_format(&old.disk));
        drop(store);
        old.assert_opens_whole(&old.disk);
    }
}
