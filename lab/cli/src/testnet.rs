//! `tidewire-lab testnet`: a scenario on real processes.

use anyhow::{Context, Result, ensure};
use clap::Args;
use std::path::PathBuf;
use std::process::ExitCode;
use tidewire_scenario::Plan;
use tidewire_testnet::{Options, Programs};

use crate::experiment::{Experiment, exit_status};

const PLAYGROUND: &str = include_str!("../playground.toml");

#[derive(Args)]
#[command(after_help = "The exit status is 0 if every promise was kept, 1 if one was broken, \
    2 if the run could not be made, and 3 if this machine could not keep up with it.")]
pub struct Flags {
    #[command(flatten)]
    experiment: Experiment,
    #[command(flatten)]
    machine: MachineFlags,
    /// Leave the network running, with a page on which to send payments, cut and heal it, and kill nodes
    #[arg(long, conflicts_with_all = ["compare_outbound", "json", "html", "duration", "warm_up"])]
    play: bool,
    /// Where on 127.0.0.1 to serve that page. With 0, the system picks
    #[arg(long, value_name = "PORT", default_value_t = 7480, requires = "play")]
    port: u16,
}

/// How to run nodes on this machine.
#[derive(Args)]
pub struct MachineFlags {
    /// Where to make the nodes' folders [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Leave those folders behind, with each node's log and last metrics
    #[arg(long)]
    keep: bool,
    /// The build of tidewire that sound nodes run [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
}

pub fn run(Flags { experiment, machine, play, port }: Flags) -> ExitCode {
    if play {
        let plan = experiment.scenario.read_or(PLAYGROUND, &[]).map(Plan::draw);
        let played = plan.and_then(|plan| tidewire_testnet::play(plan, &machine.options()?, port));
        return played.map_or_else(|error| exit_status(Err(error)), |()| ExitCode::SUCCESS);
    }
    experiment.run(|plan| tidewire_testnet::run(plan, &machine.options()?))
}

impl MachineFlags {
    pub fn options(&self) -> Result<Options> {
        let lab = std::env::current_exe().context("cannot find this program's own file")?;
        let node = self.binary.clone().unwrap_or_else(|| lab.with_file_name("tidewire"));
        ensure!(
            self.binary.is_some() || node.exists(),
            "there is no {}. `cargo build --release` builds it beside this program, or --binary names another",
            node.display()
        );
        Ok(Options {
            programs: Programs { node, lab },
            data_dir: self.data_dir.clone().unwrap_or_else(std::env::temp_dir),
            keep: self.keep,
        })
    }
}
