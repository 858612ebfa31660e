//! Many scenarios, each at several numbers of links and over many seeds, boiled down to a line apiece.
//!
//! A [`Variant`] is a scenario file with the changes that fit it to a size and a number of links. The changes are
//! ordinary overrides, so `sim` replays any run of a sweep to the byte.

mod fit;
mod table;

use rayon::prelude::*;
use std::ops::Range;
use std::path::{Path, PathBuf};
use tidewire_scenario::{Comparison, Override, Plan, Report, Scenario, ScenarioError};

use crate::Machines;
use crate::world::World;
pub use fit::Size;
pub use table::{Row, Table};

/// One scenario at one number of links.
#[derive(Debug, Clone)]
pub struct Variant {
    file: PathBuf,
    changes: Vec<Override>,
    scenario: Scenario,
}

impl Variant {
    /// The scenario in `text` at each number of `links`, fewest first. Without a `size` it keeps its own.
    ///
    /// `changes` are made to the scenario as written, before it is fitted.
    pub fn all_of(
        file: &Path,
        text: &str,
        changes: &[Override],
        size: Option<Size>,
        links: &[usize],
    ) -> Result<Vec<Self>, ScenarioError> {
        let written = Scenario::parse(text, changes)?;
        let links_max = links.iter().copied().max().unwrap_or(0);
        let variant = |&links: &usize| {
            // Growth can be judged only between networks of one size.
            let room_for = if written.is_calm() { links_max } else { links };
            let shrinking = size.map(|size| fit::to_size(&written, size, room_for)).unwrap_or_default();
            let changes = [changes, &fit::to_links(&written, links), &shrinking].concat();
            Ok(Self { file: file.into(), scenario: Scenario::parse(text, &changes)?, changes })
        };
        links.iter().map(variant).collect()
    }

    /// How many nodes it has.
    pub fn nodes(&self) -> usize {
        self.scenario.network.nodes
    }

    /// The arguments of `sim` that replay one seed.
    pub fn replay(&self, seed: u64) -> String {
        let quoted = |word: String| match word.chars().all(|it| it.is_alphanumeric() || "-_./=".contains(it)) {
            true => word,
            false => format!("'{}'", word.replace('\'', r"'\''")),
        };
        let changes: String = self.changes.iter().map(|it| format!(" --set {}", quoted(it.to_string()))).collect();
        format!("{} --seed {seed}{changes}", quoted(self.file.display().to_string()))
    }

    /// Runs one seed on this thread alone.
    pub fn run(&self, seed: u64) -> Report {
        let world = World::new(Plan::new(self.scenario.clone(), seed), Machines::default());
        crate::run_tidewire(&world, 1, |_| ())
    }

    /// About how many admissions a run takes, which is what it costs.
    fn admissions(&self) -> u64 {
        self.scenario.expected_transactions() as u64 * self.nodes() as u64
    }
}

/// Has `run` carry out every seed of every variant, on the threads of the current [`rayon`] pool.
///
/// Each of `scenarios` is what [`Variant::all_of`] made. `run` returns `None` for a run that panicked.
pub fn sweep(
    scenarios: &[Vec<Variant>],
    seeds: Range<u64>,
    run: impl Fn(&Variant, u64) -> Option<Report> + Sync,
) -> Table {
    let variants: Vec<_> = scenarios.iter().flatten().collect();
    let mut jobs: Vec<_> = (0..variants.len()).flat_map(|index| seeds.clone().map(move |seed| (index, seed))).collect();
    // The longest first, so that no core is left to finish alone.
    jobs.sort_by_key(|&(index, _)| std::cmp::Reverse(variants[index].admissions()));
    let mut done: Vec<_> = jobs.into_iter().par_bridge().map(|job| (job, run(variants[job.0], job.1))).collect();
    done.sort_by_key(|&(job, _)| job);

    let mut reports = done.into_iter().map(|(_, report)| report);
    let mut rows = Vec::new();
    for variants in scenarios {
        let mut with_fewest_links: Option<Vec<_>> = None;
        for variant in variants {
            let mut runs: Vec<_> = reports.by_ref().take(seeds.clone().count()).collect();
            match &with_fewest_links {
                Some(bases) => runs.iter_mut().zip(bases).for_each(|(run, base)| judge_growth(run, base)),
                None => with_fewest_links = variant.scenario.is_calm().then(|| runs.clone()),
            }
            rows.push(Row::of(variant, variants[0].scenario.node.outbound, seeds.clone().zip(runs)));
        }
    }
    Table { commit: None, rows }
}

fn judge_growth(run: &mut Option<Report>, base: &Option<Report>) {
    if let (Some(run), Some(base)) = (run, base) {
        run.verdicts.extend(Comparison::new(vec![base.clone(), run.clone()]).verdicts);
    }
}
