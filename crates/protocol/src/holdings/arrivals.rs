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
/// 30 MB, or that long at 150,000 a second. Any more count as landed at once.
const ARRIVALS_MAX: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct Arrivals {
    /// Oldest first. The first so many have `landed`.
    order: VecDeque<(Instant, Slice)>,
    landed: usize,
    buckets: BTreeMap<u64, Bucket>,
}

#[derive(Default)]
struct Bucket {
    /// By slice.
    in_flight: [u32; BUCKET as usize],
    /// Oldest first.
    all: VecDeque<Arrival>,
}

struct Arrival {
    at: Instant,
    slice: Slice,
    key: Key,
    position: u64,
}

impl Arrivals {
    /// The flood or a client has brought this, and its slice is not one of the flood's.
    pub fn add(&mut self, now: Instant, Entry { id, position, .. }: &Entry) {
        if self.order.len() < ARRIVALS_MAX {
            let slice = id.slice();
            let bucket = self.buckets.entry(slice.0 / BUCKET).or_default();
            bucket.all.push_back(Arrival { at: now, slice, key: Key::of(&id.hash), position: *position });
            bucket.in_flight[(slice.0 % BUCKET) as usize] += 1;
            self.order.push_back((now, slice));
        }
    }

    pub fn tick(&mut self, now: Instant) {
        while let Some(&(_, slice)) = self.order.get(self.landed).filter(|(at, _)| now - *at > FLIGHT_TIME) {
            self.landed += 1;
            self.buckets.entry(slice.0 / BUCKET).and_modify(|it| it.in_flight[(slice.0 % BUCKET) as usize] -= 1);
        }
        while let Some((_, slice)) = self.order.pop_front_if(|(at, _)| now - *at > MEMORY) {
            self.landed -= 1;
            let Bucket { all, .. } = self.buckets.get_mut(&(slice.0 / BUCKET)).expect("every arrival is in its bucket");
            all.pop_front();
            if all.is_empty() {
                self.buckets.remove(&(slice.0 / BUCKET));
            } else if all.capacity() > 4 * all.len() {
                all.shrink_to(2 * all.len());
            }
        }
    }

    /// How many of a slice's transactions may still be on their way to other nodes.
    pub fn in_flight(&self, slice: Slice) -> u64 {
        self.buckets.get(&(slice.0 / BUCKET)).map_or(0, |it| it.in_flight[(slice.0 % BUCKET) as usize].into())
    }

    /// The same for the part of each bucket that lies in a range, if it has any.
    pub fn by_bucket(&self, range: SliceRange) -> impl DoubleEndedIterator<Item = (SliceRange, u64)> {
        let buckets = self.buckets.range(range.start.0 / BUCKET..range.end.max(range.start).0.div_ceil(BUCKET));
        let parts = buckets.map(move |(&bucket, Bucket { in_flight, .. })| {
            let part = SliceRange::of_bucket(bucket).within(range);
            (part, part.slices().map(|it| u64::from(in_flight[(it.0 % BUCKET) as usize])).sum())
        });
        parts.filter(|&(_, count)| count > 0)
    }

    /// The positions of those that are in flight in a slice, in order.
    pub fn positions(&self, slice: Slice) -> Vec<u64> {
        let all = self.buckets.get(&(slice.0 / BUCKET)).into_iter().flat_map(|it| &it.all);
        let mut positions = Vec::from_iter(all.filter(|it| it.slice == slice).map(|it| it.position));
        positions.split_off(positions.len() - self.in_flight(slice) as usize)
    }

    /// All that are remembered in a range within one bucket, outwards from those that came at this time: one later, one
    /// earlier, and so on.
    pub(super) fn nearest_to(&self, time: Instant, range: SliceRange) -> Vec<(Instant, Key)> {
        let Some(Bucket { all, .. }) = self.buckets.get(&(range.start.0 / BUCKET)) else { return Vec::new() };
        let (middle, is_in) = (all.partition_point(|it| it.at <= time), |it: &&Arrival| range.contains(it.slice));
        let (mut earlier, mut nearest) = (all.range(..middle).rev().filter(is_in), Vec::with_capacity(all.len()));
        for later in all.range(middle..).filter(is_in) {
            nearest.push((later.at, later.key));
            nearest.extend(earlier.next().map(|it| (it.at, it.key)));
        }
        nearest.extend(earlier.map(|it| (it.at, it.key)));
        nearest
    }
}
