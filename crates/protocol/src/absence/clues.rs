//! How a gap of fingerprints or announcements ends: each is held against the pool, and again whenever its range has gained.

use std::time::Duration;

use super::needs::Admitted;
use super::{GapEnd, SavedGap};
use crate::holdings::Clue;
use crate::types::range::{intersection, join};
use crate::{Instant, SliceRange};

/// The pause between two looks is a quarter of the gap's age, up to this. Most end in a moment, and the rest seldom do.
const PAUSE_MAX: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Looks {
    due_at: Instant,
    /// For each that is left, how many the pool held in its range when it was last tried.
    counts: Vec<Option<u64>>,
}

impl Looks {
    /// Takes out of a gap what the pool is found to hold, and the stamps for which nothing is left.
    pub fn drop_matched(&mut self, (now, left_at): (Instant, Instant), pool: &mut impl Admitted, gap: &mut SavedGap) {
        if now < self.due_at {
            return;
        }
        self.due_at = now + PAUSE_MAX.min((now - left_at) / 4);
        let mut earlier = std::mem::take(&mut self.counts).into_iter();
        let mut is_left = |range: SliceRange, clue: Clue| {
            let (tried, count) = (earlier.next().flatten(), pool.count_in(range));
            let is_match = if tried == count { Some(false) } else { pool.matches(clue, true) };
            self.counts.extend((is_match != Some(true)).then_some(is_match.and(count)));
            is_match != Some(true)
        };
        match &mut gap.end {
            GapEnd::Match { salt, prints } => {
                prints.retain(|it| is_left(it.query.range, Clue::Print(*salt, it)));
                let mut left = Vec::from_iter(prints.iter().map(|it| it.query.range));
                join(&mut left);
                gap.stamps = intersection(&gap.stamps, &left);
            }
            GapEnd::Announced { naming, announcements } => {
                announcements.retain(|it| is_left(it.stamps(), Clue::Announcement(*naming, it)));
                gap.stamps.retain(|_| !announcements.is_empty());
            }
            _ => {}
        }
    }
}
