//! A full node carries from one peer to another what it has no room for itself.
//!
//! It may be all that links them, and then neither could know what it lacks. To tell them so would not do: they could not
//! tell that from a stranger's lie, and one small pool would stop all denials around it. So they get the transactions.
//!
//! Its peers take turns. Each is paired with another at random, for a [crossing](Crossing) there and one back. The node
//! keeps nothing of what it carries, and vouches for none of it.
//!
//! A peer is asked one thing at a time. So one that is slow, or does not read, is sent no more until it has answered.

mod crossing;

use rand::seq::IteratorRandom;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Transaction;

use crate::context::{Context, Violation};
use crate::links::Links;
use crate::uploads::Class;
use crate::wire::{Features, Outcome, Parts, Pull, Query, Reason};
use crate::{Instant, LinkId, Message};
use crossing::{Crossing, Step};

/// The most transactions in one load.
pub(super) const LOAD_MAX: usize = 1024;
const CROSSINGS_MAX: usize = 8;
/// Between two turns. Among a few peers, each has about one in this time.
const ROUND: Duration = Duration::from_secs(1);
const INTERVAL_MIN: Duration = Duration::from_millis(100);
/// A node that has no room for just a moment will soon pass everything on as usual.
const BEGINS_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Ferry {
    crossings: Vec<Crossing>,
    /// What each peer has yet to answer, even if its crossing has been given up since.
    awaited: BTreeMap<LinkId, Awaited>,
    last_turn: Option<LinkId>,
    due_at: Instant,
}

#[derive(PartialEq, Eq)]
enum Awaited {
    Survey,
    Order,
    /// It may send so many more.
    Load(usize),
}

impl Ferry {
    /// `zones` gives the stamps in which two peers are to be compared.
    pub fn tick(
        &mut self,
        context: &mut Context,
        links: &Links,
        is_full: bool,
        zones: impl Fn(&Context, [LinkId; 2]) -> Vec<Query>,
    ) {
        let now = context.now;
        // Backwards, since a crossing that ends is replaced by the last.
        for at in (0..self.crossings.len()).rev() {
            let step = self.crossings[at].tick(context);
            self.take_step(context, at, step);
        }
        if !is_full {
            self.due_at = now + BEGINS_AFTER;
        }
        if now < self.due_at || self.crossings.len() >= CROSSINGS_MAX || !context.may_upload(Class::Repair) {
            return;
        }
        let able = || links.iter().filter(|(_, peer)| peer.features.has(Features::FERRY));
        self.due_at = now + INTERVAL_MIN.max(ROUND / able().count().max(1) as u32);
        let free = || able().filter(|&(link, _)| !self.awaited.contains_key(&link) && self.find(link).is_none());
        let Some((giver, peer)) = free().min_by_key(|&(link, _)| (Some(link) <= self.last_turn, link)) else { return };
        // Two listeners may have a link each way.
        let others = free().filter(|(_, other)| other.link.key != peer.link.key);
        let taker = others.choose(&mut context.random).map(|(link, _)| link);
        self.last_turn = Some(giver);
        if let Some(ends) = taker.map(|taker| [giver, taker]) {
            let zones = zones(context, ends);
            let (crossing, step) = Crossing::begin(context, ends, zones);
            self.crossings.push(crossing);
            self.take_step(context, self.crossings.len() - 1, step);
        }
    }

    pub fn surveyed(&mut self, context: &mut Context, link: LinkId, parts: Vec<Parts>) -> Result<(), Violation> {
        if let Some(at) = self.answered(link, Awaited::Survey)? {
            let step = self.crossings[at].surveyed(context, link, parts)?;
            self.take_step(context, at, step);
        }
        Ok(())
    }

    /// `is_pulled_from` says whether a peer still owes the answer to one of the node's own pulls, which would come first.
    pub fn ordered(
        &mut self,
        context: &mut Context,
        link: LinkId,
        order: Pull,
        is_pulled_from: impl Fn(LinkId) -> bool,
    ) -> Result<(), Violation> {
        if let Some(at) = self.answered(link, Awaited::Order)? {
            let crossing = &mut self.crossings[at];
            let step = if is_pulled_from(crossing.giver()) { Step::End } else { crossing.ordered(context, order) };
            self.take_step(context, at, step);
        }
        Ok(())
    }

    /// Whether a peer's oldest open pull is for another peer.
    pub fn is_loading(&self, link: LinkId) -> bool {
        matches!(self.awaited.get(&link), Some(Awaited::Load(_)))
    }

    /// Some of the answer to that has come.
    pub fn load(&mut self, context: &mut Context, link: LinkId, mut bodies: Vec<Transaction>) -> Result<(), Violation> {
        let unasked = Violation("transactions that were not pulled");
        let Some(Awaited::Load(left)) = self.awaited.get_mut(&link) else { return Err(unasked) };
        *left = left.checked_sub(bodies.len()).ok_or(unasked)?;
        if let Some(at) = self.find(link) {
            bodies.retain(|body| self.crossings[at].takes_aboard(body));
            if !bodies.is_empty() {
                let message = Message::Bodies { reason: Reason::Ferried, transactions: bodies };
                context.send(self.crossings[at].taker(), message);
            }
        }
        Ok(())
    }

    /// That was all.
    pub fn loaded(&mut self, context: &mut Context, link: LinkId, outcomes: &[Outcome]) {
        self.awaited.remove(&link);
        if let Some(at) = self.find(link) {
            let step = self.crossings[at].loaded(context, outcomes);
            self.take_step(context, at, step);
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.awaited.remove(&link);
        self.crossings.retain(|crossing| !crossing.involves(link));
    }

    /// Returns the crossing that the answer is for, unless that has been given up.
    fn answered(&mut self, link: LinkId, kind: Awaited) -> Result<Option<usize>, Violation> {
        self.awaited.remove(&link).filter(|awaited| *awaited == kind).ok_or(Violation("an answer to no question"))?;
        Ok(self.find(link))
    }

    fn find(&self, link: LinkId) -> Option<usize> {
        self.crossings.iter().position(|crossing| crossing.involves(link))
    }

    fn take_step(&mut self, context: &mut Context, at: usize, step: Step) {
        let (giver, taker) = (self.crossings[at].giver(), self.crossings[at].taker());
        let mut ask = |link, awaited, message| {
            self.awaited.insert(link, awaited);
            context.send(link, message);
        };
        match step {
            Step::Wait => {}
            Step::Survey(salt, queries) => {
                ask(giver, Awaited::Survey, Message::Survey { salt, queries: queries.clone() });
                ask(taker, Awaited::Survey, Message::Survey { salt, queries });
            }
            Step::Invite(slices) => ask(taker, Awaited::Order, Message::Invite(slices)),
            Step::Fetch(pull) => ask(giver, Awaited::Load(pull.limit as usize), Message::Pull(pull)),
            Step::End => drop(self.crossings.swap_remove(at)),
        }
    }
}
