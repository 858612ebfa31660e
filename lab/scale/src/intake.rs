//! One node on its own, accepting at a steady rate. It is then killed, and must still hold all that it accepted.

use anyhow::Result;
use clap::{Args, value_parser};
use std::path::Path;
use std::time::{Duration, Instant};
use tidewire_transaction::Lifetime;

use crate::ledger::Ledger;
use crate::load::{Load, Shape};
use crate::node::Node;

#[derive(Args)]
pub struct Options {
    /// Transactions a second.
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u64).range(1..))]
    rate: u64,
    /// How many go in one request. With 1 they are not sent as batches.
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u64).range(1..=1000))]
    batch: u64,
    #[arg(long, default_value = "20s", value_parser = tidewire_node::parse_duration)]
    duration: Duration,
}

pub async fn measure(folder: &Path, Options { rate, batch, duration }: Options) -> Result<()> {
    let mut node = Node::start(&folder.join("lone"), Lifetime::default(), &[]).await?;
    let (began, mut ledger) = (Instant::now(), Ledger::default());
    let load = Load::start(&node, Shape { rate, batch, far_ahead: 0.0 });
    tokio::time::sleep(duration).await;
    let reached = load.accepted() as f64 / began.elapsed().as_secs_f64();
    let answers = load.stop(&mut ledger).await?;
    let (micros, megabytes) = (node.cpu_time()?.as_micros() as f64 / answers.accepted as f64, node.peak_megabytes()?);
    println!("{reached:.0} tx/s in requests of {batch}: {answers}; {micros:.1} µs of CPU each, {megabytes} MB");

    node.crash().await?;
    println!("after a kill, the digests of all {} are right", ledger.check(&node).await?);
    Ok(())
}
