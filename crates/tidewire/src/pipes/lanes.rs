//! Which of `submit`'s lines may be under way, so that those which wait for their parents or their time hold up no others.
//!
//! Each line begins in the fast lane. A whole transaction that a node has turned down for itself is *held up*, and goes on
//! as a *straggler* if there is room. Its descendants are held up too, and those that have yet to be sent take the slow lane.
//! Each lane keeps the order of the input, so no line uses up its patience before its parent is sent.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard};
use tidewire_client::{Network, Receipt, Setback, SubmitError, Transaction, TransactionId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Submissions under way at once in one lane, so that they share the node's syncs.
pub(super) const UNDER_WAY_MAX: usize = 64;
/// And their bytes, which a thin line must carry before any of them is answered.
const UNDER_WAY_BYTES_MAX: usize = 128 << 10;
/// Stragglers are sent again only now and then. Each counts for at least a 512th of this.
const STRAGGLER_BYTES_MAX: usize = 256 << 10;
/// Lines that wait for the slow lane. Each counts for at least 4 KiB. Beyond this they wait in the fast one.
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
        let is_held_up = self.lines().held_up.contains(transaction.id());
        if is_held_up {
            let _place = self.queue.acquire_many(transaction.size().max(4096) as u32).await;
            *share = None;
            *share = Some(self.slow.enter(transaction.size()).await?);
        }
        let mut stragglers_share = None;
        let note = |setback: &Setback| {
            if share.is_some() && is_about_the_transaction(setback) {
                self.lines().hold_up(transaction);
                let size = transaction.size().max(STRAGGLER_BYTES_MAX / 512);
                stragglers_share = self.stragglers.try_acquire_many(size as u32).ok();
                share.take_if(|_| stragglers_share.is_some());
            }
        };
        let answer = network.submit_transaction_noting(transaction, note).await;
        let Lines { held_up, others } = &mut *self.lines();
        held_up.remove(transaction.id());
        others.retain(|other| other.id() != transaction.id());
        Some(answer)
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
