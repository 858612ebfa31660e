//! Which job comes next. One that fails is set aside and tried again, and the others go on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::catalog::{Catalog, Filed};
use crate::segment::Segment;
use crate::unreadable::Unreadable;
use crate::{Config, DiskError, Room};

/// Expired records may take this fraction of what the living do. Nearly all segments die whole before that is reached,
/// and are never copied.
const DEAD_FRACTION: u64 = 10;
/// Less than this is not worth a rewrite.
const DEAD_BYTES_MIN: u64 = 32 * 1024;
/// Once so many have failed, the cause is likely a full disk, on which each further try would take the writer's room.
const FAILED_COMPACTIONS_MAX: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Job {
    Delete,
    Seal,
    Repair,
    Tag,
    Compact,
}

/// Which of the finished segments to seal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sealing {
    All,
    /// That one has yet to have its [delay](super::SEALING_DELAY).
    AllButNewest,
}

pub(super) struct Jobs {
    pub sealing: Sealing,
    /// How long a job is set aside, and how long one may fail before its segment does without what cannot be read.
    rest: Duration,
    patience: Duration,
    /// By the segment's number.
    failures: BTreeMap<u64, Failure>,
}

struct Failure {
    job: Job,
    error: DiskError,
    first_at: Instant,
    last_at: Instant,
}

impl Jobs {
    /// For the compactor's own thread.
    pub fn retried_after(rest: Duration) -> Self {
        Self { sealing: Sealing::All, rest, patience: Unreadable::TIMEOUT, failures: BTreeMap::new() }
    }

    /// For an owner who waits.
    pub fn tried_once() -> Self {
        Self { patience: Duration::ZERO, ..Self::retried_after(Duration::MAX) }
    }

    /// Deleting comes first because it needs no room, and sealing next because it frees memory.
    pub fn next(&self, catalog: &Catalog, config: &Config) -> Option<(Job, Arc<Segment>)> {
        let may_seal = self.sealing == Sealing::All || unsealed(catalog) > 1;
        let is_to_seal = |it: &Segment| may_seal && !it.is_sealed() && !catalog.is_damaged(it.number());
        let open = || catalog.finished().filter(|filed| self.set_aside(filed.segment.number()).is_none());
        let first = |job, wanted: &dyn Fn(&Filed) -> bool| Some((job, open().find(|filed| wanted(filed))?));
        let failed = self.failures.keys().filter(|&&number| self.set_aside(number) == Some(Job::Compact));
        let may_compact = failed.count() < FAILED_COMPACTIONS_MAX;
        first(Job::Delete, &|filed| filed.usage.alive == 0)
            .or_else(|| first(Job::Seal, &|filed| is_to_seal(&filed.segment)))
            .or_else(|| first(Job::Repair, &|filed| catalog.needs_repair(filed.segment.number())))
            .or_else(|| first(Job::Tag, &|filed| filed.segment.is_sealed() && filed.segment.name().tag.is_none()))
            .or_else(|| Some((Job::Compact, worth_compacting(open().filter(|_| may_compact), catalog, config)?)))
            .map(|(job, filed)| (job, filed.segment.clone()))
    }

    /// Whether its sectors that cannot be read have been waited for long enough.
    pub fn may_give_up_in(&self, segment: &Segment) -> bool {
        self.failures.get(&segment.number()).map_or(Duration::ZERO, |it| it.last_at - it.first_at) >= self.patience
    }

    pub fn note_outcome(&mut self, job: Job, segment: &Segment, outcome: Result<(), DiskError>) {
        let (is_first, earlier) = (self.failures.is_empty(), self.failures.remove(&segment.number()));
        let Err(error) = outcome else { return };
        if is_first {
            tracing::warn!("cannot finish a segment for now: {error}");
        }
        let (first_at, last_at) = (earlier.map_or_else(Instant::now, |it| it.first_at), Instant::now());
        self.failures.insert(segment.number(), Failure { job, error, first_at, last_at });
    }

    /// Call it when there is no next job: those that failed, and are not set aside, are no longer needed.
    pub fn forget_needless(&mut self) {
        self.failures.retain(|_, failure| failure.last_at.elapsed() < self.rest.saturating_mul(4));
    }

    /// That of the oldest segment whose last job has failed.
    pub fn error(&self) -> Option<&DiskError> {
        self.failures.values().next().map(|failure| &failure.error)
    }

    fn set_aside(&self, segment: u64) -> Option<Job> {
        self.failures.get(&segment).filter(|it| it.last_at.elapsed() < self.rest).map(|it| it.job)
    }
}

pub(super) fn unsealed(catalog: &Catalog) -> usize {
    catalog.finished().filter(|filed| !filed.segment.is_sealed()).count()
}

/// The segment with the least to copy for the room it frees, if that room is needed.
fn worth_compacting<'a>(
    candidates: impl Iterator<Item = &'a Filed>,
    catalog: &Catalog,
    config: &Config,
) -> Option<&'a Filed> {
    let candidates = candidates.filter(|filed| filed.dead() >= DEAD_BYTES_MIN);
    let best = candidates.max_by_key(|filed| filed.dead() * 1024 / filed.usage.size)?;
    let dead: u64 = catalog.finished().map(|filed| filed.dead()).sum();
    let wasteful = dead > (catalog.size() - dead) / DEAD_FRACTION;
    let pressed = config.room_on_disk(catalog.size(), 0) != Room::Plenty && best.dead() >= best.usage.alive;
    (wasteful || pressed).then_some(best)
}
