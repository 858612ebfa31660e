//! Payments from the legacy node that cannot be wrapped yet.
//!
//! They are kept apart from the queue. If they filled that, those behind them would grow as late while they waited, be
//! held in their turn, and keep the bridge behind for good.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;
use tidewire_client::BATCH_LENGTH_MAX;
use tokio::time::Instant;

use crate::{Payment, PaymentId};

/// A minute at 7,000 a second, in about 250 MB. Beyond that the backlog stays with the legacy node.
const HELD_MAX: usize = 420_000;
/// More than a batch of them are looked at only so often.
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Held {
    /// Parents first.
    payments: Vec<Payment>,
    ids: HashSet<PaymentId>,
    released_at: Option<Instant>,
}

impl Held {
    pub fn add(&mut self, payment: Payment) {
        self.ids.insert(payment.id());
        self.payments.push(payment);
    }

    pub fn contains(&self, id: &PaymentId) -> bool {
        self.ids.contains(id)
    }

    pub fn has_room(&self) -> bool {
        self.payments.len() < HELD_MAX
    }

    /// Some wait only for the answer to the batch that is being made, so they are due once that has come.
    pub fn hurry(&mut self) {
        self.released_at = None;
    }

    pub fn release_if_due(&mut self, queue: &mut VecDeque<Payment>) {
        if self.payments.len() < BATCH_LENGTH_MAX || self.released_at.is_none_or(|at| at.elapsed() >= RELEASE_INTERVAL)
        {
            self.release(queue);
        }
    }

    /// Puts them all back at the front of the queue.
    pub fn release(&mut self, queue: &mut VecDeque<Payment>) {
        self.payments.drain(..).rev().for_each(|payment| queue.push_front(payment));
        self.ids.clear();
        self.released_at = Some(Instant::now());
    }
}
