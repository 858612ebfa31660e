//! The budget for all that is buffered for clients. Memory is borrowed before it is taken, and a [`Loan`] lasts until it is free.
//!
//! Each [purpose](Purpose) has its part of the budget. Without room, a submission hears `busy` before any work is done for it,
//! and a read waits in line, holding nothing. One small answer at a time is part of what a seat costs, and never waits.
//!
//! - A loan that depends on the client's pace may be called in after a short grace, which runs from when it last took something.
//! - A chunk of admissions takes only a part of the memory that is free. So readers on slow lines get smaller chunks, and do not
//!   have each other hung up on.

use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewire_protocol::CustomerId;
use tokio::sync::oneshot;

use super::{Client, Ledger, Limiter, Purpose, upload};

/// The least memory for submissions is a hundred of the usual batches of 1,000 x 400 B. A gateway that fails over sends its last
/// second all at once, and it may be any node's. So there is room for a second of the whole flood, with its answers, up to a limit.
const SUBMITTING_BYTES: [usize; 2] = [64 << 20, 256 << 20];
const SUBMITTING_PER_RATE: usize = 660;
/// Of the memory for reads, large chunks may fill the first, and frugal ones the second. The rest is for what cannot be cut up.
const READING_BYTES: [usize; 3] = [8 << 20, 24 << 20, 32 << 20];
/// A submission's body or answers of up to so many bytes count as part of what its seat costs.
pub(crate) const SEAT_BYTES: usize = 1024;
/// And so does any other answer or chunk of up to so many, such as a usual line with its body and a portable cursor.
pub(crate) const SMALL_ANSWER: usize = 2 * SEAT_BYTES;
/// How long a client may stall over a body before others can have its memory.
pub(super) const GRACE: Duration = Duration::from_secs(1);
/// How long a reader may stall while over half of the memory for large chunks is lent, and others get small ones for it.
pub(super) const LONG_GRACE: Duration = Duration::from_secs(30);
/// A chunk may take one in so many of the free bytes. Some forty readers then fill them.
const CHUNK_SHARE: usize = 8;
/// When memory is short, streams go on in smaller chunks. If they waited instead, those that read would queue behind
/// those that never will.
const FRUGAL_CHUNK: usize = 16 << 10;
/// The rest after a search through all loans has freed too little. The first in line tries as often.
const SEARCH_INTERVAL: Duration = Duration::from_millis(10);
/// So many of a customer's unread answers are looked at for each refusal.
const UNREAD_SEARCHED_MAX: usize = 64;

impl Purpose {
    /// Under a flood of so many transactions a second.
    pub fn memory_max(self, flood_rate: usize) -> usize {
        match self {
            Self::Submitting => (SUBMITTING_PER_RATE * flood_rate).clamp(SUBMITTING_BYTES[0], SUBMITTING_BYTES[1]),
            Self::Reading => READING_BYTES[2],
            Self::Waiting | Self::Watching => 8 << 20,
        }
    }
}

/// The ledger's account of the memory.
#[derive(Default)]
pub(super) struct Budget {
    pub loans: BTreeMap<u64, Debt>,
    /// The numbers of those that are for a body that is still coming.
    pub uploads: BTreeSet<u64>,
    /// And of those that are for the answers to a customer's submissions.
    unread: BTreeSet<(CustomerId, u64)>,
    /// By purpose.
    pub lent: [usize; Purpose::COUNT],
    /// When a search last freed too little: by purpose, for the short grace and for the long one.
    searched_at: [[Option<Instant>; 2]; Purpose::COUNT],
    pub flood_rate: usize,
}

pub(super) struct Debt {
    seat: u64,
    purpose: Purpose,
    pub bytes: usize,
    /// `None` while it is the node that the memory waits for.
    pub callable_at: Option<Instant>,
    /// If it is for a request's body that is still coming.
    pub arrival: Option<upload::Arrival>,
    /// If it is for the answers to submissions.
    customer: Option<CustomerId>,
}

/// Those who wait for memory. Each has a clone, and they hold the lock in turn.
#[derive(Default)]
pub(super) struct Line(Arc<tokio::sync::Mutex<()>>);

/// Memory in use for a client, until this is dropped.
pub(crate) struct Loan {
    pub(super) limiter: Limiter,
    pub(super) number: u64,
    pub(super) size: usize,
}

/// The last chunk of an answer that goes on. Hyper would take several, and only one is part of what a seat costs.
#[derive(Default)]
pub(crate) struct LastChunk(Option<oneshot::Receiver<Infallible>>);

impl Budget {
    fn end(&mut self, number: u64) -> Option<Debt> {
        let debt = self.loans.remove(&number)?;
        self.lent[debt.purpose as usize] -= debt.bytes;
        debt.arrival.as_ref().inspect(|_| _ = self.uploads.remove(&number));
        debt.customer.inspect(|&customer| _ = self.unread.remove(&(customer, number)));
        Some(debt)
    }
}

