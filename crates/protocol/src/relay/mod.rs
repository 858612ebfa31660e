//! The whole protocol behind four calls. It hands each event to the machines that it concerns.

mod admissions;
mod bodies;
mod receive;

use std::time::Duration;

use crate::context::Violation;
use crate::downloads::Purpose;
use crate::flood::{Announcer, Feeds, Requester, Settling};
use crate::intake::Intake;
use crate::links::Terms;
use crate::node::Node;
use crate::pressure::Pressure;
use crate::repair::{Bounds, Probes, Readiness, Responder, Seeker};
use crate::standing::{Rank, Records};
use crate::wire::{Audience, Probe};
use crate::{
    Busy, CloseReason, Config, Counters, Input, Instant, LinkId, Message, NodeKey, Now, Output, PeerStatus, Pool,
    Remembered, Status, parents,
};

/// How often timers are looked at. Only announcements keep finer time.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A transaction that the repair brings at less than this age is one that the feeds should have announced.
const FRESH_FOR_MS: u64 = 10_000;

/// One node's side of the protocol.
///
/// Call [`handle`](Self::handle) for everything that happens and at each [`deadline`](Self::deadline), and carry out
/// what [`poll_output`](Self::poll_output) gives. Outputs may be left to pile up between calls. The same seed and inputs
/// always give the same outputs.
pub struct Relay<P> {
    node: Node<P>,
    tick_at: Instant,
    intake: Intake,
    pressure: Pressure,
    feeds: Feeds,
    announcer: Announcer,
    requester: Requester,
    settling: Settling,
    probes: Probes,
    readiness: Readiness,
    seeker: Seeker,
    responder: Responder,
    records: Records,
}

impl<P: Pool> Relay<P> {
    /// A node with no links yet. Salts and every random choice come from `seed`, so keep it secret and use it once.
    pub fn new(config: Config, key: NodeKey, seed: [u8; 32], pool: P, now: Now) -> Self {
        let mut node = Node::new(config, key, seed, pool, now);
        Self {
            tick_at: now.instant,
            intake: Intake::default(),
            pressure: Pressure::default(),
            feeds: Feeds::new(&node.context),
            announcer: Announcer::default(),
            requester: Requester::new(&mut node.context),
            settling: Settling::new(now.instant, node.context.config.feeds > 0),
            probes: Probes::default(),
            readiness: Readiness::new(now.instant),
            seeker: Seeker::new(now.instant),
            responder: Responder::default(),
            records: Records::default(),
            node,
        }
    }

    /// Takes in one event.
    pub fn handle(&mut self, now: Now, input: Input) {
        self.node.clock.advance(now);
        self.node.context.now = self.node.clock.running();
        self.readiness.advance(now.instant);
        if self.tick_at <= self.node.context.now {
            self.tick();
        }
        let is_tick = matches!(input, Input::Tick);
        match input {
            Input::Submitted { ticket, transaction } => {
                let busy = self.busy();
                let is_taken = self.intake.submit(&mut self.node, ticket, transaction, busy);
                self.pressure.offered(is_taken);
            }
            Input::Seed(address) => self.node.links.add_seed(address),
            Input::Recalled(remembered) => self.node.links.recall(remembered),
            Input::Connected(connection) => {
                let terms = self.terms();
                if let Some((link, reason)) = self.node.links.connected(&mut self.node.context, connection, terms) {
                    self.close(link, Some(reason));
                }
            }
            Input::DialFailed(address) => self.node.links.dial_failed(&mut self.node.context, &address),
            Input::Received { link, message } => {
                if let Err(Violation(what)) = self.receive(link, message) {
                    self.close(link, Some(CloseReason::Violation(what)));
                }
            }
            Input::Refused(link) => {
                // What it left parked most likely descends from what was refused, and would wait in vain.
                self.node.drop_parked_from(link, usize::MAX);
                self.close(link, Some(CloseReason::Violation("a transaction that the validity rule refuses")));
            }
            Input::Served(link) => {
                let Node { context, links, uploads, .. } = &mut self.node;
                self.pressure.handed_over(links, link, uploads.delay(link, context.now), context.now);
                uploads.served(context, link);
            }
            Input::Closed(link) => self.close(link, None),
            Input::Damaged(slice) => self.node.holdings.damaged(slice),
            Input::Tick => {}
        }
        self.spread_admissions();
        self.seeker.pursue(&mut self.node, |link| self.feeds.is_feed(link));
        // Only at a deadline, so that all of a client's batch goes into one announcement.
        if is_tick {
            self.announcer.flush(&mut self.node.context, &self.node.links, &self.node.uploads, &self.feeds);
        }
    }

