//! What a listener passes on, and to whom.
//!
//! 1. All that the flood brings goes, in batches, to each subscriber and each upstream peer that is not known to have
//!    it. Links between listeners thus work both ways, which is what lets the flood reach the old nodes of a network
//!    from its young ones.
//! 2. A new neighbour is first told of the last two seconds, so changing neighbours loses nothing. That is much for one
//!    small message to bring, so a peer may subscribe only once a second.
//! 3. A node has ten places. A subscriber that does not listen takes two, since it needs every body and a listener only
//!    some. Beyond that only those get in who have found no place elsewhere.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::outbox::{Batch, Item};
use crate::wire::SHORT_IDS_MAX;
use crate::{Instant, LinkId};

pub(super) const PLACES: u8 = 10;
/// A subscriber hears something at least this often, and no batch waits longer.
pub(super) const QUIET_INTERVAL: Duration = Duration::from_millis(200);
/// A batch costs some 60 bytes, whatever is in it. So one with fewer than this waits for more.
const BATCH_WORTH_SENDING: usize = 24;
/// Longer than it takes to notice that an upstream peer has fallen silent, and to subscribe to another.
const REWIND: Duration = Duration::from_secs(2);
const SUBSCRIPTION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Stream {
    pending: Vec<Item>,
    flushed_at: Instant,
 pub closed: f64, pub standing: BTreeMap<LinkId, Instant>,
    pub added_at: Instant,
    rate: crate::measure::Rate,
    recent: VecDeque<(Instant, Batch)>,
    /// With the places that each takes.
    subscribers: BTreeMap<LinkId, u8>,
    /// Those that have just subscribed, whether or not they still are.
    subscribed_at: BTreeMap<LinkId, Instant>,
}

/// How many places a node takes at its upstream peer.
pub(super) fn places_for(listens: bool) -> u8 {
    if listens { 1 } else { 2 }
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
        let mut slow = QUIET_INTERVAL.max(batch_interval);
        if knob!("rate", 0) > 0.0 && !self.pending.is_empty() {
            slow = slow.min(Duration::from_secs_f64(knob!("rate", 0) * BATCH_WORTH_SENDING as f64 / (1.0 + self.rate.per_second(sent_at)))).max(batch_interval);
        }
        let interval = if is_worth_sending { batch_interval } else { slow };
        let slack = interval.mul_f64(knob!("slack", 0));
        if self.added_at >= since + (interval - slack) { self.added_at } else { since + interval + slack.mul_f64(knob!("late", 1)) }
    }

    /// Closes the batches that have been collected.
    pub fn flush(&mut self, now: Instant) -> Vec<Batch> {
        let batches: Vec<_> = self.pending.chunks(SHORT_IDS_MAX).map(Batch::from).collect();
        self.rate.add(now, self.pending.len());
        self.pending.clear();
        self.recent.extend(batches.iter().map(|batch| (now, batch.clone())));
        while self.recent.pop_front_if(|(at, _)| now - *at > REWIND).is_some() {}
        self.subscribed_at.retain(|_, at| now - *at < SUBSCRIPTION_INTERVAL);
        self.flushed_at = now;
        batches
    }

    /// What a new neighbour is told of first.
    pub fn rewind(&self) -> Vec<Batch> {
        self.recent.iter().map(|(_, batch)| batch.clone()).collect()
    }

    /// Returns whether there was room.
    pub fn subscribe(
        &mut self,
        now: Instant,
        link: LinkId,
        listens: bool,
        insists: bool,
        subscribers_max: usize,
    ) -> bool {
        let fits = insists || self.places_taken() + places_for(listens) <= PLACES;
        let is_taken = fits && self.subscribers.len() < subscribers_max && !self.subscribed_at.contains_key(&link);
        self.subscribed_at.extend(is_taken.then_some((link, now)));
        self.subscribers.extend(is_taken.then_some((link, places_for(listens))));
        is_taken
    }

    pub fn unsubscribe(&mut self, link: LinkId) {
        self.subscribers.remove(&link);
    }

    pub fn has_subscriber(&self, link: LinkId) -> bool {
        self.subscribers.contains_key(&link)
    }

    pub fn subscribers(&self) -> impl ExactSizeIterator<Item = LinkId> {
        self.subscribers.keys().copied()
    }

    pub fn places_taken(&self) -> u8 {
        self.subscribers.values().fold(self.closed as u8, |sum: u8, &places| sum.saturating_add(places)).min(100)
    }
}

#[cfg(test)]
mod tests;
