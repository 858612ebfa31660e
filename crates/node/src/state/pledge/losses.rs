//! Watching for what damage takes of the pledge, and for what comes back. No OK waits for these reads.

use std::collections::{BTreeMap, BTreeSet};
use tidewire_store::{Reader, UnnamedLoss};
use tidewire_transaction::{Entry, Slice, TransactionId};

use super::Shared;
use super::audit::look_up;
use super::book::{Loss, NO_SLICES, Proof, Row, term};

/// A proof is not tried on more, which would hold up the pledge's other work.
const SUMMED_MAX: u64 = 1 << 20;

pub(super) struct LossWatch {
    pool: Reader,
    /// The pool's loss that the book has last taken in.
    taken: Option<UnnamedLoss>,
    /// How many the pool held in each slice when it was last found to lack a row there.
    wanting_at: BTreeMap<Slice, u64>,
    /// How many it held in the proof's slices at the last look, and when that was last tried.
    counts: [Option<u64>; 2],
}

impl LossWatch {
    pub fn new(pool: Reader) -> Self {
        Self { pool, taken: None, wanting_at: BTreeMap::new(), counts: [None; 2] }
    }

    /// The pledge is synced, so the pool need not tell a later start of the same loss.
    pub fn note_synced(&self) {
        self.taken.iter().for_each(|loss| self.pool.note_loss_taken(loss));
    }

    /// `has_earlier_pool` is whether the operator has yet to give up what has vanished.
    pub fn review(&mut self, shared: &Shared, has_earlier_pool: bool) {
        let (unnamed, mut damaged) = (self.pool.untaken_loss(), std::mem::take(&mut shared.news.lock().damaged));
        let unnamed = (std::mem::replace(&mut self.taken, unnamed.clone()) != unnamed).then_some(unnamed).flatten();
        let writer = shared.writer.lock();
        if damaged.is_empty() && unnamed.is_none() && !writer.outline.has_losses() {
            return self.wanting_at.clear();
        }
        let is_hit = |row: &&Row| unnamed.iter().any(|it| it.positions.contains(&row.entry.position));
        damaged.extend(writer.book.rows.iter().filter(is_hit).map(|row| row.entry.id.slice()));
        let rows = self.in_question(&writer.book.rows, &damaged);
        let proof = writer.book.proof.clone().filter(|_| writer.book.has_losses());
        let is_given_up = !has_earlier_pool && !writer.book.vanished.is_empty();
        drop(writer);

        let (found, is_proven) = (self.look_for(&rows), proof.as_ref().is_some_and(|proof| self.is_proven(proof)));
        if found.is_empty() && unnamed.is_none() && !is_proven && !is_given_up {
            return;
        }
        let mut writer = shared.writer.lock();
        writer.head.has_imported |= is_proven;
        let (before, book) = (writer.book.clone(), &mut writer.book);
        for row in &mut book.rows {
            match found.get(&row.entry.id) {
                Some(&Some(entry)) if row.loss.is_some() => *row = Row { entry, loss: None, ..*row },
                Some(None) => row.loss = row.loss.or(Some(Loss::Damaged)),
                _ => {}
            }
        }
        if is_proven && book.proof == proof {
            book.clear_doubts();
        } else if is_given_up {
            book.vanished = NO_SLICES;
        }
        if let Some(loss) = unnamed {
            // It is the same loss as before, or includes that.
            if book.vanished.is_empty() && book.proof.as_ref().is_some_and(|it| it.returns_from == loss.found_at) {
                book.clear_doubts();
            }
            book.doubt_spans(Loss::Damaged, &loss);
        }
        if *book != before {
            writer.note_change();
        }
    }

    /// Those that are lacking in a slice that has changed, and those that were held in one that is damaged.
    fn in_question(&mut self, rows: &[Row], damaged: &BTreeSet<Slice>) -> Vec<Row> {
        self.wanting_at.retain(|&slice, count| self.pool.kept().count(slice) == *count && !damaged.contains(&slice));
        let is_in_question = |row: &&Row| match row.loss {
            Some(_) => !self.wanting_at.contains_key(&row.entry.id.slice()),
            None => damaged.contains(&row.entry.id.slice()),
        };
        rows.iter().filter(is_in_question).copied().collect()
    }

    /// Where the pool has each, if it has. One that was lacking, and cannot be looked up, is left for the next time.
    fn look_for(&mut self, rows: &[Row]) -> BTreeMap<TransactionId, Option<Entry>> {
        let (kept, mut found, mut unread) = (self.pool.kept(), BTreeMap::new(), Vec::new());
        for Row { entry, loss, .. } in rows {
            let (slice, count) = (entry.id.slice(), kept.count(entry.id.slice()));
            match if loss.is_some() { kept.entry(&entry.id) } else { Ok(look_up(&self.pool, entry)) } {
                Ok(now) => {
                    if now.is_none() {
                        self.wanting_at.entry(slice).or_insert(count);
                    }
                    found.insert(entry.id, now);
                }
                Err(_) => unread.push(slice),
            }
        }
        unread.iter().for_each(|slice| _ = self.wanting_at.remove(slice));
        found
    }

    /// It is tried once the pool has changed there, and has come to rest.
    fn is_proven(&mut self, Proof { span, returns_from }: &Proof) -> bool {
        let kept = self.pool.kept();
        let slices =
            std::iter::successors(kept.first_slice_from(span.slices.start), |it| kept.first_slice_from(it.next()));
        let mut slices = slices.take_while(|slice| span.slices.contains(slice));
        let count = slices.clone().map(|slice| kept.count(slice)).sum();
        if self.counts[0].replace(count) != Some(count) || self.counts[1] == Some(count) || count > SUMMED_MAX {
            return false;
        }
        let mut sum = 0u64;
        let mut add = |entry: Entry| {
            if span.positions.contains(&entry.position) || entry.position >= *returns_from {
                sum = sum.wrapping_add(term(&entry.id));
            }
        };
        let is_read = slices.all(|slice| kept.for_each_entry(slice, &mut add).is_ok());
        self.counts[1] = is_read.then_some(count);
        is_read && sum == span.sum
    }
}
