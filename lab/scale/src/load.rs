//! Clients that submit to one node at a steady rate, however it answers.
//!
//! A request is timed from when it was due until all of it is accepted, so a node can hide neither by falling behind
//! nor by saying `busy`.

use anyhow::{Result, bail, ensure};
use ed25519_zebra::SigningKey;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fmt, mem};
use tidewire_client::{Answer, Client, Transaction, TransactionId};
use tidewire_payments::Payment;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

use crate::ledger::Ledger;
use crate::node::Node;
use crate::times::Times;
use crate::traffic::{PEAK_RATE, now_ms, transaction};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Each takes a connection. Requests beyond these wait here, with their time running.
const REQUESTS_MAX: usize = 400;
/// Parents are drawn from the last this many that were accepted.
const RECENT: usize = 100;

#[derive(Clone, Copy)]
pub struct Shape {
    pub rate: u64,
    /// One means single requests.
    pub batch: u64,
    /// The share that is dated ahead, by up to nearly as much as the node allows.
    pub far_ahead: f64,
}

impl Shape {
    pub const PEAK: Self = Self { rate: PEAK_RATE, batch: 70, far_ahead: 0.0 };
}

pub struct Load {
    shared: Arc<Shared>,
    sender: JoinHandle<Result<()>>,
}

/// How the node has answered.
#[derive(Default)]
pub struct Answers {
    pub accepted: u64,
    /// How often each reason was given.
    busy: BTreeMap<String, u64>,
    times: Vec<Duration>,
}

struct Shared {
    client: Client,
    /// If the network takes only signed payments.
    sponsor: Option<SigningKey>,
    accepted: Mutex<Vec<TransactionId>>,
    answers: Mutex<Answers>,
    is_stopping: AtomicBool,
}

impl Load {
    pub fn start(node: &Node, shape: Shape) -> Self {
        Self::start_sponsored(node, shape, None)
    }

    pub fn start_sponsored(node: &Node, shape: Shape, sponsor: Option<SigningKey>) -> Self {
        let (accepted, answers, is_stopping) = Default::default();
        let shared = Arc::new(Shared { client: node.client.clone(), sponsor, accepted, answers, is_stopping });
        let ahead_max_ms = node.lifetime.max_clock_error_ms * 99 / 100;
        Self { sender: tokio::spawn(shared.clone().send(shape, ahead_max_ms)), shared }
    }

    /// Those since the last call.
    pub fn take_answers(&self) -> Answers {
        mem::take(&mut self.shared.answers.lock())
    }

    /// How many, since the start.
    pub fn accepted(&self) -> usize {
        self.shared.accepted.lock().len()
    }

    pub fn last_accepted(&self) -> Option<TransactionId> {
        self.shared.accepted.lock().last().copied()
    }

    /// Waits for the last answers, and forgets what was accepted.
    pub async fn halt(self) -> Result<()> {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        self.sender.await?
    }

    /// Waits for the last answers, and enters all that was accepted in the ledger.
    pub async fn stop(self, ledger: &mut Ledger) -> Result<Answers> {
        self.stop_beside(Vec::new(), ledger).await
    }

    /// The same, where the node holds `others` from the same time.
    pub async fn stop_beside(self, mut others: Vec<TransactionId>, ledger: &mut Ledger) -> Result<Answers> {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        self.sender.await??;
        others.append(&mut self.shared.accepted.lock());
        ledger.enter(others);
        Ok(mem::take(&mut self.shared.answers.lock()))
    }
}

impl Shared {
    async fn send(self: Arc<Self>, shape: Shape, ahead_max_ms: u64) -> Result<()> {
        let (mut random, mut requests, mut due) = (SmallRng::from_os_rng(), JoinSet::new(), Instant::now());
        while !self.is_stopping.load(Ordering::Relaxed) {
            let recent = self.recent();
            let make = |_| match (&self.sponsor, random.random_bool(shape.far_ahead)) {
                (Some(sponsor), _) => Payment::sample(now_ms(), sponsor),
                (None, true) => transaction(now_ms() + random.random_range(0..ahead_max_ms), &[], &mut random),
                (None, false) => transaction(now_ms(), &recent, &mut random),
            };
            let batch = (0..shape.batch).map(make).collect();
            due += Duration::from_secs_f64(shape.batch as f64 / shape.rate as f64);
            if due > Instant::now() {
                sleep_until(due).await;
            }
            requests.spawn(self.clone().submit(batch, due));
            while let Some(outcome) =
                if requests.len() < REQUESTS_MAX { requests.try_join_next() } else { requests.join_next().await }
            {
                outcome??;
            }
        }
        requests.join_all().await.into_iter().collect()
    }

    fn recent(&self) -> Vec<TransactionId> {
        self.accepted.lock().rchunks(RECENT).next().unwrap_or_default().to_vec()
    }

    async fn submit(self: Arc<Self>, mut batch: Vec<Transaction>, due: Instant) -> Result<()> {
        loop {
            let answers = match &batch[..] {
                [single] => vec![self.client.submit(single).await?],
                _ => self.client.submit_batch(&batch).await?,
            };
            batch = self.note(batch, answers)?;
            if batch.is_empty() {
                self.answers.lock().times.push(due.elapsed());
                return Ok(());
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Returns those that must be sent again.
    fn note(&self, batch: Vec<Transaction>, answers: Vec<Answer>) -> Result<Vec<Transaction>> {
        let (mut accepted, mut refused) = (Vec::new(), Vec::new());
        for (transaction, answer) in batch.into_iter().zip(answers) {
            match answer {
                Answer::Accepted { id, .. } => {
                    ensure!(id == *transaction.id(), "{} was accepted as {id}", transaction.id());
                    accepted.push(id);
                }
                Answer::Busy { detail } => {
                    *self.answers.lock().busy.entry(detail).or_default() += 1;
                    refused.push(transaction);
                }
                _ => bail!("{} was answered with {answer:?}", transaction.id()),
            }
        }
        self.accepted.lock().extend(&accepted);
        self.answers.lock().accepted += accepted.len() as u64;
        Ok(refused)
    }
}

impl fmt::Display for Answers {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "OK in {}", Times::from_iter(self.times.iter().copied()))?;
        self.busy.iter().try_for_each(|(reason, count)| write!(formatter, "; {count} busy ({reason})"))
    }
}
