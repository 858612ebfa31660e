//! Losses that have left no IDs: what keeps them, and what ends them.

use tidewire_store::{Disk, Store};
use tidewire_transaction::{Slice, Transaction};

use crate::simulated::SimulatedDisk;
use crate::support::*;

/// A store that has found its only sealed segment gone, and what that held.
fn without_a_segment(disk: &SimulatedDisk) -> (Store, Vec<Transaction>) {
    let held = fill(&mut open(disk, START_MS), START_MS, 100, 200);
    open(disk, START_MS).tidy().unwrap();
    disk.remove(&disk.segments()[0]).unwrap();
    (open(disk, START_MS), held)
}

/// W1501
#[test]
fn others_in_its_slices_do_not_end_a_loss_but_the_same_transactions_do() {
    for are_others in [false, true] {
        let disk = SimulatedDisk::default();
        let (mut store, held) = without_a_segment(&disk);
        for (serial, lost) in held.iter().enumerate() {
            let other = transaction(lost.id().created_ms, 1000 + serial, 200);
            store.insert(if are_others { &other } else { lost }, START_MS);
        }
        sync(&store).unwrap();
        drop(store);
        let store = open(&disk, START_MS);
        store.tidy().unwrap();
        let slices = held[0].id().slice()..held[99].id().slice().next();
        assert_eq!(store.unproven_loss().map(|it| it.slices), are_others.then_some(slices));
    }
}

/// W1500, W1502
#[test]
fn a_loss_in_an_unsealed_segment_outlasts_its_repair_until_the_owner_has_taken_and_settled_it() {
    let disk = SimulatedDisk::default();
    fill(&mut open(&disk, START_MS), START_MS, 100, 200);
    // A crash leaves none.
    disk.remove("shares-ffffffffffffffff").unwrap();
    disk.tamper(&disk.segments()[0], |bytes| bytes[5000] ^= 1);
    let store = open(&disk, START_MS);
    let found = store.reader().untaken_loss().unwrap();
    store.tidy().unwrap();
    drop(store);

    let store = open(&disk, START_MS);
    assert_eq!((store.reader().stats().damage_found, store.reader().untaken_loss()), (0, Some(found.clone())));
    store.reader().note_loss_taken(&found);
    store.bound_losses(Slice::containing(START_MS + 1000));
    drop(store);

    let store = open(&disk, START_MS);
    let loss = store.unproven_loss().unwrap();
    assert_eq!(
        (store.reader().untaken_loss(), loss.slices.clone()),
        (None, Slice(0)..Slice::containing(START_MS + 1000))
    );
    store.settle_loss(&loss, false);
    drop(store);
    assert!(disk.open("lost").is_err() && open(&disk, START_MS).unproven_loss().is_none());
}

/// N138
#[test]
fn after_a_clean_stop_a_loss_in_the_unsealed_segment_has_its_room_and_its_proof() {
    for length in [None, Some(0), Some(5000)] {
        let disk = SimulatedDisk::default();
        let held = fill(&mut open(&disk, START_MS), START_MS, 100, 200);
        let name = &disk.segments()[0];
        length.map_or_else(|| disk.remove(name).unwrap(), |length| disk.tamper(name, |bytes| bytes.truncate(length)));
        let mut store = open(&disk, START_MS);
        assert_eq!(store.unproven_loss().unwrap().slices, held[0].id().slice()..held[99].id().slice().next());
        store.tidy().unwrap();
        for lost in Vec::from_iter(held.iter().filter(|it| !store.contains(it.id()).unwrap())) {
            assert!(store.can_mend(lost.id()));
            store.insert(lost, START_MS);
        }
        store.tidy().unwrap();
        assert_eq!(store.unproven_loss(), None);
    }
}

/// H1504, H1505
#[test]
fn a_settled_loss_leaves_no_count_to_wait_for() {
    let disk = SimulatedDisk::default();
    let (store, _) = without_a_segment(&disk);
    store.settle_loss(&store.unproven_loss().unwrap(), false);
    assert!(!store.reader().is_in_doubt(0..u64::MAX) && store.lost_slices_from(Slice(0), 1).is_empty());
}

#[test]
fn a_loss_expires_with_its_stamps() {
    let disk = SimulatedDisk::default();
    let (mut store, held) = without_a_segment(&disk);
    store.expire_before(held[99].id().slice());
    assert!(store.unproven_loss().is_some());
    store.expire_before(held[99].id().slice().next());
    assert_eq!(store.unproven_loss(), None);
}
