//! The processor time that peers may cost the node without a transaction moving.
//!
//! A limit for each peer alone would have to be tiny, or 152 of them would add up to several cores. One for all
//! together would let attackers shut honest peers out. So each peer has a small token bucket of its own, and all share
//! one more. Its own starts empty, so reconnecting gains nothing. Every transaction that the work brings or sends pays
//! some of it back, so a real catch-up is never slowed. A peer's own income is enough to compare and fix every
//! slice, even if each lacks just one transaction. 152 peers together can thus waste a sixth of a core.
//!
//! The node's own pulls have buckets of their own, which are as large, so they never use up what it has for answering.
//!
//! Reading the pool is priced beforehand, slice by slice, so one wide question cannot overdraw a bucket by much.
//!
//! Hashing slices again after they have changed has buckets of its own. The peer that asks need not be the one that
//! changed them, so that must not use up what it has for its other questions. They do not grow with the traffic,
//! which the same peer could make. For the first reason they also pay for the node's probes of an inbound peer.

use crate::measure::TokenBucket;
use crate::types::link_map::LinkMap;
use crate::{Instant, LinkId};

const OWN_PER_SECOND: f64 = 1_000_000.0;
const SHARED_PER_SECOND: f64 = 10_000_000.0;
/// What late stamps can add to all incomes together: a fifth of a core.
const LATE_PER_SECOND_MAX: f64 = 200_000_000.0;
/// Stamps from clients' wrong clocks change old slices all the time: this is for a quarter of them at the peak.
const SHARED_FOR_REHASHING_PER_SECOND: f64 = 50_000_000.0;
/// Look-ups for peers' questions: about 55,000 a second at the peak.
pub(crate) const SHARED_FOR_LOOK_UPS_PER_SECOND: f64 = 200_000_000.0;
/// How many seconds of income each bucket holds.
const OWN_SECONDS: f64 = 8.0;
const SHARED_SECONDS: f64 = 3.0;
/// The rate that the incomes are made for. Comparing costs in proportion to the traffic, so beyond it they grow too.
const PEAK_RATE: f64 = 7000.0;

/// What things cost, in nanoseconds, roughly.
pub(crate) mod price {
    /// Salting one key.
    pub const KEY: u64 = 1;
    /// Reading one entry of the pool.
    pub const ENTRY: u64 = 40;
    /// Reading, sorting and hashing one entry for its slice's digest.
    pub const REHASH: u64 = 60;
    /// Finding a slice's keys.
    pub const SLICE: u64 = 100;
    /// Summing up a range from the tree, or opening a slice.
    pub const RANGE: u64 = 1500;
    /// Decoding with one more syndrome.
    pub const SYNDROME: u64 = 1500;
    /// Failing to prove that a peer's slice is a subset.
    pub const NO_SUBSET: u64 = 1000;
    /// Finding out from a parity whether a peer had one recent arrival.
    pub const ARRIVAL: u64 = 60;
    /// What each transaction that moves pays back. It covers finding that one with a sketch, and is about what relaying
    /// it costs anyway.
    pub const REFUND: u64 = 4000;
    /// What one transaction with an old stamp makes the passes of all links cost while it spreads.
    pub const LATE: u64 = 500_000;
    /// The most that a peer must have in hand for one read. Otherwise it could never afford a stuffed slice.
    pub const DEPOSIT_MAX: u64 = (super::OWN_SECONDS * super::OWN_PER_SECOND / 2.0) as u64;

    /// Finding one ID in a slice of so many.
    pub const fn look_up(count: u64) -> u64 {
        2 * RANGE + KEY * count
    }
}

#[derive(Default)]
pub(crate) struct Work {
    shared: TokenBucket,
    own: LinkMap<TokenBucket>,
    discount: f64,
}

impl Work {
    pub fn new(now: Instant) -> Self {
        Self::sharing(SHARED_PER_SECOND, now)
    }

