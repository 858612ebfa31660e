//! Runs a scenario on real node processes without root: on this machine, or with [`run_part`] on many.
//!
//! Everything is done to the nodes from outside. They dial each other through SOCKS5 ports of this process, where
//! latency, caps and partitions are applied and bytes are counted; clients use their HTTP API; and faults are signals.
//! Only a faulty disk or clock has to be inside the process: see [`start_faulty_node`].

mod abuse;
mod counters;
mod faults;
mod faulty;
mod fleet;
mod hostile;
mod load;
mod machine;
mod node;
mod ports;
mod progress;
mod run;
mod wan;
mod watch;

use anyhow::{Context, Result};
use std::path::PathBuf;
use std::sync::Arc;
use tidewire_scenario::{Plan, Report};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};

pub use faulty::start_faulty_node;
pub use fleet::{Part, read_result, run_part};
pub use hostile::start_hostile_node;
pub use node::Programs;

/// What a run needs to know about this machine.
#[derive(Debug, Clone)]
pub struct Options {
    /// What the nodes run.
    pub programs: Programs,
    /// Where to make the run's folder.
    pub data_dir: PathBuf,
    /// Leave that folder behind, with each node's data, log and last metrics.
    pub keep: bool,
}

/// Runs a plan, showing progress on standard error. Returns `None` if a signal interrupts it.
///
/// However it ends, the nodes are stopped and their folders removed.
pub fn run(plan: Plan, options: &Options) -> Result<Option<Report>> {
    machine::check_room(&plan, plan.topology.machines(), &options.data_dir)?;
    let folder =
        tempfile::Builder::new().prefix("tidewire-").disable_cleanup(options.keep).tempdir_in(&options.data_dir);
    let folder = folder.with_context(|| format!("cannot make a folder in {}", options.data_dir.display()))?;
    if options.keep {
        eprintln!("The nodes' folders and logs will stay in {}", folder.path().display());
    }
    drive(async |wires| run::run(Arc::new(plan), &options.programs, folder.path(), wires).await)
}

/// Does a run's work, unless a signal interrupts it. The nodes are gone when it returns.
fn drive<T>(work: impl AsyncFnOnce(&Handle) -> Result<T>) -> Result<Option<T>> {
    machine::take_precedence();
    // The wires have threads of their own, so that a burst of checking cannot delay a message.
    let (wires, harness) = (runtime("wan")?, runtime("harness")?);
    harness.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hang_up = signal(SignalKind::hangup())?;
        tokio::select! {
            outcome = work(wires.handle()) => outcome.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            _ = hang_up.recv() => Ok(None),
        }
    })
}

fn runtime(name: &str) -> std::io::Result<Runtime> {
    let threads = (std::thread::available_parallelism()?.get() / 4).clamp(1, 8);
    Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build()
}
