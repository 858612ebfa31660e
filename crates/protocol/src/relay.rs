//! The whole protocol behind four calls. It decides nothing itself: it hands each event to the machines it concerns.

use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};

use crate::clock::Clock;
use crate::context::{Context, Violation};
use crate::downloads::{Downloads, Purpose};
use crate::flood::{Announcer, Feeds, Requester, Settling};
use crate::holdings::{Holdings, Source};
use crate::intake::{Admission, Desk, Intake, Receipt};
use crate::links::Links;
use crate::repair::{Bounds, Counter, Probes, Reach, Responder, Seeker};
use crate::uploads::Uploads;
use crate::wire::{Lane, Probe};
use crate::{
    Busy, CloseReason, Config, Counters, Event, Input, Instant, LinkId, Message, NodeKey, Now, Output, PeerStatus,
    Pool, Status, Traffic, parents,
};

/// How often timers are looked at. Only announcements keep finer time.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A transaction that the repair brings at less than this age is one that the feeds should have announced.
const FRESH_FOR_MS: u64 = 6000;

/// One node's side of the protocol.
///
/// Call [`handle`](Self::handle) for everything that happens and at each [`deadline`](Self::deadline), and carry out
/// what [`poll_output`](Self::poll_output) gives. Outputs may be left to pile up between calls. The same seed and inputs
/// always give the same outputs.
pub struct Relay<P> {
    context: Context,
    clock: Clock,
    tick_at: Instant,
    links: Links,
    holdings: Holdings<P>,
    intake: Intake,
    downloads: Downloads,
    uploads: Uploads,
    feeds: Feeds,
    announcer: Announcer,
    requester: Requester,
    settling: Settling,
    probes: Probes,
    seeker: Seeker,
    responder: Responder,
}

/// Borrows the fields that a machine works on, and leaves the machine itself free.
macro_rules! desk {
    ($relay:ident) => {
        &mut Desk { context: &mut $relay.context, clock: &$relay.clock, holdings: &mut $relay.holdings }
    };
}
macro_rules! reach {
    ($relay:ident) => {
        &mut Reach {
            context: &mut $relay.context,
            links: &$relay.links,
            holdings: &mut $relay.holdings,
            downloads: &mut $relay.downloads,
        }
    };
}

impl<P: Pool> Relay<P> {
    /// A node with no links yet. Salts and every random choice come from `seed`, so keep it secret and use it once.
    pub fn new(config: Config, key: NodeKey, seed: [u8; 32], pool: P, now: Now) -> Self {
        let mut context = Context::new(config, seed, now.instant);
        let mut relay = Self {
            clock: Clock::new(now),
            tick_at: now.instant,
            links: Links::new(key),
            holdings: Holdings::new(&mut context, pool),
            intake: Intake::default(),
            downloads: Downloads::new(&mut context),
            uploads: Uploads::default(),
            feeds: Feeds::new(&context),
            announcer: Announcer::default(),
            requester: Requester::new(&mut context),
            settling: Settling::new(now.instant, context.config.feeds > 0),
            probes: Probes::default(),
            seeker: Seeker::new(now.instant),
            responder: Responder::default(),
            context,
        };
        relay.holdings.tick(&relay.context, &relay.clock);
        relay
    }

    /// Takes in one event.
    pub fn handle(&mut self, now: Now, input: Input) {
        self.clock.advance(now, &self.context.config.lifetime);
        self.context.now = self.clock.running();
        if self.tick_at <= self.context.now {
            self.tick();
        }
        let is_tick = matches!(input, Input::Tick);
        match input {
            Input::Submitted { ticket, transaction } => {
                let busy = self.busy();
                self.intake.submit(desk!(self), ticket, transaction, busy);
            }
            Input::Seed(address) => self.links.learn(address),
            Input::Connected(connection) => {
                let audience = self.announcer.audience(&self.links);
                let displaced = self.links.connected(&mut self.context, connection, self.holdings.naming, audience);
                displaced.into_iter().for_each(|(link, reason)| self.close(link, Some(reason)));
            }
            Input::DialFailed(address) => self.links.dial_failed(&mut self.context, &address),
            Input::Received { link, message } => {
                if let Err(Violation(what)) = self.receive(link, message) {
                    self.close(link, Some(CloseReason::Violation(what)));
                }
            }
            Input::Served(link) => self.uploads.served(&mut self.context, link),
            Input::Closed(link) => self.close(link, None),
            Input::Damaged(slice) => self.holdings.damaged(slice),
            Input::Tick => {}
        }
        self.spread_admissions();
        self.seeker.pursue(reach!(self));
        // Only at a deadline, so that all of a client's batch goes into one announcement.
        if is_tick {
            self.announcer.flush(&mut self.context, &self.links, &self.uploads);
        }
    }

