//! Who may subscribe to a listener.
//!
//! 1. It has ten slots. A downstream peer that does not listen takes two, since it needs every body and a listener
//!    only some. Beyond that only those get in who insist, having found no slot nearly as good elsewhere.
//! 2. Subscribing brings a rewind, which is much for one small message. So a peer may do it only once a second.
//! 3. Each downstream peer hears something at least every [`QUIET_INTERVAL`], so it can tell a dead peer from a lull.

use std::collections::BTreeMap;
use std::time::Duration;

use super::stream::QUIET_INTERVAL;
use crate::{Instant, LinkId};

pub(super) const SLOTS: u8 = 10;
const SUBSCRIPTION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Downstream {
    peers: BTreeMap<LinkId, Subscription>,
    /// Those that have just subscribed, whether or not they still are.
    subscribed_at: BTreeMap<LinkId, Instant>,
    /// When every peer had last been sent something.
    kept_alive_at: Instant,
}

struct Subscription {
    slots: u8,
    /// Since the last round of keep-alives.
    is_spoken_to: bool,
}

/// How many slots a node takes at its upstream peer.
pub(super) fn slots_for(listens: bool) -> u8 {
    if listens { 1 } else { 2 }
}

impl Downstream {
    /// Returns whether there was room.
    pub fn subscribe(&mut self, now: Instant, link: LinkId, listens: bool, insists: bool, peers_max: usize) -> bool {
        self.subscribed_at.retain(|_, at| now - *at < SUBSCRIPTION_INTERVAL);
        let slots = slots_for(listens);
        let fits = insists || self.slots_taken() + slots <= SLOTS;
        let is_taken = fits && self.peers.len() < peers_max && !self.subscribed_at.contains_key(&link);
        if is_taken {
            self.subscribed_at.insert(link, now);
            self.peers.insert(link, Subscription { slots, is_spoken_to: false });
        }
        is_taken
    }

    pub fn unsubscribe(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    pub fn contains(&self, link: LinkId) -> bool {
        self.peers.contains_key(&link)
    }

    pub fn links(&self) -> impl ExactSizeIterator<Item = LinkId> {
        self.peers.keys().copied()
    }

    pub fn slots_taken(&self) -> u8 {
        self.peers.values().fold(0, |sum: u8, peer| sum.saturating_add(peer.slots)).min(100)
    }

    /// A peer has been sent part of the flood.
    pub fn spoke_to(&mut self, link: LinkId) {
        self.peers.entry(link).and_modify(|peer| peer.is_spoken_to = true);
    }

    /// Returns the peers that need a keep-alive now, if the next chance comes only after `wait`.
    pub fn keep_alive(&mut self, now: Instant, wait: Duration) -> Vec<LinkId> {
        if now + wait - self.kept_alive_at <= QUIET_INTERVAL {
            return Vec::new();
        }
        self.kept_alive_at = now;
        let is_spoken_to = |peer: &mut Subscription| std::mem::take(&mut peer.is_spoken_to);
        self.peers.iter_mut().filter_map(|(&link, peer)| (!is_spoken_to(peer)).then_some(link)).collect()
    }
}

#[cfg(test)]
mod tests;
