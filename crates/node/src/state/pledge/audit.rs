//! Holding the pool that a start has found against the last run's pledge.

use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};
use tidewire_protocol::{Evidence, Saved, Stray, TimeSource, Told};
use tidewire_store::{Cursor, Reached, Reader, Store, UnnamedLoss, Unread, WATERMARK};
use tidewire_transaction::{Entry, Lifetime, Slice};
use tracing::{error, warn};

use super::book::{Book, Loss, NO_SLICE, NO_SLICES, NO_SUM, ROWS_MAX, Row, Span, hull};
use super::file::{self, Awaited, Found, Head};
use super::{Held, Place};
use crate::POOL_FOLDER;
use crate::state::downtime::Uptime;
use crate::state::{Record, network_file, set_aside};

/// The start waits so long for the index of a sealed segment.
const LISTING_TIME: Duration = Duration::from_secs(2);

/// Release 0.2.1 recorded a submission that had no receipt within so long.
const UNRECORDED_MS: u64 = 3000;

/// Returns this run's first head and book. A pool that has gone back is recorded as [replaced](set_aside), and the last that a
/// replaced one had is returned too, if a peer has had it.
pub(super) fn audit(
    place: &Place,
    store: &Store,
    record: &Record,
    clock: (&Lifetime, u64),
) -> io::Result<(Head, Book, Option<Entry>)> {
    let data_dir = &place.data_dir;
    check_note_of_stop(data_dir, store, clock.0)?;
    let start = Start::new(store.reader(), record, clock);
    let head = Head {
        pool_tag: store.tag(),
        unsynced_in: None,
        is_resting: false,
        identities: identities(data_dir),
        complete_before: start.log_end,
        awaited: Awaited::default(),
        last: None,
        expired_before: Slice(0),
        filed_before: Slice(0),
        boot: place.boot,
        unfiled: 0,
        has_imported: false,
        held: Held::default(),
    };
    let (old, mut book) = match file::read(&*place.disk, record.has_had_a_pledge()) {
        Found::Intact(old, book) => (old, *book),
        Found::Damaged => {
            error!("`{}` is damaged, so no peer is known to hold any of the pool", file::NAME);
            return Ok((head, start.book_of_all_from(Slice(0)), None));
        }
        // The last run, if there was one, kept no pledge.
        Found::Nothing if record.has_had_peers => {
            return Ok((head, start.book_after_0_2_1(data_dir, store, record, clock.0), None));
        }
        Found::Nothing => return Ok((head, start.book_of_all_from(Slice(0)), None)),
    };

    let (pool, is_same_file) = (&start.pool, old.identities[0] == head.identities[0]);
    let may_lag = old.may_lag(place.boot, is_same_file);
    if may_lag && !is_same_file {
        warn!("this folder is a copy of one that was in use; import the original if that has accepted anything since");
    }
    // A copy that has taken the pool's place may be from any moment of that lag.
    let is_copy =
        may_lag && is_same_file && old.identities[1] != head.identities[1] && pool.stats().damaged_files() == 0;
    let witness = witness_against(pool, &old, &book);
    let (has_gone_back, is_another) = (is_copy || witness.is_some(), old.pool_tag != head.pool_tag);
    if is_another {
        set_aside::note_witness(data_dir, witness)?;
    } else if has_gone_back {
        set_aside::note_replacement(data_dir, clock.0, &network_file::text_of_tag(old.pool_tag), witness)?;
    }

    let is_replaced = is_another || has_gone_back;
    let is_pledged = |entry: &Entry| {
        book.rows.iter().any(|row| row.entry.id == entry.id && !row.is_delivered)
            || book.spans.iter().any(|it| it.includes(entry))
    };
    let marker = old.last.filter(|last| is_replaced && !is_pledged(last));
    let deleted = start.find_rows(&mut book, if is_replaced { Loss::Vanished } else { Loss::Damaged }, is_another);
    if is_replaced {
        start.doubt_the_rest(&mut book, may_lag.then_some(old.complete_before), is_another);
    }
    if may_lag || !is_another && old.may_have_gone_back(place, is_same_file) {
        let from = if is_replaced { old.complete_before } else { start.pledge_awaited(&mut book, &old) };
        match may_lag {
            true => book.add_span(start.all_from(from)),
            false => start.pledge_all_in(&mut book, store, from..u64::MAX),
        }
    }
    book.tidy(Slice(0));
    // If damage has taken it, it still shows how far the log has reached.
    let last = old.last.filter(|_| !is_replaced);
    // Release 0.3.0 let the pool delete ahead of the pledge's sync, as a network of one still does.
    let unfiled = old.unfiled + if old.boot.is_some() && record.has_had_peers { deleted } else { 0 };
    // A pool that has gone back unnoticed goes on from an earlier position.
    let held = old.held.pieces().filter(|_| !is_replaced).map(|(slices, before)| (slices, before.min(start.log_end)));
    let has_imported = old.has_imported && !is_replaced;
    let head = Head { last, filed_before: old.filed_before, unfiled, has_imported, held: held.collect(), ..head };
    Ok((head, book, marker))
}

