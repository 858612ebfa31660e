//! Noticing that what a departed peer had shown has expired, and was never seen to come. Followers are warned of that.
//!
//! The oldest stamps differ between any two pools, and expire before anything could prove them. So a gap counts only
//! once its peer has had time to come back.

use tidewire_transaction::Slice;

use super::RETURN_TIME;
use crate::absence::Gaps;
use crate::{Instant, SliceRange};

#[derive(Default)]
pub(crate) struct Unpaid {
    owed_since: Option<Instant>,
    /// Where the living stamps began at the last look.
    alive_from: Slice,
    /// Where they began when it last happened.
    expired_before: Slice,
    /// The same in an earlier run. It counts only once this run's expiry has got as far, since either clock may be wrong.
    pub recalled: Slice,
}

impl Unpaid {
    /// Where the living stamps began when a gap last expired so.
    pub fn before(&self) -> Slice {
        self.expired_before.max(if self.recalled <= self.alive_from { self.recalled } else { Slice(0) })
    }

    /// Call it before the gaps are reviewed, which drops what has expired. `alive` ends at the present.
    pub fn look(&mut self, now: Instant, gaps: &Gaps, alive: SliceRange) {
        let newly = std::mem::replace(&mut self.alive_from, alive.start).next()..=alive.start;
        self.owed_since = gaps.hull().map(|_| self.owed_since.unwrap_or(now));
        let have_lasted = self.owed_since.is_some_and(|since| now - since >= RETURN_TIME);
        let mut expired = gaps.iter().filter(|gap| gap.ends().any(|end| newly.contains(&end)));
        // One from an earlier run has lasted too.
        if expired.any(|gap| have_lasted || gap.since.0 + RETURN_TIME.as_millis() as u64 / Slice::MS <= alive.end.0) {
            self.expired_before = alive.start;
        } else if alive.start < self.expired_before {
            // That was by a clock that was ahead.
            self.expired_before = Slice(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GapEnd, SavedGap};
    use std::time::Duration;

    /// W179.
    #[test]
    fn a_gap_counts_once_as_it_expires_unless_its_peer_has_only_just_left() {
        let stamps = SliceRange { start: Slice(100), end: Slice(110) };
        let counted = GapEnd::Arrival { ids: Vec::new(), counts: vec![(stamps, 5)] };
        for (end, stamps) in [(counted, SliceRange { end: Slice(900), ..stamps }), (GapEnd::Return, stamps)] {
            let mut gaps = Gaps::default();
            gaps.add(Instant::default(), [SavedGap { end, since: Slice(790), ..SavedGap::undescribed(None, stamps) }]);
            let after = |looks: &[(u64, u64, u64)]| {
                let mut unpaid = Unpaid::default();
                for &(seconds, start, end) in looks {
                    let alive = SliceRange { start: Slice(start), end: Slice(end) };
                    unpaid.look(Instant::from_start(Duration::from_secs(seconds)), &gaps, alive);
                }
                unpaid.expired_before.0
            };
            assert_eq!(after(&[(0, 50, 800), (20, 109, 800)]), 0);
            assert_eq!(after(&[(0, 50, 800), (20, 111, 800), (30, 120, 800)]), 111);
            assert_eq!(after(&[(0, 50, 800), (2, 111, 800), (30, 120, 800)]), 0);
            assert_eq!(after(&[(0, 200, 950)]), 200, "it has expired while the node was down");
            assert_eq!(after(&[(0, 5000, 5800), (1, 50, 800)]), 0, "its clock was ahead");
        }
    }
}
