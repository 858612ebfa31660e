//! Processors that carry a load must go on doing so with 32 links, and after a hiccup.

use tidewire_scenario::{Override, Plan, Scenario};
use tidewire_sim::Machines;

/// `journal/decisions/the-mark.md`.
#[test]
fn a_crowded_network_with_32_links_gets_over_a_pause_of_half_its_nodes() {
    let shrunk =
        "network.nodes=60 network.listening=0.6 network.cores=0.025 load.rate=1000 warm_up='10s' duration='18s'";
    let changes: Vec<Override> = shrunk.split(' ').map(|it| it.parse().unwrap()).collect();
    let scenario = Scenario::parse(include_str!("../../../scenarios/crowded.toml"), &changes).unwrap();
    let report = tidewire_sim::run(Plan::new(scenario, 1), Machines::default(), None, |_| ());
    assert!(report.verdicts.iter().all(|it| it.kept), "{report}");
}

/// A known issue: `journal/bugs/open/T160-surge-short-of-processor-time.md`. Without the fault, nobody is turned away.
/// The first seed is close to the limit, so that any change of timing decides it anew.
#[test]
#[should_panic(expected = "BROKEN  busy")]
fn processors_that_carry_a_surge_should_get_over_a_shortage() {
    [1, 2, 5].into_iter().for_each(|seed| get_over_a_shortage(0.3, seed));
}

#[test]
#[should_panic(expected = "BROKEN  busy")]
fn they_should_get_over_one_that_is_twice_as_deep() {
    get_over_a_shortage(0.15, 1);
}

fn get_over_a_shortage(degree: f64, seed: u64) {
    let shrunk = format!(
        "network.cores=0.09 load.warm_up_rate=2000 load.rate=10000 duration='20s' \
         fault=[{{kind='slow-cpu',at='6s',lasting='5s',share=1.0,degree={degree}}}]"
    );
    let changes: Vec<Override> = shrunk.split(' ').map(|it| it.parse().unwrap()).collect();
    let scenario = Scenario::parse(include_str!("../../../scenarios/surge.toml"), &changes).unwrap();
    let report = tidewire_sim::run(Plan::new(scenario, seed), Machines::default(), None, |_| ());
    assert!(report.verdicts.iter().all(|it| it.kept || it.promise != "complete"), "something never arrived");
    assert!(report.verdicts.iter().all(|it| it.kept || it.promise != "busy"), "{report}");
}
