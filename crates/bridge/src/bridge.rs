//! The bridge itself, between one Tidewire node and one legacy node.
//!
//! It works in rounds, and the order within a round matters: it reads the node's clock, then the node's admissions to
//! their end, and only then wraps what is not among them. So however long it has been down or paused, it does not wrap a
//! payment that its node already holds. If it is paused in the middle of a round, the node refuses the stale stamps.
//!
//! A node may fall behind or fill up at any time. Meanwhile what it admits still crosses, but nothing is wrapped.
//!
//! After any failure it starts over, and both nodes tell it again what they hold. So it does when its node has
//! [restarted, or had its clock set](crate::epoch), or has found damage on its disk.

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;
use tidewire_client::{Admission, AdmissionsQuery, Answer, BATCH_BYTES_MAX, BATCH_LENGTH_MAX, Client};
use tidewire_transaction::{Lifetime, Transaction, TransactionId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::{info, warn};

use crate::envelope::{STEP_MS, lasts};
use crate::epoch::{Epoch, Reading};
use crate::index::Index;
use crate::legacy_pool::{LegacyPool, Patience};
use crate::{Payment, PaymentId, envelope, legacy};

/// The rest after a round that left no backlog. It is also what a crossing adds to delivery, at the most.
const ROUND_INTERVAL: Duration = Duration::from_millis(40);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A node that has frozen keeps its connections open, so only its silence shows that it is time to connect again.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// A batch has so much longer than [`ANSWER_TIMEOUT`], which is enough at 8 kbit/s.
const UPLOAD_TIME_PER_BYTE: Duration = Duration::from_millis(1);
/// How long a node lets a batch of any size take to arrive.
const UPLOAD_TIME_MAX: Duration = Duration::from_secs(60);
/// Batches are sized to take so long at most, or a backlog would never get through a thin line.
const BATCH_TIME: Duration = Duration::from_secs(15);
/// The first batch ends with the payment that takes it past this. That is [`BATCH_TIME`] at 8 kbit/s.
const BATCH_BYTES_MIN: usize = 15_000;
/// A small batch may pass as a burst, and so says little about a much larger one.
const BATCH_GROWTH_MAX: f64 = 4.0;
/// A node that has caught up and is still partial after this is not about to be mended by its peers.
const MENDING_TIME: Duration = Duration::from_secs(15);

/// Carries payments between a Tidewire node and the legacy node at `legacy_address`, for ever.
pub async fn run(node: Client, legacy_address: &str) -> Infallible {
    let mut patience = Patience::default();
    loop {
        let Err(error) = connect_and_carry(&node, legacy_address, &mut patience).await;
        warn!("starting over: {error:#}");
        sleep(RETRY_INTERVAL).await;
    }
}

async fn connect_and_carry(node: &Client, legacy_address: &str, patience: &mut Patience) -> Result<Infallible> {
    let status = status_of(node).await?;
    let (lifetime, damage_found) = (status.lifetime()?, status.damage_found);
    let (mut reader, legacy) = legacy::dial(legacy_address).await?;
    info!(node = node.address(), legacy = legacy_address, "bridging");
    // When this is full the link is not read, and the backlog stays with the legacy node.
    let (sender, inbox) = mpsc::channel(BATCH_LENGTH_MAX);
    let read = async {
        loop {
            sender.send(reader.receive().await?).await?;
        }
    };
    let bridge = Bridge {
        node,
        lifetime,
        legacy,
        inbox,
        legacy_pool: LegacyPool::new(Instant::now(), status.time_ms, *patience),
        waiting: VecDeque::new(),
        batch_bytes: BATCH_BYTES_MIN,
        epoch: Epoch::default(),
        damage_found,
        partial_since: None,
        index: Index::default(),
        orphans: BTreeSet::new(),
        cursor: None,
    };
    tokio::select! {
        end = read => end,
        end = bridge.carry(patience) => end,
    }
}

async fn within<T>(limit: Duration, request: impl Future<Output = T>) -> Result<T> {
    timeout(limit, request).await.with_context(|| format!("the node has not answered in {} s", limit.as_secs()))
}

/// What the bridge needs of its node's status.
#[derive(Deserialize)]
struct Status {
    time_ms: u64,
    uptime_ms: u64,
    ttl_ms: u64,
    max_clock_error_ms: u64,
    damage_found: u64,
    caught_up: bool,
    partial: bool,
    busy: Option<String>,
    not_ready: Option<String>,
    peers: Peers,
}

#[derive(Deserialize)]
struct Peers {
    inbound_max: u64,
}

impl Status {
    fn lifetime(&self) -> Result<Lifetime> {
        ensure!(self.max_clock_error_ms >= STEP_MS, "the network's max-clock-error must be at least {STEP_MS} ms");
        Ok(Lifetime { ttl_ms: self.ttl_ms, max_clock_error_ms: self.max_clock_error_ms })
    }

    /// A network of one has nobody to catch up with. The first listener may yet be dialled by those who have more.
    fn has_caught_up(&self) -> bool {
        self.caught_up || self.peers.inbound_max == 0
    }

    /// A node that is cut off or catching up may lack an envelope that the others have. One that is unready only for a
    /// parent that nobody has would stay so for longer than payments may wait.
    fn allows_wrapping(&self, partial_since: Option<Instant>) -> bool {
        let may_be_mended = partial_since.is_some_and(|since| since.elapsed() < MENDING_TIME);
        self.not_ready.is_none() || self.busy.is_none() && self.has_caught_up() && !may_be_mended
    }
}

async fn status_of(node: &Client) -> Result<Status> {
    let status = within(ANSWER_TIMEOUT, node.status_json()).await??;
    Status::deserialize(status).context("the node's status is malformed")
}

/// The size at which a batch is full, after one of this size has taken so long.
fn next_batch_bytes(size: usize, took: Duration) -> usize {
    let growth = BATCH_TIME.div_duration_f64(took).min(BATCH_GROWTH_MAX);
    BATCH_BYTES_MIN.max((size as f64 * growth) as usize)
}

struct Bridge<'a> {
    node: &'a Client,
    lifetime: Lifetime,
    legacy: legacy::Writer,
    inbox: mpsc::Receiver<Payment>,
    legacy_pool: LegacyPool,
    /// Up to a batch of payments from the legacy node that Tidewire may lack, parents first.
    waiting: VecDeque<Payment>,
    /// The next batch is full at this size.
    batch_bytes: usize,
    epoch: Epoch,
    /// How much the node had found before the bridge began to read its pool.
    damage_found: u64,
    /// Since when the node has been partial although it has caught up.
    partial_since: Option<Instant>,
    index: Index,
    /// The envelopes in the node's pool that descend from one that it has lost.
    orphans: BTreeSet<TransactionId>,
    /// How far the node's admissions have been read.
    cursor: Option<String>,
}

