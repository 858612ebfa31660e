//! The [losses](crate::lost) that have left no IDs, until something proves that they are back.
//!
//! A count proves nothing, since other transactions can make it up. A slice is proven by the digest that it had when its segment was
//! sealed. All else only the owner can end, who knows which peers had the pool before the loss.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewire_transaction::{Slice, Summary};

use crate::record::Position;

/// The start of a slice's digest, or else this.
pub(crate) const NO_DIGEST: u64 = 0;
/// The keys of the file's numbers that belong to no slice. No slice begins at these stamps.
const KEYS: Range<u64> = 1..9;
const ANY_SLICE: Range<Slice> = Slice(0)..Slice(u64::MAX);

/// Damage that has left no IDs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct UnnamedLoss {
    /// They lay among these.
    pub positions: Range<u64>,
    /// They had these stamps, which are all if nothing tells.
    pub slices: Range<Slice>,
    /// None has come back before this position.
    pub found_at: u64,
}

impl UnnamedLoss {
    /// Anywhere in a segment, and with any stamp.
    pub(crate) fn in_segment(number: u64, found_at: u64) -> Self {
        Self::among(Position::new(number, 0).0..Position::new(number + 1, 0).0, found_at)
    }

    pub(crate) fn among(positions: Range<u64>, found_at: u64) -> Self {
        Self { positions, slices: ANY_SLICE, found_at }
    }

    fn and(self, other: Self) -> Self {
        Self {
            positions: self.positions.start.min(other.positions.start)..self.positions.end.max(other.positions.end),
            slices: self.slices.start.min(other.slices.start)..self.slices.end.max(other.slices.end),
            found_at: self.found_at.min(other.found_at),
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Unnamed {
    slices: BTreeMap<Slice, Proof>,
    /// Every earlier slice may have lost some too.
    any_before: Slice,
    /// All of them lay before this position, and the last was found at that one.
    end: u64,
    found_at: u64,
    /// Until the owner has them on its own disk.
    pub untaken: Option<UnnamedLoss>,
}

#[derive(Clone, Copy)]
struct Proof {
    digest: u64,
    /// How many the slice held when it last had another.
    failed_at: Option<u64>,
}

impl Unnamed {
    /// One with any stamp.
    pub fn add(&mut self, loss: UnnamedLoss) {
        self.any_before = self.any_before.max(loss.slices.end);
        self.note(loss);
    }

    /// One in a single slice, which had this digest before.
    pub fn add_slice(&mut self, loss: UnnamedLoss, slice: Slice, digest: u64) {
        // Of two digests, neither need cover what the other does.
        let agrees = self.slices.get(&slice).is_none_or(|it| it.digest == digest);
        self.slices.insert(slice, Proof { digest: if agrees { digest } else { NO_DIGEST }, failed_at: None });
        self.note(UnnamedLoss { slices: slice..slice.next(), ..loss });
    }

    fn note(&mut self, loss: UnnamedLoss) {
        (self.end, self.found_at) = (self.end.max(loss.positions.end), self.found_at.max(loss.found_at));
        self.untaken = Some(self.untaken.take().into_iter().fold(loss, UnnamedLoss::and));
    }

    /// All that is not proven from a slice on, as one loss that was found when the last was.
    pub fn unproven_from(&self, floor: Slice) -> Option<UnnamedLoss> {
        let mut slices = self.slices.range(floor..).map(|(&slice, _)| slice);
        let start = if self.any_before > floor { Slice(0) } else { slices.clone().next()? };
        let end = slices.next_back().map_or(self.any_before, |last| last.next().max(self.any_before));
        Some(UnnamedLoss { positions: 0..self.end, slices: start..end, found_at: self.found_at })
    }

    pub fn is_empty(&self) -> bool {
        self.untaken.is_none() && self.unproven_from(Slice(0)).is_none()
    }

    /// Those with any stamp had one before this slice. Returns whether that is news.
    pub fn bound(&mut self, end: Slice) -> bool {
        let ends = self.untaken.iter_mut().map(|it| &mut it.slices.end).chain([&mut self.any_before]);
        ends.filter(|it| **it == ANY_SLICE.end).map(|it| *it = end).count() > 0
    }

    /// The slices that have a digest, and have changed since they were last held against it. Each comes with that.
    pub fn take_due(&mut self, held_in: impl Fn(Slice) -> u64) -> Vec<(Slice, u64)> {
        let due = self.slices.iter_mut().filter(|(_, it)| it.digest != NO_DIGEST).filter_map(|(&slice, it)| {
            let count = held_in(slice);
            (it.failed_at.replace(count) != Some(count) && count > 0).then_some((slice, it.digest))
        });
        due.collect()
    }

    /// It could not be read.
    pub fn try_again(&mut self, slice: Slice) {
        self.slices.entry(slice).and_modify(|it| it.failed_at = None);
    }

    pub fn strike(&mut self, slice: Slice) {
        self.slices.remove(&slice);
    }

    /// Returns whether any was unproven before this slice.
    pub fn strike_before(&mut self, slice: Slice) -> bool {
        let old = (self.slices.len(), self.any_before);
        while self.slices.first_entry().filter(|it| *it.key() < slice).map(|it| it.remove()).is_some() {}
        if self.any_before <= slice {
            self.any_before = Slice(0);
        }
        if self.slices.is_empty() && self.any_before == Slice(0) {
            self.end = 0;
        }
        old != (self.slices.len(), self.any_before)
    }

    /// For the file, each with its key.
    pub fn numbers(&self) -> impl Iterator<Item = (u64, u64)> {
        let untaken = self.untaken.iter().flat_map(|UnnamedLoss { positions, slices, found_at }| {
            [positions.start, positions.end, slices.start.0, slices.end.0, *found_at]
        });
        let own = KEYS.zip([self.any_before.0, self.end, self.found_at].into_iter().chain(untaken));
        own.chain(self.slices.iter().map(|(slice, it)| (slice.start_ms(), it.digest)))
    }

    /// Release 0.3.0 has left no numbers, but only the slices that `lack` some.
    pub fn from_numbers(mut numbers: BTreeMap<u64, u64>, lacking: impl Iterator<Item = Slice>) -> Self {
        let own = Vec::from_iter(KEYS.map_while(|key| numbers.remove(&key)));
        let (any_before, end, found_at, untaken) = match own[..] {
            [any_before, end, found_at, ref untaken @ ..] => (Slice(any_before), end, found_at, untaken),
            _ => {
                numbers.extend(lacking.map(|slice| (slice.start_ms(), NO_DIGEST)));
                (Slice(0), u64::MAX, 0, &[][..])
            }
        };
        let untaken = <[u64; 5]>::try_from(untaken).ok().map(|[start, end, first, last, found_at]| UnnamedLoss {
            positions: start..end,
            slices: Slice(first)..Slice(last),
            found_at,
        });
        let proof = |(start_ms, digest)| (Slice::containing(start_ms), Proof { digest, failed_at: None });
        Self { slices: numbers.into_iter().map(proof).collect(), any_before, end, found_at, untaken }
    }
}

/// What is kept of a slice's summary.
pub(crate) fn digest_of(summary: Summary) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| summary.digest[at]))
}
