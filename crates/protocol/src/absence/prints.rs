//! A linked peer's last fingerprint of each slice in which it differs.
//!
//! **Invariant:** a slice leaves only by a cover, or by expiry. If there are too many, they lose their fingerprints and not their slices.

use rangemap::RangeMap;
use std::collections::BTreeMap;
use tidewire_transaction::Slice;

use super::GapEnd;
use super::spans::Spans;
use crate::holdings::Print;
use crate::types::range::{hull, join, without};
use crate::wire::Parity;
use crate::{Instant, Salt, SliceRange};

/// 240 kB, or two minutes in which each slice differs.
const PIECES_MAX: usize = 2048;

#[derive(Default)]
pub(super) struct Prints {
    /// Each has when it was last shown.
    pieces: RangeMap<Slice, (Instant, Option<Print>)>,
    /// The bytes of their parities, or more.
    parity_size: usize,
}

impl Prints {
    /// Pools only grow, so a fingerprint takes the place of all that was shown there before.
    pub fn enter(&mut self, now: Instant, range: SliceRange, mut print: Option<Print>) {
        if self.parity_size > 2 * Parity::ALL_SIZE_MAX {
            self.parity_size = self.pieces().filter_map(|it| it.1).map(|it| it.parity.0.len()).sum();
        }
        if let Some(Print { parity, .. }) = &mut print {
            *parity =
                if self.parity_size > 2 * Parity::ALL_SIZE_MAX { Parity::default() } else { std::mem::take(parity) };
            self.parity_size += parity.0.len();
        }
        self.pieces.extend((range.width() > 0).then_some((range.start..range.end, (now, print))));
        if self.pieces.len() > PIECES_MAX
            && let Some(oldest) = hull(self.pieces().take(PIECES_MAX / 2).map(|it| it.0))
        {
            self.pieces.insert(oldest.start..oldest.end, (now, None));
        }
    }

    /// The node has been found to hold all that the peer did in a range, at that time or later.
    pub fn close(&mut self, as_of: Instant, range: SliceRange) {
        if range.width() > 0 && !self.pieces.is_empty() {
            let due = self.pieces.overlapping(range.start..range.end).filter(|(_, (at, _))| *at <= as_of);
            let due = Vec::from_iter(due.map(|(it, _)| it.start.max(range.start)..it.end.min(range.end)));
            due.into_iter().for_each(|it| self.pieces.remove(it));
        }
    }

    fn pieces(&self) -> impl Iterator<Item = (SliceRange, Option<&Print>)> {
        self.pieces.iter().map(|(it, (_, print))| (SliceRange { start: it.start, end: it.end }, print.as_ref()))
    }

    /// Whether any was shown by that time.
    pub fn has_any_from(&self, time: Instant) -> bool {
        self.pieces.iter().any(|(_, (at, _))| *at <= time)
    }

    pub fn hull(&self) -> Option<SliceRange> {
        let ((first, _), (last, _)) = self.pieces.first_range_value().zip(self.pieces.last_range_value())?;
        Some(SliceRange { start: first.start, end: last.end })
    }

    /// Those of these stamps that have had no fingerprint since they were entered. One takes in all that the peer holds there.
    pub fn unexplained(&self, stamps: &Spans) -> Vec<SliceRange> {
        let later = |range: SliceRange| {
            let printed = self.pieces.overlapping(range.start..range.end).filter(|(_, (_, print))| print.is_some());
            printed.flat_map(move |(it, &(at, _))| {
                stamps.entered_by(at, range.within(SliceRange { start: it.start, end: it.end }))
            })
        };
        without(&stamps.to_vec(), &Vec::from_iter(stamps.ranges().flat_map(later)))
    }

    /// The room that their gaps take, in IDs.
    pub fn size(&self) -> usize {
        2 * self.pieces.len()
    }

    /// The gaps that they would leave. The parities are left out if they have more bytes than that.
    pub fn gaps(&self, salt: Salt, parity_size_max: usize) -> impl Iterator<Item = (GapEnd, Vec<SliceRange>)> {
        let all = self.pieces.iter().filter_map(|(_, (at, print))| print.as_ref().map(|it| ((it.query.range, at), it)));
        let mut prints = Vec::from_iter(BTreeMap::from_iter(all).into_values().cloned());
        prints.iter_mut().filter(|_| self.parity_size > parity_size_max).for_each(|it| it.parity = Parity::default());
        let [described, others] = [true, false].map(|has_one| {
            let mut stamps = Vec::from_iter(self.pieces().filter(|it| it.1.is_some() == has_one).map(|it| it.0));
            join(&mut stamps);
            stamps
        });
        let both = [(GapEnd::Match { salt, prints }, described), (GapEnd::Return, others)];
        both.into_iter().filter(|it| !it.1.is_empty())
    }
}