impl Bridge<'_> {
    async fn carry(mut self, patience: &mut Patience) -> Result<Infallible> {
        loop {
            self.take_from_legacy();
            let has_backlog = self.waiting.len() == BATCH_LENGTH_MAX;

            let status = self.status().await?;
            let now_ms = status.time_ms;
            self.forget_before(self.lifetime.oldest_alive_ms(now_ms));
            if !status.allows_wrapping(self.partial_since) || !self.read_all(now_ms).await? {
                self.follow_for(RETRY_INTERVAL, now_ms).await?;
                continue;
            }
            let is_final = self.carry_to_tidewire(now_ms).await?;
            if !(is_final && has_backlog) {
                // A backlog comes first, or on a disk that is often damaged the bridge would never get to its end.
                if status.damage_found != self.damage_found
                    && let Some(next) = self.legacy_pool.give_up(Instant::now(), !is_final, self.lifetime.ttl_ms)
                {
                    *patience = next;
                    bail!("the node may have lost payments to damage");
                }
                sleep(if is_final { ROUND_INTERVAL } else { RETRY_INTERVAL }).await;
            }
        }
    }

    fn take_from_legacy(&mut self) {
        let count = self.waiting.len();
        if count < BATCH_LENGTH_MAX {
            self.waiting.extend(std::iter::from_fn(|| self.inbox.try_recv().ok()).take(BATCH_LENGTH_MAX - count));
            self.legacy_pool.note(Instant::now(), self.waiting.range(count..));
        }
    }

    fn forget_before(&mut self, oldest_ms: u64) {
        self.index.forget_before(oldest_ms);
        self.orphans = self.orphans.split_off(&TransactionId { created_ms: oldest_ms, hash: [0; 32] });
    }

    async fn status(&mut self) -> Result<Status> {
        let asked_at = Instant::now();
        let status @ Status { time_ms, uptime_ms, .. } = status_of(self.node).await?;
        let is_the_same = self.epoch.continues(Reading { time_ms, uptime_ms, asked_at, took: asked_at.elapsed() });
        ensure!(is_the_same, "the node has restarted, its clock has been set, or another answers in its place");
        let is_partial = status.partial && status.has_caught_up();
        self.partial_since = is_partial.then_some(self.partial_since.unwrap_or(asked_at));
        Ok(status)
    }

    /// Carries over all that the node has admitted. Returns whether that is all that it can get.
    ///
    /// A node may vouch for no listing until expiry, if one peer shows what it never sends, or a parent is lost. By then
    /// every payment that waited would be too old to cross, which is worse than a second envelope.
    async fn read_all(&mut self, now_ms: u64) -> Result<bool> {
        if self.read_to_end(self.query(false), now_ms).await? {
            self.orphans.clear();
            return Ok(true);
        }
        Ok(self.status().await?.allows_wrapping(self.partial_since)
            && self.read_to_end(AdmissionsQuery { partial: true, ..self.query(false) }, now_ms).await?)
    }

    /// Carries over what a listing has. Returns whether it came to its end.
    async fn read_to_end(&mut self, query: AdmissionsQuery, now_ms: u64) -> Result<bool> {
        // A node that is no longer ready refuses the listing, or breaks it off. Any other trouble shows again next.
        let Ok(mut admissions) = within(ANSWER_TIMEOUT, self.node.admissions(&query)).await? else {
            return Ok(false);
        };
        loop {
            match within(ANSWER_TIMEOUT, admissions.next()).await? {
                Ok(Some(admitted)) => self.carry_to_legacy(admitted, query.partial, now_ms).await?,
                end => return Ok(end.is_ok()),
            }
        }
    }

    /// Carries over what comes in this time. While a node is not ready, a partial listing may give a child without its parent.
    async fn follow_for(&mut self, time: Duration, now_ms: u64) -> Result<()> {
        let mut admissions = within(ANSWER_TIMEOUT, self.node.admissions(&self.query(true))).await??;
        let deadline = Instant::now() + time;
        while Instant::now() < deadline
            && let Ok(admitted) = timeout_at(deadline, admissions.next()).await
        {
            self.carry_to_legacy(admitted?.context("the node's stream has ended")?, false, now_ms).await?;
        }
        Ok(())
    }

    fn query(&self, follow: bool) -> AdmissionsQuery {
        AdmissionsQuery { after: self.cursor.clone(), follow, bodies: true, ..AdmissionsQuery::default() }
    }

    /// Notes and passes on these admissions. What came from the legacy node is a repeat there.
    async fn carry_to_legacy(&mut self, admitted: Vec<Admission>, is_partial: bool, now_ms: u64) -> Result<()> {
        self.cursor = admitted.last().map(|last| last.cursor.to_string()).or(self.cursor.take());
        let mut payments = Vec::with_capacity(admitted.len());
        for admission in admitted {
            let transaction = Transaction::parse(admission.body.context("the node sent no body")?)?;
            let Some(payment) = Payment::carried_by(&transaction) else { continue };
            if is_partial && self.lacks_an_ancestor(&transaction, &payment, now_ms).await? {
                self.orphans.insert(*transaction.id());
            } else if lasts(&self.lifetime, transaction.id(), admission.admitted_at_ms, &payment) {
                self.index.insert(payment.id(), *transaction.id());
            }
            payments.extend(payment.is_recent(now_ms, self.lifetime.ttl_ms).then_some(payment));
        }
        self.legacy.send(&payments).await
    }

    /// Such an envelope reaches nobody, and the node confirms no child of it. So its payment has to be wrapped anew.
    async fn lacks_an_ancestor(&self, envelope: &Transaction, payment: &Payment, now_ms: u64) -> Result<bool> {
        let is_in_doubt = |parent: &TransactionId| {
            parent.created_ms >= self.lifetime.oldest_alive_ms(now_ms) && !self.has_indexed_any(payment, &[*parent])
        };
        for parent in envelope.parents().filter(is_in_doubt) {
            if self.orphans.contains(&parent)
                || !matches!(within(ANSWER_TIMEOUT, self.node.transaction(&parent)).await?, Ok(Some(_)))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Submits a batch of what is waiting. Returns whether the node had a final answer for all of it.
    async fn carry_to_tidewire(&mut self, now_ms: u64) -> Result<bool> {
        let count = self.waiting.len();
        self.waiting.retain(|payment| payment.is_recent(now_ms, self.lifetime.ttl_ms));
        if self.waiting.len() < count {
            warn!("passed over {} payments whose time is too far from now", count - self.waiting.len());
        }
        let (payments, transactions) = self.wrap_batch(now_ms);
        if transactions.is_empty() {
            return Ok(true);
        }
        let size: usize = transactions.iter().map(Transaction::size).sum();
        let upload_time = UPLOAD_TIME_MAX.min(UPLOAD_TIME_PER_BYTE * size as u32);
        let sent_at = Instant::now();
        let answers = within(ANSWER_TIMEOUT + upload_time, self.node.submit_batch(&transactions)).await??;
        self.batch_bytes = next_batch_bytes(size, sent_at.elapsed());
        let mut is_final = true;
        for (payment, answer) in payments.into_iter().zip(answers).rev() {
            match answer {
                Answer::Accepted { id, .. } => self.index.insert(payment.id(), id),
                Answer::Invalid { detail } => warn!("{} cannot cross: {detail}", payment.id()),
                Answer::MissingParents { missing } if self.has_indexed_any(&payment, &missing) => {
                    bail!("the node has lost a transaction that it had")
                }
                Answer::Busy { .. } | Answer::Clock { .. } | Answer::MissingParents { .. } => {
                    self.waiting.push_front(payment);
                    is_final = false;
                }
            }
        }
        Ok(is_final)
    }

    /// Takes payments from the front of the queue until a batch is full, and wraps those that Tidewire lacks.
    ///
    /// A parent has come out of the queue before its child. So one that is neither in the index nor in the batch has
    /// expired or could not cross, and the envelope does without it.
    ///
    /// An envelope that is stamped too far ahead for a client does not count. Only a peer can have brought it, and the
    /// node would refuse every child that named it. So its payment is wrapped anew, if it can still cross.
    fn wrap_batch(&mut self, now_ms: u64) -> (Vec<Payment>, Vec<Transaction>) {
        let (mut payments, mut transactions, mut wrapped) = (Vec::new(), Vec::new(), HashMap::new());
        let mut size = 0;
        while size <= self.batch_bytes.min(BATCH_BYTES_MAX - 4 - Transaction::SIZE_MAX)
            && let Some(payment) = self.waiting.pop_front()
        {
            let can_be_named =
                |carrier: &TransactionId| carrier.created_ms <= now_ms + self.lifetime.max_clock_error_ms;
            let carrier = |id: &PaymentId| self.index.get(id).filter(can_be_named).or_else(|| wrapped.get(id).copied());
            if carrier(&payment.id()).is_some() {
                continue;
            }
            let parents: Vec<_> = payment.parents().iter().filter_map(carrier).collect();
            match envelope(&payment, &parents, now_ms, self.lifetime.ttl_ms) {
                Ok(transaction) => {
                    size += 4 + transaction.size();
                    wrapped.insert(payment.id(), *transaction.id());
                    payments.push(payment);
                    transactions.push(transaction);
                }
                Err(rule) => warn!("{} cannot cross: {rule}", payment.id()),
            }
        }
        (payments, transactions)
    }

    fn has_indexed_any(&self, child: &Payment, among: &[TransactionId]) -> bool {
        child.parents().iter().filter_map(|parent| self.index.get(parent)).any(|carrier| among.contains(&carrier))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_to_what_a_line_carries_well_within_the_nodes_minute() {
        for bytes_per_second in [1000, 21_500, 250_000] {
            let time = |size: usize| Duration::from_secs_f64(0.2 + size as f64 / f64::from(bytes_per_second));
            let sizes = std::iter::successors(Some(BATCH_BYTES_MIN), |&size| Some(next_batch_bytes(size, time(size))));
            let times: Vec<_> = sizes.take(6).map(time).collect();
            assert!(times.iter().all(|&time| time < UPLOAD_TIME_MAX / 3) && times[5] > BATCH_TIME / 2, "{times:?}");
        }
    }
}
