//! The ways that some payments took, from each node's word of which peer gave it to it, and when.

use std::collections::HashMap;
use std::time::Duration;

use super::Merge;
use crate::checker::Entry;
use crate::fleet::{Step, Trail};
use crate::report::{Route, Spread};

/// How one payment reached the nodes that no fault kept it from.
pub(super) struct Spreading {
    pub began_at: Duration,
    pub times: Spread,
    /// The node that it reached last.
    pub last: usize,
    /// At each of [`Route::PERCENTILES`], unless a node on the way has restarted, and so forgotten.
    pub routes: Option<[Route; 3]>,
}

impl Merge<'_> {
    pub(super) fn spreadings(&self) -> Vec<Spreading> {
        let of_machines = self.records.iter().flat_map(|it| self.fleet.nodes_of(it.machine).zip(&it.ending.trails));
        let trails: HashMap<_, _> = of_machines.collect();
        let by_key = trails.iter().map(|(&node, trail)| (trail.key, node)).collect();
        let trails = Trails { merge: self, trails, by_key };
        let traced = self.checker.traced_entries(self.fleet).into_iter().enumerate();
        traced.filter_map(|(place, entry)| trails.spreading(place, entry)).collect()
    }
}

struct Trails<'a> {
    merge: &'a Merge<'a>,
    trails: HashMap<usize, &'a Trail>,
    by_key: HashMap<u64, usize>,
}

impl Trails<'_> {
    fn step(&self, place: usize, node: usize) -> Option<Step> {
        *self.trails.get(&node)?.steps.get(place)?
    }

    fn spreading(&self, place: usize, entry: &Entry) -> Option<Spreading> {
        let origin = entry.accepted.get()?.node;
        let began_at = self.step(place, origin)?.at();
        let arrivals = self.trails.keys().filter_map(|&node| Some((self.step(place, node)?.at(), node)));
        let mut arrivals: Vec<_> =
            arrivals.filter(|&(at, node)| !self.merge.was_held_back(entry, origin, node, at)).collect();
        arrivals.sort_unstable();
        let &(_, last) = arrivals.last()?;
        let [half, most, all] = Route::PERCENTILES.map(|percent| {
            let (_, node) = arrivals[(arrivals.len() * percent).div_ceil(100) - 1];
            self.route(place, node)
        });
        Some(Spreading {
            began_at,
            times: Spread::of(arrivals.iter().map(|(at, _)| at.saturating_sub(began_at).as_secs_f64()).collect()),
            last,
            routes: half.zip(most).zip(all).map(|((half, most), all)| [half, most, all]),
        })
    }

    /// A payment is pushed by the node that accepted it, and to a node that only dials. A listener asks for it.
    fn route(&self, place: usize, end: usize) -> Option<Route> {
        let (mut route, mut node, mut step) = (Route::default(), end, self.step(place, end)?);
        let arrived_at = step.at();
        // What a restarted node says is of its second copy, which may lead in a circle.
        for _ in 0..self.trails.len() {
            let Some(key) = step.from else {
                route.total = arrived_at.saturating_sub(step.at()).as_secs_f64();
                route.direct = self.round_trip(node, end) / 2.0;
                return Some(route);
            };
            let sender = *self.by_key.get(&key)?;
            let (before, round_trip) = (self.step(place, sender)?, self.round_trip(sender, node));
            let was_pushed = before.from.is_none() || !self.merge.checker.plan.topology.listens(node);
            route.hops += 1.0;
            route.repaired += f64::from(step.is_repaired);
            route.travelling += round_trip / 2.0;
            route.asking += if was_pushed && !step.is_repaired { 0.0 } else { round_trip };
            (node, step) = (sender, before);
        }
        None
    }

    fn round_trip(&self, one: usize, other: usize) -> f64 {
        let fleet = self.merge.fleet;
        let time = match fleet.real_network {
            true => fleet.round_trip(fleet.machine_of(one), fleet.machine_of(other)),
            false => self.merge.checker.plan.topology.round_trip(one, other),
        };
        time.as_secs_f64()
    }
}
