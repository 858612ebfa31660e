//! From a seed to a run that is as awkward as it can be while the promises can still be kept.
//!
//! Most settings are left alone in most cases, and sizes are drawn evenly over their logarithms. Then small cases,
//! which are quick and easy to read, are common, and no one hardship hides the others.

use bytesize::ByteSize;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::fmt;
use std::ops::Range;
use std::time::Duration;
use tidewire_protocol::Room;
use tidewire_scenario::{
    Bursts, Episode, Fault, FaultKind, Latency, Limits, Load, Network, NodeSettings, Plan, Scenario,
};

use super::HEAL_MAX;
use crate::{Machines, SlowDisk};

/// The rate times the nodes, and the rate times the size, which are what a case costs to run.
const ADMISSIONS_PER_SECOND_MAX: f64 = 30_000.0;
const BYTES_PER_SECOND_MAX: f64 = 3e6;
/// How long delivery is measured once the heal is due to be over.
const MEASURED: Duration = Duration::from_secs(5);
/// Seeds from here on also draw wallets, large transactions, shared netgroups and full pools. Earlier ones stay as they
/// are, since tests and records name them.
const WIDER_FROM: u64 = 1_000_000;

/// One run of the search.
#[derive(Debug, Clone)]
pub struct Case {
    /// The network, the load and the faults. The faults and their heal take up the warm-up.
    pub plan: Plan,
    /// The disks and the clocks.
    pub machines: Machines,
    /// When the last fault has ended.
    pub calm_from: Duration,
}

impl Case {
    /// The case that a seed stands for.
    pub fn draw(seed: u64) -> Self {
        let mut dice = Dice(ChaCha8Rng::seed_from_u64(!seed));
        let mut network = dice.network();
        let mut node = dice.node(&network);
        let mut load = dice.load(&network);
        let is_wider = seed >= WIDER_FROM;
        if is_wider {
            dice.widen(&mut load);
        }

        let storm_lasts = dice.seconds(3.0..60.0);
        let mut storm_from = dice.seconds(0.1..10.0);
        let mut clock_error_max = 20.0;
        if dice.one_in(3) {
            // Transactions expire during the faults, but none before it is due everywhere.
            node.ttl = Duration::from_secs((storm_lasts + HEAL_MAX).as_secs() + 10);
            node.max_clock_error = Duration::from_secs(dice.0.random_range(3..20));
            load.clock_error = node.max_clock_error / 2;
            storm_from += node.ttl.mul_f64(dice.0.random_range(0.5..1.3));
            // The checker allows clocks 2 s where a rule turns on the time.
            clock_error_max = 1.5;
            if is_wider && dice.one_in(3) {
                node.max_pool_size = Some(dice.pool_size(&node, &load));
            }
        }
        let storm = storm_from..storm_from + storm_lasts;
        if dice.one_in(3) {
            dice.cap(&mut network, &load, storm.end);
        }
        let mut machines = dice.machines(&network, &storm, clock_error_max);
        if is_wider {
            machines.netgroups = dice.maybe(3, |it| it.0.random_range(3..=8));
        }
        let episodes = dice.episodes(&network, &storm);
        let ends = episodes.iter().map(|it| it.until).chain(machines.slow_disks.iter().map(|it| it.until));
        let calm_from = ends.fold(storm.start, Duration::max);

        let limits =
            Limits { busy: busy_max(&network, &node, &load, &machines), ..limits(&network, &node, storm_lasts) };
        let (title, warm_up) = ("A case of the search for bugs".into(), calm_from + HEAL_MAX);
        let scenario =
            Scenario { title, warm_up, duration: MEASURED, network, node, load, limits, ..Scenario::default() };
        scenario.validate().expect("the search draws valid scenarios");
        Self { plan: Plan { episodes, ..Plan::new(scenario, seed) }, machines, calm_from }
    }
}

fn limits(network: &Network, node: &NodeSettings, storm_lasts: Duration) -> Limits {
    let is_flood_crippled = node.upstream.is_some_and(|count| count < 2)
        || node.max_downstream.is_some()
        || node.first_hops.is_some()
        || node.short_id_bits.is_some();
    let default = Limits::default();
    Limits {
        // Then the repair does the flood's work, and is held to its own promise.
        delivery_p99: if is_flood_crippled { HEAL_MAX } else { default.delivery_p99 },
        // This is counted over the whole run, and a client may well find no node up.
        unaccepted: 1.0,
        // When slots are scarce, the last free ones may be at listeners that a node is linked to already.
        missing_links: if node.max_inbound < network.nodes { 0.25 } else { 0.0 },
        // For the checker, which excuses what expires within this time of a fault's end.
        heal: storm_lasts + HEAL_MAX,
        ..default
    }
}

