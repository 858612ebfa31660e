//! Following the admissions, through restarts and from node to node.
//!
//! A cursor is a place in one node's log, and nodes admit in different orders, so it says nothing of another's. Any part
//! of that other log may hold something that the first node never had. So a node that is new to the follower is read
//! from its beginning, which is costly enough to give the old one a few seconds to come back first.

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
use crate::{Admission, Admissions, AdmissionsQuery, Error, Readiness};

/// How long a node that is being followed may be away before another is tried.
const GRACE: Duration = Duration::from_secs(5);
/// After this long without a line, the node is asked whether all is well.
const QUIET: Duration = Duration::from_secs(2);
/// IDs remembered in order to drop repeats: 70 s at 7,000 a second, in about 40 MB.
const REMEMBERED_MAX: usize = 500_000;

/// What to follow. The default is all that is held and all that comes, without bodies.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FollowOptions {
    /// Start after the arrival with this position.
    pub after: Option<Position>,
    /// End on reaching the end of the pool of a node that has caught up.
    pub stop_at_end: bool,
    /// With `stop_at_end`: do not wait for a node that has caught up, though the end may then come too soon.
    pub partial: bool,
    /// Include the transactions themselves.
    pub bodies: bool,
    /// Keep only the IDs whose [sample number](TransactionId::sample_number) divides by this.
    pub sample: Option<u32>,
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

/// A cursor and the node that it belongs to, written `CURSOR@HOST:PORT`. A bare cursor is taken for the first node's.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Position {
    cursor: CompactString,
    node: CompactString,
}

/// Delivers every transaction at least once, and parents before their children.
///
/// It drops repeats of the 500,000 latest-stamped transactions that it has delivered itself. Older ones come again when
/// it changes nodes, so a ledger must be ready to see any transaction twice.
#[derive(Debug)]
pub struct Follower {
    network: Network,
    query: AdmissionsQuery,
    /// The number of the node that it follows.
    node: usize,
    stream: Option<Admissions>,
    /// For each node, a cursor up to which all of its log has been delivered.
    cursors: Vec<Option<CompactString>>,
    delivered: Delivered,
}

impl Network {
    /// Follows what the nodes admit. Nothing is asked of them until [`Follower::next`].
    pub fn follow(&self, options: FollowOptions) -> Follower {
        let FollowOptions { after, stop_at_end, partial, bodies, sample } = options;
        let nodes = &self.shared.nodes;
        // A node that is handed another's cursor starts from its beginning, so a wrong guess skips nothing.
        let owner = after.as_ref().and_then(|after| nodes.iter().position(|node| node.client.address() == after.node));
        let (node, mut cursors) = (owner.unwrap_or(0), vec![None; nodes.len()]);
        cursors[node] = after.map(|after| after.cursor);
        let query = AdmissionsQuery { follow: !stop_at_end, partial, bodies, sample, ..AdmissionsQuery::default() };
        Follower { network: self.clone(), query, node, stream: None, cursors, delivered: Delivered::default() }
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
            let grace = if self.cursors[self.node].is_some() { GRACE.min(network.patience) } else { Duration::ZERO };
            let arrivals = match self.read_any(&network, self.node, 1, grace).await {
                Ok(arrivals) => arrivals,
                Err(_) => self.read_any(&network, self.node + 1, usize::MAX, network.patience).await?,
            };
            if arrivals.as_ref().is_none_or(|arrivals| !arrivals.is_empty()) {
                return Ok(arrivals);
            }
        }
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
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let after = self.cursors[number].as_deref().map(String::from);
                let query = AdmissionsQuery { after, ..self.query.clone() };
                let stream =
                    within(ANSWER_TIMEOUT, self.network.shared.nodes[number].client.admissions(&query)).await?;
                self.node = number;
                self.stream.insert(stream)
            }
        };
        match timeout(QUIET, stream.next()).await {
            Ok(Ok(Some(admissions))) => self.deliver(admissions).map(Some).map_err(Setback::Failed),
            Ok(Ok(None)) if self.query.follow => Err(Setback::Failed(Error::Malformed("the stream ended".into()))),
            Ok(Ok(None)) => Ok(None),
            Ok(Err(error)) => Err(Setback::Failed(error)),
            Err(_) => self.explain_quiet().await.map(|()| Some(Vec::new())),
        }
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
        if let Some(last) = arrivals.last() {
            self.cursors[self.node] = Some(last.position.cursor.clone());
        }
        arrivals.retain(|arrival| self.delivered.insert(arrival.id));
        Ok(arrivals)
    }
}

/// The latest-stamped IDs that were delivered. If the latest delivered were kept instead, the start of another node's
/// log would push out all of them before its end came round.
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
