//! Copying what has expired in the pledge to the dead letters.
//!
//! It leaves the pledge once its letter is synced, and until then the pool keeps its bytes. A read that fails is made again, and what
//! the pool lacks is [sought](super::search) elsewhere while the rest goes on. The pool deletes nothing meanwhile. So once it has had
//! to turn clients away for that, the letters wait in memory, and what cannot be kept is counted.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::time::{Duration, Instant};
use tidewire_store::Reader;
use tidewire_transaction::{Entry, Slice, Transaction, TransactionId};

use super::book::{Book, Loss, NO_SLICE, NO_SLICES, ROWS_MAX, Row, Span};
use super::cut_short::CutShort;
use super::held::Held;
use super::search::{Search, Sources, Wanted};
use super::{Expiry, Room, Shared};
use crate::state::dead_letters::DeadLetters;

/// The pledge has other work, so a long list is filed in turns of about this long.
const TURN: Duration = Duration::from_millis(200);
/// So many are read at once, which takes 16 MiB at most.
const READ_MAX: usize = 256;
/// For how long a pool that has no room waits for a write. For a read it waits until it would have given up a sector itself.
const WRITE_PATIENCE: Duration = Duration::from_secs(2);
const READ_PATIENCE: Duration = Duration::from_secs(7);

pub(super) struct Filing {
    pub folder: DeadLetters,
    pub search: Search,
    pool: Reader,
    /// For how long a pool that has room waits for what cannot be read.
    lifetime: Duration,
    /// Those that the folder has been given, or has counted as lost, and that are still in the pledge.
    filed: HashSet<TransactionId>,
    counted: HashSet<TransactionId>,
    /// Since when letters could not be written, the pool not be read, and the search has been in vain.
    unwritten_since: Option<Instant>,
    unread_since: Option<Instant>,
    unfound_since: Option<Instant>,
    /// The pool is to keep this slice and all later ones, for the sake of the search.
    pub sought_from: Slice,
}

/// What is due of that which the pool holds.
struct Due {
    rows: Vec<Row>,
    spans: Vec<Span>,
    held: Held,
    /// Whatever peers hold.
    cut_short: CutShort,
    /// The pool keeps some stamps until they have had their turn, whether or not any make a letter.
    is_awaited: bool,
}

/// What a turn has come to.
#[derive(Default)]
struct Progress {
    /// All that the pool holds before this slice is filed.
    done_before: Slice,
    /// What has turned out to be in quarantine.
    quarantined: Vec<Entry>,
    /// The rows that are no longer sought, and the slice before which nothing else is.
    settled: BTreeSet<TransactionId>,
    sought_before: Slice,
}

impl Filing {
    pub fn new(pool: Reader, folder: DeadLetters, sources: Sources, lifetime: Duration) -> Self {
        let (filed, counted, unwritten_since, unread_since, unfound_since) = Default::default();
        let (search, sought_from) = (Search::new(sources), NO_SLICE);
        Self {
            folder,
            search,
            pool,
            lifetime,
            filed,
            counted,
            unwritten_since,
            unread_since,
            unfound_since,
            sought_from,
        }
    }

    /// `has_earlier_pool` is whether the operator has yet to give up what has vanished.
    pub fn turn(&mut self, shared: &Shared, now: Instant, has_earlier_pool: bool) {
        let Expiry { before, cut_short, is_alone, room } = shared.news.lock().expiry.clone();
        let deleted_before = self.pool.kept().first_slice_from(Slice(0)).unwrap_or(Slice(0)).min(before);
        let mut writer = shared.writer.lock();
        writer.filing_before = before;
        writer.accepted.note_expiry(before, deleted_before);
        let book = if writer.outline.first_slice() < before { writer.book.before(before) } else { Book::default() };
        let stamps = cut_short.start.max(writer.head.filed_before)..cut_short.end.min(before);
        let (held, is_awaited) = (writer.head.held.clone(), !stamps.is_empty());
        let cut_short = writer.accepted.among(if is_alone { NO_SLICES } else { stamps });
        let wanted =
            (book.sought.is_some() || book.rows.iter().any(|row| row.loss.is_some())).then(|| wanted_of(&writer.book));
        drop(writer);

        let has_waited = |since: Option<Instant>, patience| since.is_some_and(|it| now - it >= patience);
        let lets_go = room == Room::None && has_waited(self.unwritten_since, WRITE_PATIENCE);
        let read_patience = if room == Room::Ample { self.lifetime } else { READ_PATIENCE };
        let rows =
            book.rows.iter().filter(|row| row.loss.is_none() && !row.is_delivered && !is_alone).copied().collect();
        let due =
            Due { rows, spans: if is_alone { Vec::new() } else { book.spans.clone() }, held, cut_short, is_awaited };

        let mut progress = Progress::default();
        self.sought_from = NO_SLICE;
        self.folder.flush();
        match wanted {
            Some(wanted) if !is_alone => {
                let may_wait = room == Room::Ample && !has_waited(self.unfound_since, self.lifetime);
                let terms = (has_earlier_pool, may_wait, lets_go);
                self.file_sought((&book, wanted), (now, before), terms, &mut progress);
                self.unfound_since =
                    (self.sought_from < NO_SLICE || !may_wait).then(|| self.unfound_since.unwrap_or(now));
            }
            _ => {
                progress.settled = book.rows.iter().filter(|row| row.loss.is_some()).map(|row| row.entry.id).collect();
                (progress.sought_before, self.unfound_since) = (before, None);
                self.search.rest(now);
            }
        }
        let terms = (has_waited(self.unread_since, read_patience), lets_go);
        self.file_held(&due, (now, before), terms, &mut progress);
        self.folder.tick();
        self.unwritten_since = self.folder.is_failing().then(|| self.unwritten_since.unwrap_or(now));
        if lets_go || !self.folder.is_failing() {
            self.settle(shared, (&book, &due), &progress);
        } else {
            self.sought_from = book.outline().first_slice();
        }
    }

