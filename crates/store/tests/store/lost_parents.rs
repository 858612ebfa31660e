//! What a store doubts while a parent is lost, and what its streams do while a full disk puts off the repair.

use std::collections::HashSet;
use std::num::NonZeroU64;
use std::time::Duration;

use tidewire_store::{Config, Disk, Progress, Store};
use tidewire_transaction::Transaction;

use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

/// Three payments in slices of their own, a child of the first two, one of the third, and a stranger. All are sealed.
fn family() -> (SimulatedDisk, Store, Vec<Transaction>) {
    let mut held = Vec::from_iter((0..3).map(|nth| transaction(START_MS + 100 * nth as u64, nth, 200)));
    let child_of = |parents: &[Transaction]| {
        Transaction::new(START_MS + 500, &Vec::from_iter(parents.iter().map(|it| *it.id())), b"child").unwrap()
    };
    held.extend([child_of(&held[..2]), child_of(&held[2..]), transaction(START_MS + 600, 5, 200)]);
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    held.iter().for_each(|it| _ = store.insert(it, START_MS));
    drop(store);
    let store = open(&disk, START_MS);
    store.limit_wait_for_parents(Duration::ZERO);
    store.tidy().unwrap();
    (disk, store, held)
}

fn damage(disk: &SimulatedDisk, victim: &Transaction) {
    disk.tamper(&disk.segments()[0], |bytes| {
        let at = bytes.windows(victim.size()).position(|it| it == &victim.bytes()[..]).unwrap();
        bytes[at + 50] ^= 1;
    });
}

#[test]
fn the_stamps_of_lost_parents_are_in_doubt_until_they_are_back_even_after_a_restart() {
    let (disk, store, held) = family();
    let doubted = |store: &Store| {
        store.limit_wait_for_parents(Duration::ZERO);
        store.tidy().unwrap();
        assert!(store.reader().knows_its_lost_parents());
        [0, 1, 2].map(|nth| store.reader().is_in_doubt(START_MS + 100 * nth..START_MS + 100 * nth + 1))
    };
    disk.set_faults(Faults { frozen: true, ..Faults::default() });
    held[..2].iter().for_each(|it| damage(&disk, it));
    assert_eq!(store.reader().get(held[0].id()), Ok(None));
    assert!(!store.reader().knows_its_lost_parents());
    disk.set_faults(Faults::default());
    assert_eq!(doubted(&store), [true, true, false]);
    drop(store);

    let mut store = open(&disk, START_MS);
    assert_eq!(doubted(&store), [true, true, false]);
    assert_eq!(store.reader().doubted_slices(), Some(held[0].id().slice()..held[1].id().slice().next()));
    store.insert(&held[0], START_MS);
    assert_eq!(doubted(&store), [false, true, false]);
    store.insert(&held[1], START_MS);
    assert_eq!((doubted(&store), store.reader().doubted_slices()), ([false; 3], None));
}

#[test]
fn a_repair_that_a_full_disk_puts_off_holds_up_only_the_descendants_of_what_is_lost() {
    let (disk, store, held) = family();
    let follow_until = |last: &Transaction| {
        let (mut stream, mut lines) = (store.reader().admissions(None, NonZeroU64::MIN), Vec::new());
        eventually("the follower has got on", || {
            while stream.read(&mut lines) == Progress::More {}
            lines.iter().any(|line| line.transaction == *last)
        });
        Vec::from_iter(lines.iter().map(|line| held.iter().position(|it| *it == line.transaction).unwrap()))
    };
    disk.set_faults(Faults { capacity: Some(disk.size()), ..Faults::default() });
    damage(&disk, &held[5]);
    assert_eq!(store.reader().get(held[5].id()), Ok(None));
    assert_eq!(follow_until(&held[4]), [0, 1, 2, 3, 4]);
    // Nobody has met this yet, and the check has passed its child.
    damage(&disk, &held[0]);
    assert_eq!(follow_until(&held[4]), [1, 2, 4]);
}

#[test]
fn meanwhile_peers_are_not_offered_what_is_known_to_be_damaged() {
    let (disk, store, held) = family();
    disk.set_faults(Faults { capacity: Some(disk.size()), ..Faults::default() });
    damage(&disk, &held[3]);
    assert_eq!(store.reader().read(&all_entries(&store)).len(), 5);
    let mut offered = Vec::new();
    store.kept().for_each_entry(held[3].id().slice(), |entry| offered.push(entry.id)).unwrap();
    assert_eq!(offered, [*held[4].id()]);
}

/// T202.
#[test]
fn streams_get_past_over_a_million_parents_that_have_come_back() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Store::open(folder.path(), Config { max_size: 4 << 30, ..CONFIG }, START_MS).unwrap();
    let parent = |serial: usize| transaction(START_MS + serial as u64 / 256, serial, 0);
    let (count, mut store) = ((1 << 20) + 640, open());
    for first in (0..count).step_by(64) {
        let parents = Vec::from_iter((first..first + 64).map(|serial| *parent(serial).id()));
        store.insert(&Transaction::new(START_MS + 5_000, &parents, b"").unwrap(), START_MS);
    }
    let mut chain = vec![transaction(START_MS, count, 0)];
    (0..1000).for_each(|at| chain.push(Transaction::new(START_MS, &[*chain[at].id()], b"").unwrap()));
    store.insert(&chain.pop().unwrap(), START_MS);
    drop(store);
    // That is all that is left of the segments that the parents lay in.
    tidewire_store::Directory::lock(folder.path()).unwrap().create("000000000001.gap").unwrap();
    let mut store = open();
    (0..count).for_each(|serial| _ = store.insert(&parent(serial), START_MS));
    chain.iter().for_each(|link| _ = store.insert(link, START_MS));
    store.tidy().unwrap();
    assert!(store.reader().has_all_ancestors(), "the check has stalled");

    // Each step resumes from the cursor of the last.
    let (mut listed, mut cursor, mut progress) = (HashSet::new(), None, Progress::More);
    while progress != Progress::CaughtUp {
        let (mut stream, mut step) = (store.reader().admissions(cursor, NonZeroU64::MIN), Vec::new());
        (progress, cursor) = (stream.read(&mut step), Some(stream.cursor()));
        for line in step.into_iter().map(|it| it.transaction) {
            assert!(line.parents().all(|parent| listed.contains(&parent)) && listed.insert(*line.id()));
        }
    }
    assert_eq!(listed.len() as u64, store.reader().stats().transactions);
}
