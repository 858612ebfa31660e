//! What the pool held in the slices that have lately expired.
//!
//! A follower may bring a [checkpoint](crate::checkpoint) from a pool that never had some of that. Only these digests can
//! show so once it has been deleted. They are kept in memory alone, so what expired before this run matches no checkpoint.

use std::collections::VecDeque;
use tidewire_transaction::{Slice, Summary};

/// Over two hours with no slice empty, in 5 MB.
const SLICES_MAX: usize = 1 << 17;

pub(crate) type Digest = [u8; 32];

/// In ascending order. A digest that is not known is all zeros.
#[derive(Default)]
pub(crate) struct Bygones(VecDeque<(Slice, Digest)>);

impl Bygones {
    /// Adds a slice that held something, unless it has a later one.
    pub fn add(&mut self, slice: Slice, summary: Option<Summary>) {
        if self.0.back().is_none_or(|(last, _)| *last < slice) {
            if self.0.len() == SLICES_MAX {
                self.0.pop_front();
            }
            self.0.push_back((slice, summary.map_or(Digest::default(), |summary| summary.digest)));
        }
    }

    /// The floor has fallen to this slice.
    pub fn forget_from(&mut self, slice: Slice) {
        self.0.truncate(self.0.partition_point(|(it, _)| *it < slice));
    }

    pub fn first_from(&self, slice: Slice) -> Option<(Slice, Digest)> {
        self.0.get(self.0.partition_point(|(it, _)| *it < slice)).copied()
    }
}
