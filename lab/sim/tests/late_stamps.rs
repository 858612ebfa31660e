//! Nodes come to say what is absent, and go on doing so, though some clients' clocks are wrong.

use tidewire_scenario::{Outcome, Plan, Report, Scenario};
use tidewire_sim::Machines;

fn passing(text: &str, seed: u64) -> Report {
    let plan = Plan::new(Scenario::parse(text, &[]).unwrap(), seed);
    let report = tidewire_sim::run(plan, Machines::default(), None, |_| ());
    assert_eq!(report.outcome, Outcome::Pass, "{report}");
    report
}

/// The seconds, summed over the nodes, in which they would have refused a digest.
fn seconds_without_digest(text: &str, seed: u64) -> u64 {
    passing(text, seed).counters["seconds_without_digest"]
}

#[test]
fn a_sound_network_at_the_peak_gives_digests_at_every_node() {
    let text = r#"
        title = "The peak among late stamps"
        warm_up = "12s"
        duration = "10s"
        network = { nodes = 6, listening = 0.67 }
        node = { outbound = 3 }
        load = { rate = 7000, wrong_clocks = 0.05, clock_error = "100s" }
    "#;
    assert_eq!(seconds_without_digest(text, 1), 0);
}

#[test]
fn nodes_that_start_together_among_wrong_clocks_give_them_within_twenty_seconds() {
    let text = r#"
        title = "A start among wrong clocks"
        warm_up = "2s"
        duration = "32s"
        network = { nodes = 16, listening = 0.6, wrong_clocks = 0.25, clock_error = "25s" }
        node = { outbound = 6 }
        load = { rate = 400, wrong_clocks = 0.3, clock_error = "50s" }
        fault = [{ kind = "kill", at = "1s", lasting = "1s", share = 1.0 }]
    "#;
    let seconds = seconds_without_digest(text, 1);
    assert!(seconds <= 16 * 20, "each refuses for {} s on average", seconds / 16);
}

/// T55. Where clocks differ, each comparison shows slices that the flood is still filling. This took 8,600 pulls when those
/// were pulled from each peer in turn, and what that brought was offered on at once.
#[test]
fn nor_do_they_race_the_flood_meanwhile() {
    let text = r#"
        title = "A start of many links among wrong clocks"
        warm_up = "1s"
        duration = "24s"
        network = { nodes = 20, listening = 0.7, wrong_clocks = 0.3, clock_error = "25s" }
        node = { outbound = 10 }
        load = { rate = 800, wrong_clocks = 0.1, clock_error = "50s" }
        limits = { overhead = 400 }
        fault = [{ kind = "kill", at = "0s", lasting = "1s", share = 1.0 }]
    "#;
    let report = passing(text, 2);
    assert!(report.counters["pulls"] < 4000, "too many pulls\n{report}");
    assert!(report.counters["seconds_without_digest"] <= 20 * 14, "too long without digests\n{report}");
}
