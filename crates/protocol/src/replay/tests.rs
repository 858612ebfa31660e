//! A model test of the lanes and the queue: whatever the suppliers do, no child is handed on before its parents.

use proptest::prelude::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;
use tidewire_transaction::{Slice, Transaction};

use super::landmarks::{self, Start};
use super::queue::Queue;
use super::supplier::{Aim, End, Supplier, Terms};
use super::{Fate, Followers, Replayer, Surroundings};
use crate::context::work::Work;
use crate::testing::*;
use crate::wire::{Landmarks, Replay};
use crate::{LinkId, MemoryPool, Message, Pool, SliceRange};

const LINKS: [LinkId; 3] = [ALICE, BOB, CAROL];

/// A peer, and the node's dealings with it.
struct Peer {
    link: LinkId,
    pool: MemoryPool,
    followers: Followers,
    supplier: Supplier,
    /// The node's messages that it has yet to answer.
    asked: VecDeque<Replay>,
}

struct World {
    bench: Bench,
    random: ChaCha8Rng,
    work: Work,
    queue: Queue,
    peers: Vec<Peer>,
    all: Vec<Transaction>,
}

impl World {
    /// All peers hold the same tangle, each in an order of its own.
    fn new(seed: u64, count: usize) -> Self {
        let (mut bench, mut random, mut all) = (Bench::new(3), ChaCha8Rng::seed_from_u64(seed), Vec::new());
        for number in 0..count {
            let recent: &[Transaction] = &all[number.saturating_sub(40)..];
            let parents = Vec::from_iter(recent.choose_multiple(&mut random, number % 3).map(|it| *it.id()));
            let created_ms = START_MS - 60_000 + 9 * number as u64;
            all.push(Transaction::new(created_ms, &parents, &number.to_le_bytes()).unwrap());
        }
        let mut work = Work::new(bench.now());
        let peers = LINKS.map(|link| {
            work.link_up(link, bench.now());
            let (followers, supplier, asked) = Default::default();
            Peer { link, pool: in_any_order(&all, &mut random), followers, supplier, asked }
        });
        Self { queue: Queue::new(&mut bench.context, 0), bench, random, work, peers: peers.into(), all }
    }

    /// One peer does one thing. If it `may_fail`, that may be to leave out bodies or to stall.
    fn step(&mut self, may_fail: bool) {
        self.bench.pass(ms(5));
        let (now, peer) = (self.bench.now(), &mut self.peers[self.random.random_range(0..LINKS.len())]);
        if peer.supplier.may_be_followed(now) {
            let start = Start { position: 0, lead_in: 0, first: None, stamps: SliceRange::ALL };
            peer.supplier.follow(now, (start, SliceRange::ALL), (true, Aim::Shared));
        } else if may_fail && self.random.random_ratio(1, 40) {
            peer.supplier.give_up(&mut self.queue);
            peer.supplier.leave(&mut self.bench.context, peer.link, End::Left(ms(50)));
        }
        match peer.asked.pop_front() {
            Some(Replay::List(list)) => {
                let parties = (&mut self.bench.context, &self.bench.links, &mut peer.pool, &mut self.work);
                let Replay::Listed(listed) = peer.followers.list(parties, peer.link, (&list, false)) else { panic!() };
                if peer.supplier.awaits_list(listed.serial) {
                    peer.supplier.listed(now, listed);
                }
            }
            Some(Replay::Get { serial, offset, wanted }) => {
                let entries = peer.followers.get(now, peer.link, (serial, offset), &wanted);
                let sent = entries.iter().filter(|_| !may_fail || !self.random.random_ratio(1, 500));
                let bodies = sent.map(|entry| peer.pool.get(&entry.id).unwrap().clone()).collect();
                peer.supplier.receive(now, Some(&mut self.queue), (bodies, true)).unwrap();
            }
            Some(_) => peer.followers.forget(peer.link),
            None => {}
        }
        self.admit();
        self.advance();
    }

    fn admit(&mut self) {
        while let Some(super::Batch { link, bodies, .. }) = self.queue.pop() {
            for body in bodies {
                let pool = &mut self.bench.holdings.pool;
                assert_eq!(pool.contains(body.id()), Ok(false), "it was asked for twice");
                let has_parents = body.parents().all(|it| pool.contains(&it) == Ok(true));
                assert!(has_parents || self.queue.is_broken, "a child came first");
                if has_parents {
                    self.bench.holdings.admit(&body, START_MS);
                    self.peers.iter_mut().filter(|it| it.link == link).for_each(|it| it.supplier.note_fate(1, 0));
                }
            }
        }
    }

