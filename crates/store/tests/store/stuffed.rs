//! One slice that an attacker has stuffed.

use tidewire_store::{Config, Store};
use tidewire_transaction::{Slice, Summary, Transaction};

use crate::forgery::Forger;
use crate::simulated::SimulatedDisk;
use crate::support::*;

const STUFFED: usize = 3 * Summary::ORDERED_MAX as usize;
const SLICE: Slice = Slice::containing(START_MS);

fn add(store: &mut Store, held: &mut Vec<Transaction>, count: usize) {
    for _ in 0..count {
        held.push(transaction(START_MS, held.len(), 0));
        store.insert(held.last().unwrap(), START_MS);
    }
}

fn reads_for_a_hundred_more(disk: &SimulatedDisk, store: &mut Store, held: &mut Vec<Transaction>) -> usize {
    // Or the compactor's reads would be counted too.
    store.tidy().unwrap();
    let before = disk.reads();
    for _ in 0..100 {
        add(store, held, 1);
        assert_eq!(store.summary(SLICE).unwrap().count, held.len() as u64);
    }
    disk.reads() - before
}

#[test]
fn adding_to_a_stuffed_slice_reads_it_only_once_after_each_start() {
    let (disk, mut held) = (SimulatedDisk::default(), Vec::new());
    let mut store = open(&disk, START_MS);
    add(&mut store, &mut held, STUFFED);
    assert_eq!(reads_for_a_hundred_more(&disk, &mut store, &mut held), 0);
    assert_holds(&store, &held);

    store.close().unwrap();
    let mut store = open(&disk, START_MS);
    assert!(reads_for_a_hundred_more(&disk, &mut store, &mut held) <= disk.segments().len());
    assert_holds(&store, &held);
}

#[test]
fn looking_for_something_new_in_a_stuffed_slice_seldom_reads_an_index() {
    let (disk, mut held) = (SimulatedDisk::default(), Vec::new());
    let config = Config { max_size: 64 << 20, ..CONFIG };
    let mut store = Store::open_on(Box::new(disk.clone()), config, START_MS).unwrap();
    for _ in 0..6 {
        add(&mut store, &mut held, 50_000);
        store.tidy().unwrap();
    }
    let (before, new) = (disk.reads(), held.len()..held.len() + 20_000);
    assert!(new.clone().all(|serial| store.contains(transaction(START_MS, serial, 0).id()) == Ok(false)));
    assert!(disk.reads() - before < new.len() / 2, "{} reads", disk.reads() - before);
    assert!(held.iter().step_by(100).all(|transaction| store.contains(transaction.id()) == Ok(true)));
    let mut listed: Vec<_> = all_entries(&store).iter().map(|entry| entry.id).collect();
    let mut expected: Vec<_> = held.iter().map(|transaction| *transaction.id()).collect();
    [&mut listed, &mut expected].into_iter().for_each(|ids| ids.sort_unstable());
    assert!(listed == expected, "it is listed in pieces, which must add up");
}

#[test]
fn the_summary_is_right_at_every_step_across_the_limit() {
    let (disk, mut held) = (SimulatedDisk::default(), Vec::new());
    let mut store = open(&disk, START_MS);
    add(&mut store, &mut held, Summary::ORDERED_MAX as usize - 2);
    for _ in 0..4 {
        add(&mut store, &mut held, 1);
        assert_holds(&store, &held);
    }
}

#[test]
fn what_damage_takes_from_a_stuffed_slice_leaves_its_summary() {
    let (disk, mut held) = (SimulatedDisk::default(), Vec::new());
    let mut store = open(&disk, START_MS);
    add(&mut store, &mut held, STUFFED);
    // After a restart no body is still in memory.
    store.close().unwrap();
    let mut store = open(&disk, START_MS);
    reads_for_a_hundred_more(&disk, &mut store, &mut held);
    disk.tamper(&disk.segments()[0], |bytes| bytes[0] ^= 1);
    assert_eq!(store.reader().get(held[0].id()), Ok(None));
    store.tidy().unwrap();
    // As many as before, but not the same.
    add(&mut store, &mut held, 1);
    assert_holds(&store, &held[1..]);
}

#[test]
fn a_stored_digest_of_a_stuffed_slice_is_used_only_if_it_is_of_the_present_kind() {
    let (disk, mut held) = (SimulatedDisk::default(), Vec::new());
    add(&mut open(&disk, START_MS), &mut held, Summary::ORDERED_MAX as usize + 1);
    open(&disk, START_MS).tidy().unwrap();
    let (store, before) = (open(&disk, START_MS), disk.reads());
    let summary = store.summary(SLICE).unwrap();
    assert_eq!(disk.reads(), before);
    drop(store);

    // An early build wrote a plain count, and a digest of another kind.
    for name in disk.segments() {
        let forger = Forger::study(&disk, &name);
        let Some(digest) = disk.bytes(&name).windows(32).position(|bytes| bytes == summary.digest) else { continue };
        disk.tamper(&name, |bytes| {
            bytes[digest - 4..digest].copy_from_slice(&(summary.count as u32).to_be_bytes());
            bytes[digest] ^= 1;
            forger.cover_up(bytes);
        });
    }
    assert_eq!(open(&disk, START_MS).summary(SLICE), Ok(summary));
}
