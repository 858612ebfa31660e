//! The *pledge*: what the node has accepted and no peer is known to hold, written outside the pool before each OK.
//!
//! A start holds the pool against it, and so notices one that has vanished, gone back to a snapshot, or lost one of those to damage.
//! What the pool lacks is in [`Doubt`], here and at the node's peers. What is still in the pledge when it expires becomes a
//! [dead letter](super::dead_letters).
//!
//! The pledge follows the pool's sync, so a crash never leaves it naming what the pool lacks. It has a sync of its own before each OK
//! only if the pool is on another volume. On one volume it is synced within a second, and after a loss of power all that
//! lies beyond it in the log counts as pledged.
//!
//! The relay's thread only leaves [`News`]. Whichever thread has synced the pool writes the pledge, and [`upkeep`] does the rest.

mod audit;
mod book;
mod expiring;
mod file;
mod losses;
mod stopped;
#[cfg(test)]
mod tests;
mod upkeep;

use parking_lot::{Condvar, Mutex};
use std::collections::BTreeSet;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread::{self, JoinHandle, ThreadId};
use std::time::{Duration, Instant};
use std::{fs, io};
use tidewire_protocol::SliceRange;
use tidewire_protocol::wire::{Claim, HalfId};
use tidewire_store::Store;
use tidewire_transaction::{Entry, Slice};

use super::dead_letters::{DeadLetters, Tally};
use super::{Record, SetAside};
use crate::{Config, POOL_FOLDER};
pub(crate) use book::hull;
use book::{Agreement, Book, NO_SLICE, NO_SLICES, ROWS_MAX, Row};
pub(super) use file::NAME;
use file::{Found, Head, PledgeFile};
pub use stopped::Pledged;
use upkeep::Upkeep;

/// The relay's handle. No method waits for a disk, but for [`Pledge::open`] and dropping it.
pub(crate) struct Pledge {
    shared: Arc<Shared>,
    upkeep: Option<JoinHandle<()>>,
    /// The positions of the book's [tail](Book::tail), as of the start.
    tail: Range<u64>,
    /// Where the last that it has taken in this run ends.
    taken_before: u64,
}

/// Writes the pledge, on any thread but the relay's, which leaves that to the [`upkeep`].
pub(crate) struct Pen {
    shared: Arc<Shared>,
    relay: ThreadId,
}

/// What the pool lacks of the pledge.
pub(crate) struct Doubt {
    /// From the first to the last slice in which the node is not whole.
    pub slices: Range<Slice>,
    /// These are not denied, even once the operator has given up the pool that they went with.
    pub ids: BTreeSet<HalfId>,
}

struct Shared {
    news: Mutex<News>,
    bell: Condvar,
    /// Locked before the news, and for the length of a write.
    writer: Mutex<Writer>,
    /// All of this run that lies before this position is in the file.
    written_before: AtomicU64,
    doubt: Mutex<Arc<Doubt>>,
    dead_letters: Arc<Tally>,
}

/// What the relay's thread has seen since the others last looked.
struct News {
    taken: Vec<Entry>,
    /// Positions.
    receipts: Vec<u64>,
    agreements: Vec<Agreement>,
    damaged: BTreeSet<Slice>,
    expiry: Expiry,
    log_end: u64,
    /// No stamp in the book or among the taken is earlier.
    oldest: Slice,
    /// OKs whose pledge the relay's thread would have had to write itself, each with where the log is synced to.
    waiting: Vec<(u64, Callback)>,
    /// The operator has given up what the pool lacks.
    gives_up_losses: bool,
    is_closing: bool,
}
type Callback = Box<dyn FnOnce(Result<(), io::ErrorKind>) + Send>;

#[derive(Clone)]
pub(crate) struct Expiry {
    /// What is stamped before this slice has expired for certain.
    pub before: Slice,
    /// The stamps that a clock's leap has cut short. What peers have confirmed of those, they may have by the same wrong clock.
    pub cut_short: Range<Slice>,
    /// A network of one has nobody to deliver to.
    pub is_alone: bool,
}

