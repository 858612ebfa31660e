//! How fast inbound handshakes may begin. Each costs the relay's thread four Diffie-Hellman operations, and the dialler
//! nothing but 32 bytes of noise.

use governor::clock::Clock;
use governor::middleware::NoOpMiddleware;
use governor::state::{InMemoryState, NotKeyed};
use governor::{Quota, RateLimiter};
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::time::Duration;
use tidewire_protocol::is_local;

/// Enough to refill a listener at once after a partition, and then 400 a second.
const FOR_ALL: Quota = Quota::per_second(NonZeroU32::new(400).unwrap()).allow_burst(NonZeroU32::new(256).unwrap());
/// Enough for a few dozen nodes behind one NAT.
const FOR_EACH: Quota = Quota::per_second(NonZeroU32::new(4).unwrap()).allow_burst(NonZeroU32::new(32).unwrap());
/// Sources share these by a secret hash, so there is no table to overflow.
const BUCKETS: usize = 1024;

type Limiter<C> = RateLimiter<NotKeyed, InMemoryState, C, NoOpMiddleware<<C as Clock>::Instant>>;

/// One rate limit for each source, so that no source can make the others wait, and one for all together.
pub(super) struct HandshakeLimit<C: Clock> {
    all: Limiter<C>,
    sources: Vec<Limiter<C>>,
    hasher: RandomState,
}

impl<C: Clock + Clone> HandshakeLimit<C> {
    pub fn new(clock: C) -> Self {
        let limiter = |quota| RateLimiter::direct_with_clock(quota, clock.clone());
        let sources = (0..BUCKETS).map(|_| limiter(FOR_EACH)).collect();
        Self { all: limiter(FOR_ALL), sources, hasher: RandomState::new() }
    }

    /// Counts a newcomer against its source's limit. A local source may be a proxy or a whole test network, and has none.
    pub fn allows(&self, source: IpAddr) -> bool {
        is_local(source) || self.sources[self.hasher.hash_one(source) as usize % BUCKETS].check().is_ok()
    }

    /// Counts a newcomer against the limit for all, or says how long to wait before asking again.
    pub fn take_turn(&self) -> Result<(), Duration> {
        self.all.check().map_err(|refusal| refusal.wait_time_from(self.all.clock().now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use governor::clock::FakeRelativeClock;

    #[test]
    fn one_source_is_refused_and_delays_nobody() {
        let (clock, greedy) = (FakeRelativeClock::default(), [192, 0, 2, 1].into());
        let limit = HandshakeLimit::new(clock.clone());
        let admit = |source| limit.allows(source) && limit.take_turn().is_ok();
        assert_eq!((0..10_000).filter(|_| admit(greedy)).count(), 32);
        assert!(admit([127, 0, 0, 1].into()));
        clock.advance(Duration::from_secs(1));
        assert_eq!((0..10_000).filter(|_| admit(greedy)).count(), 4);
    }

    #[test]
    fn a_crowd_is_let_in_at_a_steady_pace() {
        let clock = FakeRelativeClock::default();
        let limit = HandshakeLimit::new(clock.clone());
        for _ in 0..256 + 400 {
            assert!(limit.allows([10, 0, 0, 1].into()));
            while let Err(wait) = limit.take_turn() {
                clock.advance(wait);
            }
        }
        assert_eq!(Duration::from(clock.now()), Duration::from_secs(1));
    }
}
