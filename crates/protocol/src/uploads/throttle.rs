//! The probes and splits that wait for room under the operator's cap.
//!
//! Peers that wait for bodies keep comparing, as fast as they are answered, so answering later is what slows them. It is the
//! question that waits, and not the answer, which could then be overtaken by a later word about the node's doubt.
//!
//! None waits for long enough to end a peer's lease. If that does not slow them enough, only the first query of each split is
//! answered, so every peer still gets on. Only one that does not wait for its answers, or is deep in debt, is refused outright.
//!
//! Anyone can use up the room. So each peer has a share of its own, within which it is answered at once and in full.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::context::Context;
use crate::wire::{Probe, Query};
use crate::{Instant, LinkId, Message, Salt};

/// With a tick more, that is still no queue to which a peer's readiness would yield.
const WAIT_MAX: Duration = Duration::from_millis(400);
/// A peer has one probe and one split.
const PER_LINK_MAX: usize = 2;
/// The part of the cap that is divided into the peers' own shares. With more, a crowd that catches up exceeds the cap.
const OWN_SHARES: f64 = 0.5;
/// For how long a peer can save its share, which is longer than a pass pauses, and for how long it can owe it.
const SAVED_MAX: Duration = Duration::from_secs(8);
const OWED_MAX: Duration = Duration::from_secs(30);
/// A peer that owes its share of so long is deep in debt. Its last answer can still be charged in full.
const DEEP_DEBT: Duration = Duration::from_secs(15);
/// It takes less at first, or a crowd of new links would overdraw the cap together.
const AGE_PER_DEBT: u32 = 6;

pub(crate) enum Question {
    Probe(Probe),
    Split(Vec<Query>),
    Survey(Salt, Vec<Query>),
}

#[derive(Default)]
pub(crate) struct Throttle {
    /// In the order in which they came, which on each link is the order in which they have to be answered.
    waiting: VecDeque<(Instant, LinkId, Question)>,
    /// When each peer's share will have paid for the answers that it has had.
    paid_at: BTreeMap<LinkId, Instant>,
    /// When each had its first.
    first_at: BTreeMap<LinkId, Instant>,
}

impl Throttle {
    /// Returns one of the same link that has to be answered now, if that has too many.
    pub fn add(&mut self, now: Instant, link: LinkId, question: Question) -> Option<Question> {
        self.waiting.push_back((now, link, question));
        let mut places = (0..self.waiting.len()).filter(|&at| self.waiting[at].1 == link);
        let oldest = places.next().filter(|_| places.count() >= PER_LINK_MAX)?;
        self.waiting.remove(oldest).map(|(.., question)| question)
    }

    /// The first that there is room to answer, or that can wait no longer.
    pub fn next(&mut self, context: &mut Context) -> Option<(LinkId, Question)> {
        let (now, has_room) = (context.now, context.may_answer());
        let is_due = |since, link| has_room || now - since >= WAIT_MAX || self.is_within_share(now, link);
        let at = self.waiting.iter().position(|&(since, link, _)| is_due(since, link))?;
        self.waiting.remove(at).map(|(_, link, question)| (link, question))
    }

    /// Whether only the first query of a peer's split is to be answered.
    pub fn cuts_short(&self, context: &mut Context, link: LinkId) -> bool {
        context.is_overdrawn() && !self.is_within_share(context.now, link)
    }

    /// Whether all of a question is to be refused. It is hasty if it had to make way for a later one of its link.
    pub fn refuses(&self, context: &mut Context, link: LinkId, is_hasty: bool) -> bool {
        let age = self.first_at.get(&link).map_or(Duration::ZERO, |&at| context.now - at);
        let debt_max = (age / AGE_PER_DEBT).min(DEEP_DEBT);
        is_hasty && !context.may_answer() && !self.is_within_share(context.now, link)
            || context.is_overdrawn() && !self.is_within_share(context.now + debt_max, link)
    }

    /// Counts an answer against the share of one of so many peers.
    pub fn answered(&mut self, context: &Context, link: LinkId, peers: usize, answer: &Message) {
        let (Some(cap), now) = (context.config.max_upload, context.now) else { return };
        let seconds = (answer.encoded_size() * peers) as f64 / (OWN_SHARES * cap.get() as f64);
        self.first_at.entry(link).or_insert(now);
        let paid_at = self.paid_at.entry(link).or_insert(now);
        *paid_at = (*paid_at).max(now - SAVED_MAX) + Duration::from_secs_f64(seconds);
        *paid_at = (*paid_at).min(now + OWED_MAX);
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.waiting.retain(|&(_, other, _)| other != link);
        self.paid_at.remove(&link);
        self.first_at.remove(&link);
    }

    fn is_within_share(&self, now: Instant, link: LinkId) -> bool {
        self.paid_at.get(&link).is_none_or(|&at| at <= now)
    }
}
