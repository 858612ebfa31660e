//! Which peers have kept clients waiting for too long.
//!
//! No absence is reported over a linked peer's head. So one that keeps its link alive, and never answers in time, has to lose it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Instant, LinkId};

/// For how long clients may wait for a peer in vain, with no timely answer in between. That is as long as a heal may take.
pub(crate) const LATE_FOR_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Lateness {
    /// For how long each peer has been waited for, and until when.
    waits: BTreeMap<LinkId, (Duration, Instant)>,
}

impl Lateness {
    /// Clients have `waited` for these `late` peers. If more are late than `prompt`, the cause may be the node's own.
    pub fn note(&mut self, now: Instant, waited: Duration, late: &[LinkId], prompt: &[LinkId]) {
        prompt.iter().for_each(|&link| self.forget(link));
        for &link in late.iter().filter(|_| late.len() <= prompt.len()) {
            // Waits that overlap count once.
            let total = self.waits.get(&link).map_or(waited, |&(total, until)| total + waited.min(now - until));
            self.waits.insert(link, (total, now));
        }
    }

    pub fn forget(&mut self, link: LinkId) {
        self.waits.remove(&link);
    }

    /// Those that have had their time. One that keeps its link starts afresh.
    pub fn take_overdue(&mut self) -> Vec<LinkId> {
        self.waits.extract_if(.., |_, (total, _)| *total >= LATE_FOR_MAX).map(|(link, _)| link).collect()
    }
}
