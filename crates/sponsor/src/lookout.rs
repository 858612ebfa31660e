//! What the sponsor learns from nodes. Once it has started, it goes on without them if it must.

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use std::convert::Infallible;
use std::time::{Duration, Instant};
use tidewire_client::{Client, FollowOptions, Moment, Start, Status, Void};
use tidewire_grants::Network;
use tidewire_grants::keys::{self, PublicKey};
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::clock::Clock;
use crate::{Halt, Sponsor};

const INTERVAL: Duration = Duration::from_secs(1);
const FIRST_INTERVAL: Duration = Duration::from_millis(200);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// The members of a node's status that a sponsor needs.
pub(crate) struct Sighting {
    pub owner: Owner,
}

#[derive(Deserialize)]
pub(crate) struct Owner {
    key: String,
    pub network: String,
    pub voids: Vec<Void>,
    grants: Vec<Use>,
}

#[derive(Deserialize)]
struct Use {
    sponsor: String,
    newest_ms: Option<u64>,
}

impl Sighting {
    pub fn network(&self) -> Result<Network> {
        Ok(Network::new(&self.owner.network, keys::parse(&self.owner.key)?)?)
    }

    /// The stamp of that sponsor's newest payment, or 0.
    pub fn newest_ms_of(&self, key: &PublicKey) -> u64 {
        let own = self.owner.grants.iter().filter(|it| keys::parse(&it.sponsor).is_ok_and(|sponsor| sponsor == *key));
        own.filter_map(|it| it.newest_ms).max().unwrap_or(0)
    }
}

async fn look(node: &Client) -> Result<(Sighting, Result<Clock>)> {
    let asked = Moment::now();
    let status = timeout(ANSWER_TIMEOUT, node.status_json()).await.map_err(|_| anyhow!("it does not answer"))??;
    let clock = Clock::read(&Status::deserialize(&status)?, asked);
    let owner = status.get("owner").context("it runs without --owner, so it takes no sponsor's payments")?;
    Ok((Sighting { owner: Owner::deserialize(owner)? }, clock))
}

/// Waits for a node whose clock agrees with this machine's.
pub(crate) async fn first(nodes: &[Client], patience: Duration) -> Result<(Sighting, Clock)> {
    let began = Instant::now();
    loop {
        let mut setbacks = Vec::new();
        for node in nodes {
            match look(node).await.and_then(|(sighting, clock)| Ok((sighting, clock?))) {
                Ok(seen) => return Ok(seen),
                Err(setback) => setbacks.push(format!("{}: {}", node.address(), setback.root_cause())),
            }
        }
        let words = format!("no node has confirmed the time: {}", setbacks.join("; "));
        ensure!(began.elapsed() < patience, words);
        warn!("{words}");
        sleep(FIRST_INTERVAL).await;
    }
}

/// Asks each node in turn, since one may be cut off from the news of a void.
pub(crate) async fn poll(sponsor: &Sponsor) -> Infallible {
    loop {
        for node in &sponsor.nodes {
            let seen = look(node).await.and_then(|(sighting, clock)| {
                ensure!(sighting.network()? == sponsor.network, "it belongs to another network");
                sponsor.note_voids(&sighting);
                clock
            });
            match seen {
                Ok(clock) => sponsor.clock.lock().adjust(clock),
                Err(setback) => warn!("cannot take the time from {}: {}", node.address(), setback.root_cause()),
            }
            sleep(INTERVAL).await;
        }
    }
}

/// Halts the sponsor at the first payment of its grants that it has not made.
pub(crate) async fn follow(sponsor: &Sponsor) -> Infallible {
    let options = FollowOptions { from: Start::Now, partial: true, binary: true, ..FollowOptions::default() };
    let mut follower = tidewire_client::Network::new(sponsor.nodes.clone()).follow(options);
    loop {
        let mut arrivals = match follower.next().await {
            Ok(arrivals) => arrivals.unwrap_or_default(),
            Err(setback) => {
                warn!("cannot watch for a second sponsor with this key: {setback}");
                sleep(INTERVAL).await;
                continue;
            }
        };
        let budgets = sponsor.budgets.read().clone();
        arrivals.retain(|it| budgets.pays_for(&it.id));
        let desk = sponsor.desk.lock().await;
        if let Some(foreign) = arrivals.iter().find(|it| desk.is_foreign(&budgets, &it.id)) {
            sponsor.stop_endorsing(Halt::Rival(format!(
                "the sponsor has stopped endorsing, since a clone or a thief has made {} under its grant; stop the clone \
                 and restart this one, or have the owner revoke the key",
                foreign.id
            )));
        }
    }
}
