//! The state that all threads share, and the questions that take more than one part of it to answer.
//!
//! No thread holds both locks, or either while it touches the disk.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};

use tidewire_transaction::{Entry, Slice, Summary, TransactionId};

use crate::catalog::Catalog;
use crate::folder::Identity;
use crate::record::{Checksum, Record};
use crate::rows::in_order_of_hash;
use crate::runs::Runs;
use crate::segment::Segment;
use crate::table::Place;
use crate::tail::{Tail, Waiter};
use crate::{Config, DiskError};

pub(crate) const POISONED: &str = "another of the store's threads has panicked";

pub(crate) struct Shared {
    pub config: Config,
    identity: Identity,
    pub runs: Runs,
    catalog: Mutex<Catalog>,
    tail: Mutex<Tail>,
    /// The writer waits on this with the tail, and the janitor on the next with the catalog.
    pub writer_bell: Condvar,
    pub janitor_bell: Condvar,
    closing: AtomicBool,
}

impl Shared {
    pub fn new(config: Config, identity: Identity, runs: Runs, catalog: Catalog, active: u64) -> Self {
        Self {
            config,
            identity,
            runs,
            catalog: catalog.into(),
            tail: Tail::new(active).into(),
            writer_bell: Condvar::new(),
            janitor_bell: Condvar::new(),
            closing: false.into(),
        }
    }

    pub fn catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock().expect(POISONED)
    }

    pub fn tail(&self) -> MutexGuard<'_, Tail> {
        self.tail.lock().expect(POISONED)
    }

    pub fn find(&self, id: &TransactionId) -> Option<(Arc<Segment>, Place)> {
        let candidates = self.catalog().candidates(id);
        candidates.into_iter().find_map(|segment| {
            let found = segment.find(id);
            self.check_index(&segment);
            Some((segment, found?))
        })
    }

    /// Appends everything in a slice, in no order. A record that could not be read for a while may have been fetched
    /// and stored again, and then comes twice.
    pub fn entries(&self, slice: Slice, entries: &mut Vec<Entry>) {
        let (holders, count) = self.catalog().holders(slice);
        entries.reserve(count as usize);
        for segment in &holders {
            let entry = |(id, place): (_, Place)| Entry { id, position: segment.position(place).0, size: place.size };
            entries.extend(segment.slice(slice).into_iter().map(entry));
            self.check_index(segment);
        }
    }

    /// The IDs in a slice, each once, in ascending order of hash.
    pub fn ids(&self, slice: Slice) -> Vec<TransactionId> {
        let mut entries = Vec::new();
        self.entries(slice, &mut entries);
        let mut ids: Vec<_> = in_order_of_hash(&entries, |entry| entry.id).map(|entry| entry.id).collect();
        ids.dedup();
        ids
    }

    pub fn summary(&self, slice: Slice) -> Summary {
        let kept = self.catalog().summary(slice);
        kept.unwrap_or_else(|| {
            let summary = Summary::of_slice(self.ids(slice).iter().map(|id| &id.hash));
            self.catalog().keep_summary(slice, summary);
            summary
        })
    }

    pub fn append(&self, record: Record) {
        let batch_is_ready = self.tail().append(record);
        if batch_is_ready {
            self.writer_bell.notify_one();
        }
    }

    /// Makes an empty segment the active one. The writer will give it a file.
    pub fn begin_segment(&self, number: u64) -> Arc<Segment> {
        let segment = Arc::new(Segment::empty(Checksum::new(self.identity.secret, number)));
        self.catalog().insert(segment.clone(), &[], 0);
        self.tail().set_active(number);
        segment
    }

    pub fn when_synced(&self, waiter: Waiter) {
        let mut tail = self.tail();
        let (answered, waiters) = (tail.wait(waiter), tail.waiters());
        drop(tail);
        match answered {
            Some((waiter, answer)) => waiter(answer),
            None if waiters == 1 => self.writer_bell.notify_one(),
            None => {}
        }
    }

    /// Waits until the writer has caught up and synced, even if its last attempt stalled.
    pub fn flush(&self) -> Result<(), DiskError> {
        let (sender, receiver) = mpsc::channel();
        self.tail().insist(Box::new(move |answer| drop(sender.send(answer))));
        self.writer_bell.notify_one();
        receiver.recv().expect(POISONED)
    }

    /// Records how the disk is doing, and says so when that changes.
    pub fn report_trouble(&self, trouble: Option<DiskError>) {
        let changed = self.tail().set_trouble(trouble.clone());
        match trouble {
            Some(trouble) if changed => tracing::error!("{trouble}"),
            None if changed => tracing::info!("the disk takes writes again"),
            _ => {}
        }
    }

    pub fn report_damage(&self, segment: &Segment) {
        if self.catalog().mark_damaged(segment) {
            tracing::error!(segment = segment.number(), "found damage on the disk; the segment will be rewritten");
            self.janitor_bell.notify_one();
        }
    }

    pub fn close(&self) {
        self.closing.store(true, Ordering::SeqCst);
        // Taking each lock makes sure that its thread is either waiting, or has yet to look at the flag.
        drop(self.tail());
        self.writer_bell.notify_one();
        drop(self.catalog());
        self.janitor_bell.notify_one();
    }

    pub fn is_closing(&self) -> bool {
        self.closing.load(Ordering::SeqCst)
    }

    fn check_index(&self, segment: &Segment) {
        if segment.is_index_damaged() {
            self.report_damage(segment);
        }
    }
}
