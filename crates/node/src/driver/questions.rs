//! The clients that wait for what peers say of a transaction, or of a range of stamps.
//!
//! Questions have a budget. IDs that exceed it wait here, and are let through in turn: one for each [`Asker`], and among an
//! asker's own requests likewise. So whoever asks about few is hardly delayed by one who asks about thousands.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_protocol::wire::HalfId;
use tidewire_protocol::{Finding, Input, Instant, Now, Pool, Subject, Ticket};
use tokio::sync::oneshot;

use super::Driver;

/// An ID that has not had its turn by then is unsettled.
const TURN_WAIT_MAX: Duration = Duration::from_secs(2);

/// A client's wish to have the peers asked.
pub(crate) struct Ask {
    pub asker: Asker,
    pub subjects: Vec<Subject>,
    /// Gets one finding for each, in their order.
    pub reply: oneshot::Sender<Vec<Finding>>,
}

/// Whose share a question comes out of. The default is the node's own, for submissions and digests.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Asker(pub u64);

/// The protocol answers each subject within seconds, and the API bounds the requests.
#[derive(Default)]
pub(super) struct Questions {
    next_ticket: u64,
    /// By the ticket of the first subject. The others have those that follow.
    open: BTreeMap<u64, Open>,
    turns: Turns,
}

struct Open {
    findings: Vec<Finding>,
    awaited: usize,
    reply: oneshot::Sender<Vec<Finding>>,
}

/// What the protocol has yet to be given. No asker and no request in it is empty.
#[derive(Default)]
struct Turns {
    waiting: BTreeMap<Asker, VecDeque<Unasked>>,
    next: Asker,
}

struct Unasked {
    since: Instant,
    subjects: VecDeque<(Ticket, Subject)>,
}

impl Driver {
    /// Returns how many subjects it had.
    pub(super) fn ask(&mut self, Ask { asker, subjects, reply }: Ask) -> usize {
        let (now, first, count) = (self.clocks.now(), self.questions.next_ticket, subjects.len());
        if count == 0 || self.vitals.stands_alone() {
            let is_lost =
                |subject: &Subject| matches!(subject, Subject::Id(id) if self.relay.pool().has_lost(&HalfId::of(id)));
            _ = reply
                .send(subjects.iter().map(|it| if is_lost(it) { Finding::Unknown } else { Finding::Absent }).collect());
            return count;
        }
        self.network.pace.set_alert(true);
        self.questions.next_ticket += count as u64;
        self.questions.open.insert(first, Open { findings: vec![Finding::Unknown; count], awaited: count, reply });
        if let [subject @ Subject::Stamps(_)] = subjects[..] {
            self.handle(now, Input::Asked { ticket: Ticket(first), subject });
        } else {
            let unasked = Unasked { since: now.instant, subjects: (first..).map(Ticket).zip(subjects).collect() };
            self.questions.turns.waiting.entry(asker).or_default().push_back(unasked);
            self.ask_in_turn(now);
        }
        count
    }

    pub(super) fn tick_questions(&mut self, now: Now) {
        for ticket in self.questions.turns.take_overdue(now.instant) {
            self.found(ticket, Finding::Unknown);
        }
        if !self.questions.turns.waiting.is_empty() {
            self.ask_in_turn(now);
        }
    }

    fn ask_in_turn(&mut self, now: Now) {
        for _ in 0..self.relay.room_for_questions() {
            let Some((ticket, subject)) = self.questions.turns.take() else { break };
            self.give(now, Input::Asked { ticket, subject });
        }
        self.carry_out(now);
    }

    pub(super) fn found(&mut self, Ticket(ticket): Ticket, finding: Finding) {
        let Some((&first, open)) = self.questions.open.range_mut(..=ticket).next_back() else { return };
        open.findings[(ticket - first) as usize] = finding;
        open.awaited -= 1;
        if open.awaited == 0
            && let Some(Open { findings, reply, .. }) = self.questions.open.remove(&first)
        {
            self.network.pace.set_alert(!self.questions.open.is_empty());
            // The client reads the pool next.
            self.relay.pool_mut().store.flush();
            _ = reply.send(findings);
        }
    }
}

impl Turns {
    fn take(&mut self) -> Option<(Ticket, Subject)> {
        let (&asker, _) = self.waiting.range(self.next..).chain(&self.waiting).next()?;
        self.next = Asker(asker.0.wrapping_add(1));
        let requests = self.waiting.get_mut(&asker)?;
        let mut request = requests.pop_front()?;
        let taken = request.subjects.pop_front();
        if !request.subjects.is_empty() {
            requests.push_back(request);
        } else if requests.is_empty() {
            self.waiting.remove(&asker);
        }
        taken
    }

    fn take_overdue(&mut self, now: Instant) -> Vec<Ticket> {
        let mut overdue = Vec::new();
        self.waiting.retain(|_, requests| {
            for request in requests.iter_mut().filter(|it| now - it.since >= TURN_WAIT_MAX) {
                overdue.extend(request.subjects.drain(..).map(|(ticket, _)| ticket));
            }
            requests.retain(|it| !it.subjects.is_empty());
            !requests.is_empty()
        });
        overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewire_transaction::TransactionId;

    #[test]
    fn askers_take_turns_however_many_requests_they_have_and_so_do_those() {
        let (mut turns, since) = (Turns::default(), Instant::default());
        let subject = Subject::Id(TransactionId { created_ms: 0, hash: [0; 32] });
        for (asker, tickets) in [(1, 10..14), (1, 20..22), (2, 30..33)] {
            let subjects = tickets.map(|ticket| (Ticket(ticket), subject)).collect();
            turns.waiting.entry(Asker(asker)).or_default().push_back(Unasked { since, subjects });
        }
        assert_eq!([(); 7].map(|()| turns.take().unwrap().0.0), [10, 30, 20, 31, 11, 32, 21]);
        assert_eq!(turns.take_overdue(since), []);
        assert_eq!(turns.take_overdue(since + TURN_WAIT_MAX), [12, 13].map(Ticket));
        assert!(turns.take().is_none());
    }
}
