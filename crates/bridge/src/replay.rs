//! Reading [missing](crate::held) payments again, by a second link to the legacy node.
//!
//! Each link begins at the start of the legacy pool, and the protocol marks no end. So the first is never given up, or a
//! backlog might never cross. The second needs no end: it wants only payments that the legacy node has sent before.
//! A legacy node may grant no second link. Then the bridge has to start over after all, and gives each link twice as long as
//! the last, so that a backlog gets further each time.

use anyhow::{Result, bail};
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
/// How long the link lasts at least that follows the first to be given up.
const LINK_TIME_MIN: Duration = Duration::from_secs(8);

pub(crate) struct Replays {
    address: String,
    /// When the first link was made, and how long it is kept though no second is granted.
    linked_at: Instant,
    link_time: Duration,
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
        let (now, link_time, refusals) = (Instant::now(), Duration::ZERO, Arc::default());
        Self { address: address.into(), linked_at: now, link_time, under_way: None, review_at: now, refusals }
    }

    /// The bridge has started over.
    pub fn begin_anew(&mut self) {
        *self = Self { link_time: self.link_time, ..Self::new(&self.address) };
    }

    /// Puts what has come into the queue, and begins another replay if that is called for. Fails if the bridge must start over.
    pub fn advance(&mut self, held: &mut Held, queue: &mut VecDeque<Payment>, now_ms: u64, ttl_ms: u64) -> Result<()> {
        let (age, ttl) = (self.linked_at.elapsed(), Duration::from_millis(ttl_ms));
        if self.refusals.load(Relaxed) >= REFUSALS_MAX && age >= self.link_time {
            // What is missing can cross only for half a `ttl`. A link that has lasted a whole one had no backlog left.
            let doubled = if age < ttl { 2 * self.link_time } else { Duration::ZERO };
            self.link_time = doubled.max(LINK_TIME_MIN).min(ttl / 4);
            bail!("the legacy node grants no second link");
        }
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
        held.settle_missing_before(now_ms.saturating_sub(ttl_ms / 2), queue);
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds that each link lasts while something is always missing, and no second link is granted.
    async fn link_times(count: usize) -> Vec<u64> {
        let (mut replays, mut times) = (Replays::new(""), Vec::new());
        for _ in 0..count {
            replays.begin_anew();
            replays.refusals.store(REFUSALS_MAX, Relaxed);
            while replays.advance(&mut Held::default(), &mut VecDeque::new(), 0, 7_200_000).is_ok() {
                tokio::time::advance(Duration::from_secs(1)).await;
            }
            times.push(replays.linked_at.elapsed().as_secs());
        }
        times
    }

    #[tokio::test(start_paused = true)]
    async fn without_a_second_link_each_first_one_gets_further_into_a_backlog() {
        assert_eq!(link_times(10).await, [0, 8, 16, 32, 64, 128, 256, 512, 1024, 1800]);
    }

    /// A known issue: `journal/bug-N32-bridge-and-recurring-damage.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "every link is cut short")]
    async fn so_it_should_if_that_takes_over_a_quarter_of_the_ttl() {
        assert!(link_times(20).await.iter().any(|&seconds| seconds > 1800), "every link is cut short");
    }
}
