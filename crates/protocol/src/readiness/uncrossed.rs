//! The stamps of which something may be waiting beyond a full peer.
//!
//! A full peer's [ferry](crate::repair::ferry) brings only what has no other way to the node. It goes oldest first, and at its
//! own pace. So once it has brought something, the stamps from there on are [unproven](super::unproven) for a while.
//! Anyone may dial in and bring a valid transaction now and then, so that is only for a peer that the node trusts.

use std::collections::VecDeque;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::Readiness;
use crate::{Instant, LinkId, SliceRange};

/// Longer than the pause between two crossings of the longest row.
const AWAITED_FOR: Duration = Duration::from_secs(20);

/// From which stamp on, and until when. Both ascend.
#[derive(Default)]
pub(super) struct Uncrossed(VecDeque<(Slice, Instant)>);

impl Uncrossed {
    pub fn tick(&mut self, now: Instant) {
        while self.0.pop_front_if(|(_, until)| now >= *until).is_some() {}
    }
}

impl Readiness {
    /// Something that is stamped `from` then on may lie beyond a full peer.
    pub fn may_be_beyond(&mut self, now: Instant, link: LinkId, from: Slice) {
        if self.is_trusted(link) && !self.witnesses[&link].is_bypassed() {
            let Uncrossed(awaited) = &mut self.uncrossed;
            while awaited.pop_back_if(|(later, _)| *later >= from).is_some() {}
            awaited.push_back((from, now + AWAITED_FOR));
        }
    }

    pub(super) fn uncrossed(&self) -> Option<SliceRange> {
        self.uncrossed.0.front().map(|&(start, _)| SliceRange { start, end: self.latest_stamp().max(start.next()) })
    }
}
