//! What a listener passes on, and when.
//!
//! 1. All that the flood brings goes, in batches, to each *neighbour* that is not known to have it: each downstream peer,
//!    and each upstream one. Links between listeners thus work both ways, which is what lets the flood reach the old
//!    nodes of a network from its young ones.
//! 2. A new neighbour is first told of the last two seconds, so changing neighbours loses nothing. That is the *rewind*.
//! 3. A pull can overtake the flood, which must not end there. So what was pulled is held back for a while, and passed on
//!    once a peer announces or pushes it.

use std::collections::VecDeque;
use std::time::Duration;

use super::outbox::{Batch, Item};
use crate::Instant;
use crate::measure::Rate;
use crate::types::range::SEEN_FOR;
use crate::wire::SHORT_IDS_MAX;

/// A downstream peer hears something at least this often, and no batch waits longer.
pub(super) const QUIET_INTERVAL: Duration = Duration::from_millis(200);
/// A batch costs some 60 bytes, whatever is in it. So one with fewer than this waits for more.
const BATCH_WORTH_SENDING: usize = 24;
/// Until so many would have come at the recent rate. Otherwise the last of a burst would crawl over every hop.
const BATCH_OVERDUE: f64 = 1.5 * BATCH_WORTH_SENDING as f64;
/// Longer than it takes to notice that an upstream peer has fallen silent, and to subscribe to another.
const REWIND: Duration = Duration::from_secs(2);
/// The newest batches that a rewind has at most. A peer keeps only 256 full ones waiting, and needs room for what follows.
const REWIND_BATCHES_MAX: usize = 224;
/// Neighbours that pulled it at the same time must still know it by its short ID.
const HELD_BACK_FOR: Duration = Duration::from_secs(SEEN_FOR.as_secs() / 2);
const HELD_BACK_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Stream {
    /// The wall clock, as of the last tick.
    pub unix_ms: u64,
    held_back: VecDeque<(Instant, Item)>,
    pending: Vec<Item>,
    flushed_at: Instant,
    rate: Rate,
    recent: VecDeque<(Instant, Batch)>,
}

impl Stream {
    pub fn add(&mut self, item: Item) {
        self.pending.push(item);
    }

    /// The repair has brought something that is to be passed on only if the flood does too.
    pub fn hold_back(&mut self, now: Instant, item: Item) {
        if self.held_back.len() == HELD_BACK_MAX {
            self.held_back.pop_front();
        }
        self.held_back.push_back((now, item));
    }

    /// Passes on what was held back and the flood has now brought.
    pub fn release(&mut self, now: Instant, is_flooded: impl Fn(&Item) -> bool) {
        self.held_back.retain(|&(at, item)| {
            let is_due = is_flooded(&item);
            self.pending.extend(is_due.then_some(item));
            !is_due && now - at < HELD_BACK_FOR
        });
    }

    pub fn deadline(&self, batch_interval: Duration) -> Instant {
        let longest = QUIET_INTERVAL.max(batch_interval);
        if self.pending.is_empty() {
            return self.flushed_at + longest;
        }
        // After a lull there is no reason to expect more, so nothing is gained by waiting.
        let sent_at = self.recent.back().map_or(Instant::default(), |(at, _)| *at);
        let wait = match self.pending.len() {
            BATCH_WORTH_SENDING.. => Duration::ZERO,
            // Nor is there once the usual traffic should have filled the batch.
            _ => Duration::from_secs_f64(BATCH_OVERDUE / (1.0 + self.rate.per_second(sent_at))),
        };
        sent_at + wait.clamp(batch_interval, longest)
    }

    /// Closes the batches that have been collected.
    pub fn flush(&mut self, now: Instant) -> Vec<Batch> {
        let batches: Vec<_> = self.pending.chunks(SHORT_IDS_MAX).map(Batch::from).collect();
        self.rate.add(now, self.pending.len());
        self.pending.clear();
        self.recent.extend(batches.iter().map(|batch| (now, batch.clone())));
        while self.recent.pop_front_if(|(at, _)| now - *at > REWIND).is_some() {}
        self.flushed_at = now;
        batches
    }

    /// What a new neighbour is told of first.
    ///
    /// Each rewind along a path makes a transaction later, until peers that had it on time have forgotten its short ID,
    /// and fetch it again. So stamps of about that age are left out. Older ones are from slow clocks, and new to all.
    pub fn rewind(&self) -> Vec<Batch> {
        let is_fading = |item: &Item| {
            let age = Duration::from_millis(self.unix_ms.saturating_sub(item.entry.id.created_ms));
            age.abs_diff(SEEN_FOR) < REWIND
        };
        let newest = self.recent.iter().skip(self.recent.len().saturating_sub(REWIND_BATCHES_MAX));
        newest.map(|(_, batch)| batch.iter().copied().filter(|item| !is_fading(item)).collect()).collect()
    }
}

#[cfg(test)]
mod tests;
