//! The results of a sweep, which are printed for people and saved as JSON.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt::Write;
use tidewire_scenario::Report;

use super::Variant;

/// Stands for *never*, since JSON has no infinity.
const NEVER: f64 = f64::MAX;

/// The name of a column, how many decimals it shows, and its figure for one run. More is always worse.
type Column = (&'static str, usize, fn(&Report) -> Option<f64>);

const COLUMNS: [Column; 7] = [
    ("p99 s", 1, |run| run.time_to_last_node.p99()),
    ("slowest s", 1, |run| run.time_to_last_node.p99().map(|_| run.time_to_last_node.max)),
    ("heal s", 1, |run| run.heals.iter().filter(|it| it.has_backlog()).map(|it| it.heal_seconds).reduce(f64::max)),
    ("overhead B", 1, |run| run.costs.all.overhead),
    ("duplicates B", 1, |run| run.costs.overhead_by_kind.get("duplicates").copied()),
    ("busy %", 1, |run| (run.made > 0).then(|| 100.0 * run.answers.busy as f64 / run.answers.total() as f64)),
    ("CPU µs", 1, |run| run.costs.all.cpu_microseconds),
];

/// A whole sweep.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// What was swept, if that is known.
    pub commit: Option<String>,
    /// One for each variant.
    pub rows: Vec<Row>,
}

/// One variant, over all seeds.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// The file's name, without its ending.
    pub scenario: String,
    /// Outbound, for each node.
    pub links: usize,
    /// How many there were.
    pub nodes: usize,
    /// Transactions a second.
    pub rate: f64,
    /// How many were run.
    pub seeds: usize,
    /// Those that broke any verdict.
    pub failed_seeds: Vec<u64>,
    /// On how many seeds each verdict broke.
    pub broken: BTreeMap<String, usize>,
    /// The worst of each figure, by the name of its column.
    pub worst: BTreeMap<String, f64>,
    /// The arguments of `sim` that replay the first seed that failed.
    pub replay: Option<String>,
}

impl Row {
    /// `links_min` is what growth was judged against.
    pub(super) fn of(variant: &Variant, links_min: usize, runs: impl Iterator<Item = (u64, Option<Report>)>) -> Self {
        let (mut seeds, mut failed_seeds) = (0, Vec::new());
        let (mut broken, mut worst) = (BTreeMap::new(), BTreeMap::new());
        for (seed, run) in runs {
            let promises = run.as_ref().map_or(vec!["panic"], broken_promises);
            seeds += 1;
            failed_seeds.extend((!promises.is_empty()).then_some(seed));
            promises.into_iter().for_each(|promise| *broken.entry(promise.to_owned()).or_default() += 1);
            for (name, _, figure) in COLUMNS {
                let Some(value) = run.as_ref().and_then(figure).map(|value| value.min(NEVER)) else { continue };
                worst.entry(name.to_owned()).and_modify(|most| *most = value.max(*most)).or_insert(value);
            }
        }
        let links = variant.scenario.node.outbound;
        let comparison = broken.get("growth").map(|_| format!(" --compare-outbound {links_min},{links}"));
        Self {
            scenario: variant.file.file_stem().unwrap_or_default().to_string_lossy().into(),
            links,
            nodes: variant.nodes(),
            rate: variant.scenario.load.rate,
            replay: failed_seeds.first().map(|&seed| variant.replay(seed) + &comparison.unwrap_or_default()),
            seeds,
            failed_seeds,
            broken,
            worst,
        }
    }

    fn is_like(&self, other: &Self) -> bool {
        (&self.scenario, self.links, self.nodes, self.rate) == (&other.scenario, other.links, other.nodes, other.rate)
    }

    fn passed(&self) -> usize {
        self.seeds - self.failed_seeds.len()
    }

    /// The cells that can be compared with an earlier sweep's.
    fn results(&self) -> Vec<String> {
        let figures = COLUMNS.map(|(name, decimals, _)| match self.worst.get(name) {
            None => "-".into(),
            Some(&value) if value >= NEVER / 2.0 => "never".into(),
            Some(value) => format!("{value:.decimals$}"),
        });
        std::iter::once(format!("{}/{}", self.passed(), self.seeds)).chain(figures).collect()
    }

    fn cells(&self, earlier: Option<&Self>) -> Vec<String> {
        let mut results = self.results();
        for (now, then) in results.iter_mut().zip(earlier.map(Self::results).unwrap_or_default()) {
            if (now.as_str(), then.as_str()) != ("-", "-") {
                _ = write!(now, " ({then})");
            }
        }
        let broken: Vec<_> = self.broken.iter().map(|(promise, seeds)| format!("{promise} {seeds}")).collect();
        let name = [self.scenario.clone(), self.links.to_string(), self.nodes.to_string()];
        name.into_iter().chain(results).chain([broken.join(", ")]).collect()
    }
}

fn broken_promises(run: &Report) -> Vec<&str> {
    let mut promises: Vec<_> = run.verdicts.iter().filter(|it| !it.kept).map(|it| it.promise.as_str()).collect();
    promises.sort_unstable();
    promises.dedup();
    promises
}

impl Table {
    /// Whether every seed of every variant kept every promise.
    pub fn has_passed(&self) -> bool {
        self.rows.iter().all(|row| row.failed_seeds.is_empty())
    }

    /// A line for each variant, with the worst of each figure over its seeds, and an `earlier` sweep's in brackets.
    pub fn show(&self, earlier: Option<&Self>) -> String {
        let names = ["scenario", "links", "nodes", "passed"].into_iter().chain(COLUMNS.map(|(name, ..)| name));
        let mut lines = vec![names.chain(["broken, on so many seeds"]).map(String::from).collect::<Vec<_>>()];
        let like = |row: &Row| earlier?.rows.iter().find(|other| other.is_like(row));
        lines.extend(self.rows.iter().map(|row| row.cells(like(row))));

        let width = |column: usize| lines.iter().map(|cells| cells[column].chars().count()).max().unwrap_or(0);
        let widths: Vec<_> = (0..lines[0].len()).map(width).collect();
        let mut text = String::new();
        for cells in &lines {
            let last = cells.len() - 1;
            let middle: String = (1..last).map(|it| format!("  {:>1$}", cells[it], widths[it])).collect();
            _ = writeln!(text, "{}", format!("{:<2$}{middle}  {}", cells[0], cells[last], widths[0]).trim_end());
        }
        let (passed, runs) = self.rows.iter().fold((0, 0), |sums, row| (sums.0 + row.passed(), sums.1 + row.seeds));
        _ = write!(text, "\n{passed} of {runs} runs passed. Each figure is the worst over the seeds.");
        if let Some(earlier) = earlier {
            _ = write!(text, " In brackets: {}.", earlier.commit.as_deref().unwrap_or("the earlier sweep"));
        }
        text
    }
}
