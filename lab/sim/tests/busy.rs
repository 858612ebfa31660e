//! A node says `busy` when it cannot deliver in time, and only then.

use rayon::prelude::*;
use std::ops::RangeInclusive;
use tidewire_scenario::{Outcome, Plan, Scenario};
use tidewire_sim::Machines;
use tidewire_sim::search::Case;

fn passes(text: &str, seeds: &[u64]) {
    seeds.par_iter().for_each(|&seed| {
        let plan = Plan::new(Scenario::parse(text, &[]).unwrap(), seed);
        let report = tidewire_sim::run(plan, Machines::default(), None, |_| ());
        assert_eq!(report.outcome, Outcome::Pass, "{report}");
    });
}

#[test]
fn a_node_that_a_dip_has_put_behind_gets_out_though_stamps_are_scattered() {
    passes(include_str!("../../../scenarios/behind-after-a-dip.toml"), &[1]);
}

#[test]
fn a_listener_with_one_inbound_peer_notices_its_thin_uplink() {
    passes(include_str!("../../../scenarios/thin-uplink-one-peer.toml"), &[3, 4, 5, 6, 28]);
}

#[test]
fn slow_start_on_long_paths_does_not_pass_for_a_thin_uplink() {
    passes(include_str!("../../../scenarios/step-on-cold-links.toml"), &[1, 2, 6]);
}

#[test]
fn a_small_network_is_not_busy_without_cause() {
    [18794, 19646, 6697, 10013].into_par_iter().for_each(|seed| {
        let report = Case::draw(seed).run();
        assert_eq!(report.outcome, Outcome::Pass, "{report}");
    });
}

#[test]
fn paths_that_turn_longer_do_not_pass_for_a_thin_uplink() {
    let shrunk =
        ["network.nodes=12", "node.outbound=8", "load.rate=2000", "warm_up='5s'"].map(|it| it.parse().unwrap());
    let scenario = Scenario::parse(include_str!("../../../scenarios/long-paths-all.toml"), &shrunk).unwrap();
    let report = tidewire_sim::run(Plan::new(scenario, 1), Machines::default(), None, |_| ());
    // Admission control does say `busy` here, which is a known issue of its own.
    assert!(report.verdicts.iter().all(|it| it.kept || !["complete", "delivery"].contains(&&*it.promise)), "{report}");
}

/// A known issue: `journal/bugs/open/T3-busy-with-an-idle-uplink.md`.
#[test]
#[should_panic(expected = "busy without cause")]
fn a_hiccup_on_long_paths_is_no_reason_to_be_busy() {
    for seed in [2921, 14150, 11101, 14548] {
        let report = Case::draw(seed).run();
        assert!(report.verdicts.iter().all(|it| it.kept || it.promise != "busy"), "busy without cause\n{report}");
    }
}

/// A known issue: `journal/bugs/open/T25-a-burst-on-cold-links.md`.
#[test]
#[should_panic(expected = "busy without cause")]
fn a_burst_on_cold_links_does_not_pass_for_an_overload() {
    for seed in [18223, 19429, 3350] {
        let report = Case::draw(seed).run();
        assert!(report.verdicts.iter().all(|it| it.kept || it.promise != "busy"), "busy without cause\n{report}");
    }
}

/// A known issue: `journal/bugs/open/T4-overload-cycle.md`.
#[test]
#[should_panic(expected = "BROKEN  delivery")]
fn a_surge_from_many_small_origins_should_be_delivered_in_time() {
    passes(include_str!("../../../scenarios/overload-small-origins.toml"), &[1]);
}

/// An overload is slow to simulate. So unless `ALL_SEEDS` is set, only those are run that have failed before.
fn seeds<const N: usize>(all: RangeInclusive<u64>, hard: [u64; N]) -> Vec<u64> {
    const { assert!(N > 0, "a test has to run some seed") };
    if std::env::var_os("ALL_SEEDS").is_some() { all.collect() } else { hard.into() }
}

#[test]
fn clients_that_keep_trying_do_not_make_an_overload_late() {
    seeds(1..=12, [6, 9]).into_par_iter().for_each(|seed| {
        let scenario = Scenario::parse(include_str!("../../../scenarios/overload-patient-clients.toml"), &[]).unwrap();
        let report = tidewire_sim::run(Plan::new(scenario, seed), Machines::default(), None, |_| ());
        assert!(report.verdicts.iter().all(|it| it.kept || it.promise != "delivery"), "delivery was late\n{report}");
    });
}

#[test]
fn a_surge_beyond_the_processors_keeps_its_limits() {
    seeds(1..=16, [1, 2, 15]).into_par_iter().for_each(|seed| {
        let shrunk = ["network.nodes=30", "node.outbound=8"].map(|change| change.parse().unwrap());
        let scenario = Scenario::parse(include_str!("../../../scenarios/overload-cpu.toml"), &shrunk).unwrap();
        let report = tidewire_sim::run(Plan::new(scenario, seed), Machines::default(), None, |_| ());
        assert_eq!(report.outcome, Outcome::Pass, "{report}");
    });
}

/// What a scenario with 32 links breaks, but for the aim for its throughput. A run takes minutes.
fn broken_with_32_links(text: &str, nodes: usize, seed: u64) -> Vec<String> {
    let scenario = Scenario::parse(text, &[format!("network.nodes={nodes}").parse().unwrap()]).unwrap();
    let report = tidewire_sim::run(Plan::new(scenario, seed), Machines::default(), None, |_| ());
    println!("{report}");
    let broken = report.verdicts.iter().filter(|it| !it.kept && it.promise != "throughput");
    broken.map(|it| it.promise.to_string()).collect()
}

/// T12.
#[test]
fn comparing_on_32_links_does_not_keep_the_processors_overloaded_after_a_surge() {
    seeds(1..=4, [1, 3]).into_par_iter().for_each(|seed| {
        let broken = broken_with_32_links(include_str!("../../../scenarios/overload-cpu.toml"), 100, seed);
        assert!(broken.is_empty(), "seed {seed} broke {broken:?}");
    });
}

/// A known issue: `journal/bugs/open/T4-overload-cycle.md`. It has to keep every promise but the time of delivery.
#[test]
#[should_panic(expected = "it broke [\"delivery\"]")]
fn listeners_do_not_turn_away_the_nodes_that_a_surge_has_put_behind() {
    let broken = broken_with_32_links(include_str!("../../../scenarios/overload-fivefold-surge.toml"), 90, 1001);
    assert!(broken.is_empty(), "it broke {broken:?}");
}
