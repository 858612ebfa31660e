//! Standing in for one peer, the *far end*, in the crossing of another full node, the *asker*.
//!
//! The asker's questions go to the far end, and the answers back. The far end takes them for this node's own, and would
//! blame it for any that no crossing asks. So those close the passage, and a closed one refuses everything.

use rand::Rng;
use std::time::Duration;
use tidewire_transaction::Transaction;

use super::crossing::{ANSWER_TIME, INVITED_MAX, QUERIES_MAX, check_fit};
use super::load::{self, Load};
use crate::context::{Context, Violation};
use crate::uploads::Class;
use crate::wire::{Method, Outcome, Parts, Pull, Reason};
use crate::{Instant, LinkId, Message, Salt};

/// It waits for a far end for a time between these. Full nodes in a ring may each hold the peer that the next is waiting for,
/// so one has to give up first.
const PATIENCE: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(1500)];
/// As long as a crossing there and back may take.
const OPEN_TIME_MAX: Duration = Duration::from_secs(30);
/// The far end charges this node for its work, so only so many questions may be followed by no load.
const FRUITLESS_MAX: usize = 40;

pub(super) struct Passage {
    asker: LinkId,
    /// Through how many full nodes it may go, this one included.
    pub hops: u8,
    state: State,
    /// What the asker is waiting for an answer to, and whether that has gone to the far end.
    question: Option<(Message, bool)>,
    asked_at: Instant,
    fruitless: usize,
    load: Load,
    /// How many of the far end's last order the asker may still bring.
    due: usize,
    /// No crossing asks for a slice in the giver's own order before a survey has been answered.
    is_surveyed: bool,
}

#[derive(Clone, Copy)]
enum State {
    Waiting { until: Instant },
    Open { far_end: LinkId, until: Instant },
    Closed,
}

impl Passage {
    pub fn new(context: &mut Context, asker: LinkId, hops: u8) -> Self {
        let state = State::Waiting { until: context.now + context.random.random_range(PATIENCE[0]..PATIENCE[1]) };
        let (question, fruitless, due, is_surveyed) = Default::default();
        Self { asker, hops, state, question, asked_at: context.now, fruitless, load: Load::default(), due, is_surveyed }
    }

    pub fn open(&mut self, now: Instant, far_end: LinkId) {
        self.state = State::Open { far_end, until: now + OPEN_TIME_MAX };
    }

    pub fn close(&mut self) {
        self.state = State::Closed;
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.state, State::Waiting { .. })
    }

    pub fn far_end(&self) -> Option<LinkId> {
        if let State::Open { far_end, .. } = self.state { Some(far_end) } else { None }
    }

    /// Takes a survey, an invitation or a pull.
    pub fn asked(&mut self, context: &Context, question: Message) -> Result<(), Violation> {
        if self.question.is_some() {
            return Err(Violation("a question before the answer to the last"));
        }
        let has_carried = self.load.end(true).is_some() && !self.load.is_empty();
        self.fruitless += usize::from(!has_carried);
        let plain = match &question {
            Message::Survey { queries, .. } => {
                let is_plain = queries.len() <= QUERIES_MAX && queries.iter().all(|it| it.method == Method::Tree);
                is_plain.then(|| question.clone())
            }
            Message::Invite(slices) if slices.len() <= INVITED_MAX => Some(question.clone()),
            Message::Pull(pull) if pull.slices.len() <= INVITED_MAX => {
                let is_allowed = !load::is_walk(pull) || self.is_surveyed;
                self.load.begin(context, pull.clone()).filter(|_| is_allowed).map(Message::Pull)
            }
            _ => None,
        };
        if plain.is_none() || self.fruitless > FRUITLESS_MAX {
            self.close();
        }
        (self.question, self.asked_at, self.due) = (Some((plain.unwrap_or(question), false)), context.now, 0);
        Ok(())
    }

    /// Returns the question that is to go to the far end now. One that never will is refused.
    pub fn advance(&mut self, context: &mut Context) -> Option<(LinkId, Message)> {
        if let State::Waiting { until } | State::Open { until, .. } = self.state
            && (context.now >= until || context.now - self.asked_at > ANSWER_TIME)
        {
            self.close();
        }
        match (self.state, &mut self.question) {
            (State::Open { far_end, .. }, Some((question, is_passed_on @ false)))
                if context.may_upload(Class::Repair) =>
            {
                *is_passed_on = true;
                return Some((far_end, question.clone()));
            }
            (State::Closed, Some((question, _))) => {
                let refusal = refusal(question);
                self.answer(context, refusal);
            }
            _ => {}
        }
        None
    }

    pub fn surveyed(&mut self, context: &mut Context, parts: Vec<Parts>) -> Result<(), Violation> {
        if let Some((Message::Survey { queries, .. }, _)) = &self.question {
            check_fit(queries, &parts)?;
        }
        self.is_surveyed = true;
        self.answer(context, Message::Surveyed(parts));
        Ok(())
    }

    pub fn ordered(&mut self, context: &mut Context, order: Pull) {
        let order = Some(order).filter(|it| !load::is_walk(it));
        let order = order.and_then(|order| self.load.begin(context, order)).unwrap_or_else(empty_order);
        self.due = order.limit as usize;
        self.answer(context, Message::Order(order));
    }

    /// The asker has brought these for the far end.
    pub fn ferried(&mut self, context: &mut Context, bodies: Vec<Transaction>) -> Result<(), Violation> {
        self.due = self.due.checked_sub(bodies.len()).ok_or(Violation("transactions that were not ordered"))?;
        if let Some(far_end) = self.far_end() {
            self.load.carry(context, (far_end, Reason::Ferried), bodies);
        }
        Ok(())
    }

    /// The far end has sent these for the asker's pull.
    pub fn load(&mut self, context: &mut Context, bodies: Vec<Transaction>) {
        self.load.carry(context, (self.asker, Reason::Pulled), bodies);
    }

    /// That was all.
    pub fn loaded(&mut self, context: &mut Context, outcomes: &[Outcome]) {
        let outcome = |&outcome| if self.load.has_overflowed { Outcome::Truncated } else { outcome };
        self.answer(context, Message::PullEnd(outcomes.iter().map(outcome).collect()));
    }

    fn answer(&mut self, context: &mut Context, answer: Message) {
        self.question = None;
        context.send(self.asker, answer);
    }
}

fn refusal(question: &Message) -> Message {
    match question {
        Message::Survey { queries, .. } => Message::Surveyed(vec![Parts::Refused; queries.len()]),
        Message::Pull(pull) => Message::PullEnd(vec![Outcome::Refused; pull.slices.len()]),
        _ => Message::Order(empty_order()),
    }
}

fn empty_order() -> Pull {
    Pull { limit: 0, insists: false, salt: Salt([0; 2]), slices: Vec::new() }
}
