//! A bounded sample of a run of the log that is complete at its end, and thinner the further back it goes.
//!
//! **Invariant:** it has all of the last [`COMPLETE`] IDs. Of any stretch of the last million, it has at least one in
//! (its distance from the end / 64), by hash.

use std::collections::VecDeque;

use crate::wire::HalfId;
use crate::{Instant, LinkId};

pub(super) const COMPLETE: usize = 1024;
/// Each further level takes one in four of what leaves the last, so the sixth reaches back by 1.4 million: 200 s of the peak.
const THINNED_LEVELS: usize = 6;
const THINNED_EACH: usize = 256;
/// The *sparse* samples lie apart by this part of their distance from the end. So they are the last 8, and 6 more for each doubling.
pub(super) const SPARSE_ONE_IN: u64 = 8;
/// 48 B each.
pub(super) const SIZE_MAX: usize = COMPLETE + THINNED_LEVELS * THINNED_EACH;

#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub id: HalfId,
    pub admitted_at: Instant,
    /// The link on which it came, whose peer has no use for it.
    pub source: Option<LinkId>,
    /// The node had so few peers then that all its holders may be lost together.
    pub is_exposed: bool,
}

#[derive(Default)]
pub(super) struct Reservoir {
    /// Oldest first.
    levels: [VecDeque<Sample>; 1 + THINNED_LEVELS],
}

impl Reservoir {
    pub fn add(&mut self, mut next: Sample) {
        for (depth, level) in self.levels.iter_mut().enumerate() {
            if u64::from_le_bytes(next.id.prefix).trailing_zeros() < 2 * depth as u32 {
                return;
            }
            let is_full = level.len() == if depth == 0 { COMPLETE } else { THINNED_EACH };
            let oldest = level.pop_front_if(|_| is_full);
            level.push_back(next);
            let Some(oldest) = oldest else { return };
            next = oldest;
        }
    }

    /// Newest first.
    pub fn iter(&self) -> impl Iterator<Item = Sample> {
        self.levels.iter().flat_map(|level| level.iter().rev().copied())
    }

    /// The sparse ones, and all that are exposed. Newest first.
    pub fn sparse(&self) -> impl Iterator<Item = Sample> {
        let levels = self.levels.iter().enumerate();
        let weighed = levels.flat_map(|(depth, level)| level.iter().rev().map(move |it| (1 << (2 * depth), it)));
        let (mut distance, mut next) = (0, 0);
        weighed.filter_map(move |(stands_for, &it): (u64, _)| {
            distance += stands_for;
            let is_due = distance > next;
            next = if is_due { distance + (distance / SPARSE_ONE_IN).saturating_sub(1) } else { next };
            (is_due || it.is_exposed).then_some(it)
        })
    }

    pub fn check_invariants(&self) {
        assert!(self.levels.iter().map(VecDeque::len).sum::<usize>() <= SIZE_MAX);
    }
}
