//! Damage among transactions that have parents: whatever is lost, no stream gives a child before its parent.

use std::collections::BTreeSet;
use std::num::NonZeroU64;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use tidewire_store::{Admission, Cursor, Disk, Progress, Store};
use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::simulated::SimulatedDisk;
use crate::support::*;

const SEEDS: u64 = 24;

/// Adds transactions that each have up to three of the earlier ones as parents, and stores those that it can.
fn grow(store: &mut Store, family: &mut Vec<Transaction>, count: usize, random: &mut StdRng) {
    for _ in 0..count {
        let (reach, parents) = (random.random_range(1..=2_000), random.random_range(0..4));
        let parents = family.iter().rev().take(reach).map(|it| *it.id()).choose_multiple(random, parents);
        family.push(Transaction::new(START_MS + family.len() as u64, &parents, &[7; 300]).unwrap());
        offer(store, &family[family.len() - 1..]);
    }
}

/// As the protocol does with what peers send.
fn offer(store: &mut Store, transactions: &[Transaction]) {
    for transaction in transactions {
        let holds = |id: &TransactionId| store.contains(id).unwrap();
        if !holds(transaction.id()) && transaction.parents().all(|parent| holds(&parent)) {
            store.insert(transaction, START_MS);
        }
    }
}

fn injure(disk: &SimulatedDisk, random: &mut StdRng) {
    let (Some(name), place) = (disk.segments().into_iter().choose(random), random.random::<f64>()) else { return };
    let at = |bytes: &[u8]| (bytes.len() as f64 * place) as usize;
    match random.random_range(0..4) {
        0 => _ = disk.remove(&name),
        1 => _ = disk.try_tamper(&name, |bytes| bytes.truncate(at(bytes))),
        _ => _ = disk.try_tamper(&name, |bytes| (at(bytes)..bytes.len()).take(2_000).for_each(|at| bytes[at] = 0)),
    }
}

/// A client that keeps only a cursor, and hangs up at any line.
#[derive(Default)]
struct Follower {
    cursor: Option<String>,
    seen: BTreeSet<TransactionId>,
}

impl Follower {
    fn follow(&mut self, store: &Store, lines_max: usize) -> Progress {
        let after: Option<Cursor> = self.cursor.as_ref().map(|text| text.parse().unwrap());
        let (mut stream, mut lines) = (store.reader().admissions(after, NonZeroU64::MIN), Vec::new());
        let mut progress = Progress::More;
        while progress == Progress::More && lines.len() < lines_max {
            progress = stream.read(&mut lines);
        }
        lines.iter().take(lines_max).for_each(|line| self.hear(line));
        progress
    }

    fn hear(&mut self, line: &Admission) {
        assert!(line.transaction.parents().all(|parent| self.seen.contains(&parent)), "a child came first");
        self.seen.insert(*line.transaction.id());
        self.cursor = Some(line.cursor.to_string());
    }
}

/// Has the store meet all its damage, and get back all that it has lost.
fn heal(store: &mut Store, family: &[Transaction]) {
    eventually("it is whole", || {
        let met = drain(&mut store.reader().admissions(None, NonZeroU64::MIN).partial()).len();
        store.expire_before(floor_at(START_MS));
        store.tidy().unwrap();
        offer(store, family);
        met == family.len() && store.reader().has_all_ancestors()
    });
}

fn run(seed: u64) {
    let (mut disk, mut random, mut family) = (SimulatedDisk::default(), seeded(seed), Vec::new());
    let (mut store, mut followers) = (open(&disk, START_MS), [(); 4].map(|()| Follower::default()));
    for _ in 0..60 {
        match random.random_range(0..10) {
            0 | 1 => grow(&mut store, &mut family, 100, &mut random),
            2 => injure(&disk, &mut random),
            3 => offer(&mut store, &family[..random.random_range(0..=family.len())]),
            4 => {
                store.expire_before(floor_at(START_MS));
                store.tidy().unwrap();
            }
            5 => {
                disk = SimulatedDisk::holding(disk.image().after_power_loss(0.5, &mut random));
                store = open(&disk, START_MS);
            }
            6 => followers[0] = Follower::default(),
            _ => followers.iter_mut().for_each(|follower| _ = follower.follow(&store, random.random_range(1..200))),
        }
    }
    // Damage under what is served from memory shows only after a restart.
    drop(store);
    let mut store = open(&disk, START_MS);
    heal(&mut store, &family);
    for mut follower in followers {
        assert_eq!(follower.follow(&store, usize::MAX), Progress::CaughtUp);
        assert_eq!(follower.seen.len(), family.len(), "a follower skipped one");
    }
    let (lines, mut newcomer) = (admissions(&store, None), Follower::default());
    lines.iter().for_each(|line| newcomer.hear(line));
    assert_eq!((lines.len(), newcomer.seen.len()), (family.len(), family.len()));
    for (at, line) in lines.iter().enumerate().step_by(97) {
        assert!(admissions(&store, Some(line.cursor)) == lines[at + 1..], "line {at} does not resume exactly");
    }
}

