//! The bridge itself, between one Tidewire node and one legacy node.
//!
//! It works in rounds, and the order within a round matters: it reads the node's clock, then the node's admissions to
//! their end, and only then wraps what is not among them. So however long it has been down or paused, it does not wrap a
//! payment that its node already holds. If it is held up in the middle of a round, it wraps nothing until the next.
//!
//! A node may fall behind or fill up at any time. Meanwhile what it admits still crosses, but nothing is wrapped.
//! So it is while nothing confirms the node's clock.
//!
//! After any failure it starts over, and both nodes tell it again what they hold. So it does when its node has
//! [restarted, or had its clock set](crate::epoch), or has found damage on its disk.

use anyhow::{Context, Result, bail, ensure};
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;
use tidewire_client::{
    Admission, AdmissionsQuery, Answer, BATCH_BYTES_MAX, BATCH_LENGTH_MAX, Client, ClockCheck, ClockVerdict, Moment,
};
use tidewire_transaction::{Lifetime, Transaction, TransactionId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::{info, warn};

use crate::envelope::{STEP_MS, lasts, nearest_step};
use crate::epoch::{Epoch, Reading};
use crate::held::Held;
use crate::index::Index;
use crate::legacy_pool::{LegacyPool, Patience};
use crate::status::{Backlog, Status, Times};
use crate::{Payment, PaymentId, envelope, legacy};

/// The rest after a round that left no backlog. It is also what a crossing adds to delivery, at the most.
const ROUND_INTERVAL: Duration = Duration::from_millis(40);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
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
/// Nothing is wrapped by a reading of the clock, and of the pool, that is older than this.
const ROUND_TIME_MAX: Duration = Duration::from_millis(STEP_MS / 2);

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
        legacy_pool: LegacyPool::new(Instant::now(), status.common.time_ms, *patience),
        waiting: VecDeque::new(),
        held: Held::default(),
        batch_bytes: BATCH_BYTES_MIN,
        epoch: Epoch::default(),
        damage_found,
        partial_since: None,
        clock_check: ClockCheck::default(),
        is_clock_in_doubt: false,
        reading: (status.common.time_ms, status.asked),
        connected_at_ms: status.common.time_ms,
        backlog: Backlog::default(),
        index: Index::default(),
        misdated: Index::default(),
        passed_over: 0,
        report_at: Instant::now(),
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

async fn status_of(node: &Client) -> Result<Status> {
    within(ANSWER_TIMEOUT, Status::of(node)).await?
}

/// The time by a reading of the node's clock that is so old, unless the node has to be asked again.
fn count_on(time_ms: u64, age: Duration, lifetime: &Lifetime) -> Option<u64> {
    let age_ms = age.as_millis() as u64;
    (age <= ANSWER_TIMEOUT && age_ms <= lifetime.ttl_ms / 16).then(|| time_ms + age_ms)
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
    /// Payments from the legacy node that Tidewire may lack, parents first: up to a batch, and those that were held.
    waiting: VecDeque<Payment>,
    held: Held,
    /// The next batch is full at this size.
    batch_bytes: usize,
    epoch: Epoch,
    /// How much the node had found before the bridge began to read its pool.
    damage_found: u64,
    /// Since when the node has been partial although it has caught up.
    partial_since: Option<Instant>,
    clock_check: ClockCheck,
    is_clock_in_doubt: bool,
    /// What the node's clock last read, and when it was asked.
    reading: (u64, Moment),
    /// By the node's clock.
    connected_at_ms: u64,
    backlog: Backlog,
    index: Index,
    /// The payments in it that the legacy node has not been sent, since their own time is far from their stamp.
    misdated: Index,
    /// How many it has not been sent and have yet to be reported, and when they may be.
    passed_over: usize,
    report_at: Instant,
    /// The envelopes in the node's pool that descend from one that it has lost.
    orphans: BTreeSet<TransactionId>,
    /// How far the node's admissions have been read.
    cursor: Option<String>,
}

impl Bridge<'_> {
    async fn carry(mut self, patience: &mut Patience) -> Result<Infallible> {
        loop {
            self.report_passed_over();
            self.take_from_legacy();
            let has_backlog = self.waiting.len() >= BATCH_LENGTH_MAX;

            let status = self.status().await?;
            let times = status.times(&self.lifetime);
            self.forget_before(self.lifetime.oldest_alive_ms(times.node_ms));
            if !self.believes_clock(&status) || !status.allows_wrapping(self.partial_since) || !self.read_all().await? {
                self.follow_for(RETRY_INTERVAL).await?;
                continue;
            } else if status.asked.age() > ROUND_TIME_MAX {
                continue;
            }
            let is_final = self.carry_to_tidewire(&times).await?;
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

    fn report_passed_over(&mut self) {
        if self.passed_over > 0 && Instant::now() >= self.report_at {
            warn!("passed over {} of Tidewire's payments, whose time is too far from now", self.passed_over);
            (self.passed_over, self.report_at) = (0, Instant::now() + REPORT_INTERVAL);
        }
    }

    fn take_from_legacy(&mut self) {
        let count = self.waiting.len();
        if count < BATCH_LENGTH_MAX && self.held.has_room() {
            self.waiting.extend(std::iter::from_fn(|| self.inbox.try_recv().ok()).take(BATCH_LENGTH_MAX - count));
            self.legacy_pool.note(Instant::now(), self.waiting.range(count..));
        }
    }

    fn forget_before(&mut self, oldest_ms: u64) {
        self.index.forget_before(oldest_ms);
        self.misdated.forget_before(oldest_ms);
        self.orphans = self.orphans.split_off(&TransactionId { created_ms: oldest_ms, hash: [0; 32] });
    }

    async fn status(&mut self) -> Result<Status> {
        let asked_at = Instant::now();
        let status = status_of(self.node).await?;
        let (time_ms, uptime_ms) = (status.common.time_ms, status.uptime_ms);
        let is_the_same = self.epoch.continues(Reading { time_ms, uptime_ms, asked_at, took: asked_at.elapsed() });
        ensure!(is_the_same, "the node has restarted, its clock has been set, or another answers in its place");
        let is_partial = status.partial && status.has_caught_up();
        self.partial_since = is_partial.then_some(self.partial_since.unwrap_or(asked_at));
        self.reading = (time_ms, status.asked);
        Ok(status)
    }

    fn believes_clock(&mut self, status: &Status) -> bool {
        let verdict = self.clock_check.judge(&status.common, status.asked);
        let is_in_doubt = matches!(verdict, ClockVerdict::Unconfirmed | ClockVerdict::Disputed);
        if !std::mem::replace(&mut self.is_clock_in_doubt, is_in_doubt) && is_in_doubt {
            warn!("nothing crosses to Tidewire while the node's clock is disputed, or no other confirms it");
        }
        verdict == ClockVerdict::Confirmed
    }

    /// The node's time. A slow legacy node can hold a round up for any length of time.
    async fn now_ms(&mut self) -> Result<u64> {
        match count_on(self.reading.0, self.reading.1.age(), &self.lifetime) {
            Some(now_ms) => Ok(now_ms),
            None => Ok(self.status().await?.common.time_ms),
        }
    }

    /// Carries over all that the node has admitted. Returns whether that is all that it can get.
    ///
    /// A node may vouch for no listing until expiry, if one peer shows what it never sends, or a parent is lost. By then
    /// every payment that waited would be too old to cross, which is worse than a second envelope.
    async fn read_all(&mut self) -> Result<bool> {
        if self.read_to_end(self.query(false)).await? {
            self.orphans.clear();
            return Ok(true);
        }
        Ok(self.status().await?.allows_wrapping(self.partial_since)
            && self.read_to_end(AdmissionsQuery { partial: true, ..self.query(false) }).await?)
    }

    /// Carries over what a listing has. Returns whether it came to its end.
    async fn read_to_end(&mut self, query: AdmissionsQuery) -> Result<bool> {
        // A node that is no longer ready refuses the listing, or breaks it off. Any other trouble shows again next.
        let Ok(mut admissions) = within(ANSWER_TIMEOUT, self.node.admissions(&query)).await? else {
            return Ok(false);
        };
        loop {
            match within(ANSWER_TIMEOUT, admissions.next()).await? {
                Ok(Some(admitted)) => self.carry_to_legacy(admitted, query.partial).await?,
                end => return Ok(end.is_ok()),
            }
        }
    }

    /// Carries over what comes in this time. While a node is not ready, a partial listing may give a child without its parent.
    async fn follow_for(&mut self, time: Duration) -> Result<()> {
        let mut admissions = within(ANSWER_TIMEOUT, self.node.admissions(&self.query(true))).await??;
        let deadline = Instant::now() + time;
        while Instant::now() < deadline
            && let Ok(admitted) = timeout_at(deadline, admissions.next()).await
        {
            self.carry_to_legacy(admitted?.context("the node's stream has ended")?, false).await?;
        }
        Ok(())
    }

    fn query(&self, follow: bool) -> AdmissionsQuery {
        AdmissionsQuery { after: self.cursor.clone(), follow, bodies: true, ..AdmissionsQuery::default() }
    }

    /// Notes and passes on these admissions. What came from the legacy node is a repeat there.
    async fn carry_to_legacy(&mut self, admitted: Vec<Admission>, is_partial: bool) -> Result<()> {
        let (now_ms, ttl_ms) = (self.now_ms().await?, self.lifetime.ttl_ms);
        self.cursor = admitted.last().map(|last| last.cursor.to_string()).or(self.cursor.take());
        let mut payments = Vec::with_capacity(admitted.len());
        for Admission { body, admitted_at_ms, .. } in admitted {
            let transaction = Transaction::parse(body.context("the node sent no body")?)?;
            let Some(payment) = Payment::carried_by(&transaction) else { continue };
            if is_partial && self.lacks_an_ancestor(&transaction, &payment, now_ms).await? {
                self.orphans.insert(*transaction.id());
            } else if lasts(&self.lifetime, transaction.id(), admitted_at_ms, &payment) {
                self.index.insert(payment.id(), *transaction.id());
            }
            let created_ms = transaction.id().created_ms;
            self.backlog.note(created_ms, admitted_at_ms, &self.lifetime);
            if payment.is_recent(now_ms, ttl_ms) {
                self.add_with_ancestors(payment, &mut payments).await?;
                continue;
            }
            // The older half of the pool has had its time to cross, and is not worth a word.
            let is_misdated = !payment.is_recent(created_ms, ttl_ms) || created_ms.abs_diff(now_ms) < ttl_ms / 2;
            if is_misdated {
                self.misdated.insert(payment.id(), *transaction.id());
            }
            if is_misdated || admitted_at_ms >= self.connected_at_ms && payment.is_recent(admitted_at_ms, ttl_ms) {
                self.passed_over += 1;
            }
        }
        self.legacy.send(&payments).await
    }

    /// Adds a payment to those to be sent, behind any misdated ancestors. A legacy node takes no child without them.
    /// That makes no loop, since they are not recent on their way back either.
    async fn add_with_ancestors(&mut self, payment: Payment, payments: &mut Vec<Payment>) -> Result<()> {
        let mut line = vec![payment];
        while let Some(child) = line.last() {
            match child.parents().iter().find_map(|parent| self.misdated.remove(parent)) {
                Some(carrier) => {
                    let parent = within(ANSWER_TIMEOUT, self.node.transaction(&carrier)).await??;
                    line.extend(parent.as_ref().and_then(Payment::carried_by));
                }
                None => payments.extend(line.pop()),
            }
        }
        Ok(())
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
    async fn carry_to_tidewire(&mut self, times: &Times) -> Result<bool> {
        self.held.release_if_due(&mut self.waiting);
        let count = self.waiting.len();
        self.waiting.retain(|payment| payment.is_recent(times.node_ms, self.lifetime.ttl_ms));
        if self.waiting.len() < count {
            warn!("passed over {} payments whose time is too far from now", count - self.waiting.len());
        }
        let (payments, transactions) = self.wrap_batch(times);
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
                    // Its descendants may be held, and have to stay behind it.
                    self.held.release(&mut self.waiting);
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
    ///
    /// Some have to wait, with their descendants: for a stamp that the node takes, for an envelope that it may be about to
    /// get, or for the OK of a parent that their own has no room to name.
    fn wrap_batch(&mut self, times: &Times) -> (Vec<Payment>, Vec<Transaction>) {
        let (mut payments, mut transactions, mut wrapped) = (Vec::new(), Vec::new(), HashMap::new());
        let mut size = 0;
        let (latest_ms, is_filling_up) = (
            times.node_ms + self.lifetime.max_clock_error_ms,
            self.backlog.is_coming(self.partial_since.map(|since| since.elapsed()), times.node_ms, &self.lifetime),
        );
        while size <= self.batch_bytes.min(BATCH_BYTES_MAX - 4 - Transaction::SIZE_MAX)
            && transactions.len() < BATCH_LENGTH_MAX
            && let Some(payment) = self.waiting.pop_front()
        {
            let can_be_named = |carrier: &TransactionId| carrier.created_ms <= latest_ms;
            let carrier = |id: &PaymentId| self.index.get(id).filter(can_be_named).or_else(|| wrapped.get(id).copied());
            if carrier(&payment.id()).is_some() {
                continue;
            }
            let parents: Vec<_> = payment.parents().iter().filter_map(carrier).collect();
            let now_ms = times.for_wrapping(&payment);
            let Ok(transaction) = envelope(&payment, &parents, now_ms, self.lifetime.ttl_ms)
                .inspect_err(|rule| warn!("{} cannot cross: {rule}", payment.id()))
            else {
                continue;
            };
            let is_unnamed = |id: &TransactionId| transaction.parents().all(|it| it != *id);
            let waits_for_batch = payment.parents().iter().filter_map(|parent| wrapped.get(parent)).any(is_unnamed);
            if waits_for_batch {
                self.held.hurry();
            }
            if !times.allow(transaction.id().created_ms)
                || is_filling_up && nearest_step(&payment, now_ms) != payment.time_ms()
                || waits_for_batch
                || payment.parents().iter().any(|parent| self.held.contains(parent))
            {
                self.held.add(payment);
                continue;
            }
            size += 4 + transaction.size();
            wrapped.insert(payment.id(), *transaction.id());
            payments.push(payment);
            transactions.push(transaction);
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
    fn a_reading_of_the_clock_is_counted_on_from_and_then_replaced() {
        let after = |seconds| count_on(5, Duration::from_secs(seconds), &Lifetime::default());
        assert_eq!([2, 31].map(after), [Some(2005), None]);
    }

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
