//! A scenario with its dice thrown.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

use crate::{Episode, Scenario, Step, Topology, faults};

/// Everything about a run that is known before it starts.
#[derive(Debug, Clone)]
pub struct Plan {
    /// What was asked for.
    pub scenario: Scenario,
    /// What decided the rest, and decides the load.
    pub seed: u64,
    /// The nodes.
    pub topology: Topology,
    /// The faults, in the order in which they end.
    pub episodes: Vec<Episode>,
}

/// Each use of chance draws from a stream of its own, so that changing the faults, say, leaves the topology alone.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Topology,
    Faults,
    Load,
    Retries,
}

impl Stream {
    pub(crate) fn of(self, seed: u64) -> ChaCha8Rng {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(self as u64);
        random
    }
}

impl Plan {
    /// Plans a [valid](Scenario::validate) scenario with the seed that it names, or else with a fresh one.
    pub fn draw(scenario: Scenario) -> Self {
        // Short enough to be retyped.
        let seed = scenario.seed.unwrap_or_else(|| rand::random::<u32>().into());
        Self::new(scenario, seed)
    }

    /// Plans a [valid](Scenario::validate) scenario with this seed.
    pub fn new(mut scenario: Scenario, seed: u64) -> Self {
        scenario.seed = Some(seed);
        let topology = Topology::new(&scenario, &mut Stream::Topology.of(seed));
        let episodes = faults::draw(&scenario, &topology, &mut Stream::Faults.of(seed));
        Self { scenario, seed, topology, episodes }
    }

    /// What a driver must do about the faults, in order.
    pub fn steps(&self) -> Vec<Step> {
        let both_ends = |(episode, it): (usize, &Episode)| {
            [Step { at: it.from, begins: true, episode }, Step { at: it.until, begins: false, episode }]
        };
        let mut steps: Vec<_> = self.episodes.iter().enumerate().flat_map(both_ends).collect();
        steps.sort_unstable();
        steps
    }

    /// How many links there are when every node has dialled all that it may and can, if there are no attackers.
    pub fn links_possible(&self) -> usize {
        let (settings, nodes) = (&self.scenario.node, self.topology.nodes());
        let listeners = self.topology.listeners().filter(|&node| node < nodes).count();
        let wanted =
            listeners * settings.outbound.min(listeners - 1) + (nodes - listeners) * settings.outbound.min(listeners);
        wanted.min(listeners * settings.max_inbound)
    }

    /// The episodes that end after `time`, with their places.
    pub(crate) fn episodes_ending_after(&self, time: Duration) -> impl Iterator<Item = (usize, &Episode)> {
        let first = self.episodes.partition_point(|episode| episode.until <= time);
        self.episodes.iter().enumerate().skip(first)
    }

    /// Whether a fault stops a node at some moment from `from` to `until`.
    pub fn is_stopped(&self, node: usize, from: Duration, until: Duration) -> bool {
        self.episodes_ending_after(from).any(|(_, episode)| episode.stops(node, from, until))
    }

    /// Whether a partition lies between two nodes.
    pub(crate) fn is_partitioned(&self, one: usize, other: usize, now: Duration) -> bool {
        self.episodes_ending_after(now)
            .any(|(_, it)| it.from <= now && it.kind.is_partition() && it.separates(one, other))
    }
}