/// No fault is a reason to be busy. Only a slow disk, a cap, a full pool, or a waiting room full of large transactions is.
fn busy_max(network: &Network, node: &NodeSettings, load: &Load, machines: &Machines) -> f64 {
    let has_reason = !machines.slow_disks.is_empty() || network.dial_only_mbit.is_some() || load.mean_size > 1000;
    if has_reason || node.max_pool_size.is_some() { 1.0 } else { Limits::default().busy }
}

struct Dice(ChaCha8Rng);

impl Dice {
    fn network(&mut self) -> Network {
        let nodes = self.size(2.0..48.0) as usize;
        let listening = self.0.random_range(0.2..1.2_f64).clamp(1.001 / nodes as f64, 1.0);
        let latency = if self.one_in(8) { Latency::Local } else { Latency::Worldwide };
        Network { nodes, listening, latency, ..Network::default() }
    }

    fn node(&mut self, network: &Network) -> NodeSettings {
        // With fewer than three links, chance alone would leave some networks in pieces.
        let outbound = self.size(3.0..12.0) as usize;
        let listeners = (network.nodes as f64 * network.listening).ceil() as usize;
        let inbound_needed = (network.nodes * outbound.min(listeners)).div_ceil(listeners);
        let default = NodeSettings::default();
        NodeSettings {
            outbound,
            max_inbound: self.maybe(2, |it| inbound_needed + it.0.random_range(0..3)).unwrap_or(default.max_inbound),
            upstream: self.maybe(4, |it| it.0.random_range(0..=3)),
            max_downstream: self.maybe(5, |it| it.0.random_range(0..=4)),
            first_hops: self.maybe(5, |it| it.0.random_range(0..=2)),
            batch_interval: self.maybe(5, |it| it.seconds(0.002..0.1)),
            short_id_bits: self.maybe(4, |it| it.0.random_range(8..=16)),
            ..default
        }
    }

    fn load(&mut self, network: &Network) -> Load {
        let mean_size = self.maybe(5, |it| it.size(100.0..30_000.0) as usize).unwrap_or(400);
        let bursts = self.maybe(5, |it| {
            let every = it.seconds(2.0..20.0);
            Bursts { every, lasting: every / 10, factor: it.size(2.0..10.0) }
        });
        let rate_max = (ADMISSIONS_PER_SECOND_MAX / network.nodes as f64).min(BYTES_PER_SECOND_MAX / mean_size as f64);
        Load {
            rate: self.size(1.0..rate_max),
            bursts,
            mean_size,
            submitters: self.maybe(3, |_| 1.0 / network.nodes as f64).unwrap_or(1.0),
            skew: self.0.random_range(0.0..2.0),
            families: self.0.random_range(0.0..0.4),
            children_first: self.rare_share(0.15),
            chains: self.rare_share(0.15),
            fan_in: self.rare_share(0.15),
            fan_out: self.rare_share(0.15),
            scatter: self.0.random(),
            wrong_clocks: self.rare_share(0.3),
            clock_error: self.seconds(1.0..60.0),
            whole_seconds: self.rare_share(1.0),
            sent_to_three: self.rare_share(0.5),
            ..Load::default()
        }
    }

    /// Often gives most of the load to wallets, and sometimes makes its transactions as large as can be.
    fn widen(&mut self, load: &mut Load) {
        if !self.one_in(3) {
            let others = load.families + load.children_first + load.chains + load.fan_in + load.fan_out;
            load.wallets = (1.0 - others) * self.0.random_range(0.2..1.5_f64).min(1.0);
        }
        if self.one_in(6) {
            load.mean_size = self.0.random_range(10_000..=30_000);
            load.rate = load.rate.min(BYTES_PER_SECOND_MAX / load.mean_size as f64);
        }
    }

    /// About what a steady load leaves in a pool, so that it turns clients away, and a heal fills it. The tenth that is
    /// kept for peers must be worth something, so a light load may never fill it.
    fn pool_size(&mut self, node: &NodeSettings, load: &Load) -> ByteSize {
        let held = load.rate * load.mean_size as f64 * (node.ttl + node.max_clock_error).as_secs_f64();
        ByteSize((held * self.0.random_range(0.7..1.3)) as u64).max(ByteSize::mib(4))
    }

