//! Small forms of the scenarios with attackers.

use rayon::prelude::*;
use tidewire_scenario::{Outcome, Plan, Report, Scenario, Way};
use tidewire_sim::Machines;

const SMALL: &str = "warm_up = '8s'\nduration = '6s'\nload.rate = 300\nnode.outbound = 12\nlimits.busy = 0\n";

fn passes(text: &str, ways: &[Way]) -> Report {
    let mut scenario = Scenario::parse(&format!("{SMALL}{text}"), &[]).unwrap();
    scenario.hostile.ways = ways.into();
    let report = tidewire_sim::run(Plan::new(scenario, 1), Machines::default(), None, |_| ());
    assert_eq!(report.outcome, Outcome::Pass, "{ways:?}\n{report}");
    report
}

#[test]
fn honest_nodes_keep_every_promise_whichever_way_three_listeners_in_ten_attack() {
    Way::ALL.into_par_iter().for_each(|way| {
        let report = passes("network = { nodes = 18, listening = 0.5 }\nhostile = { share = 0.3, pace = 2 }", &[way]);
        let signs: &[&str] = match way {
            Way::Withholding | Way::Phantoms | Way::Lying | Way::Trickling => &["stalled_requests"],
            Way::Orphans => &["dropped_orphans"],
            Way::Altering | Way::UnaskedAnswers => &["links_closed_to_attackers"],
            Way::Sketches => &["failed_decodes"],
            Way::Duplicating => &["push_suspensions"],
            _ => &[],
        };
        let is_caught_out = signs.iter().all(|&sign| report.counters.get(sign).is_some_and(|&count| count > 0));
        assert!(is_caught_out, "{way:?} attackers went unnoticed, or did nothing\n{report}");
    });
}

/// Only real processes show what these cost. This keeps the attackers working.
#[test]
fn the_costly_ways_break_no_promise_either() {
    let scenario = "network = { nodes = 4, listening = 1 }\nhostile = { share = 0.2, pace = 2, stuffed = 1000 }";
    Way::COSTLY.into_par_iter().for_each(|way| drop(passes(scenario, &[way])));
}

/// The reports of four seeds, on a node of a small network whose links are all hostile but one.
fn small_sieges(way: &str, rate: u32, duration: &str) -> Vec<Report> {
    let text = format!(
        "warm_up = '10s'\nduration = '{duration}'\nnetwork = {{ nodes = 8, listening = 0.5 }}\nnode.outbound = 32
        load = {{ rate = {rate}, skew = 0 }}\nhostile = {{ siege = true, ways = ['{way}'], pace = 1 }}"
    );
    let plans = (1..=4).into_par_iter().map(|seed| Plan::new(Scenario::parse(&text, &[]).unwrap(), seed));
    plans.map(|plan| tidewire_sim::run(plan, Machines::default(), None, |_| ())).collect()
}

#[test]
fn peers_that_answer_late_do_not_pass_for_a_thin_uplink() {
    for report in small_sieges("lying", 2000, "2s") {
        assert_eq!((report.outcome, report.answers.busy), (Outcome::Pass, 0), "{report}");
    }
}

#[test]
fn tricklers_cannot_make_a_node_take_itself_for_the_slow_one_and_wait() {
    for report in small_sieges("trickling", 4000, "10s") {
        // These take 3 to 13 s, which is not always within the promise. A node that waits takes 25 to 40.
        assert!(report.time_to_last_node.p99 < 20.0, "{report}");
    }
}

#[test]
fn one_honest_link_is_enough_in_both_directions() {
    let siege = "network = { nodes = 8, listening = 0.5 }\nnode.max_inbound = 44\nhostile = { siege = true, pace = 2 }";
    // Most of the ways from `Twins` on bring the victim transactions, so a mix without them is no easier.
    let (earlier, _) = Way::ALL.split_at(Way::ALL.iter().position(|&way| way == Way::Twins).unwrap());
    for ways in [&Way::ALL[..], earlier, &[Way::Selective]] {
        let report = passes(siege, ways);
        assert!(["victim", "chosen"].iter().all(|&promise| report.verdicts.iter().any(|it| it.promise == promise)));
    }
}

#[test]
fn strangers_that_say_that_they_are_behind_make_nobody_busy() {
    [300, 2000].into_par_iter().for_each(|rate| {
        let text = format!(
            "warm_up = '8s'\nduration = '15s'\nload.rate = {rate}\nnode.outbound = 12\nlimits.busy = 0
            network = {{ nodes = 18, listening = 0.9 }}\nhostile = {{ share = 0.2, ways = ['false-alarm'] }}"
        );
        let plan = Plan::new(Scenario::parse(&text, &[]).unwrap(), 1);
        let report = tidewire_sim::run(plan, Machines::default(), None, |_| ());
        assert_eq!((report.outcome, report.answers.busy), (Outcome::Pass, 0), "{report}");
    });
}

/// Scenarios have no pins, so it is a story that shows what this could do to one.
#[test]
fn requests_to_dial_a_listener_back_break_no_promise() {
    let scenario = Scenario::parse(include_str!("../../../scenarios/dial-backs.toml"), &[]).unwrap();
    let report = tidewire_sim::run(Plan::new(scenario, 1), Machines::default(), None, |_| ());
    assert_eq!((report.outcome, report.answers.busy), (Outcome::Pass, 0), "{report}");
}
