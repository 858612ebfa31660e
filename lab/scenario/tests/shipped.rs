//! The scenario files that come with Tidewire.

use std::fs;
use tidewire_scenario::{Plan, Scenario};

#[test]
fn every_shipped_scenario_can_be_planned() {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    for path in files.map(|file| file.unwrap().path()) {
        let scenario = Scenario::parse(&fs::read_to_string(&path).unwrap(), &[]);
        let plan = Plan::new(scenario.unwrap_or_else(|error| panic!("{}: {error}", path.display())), 1);
        assert!(plan.episodes.len() >= plan.scenario.faults.len(), "{}: a fault never happens", path.display());
    }
}
