//! Which of `submit`'s lines may be under way, so that those which wait for their parents or their time hold up no others.
//!
//! Each line begins in the fast lane. A whole transaction is *held up* once a node has turned it down for itself, or is known
//! to lack one of its parents. It then goes on as a *straggler*, or else waits for its turn in the slow lane.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tidewire_client::{Network, Receipt, Setback, SubmitError, Transaction, TransactionId};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// Submissions under way at once in one lane, so that they share the node's syncs.
pub(super) const UNDER_WAY_MAX: usize = 64;
/// And their bytes, which a thin line must carry before any of them is answered.
const UNDER_WAY_BYTES_MAX: usize = 128 << 10;
/// Stragglers are sent again only now and then. Each counts for at least a 512th of this.
const STRAGGLER_BYTES_MAX: usize = 256 << 10;
/// Lines that wait for the slow lane. Each counts for at least 4 KiB. Beyond this they stay in the fast one.
const QUEUE_BYTES_MAX: usize = 64 << 20;

pub(super) struct Lanes {
    pub fast: Lane,
    slow: Lane,
    stragglers: Semaphore,
    queue: Semaphore,
    lines: Mutex<Lines>,
}

pub(super) struct Lane {
    seats: Arc<Semaphore>,
    room: Arc<Semaphore>,
}

/// A line's place in a lane.
pub(super) type Share = [OwnedSemaphorePermit; 2];

/// The whole transactions that have yet to be answered.
#[derive(Default)]
struct Lines {
    held_up: HashSet<TransactionId>,
    /// In the order of the input.
    others: Vec<Transaction>,
}

impl Lane {
    fn new() -> Self {
        Self { seats: Semaphore::new(UNDER_WAY_MAX).into(), room: Semaphore::new(UNDER_WAY_BYTES_MAX).into() }
    }

    /// `None` if it has been closed.
    pub async fn enter(&self, size: usize) -> Option<Share> {
        let seat = self.seats.clone().acquire_owned().await.ok()?;
        Some([seat, self.room.clone().acquire_many_owned(size.min(UNDER_WAY_BYTES_MAX) as u32).await.ok()?])
    }
}

impl Lanes {
    pub fn new() -> Self {
        let (stragglers, queue) = (Semaphore::new(STRAGGLER_BYTES_MAX), Semaphore::new(QUEUE_BYTES_MAX));
        Self { fast: Lane::new(), slow: Lane::new(), stragglers, queue, lines: Mutex::default() }
    }

    /// Call it in the order of the input, and then [`Self::submit`].
    pub fn add(&self, transaction: &Transaction) {
        let mut lines = self.lines();
        if !lines.follows_one_held_up(transaction) {
            lines.others.push(transaction.clone());
        }
    }

    /// No node will serve, so what is waiting for the slow lane is not sent.
    pub fn give_up(&self) {
        self.slow.seats.close();
    }

    /// Submits a line that has this share of the fast lane. It keeps whichever it has last. `None` if it was given up.
    pub async fn submit(
        &self,
        network: &Network,
        transaction: &Transaction,
        share: &mut Option<Share>,
    ) -> Option<Result<Receipt, SubmitError>> {
        let mut answer = None;
        if !self.is_held_up(network, transaction).await {
            answer = self.persist(network, transaction, share, true).await;
        }
        if answer.is_none() && self.move_to_slow_lane(transaction, share).await {
            answer = self.persist(network, transaction, share, false).await;
        }
        let Lines { held_up, others } = &mut *self.lines();
        held_up.remove(transaction.id());
        others.retain(|other| other.id() != transaction.id());
        answer
    }

    /// A node takes 8 s to say that a parent is missing. So while any line is held up, parents are looked up first.
    async fn is_held_up(&self, network: &Network, transaction: &Transaction) -> bool {
        let network = network.clone().with_patience(Duration::ZERO);
        for parent in transaction.parents() {
            let is_in_doubt = {
                let Lines { held_up, others } = &*self.lines();
                if held_up.is_empty() || held_up.contains(transaction.id()) {
                    break;
                }
                others.iter().all(|other| *other.id() != parent)
            };
            if is_in_doubt && !matches!(network.transaction(&parent).await, Ok(Some(_))) {
                self.lines().hold_up(transaction);
            }
        }
        self.lines().held_up.contains(transaction.id())
    }

    /// If it `may_leave`, that ends with `None` once it is turned down while there are too many stragglers.
    async fn persist(
        &self,
        network: &Network,
        transaction: &Transaction,
        share: &mut Option<Share>,
        may_leave: bool,
    ) -> Option<Result<Receipt, SubmitError>> {
        let (must_leave, mut stragglers_share) = (Notify::new(), None);
        let note = |setback: &Setback| {
            if share.is_some() && is_about_the_transaction(setback) {
                self.lines().hold_up(transaction);
                let size = transaction.size().max(STRAGGLER_BYTES_MAX / 512);
                stragglers_share = self.stragglers.try_acquire_many(size as u32).ok();
                if share.take_if(|_| stragglers_share.is_some()).is_none() {
                    must_leave.notify_one();
                }
            }
        };
        tokio::select! {
            biased;
            answer = network.submit_transaction_noting(transaction, note) => Some(answer),
            () = must_leave.notified(), if may_leave => None,
        }
    }

    /// Returns whether the line is still to be sent.
    async fn move_to_slow_lane(&self, transaction: &Transaction, share: &mut Option<Share>) -> bool {
        if let Ok(_place) = self.queue.try_acquire_many(transaction.size().max(4096) as u32) {
            *share = None;
            *share = self.slow.enter(transaction.size()).await;
        }
        share.is_some()
    }

    fn lines(&self) -> MutexGuard<'_, Lines> {
        self.lines.lock().expect("no holder panics")
    }
}

impl Lines {
    /// And its descendants.
    fn hold_up(&mut self, transaction: &Transaction) {
        self.held_up.insert(*transaction.id());
        let mut others = std::mem::take(&mut self.others);
        others.retain(|other| other.id() != transaction.id() && !self.follows_one_held_up(other));
        self.others = others;
    }

    /// Whether it is the child of a line that is held up. From now on it then counts as one itself.
    fn follows_one_held_up(&mut self, transaction: &Transaction) -> bool {
        let does = transaction.parents().any(|parent| self.held_up.contains(&parent));
        self.held_up.extend(does.then_some(transaction.id()));
        does
    }
}

/// Whether a node turned it down for its stamp or its parents. Whole transactions each have their own.
pub(super) fn is_about_the_transaction(setback: &Setback) -> bool {
    match setback {
        // That stands for `clock` until the node has caught up.
        Setback::Busy(reason) => reason.contains("whether this is a repeat"),
        other => matches!(other, Setback::Clock { .. } | Setback::MissingParents(_)),
    }
}