    /// Files it parents first. With `gives_up`, what cannot be read is lost.
    fn file_held(
        &mut self,
        due: &Due,
        (now, end): (Instant, Slice),
        (gives_up, lets_go): (bool, bool),
        progress: &mut Progress,
    ) {
        let (began, pool) = (Instant::now(), self.pool.clone());
        let listed =
            BTreeMap::from_iter(due.rows.iter().map(|row| ((row.entry.id.slice(), row.entry.position), row.entry)));
        let ranges = Vec::from_iter(due.spans.iter().map(|span| &span.slices).chain([&due.cut_short.slices]));
        let next_from = |from: Slice| {
            let first_in = |it: &&Range<Slice>| {
                pool.kept().first_slice_from(it.start.max(from)).filter(|first| it.contains(first))
            };
            ranges.iter().filter_map(first_in).chain(listed.range((from, 0)..).next().map(|(key, _)| key.0)).min()
        };
        let mut from = Slice(0);
        while let Some(slice) = next_from(from) {
            progress.done_before = slice;
            if began.elapsed() > TURN || self.folder.is_failing() && !lets_go {
                return;
            }
            let mut entries = Vec::from_iter(listed.range((slice, 0)..(slice.next(), 0)).map(|(_, entry)| *entry));
            let is_listed = ranges.iter().all(|it| !it.contains(&slice))
                || pool.kept().for_each_entry(slice, |it| entries.extend(due.is_in_range(&it).then_some(it))).is_ok();
            entries.sort_unstable_by_key(|entry| entry.position);
            entries.dedup();
            let is_read = (is_listed || gives_up) && self.file_entries(&entries, (gives_up, lets_go), progress);
            if !is_listed && gives_up {
                self.folder.note_lost_unnamed(pool.kept().count(slice));
            }
            if !is_read {
                self.unread_since = self.unread_since.or((!self.folder.is_failing()).then_some(now));
                return;
            }
            from = slice.next();
        }
        progress.done_before = end;
        self.unread_since.take_if(|_| !gives_up || pool.check_readable().is_ok());
    }

    /// Returns whether it has come to the end of them.
    fn file_entries(&mut self, entries: &[Entry], (gives_up, lets_go): (bool, bool), progress: &mut Progress) -> bool {
        for entries in entries.chunks(READ_MAX) {
            // No peer would have taken what is void, and its payer is told so by any node.
            let entries = Vec::from_iter(
                entries.iter().filter(|it| !self.filed.contains(&it.id) && !self.pool.is_void(&it.id)).copied(),
            );
            let reads = self.pool.read_each(&entries);
            for (entry, read) in entries.iter().zip(reads) {
                match read {
                    _ if self.folder.is_failing() && !lets_go => return false,
                    Ok(Some(transaction)) => self.add(&transaction),
                    Ok(None) if self.pool.has_quarantined(entry.id.slice()..entry.id.slice().next()) => {
                        progress.quarantined.push(*entry)
                    }
                    Err(_) if !gives_up => return false,
                    Ok(None) | Err(_) => self.count_as_lost(entry.id),
                }
            }
        }
        true
    }

