//! What an answer proves: in which ranges the node has admitted all that the peer held.
//!
//! What was not asked, was refused, agrees only in its count or is held only as an orphan proves nothing.

use tidewire_transaction::Slice;

use crate::context::work::price;
use crate::holdings::{self, Holdings};
pub(super) use crate::types::range::touches;
use crate::wire::{Method, Parts, Query, SliceFingerprint};
use crate::{Pool, Salt, SliceRange};

/// Of the ranges that are open with a peer.
#[derive(Default)]
pub(super) struct Evidence {
    pub covered: Vec<SliceRange>,
    /// The slices in which the peer has something that the node lacks, though it has no more.
    pub lacking: Vec<(SliceRange, u64)>,
    /// Those in which it has more, with its fingerprints.
    pub awaited: Vec<(Slice, SliceFingerprint)>,
}

impl Evidence {
    pub fn of<'a>(
        holdings: &mut Holdings<impl Pool>,
        salt: &Salt,
        open: &[SliceRange],
        answers: impl Iterator<Item = (Query, &'a Parts)>,
    ) -> Self {
        let mut evidence = Self::default();
        for (query, parts) in answers.filter(|(query, _)| touches(open, query.range)) {
            let is_hashed = query.method != Method::Count;
            match parts {
                Parts::Same if is_hashed => evidence.covered.push(query.range),
                Parts::Slices(slices) if query.is_narrow() => {
                    for (slice, &theirs) in query.range.slices().zip(slices) {
                        if theirs.whole.count == 0 {
                            evidence.covered.push(SliceRange::of_slice(slice));
                        } else if is_hashed && touches(open, SliceRange::of_slice(slice)) {
                            evidence.weigh(holdings, salt, slice, theirs);
                        }
                    }
                }
                Parts::Ranges(ranges) if !query.is_narrow() && is_hashed => {
                    let same = query.parts().zip(ranges).filter(|&(range, &theirs)| {
                        theirs.count == 0
                            || touches(open, range)
                                && holdings.count(range) == theirs.count
                                && holdings.fingerprint(Query { range, ..query }, salt) == Ok(theirs)
                    });
                    evidence.covered.extend(same.map(|(range, _)| range));
                }
                _ => {}
            }
        }
        evidence
    }

    fn weigh(&mut self, holdings: &mut Holdings<impl Pool>, salt: &Salt, slice: Slice, theirs: SliceFingerprint) {
        let (range, ours) = (SliceRange::of_slice(slice), holdings.pool.count(slice));
        if ours < theirs.whole.count {
            return self.awaited.push((slice, theirs));
        }
        if holdings.is_stuffed(slice) {
            let is_same = holdings.slice_fingerprint(slice, salt, false).is_ok_and(|ours| ours.whole == theirs.whole);
            return self.covered.extend(is_same.then_some(range));
        }
        let Ok(mut hashes) = holdings.hashes(slice, salt) else { return };
        // The orphans come last.
        hashes.truncate(ours as usize);
        if holdings::is_subset(theirs.whole, &hashes) {
            return self.covered.push(range);
        }
        holdings.add_work(price::NO_SUBSET);
        if !hashes.iter().any(|&hash| hash as u16 == theirs.sample) {
            self.lacking.push((range, ours + 1));
        }
    }
}
