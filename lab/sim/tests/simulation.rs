//! Whole runs.

use rayon::prelude::*;
use std::time::Duration;
use tidewire_protocol::Room;
use tidewire_scenario::{Outcome, Override, Plan, Report, Scenario};
use tidewire_sim::search::Case;
use tidewire_sim::{Baseline, Machines, SlowDisk};

const SMALL: &str = "warm_up = '5s'\nduration = '10s'\nnetwork.nodes = 40\nnode.outbound = 8\nload.rate = 300";

fn plan(changes: &[&str]) -> Plan {
    let changes: Vec<Override> = changes.iter().map(|change| change.parse().unwrap()).collect();
    Plan::new(Scenario::parse(SMALL, &changes).unwrap(), 1)
}

fn run(changes: &[&str], baseline: Option<&Baseline>) -> Report {
    tidewire_sim::run(plan(changes), Machines::default(), baseline, |_| ())
}

fn overhead(report: &Report) -> f64 {
    report.costs.all.overhead.unwrap()
}

#[test]
fn the_number_of_threads_changes_nothing() {
    let plan = plan(&[
        "network.dial_only_mbit=10",
        "network.listener_mbit=30",
        "fault=[{kind='partition',lasting='9s',share=0.5},{kind='kill',every='2s',lasting='2s'},\
            {kind='wipe',lasting='1s'},{kind='pause',at='1s',lasting='3s',count=3}]",
    ]);
    let (clock_error, clock_jumps) = (Duration::from_secs(1), Some(Duration::from_secs(5)));
    let machines = Machines { clock_error, clock_jumps, ..Machines::default() };
    let [one, three, eight] = [1, 3, 8].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| tidewire_sim::run(plan.clone(), machines.clone(), None, |_| ()))
    });
    assert!(one.accepted > 4000 && one.heals.len() > 4, "{one}");
    assert_eq!(one, three);
    assert_eq!(one, eight);
}

#[test]
fn the_bytes_on_the_wire_are_those_that_the_nodes_account_for() {
    for baseline in [None, Some(Baseline::erlay(true))] {
        // With no warm-up a run is measured from start to finish, so nothing is in flight at either end.
        let report = run(&["warm_up=0s"], baseline.as_ref());
        assert_eq!(report.outcome, Outcome::Pass, "{report}");
        assert!(report.costs.overhead_by_kind["unattributed"].abs() < 1e-6, "{report}");
    }
}

#[test]
fn a_node_cannot_catch_up_faster_than_its_cap() {
    // Node 1 only dials. It comes back to 14 s of history, while 1 Mbit/s more keeps arriving.
    let fault = "fault=[{kind='wipe',at='8s',lasting='1s',share=0.05}]";
    let heal_seconds = |cap| run(&[fault, cap], None).heals[0].heal_seconds;
    let history_mbit = 14.0 * 300.0 * 400.0 * 8.0 / 1e6;
    assert!(heal_seconds("network.dial_only_mbit=2") > history_mbit / 2.0);
    assert!(heal_seconds("network.dial_only_mbit=200") < history_mbit / 2.0);
}

#[test]
fn flooding_pays_for_every_link_and_tidewire_does_not() {
    let at_4_and_16 = |baseline: Option<Baseline>| {
        let reports = ["node.outbound=4", "node.outbound=16"]
            .map(|links| run(&[links, "network.listening=1", "load.rate=1000", "load.families=0"], baseline.as_ref()));
        reports.iter().for_each(|report| assert_eq!(report.outcome, Outcome::Pass, "{report}"));
        reports.each_ref().map(overhead)
    };
    // One announcement on each link and one request, besides those that cross and the framing.
    let batch_interval = Duration::from_secs(1);
    let [few, many] = at_4_and_16(Some(Baseline { batch_interval, ..Baseline::flooding(32) }));
    assert!((5.0 * 31.0..5.0 * 40.0).contains(&few) && (17.0 * 31.0..17.0 * 40.0).contains(&many), "{few}, {many}");
    let [few, many] = at_4_and_16(None);
    assert!(many < 20.0 && many < 1.3 * few, "{few}, {many}");
}

#[test]
fn a_fixed_set_of_seeds_keeps_every_promise() {
    (0..40).into_par_iter().for_each(|seed| {
        let report = Case::draw(seed).run();
        assert_eq!(report.outcome, Outcome::Pass, "replay it with `tidewire-lab sim search --seed {seed}`\n{report}");
    });
}

#[test]
fn so_do_some_that_draw_wallets_large_transactions_shared_netgroups_and_full_pools() {
    (1_000_000..1_000_012).into_par_iter().for_each(|seed| {
        let report = Case::draw(seed).run();
        assert_eq!(report.outcome, Outcome::Pass, "replay it with `tidewire-lab sim search --seed {seed}`\n{report}");
    });
}

#[test]
fn the_search_notices_a_heal_that_is_late() {
    let slow_disks = vec![SlowDisk { node: 3, from: Duration::ZERO, until: Duration::from_secs(33), room: Room::Full }];
    let (plan, machines) = (plan(&["load.rate=20"]), Machines { slow_disks, ..Machines::default() });
    let keeps_heal = |calm_from| {
        let report = Case { plan: plan.clone(), machines: machines.clone(), calm_from }.run();
        report.verdicts.iter().any(|verdict| verdict.promise == "heal" && verdict.kept)
    };
    assert!(keeps_heal(Duration::from_secs(33)));
    assert!(!keeps_heal(Duration::from_secs(2)));
}

#[test]
fn children_that_set_out_late_in_a_slow_network_cost_few_exchanges() {
    let plan = plan(&["network.nodes=100", "load.rate=2000", "duration='12s'", "drain='10s'"]);
    let machines = Machines { processor_wait: Duration::from_millis(90), ..Machines::default() };
    let report = tidewire_sim::run(plan, machines, None, |_| ());
    assert_eq!(report.outcome, Outcome::Pass, "{report}");
    assert!(report.time_to_ok_with_parents.p99 > 2.5, "no child was late\n{report}");
    assert!(report.counters["range_splits"] + report.counters["pulls"] < 8000, "{report}");
}

#[test]
fn nodes_that_are_short_of_processor_time_fall_behind_and_lose_nothing() {
    let scenario = plan(&["network.nodes=24", "load.rate=4000", "duration='15s'", "drain='40s'"]).scenario;
    let slowest = (1..=4).into_par_iter().map(|seed| {
        let machines = Machines { starved: 0.25, ..Machines::default() };
        let report = tidewire_sim::run(Plan::new(scenario.clone(), seed), machines, None, |_| ());
        assert!(report.verdicts.iter().all(|verdict| verdict.kept || verdict.promise == "delivery"), "{report}");
        report.time_to_last_node.max
    });
    assert!(slowest.reduce(|| 0.0, f64::max) > 5.0, "nobody was short");
}
