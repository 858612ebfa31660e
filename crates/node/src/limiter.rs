//! Shares connections and memory among HTTP clients, so that slow, idle and half-finished ones starve nobody.
//!
//! There are no quotas for each client: behind a proxy they all look alike. Anyone may use what is free, and when
//! nothing is, whoever has been making the node wait is hung up on.
//!
//! - A new connection always gets in, at the expense of the one that has been quiet longest.
//! - A client that waits for the node's answer is not quiet, and has a [`Reservation`]. Hanging up on it would waste the
//!   work and bring it back as a newcomer, so that a storm of retries would never end. Only so many can have one: beyond
//!   that, submitters hear `busy` and readers take their chances.
//! - A client that waits for the network, for a payment or a peer's receipt, may do so for minutes. It has a reservation
//!   too, and a seat that is in addition to the others, so that waiters never keep anyone else out.
//! - Memory for bodies, in either direction, is a [`Loan`]. One that depends on the client's pace may be called in
//!   after a short grace. If that frees too little, submitters hear `busy` and streams slow down.

use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// Each costs 15 to 40 kB. 7,000 single requests a second, answered in 50 ms, need 350.
const CONNECTIONS_MAX: usize = 2048;
/// Seats for waiters, beyond those. Each costs as much.
const WAITERS_MAX: usize = 16_000;
/// Files that waiters must leave for other clients, links and the pool's segments.
const OTHER_FILES_MAX: u64 = 4096;
/// How long a client may take over a body before others can have its memory.
const GRACE: Duration = Duration::from_secs(1);

/// What memory is lent for. Each has its own, so that readers never make a submitter hear `busy`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Submitting,
    Reading,
    Waiting,
}

impl Purpose {
    const fn memory_max(self) -> usize {
        match self {
            // Six of the largest batches, or 37 of the usual 1,000 x 400 B.
            Self::Submitting => 24 << 20,
            Self::Reading | Self::Waiting => 8 << 20,
        }
    }

    const fn reservations_max(self) -> usize {
        match self {
            Self::Submitting => 1536,
            Self::Reading => 256,
            Self::Waiting => WAITERS_MAX,
        }
    }
}

const _: () = assert!(
    Purpose::Submitting.reservations_max() + Purpose::Reading.reservations_max() < CONNECTIONS_MAX,
    "a newcomer must find a seat that it can take"
);

/// Everyone who is connected.
#[derive(Clone, Default)]
pub(crate) struct Limiter(Arc<Mutex<Ledger>>);

#[derive(Default)]
struct Ledger {
    /// Numbers connections, loans and activity alike, in the order that they happen.
    sequence: u64,
    seats: BTreeMap<u64, Seat>,
    loans: BTreeMap<u64, Debt>,
    /// By purpose.
    lent: [usize; 3],
    /// By purpose.
    reserved: [usize; 3],
    /// How many of the seats for waiters there are no file descriptors for.
    waiters_shortfall: usize,
}

struct Seat {
    last_active: u64,
    reserved_for: Option<Purpose>,
    hang_up: Arc<Notify>,
}

struct Debt {
    seat: u64,
    purpose: Purpose,
    bytes: usize,
    /// `None` while it is the node that the memory waits for.
    callable_at: Option<Instant>,
}

/// One connection, as the handlers of its requests see it.
#[derive(Clone)]
pub(crate) struct Client {
    limiter: Limiter,
    seat: u64,
}

/// Memory in use for a client, until this is dropped.
pub(crate) struct Loan {
    limiter: Limiter,
    number: u64,
    size: usize,
}

/// Keeps a client's seat while it waits for the node, until this is dropped.
pub(crate) struct Reservation {
    client: Client,
    purpose: Purpose,
}

impl Limiter {
    /// For a process that may have so many files open.
    pub fn with_files_max(files_max: u64) -> Self {
        let waiters_max = files_max.saturating_sub(OTHER_FILES_MAX).max(files_max / 8).min(WAITERS_MAX as u64);
        Self(Arc::new(Mutex::new(Ledger {
            waiters_shortfall: WAITERS_MAX - waiters_max as usize,
            ..Ledger::default()
        })))
    }

