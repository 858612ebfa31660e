//! Shares connections and memory among HTTP clients, so that slow, idle and half-finished ones starve nobody.
//!
//! There are no quotas for each client: behind a proxy they all look alike. Anyone may use what is free, and when
//! nothing is, whoever has been making the node wait gives way.
//!
//! - A new connection always gets in, at the expense of the one that has been quiet longest. While many have
//!   shown no right to be served, it is one of those, and what strangers ask for does not count as activity.
//! - A client that waits for the node's answer is not quiet, and has a [`Reservation`]. Hanging up on it would waste the
//!   work and bring it back as a newcomer, so that a storm of retries would never end. Only so many can have one: beyond
//!   that, submitters hear `busy` and readers take their chances.
//! - A client that waits for the network, for a payment or a peer's receipt, may do so for minutes. It has a reservation
//!   too, and a seat that is in addition to the others, so that waiters never keep anyone else out. Those that no waiter
//!   has are lent to other clients, but not to strangers. Newcomers get them only in a *surge* of submissions, when clients
//!   open connections by the thousand, and may be slow to send on them.
//! - Memory for bodies, in either direction, is a [`Loan`] from one [budget](memory).

mod memory;
#[cfg(test)]
mod tests;
mod upload;

use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

use memory::{Budget, Line};
pub(crate) use memory::{LastChunk, Loan, SEAT_BYTES, SMALL_ANSWER, until_sent};
pub(crate) use upload::Upload;

/// Each costs 15 to 40 kB. 7,000 single requests a second, answered in 50 ms, need 350.
const CONNECTIONS_MAX: usize = 2048;
/// Seats for waiters, beyond those. Each costs as much.
const WAITERS_MAX: usize = 16_000;
/// Submissions under way: 50,000 a second for a sixth of a second. More would only wait longer, where `busy` comes at once.
const SUBMISSIONS_MAX: usize = 8192;
/// A surge begins with so many under way, and ends so long after that last was.
const SURGE_FROM: usize = CONNECTIONS_MAX / 2;
const SURGE_FOR: Duration = Duration::from_secs(10);
/// Files that waiters must leave for other clients, links and the pool's segments.
const OTHER_FILES_MAX: u64 = 4096;
/// Files that clients must leave for links and the pool's segments, if there are enough, even while those need fewer.
const NODES_FILES_MIN: u64 = 512;
/// Files that clients get in any case.
const CLIENTS_FILES_MIN: u64 = 32;

/// What a seat is reserved or memory is lent for. Each has its own, so that readers never make a submitter hear `busy`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Submitting,
    Reading,
    Waiting,
    /// The status and the metrics, which are needed most when all else is short.
    Watching,
}

impl Purpose {
    const COUNT: usize = 4;
}

/// Everyone who is connected.
#[derive(Clone)]
pub(crate) struct Limiter(Arc<Shared>);

#[derive(Default)]
struct Shared {
    ledger: Mutex<Ledger>,
    /// By purpose.
    lines: [Line; Purpose::COUNT],
}

#[derive(Default)]
struct Ledger {
    /// Numbers connections, loans and activity alike, in the order that they happen.
    sequence: u64,
    seats: BTreeMap<u64, Seat>,
    /// How many of those are of clients that are [known](Standing::Known).
    known: usize,
    /// How many are of [newcomers](Standing::Newcomer).
    newcomers: usize,
    surged_at: Option<Instant>,
    budget: Budget,
    /// By purpose.
    reserved: [usize; Purpose::COUNT],
    /// How many [`EarlySeat`]s there are.
    early: usize,
    /// Seats, but for those of waiters.
    connections_max: usize,
    waiters_max: usize,
    /// How many the process may have open.
    files_max: u64,
}

struct Seat {
    last_active: u64,
    standing: Standing,
    reserved_for: Option<Purpose>,
    /// When its client last made room for more of an answer.
    read_at: Option<Instant>,
    hang_up: Arc<Notify>,
}

/// What a connection has shown of its client.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Newcomer,
    /// It has asked only for what anyone may.
    Stranger,
    Known,
    /// It has closed its side, and may be gone.
    HalfClosed,
}

/// One connection, as the handlers of its requests see it.
#[derive(Clone)]
pub(crate) struct Client {
    limiter: Limiter,
    seat: u64,
}

/// Keeps a client's seat while it waits for the node, until this is dropped.
pub(crate) struct Reservation {
    client: Client,
    purpose: Purpose,
}

/// Until this is dropped, one reservation does not count among the submissions under way, since it waits for a parent.
pub(crate) struct EarlySeat(Limiter);

impl Drop for EarlySeat {
    fn drop(&mut self) {
        self.0.lock().early -= 1;
    }
}

impl Default for Limiter {
    fn default() -> Self {
        Self::with_files_max(u64::MAX)
    }
}

impl Limiter {
    /// For a process that may have so many files open.
    pub fn with_files_max(files_max: u64) -> Self {
        let limiter = Self(Arc::default());
        limiter.lock().files_max = files_max;
        limiter.leave_files(0);
        limiter
    }

