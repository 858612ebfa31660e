//! A batch on its way from the API to the driver.
//!
//! A client that is told `busy` for a whole batch is promised that none of it is taken, and a node that did the work
//! anyway would shed no load. So the batch waits in a slot that both threads can reach, and belongs to whichever takes it
//! out first: the driver, which then judges all of it, or the API, which has given up.

use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;
use tidewire_protocol::{Input, Now, Ticket};
use tidewire_transaction::Transaction;
use tokio::sync::{Notify, oneshot};

use super::{Driver, Judgement};
use crate::api::Credentials;
use crate::fair_queue::{FairQueue, Share, USUAL_WEIGHT, weight_of};
use crate::limiter::Loan;
use crate::pace::Pace;

/// A turn takes no further submission once it has had so much.
const TURN_WEIGHT: u64 = 256 * USUAL_WEIGHT;
/// Or this part of a second of the flood. A gateway that fails over brings a second of it at once, and waits only so long.
const TURNS_PER_SECOND: u64 = 50;
/// Submissions under way, from which on more are likely to come at once.
const MANY_FROM: usize = 8;
/// With this wait, `busy` still comes within a second.
const FREEZE_WAIT: Duration = Duration::from_millis(700);

/// The loans go with it, since work that the driver has begun goes on even if the client hangs up.
pub(crate) struct Submission {
    pub transactions: Vec<Transaction>,
    pub terms: Terms,
    /// Ends once the protocol has seen them.
    pub for_bodies: Loan,
    /// Comes back with the judgement.
    pub for_answers: Loan,
    pub reply: oneshot::Sender<Judgement>,
    pub sender: Credentials,
}

/// How a batch is judged.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// By a peer's rules, in place of a client's.
    pub is_import: bool,
    /// Whether its children wait for parents that are not among them.
    pub waits_for_parents: bool,
    /// Whether its client will go on to wait for a peer's receipt.
    pub awaits_receipts: bool,
    /// Whether it is a part of a stream, which sees to its own seat, and whose early children are answered apart.
    pub is_streamed: bool,
}

type Slot = Mutex<Option<Submission>>;

/// The submissions that wait for the driver. Customers take turns.
#[derive(Default)]
pub(crate) struct Intake {
    queue: Mutex<FairQueue<Slot>>,
    bell: Notify,
    /// Each claim has a clone.
    claims: Arc<()>,
    /// The transactions a second that the node has lately admitted, with which the room for submissions grows.
    pub flood_rate: AtomicUsize,
}

pub(crate) struct Bell<'a> {
    intake: &'a Intake,
    pace: &'a Pace,
}

impl Bell<'_> {
    /// Among many submitters, it first lets the requests that this thread has in hand join. To wake the driver costs more
    /// than to judge one.
    pub async fn ring(self) {
        if Arc::strong_count(&self.intake.claims) > MANY_FROM {
            tokio::task::yield_now().await;
        }
    }
}

impl Drop for Bell<'_> {
    fn drop(&mut self) {
        self.intake.bell.notify_one();
        self.pace.interrupt();
    }
}

/// The API's right to take a submission back. Dropping it withdraws one that still waits.
pub(crate) struct Claim {
    slot: Arc<Slot>,
    _counted: Arc<()>,
}

impl Intake {
    /// Queues a submission. The driver is woken once the bell is dropped, unless an earlier one sees to that.
    pub fn enter<'a>(&'a self, share: &Share, submission: Submission, pace: &'a Pace) -> (Claim, Option<Bell<'a>>) {
        let weight = weight_of(&submission.transactions).max(1);
        let slot = Arc::new(Mutex::new(Some(submission)));
        let mut queue = self.queue.lock();
        let is_first = queue.is_empty();
        queue.push(share, weight, &slot);
        (Claim { slot, _counted: self.claims.clone() }, is_first.then(|| Bell { intake: self, pace }))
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
        self.slot.lock().take().is_some()
    }
}

impl Driver {
    /// Whether submissions are better left waiting, since the node is about to learn that its machine was not frozen.
    pub(super) fn awaits_the_time(&self) -> bool {
        self.relay.suspects_a_freeze_since().is_some_and(|since| self.clocks.now().instant - since < FREEZE_WAIT)
    }

