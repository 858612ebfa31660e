//! What the driver is told of how the node is doing.

use tidewire_transaction::Slice;

use super::Relay;
use crate::holdings::Latecomers;
use crate::{Busy, PeerStatus, Pool, Status};

impl<P: Pool> Relay<P> {
    /// How the node is doing, as of the last input.
    pub fn status(&self) -> Status {
        let peers = self.links.iter().map(|(link, peer)| PeerStatus {
            link,
            dialled: peer.link.dialled.clone(),
            is_pinned: self.links.is_pinned(&peer.link),
            round_trip: peer.round_trip().smoothed(),
            is_upstream: self.flood.is_upstream(link),
            is_downstream: self.flood.is_downstream(link),
            is_unverified_peer: self.repair.is_unverified_peer(link),
        });
        let unproven = self.repair.unproven().map(|it| it.within(self.holdings.span()));
        Status {
            peers: peers.collect(),
            known_addresses: self.links.known_addresses(),
            missing_pins: self.links.missing_pins(),
            is_reachable: self.links.is_reachable(),
            backlog: self.repair.backlog(self.context.now, &self.links),
            // A node that is wrong about the time may be leaving out, or turning down, what its peers hold.
            caught_up: self.repair.is_caught_up()
                && self.clock.refutation().is_none()
                && self.holdings.latecomers.as_ref().is_none_or(Latecomers::is_empty),
            is_resuming: self.repair.is_resuming(),
            unverified_before_ms: self.repair.unverified_before().map(Slice::start_ms),
            unproven_ms: unproven.map_or(0..0, |it| it.start.start_ms()..it.end.start_ms()),
            unpaid_before_ms: self.repair.unpaid_before().start_ms(),
            busy: self.busy(),
            unbroadcast: self.flood.first_hop().unbroadcast(),
            orphan_bytes: self.holdings.orphans.size(),
            downloads: self.links.iter().map(|(_, peer)| peer.flood.owed + peer.repair.owed).sum(),
            clock_ahead_ms: self.clock.ahead_ms(),
            inbound_clock_ahead_ms: self.clock.ahead_of_inbound_ms(),
        }
    }

    /// Why its wall clock is not to be believed, if there is evidence against it.
    pub fn clock_refutation(&self) -> Option<Busy> {
        self.clock.refutation()
    }

    /// Whether its present peers agree with this reading of the wall clock, and nothing is against it.
    pub fn is_clock_borne_out(&self, now: crate::Now) -> bool {
        self.clock.is_borne_out(now)
    }

    /// How far the wall clock is behind, by the node's own past or its outbound peers.
    pub fn clock_lag_ms(&self) -> u64 {
        self.clock.known_lag_ms()
    }
}
