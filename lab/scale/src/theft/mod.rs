//! A network with an owner under load, while sponsors join, are revoked and have their keys stolen.
//!
//! The events are drawn from a seed, though their timing against the nodes is not. A run fails if a sound payment is refused for
//! good, denied or lost, if a pool holds more of a grant than its budget and a batch, or unless all nodes end with the right voids
//! and one digest.

mod lines;
mod record;
mod thief;

use anyhow::{Context, Result, ensure};
use clap::Args;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::{Lifetime, Transaction};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::node::{Node, POLL_INTERVAL};
use crate::sponsors::{PAYMENT_UNITS, Sponsor, owner_flag, period_since, revocation};
use crate::times::Times;
use crate::traffic::now_ms;
use lines::Lines;
use record::Record;
use thief::Thief;

const TICK: Duration = Duration::from_millis(20);
const DIALLED: usize = 4;
const SPONSORS_MIN: usize = 3;
/// The promise for the end of a partition, and as long again for a busy machine.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct Options {
    /// Before any joins.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u8).range(2..=40))]
    nodes: u8,
    /// Sound payments a second.
    #[arg(long, default_value_t = 500)]
    rate: u64,
    /// The thief's node sends so many times that.
    #[arg(long, default_value_t = 4)]
    spam: u64,
    /// How many events there are, about two seconds apart.
    #[arg(long, default_value_t = 20)]
    events: usize,
    /// Leave out partitions, crashes and new nodes.
    #[arg(long)]
    no_faults: bool,
    /// Nodes dial the thief's, as they would a listener that they have heard of.
    #[arg(long)]
    dial_the_thief: bool,
    /// All nodes heed voids, and keys are stolen only for use at APIs.
    #[arg(long, conflicts_with = "dial_the_thief")]
    honest_nodes: bool,
    /// The first.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
}

#[derive(Debug, Clone, Copy)]
enum Event {
    Grant,
    Revoke,
    RevokeFromNow,
    /// One voucher is used at two nodes' APIs.
    StealAtApis,
    StealWithNode,
    /// Or the heal, if there is one.
    Partition,
    /// Or the restart, if a node is down.
    Crash,
    Join,
}

struct Run<'a> {
    options: &'a Options,
    folder: PathBuf,
    /// For events alone, so that the load does not change them.
    random: StdRng,
    nodes: Vec<Node>,
    lines: Lines,
    thief: Option<Thief>,
    /// Those that still pay, and the last whose key the thief's node has got.
    sponsors: Vec<Sponsor>,
    stolen: Option<Sponsor>,
    is_partitioned: bool,
    down: Option<usize>,
    record: Arc<Mutex<Record>>,
    requests: JoinSet<()>,
}

pub async fn measure(folder: &Path, options: Options) -> Result<()> {
    for seed in options.seed..options.seed + options.seeds {
        let folder = crate::files::scratch(folder)?;
        let mut run = Run::start(folder.path(), &options, seed).await?;
        let mut events = Vec::new();
        let outcome = async {
            for _ in 0..options.events {
                let pause = Duration::from_millis(run.random.random_range(200..3800));
                events.push(run.draw_event().await?);
                run.pay_for(pause).await;
            }
            run.finish().await
        };
        let figures = outcome.await.with_context(|| format!("seed {seed}, with {events:?}"))?;
        println!("seed {seed}: {figures}");
    }
    Ok(())
}

impl<'a> Run<'a> {
    async fn start(folder: &Path, options: &'a Options, seed: u64) -> Result<Self> {
        let (nodes, lines, thief, sponsors, stolen, is_partitioned, down, record, requests) = Default::default();
        let (folder, random) = (folder.into(), StdRng::seed_from_u64(seed));
        let mut run = Self {
            options,
            folder,
            random,
            nodes,
            lines,
            thief,
            sponsors,
            stolen,
            is_partitioned,
            down,
            record,
            requests,
        };
        run.add_node().await?;
        let network = run.nodes[0].client.status_json().await?["network"].as_str().map(String::from);
        let network = network.context("the status names no network")?;
        if options.dial_the_thief {
            run.thief = Some(Thief::start(&run.folder.join("thief"), &network, vec![run.nodes[0].listen])?);
        }
        for _ in 1..options.nodes {
            run.add_node().await?;
        }
        // A node without an outbound link would have to believe whoever dials it.
        let last = run.nodes.len() - 1;
        let line = run.lines.join([0, last], run.nodes[last].listen).await?;
        run.nodes[0].kill()?;
        run.nodes[0].add_flag(&format!("--peer={line}"));
        run.nodes[0].start_again().await?;
        if run.thief.is_none() && !options.honest_nodes {
            let victims = run.nodes.iter().map(|node| node.listen).collect();
            run.thief = Some(Thief::start(&run.folder.join("thief"), &network, victims)?);
        }
        run.agree().await?;
        run.record.lock().calm_since = Some(Instant::now());
        Ok(run)
    }

