//! Getting one batch of an import onto a node's disk.

use anyhow::{Context, Result, anyhow, bail, ensure};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewire_client::{Answer, BATCH_LENGTH_MAX, Client, Error, Transaction, TransactionId};
use tidewire_grants::{Evidence, Network, Rule, Void, Voids, keys, revoked_by};
use tidewire_node::status::{Ownership, Report};
use tidewire_node::{Exported, Pledged, SystemClock, WallClock};
use tidewire_transaction::Slice;
use tokio::time::{Instant, sleep, timeout};

use super::source::Source;
use super::tally::Tally;
use super::terms::Terms;

/// How long the node may be silent, or `busy` for all that is left of a batch.
const PATIENCE: Duration = Duration::from_secs(30);
/// A request waits longer while the node answers others, since its line may be thin. A node gives a body a minute.
const UPLOAD_TIME_MAX: Duration = Duration::from_secs(150);
/// Once a request has taken longer than the patience, each ends at so many bytes. At 64 kbit/s, all in flight then make that minute.
const THIN_LINE_BYTES: usize = 32 << 10;
const GLANCE_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The node that an import goes to.
#[derive(Clone)]
pub struct Destination {
    client: Client,
    source: Arc<Source>,
    /// Releases up to 0.3.0 take nothing but IDs and transactions.
    takes_knowledge: bool,
    /// Those that the source's node knew of.
    voids: Arc<Voids>,
    /// As the import began, and when that had come.
    pub status: Arc<Report>,
    told_at: Instant,
    /// Earlier stamps have expired by the node's clock, though it may not be sure of that.
    oldest_alive_ms: u64,
    /// The longer of the lives that the node and the source give a stamp.
    life_ms: u64,
    is_line_thin: Arc<AtomicBool>,
}

