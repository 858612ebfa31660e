//! What the sponsor learns from nodes. Once it has started, it goes on without them if it must, and is then unready.

use anyhow::{Result, bail, ensure};
use std::convert::Infallible;
use std::time::{Duration, Instant};
use tidewire_client::{Client, FollowOptions, Network, Start};
use tidewire_grants::keys::PublicKey;
use tokio::time::sleep;
use tracing::warn;

use crate::clock::Clock;
use crate::sighting::{ANSWER_TIMEOUT, Sighting};
use crate::{Halt, Sponsor};

const INTERVAL: Duration = Duration::from_secs(1);
const FIRST_INTERVAL: Duration = Duration::from_millis(200);
/// A node's restart may take so long, and leave the sponsor ready.
const OUTAGE_MAX: Duration = Duration::from_secs(10);

/// How the sponsor stands with its nodes.
pub(crate) struct Contact {
    began_at: Instant,
    /// When a node that is in touch with the network last confirmed the time, and named the voids.
    sighted_at: Instant,
    feed_lost_at: Option<Instant>,
    /// For each node, whether it would take a payment that is stamped by the sponsor's time, if its last answer says.
    takes_stamps: Vec<Option<bool>>,
}

impl Contact {
    pub fn with(nodes: usize) -> Self {
        let now = Instant::now();
        Self { began_at: now, sighted_at: now, feed_lost_at: None, takes_stamps: vec![None; nodes] }
    }

    pub fn age(&self) -> Duration {
        self.began_at.elapsed()
    }

    /// For how long a void or a clone would have gone unnoticed.
    pub fn silence(&self) -> Duration {
        self.feed_lost_at.into_iter().fold(self.sighted_at, Instant::min).elapsed()
    }

    /// Each node that is down holds up the round.
    pub fn silence_max(&self) -> Duration {
        OUTAGE_MAX + (ANSWER_TIMEOUT + INTERVAL) * self.takes_stamps.len().saturating_sub(1) as u32
    }

    /// As after a freeze that has halted this machine's clocks. It ends when a node agrees, or none answers any more.
    pub fn is_time_contradicted(&self) -> bool {
        self.takes_stamps.contains(&Some(false)) && !self.takes_stamps.contains(&Some(true))
    }
}

/// Waits for a node whose clock agrees with this machine's, and which does not refuse its feed for good.
pub(crate) async fn first(nodes: &[Client], key: &PublicKey, patience: Duration) -> Result<(Sighting, Clock)> {
    let look = async |node: &Client| {
        let sighting = Sighting::of(node).await?;
        let clock = sighting.clock(key)?;
        match Network::new([node.clone()]).with_patience(Duration::ZERO).position_now(&feed()).await {
            Err(refusal) if refusal.is_final() => bail!("it refuses the feed that shows a clone: {refusal}"),
            _ => Ok((sighting, clock)),
        }
    };
    let began = Instant::now();
    loop {
        let mut setbacks = Vec::new();
        for node in nodes {
            match look(node).await {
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
        for (number, node) in sponsor.nodes.iter().enumerate() {
            let seen = Sighting::of(node).await.and_then(|sighting| {
                ensure!(sighting.network()? == sponsor.network, "it belongs to another network");
                Ok(sighting)
            });
            let takes_stamps = seen.as_ref().ok().and_then(|sighting| sighting.takes_stamp(sponsor.now_ms()));
            match seen.and_then(|sighting| heed(sponsor, &sighting)) {
                Ok(()) => sponsor.contact.lock().takes_stamps[number] = Some(true),
                Err(setback) => {
                    sponsor.contact.lock().takes_stamps[number] = takes_stamps;
                    warn!("cannot take the time from {}: {}", node.address(), setback.root_cause());
                }
            }
            sleep(if sponsor.run.get().is_some() { INTERVAL } else { FIRST_INTERVAL }).await;
        }
    }
}

fn heed(sponsor: &Sponsor, sighting: &Sighting) -> Result<()> {
    sponsor.note_voids(sighting);
    let clock = sighting.clock(&sponsor.key)?;
    sponsor.clock.lock().adjust(clock);
    if sighting.is_in_touch() {
        sponsor.contact.lock().sighted_at = Instant::now();
    }
    if let Err(failure) = sponsor.begin_if_shown(sighting, &clock) {
        sponsor.stop_endorsing(Halt::Disk(format!("the voucher book cannot be opened: {failure}")));
    }
    Ok(())
}

/// Halts the sponsor at the first payment of its grants that it has not made.
pub(crate) async fn follow(sponsor: &Sponsor) -> Infallible {
    let nodes = Network::new(sponsor.nodes.clone()).with_patience(Duration::ZERO);
    let mut follower = nodes.follow(feed());
    loop {
        let is_lost = sponsor.contact.lock().feed_lost_at.is_some();
        // A feed that works may bring nothing for hours, so only a new one shows that it does.
        let outcome = match is_lost {
            true => nodes.position_now(&feed()).await.map(|_| None),
            false => follower.next().await,
        };
        let mut arrivals = match outcome {
            Ok(arrivals) => arrivals.unwrap_or_default(),
            Err(setback) => {
                warn!("cannot watch for a second sponsor with this key: {setback}");
                sponsor.contact.lock().feed_lost_at.get_or_insert_with(Instant::now);
                sleep(INTERVAL).await;
                continue;
            }
        };
        sponsor.contact.lock().feed_lost_at = None;
        // What comes before the book is open shows in the status by which it is opened.
        let (Some(run), budgets) = (sponsor.run.get(), sponsor.budgets.read().clone()) else { continue };
        arrivals.retain(|it| budgets.pays_for(&it.id));
        let desk = run.desk.lock().await;
        if let Some(foreign) = arrivals.iter().find(|it| desk.is_foreign(&budgets, &it.id)) {
            sponsor.stop_endorsing(Halt::Rival(format!(
                "the sponsor has stopped endorsing, since a clone or a thief has made {} under its grant; stop the clone \
                 and restart this one, or have the owner revoke the key",
                foreign.id
            )));
        }
    }
}

fn feed() -> FollowOptions {
    FollowOptions { from: Start::Now, partial: true, binary: true, ..FollowOptions::default() }
}
