//! The document that `GET /v1/status` answers with.
//!
//! During an upgrade a new `tidewire status` reads an old node. So a member that is added after a release must be an
//! `Option`, or have `#[serde(default)]`.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use tidewire_protocol::{GapCause, PeerAddress, PeerStatus, SliceRange, Status};
use utoipa::ToSchema;

/// Peers' clocks are known only to a second or so, and links may lag by several.
pub const CLOCK_TOLERANCE_MS: u64 = 10_000;

/// The state of a node.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[schema(as = Status)]
pub struct Report {
    /// The release that it runs.
    pub version: String,
    /// Its public key, in hex.
    pub key: String,
    /// The address that it advertises, if it accepts links.
    pub address: Option<String>,
    /// Whether peers can dial it there. Null if it does not listen, or has not found out yet.
    pub reachable: Option<bool>,
    /// How long it has been running.
    pub uptime_ms: u64,
    /// Its clock, to stamp transactions by.
    pub time_ms: u64,
    /// How far that is ahead of most of its outbound peers' clocks, to a second or so. Null until it knows.
    pub clock_ahead_ms: Option<i64>,
    /// The same of most inbound peers', if it has no other. Anyone may be one, so it confirms nothing.
    pub inbound_clock_ahead_ms: Option<i64>,
    /// The name of its network, followed by `+` and that of the validity rule if it has one. Earlier releases do not say.
    pub network: Option<String>,
    /// How long the network keeps a transaction.
    pub ttl_ms: u64,
    /// How far a submission's stamp may be from `time_ms`.
    pub max_clock_error_ms: u64,
    /// How many it holds.
    pub transactions: u64,
    /// The disk that they take.
    pub disk_bytes: u64,
    /// The most disk that they may take.
    pub max_disk_bytes: u64,
    /// What that would have to be if the last minute's traffic lasted for a whole `ttl`.
    #[serde(default)]
    pub needed_disk_bytes: u64,
    /// How often it has found a file damaged since it started.
    pub damage_found: u64,
    /// How many links it has.
    pub peers: PeerCounts,
    /// Each of them.
    pub links: Vec<Link>,
    /// The peers that its operator has pinned.
    #[serde(default)]
    pub pins: Vec<Pin>,
    /// How many bans are in force.
    #[serde(default)]
    pub bans: usize,
    /// How many listeners are in its address book.
    pub known_addresses: usize,
    /// Its traffic of late.
    pub recent: Recent,
    /// About how many transactions it lacks. Null until it has compared with a peer.
    pub backlog: Option<u64>,
    /// Whether it has caught up as far as `/readyz` goes. It may still be `partial`.
    pub caught_up: bool,
    /// Whether it may lack something, and so refuses a digest or a listing of the whole pool.
    #[serde(default)]
    pub partial: bool,
    /// What it may lack, and why. It is empty unless it is `partial`.
    #[serde(default)]
    pub may_lack: Vec<MayLack>,
    /// What departed peers may have held that it lacks, oldest first, and 256 ranges at most. Only such a node's operator can end those.
    #[serde(default)]
    pub gaps: Vec<Gap>,
    /// How far it has come, while it is catching up.
    pub catch_up: Option<CatchUp>,
    /// How many transactions are on their way to it.
    pub downloads: usize,
    /// How many of the transactions that it has accepted since it started no peer is known to hold yet.
    #[serde(default)]
    pub unbroadcast: usize,
    /// How many transactions it keeps that it has accepted, and that have expired with no sign that a peer has them.
    #[serde(default)]
    pub dead_letters: u64,
    /// How many transactions peers have named that should have come by now. It gives no digest that would cover one.
    #[serde(default)]
    pub missing: usize,
    /// The memory of those that wait for a parent.
    pub orphan_bytes: usize,
    /// Why it would answer `busy`, or null.
    pub busy: Option<String>,
    /// Whether it would answer `busy` because its clock is refuted. Stamp nothing by its time then.
    #[serde(default)]
    pub clock_refuted: bool,
    /// Why `/readyz` would fail, or null.
    pub not_ready: Option<String>,
    /// Only on a network with an owner.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub owner: Option<Ownership>,
}

