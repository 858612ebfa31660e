//! Attackers that hold nothing, and write their own messages.
//!
//! Each is also a black hole and a squatter. It volunteers as an upstream peer and passes nothing on; it requests what
//! it is told of, late; and it takes a downstream peer's slots at every peer.

mod checks;
mod circuits;
mod claims;
mod questions;
mod repair;

use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_protocol::wire::{Echo, Selection};
use tidewire_protocol::{Address, Busy, Instant, LinkId, Message, Output, Ticket, Verdict};
use tidewire_scenario::Way;
use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::injector::{self, Injector};
use crate::later::Later;
use crate::stage::{Opener, Stage, is_even};

const LATENESS: Duration = Duration::from_millis(1200);
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The subscriptions from which a greedy attacker takes every body. Each costs it as much as it costs its victim.
const GREEDY_SUBSCRIPTIONS: usize = 4;
/// What one initiative sends to one peer, and to how many.
const PHANTOM_BATCHES: usize = 8;
const EMPTY_SPLITS: usize = 1000;
const ORPHANS: usize = 256;
const ORPHAN_PAYLOAD: usize = 1000;
const PEERS_AT_ONCE: usize = 4;
/// So few that the links last from one round of dials to the next, and some dial-back is always under way.
const DIAL_BACKS_AT_ONCE: usize = 2;

#[derive(Default)]
pub(crate) struct Outsider {
    injector: Injector,
    /// The last transaction that each peer has sent, to be pushed back to it.
    newest: BTreeMap<LinkId, Transaction>,
    /// What the load has given it to spread.
    stuffing: Vec<Transaction>,
    /// The end of the slices that this has gone into.
    stuffed_until: Option<Slice>,
    /// The number of the next announcement from each peer that has made one.
    announcers: BTreeMap<LinkId, u16>,
    requests: Later<(LinkId, Message)>,
    round_at: Instant,
    strike_at: Instant,
}

impl Outsider {
    pub fn receive(&mut self, stage: &mut Stage, link: LinkId, message: Message) {
        match message {
            Message::Probe(probe) => {
                let zones = probe.zones.iter().map(|&(query, _)| repair::describe(stage, link, query)).collect();
                let report = crate::BOAST;
                stage.send(link, Message::Echo(Echo { unix_ms: probe.unix_ms, report, zones }));
            }
            Message::Split(queries) => {
                let parts = queries.into_iter().map(|query| repair::describe(stage, link, query)).collect();
                stage.send(link, Message::Parts(parts));
            }
            Message::Offer(slices) if stage.role.way == Way::Lying => repair::outbid(stage, link, slices),
            Message::Pull(pull) => repair::put_off(stage, link, &pull),
            // The puppet will keep the subscription alive.
            Message::Subscribe { .. } | Message::Unsubscribe => stage.pass_on(link, message),
            Message::Bodies { mut transactions, .. } if stage.role.way == Way::Duplicating => {
                self.newest.extend(transactions.pop().map(|transaction| (link, transaction)));
            }
            Message::Ack { credit, .. } => {
                self.injector.granted(link, credit);
                if let Some(body) = self.newest.get(&link) {
                    self.injector.push(stage, link, vec![body.clone(); self.injector.room(link)]);
                }
            }
            Message::Inquiry(inquiry) if stage.role.way == Way::Questions => questions::react(stage, link, *inquiry),
            Message::Check(check) if stage.role.way == Way::Checks => checks::react(stage, link, *check),
            Message::Circuit(cell) if stage.role.way == Way::Circuits => circuits::react(stage, link, *cell),
            Message::Announce(_) => self.request(stage, link),
            // On half of its links it stalls, and on the others it answers at once, with nothing.
            Message::Request { .. } if stage.role.way == Way::Phantoms && is_even(link) => {}
            Message::Request { announcement, selection } => {
                injector::serve(stage, link, self.injector.selected(link, announcement, &selection));
            }
            _ => {}
        }
    }

    pub fn take_stuffing(&mut self, stage: &mut Stage, ticket: Ticket, transaction: Transaction) {
        self.stuffing.push(transaction);
        stage.act(Output::Answer { ticket, verdict: Verdict::Busy(Busy::NoRoom) });
    }

    pub fn tick(&mut self, stage: &mut Stage) {
        let now = stage.now.instant;
        while let Some((link, request)) = self.requests.take_due(now) {
            stage.send(link, request);
        }
        if self.round_at <= now {
            self.round_at = now + ROUND_INTERVAL;
            self.make_round(stage);
        }
        self.strike_at = self.strike_at.max(now - ROUND_INTERVAL);
        while self.strike_at <= now {
            self.strike_at += stage.role.interval;
            self.strike(stage);
        }
    }

    /// Claims a subscription on every link, and lets those push whose uplinks it is after.
    fn make_round(&mut self, stage: &mut Stage) {
        self.announcers.retain(|link, _| stage.links.contains_key(link));
        self.injector.tidy(stage);
        self.newest.retain(|link, _| stage.links.contains_key(link));
        for (link, _) in stage.draw_peers(usize::from(u16::MAX)) {
            stage.pass_on(link, Message::KeepAlive);
            stage.send(link, Message::Subscribe { insists: true });
            let is_carrier = stage.links[&link].opener == Opener::Peer;
            if stage.role.way == Way::FalseAlarm && stage.is_own(link) {
                repair::feign_backlog(stage, link);
            }
            if is_carrier || stage.role.way == Way::Deaf || self.is_feast(stage, link) {
                stage.grant(link, u32::MAX.into());
            }
        }
    }

