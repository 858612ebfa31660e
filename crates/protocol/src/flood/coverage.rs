//! Whether the flood reaches this node from everywhere.
//!
//! Feeds are outbound peers, and in a network that grew node by node those are mostly older nodes. The flood then runs
//! only from old to young. No feed is to blame, and another like it would do no better. What shows it is that trades
//! keep bringing fresh transactions, and a peer that has them, an **informant**, is nearer to their source.
//!
//! What set out late from a slow node looks just the same. So the mend has to do no harm where there is no gap.

use std::collections::BTreeSet;

use crate::LinkId;

/// A review finds a gap if the flood missed more than one in so many. That is ten times what it misses at the peak.
const MISSED_RATIO: u64 = 500;
/// A gap adds this much to the suspicion, and a review of traffic without one takes 1 away.
const GAP_WEIGHT: u8 = 3;
/// More than one mishap can cause, whose repair may straddle two reviews.
const SUSPICION_MAX: u8 = 2 * GAP_WEIGHT;

#[derive(Default)]
pub(super) struct Coverage {
    supplied: u64,
    missed: u64,
    /// Since there was last no suspicion.
    informants: BTreeSet<LinkId>,
    suspicion: u8,
}

impl Coverage {
    /// A fresh transaction has come, by whatever way.
    pub fn supplied(&mut self) {
        self.supplied += 1;
    }

    /// A trade with this peer has brought so many fresh transactions.
    pub fn missed(&mut self, link: LinkId, count: usize) {
        self.missed += count as u64;
        self.informants.extend((count > 0).then_some(link));
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.informants.remove(&link);
    }

    /// Returns the informants, if the flood keeps missing things.
    pub fn review(&mut self) -> BTreeSet<LinkId> {
        let Self { supplied, missed, informants, suspicion } = std::mem::take(self);
        let suspicion = match missed * MISSED_RATIO > supplied {
            true => suspicion + GAP_WEIGHT,
            false => suspicion.saturating_sub((supplied > 0).into()),
        };
        if suspicion > SUSPICION_MAX {
            return informants;
        }
        if suspicion > 0 {
            (self.suspicion, self.informants) = (suspicion, informants);
        }
        BTreeSet::new()
    }
}
