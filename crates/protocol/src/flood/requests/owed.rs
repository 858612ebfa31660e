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

/// The number of a request that keeps other peers from being asked. The numbers wrap.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Hold(u32);

pub(super) struct Owed {
    naming: Naming,
    hasher: SeedableRandomState,
    /// With their tags as they were announced, but hashed by the ordinary ones, which other peers may announce them by.
    short_ids: HashTable<(ShortId, Hold)>,
    slices: BTreeMap<Slice, usize>,
    /// Whether each hold lasts, from the oldest that does. None lasts more than a few seconds.
    holds: VecDeque<bool>,
    first: u32,
}

impl Owed {
    pub fn new(naming: Naming, hasher: SeedableRandomState) -> Self {
        Self { naming, hasher, short_ids: HashTable::new(), slices: BTreeMap::new(), holds: VecDeque::new(), first: 0 }
    }

    pub fn hold_of(&self, short_id: ShortId) -> Option<Hold> {
        let agrees =
            |(other, _): &(ShortId, _)| other.slice == short_id.slice && self.naming.agree(other.tag, short_id.tag);
        self.short_ids.find(hash(&self.hasher, self.naming, short_id), agrees).map(|&(_, hold)| hold)
    }

    pub fn contains(&self, id: &TransactionId) -> bool {
        let short_id = || ShortId { slice: id.slice(), tag: Naming::wide_tag(self.naming.long_id(id)) };
        !self.short_ids.is_empty() && !self.is_free(short_id())
    }

    pub fn is_free(&self, short_id: ShortId) -> bool {
        self.hold_of(short_id).is_none()
    }

    pub fn has_any_in(&self, slice: Slice) -> bool {
        self.slices.contains_key(&slice)
    }

    pub fn lasts(&self, Hold(number): Hold) -> bool {
        self.holds.get(number.wrapping_sub(self.first) as usize) == Some(&true)
    }

    /// Adds a short ID to the hold that [begins](Self::begin_hold) next, if it is free. Returns whether it was.
    pub fn take(&mut self, short_id: ShortId) -> bool {
        self.is_free(short_id).then(|| self.add(short_id)).is_some()
    }

    /// The same for one that is known to be free.
    pub fn add(&mut self, short_id: ShortId) -> Hold {
        let (row, hash) = ((short_id, self.next_hold()), |row: &(ShortId, _)| hash(&self.hasher, self.naming, row.0));
        self.short_ids.insert_unique(hash(&row), row, hash);
        row.1
    }

    /// Begins a hold, given its short IDs in order and with their ordinary tags.
    pub fn begin_hold(&mut self, short_ids: &[ShortId]) -> Hold {
        for group in short_ids.chunk_by(|one, next| one.slice == next.slice) {
            *self.slices.entry(group[0].slice).or_default() += group.len();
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
            for &short_id in group {
                let is_it =
                    |&(other, Hold(its)): &(ShortId, _)| its == number && narrowed(self.naming, other) == short_id;
                _ = self.short_ids.find_entry(hash(&self.hasher, self.naming, short_id), is_it).map(|row| row.remove());
            }
            let count = self.slices.get_mut(&group[0].slice).expect("all that is owed is counted");
            *count -= group.len();
            if *count == 0 {
                self.slices.remove(&group[0].slice);
            }
        }
    }

    fn next_hold(&self) -> Hold {
        Hold(self.first.wrapping_add(self.holds.len() as u32))
    }
}

fn narrowed(naming: Naming, short_id: ShortId) -> ShortId {
    ShortId { tag: naming.narrow(short_id.tag), ..short_id }
}

fn hash(hasher: &SeedableRandomState, naming: Naming, short_id: ShortId) -> u64 {
    hasher.hash_one(narrowed(naming, short_id))
}
