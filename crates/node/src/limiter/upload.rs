//! Memory for the body of a submission, while it comes.
//!
//! When there is too little, uploads that have stalled give theirs up first, and then the one with the most still to
//! come. So whichever is nearest its end gets there, however many others begin, and no large upload keeps out a small one.
//! One that gives way keeps its connection, and is told `busy`.

use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

use super::memory::GRACE;
use super::{Client, Ledger, Loan, Purpose};

/// An upload that is slower than this uses up its grace, so a trickle is as good as a stall.
const BYTES_PER_SECOND_MIN: u32 = 64_000;
/// What a request takes beside its body, while that comes. It counts only in a crowd, since otherwise the seats bound it.
const OVERHEAD_BYTES: usize = 16 << 10;

/// A body that is coming.
pub(crate) struct Upload {
    loan: Loan,
    recall: Arc<Notify>,
    overhead: usize,
}

/// The ledger's side of an [`Upload`].
pub(super) struct Arrival {
    bytes_to_come: usize,
    pub recall: Arc<Notify>,
}

impl Client {
    /// For a body of at most this size. A length that is only promised costs nothing.
    pub fn begin_upload(&self, promised: usize) -> Upload {
        let (loan, recall) = (self.lend(Purpose::Submitting, 0), Arc::new(Notify::new()));
        let overhead = if self.is_in_a_crowd() { OVERHEAD_BYTES } else { 0 };
        let arrival = Arrival { bytes_to_come: promised + overhead, recall: recall.clone() };
        let mut ledger = self.limiter.lock();
        ledger.budget.loans.entry(loan.number).and_modify(|debt| debt.arrival = Some(arrival));
        ledger.budget.uploads.insert(loan.number);
        drop(ledger);
        let upload = Upload { loan, recall, overhead };
        (overhead > 0).then(|| upload.grow(overhead));
        upload
    }
}

impl Upload {
    /// Borrows for more bytes. If it cannot, it has lost all that it had.
    pub fn grow(&self, bytes: usize) -> bool {
        self.grow_at(bytes, Instant::now())
    }

    pub(super) fn grow_at(&self, bytes: usize, now: Instant) -> bool {
        let ledger = &mut *self.loan.limiter.lock();
        let Some(debt) = ledger.budget.loans.get_mut(&self.loan.number) else { return false };
        let earned = Duration::from_secs(bytes as u64) / BYTES_PER_SECOND_MIN;
        debt.callable_at = debt.callable_at.map(|at| (at.max(now) + earned).min(now + GRACE));
        debt.arrival.iter_mut().for_each(|it| it.bytes_to_come = it.bytes_to_come.saturating_sub(bytes));
        ledger.make_room_among_uploads(Some(self.loan.number), now);
        let Some(debt) = ledger.budget.loans.get_mut(&self.loan.number) else { return false };
        debt.bytes += bytes;
        ledger.budget.lent[Purpose::Submitting as usize] += bytes;
        true
    }

    /// Waits until it has had to give way. What has come must then be dropped.
    pub async fn recall(&self) {
        self.recall.notified().await;
    }

    /// The whole body has come, and unless it has had to give way, its memory is its own.
    pub fn finish(self) -> Option<Loan> {
        let mut loan = self.loan.secure();
        let mut ledger = loan.limiter.lock();
        let debt = ledger.budget.loans.get_mut(&loan.number)?;
        (debt.arrival, debt.bytes) = (None, debt.bytes - self.overhead);
        loan.size = debt.bytes;
        ledger.budget.lent[Purpose::Submitting as usize] -= self.overhead;
        ledger.budget.uploads.remove(&loan.number);
        drop(ledger);
        Some(loan)
    }
}

impl Ledger {
    /// Has uploads give way until there is room, or the one that is `asking` has. Otherwise it is for a body that has come whole.
    pub(super) fn make_room_among_uploads(&mut self, asking: Option<u64>, now: Instant) -> bool {
        while !self.make_room(Purpose::Submitting, now) {
            let is_asking = asking.is_none_or(|number| self.budget.uploads.contains(&number));
            let Some(furthest) = self.furthest_from_its_end(asking).filter(|_| is_asking) else { return false };
            self.call_in(furthest);
        }
        true
    }

    /// Among the uploads that have memory, and the one that asks for some. Of equals, it is the latest.
    fn furthest_from_its_end(&self, asking: Option<u64>) -> Option<u64> {
        let rank = |&number| {
            let debt = self.budget.loans.get(&number).filter(|debt| debt.bytes > 0 || Some(number) == asking)?;
            Some((debt.arrival.as_ref()?.bytes_to_come, number))
        };
        self.budget.uploads.iter().filter_map(rank).max().map(|(_, number)| number)
    }
}
