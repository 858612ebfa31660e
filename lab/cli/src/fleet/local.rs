//! `tidewire-lab fleet local`: a fleet whose machines are addresses of this one's loopback interface.
//!
//! No byte passes through the harness, and it follows only a sample, so far more nodes fit than in a `testnet`. Each machine
//! is a process of its own, with the usual limits on ports and open files.

use anyhow::{Context, Result, ensure};
use clap::Args;
use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::Duration;
use tidewire_scenario::fleet::Fleet;
use tidewire_scenario::{Latency, Outcome, Plan, Report, merge};
use tidewire_testnet::{Options, Part, read_result, run_part};

use crate::experiment::Experiment;
use crate::testnet::MachineFlags;

/// Their ports must fit below those of the APIs.
const NODES_PER_MACHINE: usize = 200;
const PORT: u16 = 7600;
const LEAD: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct LocalFlags {
    #[command(flatten)]
    experiment: Experiment,
    /// Make the scenario's delays, caps and partitions in a proxy, which takes over a third more CPU. Otherwise there are none
    #[arg(long)]
    emulate: bool,
    /// Split the cores among as many machines as there are figures, and take that percentage of each one's time away, as on rented machines
    #[arg(long, value_name = "PERCENT,…", value_delimiter = ',', value_parser = clap::value_parser!(u8).range(0..100))]
    stolen: Vec<u8>,
    #[command(flatten)]
    machine: MachineFlags,
}

#[derive(Args)]
pub struct PartFlags {
    /// The fleet as JSON. The result is left beside it
    fleet: PathBuf,
    index: usize,
    run: u32,
    #[arg(long)]
    stolen: Option<u8>,
    #[command(flatten)]
    machine: MachineFlags,
}

impl LocalFlags {
    pub fn run(self) -> ExitCode {
        self.experiment.run(|plan| run_all(plan, self.emulate, &self.stolen, &self.machine.options()?))
    }
}

impl PartFlags {
    pub fn run(self) -> Result<Option<Outcome>> {
        let part = Part {
            fleet: serde_json::from_slice(&fs::read(&self.fleet)?)?,
            number: self.run,
            machine: self.index,
            port: PORT,
            lead: LEAD,
            patience: PATIENCE,
            is_shaped: false,
            has_gates: false,
            is_grown: false,
            results: self.fleet.with_file_name(""),
        };
        if let Some(percent) = self.stolen {
            #[cfg(target_os = "linux")]
            super::thieves::confine(self.index, part.fleet.hosts.len(), f64::from(percent) / 100.0)?;
        }
        let result = run_part(&part, &self.machine.options()?)?;
        Ok(result.inspect(|path| println!("{}", path.display())).map(|_| Outcome::Pass))
    }
}

fn run_all(
    Plan { mut scenario, .. }: Plan,
    emulates: bool,
    stolen: &[u8],
    options: &Options,
) -> Result<Option<Report>> {
    // Its port keeps other runs off these addresses.
    let claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    let [high, low] = claim.local_addr()?.port().to_be_bytes();
    let machines = scenario.network.nodes.div_ceil(NODES_PER_MACHINE);
    ensure!(
        stolen.is_empty() || stolen.len() >= machines,
        "--stolen needs at least {machines} figures for so many nodes"
    );
    let machines = machines.max(stolen.len());
    let last =
        u8::try_from(machines).ok().filter(|&it| it < u8::MAX).context("one machine cannot run so many nodes")?;
    let hosts = (1..=last).map(|host| Ipv4Addr::new(127, high, low, host).to_string()).collect();
    if !emulates {
        ensure!(!scenario.faults.iter().any(|it| it.kind.cuts_links()), "a partition or an outage needs --emulate");
        scenario.network.latency = Latency::Local;
    }
    let (folder, run) = (tempfile::tempdir()?, claim.local_addr()?.port().into());
    let fleet = folder.path().join("fleet.json");
    fs::write(&fleet, serde_json::to_vec(&Fleet::new(scenario, hosts, 0, !emulates)?)?)?;

    let parts = (0..machines)
        .map(|index| launch(&fleet, index, run, stolen.get(index), options))
        .collect::<Result<Vec<_>>>()?;
    // All are waited for, so that none is left running.
    let outputs = Vec::from_iter(parts.into_iter().map(Child::wait_with_output));
    let mut records = Vec::new();
    for (index, output) in outputs.into_iter().enumerate() {
        let output = output?;
        let log = fs::read_to_string(log_of(&fleet, index)).unwrap_or_default();
        ensure!(output.status.success(), "machine {index} has no result. {}", log.lines().last().unwrap_or_default());
        records.push(read_result(Path::new(String::from_utf8(output.stdout)?.trim_end()))?);
    }
    Ok(Some(merge(&records)?))
}

/// The first machine shows its progress.
fn launch(fleet: &Path, index: usize, run: u32, stolen: Option<&u8>, options: &Options) -> Result<Child> {
    let progress = if index == 0 { Stdio::inherit() } else { fs::File::create(log_of(fleet, index))?.into() };
    let mut command = Command::new(&options.programs.lab);
    command.args(["fleet", "part"]).arg(fleet).args([index.to_string(), run.to_string()]);
    command.arg("--binary").arg(&options.programs.node).arg("--data-dir").arg(&options.data_dir);
    command.args(stolen.map(|percent| format!("--stolen={percent}")));
    command.args(options.keep.then_some("--keep")).stdout(Stdio::piped()).stderr(progress);
    command.spawn().with_context(|| format!("cannot start machine {index}"))
}

fn log_of(fleet: &Path, index: usize) -> PathBuf {
    fleet.with_file_name(format!("{index}.log"))
}
