//! A new node copies a pool from several peers that hold it, while the peak's load goes on.

use anyhow::{Result, ensure};
use clap::Args;
use std::path::Path;
use std::time::{Duration, Instant};
use tidewire_client::{Client, Readiness, TransactionId};
use tidewire_transaction::Lifetime;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::files::{self, pool_in};
use crate::history::History;
use crate::load::{Load, Shape};
use crate::node::{Node, POLL_INTERVAL};
use crate::times::Times;
use crate::traffic::{MEAN_SIZE, PEAK_RATE, now_ms};

/// Time for links to be made and upstream peers chosen, and then for the peers to be timed without the copy.
const WARM_UP: Duration = Duration::from_secs(5);
/// A new node is useful once it holds so much of the recent past.
const RECENT_MS: u64 = 30_000;
const TIMEOUT: Duration = Duration::from_secs(1200);

#[derive(Args)]
pub struct Options {
    /// The size of the pool. The peers share one copy of it, and the new node needs 470 B more for each.
    #[arg(long, default_value_t = 20_000_000)]
    transactions: u64,
    /// How many nodes hold it.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    peers: u8,
    /// Each peer's `--max-upload`.
    #[arg(long, value_name = "SIZE")]
    max_upload: Option<String>,
    /// Kill the new node once it holds half, and start it again.
    #[arg(long)]
    kill: bool,
    /// The build that the nodes run.
    #[arg(long, value_name = "PATH", default_value = "tidewire")]
    binary: String,
    /// Another build for the peers.
    #[arg(long, value_name = "PATH")]
    peers_binary: Option<String>,
}

pub async fn measure(folder: &Path, options: Options) -> Result<()> {
    ensure!(options.transactions * 1000 / PEAK_RATE < Lifetime::default().ttl_ms, "the oldest would expire meanwhile");
    let original = pool_in(&folder.join("original"));
    let mut ledger = History::write_last(&original, options.transactions)?.ledger;

    let flags = Vec::from_iter(options.max_upload.iter().flat_map(|cap| ["--max-upload", cap]));
    let (binary, mut peers) = (options.peers_binary.as_ref().unwrap_or(&options.binary), Vec::new());
    for data_dir in (0..options.peers).map(|number| folder.join(format!("peer-{number}"))) {
        files::share(&original, &pool_in(&data_dir))?;
        peers.push(Node::start_as(binary, &flags, &data_dir, Lifetime::default(), &Vec::from_iter(&peers)).await?);
    }
    let (load, last) = (Load::start(&peers[0], Shape::PEAK), &peers[peers.len() - 1].client);
    sleep(WARM_UP).await;
    let ((), before) = timing_the_flood(&load, last, sleep(WARM_UP)).await?;
    let (newcomer, meanwhile) = timing_the_flood(&load, last, copy(&folder.join("new"), &peers, &options)).await?;
    println!("the flood reached the last peer in {before} before, and in {meanwhile} meanwhile");
    load.stop(&mut ledger).await?;
    ledger.check_all(&[&newcomer?]).await
}

/// Starts a node with an empty folder, and returns it once it is ready.
async fn copy(data_dir: &Path, peers: &[Node], options: &Options) -> Result<Node> {
    let peers_time = || peers.iter().map(Node::cpu_time).sum::<Result<Duration>>();
    let idle_from = peers_time()?;
    sleep(WARM_UP).await;
    let (peers_from, recent) = (peers_time()?, now_ms() - RECENT_MS..now_ms() - 1000);
    let (began, recent_digest) = (Instant::now(), peers[0].client.partial_digest(recent.start, recent.end).await?);
    let mut node = Node::start_as(&options.binary, &[], data_dir, Lifetime::default(), &Vec::from_iter(peers)).await?;

    let (mut useful_after, mut first_run) = (None, None);
    while useful_after.is_none() || node.held().await? + PEAK_RATE / 2 < peers[0].held().await? {
        ensure!(began.elapsed() < TIMEOUT, "the new node has not caught up");
        sleep(5 * POLL_INTERVAL).await;
        if useful_after.is_none() && node.client.partial_digest(recent.start, recent.end).await? == recent_digest {
            useful_after = Some(began.elapsed());
            println!("the new node held the last half minute after {:.1?}", began.elapsed());
        }
        if options.kill && first_run.is_none() && node.held().await? > options.transactions / 2 {
            first_run = Some((node.cpu_time()?, node.received_bytes().await?));
            println!("it answered {:.2?} after a kill", node.crash().await?);
        }
    }
    let (took, held, (first_time, first_bytes)) = (began.elapsed(), node.held().await?, first_run.unwrap_or_default());
    let usual = (peers_from - idle_from).mul_f64(took.div_duration_f64(WARM_UP));
    let times = [first_time + node.cpu_time()?, (peers_time()? - peers_from).saturating_sub(usual)];
    let [own, theirs] = times.map(|time| time.as_micros() as f64 / held as f64);
    let download = (first_bytes + node.received_bytes().await?) as f64 / (held as f64 * MEAN_SIZE as f64);
    println!("it held {held} after {took:.1?}: {:.0} tx/s", held as f64 / took.as_secs_f64());
    println!("  {own:.2} µs of its CPU each, and {theirs:.2} µs of its peers' beyond their usual");
    println!("  {} MB of memory, and a download of {download:.3} times the bodies", node.peak_megabytes()?);
    while node.client.readiness().await? != Readiness::Ready {
        ensure!(began.elapsed() < TIMEOUT, "the new node has not become ready");
        sleep(POLL_INTERVAL).await;
    }
    println!("it was ready after {:.1?}", began.elapsed());
    Ok(node)
}

/// Does something, and meanwhile times how long after their OK transactions reach a node.
async fn timing_the_flood<T>(load: &Load, node: &Client, work: impl Future<Output = T>) -> Result<(T, Times)> {
    let (mut work, mut arrivals) = (std::pin::pin!(work), JoinSet::new());
    loop {
        tokio::select! {
            outcome = &mut work => return Ok((outcome, arrivals.join_all().await.into_iter().collect::<Result<_>>()?)),
            () = sleep(POLL_INTERVAL) => drop(load.last_accepted().map(|id| arrivals.spawn(arrival(node.clone(), id)))),
        }
    }
}

async fn arrival(node: Client, id: TransactionId) -> Result<Duration> {
    let began = Instant::now();
    ensure!(node.wait_for(&id, Duration::from_secs(30)).await?.is_some(), "{id} did not arrive");
    Ok(began.elapsed())
}
