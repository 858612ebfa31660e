//! Workers that share a feed, while first one of them is killed and then the node that they follow.
//!
//! Their books are in memory, and outlive a worker as a database would.

use anyhow::{Result, ensure};
use clap::Args;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{FollowOptions, Network, Position, Shard, TransactionId};
use tidewire_transaction::Lifetime;
use tokio::time::{Instant, sleep};

use crate::ledger::Ledger;
use crate::load::{Load, Shape};
use crate::node::{Node, POLL_INTERVAL};

const STAGE: Duration = Duration::from_secs(15);

#[derive(Args)]
pub struct Options {
    /// Transactions a second.
    #[arg(long, default_value_t = 70_000)]
    rate: u64,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
}

#[derive(Default)]
struct Book {
    ids: BTreeSet<TransactionId>,
    position: Option<Position>,
}

pub async fn measure(folder: &Path, Options { rate, workers: count }: Options) -> Result<()> {
    let origin = Node::start(&folder.join("origin"), Lifetime::default(), &[]).await?;
    let followed = Node::start(&folder.join("followed"), Lifetime::default(), &[&origin]).await?;
    let spare = Node::start(&folder.join("spare"), Lifetime::default(), &[&origin]).await?;
    let network = Network::new([followed.client.clone(), spare.client.clone()]);
    let books = Vec::from_iter((0..count).map(|_| Arc::<Mutex<Book>>::default()));
    let start = |index| {
        tokio::spawn(work(network.clone(), Shard { index, count, by_key: false }, books[index as usize].clone()))
    };
    let mut workers = Vec::from_iter((0..count).map(start));
    let load = Load::start(&origin, Shape { rate, batch: 500, far_ahead: 0.0 });
    let booked = || books.iter().map(|book| book.lock().ids.len()).sum::<usize>();
    let stage = async |name: &str| {
        let before = booked();
        sleep(STAGE).await;
        let (rate, behind) =
            ((booked() - before) as f64 / STAGE.as_secs_f64(), load.accepted().saturating_sub(booked()));
        let lacking = (load.accepted() as u64).saturating_sub(spare.held().await.unwrap_or(0));
        println!("{name}: {rate:.0} booked a second, and then {behind} behind; the spare node lacks {lacking}");
    };
    stage("at first").await;
    workers[0].abort();
    let _cancelled = (&mut workers[0]).await;
    workers[0] = start(0);
    stage("after a worker's death").await;
    drop(followed);
    stage("after their node's death").await;

    load.halt().await?;
    let (stopped_at, accepted) = (Instant::now(), origin.held().await?);
    while (booked() as u64) < accepted {
        ensure!(stopped_at.elapsed() < 4 * STAGE, "only {} of {accepted} were booked", booked());
        sleep(POLL_INTERVAL).await;
    }
    let mut ledger = Ledger::default();
    ledger.enter(books.iter().flat_map(|book| std::mem::take(&mut book.lock().ids)).collect());
    println!("the books have each of {} once, by the origin's digests", ledger.check(&origin).await?);
    Ok(())
}

async fn work(network: Network, shard: Shard, book: Arc<Mutex<Book>>) -> Result<()> {
    let after = book.lock().position.clone();
    let options = FollowOptions { after, shard: Some(shard), bodies: true, binary: true, ..FollowOptions::default() };
    let mut follower = network.follow(options);
    while let Some(arrivals) = follower.next().await? {
        let mut book = book.lock();
        book.ids.extend(arrivals.iter().map(|arrival| arrival.id));
        book.position = follower.position();
    }
    Ok(())
}
