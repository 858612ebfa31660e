//! The state that all threads share, and the questions that take more than one part of it to answer.
//!
//! No thread holds two of its locks, or any while it touches the disk.

use std::ops::RangeInclusive;
use std::slice::from_ref;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, Weak, mpsc};

use tidewire_transaction::{Entry, SetHash, Slice, Summary, Transaction, TransactionId};

use crate::block_cache::BlockCache;
use crate::catalog::{Catalog, Shortcut};
use crate::chunk::Chunk;
use crate::error::POISONED;
use crate::filters::Filter;
use crate::folder::{Folder, Identity};
use crate::index::Place;
use crate::locator::Locator;
use crate::record::{Checksum, Position};
use crate::rows::in_order_of_hash;
use crate::runs::Runs;
use crate::segment::Segment;
use crate::set_hashes::RunningHash;
use crate::tail::{Hint, Tail, Waiter};
use crate::{Config, DiskError, ReadError};

/// The four minutes that wrong clocks span are 12 segments at the peak. Only an attacker puts a slice into many more.
const ORDINARY_HOLDERS_MAX: usize = 16;

/// The most rows of a slice that are read at once, in 3 MB.
const READ_WHOLE_MAX: u64 = 32_768;

pub(crate) struct Shared {
    pub config: Config,
    identity: Identity,
    /// A reader that outlives the store must not keep the folder locked.
    pub folder: Weak<Folder>,
    pub runs: Runs,
    catalog: Mutex<Catalog>,
    tail: Mutex<Tail>,
    /// The position of the last record that a look-up can find. The tail may be a chunk ahead of it.
    indexed: AtomicU64,
    blocks: BlockCache,
    /// The writer waits on this with the tail, and the compactor on the next with the catalog.
    pub writer_bell: Condvar,
    pub compactor_bell: Condvar,
    /// Held while a segment's file has a new name, and the catalog still has the old one. The count follows each time.
    pub swapping: Mutex<()>,
    pub swaps: AtomicU64,
    pub formats_lost: AtomicU64,
    pub before_write: OnceLock<Box<dyn Fn() + Send + Sync>>,
    closing: AtomicBool,
}

impl Shared {
    pub fn new(config: Config, folder: &Arc<Folder>, runs: Runs, catalog: Catalog, active: u64) -> Self {
        Self {
            config,
            identity: folder.identity(),
            folder: Arc::downgrade(folder),
            runs,
            catalog: catalog.into(),
            tail: Tail::new(active).into(),
            indexed: Position::new(active, 0).previous().0.into(),
            blocks: BlockCache::default(),
            writer_bell: Condvar::new(),
            compactor_bell: Condvar::new(),
            swapping: Mutex::default(),
            swaps: AtomicU64::new(0),
            formats_lost: AtomicU64::new(0),
            before_write: OnceLock::new(),
            closing: false.into(),
        }
    }

