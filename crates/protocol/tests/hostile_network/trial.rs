//! One trial: a network drawn from a seed, up to 40 s of lies, load and misfortune, and then peace.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::time::Duration;
use tidewire_protocol::wire::Features;
use tidewire_protocol::*;
use tidewire_transaction::{Lifetime, Slice, Transaction};

use crate::pool::FaultyPool;
use crate::world::{HOT_STAMPS, Node, World, address, key};

const STEP: Duration = Duration::from_millis(10);
const HAND_OVER_TIMEOUT_MS: u64 = 4000;
const LOOK_INTERVAL: Duration = Duration::from_secs(10);
const LOOKS_MAX: u32 = 40;

impl World {
    pub fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (ttl_ms, max_clock_error_ms) =
            if random.random_ratio(1, 3) { (300_000, 20_000) } else { (7_200_000, 120_000) };
        let (lifetime, honest) = (Lifetime { ttl_ms, max_clock_error_ms }, *[2, 2, 3, 4].choose(&mut random).unwrap());
        let (nodes, have_liars_gone, are_logs_false, scripts, forged, unsent, wires) = Default::default();
        let mut world =
            Self { nodes, honest, have_liars_gone, are_logs_false, random, lifetime, scripts, forged, unsent, wires };
        let stock = HOT_STAMPS.map(|stamp| {
            let size: u32 = world.pick([0, 0, 0, 100, 760, 3000, 8190, 8190, 32_760, 45_000]);
            (0..size).map(|number| Transaction::new(stamp, &[], &number.to_le_bytes()).unwrap()).collect()
        });
        (0..honest + world.pick([1, 1, 2, 5])).for_each(|_| world.add_node(&stock));
        (0..world.nodes.len()).for_each(|node| world.give_seeds(node));
        world
    }

    /// Returns how long the honest took to agree, once the liars had gone.
    pub fn run_trial(mut self) -> Duration {
        let chances = [self.pick([50, 300, 1000]), self.pick([0, 30, 300]), self.pick([0, 0, 5, 30])];
        (0..self.pick([1000, 2000, 4000])).for_each(|_| self.step(chances));
        self.have_liars_gone = true;
        (0..self.honest).for_each(|node| self.mend(node));
        for looks in 1..=LOOKS_MAX {
            self.run_for(LOOK_INTERVAL);
            assert!(self.nodes.iter().all(|node| node.questions.is_empty()), "a question has no answer");
            if self.lacking().is_empty() {
                return looks * LOOK_INTERVAL;
            }
        }
        self.nodes[..self.honest].iter().for_each(|node| println!("{:?}", node.relay.status()));
        panic!("the honest never agreed. By node and age in ms, they lack {:?}", self.lacking());
    }

    /// It starts with a part of each of these slices.
    fn add_node(&mut self, stock: &[Vec<Transaction>]) {
        let (node, fewest_features) = (self.nodes.len(), Features::REQUIRED);
        let config = Config {
            lifetime: self.lifetime,
            features: if self.chance(300) {
                self.pick([fewest_features, Features::ALL.without(Features::CIRCUITS)])
            } else {
                Features::ALL
            },
            listens: node < 2 || self.chance(600),
            advertised: Some(address(node)),
            discovers: self.chance(500),
            outbound: if node < self.honest { self.pick([12, 32]) } else { 4 },
            max_upload: NonZeroU64::new(self.pick([0, 0, 0, 3_000_000])),
            upstream: self.pick([0, 1, 2, 2, 2]),
            short_id_bits: self.pick([8, 12, 20, 28]),
            ..Config::default()
        };
        let mut pool = FaultyPool::default();
        for slice in stock {
            let share = self.pick([0, 500, 800, 990, 1000, 1000]);
            slice.iter().filter(|_| self.chance(share)).for_each(|it| _ = pool.insert(it, 0));
        }
        let relay =
            Relay::new(config.clone(), key(node), self.random.random(), pool, Default::default(), self.clocks(0));
        self.nodes.push(Node { relay, config, clock_error_ms: 0, exits_at_ms: None, questions: BTreeSet::new() });
    }

    /// The chances are in a thousand.
    fn step(&mut self, [of_remarks, of_load, of_misfortune]: [u32; 3]) {
        self.run_for(STEP);
        let open = self.scripts.iter().filter(|(end, script)| script.is_linked() && !self.wires.closed.contains(end));
        let open: Vec<_> = open.map(|(&end, _)| end).collect();
        if let Some(&end) = open.choose(&mut self.random).filter(|_| self.chance(of_remarks)) {
            (0..self.pick([1, 1, 1, 6])).for_each(|_| self.remark(end));
        }
        let node = self.random.random_range(0..self.honest);
        for _ in 0..if self.chance(of_load) { self.pick([1, 1, 5, 40]) } else { 0 } {
            let stamp = if self.chance(900) { self.now_ms() } else { self.stamp() };
            let (ticket, transaction) = (Ticket(self.forged.len() as u64), self.forge(stamp));
            self.handle(node, Input::Submitted { ticket, transaction });
        }
        if self.chance(100) {
            self.ask(node);
        }
        if self.chance(of_misfortune) {
            self.misfortune(node);
        }
        match self.nodes[node].exits_at_ms {
            Some(at_ms) if at_ms <= self.now_ms() => self.restart(node),
            Some(_) => _ = self.nodes[node].relay.hand_over(),
            None => {}
        }
    }

    /// Something that an operator, a disk or a clock does to an honest node.
    fn misfortune(&mut self, node: usize) {
        match self.random.random_range(0..13) {
            0 => self.pool(node).fails_every = self.pick([None, None, Some(1), Some(3), Some(50)]),
            1 => self.pool(node).memory.room = if self.chance(300) { Room::Full } else { Room::Plenty },
            2 => self.nodes[node].exits_at_ms = Some(self.now_ms() + HAND_OVER_TIMEOUT_MS),
            3 => {
                let other = self.random.random_range(0..self.nodes.len());
                let pin =
                    PeerAddress { address: address(other), key: self.pick([None, Some(other), Some(99)]).map(key) };
                let banned = self.chance(300).then(|| BanTarget::Key(key(other))).into_iter().collect();
                self.handle(node, Input::Policy(Box::new(Policy { seeds: vec![], pinned: vec![pin], banned })));
            }
            4 | 5 => {
                let link = self.nodes[node].relay.status().peers.choose(&mut self.random).map(|it| it.link);
                link.into_iter().for_each(|link| self.handle(node, Input::Drop(link)));
            }
            6 => self.nodes[node].clock_error_ms = self.pick([0, 0, 900, -900, 15_000, -15_000, 86_400_000]),
            7 => {
                let (slice, percent) = (Slice::containing(self.stamp()), self.random.random_range(1..=100));
                if self.pool(node).count(slice) > 0 {
                    self.pool(node).damage(slice, percent);
                    self.handle(node, Input::Damaged(slice));
                }
            }
            8 => self.restart(node),
            _ => _ = (self.nodes[node].relay.status(), self.nodes[node].relay.remembered()),
        }
    }

    /// Undoes each misfortune that would last.
    fn mend(&mut self, node: usize) {
        self.nodes[node].clock_error_ms = 0;
        self.pool(node).fails_every = None;
        self.pool(node).memory.room = Room::Plenty;
        if self.nodes[node].exits_at_ms.is_some() {
            self.restart(node);
        }
        self.handle(node, Input::Policy(Box::default()));
        self.give_seeds(node);
    }

    /// How many transactions each honest node lacks that another holds, by the age of their slice. Children do not count,
    /// since their parents may be lost.
    fn lacking(&self) -> BTreeMap<(usize, i64), usize> {
        let now_ms = self.now_ms();
        let alive = self.lifetime.oldest_alive_ms(now_ms) + 5000..now_ms + self.lifetime.ttl_ms - 5000;
        let pools = self.nodes[..self.honest].iter().map(|node| &node.relay.pool().memory);
        let roots = pools.clone().flat_map(MemoryPool::admitted).filter(|it| it.parents().len() == 0);
        let ids: BTreeSet<_> = roots.map(Transaction::id).filter(|id| alive.contains(&id.created_ms)).collect();
        let mut lacking = BTreeMap::new();
        for (node, pool) in pools.enumerate() {
            for id in ids.iter().filter(|id| pool.get(id).is_none()) {
                *lacking.entry((node, now_ms as i64 - id.slice().start_ms() as i64)).or_default() += 1;
            }
        }
        lacking
    }

    fn pool(&mut self, node: usize) -> &mut FaultyPool {
        self.nodes[node].relay.pool_mut()
    }
}
