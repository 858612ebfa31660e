//! How many IDs a node looks up in a second: held ones from its disk, and absent ones with a question to each of its peers.

use anyhow::{Result, ensure};
use clap::Args;
use rand::seq::IndexedRandom;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{AdmissionsQuery, Client, LOOKUP_LENGTH_MAX, LookupState, TransactionId};
use tidewire_transaction::Lifetime;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::load::{Load, Shape};
use crate::node::{Node, POLL_INTERVAL};
use crate::times::Times;

const DURATION: Duration = Duration::from_secs(10);
const CONNECTIONS: usize = 16;

#[derive(Args)]
pub struct Options {
    /// How many peers the node has. They relay the peak meanwhile.
    #[arg(long, default_value_t = 32)]
    links: usize,
}

pub async fn measure(folder: &Path, Options { links }: Options) -> Result<()> {
    let start = async |name: &str, seeds: &[&Node]| {
        Node::start_as("tidewire", &["--no-discovery"], &folder.join(name), Lifetime::default(), seeds).await
    };
    let lone = start("lone", &[]).await?;
    let load = Load::start(&lone, Shape { rate: 100_000, batch: 500, far_ahead: 0.0 });
    sleep(DURATION).await;
    load.halt().await?;
    hammer(&lone.client, LookupState::Held, false).await?;
    drop(lone);

    let mut peers = Vec::new();
    for number in 0..links {
        peers.push(start(&number.to_string(), &Vec::from_iter(peers.iter().step_by(1 + number / 4))).await?);
    }
    let node = start("asked", &Vec::from_iter(&peers)).await?;
    let load = Load::start(&node, Shape::PEAK);
    sleep(DURATION).await;
    println!("with {} links:", node.client.status().await?.peers.outbound);
    hammer(&node.client, LookupState::Absent, false).await?;
    hammer(&node.client, LookupState::Held, true).await?;
    load.halt().await
}

/// One client looks up IDs with that state as fast as it can, while another gets one absent transaction at a time.
async fn hammer(client: &Client, expected: LookupState, peers: bool) -> Result<()> {
    let mut listing = client.admissions(&AdmissionsQuery { partial: true, ..AdmissionsQuery::default() }).await?;
    let mut held = Vec::new();
    while let Some(admissions) = listing.next().await? {
        held.extend(admissions.into_iter().map(|admission| admission.id));
    }
    let (held, began) = (Arc::<[_]>::from(held), Instant::now());
    let greed = JoinSet::from_iter((0..CONNECTIONS).map(|_| look_up(client.clone(), held.clone(), expected, peers)));
    let (mut times, mut refused) = (Vec::new(), 0);
    while began.elapsed() < DURATION {
        let asked_at = Instant::now();
        refused += usize::from(client.transaction(&draw(&held, LookupState::Absent)).await.is_err());
        times.push(asked_at.elapsed());
        sleep(POLL_INTERVAL).await;
    }
    let counts = greed.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let [settled, unknown, holders] = [0, 1, 2].map(|at| counts.iter().map(|count| count[at]).sum::<u64>());
    let (rate, holders) = (settled as f64 / began.elapsed().as_secs_f64(), holders as f64 / settled as f64);
    let holders = if peers { format!(", by {holders:.1} peers each") } else { String::new() };
    println!("{expected:?}{holders}, in a pool of {}: {rate:.0} a second, and {unknown} unknown", held.len());
    println!("  of {} GETs beside that, {refused} were refused; {}", times.len(), Times::from_iter(times));
    Ok(())
}

/// Returns how many were settled, how many were unknown, and the sum of their holders.
async fn look_up(client: Client, held: Arc<[TransactionId]>, expected: LookupState, peers: bool) -> Result<[u64; 3]> {
    let (began, mut counts) = (Instant::now(), [0; 3]);
    while began.elapsed() < DURATION {
        let ids = Vec::from_iter((0..LOOKUP_LENGTH_MAX).map(|_| draw(&held, expected)));
        for found in client.look_up(&ids, peers).await? {
            ensure!([expected, LookupState::Unknown].contains(&found.state), "{found:?} should be {expected:?}");
            counts[usize::from(found.state != expected)] += 1;
            counts[2] += u64::from(found.peers_holding.unwrap_or(0));
        }
    }
    Ok(counts)
}

/// An absent one has the stamp of one that is held, so that peers have a slice to search.
fn draw(held: &[TransactionId], state: LookupState) -> TransactionId {
    let id = *held.choose(&mut rand::rng()).expect("the node has been loaded");
    if state == LookupState::Held { id } else { TransactionId { hash: rand::random(), ..id } }
}
