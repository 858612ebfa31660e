//! Which of the stamps that a leap of the clock has cut short make dead letters, whatever peers have confirmed.
//!
//! Only what the node has accepted itself does, and only if the leap has ended its life or nearly so. What lives on reaches
//! the peers that have told the right time.

use std::collections::BTreeMap;
use std::ops::Range;
use tidewire_transaction::{Entry, Slice};

use super::book::hull;

/// Expiry moves by less in one round, unless it leaps.
const LEAP_MIN: u64 = 1000 / Slice::MS;
/// Catching up takes no longer.
const SPREADS_WITHIN: u64 = 30_000 / Slice::MS;
const WORDS: usize = 32;
const CHUNK: u64 = 64 * WORDS as u64;

/// The positions that this run has given an OK for. It takes at most a bit for each transaction in the pool.
pub(super) struct Accepted {
    /// An earlier run may have accepted any before this one.
    known_from: u64,
    chunks: BTreeMap<u64, (Range<Slice>, [u64; WORDS])>,
    /// How far expiry has come, and what its last leap has left no time to spread.
    expired_before: Slice,
    unspread_before: Slice,
}

/// Those among some stamps.
pub(super) struct CutShort {
    pub slices: Range<Slice>,
    known_from: u64,
    chunks: BTreeMap<u64, [u64; WORDS]>,
}

impl Accepted {
    pub fn new(known_from: u64) -> Self {
        Self { known_from, chunks: BTreeMap::new(), expired_before: Slice(0), unspread_before: Slice(0) }
    }

    pub fn add(&mut self, Entry { position, id, .. }: &Entry) {
        let own = id.slice()..id.slice().next();
        let (slices, bits) = self.chunks.entry(position / CHUNK).or_insert_with(|| (own.clone(), [0; WORDS]));
        *slices = hull(slices.clone(), own);
        bits[(position % CHUNK / 64) as usize] |= 1 << (position % 64);
    }

    /// All before the first slice has expired, and all before the second is deleted.
    pub fn note_expiry(&mut self, expired_before: Slice, deleted_before: Slice) {
        if expired_before.0 > std::mem::replace(&mut self.expired_before, expired_before).0.saturating_add(LEAP_MIN) {
            self.unspread_before = Slice(expired_before.0.saturating_add(SPREADS_WITHIN));
        }
        while let Some(first) = self.chunks.first_entry().filter(|it| it.get().0.end <= deleted_before) {
            first.remove();
        }
    }

    pub fn among(&self, slices: Range<Slice>) -> CutShort {
        let slices = slices.start..slices.end.min(self.unspread_before);
        let chunks = self.chunks.iter().take_while(|_| !slices.is_empty());
        let chunks = chunks.filter(|(_, (it, _))| it.start < slices.end && slices.start < it.end);
        CutShort { known_from: self.known_from, chunks: chunks.map(|(&at, (_, bits))| (at, *bits)).collect(), slices }
    }
}

impl CutShort {
    pub fn has(&self, Entry { position, id, .. }: &Entry) -> bool {
        let is_set = |bits: &[u64; WORDS]| bits[(position % CHUNK / 64) as usize] >> (position % 64) & 1 == 1;
        self.slices.contains(&id.slice())
            && (*position < self.known_from || self.chunks.get(&(position / CHUNK)).is_some_and(is_set))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W1551.
    #[test]
    fn what_lives_on_for_long_enough_to_spread_is_not_among_them() {
        let mut accepted = Accepted::new(0);
        (1000..5000).for_each(|slice| accepted.note_expiry(Slice(slice), Slice(0)));
        assert_eq!(accepted.among(Slice(0)..Slice(5000)).slices, Slice(0)..Slice(1000 + SPREADS_WITHIN));
        accepted.note_expiry(Slice(6000), Slice(0));
        assert_eq!(accepted.among(Slice(0)..Slice(6000)).slices, Slice(0)..Slice(6000));
    }
}
