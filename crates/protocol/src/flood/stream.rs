//! What a listener passes on, and when.
//!
//! 1. All that the flood brings goes, in batches, to each *neighbour* that is not known to have it: each downstream peer,
//!    and each upstream one. Links between listeners thus work both ways, which is what lets the flood reach the old
//!    nodes of a network from its young ones.
//! 2. A new neighbour is first told of the last two seconds, so changing neighbours loses nothing. That is the *rewind*.

use std::collections::VecDeque;
use std::time::Duration;

use super::outbox::{Batch, Item};
use crate::Instant;
use crate::wire::SHORT_IDS_MAX;

/// A downstream peer hears something at least this often, and no batch waits longer.
pub(super) const QUIET_INTERVAL: Duration = Duration::from_millis(200);
/// A batch costs some 60 bytes, whatever is in it. So one with fewer than this waits for more.
const BATCH_WORTH_SENDING: usize = 24;
/// Longer than it takes to notice that an upstream peer has fallen silent, and to subscribe to another.
const REWIND: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Stream {
    pending: Vec<Item>,
    flushed_at: Instant,
    recent: VecDeque<(Instant, Batch)>,
}

impl Stream {
    pub fn add(&mut self, item: Item) {
        self.pending.push(item);
    }

    pub fn deadline(&self, batch_interval: Duration) -> Instant {
        let is_worth_sending = self.pending.len() >= BATCH_WORTH_SENDING;
        // After a lull there is no reason to expect more, so nothing is gained by waiting.
        let sent_at = self.recent.back().map_or(Instant::default(), |(at, _)| *at);
        let since = if self.pending.is_empty() { self.flushed_at } else { sent_at };
        since + if is_worth_sending { batch_interval } else { QUIET_INTERVAL.max(batch_interval) }
    }

    /// Closes the batches that have been collected.
    pub fn flush(&mut self, now: Instant) -> Vec<Batch> {
        let batches: Vec<_> = self.pending.chunks(SHORT_IDS_MAX).map(Batch::from).collect();
        self.pending.clear();
        self.recent.extend(batches.iter().map(|batch| (now, batch.clone())));
        while self.recent.pop_front_if(|(at, _)| now - *at > REWIND).is_some() {}
        self.flushed_at = now;
        batches
    }

    /// What a new neighbour is told of first.
    pub fn rewind(&self) -> Vec<Batch> {
        self.recent.iter().map(|(_, batch)| batch.clone()).collect()
    }
}

#[cfg(test)]
mod tests;
