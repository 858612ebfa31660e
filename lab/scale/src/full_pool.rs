//! Three linked nodes that each hold a whole lifetime of peak traffic, with the load going on and the oldest expiring.

use anyhow::{Result, ensure};
use clap::Args;
use rand::seq::SliceRandom;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tidewire_client::Readiness;
use tidewire_transaction::{Lifetime, TransactionId};
use tokio::time::sleep;

use crate::files::{self, pool_in};
use crate::history::History;
use crate::joining::{self, DIFFERENCES};
use crate::ledger::Ledger;
use crate::load::{Load, Shape};
use crate::node::{Node, POLL_INTERVAL};
use crate::times::Times;
use crate::traffic::tiny_transaction;

/// How often each quick measurement is made.
const ROUNDS: usize = 3;
const READS_PER_ROUND: usize = 2000;
/// Time for links to be made and upstream peers chosen.
const WARM_UP: Duration = Duration::from_secs(10);
const READY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct Options {
    /// Sets the size of the pool. Two hours are 51 million transactions, in 24 GB.
    #[arg(long, default_value = "2h", value_parser = tidewire_node::parse_duration)]
    ttl: Duration,
    /// How long each comparison with empty pools lasts.
    #[arg(long, default_value = "30s", value_parser = tidewire_node::parse_duration)]
    window: Duration,
    /// Another folder for the node that joins, which needs as much room again.
    #[arg(long, value_name = "FOLDER")]
    join_in: Option<PathBuf>,
}

pub async fn measure(folder: &Path, options: Options) -> Result<()> {
    let lifetime = Lifetime { ttl_ms: options.ttl.as_millis() as u64, ..Lifetime::default() };
    let join_in = files::scratch(options.join_in.as_deref().unwrap_or(folder))?;
    let data_dirs = Trio::data_dirs(&folder.join("full"));
    let [first, second, third] = &data_dirs;

    let began = Instant::now();
    let History { mut ledger, mut samples, strays } =
        History::write(&pool_in(first), lifetime, ROUNDS * READS_PER_ROUND, ROUNDS * DIFFERENCES)?;
    println!("wrote {:.1} GB in {:.0?}", files::size(&pool_in(first))? as f64 / 1e9, began.elapsed());
    files::share(&pool_in(first), &pool_in(second))?;
    for strays in strays.chunks(DIFFERENCES) {
        joining::reconcile([first, second], lifetime, strays).await?;
    }
    files::share(&pool_in(first), &pool_in(third))?;

    let mut full = Trio::start(&data_dirs, lifetime).await?;
    compare(&full, &folder.join("empty"), options.window).await?;
    samples.shuffle(&mut rand::rng());
    for samples in samples.chunks(samples.len().div_ceil(ROUNDS)) {
        let [_, _, relay] = &mut full.nodes;
        println!("answered {:.2?} after a kill, with a cold cache", relay.crash().await?);
        println!("{} reads with a cold cache: {}", samples.len(), read_back(relay, samples).await?);
    }
    let joiner = joining::join(&join_in.path().join("joiner"), &full.nodes, &full.load).await?;
    full.load.stop(&mut ledger).await?;
    let [entry, _, restarted] = &full.nodes;
    ledger.check_all(&[entry, restarted, &joiner]).await
}

#[derive(Args)]
pub struct LargeOptions {
    /// The transactions a second in its two hours. These are 172 million, in 15 GB.
    #[arg(long, default_value_t = 23_500)]
    rate: u64,
    /// How long each comparison with empty pools lasts.
    #[arg(long, default_value = "15s", value_parser = tidewire_node::parse_duration)]
    window: Duration,
}

