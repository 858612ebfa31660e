//! The payments that a person sends and watches, and the load among which they travel.

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{Admission, AdmissionsQuery, Answer, BATCH_LENGTH_MAX};
use tidewire_node::{SystemClock, WallClock};
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::{ANSWER_TIMEOUT, Playground};
use crate::node::Node;

/// The latest so many are watched.
const PAYMENTS_MAX: usize = 6;
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
const LOAD_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Payments {
    nodes: usize,
    /// The newest first.
    watched: Mutex<VecDeque<Payment>>,
}

#[derive(Clone, Serialize)]
pub(super) struct Payment {
    #[serde(skip)]
    id: TransactionId,
    /// Counting from 1.
    number: u64,
    /// The node that it was submitted to.
    from: usize,
    /// How long after its stamp each node admitted it, by that node's own record.
    arrivals_ms: Vec<Option<u64>>,
}

impl Payments {
    pub fn new(nodes: usize) -> Self {
        Self { nodes, watched: Mutex::default() }
    }

    pub fn latest(&self) -> Vec<Payment> {
        self.watched.lock().iter().cloned().collect()
    }

    /// Returns once the node has accepted it. It is watched from before then, since it may spread before the answer.
    pub async fn send(&self, node: &Node) -> Result<()> {
        let transaction = make_up(100)?;
        let id = *transaction.id();
        self.watch(id, node.index);
        let refusal = match timeout(ANSWER_TIMEOUT, node.client.submit(&transaction)).await {
            Ok(Ok(Answer::Accepted { .. })) => return Ok(()),
            Ok(Ok(answer)) => format!("refused the payment: {answer:?}"),
            Ok(Err(_)) | Err(_) => "does not answer".into(),
        };
        self.watched.lock().retain(|payment| payment.id != id);
        bail!("node {} {refusal}", node.index)
    }

    fn watch(&self, id: TransactionId, from: usize) {
        let mut watched = self.watched.lock();
        let number = watched.front().map_or(1, |last| last.number + 1);
        watched.push_front(Payment { id, number, from, arrivals_ms: vec![None; self.nodes] });
        watched.truncate(PAYMENTS_MAX);
    }

    fn note(&self, node: usize, admission: &Admission) {
        if let Some(payment) = self.watched.lock().iter_mut().find(|payment| payment.id == admission.id) {
            payment.arrivals_ms[node].get_or_insert(admission.admitted_at_ms.saturating_sub(admission.id.created_ms));
        }
    }
}

impl Playground {
    /// Reads a node's admissions for good, resuming where it left off when the node has been down.
    pub(super) async fn follow(self: Arc<Self>, node: Arc<Node>) {
        let mut query = AdmissionsQuery { follow: true, ..AdmissionsQuery::default() };
        loop {
            if let Ok(mut stream) = node.client.admissions(&query).await {
                while let Ok(Some(admissions)) = stream.next().await {
                    admissions.iter().for_each(|admission| self.payments.note(node.index, admission));
                    query.after = admissions.last().map(|last| last.cursor.to_string()).or(query.after);
                }
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }

    /// Submits a node's share of the scenario's rate. What it refuses, or misses while it is down, is not sent again.
    pub(super) async fn send_load(self: Arc<Self>, node: Arc<Node>) {
        let load = &self.wan.plan.scenario.load;
        let each_time = load.rate * LOAD_INTERVAL.as_secs_f64() / self.nodes.len() as f64;
        let (mut ticks, mut due) = (interval(LOAD_INTERVAL), rand::random::<f64>());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            due = due.fract() + each_time;
            let count = (due as usize).min(BATCH_LENGTH_MAX);
            let batch: Vec<_> = (0..count).filter_map(|_| make_up(load.mean_size).ok()).collect();
            if !batch.is_empty() {
                _ = timeout(ANSWER_TIMEOUT, node.client.submit_batch(&batch)).await;
            }
        }
    }
}

fn make_up(payload_size: usize) -> Result<Transaction> {
    let payload: Vec<u8> = rand::random_iter().take(payload_size).collect();
    Transaction::new(SystemClock.unix_ms(), &[], &payload).context("cannot make a transaction")
}