    /// It dials the last node and a few others.
    async fn add_node(&mut self) -> Result<()> {
        let number = self.nodes.len();
        let mut flags = vec![owner_flag(), "--no-discovery".into(), "--validator-threads=1".into()];
        let mut peers = Vec::from_iter((0..number).rev());
        for draw in 0..DIALLED.min(number) {
            let peer = peers.remove(if draw == 0 { 0 } else { self.random.random_range(0..peers.len()) });
            flags.push(format!("--peer={}", self.lines.join([number, peer], self.nodes[peer].listen).await?));
        }
        let thief = self.thief.as_ref().filter(|_| self.options.dial_the_thief && number % 2 == 1);
        flags.extend(thief.and_then(|it| it.node.listen_address()).map(|address| format!("--seed={address}")));
        let (flags, data_dir) =
            (Vec::from_iter(flags.iter().map(String::as_str)), self.folder.join(number.to_string()));
        self.nodes.push(Node::start_as("tidewire-lab", &flags, &data_dir, Lifetime::default(), &[]).await?);
        Ok(())
    }

    async fn draw_event(&mut self) -> Result<Event> {
        use Event::*;
        while self.sponsors.len() < SPONSORS_MIN {
            self.grant();
        }
        let all = [Grant, Revoke, RevokeFromNow, StealAtApis, StealWithNode, Partition, Partition, Crash, Crash, Join];
        let event = *all[..if self.options.no_faults { 5 } else { all.len() }]
            .choose(&mut self.random)
            .expect("there are some");
        match event {
            Grant => self.grant(),
            Revoke | RevokeFromNow | StealAtApis | StealWithNode => self.doom_a_sponsor(event),
            Partition => {
                self.is_partitioned = !self.is_partitioned;
                self.lines.partition(if self.is_partitioned { self.random.random::<u64>() & !3 | 1 } else { 0 });
            }
            Crash => self.crash_or_restart().await?,
            Join if self.nodes.len() < u64::BITS as usize => self.add_node().await?,
            Join => {}
        }
        if matches!(event, Partition | Crash | Join) {
            self.record.lock().calm_since = (!self.is_partitioned && self.down.is_none()).then(Instant::now);
        }
        Ok(event)
    }

    /// Each budget has room for three times all the load.
    fn grant(&mut self) {
        let (mut record, payments) = (self.record.lock(), 2 + 3 * self.options.rate * 64 / 1000);
        let units = (payments * u64::from(PAYMENT_UNITS)).try_into().unwrap_or(u16::MAX);
        let sponsor = Sponsor::new(record.budgets.len() as u16 + 1, units);
        record.budgets.insert(sponsor.account(), sponsor.grant.budget());
        self.sponsors.push(sponsor);
    }

    fn doom_a_sponsor(&mut self, event: Event) {
        let sponsor = self.sponsors.swap_remove(self.random.random_range(0..self.sponsors.len()));
        let period =
            if matches!(event, Event::RevokeFromNow) { period_since(0) } else { sponsor.grant.budget().period };
        self.record
            .lock()
            .doomed
            .insert(sponsor.account(), period.slices().start.start_ms()..period.slices().end.start_ms());
        let (stamp, nodes) = (now_ms() - self.random.random_range(0..20_000), self.random.random::<[u16; 2]>());
        let [one, other] = nodes.map(|number| usize::from(number) % self.nodes.len());
        match event {
            Event::StealAtApis => [one, other].into_iter().for_each(|node| {
                self.submit(node, Vec::from_iter((0..50).map(|at| sponsor.pay_with(stamp - 64 * at, &[], 0))));
            }),
            // The owner revokes it too, in case the thief's node gets nothing through.
            Event::StealWithNode => {
                self.stolen.replace(sponsor.clone()).into_iter().for_each(|last| self.revoke(&last, one))
            }
            _ => self.submit(one, vec![revocation(sponsor.account(), period)]),
        }
        // It has yet to hear, and pays a little more.
        self.submit(other, Vec::from_iter(sponsor.clone().pay(now_ms(), &[])));
    }

    fn revoke(&mut self, sponsor: &Sponsor, node: usize) {
        self.submit(node, vec![revocation(sponsor.account(), sponsor.grant.budget().period)]);
    }

