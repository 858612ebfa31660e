//! Noticing the end of a partition that has outlasted a `ttl`, in which payments may have come and gone on the other side.
//!
//! The sign is a listener that could not be reached for so long, and has been running all the while. Other paths may have
//! joined the two sides, but the node cannot know that, so its followers are warned.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_protocol::{Address, Instant};

/// A link is closed after so long without a word.
const SILENCE: Duration = Duration::from_secs(10);
/// Lost peers, seeds and pins are dialled far more often. Of any other address, two failures say nothing of the time between.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(120);
const ADDRESSES_MAX: usize = 1024;

/// When each address was first out of reach, and last.
#[derive(Default)]
pub(super) struct Outages(BTreeMap<Address, (Instant, Instant)>);

impl Outages {
    pub fn dial_failed(&mut self, now: Instant, address: &Address) {
        self.note(address, (now, now));
    }

    pub fn fell_silent(&mut self, now: Instant, address: &Address) {
        self.note(address, (now - SILENCE, now));
    }

    fn note(&mut self, address: &Address, (since, now): (Instant, Instant)) {
        if self.0.len() >= ADDRESSES_MAX {
            self.0.retain(|_, (_, last)| now - *last < FORGOTTEN_AFTER);
        }
        let since = self.take(now, address).unwrap_or(since);
        if self.0.len() < ADDRESSES_MAX {
            self.0.insert(address.clone(), (since, now));
        }
    }

    /// A listener has been reached that has been up for so long. Returns for how much of that it was out of reach.
    pub fn reached(&mut self, now: Instant, address: &Address, uptime: Duration) -> Duration {
        self.take(now, address).map_or(Duration::ZERO, |since| uptime.min(now - since))
    }

    fn take(&mut self, now: Instant, address: &Address) -> Option<Instant> {
        self.0.remove(address).filter(|&(_, last)| now - last < FORGOTTEN_AFTER).map(|(since, _)| since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W267.
    #[test]
    fn only_an_unbroken_outage_counts_and_only_while_its_peer_was_running() {
        let (address, seconds) = ("192.0.2.1:7400".parse().unwrap(), Duration::from_secs);
        for (interval, uptime, parted) in [(10, 9000, 7200), (10, 5, 5), (3600, 9000, 0)] {
            let (mut outages, at) = (Outages::default(), |second| Instant::from_start(seconds(second)));
            (0..=7200).step_by(interval).for_each(|second| outages.dial_failed(at(second), &address));
            assert_eq!(outages.reached(at(7200), &address, seconds(uptime)), seconds(parted));
            assert_eq!(outages.reached(at(7201), &address, seconds(uptime)), Duration::ZERO);
        }
    }
}
