//! `tidewire-lab sim`: a scenario in virtual time.

mod baseline;
mod search;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use std::io::{IsTerminal, Write};
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tidewire_sim::Machines;

use crate::experiment::Experiment;
pub use search::parse_range;

#[derive(Args)]
#[command(
    args_conflicts_with_subcommands = true,
    after_help = "The exit status is 0 if every promise was kept, 1 if one was broken, \
    and 2 if the run could not be made."
)]
pub struct Flags {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    experiment: Experiment,
    /// How long a node's disk takes to sync
    #[arg(long, value_name = "TIME", default_value = "2ms")]
    sync_delay: humantime::Duration,
    /// How long a node waits for a processor between its turns, on average
    #[arg(long, value_name = "TIME", default_value = "0s")]
    processor_wait: humantime::Duration,
    /// The share of the nodes whose processor can only just keep up with the load, or not quite
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    starved: f64,
    /// How wrong a node's clock may be, either way
    #[arg(long, value_name = "TIME", default_value = "0s")]
    node_clock_error: humantime::Duration,
    /// Make each node's clock jump to another such error about this often
    #[arg(long, value_name = "TIME")]
    node_clock_jumps: Option<humantime::Duration>,
    /// How many threads to use, which changes no result [default: one for each core]
    #[arg(long, value_name = "N", global = true)]
    threads: Option<NonZeroUsize>,
    #[command(flatten)]
    baseline: baseline::Flags,
}

#[derive(Subcommand)]
enum Command {
    /// Look for bugs: each seed decides a network, its load and its faults, and afterwards every promise must hold
    Search(search::Flags),
}

pub fn run(flags: Flags) -> Result<ExitCode> {
    let threads = rayon::ThreadPoolBuilder::new().num_threads(flags.threads.map_or(0, NonZeroUsize::get));
    threads.build_global().context("cannot start the threads")?;
    if let Some(Command::Search(flags)) = flags.command {
        return Ok(search::run(flags));
    }
    anyhow::ensure!((0.0..=1.0).contains(&flags.starved), "--starved must be from 0 to 1");
    let machines = Machines {
        sync_delay: flags.sync_delay.into(),
        processor_wait: flags.processor_wait.into(),
        starved: flags.starved,
        clock_error: flags.node_clock_error.into(),
        clock_jumps: flags.node_clock_jumps.map(Into::into),
        slow_disks: Vec::new(),
        netgroups: None,
    };
    Ok(flags.experiment.run(|mut plan| {
        let baseline = flags.baseline.choose(&mut plan.scenario)?;
        let (end, mut progress) = (plan.scenario.load_end().as_secs(), Progress::new());
        let report = tidewire_sim::run(plan, machines.clone(), baseline.as_ref(), |backlog| {
            let (seconds, mean, worst) = (backlog.seconds, backlog.mean, backlog.worst);
            progress.show(&format!("{seconds:>4.0} of {end} s simulated  backlog {mean:.0}, at worst {worst}"));
        });
        progress.finish();
        Ok(Some(report))
    }))
}

/// On a terminal, one line that is rewritten. In a log, a line now and then.
pub struct Progress {
    started_at: Instant,
    logged_at: Instant,
}

impl Progress {
    const LOG_EVERY: Duration = Duration::from_secs(10);

    pub fn new() -> Self {
        Self { started_at: Instant::now(), logged_at: Instant::now() }
    }

    pub fn show(&mut self, line: &str) {
        let (mut log, elapsed) = (std::io::stderr(), self.started_at.elapsed().as_secs());
        if log.is_terminal() {
            _ = write!(log, "\r\x1b[K{line}  ({elapsed} s so far)");
        } else if self.logged_at.elapsed() >= Self::LOG_EVERY {
            self.logged_at = Instant::now();
            _ = writeln!(log, "{line}  ({elapsed} s so far)");
        }
    }

    /// Makes room for a line that stays.
    fn clear(&self) {
        if std::io::stderr().is_terminal() {
            eprint!("\r\x1b[K");
        }
    }

    pub fn finish(self) {
        self.clear();
        eprintln!("Simulated in {:.1} s.", self.started_at.elapsed().as_secs_f64());
    }
}
