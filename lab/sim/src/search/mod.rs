//! A search for bugs. One seed decides a network, its load and its faults; once those end, every promise must hold.
//!
//! The rules that no fault excuses (nothing lost, nothing out of order, no wrong answer, no honest peer accused) are
//! judged throughout. Time is judged only from the end of the last fault, because until then a small network is often
//! in more pieces than any one fault explains: everything must be everywhere within 30 s, and after that the network
//! must be as quick as ever.

mod case;

use std::time::Duration;
use tidewire_scenario::report::Verdict;
use tidewire_scenario::{Outcome, Report};

use crate::protocol::Tidewire;
use crate::world::World;
pub use case::Case;

/// What is promised after a partition.
const HEAL_MAX: Duration = Duration::from_secs(30);
/// The checker's verdicts on each fault by itself. `ready` asks for what most nodes hold, and here most may be down.
const SINGLE_FAULT_VERDICTS: [&str; 5] = ["meanwhile", "heal", "fresh", "behind", "ready"];

impl Case {
    /// Runs it on this thread alone.
    pub fn run(&self) -> Report {
        let world = World::new(self.plan.clone(), self.machines.clone());
        let mut report = crate::run::run::<Tidewire>(&world, &(), 1, |_| ());
        report.verdicts.retain(|verdict| !SINGLE_FAULT_VERDICTS.contains(&verdict.promise.as_str()));

        let heal = world.checker.all_arrived_at(self.calm_from).map(|at| at - self.calm_from);
        let took = heal.map_or("never".into(), |heal| format!("{heal:.2?}"));
        report.verdicts.push(Verdict {
            promise: "heal".into(),
            kept: heal.is_some_and(|heal| heal <= HEAL_MAX),
            detail: format!("{took} from the end of the faults until everything was everywhere (limit {HEAL_MAX:?})"),
        });
        report.outcome = Outcome::of(&report.verdicts);
        report
    }
}
