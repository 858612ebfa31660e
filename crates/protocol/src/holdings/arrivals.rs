//! What has just arrived with a stamp that is not of the present.
//!
//! Clients choose stamps, so an old one does not show that the flood is over. Wrong clocks, retries and inherited stamps all put
//! transactions *in flight* outside the flood's own slices. Only the time of their arrival tells when peers should have them too.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::{Entry, Slice};

use crate::types::range::{BUCKET, FLIGHT_TIME};
use crate::{Instant, Key, SliceRange};

/// A [parity](super::parity) is judged a flight's time and a round trip after it was made, and looks as far back.
const MEMORY: Duration = FLIGHT_TIME.saturating_mul(2).saturating_add(Duration::from_millis(500));
/// 21 MB, or that long at 150,000 a second. Any more count as landed at once.
const ARRIVALS_MAX: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct Arrivals {
    /// Oldest first. The first so many have `landed`.
    all: VecDeque<Arrival>,
    landed: usize,
    /// The others, by bucket and slice.
    in_flight: BTreeMap<u64, [u32; BUCKET as usize]>,
}

pub(super) struct Arrival {
    pub at: Instant,
    pub slice: Slice,
    pub key: Key,
    position: u64,
}

impl Arrivals {
    /// The flood or a client has brought this, and its slice is not one of the flood's.
    pub fn add(&mut self, now: Instant, Entry { id, position, .. }: &Entry) {
        if self.all.len() < ARRIVALS_MAX {
            let slice = id.slice();
            self.all.push_back(Arrival { at: now, slice, key: Key::of(&id.hash), position: *position });
            self.in_flight.entry(slice.0 / BUCKET).or_default()[(slice.0 % BUCKET) as usize] += 1;
        }
    }

    pub fn tick(&mut self, now: Instant) {
        while let Some(&Arrival { slice, .. }) = self.all.get(self.landed).filter(|it| now - it.at > FLIGHT_TIME) {
            self.landed += 1;
            let counts = self.in_flight.get_mut(&(slice.0 / BUCKET)).expect("every arrival is counted");
            counts[(slice.0 % BUCKET) as usize] -= 1;
            if counts.iter().all(|&count| count == 0) {
                self.in_flight.remove(&(slice.0 / BUCKET));
            }
        }
        while self.all.pop_front_if(|it| now - it.at > MEMORY).is_some() {
            self.landed -= 1;
        }
    }

    /// How many of a slice's transactions may still be on their way to other nodes.
    pub fn in_flight(&self, slice: Slice) -> u64 {
        self.in_flight.get(&(slice.0 / BUCKET)).map_or(0, |counts| counts[(slice.0 % BUCKET) as usize].into())
    }

    /// The same for the part of each bucket that lies in a range, if it has any.
    pub fn by_bucket(&self, range: SliceRange) -> impl DoubleEndedIterator<Item = (SliceRange, u64)> {
        let buckets = self.in_flight.range(range.start.0 / BUCKET..range.end.max(range.start).0.div_ceil(BUCKET));
        let parts = buckets.map(move |(&bucket, counts)| {
            let part = SliceRange::of_bucket(bucket).within(range);
            (part, part.slices().map(|it| u64::from(counts[(it.0 % BUCKET) as usize])).sum())
        });
        parts.filter(|&(_, count)| count > 0)
    }

    /// The positions of those that are in flight in a slice, in order.
    pub fn positions(&self, slice: Slice) -> Vec<u64> {
        let in_slice = self.all.range(self.landed..).filter(|it| it.slice == slice);
        in_slice.map(|it| it.position).take(self.in_flight(slice) as usize).collect()
    }

    /// All that are remembered in a range, outwards from those that came at this time: one later, one earlier, and so on.
    pub(super) fn nearest_to(&self, time: Instant, range: SliceRange) -> impl Iterator<Item = &Arrival> {
        let (middle, is_in) =
            (self.all.partition_point(|it| it.at <= time), move |it: &&Arrival| range.contains(it.slice));
        let (mut earlier, mut later) =
            (self.all.range(..middle).rev().filter(is_in), self.all.range(middle..).filter(is_in));
        let pairs = std::iter::from_fn(move || {
            Some([later.next(), earlier.next()]).filter(|it| it.iter().any(Option::is_some))
        });
        pairs.flatten().flatten()
    }
}