    async fn crash_or_restart(&mut self) -> Result<()> {
        if let Some(number) = self.down.take() {
            return self.nodes[number].start_again().await;
        }
        let node = &mut self.nodes[*self.down.insert(self.random.random_range(0..self.options.nodes.into()))];
        node.kill()?;
        if self.random.random_bool(0.5) {
            _ = std::fs::remove_file(node.data_dir.join("voids"));
        }
        Ok(())
    }

    fn submit(&mut self, node: usize, batch: Vec<Transaction>) {
        self.requests.spawn(record::submit(self.record.clone(), (node, self.nodes[node].client.clone()), batch));
    }

    /// A third of the payments are children of one that their node has accepted, under any grant.
    async fn pay_for(&mut self, time: Duration) {
        let (mut ticks, end, mut random) = (interval(TICK), Instant::now() + time, StdRng::from_os_rng());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let count = (self.options.rate * TICK.as_millis() as u64).div_ceil(1000);
        while ticks.tick().await < end {
            let ([node, reader], record) =
                ([(); 2].map(|()| random.random_range(0..self.nodes.len())), self.record.lock());
            let parent = record.accepted.iter().rev().take(1000).find(|it| it.1 == node).map(|it| it.0);
            let place = (!record.accepted.is_empty()).then(|| random.random_range(0..record.accepted.len()));
            drop(record);
            let mut pay = |_| {
                let (sponsor, is_child) = (random.random_range(0..self.sponsors.len()), random.random_ratio(1, 3));
                self.sponsors[sponsor].pay(now_ms(), parent.filter(|_| is_child).as_slice())
            };
            let batch = (0..count).filter_map(&mut pay).collect();
            self.submit(node, batch);
            let reader = (reader, self.nodes[reader].client.clone());
            place.map(|place| self.requests.spawn(record::read(self.record.clone(), reader, place)));
            if let Some((thief, stolen)) = self.thief.as_ref().zip(self.stolen.as_ref()) {
                (0..count * self.options.spam).for_each(|_| _ = thief.spam.send(stolen.pay_with(now_ms(), &[], 0)));
            }
        }
    }

    /// Waits until all nodes give the same digest, with a void for each doomed grant and no other.
    async fn agree(&self) -> Result<()> {
        let (began, doomed) = (Instant::now(), Vec::from_iter(self.record.lock().doomed.clone()));
        loop {
            let ask = |client: tidewire_client::Client| async move {
                let status = client.status_json().await.map_err(|it| it.to_string())?;
                let (voids, why) = (&status["owner"]["voids"], |it| {
                    format!("{it}: {:.400} {:.900}", status["may_lack"].to_string(), status["gaps"].to_string())
                });
                let number = |void: &serde_json::Value, name: &str| void[name].as_u64().unwrap_or_default();
                let read = |it| (number(it, "account") as u16, number(it, "from_ms")..number(it, "to_ms"));
                let voids = Vec::from_iter(voids.as_array().into_iter().flatten().map(read));
                Ok::<_, String>((voids, client.digest(0, u64::MAX).await.map_err(why)?))
            };
            let answers = JoinSet::from_iter(self.nodes.iter().map(|node| ask(node.client.clone()))).join_all().await;
            if answers.iter().all(|it| *it == answers[0] && it.as_ref().is_ok_and(|(voids, _)| *voids == doomed)) {
                return Ok(());
            }
            ensure!(began.elapsed() < PATIENCE, "the voids should be {doomed:?}, and the nodes say {answers:?}");
            sleep(5 * POLL_INTERVAL).await;
        }
    }

    async fn finish(&mut self) -> Result<String> {
        self.lines.partition(0);
        if self.down.is_some() {
            self.crash_or_restart().await?;
        }
        drop(self.thief.take());
        let ended_at = Instant::now();
        self.stolen.take().into_iter().for_each(|last| self.revoke(&last, 0));
        timeout(PATIENCE, std::mem::take(&mut self.requests).join_all()).await.context("some payments get no OK")?;
        self.agree().await?;
        let (took, record) = (ended_at.elapsed(), std::mem::take(&mut *self.record.lock()));
        ensure!(record.wrong.is_empty(), "{} wrong answers, such as: {}", record.wrong.len(), record.wrong[0]);
        let (mut delays, mut beyond) = (Vec::new(), 0);
        for node in &self.nodes {
            let holdings = record.check(node).await?;
            delays.extend(holdings.delays);
            beyond = beyond.max(holdings.beyond_budgets);
        }
        let Record { accepted, doomed, busy, reads, .. } = record;
        Ok(format!(
            "{} accepted, {busy:?} busy, {reads} reads, {} voids, at most {beyond} beyond a budget; delivered in {}; one digest after {took:.1?}",
            accepted.len(),
            doomed.len(),
            Times::from_iter(delays)
        ))
    }
}
