//! How many bytes a supplier may owe: what it delivers in a round trip and a half, and a short queue.
//!
//! The rate is sampled with each get, as BBR does with each packet. Whatever is slowest sets it. A wait for a lost packet counts as no queue.

use std::time::Duration;

const FIRST: usize = 16 << 10;
/// Added whenever a window shrinks. So two that wait in the same queues come to be equal, as those of both directions of a link do.
const STEP: usize = 4 << 10;
const MAX: usize = 12 << 20;
const GROWTH_MAX: f64 = 8.0;
/// For how long a get may wait in queues. A busy processor gets to it late, however little has been asked for.
const QUEUE: Duration = Duration::from_millis(400);
/// The same where the flood waits behind it.
const QUEUE_BEFORE_FLOOD: Duration = Duration::from_millis(150);
/// The same, and the bytes that may be owed in any case, at a node that puts its backlog first.
pub(super) const WIDE: (Duration, usize) = (Duration::from_secs(1), 1 << 20);
/// No path is longer. A peer can answer late on purpose.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(1500);

pub(super) struct Window {
    pub bytes: usize,
    /// Every get so far has come in time.
    is_opening: bool,
    /// The quickest answer so far. The first came before the replay could make any queue.
    round_trip: Duration,
}

/// For how long a get may wait. If the peer `is_served` a backlog too, it does so in both directions.
pub(super) fn queue(carries_flood: bool, is_served: bool) -> Duration {
    if carries_flood { QUEUE_BEFORE_FLOOD * (1 + u32::from(is_served)) } else { QUEUE }
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: FIRST, is_opening: true, round_trip: ROUND_TRIP_MAX }
    }
}

impl Window {
    pub fn note_round_trip(&mut self, took: Duration) {
        self.round_trip = self.round_trip.min(took);
    }

    /// How long a get should take.
    pub fn target(&self, queue: Duration) -> Duration {
        self.round_trip * 3 / 2 + queue
    }

    /// A get took so long, in which time so many bytes came from its supplier.
    pub fn sample(&mut self, delivered: usize, took: Duration, queue: Duration) {
        self.note_round_trip(took);
        let (round_trip, target) = (self.round_trip, self.target(queue));
        // At first the path is empty when a get is asked for, so nothing comes for a round trip.
        let idle = if self.is_opening && took <= target { round_trip } else { Duration::ZERO };
        let factor = (target - idle).div_duration_f64(took.saturating_sub(idle)).min(GROWTH_MAX);
        let fitting = (delivered as f64 * factor) as usize;
        self.is_opening &= took <= target;
        self.bytes = if took <= target { fitting.max(self.bytes) } else { fitting.max(self.bytes / 2) + STEP }.min(MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how long gets queue in the end, on a line of so many bytes a second.
    fn queue(rate: f64, round_trip: Duration) -> Duration {
        let (mut window, mut took) = (Window::default(), Duration::ZERO);
        window.note_round_trip(round_trip);
        for _ in 0..8 {
            took = Duration::from_secs_f64(window.bytes as f64 / rate).max(round_trip);
            window.sample(window.bytes, took, QUEUE_BEFORE_FLOOD);
        }
        took - round_trip
    }

    #[test]
    fn it_fills_any_line_within_a_few_round_trips_and_leaves_a_short_queue() {
        for (rate, round_trip_ms) in [(125e3, 20), (125e3, 300), (12e6, 20), (6e6, 300)] {
            let round_trip = Duration::from_millis(round_trip_ms);
            let queue = queue(rate, round_trip);
            assert!(!queue.is_zero() && queue < round_trip / 2 + 2 * QUEUE_BEFORE_FLOOD, "{queue:?} at {rate} B/s");
        }
    }
}