    pub fn catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock().expect(POISONED)
    }

    pub fn tail(&self) -> MutexGuard<'_, Tail> {
        self.tail.lock().expect(POISONED)
    }

    pub fn is_hidden(&self, slice: Slice) -> bool {
        self.catalog().is_hidden(slice)
    }

    pub fn is_void(&self, id: &TransactionId) -> bool {
        self.catalog().is_void.as_ref().is_some_and(|is_void| is_void(id))
    }

    pub fn find(&self, id: &TransactionId) -> Result<Option<(Arc<Segment>, Place)>, ReadError> {
        if self.is_hidden(id.slice()) { Ok(None) } else { self.find_kept(id) }
    }

    /// The same, even if it is hidden.
    pub fn find_kept(&self, id: &TransactionId) -> Result<Option<(Arc<Segment>, Place)>, ReadError> {
        let (mut candidates, mut has_missed) = (self.catalog().candidates(id).into_iter(), false);
        while let Some(segment) = candidates.next() {
            if let Some(place) = self.ask(&segment, |segment| segment.find(id))? {
                return Ok(Some((segment, place)));
            }
            // The rest are counted in advance, since most look-ups are for something new.
            let is_first_miss = segment.is_sealed() && !std::mem::replace(&mut has_missed, true);
            if is_first_miss && self.build_shortcut_if_due(id.slice(), 1 + candidates.len() as u64)? {
                candidates = self.catalog().candidates(id).into_iter();
            }
        }
        Ok(None)
    }

    /// Strikes off the [list of losses](crate::lost) what the pool holds after all.
    pub fn strike_held_losses(&self) {
        let listed = Vec::from_iter(self.catalog().lost.entries_from(0));
        for entry in listed.iter().filter(|entry| matches!(self.find_kept(&entry.id), Ok(Some(_)))) {
            self.catalog().lost.strike(&entry.id);
        }
    }

    /// One transaction, if it is held and intact.
    pub fn get(&self, id: &TransactionId) -> Result<Option<Transaction>, ReadError> {
        let Some((segment, place)) = self.find(id)? else { return Ok(None) };
        self.note_served(segment.position(place));
        self.get_at(&segment, id, place)
    }

    /// The same, even if it is hidden.
    pub fn get_kept(&self, id: &TransactionId) -> Result<Option<Transaction>, ReadError> {
        self.find_kept(id)?.map_or(Ok(None), |(segment, place)| self.get_at(&segment, id, place))
    }

    fn get_at(&self, segment: &Segment, id: &TransactionId, place: Place) -> Result<Option<Transaction>, ReadError> {
        if let Some(recent) = self.tail().get(segment.position(place), &mut Hint::default()) {
            return Ok(Some(recent.detached()));
        }
        self.read(segment, id, place)
    }

    /// A client is being told that this is held. The writer then secures it without waiting for its tick.
    pub fn note_served(&self, position: Position) {
        let is_news = self.tail().note_served(position);
        if is_news {
            self.writer_bell.notify_one();
        }
    }

    pub fn note_end_of_securing(&self) {
        self.tail().has_securing_ended = true;
        self.writer_bell.notify_one();
    }

    /// The transaction at a place on the disk, or `None` if it is damaged.
    pub fn read(&self, segment: &Segment, id: &TransactionId, place: Place) -> Result<Option<Transaction>, ReadError> {
        let found = self.ask(segment, |segment| segment.read(id, place))?;
        if found.is_none() {
            self.report_damage(segment);
            let mut catalog = self.catalog();
            catalog.repairs.note_record(segment.position(place));
            catalog.note_spot(segment.number(), (place.offset, 0));
        }
        Ok(found)
    }

    /// Appends everything in a slice, hidden or not, in no order.
    pub fn entries(&self, slice: Slice, entries: &mut Vec<Entry>) -> Result<(), ReadError> {
        let (holders, count) = self.catalog().holders(slice);
        entries.reserve(count as usize);
        self.visit_entries(&holders, slice, |entry| entries.push(entry))
    }

    /// The same without what is known to be damaged. That would head every answer to a pull until its repair, and be left out.
    pub fn for_each_entry(&self, slice: Slice, mut visit: impl FnMut(Entry)) -> Result<(), ReadError> {
        let catalog = self.catalog();
        let ((holders, _), damaged) = (catalog.holders(slice), catalog.repairs.damaged_records());
        drop(catalog);
        self.visit_entries(&holders, slice, |entry| {
            if !damaged.contains(&Position(entry.position)) {
                visit(entry);
            }
        })
    }

    /// The IDs in a slice, each once, in ascending order of hash.
    pub fn ids(&self, slice: Slice) -> Result<Vec<TransactionId>, ReadError> {
        if self.is_hidden(slice) {
            return Ok(Vec::new());
        }
        let mut ids = Vec::with_capacity(self.catalog().count(slice) as usize);
        self.for_each_id(slice, |id| ids.push(id))?;
        Ok(ids)
    }

    /// Whether a segment before this one has an intact copy of the transaction, in a file that the next run would find.
    pub fn is_held_before(&self, segment: u64, id: &TransactionId) -> Result<bool, ReadError> {
        let candidates = self.catalog().candidates(id);
        for older in candidates.iter().filter(|candidate| candidate.number() < segment) {
            if let Some(place) = self.ask(older, |older| older.find(id))?
                && self.read(older, id, place)?.is_some()
                && self.size_in_folder(older) >= place.end().into()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn summary(&self, slice: Slice) -> Result<Summary, ReadError> {
        if self.is_hidden(slice) { Ok(Summary::of_slice([])) } else { self.summary_of_kept(slice) }
    }

    /// The same, even if it is hidden.
    pub fn summary_of_kept(&self, slice: Slice) -> Result<Summary, ReadError> {
        // Not under the lock, which the owner needs for every insertion.
        let set_hash = self.catalog().set_hash(slice);
        set_hash.inspect(|set_hash| set_hash.catch_up());
        if let Some(kept) = self.catalog().summary(slice) {
            return Ok(kept);
        }
        let count = self.catalog().count(slice).min(Summary::ORDERED_MAX + 1);
        let (mut hashes, mut set_hash) = (Vec::with_capacity(count as usize), None::<SetHash>);
        self.for_each_id(slice, |id| match &mut set_hash {
            Some(set_hash) => set_hash.add(&id.hash),
            None => {
                hashes.push(id.hash);
                set_hash = (hashes.len() as u64 > Summary::ORDERED_MAX).then(|| SetHash::of(&hashes));
            }
        })?;
        let summary = set_hash.as_ref().map_or_else(|| Summary::of_ascending(&hashes), |set_hash| set_hash.summary());
        let set_hash = set_hash.map(|set_hash| RunningHash::new(set_hash, Vec::new()));
        self.catalog().keep_summary(slice, summary.count, Some(summary), set_hash);
        Ok(summary)
    }

    /// Gives one to a slice that has just come to need it, while there is little to read. If the disk fails that, the next
    /// summary does it.
    pub fn begin_set_hash(&self, slice: Slice) -> Option<Arc<RunningHash>> {
        let mut hashes = Vec::with_capacity(self.catalog().count(slice) as usize);
        (!self.is_hidden(slice)).then(|| self.for_each_id(slice, |id| hashes.push(id.hash)))?.ok()?;
        let count = Some(hashes.len() as u64).filter(|&count| count > Summary::ORDERED_MAX)?;
        let set_hash = RunningHash::new(SetHash::of([]), hashes);
        self.catalog().keep_summary(slice, count, None, Some(set_hash.clone()));
        Some(set_hash)
    }

    pub fn append(&self, chunk: Arc<Chunk>) {
        let batch_is_ready = self.tail().append(chunk);
        if batch_is_ready {
            self.writer_bell.notify_one();
        }
    }

    pub fn mark_indexed(&self, position: Position) {
        self.indexed.store(position.0, Ordering::Release);
    }

    pub fn last_indexed(&self) -> Position {
        Position(self.indexed.load(Ordering::Acquire))
    }

    pub fn is_indexed(&self, position: Position) -> bool {
        position <= self.last_indexed()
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

    /// Whether a position is synced. If not, it sees to it that it will be.
    pub fn hasten_sync_of(&self, position: Position) -> bool {
        let tail = self.tail();
        let (is_synced, is_asked_for) = (tail.is_synced(position), tail.will_sync(position));
        drop(tail);
        if !is_synced && !is_asked_for {
            self.when_synced(Box::new(drop));
        }
        is_synced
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

    /// Stops the store if this was a failed sync, and hands it back.
    pub fn note_failure(&self, error: DiskError) -> DiskError {
        if let DiskError::Failed(_) = error {
            self.report_trouble(Some(error.clone()));
        }
        error
    }

    pub fn report_damage(&self, segment: &Segment) {
        if self.catalog().mark_damaged(segment) {
            tracing::error!(segment = segment.number(), "found damage on the disk; the segment will be rewritten");
            self.compactor_bell.notify_one();
        }
    }

    /// The compactor is not woken. It tries again at its next round, which keeps a flapping disk from flooding the log.
    pub fn report_failed_read(&self, segment: &Segment, error: &ReadError) {
        if self.catalog().note_failed_read(segment, error) {
            tracing::error!(segment = segment.number(), "{error}; taking no transactions until it can");
        }
    }

    pub fn close(&self) {
        self.closing.store(true, Ordering::SeqCst);
        // Taking each lock makes sure that its thread is either waiting, or has yet to look at the flag.
        drop(self.tail());
        self.writer_bell.notify_one();
        drop(self.catalog());
        self.compactor_bell.notify_one();
    }

    pub fn is_closing(&self) -> bool {
        self.closing.load(Ordering::SeqCst)
    }

    /// Goes through [`Self::ids`].
    fn for_each_id(&self, slice: Slice, mut visit: impl FnMut(TransactionId)) -> Result<(), ReadError> {
        let (holders, count) = self.catalog().holders(slice);
        for piece in pieces(count) {
            let (mut ids, mut previous) = (Vec::with_capacity(count as usize * piece.len() / 256), None);
            let cache = self.cache_for(&holders, &piece);
            for segment in &holders {
                let gather = |rows: &[(TransactionId, Place)]| {
                    ids.extend(rows.iter().map(|(id, _)| *id).filter(|id| piece.contains(&id.hash[0])));
                };
                self.ask(segment, |segment| segment.with_slice(slice, &piece, cache, gather))?;
            }
            for id in in_order_of_hash(&ids, |id| *id) {
                if previous.replace(id) == Some(id) { self.report_duplicate(&holders, id)? } else { visit(*id) }
            }
        }
        Ok(())
    }

    /// A slice that is read in pieces would only fill it.
    fn cache_for(&self, holders: &[Arc<Segment>], piece: &RangeInclusive<u8>) -> Option<&BlockCache> {
        (holders.len() > ORDINARY_HOLDERS_MAX && piece.len() == 256).then_some(&self.blocks)
    }

    fn visit_entries(
        &self,
        segments: &[Arc<Segment>],
        slice: Slice,
        mut visit: impl FnMut(Entry),
    ) -> Result<(), ReadError> {
        let count = self.catalog().count(slice);
        pieces(count).try_for_each(|piece| self.visit_piece(segments, slice, &piece, &mut visit))
    }

    pub fn visit_piece(
        &self,
        segments: &[Arc<Segment>],
        slice: Slice,
        piece: &RangeInclusive<u8>,
        mut visit: impl FnMut(Entry),
    ) -> Result<(), ReadError> {
        let cache = self.cache_for(segments, piece);
        for segment in segments {
            let entry = |(id, place): (_, Place)| Entry { id, position: segment.position(place).0, size: place.size };
            let rows = self.ask(segment, |segment| segment.slice(slice, piece, cache))?;
            rows.into_iter().map(entry).for_each(&mut visit);
        }
        Ok(())
    }

    fn build_shortcut_if_due(&self, slice: Slice, wasted_reads: u64) -> Result<bool, ReadError> {
        let Some(shortcut) = self.catalog().waste_reads(slice, wasted_reads) else { return Ok(false) };
        match shortcut {
            Shortcut::Locator(segments) => {
                let rows_max = self.catalog().count(slice) as usize;
                let locator = Locator::build(rows_max, |visit| self.visit_entries(&segments, slice, visit))?;
                self.catalog().set_locator(slice, &segments, locator);
            }
            Shortcut::Filters(shares) => {
                for (segment, count) in shares {
                    let filter = Filter::build(count, |visit| self.visit_entries(from_ref(&segment), slice, visit))?;
                    self.catalog().set_filter(slice, &segment, filter);
                }
            }
        }
        Ok(true)
    }

    /// Puts a question to a segment, and passes on to the compactor what that shows about its file.
    pub fn ask<T>(
        &self,
        segment: &Segment,
        question: impl FnOnce(&Segment) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        let answer = question(segment).inspect_err(|error| self.report_failed_read(segment, error));
        if segment.is_index_damaged() {
            self.report_damage(segment);
        }
        answer
    }

    /// A file that was missing has come back after its transactions were fetched again.
    fn report_duplicate(&self, holders: &[Arc<Segment>], id: &TransactionId) -> Result<(), ReadError> {
        let mut copies = Vec::new();
        for holder in holders {
            copies.extend(self.ask(holder, |holder| holder.find(id))?.map(|_| holder.number()));
        }
        for &later in copies.iter().skip(1) {
            let segment = self.catalog().segment(later);
            segment.inspect(|segment| self.report_damage(segment));
        }
        Ok(())
    }
}

/// The first bytes of the hashes that are read together. A stuffed slice can fill whole segments, so it is cut up.
fn pieces(count: u64) -> impl Iterator<Item = RangeInclusive<u8>> {
    let width = if count > READ_WHOLE_MAX { 16 } else { 256 };
    (0..=u8::MAX).step_by(width).map(move |first| first..=first + (width - 1) as u8)
}
