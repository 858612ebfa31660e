//! How many bytes a supplier may owe: what it delivers in a round trip and a half, and a short queue.
//!
//! The rate is sampled with each chunk, as BBR does with each packet. Whatever is slowest sets it.

use std::time::Duration;

const FIRST: usize = 32 << 10;
/// Added whenever a window shrinks. So two that wait in the same queues come to be equal, as those of both directions of a link do.
const STEP: usize = 4 << 10;
const MAX: usize = 4 << 20;
/// The bytes a second that each supplier of chains can deliver on any path. Four fill a line of 130 Mbit/s.
const RATE_WITH_CHAINS: f64 = 4e6;
const GROWTH_MAX: f64 = 8.0;
/// For how long a chunk may wait in queues. A busy processor gets to it late, however little has been asked for.
const QUEUE: Duration = Duration::from_millis(400);
/// The same where the flood waits behind it.
const QUEUE_BEFORE_FLOOD: Duration = Duration::from_millis(150);
/// No path is longer. A peer can answer late on purpose.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(1500);

pub(super) struct Window {
    pub bytes: usize,
    /// It may owe so many, however long they take.
    pub floor: usize,
    /// Every chunk so far has come in time.
    is_opening: bool,
    /// The quickest answer of this stream. The first came before the stream could make any queue.
    round_trip: Duration,
}

/// For how long a chunk may wait. If the peer `is_served` a backlog too, it does so in both directions.
pub(super) fn queue(carries_flood: bool, is_served: bool) -> Duration {
    if carries_flood { QUEUE_BEFORE_FLOOD * (1 + u32::from(is_served)) } else { QUEUE }
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: FIRST, floor: 0, is_opening: true, round_trip: ROUND_TRIP_MAX }
    }
}

impl Window {
    pub fn note_round_trip(&mut self, took: Duration) {
        self.round_trip = self.round_trip.min(took);
    }

    /// How long a chunk should take.
    pub fn target(&self, queue: Duration) -> Duration {
        self.round_trip * 3 / 2 + queue
    }

    /// A chunk took so long, in which time so many bytes came from its supplier.
    pub fn sample(&mut self, delivered: usize, took: Duration, queue: Duration) {
        self.note_round_trip(took);
        let (round_trip, target) = (self.round_trip, self.target(queue));
        // At first the path is empty when a chunk is asked for, so nothing comes for a round trip.
        let idle = if self.is_opening && took <= target { round_trip } else { Duration::ZERO };
        let factor = (target - idle).div_duration_f64(took.saturating_sub(idle)).min(GROWTH_MAX);
        let fitting = (delivered as f64 * factor) as usize;
        self.is_opening &= took <= target;
        self.bytes = if took <= target { fitting.max(self.bytes) } else { fitting.max(self.bytes / 2) + STEP }.min(MAX);
    }

    /// A node that waits for a processor reads in bursts, which pass for a fast line. All that is newer may wait for one chunk.
    pub fn spare_processor(&mut self) {
        self.bytes = self.bytes.min(MAX / 8);
    }

    /// Suppliers that wait for a processor send in bursts too. With chains, the others then stand still behind a wide window.
    pub fn spare_children(&mut self) {
        self.bytes = self.bytes.min(MAX / 8 + (RATE_WITH_CHAINS * self.round_trip.as_secs_f64()) as usize);
    }

    /// By which suppliers are ranked. One that has not met its limit yet gets the benefit of the doubt.
    pub fn delivery_rate(&self) -> usize {
        if self.is_opening { (4 * self.bytes).min(MAX) } else { self.bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how long chunks queue in the end, on a line of so many bytes a second.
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
