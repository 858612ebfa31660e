//! Which of the stamps that a leap of the clock has cut short make dead letters, whatever peers have confirmed.
//!
//! Only what the node has accepted itself does, and only if the leap has ended its life or nearly so. What lives on reaches
//! the peers that have told the right time.

use rangemap::RangeSet;
use std::cell::OnceCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use tidewire_store::position_after;
use tidewire_transaction::{Entry, Slice};

use super::book::hull;

/// Expiry moves by less in one round, unless it leaps.
const LEAP_MIN: u64 = 1000 / Slice::MS;
/// Catching up takes no longer.
const SPREADS_WITHIN: u64 = 30_000 / Slice::MS;
/// A chunk is closed once its runs take so much.
const CHUNK_BYTES: usize = 4096;

/// The positions that this run has given an OK for. It takes a few bytes for each *run* of them that lie side by side in the log.
pub(super) struct Accepted {
    /// An earlier run may have accepted any before this one.
    known_from: u64,
    /// Oldest first.
    chunks: VecDeque<Arc<Chunk>>,
    open: Chunk,
    /// How far expiry has come, and what its last leap has left no time to spread.
    expired_before: Slice,
    unspread_before: Slice,
}

#[derive(Clone, Default)]
struct Chunk {
    slices: Range<Slice>,
    /// The start and the end of each run but the last, each as its distance from the number before.
    bytes: Vec<u8>,
    encoded_to: u64,
    last: Range<u64>,
}

/// Those among some stamps.
pub(super) struct CutShort {
    pub slices: Range<Slice>,
    known_from: u64,
    /// Each with its runs, once those are needed.
    chunks: Vec<(Arc<Chunk>, OnceCell<RangeSet<u64>>)>,
}

impl Accepted {
    pub fn new(known_from: u64) -> Self {
        let (chunks, open, expired_before, unspread_before) = Default::default();
        Self { known_from, chunks, open, expired_before, unspread_before }
    }

    pub fn add(&mut self, entry: &Entry) {
        if self.open.last.end != entry.position {
            if self.open.bytes.len() >= CHUNK_BYTES {
                self.open.bytes.shrink_to_fit();
                self.chunks.push_back(std::mem::take(&mut self.open).into());
            }
            self.open.begin_run(entry.position);
        }
        let Chunk { slices, last, .. } = &mut self.open;
        (*slices, last.end) = (hull(slices.clone(), entry.id.slice()..entry.id.slice().next()), position_after(entry));
    }

    /// All before the first slice has expired, and all before the second is deleted.
    pub fn note_expiry(&mut self, expired_before: Slice, deleted_before: Slice) {
        if expired_before.0 > std::mem::replace(&mut self.expired_before, expired_before).0.saturating_add(LEAP_MIN) {
            self.unspread_before = Slice(expired_before.0.saturating_add(SPREADS_WITHIN));
        }
        while self.chunks.pop_front_if(|it| it.slices.end <= deleted_before).is_some() {}
    }

    pub fn among(&self, slices: Range<Slice>) -> CutShort {
        let (slices, mut chunks) = (slices.start..slices.end.min(self.unspread_before), Vec::new());
        if !slices.is_empty() {
            let is_met = |it: &&Arc<Chunk>| it.slices.start < slices.end && slices.start < it.slices.end;
            chunks.extend(self.chunks.iter().filter(is_met).cloned().chain([self.open.clone().into()]));
        }
        CutShort {
            slices,
            known_from: self.known_from,
            chunks: chunks.into_iter().map(|it| (it, OnceCell::new())).collect(),
        }
    }
}

impl Chunk {
    /// A distance takes seven bits to a byte. Its lowest bit is its sign, since a repeat lies earlier.
    fn begin_run(&mut self, position: u64) {
        for next in [self.last.start, self.last.end] {
            let distance = next.wrapping_sub(std::mem::replace(&mut self.encoded_to, next)) as i64;
            let mut rest = (distance << 1 ^ distance >> 63) as u64;
            while rest >= 0x80 {
                self.bytes.push(rest as u8 | 0x80);
                rest >>= 7;
            }
            self.bytes.push(rest as u8);
        }
        self.last = position..position;
    }

    fn runs(&self) -> RangeSet<u64> {
        let ends = self.bytes.split_inclusive(|byte| *byte < 0x80).scan(0u64, |position, bytes| {
            let number = bytes.iter().rev().fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f));
            *position = position.wrapping_add(number >> 1 ^ (number & 1).wrapping_neg());
            Some(*position)
        });
        let ends = Vec::from_iter(ends.chain([self.last.start, self.last.end]));
        ends.chunks_exact(2).map(|run| run[0]..run[1]).filter(|run| !run.is_empty()).collect()
    }
}

impl CutShort {
    pub fn has(&self, Entry { position, id, .. }: &Entry) -> bool {
        let mut chunks = self.chunks.iter().filter(|(chunk, _)| chunk.slices.contains(&id.slice()));
        self.slices.contains(&id.slice())
            && (*position < self.known_from
                || chunks.any(|(it, runs)| runs.get_or_init(|| it.runs()).contains(position)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};
    use tidewire_transaction::TransactionId;

    /// T1802.
    #[test]
    fn it_knows_just_what_was_accepted_or_repeated_in_a_few_bytes_for_each_run() {
        let (mut accepted, mut random) = (Accepted::new(0), rand::rngs::StdRng::seed_from_u64(0));
        let (mut log, mut position) = (Vec::<(Entry, bool)>::new(), 1 << 45);
        for created_ms in 0..100_000 {
            let id = TransactionId { created_ms, hash: [0; 32] };
            log.push((Entry { id, position, size: random.random_range(10..1000) }, false));
            position = position_after(&log[log.len() - 1].0) + if created_ms % 9999 == 0 { 1 << 26 } else { 0 };
            let at = if random.random_bool(0.01) { random.random_range(0..log.len()) } else { log.len() - 1 };
            if random.random_bool(0.5) {
                accepted.add(&log[at].0);
                log[at].1 = true;
            }
        }
        accepted.note_expiry(Slice(1 << 20), Slice(0));
        let cut_short = accepted.among(Slice(0)..Slice(1 << 20));
        assert!(log.iter().all(|(entry, is_own)| cut_short.has(entry) == *is_own));
        assert!(accepted.chunks.len() * CHUNK_BYTES < 3 * 50_000);
    }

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
