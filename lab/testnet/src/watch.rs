//! Watching one node through a run: what it admits, the faults that strike it, and what it holds in the end.

use anyhow::{Context, Result};
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{Admission, AdmissionsQuery, Error, Readiness};
use tidewire_scenario::{Episode, FaultKind};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::faults::hold_down;
use crate::node::Node;
use crate::run::Run;

/// A node's counters die with it, so they are read this long before a fault strikes it.
const LAST_LOOK: Duration = Duration::from_millis(100);
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
const READY_POLL: Duration = Duration::from_millis(50);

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
        let is_ours = |episode: &&Episode| episode.kind.is_stop() && episode.strikes(node.index);
        let outcome = async {
            let mut last_fault = None;
            for episode in run.plan.episodes.iter().filter(is_ours) {
                let last_look = async {
                    run.sleep_until(episode.from.saturating_sub(LAST_LOOK)).await;
                    node.scrape().await;
                    std::future::pending().await
                };
                tokio::select! {
                    failure = self.follow_after(last_fault) => failure?,
                    () = last_look => {}
                    () = run.sleep_until(episode.from) => {}
                }
                run.nodes_away.lock().insert(node.index);
                self.strike(episode).await?;
                last_fault = Some(episode);
            }
            self.follow_after(last_fault).await
        };
        let outcome = outcome.await;
        run.nodes_away.lock().remove(&node.index);
        self.blame(outcome);
    }

    /// Reads back one in `sample` of the transactions that the node holds, bodies and all.
    pub async fn audit(self, sample: u32) {
        let (checker, index, mut ids) = (&self.run.checker, self.node.index, Vec::new());
        let query = AdmissionsQuery { bodies: true, sample: Some(sample), ..AdmissionsQuery::default() };
        let listing = self.node.list(&query, |admission| {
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

    /// [Follows](Self::follow) a node, and if it is back from a fault, shows the checker when it first claims to be ready.
    async fn follow_after(&mut self, fault: Option<&Episode>) -> Result<()> {
        let Some(fault) = fault else { return self.follow().await };
        let (run, node) = (self.run.clone(), self.node.clone());
        let (checker, now, index, episode) = (run.checker.clone(), run.now(), node.index, fault.clone());
        spawn_blocking(move || checker.returned(now, index, &episode)).await?;
        let ready = async {
            while !matches!(node.client.readiness().await, Ok(Readiness::Ready)) {
                sleep(READY_POLL).await;
            }
        };
        tokio::select! {
            failure = self.follow() => return failure,
            () = ready => {}
        }
        // The stream may be behind the node, which is not the node's fault.
        self.read_admissions(false).await.context("did not list what it holds")?;
        run.checker.ready(run.now(), node.index, fault);
        run.nodes_away.lock().remove(&node.index);
        self.follow().await
    }

    /// Follows the admissions for ever, unless the node talks nonsense.
    async fn follow(&mut self) -> Result<()> {
        loop {
            match self.read_admissions(true).await {
                Ok(()) | Err(Error::Connection(_) | Error::Refused { status: 503, .. }) => sleep(RECONNECT_PAUSE).await,
                Err(error) => return Err(error).context("did not stream its admissions"),
            }
        }
    }

    async fn read_admissions(&mut self, follow: bool) -> Result<(), Error> {
        // A node that was ready a moment ago may have to catch up again at any time. What it holds is judged all the same.
        let query =
            AdmissionsQuery { after: self.cursor.clone(), follow, partial: !follow, ..AdmissionsQuery::default() };
        let mut stream = self.node.client.admissions(&query).await?;
        while let Some(mut admissions) = stream.next().await? {
            self.run.checker.admitted(self.run.now(), self.node.index, admissions.iter().map(|admission| admission.id));
            self.cursor = admissions.pop().map(|last| last.cursor.into()).or(self.cursor.take());
        }
        Ok(())
    }

    async fn strike(&mut self, episode: &Episode) -> Result<()> {
        hold_down(&self.run, &self.node, episode).await?;
        if episode.kind.is_restart() { self.restart(episode.kind).await.context("did not come back") } else { Ok(()) }
    }

    /// Starts the node where no peer can help it, and asks what it still has.
    async fn restart(&mut self, kind: FaultKind) -> Result<()> {
        self.run.wan.set_unplugged(self.node.index, true);
        self.node.start().await?;
        let (asked_at, mut ids, mut cursor) = (self.run.now(), Vec::new(), None);
        let note = |admission: Admission| {
            ids.push(admission.id);
            cursor = Some(admission.cursor.into());
        };
        self.node.list(&AdmissionsQuery::default(), note).await?;
        self.run.wan.set_unplugged(self.node.index, false);
        self.cursor = cursor;
        let (checker, index, listing) = (self.run.checker.clone(), self.node.index, asked_at..self.run.now());
        Ok(spawn_blocking(move || checker.restarted_and_listed(listing, index, kind, ids)).await?)
    }
}
