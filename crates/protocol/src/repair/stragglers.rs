//! Small differences that the flood is about to mend by itself.
//!
//! A child waits for its parent at the node that takes it in, so it sets out a flood's time after its stamp, and its own
//! child twice that. The larger the network, the more of them are still spreading when their slices have settled. Every
//! peer that is a moment ahead then holds a few more, and trading with each would cost a listener a tenth of its overhead.
//! So a stretch in which such **stragglers** are landing is traded once, which finds any miss, and then left until they stop.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::SMALL_REPAIR_MAX;
use super::leads::Lead;
use crate::Instant;
use crate::stretch::BEAT;
use crate::wire::Zone;

/// A peer may be about this far ahead in the flood.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);
/// How much has to have settled since the last trade for the newest zone to be worth another survey.
const NEWS_MIN: u64 = BEAT / 2;

#[derive(Default)]
pub(super) struct Stragglers {
    /// When one last landed in each slice. They are fresh, so the slices are few.
    landed_at: BTreeMap<Slice, Instant>,
    /// How far into the newest zone the node has traded.
    traded_until: u64,
}

impl Stragglers {
    pub fn landed(&mut self, slice: Slice, now: Instant) {
        self.landed_at.insert(slice, now);
    }

    pub fn traded(&mut self, lead: &Lead) {
        if lead.place.zone == Zone::Newest && lead.is_credible() {
            self.traded_until = self.traded_until.max(lead.stretch.end.0);
        }
    }

    /// Whether they account for a lead, so that it need not be followed.
    pub fn explain(&self, lead: &Lead) -> bool {
        let news = lead.stretch.end.0.saturating_sub(self.traded_until);
        lead.place.zone == Zone::Newest
            && lead.gap.lacking() <= SMALL_REPAIR_MAX as u64
            && (news == 0 || lead.place.is_whole && news < NEWS_MIN)
            && self.landed_at.range(lead.stretch.start..lead.stretch.end).next().is_some()
    }

    pub fn tick(&mut self, now: Instant) {
        self.landed_at.retain(|_, at| now - *at < REMEMBERED_FOR);
    }
}
