//! Where the nodes are, which of them listen, and how fast their connections are.

use rand::Rng;
use std::f64::consts::{GOLDEN_RATIO, LN_2, PI};
use std::ops::Range;
use std::time::Duration;

use crate::{Hostile, Latency, Network, Scenario, Way};

/// The regions, as a [fleet](crate::fleet)'s list of hosts names them.
pub(crate) const REGIONS: [&str; 5] = ["america-east", "america-west", "europe", "asia", "america-south"];
/// Between those.
pub(crate) const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [25, 70, 85, 190, 130],
    [70, 25, 145, 130, 180],
    [85, 145, 25, 200, 210],
    [190, 130, 200, 50, 300],
    [130, 180, 210, 300, 40],
];
/// The share of the nodes in each of those regions.
const REGION_SHARES: [f64; 5] = [0.28, 0.14, 0.36, 0.16, 0.06];
const LOCAL_ROUND_TRIP: Duration = Duration::from_millis(2);

/// The machines of one run: the nodes, of which any first few are a fair sample of the whole, and then the attackers.
#[derive(Debug, Clone)]
pub struct Topology {
    network: Network,
    hostile: Hostile,
    regions: Vec<u8>,
}

impl Topology {
    /// The node that a siege is laid to. It listens.
    pub const VICTIM: usize = 0;

    pub(crate) fn new(Scenario { network, hostile, node, .. }: &Scenario, random: &mut impl Rng) -> Self {
        let listeners = (network.nodes as f64 * network.listening - 1e-9).ceil();
        let beside_listeners = (listeners * hostile.share / (1.0 - hostile.share)).round() as usize;
        let machines = network.nodes + if hostile.siege { node.outbound - 1 } else { beside_listeners };
        // Steps of an irrational size cover a circle evenly, so that runs differ without differing in mean round trip.
        let (start, step) = (random.random::<f64>(), std::f64::consts::SQRT_2);
        let regions = (0..machines).map(|node| region_at((start + node as f64 * step).fract())).collect();
        Self { network: network.clone(), hostile: hostile.clone(), regions }
    }

    /// How many nodes there are.
    pub fn nodes(&self) -> usize {
        self.network.nodes
    }

    /// How many nodes and attackers there are.
    pub fn machines(&self) -> usize {
        self.regions.len()
    }

    /// The hostile machines.
    pub fn attackers(&self) -> Range<usize> {
        self.nodes()..self.machines()
    }

    /// How a machine attacks, if it is hostile.
    pub fn way(&self, machine: usize) -> Option<Way> {
        let ways = &self.hostile.ways;
        machine.checked_sub(self.nodes()).map(|attacker| ways[attacker % ways.len()])
    }

    /// Whether the network lets one machine dial another. Attackers waste no links on each other. In a siege the victim
    /// can reach just one honest listener, no honest node can reach it, and no other dials an attacker.
    pub fn may_link(&self, from: usize, to: usize) -> bool {
        match (self.way(from).is_some(), self.way(to).is_some()) {
            (true, is_hostile) => !is_hostile,
            _ if !self.hostile.siege => true,
            (false, true) => from == Self::VICTIM,
            (false, false) if from == Self::VICTIM => self.listeners().nth(1) == Some(to),
            (false, false) => to != Self::VICTIM,
        }
    }

    /// Whether what a machine sends counts as its receivers' traffic. See [`Way::delivers`].
    pub fn is_metered(&self, machine: usize) -> bool {
        self.way(machine).is_none_or(Way::delivers)
    }

    /// Whether a machine accepts inbound links.
    pub fn listens(&self, node: usize) -> bool {
        let listeners_among = |first: usize| (first as f64 * self.network.listening - 1e-9).ceil();
        node >= self.nodes() || listeners_among(node + 1) > listeners_among(node)
    }

