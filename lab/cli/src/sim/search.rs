//! `tidewire-lab sim search`: many seeds side by side, or one in full.

use clap::Args;
use rayon::prelude::*;
use std::cell::Cell;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::Mutex;
use tidewire_scenario::{Outcome, Report};
use tidewire_sim::search::Case;

use super::Progress;
use crate::experiment::{Output, exit_status};

#[derive(Args)]
#[command(mut_group("Output", |flags| flags.requires("seed")))]
pub struct Flags {
    /// The seeds to try: from A up to, but not including, B
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = parse_range)]
    seeds: Range<u64>,
    /// Replay one seed, and show all that it drew and its whole report
    #[arg(long, value_name = "N", conflicts_with = "seeds")]
    seed: Option<u64>,
    #[command(flatten)]
    output: Output,
}

thread_local! {
    /// The seed that this thread is trying, for when it panics.
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

pub fn run(flags: Flags) -> ExitCode {
    match flags.seed {
        Some(seed) => exit_status(flags.output.conclude([seed].into_iter().map(|seed| Ok(Some(replay(seed)))))),
        None if search(flags.seeds) => ExitCode::SUCCESS,
        None => ExitCode::FAILURE,
    }
}

fn replay(seed: u64) -> Report {
    let case = Case::draw(seed);
    println!("{case}");
    Report { command: Some(replay_command(seed)), ..case.run() }
}

fn search(seeds: Range<u64>) -> bool {
    let usual_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        usual_hook(panic);
        SEED.get().into_iter().for_each(|seed| println!("A panic. Replay it with: {}", replay_command(seed)));
    }));
    let total = seeds.end - seeds.start;
    let state = Mutex::new((Progress::new(), 0, 0));
    seeds.par_bridge().for_each(|seed| {
        SEED.set(Some(seed));
        let report = Case::draw(seed).run();
        let (progress, tried, failed) = &mut *state.lock().expect("no thread panics while it prints");
        *tried += 1;
        if report.outcome != Outcome::Pass {
            *failed += 1;
            progress.clear();
            println!("{}", replay_command(seed));
            report.verdicts.iter().filter(|verdict| !verdict.kept).for_each(|verdict| println!("  {verdict}"));
        }
        progress.show(&format!("{tried} of {total} seeds tried, {failed} failed"));
    });
    let (progress, _, failed) = state.into_inner().expect("no thread panics while it prints");
    progress.finish();
    println!("{} of {total} seeds passed.", total - failed);
    failed == 0
}

fn replay_command(seed: u64) -> String {
    format!("tidewire-lab sim search --seed {seed}")
}

pub fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.filter(|range: &Range<u64>| !range.is_empty()).ok_or("write it like 0..10000, the lower number first")
}
