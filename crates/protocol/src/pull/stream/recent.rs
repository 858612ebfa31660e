//! A node that lacks a long history fetches the last half minute first, so that it is soon of use.
//!
//! Children there, and in the flood, may have parents that the stream will not reach for minutes. They wait as orphans, and those
//! parents are pulled by name, one generation in each round trip. If they are too many, as when every wallet spends its last
//! payment, the stream goes on oldest first.

use std::collections::BTreeSet;
use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use crate::holdings::{Holdings, Orphans};
use crate::{Instant, Pool, SliceRange};

const RECENT_SLICES: u64 = 30_000 / Slice::MS;
/// A history is long if it begins so many times as far back. If the node has been absent, and not just apart, twice will do.
const LONG_FROM: u64 = 5;
/// The ancestors are too many if so many descendants wait for them, which take 8 MB.
const ORPHANS_MAX: u64 = 10_000;
/// A parent that has not come is asked for again after this.
const RETRY_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Recent {
    /// Where it begins.
    pub start: Slice,
    asked: BTreeSet<TransactionId>,
    forgotten_at: Instant,
}

impl Recent {
    /// For a backlog that begins at this slice, if that is long.
    pub fn of(holdings: &mut Holdings<impl Pool>, first: Slice, live: SliceRange) -> Option<Self> {
        let start = Slice(live.start.0.checked_sub(RECENT_SLICES)?);
        let was_absent = holdings.count(SliceRange { start, end: Slice(start.0 + RECENT_SLICES / 2) }) == 0;
        let is_long = first.0 + RECENT_SLICES * if was_absent { 2 } else { LONG_FROM } < live.start.0;
        let (asked, forgotten_at) = Default::default();
        is_long.then_some(Self { start, asked, forgotten_at })
    }

    pub fn has_too_many_ancestors(&self, orphans: &Orphans) -> bool {
        orphans.is_crowded() || orphans.count(SliceRange::ALL) > ORPHANS_MAX
    }

    /// At most so many of the older parents that orphans wait for, in order.
    pub fn next_parents(
        &mut self,
        now: Instant,
        orphans: &Orphans,
        count: usize,
        is_wanted: impl Fn(Slice) -> bool,
    ) -> Vec<TransactionId> {
        if now - self.forgotten_at >= RETRY_AFTER {
            (self.asked, self.forgotten_at) = (BTreeSet::new(), now);
        }
        let awaited = orphans.awaited_in(SliceRange { start: Slice(0), end: self.start });
        let new = awaited.filter(|id| is_wanted(id.slice()) && !orphans.contains(id) && self.asked.insert(*id));
        let mut parents = Vec::from_iter(new.take(count));
        parents.sort_unstable();
        parents
    }
}
