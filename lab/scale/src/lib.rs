//! Measures what a test network cannot wait for or is too large to show: real nodes that hold two hours of peak traffic,
//! the disk through a whole lifetime, and one node's intake. It reads `/proc`, so it runs only on Linux.
//!
//! Every measurement ends by comparing what the nodes serve with what they were given, and fails if they differ. The
//! figures themselves are only printed, since they depend on the machine. `docs/results.md` has ours.

mod copy;
mod failover;
mod files;
mod full_pool;
mod history;
mod intake;
mod joining;
mod key_set;
mod ledger;
mod load;
mod lookups;
mod node;
mod pair;
mod short_ttl;
#[cfg(target_os = "linux")]
mod singles;
mod sponsors;
mod theft;
mod time_bomb;
mod times;
mod traffic;
mod void;
mod waiters;
mod workers;

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use std::path::PathBuf;

/// What to measure, and where.
#[derive(Args)]
pub struct Flags {
    /// A folder on the disk to be measured. What is made in it is removed afterwards.
    folder: PathBuf,
    #[command(subcommand)]
    measurement: Measurement,
}

#[derive(Subcommand)]
enum Measurement {
    /// Repair, memory, CPU, restarts, reads and joining, with a whole lifetime of peak traffic on the disk.
    FullPool(full_pool::Options),
    /// Memory, CPU and restarts with a pool of 170 million tiny transactions.
    LargePool(full_pool::LargeOptions),
    /// How fast, and for how much CPU, a new node copies a pool from its peers under load.
    Copy(copy::Options),
    /// The disk that a node takes when it joined late, or holds transactions that are dated far ahead.
    ShortTtl,
    /// How soon one node answers at a steady rate.
    Intake(intake::Options),
    /// How one gateway answers single submissions from thousands of clients that do not wait for each other.
    #[cfg(target_os = "linux")]
    Singles(singles::Options),
    /// What a gateway and one peer carry when they are offered more than they can.
    Pair(pair::Options),
    /// CPU and memory during a minute of which an attacker has put a little into every segment.
    TimeBomb(time_bomb::Options),
    /// What a ledger skips and is given again when it moves to another node.
    Failover(failover::Options),
    /// How soon thousands of payees hear of their payments from one node, and what they cost its relay.
    Waiters(waiters::Options),
    /// How many IDs a node looks up in a second, and what is left for another client.
    Lookups(lookups::Options),
    /// What workers that share a feed book, through the death of one and of their node.
    Workers(workers::Options),
    /// One stream that follows 100,000 keys, through its node's death.
    KeySet,
    /// What revoking a grant costs new payments, with a whole lifetime of peak traffic in the pool.
    Void(void::Options),
    /// A network with an owner through thefts, revocations, partitions and crashes that are drawn from a seed.
    Theft(theft::Options),
}

/// Measures the `tidewire` that was built beside this program.
#[tokio::main(worker_threads = 3)]
pub async fn measure(Flags { folder, measurement }: Flags) -> Result<()> {
    let folder = files::scratch(&folder)?;
    let measure = async {
        match measurement {
            Measurement::FullPool(options) => full_pool::measure(folder.path(), options).await,
            Measurement::LargePool(options) => full_pool::measure_large(folder.path(), options).await,
            Measurement::Copy(options) => copy::measure(folder.path(), options).await,
            Measurement::ShortTtl => short_ttl::measure(folder.path()).await,
            Measurement::Intake(options) => intake::measure(folder.path(), options).await,
            #[cfg(target_os = "linux")]
            Measurement::Singles(options) => singles::measure(folder.path(), options).await,
            Measurement::Pair(options) => pair::measure(folder.path(), options).await,
            Measurement::TimeBomb(options) => time_bomb::measure(folder.path(), options).await,
            Measurement::Failover(options) => failover::measure(folder.path(), options).await,
            Measurement::Lookups(options) => lookups::measure(folder.path(), options).await,
            Measurement::Workers(options) => workers::measure(folder.path(), options).await,
            Measurement::Void(options) => void::measure(folder.path(), options).await,
            Measurement::Theft(options) => theft::measure(folder.path(), options).await,
            Measurement::KeySet => key_set::measure(folder.path()).await,
            Measurement::Waiters(options) => waiters::measure(folder.path(), options).await,
        }
    };
    // Returning, rather than dying of the signal, is what stops the nodes and removes their folders.
    tokio::select! {
        outcome = measure => outcome,
        signal = tokio::signal::ctrl_c() => {
            signal.context("cannot listen for signals")?;
            bail!("interrupted")
        }
    }
}
