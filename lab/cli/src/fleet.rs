//! `tidewire-lab fleet`: a scenario on real processes on many machines.

mod local;
#[cfg(target_os = "linux")]
mod thieves;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use tidewire_scenario::fleet::{Fleet, Record, Strain};
use tidewire_scenario::{Outcome, merge};
use tidewire_testnet::{Part, Trial, read_result, run_part};

use crate::experiment::{Output, ScenarioFlags, exit_status};
use crate::testnet::MachineFlags;

#[derive(Subcommand)]
pub enum Command {
    /// Run a whole fleet on this machine, and judge it. That fits more nodes than a testnet does
    #[command(after_help = "The exit status is that of `merge`.")]
    Local(Box<local::LocalFlags>),
    /// One machine of that
    #[command(hide = true)]
    Part(local::PartFlags),
    /// Measure this machine for a few seconds, so that it can be left out if it is slow
    Trial(TrialFlags),
    /// Do this machine's part of a run. After a crash or a loss of power, the same command does the rest of it
    #[command(after_help = "It prints where the result is. The exit status is 0 if there is one, and otherwise 2.")]
    Run(Box<RunFlags>),
    /// Judge a run by its machines' results. Several runs are compared, as by --compare-outbound
    #[command(after_help = "The exit status is 0 if every promise was kept, 1 if one was broken, \
        2 if the results cannot be merged, and 3 if a machine is missing or could not keep up.")]
    Merge(MergeFlags),
    /// Name the machines that were under most strain in earlier runs, as a list for --leave-out
    Choose(ChooseFlags),
}

#[derive(Args)]
pub struct TrialFlags {
    /// How long to work the cores. The disk gets half as long again
    #[arg(long, value_name = "TIME", default_value = "3s")]
    time: humantime::Duration,
    /// Where the nodes' folders will be [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

#[derive(Args)]
pub struct RunFlags {
    #[command(flatten)]
    scenario: ScenarioFlags,
    /// The machines' names or addresses, one a line, each followed by its region unless --emulate is given
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Which of them this is, from 0. All other flags that shape the run must be the same on every machine
    #[arg(long, value_name = "N")]
    index: usize,
    /// Run without the machines at these places in the list. On them the command does nothing
    #[arg(long, value_name = "N,N", value_delimiter = ',')]
    leave_out: Vec<usize>,
    /// A number that no other run on these machines has. It names the results, and is the seed if there is no other
    #[arg(long, value_name = "N")]
    run: u32,
    /// How long after all machines are ready the load begins
    #[arg(long, value_name = "TIME", default_value = "3s")]
    lead: humantime::Duration,
    /// How long to wait for a machine that is missing, and again for one whose nodes are not ready
    #[arg(long, value_name = "TIME", default_value = "60s")]
    patience: humantime::Duration,
    /// The first of the ports that other machines must reach: three over UDP, and over TCP 16 for each node here
    #[arg(long, value_name = "PORT", default_value_t = 7600)]
    port: u16,
    /// Have the kernel hold each node to its cap and make the scenario's cuts, which takes root. Otherwise you must cut
    #[arg(long, conflicts_with = "emulate")]
    shape: bool,
    /// Make the scenario's delays, caps and partitions in a proxy, which takes over a third more CPU
    #[arg(long)]
    emulate: bool,
    /// Hold each listener to its cap over all its links together, at the price of a second proxy for each link
    #[arg(long, requires = "emulate")]
    gates: bool,
    /// Start one listener on each machine first, so that the other nodes join a running network
    #[arg(long)]
    grown: bool,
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

#[derive(Args)]
pub struct ChooseFlags {
    /// Results of earlier runs. Each machine is judged by the last that it had a part in
    #[arg(value_name = "FILE", required = true)]
    results: Vec<PathBuf>,
    /// The list of all machines
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// How many of them the next run needs
    #[arg(long, value_name = "N")]
    keep: usize,
}

impl Command {
    pub fn run(self) -> ExitCode {
        exit_status(match self {
            Self::Local(flags) => return flags.run(),
            Self::Part(flags) => flags.run(),
            Self::Trial(flags) => flags.run(),
            Self::Run(flags) => flags.run(),
            Self::Merge(flags) => flags.run(),
            Self::Choose(flags) => flags.run(),
        })
    }
}

impl TrialFlags {
    fn run(self) -> Result<Option<Outcome>> {
        println!("{}", Trial::run(self.time.into(), &self.data_dir.unwrap_or_else(std::env::temp_dir))?);
        Ok(Some(Outcome::Pass))
    }
}

impl RunFlags {
    fn run(self) -> Result<Option<Outcome>> {
        let Self { index, leave_out, run, lead, patience, port, shape, emulate, gates, grown, results, .. } = self;
        let hosts = read_hosts(&self.hosts)?;
        let is_listed = leave_out.iter().chain([&index]).all(|&place| place < hosts.len());
        ensure!(is_listed, "there are {} hosts, and their places count from 0", hosts.len());
        let kept: Vec<_> = (0..hosts.len()).filter(|place| !leave_out.contains(place)).collect();
        let Ok(machine) = kept.binary_search(&index) else { return Ok(Some(Outcome::Pass)) };
        let hosts = kept.iter().map(|&place| hosts[place].clone()).collect();
        let mut scenario = self.scenario.read(&[])?;
        scenario.seed.get_or_insert(run.into());
        let (fleet, lead, patience) = (Fleet::new(scenario, hosts, 0, !emulate)?, lead.into(), patience.into());
        let part = Part {
            fleet,
            number: run,
            machine,
            port,
            lead,
            patience,
            is_shaped: shape,
            has_gates: gates,
            is_grown: grown,
            results,
        };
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

impl ChooseFlags {
    fn run(self) -> Result<Option<Outcome>> {
        let hosts = read_hosts(&self.hosts)?;
        ensure!(self.keep <= hosts.len(), "there are only {} hosts", hosts.len());
        let records: Vec<_> = self.results.iter().map(|path| read_result(path)).collect::<Result<_>>()?;
        let strains = Strain::of_hosts(&records);
        let strain = |place: usize| hosts[place].split_whitespace().next().and_then(|name| strains.get(name));
        // One that has had no part yet counts as the median.
        let size = |place| strain(place).map_or(0.0, |strain| strain.size());
        let mut places: Vec<_> = (0..hosts.len()).collect();
        places.sort_by(|&one, &other| size(other).total_cmp(&size(one)));
        places.truncate(hosts.len() - self.keep);
        for &place in &places {
            eprintln!("{}: {}", hosts[place], strain(place).map_or("not measured".into(), Strain::to_string));
        }
        println!("{}", places.iter().map(usize::to_string).collect::<Vec<_>>().join(","));
        Ok(Some(Outcome::Pass))
    }
}

fn read_hosts(path: &Path) -> Result<Vec<String>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.lines().filter(|line| !line.trim().is_empty()).map(String::from).collect())
}
