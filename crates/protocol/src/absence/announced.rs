//! The announcements of a linked peer that the flood has not settled in time, until the pool is found to hold all their members.
//!
//! **Invariant:** one leaves only so, by expiry, or by a cover. If there are too many, the caller gets the stamps of the oldest.

use std::collections::VecDeque;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::GapEnd;
use super::needs::Admitted;
use super::spans::Spans;
use crate::holdings::Clue;
use crate::types::range::{FLIGHT_TIME, hull, join};
use crate::wire::{Announcement, Claim, Naming};
use crate::{Instant, SliceRange};

/// The short IDs of one link, in 260 kB. Each announcement counts for so many more.
const SIZE_MAX: usize = 16_384;
const SIZE_OF_EMPTY: usize = 8;
/// Between two looks at the pool. A comparison mostly covers one sooner, for nothing.
const LOOK_INTERVAL: Duration = FLIGHT_TIME.saturating_mul(2);
/// One may have overtaken the answer that covers its stamps. Its copy in the queue has come by then.
const OVERTAKES_BY: Duration = Duration::from_secs(30);

/// An announcement of which the flood may not bring all.
pub(crate) struct Unsettled {
    pub announcement: Announcement,
    pub came_at: Instant,
    /// Some of it is seconds away, though the flood is prompt. So it is saved at once, and not only after a look at the pool.
    pub is_lacking: bool,
}

#[derive(Default)]
pub(super) struct Announced {
    naming: Naming,
    /// The next to be looked at comes first.
    all: VecDeque<Kept>,
    pub size: usize,
    uncovered: Spans,
}

struct Kept {
    announcement: Announcement,
    came_at: Instant,
    /// The flood lacked some of it, or it has since been looked at in vain and was not covered then.
    is_missed: bool,
    due_at: Instant,
}

impl Announced {
    /// Returns the stamps of those that have had to make room, and were not covered.
    pub fn add(&mut self, now: Instant, naming: Naming, unsettled: Unsettled) -> Vec<SliceRange> {
        let Unsettled { announcement, came_at, is_lacking } = unsettled;
        self.uncovered.enter(now, announcement.stamps());
        (self.naming, self.size) = (naming, self.size + SIZE_OF_EMPTY + announcement.short_ids.len());
        self.all.push_back(Kept { announcement, came_at, is_missed: is_lacking, due_at: came_at + LOOK_INTERVAL });
        let mut dropped = Vec::new();
        while self.size > SIZE_MAX
            && let Some(oldest) = self.take_first()
        {
            dropped.extend(self.uncovered.entered_by(now, oldest.announcement.stamps()));
        }
        dropped
    }

    fn take_first(&mut self) -> Option<Kept> {
        self.all.pop_front().inspect(|it| self.size -= SIZE_OF_EMPTY + it.announcement.short_ids.len())
    }

    pub fn uncovered(&mut self) -> &mut Spans {
        &mut self.uncovered
    }

    /// Drops those that are due and have been met. All are due once the peer `has_gone`.
    pub fn review(&mut self, now: Instant, pool: &mut impl Admitted, has_gone: bool) {
        for _ in 0..self.all.len() {
            let Some(it) = self.all.front_mut().filter(|it| has_gone || now >= it.due_at) else { return };
            let is_covered = self.uncovered.earliest_in(it.announcement.stamps()).is_none();
            let is_met = if is_covered && (!has_gone || now - it.came_at >= OVERTAKES_BY) {
                now - it.came_at >= OVERTAKES_BY
            } else {
                let Some(is_met) = pool.matches(Clue::Announcement(self.naming, &it.announcement), has_gone) else {
                    return;
                };
                is_met
            };
            (it.is_missed, it.due_at) = (!is_covered, now + LOOK_INTERVAL);
            if is_met { drop(self.take_first()) } else { self.all.rotate_left(1) }
        }
    }

    /// Whether one is lacking, or the next has long had to wait for its look.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.all.iter().any(|it| it.is_missed) || self.all.front().is_some_and(|it| now - it.due_at > FLIGHT_TIME)
    }

    pub fn hull(&self) -> Option<SliceRange> {
        self.uncovered.hull().filter(|_| !self.all.is_empty())
    }

    /// One within the claimed range is left out, since only the peer's own pool ends that gap.
    fn unclaimed(&self, claim: Option<&Claim>) -> impl Iterator<Item = &Kept> + Clone {
        let claimed = claim.and_then(|it| it.stamps);
        let is_claimed = move |stamps: SliceRange| claimed.is_some_and(|it| stamps.within(it) == stamps);
        self.all.iter().filter(move |it| !is_claimed(it.announcement.stamps()))
    }

    /// The stamps of the gap that they would leave. More may be queued behind a submission, or behind one that is late. Those would
    /// reach the `flooded` slices, and lie as far apart.
    pub fn stamps(
        &self,
        now: Instant,
        (flooded, latest): (SliceRange, Slice),
        claim: Option<&Claim>,
    ) -> Vec<SliceRange> {
        let all = self.unclaimed(claim);
        let padded = |it: SliceRange| SliceRange {
            start: Slice(it.start.0.saturating_sub(it.width())),
            end: Slice(it.end.0 + it.width()).min(latest).max(it.end),
        };
        let late = all.clone().filter(|it| now - it.came_at >= FLIGHT_TIME);
        let mut stamps = Vec::from_iter(hull(late.flat_map(|it| [padded(it.announcement.stamps()), flooded])));
        stamps.extend(all.clone().any(|it| it.announcement.receipt.is_some()).then_some(flooded));
        let slices = all.flat_map(|it| it.announcement.short_ids.chunk_by(|one, next| one.slice == next.slice));
        stamps.extend(slices.map(|it| SliceRange::of_slice(it[0].slice)));
        join(&mut stamps);
        stamps
    }

    /// Without a `claim`, nothing tells where a burst of submissions ends.
    pub fn end(&self, claim: Option<&Claim>) -> GapEnd {
        if claim.is_none() && self.all.iter().any(|it| it.is_missed && it.announcement.receipt.is_some()) {
            return GapEnd::Return;
        }
        let announcements = self.unclaimed(claim).map(|it| Announcement { receipt: None, ..it.announcement.clone() });
        GapEnd::Announced { naming: self.naming, announcements: announcements.collect() }
    }
}
