//! Payments that have been read from a legacy link, and wait for the next round.
//!
//! A round can take seconds, so this holds far more than a batch. When it is full the link is not read, and the backlog
//! stays with the legacy node.

use anyhow::Result;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::Payment;

/// 15 s at 7,000 a second.
pub(crate) const BYTES_MAX: usize = 64 << 20;

pub(crate) struct Sender {
    payments: mpsc::UnboundedSender<(Payment, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
}

pub(crate) struct Inbox(mpsc::UnboundedReceiver<(Payment, OwnedSemaphorePermit)>);

pub(crate) fn channel() -> (Sender, Inbox) {
    let (payments, receiver) = mpsc::unbounded_channel();
    (Sender { payments, room: Arc::new(Semaphore::new(BYTES_MAX)) }, Inbox(receiver))
}

impl Sender {
    /// Waits for room.
    pub async fn send(&self, payment: Payment) -> Result<()> {
        let room = self.room.clone().acquire_many_owned(payment.size_in_memory() as u32).await?;
        Ok(self.payments.send((payment, room))?)
    }
}

impl Inbox {
    pub fn take(&mut self) -> Option<Payment> {
        self.0.try_recv().ok().map(|(payment, _room)| payment)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_ended(&self) -> bool {
        self.0.is_closed() && self.0.is_empty()
    }
}
