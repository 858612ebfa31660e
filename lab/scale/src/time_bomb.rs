//! The peak load, during a minute that an attacker has prepared for two hours.
//!
//! It has put one tiny transaction into each slice of that minute while each segment was being written, so that any
//! transaction stamped in it might be in any of 300 segments. Two such nodes run beside two with empty pools.

use anyhow::Result;
use clap::Args;
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;
use tidewire_store::Store;
use tidewire_transaction::{Lifetime, Slice, Transaction, TransactionId};
use tokio::time::sleep;

use crate::files::{self, pool_in};
use crate::history;
use crate::ledger::Ledger;
use crate::load::{Load, Shape};
use crate::node::Node;
use crate::traffic::now_ms;

const SEGMENTS: u64 = 300;
/// Time to write the pool and link the nodes.
const FUSE_MS: u64 = 25_000;

#[derive(Args)]
pub struct Options {
    /// How much time the attacker has prepared.
    #[arg(long, default_value = "60s", value_parser = tidewire_node::parse_duration)]
    duration: Duration,
    /// The share of the load that is dated up to two minutes ahead.
    #[arg(long, default_value_t = 0.0)]
    far_ahead: f64,
}

pub async fn measure(folder: &Path, Options { duration, far_ahead }: Options) -> Result<()> {
    let start_ms = now_ms() + FUSE_MS;
    let (stamps, shape) = (start_ms..start_ms + duration.as_millis() as u64, Shape { far_ahead, ..Shape::PEAK });
    let (usual, attacked) = (folder.join("usual"), folder.join("attacked"));
    let planted = plant(&pool_in(&attacked.join("entry")), stamps.clone())?;
    files::share(&pool_in(&attacked.join("entry")), &pool_in(&attacked.join("relay")))?;
    tokio::try_join!(watch(&usual, Vec::new(), &stamps, shape), watch(&attacked, planted, &stamps, shape)).map(drop)
}

fn plant(pool: &Path, stamps: Range<u64>) -> Result<Vec<TransactionId>> {
    let (mut store, mut planted) = (history::open(pool, Lifetime::default(), 0)?, Vec::new());
    for segment in 1..=SEGMENTS {
        for stamp_ms in stamps.clone().step_by(Slice::MS as usize) {
            planted.push(store.insert(&Transaction::new(stamp_ms, &[], &segment.to_be_bytes())?, now_ms()).id);
        }
        sync(&store)?;
        // A segment also ends with age, which spares writing the 20 GB of honest traffic in between.
        store.expire_before(Slice::containing(segment * Lifetime::default().span_ms()));
    }
    store.tidy()?;
    Ok(planted)
}

fn sync(store: &Store) -> Result<()> {
    let (sender, receiver) = mpsc::channel();
    store.when_synced(move |outcome| drop(sender.send(outcome)));
    Ok(receiver.recv()??)
}

async fn watch(folder: &Path, planted: Vec<TransactionId>, stamps: &Range<u64>, shape: Shape) -> Result<()> {
    let title = folder.file_name().unwrap_or_default().display();
    let entry = Node::start(&folder.join("entry"), Lifetime::default(), &[]).await?;
    let relay = Node::start(&folder.join("relay"), Lifetime::default(), &[&entry]).await?;
    let until = |time_ms: u64| sleep(Duration::from_millis(time_ms.saturating_sub(now_ms())));
    anyhow::ensure!(now_ms() < stamps.start, "the pool took too long to write");
    until(stamps.start).await;

    let (before, load) = ([entry.cpu_time()?, relay.cpu_time()?], Load::start(&entry, shape));
    until(stamps.end).await;
    let seconds = (stamps.end - stamps.start) as f64 / 1000.0;
    for (node, before) in [&entry, &relay].into_iter().zip(before) {
        let percent = (node.cpu_time()? - before).as_secs_f64() / seconds * 100.0;
        println!("{title}, {node}: {percent:.1}% of a core, {} MB", node.peak_megabytes()?);
    }
    let (rate, mut ledger) = (load.accepted() as f64 / seconds, Ledger::default());
    println!("{title}: {rate:.0} tx/s; {}", load.stop_beside(planted, &mut ledger).await?);
    ledger.check_all(&[&entry, &relay]).await
}
