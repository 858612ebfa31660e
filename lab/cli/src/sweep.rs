//! `tidewire-lab sweep`: every scenario in the simulator, over many seeds.

use anyhow::{Context, Result, ensure};
use clap::Args;
use std::cell::RefCell;
use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Mutex;
use tidewire_scenario::{Override, Report};
use tidewire_sim::sweep::{Size, Table, Variant, sweep};

use crate::sim::{Progress, parse_range};

/// At their own size, larger networks take tens of gigabytes each, and run only if they are named.
const UNNAMED_NODES_MAX: usize = 1000;

#[derive(Args)]
#[command(after_help = "The exit status is 0 if every run kept every promise, 1 if not, \
    and 2 if the sweep could not be made.")]
pub struct Flags {
    /// Scenario files [default: those in scenarios/, but for a fleet's]
    #[arg(value_name = "SCENARIO")]
    files: Vec<PathBuf>,
    /// The seeds to run: from A up to, but not including, B
    #[arg(long, value_name = "A..B", default_value = "1..4", value_parser = parse_range)]
    seeds: Range<u64>,
    /// The numbers of outbound links to run each with
    #[arg(long, value_name = "N,N", value_delimiter = ',', default_value = "8,32")]
    links: Vec<usize>,
    /// Shrink networks to this many nodes, or to as many more as their links need
    #[arg(long, value_name = "N", default_value_t = 40)]
    nodes: usize,
    /// Shrink loads to this many transactions a second, and every capacity with them
    #[arg(long, value_name = "N", default_value_t = 1000.0)]
    rate: f64,
    /// Shrink nothing
    #[arg(long, conflicts_with_all = ["nodes", "rate"])]
    own_size: bool,
    /// Change a key of every scenario before it is shrunk, like load.skew=0. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
    /// Save the table in this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Show a saved table's figures beside the new ones
    #[arg(long, value_name = "FILE")]
    against: Option<PathBuf>,
    /// How many runs to make at once, which changes no result [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

thread_local! {
    /// The arguments that replay this thread's run, for when it panics.
    static REPLAY: RefCell<String> = const { RefCell::new(String::new()) };
}

pub fn run(mut flags: Flags) -> Result<ExitCode> {
    flags.links.sort_unstable();
    flags.links.dedup();
    let scenarios = flags.scenarios()?;
    let earlier = flags.against.as_deref().map(read_table).transpose()?;
    // Made first, so that a mistyped path does not cost a whole sweep.
    let create = |path: &PathBuf| File::create(path).with_context(|| format!("cannot write {}", path.display()));
    let json = flags.json.as_ref().map(create).transpose()?;
    let threads = rayon::ThreadPoolBuilder::new().num_threads(flags.threads.map_or(0, NonZeroUsize::get));
    threads.build_global().context("cannot start the threads")?;

    let table = Table { commit: commit(), ..sweep_with_progress(&scenarios, flags.seeds) };
    for row in &table.rows {
        row.replay.iter().for_each(|arguments| println!("{}", replay_command(arguments)));
    }
    println!("\n{}", table.show(earlier.as_ref()));
    json.map(|file| serde_json::to_writer_pretty(file, &table)).transpose().context("cannot save the table")?;
    Ok(if table.has_passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Flags {
    fn scenarios(&self) -> Result<Vec<Vec<Variant>>> {
        let size = (!self.own_size).then_some(Size { nodes: self.nodes, rate: self.rate });
        let read = |file: &PathBuf| {
            let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
            Variant::all_of(file, &text, &self.set, size, &self.links).with_context(|| file.display().to_string())
        };
        if !self.files.is_empty() {
            return self.files.iter().map(read).collect();
        }
        let mut scenarios = shipped_files()?.iter().map(read).collect::<Result<Vec<_>>>()?;
        scenarios.retain(|variants| variants.iter().all(|it| it.nodes() <= UNNAMED_NODES_MAX.max(self.nodes)));
        Ok(scenarios)
    }
}

fn shipped_files() -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir("scenarios").context("cannot list scenarios/: name some files")?;
    let mut files = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    let name = |file: &PathBuf| file.file_name().unwrap_or_default().to_string_lossy().into_owned();
    files.retain(|file| name(file).ends_with(".toml") && !name(file).starts_with("fleet-"));
    files.sort_by_key(|file| file.with_extension(""));
    ensure!(!files.is_empty(), "scenarios/ has no scenario");
    Ok(files)
}

fn sweep_with_progress(scenarios: &[Vec<Variant>], seeds: Range<u64>) -> Table {
    // A release build stops at a panic, so the way to replay it cannot wait for the table.
    let usual_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        usual_hook(panic);
        REPLAY.with_borrow(|arguments| eprintln!("A panic. Replay it with: {}", replay_command(arguments)));
    }));
    let total = scenarios.iter().flatten().count() * seeds.clone().count();
    let state = Mutex::new((Progress::new(), 0));
    let table = sweep(scenarios, seeds, |variant, seed| -> Option<Report> {
        REPLAY.set(variant.replay(seed));
        let report = catch_unwind(AssertUnwindSafe(|| variant.run(seed))).ok();
        let (progress, done) = &mut *state.lock().expect("no thread panics while it prints");
        *done += 1;
        progress.show(&format!("{done} of {total} runs made, the longest first"));
        report
    });
    state.into_inner().expect("no thread panics while it prints").0.finish();
    table
}

fn replay_command(arguments: &str) -> String {
    format!("{} sim {arguments}", std::env::args().next().unwrap_or_default())
}

fn read_table(path: &Path) -> Result<Table> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_str(&text).with_context(|| format!("{} is not a sweep's table", path.display()))
}

/// What is checked out here, if this is a repository.
fn commit() -> Option<String> {
    let output = Command::new("git").args(["describe", "--always", "--dirty"]).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}
