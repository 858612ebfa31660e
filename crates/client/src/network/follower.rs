//! Following the admissions, through restarts and from node to node.
//!
//! Its cursors are portable: each also says, in a few hundred bytes, which transactions have been delivered. So any node
//! can take one over, and gives what the last node never had, however old, with little else.
//!
//! A node that is full, behind or cut off may still give a part of the traffic, and behind a load balancer only the stream
//! itself speaks for the node that gives it. So while its heartbeats say that the node lacks something, the follower tries
//! a second stream at each address, its own too, and keeps one that is better.

use compact_str::CompactString;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fmt;
use std::pin::Pin;
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout, timeout_at};

use super::streams::{Candidate, check_alive, ended, first_cursor, first_that, open_since, opening_time};
use super::tries::{ANSWER_TIMEOUT, Setback, Tries, Unavailable, within};
use super::{Network, Node};
use crate::{Admission, Admissions, AdmissionsQuery, Condition, Error, Shard, Stamps, Start, Void};

/// How long a node that is being followed may be away before another is tried.
const GRACE: Duration = Duration::from_secs(5);
/// After this long without a line, the node is asked whether all is well.
const QUIET: Duration = Duration::from_secs(2);
/// For one key, quiet is the rule, and thousands of payees must not all ask every 2 s.
const QUIET_FOR_KEY: Duration = Duration::from_secs(15);
/// A node sends a heartbeat every 10 s, so a stream that brings nothing for this long is dead. Asking cannot show that,
/// since behind a load balancer another node would answer.
const SILENCE_MAX: Duration = Duration::from_secs(25);
/// The longer a node has lacked something, and no other has been better, the more seldom one is looked for.
const LOOKING_INTERVAL_MAX: Duration = Duration::from_secs(20);
/// A node that is behind for this long is reported as an error, and again after each such time.
const BEHIND_MAX: Duration = Duration::from_secs(30);
/// How long the stream is left for a search that may be about to end, and how soon it is left for that again.
const GLANCE: Duration = Duration::from_millis(20);
const GLANCE_INTERVAL: Duration = Duration::from_millis(250);
/// IDs remembered in order to drop repeats: 70 s at 7,000 a second, in about 40 MB.
const REMEMBERED_MAX: usize = 500_000;

/// What to follow. The default is all that is held and all that comes, without bodies.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FollowOptions {
    /// Start after the arrival with this position.
    pub after: Option<Position>,
    /// Unless there is a position: where to start. "Now" and "ago" count from when the follower is made, however late a node answers.
    pub from: Start,
    /// End on reaching the end of the pool of a node that has caught up.
    pub stop_at_end: bool,
    /// Do not wait for a node that has caught up, though the end may then come too soon, and a move may repeat much.
    pub partial: bool,
    /// With `stop_at_end`: also end at a node that may lack something in some ranges of stamps. [`Follower::gaps`] then has those.
    pub gaps: bool,
    /// Include the transactions themselves.
    pub bodies: bool,
    /// Keep only the IDs whose [sample number](TransactionId::sample_number) divides by this.
    pub sample: Option<u32>,
    /// Keep only the transactions to which the network's rule gives this key, such as a payee's account.
    pub key: Option<Vec<u8>>,
    /// Keep only those that have one of these keys, which may take 4 MiB in all.
    pub keys: Option<Arc<[Vec<u8>]>>,
    /// Keep only one worker's share.
    pub shard: Option<Shard>,
    /// Use the binary form, which is several times as fast. It has one portable cursor for each run of admissions, so to
    /// resume after any but the last of a run repeats that run.
    pub binary: bool,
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

/// Delivers every transaction at least once, and parents before their children, of those that its options keep.
///
/// When it changes nodes, it is given again the ranges of stamps in which the two differ: usually the newest and the oldest
/// few seconds, from before its start too. It drops repeats of the 500,000 latest-stamped that it has delivered itself,
/// but a ledger must be ready to see any transaction twice.
pub struct Follower {
    /// It outlives a cancelled call, and so do its timeouts, its rests and its way round the nodes. The lock is never
    /// taken, and only makes this `Sync`.
    reading: Mutex<Reading>,
    position: Arc<Mutex<Option<Position>>>,
    may_have_missed: Arc<AtomicBool>,
    voids: Arc<Mutex<Vec<Void>>>,
    gaps: Vec<Stamps>,
}

