//! One node's status, and how much of it a sponsor believes.

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use std::time::Duration;
use tidewire_client::{Client, ClockCheck, ClockVerdict, Moment, Status, Void};
use tidewire_grants::Network;
use tidewire_grants::keys::{self, PublicKey};
use tidewire_transaction::Lifetime;
use tokio::time::timeout;

use crate::clock::Clock;

pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// A start waits so long for a node that has peers to catch up with them.
const CATCH_UP_WAIT: Duration = Duration::from_secs(30);
/// One that lacks no backlog has had the newest payments too, once it has been linked for so long.
const FLOOD_WAIT: Duration = Duration::from_secs(3);

pub(crate) struct Sighting {
    pub owner: Owner,
    /// Whether it would have a busy clone's payments by now. A node that only waits for one silent peer does.
    pub is_informed: bool,
    status: Status,
    asked: Moment,
    is_time_disputed: bool,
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
    pub async fn of(node: &Client) -> Result<Self> {
        let asked = Moment::now();
        let json = timeout(ANSWER_TIMEOUT, node.status_json()).await.map_err(|_| anyhow!("it does not answer"))??;
        let status = Status::deserialize(&json)?;
        let owner = json.get("owner").context("it runs without --owner, so it takes no sponsor's payments")?;
        let is_time_disputed = ClockCheck::default().judge(&status, asked) == ClockVerdict::Disputed;
        let links = json["links"].as_array().into_iter().flatten();
        let linked = Duration::from_millis(links.filter_map(|link| link["age_ms"].as_u64()).max().unwrap_or(0));
        let wait = if json["backlog"] == 0 { FLOOD_WAIT } else { CATCH_UP_WAIT };
        let is_informed = json["caught_up"] != false || linked >= wait;
        Ok(Self { owner: Owner::deserialize(owner)?, is_informed, status, asked, is_time_disputed })
    }

    pub fn network(&self) -> Result<Network> {
        Ok(Network::new(&self.owner.network, keys::parse(&self.owner.key)?)?)
    }

    /// Call it at once. It fails unless the node's clock and this machine's agree, and what the node says of that key could be true.
    pub fn clock(&self, key: &PublicKey) -> Result<Clock> {
        ensure!(!self.is_time_disputed, "its peers or its folder contradict its clock");
        let lead_ms = self.newest_ms_of(key).saturating_sub(self.status.time_ms);
        ensure!(
            lead_ms <= Lifetime::default().span_ms(),
            "it names a payment of this key that is stamped {} s ahead of its own clock",
            lead_ms / 1000
        );
        Clock::read(self.status.time_ms, self.asked)
    }

    /// Whether it would take a payment with that stamp. A node whose own clock is in dispute has no say.
    pub fn takes_stamp(&self, stamp_ms: u64) -> Option<bool> {
        (!self.is_time_disputed).then(|| stamp_ms.abs_diff(self.status.time_ms) <= self.max_clock_error_ms())
    }

    pub fn max_clock_error_ms(&self) -> u64 {
        self.status.max_clock_error_ms.unwrap_or(Lifetime::default().max_clock_error_ms)
    }

    /// The stamp of that sponsor's newest payment, or 0.
    pub fn newest_ms_of(&self, key: &PublicKey) -> u64 {
        let own = self.owner.grants.iter().filter(|it| keys::parse(&it.sponsor).is_ok_and(|sponsor| sponsor == *key));
        own.filter_map(|it| it.newest_ms).max().unwrap_or(0)
    }

    /// Whether news of the network would reach the node.
    pub fn is_in_touch(&self) -> bool {
        self.is_informed || self.has_peers()
    }

    /// Whether a book may be opened by this node's time and newest payment, after such a wait for a better one.
    ///
    /// A node that has just booted beside the sponsor shares its clock, and knows no payment. It is `busy` until a peer has told
    /// it the time. One that accepts payments without a peer has nothing to wait for.
    pub fn shows_the_network(&self, waited: Duration) -> bool {
        self.is_informed || if self.has_peers() { waited >= CATCH_UP_WAIT } else { self.status.busy.is_none() }
    }

    fn has_peers(&self) -> bool {
        self.status.peers.outbound + self.status.peers.inbound > 0
    }
}