    fn advance(&mut self) {
        let (has_mended, Bench { context, holdings, .. }) = (self.queue.mend(), &mut self.bench);
        for Peer { link, supplier, .. } in &mut self.peers {
            if has_mended {
                supplier.go_back(context.now);
            }
            let terms = Terms { link: *link, oldest: Slice(0), queue: ms(5), floor: 0, is_coming: &|_| false };
            supplier.advance(context, (&mut self.queue, holdings, &mut self.work), &terms);
            supplier.lane().into_iter().for_each(|lane| lane.check_invariants());
        }
        self.queue.check_invariants();
        for (link, message) in self.bench.sent() {
            let Message::Replay(step) = message else { panic!("{message:?}") };
            self.peers[link.0 as usize - 1].asked.push_back(*step);
        }
    }

    fn holds_all(&mut self) -> bool {
        self.bench.holdings.count(SliceRange::ALL) == self.all.len() as u64
    }
}

/// A pool that has admitted these in a random order that has parents first.
fn in_any_order(all: &[Transaction], random: &mut impl Rng) -> MemoryPool {
    let (mut pool, mut left) = (MemoryPool::default(), VecDeque::from_iter(all));
    while !left.is_empty() {
        let at = random.random_range(0..left.len().min(60));
        if left[at].parents().all(|it| pool.contains(&it) == Ok(true)) {
            pool.insert(left.remove(at).unwrap(), START_MS);
        }
    }
    pool
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn three_lanes_bring_every_transaction_once_and_parents_first_whatever_fails(seed: u64, failing in 0..150usize) {
        let mut world = World::new(seed, 5000);
        (0..failing).for_each(|_| world.step(true));
        let steps = (0..5000).find(|_| (world.step(false), world.holds_all()).1);
        prop_assert!(steps.is_some(), "it holds {}", world.bench.holdings.count(SliceRange::ALL));
    }
}

#[test]
fn a_sample_weighs_as_much_as_the_log_and_is_densest_at_its_ends() {
    let mut pool = MemoryPool::default();
    let marks = (0..).map(|number| transaction(slice_before(100), number)).filter(|it| it.id().is_landmark());
    marks.take(600).for_each(|it| _ = pool.insert(&it, START_MS));
    let (Landmarks { landmarks, .. }, _) = landmarks::sample(&mut pool, (0, Slice(0)), None).unwrap();
    let weights = Vec::from_iter(landmarks.iter().map(|it| it.weight));
    assert_eq!((weights.len(), weights.iter().sum::<u64>()), (Landmarks::MAX - 1, 600));
    assert!(weights[0] == 1 && weights[weights.len() - 1] <= 2 && weights[weights.len() / 2] > 5, "{weights:?}");
}

/// T37. The node's own replay has come to the stamps of a minute ago.
#[test]
fn only_a_starved_replay_holds_back_a_follower_that_is_ahead() {
    for (is_short_of_time, are_queues_common) in [(true, false), (false, true), (false, false)] {
        let (mut bench, own) = (Bench::new(1), slice_before(1000));
        let (now, mut replay) = (bench.now(), Replayer::new(bench.now()));
        let last = Some(bench.holdings.admit(&transaction(own, 0), START_MS));
        replay.queue = Some(Queue::new(&mut bench.context, 0));
        replay.note_fate(now, ALICE, &Fate { admitted: 4000, last, ..Fate::default() });
        replay.border = slice_before(80);
        let around = Surroundings {
            live: SliceRange::ALL,
            border: replay.border,
            present: slice_before(0),
            is_short_of_time,
            is_late: false,
            puts_backlog_first: false,
            repair_rate: 0.0,
            are_queues_common,
            may_be_withheld: false,
            is_flooding: &|_| false,
            carries_flood: &|_| false,
            is_served: &|_| false,
            owed_in_return: &|_, _| 0,
        };
        replay.pressure.tick(now, true, &around);
        let are_held_back = [1200, 980, 800].map(|age| replay.is_outrun_at(now, slice_before(age)));
        assert_eq!(are_held_back, [false, false, is_short_of_time]);
        assert!(!replay.is_outrun_at(now + ms(2000), slice_before(800)), "its own replay has stalled");
    }
}