    /// The machines that accept inbound links.
    pub fn listeners(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.machines()).filter(|&node| self.listens(node))
    }

    /// The listeners that nodes may be told of at the start.
    pub fn seeds(&self) -> impl Iterator<Item = usize> + '_ {
        self.listeners().take(self.network.seeds.unwrap_or(usize::MAX))
    }

    /// The region of a node, from 0 to 4.
    pub fn region(&self, node: usize) -> usize {
        self.regions[node].into()
    }

    /// The time there and back between two nodes.
    pub fn round_trip(&self, one: usize, other: usize) -> Duration {
        let usual = match self.network.latency {
            Latency::Worldwide => Duration::from_millis(ROUND_TRIPS_MS[self.region(one)][self.region(other)]),
            Latency::Local => LOCAL_ROUND_TRIP,
        };
        if self.is_distant(one) || self.is_distant(other) { usual + self.network.distance } else { usual }
    }

    /// Whether a node is far from all others.
    pub fn is_distant(&self, node: usize) -> bool {
        self.is_among(node, self.network.distant, PI)
    }

    /// Whether a node is a listener that can upload only twice the load.
    pub fn is_thin(&self, node: usize) -> bool {
        self.is_among(node, self.network.thin_listeners, GOLDEN_RATIO) && self.listens(node)
    }

    /// Whether a node is a listener that tries to find the origins of transactions.
    pub fn is_spy(&self, node: usize) -> bool {
        self.is_among(node, self.network.spies, LN_2) && self.listens(node)
    }

    /// Steps of an irrational size choose a share evenly, and other steps choose another independently.
    fn is_among(&self, node: usize, share: f64, step: f64) -> bool {
        share > 0.0 && node < self.nodes() && ((node + 1) as f64 * step).fract() < share
    }

    /// No round trip is shorter than this.
    pub fn shortest_round_trip(&self) -> Duration {
        match self.network.latency {
            Latency::Worldwide => Duration::from_millis(ROUND_TRIPS_MS.into_iter().flatten().fold(u64::MAX, u64::min)),
            Latency::Local => LOCAL_ROUND_TRIP,
        }
    }

    /// How far ahead a node's clock is from the start.
    pub fn clock_error_ms(&self, node: usize) -> i64 {
        let is_wrong = node < (self.network.wrong_clocks * self.network.nodes as f64).round() as usize;
        let sign = if node.is_multiple_of(2) { 1 } else { -1 };
        if is_wrong { sign * self.network.clock_error.as_millis() as i64 } else { 0 }
    }

    /// The most bytes a second that a node can send, and that it can receive.
    pub fn bandwidth(&self, node: usize) -> Option<f64> {
        let mbit = if self.listens(node) { self.network.listener_mbit } else { self.network.dial_only_mbit };
        // Steps of an irrational size again, and another one, so that no region has the thin lines.
        let factor = self.network.line_spread.powf((node as f64 * std::f64::consts::E).fract());
        mbit.filter(|_| node < self.nodes()).map(|mbit| mbit * factor * 1e6 / 8.0)
    }
}

fn region_at(mut point: f64) -> u8 {
    let passed = REGION_SHARES[..4].iter().take_while(|&share| {
        point -= share;
        point >= 0.0
    });
    passed.count() as u8
}

#[cfg(test)]
mod tests {
    use crate::{Plan, Scenario};

    #[test]
    fn every_seed_gives_a_worldwide_network_whose_first_nodes_are_a_fair_sample() {
        for seed in 0..20 {
            let topology = Plan::new(Scenario::default(), seed).topology;
            assert_eq!(topology.listeners().count(), 48);
            assert_eq!(topology.listeners().filter(|&node| node < 12).count(), 5);
            let total: u128 = (0..120 * 120).map(|pair| topology.round_trip(pair / 120, pair % 120).as_millis()).sum();
            assert!((106..=118).contains(&(total / (120 * 120))), "seed {seed}: {total}");
        }
    }
}
