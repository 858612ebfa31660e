//! Watching one node through a run: what it admits, the faults that strike it, and what it holds in the end.

use anyhow::{Context, Result};
use rustix::process::Signal;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tidewire_client::{Admission, AdmissionsQuery, Error};
use tidewire_scenario::{Episode, FaultKind};
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::run::Run;

/// A node's counters die with it, so they are read this long before a fault strikes it.
const LAST_LOOK: Duration = Duration::from_millis(100);
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
/// How long a listing may stall before the node counts as not serving it.
const LISTING_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Watch {
    run: Arc<Run>,
    node: Arc<Node>,
    cursor: Option<String>,
}

impl Watch {
    pub fn new(run: Arc<Run>, node: Arc<Node>) -> Self {
        Self { run, node, cursor: None }
    }

    /// Tells the checker all that the node admits, and pauses and kills it as the plan says. Runs until it is dropped.
    pub async fn keep(mut self) {
        let (run, node) = (self.run.clone(), self.node.clone());
        let is_ours = |episode: &&Episode| !episode.kind.is_partition() && episode.strikes(node.index);
        let outcome = async {
            for episode in run.plan.episodes.iter().filter(is_ours) {
                let last_look = async {
                    run.sleep_until(episode.from.saturating_sub(LAST_LOOK)).await;
                    node.scrape().await;
                    std::future::pending().await
                };
                tokio::select! {
                    failure = self.follow() => failure?,
                    () = last_look => {}
                    () = run.sleep_until(episode.from) => {}
                }
                run.nodes_away.fetch_add(1, Relaxed);
                let outcome = self.strike(episode).await;
                run.nodes_away.fetch_sub(1, Relaxed);
                outcome?;
            }
            self.follow().await
        };
        let outcome = outcome.await;
        self.blame(outcome);
    }

    /// Reads back one in `sample` of the transactions that the node holds, bodies and all.
    pub async fn audit(self, sample: u32) {
        let (checker, index, mut ids) = (&self.run.checker, self.node.index, Vec::new());
        let query = AdmissionsQuery { bodies: true, sample: Some(sample), ..AdmissionsQuery::default() };
        let listing = self.list(&query, |admission| {
            checker.served(self.run.now(), index, &admission.id, admission.body.unwrap_or_default());
            ids.push(admission.id);
        });
        let outcome = listing.await;
        self.blame(outcome.map(|()| checker.listed(self.run.now(), index, sample, ids)));
    }

    fn blame(&self, outcome: Result<()>) {
        if let Err(error) = outcome {
            self.run.checker.failed(self.run.now(), self.node.index, format!("{error:#}"));
        }
    }

    /// Follows the admissions for ever, unless the node talks nonsense.
    async fn follow(&mut self) -> Result<()> {
        loop {
            match self.follow_until_broken().await {
                Ok(()) | Err(Error::Connection(_) | Error::Refused { status: 503, .. }) => sleep(RECONNECT_PAUSE).await,
                Err(error) => return Err(error).context("did not stream its admissions"),
            }
        }
    }

    async fn follow_until_broken(&mut self) -> Result<(), Error> {
        let query = AdmissionsQuery { after: self.cursor.clone(), follow: true, ..AdmissionsQuery::default() };
        let mut stream = self.node.client.admissions(&query).await?;
        while let Some(mut admissions) = stream.next().await? {
            self.run.checker.admitted(self.run.now(), self.node.index, admissions.iter().map(|admission| admission.id));
            self.cursor = admissions.pop().map(|last| last.cursor).or(self.cursor.take());
        }
        Ok(())
    }

    async fn strike(&mut self, episode: &Episode) -> Result<()> {
        if episode.kind == FaultKind::Pause {
            self.node.signal(Signal::STOP);
            self.run.sleep_until(episode.until).await;
            self.node.signal(Signal::CONT);
            return Ok(());
        }
        // A node that has just died by itself must not hide behind the kill.
        if let Some(how) = self.node.has_exited() {
            self.run.checker.failed(self.run.now(), self.node.index, how);
        }
        let (node, is_wiped) = (self.node.clone(), episode.kind == FaultKind::Wipe);
        let killing = tokio::task::spawn_blocking(move || {
            node.kill();
            if is_wiped { node.wipe() } else { Ok(()) }
        });
        killing.await??;
        self.run.sleep_until(episode.until).await;
        self.restart(episode.kind).await.context("did not come back")
    }

    /// Starts the node where no peer can help it, and asks what it still has.
    async fn restart(&mut self, kind: FaultKind) -> Result<()> {
        self.run.wan.set_unplugged(self.node.index, true);
        self.node.start().await?;
        let (asked_at, mut ids, mut cursor) = (self.run.now(), Vec::new(), None);
        let note = |admission: Admission| {
            ids.push(admission.id);
            cursor = Some(admission.cursor);
        };
        self.list(&AdmissionsQuery::default(), note).await?;
        self.run.wan.set_unplugged(self.node.index, false);
        self.cursor = cursor;
        let (checker, index) = (self.run.checker.clone(), self.node.index);
        Ok(tokio::task::spawn_blocking(move || checker.restarted(asked_at, index, kind, ids)).await?)
    }

    async fn list(&self, query: &AdmissionsQuery, mut each: impl FnMut(Admission)) -> Result<()> {
        let listing = async {
            let mut stream = timeout(LISTING_TIMEOUT, self.node.client.admissions(query)).await??;
            while let Some(admissions) = timeout(LISTING_TIMEOUT, stream.next()).await?? {
                admissions.into_iter().for_each(&mut each);
                // A listing comes as fast as it is read, and must not hold up the streams whose times count.
                tokio::task::yield_now().await;
            }
            anyhow::Ok(())
        };
        listing.await.context("did not list what it holds")
    }
}
