//! The pledge as it is in memory, and the rules for when that reaches the disk.

use std::io;
use std::path::PathBuf;
use tidewire_transaction::{Entry, Slice};

use super::audit;
use super::book::{Book, ROWS_MAX, Row};
use super::cut_short::Accepted;
use super::file::{Head, PledgeFile};
use super::signs::Signs;

pub(super) struct Writer {
    data_dir: PathBuf,
    pub file: PledgeFile,
    pub head: Head,
    /// Its rows are in the order of the log.
    pub book: Book,
    /// Of the book, or of a little more.
    pub outline: Book,
    pub accepted: Accepted,
    /// The rows that have been added since the book was last tidied.
    added: usize,
    /// What is stamped before this slice is being filed.
    pub filing_before: Slice,
    /// The positions that have lately had a receipt, each list in order. No comparison may have covered those yet.
    receipted: [Vec<u64>; 2],
    /// The pool is on another volume.
    pub is_apart: bool,
    /// The disk has a head of this run's that allows for OKs.
    pub is_armed: bool,
    pub is_synced: bool,
    /// One has been given since the upkeep last looked.
    pub has_had_ok: bool,
    /// How often it has been [disarmed](Self::disarm).
    pub failures: u64,
}

impl Writer {
    pub fn new(data_dir: PathBuf, file: PledgeFile, (head, book): (Head, Book), is_apart: bool) -> Self {
        let (outline, (added, filing_before, receipted, is_armed, is_synced)) = (book.outline(), Default::default());
        let accepted = Accepted::new(head.complete_before);
        Self {
            data_dir,
            file,
            head,
            book,
            outline,
            accepted,
            added,
            filing_before,
            receipted,
            is_apart,
            is_armed,
            is_synced,
            has_had_ok: false,
            failures: 0,
        }
    }

    /// Adds these to the book. Returns whether that is due to be [tidied](Self::apply).
    pub fn enter(&mut self, rows: impl Iterator<Item = Row>) -> bool {
        let mut is_any_expired = false;
        for row in rows {
            self.book.rows.push(row);
            self.accepted.add(&row.entry);
            self.outline.fold_in(&row);
            self.note_synced(row.entry);
            self.added += 1;
            is_any_expired |= row.entry.id.slice() < self.head.expired_before;
        }
        // Otherwise a later start would drop it.
        if is_any_expired {
            self.note_change();
        }
        self.added >= ROWS_MAX / 2
    }

    /// A pool that lacks this from now on has gone back.
    pub fn note_synced(&mut self, entry: Entry) {
        self.head.last = self.head.last.filter(|last| last.position > entry.position).or(Some(entry));
    }

    /// Those of these repeats that the book lacks. So on a disk whose syncs take too long for any client, a second try gets its OK.
    pub fn unlisted(&self, mut repeats: Vec<Row>) -> Vec<Row> {
        repeats.iter_mut().for_each(|row| row.is_delivered |= self.is_delivered(&row.entry));
        repeats.retain(|row| row.is_delivered || !self.book.spans.iter().any(|span| span.includes(&row.entry)));
        repeats.sort_unstable_by_key(|row| row.entry.position);
        repeats.dedup();
        repeats.retain(|repeat| {
            let rest =
                &self.book.rows[self.book.rows.partition_point(|it| it.entry.position < repeat.entry.position)..];
            let mut same = rest.iter().take_while(|it| it.entry.position == repeat.entry.position);
            !same.any(|row| row.loss.is_none() && (repeat.is_delivered || !row.is_delivered))
        });
        repeats
    }

    /// Puts the last so many rows in their places, once the file has them.
    pub fn sort_in(&mut self, count: usize) {
        let (rows, position) = (&mut self.book.rows, |row: &Row| row.entry.position);
        let (old, new) = rows.split_at(rows.len().saturating_sub(count));
        let first = new.iter().map(position).min().unwrap_or(u64::MAX);
        let from = old.partition_point(|row| position(row) <= first);
        rows[from..].sort_by_key(position);
    }

    /// Whether a peer is known to have synced this.
    pub fn is_delivered(&self, entry: &Entry) -> bool {
        self.head.held.has(entry) || self.receipted.iter().any(|list| list.binary_search(&entry.position).is_ok())
    }

