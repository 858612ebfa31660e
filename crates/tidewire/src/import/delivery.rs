//! Getting one batch of an import onto a node's disk.

use anyhow::{Context, Result, anyhow, bail};
use std::ops::AddAssign;
use std::time::Duration;
use tidewire_client::{Answer, Client, Error, Transaction};
use tidewire_node::status::Report;
use tidewire_node::{SystemClock, WallClock};
use tidewire_transaction::Lifetime;
use tokio::time::{Instant, sleep, timeout};

/// How long the node may be silent, or `busy` for all that is left of a batch.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What became of some transactions.
#[derive(Default)]
pub struct Tally {
    /// Sent, and now synced.
    pub imported: u64,
    /// Synced before, and so not sent.
    pub held: u64,
    pub expired: u64,
    /// Those whose parents the node lacks.
    pub orphans: u64,
    /// Those that the node will not take.
    pub refused: u64,
    pub first_refusal: Option<String>,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.imported += other.imported;
        self.held += other.held;
        self.expired += other.expired;
        self.orphans += other.orphans;
        self.refused += other.refused;
        self.first_refusal = self.first_refusal.take().or(other.first_refusal);
    }
}

impl Tally {
    fn refuse(&mut self, transaction: &Transaction, reason: &str) {
        self.refused += 1;
        self.first_refusal.get_or_insert_with(|| format!("{}: {reason}", transaction.id()));
    }
}

/// The node that an import goes to.
#[derive(Clone)]
pub struct Destination {
    client: Client,
    /// Earlier stamps have expired by the node's clock, though it may not be sure of that.
    oldest_alive_ms: u64,
    /// The longer of the lives that the node and the source give a stamp.
    life_ms: u64,
    max_clock_error_ms: u64,
}

impl Destination {
    /// Fails at once if the node cannot be reached, or will not take an import from here. A source that does not say what
    /// life it has promised has the `ttl` that the operator gives, or else at least the default.
    pub async fn open(client: Client, life_at_source: Option<Duration>, given_ttl: Option<Duration>) -> Result<Self> {
        if let Err(error) = patiently(|| client.lacking(&[])).await {
            let is_unknown = matches!(error.downcast_ref(), Some(Error::Refused { status: 404, .. }));
            return Err(if is_unknown {
                error.context("the node's release has no imports; upgrade it")
            } else {
                error
            });
        }
        let status: Report = serde_json::from_value(patiently(|| client.status_json()).await?)?;
        let life_ms = status.ttl_ms.saturating_add(status.max_clock_error_ms);
        let given_life = given_ttl.map(|ttl| ttl.saturating_add(Duration::from_millis(status.max_clock_error_ms)));
        let life_at_source = life_at_source.max(given_life);
        Ok(Self {
            client,
            oldest_alive_ms: status.time_ms.saturating_sub(life_ms),
            life_ms: life_ms.max(
                life_at_source.map_or(Lifetime::default().expires_at_ms(0), |life| {
                    life.as_millis().try_into().unwrap_or(u64::MAX)
                }),
            ),
            max_clock_error_ms: status.max_clock_error_ms,
        })
    }

    /// Whether the source's `ttl` and this machine's clock bear out a node that has refused a stamp as expired.
    fn has_expired(&self, transaction: &Transaction, node_ms: u64) -> bool {
        let time_ms = node_ms.min(SystemClock.unix_ms().saturating_add(self.max_clock_error_ms));
        transaction.id().created_ms.saturating_add(self.life_ms) <= time_ms
    }

    /// Sends what the node lacks of a batch. With `waits`, its children wait there for parents from another.
    pub async fn deliver(self, batch: Vec<Transaction>, waits: bool) -> Result<Tally> {
        let ids = Vec::from_iter(batch.iter().map(|transaction| *transaction.id()));
        let places = patiently(|| self.client.lacking(&ids)).await?;
        let mut lacking = Vec::from_iter(places.into_iter().map(|place| batch[place].clone()));
        let mut tally = Tally { held: batch.len().saturating_sub(lacking.len()) as u64, ..Tally::default() };

        // It takes the node to say what has expired, but the verdict on the newest holds for all that are older.
        let is_old = |transaction: &Transaction| transaction.id().created_ms < self.oldest_alive_ms;
        if let Some(newest) = lacking.iter().filter(|it| is_old(it)).max_by_key(|it| it.id().created_ms)
            && self.send(vec![newest.clone()], false).await?.expired > 0
        {
            tally.expired = lacking.extract_if(.., |it| is_old(it)).count() as u64;
        }
        tally += self.send(lacking, waits).await?;
        Ok(tally)
    }

    /// Goes on until each has an answer other than `busy`.
    async fn send(&self, mut unsettled: Vec<Transaction>, waits: bool) -> Result<Tally> {
        let (mut tally, mut deadline) = (Tally::default(), Instant::now() + PATIENCE);
        while !unsettled.is_empty() {
            let (answers, mut why_busy) = (patiently(|| self.client.import(&unsettled, waits)).await?, None);
            let count = unsettled.len();
            for (transaction, answer) in std::mem::take(&mut unsettled).into_iter().zip(answers) {
                match answer {
                    Answer::Accepted { .. } => tally.imported += 1,
                    Answer::MissingParents { .. } => tally.orphans += 1,
                    Answer::Clock { time_ms } if self.has_expired(&transaction, time_ms) => tally.expired += 1,
                    Answer::Clock { time_ms } if transaction.id().created_ms < time_ms => {
                        tally.refuse(&transaction, "it has expired only there, by a shorter ttl or a later clock");
                    }
                    Answer::Clock { .. } => tally.refuse(&transaction, "its stamp is far ahead of the node's clock"),
                    Answer::Invalid { detail } => tally.refuse(&transaction, &detail),
                    Answer::Busy { detail } => {
                        why_busy = Some(detail);
                        unsettled.push(transaction);
                    }
                }
            }
            match why_busy {
                Some(_) if unsettled.len() < count => deadline = Instant::now() + PATIENCE,
                Some(why) if Instant::now() >= deadline => bail!("the node stays busy: {why}"),
                Some(_) => sleep(RETRY_PAUSE).await,
                None => {}
            }
        }
        Ok(tally)
    }
}

/// Asks again while the node says that it cannot answer for now.
async fn patiently<T, F: Future<Output = Result<T, Error>>>(request: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match timeout(PATIENCE, request()).await.ok().context("the node does not answer")? {
            Err(Error::Refused { status: 503, .. }) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
            outcome => return outcome.map_err(|error| anyhow!(error)),
        }
    }
}
