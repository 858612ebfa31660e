//! The bridge itself, between one Tidewire node and one legacy node.
//!
//! It works in rounds, and the order within a round matters: it reads the node's clock, then the node's admissions to
//! their end, and only then wraps what is not among them. So however long it has been down or paused, it does not wrap a
//! payment that its node already holds. If it is paused in the middle of a round, the node refuses the stale stamps.
//!
//! After any failure it starts over, and both nodes tell it again what they hold.

use anyhow::{Context, Result, bail, ensure};
use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;
use tidewire_client::{AdmissionsQuery, Answer, BATCH_BYTES_MAX, BATCH_LENGTH_MAX, Client, Readiness};
use tidewire_transaction::{Lifetime, Transaction, TransactionId};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::envelope::STEP_MS;
use crate::index::Index;
use crate::{Payment, PaymentId, envelope, legacy};

/// The rest after a round that left no backlog. It is also what a crossing adds to delivery, at the most.
const ROUND_INTERVAL: Duration = Duration::from_millis(40);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Carries payments between a Tidewire node and the legacy node at `legacy_address`, for ever.
pub async fn run(node: Client, legacy_address: &str) -> Infallible {
    loop {
        let Err(error) = connect_and_carry(&node, legacy_address).await;
        warn!("starting over: {error:#}");
        sleep(RETRY_INTERVAL).await;
    }
}

async fn connect_and_carry(node: &Client, legacy_address: &str) -> Result<Infallible> {
    let lifetime = lifetime_of(node).await?;
    let (mut reader, legacy) = legacy::dial(legacy_address).await?;
    info!(node = node.address(), legacy = legacy_address, "bridging");
    // When this is full the link is not read, and the backlog stays with the legacy node.
    let (sender, inbox) = mpsc::channel(BATCH_LENGTH_MAX);
    let read = async {
        loop {
            sender.send(reader.receive().await?).await?;
        }
    };
    let bridge =
        Bridge { node, lifetime, legacy, inbox, waiting: VecDeque::new(), index: Index::default(), cursor: None };
    tokio::select! {
        end = read => end,
        end = bridge.carry() => end,
    }
}

async fn lifetime_of(node: &Client) -> Result<Lifetime> {
    let status = node.status_json().await?;
    let number = |name| status[name].as_u64().with_context(|| format!("the node's status has no {name}"));
    let lifetime = Lifetime { ttl_ms: number("ttl_ms")?, max_clock_error_ms: number("max_clock_error_ms")? };
    ensure!(lifetime.max_clock_error_ms >= STEP_MS, "the network's max-clock-error must be at least {STEP_MS} ms");
    Ok(lifetime)
}

struct Bridge<'a> {
    node: &'a Client,
    lifetime: Lifetime,
    legacy: legacy::Writer,
    inbox: mpsc::Receiver<Payment>,
    /// Up to a batch of payments from the legacy node that Tidewire may lack, parents first.
    waiting: VecDeque<Payment>,
    index: Index,
    /// How far the node's admissions have been read.
    cursor: Option<String>,
}

impl Bridge<'_> {
    async fn carry(mut self) -> Result<Infallible> {
        loop {
            let room = BATCH_LENGTH_MAX - self.waiting.len();
            self.waiting.extend(std::iter::from_fn(|| self.inbox.try_recv().ok()).take(room));
            let has_backlog = self.waiting.len() == BATCH_LENGTH_MAX;

            // A node that is cut off or catching up may lack an envelope that the others have.
            let is_ready = self.node.readiness().await? == Readiness::Ready;
            let now_ms = self.node.status().await?.time_ms;
            self.index.forget_before(self.lifetime.oldest_alive_ms(now_ms));
            self.carry_to_legacy(now_ms).await?;
            if !is_ready || !self.carry_to_tidewire(now_ms).await? {
                sleep(RETRY_INTERVAL).await;
            } else if !has_backlog {
                sleep(ROUND_INTERVAL).await;
            }
        }
    }

    /// Notes and passes on all that the node has admitted. What came from the legacy node is a repeat there.
    async fn carry_to_legacy(&mut self, now_ms: u64) -> Result<()> {
        let query = AdmissionsQuery { after: self.cursor.clone(), bodies: true, ..AdmissionsQuery::default() };
        let mut admissions = self.node.admissions(&query).await?;
        while let Some(admitted) = admissions.next().await? {
            self.cursor = admitted.last().map(|last| last.cursor.to_string()).or(self.cursor.take());
            let mut payments = Vec::with_capacity(admitted.len());
            for admission in admitted {
                let transaction = Transaction::parse(admission.body.context("the node sent no body")?)?;
                let Some(payment) = Payment::carried_by(&transaction) else { continue };
                self.index.insert(payment.id(), *transaction.id());
                payments.extend(payment.is_recent(now_ms, self.lifetime.ttl_ms).then_some(payment));
            }
            self.legacy.send(&payments).await?;
        }
        Ok(())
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
        let answers = self.node.submit_batch(&transactions).await?;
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
    fn wrap_batch(&mut self, now_ms: u64) -> (Vec<Payment>, Vec<Transaction>) {
        let (mut payments, mut transactions, mut wrapped) = (Vec::new(), Vec::new(), HashMap::new());
        let mut size = 0;
        while size + 4 + Transaction::SIZE_MAX <= BATCH_BYTES_MAX
            && let Some(payment) = self.waiting.pop_front()
        {
            let carrier = |id: &PaymentId| self.index.get(id).or_else(|| wrapped.get(id).copied());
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

    fn has_indexed_any(&self, child: &Payment, missing: &[TransactionId]) -> bool {
        child.parents().iter().filter_map(|parent| self.index.get(parent)).any(|carrier| missing.contains(&carrier))
    }
}