    /// The next thing to do, if any.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.outputs.pop_front()
    }

    /// When to send [`Input::Tick`]. It changes with every input, and may have passed already.
    pub fn deadline(&self) -> Instant {
        let announce_at = self.announcer.deadline(&self.context);
        self.clock.for_driver(announce_at.map_or(self.tick_at, |at| at.min(self.tick_at)).max(self.context.now))
    }

    /// How the node is doing, as of the last input.
    pub fn status(&self, _now: Now) -> Status {
        let peers = self.links.iter().map(|(link, peer)| PeerStatus {
            link,
            dialled: peer.link.dialled.clone(),
            round_trip: peer.link.round_trip,
            is_feed: self.feeds.is_feed(link),
            is_subscriber: self.announcer.is_subscriber(link),
        });
        Status {
            peers: peers.collect(),
            backlog: self.probes.backlog(),
            caught_up: self.probes.is_caught_up(),
            busy: self.busy(),
            parked_bytes: self.holdings.parked.size(),
            downloads: self.downloads.len(),
            settling_delay: self.settling.delay(),
        }
    }

    /// Totals since the start.
    pub fn counters(&self) -> &Counters {
        &self.context.counters
    }

    /// The pool.
    pub fn pool(&self) -> &P {
        &self.holdings.pool
    }

    /// The pool. Report anything that is taken out of it as [`Input::Damaged`], and put nothing in.
    pub fn pool_mut(&mut self) -> &mut P {
        &mut self.holdings.pool
    }

    /// Stops the protocol and gives the pool back.
    pub fn into_pool(self) -> P {
        self.holdings.pool
    }

    fn tick(&mut self) {
        let now = self.context.now;
        self.tick_at = now + TICK_INTERVAL;
        self.holdings.tick(&self.context, &self.clock);
        self.settling.tick(now);
        self.links.probe_interval = Probes::interval(self.settling.rate());
        for link in self.links.tick(&mut self.context) {
            self.close(link, Some(CloseReason::Silent));
        }
        for (link, purpose) in self.downloads.tick(&mut self.context, &self.links) {
            match purpose {
                Purpose::Trade(exchange) => self.seeker.stalled(reach!(self), exchange),
                _ => self.feeds.failed(&mut self.context, &self.links, link),
            }
        }
        self.feeds.tick(&mut self.context, &self.links);
        self.announcer.tick(now);
        self.intake.sweep(desk!(self));
        self.spread_admissions();
        self.request_lost_parents(self.holdings.parked.roots().collect());
        let (bounds, audience) = (self.bounds(), self.announcer.audience(&self.links));
        self.probes.send_due(&mut self.context, (&self.links, &mut self.holdings), bounds, audience);
        for (link, probe) in self.probes.take_ripe(bounds) {
            self.compare(link, &probe);
        }
        self.probes.review_readiness(self.settling.rate());
        self.seeker.tick(reach!(self));
        self.responder.tick(now);
    }

    fn receive(&mut self, link: LinkId, message: Message) -> Result<(), Violation> {
        let size = message.encoded_size();
        if !matches!(message, Message::Bodies { .. }) {
            self.context.counters.receive(message.traffic(), size);
        }
        let Some(peer) = self.links.heard(link, self.context.now) else {
            return self.receive_greeting(link, message);
        };
        let (context, holdings, uploads) = (&mut self.context, &mut self.holdings, &mut self.uploads);
        match message {
            Message::Hello(_) => return Err(Violation("a second greeting")),
            Message::Probe(probe) => self.probed(link, probe),
            Message::Subscribe => self.announcer.subscribe(context, link),
            Message::Unsubscribe => self.announcer.unsubscribe(link),
            Message::Decline => self.feeds.declined(context, &self.links, link),
            Message::Announce(short_ids) => {
                self.feeds.announced(link, short_ids.len());
                if holdings.is_full() || self.intake.is_crowding(link) {
                    self.requester.ignore(context, link, &short_ids);
                } else {
                    self.requester.announced(
                        context,
                        (&self.links, &mut self.downloads),
                        (link, &short_ids),
                        holdings.span(),
                    );
                }
            }
            Message::Mention(mut ids) => {
                ids.retain(|id| !holdings.is_full() && holdings.span().contains(id.slice()) && !holdings.has(id));
                self.downloads.request_named(context, &self.links, holdings.naming, (link, ids));
            }
            Message::Request { skipped, selection } => {
                uploads.serve(context, link, Lane::Live, self.announcer.requested(link, skipped, &selection)?)?;
            }
            Message::Want(short_ids) => {
                let wanted = short_ids.iter().map(|short_id| (short_id.slice, short_id.tag)).collect();
                let counter = &mut Counter { context, holdings, uploads, link, peer };
                self.responder.look_up(counter, wanted, |entry| peer.hello.naming.short_id(&entry.id).tag)?;
            }
            Message::WantExactly(ids) => {
                let wanted = ids.into_iter().map(|id| (id.slice(), id)).collect();
                self.responder
                    .look_up(&mut Counter { context, holdings, uploads, link, peer }, wanted, |entry| entry.id)?;
            }
            Message::Cancel(lane) => uploads.cancel(link, lane),
            Message::Bodies { lane, ends_request, transactions } => {
                self.receive_bodies((link, lane), &transactions, size, ends_request)?;
            }
            Message::Ask { exchange, question } => {
                self.responder.ask(&mut Counter { context, holdings, uploads, link, peer }, exchange, question)?;
            }
            Message::Reply { exchange, answer } => {
                self.seeker.answered(reach!(self), (link, exchange), answer, size)?
            }
        }
        Ok(())
    }

    fn receive_greeting(&mut self, link: LinkId, message: Message) -> Result<(), Violation> {
        // If the link has just been closed, this is ignored along with the message.
        let Message::Hello(hello) = message else { return Err(Violation("a message before the greeting")) };
        if let Some((unwanted, reason)) = self.links.greeted(&self.context, link, hello) {
            self.close(unwanted, Some(reason));
        }
        if self.links.get(link).is_some() {
            self.probes.link_up(link);
            self.feeds.link_up(&mut self.context, &self.links, link);
        }
        Ok(())
    }

    fn probed(&mut self, link: LinkId, probe: Probe) {
        self.links.get_mut(link).into_iter().for_each(|peer| peer.audience = probe.audience);
        if let Some(probe) = self.probes.received(link, probe, self.bounds()) {
            self.compare(link, &probe);
        }
    }

    fn compare(&mut self, link: LinkId, probe: &Probe) {
        let backlog = self.seeker.probed(reach!(self), link, probe);
        self.probes.compared(link, backlog);
    }

    fn receive_bodies(
        &mut self,
        (link, lane): (LinkId, Lane),
        transactions: &[Transaction],
        size: usize,
        ends_request: bool,
    ) -> Result<(), Violation> {
        let bytes = transactions.iter().map(Transaction::size).sum();
        self.context.counters.receive(Traffic::Framing, size - bytes);
        let purpose = self.downloads.parcel(self.context.now, (link, lane), transactions.len(), bytes)?;
        let source = match (purpose, lane) {
            (Purpose::Flood | Purpose::Fallback, _) => Source::Flood(link),
            (_, Lane::Live) => Source::Repair(link),
            (_, Lane::Bulk) => Source::CatchUp(link),
        };
        let announcer = (purpose == Purpose::Flood).then_some(link);
        let (mut new, mut parked) = (0, Vec::new());
        for transaction in transactions {
            let short_id = self.holdings.naming.short_id(transaction.id());
            self.downloads.arrived(&short_id);
            let is_familiar = self.requester.arrived(self.context.now, short_id, announcer);
            let receipt = self.intake.receive(desk!(self), transaction, source)?;
            if receipt == Receipt::Useless {
                self.context.counters.receive(Traffic::Duplicates, transaction.size());
                continue;
            }
            new += 1;
            self.context.counters.count(Event::Collision, is_familiar.into());
            self.context.counters.receive(Traffic::Transactions, transaction.size());
            parked.extend((receipt == Receipt::Parked).then_some(*transaction.id()));
        }
        let event = if source == Source::Flood(link) { Event::Flooded } else { Event::Repaired };
        self.context.counters.count(event, new);
        if ends_request {
            self.downloads.end_request(&mut self.context, &self.links, link, lane);
        }
        self.request_lost_parents(parked);
        if let Purpose::Trade(exchange) = purpose {
            self.seeker.fetched(reach!(self), (link, exchange), new, ends_request);
        }
        Ok(())
    }

    /// Tells the other machines of what has just been admitted.
    fn spread_admissions(&mut self) {
        if self.intake.admitted.is_empty() {
            return;
        }
        let (band, now_ms) = (self.bounds().band(), self.clock.unix_ms());
        // A second longer than this node gives the flood, since its peers may be further from the source.
        let flood_ends_at = self.context.now + self.settling.delay() + Duration::from_secs(1);
        for Admission { entry, source } in self.intake.admitted.drain(..) {
            let age_ms = now_ms.checked_sub(entry.id.created_ms);
            self.announcer.admitted(entry, source, age_ms.map(Duration::from_millis));
            self.settling.admitted();
            match source {
                Source::Client => {
                    let short_id = self.holdings.naming.short_id(&entry.id);
                    self.requester.arrived(self.context.now, short_id, None);
                }
                Source::Flood(link) if self.feeds.is_feed(link) => {
                    age_ms.into_iter().for_each(|it| self.settling.fed(it))
                }
                _ => {}
            }
            let is_flooding = matches!(source, Source::Client | Source::Flood(_));
            if let Some(link) = source.link().filter(|_| is_flooding || age_ms.is_some_and(|age| age < FRESH_FOR_MS)) {
                self.feeds.supplied(link);
            }
            let is_latecomer = is_flooding && self.context.config.feeds > 0 && !band.contains(entry.id.slice());
            self.seeker.admitted(is_latecomer);
            if is_latecomer {
                self.holdings.hold_back(&entry, flood_ends_at);
            }
        }
    }

    fn request_lost_parents(&mut self, children: Vec<TransactionId>) {
        for link in parents::request_lost(desk!(self), (&self.links, &mut self.downloads, &self.seeker), children) {
            self.seeker.distrust(self.context.now, link);
            self.feeds.failed(&mut self.context, &self.links, link);
        }
    }

    /// Forgets a link. If there is a reason, it is this node that ends it.
    fn close(&mut self, link: LinkId, reason: Option<CloseReason>) {
        if !self.links.remove(&mut self.context, link, reason) {
            return;
        }
        reason.into_iter().for_each(|reason| self.context.output(Output::Close { link, reason }));
        self.downloads.link_down(&mut self.context, &self.links, link);
        self.uploads.link_down(link);
        self.feeds.link_down(link);
        self.announcer.link_down(link);
        self.requester.link_down(link);
        self.probes.link_down(link);
        self.seeker.link_down(link);
    }

    fn busy(&self) -> Option<Busy> {
        let is_congested = || self.announcer.is_congested(self.context.now, &self.links, &self.uploads);
        self.intake.busy(self.holdings.pool.room()).or_else(|| is_congested().then_some(Busy::Uplink))
    }

    fn bounds(&self) -> Bounds {
        Bounds::new(self.holdings.span(), self.clock.unix_ms(), self.settling.delay())
    }
}