    pub fn for_rehashing(now: Instant) -> Self {
        Self::sharing(SHARED_FOR_REHASHING_PER_SECOND, now)
    }

    pub fn sharing(per_second: f64, now: Instant) -> Self {
        let shared = TokenBucket::full(SHARED_SECONDS * per_second, per_second, now);
        Self { shared, own: LinkMap::default(), discount: 1.0 }
    }

    pub fn link_up(&mut self, link: LinkId, now: Instant) {
        self.own.insert(link, TokenBucket::empty(OWN_SECONDS * OWN_PER_SECOND, OWN_PER_SECOND, now));
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.own.remove(&link);
    }

    /// The node is admitting so many transactions a second.
    pub fn scale_to(&mut self, rate: f64) {
        self.discount = (rate / PEAK_RATE).max(1.0);
    }

    /// So many of those are not where the flood is, and make peers differ. Each pays for being looked for, up to a limit.
    /// All incomes grow alike, so no peer can take another's part.
    pub fn allow_for(&mut self, late_rate: f64) {
        let income = SHARED_PER_SECOND + OWN_PER_SECOND * self.own.len() as f64;
        self.discount += (late_rate * price::LATE as f64).min(LATE_PER_SECOND_MAX) / income;
    }

    /// Whether a peer may have the node do more.
    pub fn allows(&mut self, link: LinkId, now: Instant) -> bool {
        self.shared.level(now) > 0.0 || self.own.get_mut(&link).is_some_and(|own| own.level(now) > 0.0)
    }

    /// How much the next question may cost. There is no limit while the shared bucket lasts.
    pub fn budget(&mut self, link: LinkId, now: Instant) -> Option<u64> {
        let own = self.own.get_mut(&link).map_or(0.0, |own| own.level(now)) * OWN_SECONDS * OWN_PER_SECOND;
        (self.shared.level(now) <= 0.0).then_some((own * self.discount) as u64)
    }

    /// What a peer can spend now and overdraw nothing: the shared balance, or its own if that is more.
    pub fn balance(&mut self, link: LinkId, now: Instant) -> u64 {
        let own = self.own.get_mut(&link).map_or(0.0, |own| own.balance(now));
        own.max(self.shared.balance(now)) as u64
    }

    /// Pays for work within that [balance](Self::balance).
    pub fn spend(&mut self, link: LinkId, now: Instant, price: u64) {
        let price = price as f64;
        match self.own.get_mut(&link) {
            Some(own) if self.shared.balance(now) < price => own.spend(price),
            _ => self.shared.spend(price),
        }
    }

    /// Pays for work that has been done. A peer's own bucket is kept for when the shared one is empty.
    pub fn charge(&mut self, link: LinkId, now: Instant, price: u64) {
        match self.own.get_mut(&link) {
            Some(own) if self.shared.level(now) <= 0.0 => own.spend(price as f64 / self.discount),
            _ => self.shared.spend(price as f64 / self.discount),
        }
    }

    /// So many transactions have come from a peer, or gone to it.
    pub fn refund(&mut self, link: LinkId, transactions: usize) {
        if let Some(own) = self.own.get_mut(&link) {
            own.earn((price::REFUND * transactions as u64) as f64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_hog_empties_the_shared_bucket_but_not_anothers_and_gains_nothing_by_reconnecting() {
        let (start, [modest, hog, reborn]) = (Instant::default(), [1, 2, 3].map(LinkId));
        let (mut work, now) = (Work::new(start), start + Duration::from_secs(1));
        [modest, hog].into_iter().for_each(|link| work.link_up(link, start));
        let served = (0..1000).take_while(|_| (work.allows(hog, now), work.charge(hog, now, 1_000_000)).0).count();
        assert_eq!(served, 31);
        work.link_up(reborn, now);
        assert_eq!([modest, hog, reborn].map(|link| work.allows(link, now)), [true, false, false]);
        work.refund(hog, 2000);
        assert!(work.allows(hog, now));
    }
}
