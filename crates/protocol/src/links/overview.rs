//! What is known of all links together, so that a tick need not go through the inbound ones. A listener has a hundred, and each is
//! cold in the cache.

use std::time::Duration;

use super::{Links, SILENCE_MAX};
use crate::{Instant, LinkId};

/// A timeout hardly changes if the common round trip does by less.
const COMMON_STEP: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Overview {
    /// The places of the outbound ones among the peers.
    pub outbound: Vec<usize>,
    /// No link was last heard earlier.
    heard_since: Instant,
    /// What every peer's round trip has been told of the others'.
    common: Option<(Duration, bool)>,
    /// Some peer may be full, and some may have been told that this node is.
    pub may_have_full: bool,
    pub has_told_full: bool,
}

impl Links {
    /// One has come or gone.
    pub fn note_peers(&mut self) {
        let places = self.peers.values().enumerate().filter(|(_, peer)| peer.is_outbound());
        (self.overview.outbound, self.overview.common) = (places.map(|(place, _)| place).collect(), None);
    }

    /// A peer has said so by [`Message::Full`](crate::Message::Full).
    pub fn set_fullness(&mut self, link: LinkId, fullness: u8) {
        self.get_mut(link).into_iter().for_each(|peer| peer.fullness = fullness);
        self.overview.may_have_full = true;
    }

    pub(super) fn share_common_round_trip(&mut self) {
        let mut round_trips: Vec<_> = self.outbound().map(|(_, peer)| peer.round_trip().smoothed()).collect();
        round_trips.sort_unstable();
        let common = round_trips.get(round_trips.len() / 4).copied().unwrap_or_default();
        let queueing = self.outbound().filter(|(_, peer)| peer.round_trip().has_standing_queue()).count();
        let are_queues_common = 2 * queueing > round_trips.len();
        if self.overview.common.is_none_or(|old| old.0.abs_diff(common) > COMMON_STEP || old.1 != are_queues_common) {
            self.overview.common = Some((common, are_queues_common));
            for round_trip in self.peers.values_mut().map(|peer| &mut peer.link.round_trip) {
                (round_trip.common, round_trip.are_queues_common) = (common, are_queues_common);
            }
        }
    }

    /// Whether the answers of most outbound peers queue, and there are several.
    pub fn are_queues_common(&self) -> bool {
        self.outbound().nth(1).is_some_and(|(_, it)| it.round_trip().are_queues_common)
    }

    pub(super) fn dead(&mut self, now: Instant) -> Vec<LinkId> {
        if now - self.overview.heard_since <= SILENCE_MAX {
            return Vec::new();
        }
        self.overview.heard_since = self.all().map(|(_, link)| link.heard_at).min().unwrap_or(now);
        self.all().filter(|(_, link)| link.is_dead(now)).map(|(id, _)| id).collect()
    }
}
