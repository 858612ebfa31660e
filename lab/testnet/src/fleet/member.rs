//! One machine, as a member of a fleet.

use parking_lot::{Mutex, MutexGuard};
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tidewire_scenario::fleet::{Fleet, Note};
use tidewire_transaction::TransactionId;

use super::journal::Journal;
use super::real::{Prober, RealNetwork};
use crate::run::Run;

/// What the tasks of this machine share.
pub(super) struct Member {
    pub run: Arc<Run>,
    pub fleet: Fleet,
    pub journal: Journal,
    /// Unless the network is emulated.
    pub real: Option<RealNetwork>,
    /// Likewise.
    pub prober: Option<Prober>,
    /// When this process began to watch.
    pub present_since: Duration,
    /// For each of its nodes.
    pub seen: Vec<Mutex<Seen>>,
}

/// What has been read of one node's log.
#[derive(Default)]
pub(super) struct Seen {
    /// When it admitted each transaction that is timed.
    pub arrivals: HashMap<TransactionId, Duration>,
    /// That of the last of those.
    pub cursor: Option<String>,
}

impl Member {
    pub fn seen_of(&self, node: usize) -> MutexGuard<'_, Seen> {
        self.seen[node - self.run.nodes[0].index].lock()
    }

    /// The [heals](Fleet::heals), as far as they are known by now.
    pub fn heals(&self) -> Vec<Range<Duration>> {
        self.fleet.heals(self.cut_end())
    }

    /// When a real partition ended, if it has.
    pub fn cut_end(&self) -> Option<Duration> {
        self.prober.as_ref()?.cut_end()
    }

    pub fn note_findings(&self) {
        self.run.checker.take_findings().into_iter().for_each(|finding| self.journal.note(Note::Finding(finding)));
    }

    pub fn blame(&self, node: usize, error: &anyhow::Error) {
        self.run.checker.failed(self.run.now(), node, format!("{error:#}"));
    }
}