    /// Judges one turn's worth. A turn of all links is long when the processor is short, so that is more than one request.
    /// They enter the pool together, and share one wait for the disk.
    pub(super) fn take_in(&mut self, intake: &Intake) {
        let (mut now, mut opened) = (self.clocks.now(), Vec::new());
        let mut room = TURN_WEIGHT.max(self.relay.flood_rate() as u64 * USUAL_WEIGHT / TURNS_PER_SECOND);
        self.relay.pool_mut().check_syncs();
        while room > 0 {
            let Some((share, weight, slots)) = intake.queue.lock().pop(room.min(TURN_WEIGHT)) else { break };
            self.relay.set_customer(share.customer());
            // Followers start by the time of admission, so that must not be from before the submission came.
            (now, room) = (self.clocks.now(), room.saturating_sub(weight));
            opened
                .extend(slots.into_iter().filter_map(|slot| slot.lock().take()).filter_map(|it| self.submit(now, it)));
        }
        self.carry_out(now);
        for (first, terms, members) in opened {
            for (ticket, id) in if terms.waits_for_parents { Vec::new() } else { self.batches.unjudged(first) } {
                self.handle(now, Input::GaveUp { ticket, id });
            }
            match terms.is_streamed && terms.waits_for_parents {
                true => self.batches.set_apart(first, &members),
                false => self.batches.submitted(first, &members),
            }
        }
        self.batches.reply(self.relay.pool_mut());
        self.batches.review();
        let mut last = None;
        // An interceptor may keep a verdict back.
        while let Some(heaviest) = self.batches.next_to_cut().filter(|&it| last.replace(it) != Some(it)) {
            self.cut_short(now, vec![heaviest]);
        }
    }

    /// Children stop waiting if a reload has taken their sender's right to submit.
    pub(super) fn heed_reload(&mut self) {
        let unwanted = self.batches.waiting_from(|sender| !sender.are_good_under(&self.tokens.borrow()));
        self.cut_short(self.clocks.now(), unwanted);
    }

    /// All do, as the node is stopping.
    pub(super) fn stop_waiting(&mut self) {
        self.cut_short(self.clocks.now(), self.batches.waiting_from(|_| true));
    }

    /// Takes the early children of these batches out of the protocol, which answers each. One may just have been admitted.
    fn cut_short(&mut self, now: Now, batches: Vec<Ticket>) {
        for (ticket, id) in Vec::from_iter(batches.into_iter().flat_map(|first| self.batches.unjudged(first))) {
            self.give(now, Input::Withdrawn { ticket, id });
        }
        self.carry_out(now);
    }

    /// Returns the ticket of its first member, if it has any, and the members.
    fn submit(&mut self, now: Now, submission: Submission) -> Option<(Ticket, Terms, Vec<Transaction>)> {
        let Submission { transactions, terms, for_bodies: _for_bodies, for_answers, reply, sender } = submission;
        self.relay.pool().store.prefetch(&transactions);
        // A reload may have come while it was queued.
        let terms = Terms {
            waits_for_parents: terms.waits_for_parents && sender.are_good_under(&self.tokens.borrow()),
            ..terms
        };
        let log_end = self.relay.pool().store.next_position();
        let (first, admitted_if_all_new) =
            (self.batches.next_ticket(), self.relay.pool().admitted + transactions.len() as u64);
        self.relay.pool_mut().warden.iter_mut().for_each(|warden| warden.submitted(first, &transactions));
        let mut admitted = Vec::new();
        if terms.is_import || self.interceptor.is_some() {
            for (ticket, transaction) in (first.0..).map(Ticket).zip(transactions.iter().cloned()) {
                match terms.is_import {
                    true => self.give(now, Input::Imported { ticket, transaction }),
                    false => self.give(now, Input::Submitted { ticket, transaction }),
                }
            }
        } else {
            admitted = self.relay.submit_batch(now, first, &transactions);
        }
        self.batches.open((&transactions, admitted), log_end, for_answers, (sender, reply));
        if terms.awaits_receipts {
            self.relay.hurry();
            if terms.is_import || self.relay.pool_mut().admitted < admitted_if_all_new {
                self.receipts.expect_stragglers();
            }
        }
        (!transactions.is_empty()).then_some((first, terms, transactions))
    }
}
