//! Heals that once took too long, as they are written.

use rayon::prelude::*;
use tidewire_scenario::{Outcome, Override, Plan, Report, Scenario};
use tidewire_sim::Machines;
use tidewire_sim::search::Case;

fn passes(text: &str, seed: u64, outbound: usize) {
    let change: Override = format!("node.outbound={outbound}").parse().unwrap();
    let plan = Plan::new(Scenario::parse(text, &[change]).unwrap(), seed);
    let report = tidewire_sim::run(plan, Machines::default(), None, |_| ());
    assert_eq!(report.outcome, Outcome::Pass, "{report}");
}

fn passes_at_8_and_32_links(text: &str) {
    [(3, 8), (1, 32)].into_par_iter().for_each(|(seed, outbound)| passes(text, seed, outbound));
}

#[test]
fn two_nodes_that_alone_hold_a_backlog_spread_it() {
    passes_at_8_and_32_links(include_str!("../../../scenarios/few-holders.toml"));
}

/// T184.
#[test]
fn and_their_clients_do_not_have_to_give_up_meanwhile() {
    passes(include_str!("../../../scenarios/few-holders.toml"), 2, 32);
}

#[test]
fn a_sole_holder_spreads_its_backlog_though_it_has_been_restarted() {
    passes_at_8_and_32_links(include_str!("../../../scenarios/sole-holder-restarted.toml"));
}

#[test]
fn a_thin_backlog_from_a_long_cut_is_found_among_wrong_clocks() {
    passes(include_str!("../../../scenarios/thin-backlog.toml"), 2, 8);
}

/// A few nodes at a high rate, which differ a little in every slice.
#[test]
fn slices_that_bring_less_than_expected_do_not_come_one_in_each_round_trip() {
    [7895, 13616].into_par_iter().for_each(|seed| {
        let report = Case::draw(seed).run();
        assert!(report.verdicts.iter().any(|it| it.promise == "heal" && it.kept), "{report}");
    });
}

/// A 14th of the peak, at 14 times the cost for each transaction.
fn heal_with_a_share_of_a_core(cores: f64, seed: u64) -> Report {
    let cores = format!("network.cores={cores}");
    let shrunk = ["network.nodes=32", "node.outbound=8", &cores, "load.rate=500", "network.transaction_cost=14"];
    let changes: Vec<Override> = shrunk.iter().map(|it| it.parse().unwrap()).collect();
    let scenario = Scenario::parse(include_str!("../../../scenarios/fleet-partition.toml"), &changes).unwrap();
    tidewire_sim::run(Plan::new(scenario, seed), Machines::default(), None, |_| ())
}

#[test]
fn nodes_with_under_a_fifth_of_a_core_do_not_spend_it_on_searching_each_other() {
    let report = heal_with_a_share_of_a_core(0.185, 1);
    // Its bytes are a matter of their own.
    assert!(report.verdicts.iter().all(|it| it.kept || it.promise == "storm"), "{report}");
}

/// With so little the heal is late, which is a known issue. It takes about 15,000 sketches, and 50,000 if searches begin after 20 s.
fn assert_few_sketches_in_a_long_heal(seed: u64) {
    let report = heal_with_a_share_of_a_core(0.115, seed);
    let are_kept_but = |others: &[&str]| report.verdicts.iter().all(|it| it.kept || others.contains(&&*it.promise));
    assert!(are_kept_but(&["storm", "heal", "fresh"]), "{report}");
    assert!(report.counters["sketches"] < 30_000, "too many sketches\n{report}");
    assert!(are_kept_but(&["storm", "heal"]), "what is new is late too\n{report}");
}

#[test]
fn nor_do_they_begin_to_in_the_middle_of_a_long_heal() {
    assert_few_sketches_in_a_long_heal(1);
}

#[test]
fn on_the_next_seed_they_do_not() {
    assert_few_sketches_in_a_long_heal(2);
}

/// A known issue: `journal/bugs/open/T37-long-heal-collapses.md`.
#[test]
#[should_panic(expected = "the heal is late")]
fn such_a_heal_should_take_thirty_seconds() {
    // With the first share it takes about 30 s, so that any change of timing decides it anew.
    for share in [0.115, 0.09] {
        let report = heal_with_a_share_of_a_core(share, 2);
        assert!(report.verdicts.iter().all(|it| it.kept || it.promise != "heal"), "the heal is late\n{report}");
    }
}

/// Release 0.1.0 took 29 s for this. `journal/bugs/open/T37-long-heal-collapses.md` has what was tried.
#[test]
fn nodes_with_an_eighth_of_a_core_heal_in_thirty_seconds() {
    let report = heal_with_a_share_of_a_core(0.13, 1);
    let is_kept = |promise| report.verdicts.iter().all(|it| it.kept || it.promise != promise);
    assert!(is_kept("complete"), "something never arrived\n{report}");
    assert!(is_kept("heal"), "the heal is late\n{report}");
}

/// T106. If the floods of the two sides mix before their nodes can admit each other's payments, this takes 28 to 31 s.
#[test]
fn chains_heal_as_soon_as_other_payments() {
    let shrunk =
        ["network.nodes=32", "node.outbound=8", "network.cores=0.185", "load.rate=1000", "network.transaction_cost=7"];
    let changes: Vec<Override> = shrunk.iter().chain(&["limits.heal='24s'"]).map(|it| it.parse().unwrap()).collect();
    let scenario = Scenario::parse(include_str!("../../../scenarios/wallets-partition.toml"), &changes).unwrap();
    let report = tidewire_sim::run(Plan::new(scenario, 2), Machines::default(), None, |_| ());
    assert!(report.verdicts.iter().all(|it| it.kept), "{report}");
}
