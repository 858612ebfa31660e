//! Runs of slices, and the one way in which every node cuts them up.

use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

/// The flood has this long from a stamp to reach everyone.
pub(crate) const FLOOD_TIME: Duration = Duration::from_secs(2);
/// Stamps up to this far ahead are the flood's too.
pub(crate) const LEAD_TIME: Duration = Duration::from_secs(1);
/// The slices that are the flood's at one time.
pub(crate) const FLOODED_SLICES: u64 = FLOOD_TIME.saturating_add(LEAD_TIME).as_millis() as u64 / Slice::MS;
/// How long after a transaction has reached one node it may still be on its way to another.
pub(crate) const FLIGHT_TIME: Duration = Duration::from_millis(1500);
/// An announcement that has not been asked for after this long is left to the repair.
pub(crate) const ANNOUNCEMENT_LIFE: Duration = Duration::from_millis(2500);
/// A heavy flood is given so much longer. Cold links open in that time, and admission control takes effect.
pub(crate) const HEAVY_GRACE: Duration = Duration::from_millis(2500);
/// A peer that announces something later than this after it came here makes the node fetch it again.
pub(crate) const SEEN_FOR: Duration = Duration::from_secs(10);

/// Each node of the tree over time has 2^4 children, so its levels span 64 ms, 1 s, 16 s, 4 min and 70 min.
pub(crate) const LEVEL_BITS: u32 = 4;
/// The slices in a node of the first level.
pub(crate) const BUCKET: u64 = 1 << LEVEL_BITS;

/// The slices from `start` up to, but not including, `end`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SliceRange {
    /// The first slice.
    pub start: Slice,
    /// The one after the last.
    pub end: Slice,
}

impl SliceRange {
    /// No range on the wire ends later. It is two million years away, and keeps all arithmetic from overflowing.
    pub const END_MAX: Slice = Slice(1 << 50);

    pub(crate) const ALL: Self = Self { start: Slice(0), end: Self::END_MAX };

    /// A range of one slice.
    pub fn of_slice(slice: Slice) -> Self {
        Self { start: slice, end: slice.next() }
    }

    /// The slices of the bucket with this number.
    pub(crate) fn of_bucket(number: u64) -> Self {
        Self { start: Slice(number * BUCKET), end: Slice((number + 1) * BUCKET) }
    }

    /// How many slices it has.
    pub fn width(&self) -> u64 {
        self.end.0.saturating_sub(self.start.0)
    }

    pub(crate) fn contains(&self, slice: Slice) -> bool {
        self.start <= slice && slice < self.end
    }

    /// What lies in both, which may be nothing.
    pub(crate) fn within(&self, other: Self) -> Self {
        Self { start: self.start.max(other.start), end: self.end.min(other.end) }
    }

    /// The least range that has both.
    pub(crate) fn spanning(self, other: Self) -> Self {
        Self { start: self.start.min(other.start), end: self.end.max(other.end) }
    }

    /// What lies before it, and what after.
    pub(crate) fn complement(&self) -> [Self; 2] {
        [Self { start: Slice(0), end: self.start }, Self { start: self.end, end: Self::END_MAX }]
    }

    /// Every ID that could lie in it.
    pub(crate) fn ids(&self) -> std::ops::Range<TransactionId> {
        let first_of = |slice: Slice| TransactionId { created_ms: slice.start_ms(), hash: [0; 32] };
        first_of(self.start)..first_of(self.end)
    }

    /// Cuts it along the borders of the lowest level of the tree, from buckets up, that gives at most so many parts.
    pub(crate) fn split(&self, parts_max: u64) -> impl ExactSizeIterator<Item = Self> + use<> {
        let (start, end) = (self.start.0, self.end.0);
        let count = move |step: u64| end.div_ceil(step) - start / step;
        let mut step = BUCKET;
        while count(step) > parts_max {
            step <<= LEVEL_BITS;
        }
        (0..count(step) as usize).map(move |at| {
            let border = (start / step + at as u64) * step;
            Self { start: Slice(border.max(start)), end: Slice((border + step).min(end)) }
        })
    }

