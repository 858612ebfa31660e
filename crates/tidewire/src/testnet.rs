//! `tidewire testnet`: a scenario on real processes.

use anyhow::{Context, Result};
use clap::Args;
use std::path::PathBuf;
use std::process::ExitCode;
use tidewire_testnet::Options;

use crate::experiment::Experiment;

#[derive(Args)]
#[command(after_help = "The exit status is 0 if every promise was kept, 1 if one was broken, \
    2 if the run could not be made, and 3 if this machine could not keep up with it.")]
pub struct Flags {
    #[command(flatten)]
    experiment: Experiment,
    #[command(flatten)]
    machine: MachineFlags,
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
    /// The build of tidewire that the nodes run [default: this one]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
}

pub fn run(Flags { experiment, machine }: Flags) -> ExitCode {
    experiment.run(|plan| tidewire_testnet::run(plan, &machine.options()?))
}

impl MachineFlags {
    pub fn options(&self) -> Result<Options> {
        let binary = self.binary.clone().map_or_else(std::env::current_exe, Ok);
        Ok(Options {
            binary: binary.context("cannot find this program's own file")?,
            data_dir: self.data_dir.clone().unwrap_or_else(std::env::temp_dir),
            keep: self.keep,
        })
    }
}
