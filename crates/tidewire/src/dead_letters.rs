//! `tidewire dead-letters`: what a node has accepted, and has seen expire with no sign that a peer has it.

use anyhow::{Context, Result, ensure};
use clap::Args;
use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;
use tidewire_node::{LetterFile, POOL_FOLDER, Pledged, Provenance, SystemClock, WallClock};

use crate::pipes::format::OutputFlags;
use crate::{durable, node, settings, tell};

const DAMAGED: u8 = 3;
/// A running node has filed a letter within so long of its expiry.
const FILING_TIME: Duration = Duration::from_secs(3);

#[derive(Args)]
#[command(after_help = "\
It prints IDs, parents first, unless a form is given. The node may be running.
A peer may have had one of these all the same, so ask the ledger before paying again.
The exit status is 0 if all were printed, 1 if some could not be read, and 3 if some are damaged.")]
pub struct Flags {
    /// Delete them once they have been printed, and synced if the output is a file. That ends the alert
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
    let _hold = flags.remove.then(|| tidewire_node::hold_dead_letters(&data_dir)).transpose()?;
    let files = match print(&data_dir, &flags.output) {
        Err(error) if !flags.remove && is_broken_pipe(&error) => return Ok(ExitCode::SUCCESS),
        outcome => outcome?,
    };
    if flags.remove {
        let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        durable::sync(&output).context("cannot sync the output, so nothing has been removed")?;
        for (file, reading) in &files {
            remove(file, *reading).with_context(|| format!("cannot remove {}", file.path().display()))?;
        }
        // Or a loss of power could bring them back, to be paid again.
        File::open(&data_dir)?.sync_all()?;
    }
    if has_unfiled(&data_dir) {
        tell("warning: more have expired by this machine's clock; the node files them once it runs and knows the time");
    }
    Ok(match files.iter().map(|(_, reading)| *reading).max() {
        Some(Reading::Failed) => ExitCode::FAILURE,
        Some(Reading::Damaged) => DAMAGED.into(),
        _ => ExitCode::SUCCESS,
    })
}

/// How that of one file went, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reading {
    Whole,
    Damaged,
    Failed,
}

/// Only what has been printed is deleted.
fn remove(file: &LetterFile, reading: Reading) -> io::Result<()> {
    match reading {
        Reading::Whole => file.remove(),
        Reading::Damaged => {
            // A later file can have the same number.
            let aside = file.path().with_added_extension(format!("{}.damaged", SystemClock.unix_ms()));
            std::fs::rename(file.path(), &aside)?;
            tell(format_args!("warning: what is left of the damaged ones is in {}", aside.display()));
            Ok(())
        }
        Reading::Failed => Ok(()),
    }
}

/// Goes on past a file that cannot be read.
fn print(data_dir: &Path, form: &OutputFlags) -> Result<Vec<(LetterFile, Reading)>> {
    let (mut output, mut printed) = (BufWriter::new(crate::stdio::output()), HashSet::new());
    let (mut read, mut is_complete) = (Vec::<(LetterFile, Reading)>::new(), false);
    // A running node may replace the newest file meanwhile.
    while !std::mem::replace(&mut is_complete, true) {
        let last_read = read.last().map(|(file, _)| file.path().to_owned());
        for file in list(data_dir)?.into_iter().filter(|file| Some(file.path()) > last_read.as_deref()) {
            let (transactions, lost) = match file.read() {
                Ok(Some(found)) => found,
                Ok(None) => {
                    is_complete = false;
                    continue;
                }
                Err(error) => {
                    let path = file.path().display();
                    tell(format_args!("error: cannot read {path}, which stays until you delete it: {error}"));
                    read.push((file, Reading::Failed));
                    continue;
                }
            };
            // A crash can have had one filed twice.
            for transaction in transactions.iter().filter(|it| printed.insert(*it.id())) {
                match form.format.is_some() || form.whole || form.json {
                    true => form.write(&mut output, transaction, None)?,
                    false => writeln!(output, "{}", transaction.id())?,
                }
            }
            if lost > 0 {
                tell(format_args!("error: {lost} in {} are damaged", file.path().display()));
            }
            read.push((file, if lost > 0 { Reading::Damaged } else { Reading::Whole }));
        }
    }
    output.flush()?;
    Ok(read)
}

/// Whether the pledge has something that a running node would have filed by now.
fn has_unfiled(data_dir: &Path) -> bool {
    let now_ms = SystemClock.unix_ms();
    let Provenance { life: Some(life), is_alone: Some(false), .. } = Provenance::read(&[], Some(data_dir), now_ms)
    else {
        return false;
    };
    let oldest_ms = Pledged::read(data_dir, None, false).oldest_ms();
    oldest_ms.is_some_and(|it| u128::from(now_ms.saturating_sub(it)) > (life + FILING_TIME).as_millis())
}

fn list(data_dir: &Path) -> Result<Vec<LetterFile>> {
    tidewire_node::dead_letters(data_dir)
        .with_context(|| format!("cannot read the dead letters in {}", data_dir.display()))
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe)
}
