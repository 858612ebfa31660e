//! One node with a limited line, its peers and its clients, as a seed draws them.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::{Config, Room};

use super::trial::STEP_MS;
use crate::network::Network;
use crate::*;

/// From this seed on, worlds may also have bursts, light loads, and strangers.
const VARIED_FROM: u64 = 10_000;
/// From this one on, they may also have a full peer, or no first hops.
const FULL_FROM: u64 = 100_000;

#[derive(Debug, Clone, Copy)]
pub struct World {
    pub seed: u64,
    pub peers: usize,
    pub links: Links,
    /// Its peers have no other way to each other, so all that it accepts has to leave once for each.
    pub is_only_way: bool,
    pub one_way_ms: u64,
    /// In bytes a second, and whether that is the operator's cap and not the line's own speed.
    pub line: u32,
    pub is_capped: bool,
    /// What clients offer, as a multiple of what the line can deliver to all.
    pub load: f64,
    /// They offer it in one burst for each such time.
    pub burst_ms: u64,
    pub size: usize,
    /// Each payment spends the last one of its coin.
    pub has_chains: bool,
    /// How the load begins, and for how many seconds that lasts.
    pub outage: Option<(Outage, u64)>,
    /// Its last peer is full for good, and alone leads to one more node.
    pub has_full_peer: bool,
    pub has_first_hops: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Links {
    Outbound,
    Inbound,
    Both,
    /// It has dialled the first, so the others are strangers.
    Mixed,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Outage {
    Cut,
    FullPeers,
}

impl World {
    pub fn draw(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let peers = pick(random, &[1, 1, 2, 3, 4, 6]);
        let outage = (pick(random, &[Outage::Cut, Outage::FullPeers]), random.random_range(8..25));
        let size = pick(random, &[200, 400, 400, 400, 4000, 60_000]);
        let line = pick(random, &[30_000, 60_000, 125_000, 200_000]);
        // No rule could help if one payment took the line most of the time allowed.
        let is_only_way = peers > 1 && random.random_bool(0.25) && size * peers < 2 * line as usize;
        let world = Self {
            seed,
            peers,
            links: pick(random, &[Links::Outbound, Links::Outbound, Links::Inbound, Links::Both]),
            is_only_way,
            one_way_ms: pick(random, &[2, 30, 30, 100]),
            line,
            is_capped: random.random_bool(0.5),
            load: pick(random, &[0.2, 0.5, 0.5, 1.1, 1.3, 1.5, 2.0, 3.0, 8.0]),
            burst_ms: STEP_MS,
            size,
            has_chains: random.random_bool(0.4),
            outage: random.random_bool(0.3).then_some(outage),
            has_full_peer: false,
            has_first_hops: true,
        };
        let world = if seed < VARIED_FROM { world } else { world.vary(random) };
        let (has_full_peer, has_first_hops) = (random.random_bool(0.4), random.random_bool(0.9));
        if seed < FULL_FROM { world } else { Self { has_full_peer, has_first_hops, ..world } }
    }

    fn vary(self, random: &mut ChaCha8Rng) -> Self {
        let load = pick(random, &[self.load, self.load, 0.05, 0.3]);
        let burst_ms = pick(random, &[STEP_MS, 1000, 2000, 4000]);
        let has_strangers = random.random_bool(0.3) && self.size < 60_000;
        let (peers, is_only_way) = (pick(random, &[3, 6, 9]), random.random_bool(0.5));
        let world = Self { load, burst_ms, ..self };
        if has_strangers { Self { peers, is_only_way, links: Links::Mixed, ..world } } else { world }
    }

    /// Whether the node dials a peer, and whether that dials the node.
    fn dials(&self, peer: usize) -> (bool, bool) {
        match self.links {
            Links::Mixed => (peer == 1, peer != 1),
            links => (links != Links::Inbound, links != Links::Outbound),
        }
    }

    /// The bytes a second that can reach all peers.
    pub fn capacity(&self) -> f64 {
        let copies = if self.is_only_way { self.peers } else { self.peers.min(1 + usize::from(self.has_full_peer)) };
        f64::from(self.line) / copies as f64
    }

    /// The nodes that are to get all that is accepted.
    pub fn payees(&self) -> impl Iterator<Item = usize> + use<> {
        (1..self.peers).chain([self.peers + usize::from(self.has_full_peer)])
    }

    /// The node is Alice.
    pub fn build(&self) -> Network {
        let mut network = Network::watched(self.seed);
        network.send_buffer = 128 << 10;
        let (config, peers) = (Config { listens: true, discovers: false, ..Config::default() }, 1..=self.peers);
        for (one, other) in peers.clone().flat_map(|one| (0..one).map(move |other| (one, other))) {
            network.path(one, other).one_way = milliseconds(self.one_way_ms);
        }
        let max_upload = u64::from(self.line).try_into().ok().filter(|_| self.is_capped);
        let dialled = Vec::from_iter(peers.clone().filter(|&peer| self.dials(peer).0));
        let first_hops = if self.has_first_hops { config.first_hops } else { 0 };
        network.join(
            Config { listens: self.links != Links::Outbound, max_upload, first_hops, ..config.clone() },
            &dialled,
        );
        for peer in peers {
            let is_seed = |&other: &usize| if other == ALICE { self.dials(peer).1 } else { !self.is_only_way };
            network.join(config.clone(), &Vec::from_iter((0..peer).filter(is_seed)));
        }
        if self.has_full_peer {
            network.path(self.peers, self.peers + 1).one_way = milliseconds(self.one_way_ms);
            network.join(config, &[self.peers]);
            network.run_for(seconds(5));
            network.pool(self.peers).room = Room::Full;
        }
        network.run_for(milliseconds(5000 + self.seed % 1000));
        if !self.is_capped {
            network.limit_uplink(ALICE, self.line);
        }
        network
    }

    pub fn set_outage(&self, network: &mut Network, is_on: bool) {
        match self.outage {
            Some((Outage::Cut, _)) if is_on => network.cut_off([ALICE]),
            Some((Outage::Cut, _)) => network.heal(),
            Some((Outage::FullPeers, _)) => {
                self.payees().for_each(|peer| network.pool(peer).room = if is_on { Room::Full } else { Room::Plenty })
            }
            None => {}
        }
    }
}

fn pick<T: Copy>(random: &mut ChaCha8Rng, choices: &[T]) -> T {
    *choices.choose(random).unwrap()
}
