//! A gateway and one peer, offered more than they can carry. They should go on carrying nearly what they do at their best.
//!
//! The clients do not back off, and do not send again what is refused.

use anyhow::{Result, bail, ensure};
use clap::{Args, value_parser};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::path::Path;
use std::time::{Duration, Instant};
use tidewire_client::{Answer, Client, TransactionId};
use tidewire_transaction::Lifetime;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::ledger::Ledger;
use crate::node::{Node, POLL_INTERVAL};
use crate::traffic::{now_ms, transaction};

const SENDERS: u32 = 12;
const BATCH: u32 = 1000;
/// By then the nodes have filled their memory of recent transactions, and are sealing segments.
const SETTLED_AFTER: Duration = Duration::from_secs(6);
const LAST_ANSWER: Duration = Duration::from_secs(1);
const DRAIN_MAX: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct Options {
    /// Transactions a second that are offered.
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// How long to measure, after 6 s of the same load.
    #[arg(long, default_value = "10s", value_parser = tidewire_node::parse_duration)]
    duration: Duration,
    /// Another build of tidewire, by its whole path.
    #[arg(long, default_value = "tidewire")]
    binary: String,
}

pub async fn measure(folder: &Path, Options { rate, duration, binary }: Options) -> Result<()> {
    let (flags, lifetime) = (["--no-discovery", "--max-pool-size=64GiB"], Lifetime::default());
    let peer = Node::start_as(&binary, &flags, &folder.join("peer"), lifetime, &[]).await?;
    let gateway = Node::start_as(&binary, &flags, &folder.join("gateway"), lifetime, &[&peer]).await?;
    tokio::time::sleep(Duration::from_secs(1)).await;

    let (began, mut senders) = (Instant::now(), JoinSet::new());
    let (pause, end) = (Duration::from_secs(1) * BATCH * SENDERS / rate, began + SETTLED_AFTER + duration);
    for first in (0..SENDERS).map(|sender| began + pause * sender / SENDERS) {
        let client = gateway.client.clone();
        senders.spawn_blocking(move || Handle::current().block_on(send(client, first, pause, end)));
    }
    let (mut readings, mut lag) = (Vec::<(Instant, u64, u64)>::new(), Duration::ZERO);
    while readings.last().is_none_or(|&(at, carried, accepted)| at < end + LAST_ANSWER || carried < accepted) {
        tokio::time::sleep(10 * POLL_INTERVAL).await;
        let (carried, accepted, now) = (peer.held().await?, gateway.held().await?, Instant::now());
        lag = lag.max(readings.iter().find(|it| it.2 > carried).map_or(Duration::ZERO, |it| now - it.0));
        readings.push((now, carried, accepted));
        ensure!(now < end + DRAIN_MAX, "the peer still lacks {} after {DRAIN_MAX:?}", accepted - carried);
    }
    let [from, to] = [began + SETTLED_AFTER, end].map(|time| readings.iter().find(|it| it.0 >= time));
    let (Some(from), Some(to)) = (from, to) else { bail!("the nodes were not read in time") };
    let carried = (to.1 - from.1) as f64 / (to.0 - from.0).as_secs_f64();
    println!(
        "offered {rate} tx/s, the pair carries {carried:.0}, and the peer lags by {:.1} s at most",
        lag.as_secs_f64()
    );

    let mut ledger = Ledger::default();
    ledger.enter(senders.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat());
    ledger.check_all(&[&gateway, &peer]).await
}

/// Sends a batch after each `pause`, or as soon as the last has its answers. Returns what was accepted.
async fn send(client: Client, mut due: Instant, pause: Duration, end: Instant) -> Result<Vec<TransactionId>> {
    let (mut random, mut accepted) = (SmallRng::from_os_rng(), Vec::new());
    while due < end {
        tokio::time::sleep_until(due.into()).await;
        let recent = accepted.rchunks(BATCH as usize).next().unwrap_or_default();
        let batch = Vec::from_iter((0..BATCH).map(|_| transaction(now_ms(), recent, &mut random)));
        for answer in client.submit_batch(&batch).await? {
            match answer {
                Answer::Accepted { id, .. } => accepted.push(id),
                Answer::Busy { .. } => {}
                other => bail!("a payment was answered with {other:?}"),
            }
        }
        due = Instant::now().max(due + pause);
    }
    Ok(accepted)
}