impl Ledger {
    pub(super) fn make_room(&mut self, purpose: Purpose, now: Instant) -> bool {
        self.lend_no_more_than(purpose.memory_max(self.budget.flood_rate), purpose, GRACE, now)
    }

    /// How large a chunk may be while memory is plentiful.
    pub(super) fn room_to_spare(&mut self, now: Instant) -> usize {
        self.lend_no_more_than(READING_BYTES[0] / 2, Purpose::Reading, LONG_GRACE, now);
        READING_BYTES[0].saturating_sub(self.budget.lent[Purpose::Reading as usize]) / CHUNK_SHARE
    }

    pub(super) fn room_for_a_chunk(&mut self, now: Instant) -> usize {
        let has_room = self.lend_no_more_than(READING_BYTES[1], Purpose::Reading, GRACE, now);
        self.room_to_spare(now).max(if has_room { FRUGAL_CHUNK } else { SMALL_ANSWER })
    }

    /// Calls in the loans of those who have stalled for so long, the oldest first. Returns whether that was enough.
    fn lend_no_more_than(&mut self, bytes: usize, purpose: Purpose, grace: Duration, now: Instant) -> bool {
        let (kind, mut from) = (usize::from(grace > GRACE), 0);
        let is_resting = self.budget.searched_at[purpose as usize][kind].is_some_and(|at| now < at + SEARCH_INTERVAL);
        while self.budget.lent[purpose as usize] > bytes {
            if is_resting {
                return false;
            }
            let mut loans = self.budget.loans.range(from..).filter(|(_, it)| it.purpose == purpose && it.bytes > 0);
            let Some((&number, _)) = loans.find(|(_, debt)| self.is_overdue(debt, grace, now)) else {
                self.budget.searched_at[purpose as usize][kind] = Some(now);
                return false;
            };
            self.call_in(number);
            from = number;
        }
        true
    }

    fn is_overdue(&self, debt: &Debt, grace: Duration, now: Instant) -> bool {
        let read_at = || self.seats.get(&debt.seat)?.read_at.filter(|_| debt.arrival.is_none());
        debt.callable_at.is_some_and(|at| at + grace <= now + GRACE) && read_at().is_none_or(|at| at + grace <= now)
    }

    /// An upload can still be told `busy`. An answer that has begun can only be broken off.
    pub(super) fn call_in(&mut self, number: u64) {
        let Some(debt) = self.budget.end(number) else { return };
        match debt.arrival {
            Some(arrival) => arrival.recall.notify_one(),
            None => self.hang_up(debt.seat),
        }
    }

    fn lend(&mut self, client: &Client, purpose: Purpose, bytes: usize, callable_at: Option<Instant>) -> Loan {
        let number = self.next_number();
        self.budget
            .loans
            .insert(number, Debt { seat: client.seat, purpose, bytes, callable_at, arrival: None, customer: None });
        self.budget.lent[purpose as usize] += bytes;
        Loan { limiter: client.limiter.clone(), number, size: bytes }
    }
}

impl Client {
    /// Memory that is held until the node has done its part, if there is room and nobody waits in line for it.
    pub fn try_borrow(&self, purpose: Purpose, bytes: usize) -> Option<Loan> {
        let is_next = Arc::strong_count(&self.limiter.0.lines[purpose as usize].0) == 1;
        is_next.then(|| self.take_room(purpose, bytes))?
    }

    /// Waits in line for it.
    pub async fn borrow(&self, purpose: Purpose, bytes: usize) -> Loan {
        let _turn = self.limiter.0.lines[purpose as usize].0.clone().lock_owned().await;
        loop {
            match self.take_room(purpose, bytes) {
                Some(loan) => return loan,
                None => tokio::time::sleep(SEARCH_INTERVAL).await,
            }
        }
    }

    /// If need be, it first hangs up on those who have been sitting on memory.
    fn take_room(&self, purpose: Purpose, bytes: usize) -> Option<Loan> {
        let (mut ledger, now) = (self.limiter.lock(), Instant::now());
        let has_room = match purpose {
            Purpose::Submitting => ledger.make_room_among_uploads(None, now),
            _ => ledger.make_room(purpose, now),
        };
        has_room.then(|| ledger.lend(self, purpose, bytes, None))
    }

    /// An answer that costs nothing to make again. If there is no room for it, it is dropped, and made again once there is.
    pub async fn answer_within_budget<E, F: Future<Output = Result<Vec<u8>, E>>>(
        &self,
        purpose: Purpose,
        make: impl Fn() -> F,
    ) -> Result<Bytes, E> {
        let mut room = None;
        loop {
            let body = make().await?;
            let size = body.capacity();
            if size <= SMALL_ANSWER {
                return Ok(body.into());
            } else if let Some(_room) = room.or_else(|| self.try_borrow(purpose, size)) {
                return Ok(self.lend_until_sent(purpose, body));
            }
            drop(body);
            room = Some(Box::pin(self.borrow(purpose, size)).await);
        }
    }

