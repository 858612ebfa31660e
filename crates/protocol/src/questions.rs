//! The probes and splits that wait for room under the operator's cap.
//!
//! Peers that wait for bodies keep comparing, as fast as they are answered, so answering later is what slows them. It is the
//! question that waits, and not the answer, which could then be overtaken by a later word about the node's doubt.
//!
//! None waits for long enough to end a peer's lease. If that does not slow them enough, only the first query of each split is
//! answered, so every peer still gets on.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;
use crate::wire::{Probe, Query};
use crate::{Instant, LinkId, Salt};

/// With a tick more, that is still no queue to which a peer's readiness would yield.
const WAIT_MAX: Duration = Duration::from_millis(400);
/// A peer has one comparison and one sweep.
const PER_LINK_MAX: usize = 2;

pub(crate) enum Question {
    Probe(Probe),
    Split(Vec<Query>),
    Survey(Salt, Vec<Query>),
}

/// In the order in which they came, which on each link is the order in which they have to be answered.
#[derive(Default)]
pub(crate) struct Questions(VecDeque<(Instant, LinkId, Question)>);

impl Questions {
    /// Returns one of the same link that has to be answered now, if that has too many.
    pub fn add(&mut self, now: Instant, link: LinkId, question: Question) -> Option<Question> {
        self.0.push_back((now, link, question));
        let mut places = (0..self.0.len()).filter(|&at| self.0[at].1 == link);
        let oldest = places.next().filter(|_| places.count() >= PER_LINK_MAX)?;
        self.0.remove(oldest).map(|(.., question)| question)
    }

    /// The next, if there is room for an answer or it can wait no longer.
    pub fn next(&mut self, context: &mut Context) -> Option<(LinkId, Question)> {
        let due = self.0.pop_front_if(|(since, ..)| context.now - *since >= WAIT_MAX || context.may_answer());
        due.map(|(_, link, question)| (link, question))
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.0.retain(|&(_, other, _)| other != link);
    }
}
