//! How long a peer takes to answer.

use std::time::Duration;

use crate::Instant;

/// A peer can answer late on purpose, so this bounds all the time and credit that it can gain that way.
const SMOOTHED_MAX: Duration = Duration::from_millis(1500);
/// The least sample is kept for so long, after which a path may have changed.
const LEAST_LIFE: Duration = Duration::from_secs(10);
/// Time for TCP to notice a lost packet and send it again, and for either process to wait for a core.
const TIMEOUT_BASE: Duration = Duration::from_millis(500);
const STANDING_QUEUE_FROM: Duration = Duration::from_millis(50);

/// After RFC 6298 and RFC 9002, but measured above TCP, so that it includes the queues at both ends.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct RoundTrip {
    smoothed: Duration,
    latest: Duration,
    least: Duration,
    least_at: Instant,
    shortest: Duration,
    /// What nearly all peers take. If this node's own line or processor has a queue, every answer waits in it.
    pub common: Duration,
    /// The answers of most peers queue, so the network is short of time or room, and the flood takes longer.
    pub are_queues_common: bool,
}

impl RoundTrip {
    pub fn new(now: Instant, first: Duration) -> Self {
        let smoothed = first.min(SMOOTHED_MAX);
        Self { smoothed, latest: first, least: first, least_at: now, shortest: first, ..Self::default() }
    }

    pub fn sample(&mut self, now: Instant, took: Duration) {
        self.smoothed = (self.smoothed * 3 + took.min(SMOOTHED_MAX)) / 4;
        (self.latest, self.shortest) = (took, self.shortest.min(took));
        if took <= self.least || now - self.least_at > LEAST_LIFE {
            (self.least, self.least_at) = (took.min(self.smoothed.max(self.least)), now);
        }
    }

    /// The length of the path, for choosing peers.
    pub fn least(&self) -> Duration {
        self.least
    }

    /// The least that it has ever been. A queue that stands for long does not pass for the path here.
    pub fn shortest(&self) -> Duration {
        self.shortest
    }

    /// What an answer usually takes, queues included.
    pub fn smoothed(&self) -> Duration {
        self.smoothed
    }

    pub fn latest(&self) -> Duration {
        self.latest
    }

    /// How long the last answer spent in queues.
    pub fn queue(&self) -> Duration {
        self.latest.saturating_sub(self.least)
    }

    /// Whether its last few answers have waited for longer than two idle nodes take to wake up.
    pub fn has_standing_queue(&self) -> bool {
        self.smoothed > self.least + STANDING_QUEUE_FROM
    }

    /// For how long an answer that took so long has queued, beyond what any may.
    pub fn queued(&self, took: Duration) -> Duration {
        const TOLERATED: Duration = Duration::from_millis(50);
        took.saturating_sub(self.least() * 3 / 2 + TOLERATED)
    }

    /// After so long, an answer is late.
    pub fn timeout(&self) -> Duration {
        TIMEOUT_BASE + 2 * self.smoothed.max(self.common)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_path_shows_at_once_in_the_timeout_and_later_in_the_least() {
        let (ms, at) = (Duration::from_millis, |seconds| Instant::from_start(Duration::from_secs(seconds)));
        let mut round_trip = RoundTrip::new(at(0), ms(100));
        (1..=10).for_each(|second| round_trip.sample(at(second), ms(700)));
        assert!(round_trip.timeout() > ms(1800));
        assert_eq!(round_trip.least(), ms(100));
        round_trip.sample(at(11), ms(700));
        assert!(round_trip.least() > ms(600));
    }

    #[test]
    fn answering_late_buys_only_so_much_time() {
        let mut round_trip = RoundTrip::new(Instant::default(), Duration::from_secs(60));
        (0..20).for_each(|_| round_trip.sample(Instant::default(), Duration::from_secs(60)));
        assert_eq!(round_trip.timeout(), TIMEOUT_BASE + 2 * SMOOTHED_MAX);
    }
}
