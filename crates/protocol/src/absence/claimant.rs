//! The [`Claim`] that the node makes to all its peers, and when that has to be told again.
//!
//! A peer's gap for a name ends when that transaction arrives, and its gap for a range does not. But a name goes to every link.
//! So a few are named, within a ration, and any more are given as a range.
//!
//! **Invariant:** after each review, the claim names or spans every transaction that the node holds alone.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::unconfirmed::Unconfirmed;
use crate::measure::TokenBucket;
use crate::wire::{Claim, Holding};
use crate::{Instant, SliceRange};

/// How many are named that no peer has confirmed, and how many that only one has.
const ALONE_MAX: usize = 16;
const CONFIRMED_ONCE_MAX: usize = 4;
/// So names cost a link 10 B a second at most.
const NAMES_PER_SECOND: f64 = 1.0;
const NAMES_SAVED_MAX: f64 = (2 * ALONE_MAX + CONFIRMED_ONCE_MAX) as f64;
/// Each claim also takes one from the ration for so many links, since it is a packet on each. While the flood is late, a claim would
/// otherwise change every second at every node.
const LINKS_PER_NAME: usize = 16;
const PRICE_MAX: usize = 4;
/// A range is rounded outwards to 16 s, so that it seldom has to be told again.
const ROUNDED_TO: u64 = 256;
/// While the range stays the same, its last ID is renewed so often.
const LAST_INTERVAL: Duration = Duration::from_secs(10);

const _: () = assert!(ALONE_MAX + CONFIRMED_ONCE_MAX <= Holding::NAMES_MAX);

pub(super) struct Claimant {
    pub claim: Claim,
    /// It grows with each change of the claim, from 1.
    pub version: u64,
    changed_at: Instant,
    ration: TokenBucket,
}

impl Claimant {
    pub fn new(now: Instant) -> Self {
        let ration = TokenBucket::full(NAMES_SAVED_MAX, NAMES_PER_SECOND, now);
        Self { claim: Claim::default(), version: 1, changed_at: now, ration }
    }

    /// A name that is no longer needed is not taken back, since it costs a peer nothing once it has the transaction.
    pub fn review(&mut self, now: Instant, unconfirmed: &Unconfirmed, links: usize) {
        let price = PRICE_MAX.min(links / LINKS_PER_NAME) as f64;
        let (balance, told) = (self.ration.balance(now) - price, &self.claim);
        let stamps = unconfirmed.alone_stamps();
        // On few links it is free to take a range back.
        let must_wait = balance < 0.0 && (price > 0.0 || stamps.is_some());
        if must_wait && self.spans(stamps) && unconfirmed.last_alone().is_some() {
            return;
        }
        let is_affordable = |alone: &Vec<_>| alone.len() as f64 <= balance;
        let are_told = |names: &Vec<_>| names.iter().all(|id| told.names.contains(id));
        let mut next = match unconfirmed.alone_if_few(ALONE_MAX).filter(|it| are_told(it) || is_affordable(it)) {
            Some(names) => Claim { names, ..Claim::default() },
            None => Claim { stamps: stamps.map(rounded), last: unconfirmed.last_alone(), names: Vec::new() },
        };
        let is_due = next.stamps != told.stamps
            || next.last != told.last
                && (next.last.is_none() || told.last.is_none() || now - self.changed_at >= LAST_INTERVAL);
        // Half of the ration is kept for those that have no confirmation at all.
        let has_spare = balance >= (ALONE_MAX + next.names.len() + CONFIRMED_ONCE_MAX) as f64;
        let once = unconfirmed.oldest_of_each_confirmer(CONFIRMED_ONCE_MAX).into_iter();
        next.names.extend(once.filter(|id| has_spare || told.names.contains(id)));
        next.names.sort_unstable();
        if is_due || !are_told(&next.names) {
            self.ration.spend(price + next.names.len() as f64);
            (self.claim, self.version, self.changed_at) = (next, self.version + 1, now);
        }
    }

    /// Whether the claim has a range, and that takes in these stamps.
    fn spans(&self, stamps: Option<SliceRange>) -> bool {
        self.claim.stamps.is_some_and(|range| stamps.is_none_or(|it| it.within(range) == it))
    }

    pub fn check_invariants(&self, unconfirmed: &Unconfirmed) {
        let is_named =
            unconfirmed.alone_if_few(ALONE_MAX).is_some_and(|it| it.iter().all(|id| self.claim.names.contains(id)));
        let stamps = unconfirmed.alone_stamps();
        assert!(is_named || self.spans(stamps), "{stamps:?} are not in {:?}", self.claim);
    }
}

fn rounded(range: SliceRange) -> SliceRange {
    let end = Slice(range.end.0.next_multiple_of(ROUNDED_TO)).min(SliceRange::END_MAX);
    SliceRange { start: Slice(range.start.0 / ROUNDED_TO * ROUNDED_TO), end }
}