    /// Its slices, in order.
    pub fn slices(&self) -> impl Iterator<Item = Slice> + use<> {
        (self.start.0..self.end.0).map(Slice)
    }
}

/// The slices that a node leaves to the flood while its clock shows this time.
pub(crate) fn live_at(now_ms: u64) -> SliceRange {
    let start = Slice::containing(now_ms.saturating_sub(FLOOD_TIME.as_millis() as u64));
    SliceRange { start, end: Slice::containing(now_ms.saturating_add(LEAD_TIME.as_millis() as u64)) }
}

/// The least range that has all of these.
pub(crate) fn hull(ranges: impl IntoIterator<Item = SliceRange>) -> Option<SliceRange> {
    ranges.into_iter().filter(|range| range.width() > 0).reduce(SliceRange::spanning)
}

/// Puts ranges in order, and joins those that meet.
pub(crate) fn join(ranges: &mut Vec<SliceRange>) {
    ranges.retain(|it| it.width() > 0);
    ranges.sort_unstable();
    ranges.dedup_by(|next, range| {
        let is_joined = next.start <= range.end;
        range.end = if is_joined { range.end.max(next.end) } else { range.end };
        is_joined
    });
}

/// Joins the nearest neighbours among ranges that are in order, until there are only so many.
pub(crate) fn coarsen(ranges: &mut Vec<SliceRange>, most: usize) {
    if let excess @ 1.. = ranges.len().saturating_sub(most.max(1)) {
        let mut borders = Vec::from_iter(1..ranges.len());
        borders.sort_by_key(|&at| ranges[at].start.0 - ranges[at - 1].end.0);
        borders[..excess].iter().for_each(|&at| ranges[at - 1].end = ranges[at].start);
        join(ranges);
    }
}

/// What is left of some ranges once others are taken out. Each list is in order.
pub(crate) fn without(ranges: &[SliceRange], taken: &[SliceRange]) -> Vec<SliceRange> {
    let starts = [Slice(0)].into_iter().chain(taken.iter().map(|it| it.end));
    let ends = taken.iter().map(|it| it.start).chain([SliceRange::END_MAX]);
    let between = starts.zip(ends).map(|(start, end)| SliceRange { start, end }).filter(|it| it.width() > 0);
    intersection(ranges, &Vec::from_iter(between))
}

/// Whether a range overlaps any of some that are in order.
pub(crate) fn touches(ranges: &[SliceRange], range: SliceRange) -> bool {
    ranges.get(ranges.partition_point(|it| it.end <= range.start)).is_some_and(|it| it.start < range.end)
}

/// Of two lists in order, in neither of which any ranges overlap.
pub(crate) fn intersection(mut ones: &[SliceRange], mut others: &[SliceRange]) -> Vec<SliceRange> {
    let mut common = Vec::new();
    while let ([one, later_ones @ ..], [other, later_others @ ..]) = (ones, others) {
        common.extend(Some(one.within(*other)).filter(|both| both.width() > 0));
        if one.end < other.end { ones = later_ones } else { others = later_others }
    }
    common
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn parts_tile_the_range_and_are_narrower(start in 0..1u64 << 40, scale in 1..40, width in any::<u64>()) {
            let range = SliceRange { start: Slice(start), end: Slice(start + BUCKET + 1 + width % (1u64 << scale)) };
            let parts: Vec<_> = range.split(32).collect();
            prop_assert!((2..=32).contains(&parts.len()));
            prop_assert_eq!((parts[0].start, parts[parts.len() - 1].end), (range.start, range.end));
            prop_assert!(parts.windows(2).all(|pair| pair[0].end == pair[1].start && pair[1].width() > 0));
        }
    }
}
