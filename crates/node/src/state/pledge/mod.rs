//! The *pledge*: what the node has said `accepted` to, written outside the pool before each OK, a repeat's and an import's too.
//!
//! A transaction leaves it for two reasons only: a peer has shown that it has admitted and synced it ([`Signs`]), or it has expired and
//! its [dead letter](super::dead_letters) is synced ([`expiring`]). Until then the pool keeps its bytes.
//!
//! A start holds the pool against it, and so notices one that has vanished, gone back to a snapshot, or lost one of those to damage.
//! What the pool lacks is in [`Doubt`], here and at the node's peers.
//!
//! Its rows follow the pool's sync, so a crash never leaves it naming what the pool lacks. It has a sync of its own before each OK
//! only if the pool is on another volume. On one volume it is synced within a second, and before the first OK after a rest. All that lies beyond it in the log
//! counts as pledged, since it may have been set back by a loss of power, or with its folder. So that this makes no letters of peers'
//! payments after a kill, it says ahead of each write to the log which of those are [awaited](file::Awaited).
//!
//! The relay's thread only leaves [`News`]. Whichever thread has synced the pool writes the pledge, and [`upkeep`] does the rest.

mod audit;
mod book;
mod cut_short;
mod expiring;
mod file;
mod held;
mod losses;
mod search;
mod signs;
mod stopped;
#[cfg(test)]
mod tests;
mod upkeep;
mod writer;

use foldhash::HashSet;
use parking_lot::{Condvar, Mutex};
use std::collections::BTreeSet;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle, ThreadId};
use std::time::{Duration, Instant};
use std::{fs, io};
use tidewire_protocol::SliceRange;
use tidewire_protocol::wire::{Claim, HalfId};
use tidewire_store::{Directory, Disk, Store};
use tidewire_transaction::{Entry, Slice, TransactionId};

use super::dead_letters::{DeadLetters, Tally};
use super::{Record, SetAside, set_aside};
use crate::{Config, POOL_FOLDER};
pub(crate) use book::hull;
use book::{NO_SLICE, NO_SLICES, ROWS_MAX, Row};
use expiring::Filing;
pub(super) use file::NAME;
use file::{Awaited, Found, Head, PledgeFile};
use held::Held;
use search::Sources;
pub(crate) use signs::Signs;
pub use stopped::Pledged;
use upkeep::Upkeep;
use writer::Writer;

/// So many repeats may wait for a disk that hangs.
const REPEATS_MAX: usize = 2 * ROWS_MAX;
/// An import lists no more than so many ahead of what it sends.
const LISTED_MAX: usize = 1 << 15;
/// The store's writer waits no longer for its turn at the pledge.
const LOCK_WAIT: Duration = Duration::from_millis(50);

/// The relay's handle. No method waits for a disk, but for [`Pledge::open`] and dropping it.
pub(crate) struct Pledge {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    /// What an import is about to send, and knows that a peer had, in two generations.
    delivered: [HashSet<TransactionId>; 2],
    /// The last that the pool has admitted.
    pub newest: Option<Entry>,
    /// If this start has found the pool replaced, and a peer has had that.
    pub last_of_former_pool: Option<Entry>,
}

/// Where the pledge and the letters are kept.
#[derive(Clone)]
struct Place {
    data_dir: PathBuf,
    disk: Arc<dyn Disk>,
    /// The pool is on another volume.
    is_apart: bool,
    boot: Option<u32>,
}

/// Writes the pledge, on any thread but the relay's, which leaves that to another.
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
    /// One for the thread that writes for those who wait, and one for the upkeep.
    waiting_bell: Condvar,
    upkeep_bell: Condvar,
    /// Locked before the news, and for the length of a write.
    writer: Mutex<Writer>,
    /// All that lies before this position has been taken, if it is to be.
    log_end: AtomicU64,
    /// Nothing from this position on has come from a peer.
    relayed_end: AtomicU64,
    is_failing: AtomicBool,
    doubt: Mutex<Arc<Doubt>>,
    dead_letters: Arc<Tally>,
}

/// What the relay's thread has seen since the others last looked.
struct News {
    /// In the order of the log.
    taken: Vec<Row>,
    repeats: Vec<Row>,
    signs: Signs,
    damaged: BTreeSet<Slice>,
    expiry: Expiry,
    /// The last that the pool has admitted.
    newest: Option<Entry>,
    /// The pool must keep this slice and all later ones.
    oldest: Slice,
    /// The stamps of all in the book that a peer could still strike off.
    pledged: Range<Slice>,
    /// OKs whose pledge the relay's thread would have had to write itself, each with where the log is synced to.
    waiting: Vec<(u64, Callback)>,
    /// The operator has given up what the pool lacks.
    gives_up_losses: bool,
    /// See [`Head::has_imported`].
    has_imported: bool,
    /// The next OK needs a sync of the pledge.
    is_resting: bool,
    is_hurried: bool,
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
    pub room: Room,
}

