//! `tidewire import`: gives a running node what a data folder, a backup or a single segment holds.
//!
//! Success lets the operator remove the only copy, so it takes a balance that adds up. The reading accounts for every byte
//! of the files, the [`Tally`] for every transaction that it yields, and the [`Terms`] for the network and the clock. The
//! [`Source`] holds the pool against its folder's pledge and marks, and the [`Letters`] are what no node takes any more.
//!
//! It keeps no record of its own. The node says what it lacks, so an import that was cut short is simply run again. For
//! the same reason a child that came before its parent is not remembered: the files are read once more.

mod delivery;
mod letters;
mod source;
mod tally;
mod terms;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::BATCH_LENGTH_MAX;
use tidewire_node::{Export, Exported, Flaw};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::{connect, print, tell};
use delivery::Destination;
use letters::Letters;
use source::Source;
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
  1  Not all of it is, or PATH holds dead letters that have not been saved. It is safe to run the command again
  2  The command line is wrong
  3  PATH is damaged, or lacks something that its node has accepted. What is intact has been sent, and the rest is listed")]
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
    /// Add what has expired in PATH with no sign that a peer has it to this file, as `tidewire dead-letters --json` prints it
    #[arg(long, value_name = "FILE")]
    dead_letters: Option<PathBuf>,
}

/// The flaws of the source, each with its file's name.
type Flaws = Vec<(String, Flaw)>;

pub fn run(flags: Flags) -> Result<ExitCode> {
    let Flags { path, mut node, admin_token_file, source_ttl, clock_is_right, dead_letters } = flags;
    ensure!(node.addresses().len() == 1, "an import goes to one node, which passes it on; name just one with --api");
    node.act_as_operator(admin_token_file);
    let source = Arc::new(Source::open(&path).with_context(|| format!("cannot import {}", path.display()))?);
    dead_letters.iter().try_for_each(|copy| letters::check_place(copy, &path))?;
    let mut terms = Terms {
        source: source.provenance(),
        has_foreign_records: source.has_foreign_records,
        given_ttl: source_ttl,
        is_clock_right: clock_is_right,
    };

    let (client, runtime) = (node.clients()?.remove(0), tokio::runtime::Runtime::new()?);
    let address = client.address().to_owned();
    let outcome = runtime.block_on(async {
        let node = Destination::open(client, source.clone(), &terms).await?;
        node.give_voids().await?;
        let (tally, mut flaws) = import(&source, &node).await?;
        flaws.extend(node.lacks_any_loss().await?.then(Export::flaw_of_losses));
        let mut objections = objections(&mut terms, &source, &tally, &node).await?;
        let mut letters = Letters::of(&source, &node, &tally, terms.was_alone(&node.status))?;
        let has_unsaved = settle(&mut letters, dead_letters.as_deref(), &mut objections).await?;
        objections.extend(node.objections_of_voids().await?);
        if flaws.is_empty() && tally.orphans + tally.refused == 0 && objections.is_empty() {
            end_gaps(&source, &node).await?;
        }
        anyhow::Ok((tally, flaws, objections, has_unsaved))
    });
    let (tally, flaws, objections, has_unsaved) =
        outcome.with_context(|| format!("the import into {address} is not complete"))?;
    if let Some(home) = source.home_with_other_letters() {
        tell(format_args!("warning: {} holds dead letters; see `tidewire dead-letters`", home.display()));
    }
    if source.is_bare() && tally.expired > 0 {
        tell(
            "warning: these files lie apart from their node's folder, so nothing shows whether a peer had the expired",
        );
    }
    // An operator may give up what is damaged, and must not take letters along.
    report(&tally, &flaws, &objections).map(|status| if has_unsaved { ExitCode::FAILURE } else { status })
}

/// Saves them in the `copy`, or else adds to the `objections`. Returns whether there is a copy that lacks some.
async fn settle(letters: &mut Letters<'_>, copy: Option<&Path>, objections: &mut Vec<String>) -> Result<bool> {
    if objections.is_empty() {
        letters.await_filing().await;
    }
    let Some(copy) = copy else {
        objections.extend(letters.objections());
        return Ok(false);
    };
    let put_off = if objections.is_empty() { None } else { letters.put_off_unfiled() };
    let count = letters.save(copy).with_context(|| format!("cannot save the dead letters in {}", copy.display()))?;
    if count > 0 {
        tell(format_args!(
            "warning: {count} dead letters are in {}; ask the ledger before paying again",
            copy.display()
        ));
    }
    Ok(put_off.map(|why| objections.push(why)).is_some())
}

