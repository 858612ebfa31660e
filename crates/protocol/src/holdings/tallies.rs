//! Each link's sum and [parity](super::parity) of the buckets that keep changing.
//!
//! A bucket is read once for a link. From then on only what it gains is added, so a comparison costs the same however much the
//! bucket holds, and its keys need not stay in memory.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use super::Holdings;
use super::parity::place;
use crate::context::work::price;
use crate::types::range::BUCKET;
use crate::{Instant, Key, Pool, Salt, SliceRange, Unreadable};

/// Longer than the pause between two comparisons of everything with one peer.
const UNUSED_FOR: Duration = Duration::from_secs(30);
/// What a bucket gains before every link's tally takes it in. They take 4 kB.
const FRESH_MAX: usize = 256;
/// In 16 bytes each: 8 MB, or twice what 150 links need for four minutes of buckets. Any more are added up anew each time.
const SIZE_MAX: usize = 1 << 19;
const SIZE_OF_EMPTY: usize = 5;

#[derive(Default)]
pub(super) struct Tallies {
    buckets: BTreeMap<u64, Bucket>,
    /// It may be too high until the next sweep.
    size: usize,
    swept_at: Instant,
}

#[derive(Default)]
struct Bucket {
    count: u64,
    fresh: Vec<Key>,
    by_salt: BTreeMap<[u64; 2], Kept>,
}

struct Kept {
    tally: Tally,
    /// How many of the fresh it has.
    taken: usize,
    used_at: Instant,
}

/// The salted hashes of some transactions, added up in both ways.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Tally {
    pub count: u64,
    pub sum: u64,
    /// One for each group. Their number is a power of two, so they can be folded into fewer.
    pub parities: Vec<u128>,
}

impl Tally {
    fn add(&mut self, salt: &Salt, key: Key) {
        let (hash, group, vector) = place(salt, key, self.parities.len());
        (self.count, self.sum) = (self.count + 1, self.sum.wrapping_add(hash));
        self.parities[group] ^= vector;
    }
}

impl Tallies {
    pub fn admitted(&mut self, id: &TransactionId) {
        let Some(Bucket { count, fresh, by_salt }) = self.buckets.get_mut(&(id.slice().0 / BUCKET)) else { return };
        *count += 1;
        fresh.push(Key::of(&id.hash));
        if fresh.len() == FRESH_MAX {
            for (&salt, kept) in by_salt {
                fresh[std::mem::take(&mut kept.taken)..].iter().for_each(|&key| kept.tally.add(&Salt(salt), key));
            }
            fresh.clear();
        }
    }

    /// How many a range holds, if it is a bucket with tallies.
    pub fn count(&self, range: SliceRange) -> Option<u64> {
        self.buckets.get(&(range.start.0 / BUCKET)).filter(|_| range.width() == BUCKET).map(|it| it.count)
    }

    pub fn forget(&mut self, slice: Slice) {
        self.buckets.remove(&(slice.0 / BUCKET));
    }

    pub fn sweep(&mut self, now: Instant) {
        if now - self.swept_at >= UNUSED_FOR / 4 {
            self.buckets.values_mut().for_each(|it| it.by_salt.retain(|_, kept| now - kept.used_at < UNUSED_FOR));
            self.buckets.retain(|_, it| !it.by_salt.is_empty());
            let kept = self.buckets.values().flat_map(|it| it.by_salt.values());
            (self.size, self.swept_at) = (kept.map(|it| SIZE_OF_EMPTY + it.tally.parities.len()).sum(), now);
        }
    }
}

impl<P: Pool> Holdings<P> {
    /// Looks at the tally of what is admitted in a range within one bucket. It has at least so many groups.
    pub(super) fn tally<T>(
        &mut self,
        range: SliceRange,
        (salt, groups): (&Salt, usize),
        look: impl FnOnce(&Tally) -> T,
    ) -> Result<T, Unreadable> {
        let (bucket, is_whole) = (range.start.0 / BUCKET, range.width() == BUCKET && range.start >= self.span.start);
        self.require_settled(range)?;
        self.work += price::SLICE;
        if let Some(Bucket { fresh, by_salt, .. }) = self.tallies.buckets.get_mut(&bucket).filter(|_| is_whole)
            && let Some(kept) = by_salt.get_mut(&salt.0).filter(|it| it.tally.parities.len() >= groups)
        {
            fresh[kept.taken..].iter().for_each(|&key| kept.tally.add(salt, key));
            (kept.taken, kept.used_at) = (fresh.len(), self.now);
            return Ok(look(&kept.tally));
        }
        // With groups to spare, a bucket that gets busier is seldom read again.
        let mut tally = Tally { count: 0, sum: 0, parities: vec![0; 2 * groups] };
        for slice in self.held_slices(range) {
            if !self.keys.has(slice) {
                self.afford(slice)?;
            }
            self.for_each_key(slice, |key| tally.add(salt, key))?;
        }
        self.work += 2 * price::KEY * tally.count;
        let (seen, size) = (look(&tally), SIZE_OF_EMPTY + tally.parities.len());
        if is_whole && self.tallies.size + size <= SIZE_MAX {
            self.tallies.size += size;
            let Bucket { count, fresh, by_salt } = self.tallies.buckets.entry(bucket).or_default();
            *count = tally.count;
            by_salt.insert(salt.0, Kept { tally, taken: fresh.len(), used_at: self.now });
        }
        Ok(seen)
    }
}
