//! `tidewire-lab fleet`: a scenario on real processes on many machines.

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use tidewire_scenario::fleet::{Fleet, Record};
use tidewire_scenario::{Outcome, merge};
use tidewire_testnet::{Part, read_result, run_part};

use crate::experiment::{Output, ScenarioFlags, exit_status};
use crate::testnet::MachineFlags;

#[derive(Subcommand)]
pub enum Command {
    /// Do this machine's part of a run. After a crash or a loss of power, the same command does the rest of it
    #[command(after_help = "It prints where the result is. The exit status is 0 if there is one, and otherwise 2.")]
    Run(Box<RunFlags>),
    /// Judge a run by its machines' results. Several runs are compared, as by --compare-outbound
    #[command(after_help = "The exit status is 0 if every promise was kept, 1 if one was broken, \
        2 if the results cannot be merged, and 3 if a machine is missing or could not keep up.")]
    Merge(MergeFlags),
}

#[derive(Args)]
pub struct RunFlags {
    #[command(flatten)]
    scenario: ScenarioFlags,
    /// The machines' names or addresses, one a line
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Which of them this is, from 0. All other flags that shape the run must be the same on every machine
    #[arg(long, value_name = "N")]
    index: usize,
    /// When the load begins, in seconds since 1970
    #[arg(long, value_name = "SECONDS")]
    start: u32,
    /// How long before that the nodes are started, to find their links
    #[arg(long, value_name = "TIME", default_value = "12s")]
    lead: humantime::Duration,
    /// The first of the ports that other machines must reach: this one over UDP, and over TCP one for each node here
    #[arg(long, value_name = "PORT", default_value_t = 7500)]
    port: u16,
    /// Leave the scenario's partitions to someone else, who makes them in the real network at the same times
    #[arg(long)]
    real_partitions: bool,
    /// Hold each listener to its cap over all its links together, at the price of a second proxy for each link
    #[arg(long)]
    gates: bool,
    /// Where to write the result, and the notes that outlast a loss of power. Best not on the nodes' disk
    #[arg(long, value_name = "DIR", default_value = ".")]
    results: PathBuf,
    #[command(flatten)]
    machine: MachineFlags,
}

#[derive(Args)]
pub struct MergeFlags {
    /// The machines' results
    #[arg(value_name = "FILE", required = true)]
    results: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

impl Command {
    pub fn run(self) -> ExitCode {
        exit_status(match self {
            Self::Run(flags) => flags.run(),
            Self::Merge(flags) => flags.run(),
        })
    }
}

impl RunFlags {
    fn run(self) -> Result<Option<Outcome>> {
        let Self { index, start, lead, port, real_partitions, gates, results, .. } = self;
        let hosts = fs::read_to_string(&self.hosts).with_context(|| format!("cannot read {}", self.hosts.display()))?;
        let hosts = hosts.split_whitespace().map(String::from).collect();
        let fleet = Fleet::new(self.scenario.read(&[])?, hosts, 1000 * u64::from(start), real_partitions)?;
        let part = Part { fleet, machine: index, port, lead: lead.into(), has_gates: gates, results };
        let Some(result) = run_part(&part, &self.machine.options()?)? else { return Ok(None) };
        println!("{}", result.display());
        Ok(Some(Outcome::Pass))
    }
}

impl MergeFlags {
    fn run(self) -> Result<Option<Outcome>> {
        let mut by_start: BTreeMap<_, Vec<Record>> = BTreeMap::new();
        for path in &self.results {
            let record = read_result(path)?;
            by_start.entry(record.fleet.epoch_ms).or_default().push(record);
        }
        let mut runs: Vec<_> = by_start.into_values().collect();
        runs.sort_by_key(|records| records[0].fleet.scenario.node.outbound);
        self.output.conclude(runs.iter().map(|records| Ok(Some(merge(records)?))))
    }
}
