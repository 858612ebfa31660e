//! The keys of the slices that are being compared, in the order of their admission.
//!
//! With them at hand, a fingerprint, a sketch or a filter costs a nanosecond or two for each transaction, under any
//! salt. A slice is read from the pool when it is first needed, and forgotten when it has not been for a while. So a
//! network in which nothing differs keeps none.

use std::collections::btree_map::{BTreeMap, Entry};
use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use crate::{Instant, Key, Pool, Unreadable};

/// Longer than the pause between two comparisons of the same range.
const UNUSED_FOR: Duration = Duration::from_secs(5);
/// 32 MB, or five minutes of the peak.
const KEYS_MAX: usize = 2 << 20;

#[derive(Default)]
pub(super) struct Keys {
    slices: BTreeMap<Slice, Cached>,
    count: usize,
}

struct Cached {
    keys: Vec<Key>,
    used_at: Instant,
}

impl Keys {
    pub fn has(&self, slice: Slice) -> bool {
        self.slices.contains_key(&slice)
    }

    /// Also says whether they had to be read from the pool.
    pub fn of(&mut self, pool: &mut impl Pool, slice: Slice, now: Instant) -> Result<(&[Key], bool), Unreadable> {
        while self.count > KEYS_MAX && !self.has(slice) {
            self.count -= self.slices.pop_first().map_or(0, |(_, oldest)| oldest.keys.len());
        }
        let (cached, is_read) = match self.slices.entry(slice) {
            Entry::Occupied(cached) => (cached.into_mut(), false),
            Entry::Vacant(place) => {
                let keys: Vec<_> = super::entries(pool, slice)?.iter().map(|entry| Key::of(&entry.id.hash)).collect();
                self.count += keys.len();
                (place.insert(Cached { keys, used_at: now }), true)
            }
        };
        cached.used_at = now;
        Ok((&cached.keys, is_read))
    }

    pub fn admitted(&mut self, id: &TransactionId) {
        if let Some(Cached { keys, .. }) = self.slices.get_mut(&id.slice()) {
            // Doubling would waste as much again on a slice that gains one late transaction.
            keys.reserve_exact(if keys.len() == keys.capacity() { 16 + keys.len() / 8 } else { 0 });
            keys.push(Key::of(&id.hash));
            self.count += 1;
        }
    }

    pub fn forget(&mut self, slice: Slice) {
        self.count -= self.slices.remove(&slice).map_or(0, |cached| cached.keys.len());
    }

    /// The pool mends and salvages by itself, and says so only at the next tick.
    pub fn forget_unless(&mut self, slice: Slice, count: u64) {
        if self.slices.get(&slice).is_some_and(|cached| cached.keys.len() as u64 != count) {
            self.forget(slice);
        }
    }

    pub fn sweep(&mut self, now: Instant, floor: Slice) {
        let is_stale = |slice: &Slice, cached: &mut Cached| *slice < floor || now - cached.used_at > UNUSED_FOR;
        self.count -= self.slices.extract_if(.., is_stale).map(|(_, cached)| cached.keys.len()).sum::<usize>();
    }
}
