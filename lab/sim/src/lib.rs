//! Runs a scenario on the very protocol code that the node runs, in virtual time.
//!
//! The same plan gives the same report on any number of threads. `docs/simulator.md` says what is modelled.
//!
//! | Module     | Stands in for                                                             |
//! |------------|---------------------------------------------------------------------------|
//! | `run`      | the harness: it carries the clients' submissions, samples, and reports    |
//! | `engine`   | time: it runs all hosts side by side, one short window after another      |
//! | `host`     | a machine, whose process can be paused, killed and started again          |
//! | `processor`| the other work on a machine, for which its process has to wait            |
//! | `network`  | TCP, the encrypted transport, and the machine's connection to the world   |
//! | `pool`     | the store, at four bytes a transaction over one `catalog` for all nodes   |
//! | `protocol` | nothing: it is what a host runs, Tidewire, `hostile` or a `baseline`      |

#![warn(clippy::iter_over_hash_type)]

mod agenda;
mod annex;
mod baseline;
mod catalog;
#[cfg(test)]
mod defects;
mod engine;
mod host;
mod hostile;
mod linking;
mod network;
mod pool;
mod processor;
mod protocol;
mod run;
pub mod search;
mod spies;
pub mod sweep;
mod world;

use std::time::Duration;
use tidewire_protocol::Room;
use tidewire_scenario::report::Backlog;
use tidewire_scenario::{Plan, Report};

pub use baseline::{Baseline, Erlay};

/// What a simulation can do to the nodes' machines, and a network of processes on one machine cannot.
#[derive(Debug, Clone, PartialEq)]
pub struct Machines {
    /// How long a disk takes to sync.
    pub sync_delay: Duration,
    /// How long a process that has had its turn waits for the next, on average. Some machines are busier than others.
    pub processor_wait: Duration,
    /// The share of the nodes whose processor can only just keep up with the load, or not quite.
    pub starved: f64,
    /// How wrong a node's wall clock may be, either way.
    pub clock_error: Duration,
    /// About how often each clock jumps to another error, if ever.
    pub clock_jumps: Option<Duration>,
    /// When disks fall behind.
    pub slow_disks: Vec<SlowDisk>,
    /// How many /16s they share, with at most 256 in each. Otherwise each has its own.
    pub netgroups: Option<usize>,
}

/// A spell in which a node's disk has fallen so far behind that its pool turns transactions away.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct SlowDisk {
    pub node: usize,
    pub from: Duration,
    pub until: Duration,
    pub room: Room,
}

impl Default for Machines {
    fn default() -> Self {
        Self {
            sync_delay: Duration::from_millis(2),
            processor_wait: Duration::ZERO,
            starved: 0.0,
            clock_error: Duration::ZERO,
            clock_jumps: None,
            slow_disks: Vec::new(),
            netgroups: None,
        }
    }
}

/// Runs a plan on Tidewire, or else on a baseline, with the threads of the current [`rayon`] pool.
///
/// `progress` is called about once a virtual second.
pub fn run(plan: Plan, machines: Machines, baseline: Option<&Baseline>, progress: impl FnMut(Backlog)) -> Report {
    let (world, threads) = (world::World::new(plan, machines), rayon::current_num_threads());
    match baseline {
        None => run_tidewire(&world, threads, progress),
        Some(baseline) => run::run::<baseline::Node>(&world, baseline, threads, progress),
    }
}

fn run_tidewire(world: &world::World, threads: usize, progress: impl FnMut(Backlog)) -> Report {
    if world.plan.scenario.hostile.is_present() {
        run::run::<hostile::Either>(world, &(), threads, progress)
    } else {
        run::run::<protocol::Tidewire>(world, &(), threads, progress)
    }
}
