//! `tidewire-lab report`: a page from the JSON of runs that are over.

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use tidewire_scenario::{Comparison, Report};

#[derive(Args)]
#[command(after_help = "Runs that differ only in their outbound links are judged as by --compare-outbound. \
    The exit status is 0 if the page was written, whatever it says.")]
pub struct Flags {
    /// What --json wrote
    #[arg(value_name = "REPORT", required = true)]
    reports: Vec<PathBuf>,
    /// Where to write the page
    #[arg(long, value_name = "FILE")]
    html: PathBuf,
}

pub fn run(Flags { reports, html }: Flags) -> Result<ExitCode> {
    let mut runs = Vec::new();
    for path in &reports {
        runs.extend(read(path).with_context(|| format!("cannot read {} as a report", path.display()))?);
    }
    fs::write(&html, tidewire_charts::page(&runs)?).with_context(|| format!("cannot write {}", html.display()))?;
    Ok(ExitCode::SUCCESS)
}

/// The report of one run, or those of a comparison.
fn read(path: &Path) -> Result<Vec<Report>> {
    let json: Value = serde_json::from_slice(&fs::read(path)?)?;
    ensure!(json.get("verdicts").is_some(), "it has no verdicts");
    Ok(match json.get("runs") {
        Some(_) => serde_json::from_value::<Comparison>(json)?.runs,
        None => vec![serde_json::from_value(json)?],
    })
}
