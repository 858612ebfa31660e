//! What a full node remembers of one giver and one taker, from one crossing to the next.
//!
//! A crossing lasts seconds, and whatever takes longer would otherwise begin anew in each:
//!
//! 1. **Loads** keep the size that they have grown to. One that has shrunk begins anew.
//! 2. **A slice that is in flight** is left to the flood, but not for ever. One that keeps gaining would never cross.
//! 3. **A slice that is too large for one filter is [walked](Walk).** The taker orders it by pages, which part children from
//!    their parents, and it does not know who gives. So it is the full node that asks for the giver's own order instead.
//! 4. **Each crossing resumes where the last ended,** so that no difference can hide behind others that last or keep coming.
//! 5. **A route is in use** while its loads bring something, since its ends then have no other way. Its giver's crossings are *wide*.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::crossing::INVITED_MAX;
use super::load::{Capacity, LOAD_MIN};
use crate::range::BUCKET;
use crate::repair::claim::{Has, Walk};
use crate::repair::zones::FLIGHT_TIME;
use crate::wire::{Query, SliceFingerprint};
use crate::{Instant, SliceRange};

/// What has not been used for so long is forgotten. So is a walk that has ended, which is not repeated before.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// A slice that has differed in so many crossings in a row, and for so long, is not merely in flight.
const SIGHTINGS_MAX: u32 = 3;
const IN_FLIGHT_FOR_MAX: Duration = Duration::from_secs(5);
const WALKS_MAX: usize = 8;
/// For so long no order is made for a giver that has cut a load short without sending anything.
const REST: Duration = Duration::from_secs(5);
const IN_USE_FOR: Duration = Duration::from_secs(30);
/// A place from which so many crossings in a row have got nowhere is given up. The taker may have no use for what is there.
const IDLE_MAX: u32 = 3;

pub(super) struct Route {
    used_at: Instant,
    pub capacity: Capacity,
    /// The first slice that the last crossing did not get to.
    pub resumes_at: Option<Slice>,
    /// How many crossings have begun since the last load ended.
    idle: u32,
    /// Some crossing of this pass has got as far as slices.
    is_surveyed: bool,
    in_use_until: Instant,
    rests_until: Instant,
    /// The slices that were in flight in the last pass over all stamps, and those that are in this one.
    in_flight: [BTreeMap<Slice, Sighting>; 2],
    /// Each with when it last went on. One that has ended is `None`.
    walks: BTreeMap<Slice, (Option<Walk>, Instant)>,
}

#[derive(Clone, Copy)]
struct Sighting {
    first_at: Instant,
    /// How many the giver had then.
    count: u64,
    times: u32,
}

impl Route {
    pub fn new(now: Instant) -> Self {
        Self {
            used_at: now,
            capacity: Capacity::default(),
            resumes_at: None,
            idle: 0,
            is_surveyed: false,
            in_use_until: now,
            rests_until: now,
            in_flight: Default::default(),
            walks: BTreeMap::new(),
        }
    }

    pub fn is_stale(&self, now: Instant) -> bool {
        now - self.used_at > REMEMBERED_FOR
    }

    pub fn loaded(&mut self, now: Instant, capacity: Capacity, is_empty: bool) {
        (self.capacity, self.idle) = (capacity, 0);
        self.in_use_until = if is_empty { self.in_use_until } else { now + IN_USE_FOR };
    }

    pub fn is_in_use(&self, now: Instant) -> bool {
        now < self.in_use_until
    }

    pub fn rest(&mut self, now: Instant) {
        self.rests_until = now + REST;
    }

    /// The part of these zones that the next crossing is to compare.
    pub fn next_zones(&mut self, now: Instant, zones: Vec<Query>) -> Vec<Query> {
        if now < self.rests_until {
            return Vec::new();
        }
        self.resumes_at = self.resumes_at.filter(|_| self.idle < IDLE_MAX);
        self.idle = self.idle.saturating_add(1);
        if self.resumes_at.is_none() && std::mem::take(&mut self.is_surveyed) {
            self.in_flight[0] = std::mem::take(&mut self.in_flight[1]);
        }
        let start = Slice(self.resumes_at.map_or(0, |slice| slice.0 / BUCKET * BUCKET));
        let rest = SliceRange { start, end: SliceRange::END_MAX };
        let zones = zones.into_iter().map(|zone| Query { range: zone.range.within(rest), ..zone });
        zones.filter(|zone| zone.range.width() > 0).collect()
    }

    /// A crossing has compared all that it is going to.
    pub fn surveyed(&mut self, now: Instant) {
        (self.used_at, self.capacity.limit) = (now, self.capacity.limit.max(LOAD_MIN));
        self.is_surveyed = true;
        self.walks.retain(|_, (_, at)| now - *at < REMEMBERED_FOR);
    }

    /// Takes what the two ends hold in a slice. Returns whether the taker is to be invited to it.
    pub fn compare(&mut self, now: Instant, slice: Slice, giver: &SliceFingerprint, taker: &SliceFingerprint) -> bool {
        if giver.whole.count == 0 || giver.whole == taker.whole {
            self.walks.remove(&slice);
            return false;
        }
        if let Some((Some(walk), _)) = self.walks.get_mut(&slice) {
            *walk = walk.step(Has { admitted: taker.whole.count, orphans: 0 });
        }
        // Racing the flood would have a sound peer take itself for one that is behind.
        let is_taker_ahead = taker.is_in_flight && taker.whole.count > giver.whole.count;
        if !giver.is_in_flight && !is_taker_ahead {
            return true;
        }
        let first = Sighting { first_at: now, count: giver.whole.count, times: 0 };
        let Sighting { first_at, count, times } = self.in_flight[0].get(&slice).copied().unwrap_or(first);
        if self.in_flight[1].len() < INVITED_MAX {
            self.in_flight[1].insert(slice, Sighting { first_at, count, times: times.saturating_add(1) });
        }
        let lacks_landed = now - first_at >= FLIGHT_TIME && taker.whole.count < count;
        lacks_landed || times >= SIGHTINGS_MAX && now - first_at >= IN_FLIGHT_FOR_MAX
    }

    /// How many of the giver's first to pass over, if a slice that was ordered by a page is to be walked. `counts` are the
    /// giver's and the taker's. One that has fewer waits until the crossing back has given it more.
    pub fn place(&mut self, now: Instant, slice: Slice, [giver, taker]: [u64; 2]) -> Option<u64> {
        // The giver has nothing after that guess, and yet they differ.
        if let Some((Some(Walk::Rest { had, received: 0 }), _)) = self.walks.get(&slice)
            && had.admitted >= giver
        {
            self.walks.remove(&slice);
        }
        if !self.walks.contains_key(&slice) && giver >= taker && self.walks.len() < WALKS_MAX {
            let walk = if giver == taker { Walk::Whole(0) } else { Walk::begin(Has { admitted: taker, orphans: 0 }) };
            self.walks.insert(slice, (Some(walk), now));
        }
        match self.walks.get(&slice)?.0? {
            // It is judged only by the next survey.
            Walk::Rest { had, received } => Some(had.admitted + received),
            walk => walk.place(),
        }
    }

    /// So many more have been carried in a walk, and the giver may have no more.
    pub fn walked(&mut self, now: Instant, slice: Slice, count: usize, is_done: bool) {
        let Some((walk, at)) = self.walks.get_mut(&slice) else { return };
        walk.iter_mut().for_each(|walk| walk.received(count));
        walk.take_if(|walk| is_done && matches!(walk, Walk::Whole(_)));
        *at = if count > 0 { now } else { *at };
    }
}
