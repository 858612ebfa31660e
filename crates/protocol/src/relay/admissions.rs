//! Telling the other machines of what has just been admitted.

use std::time::Duration;
use tidewire_transaction::Entry;

use super::{FRESH_FOR_MS, Relay};
use crate::holdings::Source;
use crate::intake::Admission;
use crate::{Instant, Pool};

impl<P: Pool> Relay<P> {
    pub(super) fn spread_admissions(&mut self) {
        if self.intake.admitted.is_empty() {
            return;
        }
        let (now, now_ms, band) = (self.node.context.now, self.node.clock.unix_ms(), self.bounds().band());
        // A second longer than this node gives the flood, since its peers may be further from the source.
        let flood_ends_at = now + self.settling.delay() + Duration::from_secs(1);
        let mut admitted = std::mem::take(&mut self.intake.admitted);
        for Admission { entry, source } in admitted.drain(..) {
            // What is dated in the future has no age.
            let age_ms = now_ms.checked_sub(entry.id.created_ms);
            let is_in_band = band.contains(entry.id.slice());
            let is_stuffed = !is_in_band && self.node.holdings.is_stuffed(entry.id.slice());
            self.announcer.admitted(&self.node.context, entry, source, age_ms.map(Duration::from_millis), is_stuffed);
            self.note_source(&entry, source, age_ms);
            self.hold_feeds_to_account(source, age_ms);
            if !is_in_band {
                self.node.holdings.unsettled(entry.id.slice());
            }
            if !is_in_band && source.is_spreading() && self.node.context.config.feeds > 0 {
                self.note_latecomer(&entry, source, age_ms, flood_ends_at);
            } else {
                self.seeker.admitted(now, false);
            }
        }
        // The list is handed back for its memory.
        self.intake.admitted = admitted;
    }

    /// Keeps up what the machines know of each way in which transactions come.
    fn note_source(&mut self, entry: &Entry, source: Source, age_ms: Option<u64>) {
        self.settling.admitted();
        match (source, age_ms) {
            (Source::Client, _) => {
                let short_id = self.node.holdings.naming.short_id(&entry.id);
                self.requester.arrived(&self.node, short_id, source);
            }
            (Source::Flood(link), Some(age_ms)) if self.feeds.is_feed(link) => self.settling.fed(age_ms),
            (Source::CatchUp(_), _) => {
                self.probes.caught_up_on_some(self.node.context.now);
                self.readiness.caught_up_on_one();
            }
            _ => {}
        }
        if source.is_flooding() {
            self.node.scale.flooded();
        } else if let Some(age_ms) = age_ms {
            self.readiness.gained(Duration::from_millis(age_ms));
        }
    }

    /// Feeds are judged by all that peers flood, and by whatever fresh comes another way.
    fn hold_feeds_to_account(&mut self, source: Source, age_ms: Option<u64>) {
        let was_announced = match source {
            Source::Client => return,
            Source::Flood(_) => true,
            _ if !is_fresh(age_ms) => return,
            // What a feed sends in another's place, when that one has failed, it had announced too.
            Source::Repair(link) => self.feeds.is_feed(link),
            Source::Mention(_) | Source::CatchUp(_) => false,
        };
        self.feeds.supplied(was_announced, self.node.context.now - Duration::from_millis(age_ms.unwrap_or(0)));
    }

    /// A transaction is still spreading, though its date is outside the band that is left to the flood.
    fn note_latecomer(&mut self, entry: &Entry, source: Source, age_ms: Option<u64>, flood_ends_at: Instant) {
        // Wrong clocks have to be searched among. What is older than any clock explains is an attacker's doing.
        let error_max_ms = self.node.context.config.lifetime.max_clock_error_ms.saturating_mul(2);
        let is_misdated = source.is_flooding() && age_ms.is_none_or(|age| age <= error_max_ms.max(FRESH_FOR_MS));
        self.seeker.admitted(self.node.context.now, is_misdated);
        // One that is fresh is not from a wrong clock. It set out late or the flood limps, and the repair must not wait for that.
        if is_fresh(age_ms) {
            self.seeker.straggler_came(self.node.context.now, entry.id.slice());
        } else {
            self.node.holdings.hold_back(entry, flood_ends_at);
        }
    }
}

fn is_fresh(age_ms: Option<u64>) -> bool {
    age_ms.is_some_and(|age| age < FRESH_FOR_MS)
}
