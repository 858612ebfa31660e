//! Small forms of the scenarios on overload, odd clocks and churn.

use rayon::prelude::*;
use tidewire_scenario::{Outcome, Plan, Report, Scenario};
use tidewire_sim::Machines;

const SMALL: &str = "warm_up = '5s'\nduration = '45s'\nnetwork.nodes = 30\nnode.outbound = 8\n";

fn passes(text: &str) -> Report {
    passes_as_written(&format!("{SMALL}{text}"))
}

fn passes_as_written(text: &str) -> Report {
    let plan = Plan::new(Scenario::parse(text, &[]).unwrap(), 1);
    let report = tidewire_sim::run(plan, Machines::default(), None, |_| ());
    assert_eq!(report.outcome, Outcome::Pass, "{report}");
    report
}

#[test]
fn full_pools_turn_clients_away_until_expiry_makes_room() {
    let report = passes(
        "node.ttl = '15s'\nnode.max_clock_error = '5s'\nnode.max_pool_size = '2MiB'
        load = { rate = 70, patience = '3s' }\nlimits.unaccepted = 0.5
        fault = [{ kind = 'surge', lasting = '15s', degree = 7 }]",
    );
    assert!(report.answers.busy > 1000 && report.heals[0].resume_seconds.is_some(), "{report}");
}

#[test]
fn a_slow_line_and_a_full_disk_slow_nobody_else() {
    let report = passes(
        "load.rate = 500\nlimits.delivery_p99 = '3s'
        fault = [{ kind = 'slow-line', lasting = '15s', share = 0.03, degree = 0.2 },
            { kind = 'full-disk', lasting = '15s' }]",
    );
    assert!(report.backlog.iter().any(|backlog| backlog.worst > 5000), "{report}");
}

#[test]
fn wrong_and_jumping_clocks_lose_nothing_and_cost_little() {
    let report = passes(
        "network.wrong_clocks = 0.2\nload = { rate = 500, whole_seconds = 1 }\nlimits.overhead = 64
        fault = [{ kind = 'clock-jump', at = '5s', lasting = '15s', count = 3, degree = 10800 }]",
    );
    assert!(report.answers.refused > 0, "{report}");
}

#[test]
fn churn_breaks_no_promise_while_transactions_expire() {
    passes(
        "node.ttl = '20s'\nnode.max_clock_error = '15s'\nload.rate = 300
        fault = [{ kind = 'power-loss', every = '4s', lasting = '2s' }, { kind = 'pause', every = '8s', lasting = '5s' },
            { kind = 'partition', every = '12s', lasting = '8s' }]",
    );
}

/// Only wrong clocks stamp the time before the load began, so it is traded in wider stretches than the rest.
#[test]
fn misses_among_wrong_clocks_in_a_quiet_stretch_do_not_wait_behind_the_busy_ones() {
    passes_as_written(
        "warm_up = '5s'\nduration = '45s'\nnetwork = { nodes = 3, listening = 1.0 }\nlimits.heal = '15s'
        load = { rate = 2500, wrong_clocks = 0.3, clock_error = '58s' }
        fault = [{ kind = 'partition', at = '10s', lasting = '12s', count = 1 }]",
    );
}

#[test]
fn a_surge_far_beyond_the_links_is_turned_away_before_it_has_buried_them() {
    let report = passes_as_written(
        "warm_up = '5s'\nduration = '40s'\nnode.outbound = 8
        network = { nodes = 20, dial_only_mbit = 2.4, listener_mbit = 6 }\nload = { rate = 350, patience = '3s' }
        limits = { delivery_p99 = '25s', unaccepted = 0.85 }
        fault = [{ kind = 'surge', lasting = '15s', degree = 10 }]",
    );
    assert!(report.answers.busy > 10_000, "{report}");
}

#[test]
fn a_busy_submitter_that_nobody_hears_does_not_take_its_uplink_for_thin() {
    let report = passes_as_written(
        "warm_up = '5s'\nduration = '20s'\nnetwork.nodes = 12\nnode.outbound = 8
        load = { rate = 700, submitters = 0.09, bursts = { every = '7s', lasting = '1s', factor = 3 } }
        fault = [{ kind = 'one-way-partition', at = '2s', lasting = '6s', share = 0.25 }]",
    );
    assert_eq!(report.answers.busy, 0, "{report}");
}

#[test]
fn a_thin_uplink_is_found_though_its_links_take_turns() {
    let text = "warm_up = '5s'\nduration = '25s'\nnetwork = { nodes = 40, listening = 0.4 }\nnode.outbound = 32
        load = { rate = 2800, submitters = 0.1, skew = 0 }
        fault = [{ kind = 'thin-uplink', lasting = '15s', share = 0.025, degree = 1 }]";
    (1..=4).into_par_iter().for_each(|seed| {
        let plan = Plan::new(Scenario::parse(text, &[]).unwrap(), seed);
        let report = tidewire_sim::run(plan, Machines::default(), None, |_| ());
        assert!(report.answers.busy > 1000, "{report}");
    });
}

#[test]
fn a_small_surge_keeps_its_limits_through_an_outage() {
    let text = include_str!("../../../scenarios/surge-outage.toml");
    let report =
        passes_as_written(&text.replace("rate = 20000", "rate = 1000").replace("rate = 100000", "rate = 5000"));
    assert!(report.answers.none > 2000, "{report}");
}

#[test]
fn a_heavy_flood_is_prompt_and_costs_few_bytes() {
    passes_as_written(
        "warm_up = '3s'\nduration = '5s'\nnetwork = { nodes = 6, listening = 0.8, cores = 4 }
        node.outbound = 2\nload = { warm_up_rate = 20000, ramp = '2s', rate = 80000 }
        limits = { mean_overhead = 4.5, end_to_end_p99 = '2s' }",
    );
}

fn run(text: &str) -> Report {
    tidewire_sim::run(Plan::new(Scenario::parse(text, &[]).unwrap(), 1), Machines::default(), None, |_| ())
}

/// Comparisons and pulls cost more than the flood, so they would keep a network that is short of time from catching up.
#[test]
fn a_heavy_flood_that_is_seconds_late_leaves_nothing_to_the_repair() {
    let report = run("warm_up = '4s'\nduration = '12s'\nnetwork = { nodes = 10, listening = 0.5, cores = 0.3 }
        node.outbound = 4\nload = { rate = 30000, wallets = 0.1, hot_keys = 0.04 }
        fault = [{ kind = 'slow-cpu', at = '2s', lasting = '6s', share = 1, degree = 0.5 }]");
    let count = |name| report.counters.get(name).copied().unwrap_or(0);
    assert!(count("flooded_transactions") > 3_000_000, "{report}");
    assert!(count("repaired_transactions") < 3000 && count("times_behind") == 0, "{report}");
}

#[test]
fn a_node_that_returns_to_a_heavy_flood_does_not_fetch_its_orphans_over_and_over() {
    let report = run("warm_up = '2s'\nduration = '9s'\nnetwork = { nodes = 5, listening = 0.8, cores = 4 }
        node.outbound = 3\nload = { warm_up_rate = 20000, ramp = '1s', rate = 80000, wallets = 0.1, hot_keys = 0.04 }
        fault = [{ kind = 'outage', at = '2s', lasting = '7s', listeners = true }]");
    let count = |name| report.counters.get(name).copied().unwrap_or(0);
    assert!(count("repaired_transactions") > 300_000, "{report}");
    assert!(count("dropped_orphans") < count("repaired_transactions") / 8, "{report}");
}
