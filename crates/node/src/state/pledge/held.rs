//! What peers are known to have on their disks, by stamp and by where it lies in this node's log.

use rangemap::RangeMap;
use std::ops::Range;
use tidewire_transaction::{Entry, Slice};

/// Comparisons of everything leave a handful. Beyond so many the narrowest are forgotten, which only makes the node less sure.
const PIECES_MAX: usize = 256;

/// For each slice, a position before which a peer has all that the pool does there.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Held(RangeMap<Slice, u64>);

impl Held {
    pub fn add(&mut self, slices: Range<Slice>, before: u64) {
        if slices.is_empty() {
            return;
        }
        let better = self.0.overlapping(&slices).filter(|(_, known)| **known > before);
        let better = Vec::from_iter(better.map(|(slices, known)| (slices.clone(), *known)));
        self.0.insert(slices, before);
        self.0.extend(better);
        if self.0.len() > PIECES_MAX {
            *self = Self::from_iter(self.widest(PIECES_MAX / 2));
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.pieces().for_each(|(slices, before)| self.add(slices, before));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn covers(&self, id_slice: Slice, position: u64) -> bool {
        self.0.get(&id_slice).is_some_and(|&before| position < before)
    }

    pub fn has(&self, entry: &Entry) -> bool {
        self.covers(entry.id.slice(), entry.position)
    }

    /// Takes from both ends of a range the slices in which all before this position is held.
    pub fn trim(&self, slices: &mut Range<Slice>, end: u64) {
        let piece = |slice| self.0.get_key_value(&slice).filter(|(_, before)| **before >= end).map(|(it, _)| it);
        while let Some(first) = piece(slices.start).filter(|_| !slices.is_empty()) {
            slices.start = first.end;
        }
        while let Some(last) = (!slices.is_empty()).then(|| piece(Slice(slices.end.0 - 1))).flatten() {
            slices.end = last.start;
        }
    }

    /// Forgets the pieces that have wholly expired.
    pub fn expire_before(&mut self, slice: Slice) {
        while let Some(first) = self.0.first_range_value().map(|(it, _)| it.clone()).filter(|it| it.end <= slice) {
            self.0.remove(first);
        }
    }

    pub fn pieces(&self) -> impl Iterator<Item = (Range<Slice>, u64)> {
        self.0.iter().map(|(slices, before)| (slices.clone(), *before))
    }

    /// No more than so many pieces. Neighbours become one, by the lesser of their positions, before any is left out.
    pub fn widest(&self, count: usize) -> Vec<(Range<Slice>, u64)> {
        let (mut pieces, width) = (Vec::from_iter(self.pieces()), |it: &Range<Slice>| it.end.0 - it.start.0);
        while pieces.len() > count {
            let joints = (1..pieces.len()).filter(|&at| pieces[at - 1].0.end == pieces[at].0.start);
            if let Some(at) = joints.min_by_key(|&at| pieces[at - 1].1.abs_diff(pieces[at].1)) {
                let (slices, before) = pieces.remove(at);
                (pieces[at - 1].0.end, pieces[at - 1].1) = (slices.end, before.min(pieces[at - 1].1));
            } else {
                pieces.sort_by_key(|(slices, _)| std::cmp::Reverse(width(slices)));
                pieces.truncate(count);
            }
        }
        pieces
    }
}

impl FromIterator<(Range<Slice>, u64)> for Held {
    fn from_iter<I: IntoIterator<Item = (Range<Slice>, u64)>>(pieces: I) -> Self {
        Self(pieces.into_iter().filter(|(slices, _)| !slices.is_empty()).collect())
    }
}
