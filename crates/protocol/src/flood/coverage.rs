//! Whether the flood reaches this node from everywhere.
//!
//! Feeds are outbound peers, and in a network that grew node by node those are mostly older nodes. The flood then runs
//! only from old to young. No feed is to blame, and another like it would do no better. What shows it is that trades
//! keep bringing fresh transactions, and the peer that has them, the **informant**, is nearer to their source.
//!
//! Trades also bring what merely set out late, from a slow node, and is flooding still. But any peer may have that, whereas
//! a gap is filled by the same few. So each peer has to make the case by itself.

use std::collections::BTreeMap;

use crate::LinkId;

/// A review finds a gap if one peer brought more than one in so many. That is ten times what the flood misses at the peak.
const MISSED_RATIO: u64 = 500;
/// A gap adds this much to the peer's case, and a review of traffic without one takes 1 away.
const GAP_WEIGHT: u8 = 3;
/// More than one mishap can cause, whose repair may straddle two reviews.
const WEIGHT_MAX: u8 = 2 * GAP_WEIGHT;

#[derive(Default)]
pub(super) struct Coverage {
    supplied: u64,
    /// Only of peers that have lately brought something.
    cases: BTreeMap<LinkId, Case>,
}

#[derive(Default)]
struct Case {
    /// Since the last review.
    missed: u64,
    weight: u8,
}

impl Coverage {
    /// A fresh transaction has come, by whatever way.
    pub fn supplied(&mut self) {
        self.supplied += 1;
    }

    /// A trade with this peer has brought so many fresh transactions.
    pub fn missed(&mut self, link: LinkId, count: usize) {
        self.cases.entry(link).or_default().missed += count as u64;
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.cases.remove(&link);
    }

    /// Returns an informant, if one peer keeps bringing what the flood misses.
    pub fn review(&mut self) -> Option<LinkId> {
        let supplied = std::mem::take(&mut self.supplied);
        self.cases.retain(|_, case| {
            case.weight = match std::mem::take(&mut case.missed) * MISSED_RATIO > supplied {
                true => case.weight + GAP_WEIGHT,
                false => case.weight.saturating_sub((supplied > 0).into()),
            };
            case.weight > 0
        });
        let (&informant, _) = self.cases.iter().find(|(_, case)| case.weight > WEIGHT_MAX)?;
        self.cases.clear();
        Some(informant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_misses_make_an_informant_of_one_peer_and_of_none_among_many() {
        let first_informant = |peers: u64| {
            let mut coverage = Coverage::default();
            (0..60).find_map(|second| {
                (0..1000).for_each(|_| coverage.supplied());
                coverage.missed(LinkId(second % peers), 10);
                Some((second, coverage.review()?))
            })
        };
        assert_eq!((first_informant(1), first_informant(8)), (Some((2, LinkId(0))), None));
    }
}
