//! The simulated scenarios are one program, since cargo would run several in turn, each waiting for its slowest test.

mod busy;
mod crowds;
mod growth;
mod hardships;
mod heals;
mod hostile;
mod instruments;
mod known_issues;
mod late_stamps;
mod simulation;
