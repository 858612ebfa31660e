//! What all hosts share, and none can change.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tidewire_protocol::{Address, Instant, NodeKey};
use tidewire_scenario::{Checker, Episode, FaultKind, Plan};

use crate::Machines;
use crate::catalog::Catalog;

/// The nodes have this long to find their peers before the load begins.
const LEAD_IN: Duration = Duration::from_secs(6);
/// The load begins on 1 January 2030, give or take the hour that the seed adds so that slices fall differently.
const EPOCH_MS: u64 = 1_893_456_000_000;
/// The plan draws from the seed's first few streams of chance, and each host from one beyond these.
const FIRST_HOST_STREAM: u64 = 1 << 32;
/// The /16s from 11.0 to 99.255, none of which is private.
const FIRST_RANGE: u16 = 11 << 8;
const RANGES: usize = 89 << 8;
const PORT: u16 = 7400;

pub(crate) struct World {
    pub plan: Arc<Plan>,
    pub machines: Machines,
    pub checker: Arc<Checker>,
    pub catalog: Arc<Catalog>,
    pub addresses: Addresses,
    pub listeners: Vec<Address>,
    partitions: Vec<Episode>,
    long_paths: Vec<Episode>,
}

impl World {
    pub fn new(plan: Plan, machines: Machines) -> Self {
        let epoch_ms = EPOCH_MS + plan.seed.wrapping_mul(7919) % 3_600_000;
        let plan = Arc::new(plan);
        let episodes =
            |is_kind: fn(FaultKind) -> bool| plan.episodes.iter().filter(|it| is_kind(it.kind)).cloned().collect();
        let addresses = Addresses { ranges: machines.netgroups.unwrap_or(RANGES) };
        Self {
            machines,
            addresses,
            checker: Arc::new(Checker::new(plan.clone(), epoch_ms)),
            catalog: Arc::new(Catalog::of_load(plan.clone(), epoch_ms)),
            listeners: plan.topology.listeners().map(|node| addresses.of(node)).collect(),
            partitions: episodes(FaultKind::cuts_links),
            long_paths: episodes(|kind| kind == FaultKind::LongPaths),
            plan,
        }
    }

    /// A host's own source of chance.
    pub fn random(&self, node: usize) -> ChaCha8Rng {
        let mut random = ChaCha8Rng::seed_from_u64(self.plan.seed);
        random.set_stream(FIRST_HOST_STREAM + node as u64);
        random
    }

    /// What a right wall clock shows.
    pub fn unix_ms(&self, now: Instant) -> u64 {
        self.checker.epoch_ms() - LEAD_IN.as_millis() as u64 + now.since_start().as_millis() as u64
    }

    /// One way, while no fault adds to it.
    pub fn latency(&self, from: usize, to: usize) -> Duration {
        self.plan.topology.round_trip(from, to) / 2
    }

    /// What faults add to that now.
    pub fn detour(&self, from: usize, to: usize, now: Instant) -> Duration {
        let lasting = self.long_paths.iter().filter(|it| (instant(it.from)..instant(it.until)).contains(&now));
        let seconds = lasting.filter(|it| it.strikes(from) || it.strikes(to)).map(|it| it.degree / 2.0);
        Duration::from_secs_f64(seconds.fold(0.0, f64::max))
    }

    pub fn round_trip(&self, from: usize, to: usize, now: Instant) -> Duration {
        2 * (self.latency(from, to) + self.detour(from, to, now))
    }

    /// Whether what one node sends to another now is lost.
    pub fn is_cut(&self, from: usize, to: usize, now: Instant) -> bool {
        self.partitions.iter().any(|it| (instant(it.from)..instant(it.until)).contains(&now) && it.cuts(from, to))
    }
}

/// A time of the scenario, on the simulation's clock.
pub(crate) fn instant(since_load_began: Duration) -> Instant {
    Instant::from_start(LEAD_IN + since_load_began)
}

/// The reverse of [`instant`].
pub(crate) fn scenario_time(now: Instant) -> Duration {
    now.since_start().saturating_sub(LEAD_IN)
}

/// The nodes' addresses, which are public so that the rules about netgroups apply.
#[derive(Clone, Copy)]
pub(crate) struct Addresses {
    /// Nodes share one only in a network that is larger than this.
    ranges: usize,
}

impl Addresses {
    pub fn ip_of(self, node: usize) -> IpAddr {
        let [high, low] = (FIRST_RANGE + (node % self.ranges) as u16).to_be_bytes();
        [high, low, (node / self.ranges) as u8, 1].into()
    }

    pub fn of(self, node: usize) -> Address {
        SocketAddr::new(self.ip_of(node), PORT).into()
    }

    /// The reverse of [`Self::of`]. An address that was made up leads to nobody.
    pub fn node_at(self, address: &Address) -> Option<usize> {
        let IpAddr::V4(ip) = address.socket()?.ip() else { return None };
        let [high, low, round, _] = ip.octets();
        let range = u16::from_be_bytes([high, low]).checked_sub(FIRST_RANGE)?;
        let node = usize::from(round) * self.ranges + usize::from(range);
        (self.of(node) == *address).then_some(node)
    }
}

pub(crate) fn key_of(node: usize) -> NodeKey {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&(node as u64).to_be_bytes());
    NodeKey(key)
}