/// Something that the last run has had in its pool, and whose absence neither expiry nor damage explains.
fn witness_against(pool: &Reader, old: &Head, book: &Book) -> Option<Entry> {
    // The last may have expired before others.
    let last_row = book.rows.iter().filter(|row| row.loss.is_none()).map(|row| row.entry).max_by_key(|it| it.position);
    let is_lacking = |entry: &Entry| look_up(pool, entry).is_none() && !has_expired(pool, entry);
    old.last.into_iter().chain(last_row).find(|it| is_lacking(it) && it.position >= pool.stats().damaged_before)
}

impl Head {
    /// Before this position it has, or awaits, all that has been taken.
    pub fn knows_before(&self) -> u64 {
        self.complete_before.max(self.awaited.before)
    }

    /// Whether a start would take this for a peer's, unless it is in the book.
    pub fn passes_over(&self, entry: &Entry) -> bool {
        let is_awaited = || self.awaited.rows.binary_search_by_key(&entry.position, |row| row.entry.position).is_ok();
        entry.position < self.knows_before() && !is_awaited()
    }

    /// Whether it may lack the last OKs of its run, as after a loss of power.
    pub fn may_lag(&self, boot: Option<u32>, is_same_file: bool) -> bool {
        self.unsynced_in.is_some_and(|it| Some(it) != boot && !self.is_resting || !is_same_file)
    }

    /// Whether a log that goes on beyond it may have had OKs there. It is written ahead of the log, so a kill leaves none.
    ///
    /// On one volume, a loss of power in a run without OKs leaves some, and so did any crash of release 0.3.0.
    pub fn may_have_gone_back(&self, place: &Place, is_same_file: bool) -> bool {
        !is_same_file || self.boot.is_some() && (place.is_apart || self.boot == place.boot || self.is_resting)
    }
}

/// Of what a run of release 0.2.1 has admitted since then, its record may not say that no peer has it.
pub(super) fn unrecorded_since_ms(
    data_dir: &Path,
    saved: &Saved,
    lifetime: &Lifetime,
    last_admitted_ms: impl FnOnce() -> u64,
) -> Option<u64> {
    let recorded_ms = saved.evidence.wall_ms.min(saved.went_down_ms.unwrap_or(0));
    let was_killed = !data_dir.join(file::NAME).exists();
    let last_ms = was_killed.then(|| last_admitted_ms().max(recorded_ms).saturating_sub(UNRECORDED_MS));
    cut_off_since_ms(&saved.evidence, lifetime).into_iter().chain(last_ms).min()
}

/// When peers last told a run the time, if that was a while before its record. Their word lasts a lifetime and a clock's error.
fn cut_off_since_ms(evidence: &Evidence, lifetime: &Lifetime) -> Option<u64> {
    let of_peers = evidence.testimonies.iter().filter(|it| matches!(it.source, TimeSource::Peers(..)));
    let left_ms = of_peers.map(|it| it.lasts_ms).max().or((evidence.told == Told::SinceBoot).then_some(0))?;
    let silence_ms = lifetime.span_ms().saturating_add(lifetime.max_clock_error_ms).saturating_sub(left_ms);
    (silence_ms > UNRECORDED_MS).then(|| evidence.wall_ms.saturating_sub(silence_ms))
}

