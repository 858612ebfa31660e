//! Following the admissions, through restarts and from node to node.
//!
//! Its cursors are portable: each also says, in a few hundred bytes, which transactions have been delivered. So any node
//! can take one over, and gives what the last node never had, however old, with little else.

use compact_str::CompactString;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fmt;
use std::pin::Pin;
use std::str::FromStr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::{Instant, timeout};

use super::Network;
use super::tries::{ANSWER_TIMEOUT, Setback, Tries, Unavailable, within};
use crate::{Admission, Admissions, AdmissionsQuery, Error, Readiness, Start};

/// How long a node that is being followed may be away before another is tried.
const GRACE: Duration = Duration::from_secs(5);
/// After this long without a line, the node is asked whether all is well.
const QUIET: Duration = Duration::from_secs(2);
/// For one key, quiet is the rule, and thousands of payees must not all ask every 2 s.
const QUIET_FOR_KEY: Duration = Duration::from_secs(15);
/// A node sends a heartbeat every 10 s, so a stream that brings nothing for this long is dead. Asking cannot show that,
/// since behind a load balancer another node would answer.
const SILENCE_MAX: Duration = Duration::from_secs(25);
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
pub struct Follower {
    /// It outlives a cancelled call, and so do its timeouts, its rests and its way round the nodes. The lock is never
    /// taken, and only makes this `Sync`.
    reading: Mutex<Reading>,
    position: Arc<Mutex<Option<Position>>>,
}

/// A [`Reader`] at work on one call of [`Follower::next`].
type Reading = Pin<Box<dyn Future<Output = (Reader, Result<Option<Vec<Arrival>>, Unavailable>)> + Send>>;

struct Reader {
    network: Network,
    query: AdmissionsQuery,
    /// The number of the node that it follows.
    node: usize,
    stream: Option<Admissions>,
    /// When the stream was opened, or last brought a line.
    heard_at: Instant,
    /// All up to here has been delivered.
    position: Arc<Mutex<Option<Position>>>,
    delivered: Delivered,
}

impl Network {
    /// Follows what the nodes admit. Nothing is asked of them until [`Follower::next`].
    pub fn follow(&self, options: FollowOptions) -> Follower {
        let FollowOptions { after, from, stop_at_end, partial, bodies, sample, key } = options;
        let gave_it = |after: &Position| self.shared.nodes.iter().position(|node| node.client.address() == after.node);
        let node = after.as_ref().and_then(gave_it).unwrap_or(0);
        let (follow, heartbeats, portable) = (!stop_at_end, true, true);
        let query = AdmissionsQuery { after: None, from, follow, partial, bodies, sample, key, heartbeats, portable };
        let (network, position, delivered) = (self.clone(), Arc::new(Mutex::new(after)), Delivered::default());
        let heard_at = Instant::now();
        let reader = Reader { network, query, node, stream: None, heard_at, position: position.clone(), delivered };
        Follower { reading: Mutex::new(reader.into_reading()), position }
    }
}

impl Follower {
    /// Waits for transactions, and returns those that have come: at least one. `None` is the end, if one was asked for.
    ///
    /// It fails when no node has been available for the network's patience. That loses nothing, and it may be called
    /// again. If it is cancelled, the next call goes on from where it was.
    pub async fn next(&mut self) -> Result<Option<Vec<Arrival>>, Unavailable> {
        let reading = self.reading.get_mut().expect("it is never locked");
        let (reader, outcome) = reading.as_mut().await;
        *reading = reader.into_reading();
        outcome
    }

    /// Where to resume after all that has been delivered. It moves on while nothing is, as when one key is followed.
    pub fn position(&self) -> Option<Position> {
        self.position.lock().expect("no holder panics").clone()
    }
}

impl fmt::Debug for Follower {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Follower").field("position", &self.position()).finish_non_exhaustive()
    }
}

impl Reader {
    fn into_reading(mut self) -> Reading {
        Box::pin(async move {
            let outcome = self.next().await;
            (self, outcome)
        })
    }

    async fn next(&mut self) -> Result<Option<Vec<Arrival>>, Unavailable> {
        let network = self.network.clone();
        loop {
            let grace = if self.cursor().is_some() { GRACE.min(network.patience) } else { Duration::ZERO };
            let arrivals = match self.read_any(&network, self.node, 1, grace).await {
                Ok(arrivals) => arrivals,
                Err(_) => self.read_any(&network, self.node + 1, usize::MAX, network.patience).await?,
            };
            if arrivals.as_ref().is_none_or(|arrivals| !arrivals.is_empty()) {
                return Ok(arrivals);
            }
        }
    }

    fn cursor(&self) -> Option<String> {
        self.position.lock().expect("no holder panics").as_ref().map(|position| position.cursor.to_string())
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
            let query = AdmissionsQuery { after: self.cursor(), ..self.query.clone() };
            let client = &self.network.shared.nodes[number].client;
            (self.stream, self.node) = (Some(within(ANSWER_TIMEOUT, client.admissions(&query)).await?), number);
            self.heard_at = Instant::now();
        }
        let quiet = if self.query.key.is_some() { QUIET_FOR_KEY } else { QUIET };
        loop {
            match timeout(quiet, self.read_past_heartbeats()).await {
                Ok(arrivals) => return arrivals.map_err(Setback::Failed),
                Err(_) if self.heard_at.elapsed() >= SILENCE_MAX => return Err(Setback::Silent(SILENCE_MAX)),
                Err(_) => self.explain_quiet().await?,
            }
            // A stream that has not even begun is no sign of life, or a proxy that holds streams back would never be left.
            if self.stream.as_ref().and_then(Admissions::cursor).is_some() {
                return Ok(Some(Vec::new()));
            }
        }
    }

    /// A node that is cut off sends heartbeats too, so they do not show that all is well.
    async fn read_past_heartbeats(&mut self) -> Result<Option<Vec<Arrival>>, Error> {
        while let Some(stream) = &mut self.stream
            && let Some(admissions) = stream.next().await?
        {
            self.heard_at = Instant::now();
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
        if let Some(cursor) = self.stream.as_ref().and_then(Admissions::cursor) {
            *self.position.lock().expect("no holder panics") = Some(Position { cursor: cursor.into(), node });
        }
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