    /// Caps under which any node can fetch the whole `history` in a third of the time that a heal may take.
    fn cap(&mut self, network: &mut Network, load: &Load, history: Duration) {
        // A transaction with many parents is far larger than the mean.
        let size = load.mean_size as f64 + 50.0;
        let mbit = load.rate * load.bursts.map_or(1.0, |it| 1.0 + it.factor / 10.0) * size * 8.0 / 1e6;
        let needed = mbit * (2.0 + history.div_duration_f64(HEAL_MAX / 3));
        let dial_only_mbit = (needed * self.size(1.0..4.0)).max(2.0);
        network.dial_only_mbit = Some(dial_only_mbit);
        network.listener_mbit = Some(dial_only_mbit * 2.0 / network.listening);
    }

    fn machines(&mut self, network: &Network, storm: &Range<Duration>, clock_error_max: f64) -> Machines {
        let slow_disks = (0..self.maybe(4, |it| it.0.random_range(1..=4)).unwrap_or(0)).map(|_| {
            let Range { start: from, end: until } = self.spell(storm);
            let room = if self.one_in(3) { Room::PeersOnly } else { Room::Full };
            SlowDisk { node: self.0.random_range(0..network.nodes), from, until, room }
        });
        Machines {
            processor_wait: Duration::ZERO,
            starved: 0.0,
            slow_disks: slow_disks.collect(),
            sync_delay: self.seconds(0.001..0.5),
            clock_error: self.maybe(3, |it| it.seconds(0.05..clock_error_max)).unwrap_or_default(),
            clock_jumps: self.maybe(3, |it| it.seconds(5.0..60.0)),
            netgroups: None,
        }
    }

    fn episodes(&mut self, network: &Network, storm: &Range<Duration>) -> Vec<Episode> {
        use FaultKind::{Kill, OneWayPartition, Partition, Pause, Wipe};
        let faults = (0..self.size(1.0..9.0) as usize).map(|_| {
            let kind = *[Partition, Partition, OneWayPartition, Pause, Kill, Kill, Wipe].choose(&mut self.0).unwrap();
            let count = Some(self.size(1.0..network.nodes as f64 + f64::from(!kind.is_partition())) as usize);
            let spell = self.spell(storm);
            let (at, lasting) = (spell.start - storm.start, spell.end - spell.start);
            let every = self.maybe(5, |it| lasting.mul_f64(it.size(1.0..5.0)).max(Duration::from_secs(1)));
            Fault { kind, at, lasting, every, share: None, count, listeners: false, gateway: false, degree: None }
        });
        let (faults, network) = (faults.collect(), network.clone());
        let (warm_up, duration) = (storm.start, storm.end - storm.start);
        Plan::new(Scenario { warm_up, duration, network, faults, ..Scenario::default() }, self.0.random()).episodes
    }

    /// Some part of a time. Half are long, since links are declared dead only after 10 s.
    fn spell(&mut self, within: &Range<Duration>) -> Range<Duration> {
        let whole = (within.end - within.start).as_secs_f64();
        let shortest = if self.one_in(2) { 0.2 } else { whole / 3.0 };
        let lasting = self.seconds(shortest..whole);
        let from = self.0.random_range(within.start..=within.end - lasting);
        from..from + lasting
    }

    fn one_in(&mut self, cases: u32) -> bool {
        self.0.random_ratio(1, cases)
    }

    fn maybe<T>(&mut self, one_in: u32, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.one_in(one_in).then(|| draw(self))
    }

    fn rare_share(&mut self, most: f64) -> f64 {
        self.maybe(4, |it| it.0.random_range(0.0..most)).unwrap_or(0.0)
    }

    fn size(&mut self, range: Range<f64>) -> f64 {
        range.start * (range.end / range.start).powf(self.0.random())
    }

    fn seconds(&mut self, range: Range<f64>) -> Duration {
        Duration::from_millis((self.size(range) * 1000.0) as u64)
    }
}

/// All that was drawn.
impl fmt::Display for Case {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Scenario { network, node, load, .. } = &self.plan.scenario;
        writeln!(out, "{network:.2?}\n{node:?}\n{load:.2?}\n{:.2?}", self.machines)?;
        writeln!(out, "Listeners: {:?}", self.plan.topology.listeners().collect::<Vec<_>>())?;
        self.plan.episodes.iter().try_for_each(|Episode { kind, from, until, nodes, .. }| {
            writeln!(out, "From {from:.1?} to {until:.1?}, a {} of {nodes:?}", kind.name())
        })
    }
}
