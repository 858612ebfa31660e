//! Insertions that reach the store many at a time.

use proptest::prelude::*;
use tidewire_store::{BufferedStore, Room};
use tidewire_transaction::{Summary, Transaction};

use crate::simulated::SimulatedDisk;
use crate::support::*;

/// How many come together, of what size, and over how many milliseconds their stamps are spread.
fn body_batch() -> impl Strategy<Value = (usize, usize, usize)> {
    prop_oneof![4 => (1..300usize, 0..600usize, 1..3_000usize), 1 => (1..4usize, Just(Transaction::SIZE_MAX), Just(1))]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_buffer_changes_no_answer(body_batches in prop::collection::vec(body_batch(), 1..10), place: prop::sample::Index) {
        let disk = SimulatedDisk::default();
        let (mut buffered, mut held, mut entries) = (BufferedStore::new(open(&disk, START_MS)), Vec::new(), Vec::new());
        let mut times = Vec::new();
        for (now_ms, (count, size, spread_ms)) in (START_MS..).zip(body_batches) {
            for serial in held.len()..held.len() + count {
                let transaction = transaction(now_ms + (serial * 7919 % spread_ms) as u64, serial, size);
                prop_assert!(!buffered.contains(transaction.id()).unwrap());
                entries.push(buffered.insert(&transaction, now_ms));
                prop_assert!(buffered.contains(transaction.id()).unwrap());
                held.push(transaction);
                times.push(now_ms);
            }
        }
        let store = buffered.flush();
        assert_holds(store, &held);
        prop_assert_eq!(&all_entries(store), &entries);
        let (lines, at) = (admissions(store, None), place.index(held.len()));
        prop_assert!(lines.iter().map(|line| line.admitted_at_ms).eq(times));
        prop_assert_eq!(admitted(store, Some(lines[at].cursor)), &held[at + 1..]);
        let scattered = [at, 0, held.len() - 1, at / 2];
        let served = store.reader().read_recent(&scattered.map(|at| entries[at]));
        prop_assert_eq!(served.unwrap(), scattered.map(|at| held[at].clone()));

        buffered.close().unwrap();
        assert_holds(&open(&disk, START_MS), &held);
    }
}

#[test]
fn what_is_buffered_cannot_take_the_pool_past_its_size() {
    for size in [0, 400, 30_000, Transaction::SIZE_MAX] {
        let disk = SimulatedDisk::default();
        let mut buffered = BufferedStore::new(open(&disk, START_MS));
        for serial in 0.. {
            if matches!(buffered.room(), Room::Full(_)) {
                break;
            }
            buffered.insert(&transaction(START_MS + serial as u64 % 100 * 64, serial, size), START_MS);
        }
        buffered.flush().tidy().unwrap();
        let fill = disk.size_peak() as f64 / CONFIG.max_size as f64;
        assert!((0.8..=0.97).contains(&fill), "{fill} of the pool at {size} B each");
    }
}

#[test]
fn a_slice_that_is_stuffed_in_the_middle_of_a_body_batch_keeps_its_summary() {
    let (mut buffered, mut held) = (BufferedStore::new(open(&SimulatedDisk::default(), START_MS)), Vec::new());
    for count in [Summary::ORDERED_MAX as usize - 10, 20, 20] {
        for serial in held.len()..held.len() + count {
            held.push(transaction(START_MS, serial, 0));
            buffered.insert(&held[serial], START_MS);
        }
        let mut hashes: Vec<_> = held.iter().map(|transaction| &transaction.id().hash).collect();
        hashes.sort_unstable();
        assert_eq!(buffered.flush().summary(held[0].id().slice()).unwrap(), Summary::of_slice(hashes));
    }
}
