//! Noticing that what a departed peer had shown has expired, and was never seen to come. Followers are warned of that.
//!
//! The oldest stamps differ between any two pools, and expire before anything could prove them. So a debt counts only
//! once its debtor has had time to come back.

use tidewire_transaction::Slice;

use super::{Debt, RETURN_TIME};
use crate::{Instant, SliceRange};

#[derive(Default)]
pub(super) struct Unpaid {
    owed_since: Option<Instant>,
    /// Where the living stamps began at the last look.
    alive_from: Slice,
    /// Where they began when it last happened.
    expired_before: Slice,
    /// The same in an earlier run. It counts only once this run's expiry has got as far, since either clock may be wrong.
    pub recalled: Slice,
}

impl Unpaid {
    pub fn before(&self) -> Slice {
        self.expired_before.max(if self.recalled <= self.alive_from { self.recalled } else { Slice(0) })
    }

    /// Call it before the debts are settled, which drops what has expired. `alive` ends at the present.
    pub fn look<'a>(&mut self, now: Instant, debts: impl Iterator<Item = &'a Debt>, alive: SliceRange) {
        let (mut debts, newly) =
            (debts.peekable(), std::mem::replace(&mut self.alive_from, alive.start).next()..=alive.start);
        self.owed_since = debts.peek().map(|_| self.owed_since.unwrap_or(now));
        let have_lasted = self.owed_since.is_some_and(|since| now - since >= RETURN_TIME);
        let has_expired = |debt: &Debt| {
            debt.unproven.iter().any(|it| it.range.start < debt.end && newly.contains(&it.range.end.min(debt.end)))
        };
        // The end of its stamps tells the age of one from an earlier run.
        if debts.any(|debt| (have_lasted || debt.end <= alive.end) && has_expired(debt)) {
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
    use std::time::Duration;

    /// W179.
    #[test]
    fn a_debt_counts_once_as_it_expires_unless_its_debtor_has_only_just_left() {
        for owed in ["100:110:5", "100?110"] {
            let debt: Debt = format!("{:064x} 192.0.2.1:7400 claimed 900 {owed}", 1).parse().unwrap();
            let after = |looks: &[(u64, u64, u64)]| {
                let mut unpaid = Unpaid::default();
                for &(seconds, start, end) in looks {
                    let alive = SliceRange { start: Slice(start), end: Slice(end) };
                    unpaid.look(Instant::from_start(Duration::from_secs(seconds)), [&debt].into_iter(), alive);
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