/// Ends those that the source's node has left there. Each names an ID, which a snapshot from before its end may lack.
async fn end_gaps(source: &Source, node: &Destination) -> Result<()> {
    let runs = source.runs();
    let (awaited, mut found) = (node.complete(&runs, &[]).await?, BTreeSet::new());
    if awaited.is_empty() {
        return Ok(());
    }
    source.export.read(|transaction, _| {
        found.extend(awaited.iter().filter(|id| *id == transaction.id()).copied());
        if awaited.iter().all(|id| found.contains(id)) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    // Another run may have another pool.
    node.status_again().await?;
    node.complete(&runs, &Vec::from_iter(found)).await.map(drop)
}

/// Reads the files again for as long as that brings parents that some child was refused for.
async fn import(source: &Arc<Source>, node: &Destination) -> Result<(Tally, Flaws)> {
    let (mut imported, mut orphans) = (0, u64::MAX);
    loop {
        let (tally, flaws) = read_through(source.clone(), node).await?;
        let synced = tally.imported + tally.held;
        imported = synced.min(imported + tally.imported);
        if tally.orphans == 0 || tally.imported == 0 || tally.orphans >= orphans {
            return Ok((Tally { imported, held: synced - imported, ..tally }, flaws));
        }
        orphans = tally.orphans;
    }
}

/// Those of the [`Terms`], by the node's status at the end.
async fn objections(terms: &mut Terms, source: &Source, tally: &Tally, node: &Destination) -> Result<Vec<String>> {
    let may_change = source.is_state_in_use();
    let deadline = Instant::now() + if may_change { WAIT_FOR_RECORD } else { WAIT_FOR_PEERS };
    loop {
        let status = node.status_again().await?;
        let may_learn = may_change || time_of_peers(&status).is_none();
        let knows_of_peers = status.known_addresses + status.links.len() > 0;
        let objections = terms.objections(tally, &status);
        if objections.is_empty() || !may_learn || !knows_of_peers || Instant::now() >= deadline {
            return Ok(objections);
        }
        sleep(Duration::from_millis(200)).await;
        if may_change {
            terms.source = source.provenance();
        }
    }
}

async fn read_through(source: Arc<Source>, node: &Destination) -> Result<(Tally, Flaws)> {
    let style = ProgressStyle::with_template("{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left")?;
    let bar = ProgressBar::new(source.export.size()).with_style(style).with_finish(ProgressFinish::AndClear);
    let (sender, mut batches) = mpsc::channel(BATCHES_IN_FLIGHT);
    let reader = std::thread::spawn(move || read_batches(&source, &sender));

    let (mut tally, mut in_flight, mut waits) = (Tally::default(), VecDeque::new(), true);
    loop {
        // A batch may overtake the one with its parents, and then waits for them. Once parents are really missing, that
        // wait would be in vain, so batches go one at a time.
        let has_room = in_flight.len() < if waits { BATCHES_IN_FLIGHT } else { 1 };
        if has_room && let Some((batch, bytes_read)) = batches.recv().await {
            in_flight.push_back((tokio::spawn(node.clone().deliver(batch, waits)), bytes_read));
        } else if let Some((delivery, bytes_read)) = in_flight.pop_front() {
            let delivered = delivery.await??;
            waits &= delivered.orphans + delivered.torn_off == 0;
            tally += delivered;
            bar.set_position(bytes_read);
        } else {
            return Ok((tally, reader.join().expect("reading does not panic")?));
        }
    }
}

/// Sends each batch with the bytes read so far, until nobody listens.
fn read_batches(source: &Source, batches: &mpsc::Sender<(Vec<Exported>, u64)>) -> Result<Flaws> {
    let (mut batch, mut size, mut pledged) = (Vec::new(), 0, source.pledged.clone());
    let mut flaws = source.export.read_in_detail(|found| {
        pledged.meet(found.transaction.id(), found.position);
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
    if !batch.is_empty() {
        let _ = batches.blocking_send((batch, source.export.size()));
    }
    flaws.extend(source.flaws_of_folder(&pledged, !flaws.is_empty())?);
    Ok(flaws)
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
