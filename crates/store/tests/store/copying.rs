//! A seeded search among the ways to copy a segment's file back in order, with pauses in which the store does all that it would.

use rand::Rng;
use rand::seq::SliceRandom;
use tidewire_store::{Disk, Store};
use tidewire_transaction::Transaction;

use crate::damage::closed_pool;
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

/// How a copy goes on after a pause.
#[derive(Debug, Clone, Copy)]
enum Way {
    /// As `cp` does.
    StaysOpen,
    /// As `>>` does.
    Appends,
    /// As `dd seek=` does.
    Seeks,
    /// As `rsync --append` does: it takes the length of what has the name for how far it had got.
    Resumes,
    /// As a download does: it gives the file its length first, and then goes on as `dd seek=` does.
    Preallocates,
}

pub fn let_it_work(store: &mut Store) {
    eventually("the store has dealt with it", || {
        store.newest_records().are_intact();
        store.expire_before(floor_at(START_MS));
        store.tidy().unwrap();
        !store.may_have_more()
    });
}

/// Takes a segment's file away, which may have been rewritten before. Returns its name, its bytes and what they hold.
fn take_away(random: &mut impl Rng) -> (SimulatedDisk, String, Vec<u8>, Vec<Transaction>) {
    let (disk, name, mut held) = closed_pool(random.random());
    if random.random_bool(0.3) {
        disk.tamper(&name, |bytes| bytes[50] ^= 1);
        let_it_work(&mut open(&disk, START_MS));
        held.remove(0);
    }
    let whole = disk.try_remove(&name).unwrap();
    disk.set_faults(Faults { hides_writers: random.random(), has_no_holes: random.random(), ..Faults::default() });
    if random.random() {
        drop(open(&disk, START_MS));
    }
    (disk, name, whole, held)
}

fn count_lost(way: Way, seed: u64) -> usize {
    let mut random = seeded(seed);
    let (disk, name, whole, held) = take_away(&mut random);
    let (first, mut store, mut done) = (disk.create(&name).unwrap(), None, 0);
    first.truncate(if matches!(way, Way::Preallocates) { whole.len() as u64 } else { 0 }).unwrap();
    for pauses_left in (0..random.random_range(2..9)).rev() {
        let file = match way {
            Way::StaysOpen => first.clone(),
            _ => disk.open(&name).or_else(|_| disk.create(&name)).unwrap(),
        };
        let size = file.size().unwrap() as usize;
        let (from, at) = match way {
            Way::StaysOpen | Way::Seeks | Way::Preallocates => (done, done),
            Way::Appends => (done, size),
            Way::Resumes => (size.min(whole.len()), size),
        };
        // Some pieces are shorter than a record.
        let length_max = if random.random() { 100 } else { 6000 };
        done = if pauses_left == 0 { whole.len() } else { whole.len().min(from + random.random_range(1..length_max)) };
        file.write(at as u64, &whole[from..done]).unwrap();
        drop(file);
        let_it_work(store.get_or_insert_with(|| open(&disk, START_MS)));
        store.take_if(|_| pauses_left > 0 && random.random_bool(0.3));
    }
    held.iter().filter(|it| store.as_ref().unwrap().contains(it.id()) != Ok(true)).count()
}

fn assert_nothing_is_lost(way: Way) {
    assert_no_seed_loses(|seed| count_lost(way, seed));
}

/// `COPY_SEEDS` is how many to try.
fn assert_no_seed_loses(count_lost: impl Fn(u64) -> usize) {
    let seeds = std::env::var("COPY_SEEDS").map_or(24, |count| count.parse().unwrap());
    let losses: Vec<_> = (0..seeds).map(|seed| (seed, count_lost(seed))).filter(|&(_, lost)| lost > 0).collect();
    assert!(losses.is_empty(), "these seeds lose so many: {losses:?}");
}

#[test]
fn a_copy_that_keeps_its_file_open_loses_nothing() {
    assert_nothing_is_lost(Way::StaysOpen);
}

#[test]
fn nor_does_one_that_opens_it_again_and_appends() {
    assert_nothing_is_lost(Way::Appends);
}

#[test]
fn nor_one_that_opens_it_again_and_seeks() {
    assert_nothing_is_lost(Way::Seeks);
}

#[test]
fn nor_one_that_resumes_by_its_length() {
    assert_nothing_is_lost(Way::Resumes);
}

#[test]
fn nor_one_that_gives_it_its_length_first() {
    assert_nothing_is_lost(Way::Preallocates);
}

/// As a download in several parts does: each piece goes to its own offset, in whichever file has the name.
fn count_lost_out_of_order(seed: u64, is_struck: bool) -> usize {
    let mut random = seeded(seed);
    let (disk, name, held) = closed_pool(random.random());
    let whole = disk.try_remove(&name).unwrap();
    disk.set_faults(Faults { hides_writers: random.random(), has_no_holes: random.random(), ..Faults::default() });
    let mut store = is_struck.then(|| open(&disk, START_MS));
    let mut pieces: Vec<_> = whole.chunks(random.random_range(1100..8000)).collect();
    pieces.shuffle(&mut random);
    for piece in pieces {
        store.take_if(|_| random.random_bool(0.3));
        let file = disk.open(&name).or_else(|_| disk.create(&name)).unwrap();
        file.write((piece.as_ptr().addr() - whole.as_ptr().addr()) as u64, piece).unwrap();
        drop(file);
        let_it_work(store.get_or_insert_with(|| open(&disk, START_MS)));
    }
    held.iter().filter(|it| store.as_ref().unwrap().contains(it.id()) != Ok(true)).count()
}

#[test]
fn nor_one_that_writes_out_of_order_once_the_store_has_missed_the_file() {
    assert_no_seed_loses(|seed| count_lost_out_of_order(seed, true));
}

/// A known issue: `journal/bug-L15-removed-while-being-copied-back.md`.
#[test]
#[should_panic(expected = "these seeds lose")]
fn nor_should_it_if_the_store_has_not() {
    assert_no_seed_loses(|seed| count_lost_out_of_order(seed, false));
}

/// L76
#[test]
fn nor_does_a_read_that_fails_once_cost_it_its_name() {
    for (reads, is_struck) in (0..40).flat_map(|reads| [(reads, false), (reads, true)]) {
        let (disk, name, _) = closed_pool(true);
        let start = disk.try_remove(&name).unwrap()[..10_000].to_vec();
        let mut store = is_struck.then(|| open(&disk, START_MS));
        disk.create(&name).and_then(|file| file.write(0, &start)).unwrap();
        let store = store.get_or_insert_with(|| open(&disk, START_MS));
        disk.set_faults(Faults { read_outage: (reads, 1), ..Faults::default() });
        let _ = store.tidy();
        disk.set_faults(Faults::default());
        let_it_work(store);
        assert!(disk.segments().contains(&name) && disk.bytes(&name) == start, "after {reads} reads");
    }
}
