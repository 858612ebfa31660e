//! Whether something may be waiting beyond a full peer, which leaves all stamps [unproven](super::unproven).
//!
//! A circuit goes at its carrier's pace, and its far end is no witness. So that holds for a while once one has begun on a backlog.
//! It also holds beside a full peer that is of the last release or leads to one, since neither circuits nor questions get through.
//!
//! Anyone may dial in and bring a valid transaction now and then. So it is only for a peer that the node trusts, or for a large one.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::Readiness;
use crate::measure::Rate;
use crate::{Instant, LinkId, SliceRange};

/// Longer than the pause between two deliveries along the longest row.
const AWAITED_FOR: Duration = Duration::from_secs(20);
/// As for any stranger, 100 a second are a backlog.
const BACKLOG_FROM: f64 = 500.0;
const BACKLOG_MEMORY: Duration = Duration::from_secs(5);
/// Fewer cross in a few round trips, and may be no more than a batch that the flood has missed.
const SURPLUS_FROM: f64 = 32.0;

pub(super) struct Uncrossed {
    until: Option<Instant>,
    crossed: Rate,
}

impl Default for Uncrossed {
    fn default() -> Self {
        Self { until: None, crossed: Rate::new(BACKLOG_MEMORY) }
    }
}

impl Uncrossed {
    pub fn tick(&mut self, now: Instant) {
        self.until.take_if(|until| now >= *until);
    }
}

impl Readiness {
    /// Something has been admitted that came through this full peer. Its far end has so many more, or it `is_tardy` if it has
    /// been long in coming.
    pub fn crossed(&mut self, now: Instant, link: LinkId, surplus: f64, is_tardy: bool) {
        self.uncrossed.crossed.add(now, 1);
        if self.uncrossed.crossed.count(now) > BACKLOG_FROM {
            self.uncrossed.until = Some(now + AWAITED_FOR);
        } else if surplus >= SURPLUS_FROM || is_tardy {
            self.may_be_beyond(now, link);
        }
    }

    /// Something may lie beyond this full peer.
    pub fn may_be_beyond(&mut self, now: Instant, link: LinkId) {
        if self.is_trusted(link) && !self.witnesses[&link].is_bypassed() {
            self.uncrossed.until = Some(now + AWAITED_FOR);
        }
    }

    pub(super) fn uncrossed(&self) -> Option<SliceRange> {
        self.uncrossed.until.map(|_| SliceRange { start: Slice(0), end: self.latest_stamp() })
    }
}
