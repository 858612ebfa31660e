//! The short IDs that some peer has been asked for.
//!
//! Several peers announce each transaction, and their announcements are gone through at every message until it comes.
//! So they note which request it is owed under, and ask only whether that still holds, which takes no hashing.

use foldhash::fast::SeedableRandomState;
use hashbrown::HashTable;
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use tidewire_transaction::{Slice, TransactionId};

use crate::ShortId;
use crate::wire::Naming;

/// A table is dropped whole within a second as a rule, so it is only swept once it has so many rows for each that is owed.
const ROWS_PER_OWED_MAX: usize = 8;

/// The number of a request that keeps other peers from being asked. The numbers wrap.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Hold(u32);

pub(super) struct Owed {
    naming: Naming,
    hasher: SeedableRandomState,
    slices: BTreeMap<Slice, Table>,
    /// Whether each hold lasts, from the oldest that does. None lasts more than a few seconds.
    holds: VecDeque<bool>,
    first: u32,
}

/// Each slice has its own, so that the few in use take little of the processor's cache.
#[derive(Default)]
struct Table {
    /// With their tags as they were announced, but hashed by the ordinary ones, which other peers may announce them by.
    /// Some may be of holds that have ended.
    rows: HashTable<(u32, Hold)>,
    count: usize,
}

impl Owed {
    pub fn new(naming: Naming, hasher: SeedableRandomState) -> Self {
        Self { naming, hasher, slices: BTreeMap::new(), holds: VecDeque::new(), first: 0 }
    }

    pub fn hold_of(&self, short_id: ShortId) -> Option<Hold> {
        let agrees = |&(tag, hold): &_| {
            self.naming.agree(tag, short_id.tag) && (hold == self.next_hold() || self.lasts(Some(hold)))
        };
        let hash = self.hasher.hash_one(self.naming.narrow(short_id.tag));
        self.slices.get(&short_id.slice)?.rows.find(hash, agrees).map(|&(_, hold)| hold)
    }

    pub fn contains(&self, id: &TransactionId) -> bool {
        let short_id = || ShortId { slice: id.slice(), tag: Naming::wide_tag(self.naming.long_id(id)) };
        self.has_any_in(id.slice()) && !self.is_free(short_id())
    }

    pub fn is_free(&self, short_id: ShortId) -> bool {
        self.hold_of(short_id).is_none()
    }

    pub fn has_any_in(&self, slice: Slice) -> bool {
        self.slices.contains_key(&slice)
    }

    pub fn lasts(&self, hold: Option<Hold>) -> bool {
        hold.is_some_and(|Hold(number)| self.holds.get(number.wrapping_sub(self.first) as usize) == Some(&true))
    }

    /// Adds a short ID to the hold that [begins](Self::begin_hold) next, if it is free. Returns whether it was.
    pub fn take(&mut self, short_id: ShortId) -> bool {
        self.is_free(short_id).then(|| self.add(short_id)).is_some()
    }

    /// The same for one that is known to be free.
    pub fn add(&mut self, short_id: ShortId) -> Hold {
        let (hold, hash) = (self.next_hold(), |row: &(u32, Hold)| self.hasher.hash_one(self.naming.narrow(row.0)));
        let (row, rows) = ((short_id.tag, hold), &mut self.slices.entry(short_id.slice).or_default().rows);
        rows.entry(hash(&row), |old| old.0 == row.0, hash).insert(row);
        hold
    }

    /// Begins a hold, given its short IDs in order and with their ordinary tags.
    pub fn begin_hold(&mut self, short_ids: &[ShortId]) -> Hold {
        for group in short_ids.chunk_by(|one, next| one.slice == next.slice) {
            self.slices.entry(group[0].slice).or_default().count += group.len();
        }
        let hold = self.next_hold();
        self.holds.push_back(true);
        hold
    }

    /// Ends a hold, given the same.
    pub fn release(&mut self, hold: Option<Hold>, short_ids: &[ShortId]) {
        let Some(Hold(number)) = hold else { return };
        self.holds[number.wrapping_sub(self.first) as usize] = false;
        while self.holds.pop_front_if(|lasts| !*lasts).is_some() {
            self.first = self.first.wrapping_add(1);
        }
        for group in short_ids.chunk_by(|one, next| one.slice == next.slice) {
            let Table { rows, count } = self.slices.get_mut(&group[0].slice).expect("all that is owed is counted");
            *count -= group.len();
            if *count == 0 {
                self.slices.remove(&group[0].slice);
            } else if rows.len() > ROWS_PER_OWED_MAX * *count {
                rows.retain(|(_, Hold(its))| self.holds.get(its.wrapping_sub(self.first) as usize) == Some(&true));
                rows.shrink_to_fit(|row| self.hasher.hash_one(self.naming.narrow(row.0)));
            }
        }
    }

    fn next_hold(&self) -> Hold {
        Hold(self.first.wrapping_add(self.holds.len() as u32))
    }
}