/// A network's owner, and what the node knows of its grants.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Ownership {
    /// The owner's public key, in hex.
    pub key: String,
    /// The name that signatures cover.
    pub network: String,
    /// Those whose stamps have not all expired, by account and time.
    pub voids: Vec<Void>,
    /// Those under which the node has admitted a payment since it started, and whose stamps have not all expired.
    pub grants: Vec<GrantUse>,
    /// What `max_disk_bytes` would have to be if those were used to the full for a whole `ttl`.
    pub granted_disk_bytes: u64,
}

/// No node takes or passes on an account's payments with these stamps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Void {
    /// Bytes 24 and 25 of a payment's ID name its account.
    pub account: u16,
    /// The first stamp.
    pub from_ms: u64,
    /// The one after the last.
    pub to_ms: u64,
    /// Where there are both causes, nodes may name either.
    #[schema(inline)]
    pub cause: VoidCause,
}

/// `revoked` by the owner, or `overlap` if the sponsor's key has used a voucher twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's line says it")]
pub enum VoidCause {
    Revoked,
    Overlap,
}

/// A grant, and its use.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Grant)]
pub struct GrantUse {
    /// The account that it is for.
    pub account: u16,
    /// The sponsor's public key, in hex.
    pub sponsor: String,
    /// The first stamp that it allows.
    pub from_ms: u64,
    /// The one after the last.
    pub to_ms: u64,
    /// Its budget.
    pub bytes_per_second: u64,
    /// What the payments with stamps in the last 16 s take of that.
    pub used_bytes_per_second: u64,
    /// The latest stamp that the node has admitted under it since it started.
    pub newest_ms: u64,
    /// Whether all that is left of its period is void.
    pub void: bool,
}

/// Timestamps with which a node may lack something, so that it refuses a digest of them.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct MayLack {
    /// Why, for a person to read.
    pub reason: String,
    /// Which.
    #[serde(flatten)]
    pub stamps: Stamps,
}

/// A range of timestamps, in milliseconds since 1970.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stamps {
    /// The first of them.
    pub from_ms: u64,
    /// The one after the last, or null if there is no last.
    pub to_ms: Option<u64>,
}

/// One range in which a peer that has left may have held something that the node lacks.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    /// The key that the peer had, or null if that is not known.
    pub peer: Option<String>,
    /// Where it was dialled, or null if it dialled this node.
    pub address: Option<String>,
    /// Which.
    #[serde(flatten)]
    pub stamps: Stamps,
    /// How long ago it left.
    pub age_ms: u64,
    /// `unarrived`, `held_alone`, `never_covered`, `no_claim` or `undescribed`. Later releases may add others.
    pub cause: String,
}

/// What a node has forgotten at its operator's word.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Forgotten {
    /// The gaps that have ended.
    pub gaps: Vec<Gap>,
    /// How many transactions it no longer waits for: those that peers had named, and those that it is known to have lost.
    pub missing: usize,
}

impl Stamps {
    /// One with no end has the greatest.
    pub fn range(self) -> Range<u64> {
        self.from_ms..self.to_ms.unwrap_or(u64::MAX)
    }
}

impl From<Range<u64>> for Stamps {
    fn from(range: Range<u64>) -> Self {
        Self { from_ms: range.start, to_ms: (range.end < SliceRange::END_MAX.start_ms()).then_some(range.end) }
    }
}

/// Which transactions, in words.
impl fmt::Display for Stamps {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match (self.from_ms, self.to_ms) {
            (0, None) => write!(out, "transactions with any timestamp"),
            (0, Some(to_ms)) => write!(out, "transactions created before {to_ms}"),
            (from_ms, None) => write!(out, "transactions created from {from_ms} on"),
            (from_ms, Some(to_ms)) => write!(out, "transactions created from {from_ms} to {to_ms}"),
        }
    }
}

impl Gap {
    /// The peer, as an operator would know it.
    pub fn peer_name(&self) -> String {
        match (&self.peer, &self.address) {
            (Some(key), Some(address)) => format!("the peer {key:.8} ({address})"),
            (Some(key), None) => format!("the inbound peer {key:.8}"),
            (None, _) => "an unknown peer".into(),
        }
    }
}