impl Destination {
    /// Fails at once if the node cannot be reached, will not take an import from here, or is of another network.
    pub async fn open(client: Client, source: Arc<Source>, terms: &Terms) -> Result<Self> {
        let (status, told_at) = (status_of(&client).await?, Instant::now());
        let node = status
            .network
            .as_ref()
            .context("the node's release is too old, so nothing has been sent; upgrade it first")?;
        let takes_knowledge = match patiently(&client, || client.lacking_of(&[], &[])).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Refused { status: 400, .. })) => false,
            outcome => outcome.map(|_| true)?,
        };
        if let Some(other) = terms.other_network(node) {
            bail!("these files are of the network {other}, and the node is of {node}, so nothing has been sent");
        }
        let life_ms = status.ttl_ms.saturating_add(status.max_clock_error_ms);
        let (oldest_alive_ms, life_ms) = (status.time_ms.saturating_sub(life_ms), life_ms.max(terms.life_ms(&status)));
        let voids = voids_of(&source, &status)?.into();
        let (status, is_line_thin) = (status.into(), Arc::default());
        Ok(Self { client, source, takes_knowledge, voids, status, told_at, oldest_alive_ms, life_ms, is_line_thin })
    }

    /// Its status now. It fails if the node has been restarted, since it may have come back with another pool.
    pub async fn status_again(&self) -> Result<Report> {
        let passed_ms = self.told_at.elapsed().as_millis() as u64;
        let status = status_of(&self.client).await?;
        let is_same_run = status.key == self.status.key && status.uptime_ms >= self.status.uptime_ms + passed_ms / 2;
        ensure!(is_same_run, "the node has been restarted meanwhile, or another answers in its place");
        Ok(status)
    }

    fn is_old(&self, found: &Exported) -> bool {
        found.transaction.id().created_ms < self.oldest_alive_ms
    }

    /// Whether the source's `ttl` and this machine's clock bear out a node that has refused a stamp as expired.
    fn has_expired(&self, transaction: &Transaction, node_ms: u64) -> bool {
        let time_ms = node_ms.min(SystemClock.unix_ms().saturating_add(self.status.max_clock_error_ms));
        transaction.id().created_ms.saturating_add(self.life_ms) <= time_ms
    }

    /// Gives the node the source's voids. A child of a void payment is not taken without.
    pub async fn give_voids(&self) -> Result<()> {
        for evidence in self.voids.evidence().filter(|_| self.takes_knowledge) {
            patiently(&self.client, || self.client.import_void(evidence.bytes())).await?;
        }
        Ok(())
    }

    /// An older node learns of a void only from a revocation in the pool, or from its peers.
    pub async fn objections_of_voids(&self) -> Result<Vec<String>> {
        if self.takes_knowledge || self.voids.evidence().len() == 0 {
            return Ok(Vec::new());
        }
        let known = self.status_again().await?.owner.map(|it| it.voids).unwrap_or_default();
        let is_unknown = |void: &Void| {
            let slices = void.period.slices();
            let (from_ms, to_ms) = (slices.start.start_ms().max(self.oldest_alive_ms), slices.end.start_ms());
            let is_known =
                known.iter().any(|it| it.account == void.account && it.from_ms <= from_ms && to_ms <= it.to_ms);
            from_ms < to_ms && !is_known
        };
        let unknown = self.voids.evidence().map(Evidence::void).filter(is_unknown);
        let advice = "give it a peer that does, or revoke that there";
        Ok(unknown.map(|it| format!("the node does not know that account {} is void; {advice}", it.account)).collect())
    }

    /// Whether it is a dead letter once it has expired. A void payment is not, nor a revocation, whose void the node is given.
    pub fn is_owed(&self, found: &Exported, pledged: &Pledged) -> bool {
        let id = found.transaction.id();
        pledged.covers(id, found.position)
            && !self.voids.covers(id)
            && !revoked_by(&found.transaction).is_ok_and(|it| self.voids.includes(it))
    }

    /// Whether the node lacks anything unexpired that damage has taken from the source.
    pub async fn lacks_any_loss(&self) -> Result<bool> {
        let (mut ids, last_unnamed) = self.source.export.losses();
        ids.retain(|id| id.created_ms >= self.oldest_alive_ms);
        for ids in ids.chunks(BATCH_LENGTH_MAX) {
            if !patiently(&self.client, || self.client.lacking(ids)).await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(last_unnamed.is_some_and(|slice| slice >= Slice::containing(self.oldest_alive_ms)))
    }

    /// Says that the node has all of the pool of these runs, which has these IDs. Returns those that would end further gaps.
    pub async fn complete(&self, runs: &[u64], ids: &[TransactionId]) -> Result<Vec<TransactionId>> {
        match self.takes_knowledge && !runs.is_empty() {
            true => patiently(&self.client, || self.client.complete_import(runs, ids)).await,
            false => Ok(Vec::new()),
        }
    }

    /// Sends what the node lacks of a batch. With `waits`, its children wait there for parents from another.
    pub async fn deliver(self, batch: Vec<Exported>, waits: bool) -> Result<Tally> {
        let (count, mut lacking) = (batch.len() as u64, self.lacking_of(batch).await?);
        let mut tally = Tally { held: count - lacking.len() as u64, ..Tally::default() };

        // It takes the node to say what has expired, but the verdict on the newest holds for all that are older.
        if let Some(newest) =
            lacking.iter().filter(|it| self.is_old(it)).max_by_key(|it| it.transaction.id().created_ms)
            && self.send(vec![newest.clone()], false).await?.expired > 0
        {
            lacking
                .extract_if(.., |it| self.is_old(it))
                .for_each(|it| tally.expire(&it, self.is_owed(&it, &self.source.pledged)));
        }
        tally += self.send(lacking, waits).await?;
        ensure!(tally.total() == count, "the node has answered for {} of a batch of {count}", tally.total());
        Ok(tally)
    }

    async fn lacking_of(&self, batch: Vec<Exported>) -> Result<Vec<Exported>> {
        let ids = Vec::from_iter(batch.iter().map(|found| *found.transaction.id()));
        let Source { pledged, has_foreign_records, .. } = &*self.source;
        let is_delivered =
            |it: &Exported| !has_foreign_records && pledged.is_delivered(it.transaction.id(), it.position);
        let are_delivered = Vec::from_iter(batch.iter().map(is_delivered));
        let places = match self.takes_knowledge {
            true => patiently(&self.client, || self.client.lacking_of(&ids, &are_delivered)).await?,
            false => patiently(&self.client, || self.client.lacking(&ids)).await?,
        };
        let mut batch = Vec::from_iter(batch.into_iter().map(Some));
        Ok(places.into_iter().filter_map(|place| batch[place].take()).collect())
    }

    /// Goes on until each has an answer other than `busy`.
    async fn send(&self, mut unsettled: Vec<Exported>, waits: bool) -> Result<Tally> {
        let (mut tally, mut deadline) = (Tally::default(), None);
        while !unsettled.is_empty() {
            let (answers, mut why_busy, imported) = (self.answers_to(&unsettled, waits).await?, None, tally.imported);
            for (found, answer) in std::mem::take(&mut unsettled).into_iter().zip(answers) {
                match answer {
                    Answer::Accepted { .. } => tally.imported += 1,
                    Answer::MissingParents { .. } if found.is_torn_off => tally.torn_off += 1,
                    Answer::MissingParents { .. } => tally.orphans += 1,
                    Answer::Clock { time_ms } if self.has_expired(&found.transaction, time_ms) => {
                        tally.expire(&found, self.is_owed(&found, &self.source.pledged));
                    }
                    Answer::Clock { time_ms } => tally.refuse(&found, why_untimely(&found.transaction, time_ms)),
                    Answer::Void { .. } => tally.void += 1,
                    Answer::Invalid { detail } => tally.refuse(&found, &detail),
                    Answer::Busy { detail } => {
                        why_busy = Some(detail);
                        unsettled.push(found);
                    }
                }
            }
            match why_busy {
                // Expiry is no progress, or a node that stays busy would be waited for until all had expired.
                Some(_) if tally.imported > imported => deadline = None,
                Some(why) if Instant::now() >= *deadline.get_or_insert(Instant::now() + PATIENCE) => {
                    bail!("the node stays busy: {why}")
                }
                Some(_) => sleep(RETRY_PAUSE).await,
                None => {}
            }
        }
        Ok(tally)
    }

    async fn answers_to(&self, batch: &[Exported], waits: bool) -> Result<Vec<Answer>> {
        let transactions = Vec::from_iter(batch.iter().map(|found| found.transaction.clone()));
        let (mut rest, mut answers) = (transactions.into_iter().peekable(), Vec::new());
        while rest.peek().is_some() {
            let mut room = if self.is_line_thin.load(Relaxed) { THIN_LINE_BYTES } else { usize::MAX };
            let next = || (room > 0).then(|| rest.next())?.inspect(|it| room = room.saturating_sub(it.size()));
            let (part, began) = (Vec::from_iter(std::iter::from_fn(next)), Instant::now());
            let given = patiently(&self.client, || self.client.import(&part, waits)).await?;
            ensure!(given.len() == part.len(), "the node has answered for {} of {}", given.len(), part.len());
            answers.extend(given);
            self.is_line_thin.fetch_or(began.elapsed() > PATIENCE, Relaxed);
        }
        Ok(answers)
    }
}

