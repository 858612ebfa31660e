//! The store, as the protocol and the driver see it.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tidewire_protocol::{Pool, Room};
use tidewire_store::{DiskError, Shortage, Store};
use tidewire_transaction::{Entry, Slice, Summary, Transaction, TransactionId};
use tokio::sync::oneshot;

/// How long a client is kept waiting for a sync, so that it has one answer or the other within a second.
pub(crate) const SYNC_PATIENCE: Duration = Duration::from_millis(900);
/// Once a sync has been pending this long, newcomers are not even made to wait.
const SYNC_OVERDUE: Duration = Duration::from_millis(700);

/// A store that also turns clients away while its syncs are stalling.
pub(super) struct DiskPool {
    pub store: Store,
    /// How many transactions it has taken since the start.
    pub admitted: u64,
    /// When each unfinished sync was asked for, oldest first, and a token that is gone once it has finished.
    syncs: VecDeque<(Instant, Weak<()>)>,
    sync_overdue: bool,
}

/// The outcome of a sync, when there is one.
pub(crate) type Synced = oneshot::Receiver<Result<(), DiskError>>;

impl DiskPool {
    pub fn new(store: Store) -> Self {
        Self { store, admitted: 0, syncs: VecDeque::new(), sync_overdue: false }
    }

    /// Asks for everything inserted so far to be synced, unless there is no point in waiting for that.
    pub fn sync(&mut self) -> Option<Synced> {
        if self.sync_overdue || self.shortage() == Some(Shortage::DiskUnwritable) {
            return None;
        }
        let ((report, synced), token) = (oneshot::channel(), Arc::new(()));
        self.syncs.push_back((Instant::now(), Arc::downgrade(&token)));
        self.store.when_synced(move |outcome| {
            drop(token);
            let _ = report.send(outcome);
        });
        Some(synced)
    }

    /// Notices that the disk has stalled, or recovered.
    pub fn check_syncs(&mut self) {
        while self.syncs.pop_front_if(|(_, token)| token.strong_count() == 0).is_some() {}
        self.sync_overdue = self.syncs.front().is_some_and(|(asked_at, _)| asked_at.elapsed() >= SYNC_OVERDUE);
    }

    /// Why clients are being turned away, if they are.
    pub fn shortage(&self) -> Option<Shortage> {
        match self.store.room() {
            tidewire_store::Room::Plenty => self.sync_overdue.then_some(Shortage::DiskSlow),
            tidewire_store::Room::PeersOnly(shortage) | tidewire_store::Room::Full(shortage) => Some(shortage),
        }
    }
}

impl Pool for DiskPool {
    fn contains(&mut self, id: &TransactionId) -> bool {
        self.store.contains(id)
    }

    fn insert(&mut self, transaction: &Transaction, now_ms: u64) -> Entry {
        self.admitted += 1;
        self.store.insert(transaction, now_ms)
    }

    fn entries(&mut self, slice: Slice, entries: &mut Vec<Entry>) {
        self.store.entries(slice, entries);
    }

    fn first_slice_from(&mut self, slice: Slice) -> Option<Slice> {
        self.store.first_slice_from(slice)
    }

    fn summary(&mut self, slice: Slice) -> Summary {
        self.store.summary(slice)
    }

    fn hide_before(&mut self, slice: Slice) {
        self.store.hide_before(slice);
    }

    fn expire_before(&mut self, slice: Slice) {
        self.store.expire_before(slice);
    }

    fn room(&self) -> Room {
        match self.store.room() {
            tidewire_store::Room::Plenty if !self.sync_overdue => Room::Plenty,
            tidewire_store::Room::Plenty | tidewire_store::Room::PeersOnly(_) => Room::PeersOnly,
            tidewire_store::Room::Full(_) => Room::Full,
        }
    }
}
