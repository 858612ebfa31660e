//! A ledger follows one of two nodes with full pools, and moves to the other when the first is killed.
//!
//! It does so twice: with the nodes linked, and after they have been apart, each with half the load. Then the second
//! also has an old transaction that the first never had. Each time, a portable cursor is set against starting at a time.

use anyhow::{Context, Result, ensure};
use clap::Args;
use std::collections::HashSet;
use std::path::Path;
use std::time::{Duration, Instant};
use tidewire_client::{AdmissionsQuery, Start, TransactionId};
use tidewire_transaction::Lifetime;
use tokio::time::{sleep, timeout};

use crate::files::{self, pool_in};
use crate::history::{self, History};
use crate::load::{Load, Shape};
use crate::node::{Node, POLL_INTERVAL};
use crate::traffic::{PEAK_RATE, now_ms};

/// As long as the Rust client gives a node to come back.
const GRACE: Duration = Duration::from_secs(5);
const LINKED_FOR: Duration = Duration::from_secs(30);
/// A generous guess at how far back to start on the other node: the clock error, and the time that delivery may take.
const MARGIN_MS: u64 = 130_000;

#[derive(Args)]
pub struct Options {
    /// Sets the size of the pool. Two hours are 51 million transactions, in 24 GB.
    #[arg(long, default_value = "2h", value_parser = tidewire_node::parse_duration)]
    ttl: Duration,
    /// How long the nodes are apart.
    #[arg(long, default_value = "3m", value_parser = tidewire_node::parse_duration)]
    partition: Duration,
}

/// What the ledger has had from the first node.
struct Followed {
    ids: HashSet<TransactionId>,
    cursor: String,
    until_ms: u64,
}

pub async fn measure(folder: &Path, Options { ttl, partition }: Options) -> Result<()> {
    let lifetime = Lifetime { ttl_ms: ttl.as_millis() as u64, ..Lifetime::default() };
    let data_dirs = ["a", "b", "c", "d"].map(|name| folder.join(name));
    let History { strays, .. } = History::write(&pool_in(&data_dirs[0]), lifetime, 0, 1)?;
    data_dirs[1..].iter().try_for_each(|copy| files::share(&pool_in(&data_dirs[0]), &pool_in(copy)))?;
    history::add(&pool_in(&data_dirs[3]), lifetime, &strays)?;

    let second = Node::start(&data_dirs[1], lifetime, &[]).await?;
    let first = Node::start(&data_dirs[0], lifetime, &[&second]).await?;
    println!("linked, with {} transactions each:", second.held().await?);
    fail_over(first, second, LINKED_FOR, None).await?;

    let (first, second) = (Node::start(&data_dirs[2], lifetime, &[]), Node::start(&data_dirs[3], lifetime, &[]));
    println!("apart for {partition:?}:");
    fail_over(first.await?, second.await?, partition, Some(*strays[0].id())).await
}

async fn fail_over(first: Node, second: Node, duration: Duration, stray: Option<TransactionId>) -> Result<()> {
    let (from_ms, half) = (now_ms(), Shape { rate: PEAK_RATE / 2, far_ahead: 0.005, ..Shape::PEAK });
    let (doomed, load) = (Load::start(&first, half), Load::start(&second, half));
    let followed = follow(&first, from_ms, duration).await?;
    drop((first, doomed));
    sleep(GRACE).await;
    load.halt().await?;

    let (recent, _) = list(&second, AdmissionsQuery { from: Start::At(from_ms), ..Default::default() }).await?;
    let owed: HashSet<_> = recent.into_iter().filter(|id| !followed.ids.contains(id)).chain(stray).collect();
    let by_time = AdmissionsQuery { from: Start::At(followed.until_ms - MARGIN_MS), ..Default::default() };
    let by_cursor = AdmissionsQuery { after: Some(followed.cursor), ..Default::default() };
    for (name, query) in [("a portable cursor", by_cursor), ("from 130 s back", by_time)] {
        let is_exact = query.after.is_some();
        let (given, took) = list(&second, AdmissionsQuery { bodies: true, ..query }).await?;
        let new = given.iter().filter(|id| owed.contains(id)).count();
        let (skipped, again) = (owed.len() - new, given.len() - new);
        let seconds = again as f64 / PEAK_RATE as f64;
        println!("    {name}: {new} new, {skipped} skipped, {again} again ({seconds:.0} s of the peak), in {took:.1?}");
        ensure!(!is_exact || skipped == 0, "a portable cursor must skip nothing");
    }
    Ok(())
}

async fn follow(node: &Node, from_ms: u64, duration: Duration) -> Result<Followed> {
    let query = AdmissionsQuery { from: Start::At(from_ms), follow: true, portable: true, ..Default::default() };
    let (began, mut ids) = (Instant::now(), HashSet::new());
    let mut stream = node.client.admissions(&query).await?;
    println!("    the stream began after {:.0?}", began.elapsed());
    while began.elapsed() < duration {
        let Ok(admissions) = timeout(POLL_INTERVAL, stream.next()).await else { continue };
        ids.extend(admissions?.context("the stream ended")?.iter().map(|admission| admission.id));
    }
    Ok(Followed { ids, cursor: stream.cursor().context("nothing came")?.into(), until_ms: now_ms() })
}

async fn list(node: &Node, query: AdmissionsQuery) -> Result<(Vec<TransactionId>, Duration)> {
    let (began, mut ids) = (Instant::now(), Vec::new());
    let mut stream = node.client.admissions(&query).await?;
    while let Some(admissions) = stream.next().await? {
        ids.extend(admissions.iter().map(|admission| admission.id));
    }
    Ok((ids, began.elapsed()))
}
