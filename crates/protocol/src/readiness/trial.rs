//! Covering a peer although no count or sample shows that it has more.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::lag;
use super::record::OVERDUE;
use super::witness::Witness;
use crate::Instant;

/// Of the first of a hidden backlog, the peer is on trial, and has described its pool.
const TRIAL_BEGINS_WITHIN: Duration = Duration::from_secs(8);

/// A peer that links with a whole node is not covered, unless it turns out to have a backlog that nothing else shows.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Trial {
    #[default]
    NotYet,
    /// When a pull first brought an old stamp.
    DueFrom(Instant),
    UnderWay,
    Over,
}

impl Trial {
    pub fn is_under_way(self) -> bool {
        self == Self::UnderWay
    }
}

impl Witness {
    /// A pull has brought a whole node something in this slice. If old stamps keep coming although no count or sample shows
    /// them, the peer's own are hidden among shared ones, so all stamps before `end` are opened. The late stamps that the flood
    /// misses look the same, but come promptly. So after the first time it takes one that `is_tardy`.
    pub fn try_if_hiding(&mut self, now: Instant, (slice, present): (Slice, Slice), is_tardy: bool, end: Slice) {
        if !lag::is_old(slice, present) || self.is_binding || self.trial.is_under_way() {
            return;
        }
        if self.doubt > 0 {
            self.hiding_until = Some(now + TRIAL_BEGINS_WITHIN);
        }
        if is_tardy || matches!(self.trial, Trial::DueFrom(at) if now - at >= OVERDUE) {
            self.begin_trial(now, end);
        } else if self.trial == Trial::NotYet {
            self.trial = Trial::DueFrom(now);
        }
    }

    pub fn begin_trial(&mut self, now: Instant, end: Slice) {
        self.trial = Trial::UnderWay;
        self.reopen(now, end);
    }
}
