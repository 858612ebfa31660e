//! The keys of the slices that are being compared, in the order of their admission.
//!
//! With them at hand, a fingerprint, a sketch or a filter costs a nanosecond or two for each transaction, under any
//! salt. A slice is read from the pool when it is first needed, and forgotten when it has not been for a while. So a
//! network in which nothing differs keeps none.
//!
//! Each link's sum of a slice is kept too, so a key is salted once for a link, however often the two compare. On slow
//! processors every probe differs, and adding up the same slices again would take the time that it takes to catch up.

use std::collections::btree_map::{BTreeMap, Entry};
use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use crate::{Instant, Key, Pool, Salt, Unreadable};

/// Longer than the pause between two comparisons of the same range.
const UNUSED_FOR: Duration = Duration::from_secs(5);
/// 32 MB, or five minutes of the peak.
const KEYS_MAX: usize = 2 << 20;
/// 5 MB, or half a minute of slices for each of 140 links. Any more are added up anew each time.
const TOTALS_MAX: usize = 1 << 16;
/// Fewer keys are salted as soon as their total is found.
const TOTALS_FROM: usize = 16;

#[derive(Default)]
pub(super) struct Keys {
    slices: BTreeMap<Slice, Cached>,
    count: usize,
    totals: usize,
}

struct Cached {
    keys: Vec<Key>,
    /// By salt. Keys are only ever appended, so each is of the first so many.
    totals: BTreeMap<[u64; 2], Total>,
    used_at: Instant,
}

/// The salted hashes of a slice, added up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Total {
    pub count: u64,
    pub sum: u64,
    pub least: u64,
}

impl Total {
    const NONE: Self = Self { count: 0, sum: 0, least: u64::MAX };

    fn with(self, hash: u64) -> Self {
        Self { count: self.count + 1, sum: self.sum.wrapping_add(hash), least: self.least.min(hash) }
    }
}

impl Keys {
    pub fn has(&self, slice: Slice) -> bool {
        self.slices.contains_key(&slice)
    }

    /// Also says whether they had to be read from the pool.
    pub fn of(&mut self, pool: &mut impl Pool, slice: Slice, now: Instant) -> Result<(&[Key], bool), Unreadable> {
        while self.count > KEYS_MAX
            && !self.has(slice)
            && let Some(&oldest) = self.slices.keys().next()
        {
            self.forget(oldest);
        }
        let (cached, is_read) = match self.slices.entry(slice) {
            Entry::Occupied(cached) => (cached.into_mut(), false),
            Entry::Vacant(place) => {
                let keys: Vec<_> = super::entries(pool, slice)?.iter().map(|entry| Key::of(&entry.id.hash)).collect();
                self.count += keys.len();
                (place.insert(Cached { keys, totals: BTreeMap::new(), used_at: now }), true)
            }
        };
        cached.used_at = now;
        Ok((&cached.keys, is_read))
    }

    /// Adds up a slice that has just been [read](Self::of). Also says how many keys had to be salted.
    pub fn add_up(&mut self, slice: Slice, salt: &Salt) -> Result<(Total, usize), Unreadable> {
        let Cached { keys, totals, .. } = self.slices.get_mut(&slice).ok_or(Unreadable)?;
        let mut unkept = Total::NONE;
        let total = match totals.entry(salt.0) {
            Entry::Occupied(total) => total.into_mut(),
            Entry::Vacant(_) if keys.len() < TOTALS_FROM || self.totals >= TOTALS_MAX => &mut unkept,
            Entry::Vacant(place) => {
                self.totals += 1;
                place.insert(Total::NONE)
            }
        };
        let new = &keys[total.count as usize..];
        *total = new.iter().fold(*total, |total, &key| total.with(salt.hash(key)));
        Ok((*total, new.len()))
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
        if let Some(Cached { keys, totals, .. }) = self.slices.remove(&slice) {
            self.count -= keys.len();
            self.totals -= totals.len();
        }
    }

    /// The pool mends and salvages by itself, and says so only at the next tick.
    pub fn forget_unless(&mut self, slice: Slice, count: u64) {
        if self.slices.get(&slice).is_some_and(|cached| cached.keys.len() as u64 != count) {
            self.forget(slice);
        }
    }

    pub fn sweep(&mut self, now: Instant, floor: Slice) {
        let stale = self.slices.iter().filter(|&(&slice, cached)| slice < floor || now - cached.used_at > UNUSED_FOR);
        Vec::from_iter(stale.map(|(&slice, _)| slice)).into_iter().for_each(|slice| self.forget(slice));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    /// A survey has a salt of its sender's choice.
    #[test]
    fn any_number_of_salts_takes_bounded_memory_and_gives_it_back() {
        let (mut pool, mut keys, slice) = (Bench::new(0).holdings.pool, Keys::default(), slice_before(1));
        transactions(slice, TOTALS_FROM).iter().for_each(|it| _ = pool.insert(it, START_MS));
        let read = keys.of(&mut pool, slice, Instant::default()).unwrap().0.to_vec();
        for salt in (0..TOTALS_MAX as u64 + 10).map(|number| Salt([number, 1])) {
            let sum = read.iter().fold(0, |sum: u64, &key| sum.wrapping_add(salt.hash(key)));
            assert_eq!(keys.add_up(slice, &salt).unwrap().0.sum, sum);
        }
        assert_eq!(keys.slices[&slice].totals.len(), TOTALS_MAX);
        keys.sweep(Instant::default() + 2 * UNUSED_FOR, Slice(0));
        assert_eq!((keys.count, keys.totals), (0, 0));
    }
}
