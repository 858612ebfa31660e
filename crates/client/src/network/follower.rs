//! Following the admissions, through restarts and from node to node.
//!
//! Its cursors are portable: each also says, in a few hundred bytes, which transactions have been delivered. So any node
//! can take one over, and gives what the last node never had, however old, with little else.

use compact_str::CompactString;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::timeout;

use super::Network;
use super::tries::{ANSWER_TIMEOUT, Setback, Tries, Unavailable, within};
use crate::{Admission, Admissions, AdmissionsQuery, Error, Readiness, Start};

/// How long a node that is being followed may be away before another is tried.
const GRACE: Duration = Duration::from_secs(5);
/// After this long without a line, the node is asked whether all is well.
const QUIET: Duration = Duration::from_secs(2);
/// For one key, quiet is the rule, and thousands of payees must not all ask every 2 s.
const QUIET_FOR_KEY: Duration = Duration::from_secs(15);
/// IDs remembered in order to drop repeats: 70 s at 7,000 a second, in about 40 MB.
const REMEMBERED_MAX: usize = 500_000;

/// What to follow. The default is all that is held and all that comes, without bodies.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FollowOptions {
    /// Start after the arrival with this position.
    pub after: Option<Position>,
    /// Unless there is a position: where to start. "Now" is when a node first answers.
    pub from: Start,
    /// End on reaching the end of the pool of a node that has caught up.
    pub stop_at_end: bool,
    /// Do not wait for a node that has caught up, though the end may then come too soon, and a move may repeat much.
    pub partial: bool,
    /// Include the transactions themselves.
    pub bodies: bool,
    /// Keep only the IDs whose [sample number](TransactionId::sample_number) divides by this.
    pub sample: Option<u32>,
    /// Keep only the transactions to which the network's rule gives this key, such as a payee's account.
    pub key: Option<Vec<u8>>,
}

/// A transaction that a node has admitted.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Arrival {
    /// Its full ID.
    pub id: TransactionId,
    /// When, by that node's clock.
    pub admitted_at_ms: u64,
    /// The transaction, checked against the ID, if bodies were asked for.
    pub transaction: Option<Transaction>,
    /// Where to resume after it. Save it together with the transaction's effect.
    pub position: Position,
}

/// A cursor and the node that gave it, written `CURSOR@ADDRESS`. That node is tried first, but any other will do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Position {
    cursor: CompactString,
    node: CompactString,
}

/// Delivers every transaction at least once, and parents before their children.
///
/// When it changes nodes, it is given again the ranges of stamps in which the two differ: usually the newest and the oldest
/// few seconds, from before its start too. It drops repeats of the 500,000 latest-stamped that it has delivered itself,
/// but a ledger must be ready to see any transaction twice.
#[derive(Debug)]
pub struct Follower {
    network: Network,
    query: AdmissionsQuery,
    /// The number of the node that it follows.
    node: usize,
    stream: Option<Admissions>,
    /// All up to here has been delivered.
    cursor: Option<CompactString>,
    delivered: Delivered,
}

impl Network {
    /// Follows what the nodes admit. Nothing is asked of them until [`Follower::next`].
    pub fn follow(&self, options: FollowOptions) -> Follower {
        let FollowOptions { after, from, stop_at_end, partial, bodies, sample, key } = options;
        let gave_it = |after: &Position| self.shared.nodes.iter().position(|node| node.client.address() == after.node);
        let (node, cursor) = (after.as_ref().and_then(gave_it).unwrap_or(0), after.map(|after| after.cursor));
        let (follow, heartbeats, portable) = (!stop_at_end, true, true);
        let query = AdmissionsQuery { after: None, from, follow, partial, bodies, sample, key, heartbeats, portable };
        Follower { network: self.clone(), query, node, stream: None, cursor, delivered: Delivered::default() }
    }
}

impl Follower {
    /// Waits for transactions, and returns those that have come: at least one. `None` is the end, if one was asked for.
    ///
    /// It fails when no node has been available for the network's patience. Neither that nor cancelling it loses
    /// anything, and it may be called again.
    pub async fn next(&mut self) -> Result<Option<Vec<Arrival>>, Unavailable> {
        let network = self.network.clone();
        loop {
            let grace = if self.cursor.is_some() { GRACE.min(network.patience) } else { Duration::ZERO };
            let arrivals = match self.read_any(&network, self.node, 1, grace).await {
                Ok(arrivals) => arrivals,
                Err(_) => self.read_any(&network, self.node + 1, usize::MAX, network.patience).await?,
            };
            if arrivals.as_ref().is_none_or(|arrivals| !arrivals.is_empty()) {
                return Ok(arrivals);
            }
        }
    }

    /// Where to resume after all that has been delivered. It moves on while nothing is, as when one key is followed.
    pub fn position(&self) -> Option<Position> {
        let node = self.network.shared.nodes[self.node].client.address().into();
        self.cursor.clone().map(|cursor| Position { cursor, node })
    }