    /// Seats a new connection. The returned future runs `serve` until it ends or the connection is hung up on.
    pub(crate) fn seat<F: Future, S: FnOnce(Client) -> F>(&self, serve: S) -> impl Future<Output = ()> + use<F, S> {
        let hang_up = Arc::new(Notify::new());
        let mut ledger = self.lock();
        if ledger.seats.len() - ledger.reserved[Purpose::Waiting as usize] >= CONNECTIONS_MAX {
            let unreserved = ledger.seats.iter().filter(|(_, seat)| seat.reserved_for.is_none());
            let quietest = unreserved.min_by_key(|(_, seat)| seat.last_active).map(|(&seat, _)| seat);
            quietest.into_iter().for_each(|seat| ledger.hang_up(seat));
        }
        let seat = ledger.next_number();
        ledger.seats.insert(seat, Seat { last_active: seat, reserved_for: None, hang_up: hang_up.clone() });
        let limiter = self.clone();
        async move {
            tokio::select! {
                _ = serve(Client { limiter: limiter.clone(), seat }) => {}
                () = hang_up.notified() => {}
            }
            limiter.lock().hang_up(seat);
        }
    }

    pub fn is_submitter_waiting(&self) -> bool {
        self.lock().reserved[Purpose::Submitting as usize] > 0
    }

    /// How many clients wait for the network.
    pub fn waiters(&self) -> usize {
        self.lock().reserved[Purpose::Waiting as usize]
    }

    fn lock(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock().expect("no holder of the ledger panics")
    }
}

impl Ledger {
    fn next_number(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }

    fn reserve(&mut self, seat: u64, purpose: Option<Purpose>) {
        let Some(seat) = self.seats.get_mut(&seat) else { return };
        std::mem::replace(&mut seat.reserved_for, purpose).inspect(|old| self.reserved[*old as usize] -= 1);
        purpose.inspect(|new| self.reserved[*new as usize] += 1);
    }

    fn hang_up(&mut self, seat: u64) {
        self.reserve(seat, None);
        if let Some(seat) = self.seats.remove(&seat) {
            seat.hang_up.notify_one();
        }
    }

    fn make_room(&mut self, purpose: Purpose, now: Instant) -> bool {
        let is_overdue = |debt: &Debt| debt.purpose == purpose && debt.callable_at.is_some_and(|at| at <= now);
        while self.lent[purpose as usize] > purpose.memory_max() {
            let Some((_, debt)) = self.loans.extract_if(.., |_, debt| is_overdue(debt)).next() else { return false };
            self.lent[purpose as usize] -= debt.bytes;
            self.hang_up(debt.seat);
        }
        true
    }
}

impl Client {
    /// Whether there is memory for more work, if need be after hanging up on those who have been sitting on it.
    pub fn make_room(&self, purpose: Purpose) -> bool {
        self.limiter.lock().make_room(purpose, Instant::now())
    }

    /// Makes this the last connection to lose its seat.
    pub fn note_activity(&self) {
        let mut ledger = self.limiter.lock();
        let number = ledger.next_number();
        ledger.seats.entry(self.seat).and_modify(|seat| seat.last_active = number);
    }

    /// The client has done its part, and waits for an answer. `None` if too many others do.
    ///
    /// It takes the place of a reservation for another purpose.
    pub fn reserve_seat(&self, purpose: Purpose) -> Option<Reservation> {
        let mut ledger = self.limiter.lock();
        let shortfall = if purpose == Purpose::Waiting { ledger.waiters_shortfall } else { 0 };
        let is_free = ledger.reserved[purpose as usize] + shortfall < purpose.reservations_max();
        (is_free && ledger.seats.contains_key(&self.seat)).then(|| {
            ledger.reserve(self.seat, Some(purpose));
            Reservation { client: self.clone(), purpose }
        })
    }

    /// Accounts for memory that is held until the client has sent, or read, something more.
    pub fn lend(&self, purpose: Purpose, bytes: usize) -> Loan {
        let mut ledger = self.limiter.lock();
        let (number, callable_at) = (ledger.next_number(), Some(Instant::now() + GRACE));
        ledger.loans.insert(number, Debt { seat: self.seat, purpose, bytes, callable_at });
        ledger.lent[purpose as usize] += bytes;
        Loan { limiter: self.limiter.clone(), number, size: bytes }
    }

    /// Accounts for part of an answer, until it has been written to the socket.
    pub fn lend_until_sent(&self, purpose: Purpose, body: Vec<u8>) -> Bytes {
        Bytes::from_owner(Unsent { _loan: self.lend(purpose, body.capacity()), body })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        // The time that it waited for the node is not held against it.
        self.client.note_activity();
        let mut ledger = self.client.limiter.lock();
        if ledger.seats.get(&self.client.seat).is_some_and(|seat| seat.reserved_for == Some(self.purpose)) {
            ledger.reserve(self.client.seat, None);
        }
    }
}

impl Loan {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn grow(&mut self, bytes: usize) {
        self.size += bytes;
        let ledger = &mut *self.limiter.lock();
        if let Some(debt) = ledger.loans.get_mut(&self.number) {
            ledger.lent[debt.purpose as usize] += bytes;
            debt.bytes += bytes;
        }
    }