/// A [`Reader`] at work on one call of [`Follower::next`].
type Reading = Pin<Box<dyn Future<Output = (Reader, Result<Option<Vec<Arrival>>, Unavailable>)> + Send>>;

struct Reader {
    network: Network,
    query: AdmissionsQuery,
    made_at: Instant,
    /// The number of the node that it follows.
    node: usize,
    stream: Option<Admissions>,
    opened_at: Instant,
    /// Whether a stream has fallen silent, and none has done more than begin since. Even a node whose reads hang can do that.
    is_in_doubt: bool,
    /// When it last brought an admission, or its node was last judged.
    quiet_since: Instant,
    /// While its node lacks something: when a better one is next looked for, however much it gives.
    judge_at: Instant,
    /// Since when it has said that its node lacks something.
    lacking_since: Option<Instant>,
    /// When such a node was last asked whether it is still there.
    asked_at: Instant,
    /// The search for a better one, which must not hold up the stream, since another node may have frozen.
    search: Option<JoinHandle<Option<Candidate>>>,
    /// Since when the follower has had only nodes that are behind, without reporting that.
    behind_since: Option<Instant>,
    may_have_missed: Arc<AtomicBool>,
    voids: Arc<Mutex<Vec<Void>>>,
    /// All up to here has been delivered.
    position: Arc<Mutex<Option<Position>>>,
    delivered: Delivered,
}

impl Network {
    /// Follows what the nodes admit. Nothing is asked of them until [`Follower::next`].
    pub fn follow(&self, options: FollowOptions) -> Follower {
        let after = options.after.clone();
        let gave_it = |after: &Position| self.shared.nodes.iter().position(|node| node.client.address() == after.node);
        let node = after.as_ref().and_then(gave_it).unwrap_or(0);
        let query = query_for(options);
        let (network, position, delivered) = (self.clone(), Arc::new(Mutex::new(after)), Delivered::default());
        let (now, may_have_missed) = (Instant::now(), Arc::<AtomicBool>::default());
        let voids = Arc::<Mutex<Vec<Void>>>::default();
        let reader = Reader {
            network,
            query,
            made_at: now,
            node,
            stream: None,
            opened_at: now,
            is_in_doubt: false,
            quiet_since: now,
            judge_at: now,
            lacking_since: None,
            asked_at: now,
            search: None,
            behind_since: None,
            may_have_missed: may_have_missed.clone(),
            voids: voids.clone(),
            position: position.clone(),
            delivered,
        };
        Follower { reading: Mutex::new(reader.into_reading()), position, may_have_missed, voids, gaps: Vec::new() }
    }

    /// A position that a node has fixed during this call. A follower that starts after it gives nothing that this node had
    /// admitted before the call, and all that it admits after the call has returned, however far away it is.
    ///
    /// The options are that follower's, since a position is good only for its own shard and keys.
    pub async fn position_now(&self, options: &FollowOptions) -> Result<Position, Unavailable> {
        let query = query_for(FollowOptions { from: Start::Now, stop_at_end: false, ..options.clone() });
        let mut tries = Tries::new(self.patience);
        loop {
            for (_, node) in self.round() {
                match within(opening_time(&query), first_cursor(&node.client, &query)).await {
                    Ok(cursor) => return Ok(Position { cursor, node: node.client.address().into() }),
                    Err(setback) => tries.note(node, setback),
                }
            }
            tries.rest().await?;
        }
    }
}

