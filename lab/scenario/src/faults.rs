//! The faults of a scenario, with their times and victims drawn.

use rand::Rng;
use rand::seq::IteratorRandom;
use std::f64::consts::GOLDEN_RATIO;
use std::time::Duration;

use crate::{Fault, FaultKind, Scenario, Topology};

/// A node that has come back is left alone for this long, so that a driver is done with one fault before the next.
const RESPITE: Duration = Duration::from_secs(2);

/// One occurrence of a fault.
#[derive(Debug, Clone, PartialEq)]
pub struct Episode {
    /// What happens.
    pub kind: FaultKind,
    /// How bad it is, in the kind's [unit](FaultKind::unit).
    pub degree: f64,
    /// When it begins.
    pub from: Duration,
    /// When it is undone.
    pub until: Duration,
    /// The nodes that it strikes, in ascending order. A node is never paused or killed twice at once.
    pub nodes: Vec<usize>,
}

/// The beginning or the end of an episode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step {
    /// When it is due.
    pub at: Duration,
    /// Whether the fault begins, and is not being undone.
    pub begins: bool,
    /// The episode's place in [`Plan::episodes`](crate::Plan::episodes).
    pub episode: usize,
}

impl Episode {
    /// Whether a node is among those struck.
    pub fn strikes(&self, node: usize) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }

    /// Whether the network loses what one node sends to another, while this lasts.
    pub fn cuts(&self, from: usize, to: usize) -> bool {
        match self.kind {
            FaultKind::Partition => self.strikes(from) != self.strikes(to),
            FaultKind::OneWayPartition => self.strikes(from) && !self.strikes(to),
            FaultKind::Outage => self.strikes(from) || self.strikes(to),
            FaultKind::PartialPartition => {
                // Steps of the golden ratio choose evenly, and in step with neither regions nor listeners.
                let is_chosen = ((from + to) as f64 * GOLDEN_RATIO).fract() < self.degree;
                is_chosen && self.strikes(from) != self.strikes(to)
            }
            _ => false,
        }
    }

    /// Whether, while this lasts, it holds back what was accepted at `origin` from `node`.
    pub fn separates(&self, origin: usize, node: usize) -> bool {
        let (origin, node) = (self.strikes(origin), self.strikes(node));
        match self.kind {
            FaultKind::SlowDisk | FaultKind::FullDisk => node,
            FaultKind::PartialPartition => false,
            kind if kind.is_partition() => origin != node,
            kind => (kind.is_stop() || kind.is_handicap()) && (origin || node),
        }
    }

    /// Whether it stops a node at some moment from `from` to `until`.
    pub fn stops(&self, node: usize, from: Duration, until: Duration) -> bool {
        self.kind.is_stop() && self.from <= until && from <= self.until && self.strikes(node)
    }
}

/// Every episode of a run, in the order in which they end.
pub(crate) fn draw(scenario: &Scenario, topology: &Topology, random: &mut impl Rng) -> Vec<Episode> {
    let mut episodes: Vec<Episode> = Vec::new();
    for fault in &scenario.faults {
        for (from, until) in draw_times(scenario, fault, random) {
            let is_free = |&node: &usize| {
                let stopped = |other: &Episode| other.stops(node, from.saturating_sub(RESPITE), until + RESPITE);
                !fault.kind.is_stop() || !episodes.iter().any(stopped)
            };
            let mut nodes = match fault.share.or((fault.kind == FaultKind::Surge).then_some(1.0)) {
                Some(share) if !fault.listeners => (0..scenario.first_nodes(share)).filter(is_free).collect(),
                share => {
                    let exposed =
                        (0..scenario.network.nodes).filter(|&node| !fault.listeners || topology.listens(node));
                    let of_share = share.map(|share| (share * exposed.clone().count() as f64 - 1e-9).ceil() as usize);
                    let others = exposed.filter(|&node| !fault.gateway || !scenario.load.is_gateway(node));
                    others.filter(is_free).choose_multiple(random, of_share.or(fault.count).unwrap_or(1))
                }
            };
            nodes.extend(fault.gateway.then_some(0).filter(is_free));
            nodes.sort_unstable();
            nodes.dedup();
            if !nodes.is_empty() {
                episodes.push(Episode { kind: fault.kind, degree: fault.degree.unwrap_or(0.0), from, until, nodes });
            }
        }
    }
    episodes.sort_by_key(|episode| episode.until);
    episodes
}

fn draw_times(scenario: &Scenario, fault: &Fault, random: &mut impl Rng) -> Vec<(Duration, Duration)> {
    let mut from = scenario.warm_up + fault.at;
    let Some(every) = fault.every else { return vec![(from, from + fault.lasting)] };
    // In whole microseconds, which is the simulator's resolution. Finer, a node would wake just before its pause ends.
    let mut about =
        |time: Duration| Duration::from_micros(time.mul_f64(random.random_range(0.5..1.5)).as_micros() as u64);
    let mut times = Vec::new();
    while from + fault.lasting <= scenario.load_end() {
        times.push((from, (from + about(fault.lasting)).min(scenario.load_end())));
        from += about(every);
    }
    times
}

#[cfg(test)]
mod tests {
    use crate::{Plan, Scenario};

    #[test]
    fn a_fault_can_be_kept_to_the_listeners() {
        let text = "fault = [{ kind = 'pause', every = '2s', lasting = '1s', listeners = true }]";
        let plan = Plan::new(Scenario::parse(text, &[]).unwrap(), 1);
        assert!(plan.episodes.len() > 20 && plan.episodes.iter().all(|it| plan.topology.listens(it.nodes[0])));
    }

    #[test]
    fn a_fault_can_strike_the_first_gateway_and_a_share_of_the_listeners_besides() {
        let text = "load.gateways = [0.5, 0.3]
            fault = [{ kind = 'outage', lasting = '1s', gateway = true, listeners = true, share = 0.1 }]";
        let plan = Plan::new(Scenario::parse(text, &[]).unwrap(), 1);
        let [0, others @ ..] = &plan.episodes[0].nodes[..] else { panic!("the gateway is spared") };
        assert!(others.len() == 5 && others.iter().all(|&node| node > 1 && plan.topology.listens(node)));
    }

    #[test]
    fn random_faults_follow_the_seed_and_never_stop_a_stopped_node() {
        let text = "network.nodes = 10
            fault = [
                { kind = 'kill', every = '2s', lasting = '5s' },
                { kind = 'pause', every = '3s', lasting = '4s' },
            ]";
        let plan = |seed| Plan::new(Scenario::parse(text, &[]).unwrap(), seed);
        assert_eq!(plan(1).episodes, plan(1).episodes);
        assert_ne!(plan(1).episodes, plan(2).episodes);

        let plan = plan(1);
        assert!(plan.episodes.len() > 35);
        let mut stopped = [false; 10];
        for step in plan.steps() {
            let node = plan.episodes[step.episode].nodes[0];
            assert_ne!(std::mem::replace(&mut stopped[node], step.begins), step.begins);
            assert!((plan.scenario.warm_up..=plan.scenario.load_end()).contains(&step.at));
        }
    }
}
