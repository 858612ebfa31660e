//! Payees that wait on one node, which relays the peak between two others.
//!
//! The nodes are in a line, and have the example's rule for signed payments. Of 7,000 payments a second, 6,000 are
//! submitted to the first, and the awaited ones to the second. Each waiter has a connection of its own, and but for a burst
//! stays after its answer, so their number is level. It is timed from the node's `admitted_at_ms` until it has the payment's bytes.

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use ed25519_zebra::SigningKey;
use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;
use tidewire_client::{AdmissionsQuery, Answer, BATCH_LENGTH_MAX, Client, Start, Transaction, TransactionId};
use tidewire_payments::{Payment, keys};
use tidewire_transaction::Lifetime;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, timeout};

use crate::ledger::Ledger;
use crate::load::{Load, Shape};
use crate::node::{Node, POLL_INTERVAL};
use crate::times::Times;
use crate::traffic::{PEAK_RATE, now_ms};

/// Awaited payments are submitted ten at a time, a hundred times a second.
const AWAITED_RATE: u64 = 1000;
const AWAITED_BATCH: usize = 10;
/// Waiters that connect at once. The kernel's queue for a listener holds 1,024.
const CONNECTING_MAX: usize = 500;
const GREEDY_READERS: usize = 300;
const WAIT: Duration = Duration::from_secs(240);
const WARM_UP: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Options {
    /// How many wait. Both this program and the node need a file descriptor for each.
    #[arg(long, default_value_t = 10_000)]
    waiters: usize,
    /// How often to go through all ways of waiting.
    #[arg(long, default_value_t = 1)]
    rounds: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Way {
    Nobody,
    ById,
    ByKey,
    /// By key, while others read and search the whole log as fast as they can.
    BesideGreed,
    /// By ID, and all the payments are submitted at once.
    InABurst,
}

struct Line {
    nodes: [Node; 3],
    sponsor: SigningKey,
    submitted: Vec<TransactionId>,
}

pub async fn measure(folder: &Path, Options { waiters, rounds }: Options) -> Result<()> {
    rlimit::increase_nofile_limit(waiters as u64 + 2000)?;
    let mut line = Line::start(folder).await?;
    let shape = Shape { rate: PEAK_RATE - AWAITED_RATE, ..Shape::PEAK };
    let load = Load::start_sponsored(&line.nodes[0], shape, Some(line.sponsor));
    sleep(WARM_UP).await;
    for way in [Way::Nobody, Way::ById, Way::ByKey, Way::BesideGreed, Way::InABurst].repeat(rounds) {
        line.wait(way, waiters).await?;
    }
    println!("until=relayed: {}", line.time_receipts().await?);
    line.resume_after_crash(waiters).await?;
    let mut ledger = Ledger::default();
    load.stop_beside(line.submitted, &mut ledger).await?;
    ledger.check_all(&line.nodes.each_ref()).await
}

impl Line {
    async fn start(folder: &Path) -> Result<Self> {
        let (sponsor, rule_file) = (SigningKey::from(rand::random::<[u8; 32]>()), folder.join("sponsors"));
        std::fs::write(&rule_file, const_hex::encode(keys::public(&sponsor)))?;
        let rule = format!("--rule-file={}", rule_file.display());
        let start = async |name: &str, seeds: &[&Node]| {
            let flags = ["--no-discovery", &rule];
            Node::start_as("payments-node", &flags, &folder.join(name), Lifetime::default(), seeds).await
        };
        let first = start("first", &[]).await?;
        let last = start("last", &[]).await?;
        let middle = start("middle", &[&first, &last]).await?;
        Ok(Self { nodes: [first, middle, last], sponsor, submitted: Vec::new() })
    }

    async fn wait(&mut self, way: Way, count: usize) -> Result<()> {
        let (payments, [first, node, last]) = (self.sign(count), &self.nodes);
        let (mut tasks, (heard, mut hearings)) = (JoinSet::new(), mpsc::unbounded_channel());
        for some in payments.chunks(CONNECTING_MAX).filter(|_| way != Way::Nobody) {
            for payment in some {
                tasks.spawn(wait_for(way, node.client.clone(), payment.clone(), None, heard.clone()));
            }
            until_seated(node, &mut tasks).await?;
        }
        let greedy = (0..GREEDY_READERS).filter(|_| way == Way::BesideGreed);
        let greedy = JoinSet::from_iter(greedy.map(|number| read_greedily(node.client.clone(), number)));
        let (from_ms, began, cpu_before) = (now_ms(), Instant::now(), node.cpu_time()?);
        let answers = submit(&node.client, &payments, way == Way::InABurst).await?;
        let cores = (node.cpu_time()? - cpu_before).as_secs_f64() / began.elapsed().as_secs_f64();
        let (to_ms, mut heard_at) = (now_ms(), Vec::new());
        while heard_at.len() < tasks.len() {
            heard_at.extend(timeout(WAIT, hearings.recv()).await.context("a waiter was never answered")?);
        }
        let megabytes = node.peak_megabytes()?;
        drop((tasks, greedy));
        sleep(Duration::from_secs(3)).await;

        let [sent, admitted, relayed] =
            [admissions(first, from_ms).await?, admissions(node, from_ms).await?, admissions(last, from_ms).await?];
        let since = |at_ms: u64, from_ms: u64| Duration::from_millis(at_ms.saturating_sub(from_ms));
        let woken = Times::from_iter(heard_at.iter().map(|(id, at_ms)| since(*at_ms, admitted[id])));
        let is_from_first = |id, at_ms| at_ms < to_ms && admitted.get(id).is_some_and(|&later_ms| later_ms >= at_ms);
        let crossed = sent.iter().filter(|&(id, &at_ms)| is_from_first(id, at_ms));
        let crossed = crossed.map(|(id, &at_ms)| Some(since(*relayed.get(id)?, at_ms))).collect::<Option<Times>>();
        println!("{way:?}, {} waiting: {cores:.2} cores, at most {megabytes} MB so far", heard_at.len());
        println!(
            "    answered {woken}\n    relay    {}\n    OK       {answers}",
            crossed.context("some never crossed")?
        );
        self.submitted.extend(payments.iter().map(Transaction::id));
        Ok(())
    }

    async fn time_receipts(&mut self) -> Result<Times> {
        let mut times = Vec::new();
        for _ in 0..100 {
            let (payment, began) = (Payment::sample(now_ms(), &self.sponsor), Instant::now());
            let answer = self.nodes[1].client.submit_until_relayed(&payment).await?;
            ensure!(matches!(answer, Answer::Accepted { relayed: Some(true), .. }), "the answer was {answer:?}");
            times.push(began.elapsed());
            self.submitted.push(*payment.id());
        }
        Ok(times.into_iter().collect())
    }

    /// All payees come back at once, to a node that has missed their payments and remembers nothing of their keys.
    async fn resume_after_crash(&mut self, count: usize) -> Result<()> {
        let (payments, [first, node, _]) = (self.sign(count), &mut self.nodes);
        let query = AdmissionsQuery { from: Start::Now, follow: true, heartbeats: true, ..AdmissionsQuery::default() };
        let mut stream = node.client.admissions(&query).await?;
        stream.next().await?;
        let (cursor, began) = (stream.cursor().map(String::from), Instant::now());
        submit(&first.client, &payments, false).await?;
        node.crash().await?;
        let (behind, began) = (began.elapsed(), Instant::now());
        let (mut tasks, (heard, mut hearings)) = (JoinSet::new(), mpsc::unbounded_channel());
        for some in payments.chunks(CONNECTING_MAX) {
            for payment in some {
                tasks.spawn(wait_for(Way::ByKey, node.client.clone(), payment.clone(), cursor.clone(), heard.clone()));
            }
            until_seated(node, &mut tasks).await?;
        }
        for _ in 0..count {
            timeout(WAIT, hearings.recv()).await.context("a waiter was never answered")?;
        }
        println!("after a kill, all resumed from {behind:.0?} back, and had their payments in {:.1?}", began.elapsed());
        self.submitted.extend(payments.iter().map(Transaction::id));
        Ok(())
    }

    /// Each to a payee of its own. They are stamped for about when they will be sent, as most payments are.
    fn sign(&self, count: usize) -> Vec<Transaction> {
        let first_ms = now_ms() + count as u64 / 5;
        let sign = |number| Payment::sample(first_ms + number * 1000 / AWAITED_RATE, &self.sponsor);
        tokio::task::block_in_place(|| (0..count as u64).map(sign).collect())
    }
}

/// Reports the payment, and goes on waiting until it is aborted.
async fn wait_for(
    way: Way,
    client: Client,
    payment: Transaction,
    after: Option<String>,
    heard: mpsc::UnboundedSender<(TransactionId, u64)>,
) -> Result<()> {
    let id = *payment.id();
    if matches!(way, Way::ById | Way::InABurst) {
        ensure!(client.wait_for(&id, WAIT).await?.is_some(), "{id} did not come");
        heard.send((id, now_ms()))?;
        if way == Way::ById {
            client.wait_for(&TransactionId { hash: [0; 32], ..id }, WAIT).await?;
        }
        return Ok(());
    }
    let key = Some(payment.payload()[..32].to_vec());
    let query = AdmissionsQuery { after, from: Start::Now, key, follow: true, bodies: true, ..Default::default() };
    let mut stream = client.admissions(&query).await?;
    while let Some(admissions) = stream.next().await? {
        for admission in admissions {
            ensure!(admission.body.as_ref() == Some(payment.bytes()), "{} is not for this payee", admission.id);
            heard.send((id, now_ms()))?;
        }
    }
    Ok(())
}

/// Asks for all of the log, for a key that it lacks, or for its last second, over and over.
async fn read_greedily(client: Client, number: usize) -> Result<()> {
    loop {
        let query = match number % 3 {
            0 => AdmissionsQuery { bodies: true, ..Default::default() },
            1 => AdmissionsQuery { key: Some(rand::random::<[u8; 32]>().into()), ..Default::default() },
            _ => AdmissionsQuery { from: Start::At(now_ms() - 1000), bodies: true, ..Default::default() },
        };
        // A node that is short of memory hangs up on some.
        let Ok(mut stream) = client.admissions(&query).await else { continue };
        while let Ok(Some(_)) = stream.next().await {}
    }
}

async fn until_seated(node: &Node, tasks: &mut JoinSet<Result<()>>) -> Result<()> {
    while node.waiters().await? < tasks.len() {
        if let Some(outcome) = tasks.try_join_next() {
            outcome??;
            bail!("a waiter has left");
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns how long each batch took, from when it was due until all of it was accepted.
async fn submit(client: &Client, payments: &[Transaction], is_burst: bool) -> Result<Times> {
    let mut ticks = interval(Duration::from_secs(AWAITED_BATCH as u64) / AWAITED_RATE as u32);
    let mut requests = JoinSet::new();
    for batch in payments.chunks(if is_burst { BATCH_LENGTH_MAX } else { AWAITED_BATCH }) {
        let (due, client, batch) = (ticks.tick().await, client.clone(), batch.to_vec());
        requests.spawn(async move {
            while client.submit_batch(&batch).await?.iter().any(|it| !matches!(it, Answer::Accepted { .. })) {
                ensure!(due.elapsed() < WAIT, "a payment is not accepted");
                sleep(POLL_INTERVAL).await;
            }
            Ok(due.elapsed())
        });
    }
    requests.join_all().await.into_iter().collect()
}

/// When the node admitted each transaction since then.
async fn admissions(node: &Node, from_ms: u64) -> Result<HashMap<TransactionId, u64>> {
    let query = AdmissionsQuery { from: Start::At(from_ms), partial: true, ..AdmissionsQuery::default() };
    let (mut stream, mut times) = (node.client.admissions(&query).await?, HashMap::new());
    while let Some(admissions) = stream.next().await? {
        times.extend(admissions.iter().map(|admission| (admission.id, admission.admitted_at_ms)));
    }
    Ok(times)
}