/// How well the pool can do without deleting.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Room {
    Ample,
    Little,
    /// It has reached its size, or its disk is full.
    None,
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
        let data_dir = config.data_dir.clone();
        let sources = Arc::new(move || set_aside::files_beside_the_pool(&data_dir));
        let place = Place::of(&config.data_dir)?;
        let (mut pledge, upkeep, set_aside) =
            Self::open_at((place, sources), config, (store, record), (is_first, now_ms))?;
        let shared = pledge.shared.clone();
        pledge.threads.push(thread::Builder::new().name("pledge".into()).spawn(move || upkeep.run())?);
        pledge
            .threads
            .push(thread::Builder::new().name("pledge-pen".into()).spawn(move || shared.write_for_waiting())?);
        Ok((pledge, set_aside))
    }

    /// The same without its threads.
    fn open_at(
        (place, sources): (Place, Sources),
        config: &Config,
        (store, record): (&Store, &Record),
        (is_first, now_ms): (bool, u64),
    ) -> io::Result<(Self, Upkeep, SetAside)> {
        let lifetime = &config.relay.lifetime;
        let (mut head, book, last_of_former_pool) = audit::audit(&place, store, record, (lifetime, now_ms))?;
        let may_matter = is_first || !book.outline().vanished.is_empty() || book.sought.is_some();
        let set_aside =
            if may_matter { SetAside::find(&place.data_dir, lifetime, now_ms) } else { SetAside::default() };
        let mut folder = DeadLetters::new((place.data_dir.clone(), place.disk.clone()), config.max_pool_size);
        folder.note_lost_unnamed(std::mem::take(&mut head.unfiled).into());
        let Place { data_dir, disk, is_apart, .. } = place;
        let shared = Arc::new(Shared {
            news: News::new().into(),
            waiting_bell: Condvar::new(),
            upkeep_bell: Condvar::new(),
            log_end: head.complete_before.into(),
            writer: Writer::new(data_dir, PledgeFile::new(disk), (head, book), is_apart).into(),
            relayed_end: 0.into(),
            is_failing: false.into(),
            doubt: Arc::new(Doubt { slices: NO_SLICES, ids: BTreeSet::new() }).into(),
            dead_letters: folder.tally(),
        });
        let filing = Filing::new(store.reader(), folder, sources, Duration::from_millis(lifetime.span_ms()));
        let mut upkeep = Upkeep::new(shared.clone(), store.reader(), set_aside.clone(), filing);
        upkeep.round(Instant::now());
        let weak = Arc::downgrade(&shared);
        store.before_each_write(move || weak.upgrade().iter().for_each(|shared| shared.keep_ahead_of_the_log()));
        let (threads, delivered, newest) = Default::default();
        Ok((Self { shared, threads, delivered, newest, last_of_former_pool }, upkeep, set_aside))
    }

    /// The last run's claim, with all that it has given an OK for since that was saved, and that no peer had confirmed.
    pub fn completed(&self, mut claim: Claim) -> Claim {
        let book = &self.shared.writer.lock().book;
        claim.names.extend(
            book.rows.iter().filter(|row| row.loss.is_none() && !row.is_delivered).map(|row| HalfId::of(&row.entry.id)),
        );
        let spans = book.spans.iter().map(|span| span.slices.clone());
        let slices = claim.stamps.iter().map(|it| it.start..it.end).chain(spans).reduce(hull);
        // Later submissions may have those stamps too, so only the log's end shows that an import has them all.
        Claim { stamps: slices.map(|it| SliceRange { start: it.start, end: it.end }), last: None, ..claim }
    }

    /// The pool has admitted this. `is_own` is whether it is from a client or from the operator.
    pub fn note_admitted(&mut self, entry: Entry, is_own: bool) {
        if is_own {
            let row = self.row_of(entry);
            let mut news = self.shared.news.lock();
            news.cover(entry.id.slice());
            news.taken.push(row);
            if std::mem::take(&mut news.is_resting) {
                news.is_hurried = true;
                self.shared.upkeep_bell.notify_one();
            }
        } else {
            self.shared.relayed_end.store(entry.position + 1, Release);
        }
        self.newest = Some(entry);
        self.shared.log_end.store(entry.position + 1, Release);
    }

    /// What the pool had already is to get an OK. Returns false if too many wait.
    pub fn take_repeat(&mut self, entry: Entry) -> bool {
        let (row, mut news) = (self.row_of(entry), self.shared.news.lock());
        news.cover(entry.id.slice());
        news.repeats.len() < REPEATS_MAX && (news.repeats.push(row), true).1
    }

    /// An import is about to send these, or finds them here. Each is with whether it knows that a peer had it.
    pub fn note_listed(&mut self, listed: &[(TransactionId, bool)]) {
        if self.delivered[0].len() >= LISTED_MAX {
            self.delivered = [HashSet::default(), std::mem::take(&mut self.delivered[0])];
        }
        self.delivered[0].extend(listed.iter().filter(|(_, is_delivered)| *is_delivered).map(|(id, _)| id));
        let doubt = self.doubt();
        self.shared.news.lock().has_imported |= listed.iter().any(|(id, _)| doubt.slices.contains(&id.slice()));
    }

    fn row_of(&self, entry: Entry) -> Row {
        Row { entry, loss: None, is_delivered: self.delivered.iter().any(|ids| ids.contains(&entry.id)) }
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

    /// A peer has synced all that it has shown by these.
    pub fn note_synced(&self, signs: Signs) {
        self.shared.news.lock().signs.merge(signs);
    }

    /// Whether it has anything with these stamps that a peer could strike off.
    pub fn has_any_in(&self, slices: &Range<Slice>) -> bool {
        let pledged = &self.shared.news.lock().pledged;
        pledged.start < slices.end && slices.start < pledged.end
    }

    /// Whether a submission that has had no OK lies there.
    pub fn awaits(&self, position: u64) -> bool {
        self.shared.news.lock().taken.binary_search_by_key(&position, |row| row.entry.position).is_ok()
    }

    /// Has the upkeep make its next round at once.
    pub fn hurry(&self) {
        self.shared.news.lock().is_hurried = true;
        self.shared.upkeep_bell.notify_one();
    }

    /// Whether its file cannot be written for now.
    pub fn is_failing(&self) -> bool {
        self.shared.is_failing.load(SeqCst)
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
        (news.expiry, news.newest) = (expiry, self.newest);
        self.shared.log_end.store(log_end, Release);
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
        let mut news = self.shared.news.lock();
        (news.is_closing, news.newest) = (true, self.newest);
        drop(news);
        self.shared.waiting_bell.notify_one();
        self.shared.upkeep_bell.notify_one();
        // A thread that panicked has said so itself.
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Pen {
    /// The pool is synced up to this position, and all before it has been [taken](Pledge::note_admitted) that is to be.
    pub fn write_before(self, end: u64, done: impl FnOnce(Result<(), io::ErrorKind>) + Send + 'static) {
        if thread::current().id() == self.relay {
            self.shared.news.lock().waiting.push((end, Box::new(done)));
            self.shared.waiting_bell.notify_one();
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

impl Place {
    fn of(data_dir: &Path) -> io::Result<Self> {
        let device = |path: &Path| fs::metadata(path).map(|about| about.dev()).ok();
        let is_apart = device(data_dir) != device(&data_dir.join(POOL_FOLDER));
        Ok(Self {
            data_dir: data_dir.into(),
            disk: Arc::new(Directory::unlocked(data_dir)?),
            is_apart,
            boot: audit::this_boot(),
        })
    }
}

impl News {
    /// Something of this slice is being pledged.
    fn cover(&mut self, slice: Slice) {
        (self.oldest, self.pledged) = (self.oldest.min(slice), hull(self.pledged.clone(), slice..slice.next()));
    }

    fn new() -> Self {
        let (taken, repeats, signs, damaged, newest, waiting, gives_up_losses, has_imported, is_hurried, is_closing) =
            Default::default();
        let expiry = Expiry { before: Slice(0), cut_short: NO_SLICES, is_alone: false, room: Room::Ample };
        let (oldest, pledged) = (NO_SLICE, NO_SLICES);
        Self {
            taken,
            repeats,
            signs,
            damaged,
            expiry,
            newest,
            oldest,
            pledged,
            waiting,
            gives_up_losses,
            has_imported,
            is_resting: true,
            is_hurried,
            is_closing,
        }
    }
}

impl Shared {
    /// Serves those who wait, until the pledge is closed.
    fn write_for_waiting(&self) {
        loop {
            let mut news = self.news.lock();
            self.waiting_bell.wait_while(&mut news, |news| news.waiting.is_empty() && !news.is_closing);
            let waiting = std::mem::take(&mut news.waiting);
            drop(news);
            let Some(end) = waiting.iter().map(|(end, _)| *end).max() else { return };
            let outcome = self.write_before(end).map_err(|error| error.kind());
            waiting.into_iter().for_each(|(_, done)| done(outcome));
        }
    }

    /// Enters all that has been taken before this position, up to which the pool is synced.
    fn write_before(&self, end: u64) -> io::Result<()> {
        let mut writer = self.writer.lock();
        // What a peer has shown before a repeat's OK does not strike that off, since the peer may have been retired meanwhile.
        let news = self.news.lock();
        let has_repeats = !news.repeats.is_empty() && news.damaged.is_empty();
        drop(news);
        if has_repeats {
            self.apply_signs(&mut writer);
        }
        let mut news = self.news.lock();
        let count = news.taken.partition_point(|row| row.entry.position < end);
        let mut rows = Vec::from_iter(news.taken.drain(..count));
        let repeats = Vec::from_iter(news.repeats.extract_if(.., |row| row.entry.position < end));
        drop(news);
        let last = writer.head.last;
        repeats.iter().for_each(|row| writer.note_synced(row.entry));
        let repeats = writer.unlisted(repeats);
        // No start after a loss of power would take those for pledged.
        let is_any_old = repeats.iter().any(|row| !row.is_delivered && writer.head.passes_over(&row.entry));
        rows.extend(repeats);
        if rows.is_empty() && writer.is_armed && writer.head.last == last {
            return Ok(());
        }
        writer.head.complete_before = writer.head.complete_before.max(end);
        self.catch_up(&mut writer.head, false);
        let count = rows.len();
        if writer.enter(rows.into_iter()) {
            self.apply_signs(&mut writer);
            // The new rows may no longer be the last.
            writer.file.note_outdated();
        }
        let outcome = writer.write_for_ok(count, is_any_old);
        writer.sort_in(count);
        outcome
    }

    /// Says that the pledge is complete up to the log's end, but for what waits for a sync. If it `lists`, that is awaited.
    fn catch_up(&self, head: &mut Head, lists: bool) {
        let (news, from) = (self.news.lock(), head.complete_before);
        let log_end = self.log_end.load(SeqCst);
        let repeats = news.repeats.iter().filter(|row| row.entry.position >= from);
        let first = news.taken.first().into_iter().chain(repeats.clone()).map(|row| row.entry.position);
        head.complete_before = first.fold(log_end, u64::min).max(from);
        let (from, Awaited { rows, before }) = (head.knows_before(), &mut head.awaited);
        rows.retain(|row| row.entry.position >= head.complete_before);
        if lists {
            // What an earlier head has passed over stays out, since a loss of power may bring that head back.
            let taken = &news.taken[news.taken.partition_point(|row| row.entry.position < from)..];
            rows.extend(taken.iter().take(ROWS_MAX).chain(repeats.filter(|row| row.entry.position >= from)));
            drop(news);
            rows.sort_by_key(|row| row.entry.position);
            *before = rows.get(ROWS_MAX / 2).map_or(log_end, |row| row.entry.position.min(log_end));
            rows.retain(|row| row.entry.position < *before);
        }
    }

    /// Otherwise what has come from peers would count as pledged after a kill.
    fn keep_ahead_of_the_log(&self) {
        let is_behind = |it: &Writer| it.file.is_open() && it.head.knows_before() < self.relayed_end.load(SeqCst);
        if let Some(mut writer) = self.writer.try_lock_for(LOCK_WAIT).filter(|it| is_behind(it)) {
            self.catch_up(&mut writer.head, true);
            // The upkeep tries again.
            let _ = writer.write(0);
        }
    }

    /// Strikes off what peers have synced.
    fn apply_signs(&self, writer: &mut Writer) {
        let mut news = self.news.lock();
        // A receipt can come before the pool's sync.
        let unwritten_from = news.taken.first().map_or(u64::MAX, |row| row.entry.position);
        let receipts = Vec::from_iter(news.signs.receipts.extract_if(.., |&mut position| position < unwritten_from));
        let agreed = std::mem::take(&mut news.signs.agreed);
        drop(news);
        writer.apply(Signs { receipts, agreed });
    }
}

/// Takes all that the pool lacks out of a stopped node's pledge.
pub(super) fn forget_losses(data_dir: &Path) -> io::Result<()> {
    let Place { disk, .. } = Place::of(data_dir)?;
    let Found::Intact(head, mut book) = file::read(&*disk, false) else { return Ok(()) };
    book.forget_losses();
    let mut file = PledgeFile::new(disk);
    file.write(&head, (&book, &book.outline()), 0)?;
    file.open()?.sync()
}
