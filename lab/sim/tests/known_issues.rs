//! Promises that are still broken. Each test is expected to fail, and does so at the first seed that breaks its promise.
//!
//! `journal/bugs/open/T7-heal-short-of-processor-time.md` has the first, and `journal/bugs/open/T9-other-broken-promises.md` the rest.

use std::ops::RangeInclusive;
use tidewire_scenario::{Override, Plan, Report, Scenario};
use tidewire_sim::Machines;
use tidewire_sim::search::Case;

const SEEDS: RangeInclusive<u64> = 1..=8;

fn assert_kept(promise: &str, report: &Report) {
    let is_kept = |promise| report.verdicts.iter().all(|it| it.kept || it.promise != promise);
    // None of these issues excuses that, so it must not pass for the expected failure.
    assert!(is_kept("complete"), "something never arrived\n{report}");
    assert!(is_kept(promise), "the promise `{promise}` is not kept\n{report}");
}

fn keeps(promise: &str, text: &str, changes: &[&str]) {
    let changes: Vec<Override> = changes.iter().flat_map(|it| it.split(' ')).map(|it| it.parse().unwrap()).collect();
    for seed in SEEDS {
        let plan = Plan::new(Scenario::parse(text, &changes).unwrap(), seed);
        assert_kept(promise, &tidewire_sim::run(plan, Machines::default(), None, |_| ()));
    }
}

/// A 56th of the peak, at 56 times the cost for each transaction. These processors carry the load itself in time.
/// A known issue: `journal/bugs/open/T7-heal-short-of-processor-time.md`.
#[test]
#[should_panic(expected = "the promise `heal` is not kept")]
fn nodes_that_are_short_of_processor_time_heal_in_thirty_seconds() {
    let network = "network.nodes=16 node.outbound=4 network.cores=0.08";
    let load = "load.rate=125 network.transaction_cost=56 drain='120s'";
    keeps("heal", include_str!("../../../scenarios/fleet-partition.toml"), &[network, load]);
}

/// A known issue: `journal/bugs/open/T9-other-broken-promises.md`.
#[test]
#[should_panic(expected = "the promise `slowdown` is not kept")]
fn nodes_that_are_short_of_processor_time_do_not_slow_the_others() {
    let shrunk = "network.nodes=40 node.outbound=8 load.rate=1000 network.transaction_cost=7";
    keeps("slowdown", include_str!("../../../scenarios/slow-cpu.toml"), &[shrunk]);
}

/// A known issue: `journal/bugs/open/T9-other-broken-promises.md`.
#[test]
#[should_panic(expected = "the promise `storm` is not kept")]
fn an_uneven_heal_costs_little_more_than_it_gains() {
    let shrunk = "network.nodes=20 node.outbound=8 load.rate=500 network.transaction_cost=14";
    keeps("storm", include_str!("../../../scenarios/partition-uneven.toml"), &[shrunk]);
}

/// A known issue: `journal/bugs/open/T9-other-broken-promises.md`.
#[test]
#[should_panic(expected = "the promise `delivery` is not kept")]
fn one_honest_link_is_enough_though_it_is_long() {
    // Fewer inbound slots would leave the besieged node without its honest link.
    let network = "network.nodes=8 network.listening=0.5 node.max_inbound=44";
    let attack = "warm_up='10s' duration='20s' drain='45s' load.rate=1000 hostile.pace=1 hostile.ways=['trickling']";
    let paths = "fault=[{kind='long-paths',at='0s',lasting='20s',share=1,degree=0.9}]";
    keeps("delivery", include_str!("../../../scenarios/siege.toml"), &[network, attack, paths]);
}

/// This one is fixed, and must pass.
#[test]
fn distant_peers_do_not_make_a_small_network_busy() {
    let network = "network.nodes=8 network.listening=0.5 network.distant=0.5 node.outbound=32";
    keeps("busy", "warm_up = '10s'\nduration = '10s'", &[network, "load.rate=2000 load.skew=0"]);
}

/// A known issue: `journal/bugs/open/T9-other-broken-promises.md`.
#[test]
#[should_panic(expected = "the promise `overhead` is not kept")]
fn listeners_that_trickle_cost_honest_ones_little() {
    let shrunk = "network.nodes=24 node.outbound=8 load.rate=1000 duration='10s'";
    let attack = "hostile.ways=['trickling'] hostile.pace=1";
    keeps("overhead", include_str!("../../../scenarios/hostile.toml"), &[shrunk, attack]);
}

/// T45: bursts of 50,000 a second, most of them stamped in whole seconds, and short IDs of nine bits.
#[test]
#[should_panic(expected = "the promise `heal` is not kept")]
fn bursts_among_very_short_ids_heal_in_thirty_seconds() {
    assert_kept("heal", &Case::draw(700046).run());
}