/// What grows with the number of transactions, whose bodies are therefore tiny.
pub async fn measure_large(folder: &Path, options: LargeOptions) -> Result<()> {
    let (lifetime, data_dirs, began) = (Lifetime::default(), Trio::data_dirs(&folder.join("full")), Instant::now());
    let (pool, tiny) =
        (pool_in(&data_dirs[0]), |created_ms, _: &[_], random: &mut _| tiny_transaction(created_ms, random));
    let mut ledger = History::write_at(options.rate, tiny, &pool, lifetime, 0, 0)?.ledger;
    println!("wrote {:.1} GB in {:.0?}", files::size(&pool)? as f64 / 1e9, began.elapsed());
    data_dirs[1..].iter().try_for_each(|other| files::share(&pool, &pool_in(other)))?;

    let mut full = Trio::start(&data_dirs, lifetime).await?;
    compare(&full, &folder.join("empty"), options.window).await?;
    let [_, _, relay] = &mut full.nodes;
    for _ in 0..ROUNDS {
        let (answered, answered_at) = (relay.crash().await?, Instant::now());
        while relay.client.readiness().await? != Readiness::Ready {
            ensure!(answered_at.elapsed() < READY_TIMEOUT, "{relay} has not become ready");
            sleep(POLL_INTERVAL).await;
        }
        println!("answered {answered:.2?} after a kill, and was ready after {:.2?}", answered + answered_at.elapsed());
    }
    full.load.stop(&mut ledger).await?;
    ledger.check_all(&[relay]).await
}

/// Clients submit to the first node.
struct Trio {
    nodes: [Node; 3],
    load: Load,
}

impl Trio {
    fn data_dirs(folder: &Path) -> [PathBuf; 3] {
        ["first", "second", "third"].map(|name| folder.join(name))
    }

    async fn start([first, second, third]: &[PathBuf; 3], lifetime: Lifetime) -> Result<Self> {
        let first = Node::start(first, lifetime, &[]).await?;
        let second = Node::start(second, lifetime, &[&first]).await?;
        let third = Node::start(third, lifetime, &[&first, &second]).await?;
        Ok(Self { load: Load::start(&first, Shape::PEAK), nodes: [first, second, third] })
    }

    /// What each node spends on a transaction over some time, and how clients are answered.
    async fn costs(&self, window: Duration) -> Result<String> {
        let cpu_times = || self.nodes.iter().map(Node::cpu_time).collect::<Result<Vec<_>>>();
        self.load.take_answers();
        let before = cpu_times()?;
        sleep(window).await;
        let (after, answers) = (cpu_times()?, self.load.take_answers());
        let micros = |node: usize| (after[node] - before[node]).as_micros() as f64 / answers.accepted as f64;
        let megabytes = self.nodes.iter().map(Node::peak_megabytes).collect::<Result<Vec<_>>>()?;
        Ok(format!("{:.2?} µs of CPU, {megabytes:?} MB; {answers}", [0, 1, 2].map(micros)))
    }
}

/// Runs three nodes with empty pools at the same time, so that whatever else the machine is doing slows both alike.
async fn compare(full: &Trio, folder: &Path, window: Duration) -> Result<()> {
    let entry = &full.nodes[0];
    let empty = Trio::start(&Trio::data_dirs(folder), entry.lifetime).await?;
    sleep(WARM_UP).await;
    for _ in 0..ROUNDS {
        let segments = files::segments(&entry.pool())?;
        let (full_costs, empty_costs) = tokio::try_join!(full.costs(window), empty.costs(window))?;
        let deleted = segments.iter().filter(|segment| !segment.exists()).count();
        let held = entry.held().await?;
        let each = files::size(&entry.pool())? as f64 / held as f64;
        println!("{held} held, in {each:.1} B of disk each, {deleted} segments deleted");
        println!("   full: {full_costs}\n  empty: {empty_costs}");
    }
    empty.load.stop(&mut Ledger::default()).await.map(drop)
}

/// The client checks each body against its ID.
async fn read_back(node: &Node, ids: &[TransactionId]) -> Result<Times> {
    files::evict(&node.pool())?;
    let mut times = Vec::new();
    for id in ids {
        let began = Instant::now();
        ensure!(node.client.transaction(id).await?.is_some(), "{node} does not hold {id}");
        times.push(began.elapsed());
    }
    Ok(Times::from_iter(times))
}
