//! A batch on its way from the API to the driver.
//!
//! A client that is told `busy` for a whole batch is promised that none of it is taken, and a node that did the work
//! anyway would shed no load. So the batch waits in a slot that both threads can reach, and belongs to whichever takes it
//! out first: the driver, which then judges all of it, or the API, which has given up.

use parking_lot::Mutex;
use std::sync::Arc;
use tidewire_protocol::Input;
use tidewire_transaction::Transaction;
use tokio::sync::{Notify, oneshot};

use super::{Driver, Judgement};
use crate::fair_queue::{FairQueue, Share, USUAL_WEIGHT, weight_of};
use crate::limiter::Loan;
use crate::pace::Pace;

/// A turn takes no further submission once it has had so much.
const TURN_WEIGHT: u64 = 256 * USUAL_WEIGHT;

/// The loans go with it, since work that the driver has begun goes on even if the client hangs up.
pub(crate) struct Submission {
    pub transactions: Vec<Transaction>,
    pub terms: Terms,
    /// Ends once the protocol has seen them.
    pub for_bodies: Loan,
    /// Comes back with the judgement.
    pub for_answers: Loan,
    pub reply: oneshot::Sender<Judgement>,
}

/// How a batch is judged.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// By a peer's rules, in place of a client's.
    pub is_import: bool,
    /// Whether its children wait for parents that are not among them.
    pub waits_for_parents: bool,
}

type Slot = Mutex<Option<Submission>>;

/// The submissions that wait for the driver. Customers take turns.
#[derive(Default)]
pub(crate) struct Intake {
    queue: Mutex<FairQueue<Slot>>,
    bell: Notify,
}

/// The API's right to take a submission back. Dropping it withdraws one that still waits.
pub(crate) struct Claim(Arc<Slot>);

impl Intake {
    /// Queues a submission, and wakes the driver unless an earlier one has.
    pub fn enter(&self, share: &Share, submission: Submission, pace: &Pace) -> Claim {
        let weight = weight_of(&submission.transactions).max(1);
        let slot = Arc::new(Mutex::new(Some(submission)));
        let mut queue = self.queue.lock();
        let is_first = queue.is_empty();
        queue.push(share, weight, &slot);
        drop(queue);
        if is_first {
            self.bell.notify_one();
            pace.interrupt();
        }
        Claim(slot)
    }

    pub(super) async fn arrival(&self) {
        while self.is_empty() {
            self.bell.notified().await;
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queue.lock().is_empty()
    }
}

impl Claim {
    /// False if the driver was first.
    pub fn withdraw(&self) -> bool {
        self.0.lock().take().is_some()
    }
}

impl Driver {
    /// Judges one turn's worth. A turn of all links is long when the processor is short, so that is more than one request.
    pub(super) fn take_in(&mut self, intake: &Intake) {
        let mut room = TURN_WEIGHT;
        while room > 0 {
            let Some((_, weight, slots)) = intake.queue.lock().pop(room) else { break };
            room = room.saturating_sub(weight);
            slots.into_iter().filter_map(|slot| slot.lock().take()).for_each(|submission| self.submit(submission));
        }
    }

    fn submit(&mut self, Submission { transactions, terms, for_bodies, for_answers, reply }: Submission) {
        let now = self.clocks.now();
        self.relay.pool_mut().check_syncs();
        let tickets = self.batches.open(&transactions, for_answers, reply);
        let mut first = None;
        for (ticket, transaction) in tickets.zip(transactions) {
            first.get_or_insert(ticket);
            match terms.is_import {
                true => self.give(now, Input::Imported { ticket, transaction }),
                false => self.give(now, Input::Submitted { ticket, transaction }),
            }
        }
        self.carry_out(now);
        if let Some(first) = first.filter(|_| !terms.waits_for_parents) {
            for (ticket, id) in self.batches.unjudged(first) {
                self.handle(now, Input::GaveUp { ticket, id });
            }
        }
        drop(for_bodies);
        for withdrawal in self.batches.submitted(self.relay.pool_mut()) {
            self.handle(now, withdrawal);
        }
    }
}
