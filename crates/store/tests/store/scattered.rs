//! Slices that an attacker has spread over the whole log.

use tidewire_store::{Config, Store};
use tidewire_transaction::{Slice, Transaction};

use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

const SEGMENTS: usize = 300;
const FUTURE_MS: u64 = START_MS + 1000 * SPAN_MS;

/// A restarted store, with one transaction from each of so many slices in each segment.
fn time_bomb(slices: u64) -> (SimulatedDisk, Store, Vec<Transaction>) {
    let (disk, mut planted) = (SimulatedDisk::default(), Vec::new());
    let open = || Store::open_on(Box::new(disk.clone()), Config { max_size: 1 << 30, ..CONFIG }, START_MS).unwrap();
    let mut store = open();
    for segment in 0..SEGMENTS {
        for slice in 0..slices {
            planted.push(transaction(FUTURE_MS + slice * Slice::MS, segment, 0));
            store.insert(planted.last().unwrap(), START_MS);
        }
        sync(&store).unwrap();
        store.expire_before(floor_at(START_MS + (segment as u64 + 1) * SPAN_MS));
    }
    store.tidy().unwrap();
    drop(store);
    assert!(disk.segments().len() >= SEGMENTS);
    let store = open();
    (disk, store, planted)
}

#[test]
fn a_look_up_reads_about_one_index_however_many_segments_share_its_slice() {
    let (disk, mut store, mut held) = time_bomb(4);
    let (before, planted) = (disk.reads(), held.len());
    // As at the peak, and with the slices in turn, as from clients whose clocks differ.
    for serial in SEGMENTS..SEGMENTS + 4 * 450 {
        held.push(transaction(FUTURE_MS + serial as u64 % 4 * Slice::MS, serial, 400));
        assert_eq!(store.contains(held.last().unwrap().id()), Ok(false));
        store.insert(held.last().unwrap(), START_MS);
    }
    assert!(held[..planted].iter().all(|transaction| store.contains(transaction.id()) == Ok(true)));
    let reads = disk.reads() - before;
    assert!(reads < 2 * held.len(), "{reads} reads for {} look-ups", held.len());
    assert_holds(&store, &held);
}

#[test]
fn neighbouring_slices_are_summed_up_again_without_reading_every_segment_for_each() {
    let (disk, mut store, mut held) = time_bomb(32);
    let before = disk.reads();
    for slice in 0..32 {
        held.push(transaction(FUTURE_MS + slice * Slice::MS, SEGMENTS, 400));
        let entry = store.insert(held.last().unwrap(), START_MS);
        assert_eq!(store.summary(entry.id.slice()).unwrap().count, SEGMENTS as u64 + 1);
    }
    assert!(disk.reads() - before <= SEGMENTS, "{} reads", disk.reads() - before);

    // What is kept of a segment must not outlive its rewriting.
    disk.tamper(&disk.segments()[0], |bytes| bytes[0] ^= 1);
    assert_eq!(store.reader().get(held[0].id()), Ok(None));
    store.tidy().unwrap();
    assert_holds(&store, &held[1..]);
}

#[test]
fn reads_that_fail_at_any_point_of_a_look_up_hide_nothing_from_the_next() {
    let (disk, _, held) = time_bomb(1);
    for successes in (0..3 * SEGMENTS).step_by(50) {
        let disk = SimulatedDisk::holding(disk.image());
        let store = open(&disk, START_MS);
        disk.set_faults(Faults { read_outage: (successes, 1), ..Faults::default() });
        let answers = held.iter().map(|transaction| store.contains(transaction.id()));
        let others: Vec<_> = answers.filter(|answer| *answer != Ok(true)).collect();
        assert!(matches!(others[..], [] | [Err(_)]), "{others:?}");
    }
}
