//! What `testnet`, `fleet` and `sim` share: from flags to a scenario, and from its report to an exit status.

use anyhow::{Context, Result, ensure};
use clap::Args;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use tidewire_scenario::{Comparison, Outcome, Override, Plan, Report, Scenario};

const DEFAULT_SCENARIO: &str = include_str!("../../../scenarios/default.toml");

/// One run of a scenario, or several to compare.
#[derive(Args)]
pub struct Experiment {
    #[command(flatten)]
    pub scenario: ScenarioFlags,
    /// Run once with each of these numbers of outbound links, from one seed, and judge how overhead grows
    #[arg(long, value_name = "N,N", value_delimiter = ',', conflicts_with = "outbound")]
    compare_outbound: Vec<usize>,
    #[command(flatten)]
    output: Output,
}

/// Where reports go, beside the terminal.
#[derive(Args)]
pub struct Output {
    /// Write the report to this file too, as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Write it to this file as a page with charts, which needs nothing else to be read
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

/// Names a scenario and changes it.
#[derive(Args)]
pub struct ScenarioFlags {
    /// A scenario file [default: a minute's run that suits a laptop]
    #[arg(value_name = "SCENARIO")]
    file: Option<PathBuf>,
    /// How many nodes to run
    #[arg(long, value_name = "N")]
    nodes: Option<u32>,
    /// How many links each node dials
    #[arg(long, value_name = "N")]
    outbound: Option<u32>,
    /// New transactions a second
    #[arg(long, value_name = "N")]
    rate: Option<f64>,
    /// How long to measure, written like 90s or 5m
    #[arg(long, value_name = "TIME")]
    duration: Option<humantime::Duration>,
    /// How long the load runs before that
    #[arg(long, value_name = "TIME")]
    warm_up: Option<humantime::Duration>,
    /// Decides the topology, the load and the faults [default: a fresh one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Change any key of the scenario, like node.upstream=3 or fault=[]. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

impl ScenarioFlags {
    pub fn read(&self, more: &[Override]) -> Result<Scenario> {
        self.read_or(DEFAULT_SCENARIO, more)
    }

    /// With this text in place of a file, if none is named.
    pub fn read_or(&self, default: &str, more: &[Override]) -> Result<Scenario> {
        let shorthands = [
            self.nodes.map(|nodes| Override::new("network.nodes", nodes)),
            self.outbound.map(|outbound| Override::new("node.outbound", outbound)),
            self.rate.map(|rate| Override::new("load.rate", rate)),
            self.duration.map(|duration| Override::new("duration", duration)),
            self.warm_up.map(|warm_up| Override::new("warm_up", warm_up)),
            self.seed.map(|seed| Override::new("seed", seed)),
        ];
        let overrides: Vec<_> = shorthands.iter().flatten().chain(&self.set).chain(more).cloned().collect();
        let Some(path) = &self.file else {
            return Scenario::parse(default, &overrides).context("the default scenario");
        };
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Scenario::parse(&text, &overrides).with_context(|| path.display().to_string())
    }
}

impl Experiment {
    /// Has `drive` carry out each run, and prints the reports. It returns `None` if it is interrupted.
    pub fn run(mut self, mut drive: impl FnMut(Plan) -> Result<Option<Report>>) -> ExitCode {
        let run = |plan: Plan| {
            let command = command_that_repeats(plan.seed);
            Ok(drive(plan)?.map(|report| Report { command, ..report }))
        };
        exit_status(self.plans().and_then(|plans| self.output.conclude(plans.into_iter().map(run))))
    }

    /// One plan, or one for each number of links to compare.
    fn plans(&mut self) -> Result<Vec<Plan>> {
        let plan = Plan::draw(self.scenario.read(&[])?);
        if self.compare_outbound.is_empty() {
            return Ok(vec![plan]);
        }
        self.compare_outbound.sort_unstable();
        self.compare_outbound.dedup();
        ensure!(self.compare_outbound.len() > 1, "--compare-outbound needs two different numbers, like 8,32");
        let with = |outbound| {
            let plan = Plan::new(self.scenario.read(&[Override::new("node.outbound", outbound)])?, plan.seed);
            ensure!(
                plan.scenario.has_room(plan.links_possible()),
                "{outbound} outbound links need {} listeners, and this network has {}, so a comparison would show \
                 nothing. Raise --nodes, network.listening or node.max_inbound",
                plan.scenario.listeners_needed(),
                plan.topology.listeners().filter(|&node| node < plan.topology.nodes()).count(),
            );
            Ok(plan)
        };
        self.compare_outbound.iter().map(with).collect()
    }
}

impl Output {
    /// Prints each report as it comes, and compares them if there are several. `None` is an interruption.
    pub fn conclude(&self, runs: impl Iterator<Item = Result<Option<Report>>>) -> Result<Option<Outcome>> {
        // Made first, so that a mistyped path does not cost a whole run.
        let create = |path: &PathBuf| File::create(path).with_context(|| format!("cannot write {}", path.display()));
        let json = self.json.as_ref().map(create).transpose()?;
        let html = self.html.as_ref().map(create).transpose()?;

        let mut reports = Vec::new();
        for run in runs {
            let Some(report) = run? else { return Ok(None) };
            println!("\n{report}\n");
            reports.push(report);
        }
        let (outcome, text) = match &reports[..] {
            [report] => (report.outcome, serde_json::to_string_pretty(report)?),
            _ => {
                let comparison = Comparison::new(reports.clone());
                println!("{comparison}");
                (comparison.outcome, serde_json::to_string_pretty(&comparison)?)
            }
        };
        json.map(|mut file| writeln!(file, "{text}")).transpose().context("cannot write the JSON report")?;
        if let Some(mut file) = html {
            file.write_all(tidewire_charts::page(&reports)?.as_bytes()).context("cannot write the HTML report")?;
        }
        Ok(Some(outcome))
    }
}

/// This process's command line, with its seed spelt out, and without the flags that change no result.
fn command_that_repeats(seed: u64) -> Option<String> {
    let mut given = std::env::args_os().skip(1).map(|word| word.to_string_lossy().into_owned());
    let mut words = vec!["tidewire-lab".to_owned()];
    while let Some(word) = given.next() {
        let flag = word.split_once('=').map_or(&*word, |(flag, _)| flag);
        if !["--json", "--html", "--threads", "--seed"].contains(&flag) {
            // Quotes around `8,32` and `load.rate=700` would only be noise.
            let is_plain = !word.is_empty() && word.chars().all(|it| it.is_alphanumeric() || "-_./,=".contains(it));
            words.push(if is_plain { word } else { shlex::try_quote(&word).ok()?.into_owned() });
        } else if flag == word {
            given.next();
        }
    }
    Some(format!("{} --seed {seed}", words.join(" ")))
}

/// Says why if it is not 0, 1 or 3.
pub fn exit_status(outcome: Result<Option<Outcome>>) -> ExitCode {
    ExitCode::from(match outcome {
        Ok(Some(Outcome::Pass)) => 0,
        Ok(Some(Outcome::Fail)) => 1,
        Err(error) => {
            eprintln!("error: {error:#}");
            2
        }
        Ok(Some(Outcome::Cramped | Outcome::Overloaded | Outcome::Incomplete)) => 3,
        Ok(None) => {
            eprintln!("\nInterrupted. The nodes are stopped.");
            130
        }
    })
}
