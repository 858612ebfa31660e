//! Overhead must grow by under 30% from 8 links to 32.

use rayon::prelude::*;
use tidewire_scenario::{Override, Plan, Scenario};
use tidewire_sim::Machines;

fn overhead_does_not_grow(text: &str) {
    let overhead = |outbound: usize| {
        let outbound = format!("node.outbound={outbound}");
        let shrunk = ["network.nodes=60", "network.listening=0.6", "load.rate=1000", "warm_up='5s'", "duration='10s'"];
        let changes: Vec<Override> = shrunk.into_iter().chain([&outbound[..]]).map(|it| it.parse().unwrap()).collect();
        let scenario = Scenario::parse(text, &changes).unwrap();
        let costs = tidewire_sim::run(Plan::new(scenario, 1), Machines::default(), None, |_| ()).costs;
        [costs.listeners, costs.dial_only].map(|cost| cost.overhead.unwrap())
    };
    let overheads: Vec<_> = [8, 32].into_par_iter().map(overhead).collect();
    for (few, many) in overheads[0].into_iter().zip(overheads[1]) {
        assert!(many < 1.3 * few, "overhead grew from {few} B to {many}");
    }
}

#[test]
fn overhead_does_not_grow_with_the_links_when_every_clients_clock_is_wrong() {
    overhead_does_not_grow(include_str!("../../../scenarios/odd-clocks-clients.toml"));
}

/// A known issue: `journal/bugs/open/T8-growth-from-8-links-to-32.md`.
#[test]
#[should_panic(expected = "overhead grew")]
fn overhead_does_not_grow_with_the_links_without_the_flood() {
    overhead_does_not_grow(include_str!("../../../scenarios/no-upstream.toml"));
}
