//! The node at one moment, for those who ask how it is.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tidewire_protocol::{Counters, Event, PeerStatus, Status, Traffic};

use super::vitals::Totals;
use super::{Driver, LACKS_ANCESTORS};
use crate::ages::Ages;
use crate::status::{self, CatchUp, Recent};

/// The stamps of any more are still among the unproven ones.
const GAPS_MAX: usize = 256;

pub(crate) struct Snapshot {
    pub uptime: Duration,
    pub status: Status,
    pub counters: Counters,
    pub totals: Totals,
    /// Unlike those in the totals, these are final.
    pub deliveries: Ages,
    pub misdated: u64,
    pub dead_letters: u64,
    pub dead_letters_dropped: u64,
    pub recent: Recent,
    pub links: Vec<status::Link>,
    pub is_caught_up: bool,
    pub stands_alone: bool,
    /// The stamps of what its own pool may have lost.
    pub lost_ms: std::ops::Range<u64>,
    pub catch_up: Option<CatchUp>,
    pub busy: Option<String>,
    pub not_ready: Option<String>,
    pub budgets: crate::owner::Budgets,
}

impl Driver {
    pub(super) fn snapshot(&self) -> Snapshot {
        let (mut status, shortage, totals) = (self.relay.status(), self.relay.pool().shortage(), self.totals());
        status.gaps.truncate(GAPS_MAX);
        let lacks_ancestors = || (!self.network.bodies.has_all_ancestors()).then(|| LACKS_ANCESTORS.into());
        let (dead_letters, dead_letters_dropped) = self.relay.pool().pledge.dead_letters();
        Snapshot {
            uptime: self.clocks.start.elapsed(),
            counters: self.relay.counters().clone(),
            totals,
            deliveries: self.relay.pool().deliveries.settled,
            misdated: self.relay.pool().deliveries.misdated,
            dead_letters,
            dead_letters_dropped,
            recent: self.vitals.recent(totals),
            links: status.peers.iter().filter_map(|peer| self.describe(peer)).collect(),
            is_caught_up: status.completeness().is_ready() || self.vitals.stands_alone(),
            stands_alone: self.vitals.stands_alone(),
            lost_ms: self.relay.pool().lost_stamps(),
            catch_up: self.vitals.catch_up(&status, totals),
            busy: self.vitals.why_busy(&status, shortage),
            not_ready: self.vitals.why_not_ready(&status, shortage).or_else(lacks_ancestors),
            budgets: self
                .relay
                .pool()
                .warden
                .as_ref()
                .map(|it| it.budgets(self.clocks.now().unix_ms))
                .unwrap_or_default(),
            status,
        }
    }

    pub(super) fn check_vitals(&mut self) {
        self.relay.pool_mut().deliveries.tick(Instant::now());
        self.vitals.reads.look();
        if self.vitals.is_due() {
            self.vitals.check(&self.relay.status(), self.relay.pool().shortage(), self.totals());
            self.vitals.check_pool(self.network.bodies.forecast());
        }
    }

    fn totals(&self) -> Totals {
        let (counters, meter) = (self.relay.counters(), &self.network.meter);
        let transport = meter.transport_received.load(Relaxed);
        Totals {
            admitted: self.relay.pool().admitted,
            expired_by_clock: counters.events(Event::ExpiredByClock),
            repaired: counters.events(Event::Repaired),
            ages: self.relay.pool().ages,
            deliveries: self.relay.pool().deliveries.so_far().0,
            received: std::array::from_fn(|at| Traffic::ALL.get(at).map_or(transport, |&kind| counters.received(kind))),
            sent_bytes: meter.sent.load(Relaxed),
        }
    }

    fn describe(&self, peer: &PeerStatus) -> Option<status::Link> {
        let facts = &self.links.get(&peer.link)?.facts;
        Some(status::Link {
            id: peer.link.0,
            key: facts.key.to_string(),
            dialled: peer.dialled.as_ref().map(ToString::to_string),
            remote: facts.remote.map(|address| address.to_string()),
            age_ms: facts.opened_at.elapsed().as_millis() as u64,
            round_trip_ms: peer.round_trip.as_millis() as u64,
            upstream: peer.is_upstream,
            downstream: peer.is_downstream,
            pinned: peer.is_pinned,
            trouble: facts.trouble.lock().map(String::from),
            received_bytes: facts.received.load(Relaxed),
            sent_bytes: facts.sent.load(Relaxed),
        })
    }
}
