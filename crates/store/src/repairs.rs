//! The segments that wait to be rewritten, and whether streams still wait with them.
//!
//! What a stream finds damaged may be in the rewritten segment all the same: the rewrite may have read it just before, or
//! somebody may put the file right. So a stream does not step over damage, but waits for the repair. Only if that is
//! *overdue*, as on a full disk, does it go on, with a [debt](crate::cursor::Debt) that takes it back afterwards.
//! The [check](crate::ancestry_check) then goes on too, and begins anew whenever a stream meets damage that is not yet known.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::record::Position;

const WAIT_MAX: Duration = Duration::from_secs(5);
/// Each costs a new check. With more in one segment, children of its records wait for the repair after all.
const SPOTS_MAX: usize = 256;
const RECORDS_MAX: usize = 4096;

/// What tells one piece of damage in a segment from another: where the reading had come, and how much it had to skip.
pub(crate) type Spot = (u32, u32);
pub(crate) const NO_SPOT: Spot = (u32::MAX, 0);

#[derive(Default)]
pub(crate) struct Repairs {
    segments: BTreeMap<u64, Repair>,
    /// The records in them that a read has found damaged.
    records: BTreeSet<Position>,
}

enum Repair {
    AwaitedSince(Instant),
    Overdue(BTreeSet<Spot>),
}

impl Repairs {
    /// Returns whether that is news.
    pub fn add(&mut self, segment: u64) -> bool {
        let is_news = !self.contains(segment);
        self.segments.entry(segment).or_insert_with(|| Repair::AwaitedSince(Instant::now()));
        is_news
    }

    /// Returns whether it was overdue.
    pub fn remove(&mut self, segment: u64) -> bool {
        self.records.retain(|record| record.segment() != segment);
        matches!(self.segments.remove(&segment), Some(Repair::Overdue(_)))
    }

    pub fn contains(&self, segment: u64) -> bool {
        self.segments.contains_key(&segment)
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn note_record(&mut self, position: Position) {
        if self.contains(position.segment()) && self.records.len() < RECORDS_MAX {
            self.records.insert(position);
        }
    }

    pub fn damaged_records(&self) -> BTreeSet<Position> {
        self.records.clone()
    }

    pub fn awaits_any(&self) -> bool {
        self.segments.values().any(|repair| matches!(repair, Repair::AwaitedSince(_)))
    }

    /// Whether more damage in this segment would be no news.
    pub fn hides_more_damage(&self, segment: u64) -> bool {
        self.segments.get(&segment).is_some_and(|it| !matches!(it, Repair::Overdue(spots) if spots.len() < SPOTS_MAX))
    }

    /// Notes damage that a stream has met, once the repair has been awaited for long enough. Returns whether that is news.
    pub fn stop_awaiting(&mut self, segment: u64, spot: Spot) -> bool {
        let Some(repair) = self.segments.get_mut(&segment) else { return false };
        if matches!(repair, Repair::AwaitedSince(since) if since.elapsed() >= WAIT_MAX) {
            *repair = Repair::Overdue(BTreeSet::new());
        }
        if let Repair::Overdue(spots) = repair { spots.len() < SPOTS_MAX && spots.insert(spot) } else { false }
    }

    pub fn first_overdue_from(&self, segment: u64) -> Option<u64> {
        self.segments
            .range(segment..)
            .find(|(_, repair)| matches!(repair, Repair::Overdue(_)))
            .map(|(segment, _)| *segment)
    }
}
