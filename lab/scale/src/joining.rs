//! The repair at its two extremes: a node that lacks all of a full pool, and one that lacks next to nothing.

use anyhow::{Result, ensure};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tidewire_client::{Client, Readiness};
use tidewire_transaction::{Lifetime, Transaction, TransactionId};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::files::{evict, pool_in};
use crate::history;
use crate::load::Load;
use crate::node::{Node, POLL_INTERVAL};
use crate::times::Times;
use crate::traffic::{MEAN_SIZE, PEAK_RATE};

pub const DIFFERENCES: usize = 100;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Long after any measurement would have been a miss.
const TIMEOUT: Duration = Duration::from_secs(1200);

/// Gives each of two like pools half of the strays, and counts all that their nodes send until both have them all.
pub async fn reconcile(data_dirs: [&PathBuf; 2], lifetime: Lifetime, strays: &[Transaction]) -> Result<()> {
    for (data_dir, half) in data_dirs.iter().zip(strays.chunks(strays.len() / 2)) {
        history::add(&pool_in(data_dir), lifetime, half)?;
    }
    let one = Node::start(data_dirs[0], lifetime, &[]).await?;
    let other = Node::start(data_dirs[1], lifetime, &[&one]).await?;
    let began = Instant::now();
    for stray in strays {
        tokio::try_join!(arrival(one.client.clone(), *stray.id()), arrival(other.client.clone(), *stray.id()))?;
    }
    let took = began.elapsed();
    // Long enough for the counters to be published, and the bodies written.
    sleep(Duration::from_secs(1)).await;
    let kilobytes = (one.received_bytes().await? + other.received_bytes().await?) / 1000;
    println!("{} differences mended in {took:.1?} with {kilobytes} kB, both ways and with the bodies", strays.len());
    Ok(())
}

/// Starts a node with an empty folder, and waits until it has caught up.
pub async fn join(data_dir: &Path, peers: &[Node; 3], load: &Load) -> Result<Node> {
    evict(&peers[0].pool())?;
    load.take_answers();
    let began = Instant::now();
    let joiner = Node::start(data_dir, peers[0].lifetime, &peers.each_ref()).await?;
    let mut live = JoinSet::new();
    while joiner.held().await? + PEAK_RATE < peers[0].held().await?
        || joiner.client.readiness().await? != Readiness::Ready
    {
        ensure!(began.elapsed() < TIMEOUT, "the new node has not caught up");
        sleep(SAMPLE_INTERVAL).await;
        if let Some(id) = load.last_accepted() {
            live.spawn(arrival(joiner.client.clone(), id));
        }
    }

    let (took, held) = (began.elapsed(), joiner.held().await?);
    let rate = held as f64 / took.as_secs_f64();
    let micros = joiner.cpu_time()?.as_micros() as f64 / held as f64;
    let download = joiner.received_bytes().await? as f64 / (held as f64 * MEAN_SIZE as f64);
    let (megabytes, disk) = (joiner.peak_megabytes()?, joiner.disk_ratio().await?);
    println!("a new node held {held} after {took:.1?}: {rate:.0} tx/s, {micros:.2} µs of CPU each, {megabytes} MB");
    println!("  download {download:.3} and disk {disk:.3} times the bodies");
    println!("  live traffic reached it in {}", live.join_all().await.into_iter().collect::<Result<Times>>()?);
    let megabytes = peers.iter().map(Node::peak_megabytes).collect::<Result<Vec<_>>>()?;
    println!("  its peers: {megabytes:?} MB; {}", load.take_answers());
    Ok(joiner)
}

/// How long until a node holds a transaction.
async fn arrival(client: Client, id: TransactionId) -> Result<Duration> {
    let began = Instant::now();
    while !holds(&client, &id).await? {
        ensure!(began.elapsed() < TIMEOUT, "{id} did not arrive");
        sleep(POLL_INTERVAL).await;
    }
    Ok(began.elapsed())
}

async fn holds(client: &Client, id: &TransactionId) -> Result<bool> {
    match client.transaction(id).await {
        // That is how a node that is still catching up says no.
        Err(tidewire_client::Error::Refused { status: 503, .. }) => Ok(false),
        found => Ok(found?.is_some()),
    }
}
