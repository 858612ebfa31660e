//! How fast inbound handshakes may begin. Each costs the relay's thread four Diffie-Hellman operations, and the dialler
//! nothing but 32 bytes of noise.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;
use tidewire_protocol::is_local;
use tokio::time::Instant;

/// Enough to refill a listener at once after a partition, and then 400 a second.
const FOR_ALL: Rate = Rate { interval: Duration::from_micros(2500), burst: 256 };
/// Enough for a few dozen nodes behind one NAT.
const FOR_EACH: Rate = Rate { interval: Duration::from_millis(250), burst: 32 };
/// Sources share these by a secret hash, so there is no table to overflow.
const BUCKETS: usize = 1024;

struct Rate {
    interval: Duration,
    burst: u32,
}

/// Keeps, for all and for each source, the time by which its handshakes so far will have been paid for.
pub(super) struct Turnstile {
    all: Instant,
    sources: Vec<Instant>,
    hasher: RandomState,
}

impl Turnstile {
    pub fn new(now: Instant) -> Self {
        Self { all: now, sources: vec![now; BUCKETS], hasher: RandomState::new() }
    }

    /// When a newcomer's handshake may begin, or `None` if its source is over its own limit. That way one source cannot
    /// make the others wait. A local one may be a proxy or a whole test network, and has no limit of its own.
    pub fn admit(&mut self, source: IpAddr, now: Instant) -> Option<Instant> {
        if !is_local(source) {
            let paid_at = &mut self.sources[self.hasher.hash_one(source) as usize % BUCKETS];
            if !FOR_EACH.wait(*paid_at, now).is_zero() {
                return None;
            }
            *paid_at = now.max(*paid_at) + FOR_EACH.interval;
        }
        let wait = FOR_ALL.wait(self.all, now);
        self.all = now.max(self.all) + FOR_ALL.interval;
        Some(now + wait)
    }
}

impl Rate {
    fn wait(&self, paid_at: Instant, now: Instant) -> Duration {
        (paid_at - now).saturating_sub(self.interval * (self.burst - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_source_is_refused_and_delays_nobody() {
        let (now, greedy) = (Instant::now(), [192, 0, 2, 1].into());
        let mut turnstile = Turnstile::new(now);
        assert_eq!((0..10_000).filter_map(|_| turnstile.admit(greedy, now)).count(), 32);
        assert_eq!(turnstile.admit([127, 0, 0, 1].into(), now), Some(now));
        assert_eq!((0..10_000).filter_map(|_| turnstile.admit(greedy, now + Duration::from_secs(1))).count(), 4);
    }

    #[test]
    fn a_crowd_is_let_in_at_a_steady_pace() {
        let now = Instant::now();
        let mut turnstile = Turnstile::new(now);
        let last = (0..256 + 400).map(|_| turnstile.admit([10, 0, 0, 1].into(), now)).last();
        assert_eq!(last, Some(Some(now + Duration::from_secs(1))));
    }
}