    /// The next thing to do, if any.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.node.context.outputs.pop_front()
    }

    /// When to send [`Input::Tick`]. It changes with every input, and may have passed already.
    pub fn deadline(&self) -> Instant {
        let announce_at = self.announcer.deadline(&self.node.context);
        self.node
            .clock
            .for_driver(announce_at.map_or(self.tick_at, |at| at.min(self.tick_at)).max(self.node.context.now))
    }

    /// How the node is doing, as of the last input.
    pub fn status(&self) -> Status {
        let peers = self.node.links.iter().map(|(link, peer)| PeerStatus {
            link,
            dialled: peer.link.dialled.clone(),
            round_trip: peer.link.round_trip,
            is_feed: self.feeds.is_feed(link),
            is_subscriber: self.announcer.is_subscriber(link),
        });
        Status {
            peers: peers.collect(),
            known_addresses: self.node.links.known_addresses(),
            backlog: self.readiness.backlog_left(),
            // A node that is wrong about the time may be leaving out, or turning down, what its peers hold.
            caught_up: self.readiness.is_caught_up() && self.node.clock.refutation().is_none(),
            busy: self.busy(),
            parked_bytes: self.node.holdings.parked.children().size(),
            downloads: self.node.downloads.len(),
            unbroadcast: self.announcer.unbroadcast(self.node.context.now, &self.node.uploads),
            settling_delay: self.settling.delay(),
            clock_ahead_ms: self.node.clock.ahead_ms(),
        }
    }

    /// Its address book, to be kept for the next run's [`Input::Recalled`].
    pub fn remembered(&self) -> Vec<Remembered> {
        self.node.links.remembered(&self.node.context)
    }

    /// Totals since the start.
    pub fn counters(&self) -> &Counters {
        &self.node.context.counters
    }

    /// The pool.
    pub fn pool(&self) -> &P {
        &self.node.holdings.pool
    }

    /// The pool. Report anything that is taken out of it as [`Input::Damaged`], and put nothing in.
    pub fn pool_mut(&mut self) -> &mut P {
        &mut self.node.holdings.pool
    }

    /// Stops the protocol and gives the pool back.
    pub fn into_pool(self) -> P {
        self.node.holdings.pool
    }

    /// Each step goes by what those before it have found.
    fn tick(&mut self) {
        self.tick_at = self.node.context.now + TICK_INTERVAL;
        self.tick_time();
        self.tick_links();
        self.tick_flood();
        self.tick_waiting();
        self.tick_repair();
        self.node.uploads.resume(&mut self.node.context);
    }

    /// Which slices have expired, and which have settled.
    fn tick_time(&mut self) {
        self.node.holdings.tick(&mut self.node.context, &mut self.node.clock);
        self.settling.tick(self.node.context.now);
        self.node.scale.tick(self.node.context.now);
    }

    /// Which links are dead, and whether the rest are keeping up.
    fn tick_links(&mut self) {
        let now = self.node.context.now;
        self.node.links.probe_interval = Probes::interval(self.settling.rate());
        for link in self.node.links.tick(&mut self.node.context) {
            self.close(link, Some(CloseReason::Silent));
        }
        // When the node's own uplink is clogged, or the network overloaded, honest links are stuck too.
        if let Some(link) = self.node.uploads.deafest(&self.node.links, now).filter(|_| !self.pressure.is_overloaded())
        {
            self.close(link, Some(CloseReason::Deaf));
        }
        if self.node.holdings.is_full() {
            self.announcer.dismiss_all(&mut self.node.context);
        }
        let passage = self.announcer.tick(now, &mut self.node.links, &self.node.uploads);
        self.pressure.tick(&mut self.node.context, &self.node.links, &self.feeds, passage);
        self.node.uploads.tick(self.pressure.is_rationing(), now);
        self.node.links.is_clogged = self.pressure.is_rationing();
        self.node.links.is_overloaded = self.pressure.is_overloaded();
        self.node.links.is_congested = self.pressure.is_congested(now);
    }

    /// Who has kept the node waiting, and whom it asks instead.
    fn tick_flood(&mut self) {
        for (link, purpose) in self.node.downloads.tick(&mut self.node.context, &self.node.links) {
            match purpose {
                Purpose::Trade(exchange) => self.seeker.stalled(&mut self.node, exchange),
                _ => self.let_down(link),
            }
        }
        let node = &mut self.node;
        for link in self.feeds.tick(&mut node.context, &node.links, &node.downloads, self.settling.rate()) {
            node.links.unanswered(link);
        }
        self.requester.tick(&mut self.node);
        self.announcer.relaunch(&mut self.node.context, &self.node.links, &self.node.uploads);
    }

    /// What becomes of the children that wait for a parent.
    fn tick_waiting(&mut self) {
        self.intake.sweep(&mut self.node, |link| self.feeds.is_feed(link));
        self.spread_admissions();
        self.request_lost_parents();
    }

    fn tick_repair(&mut self) {
        let (now, bounds, audience) = (self.node.context.now, self.bounds(), self.audience());
        self.probes.send_due(&mut self.node, bounds, audience);
        for (link, probe) in self.probes.take_ripe(bounds) {
            self.compare(link, &probe);
        }
        let holdings = &mut self.node.holdings;
        for link in self.readiness.review(self.settling.rate(), || holdings.admitted_count(holdings.span())) {
            self.node.context.send(link, Message::RollCall);
        }
        self.seeker.tick(&mut self.node);
        self.responder.tick(now);
    }

    fn compare(&mut self, link: LinkId, probe: &Probe) {
        let backlog = self.seeker.probed(&mut self.node, link, probe, self.readiness.scrutiny(link, probe));
        self.readiness.compared(link, probe, backlog);
    }

    fn request_lost_parents(&mut self) {
        for link in parents::request_lost(&mut self.node, &self.seeker) {
            self.let_down(link);
        }
    }

    /// A peer has not sent what it announced, or the parents of what it sent. That costs it its standing, its leads
    /// and its place as a feed.
    fn let_down(&mut self, link: LinkId) {
        self.seeker.distrust(&mut self.node, link);
        self.feeds.failed(&mut self.node.context, &self.node.links, link);
    }

    /// Forgets a link. If there is a reason, it is this node that ends it.
    fn close(&mut self, link: LinkId, reason: Option<CloseReason>) {
        self.settle_with(link, reason);
        if !self.node.links.remove(&mut self.node.context, link, reason) {
            return;
        }
        if let Some(reason) = reason {
            self.node.context.output(Output::Close { link, reason });
        }
        self.node.downloads.link_down(&mut self.node.context, &self.node.links, link);
        self.node.clock.link_down(link);
        self.node.uploads.link_down(link);
        self.node.effort.link_down(link);
        self.feeds.link_down(link);
        self.announcer.link_down(link);
        self.requester.link_down(link);
        self.probes.link_down(link);
        self.readiness.link_down(link);
        self.seeker.link_down(link);
    }

    /// Sees that a peer gains nothing by leaving.
    fn settle_with(&mut self, link: LinkId, reason: Option<CloseReason>) {
        let now = self.node.context.now;
        if matches!(reason, Some(CloseReason::Violation(_))) {
            self.node.let_down(link);
        }
        let Some(peer) = self.node.links.get(link) else { return };
        peer.link.dialled.iter().for_each(|address| self.records.keep(address, peer.standing, now));
        // It can no longer be asked for their parents, and would come back to park more.
        if peer.rank(now) != Rank::Proven {
            self.node.drop_parked_from(link, usize::MAX);
        }
    }

    fn busy(&self) -> Option<Busy> {
        self.node.refusal().or(self.pressure.busy())
    }

    fn terms(&self) -> Terms {
        Terms { naming: self.node.holdings.naming, audience: self.audience() }
    }

    fn audience(&self) -> Audience {
        let (is_strained, is_behind) = (self.pressure.is_strained(self.node.context.now), self.pressure.is_behind());
        Audience { is_strained, is_behind, ..self.announcer.audience(&self.node.links) }
    }

    fn bounds(&self) -> Bounds {
        Bounds::new(self.node.holdings.span(), self.node.clock.unix_ms(), self.settling.delay())
    }
}
