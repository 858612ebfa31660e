//! `tidewire dead-letters`: what a node has accepted, and has seen expire with no sign that a peer has it.

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use std::collections::HashSet;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::Path;
use std::process::ExitCode;
use tidewire_node::{LetterFile, POOL_FOLDER};

use crate::pipes::format::OutputFlags;
use crate::{node, settings, tell};

const DAMAGED: u8 = 3;

#[derive(Args)]
#[command(after_help = "\
It prints IDs, parents first, unless a form is given. The node may be running.
A peer may have had one of these all the same, so ask the ledger before paying again.
The exit status is 0 if all were printed, 1 if they could not be read, and 3 if some are damaged.")]
pub struct Flags {
    /// Delete them once they have been printed, which ends the alert
    #[arg(long)]
    remove: bool,
    #[command(flatten)]
    output: OutputFlags,
    #[command(flatten)]
    source: settings::Source,
    #[command(flatten)]
    data_dir: node::DataDir,
}

pub fn run(flags: Flags) -> Result<ExitCode> {
    let data_dir = flags.data_dir.path()?;
    // An empty list must not come of a wrong folder.
    let is_a_nodes = data_dir.join(POOL_FOLDER).try_exists()? || !list(&data_dir)?.is_empty();
    ensure!(is_a_nodes, "{} is no node's folder; name that with --data-dir", data_dir.display());
    let (files, damaged) = match print(&data_dir, &flags.output) {
        Err(error) if !flags.remove && is_broken_pipe(&error) => return Ok(ExitCode::SUCCESS),
        outcome => outcome?,
    };
    for file in files.iter().filter(|_| flags.remove) {
        file.remove().with_context(|| format!("cannot remove {}", file.path().display()))?;
    }
    Ok(if damaged > 0 { DAMAGED.into() } else { ExitCode::SUCCESS })
}

/// Returns the files that it has read, and how many of their letters are damaged.
fn print(data_dir: &Path, form: &OutputFlags) -> Result<(Vec<LetterFile>, u64)> {
    let (mut output, mut printed) = (BufWriter::new(io::stdout().lock()), HashSet::new());
    let (mut read, mut damaged, mut is_complete) = (Vec::<LetterFile>::new(), 0, false);
    // A running node may replace the newest file meanwhile.
    while !std::mem::replace(&mut is_complete, true) {
        let last_read = read.last().map(|file| file.path().to_owned());
        for file in list(data_dir)?.into_iter().filter(|file| Some(file.path()) > last_read.as_deref()) {
            let found = file.read().with_context(|| format!("cannot read {}", file.path().display()))?;
            let Some((transactions, lost)) = found else {
                is_complete = false;
                continue;
            };
            // A crash can have had one filed twice.
            for transaction in transactions.iter().filter(|it| printed.insert(*it.id())) {
                match form.format.is_some() || form.whole || form.json {
                    true => form.write(&mut output, transaction, || json!({}))?,
                    false => writeln!(output, "{}", transaction.id())?,
                }
            }
            if lost > 0 {
                tell(format_args!("error: {lost} in {} are damaged", file.path().display()));
            }
            damaged += lost;
            read.push(file);
        }
    }
    output.flush()?;
    Ok((read, damaged))
}

fn list(data_dir: &Path) -> Result<Vec<LetterFile>> {
    tidewire_node::dead_letters(data_dir)
        .with_context(|| format!("cannot read the dead letters in {}", data_dir.display()))
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe)
}