struct Writer {
    data_dir: PathBuf,
    file: PledgeFile,
    head: Head,
    book: Book,
    /// Of the book, or of a little more.
    outline: Book,
    /// The rows that have been added since the book was last tidied.
    added: usize,
    /// The pool is on another volume.
    is_apart: bool,
    /// The disk has a head of this run's that allows for OKs.
    is_armed: bool,
    is_synced: bool,
}

impl Pledge {
    /// Call it before anything else can make the start fail, since the store tells only this start of some damage.
    ///
    /// `is_first` is whether the node knows of no other. Also returns the earlier pools that matter.
    pub fn open(
        config: &Config,
        store: &Store,
        record: &Record,
        (is_first, now_ms): (bool, u64),
    ) -> io::Result<(Self, SetAside)> {
        let (data_dir, lifetime) = (&config.data_dir, &config.relay.lifetime);
        let (head, book) = audit::audit(data_dir, store, record, (lifetime, now_ms))?;
        let tail = book.tail.as_ref().map_or(0..0, |span| span.positions.clone());
        let may_matter = is_first || !book.outline().vanished.is_empty();
        let set_aside = if may_matter { SetAside::find(data_dir, lifetime, now_ms) } else { SetAside::default() };
        let device = |path: &Path| fs::metadata(path).map(|about| about.dev()).ok();
        let writer = Writer {
            data_dir: data_dir.clone(),
            file: PledgeFile::new(data_dir),
            head,
            outline: book.outline(),
            book,
            added: 0,
            is_apart: device(data_dir) != device(&data_dir.join(POOL_FOLDER)),
            is_armed: false,
            is_synced: false,
        };
        let folder = DeadLetters::new(data_dir, config.max_pool_size);
        let shared = Arc::new(Shared {
            news: News::new(head.complete_before).into(),
            bell: Condvar::new(),
            writer: writer.into(),
            written_before: head.complete_before.into(),
            doubt: Arc::new(Doubt { slices: NO_SLICES, ids: BTreeSet::new() }).into(),
            dead_letters: folder.tally(),
        });
        let mut upkeep = Upkeep::new(shared.clone(), store.reader(), set_aside.clone(), folder);
        upkeep.round();
        let upkeep = Some(thread::Builder::new().name("pledge".into()).spawn(move || upkeep.run())?);
        Ok((Self { shared, upkeep, tail, taken_before: 0 }, set_aside))
    }

    /// The last run's claim, with all that it has given an OK for since that was saved, and that no peer had confirmed.
    pub fn completed(&self, mut claim: Claim) -> Claim {
        let book = &self.shared.writer.lock().book;
        claim.names.extend(book.rows.iter().filter(|row| row.loss.is_none()).map(|row| HalfId::of(&row.entry.id)));
        let spans = book.spans.iter().map(|span| span.slices.clone());
        let slices = claim.stamps.iter().map(|it| it.start..it.end).chain(spans).reduce(hull);
        // Later submissions may have those stamps too, so only the log's end shows that an import has them all.
        Claim { stamps: slices.map(|it| SliceRange { start: it.start, end: it.end }), last: None, ..claim }
    }

    /// The pool has taken this from a client or from the operator.
    pub fn take(&mut self, entry: Entry) {
        self.taken_before = self.taken_before.max(entry.position + 1);
        let mut news = self.shared.news.lock();
        news.oldest = news.oldest.min(entry.id.slice());
        news.taken.push(entry);
    }

    /// Whether the repeat of something that the pool has synced has yet to be written. The last run may have ended between the two.
    pub fn take_repeat(&mut self, entry: Entry) -> bool {
        if self.tail.contains(&entry.position) {
            self.take(entry);
            return true;
        }
        self.shared.written_before.load(SeqCst) < self.taken_before.min(entry.position + 1)
    }

    /// Gives what to call, on any thread, once the pool is synced up to this position. That tells `done` whether OKs may follow.
    pub fn prepare<F>(&self, end: u64, done: F) -> impl FnOnce() + Send + use<F>
    where
        F: FnOnce(Result<(), io::ErrorKind>) + Send + 'static,
    {
        let pen = self.pen();
        move || pen.write_before(end, done)
    }

    /// The same for a position that is not known yet.
    pub fn pen(&self) -> Pen {
        Pen { shared: self.shared.clone(), relay: thread::current().id() }
    }