    /// How large a chunk may be, which has to be made and [lent](LastChunk::lend) at once.
    pub fn room_for_a_chunk(&self) -> usize {
        self.limiter.lock().room_for_a_chunk(Instant::now())
    }

    /// The same for one that has no claim to memory that is short.
    pub fn room_to_spare(&self) -> usize {
        self.limiter.lock().room_to_spare(Instant::now()).max(SMALL_ANSWER)
    }

    /// A customer has had its share of the memory for submissions. Answers that it never reads must not keep it there for good.
    pub fn call_in_the_unread(&self, customer: CustomerId) {
        let (ledger, now) = (&mut *self.limiter.lock(), Instant::now());
        let Budget { unread, loans, lent, flood_rate, .. } = &ledger.budget;
        if lent[Purpose::Submitting as usize] > Purpose::Submitting.memory_max(*flood_rate) / 4 {
            let oldest = unread.range((customer, 0)..(customer, u64::MAX)).take(UNREAD_SEARCHED_MAX).map(|it| it.1);
            let overdue = Vec::from_iter(oldest.filter(|number| ledger.is_overdue(&loans[number], GRACE, now)));
            overdue.into_iter().for_each(|number| ledger.call_in(number));
        }
    }

    /// Accounts for the answers to that customer's submissions, for which it has had room, until its client has read them.
    pub fn lend_for_answers(&self, customer: CustomerId, bytes: usize) -> Loan {
        let mut ledger = self.limiter.lock();
        let loan = ledger.lend(self, Purpose::Submitting, bytes, Some(Instant::now() + GRACE));
        ledger.budget.loans.entry(loan.number).and_modify(|debt| debt.customer = Some(customer));
        ledger.budget.unread.insert((customer, loan.number));
        loan
    }

    /// Accounts for memory that is held until the client has sent, or read, something more. The caller has seen to the room.
    pub fn lend(&self, purpose: Purpose, bytes: usize) -> Loan {
        self.limiter.lock().lend(self, purpose, bytes, Some(Instant::now() + GRACE))
    }

    /// The same for a submission's memory that is held until the node has done its part.
    pub fn lend_for_submission(&self, bytes: usize) -> Loan {
        match bytes {
            ..=SEAT_BYTES => Loan { limiter: self.limiter.clone(), number: Loan::UNLISTED, size: bytes },
            _ => self.limiter.lock().lend(self, Purpose::Submitting, bytes, None),
        }
    }

    /// The same for part of an answer, until it has been written to the socket.
    pub fn lend_until_sent(&self, purpose: Purpose, body: Vec<u8>) -> Bytes {
        let loan = self.lend(purpose, body.capacity());
        until_sent(body, loan)
    }
}

/// Keeps something until these bytes have been written to the socket.
pub(crate) fn until_sent(body: impl AsRef<[u8]> + Send + 'static, kept: impl Send + 'static) -> Bytes {
    struct Unsent<B, K>(B, K);

    impl<B: AsRef<[u8]>, K> AsRef<[u8]> for Unsent<B, K> {
        fn as_ref(&self) -> &[u8] {
            self.0.as_ref()
        }
    }

    Bytes::from_owner(Unsent(body, kept))
}

impl LastChunk {
    /// Waits until it has been written to the socket.
    pub async fn sent(&mut self) {
        if let Some(last) = &mut self.0 {
            let _ = last.await;
            self.0 = None;
        }
    }

    /// Makes this the last one, and accounts for it unless it is small.
    pub fn lend(&mut self, client: &Client, chunk: Vec<u8>) -> Bytes {
        let loan = (chunk.capacity() > SMALL_ANSWER).then(|| client.lend(Purpose::Reading, chunk.capacity()));
        let (sender, receiver) = oneshot::channel();
        self.0 = Some(receiver);
        until_sent(chunk, (loan, sender))
    }
}

impl Loan {
    /// The number of one that is too small for the ledger.
    const UNLISTED: u64 = 0;

    pub fn size(&self) -> usize {
        self.size
    }

    /// From the same lender.
    pub fn of_nothing(&self) -> Self {
        Self { limiter: self.limiter.clone(), number: Self::UNLISTED, size: 0 }
    }

    /// Leaves one of nothing in its place.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, self.of_nothing())
    }

    /// The client has done its part. However long the node takes from here, the loan will not be called in.
    pub fn secure(self) -> Self {
        self.limiter.lock().budget.loans.entry(self.number).and_modify(|debt| debt.callable_at = None);
        self
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if self.number != Self::UNLISTED {
            self.limiter.lock().budget.end(self.number);
        }
    }
}
