//! `tidewire import`: gives a running node what a data folder, a backup or a single segment holds.
//!
//! Success lets the operator remove the only copy, so it takes a balance that adds up. The reading accounts for every byte
//! of the files, the [`Tally`] for every transaction that it yields, and the [`Terms`] for the network and the clock.
//!
//! It keeps no record of its own. The node says what it lacks, so an import that was cut short is simply run again. For
//! the same reason a child that came before its parent is not remembered: the files are read once more.

mod delivery;
mod tally;
mod terms;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::BATCH_LENGTH_MAX;
use tidewire_node::{Export, Exported, Flaw, OpenError, POOL_FOLDER, Provenance, SystemClock, WallClock};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::{connect, print, tell};
use delivery::Destination;
use tally::Tally;
use terms::{Terms, time_of_peers};

/// Enough that the node judges one batch while it syncs another.
const BATCHES_IN_FLIGHT: usize = 6;
/// A batch ends once it has so many bytes. Together those in flight leave most of the node's intake to its clients.
const BATCH_BYTES: usize = 512 << 10;
/// How long a node that has only just started gets for a peer to tell it the time.
const WAIT_FOR_PEERS: Duration = Duration::from_secs(5);
/// And, after a reboot, to be sure of it and to record that.
const WAIT_FOR_RECORD: Duration = Duration::from_secs(30);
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
    /// A file that holds the node's admin token [default: the one that a node on this machine has made]
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
    /// The `ttl` under which PATH was written, if it does not record that: a pool of 0.1.0, or a single file
    #[arg(long, value_name = "TIME", value_parser = tidewire_node::parse_duration)]
    source_ttl: Option<Duration>,
    /// Give up what has expired by the node's clock, even if nothing else bears that out
    #[arg(long)]
    clock_is_right: bool,
}

pub fn run(flags: Flags) -> Result<ExitCode> {
    let Flags { path, mut node, admin_token_file, source_ttl, clock_is_right } = flags;
    ensure!(node.addresses().len() == 1, "an import goes to one node, which passes it on; name just one with --api");
    node.act_as_operator(admin_token_file);
    let (export, data_dir) = open(&path).with_context(|| format!("cannot import {}", path.display()))?;
    let labels = export.labels()?;
    let has_foreign_records = export.has_foreign_records();
    let read_source = || match has_foreign_records && !path.is_dir() {
        true => Provenance::default(),
        false => Provenance::read(&labels, data_dir.as_deref(), SystemClock.unix_ms()),
    };
    // So it is when the node starts afresh.
    let is_state_in_use =
        data_dir.iter().any(|it| matches!(Export::open(&it.join(POOL_FOLDER)), Err(OpenError::Locked)));
    let source = read_source();
    let terms = Terms { source, has_foreign_records, given_ttl: source_ttl, is_clock_right: clock_is_right };

    let (client, runtime) = (node.clients()?.remove(0), tokio::runtime::Runtime::new()?);
    let address = client.address().to_owned();
    let outcome = runtime.block_on(async {
        let node = Destination::open(client, &terms).await?;
        let (tally, flaws) = import(&Arc::new(export), &node).await?;
        anyhow::Ok((objections(terms, is_state_in_use.then_some(read_source), &tally, &node).await?, tally, flaws))
    });
    let (objections, tally, mut flaws) =
        outcome.with_context(|| format!("the import into {address} is not complete"))?;
    flaws.extend(tidewire_node::vanished_pool(&path));
    report(&tally, &flaws, &objections)
}

/// Success lets the operator remove all of `path`, so no part of it may hold a pool that is not read. Gives its data folder too.
fn open(path: &Path) -> Result<(Export, Option<PathBuf>)> {
    let pool = Some(path.join(POOL_FOLDER)).filter(|pool| pool.is_dir()).unwrap_or_else(|| path.to_owned());
    let export = Export::open(&pool)?;
    if let Some(other) = path.is_dir().then(|| other_pool(path, &pool)).transpose()?.flatten() {
        let (pool, other) = (pool.display(), other.display());
        bail!("it holds a pool in {pool}, and another in {other}; move them apart, and import each");
    }
    let whole_path = std::path::absolute(&pool)?;
    let folder = whole_path.ancestors().find(|it| it.is_dir()).unwrap_or(&whole_path);
    let data_dir = Provenance::data_dir_of(folder, export.tag()).map(Path::to_owned);
    Ok((export, data_dir))
}

