//! What a void costs new payments, at three nodes in a line that each hold a whole lifetime of peak traffic.
//!
//! That traffic is of four accounts, and each round revokes one for all of it. Its bodies are tiny and unsigned, since a node
//! checks nothing that it holds, and a void reads only the index.

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use parking_lot::Mutex;
use rand::Rng;
use std::path::Path;
use std::time::Duration;
use tidewire_client::{Answer, Client, Readiness};
use tidewire_grants::Voucher;
use tidewire_transaction::{Lifetime, Transaction, TransactionId};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use crate::files::{self, pool_in};
use crate::history::History;
use crate::ledger::Ledger;
use crate::node::{Node, POLL_INTERVAL};
use crate::sponsors::{Sponsor, owner_flag, period_since, revocation};
use crate::times::Times;
use crate::traffic::{PEAK_RATE, now_ms};

const ACCOUNTS: u16 = 4;
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct Options {
    /// The transactions a second in the pool's two hours. These are 51 million, in 4.7 GB.
    #[arg(long, default_value_t = PEAK_RATE)]
    past_rate: u64,
    /// The payments a second meanwhile.
    #[arg(long, default_value_t = 2000)]
    rate: u64,
    /// How long it measures before each void, and after it.
    #[arg(long, default_value = "15s", value_parser = tidewire_node::parse_duration)]
    window: Duration,
    /// Have the system forget the pool before each void.
    #[arg(long)]
    cold: bool,
}

pub async fn measure(folder: &Path, options: Options) -> Result<()> {
    let (lifetime, flag) = (Lifetime::default(), owner_flag());
    let start = async |name, seeds: &[&Node]| {
        Node::start_as("tidewire-lab", &[&flag], &folder.join(name), lifetime, seeds).await
    };
    // That gives the pool its label.
    drop(start("written", &[]).await?);
    let (pool, sample) = (pool_in(&folder.join("written")), Mutex::new(Vec::new()));
    let sampled_from_ms = now_ms() - lifetime.ttl_ms * 3 / 4;
    let make = |created_ms: u64, _: &[_], random: &mut rand::rngs::SmallRng| {
        let voucher = Voucher { account: random.random_range(1..=ACCOUNTS), offset: 0 }.to_bytes();
        let bytes = [&[2][..], &created_ms.to_be_bytes(), &[0], &random.random::<[u8; 8]>(), &voucher].concat();
        let transaction = Transaction::parse(bytes.into()).expect("it is well formed");
        sample.lock().extend((created_ms / 10_000 == sampled_from_ms / 10_000).then_some(*transaction.id()));
        transaction
    };
    History::write_at(options.past_rate, make, &pool, lifetime, 0, 0)?;
    ["first", "second", "third"].iter().try_for_each(|name| files::share(&pool, &pool_in(&folder.join(name))))?;
    let first = start("first", &[]).await?;
    let second = start("second", &[&first]).await?;
    let third = start("third", &[&second]).await?;
    let (nodes, mut sample) = ([first, second, third], sample.into_inner());
    println!("{} held", nodes[0].held().await?);

    let mut sponsor = Sponsor::new(ACCOUNTS + 1, u16::MAX);
    pay(&nodes, &mut sponsor, &options).await?;
    for account in 1..ACCOUNTS {
        let (quiet, unready) =
            tokio::try_join!(pay(&nodes, &mut sponsor, &options), time_unready(&nodes, options.window))?;
        println!("  quiet: {quiet}; unready for {unready:.1?}");
        nodes.iter().filter(|_| options.cold).try_for_each(|node| files::evict(&node.pool()))?;
        sample.retain(|id| Voucher::of(id).account != account);
        let (revoking, unready) = (revoke(&nodes, account, &sample), time_unready(&nodes, options.window));
        let (times, settled, unready) = tokio::try_join!(pay(&nodes, &mut sponsor, &options), revoking, unready)?;
        println!("   void: {times}; unready for {unready:.1?}; old digests after {settled:.1?}");
    }
    let megabytes = nodes.iter().map(Node::peak_megabytes).collect::<Result<Vec<_>>>()?;
    println!("{megabytes:?} MB");
    Ok(())
}

/// Times each batch from when it was due to its OK at the first node, and to its arrival at the last.
async fn pay(nodes: &[Node; 3], sponsor: &mut Sponsor, options: &Options) -> Result<String> {
    let (mut ticks, mut requests, end) = (interval(BATCH_INTERVAL), JoinSet::new(), Instant::now() + options.window);
    while Instant::now() < end {
        let payments = (0..options.rate * BATCH_INTERVAL.as_millis() as u64 / 1000).map(|_| sponsor.pay(now_ms(), &[]));
        let batch = payments.collect::<Option<Vec<_>>>().context("the rate is beyond the grant")?;
        requests.spawn(deliver([0, 2].map(|at| nodes[at].client.clone()), batch, ticks.tick().await));
        // The next may be due already.
        tokio::task::yield_now().await;
    }
    let times = requests.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let [accepted, arrived] = [0, 1].map(|at| Times::from_iter(times.iter().map(|it| it[at])));
    Ok(format!("OK in {accepted}; at the last node in {arrived}"))
}

async fn deliver([first, last]: [Client; 2], batch: Vec<Transaction>, due: Instant) -> Result<[Duration; 2]> {
    if let Some(answer) = first.submit_batch(&batch).await?.iter().find(|it| !matches!(it, Answer::Accepted { .. })) {
        bail!("a payment was answered with {answer:?}");
    }
    let (accepted, id) = (due.elapsed(), batch.last().context("the rate is too low")?.id());
    ensure!(last.wait_for(id, PATIENCE).await?.is_some(), "{id} has not arrived");
    Ok([accepted, due.elapsed()])
}

/// Returns how soon all nodes gave a digest of the old stamps of the `sample`, which must be right.
async fn revoke(nodes: &[Node; 3], account: u16, sample: &[TransactionId]) -> Result<Duration> {
    let (began, mut ledger) = (Instant::now(), Ledger::default());
    let answer = nodes[1].client.submit(&revocation(account, period_since(3 * 3600))).await?;
    ensure!(matches!(answer, Answer::Accepted { .. }), "the revocation was answered with {answer:?}");
    sleep(POLL_INTERVAL).await;
    for node in nodes {
        while node.client.digest(sample[0].created_ms, sample[0].created_ms + 1000).await.is_err() {
            ensure!(began.elapsed() < PATIENCE, "{node} gives no digest");
            sleep(5 * POLL_INTERVAL).await;
        }
    }
    let took = began.elapsed();
    ledger.enter(sample.to_vec());
    for node in nodes {
        ledger.check(node).await?;
    }
    Ok(took)
}

/// How long, within a window, some node was not ready.
async fn time_unready(nodes: &[Node], window: Duration) -> Result<Duration> {
    let (began, mut unready) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < window {
        let (asked_at, mut are_ready) = (Instant::now(), true);
        for node in nodes {
            are_ready &= node.client.readiness().await? == Readiness::Ready;
        }
        sleep(5 * POLL_INTERVAL).await;
        unready += if are_ready { Duration::ZERO } else { asked_at.elapsed() };
    }
    Ok(unready)
}
