//! The store against its naive model: a list.

use std::num::NonZeroU64;

use proptest::prelude::*;
use tidewire_store::{Admissions, Cursor, Room, Store};
use tidewire_transaction::Transaction;

use crate::simulated::SimulatedDisk;
use crate::support::*;

const SAMPLE: NonZeroU64 = NonZeroU64::new(3).unwrap();

#[derive(Debug, Clone)]
enum Step {
    Insert { count: usize, size: usize, skew_ms: i64, spread_ms: usize },
    Wait { ms: u64 },
    Follow,
    Tidy,
    Check { from_ms: u64, length_ms: u64 },
    Restart,
    LosePower { seed: u64 },
}

fn step() -> impl Strategy<Value = Step> {
    let shape = prop_oneof![(1..300usize, 0..600usize), (1..4usize, Just(Transaction::SIZE_MAX))];
    prop_oneof![
        6 => (shape, -9_000..9_000i64, prop_oneof![Just(1), 1..9_000usize])
            .prop_map(|((count, size), skew_ms, spread_ms)| Step::Insert { count, size, skew_ms, spread_ms }),
        4 => (0..6_000u64).prop_map(|ms| Step::Wait { ms }),
        2 => Just(Step::Follow),
        2 => Just(Step::Tidy),
        2 => (0..2 * SPAN_MS, 0..SPAN_MS).prop_map(|(from_ms, length_ms)| Step::Check { from_ms, length_ms }),
        1 => Just(Step::Restart),
        1 => any::<u64>().prop_map(|seed| Step::LosePower { seed }),
    ]
}

struct World {
    disk: SimulatedDisk,
    store: Store,
    now_ms: u64,
    serial: usize,
    /// The model, with the time at which each was admitted.
    held: Vec<(Transaction, u64)>,
    follower: Admissions,
    cursor: Option<Cursor>,
    /// The serial number up to which the follower has read.
    followed: usize,
}

fn serial_of(transaction: &Transaction) -> usize {
    u32::from_be_bytes(*transaction.payload().first_chunk().unwrap()) as usize
}

impl World {
    fn new() -> Self {
        let disk = SimulatedDisk::default();
        let store = open(&disk, START_MS);
        let follower = store.reader().admissions(None, SAMPLE);
        Self { disk, store, now_ms: START_MS, serial: 0, held: Vec::new(), follower, cursor: None, followed: 0 }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Insert { count, size, skew_ms, spread_ms } => {
                for _ in 0..count {
                    let stamp_ms = self.now_ms.saturating_add_signed(skew_ms) + (self.serial * 7919 % spread_ms) as u64;
                    self.insert(transaction(stamp_ms, self.serial, size));
                }
            }
            Step::Wait { ms } => {
                self.now_ms += ms;
                self.store.expire_before(floor_at(self.now_ms));
                self.held.retain(|(transaction, _)| transaction.id().slice() >= floor_at(self.now_ms));
            }
            Step::Follow => self.follow(),
            Step::Tidy => self.store.tidy().unwrap(),
            Step::Check { from_ms, length_ms } => self.check(self.now_ms - SPAN_MS + from_ms, length_ms),
            Step::Restart => {
                drop(std::mem::replace(&mut self.store, open(&SimulatedDisk::default(), START_MS)));
                self.reopen();
            }
            Step::LosePower { seed } => {
                let synced = self.held.iter().take_while(|(held, _)| self.store.is_synced(held.id())).count();
                self.disk = SimulatedDisk::holding(self.disk.image().after_power_loss(0.9, &mut seeded(seed)));
                self.reopen();
                self.held.truncate(synced.max(self.store.reader().stats().transactions as usize));
            }
        }
    }

    fn insert(&mut self, transaction: Transaction) {
        if !matches!(self.store.room(), Room::Full(_)) {
            assert!(!self.store.contains(transaction.id()).unwrap());
            self.store.insert(&transaction, self.now_ms);
            self.held.push((transaction, self.now_ms));
            self.serial += 1;
        }
    }

    fn reopen(&mut self) {
        self.store = open(&self.disk, self.now_ms);
        let cursor = self.cursor.map(|cursor| cursor.to_string().parse().unwrap());
        self.follower = self.store.reader().admissions(cursor, SAMPLE);
    }

    fn follow(&mut self) {
        let lines = drain(&mut self.follower);
        self.cursor = lines.last().map(|line| line.cursor).or(self.cursor);
        let mut expected = self.held.clone();
        expected.retain(|(held, _)| serial_of(held) >= self.followed && held.id().sample_number() % 3 == 0);
        assert_eq!(lines.into_iter().map(|line| (line.transaction, line.admitted_at_ms)).collect::<Vec<_>>(), expected);
        self.followed = self.serial;
    }

    fn check(&self, from_ms: u64, length_ms: u64) {
        let held: Vec<_> = self.held.iter().map(|(transaction, _)| transaction.clone()).collect();
        assert_holds(&self.store, &held);
        let range = from_ms..from_ms + length_ms;
        let mut ids: Vec<_> = held.iter().map(|held| *held.id()).filter(|id| range.contains(&id.created_ms)).collect();
        ids.sort_unstable();
        assert_eq!(self.store.reader().ids(range).map(Result::unwrap).collect::<Vec<_>>(), ids);
        assert_eq!(self.store.reader().stats().damage_found, 0);
        assert!(self.disk.size_peak() as u64 <= CONFIG.max_size);
    }
}

proptest! {
    #[test]
    fn the_store_answers_as_a_list_would(steps in prop::collection::vec(step(), 1..60)) {
        let mut world = World::new();
        steps.into_iter().for_each(|step| world.take(step));
        world.follow();
        world.check(world.now_ms, SPAN_MS);
        world.store.tidy().unwrap();
        prop_assert!(world.disk.size() as u64 <= world.store.reader().stats().disk_bytes);
    }
}
