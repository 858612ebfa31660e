//! The short IDs that some peer has been asked for.
//!
//! Each is noted in the row that its body is going to take, so a look-up misses the cache only once. A row says under which
//! *hold* it is owed, and ending that hold frees all its short IDs without touching them.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use tidewire_transaction::{Slice, TransactionId};

use super::{Row, Seen};
use crate::ShortId;
use crate::wire::Naming;

/// The number of a request that keeps other peers from being asked. The numbers wrap.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Hold(u32);

/// Whether each hold lasts, from the oldest that does. None lasts more than a few seconds.
#[derive(Default)]
pub(super) struct Holds {
    lasting: VecDeque<bool>,
    first: u32,
}

impl Holds {
    /// For a row that has never been owed.
    pub fn ended(&self) -> Hold {
        Hold(self.first.wrapping_sub(1))
    }

    /// Whether it lasts, or is about to begin.
    pub fn binds(&self, hold: Hold) -> bool {
        self.lasts(hold) || hold == self.next()
    }

    fn lasts(&self, hold: Hold) -> bool {
        self.lasting.get(self.index_of(hold)) == Some(&true)
    }

    fn next(&self) -> Hold {
        Hold(self.first.wrapping_add(self.lasting.len() as u32))
    }

    fn index_of(&self, Hold(number): Hold) -> usize {
        number.wrapping_sub(self.first) as usize
    }
}

impl Seen {
    /// The oldest, if there are several. The order of a table differs between runs.
    pub fn hold_of(&self, ShortId { slice, tag }: ShortId) -> Option<Hold> {
        let rows = self.tables.get(&slice)?.rows.iter_hash(self.hasher.hash_one(self.naming.narrow(tag)));
        let owed = rows.filter(|row| self.holds.binds(row.hold) && self.naming.agree(row.tag, tag));
        owed.map(|row| row.hold).min_by_key(|&hold| self.holds.index_of(hold))
    }

    pub fn is_owed(&self, id: &TransactionId) -> bool {
        let short_id = || ShortId { slice: id.slice(), tag: Naming::wide_tag(self.naming.long_id(id)) };
        !self.holds.lasting.is_empty() && self.hold_of(short_id()).is_some()
    }

    pub fn is_owed_in(&self, slice: Slice) -> bool {
        self.tables.get(&slice).is_some_and(|table| table.owed > 0)
    }

    pub fn lasts(&self, hold: Hold) -> bool {
        self.holds.lasts(hold)
    }

    /// Adds a short ID to the hold that [begins](Self::begin_hold) next, unless it is owed. Returns whether it did.
    pub fn owe_if_free(&mut self, short_id: ShortId) -> bool {
        self.hold_of(short_id).is_none().then(|| self.owe(short_id)).is_some()
    }

    /// The same for one that is known to be free.
    pub fn owe(&mut self, ShortId { slice, tag }: ShortId) -> Hold {
        let (narrow, hold) = (self.naming.narrow(tag), self.holds.next());
        let (hash, rows) = (self.hasher.hash_one(narrow), &mut self.tables.entry(slice).or_default().rows);
        match rows.find_mut(hash, |row| self.naming.narrow(row.tag) == narrow && !self.holds.binds(row.hold)) {
            Some(row) => (row.tag, row.hold) = (tag, hold),
            None => {
                let row = Row { tag, number: self.first.wrapping_sub(1), hold };
                rows.insert_unique(hash, row, |row| self.hasher.hash_one(self.naming.narrow(row.tag)));
            }
        }
        hold
    }

    /// Begins a hold, given its short IDs in order.
    pub fn begin_hold(&mut self, short_ids: &[ShortId]) -> Hold {
        for group in short_ids.chunk_by(|one, next| one.slice == next.slice) {
            self.tables.entry(group[0].slice).or_default().owed += group.len();
        }
        let hold = self.holds.next();
        self.holds.lasting.push_back(true);
        hold
    }

    /// Ends a hold, given the same.
    pub fn release(&mut self, hold: Option<Hold>, short_ids: &[ShortId]) {
        let Some(at) = hold.map(|hold| self.holds.index_of(hold)) else { return };
        self.holds.lasting[at] = false;
        while self.holds.lasting.pop_front_if(|lasts| !*lasts).is_some() {
            self.holds.first = self.holds.first.wrapping_add(1);
        }
        for group in short_ids.chunk_by(|one, next| one.slice == next.slice) {
            self.shrink(group[0].slice, |table| table.owed -= group.len());
        }
    }
}