    /// Strikes off what peers have synced.
    pub fn apply(&mut self, Signs { mut receipts, agreed }: Signs) {
        if receipts.is_empty() && agreed.is_empty() && self.added < ROWS_MAX / 2 {
            return;
        }
        // They come in long runs, which this sort merges.
        receipts.sort();
        self.head.held.merge(&agreed);
        let (before, book) = ((self.book.rows.len(), self.book.ranges()), &mut self.book);
        book.apply_receipts(&receipts);
        if !agreed.is_empty() {
            book.apply_agreements(&agreed, &self.head.held);
        }
        book.tidy(self.filing_before);
        self.added = 0;
        if (book.rows.len(), book.ranges()) != before {
            self.note_change();
        }
        if self.receipted[0].len() >= ROWS_MAX {
            self.receipted = [Vec::new(), std::mem::take(&mut self.receipted[0])];
        }
        self.receipted[0].append(&mut receipts);
        self.receipted[0].sort();
    }

    /// The book has changed in some other way than by new rows. The next write has that.
    pub fn note_change(&mut self) {
        self.book.rows.sort_by_key(|row| row.entry.position);
        (self.outline, self.head.expired_before) = (self.book.outline(), Slice(0));
        self.file.note_outdated();
    }

    pub fn write_for_ok(&mut self, new_rows: usize, needs_sync: bool) -> io::Result<()> {
        let was_armed = std::mem::take(&mut self.is_armed);
        let must_sync = needs_sync || !was_armed || self.is_apart;
        if !was_armed {
            self.allow_oks()?;
        }
        self.write(new_rows)?;
        if must_sync {
            self.sync()?;
        }
        (self.is_armed, self.has_had_ok) = (true, true);
        Ok(())
    }

    /// Makes a head that arms it, once that is synced.
    pub fn allow_oks(&mut self) -> io::Result<()> {
        if !self.is_apart {
            // Where no boot is known, this is none that a later start could take for its own.
            (self.head.unsynced_in, self.head.is_resting) = (Some(self.head.boot.unwrap_or(0)), false);
            self.identify().inspect_err(|_| self.file.note_outdated())?;
        }
        self.is_synced = false;
        Ok(())
    }

    /// Has a start after a loss of power know that it lacks no OK. Returns whether that is news.
    pub fn rest(&mut self) -> bool {
        let is_news = !self.is_apart && std::mem::take(&mut self.is_armed);
        self.head.is_resting |= is_news;
        is_news
    }

    /// Unless any rows `stay`, this costs no more than a head.
    pub fn expire_before(&mut self, slice: Slice, stays: impl Fn(&Row) -> bool) {
        self.head.held.expire_before(slice);
        if self.outline.first_slice() < slice {
            self.book.expire_before(slice, stays);
            (self.outline, self.head.expired_before) = (self.book.outline(), slice.max(self.head.expired_before));
            if self.book.rows.iter().any(|row| row.loss.is_none() && row.entry.id.slice() < self.head.expired_before) {
                self.note_change();
            }
        }
        // While there is a span, it also shows that the rest of that is there.
        if self.book.spans.is_empty() && self.book.delivered.is_none() {
            self.head.last.take_if(|last| last.id.slice() < slice);
        }
    }

    /// The next OK writes and syncs all of it.
    pub fn disarm(&mut self) {
        self.file.note_outdated();
        (self.is_armed, self.failures) = (false, self.failures + 1);
    }

    /// Either file may be new.
    pub fn identify(&mut self) -> io::Result<()> {
        self.file.open()?;
        self.head.identities = audit::identities(&self.data_dir);
        Ok(())
    }

    pub fn write(&mut self, new_rows: usize) -> io::Result<()> {
        // In a run without OKs too, since only the head shows how far the pool had come.
        self.is_synced = false;
        self.file.write(&self.head, (&self.book, &self.outline), new_rows)
    }

    /// The system may drop what it has failed to sync, so all is then written again.
    pub fn sync(&mut self) -> io::Result<()> {
        self.file.open()?.sync().inspect_err(|_| self.disarm())?;
        self.is_synced = true;
        Ok(())
    }
}
