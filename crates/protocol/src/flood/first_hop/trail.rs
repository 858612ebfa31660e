//! How much clients have submitted, and since where in the pool. Positions themselves leap from one file to the next.

use std::collections::VecDeque;
use std::time::Duration;
use tidewire_transaction::Entry;

use crate::Instant;
use crate::measure::Rate;

/// A quarter of an hour is remembered.
const MARK_EVERY: Duration = Duration::from_millis(250);
const MARKS_MAX: usize = 3600;

#[derive(Default)]
pub(super) struct Trail {
    /// The position of the last submission, and the bytes of all up to there.
    end: (u64, u64),
    marks: VecDeque<(u64, u64)>,
    marked_at: Instant,
    /// How many there have lately been, and since the last tick.
    rate: Rate,
    fresh: usize,
}

impl Trail {
    pub fn add(&mut self, entry: &Entry) {
        (self.end, self.fresh) = ((entry.position, self.end.1 + u64::from(entry.size)), self.fresh + 1);
    }

    pub fn tick(&mut self, now: Instant) {
        self.rate.add(now, std::mem::take(&mut self.fresh));
        if now - self.marked_at >= MARK_EVERY && self.marks.back() != Some(&self.end) {
            self.marks.push_back(self.end);
            self.marks.drain(..self.marks.len().saturating_sub(MARKS_MAX));
            self.marked_at = now;
        }
    }

    pub fn bytes_since(&self, position: u64) -> u64 {
        let before = self.marks.partition_point(|&(at, _)| at < position).saturating_sub(1);
        self.end.1 - self.marks.get(before).map_or(0, |&(_, bytes)| bytes)
    }

    pub fn per_second(&self, now: Instant) -> f64 {
        self.rate.per_second(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewire_transaction::Transaction;

    #[test]
    fn a_leap_of_the_positions_adds_no_bytes() {
        let (mut trail, id) = (Trail::default(), *Transaction::new(0, &[], &[0]).unwrap().id());
        for (second, position) in (1..).zip([10, 20, 1 << 40]) {
            trail.add(&Entry { id, position, size: 100 });
            trail.tick(Instant::from_start(Duration::from_secs(second)));
        }
        assert_eq!([20, 1 << 40, u64::MAX].map(|position| trail.bytes_since(position)), [200, 100, 0]);
    }
}
