//! Reading [missing](crate::held) payments again, by a second link to the legacy node.
//!
//! Each link begins at the start of the legacy pool, and the protocol marks no end. So the first is never given up, or a
//! backlog might never cross. The second needs no end: it wants only payments that the legacy node has sent before.

use anyhow::Result;
use std::collections::{HashSet, VecDeque};
use std::time::Duration;
use tidewire_client::BATCH_LENGTH_MAX;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tracing::warn;

use crate::held::Held;
use crate::{Payment, PaymentId, legacy};

const REVIEW_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Replays {
    address: String,
    under_way: Option<Replay>,
    review_at: Instant,
}

struct Replay {
    /// What it has yet to bring.
    wanted: HashSet<PaymentId>,
    found: mpsc::Receiver<Payment>,
    /// To drop this closes the link.
    _task: JoinSet<()>,
}

impl Replays {
    pub fn new(address: &str) -> Self {
        Self { address: address.into(), under_way: None, review_at: Instant::now() }
    }

    /// Puts what has come into the queue, and begins another replay if that is called for. What is dated before
    /// `oldest_ms` can no longer cross.
    pub fn advance(&mut self, held: &mut Held, queue: &mut VecDeque<Payment>, oldest_ms: u64) {
        if let Some(Replay { wanted, found, .. }) = &mut self.under_way {
            let room = (2 * BATCH_LENGTH_MAX).saturating_sub(queue.len());
            let mut come: Vec<_> = std::iter::from_fn(|| found.try_recv().ok()).take(room).collect();
            come.retain(|payment| wanted.remove(&payment.id()) && held.is_missing(&payment.id()));
            come.into_iter().rev().for_each(|payment| held.put_back(payment, queue));
        }
        if Instant::now() < self.review_at {
            return;
        }
        self.review_at = Instant::now() + REVIEW_INTERVAL;
        held.settle_missing_before(oldest_ms, queue);
        let is_of_use = |replay: &Replay| {
            !(replay.found.is_closed() && replay.found.is_empty()) && replay.wanted.iter().any(|id| held.is_missing(id))
        };
        self.under_way = self.under_way.take().filter(is_of_use).or_else(|| self.begin(held.missing()));
    }

    fn begin(&self, wanted: HashSet<PaymentId>) -> Option<Replay> {
        if wanted.is_empty() {
            return None;
        }
        warn!("reading {} payments again from the legacy node", wanted.len());
        let ((sender, found), mut task) = (mpsc::channel(BATCH_LENGTH_MAX), JoinSet::new());
        let reading = read(self.address.clone(), wanted.clone(), sender);
        task.spawn(async { _ = reading.await.inspect_err(|error| warn!("cannot read them for now: {error:#}")) });
        Some(Replay { wanted, found, _task: task })
    }
}

async fn read(address: String, mut wanted: HashSet<PaymentId>, found: mpsc::Sender<Payment>) -> Result<()> {
    let (mut reader, _writer) = legacy::dial(&address).await?;
    while !wanted.is_empty() {
        let payment = reader.receive().await?;
        if wanted.remove(&payment.id()) {
            found.send(payment).await?;
        }
    }
    Ok(())
}
