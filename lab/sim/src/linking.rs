//! How soon nodes that know only a few seeds have all their links, and how evenly those fall on the listeners.

use std::time::Duration;
use tidewire_protocol::Instant;
use tidewire_scenario::Plan;
use tidewire_scenario::report::{Linking, Spread};

/// The links of one node that the protocol has taken on.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkCounts {
    pub outbound: usize,
    pub inbound: usize,
}

impl LinkCounts {
    pub fn of(are_outbound: impl ExactSizeIterator<Item = bool>) -> Self {
        let (all, outbound) = (are_outbound.len(), are_outbound.filter(|&is_outbound| is_outbound).count());
        Self { outbound, inbound: all - outbound }
    }
}

/// Follows the honest nodes, in order of their numbers.
pub(crate) struct Census {
    due_at: Instant,
    /// When each first had all the links that it can have.
    filled_at: Vec<Option<Instant>>,
}

impl Census {
    const INTERVAL: Duration = Duration::from_millis(250);

    pub fn new(plan: &Plan) -> Option<Self> {
        let filled_at = vec![None; plan.topology.nodes()];
        plan.scenario.network.seeds.map(|_| Self { due_at: Instant::default(), filled_at })
    }

    /// Looks at `counts` only if it is time.
    pub fn take(&mut self, plan: &Plan, now: Instant, counts: impl Iterator<Item = LinkCounts>) {
        if now < self.due_at {
            return;
        }
        self.due_at += Self::INTERVAL;
        let listeners = plan.topology.listeners().count();
        for (node, counts) in counts.enumerate() {
            let others = listeners - usize::from(plan.topology.listens(node));
            if counts.outbound >= plan.scenario.node.outbound.min(others) {
                self.filled_at[node].get_or_insert(now);
            }
        }
    }

    pub fn finish(self, plan: &Plan, counts: impl Iterator<Item = LinkCounts>) -> Linking {
        let seconds = |at: &Option<Instant>| at.map_or(f64::INFINITY, |at| at.since_start().as_secs_f64());
        let listeners = counts.enumerate().filter(|&(node, _)| plan.topology.listens(node));
        let mut inbound: Vec<_> = listeners.map(|(_, counts)| counts.inbound).collect();
        inbound.sort_unstable();
        Linking {
            time_to_all_links: Spread::of(self.filled_at.iter().map(seconds).collect()),
            inbound: Linking::PERCENTILES.map(|percent| inbound[(inbound.len() - 1) * percent / 100]),
        }
    }
}
