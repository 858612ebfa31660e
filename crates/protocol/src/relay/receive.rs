//! Which machine each of a peer's messages goes to.

use tidewire_transaction::Transaction;

use super::Relay;
use crate::context::Violation;
use crate::effort::price;
use crate::flood::{Hearing, Names};
use crate::repair::{Asker, Bounds};
use crate::wire::{Answer, ExchangeId, Lane, Probe, Question, Selection};
use crate::{Event, LinkId, Message, Pool, Traffic};

impl<P: Pool> Relay<P> {
    pub(super) fn receive(&mut self, link: LinkId, message: Message) -> Result<(), Violation> {
        let (node, size) = (&mut self.node, message.encoded_size());
        if !matches!(message, Message::Bodies { .. }) {
            node.context.counters.receive(message.traffic(), size);
        }
        let Some(peer) = node.links.heard(link, node.context.now) else { return self.receive_greeting(link, message) };
        let asker = Asker { link, naming: peer.hello.naming, fingerprint_salt: peer.hello.fingerprint_salt };
        match message {
            Message::Hello(_) | Message::OtherVersion(_) => return Err(Violation("a second greeting")),
            Message::Addresses(_) => return Err(Violation("addresses after the greeting")),
            Message::Probe(probe) => self.receive_probe(link, probe),
            Message::Subscribe { insists } => {
                let can_feed = !node.links.is_clogged && !node.holdings.is_full();
                self.announcer.subscribe(&mut node.context, &node.links, link, insists, can_feed);
            }
            Message::Unsubscribe => self.announcer.unsubscribe(link),
            // A sign of life is all that it is.
            Message::Confirm => {}
            Message::RollCall => self.probes.called(link, node.context.now),
            Message::Decline => self.feeds.declined(&mut node.context, &node.links, link),
            Message::Announce(short_ids) => {
                self.feeds.announced(link, short_ids.len());
                self.receive_announcement(link, Names::Short(short_ids));
            }
            Message::Mention(ids) => self.receive_announcement(link, Names::Full(ids)),
            Message::Request { skipped, selection } => self.receive_request(link, skipped, &selection)?,
            Message::Want(short_ids) => {
                let wanted = short_ids.iter().map(|short_id| (short_id.slice, short_id.tag)).collect();
                self.responder.look_up(node, link, wanted, |entry| asker.naming.short_id(&entry.id).tag)?;
            }
            Message::WantExactly(ids) => {
                let wanted = ids.into_iter().map(|id| (id.slice(), id)).collect();
                self.responder.look_up(node, link, wanted, |entry| entry.id)?;
            }
            Message::Cancel(lane) => {
                node.uploads.cancel(link, lane);
                if lane == Lane::Live {
                    self.announcer.cancelled(link);
                }
            }
            Message::Bodies { lane, ends_request, transactions } => {
                let bytes: usize = transactions.iter().map(Transaction::size).sum();
                node.context.counters.receive(Traffic::Framing, size - bytes);
                self.receive_bodies(link, lane, &transactions, ends_request)?;
            }
            Message::Ask { exchange, question } => self.receive_question(asker, exchange, question)?,
            Message::Reply { exchange, answer } => self.seeker.answered(node, link, exchange, answer, size)?,
        }
        Ok(())
    }

    fn receive_greeting(&mut self, link: LinkId, message: Message) -> Result<(), Violation> {
        let terms = self.terms();
        if let Some((unwanted, reason)) = self.node.links.greeted(&mut self.node.context, link, message, terms)? {
            self.close(unwanted, Some(reason));
        }
        if let Some(peer) = self.node.links.get_mut(link) {
            let record = peer.link.dialled.as_ref().and_then(|address| self.records.take(address));
            peer.standing = record.unwrap_or(peer.standing);
            self.readiness.link_up(link, peer.is_outbound());
            self.node.effort.link_up(link, self.node.context.now);
            self.probes.link_up(link, self.node.context.now);
            self.feeds.link_up(&mut self.node.context, &self.node.links, link);
        }
        Ok(())
    }

    fn receive_announcement(&mut self, link: LinkId, names: Names) {
        let has_room = !self.node.holdings.is_full() && !self.intake.is_crowding(link);
        let hearing = if self.feeds.has_priority(&self.node, link) { Hearing::Feed } else { Hearing::Unasked };
        self.requester.announced(&mut self.node, link, names, if has_room { hearing } else { Hearing::NoRoom });
    }

    fn receive_request(&mut self, link: LinkId, skipped: u64, selection: &Selection) -> Result<(), Violation> {
        let (now, node) = (self.node.context.now, &mut self.node);
        let age = self.announcer.age_of(link, skipped, now);
        // Any other peer could answer late on purpose and at no cost, and the node would lose its subscribers as strained.
        if self.announcer.is_feeding(link) {
            self.pressure.sent(&node.links, link, age, now);
        }
        if self.announcer.answered(link, age, now) {
            self.pressure.launch_answered(&node.links, link, age, now);
        }
        let requested = self.announcer.requested(link, skipped, selection, now)?;
        if *selection == Selection::nothing() {
            return Ok(());
        }
        node.uploads.serve(&mut node.context, link, Lane::Live, requested)
    }

    fn receive_question(&mut self, asker: Asker, exchange: ExchangeId, question: Question) -> Result<(), Violation> {
        let (link, node) = (asker.link, &mut self.node);
        if let Some(ration) = &mut node.uploads.ration
            && matches!(question, Question::Survey(_) | Question::Trade { .. })
        {
            // Requests to a feed must not wait behind a backlog, unless there is nobody else to give that to.
            let is_needed = self.feeds.is_feed(link) && node.links.iter().any(|(other, _)| !self.feeds.is_feed(other));
            let is_backed_up = node.links.get(link).is_some_and(|peer| peer.is_backed_up);
            if is_needed || is_backed_up || !ration.takes_as_partner(link, node.context.now) {
                node.context.send(link, Message::Reply { exchange, answer: Answer::Refusal });
                return Ok(());
            }
        }
        self.responder.ask(node, asker, exchange, question)
    }

    fn receive_probe(&mut self, link: LinkId, probe: Probe) {
        if let Some(peer) = self.node.links.get_mut(link) {
            peer.audience = probe.audience;
            self.node.clock.heard(link, peer.is_outbound(), Bounds::sent_no_sooner_than_ms(&probe));
        }
        self.readiness.heard(link, &probe);
        if !self.probes.keeps_pace(link, self.node.context.now) {
            self.node.context.counters.count(Event::WorkRefused, 1);
        } else if self.node.charge(link, probe.zones.len() * price::STRETCH) {
            // A probe that is held until its zones have settled here is old news by then, which readiness cannot go by.
            let scrutiny = self.readiness.scrutiny(link, &probe);
            if self.readiness.heeds_every_peer() {
                self.readiness.heed(link, self.seeker.shows_a_miss(&mut self.node, link, &probe, scrutiny));
            }
            if self.readiness.is_taking_last_look() {
                self.compare(link, &probe);
            } else if let Some(probe) = self.probes.received(link, probe, self.bounds()) {
                self.compare(link, &probe);
            }
        }
    }
}
