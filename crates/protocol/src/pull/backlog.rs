//! How much the node lacks, and how fast pulls are bringing it. This is the one definition of the backlog.

use std::collections::BTreeMap;

use crate::measure::Rate;
use crate::{Instant, LinkId};

/// A backlog of so many transactions, beyond a second's traffic, means that the node has not caught up.
const TOLERATED: f64 = 500.0;
/// Long enough for a backlog to show that comes over a thin line.
const REMEMBERED_FOR_MS: u64 = 5000;

#[derive(Default)]
pub(crate) struct Backlog {
    /// The first copies that pulls have brought: just now, in the last few seconds, and in all.
    pulled: Rate,
    pulled_lately: Rate<REMEMBERED_FOR_MS>,
    pulled_total: u64,
    /// Those of the last few seconds that could be admitted. Orphans are free to forge, so only these prove a backlog.
    admitted_lately: Rate<REMEMBERED_FOR_MS>,
    /// For each outbound peer, what that total will be once the node has what the peer was last seen to have more.
    targets: BTreeMap<LinkId, u64>,
}

impl Backlog {
    /// An outbound peer has been seen to hold so many more.
    pub fn shown(&mut self, link: LinkId, surplus: u64) {
        self.targets.insert(link, self.pulled_total.saturating_add(surplus));
    }

    pub fn gained(&mut self, now: Instant, first_copies: usize) {
        self.pulled.add(now, first_copies);
        self.pulled_lately.add(now, first_copies);
        self.pulled_total += first_copies as u64;
    }

    /// So many that were pulled have been admitted.
    pub fn admitted(&mut self, now: Instant, count: usize) {
        self.admitted_lately.add(now, count);
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.targets.remove(&link);
    }

    /// What most outbound peers have more than this node, or what the peer that is delivering most has `claimed`, if that
    /// is more. `None` before the first comparison.
    pub fn size(&self, claimed: Option<u64>) -> Option<u64> {
        let mut targets: Vec<_> = self.targets.values().copied().collect();
        let median = targets.len().checked_sub(1).map(|last| *targets.select_nth_unstable(last / 2).1);
        median.map(|target| target.saturating_sub(self.pulled_total)).max(claimed)
    }

    /// The word of most outbound peers shows that. So does the word of any peer, once much has really come.
    /// `rate` is the admissions a second, from any source.
    pub fn is_large(&self, now: Instant, claimed: Option<u64>, rate: f64) -> bool {
        self.size(None).unwrap_or(0) as f64 > TOLERATED + rate
            || claimed.is_some_and(|it| self.is_borne_out(now, it, rate))
    }

    /// Whether a peer has claimed that much, and much has really come.
    pub fn is_borne_out(&self, now: Instant, claimed: u64, rate: f64) -> bool {
        let flood_rate = (rate - self.rate(now)).max(0.0);
        claimed as f64 > TOLERATED + rate && self.admitted_lately.count(now) > TOLERATED + flood_rate
    }

    /// Whether more than the flood's few misses is being pulled, or waits to be.
    pub fn is_being_pulled(&self, now: Instant, rate: f64) -> bool {
        self.rate(now) > (rate / 10.0).clamp(2.0, TOLERATED) || self.is_large(now, None, rate)
    }

    /// Whether more has just come than a liar could make up for nothing.
    pub fn is_real(&self, now: Instant) -> bool {
        self.pulled_lately.count(now) > TOLERATED
    }

    /// The transactions a second that pulls are bringing.
    pub fn rate(&self, now: Instant) -> f64 {
        self.pulled.per_second(now)
    }
}
