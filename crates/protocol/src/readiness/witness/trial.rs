//! Covering a peer although no count or sample shows that it has more.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::Witness;
use crate::Instant;
use crate::readiness::lag;
use crate::readiness::record::OVERDUE;

/// Of the first of a hidden backlog, the peer is on trial, and has described its pool.
const TRIAL_BEGINS_WITHIN: Duration = Duration::from_secs(8);

/// A peer that links with a whole node is not covered, unless it turns out to have a backlog that nothing else shows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trial {
    NotYet,
    /// When a pull first brought an old stamp.
    DueFrom(Instant),
    UnderWay,
    Over,
}

impl Witness {
    /// A pull has brought a whole node something in this slice. If old stamps keep coming although no count or sample shows
    /// them, the peer's own are hidden among shared ones, so all stamps before `end` are opened. The late stamps that the flood
    /// misses look the same, but come promptly. So after the first time it takes one that `is_tardy`.
    pub(in crate::readiness) fn try_if_hiding(
        &mut self,
        now: Instant,
        (slice, present): (Slice, Slice),
        is_tardy: bool,
        end: Slice,
    ) {
        if !lag::is_old(slice, present) || self.is_binding || self.is_on_trial() {
            return;
        }
        if self.doubt > 0 {
            (self.may_hide, self.hiding_until) = (true, now + TRIAL_BEGINS_WITHIN);
        }
        if is_tardy || matches!(self.trial, Trial::DueFrom(at) if now - at >= OVERDUE) {
            self.begin_trial(now, end);
        } else if self.trial == Trial::NotYet {
            self.trial = Trial::DueFrom(now);
        }
    }

    pub(in crate::readiness) fn begin_trial(&mut self, now: Instant, end: Slice) {
        self.trial = Trial::UnderWay;
        self.reopen(now, end);
    }

    pub(in crate::readiness) fn is_on_trial(&self) -> bool {
        self.trial == Trial::UnderWay
    }
}
