//! What has just arrived with a stamp that is not of the present.
//!
//! Clients choose stamps, so an old one does not show that the flood is over. Wrong clocks, retries and inherited stamps all put
//! transactions *in flight* outside the flood's own slices. Only the time of their arrival tells when peers should have them too.

use std::collections::{BTreeMap, VecDeque};
use tidewire_transaction::{Entry, Slice};

use crate::Instant;
use crate::range::FLIGHT_TIME;

/// 6 MB, or a flight's time of 170,000 a second. Any more count as landed at once.
const ARRIVALS_MAX: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct Arrivals {
    /// Oldest first.
    all: VecDeque<Arrival>,
    in_flight: BTreeMap<Slice, u64>,
}

struct Arrival {
    at: Instant,
    slice: Slice,
    position: u64,
}

impl Arrivals {
    /// The flood or a client has brought this, and its slice is not one of the flood's.
    pub fn add(&mut self, now: Instant, entry: &Entry) {
        if self.all.len() < ARRIVALS_MAX {
            self.all.push_back(Arrival { at: now, slice: entry.id.slice(), position: entry.position });
            *self.in_flight.entry(entry.id.slice()).or_default() += 1;
        }
    }

    pub fn tick(&mut self, now: Instant) {
        while let Some(Arrival { slice, .. }) = self.all.pop_front_if(|it| now - it.at > FLIGHT_TIME) {
            match self.in_flight.get_mut(&slice) {
                Some(count @ 2..) => *count -= 1,
                _ => _ = self.in_flight.remove(&slice),
            }
        }
    }

    /// How many of a slice's transactions may still be on their way to other nodes.
    pub fn in_flight(&self, slice: Slice) -> u64 {
        self.in_flight.get(&slice).copied().unwrap_or(0)
    }

    /// The positions of those, in order.
    pub fn positions(&self, slice: Slice) -> Vec<u64> {
        let in_slice = self.all.iter().filter(|it| it.slice == slice);
        in_slice.map(|it| it.position).take(self.in_flight(slice) as usize).collect()
    }
}
