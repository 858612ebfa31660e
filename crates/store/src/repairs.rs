//! The segments that wait to be rewritten, and whether streams still wait with them.
//!
//! What a stream finds damaged may be in the rewritten segment all the same: the rewrite may have read it just before, or
//! somebody may put the file right. So a stream does not step over damage, but waits for the repair. Only if that is
//! *overdue*, as on a full disk, does it go on, with a [debt](crate::cursor::Debt) that takes it back afterwards.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const WAIT_MAX: Duration = Duration::from_secs(5);

/// By the segment's number.
#[derive(Default)]
pub(crate) struct Repairs(BTreeMap<u64, Repair>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Repair {
    AwaitedSince(Instant),
    Overdue,
}

impl Repairs {
    /// Returns whether that is news.
    pub fn add(&mut self, segment: u64) -> bool {
        let is_news = !self.contains(segment);
        self.0.entry(segment).or_insert_with(|| Repair::AwaitedSince(Instant::now()));
        is_news
    }

    /// Returns whether it was overdue.
    pub fn remove(&mut self, segment: u64) -> bool {
        self.0.remove(&segment) == Some(Repair::Overdue)
    }

    pub fn contains(&self, segment: u64) -> bool {
        self.0.contains_key(&segment)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes one overdue if it has been awaited for long enough. Returns whether it did.
    pub fn stop_awaiting(&mut self, segment: u64) -> bool {
        let is_late = |repair: &&mut Repair| matches!(repair, Repair::AwaitedSince(it) if it.elapsed() >= WAIT_MAX);
        self.0.get_mut(&segment).filter(is_late).map(|repair| *repair = Repair::Overdue).is_some()
    }

    pub fn first_overdue_from(&self, segment: u64) -> Option<u64> {
        self.0.range(segment..).find(|(_, repair)| **repair == Repair::Overdue).map(|(segment, _)| *segment)
    }
}
