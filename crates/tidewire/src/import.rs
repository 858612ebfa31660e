//! `tidewire import`: gives a running node what a data folder, a backup or a single segment holds.
//!
//! It keeps no record of its own. The node says what it lacks, so an import that was cut short is simply run again. For
//! the same reason a child that came before its parent is not remembered: the files are read once more.

mod delivery;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{BATCH_LENGTH_MAX, Transaction};
use tidewire_node::{Export, Flaw, POOL_FOLDER, promised_life};
use tokio::sync::mpsc;

use crate::{connect, print, tell};
use delivery::{Destination, Tally};

/// Enough that the node judges one batch while it syncs another.
const BATCHES_IN_FLIGHT: usize = 6;
/// A batch ends once it has so many bytes. Together those in flight leave most of the node's intake to its clients.
const BATCH_BYTES: usize = 512 << 10;
const DAMAGED: u8 = 3;

#[derive(Args)]
#[command(after_help = "\
Exit status:
  0  All in PATH that has not expired is synced at the node, so PATH may be removed
  1  Not all of it is. It is safe to run the command again
  2  The command line is wrong
  3  PATH is damaged. What is intact has been sent, and the rest is listed")]
pub struct Flags {
    /// A stopped node's data folder, its `pool`, a copy of either, or one file from it. Nothing there is changed
    path: PathBuf,
    #[command(flatten)]
    node: connect::Flags,
    /// A file that holds the node's admin token, if it has one
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
    /// The `ttl` under which PATH was written, if it does not record that: a pool of 0.1.0, or a single file
    #[arg(long, value_name = "TIME", value_parser = tidewire_node::parse_duration)]
    source_ttl: Option<Duration>,
}

pub fn run(Flags { path, mut node, admin_token_file, source_ttl }: Flags) -> Result<ExitCode> {
    ensure!(node.addresses().len() == 1, "an import goes to one node, which passes it on; name just one with --api");
    node.api_token_file = admin_token_file.or(node.api_token_file);
    let export = Arc::new(open(&path).with_context(|| format!("cannot import {}", path.display()))?);
    let life = export.labels()?.iter().filter_map(|label| promised_life(label)).max();

    let (client, runtime) = (node.clients()?.remove(0), tokio::runtime::Runtime::new()?);
    let address = client.address().to_owned();
    let outcome = runtime.block_on(async { import(&export, Destination::open(client, life, source_ttl).await?).await });
    let (tally, flaws) = outcome.with_context(|| format!("the import into {address} is not complete"))?;
    report(&tally, &flaws, life.or(source_ttl).is_some())
}

/// Success lets the operator remove all of `path`, so no part of it may hold a pool that is not read.
fn open(path: &Path) -> Result<Export> {
    let pool = Some(path.join(POOL_FOLDER)).filter(|pool| pool.is_dir()).unwrap_or_else(|| path.to_owned());
    let export = Export::open(&pool)?;
    if let Some(other) = other_pool(path, &pool) {
        let (pool, other) = (pool.display(), other.display());
        bail!("it holds a pool in {pool}, and another in {other}; move them apart, and import each");
    }
    Ok(export)
}

/// A folder other than `pool`, at or below `folder`, that has a segment in it.
fn other_pool(folder: &Path, pool: &Path) -> Option<PathBuf> {
    std::fs::read_dir(folder).ok()?.flatten().find_map(|entry| {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            return other_pool(&entry.path(), pool);
        }
        (folder != pool && entry.file_name().to_string_lossy().contains(".segment")).then(|| folder.to_owned())
    })
}

/// Reads the files again for as long as that brings parents that some child was refused for.
async fn import(export: &Arc<Export>, node: Destination) -> Result<(Tally, Vec<(String, Flaw)>)> {
    let mut imported = 0;
    loop {
        let (tally, flaws) = read_through(export.clone(), &node).await?;
        if tally.orphans == 0 || tally.imported == 0 {
            let held = tally.held.saturating_sub(imported);
            return Ok((Tally { imported: imported + tally.imported, held, ..tally }, flaws));
        }
        imported += tally.imported;
    }
}

async fn read_through(export: Arc<Export>, node: &Destination) -> Result<(Tally, Vec<(String, Flaw)>)> {
    let style = ProgressStyle::with_template("{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left")?;
    let bar = ProgressBar::new(export.size()).with_style(style).with_finish(ProgressFinish::AndClear);
    let (sender, mut batches) = mpsc::channel(BATCHES_IN_FLIGHT);
    let reader = std::thread::spawn(move || read_batches(&export, &sender));

    let (mut tally, mut in_flight, mut waits) = (Tally::default(), VecDeque::new(), true);
    loop {
        // A batch may overtake the one with its parents, and then waits for them. Once parents are really missing, that
        // wait would be in vain, so batches go one at a time.
        let has_room = in_flight.len() < if waits { BATCHES_IN_FLIGHT } else { 1 };
        if has_room && let Some((batch, bytes_read)) = batches.recv().await {
            in_flight.push_back((tokio::spawn(node.clone().deliver(batch, waits)), bytes_read));
        } else if let Some((delivery, bytes_read)) = in_flight.pop_front() {
            let delivered = delivery.await??;
            waits &= delivered.orphans == 0;
            tally += delivered;
            bar.set_position(bytes_read);
        } else {
            return Ok((tally, reader.join().expect("reading does not panic")));
        }
    }
}

/// Sends each batch with the bytes read so far, until nobody listens.
fn read_batches(export: &Export, batches: &mpsc::Sender<(Vec<Transaction>, u64)>) -> Vec<(String, Flaw)> {
    let (mut batch, mut size) = (Vec::new(), 0);
    let flaws = export.read(|transaction, bytes_read| {
        size += transaction.size();
        batch.push(transaction);
        if batch.len() == BATCH_LENGTH_MAX || size >= BATCH_BYTES {
            size = 0;
            if batches.blocking_send((std::mem::take(&mut batch), bytes_read)).is_err() {
                return ControlFlow::Break(());
            }
        }
        ControlFlow::Continue(())
    });
    let _ = batches.blocking_send((batch, export.size()));
    flaws
}

fn report(tally: &Tally, flaws: &[(String, Flaw)], is_ttl_known: bool) -> Result<ExitCode> {
    flaws.iter().for_each(|(file, flaw)| tell(format_args!("error: {file}: {flaw}")));
    if tally.orphans > 0 {
        let count = HumanCount(tally.orphans);
        tell(format_args!("error: {count} descend from a transaction that neither these files nor the node has"));
    }
    if let Some(example) = &tally.first_refusal {
        tell(format_args!("error: the node refuses {}, of which the first is {example}", HumanCount(tally.refused)));
    }
    let may_live = if is_ttl_known { 0 } else { tally.expired };
    if may_live > 0 {
        let count = HumanCount(may_live);
        tell(format_args!(
            "error: {count} are too old for the node, but these files do not record their ttl; give it with --source-ttl"
        ));
    }
    let (verdict, status) = match (flaws.is_empty(), tally.orphans + tally.refused + may_live) {
        (true, 0) => ("Complete", ExitCode::SUCCESS),
        (true, _) => ("Not complete", ExitCode::FAILURE),
        (false, _) => ("Not complete", DAMAGED.into()),
    };
    let [imported, held, expired] = [tally.imported, tally.held, tally.expired].map(HumanCount);
    print(format!("{verdict}. Imported: {imported}. There already: {held}. Expired: {expired}.\n")).map(|_| status)
}
