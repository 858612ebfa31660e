//! How many of the questions for absent IDs and digests got their answer.
//!
//! A node that is down cannot answer, and one that is catching up must not. So the limit leaves out a node that a fault
//! has stopped, until its time to heal is up, and all nodes during that time after a partition. The verdict also gives
//! the share with nothing left out.

use std::time::Duration;

use super::Merge;
use crate::Episode;
use crate::fleet::{Read, ReadKind};
use crate::report::{Spread, Unit, Verdict};

impl Merge<'_> {
    pub(super) fn read_verdicts(&self) -> Vec<Verdict> {
        ReadKind::ALL.into_iter().filter_map(|kind| self.read_verdict(kind)).collect()
    }

    fn read_verdict(&self, kind: ReadKind) -> Option<Verdict> {
        let all: Vec<_> = self.records.iter().flat_map(|record| &record.reads).filter(|it| it.kind == kind).collect();
        let due: Vec<_> = all.iter().copied().filter(|read| !self.is_excused(read)).collect();
        let share = |reads: &[&Read]| {
            (!reads.is_empty()).then(|| reads.iter().filter(|it| it.is_answered).count() as f64 / reads.len() as f64)
        };
        let waits =
            all.iter().filter(|it| it.is_answered).map(|it| it.ended_ms.saturating_sub(it.asked_ms) as f64 / 1e3);
        let (promise, things) = match kind {
            ReadKind::Absent => ("absent", "absent IDs"),
            ReadKind::Digest => ("digests", "digests"),
        };
        let what = format!(
            "of {} {things} were answered where no fault excuses it, and {} of all {}, in {} at p99",
            due.len(),
            Unit::Percent.show(share(&all)?),
            all.len(),
            Unit::Seconds.show(Spread::of(waits.collect()).p99),
        );
        Some(Verdict::at_least(promise, &what, Unit::Percent, share(&due)?, self.fleet.scenario.limits.reads_answered))
    }

    fn is_excused(&self, read: &Read) -> bool {
        let [asked_at, ended_at] = [read.asked_ms, read.ended_ms].map(Duration::from_millis);
        let excuses = |it: &Episode| {
            if it.kind.is_partition() { it.until <= ended_at } else { it.from <= ended_at && it.strikes(read.node) }
        };
        let since = asked_at.saturating_sub(self.fleet.scenario.limits.heal);
        self.checker.plan.episodes_ending_after(since).any(|(_, episode)| excuses(episode))
    }
}
