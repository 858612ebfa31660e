//! Runs a scenario on real node processes without root: on this machine, or with [`run_part`] on many.
//!
//! Everything is done to the nodes from outside. They dial each other through SOCKS5 ports of this process, where
//! latency, caps and partitions are applied and bytes are counted; clients use their HTTP API; and faults are signals.
//! On many machines they may dial directly instead, and leave the rest to the real network and the kernel.
//! Only a faulty disk or clock has to be inside the process: see [`start_faulty_node`].

mod abuse;
mod counters;
mod faults;
mod faulty;
mod fleet;
mod hostile;
mod load;
mod local;
mod machine;
mod node;
mod playground;
mod ports;
mod progress;
mod run;
mod setup;
mod wan;
mod watch;

use anyhow::{Context, Result};
use std::sync::Arc;
use tempfile::TempDir;
use tidewire_scenario::{Plan, Report};

pub use faulty::start_faulty_node;
pub use fleet::{Part, Trial, read_result, run_part};
pub use hostile::start_hostile_node;
pub use node::Programs;
pub use setup::Options;

/// Runs a plan, showing progress on standard error. Returns `None` if a signal interrupts it.
///
/// However it ends, the nodes are stopped and their folders removed.
pub fn run(plan: Plan, options: &Options) -> Result<Option<Report>> {
    let folder = make_folder(&plan, options)?;
    setup::drive(async |wires| local::run(Arc::new(plan), &options.programs, folder.path(), wires).await)
}

/// Runs a plan's nodes and its rate until a signal comes, and serves a page to play with them at this port of loopback.
pub fn play(mut plan: Plan, options: &Options, port: u16) -> Result<()> {
    // The pools grow until the first transactions expire.
    plan.scenario.duration = plan.scenario.node.ttl + plan.scenario.node.max_clock_error;
    let folder = make_folder(&plan, options)?;
    setup::drive(async |wires| playground::run(Arc::new(plan), &options.programs, folder.path(), wires, port).await)?;
    Ok(())
}

fn make_folder(plan: &Plan, options: &Options) -> Result<TempDir> {
    setup::check_room(plan, plan.topology.machines(), &options.data_dir)?;
    let folder =
        tempfile::Builder::new().prefix("tidewire-").disable_cleanup(options.keep).tempdir_in(&options.data_dir);
    let folder = folder.with_context(|| format!("cannot make a folder in {}", options.data_dir.display()))?;
    if options.keep {
        eprintln!("The nodes' folders and logs will stay in {}", folder.path().display());
    }
    Ok(folder)
}
