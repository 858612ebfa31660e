//! The short IDs that some peer has been asked for.
//!
//! Several peers announce each transaction, and their announcements are gone through at every message until it comes.
//! So they note which request it is owed under, and ask only whether that still holds, which takes no hashing.

use foldhash::fast::SeedableRandomState;
use std::collections::{BTreeMap, HashMap, VecDeque};
use tidewire_transaction::Slice;

use crate::ShortId;

/// The number of a request that keeps other peers from being asked. The numbers wrap.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Hold(u32);

pub(super) struct Owed {
    short_ids: HashMap<ShortId, Hold, SeedableRandomState>,
    slices: BTreeMap<Slice, usize>,
    /// Whether each hold lasts, from the oldest that does. None lasts more than a few seconds.
    holds: VecDeque<bool>,
    first: u32,
}

impl Owed {
    pub fn new(hasher: SeedableRandomState) -> Self {
        Self { short_ids: HashMap::with_hasher(hasher), slices: BTreeMap::new(), holds: VecDeque::new(), first: 0 }
    }

    pub fn hold_of(&self, short_id: ShortId) -> Option<Hold> {
        self.short_ids.get(&short_id).copied()
    }

    pub fn is_free(&self, short_id: ShortId) -> bool {
        self.hold_of(short_id).is_none()
    }

    pub fn has_any_in(&self, slice: Slice) -> bool {
        self.slices.contains_key(&slice)
    }

    pub fn oldest(&self) -> Option<Slice> {
        self.slices.keys().next().copied()
    }

    pub fn lasts(&self, hold: Option<Hold>) -> bool {
        hold.is_some_and(|Hold(number)| self.holds.get(number.wrapping_sub(self.first) as usize) == Some(&true))
    }

    /// Adds a short ID to the hold that [begins](Self::begin_hold) next, if it is free. Returns whether it was.
    pub fn take(&mut self, short_id: ShortId) -> bool {
        let (next, before) = (self.next_hold(), self.short_ids.len());
        self.short_ids.entry(short_id).or_insert(next);
        let was_free = self.short_ids.len() > before;
        if was_free {
            *self.slices.entry(short_id.slice).or_default() += 1;
        }
        was_free
    }

    pub fn begin_hold(&mut self) -> Hold {
        let hold = self.next_hold();
        self.holds.push_back(true);
        hold
    }

    /// Ends a hold, given its short IDs in order.
    pub fn release(&mut self, hold: Option<Hold>, short_ids: &[ShortId]) {
        let Some(Hold(number)) = hold else { return };
        self.holds[number.wrapping_sub(self.first) as usize] = false;
        while self.holds.pop_front_if(|lasts| !*lasts).is_some() {
            self.first = self.first.wrapping_add(1);
        }
        for group in short_ids.chunk_by(|one, next| one.slice == next.slice) {
            group.iter().for_each(|short_id| _ = self.short_ids.remove(short_id));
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
