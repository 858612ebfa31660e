//! Inserting many transactions for the price of one.
//!
//! An insertion takes three locks and an allocation, and asking for room takes two locks more. Transactions come by the
//! dozen, so this gathers them as a `BufWriter` gathers bytes. The store can be reached only through
//! [`BufferedStore::flush`], so its owner never sees it lack one. Other threads do until then.

use std::cell::OnceCell;

use tidewire_transaction::{Bundler, Entry, Transaction, TransactionId};

use crate::limits::{BUFFERED_BYTES_MAX, BUFFERED_ROWS_MAX};
use crate::record::HEADER_SIZE;
use crate::{DiskError, ReadError, Room, Store};

const MARK_WORDS: usize = 32;

/// A [`Store`], and the insertions that it has yet to be given.
pub struct BufferedStore {
    store: Store,
    pending: Bundler,
    /// A [bit] for each, which spares most look-ups the search.
    marks: [u64; MARK_WORDS],
    /// The size of their records.
    size: u64,
    admitted_at_ms: u64,
    room: OnceCell<Room>,
}

impl BufferedStore {
    /// With nothing in its buffer.
    pub fn new(store: Store) -> Self {
        let (pending, room) = Default::default();
        Self { store, pending, marks: [0; MARK_WORDS], size: 0, admitted_at_ms: 0, room }
    }

    /// [`Store::contains`], counting what is buffered.
    pub fn contains(&self, id: &TransactionId) -> Result<bool, ReadError> {
        let may_be_pending = self.marks[bit(id).0] & bit(id).1 != 0;
        Ok(may_be_pending && self.pending.ids().any(|pending| pending == id) || self.store.contains(id)?)
    }

    /// [`Store::prefetch`], without a flush.
    pub fn prefetch(&self, transactions: &[Transaction]) {
        self.store.prefetch(transactions);
    }

    /// [`Store::room`], as it was when first asked after the last flush. The limits allow for what is buffered.
    pub fn room(&self) -> Room {
        *self.room.get_or_init(|| self.store.room())
    }

    /// That of the next insertion's [`Entry`].
    pub fn next_position(&self) -> u64 {
        self.store.next_position().0 + self.size
    }

    /// [`Store::insert`], except that no [`Reader`](crate::Reader) finds the transaction before the next flush.
    pub fn insert(&mut self, transaction: &Transaction, now_ms: u64) -> Entry {
        if now_ms != self.admitted_at_ms || !self.pending.try_add(transaction) {
            self.flush();
            self.admitted_at_ms = now_ms;
            if !self.pending.try_add(transaction) {
                return self.store.insert(transaction, now_ms);
            }
        }
        self.store.watch_for_late_parents(transaction);
        let (id, size) = (*transaction.id(), transaction.size() as u32);
        let entry = Entry { id, position: self.next_position(), size };
        self.marks[bit(&id).0] |= bit(&id).1;
        self.size += u64::from(HEADER_SIZE + size);
        if self.size >= BUFFERED_BYTES_MAX.min(self.store.room_in_segment())
            || self.pending.ids().len() == BUFFERED_ROWS_MAX
        {
            self.flush();
        }
        entry
    }

    /// Gives the store what is buffered, and returns it.
    pub fn flush(&mut self) -> &mut Store {
        if let Some(bundle) = self.pending.finish() {
            self.store.insert_all(bundle, self.admitted_at_ms);
            self.marks.fill(0);
            self.size = 0;
        }
        self.room.take();
        &mut self.store
    }

    /// [`Store::close`], after a flush. Merely dropping it loses what is buffered, of which no sync has been asked.
    pub fn close(mut self) -> Result<(), DiskError> {
        self.flush();
        self.store.close()
    }
}

/// Its word, and its mask there.
fn bit(id: &TransactionId) -> (usize, u64) {
    (usize::from(id.hash[0]) % MARK_WORDS, 1 << (id.hash[1] % 64))
}