fn query_for(options: FollowOptions) -> AdmissionsQuery {
    let FollowOptions { after: _, from, stop_at_end, partial, gaps, bodies, sample, key, keys, shard, binary } =
        options;
    let (follow, heartbeats, portable) = (!stop_at_end, true, true);
    AdmissionsQuery {
        after: None,
        from,
        follow,
        partial,
        gaps: gaps && stop_at_end,
        bodies,
        sample,
        key,
        keys,
        shard,
        binary,
        heartbeats,
        portable,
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
        self.gaps = reader.stream.as_ref().and_then(Admissions::gaps).unwrap_or_default().into();
        *reading = reader.into_reading();
        outcome
    }

    /// Whether a node has said that transactions may have expired before the follower read them.
    /// That is also logged as an error.
    pub fn may_have_missed(&self) -> bool {
        self.may_have_missed.load(Relaxed)
    }

    /// All the voids that a node has last named, which may be while a call waits. They may cover what was delivered long ago.
    pub fn voids(&self) -> Vec<Void> {
        self.voids.lock().expect("no holder panics").clone()
    }

    /// Once it has ended: the ranges of stamps in which it may not have delivered all. There are none unless its options allow that.
    ///
    /// What arrives there later is delivered after its [position](Self::position), like anything else.
    pub fn gaps(&self) -> &[Stamps] {
        &self.gaps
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
                // The grace is for a node that restarts, and silence has taken longer already.
                if self.stream.take().is_some() && self.is_in_doubt && count == 1 {
                    tries.lose_patience();
                }
            }
            tries.rest().await?;
        }
    }

    /// What comes from one node within a moment, which may be nothing, or else from a better one.
    async fn read(&mut self, number: usize) -> Result<Option<Vec<Arrival>>, Setback> {
        if self.stream.is_none() {
            let stream = self.open(number).await?;
            self.adopt(number, stream);
        }
        loop {
            let judge_at = self.lacking_since.map(|_| self.judge_at);
            let is_due = judge_at.is_some_and(|at| Instant::now() >= at);
            let deadline = judge_at.into_iter().fold(self.quiet_since + self.quiet(), Instant::min);
            let stream = self.stream.as_mut().expect("it has been opened");
            match if is_due { None } else { timeout_at(deadline, stream.next()).await.ok() } {
                Some(read) => match read.map_err(Setback::Failed)? {
                    Some(heartbeat) if heartbeat.is_empty() => _ = self.take(heartbeat)?,
                    Some(admissions) => return self.take(admissions).map(Some),
                    None if self.query.follow || self.query.gaps && stream.gaps().is_none() => {
                        return Err(Setback::Failed(ended()));
                    }
                    // Any node begins with a line.
                    None if stream.cursor().is_none() => return Err(Setback::Failed(ended())),
                    None => return Ok(None),
                },
                None if !is_due && self.silence() >= SILENCE_MAX => {
                    self.is_in_doubt = true;
                    return Err(Setback::Silent(SILENCE_MAX));
                }
                None => match self.judge().await? {
                    Some(arrivals) => return Ok(Some(arrivals)),
                    // A stream that has not even begun is no sign of life, or a proxy that holds streams back would
                    // never be left.
                    None if !self.is_in_doubt && self.stream.as_ref().and_then(Admissions::cursor).is_some() => {
                        return Ok(Some(Vec::new()));
                    }
                    None => {}
                },
            }
        }
    }

    fn silence(&self) -> Duration {
        self.stream.as_ref().map_or(Duration::MAX, |stream| stream.heard_at().elapsed())
    }

    fn quiet(&self) -> Duration {
        if self.query.key.is_some() { QUIET_FOR_KEY } else { QUIET }
    }

    fn open(&self, number: usize) -> impl Future<Output = Result<Admissions, Setback>> + use<> {
        let query = AdmissionsQuery { after: self.cursor(), ..self.query.clone() };
        let (client, made_at) = (self.network.shared.nodes[number].client.clone(), self.made_at);
        async move {
            if query.after.is_none() && matches!(query.from, Start::Now | Start::Ago(_)) {
                return open_since(&client, query, made_at).await;
            }
            within(opening_time(&query), client.admissions(&query)).await
        }
    }

    fn adopt(&mut self, number: usize, stream: Admissions) {
        let now = Instant::now();
        (self.stream, self.node, self.lacking_since) = (Some(stream), number, None);
        (self.search, self.quiet_since, self.opened_at) = (None, now, now);
    }

    /// Moves to a better node if there is one. Returns what has come meanwhile, from either.
    async fn judge(&mut self) -> Result<Option<Vec<Arrival>>, Setback> {
        let verdict = match self.lacking_since {
            Some(since) => self.leave_for_a_better(since).await,
            None => check_alive(&self.network.shared.nodes[self.node].client).await.map(|()| None),
        };
        self.quiet_since = Instant::now();
        match verdict {
            Ok(None) => Ok(None),
            Ok(Some((number, stream, first))) => {
                self.adopt(number, stream);
                self.take(first).map(Some)
            }
            // On a thin line, a question can time out behind the stream itself.
            Err(setback) => match timeout(GLANCE, self.stream.as_mut().expect("it has been opened").next()).await {
                Ok(Ok(Some(admissions))) => self.take(admissions).map(Some),
                Err(_) if self.silence() < QUIET => Ok(None),
                _ => Err(setback),
            },
        }
    }

    /// For a node that has said in its stream, since this time, that it lacks something.
    async fn leave_for_a_better(&mut self, since: Instant) -> Result<Option<Candidate>, Setback> {
        let (network, condition) = (self.network.clone(), self.stream.as_ref().map(Admissions::condition));
        let followed = &network.shared.nodes[self.node];
        let is_better = move |stream: &Admissions| Some(stream.condition()) > condition;
        if Instant::now() >= self.judge_at {
            let mut search = self.search.take().unwrap_or_else(|| {
                let openings = network.round_from(self.node + 1).map(|(number, _)| (number, self.open(number)));
                tokio::spawn(first_that(is_better, openings.collect()))
            });
            let interval = match timeout(GLANCE, &mut search).await {
                Ok(Ok(Some(found))) if is_better(&found.1) => {
                    followed.warn(&Setback::NotReady("it has not caught up, so another is followed".into()));
                    return Ok(Some(found));
                }
                Ok(_) => {
                    self.complain(followed);
                    (since.elapsed() / 8).min(LOOKING_INTERVAL_MAX).max(self.quiet())
                }
                Err(_) => {
                    self.search = Some(search);
                    GLANCE_INTERVAL
                }
            };
            self.judge_at = Instant::now() + interval;
        }
        if self.silence() >= self.quiet() && self.asked_at.elapsed() >= self.quiet() {
            self.asked_at = Instant::now();
            check_alive(&followed.client).await?;
        }
        Ok(None)
    }

    fn complain(&mut self, followed: &Node) {
        if self.behind_since.is_some_and(|since| since.elapsed() >= BEHIND_MAX) {
            let address = followed.client.address();
            tracing::error!("{address} is behind, and no other node is better. What it lacks may expire unread");
            self.behind_since = Some(Instant::now());
        } else if self.lacking_since.is_some_and(|since| since.elapsed() >= BEHIND_MAX) {
            followed.warn(&Setback::NotReady("it may lack some transactions, and no other node is better".into()));
        }
    }

    /// Takes what the stream has just brought, and what its heartbeats have said.
    fn take(&mut self, admissions: Vec<Admission>) -> Result<Vec<Arrival>, Setback> {
        let (now, stream) = (Instant::now(), self.stream.as_mut().expect("it has been read"));
        if let Some(voids) = stream.take_voids() {
            let mut known = self.voids.lock().expect("no holder panics");
            for Void { account, from_ms, to_ms } in voids.iter().filter(|it| !known.contains(it)) {
                tracing::error!(account, from_ms, to_ms, "these payments are void, even those that have come already");
            }
            *known = voids;
        }
        if stream.take_overdue() {
            tracing::error!(
                "this follower has been over a ttl behind, or behind what was expiring, so transactions may have expired unread"
            );
            self.may_have_missed.store(true, Relaxed);
        }
        let (is_lacking, is_behind) = (stream.condition() < Condition::Whole, stream.condition() == Condition::Behind);
        // A listing is whole or is broken off, unless a part will do.
        let is_lacking = is_lacking && self.query.follow;
        if is_lacking && self.lacking_since.is_none() {
            (self.judge_at, self.search) = (now + QUIET, None);
        }
        self.lacking_since = is_lacking.then(|| self.lacking_since.unwrap_or(now));
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        self.is_in_doubt &= admissions.is_empty() && now < self.opened_at + ANSWER_TIMEOUT;
        if !admissions.is_empty() {
            self.quiet_since = now;
        }
        self.deliver(admissions).map_err(Setback::Failed)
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
