//! Reading [missing](crate::held) payments again, by a second link to the legacy node.
//!
//! Each link begins at the start of the legacy pool, and the protocol marks no end. So the first is never given up, or a
//! backlog might never cross. The second needs no end: it wants only payments that the legacy node has sent before.
//! A legacy node may grant no second link. Then the bridge has to start over after all.

use anyhow::{Result, ensure};
use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tidewire_client::BATCH_LENGTH_MAX;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tracing::warn;

use crate::held::Held;
use crate::{Payment, PaymentId, legacy};

const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// So many links in a row may fail to bring any payment at all, each within this time.
const REFUSALS_MAX: u32 = 2;
const FIRST_PAYMENT_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Replays {
    address: String,
    under_way: Option<Replay>,
    review_at: Instant,
    refusals: Arc<AtomicU32>,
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
        Self { address: address.into(), under_way: None, review_at: Instant::now(), refusals: Arc::default() }
    }

    /// Puts what has come into the queue, and begins another replay if that is called for. What is dated before
    /// `oldest_ms` can no longer cross.
    pub fn advance(&mut self, held: &mut Held, queue: &mut VecDeque<Payment>, oldest_ms: u64) -> Result<()> {
        ensure!(self.refusals.load(Relaxed) < REFUSALS_MAX, "the legacy node grants no second link");
        if let Some(Replay { wanted, found, .. }) = &mut self.under_way {
            let room = (2 * BATCH_LENGTH_MAX).saturating_sub(queue.len());
            let mut come: Vec<_> = std::iter::from_fn(|| found.try_recv().ok()).take(room).collect();
            come.retain(|payment| wanted.remove(&payment.id()) && held.is_missing(&payment.id()));
            come.into_iter().rev().for_each(|payment| held.put_back(payment, queue));
        }
        if Instant::now() < self.review_at {
            return Ok(());
        }
        self.review_at = Instant::now() + REVIEW_INTERVAL;
        held.settle_missing_before(oldest_ms, queue);
        let is_of_use = |replay: &Replay| {
            !(replay.found.is_closed() && replay.found.is_empty()) && replay.wanted.iter().any(|id| held.is_missing(id))
        };
        self.under_way = self.under_way.take().filter(is_of_use).or_else(|| self.begin(held.missing()));
        Ok(())
    }

    fn begin(&self, wanted: HashSet<PaymentId>) -> Option<Replay> {
        if wanted.is_empty() {
            return None;
        }
        warn!("reading {} payments again from the legacy node", wanted.len());
        let ((sender, found), mut task) = (mpsc::channel(BATCH_LENGTH_MAX), JoinSet::new());
        let reading = read(self.address.clone(), wanted.clone(), sender, self.refusals.clone());
        task.spawn(async { _ = reading.await.inspect_err(|error| warn!("cannot read them for now: {error:#}")) });
        Some(Replay { wanted, found, _task: task })
    }
}

async fn read(
    address: String,
    mut wanted: HashSet<PaymentId>,
    found: mpsc::Sender<Payment>,
    refusals: Arc<AtomicU32>,
) -> Result<()> {
    let begin = async {
        let (mut reader, writer) = legacy::dial(&address).await?;
        anyhow::Ok((timeout(FIRST_PAYMENT_TIMEOUT, reader.receive()).await??, reader, writer))
    };
    let (mut payment, mut reader, _writer) = begin.await.inspect_err(|_| _ = refusals.fetch_add(1, Relaxed))?;
    refusals.store(0, Relaxed);
    loop {
        if wanted.remove(&payment.id()) {
            found.send(payment).await?;
        }
        if wanted.is_empty() {
            return Ok(());
        }
        payment = reader.receive().await?;
    }
}
