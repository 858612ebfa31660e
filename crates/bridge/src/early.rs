//! Payments that were dated too far ahead when they came, and so were passed over.
//!
//! In time such a payment is recent, and a bridge that starts then wraps it. From shortly before that, no bridge may wrap a
//! child without it. So each keeps the payment, and wraps it ahead of the first child that no other bridge carries.

use std::collections::HashSet;
use std::sync::Arc;
use tidewire_transaction::Lifetime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::remembered::Remembered;
use crate::{Payment, PaymentId};

/// Beyond this only their times are kept, and a payment that is needed is [read again](crate::replay).
const BYTES_MAX: usize = 64 << 20;
/// Of each, so many early parents are noted, so that a chain is read again at once. Any others take a further replay.
const PARENTS_MAX: usize = 4;

pub(crate) struct Early {
    lifetime: Lifetime,
    payments: Remembered<Kept>,
    room: Arc<Semaphore>,
}

struct Kept {
    time_ms: u64,
    parents: Box<[PaymentId]>,
    payment: Option<(Payment, OwnedSemaphorePermit)>,
}

impl Early {
    pub fn new(lifetime: Lifetime) -> Self {
        Self { lifetime, payments: Remembered::new(), room: Arc::new(Semaphore::new(BYTES_MAX)) }
    }

    /// One that the legacy pool will have forgotten before it is recent is not kept, since no bridge will wrap it.
    pub fn insert(&mut self, payment: &Payment, now_ms: u64) {
        if payment.time_ms() > self.lifetime.expires_at_ms(now_ms) + self.lifetime.ttl_ms / 2 {
            return;
        }
        let room = self.room.clone().try_acquire_many_owned(payment.size_in_memory() as u32).ok();
        let parents =
            payment.parents().iter().filter(|it| self.payments.contains(it)).take(PARENTS_MAX).copied().collect();
        let kept = Kept { time_ms: payment.time_ms(), parents, payment: room.map(|room| (payment.clone(), room)) };
        // It can be wrapped until the legacy pool forgets it, and its stamp is then up to this far ahead.
        self.payments.insert(payment.id(), kept, now_ms + self.lifetime.ttl_ms / 2);
    }

    /// Its time, if a bridge that is given it now may wrap it.
    pub fn time_if_near(&self, id: &PaymentId, now_ms: u64) -> Option<u64> {
        let latest_ms = now_ms + self.lifetime.ttl_ms / 2 + self.lifetime.max_clock_error_ms;
        self.payments.get(id).map(|kept| kept.time_ms).filter(|&time_ms| time_ms <= latest_ms)
    }

    pub fn payment(&self, id: &PaymentId) -> Option<Payment> {
        self.payments.get(id)?.payment.as_ref().map(|(payment, _)| payment.clone())
    }

    /// Those of which only the time is kept, among this one and its early ancestors, as far as they are near and needed.
    pub fn unkept_from(
        &self,
        id: PaymentId,
        now_ms: u64,
        is_needed: impl Fn(&PaymentId) -> bool,
    ) -> Vec<(PaymentId, u64)> {
        let (mut unkept, mut seen, mut stack) = (Vec::new(), HashSet::from([id]), vec![id]);
        while let Some(id) = stack.pop() {
            let Some((kept, time_ms)) = self.payments.get(&id).zip(self.time_if_near(&id, now_ms)) else { continue };
            unkept.extend(kept.payment.is_none().then_some((id, time_ms)));
            stack.extend(kept.parents.iter().filter(|it| is_needed(it) && seen.insert(**it)));
        }
        unkept
    }

    pub fn forget_before(&mut self, oldest_ms: u64) {
        self.payments.forget_before(oldest_ms);
    }
}