    /// What the pool has lost stays in the pledge for as long as it may be in a former pool, or while it `may_wait` for a file in quarantine.
    fn file_sought(
        &mut self,
        (due, wanted): (&Book, Wanted),
        (now, before): (Instant, Slice),
        (has_earlier_pool, may_wait, lets_go): (bool, bool, bool),
        progress: &mut Progress,
    ) {
        let lost = Vec::from_iter(due.rows.iter().filter(|row| row.loss.is_some()));
        let first =
            lost.iter().map(|row| row.entry.id.slice()).chain(due.sought.iter().map(|it| it.slices.start)).min();
        let (pool, ids) = (self.pool.clone(), wanted.ids.clone());
        let Some(find) = self.search.poll(now, wanted, before).filter(|_| lets_go || !self.folder.is_failing()) else {
            return self.sought_from = first.filter(|_| may_wait).unwrap_or(NO_SLICE);
        };
        let (end, is_thorough) = (before.min(find.complete_before), find.is_thorough);
        for (_, transaction) in Vec::from_iter(find.found.extract_if(.., |key, _| key.0 < end)) {
            // What has been imported is pledged anew.
            let id = transaction.id();
            if (ids.contains(id) || !matches!(pool.kept().entry(id), Ok(Some(_)))) && !pool.is_void(id) {
                self.add(&transaction);
            }
        }
        let is_awaited = |slices: Range<Slice>| may_wait && pool.has_quarantined(slices);
        for row in lost.into_iter().filter(|row| row.entry.id.slice() < end) {
            let (id, slice) = (row.entry.id, row.entry.id.slice());
            if row.is_delivered || pool.is_void(&id) || self.filed.contains(&id) {
                progress.settled.insert(id);
            } else if is_awaited(slice..slice.next()) {
                self.sought_from = self.sought_from.min(slice);
            } else {
                self.count_as_lost(id);
                progress.settled.extend((row.loss != Some(Loss::Vanished) || !has_earlier_pool).then_some(id));
            }
        }
        match due.sought.as_ref().filter(|_| !is_thorough) {
            Some(span) if is_awaited(span.slices.clone()) => self.sought_from = self.sought_from.min(span.slices.start),
            Some(_) if has_earlier_pool => {}
            _ => progress.sought_before = end,
        }
        self.sought_from = self.sought_from.min(if end < before && may_wait { end } else { NO_SLICE });
    }

    fn add(&mut self, transaction: &Transaction) {
        if self.filed.insert(*transaction.id()) {
            self.folder.add(transaction);
        }
    }

    fn count_as_lost(&mut self, id: TransactionId) {
        if self.counted.insert(id) {
            self.folder.note_lost(&id);
        }
    }

    /// Takes out of the pledge what has been filed. Rows may have been added since it was `seen`.
    fn settle(&mut self, shared: &Shared, (seen, due): (&Book, &Due), progress: &Progress) {
        let &Progress { done_before, sought_before, ref quarantined, ref settled } = progress;
        let is_quarantined = |span: &Span| self.pool.has_quarantined(span.slices.clone());
        let spans =
            Vec::from_iter(seen.spans.iter().filter_map(|it| it.within(Slice(0)..done_before)).filter(is_quarantined));
        let seen_ids =
            HashSet::<_>::from_iter(seen.rows.iter().filter(|row| row.loss.is_none()).map(|row| row.entry.id));
        let mut writer = shared.writer.lock();
        let (before, book) = ((writer.book.rows.len(), writer.book.sought.clone()), &mut writer.book);
        book.rows.retain(|row| row.loss.is_none() || !settled.contains(&row.entry.id));
        book.sought = book.sought.take().and_then(|span| span.within(sought_before.min(done_before)..NO_SLICE));
        let is_changed =
            (book.rows.len(), book.sought.clone()) != before || !spans.is_empty() || !quarantined.is_empty();
        Span::widen(&mut book.sought, spans);
        book.rows.extend(quarantined.iter().map(|&entry| Row {
            entry,
            loss: Some(Loss::Damaged),
            is_delivered: false,
        }));
        if is_changed {
            writer.note_change();
        }
        if !due.rows.is_empty() || !due.spans.is_empty() || due.is_awaited {
            writer.head.filed_before = writer.head.filed_before.max(done_before);
        }
        writer.head.unfiled = self.folder.unwritten_count();
        writer.expire_before(done_before, |row| !seen_ids.contains(&row.entry.id));
        // A search that is made again brings the same.
        let sought = writer.book.sought.as_ref().filter(|_| self.filed.len() < 4 * ROWS_MAX);
        let lost = writer.book.rows.iter().filter(|row| row.loss.is_some()).map(|row| row.entry.id);
        let lost = HashSet::<_>::from_iter(lost.take(if self.counted.is_empty() { 0 } else { usize::MAX }));
        self.filed.retain(|id| id.slice() >= done_before || sought.is_some_and(|it| it.slices.contains(&id.slice())));
        self.counted.retain(|id| id.slice() >= done_before || lost.contains(id));
    }
}

impl Due {
    fn is_in_range(&self, entry: &Entry) -> bool {
        let is_in_span = || self.spans.iter().any(|span| span.includes(entry)) && !self.held.has(entry);
        self.cut_short.has(entry) || is_in_span()
    }
}

fn wanted_of(book: &Book) -> Wanted {
    let rows = book.rows.iter().filter(|row| row.loss.is_some() && !row.is_delivered);
    Wanted { ids: rows.map(|row| row.entry.id).collect(), span: book.sought.clone() }
}
