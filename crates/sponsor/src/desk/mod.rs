//! Decides on each checked draft: whether its payer may, and under which grant. It reads no clock and no socket.

mod budgets;
mod limits;
#[cfg(test)]
mod tests;

use serde::Serialize;
use tidewire_grants::{Book, Denial, Disk, Draft, LAG_MS_MAX, LEAD_MS_MAX, Reservation, Voucher};
use tidewire_transaction::{Slice, TransactionId};

use crate::Customer;
pub(crate) use budgets::Budgets;
use limits::Limits;

pub(crate) struct Desk<D> {
    book: Book<D>,
    limits: Limits,
    /// The slice that the last `later` has named, and how many of its units such answers have spoken of.
    advised: (Slice, u64),
}

/// A draft's voucher.
pub(crate) struct Granted<'a> {
    pub reservation: Reservation<'a>,
    /// Whether it has had that voucher before, so that nothing was counted.
    pub is_repeat: bool,
}

/// Why a draft has none. Nothing was counted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(tag = "code", rename_all = "snake_case")]
pub(crate) enum Refusal {
    Later { stamp_ms: u64 },
    Clock,
    Limit { wait_ms: u64 },
    Unavailable { detail: String },
    Refused { detail: String },
}

impl<D: Disk> Desk<D> {
    pub fn new(book: Book<D>) -> Self {
        Self { book, limits: Limits::default(), advised: (Slice(0), 0) }
    }

    /// It fails if the book cannot be written.
    pub fn decide<'a>(
        &mut self,
        now_ms: u64,
        budgets: &'a Budgets,
        customer: &Customer,
        draft: &'a Draft,
    ) -> std::io::Result<Result<Granted<'a>, Refusal>> {
        let refused = |detail: &str| Ok(Err(Refusal::Refused { detail: detail.into() }));
        let (now, grants) = (Slice::containing(now_ms), budgets.live(Slice::containing(draft.created_ms())));
        if !customer.keys.is_empty() && !customer.keys.contains(&draft.payer()) {
            return refused("the payer is not one of this customer's");
        } else if !(now_ms.saturating_sub(LAG_MS_MAX)..=now_ms + LEAD_MS_MAX).contains(&draft.created_ms()) {
            return Ok(Err(Refusal::Clock));
        } else if let Some(reservation) = self.book.recall(grants.clone(), draft) {
            return Ok(Ok(Granted { reservation, is_repeat: true }));
        }
        match self.limits.wait_ms(now_ms, customer, draft) {
            None => return refused("the payment counts as more than a whole minute's limit, at one for each KiB"),
            Some(0) => {}
            Some(wait_ms) => return Ok(Err(Refusal::Limit { wait_ms })),
        }
        let mut first_free = None::<Slice>;
        for grant in grants.clone() {
            match self.book.reserve(now_ms, grant, draft) {
                Ok(reservation) => {
                    self.limits.take(now_ms, customer, draft);
                    return Ok(Ok(Granted { reservation, is_repeat: false }));
                }
                Err(Denial::Later { stamp_ms }) => {
                    first_free = first_free.into_iter().chain([Slice::containing(stamp_ms)]).min();
                }
                Err(Denial::Disk(error)) => return Err(error),
                Err(Denial::TooLarge | Denial::OtherGrant | Denial::OutsideGrant | Denial::Clock) => {}
            }
        }
        if first_free.is_none() && grants.count() > 0 {
            return refused("the payment is larger than the sponsor's budget for a whole slice of 64 ms");
        }
        let has_one_now = draft.created_ms() < now.start_ms() && budgets.live(now).next().is_some();
        Ok(Err(match first_free.or(has_one_now.then_some(now)) {
            Some(first) => Refusal::Later { stamp_ms: self.advise(first.max(now), budgets, draft).start_ms() },
            None => Refusal::Unavailable { detail: "the sponsor has no grant for that time, or it is void".into() },
        }))
    }

    /// Spreads a burst over the slices from the first that has room, or all would meet there again.
    ///
    /// Advice reserves nothing, and begins anew after 2 s of slices. So a payer that does not come back holds up nobody.
    fn advise(&mut self, first: Slice, budgets: &Budgets, draft: &Draft) -> Slice {
        let units = u64::from(draft.endorsed_size().div_ceil(Voucher::UNIT));
        let (mut slice, mut spoken_of) = self.advised;
        if spoken_of + units > budgets.units(slice) {
            (slice, spoken_of) = (slice.next(), 0);
        }
        let is_in_reach = (first..Slice(first.0 + LEAD_MS_MAX / Slice::MS)).contains(&slice);
        if !is_in_reach || budgets.live(slice).next().is_none() {
            (slice, spoken_of) = (first, 0);
        }
        self.advised = (slice, spoken_of + units);
        slice
    }

    /// Whether another holder of this key, or of one of its accounts, has made that payment.
    pub fn is_foreign(&self, budgets: &Budgets, id: &TransactionId) -> bool {
        budgets.pays_for(id) && self.book.is_foreign(id)
    }
}
