//! Clients that ask a node for a payment, for a digest, or whether it is ready. They are answered as the API would answer them.
//!
//! An answer can take round trips. So a story that forbids a denial does not wait for it: it goes on at its own pace, and fails
//! when the denial comes, at the latest as its network is dropped.
//!
//! `FORM=404`, `FORM=digest` or `FORM=status` has them ask in only that way.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::Location;
use std::time::Duration;
use tidewire_protocol::{Input, Instant, SliceRange, Status, Subject, Ticket};
use tidewire_transaction::{Slice, Transaction, TransactionId};

use super::Network;

/// A client gives up after so long.
const PATIENCE: Duration = Duration::from_secs(10);

/// A way of saying that a payment is absent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Form {
    /// A digest of its slice that leaves it out.
    Digest,
    NotFound,
    /// A status or a heartbeat that is not `partial`. Nobody is asked for that, and peers of the last release go by the same.
    Status,
}

impl Form {
    /// Those for which a node asks its peers.
    pub const ASKED: [Self; 2] = [Self::Digest, Self::NotFound];

    /// Those that are judged: these, unless the environment names one.
    pub fn all(these: &[Self]) -> Vec<Self> {
        match std::env::var("FORM").as_deref() {
            Ok("404") => vec![Self::NotFound],
            Ok("digest") => vec![Self::Digest],
            Ok("status") => vec![Self::Status],
            _ => these.to_vec(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Question {
    Id(TransactionId),
    /// Of these stamps.
    Digest(Range<u64>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    Found,
    /// A 404, or a digest, which denies all that it leaves out.
    Denied,
    NotReady,
}

/// A node has called a living payment absent.
#[derive(Debug, Clone, Copy)]
pub struct Denial {
    pub node: usize,
    pub id: TransactionId,
    pub form: Form,
    pub asked_at: Instant,
}

pub(super) struct Clients {
    forms: Vec<Form>,
    /// In the order in which they were made.
    open: BTreeMap<Ticket, Request>,
    /// What those are looking for, at which node.
    sought: BTreeSet<(usize, Form, TransactionId)>,
    answers: BTreeMap<Ticket, Answer>,
    denials: Vec<Denial>,
}

struct Request {
    node: usize,
    question: Question,
    asked_at: Instant,
    /// Payments that exist, and that the answer is about.
    sought: Vec<TransactionId>,
    /// Where a story has forbidden their denial.
    forbidden_at: Option<&'static Location<'static>>,
}

impl Default for Clients {
    fn default() -> Self {
        let (open, sought, answers, denials) = Default::default();
        Self { forms: Form::all(&[Form::Digest, Form::NotFound, Form::Status]), open, sought, answers, denials }
    }
}

impl Question {
    fn form(&self) -> Form {
        if matches!(self, Self::Id(_)) { Form::NotFound } else { Form::Digest }
    }

    /// The API's own check, which it makes before and after all else.
    fn is_open(&self, status: &Status) -> bool {
        match self {
            Self::Id(id) => status.completeness().may_deny(id.created_ms),
            Self::Digest(stamps) => status.completeness().is_whole_in(stamps.clone()),
        }
    }
}

impl Network {
    /// From now on, [`look_for`](Self::look_for) and all that builds on it ask in only this way.
    pub fn judge_only(&mut self, form: Form) {
        self.clients.forms = vec![form];
    }

    /// From now on, a status that is not `partial` is not judged. It goes by what the node knows without asking.
    pub fn excuse_the_status(&mut self) {
        self.clients.forms.retain(|&form| form != Form::Status);
    }

    pub fn is_ready(&self, node: usize) -> bool {
        self.status(node).completeness().is_ready()
    }

    pub fn gaps(&self, node: usize) -> Vec<tidewire_protocol::Gap> {
        self.nodes[node].relay.gaps()
    }

    /// What its status and its heartbeats say.
    pub fn is_partial(&self, node: usize) -> bool {
        !self.status(node).completeness().is_whole()
    }

    /// Whether it is not ready, and refuses every 404 and digest without asking anybody.
    pub fn is_catching_up(&self, node: usize) -> bool {
        !self.status(node).caught_up
    }

    /// Asks, and goes on. See [`answer`](Self::answer).
    pub fn ask(&mut self, node: usize, question: Question) -> Ticket {
        let is_open = question.is_open(&self.status(node));
        self.request(Request { node, question, asked_at: self.now, sought: Vec::new(), forbidden_at: None }, is_open)
    }

    /// `None` until it has come. It can be taken once.
    pub fn answer(&mut self, ticket: Ticket) -> Option<Answer> {
        self.give_up_overdue();
        self.clients.answers.remove(&ticket)
    }

    /// Asks, and runs until the answer has come.
    pub fn await_answer(&mut self, node: usize, question: Question) -> Answer {
        let ticket = self.ask(node, question);
        self.await_answers();
        self.answer(ticket).expect("nothing is open")
    }

    /// Asks for each of these that a node lacks, and for a digest of each slice that has one, unless that is being asked already.
    /// Goes on at once. See [`take_denials`](Self::take_denials). Returns whether any got past the node's first refusal.
    pub fn look_for(&mut self, node: usize, ids: impl IntoIterator<Item = TransactionId>) -> bool {
        self.seek(node, ids, None)
    }

    /// Those that have come since the last call.
    pub fn take_denials(&mut self) -> Vec<Denial> {
        std::mem::take(&mut self.clients.denials)
    }

    /// Looks for these now. The story fails as soon as one is denied.
    #[track_caller]
    pub fn assert_undenied(&mut self, node: usize, accepted: &[Transaction]) {
        self.seek(node, accepted.iter().map(|it| *it.id()), Some(Location::caller()));
    }

    /// Looks for these, and runs until all answers have come. Returns whether one was denied, in every form that is judged and asks.
    pub fn denies(&mut self, node: usize, accepted: &[Transaction]) -> bool {
        self.await_answers();
        self.look_for(node, accepted.iter().map(|it| *it.id()));
        self.await_answers();
        let denials = self.take_denials();
        self.clients
            .forms
            .iter()
            .filter(|it| Form::ASKED.contains(it))
            .all(|&form| denials.iter().any(|it| it.node == node && it.form == form))
    }

    /// Runs until no client is waiting.
    pub fn await_answers(&mut self) {
        while !self.clients.open.is_empty() {
            self.run_for(Duration::from_millis(10));
            self.give_up_overdue();
        }
    }

    /// Its clients lose their connections.
    pub(super) fn hang_up_on_clients(&mut self, node: usize) {
        let tickets = self.clients.open.iter().filter(|(_, it)| it.node == node).map(|(&ticket, _)| ticket);
        Vec::from_iter(tickets).into_iter().for_each(|ticket| self.conclude(ticket, false));
    }

    fn seek(
        &mut self,
        node: usize,
        ids: impl IntoIterator<Item = TransactionId>,
        forbidden_at: Option<&'static Location<'static>>,
    ) -> bool {
        self.give_up_overdue();
        let status = self.status(node);
        let is_exposed = |id: &TransactionId| Question::Id(*id).is_open(&status) && self.lacks(node, id);
        let mut ids = Vec::from_iter(ids.into_iter().filter(is_exposed));
        ids.sort_unstable_by_key(|id| (id.slice(), *id));
        for form in self.clients.forms.clone() {
            if form == Form::Status {
                let denied = ids.iter().filter(|_| status.completeness().is_whole());
                denied.for_each(|&id| self.note_denial(Denial { node, id, form, asked_at: self.now }, forbidden_at));
                continue;
            }
            let new = Vec::from_iter(
                ids.iter()
                    .copied()
                    .filter(|id| {
                        form == Form::NotFound || status.completeness().is_whole_in(id.created_ms..id.created_ms + 1)
                    })
                    .filter(|&id| self.clients.sought.insert((node, form, id))),
            );
            for sought in new.chunk_by(|one, next| form == Form::Digest && one.slice() == next.slice()) {
                let question = match form {
                    Form::NotFound => Question::Id(sought[0]),
                    _ => Question::Digest(sought[0].slice().start_ms()..sought[0].slice().next().start_ms()),
                };
                self.request(
                    Request { node, question, asked_at: self.now, sought: sought.to_vec(), forbidden_at },
                    true,
                );
            }
        }
        !ids.is_empty()
    }

    fn request(&mut self, request: Request, is_open: bool) -> Ticket {
        self.serial += 1;
        let ticket = Ticket(self.serial);
        let (node, question) = (request.node, request.question.clone());
        self.clients.open.insert(ticket, request);
        match question {
            Question::Id(id) if is_open && self.lacks(node, &id) => {
                self.handle(node, Input::Asked { ticket, subject: Subject::Id(id) })
            }
            Question::Digest(stamps) if is_open => {
                let (start, end) = (Slice::containing(stamps.start), Slice::containing(stamps.end - 1).next());
                self.handle(node, Input::Asked { ticket, subject: Subject::Stamps(SliceRange { start, end }) })
            }
            _ => self.conclude(ticket, is_open),
        }
        ticket
    }

    /// Answers a client. `is_nothing_more` says whether the relay knows of nothing that its pool lacks.
    pub(super) fn conclude(&mut self, ticket: Ticket, is_nothing_more: bool) {
        let Some(Request { node, question, asked_at, sought, forbidden_at }) = self.clients.open.remove(&ticket) else {
            return;
        };
        let answer = match &question {
            Question::Id(id) if self.nodes[node].relay.pool().is_disputed(id) => Answer::NotReady,
            Question::Id(id) if !self.lacks(node, id) => Answer::Found,
            _ if is_nothing_more && question.is_open(&self.status(node)) => Answer::Denied,
            _ => Answer::NotReady,
        };
        if sought.is_empty() {
            self.clients.answers.insert(ticket, answer);
        }
        let (form, lifetime) = (question.form(), self.nodes[node].config.lifetime);
        for id in sought {
            self.clients.sought.remove(&(node, form, id));
            let has_just_expired = asked_at < self.now && id.created_ms < lifetime.oldest_alive_ms(self.now_ms());
            if answer == Answer::Denied && self.lacks(node, &id) && !has_just_expired {
                self.note_denial(Denial { node, id, form, asked_at }, forbidden_at);
            }
        }
    }

    fn note_denial(&mut self, denial: Denial, forbidden_at: Option<&'static Location<'static>>) {
        if let Some(at) = forbidden_at {
            panic!("it denies what {at} forbids: {denial:?}");
        }
        self.clients.denials.push(denial);
    }

    fn give_up_overdue(&mut self) {
        while let Some((&ticket, _)) =
            self.clients.open.first_key_value().filter(|it| self.now - it.1.asked_at > PATIENCE)
        {
            self.conclude(ticket, false);
        }
    }

    fn lacks(&self, node: usize, id: &TransactionId) -> bool {
        self.nodes[node].relay.pool().get(id).is_none()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if !std::thread::panicking() && self.clients.open.values().any(|it| it.forbidden_at.is_some()) {
            self.await_answers();
        }
    }
}