/// In place of a pledge, a clean stop of 0.2.1 has left the pool's tag and where it ended.
fn check_note_of_stop(data_dir: &Path, store: &Store, lifetime: &Lifetime) -> io::Result<()> {
    let (tag, pool) = (network_file::tag_of(store), store.reader());
    let note = fs::read_to_string(data_dir.join(file::NAME)).unwrap_or_default();
    let end = note.strip_prefix(&tag).and_then(|rest| rest.strip_suffix('\n')?.trim().parse::<Cursor>().ok());
    if end.is_some_and(|end| !pool.owns(end)) && pool.stats().damaged_files() == 0 {
        set_aside::note_replacement(data_dir, lifetime, &tag, None)?;
    }
    Ok(())
}

/// The pool, as this run has found it.
struct Start {
    pool: Reader,
    log_end: u64,
    /// All that a client could have used so far.
    any_stamp: Range<Slice>,
}

impl Start {
    fn new(pool: Reader, record: &Record, (lifetime, now_ms): (&Lifetime, u64)) -> Self {
        let latest_ms = now_ms.max(record.saved.time_ms.unwrap_or(0)).saturating_add(2 * lifetime.max_clock_error_ms);
        let (log_end, any_stamp) = (pool.end().position() + 1, Slice(0)..Slice::containing(latest_ms).next());
        Self { pool, log_end, any_stamp }
    }

    /// No peer is known to hold anything that is stamped in this slice or later.
    fn book_of_all_from(&self, first: Slice) -> Book {
        let (mut book, all) = (Book::default(), self.all_from(0));
        book.add_span(Span { slices: all.slices.start.max(first)..all.slices.end, ..all });
        // This lasts only if the folder shows an earlier pool.
        book.doubt(Loss::Vanished, self.any_stamp.clone());
        book
    }

    /// That release's list of unconfirmed submissions has no imports, and lacks the last submissions before a crash.
    fn book_after_0_2_1(
        &self,
        data_dir: &Path,
        store: &Store,
        Record { saved, .. }: &Record,
        lifetime: &Lifetime,
    ) -> Book {
        let first = Stray::first_slice_of(&saved.strays);
        let mut book = first.map(|first| self.book_of_all_from(first)).unwrap_or_default();
        if let Some(time_ms) = unrecorded_since_ms(data_dir, saved, lifetime, || self.last_admitted_ms()) {
            self.pledge_all_in(&mut book, store, self.position_at(time_ms)..store.confirmed_before());
        }
        book
    }

    /// All that the pool has from this position on, or had until damage took it.
    fn all_from(&self, position: u64) -> Span {
        let kept = self.pool.kept();
        let held = std::iter::successors(kept.first_slice_from(Slice(0)), |slice| kept.first_slice_from(slice.next()));
        let lost = if self.pool.stats().damage_found > 0 { self.any_stamp.clone() } else { NO_SLICES };
        let slices = held.map(|slice| slice..slice.next()).fold(lost, hull);
        Span { positions: position..self.log_end, slices, sum: NO_SUM }
    }

    /// Where what has been admitted since then begins.
    fn position_at(&self, time_ms: u64) -> u64 {
        self.pool.before_time(time_ms).map_or(0, |cursor| cursor.position() + 1)
    }

    fn last_admitted_ms(&self) -> u64 {
        let mut times = 0..self.any_stamp.end.start_ms();
        while times.end - times.start > 1 {
            let middle = times.start.midpoint(times.end);
            *(if self.position_at(middle) < self.log_end { &mut times.start } else { &mut times.end }) = middle;
        }
        times.start
    }

    /// Lists those that have reached the pool of what awaited its sync. Returns from where on the pledge knows nothing.
    ///
    /// After damage, one that the pool lacks may have had its OK, so then only their range will do.
    fn pledge_awaited(&self, book: &mut Book, head: &Head) -> u64 {
        if self.pool.stats().damage_found > 0 || self.pool.has_quarantined(self.any_stamp.clone()) {
            return head.complete_before;
        }
        let found = |row: &Row| Some(Row { entry: look_up(&self.pool, &row.entry)?, ..*row });
        book.rows.extend(head.awaited.rows.iter().filter_map(found));
        head.knows_before()
    }

