//! Whether pulls are working off a backlog, and so may yet bring the parents that orphans wait for.

use tidewire_transaction::Slice;

use crate::Instant;
use crate::measure::Rate;

/// Pulls that bring fewer in a second are no catch-up, however quiet the flood is.
const RATE_MIN: f64 = 200.0;

#[derive(Default)]
pub(super) struct CatchUp {
    /// Only what is admitted counts, since orphans are free to forge.
    admitted: Rate,
    oldest: Option<Slice>,
}

impl CatchUp {
    pub fn admitted(&mut self, now: Instant, slice: Slice, count: usize) {
        self.admitted.add(now, count);
        self.oldest = Some(self.oldest.map_or(slice, |oldest| oldest.min(slice)));
    }

    /// The oldest slice that has gained since the last call, if pulls are outrunning a flood of so many a second.
    pub fn take_position(&mut self, now: Instant, flood_rate: f64) -> Option<Slice> {
        self.oldest.take().filter(|_| self.admitted.per_second(now) > flood_rate.max(RATE_MIN))
    }
}