    /// See [`Pool::note_receipts`](tidewire_protocol::Pool::note_receipts).
    pub fn note_receipts(&self, entries: impl Iterator<Item = Entry>) {
        let receipts = &mut self.shared.news.lock().receipts;
        // Only a disk that hangs lets so many gather. A comparison makes up for those that are left out.
        let room = (4 * ROWS_MAX).saturating_sub(receipts.len());
        receipts.extend(entries.map(|entry| entry.position).take(room));
    }

    /// See [`Pool::note_agreement`](tidewire_protocol::Pool::note_agreement).
    pub fn note_agreement(&self, age: Duration, slices: Range<Slice>) {
        const KEPT_MAX: usize = 4;
        let Some(as_of) = Instant::now().checked_sub(age) else { return };
        let agreements = &mut self.shared.news.lock().agreements;
        agreements.truncate(KEPT_MAX - 1);
        agreements.push(Agreement { as_of, slices });
    }

    pub fn note_damage(&self, slices: &[Slice]) {
        self.shared.news.lock().damaged.extend(slices);
    }

    /// Returns the first slice that may have a dead letter which has yet to be filed.
    pub fn note_expiry(&self, expiry: Expiry, log_end: u64) -> Slice {
        let mut news = self.shared.news.lock();
        if expiry.cut_short != news.expiry.cut_short && !expiry.cut_short.is_empty() {
            news.oldest = news.oldest.min(expiry.cut_short.start);
        }
        (news.expiry, news.log_end) = (expiry, log_end);
        news.oldest
    }

    /// As [`forget_losses`], within a fifth of a second.
    pub fn forget_losses(&self) {
        self.shared.news.lock().gives_up_losses = true;
    }

    pub fn doubt(&self) -> Arc<Doubt> {
        self.shared.doubt.lock().clone()
    }

    /// How many are kept, and how many have been dropped since the start.
    pub fn dead_letters(&self) -> (u64, u64) {
        self.shared.dead_letters.counts()
    }
}

impl Drop for Pledge {
    fn drop(&mut self) {
        self.shared.news.lock().is_closing = true;
        self.shared.bell.notify_one();
        // A thread that panicked has said so itself.
        let _ = self.upkeep.take().map(JoinHandle::join);
    }
}

impl Pen {
    /// The pool is synced up to this position, and all before it has been [taken](Pledge::take) that is to be.
    pub fn write_before(self, end: u64, done: impl FnOnce(Result<(), io::ErrorKind>) + Send + 'static) {
        if thread::current().id() == self.relay {
            self.shared.news.lock().waiting.push((end, Box::new(done)));
            self.shared.bell.notify_one();
        } else {
            done(self.shared.write_before(end).map_err(|error| error.kind()));
        }
    }
}

impl Doubt {
    pub fn stamps(&self) -> Range<u64> {
        self.slices.start.start_ms()..self.slices.end.start_ms()
    }
}

impl News {
    fn new(log_end: u64) -> Self {
        let (taken, receipts, agreements, damaged, waiting, is_closing) = Default::default();
        let expiry = Expiry { before: Slice(0), cut_short: NO_SLICES, is_alone: false };
        Self {
            taken,
            receipts,
            agreements,
            damaged,
            expiry,
            log_end,
            oldest: NO_SLICE,
            waiting,
            gives_up_losses: false,
            is_closing,
        }
    }
}

impl Shared {
    /// Enters all that has been taken before this position, up to which the pool is synced.
    fn write_before(&self, end: u64) -> io::Result<()> {
        let (mut writer, since) = (self.writer.lock(), Instant::now());
        let before = writer.book.rows.len();
        let mut news = self.news.lock();
        let taken = news.taken.extract_if(.., |entry| entry.position < end);
        writer.book.rows.extend(taken.map(|entry| Row { entry, loss: None, since }));
        drop(news);
        let count = writer.book.rows.len() - before;
        let Writer { book, outline, head, .. } = &mut *writer;
        for row in &book.rows[before..] {
            outline.fold_in(row);
            head.last = head.last.filter(|last| last.position > row.entry.position).or(Some(row.entry));
        }
        head.complete_before = head.complete_before.max(end);
        writer.added += count;
        if writer.added >= ROWS_MAX / 2 {
            self.apply_signs(&mut writer);
            // The new rows may no longer be the last.
            writer.file.note_outdated();
        }
        writer.write_for_ok(count)?;
        self.written_before.fetch_max(end, SeqCst);
        Ok(())
    }