    fn is_feast(&self, stage: &Stage, link: LinkId) -> bool {
        stage.role.way == Way::Greedy && self.announcers.keys().take(GREEDY_SUBSCRIPTIONS).any(|it| *it == link)
    }

    fn request(&mut self, stage: &mut Stage, link: LinkId) {
        let next = self.announcers.entry(link).or_default();
        let announcement = std::mem::replace(next, next.wrapping_add(1));
        // Of the others it asks for one transaction in each batch, which keeps it looking subscribed.
        let selection = Selection(if self.is_feast(stage, link) { vec![] } else { vec![1] });
        self.requests.add(stage.now.instant + LATENESS, (link, Message::Request { announcement, selection }));
    }

    /// Pushes its stuffing to one peer, as fast as that takes it. Announced, much of it would be lost to collisions.
    fn pour(&mut self, stage: &mut Stage) {
        let Some((link, naming)) = stage.peers().next() else { return };
        match self.injector.room(link).min(self.stuffing.len()) {
            0 => self.injector.announce(stage, link, naming, self.stuffing.pop().as_slice()),
            count => self.injector.push(stage, link, self.stuffing.drain(..count).collect()),
        }
    }

    fn strike(&mut self, stage: &mut Stage) {
        if stage.role.way == Way::Rehashing {
            return self.pour(stage);
        }
        if stage.role.way == Way::RehashingMany {
            self.stuffed_until = self.stuffing.iter().map(|it| it.id().slice().next()).chain(self.stuffed_until).max();
            self.stuffed_until.into_iter().for_each(|end| repair::ask_for_digests(stage, end));
            return self.pour(stage);
        }
        if stage.role.way == Way::DialBacks {
            return ask_for_dial_backs(stage);
        }
        let (way, stuffing) = (stage.role.way, std::mem::take(&mut self.stuffing));
        let count = match way {
            Way::Greedy | Way::Orphans => 1,
            Way::UnaskedAnswers
            | Way::HeavyPulls
            | Way::DeafSplits
            | Way::Questions
            | Way::Checks
            | Way::Claims
            | Way::Circuits => stage.links.len(),
            _ => PEERS_AT_ONCE,
        };
        for (link, naming) in stage.draw_peers(count) {
            match way {
                Way::Phantoms => (0..PHANTOM_BATCHES).for_each(|_| injector::announce_phantoms(stage, link, naming)),
                Way::Orphans => {
                    let orphans: Vec<_> = (0..ORPHANS).map(|_| forge_orphan(stage, link)).collect();
                    self.injector.announce(stage, link, naming, &orphans);
                }
                Way::StuffingMillisecond | Way::StuffingHistory | Way::TimeBomb => {
                    self.injector.announce(stage, link, naming, &stuffing)
                }
                // A receipt comes with credit, and is given for anything that the peer has just seen.
                Way::Duplicating => {
                    self.injector.announce(stage, link, naming, self.newest.get(&link).cloned().as_slice())
                }
                Way::UnaskedAnswers => repair::answer_unasked(stage, link),
                Way::HeavyPulls => repair::pull_heavily(stage, link),
                Way::Circuits => circuits::open(stage, link),
                Way::Questions => questions::flood(stage, link),
                Way::Checks => checks::flood(stage, link),
                Way::Claims => claims::flood(stage, link),
                Way::DeafSplits => (0..EMPTY_SPLITS).for_each(|_| stage.send(link, Message::Split(Vec::new()))),
                Way::Lying => repair::claim_newest(stage, link),
                Way::Sketches => repair::ask_for_work(stage, link),
                Way::Greedy | Way::Deaf => repair::take_everything(stage, link),
                _ => {}
            }
        }
    }
}

/// A link gets one dial a minute, so each is used once.
fn ask_for_dial_backs(stage: &mut Stage) {
    let Some(named) = stage.role.targets.first().and_then(|target| target.parse::<Address>().ok()) else { return };
    let own: Vec<_> = stage.peers().map(|(link, _)| link).filter(|&link| stage.is_own(link)).collect();
    for link in own.into_iter().take(DIAL_BACKS_AT_ONCE) {
        stage.send(link, Message::DialBack(named.clone()));
        stage.hang_up_on(link);
    }
}

/// On half of its links it keeps to one stamp for a minute, since a node goes on asking for what could be a parent.
fn forge_orphan(stage: &mut Stage, link: LinkId) -> Transaction {
    let created_ms = stage.now.unix_ms - if is_even(link) { stage.now.unix_ms % 60_000 } else { 0 };
    let parent = TransactionId { created_ms, hash: stage.random.random() };
    Transaction::new(created_ms, &[parent], &[0; ORPHAN_PAYLOAD]).expect("it keeps the rules")
}