    /// Lists all with these positions, or takes their range if they are too many or cannot be listed.
    fn pledge_all_in(&self, book: &mut Book, store: &Store, Range { start, end }: Range<u64>) {
        let (mut rows, began) = (Vec::<Row>::new(), Instant::now());
        loop {
            let reached = store.visit_log(rows.last().map_or(start, |last| last.entry.position + 1), |&entry| {
                rows.extend((entry.position < end).then_some(Row { entry, loss: None, is_delivered: false }));
                entry.position < end && rows.len() < ROWS_MAX / 2
            });
            match if reached == Reached::Stop && rows.len() < ROWS_MAX / 2 { Reached::End } else { reached } {
                // Otherwise some of them may be in a file that cannot be read.
                Reached::End if rows.is_empty() || !self.pool.has_quarantined(self.any_stamp.clone()) => {
                    return book.rows.append(&mut rows);
                }
                Reached::Unread if began.elapsed() < LISTING_TIME => std::thread::sleep(Duration::from_millis(1)),
                _ => return book.add_span(Span { positions: start..end.min(self.log_end), ..self.all_from(start) }),
            }
        }
    }

    /// Notes where the pool has each row now, or why it has not. Returns how many that were due a letter it has deleted.
    fn find_rows(&self, book: &mut Book, loss: Loss, is_another_pool: bool) -> u32 {
        let undelivered = |book: &Book| book.rows.iter().filter(|row| !row.is_delivered).count() as u32;
        let before = undelivered(book);
        let is_over = |row: &Row| row.loss.is_none() && !is_another_pool && has_expired(&self.pool, &row.entry);
        let found = |row: &Row| match look_up(&self.pool, &row.entry) {
            Some(entry) => Some(Row { entry, loss: None, ..*row }),
            None => (!is_over(row)).then_some(Row { loss: row.loss.or(Some(loss)), ..*row }),
        };
        book.rows = book.rows.iter().filter_map(found).collect();
        before - undelivered(book)
    }

    /// A pool that has been replaced may have taken along all that is in no row.
    fn doubt_the_rest(&self, book: &mut Book, lags_from: Option<u64>, is_another_pool: bool) {
        let unwritten =
            lags_from.map(|it| Span { positions: it..u64::MAX, slices: self.any_stamp.clone(), sum: NO_SUM });
        let has_sought = book.sought.is_some();
        Span::widen(&mut book.sought, book.spans.iter().cloned().chain(unwritten));
        let found_at = if is_another_pool { 0 } else { self.log_end };
        book.doubt_spans(Loss::Vanished, &UnnamedLoss { positions: 0..u64::MAX, slices: Slice(0)..NO_SLICE, found_at });
        if lags_from.is_some() {
            book.doubt(Loss::Vanished, self.any_stamp.clone());
        }
        if is_another_pool {
            // Its positions are its own. It may be one that has vanished before, and is back.
            (book.spans, book.delivered) = Default::default();
            if !book.vanished.is_empty() || has_sought {
                book.add_span(self.all_from(0));
            }
        }
    }
}

/// Where the pool has it now. What cannot be looked up counts as where it was.
pub(super) fn look_up(pool: &Reader, entry: &Entry) -> Option<Entry> {
    pool.kept().entry(&entry.id).unwrap_or(Some(*entry))
}

/// Whether this pool has deleted something that late in the log, and something with that late a stamp.
fn has_expired(pool: &Reader, entry: &Entry) -> bool {
    let after = entry.position.saturating_sub(1);
    pool.has_cleared_away(Unread { after, admitted_from_ms: 0, stamped_from: entry.id.slice() })
}

pub(super) fn this_boot() -> Option<u32> {
    Uptime::boot_id().map(|id| crc32fast::hash(id.as_bytes()))
}

/// A file keeps its inode and its time of birth through a reboot or a renaming, and no copy has both.
pub(super) fn identities(data_dir: &Path) -> [u32; 2] {
    [data_dir.join(file::NAME), data_dir.join(POOL_FOLDER).join(WATERMARK)].map(|path| {
        let Ok(about) = fs::metadata(path) else { return 0 };
        let born = about.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        crc32fast::hash(format!("{} {}", about.ino(), born.as_nanos()).as_bytes())
    })
}
