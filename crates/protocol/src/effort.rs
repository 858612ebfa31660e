//! The processor time and disk reads that peers may ask of the node.
//!
//! A limit for each peer alone would have to be tiny, or 152 of them would add up to several cores; and one for all
//! together would let attackers shut honest peers out. So there are both. Each peer saves up a small income of its own,
//! which is enough to repair the whole peak, and draws the rest from a commons for as long as that lasts. Savings start
//! at nothing, so reconnecting loses them.
//!
//! The unit is looking at one entry of the pool, about 50 ns. All together can take a quarter of a core. A flood
//! beyond the peak fills the slices that every look-up goes through, so there prices are [discounted](crate::scale).

use std::collections::BTreeMap;

use crate::allowance::Allowance;
use crate::{Instant, LinkId};

const INCOME_PER_SECOND: f64 = 25_000.0;
const SAVINGS_MAX: f64 = 100_000.0;
const COMMONS_PER_SECOND: f64 = 1_000_000.0;
const COMMONS_MAX: f64 = 2_000_000.0;

/// What things cost, in entries.
pub(crate) mod price {
    use crate::Stretch;

    /// Summing up one node of the tree, or opening one slice, which may have to be read from the disk.
    pub const STRETCH: usize = 50;
    /// Looking for one transaction by its full ID.
    pub const LOOK_UP: usize = 5;
    /// Decoding with one more syndrome.
    pub const SYNDROME: usize = 100;
    /// Considering one short ID.
    pub const SHORT_ID: usize = 1;

    /// Summing up the ragged ends of a stretch, which take up to 30 nodes from each of the tree's four lower levels.
    pub fn ends_of(stretch: Stretch) -> usize {
        30 * stretch.width().max(1).ilog2().min(16) as usize
    }
}

pub(crate) struct Effort {
    commons: Allowance,
    savings: BTreeMap<LinkId, Allowance>,
}

impl Effort {
    pub fn new(now: Instant) -> Self {
        Self { commons: Allowance::new(COMMONS_MAX, COMMONS_PER_SECOND, now), savings: BTreeMap::new() }
    }

    pub fn link_up(&mut self, link: LinkId, now: Instant) {
        let mut savings = Allowance::new(SAVINGS_MAX, INCOME_PER_SECOND, now);
        savings.spend(SAVINGS_MAX);
        self.savings.insert(link, savings);
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.savings.remove(&link);
    }

    /// Pays for some work beforehand. If that cannot be done, the work is to be refused.
    pub fn pay(&mut self, link: LinkId, now: Instant, price: usize) -> bool {
        let Some(savings) = self.savings.get_mut(&link) else { return false };
        let purse = if savings.level(now) * SAVINGS_MAX >= price as f64 {
            savings
        } else if self.commons.level(now) > 0.0 {
            &mut self.commons
        } else {
            return false;
        };
        purse.spend(price as f64);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_hog_empties_the_commons_but_not_anothers_savings_and_gains_nothing_by_reconnecting() {
        let (start, [modest, hog, reborn]) = (Instant::default(), [1, 2, 3].map(LinkId));
        let (mut effort, now) = (Effort::new(start), start + Duration::from_secs(1));
        [modest, hog].into_iter().for_each(|link| effort.link_up(link, start));
        assert_eq!((0..1000).filter(|_| effort.pay(hog, now, 20_000)).count(), 101);
        effort.link_up(reborn, now);
        assert!(!effort.pay(reborn, now, 1));
        assert!(effort.pay(modest, now, 20_000));
    }
}