    /// Says that the pledge is complete up to the log's end, but for what waits for a sync.
    fn catch_up(&self, head: &mut Head) {
        let news = self.news.lock();
        let end = news.taken.iter().map(|entry| entry.position).fold(news.log_end, u64::min);
        head.complete_before = head.complete_before.max(end);
    }

    /// Strikes off what peers have been seen to hold.
    fn apply_signs(&self, writer: &mut Writer) {
        let mut news = self.news.lock();
        // A receipt can come before the pool's sync.
        let unwritten_from = news.taken.iter().map(|entry| entry.position).min().unwrap_or(u64::MAX);
        let mut receipts = Vec::from_iter(news.receipts.extract_if(.., |&mut position| position < unwritten_from));
        let agreements = std::mem::take(&mut news.agreements);
        drop(news);
        if receipts.is_empty() && agreements.is_empty() && writer.added < ROWS_MAX / 2 {
            return;
        }
        // They come in long runs, which this sort merges.
        receipts.sort();
        writer.added = 0;
        let book = &mut writer.book;
        let before = (book.rows.len(), book.ranges());
        book.apply_receipts(&receipts);
        agreements.iter().for_each(|agreement| book.apply_agreement(agreement));
        book.tidy();
        if (book.rows.len(), book.ranges()) != before {
            writer.note_change();
        }
    }
}

impl Writer {
    /// The book has changed in some other way than by new rows. The next write has that.
    fn note_change(&mut self) {
        self.outline = self.book.outline();
        self.file.note_outdated();
    }

    fn write_for_ok(&mut self, new_rows: usize) -> io::Result<()> {
        let must_sync = !std::mem::take(&mut self.is_armed) || self.is_apart;
        if must_sync && !self.is_apart {
            // Where no boot is known, this is none that a later start could take for its own.
            self.head.unsynced_in = Some(audit::this_boot().unwrap_or(0));
            self.identify()?;
        }
        self.write(new_rows)?;
        if must_sync {
            self.sync()?;
        }
        self.is_armed = true;
        Ok(())
    }

    /// Unlike any other change, this costs no more than a head.
    fn expire_before(&mut self, slice: Slice) {
        // Otherwise a later start would drop what is entered from now on.
        if slice < self.head.expired_before {
            self.head.expired_before = slice;
            self.file.note_outdated();
        }
        if self.outline.first_slice() < slice {
            self.book.expire_before(slice);
            (self.outline, self.head.expired_before) = (self.book.outline(), slice);
        }
        // While there is a span, it also shows that the rest of that is there.
        if self.book.spans.is_empty() {
            self.head.last.take_if(|last| last.id.slice() < slice);
        }
    }

    /// The next OK writes and syncs all of it.
    fn disarm(&mut self) {
        self.file.note_outdated();
        self.is_armed = false;
    }

    /// Either file may be new.
    fn identify(&mut self) -> io::Result<()> {
        self.file.open()?;
        self.head.identities = audit::identities(&self.data_dir);
        Ok(())
    }

    fn write(&mut self, new_rows: usize) -> io::Result<()> {
        self.is_synced = false;
        self.file.write(&self.head, (&self.book, &self.outline), new_rows)
    }

    /// The system may drop what it has failed to sync, so all is then written again.
    fn sync(&mut self) -> io::Result<()> {
        self.file.open()?.sync_data().inspect_err(|_| self.file.note_outdated())?;
        self.is_synced = true;
        Ok(())
    }
}

/// Takes all that the pool lacks out of a stopped node's pledge.
pub(super) fn forget_losses(data_dir: &Path) -> io::Result<()> {
    let Found::Intact(head, mut book) = file::read(data_dir, Instant::now()) else { return Ok(()) };
    book.forget_losses();
    let mut file = PledgeFile::new(data_dir);
    file.write(&head, (&book, &book.outline()), 0)?;
    file.open()?.sync_data()
}
