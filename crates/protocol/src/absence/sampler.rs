//! A few IDs from the node's log, by which a peer can tell after its departure that a backlog has not come.
//!
//! A backlog is a run of the log: what was admitted during a cut. So the node keeps what it had last admitted 1, 2, 4 and so on
//! seconds ago. A transaction with a late stamp can differ the moment that it is admitted, so it also keeps the last of those from
//! each source.
//!
//! **Invariant:** they all fit one message.

use std::collections::{BTreeSet, VecDeque};
use tidewire_transaction::TransactionId;

use crate::wire::Holding;
use crate::{Instant, LinkId};

/// The longest period is 128 s, which outlasts the longest cut that has a promised time to heal.
const PERIODS: usize = 8;
const SOURCES_MAX: usize = 8;
/// Of the last run.
pub(super) const RECALLED_MAX: usize = 7;

const _: () = assert!(1 + 2 * PERIODS + SOURCES_MAX + RECALLED_MAX <= Holding::IDS_MAX);

#[derive(Default)]
pub(super) struct Sampler {
    latest: Option<TransactionId>,
    /// For each length of period, what was latest at the end of the last two.
    periods: [[Option<TransactionId>; 2]; PERIODS],
    second: u64,
    /// By the link that brought it, or none for the node's own clients. The most recent comes last.
    late: VecDeque<(Option<LinkId>, TransactionId)>,
    recalled: Vec<TransactionId>,
}

impl Sampler {
    /// `recalled` are from the end of the last run's log, which a crash may have kept from leaving.
    pub fn new(mut recalled: Vec<TransactionId>) -> Self {
        recalled.truncate(RECALLED_MAX);
        Self { recalled, ..Self::default() }
    }

    pub fn admitted(&mut self, id: TransactionId, source: Option<LinkId>, is_late: bool) {
        self.latest = Some(id);
        if is_late {
            self.late.retain(|(other, _)| *other != source);
            self.late.drain(..self.late.len().saturating_sub(SOURCES_MAX - 1));
            self.late.push_back((source, id));
        }
    }

    pub fn tick(&mut self, now: Instant) {
        let second = now.since_start().as_secs();
        let last = std::mem::replace(&mut self.second, second);
        for (_, period) in self.periods.iter_mut().enumerate().filter(|(at, _)| last >> at != second >> at) {
            *period = [self.latest, period[0]];
        }
    }

    pub fn samples(&self) -> BTreeSet<TransactionId> {
        let by_time = self.periods.iter().flatten().chain([&self.latest]).flatten();
        by_time.chain(self.late.iter().map(|(_, id)| id)).chain(&self.recalled).copied().collect()
    }

    pub fn check_invariants(&self) {
        assert!(self.late.len() <= SOURCES_MAX && self.recalled.len() <= RECALLED_MAX);
    }
}