    /// The client has done its part. However long the node takes from here, the loan will not be called in.
    pub fn secure(self) -> Self {
        self.limiter.lock().loans.entry(self.number).and_modify(|debt| debt.callable_at = None);
        self
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let mut ledger = self.limiter.lock();
        if let Some(debt) = ledger.loans.remove(&self.number) {
            ledger.lent[debt.purpose as usize] -= debt.bytes;
        }
    }
}

struct Unsent {
    body: Vec<u8>,
    _loan: Loan,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

#[cfg(test)]
mod tests {
    use super::Purpose::{Reading, Submitting, Waiting};
    use super::*;
    use futures_util::FutureExt;

    /// A client that stays until it is hung up on, and a way to ask whether it has been.
    fn connect(limiter: &Limiter) -> (Client, impl FnOnce() -> bool + use<>) {
        let connection = limiter.seat(|_| std::future::pending::<()>());
        (Client { limiter: limiter.clone(), seat: limiter.lock().sequence }, || connection.now_or_never().is_some())
    }

    fn hung_up_on(connections: Vec<(Client, impl FnOnce() -> bool)>) -> Vec<usize> {
        (0..).zip(connections).filter_map(|(at, (_, is_gone))| is_gone().then_some(at)).collect()
    }

    #[test]
    fn a_newcomer_takes_the_seat_of_the_quietest() {
        let limiter = Limiter::default();
        let mut connections: Vec<_> = (0..CONNECTIONS_MAX).map(|_| connect(&limiter)).collect();
        connections[0].0.note_activity();
        connections.push(connect(&limiter));
        assert_eq!(hung_up_on(connections), [1]);
    }

    #[test]
    fn a_client_that_waits_for_the_node_keeps_its_seat_and_is_then_the_last_to_lose_it() {
        let limiter = Limiter::default();
        let mut connections: Vec<_> = (0..CONNECTIONS_MAX).map(|_| connect(&limiter)).collect();
        let _waits = connections[0].0.reserve_seat(Submitting);
        drop(connections[1].0.reserve_seat(Reading));
        connections.push(connect(&limiter));
        assert_eq!(hung_up_on(connections), [2]);
    }

    #[test]
    fn reservations_run_out_for_each_purpose_apart_and_come_back() {
        let limiter = Limiter::default();
        let clients: Vec<_> = (0..CONNECTIONS_MAX).map(|_| connect(&limiter).0).collect();
        let (last, others) = clients.split_last().unwrap();
        let readers: Vec<_> = others.iter().filter_map(|client| client.reserve_seat(Reading)).collect();
        assert_eq!(readers.len(), Reading.reservations_max());
        assert!(!limiter.is_submitter_waiting());
        let submitter = last.reserve_seat(Submitting).unwrap();
        assert!(limiter.is_submitter_waiting());
        drop((readers, submitter));
        assert_eq!(limiter.lock().reserved, [0; 3]);
        assert!(limiter.lock().seats.values().all(|seat| seat.reserved_for.is_none()));
    }

    #[test]
    fn waiters_have_seats_of_their_own_as_far_as_there_are_files_for_them() {
        let limiter = Limiter::with_files_max(OTHER_FILES_MAX + 3000);
        let (mut connections, mut waiting) = (Vec::new(), Vec::new());
        for _ in 0..3000 + CONNECTIONS_MAX {
            connections.push(connect(&limiter));
            let client = &connections[connections.len() - 1].0;
            let _until_the_answer_begins = client.reserve_seat(Reading);
            waiting.extend(client.reserve_seat(Waiting));
        }
        assert_eq!(limiter.lock().reserved, [0, 0, 3000]);
        connections.push(connect(&limiter));
        assert_eq!(hung_up_on(connections), [3000]);
    }

    #[test]
    fn memory_is_taken_from_a_stalled_client_but_not_from_one_that_waits_for_the_node() {
        let (limiter, start) = (Limiter::default(), Instant::now());
        let [(waiting, waiting_is_gone), (stalled, stalled_is_gone)] = [connect(&limiter), connect(&limiter)];
        let loans = (waiting.lend(Submitting, Submitting.memory_max()).secure(), stalled.lend(Submitting, 1));
        assert!(!limiter.lock().make_room(Submitting, start));
        assert!(limiter.lock().make_room(Reading, start));
        assert!(limiter.lock().make_room(Submitting, Instant::now() + GRACE));
        assert_eq!((waiting_is_gone(), stalled_is_gone()), (false, true));
        drop(loans);
        assert_eq!(limiter.lock().lent, [0; 3]);
    }
}