fn voids_of(source: &Source, node: &Report) -> Result<Voids> {
    let mut voids = Voids::new(source.voids.len());
    if let Some(Ownership { key, network, .. }) = &node.owner {
        let rule = Rule::new(Network::new(network, keys::parse(key)?)?);
        // Another network may have left some in the folder.
        source.voids.iter().filter_map(|bytes| Evidence::check(&rule, bytes).ok()).for_each(|it| _ = voids.add(it));
    }
    Ok(voids)
}

fn why_untimely(transaction: &Transaction, node_ms: u64) -> &'static str {
    match transaction.id().created_ms > node_ms {
        true => "its stamp is far ahead of the node's clock",
        false => "it has expired only there, by a shorter ttl or a later clock",
    }
}

async fn status_of(client: &Client) -> Result<Report> {
    Ok(serde_json::from_value(patiently(client, || client.status_json()).await?)?)
}

/// Asks again while the node says that it cannot answer for now.
async fn patiently<T, F: Future<Output = Result<T, Error>>>(client: &Client, request: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let answer = tokio::select! {
            answer = timeout(UPLOAD_TIME_MAX, request()) => answer.ok(),
            () = falls_silent(client) => None,
        };
        match answer.context("the node does not answer")? {
            Err(Error::Refused { status: 503, .. }) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
            outcome => return outcome.map_err(|error| anyhow!(error)),
        }
    }
}

async fn falls_silent(client: &Client) {
    let answers_a_glance = || async {
        sleep(GLANCE_INTERVAL).await;
        while client.readiness().await.is_err() {
            sleep(GLANCE_INTERVAL).await;
        }
    };
    while timeout(PATIENCE, answers_a_glance()).await.is_ok() {}
}