/// A folder other than `pool`, at or below `folder`, that has a segment in it.
fn other_pool(folder: &Path, pool: &Path) -> Result<Option<PathBuf>> {
    let entries = match std::fs::read_dir(folder).and_then(Iterator::collect::<std::io::Result<Vec<_>>>) {
        // Only root may look into that of a volume.
        Err(_) if folder.ends_with("lost+found") => return Ok(None),
        entries => entries.with_context(|| format!("cannot see whether {} holds a pool", folder.display()))?,
    };
    for entry in entries {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            if let Some(other) = other_pool(&entry.path(), pool)? {
                return Ok(Some(other));
            }
        } else if folder != pool && Export::is_named_as_segment(&entry.file_name().to_string_lossy()) {
            return Ok(Some(folder.to_owned()));
        }
    }
    Ok(None)
}

/// Reads the files again for as long as that brings parents that some child was refused for.
async fn import(export: &Arc<Export>, node: &Destination) -> Result<(Tally, Vec<(String, Flaw)>)> {
    let (mut imported, mut orphans) = (0, u64::MAX);
    loop {
        let (tally, flaws) = read_through(export.clone(), node).await?;
        let synced = tally.imported + tally.held;
        imported = synced.min(imported + tally.imported);
        if tally.orphans == 0 || tally.imported == 0 || tally.orphans >= orphans {
            return Ok((Tally { imported, held: synced - imported, ..tally }, flaws));
        }
        orphans = tally.orphans;
    }
}

/// Those of the [`Terms`], by the node's status at the end. `read_source` is given if what the source says may still change.
async fn objections(
    mut terms: Terms,
    read_source: Option<impl Fn() -> Provenance>,
    tally: &Tally,
    node: &Destination,
) -> Result<Vec<String>> {
    let deadline = Instant::now() + if read_source.is_some() { WAIT_FOR_RECORD } else { WAIT_FOR_PEERS };
    loop {
        let status = node.status_again().await?;
        let may_learn = read_source.is_some() || time_of_peers(&status).is_none();
        let knows_of_peers = status.known_addresses + status.links.len() > 0;
        let objections = terms.objections(tally, &status);
        if objections.is_empty() || !may_learn || !knows_of_peers || Instant::now() >= deadline {
            return Ok(objections);
        }
        sleep(Duration::from_millis(200)).await;
        terms.source = read_source.as_ref().map_or(terms.source, |read| read());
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
            in_flight.push_back((node.begin(batch, waits).await, bytes_read));
        } else if let Some((delivery, bytes_read)) = in_flight.pop_front() {
            let delivered = delivery.await??;
            waits &= delivered.orphans + delivered.torn_off == 0;
            tally += delivered;
            bar.set_position(bytes_read);
        } else {
            node.end().await?;
            return Ok((tally, reader.join().expect("reading does not panic")));
        }
    }
}

/// Sends each batch with the bytes read so far, until nobody listens.
fn read_batches(export: &Export, batches: &mpsc::Sender<(Vec<Exported>, u64)>) -> Vec<(String, Flaw)> {
    let (mut batch, mut size) = (Vec::new(), 0);
    let flaws = export.read_in_detail(|found| {
        let bytes_read = found.bytes_read;
        size += found.transaction.size();
        batch.push(found);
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

fn report(tally: &Tally, flaws: &[(String, Flaw)], objections: &[String]) -> Result<ExitCode> {
    flaws.iter().for_each(|(file, flaw)| tell(format_args!("error: {file}: {flaw}")));
    if tally.orphans > 0 {
        let count = HumanCount(tally.orphans);
        tell(format_args!("error: {count} descend from a transaction that neither these files nor the node has"));
    }
    if let Some(example) = &tally.first_refusal {
        tell(format_args!("error: the node refuses {}, of which the first is {example}", HumanCount(tally.refused)));
    }
    objections.iter().for_each(|objection| tell(format_args!("error: {objection}")));
    let (verdict, status) = match (flaws.is_empty(), tally.orphans + tally.refused + objections.len() as u64) {
        (true, 0) => ("Complete", ExitCode::SUCCESS),
        (true, _) => ("Not complete", ExitCode::FAILURE),
        (false, _) => ("Not complete", DAMAGED.into()),
    };
    let [imported, held, expired] = [tally.imported, tally.held, tally.expired].map(HumanCount);
    let void = if tally.void > 0 { format!(" Void: {}.", HumanCount(tally.void)) } else { String::new() };
    print(format!("{verdict}. Imported: {imported}. There already: {held}. Expired: {expired}.{void}\n"))
        .map(|_| status)
}
