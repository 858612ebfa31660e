//! Processors that carry a network with 8 links must carry it with 32.

use tidewire_scenario::{Override, Plan, Scenario};
use tidewire_sim::Machines;

/// `journal/decisions/crowds.md`.
#[test]
fn a_crowded_network_with_32_links_gets_over_a_pause_of_half_its_nodes() {
    let shrunk =
        "network.nodes=60 network.listening=0.6 network.cores=0.025 load.rate=1000 warm_up='10s' duration='18s'";
    let changes: Vec<Override> = shrunk.split(' ').map(|it| it.parse().unwrap()).collect();
    let scenario = Scenario::parse(include_str!("../../../scenarios/crowded.toml"), &changes).unwrap();
    let report = tidewire_sim::run(Plan::new(scenario, 1), Machines::default(), None, |_| ());
    assert!(report.verdicts.iter().all(|it| it.kept), "{report}");
}
