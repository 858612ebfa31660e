//! One command's result, as it is kept: `NAME@COMMIT.json`, or `NAME@COMMIT.txt`, or both.
//!
//! The text has the command on its first line, after `$ `. The rest is what it printed, which counts only without JSON.

use anyhow::{Context, Result};
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use tidewire_scenario::{Comparison, Report};
use tidewire_sim::sweep::Table;

pub(super) struct Measurement {
    pub name: String,
    pub commit: String,
    pub command: Option<String>,
    pub content: Content,
}

pub(super) enum Content {
    /// The verdicts on growth have been added to the last of several.
    Runs(Vec<Report>),
    Sweep(Table),
    /// Of a command that makes no report, or that failed to.
    Output(String),
}

impl Measurement {
    pub fn runs(&self) -> &[Report] {
        if let Content::Runs(runs) = &self.content { runs } else { &[] }
    }
}

/// All in a folder, if it exists, with numbers in their names in ascending order.
pub(super) fn read_all(folder: &Path) -> Result<Vec<Measurement>> {
    let names =
        fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|file| file.file_name().into_string().ok());
    let stems: BTreeSet<_> =
        names.filter_map(|it| Some(it.strip_suffix(".json").or(it.strip_suffix(".txt"))?.to_owned())).collect();
    let read =
        |stem: &String| read(folder, stem).with_context(|| format!("cannot read {stem} in {}", folder.display()));
    let mut all = stems.iter().map(read).collect::<Result<Vec<_>>>()?;
    let padded = |word: &str| word.parse().map_or(word.to_owned(), |number: u64| format!("{number:020}"));
    all.sort_by_cached_key(|it| it.name.split('-').map(padded).collect::<Vec<_>>());
    Ok(all)
}

fn read(folder: &Path, stem: &str) -> Result<Measurement> {
    let (name, commit) = stem.split_once('@').unwrap_or((stem, "unknown"));
    let text = fs::read_to_string(folder.join(format!("{stem}.txt"))).unwrap_or_default();
    let (command, output) = text.strip_prefix("$ ").and_then(|it| it.split_once('\n')).unzip();
    let json = folder.join(format!("{stem}.json"));
    let content =
        if json.exists() { parse(&fs::read(json)?)? } else { Content::Output(output.unwrap_or(&text).into()) };
    Ok(Measurement { name: name.into(), commit: commit.into(), command: command.map(String::from), content })
}

fn parse(json: &[u8]) -> Result<Content> {
    let json: Value = serde_json::from_slice(json)?;
    Ok(if json.get("rows").is_some() {
        Content::Sweep(serde_json::from_value(json)?)
    } else if json.get("runs").is_some() {
        let Comparison { mut runs, verdicts, .. } = serde_json::from_value(json)?;
        runs.last_mut().context("it has no runs")?.verdicts.extend(verdicts);
        Content::Runs(runs)
    } else {
        Content::Runs(vec![serde_json::from_value(json)?])
    })
}