impl From<&tidewire_protocol::Gap> for Gap {
    fn from(gap: &tidewire_protocol::Gap) -> Self {
        let cause = match gap.cause {
            GapCause::Unarrived => "unarrived",
            GapCause::HeldAlone => "held_alone",
            GapCause::NeverCovered => "never_covered",
            GapCause::NoClaim => "no_claim",
            GapCause::Undescribed => "undescribed",
        };
        Self {
            peer: gap.peer.map(|key| key.to_string()),
            address: gap.dialled.as_ref().map(ToString::to_string),
            stamps: gap.created_ms.clone().into(),
            age_ms: gap.age.as_millis() as u64,
            cause: cause.into(),
        }
    }
}

/// How many links are of each kind.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct PeerCounts {
    /// Those that it dialled.
    pub outbound: usize,
    /// How many it tries to keep.
    pub outbound_wanted: usize,
    /// Those that it accepted.
    pub inbound: usize,
    /// The most that it accepts.
    pub inbound_max: usize,
    /// The peers that it has subscribed to.
    pub upstream: usize,
    /// The peers that have subscribed to it.
    pub downstream: usize,
}

/// A link to another node.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Link {
    /// Its number in the log.
    pub id: u64,
    /// The peer's public key, in hex.
    pub key: String,
    /// The address that was dialled, or null if the link is inbound.
    pub dialled: Option<String>,
    /// The other end of the connection, which may be a proxy.
    pub remote: Option<String>,
    /// How long ago it was made.
    pub age_ms: u64,
    /// Smoothed, and with the queues at both ends.
    pub round_trip_ms: u64,
    /// This node has subscribed to the peer.
    pub upstream: bool,
    /// The peer has subscribed to this node.
    pub downstream: bool,
    /// The operator has pinned the peer.
    #[serde(default)]
    pub pinned: bool,
    /// What is wrong with the path to the peer, in words, if the node has noticed anything.
    #[serde(default)]
    pub trouble: Option<String>,
    /// All that has come over it.
    pub received_bytes: u64,
    /// All that has gone over it.
    pub sent_bytes: u64,
}

/// A peer that the node is to stay linked to.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Pin {
    /// `HOST:PORT`, or `KEY@HOST:PORT`.
    pub peer: String,
    /// Whether there is a link to it, in either direction, or it is this very node.
    pub linked: bool,
}

/// A peer that the node is to have no link with.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Ban {
    /// A subnet or a key.
    pub target: String,
    /// When the ban ends by the node's clock, if the node keeps running. Downtime does not count.
    pub until_ms: u64,
}

/// What happened in the last half minute or so.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Recent {
    /// How long exactly.
    pub duration_ms: u64,
    /// The transactions admitted, from clients and from peers.
    pub transactions: u64,
    /// How long those took to come, by their stamps unless those look wrong. The quickest come first.
    #[serde(default)]
    pub ages: Vec<AgeBucket>,
    /// All that came from peers.
    pub received_bytes: u64,
    /// The same, by what it was for.
    #[serde(default)]
    pub received_by_kind: BTreeMap<String, u64>,
    /// The part of that beyond one copy of each transaction.
    pub overhead_bytes: u64,
    /// All that went to peers.
    pub sent_bytes: u64,
}

/// The transactions that were older than those of the bucket before, up to a bound.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AgeBucket {
    /// Null in the last bucket.
    pub up_to_ms: Option<u64>,
    /// How many.
    pub transactions: u64,
}

/// The progress of a node that has fallen behind.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct CatchUp {
    /// How long it has been at it.
    pub duration_ms: u64,
    /// How much of its backlog has come in that time, by the repair or by the flood.
    pub fetched: u64,
    /// About how many are left.
    pub lacking: u64,
}

impl Pin {
    pub(crate) fn of(peer: &PeerAddress, status: &Status) -> Self {
        Self { peer: peer.to_string(), linked: !status.missing_pins.contains(&peer.address) }
    }
}

impl PeerCounts {
    pub(crate) fn of(status: &Status, config: &crate::RelayConfig) -> Self {
        let count = |test: fn(&PeerStatus) -> bool| status.peers.iter().filter(|peer| test(peer)).count();
        Self {
            outbound: count(|peer| peer.dialled.is_some()),
            outbound_wanted: config.outbound,
            inbound: count(|peer| peer.dialled.is_none()),
            inbound_max: if config.listens { config.max_inbound } else { 0 },
            upstream: count(|peer| peer.is_upstream),
            downstream: count(|peer| peer.is_downstream),
        }
    }
}