    /// Goes round up to `count` nodes from `first` on, until one can be read.
    async fn read_any(
        &mut self,
        network: &Network,
        first: usize,
        count: usize,
        patience: Duration,
    ) -> Result<Option<Vec<Arrival>>, Unavailable> {
        let mut tries = Tries::new(patience);
        loop {
            for (number, node) in network.round_from(first).take(count) {
                match self.read(number).await {
                    Ok(arrivals) => return Ok(arrivals),
                    Err(setback) => tries.note(node, setback),
                }
                self.stream = None;
            }
            tries.rest().await?;
        }
    }

    /// What comes from one node within a moment, which may be nothing.
    async fn read(&mut self, number: usize) -> Result<Option<Vec<Arrival>>, Setback> {
        if self.stream.is_none() {
            let query = AdmissionsQuery { after: self.cursor.as_deref().map(String::from), ..self.query.clone() };
            let client = &self.network.shared.nodes[number].client;
            (self.stream, self.node) = (Some(within(ANSWER_TIMEOUT, client.admissions(&query)).await?), number);
        }
        let quiet = if self.query.key.is_some() { QUIET_FOR_KEY } else { QUIET };
        match timeout(quiet, self.read_past_heartbeats()).await {
            Ok(arrivals) => arrivals.map_err(Setback::Failed),
            Err(_) => self.explain_quiet().await.map(|()| Some(Vec::new())),
        }
    }

    /// A node that is cut off sends heartbeats too, so they do not show that all is well.
    async fn read_past_heartbeats(&mut self) -> Result<Option<Vec<Arrival>>, Error> {
        while let Some(stream) = &mut self.stream
            && let Some(admissions) = stream.next().await?
        {
            let is_heartbeat = admissions.is_empty();
            let arrivals = self.deliver(admissions)?;
            if !is_heartbeat {
                return Ok(Some(arrivals));
            }
        }
        if self.query.follow { Err(Error::Malformed("the stream ended".into())) } else { Ok(None) }
    }

    /// A quiet network looks the same as a node that has frozen, is full, or is cut off from its peers.
    async fn explain_quiet(&self) -> Result<(), Setback> {
        let followed = &self.network.shared.nodes[self.node];
        let Readiness::NotReady(reason) = within(ANSWER_TIMEOUT, followed.client.readiness()).await? else {
            return Ok(());
        };
        for (_, other) in self.network.round_from(self.node).skip(1) {
            if let Ok(Readiness::Ready) = within(ANSWER_TIMEOUT, other.client.readiness()).await {
                return Err(Setback::NotReady(reason));
            }
        }
        Ok(())
    }

    /// Takes all of these, or none.
    fn deliver(&mut self, admissions: Vec<Admission>) -> Result<Vec<Arrival>, Error> {
        let node = CompactString::from(self.network.shared.nodes[self.node].client.address());
        let arrive = |Admission { cursor, id, admitted_at_ms, body }| {
            let transaction = body.and_then(|body| Transaction::parse(body).ok()).filter(|it| *it.id() == id);
            if self.query.bodies && transaction.is_none() {
                return Err(Error::Malformed(format!("the bytes served as {id} do not match it")));
            }
            Ok(Arrival { id, admitted_at_ms, transaction, position: Position { cursor, node: node.clone() } })
        };
        let mut arrivals = admissions.into_iter().map(arrive).collect::<Result<Vec<_>, _>>()?;
        self.cursor = self.stream.as_ref().and_then(Admissions::cursor).map(CompactString::from);
        arrivals.retain(|arrival| self.delivered.insert(arrival.id));
        Ok(arrivals)
    }
}

/// The latest-stamped IDs that were delivered. If the latest delivered were kept instead, old ones from another node
/// would push them out just before they came again.
#[derive(Debug, Default)]
struct Delivered(BTreeSet<TransactionId>);

impl Delivered {
    /// Whether it is new, for all that is remembered.
    fn insert(&mut self, id: TransactionId) -> bool {
        let is_new = self.0.insert(id);
        if self.0.len() > REMEMBERED_MAX {
            self.0.pop_first();
        }
        is_new
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.cursor, self.node)
    }
}

impl FromStr for Position {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        let (cursor, node) = text.rsplit_once('@').unwrap_or((text, ""));
        Ok(Self { cursor: cursor.into(), node: node.into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replay_repeats_only_what_is_too_old_to_be_remembered() {
        let log = || (0..REMEMBERED_MAX as u64 + 1000).map(|created_ms| TransactionId { created_ms, hash: [0; 32] });
        let mut delivered = Delivered::default();
        assert!(log().all(|id| delivered.insert(id)));
        assert!(log().filter(|&id| delivered.insert(id)).eq(log().take(1000)));
        assert_eq!(delivered.0.len(), REMEMBERED_MAX);
    }
}
