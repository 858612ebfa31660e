//! Reading [missing](crate::held) payments again, by a second link to the legacy node.
//!
//! Each link begins at the start of the legacy pool, and the protocol marks no end. So the first is never given up, or a
//! backlog might never cross. The second needs no end: it wants only payments that the legacy node has sent before.
//! So the bridge asks for a second link at its start, when it wants nothing yet, and does not run without one.

use anyhow::{Result, bail, ensure};
use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tidewire_client::BATCH_LENGTH_MAX;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::held::Held;
use crate::inbox::{self, Inbox};
use crate::{Payment, PaymentId, legacy};

const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// So many links in a row may fail to bring any payment at all, each within this time.
const REFUSALS_MAX: u32 = 3;
const FIRST_PAYMENT_TIMEOUT: Duration = Duration::from_secs(60);

/// Why a bridge does not run.
#[derive(Debug, thiserror::Error)]
#[error(
    "the legacy node grants no second link, without which payments that the bridge's node loses could not be read again"
)]
pub(crate) struct NoSecondLink;

pub(crate) struct Replays {
    address: String,
    under_way: Option<Replay>,
    review_at: Instant,
    links: Arc<Links>,
}

/// What is known of the links.
#[derive(Default)]
pub(crate) struct Links {
    /// Until then the legacy pool may be empty, and silence is no refusal.
    pub first_has_spoken: AtomicBool,
    second_has_spoken: AtomicBool,
    /// Whether one had before the bridge last started over.
    was_granted: AtomicBool,
    refusals: AtomicU32,
}

struct Replay {
    /// What it has yet to bring.
    wanted: HashSet<PaymentId>,
    found: Inbox,
    /// To drop this closes the link.
    _task: JoinSet<()>,
}

impl Replays {
    /// For a first link that has just been made.
    pub fn new(address: &str, links: Arc<Links>) -> Self {
        links.was_granted.fetch_or(links.second_has_spoken.swap(false, Relaxed), Relaxed);
        links.first_has_spoken.store(false, Relaxed);
        links.refusals.store(0, Relaxed);
        Self { address: address.into(), under_way: None, review_at: Instant::now(), links }
    }

    /// Puts what has come into the queue, and begins another replay if that is called for.
    ///
    /// A legacy node that has granted a second link may only be short of slots for now. If something is missing then, the
    /// bridge starts over, which brings it on the first link.
    pub fn advance(&mut self, held: &mut Held, queue: &mut VecDeque<Payment>, oldest_ms: u64) -> Result<()> {
        let is_granted = self.links.second_has_spoken.load(Relaxed);
        if self.links.refusals.load(Relaxed) >= REFUSALS_MAX {
            ensure!(is_granted || self.links.was_granted.load(Relaxed), NoSecondLink);
            ensure!(held.missing().is_empty(), "the legacy node no longer grants a second link");
            self.links.refusals.store(0, Relaxed);
        }
        if let Some(Replay { wanted, found, .. }) = &mut self.under_way
            && queue.len() < BATCH_LENGTH_MAX
        {
            let mut come: Vec<_> = std::iter::from_fn(|| found.take()).collect();
            come.retain(|payment| wanted.remove(&payment.id()) && held.is_missing(&payment.id()));
            come.into_iter().rev().for_each(|payment| held.put_back(payment, queue));
        }
        if Instant::now() < self.review_at {
            return Ok(());
        }
        self.review_at = Instant::now() + REVIEW_INTERVAL;
        held.settle_missing_before(oldest_ms, queue);
        let is_of_use = |replay: &Replay| {
            let is_wanted = !is_granted || replay.wanted.iter().any(|id| held.is_missing(id));
            is_wanted && !replay.found.has_ended()
        };
        let wanted = || Some(held.missing()).filter(|missing| !missing.is_empty() || !is_granted);
        self.under_way = self.under_way.take().filter(is_of_use).or_else(|| wanted().map(|it| self.begin(it)));
        Ok(())
    }

    fn begin(&self, wanted: HashSet<PaymentId>) -> Replay {
        if !wanted.is_empty() {
            warn!("reading {} payments again from the legacy node", wanted.len());
        }
        let ((sender, found), mut task) = (inbox::channel(), JoinSet::new());
        let reading = read(self.address.clone(), wanted.clone(), sender, self.links.clone());
        task.spawn(async { _ = reading.await.inspect_err(|error| warn!("no second link for now: {error:#}")) });
        Replay { wanted, found, _task: task }
    }
}

async fn read(address: String, mut wanted: HashSet<PaymentId>, found: inbox::Sender, links: Arc<Links>) -> Result<()> {
    let begin = async {
        let (mut reader, writer) = legacy::dial(&address).await?;
        let silence = async {
            while !links.first_has_spoken.load(Relaxed) {
                sleep(REVIEW_INTERVAL).await;
            }
            sleep(FIRST_PAYMENT_TIMEOUT).await;
        };
        let payment = tokio::select! {
            payment = reader.receive() => payment?,
            () = silence => bail!("it brings no payment"),
        };
        Ok((payment, reader, writer))
    };
    let (mut payment, mut reader, _writer) = begin.await.inspect_err(|_| _ = links.refusals.fetch_add(1, Relaxed))?;
    links.refusals.store(0, Relaxed);
    links.second_has_spoken.store(true, Relaxed);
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