    /// From now on leaves so many files to the rest of the node, and hangs up on the quietest clients if it has to.
    pub fn leave_files(&self, needed: u64) {
        let ledger = &mut *self.lock();
        let (files_max, needed) = (ledger.files_max, needed.max(NODES_FILES_MIN.min(ledger.files_max / 8 * 5)));
        let for_clients = files_max.saturating_sub(needed).max(CLIENTS_FILES_MIN);
        let for_waiters = files_max.saturating_sub(OTHER_FILES_MAX.max(needed + CONNECTIONS_MAX as u64));
        let waiters_max = for_waiters.max((files_max / 8).min(for_clients / 2)).min(WAITERS_MAX as u64);
        let before = ledger.connections_with_lent_max();
        ledger.waiters_max = waiters_max as usize;
        // Those who wait already keep their seats.
        let waiters = waiters_max.max(ledger.reserved[Purpose::Waiting as usize] as u64);
        let connections_max = for_clients.saturating_sub(waiters).clamp(CLIENTS_FILES_MIN / 2, CONNECTIONS_MAX as u64);
        ledger.connections_max = connections_max as usize;
        for _ in (ledger.connections_with_lent_max()..before).take(ledger.excess(0)) {
            ledger.next_to_lose_its_seat().into_iter().for_each(|seat| ledger.hang_up(seat));
        }
    }

    /// Seats a new connection. The returned future runs `serve` until it ends or the connection is hung up on.
    pub(crate) fn seat<F: Future, S: FnOnce(Client) -> F>(&self, serve: S) -> impl Future<Output = ()> + use<F, S> {
        let hang_up = Arc::new(Notify::new());
        let mut ledger = self.lock();
        if ledger.excess(1) > 0 {
            ledger.next_to_lose_its_seat().into_iter().for_each(|seat| ledger.hang_up(seat));
        }
        let seat = ledger.next_number();
        let standing = Standing::Newcomer;
        ledger.newcomers += 1;
        ledger.seats.insert(
            seat,
            Seat { last_active: seat, standing, reserved_for: None, read_at: None, hang_up: hang_up.clone() },
        );
        let limiter = self.clone();
        async move {
            tokio::select! {
                _ = serve(Client { limiter: limiter.clone(), seat }) => {}
                () = hang_up.notified() => {}
            }
            limiter.lock().hang_up(seat);
        }
    }

    /// The node admits so many transactions a second.
    pub fn note_flood(&self, rate: usize) {
        self.lock().budget.flood_rate = rate;
    }

    pub fn memory_max(&self, purpose: Purpose) -> usize {
        purpose.memory_max(self.lock().budget.flood_rate)
    }

    pub fn files_max(&self) -> u64 {
        self.lock().files_max
    }

    pub fn submissions_max(&self) -> usize {
        self.lock().submitters_max().min(SUBMISSIONS_MAX)
    }

    pub fn waiters_max(&self) -> usize {
        self.lock().waiters_max
    }

    /// How many wait for their answers.
    pub fn submitters(&self) -> usize {
        self.lock().reserved[Purpose::Submitting as usize]
    }

    /// Changes whenever a connection comes, asks, is answered, takes more of an answer or goes.
    pub fn activity(&self) -> u64 {
        self.lock().sequence
    }

    pub fn connections(&self) -> usize {
        self.lock().seats.len()
    }

    /// How many clients wait for the network.
    pub fn waiters(&self) -> usize {
        self.lock().reserved[Purpose::Waiting as usize]
    }

    fn lock(&self) -> MutexGuard<'_, Ledger> {
        self.0.ledger.lock()
    }
}

impl Ledger {
    fn next_number(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }

    /// Seats that are taken, but for those of waiters.
    fn connections(&self) -> usize {
        self.seats.len() - self.reserved[Purpose::Waiting as usize]
    }

    /// The most of those, with the seats that no waiter has.
    fn connections_with_lent_max(&self) -> usize {
        self.connections_max + self.waiters_max.saturating_sub(self.reserved[Purpose::Waiting as usize])
    }

    /// How many connections would be too many, with so many newcomers.
    fn excess(&self, newcomers: usize) -> usize {
        let excused = if self.surged_at.is_some_and(|at| at.elapsed() < SURGE_FOR) { self.newcomers } else { 0 };
        let unknown = self.connections().min(self.seats.len() - self.known - excused);
        let over = |count: usize, most| (count + newcomers).saturating_sub(most);
        over(self.connections(), self.connections_with_lent_max()).max(over(unknown, self.connections_max))
    }

    fn submitters_max(&self) -> usize {
        self.connections_with_lent_max() / 4 * 3
    }

    /// An eighth of the seats is never reserved, so a newcomer finds one that it can take.
    fn reservations_max(&self, purpose: Purpose) -> usize {
        match purpose {
            Purpose::Submitting => self.submitters_max().min(SUBMISSIONS_MAX + self.early),
            Purpose::Reading | Purpose::Watching => self.connections_max / 8,
            Purpose::Waiting => self.waiters_max,
        }
    }