#[test]
fn followers_get_parents_first_and_skip_nothing_through_any_damage() {
    let seeds = std::env::var("STORE_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    for first in (0..seeds).step_by(SEEDS as usize) {
        std::thread::scope(|scope| {
            for seed in first..seeds.min(first + SEEDS) {
                std::thread::Builder::new()
                    .name(format!("seed {seed}"))
                    .spawn_scoped(scope, move || run(seed))
                    .unwrap();
            }
        });
    }
}

/// A sealed pool whose first record, a parent, is damaged.
fn robbed_of_a_parent() -> (SimulatedDisk, [Transaction; 2]) {
    let (disk, parent) = (SimulatedDisk::default(), transaction(START_MS, 0, 200));
    let child = Transaction::new(START_MS + 1_000, &[*parent.id()], b"").unwrap();
    let family = [parent, child];
    offer(&mut open(&disk, START_MS), &family);
    open(&disk, START_MS).tidy().unwrap();
    disk.tamper(&disk.segments()[0], |bytes| bytes[50] ^= 1);
    (disk, family)
}

#[test]
fn no_loss_of_power_makes_a_store_forget_that_it_lacks_a_parent() {
    let (disk, [parent, _]) = robbed_of_a_parent();
    let disk = disk.recording();
    let store = open(&disk, START_MS);
    assert_eq!(store.reader().get(parent.id()), Ok(None));
    store.tidy().unwrap();
    for (image, seed) in disk.history().iter().flat_map(|image| (0..4).map(move |seed| (image, seed))) {
        let store = open(&SimulatedDisk::holding(image.after_power_loss(0.5, &mut seeded(seed))), START_MS);
        assert_eq!(store.reader().get(parent.id()), Ok(None));
        store.tidy().unwrap();
        assert!(!store.reader().has_all_ancestors());
    }
}

#[test]
fn a_lost_parent_holds_up_those_who_missed_it_for_as_long_as_it_is_unexpired() {
    let (disk, [parent, child]) = robbed_of_a_parent();
    let mut store = open(&disk, START_MS);
    let first = fill(&mut store, START_MS + 2_000, 1, 200);
    let up_to_date = drain(&mut store.reader().admissions(None, NonZeroU64::MIN).partial());
    assert!(up_to_date.iter().map(|line| &line.transaction).eq([&child, &first[0]]));
    store.tidy().unwrap();
    let mut resumed = Follower { cursor: Some(up_to_date[1].cursor.to_string()), ..Follower::default() };
    assert_eq!((resumed.follow(&store, 10), resumed.seen.len()), (Progress::Waiting, 0));

    let past_parent = parent.id().slice().next();
    for (floor, is_whole) in [(past_parent, true), (Slice(0), false), (past_parent, true)] {
        store.hide_before(floor);
        store.tidy().unwrap();
        assert_eq!(store.reader().has_all_ancestors(), is_whole);
    }
    assert_eq!(admitted(&store, None), [child, first[0].clone()]);
    store.expire_before(past_parent);
    store.tidy().unwrap();
    assert!(!disk.list().unwrap().iter().any(|name| name.ends_with(".gap")));
}

#[test]
fn a_follower_that_is_past_the_damage_does_not_wait_for_its_repair() {
    let (disk, family) = robbed_of_a_parent();
    disk.tamper(&disk.segments()[0], |bytes| bytes[50] ^= 1);
    let (mut store, mut follower) = (open(&disk, START_MS), Follower::default());
    fill(&mut store, START_MS + 2_000, 1, 200);
    follower.follow(&store, usize::MAX);

    disk.tamper(&disk.segments()[0], |bytes| bytes[50] ^= 1);
    assert_eq!(store.reader().get(family[0].id()), Ok(None));
    store.tidy().unwrap();
    store.insert(&Transaction::new(START_MS + 3_000, &[*family[1].id()], b"").unwrap(), START_MS);
    assert_eq!((follower.follow(&store, usize::MAX), follower.seen.len()), (Progress::CaughtUp, 4));
}
