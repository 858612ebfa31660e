//! Admitting transactions after their parents. There is no limit on how many may wait.

use foldhash::HashMap;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_protocol::{Instant, Output, Pool, Ticket, Verdict};

use super::message::Number;
use crate::pool::LeanPool;

/// As long as Tidewire keeps a client waiting for a parent.
const SUBMISSION_WAIT: Duration = Duration::from_secs(8);

pub(super) struct Intake {
    pub pool: LeanPool,
    /// By a parent that they lack, and with a ticket if they came from a client.
    children: HashMap<Number, Vec<(Number, Option<Ticket>)>>,
    /// When each came. Tickets rise with time.
    unanswered: BTreeMap<Ticket, Instant>,
    pub admitted: Vec<Number>,
    pub answers: Vec<Output>,
}

impl Intake {
    pub fn new(pool: LeanPool) -> Self {
        let (children, unanswered, admitted, answers) = Default::default();
        Self { pool, children, unanswered, admitted, answers }
    }

    pub fn take(&mut self, now: Instant, number: Number, ticket: Option<Ticket>) {
        self.unanswered.extend(ticket.map(|ticket| (ticket, now)));
        let mut ready = vec![(number, ticket)];
        while let Some((number, ticket)) = ready.pop() {
            if ticket.is_some_and(|ticket| !self.unanswered.contains_key(&ticket)) {
                continue;
            }
            let catalog = self.pool.catalog();
            let transaction = catalog.transactions[number].clone();
            let mut parents = transaction.parents().map(|parent| catalog.place(&parent).number);
            if let Some(parent) = parents.find(|&parent| self.pool.position(parent).is_none()) {
                self.children.entry(parent).or_default().push((number, ticket));
                continue;
            }
            if self.pool.position(number).is_none() {
                self.pool.insert(&transaction, 0);
                self.admitted.push(number);
                ready.extend(self.children.remove(&number).into_iter().flatten());
            }
            if let Some(ticket) = ticket {
                self.unanswered.remove(&ticket);
                self.answers.push(Output::Answer { ticket, verdict: Verdict::Held });
            }
        }
    }

    pub fn tick(&mut self, now: Instant) {
        while let Some(oldest) = self.unanswered.first_entry().filter(|it| now - *it.get() >= SUBMISSION_WAIT) {
            let (ticket, _) = oldest.remove_entry();
            self.answers.push(Output::Answer { ticket, verdict: Verdict::MissingParents(Vec::new()) });
        }
    }
}
