//! A batch on its way from the API to the driver.
//!
//! A client that is told `busy` for a whole batch is promised that none of it is taken, and a node that did the work
//! anyway would shed no load. So the batch waits in a slot that both threads can reach, and belongs to whichever takes it
//! out first: the driver, which then judges all of it, or the API, which has given up.

use std::sync::{Arc, Mutex};
use tidewire_transaction::Transaction;
use tokio::sync::oneshot;

use super::Judgement;
use crate::limiter::Loan;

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

/// One thread's right to take a submission out of its slot. Dropping it withdraws one that is still there.
pub(crate) struct Claim(Arc<Mutex<Option<Submission>>>);

impl Submission {
    /// Puts it in a slot, and gives a claim for each thread.
    pub fn into_claims(self) -> [Claim; 2] {
        let slot = Arc::new(Mutex::new(Some(self)));
        [Claim(slot.clone()), Claim(slot)]
    }
}

impl Claim {
    /// `None` if the other thread was first.
    pub fn take(&self) -> Option<Submission> {
        self.0.lock().expect("panics abort").take()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.take();
    }
}
