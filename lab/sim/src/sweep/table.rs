//! The results of a sweep, which are printed for people and saved as JSON.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt::Write;
use tidewire_scenario::Report;
use tidewire_scenario::report::Verdict;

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
    /// On how many of those it [broke a promise](tidewire_scenario::report::Verdict::breaks_promise), and not just an aim.
    #[serde(default)]
    pub broken_promises: BTreeMap<String, usize>,
    /// How many seeds broke any promise.
    #[serde(default)]
    pub seeds_breaking_promises: usize,
    /// The worst of each figure, by the name of its column.
    pub worst: BTreeMap<String, f64>,
    /// The arguments of `sim` that replay the first seed that failed.
    pub replay: Option<String>,
}

impl Row {
    /// `links_min` is what growth was judged against.
    pub(super) fn of(variant: &Variant, links_min: usize, runs: impl Iterator<Item = (u64, Option<Report>)>) -> Self {
        let (mut seeds, mut seeds_breaking_promises, mut failed_seeds) = (0, 0, Vec::new());
        let (mut broken, mut broken_promises, mut worst) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (seed, run) in runs {
            let verdicts = run.as_ref().map_or(vec!["panic"], |run| names(run, |it| !it.kept));
            let promises = run.as_ref().map_or(vec!["panic"], |run| names(run, |it| it.breaks_promise(&run.scenario)));
            seeds += 1;
            seeds_breaking_promises += usize::from(!promises.is_empty());
            failed_seeds.extend((!verdicts.is_empty()).then_some(seed));
            verdicts.into_iter().for_each(|name| *broken.entry(name.to_owned()).or_default() += 1);
            promises.into_iter().for_each(|name| *broken_promises.entry(name.to_owned()).or_default() += 1);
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
            broken_promises,
            seeds_breaking_promises,
            worst,
        }
    }

    fn is_like(&self, other: &Self) -> bool {
        (&self.scenario, self.links, self.nodes, self.rate) == (&other.scenario, other.links, other.nodes, other.rate)
    }

    fn passed(&self) -> usize {
        self.seeds - self.failed_seeds.len()
    }

    /// Takes in a row of the same variant, over other seeds.
    fn absorb(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.seeds_breaking_promises += other.seeds_breaking_promises;
        self.failed_seeds.extend(other.failed_seeds);
        self.replay = self.replay.take().or(other.replay);
        for (ours, theirs) in [(&mut self.broken, other.broken), (&mut self.broken_promises, other.broken_promises)] {
            theirs.into_iter().for_each(|(name, seeds)| *ours.entry(name).or_default() += seeds);
        }
        for (name, value) in other.worst {
            self.worst.entry(name).and_modify(|most| *most = value.max(*most)).or_insert(value);
        }
    }

    /// The seeds that passed and then each figure, under [`Table::headings`].
    pub fn results(&self) -> Vec<String> {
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

fn names(run: &Report, is_wanted: impl Fn(&Verdict) -> bool) -> Vec<&str> {
    let mut names: Vec<_> = run.verdicts.iter().filter(|it| is_wanted(it)).map(|it| it.promise.as_str()).collect();
    names.sort_unstable();
    names.dedup();
    names
}

impl Table {
    /// Those of [`Row::results`].
    pub fn headings() -> impl Iterator<Item = &'static str> {
        std::iter::once("passed").chain(COLUMNS.map(|(name, ..)| name))
    }

    /// Takes in a sweep of other seeds, or of other scenarios.
    pub fn absorb(&mut self, other: Self) {
        for row in other.rows {
            match self.rows.iter_mut().find(|ours| ours.is_like(&row)) {
                Some(ours) => ours.absorb(row),
                None => self.rows.push(row),
            }
        }
    }

    /// Whether every seed of every variant kept every promise.
    pub fn has_passed(&self) -> bool {
        self.rows.iter().all(|row| row.failed_seeds.is_empty())
    }

    /// A line for each variant, with the worst of each figure over its seeds, and an `earlier` sweep's in brackets.
    pub fn show(&self, earlier: Option<&Self>) -> String {
        let names = ["scenario", "links", "nodes"].into_iter().chain(Self::headings());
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