    /// Those who are not known keep a share, or each newcomer would oust the last before that had been heard.
    fn next_to_lose_its_seat(&self) -> Option<u64> {
        let unreserved = self.seats.iter().filter(|(_, seat)| seat.reserved_for.is_none());
        let unknown = unreserved.clone().filter(|(_, seat)| seat.standing != Standing::Known);
        let spares_known = unknown.count() > self.connections_max / 4;
        let rank = |seat: &Seat| (spares_known && seat.standing == Standing::Known, seat.last_active);
        unreserved.min_by_key(|(_, seat)| rank(seat)).map(|(&number, _)| number)
    }

    fn reserve(&mut self, seat: u64, purpose: Option<Purpose>) {
        let Some(seat) = self.seats.get_mut(&seat) else { return };
        std::mem::replace(&mut seat.reserved_for, purpose).inspect(|old| self.reserved[*old as usize] -= 1);
        purpose.inspect(|new| self.reserved[*new as usize] += 1);
        if self.reserved[Purpose::Submitting as usize] >= SURGE_FROM {
            self.surged_at = Some(Instant::now());
        }
    }

    fn change_standing(&mut self, seat: u64, change: impl FnOnce(Standing) -> Standing) {
        let Some(seat) = self.seats.get_mut(&seat) else { return };
        self.known -= usize::from(seat.standing == Standing::Known);
        self.newcomers -= usize::from(seat.standing == Standing::Newcomer);
        seat.standing = change(seat.standing);
        self.known += usize::from(seat.standing == Standing::Known);
        self.newcomers += usize::from(seat.standing == Standing::Newcomer);
    }

    fn note_activity(&mut self, seat: u64) {
        let number = self.next_number();
        if let Some(seat) = self.seats.get_mut(&seat).filter(|seat| seat.standing != Standing::Stranger) {
            seat.last_active = number;
        }
    }

    fn hang_up(&mut self, seat: u64) {
        self.reserve(seat, None);
        if let Some(seat) = self.seats.remove(&seat) {
            self.next_number();
            self.known -= usize::from(seat.standing == Standing::Known);
            self.newcomers -= usize::from(seat.standing == Standing::Newcomer);
            seat.hang_up.notify_one();
        }
    }
}

impl Client {
    /// Whether connections have taken seats of waiters, and so must cost no more than those.
    pub fn is_in_a_crowd(&self) -> bool {
        self.limiter.lock().connections() > CONNECTIONS_MAX
    }

    /// The socket was full, and has taken more.
    pub fn note_reading(&self) {
        let mut ledger = self.limiter.lock();
        ledger.next_number();
        ledger.seats.entry(self.seat).and_modify(|seat| seat.read_at = Some(Instant::now()));
    }

    /// A request's head has come.
    pub fn note_request(&self, is_from_stranger: bool) {
        let mut ledger = self.limiter.lock();
        ledger.change_standing(self.seat, |standing| match standing {
            Standing::Known | Standing::HalfClosed => standing,
            _ if is_from_stranger => Standing::Stranger,
            _ => Standing::Known,
        });
        ledger.note_activity(self.seat);
    }

    /// It may go on waiting for the network, but only in a seat that nobody else needs.
    pub fn note_half_closed(&self) {
        if self.is_waiter() {
            self.limiter.lock().reserve(self.seat, None);
        }
        self.limiter.lock().change_standing(self.seat, |_| Standing::HalfClosed);
    }

    pub fn hang_up(&self) {
        self.limiter.lock().hang_up(self.seat);
    }

    /// Whether it has one of the seats for waiters.
    pub fn is_waiter(&self) -> bool {
        self.limiter.lock().seats.get(&self.seat).is_some_and(|seat| seat.reserved_for == Some(Purpose::Waiting))
    }

    /// Makes this the last connection to lose its seat, unless it is a stranger's.
    pub fn note_activity(&self) {
        self.limiter.lock().note_activity(self.seat);
    }

    /// The client has done its part, and waits for an answer. `None` if too many others do.
    ///
    /// It takes the place of a reservation for another purpose.
    pub fn reserve_seat(&self, purpose: Purpose) -> Option<Reservation> {
        let mut ledger = self.limiter.lock();
        let standing = ledger.seats.get(&self.seat)?.standing;
        if purpose != Purpose::Waiting || standing != Standing::HalfClosed {
            if ledger.reserved[purpose as usize] >= ledger.reservations_max(purpose) {
                return None;
            }
            ledger.reserve(self.seat, Some(purpose));
        }
        Some(Reservation { client: self.clone(), purpose })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        // The time that it waited for the node is not held against it.
        let mut ledger = self.client.limiter.lock();
        ledger.note_activity(self.client.seat);
        if ledger.seats.get(&self.client.seat).is_some_and(|seat| seat.reserved_for == Some(self.purpose)) {
            ledger.reserve(self.client.seat, None);
        }
    }
}

impl Loan {
    /// Its submission has begun to wait for a parent.
    pub fn early_seat(&self) -> EarlySeat {
        self.limiter.lock().early += 1;
        EarlySeat(self.limiter.clone())
    }

    /// How many may. Under overload they wait in vain, so they leave a third of the seats to what can be accepted.
    pub fn early_seats_max(&self) -> usize {
        self.limiter.lock().submitters_max() * 2 / 3
    }
}
