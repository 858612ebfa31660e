//! What one peer surely holds and the node lacks, unless it lies, and whether it has left a question unanswered.
//!
//! Every answer is entered, whatever state the node is in, and nothing leaves for its age or for a change of that state.
//! Time can only make an entry *overdue*. The [gate](super::gate) decides whether it then stops the node's denials.

use std::collections::VecDeque;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::unproven::hull;
use super::{Counts, LEASE};
use crate::holdings::Holdings;
use crate::types::range::{FLIGHT_TIME, FLOOD_TIME, LEAD_TIME, touches};
use crate::{Instant, Pool, Salt, SliceRange};

/// What a peer shows has had the flood's time already, and its claim may have to wait for what is in flight.
pub(super) const OVERDUE: Duration = FLIGHT_TIME.saturating_add(Duration::from_secs(1));
pub(super) const ENTRIES_MAX: usize = 512;
/// How many slices are the flood's, and how many more have only just been.
const PASSING: u64 = (LEAD_TIME.as_millis() + FLOOD_TIME.as_millis() + FLIGHT_TIME.as_millis()) as u64 / Slice::MS;

#[derive(Clone, Copy)]
pub(super) struct View {
    /// Where the flood's slices end.
    pub present: Slice,
    /// Each sample costs the reading of a slice, which can wait while the node denies nothing anyway.
    pub is_behind: bool,
}

#[derive(Default)]
pub(super) struct Record {
    /// The ranges in which it has more, oldest first. The first has not come.
    entries: VecDeque<Entry>,
    /// Of the slices in which it differs, oldest first. They show a backlog where the node has as many of its own.
    samples: VecDeque<Sample>,
    lacks_sample: bool,
    /// When the oldest question was sent that it has not answered in full since.
    asked_at: Option<Instant>,
    /// It is there, and has let that go unanswered for a lease. That is as if it had shown anything.
    is_mute: bool,
    /// It has been mute for so long that it no longer counts.
    pub is_written_off: bool,
    round_trip: Duration,
    /// Some comparison of all stamps has ended on this link.
    pub has_compared: bool,
    /// From when such a comparison counts [anew](Self::begin_anew), and when the first ended.
    anew: (Instant, Option<Instant>),
    /// None has been begun for that.
    pub is_due_anew: bool,
}

struct Entry {
    shown_at: Instant,
    range: SliceRange,
    count: u64,
    /// The flood had just brought the peer some of it, so it is not pulled until that has had time to come here too.
    is_in_flight: bool,
}

/// One transaction that the peer held.
struct Sample {
    shown_at: Instant,
    slice: Slice,
    hash: u16,
    /// How many the slice held when it was last searched, so that it is read again only once that has changed.
    searched: u64,
}

impl Record {
    /// It has so many in a range, which is more than the node has. What does not fit is still among its
    /// [differences](super::differences), and the next answer shows it again.
    pub fn shown(&mut self, now: Instant, (range, count): (SliceRange, u64), is_in_flight: bool) {
        if self.entries.len() < ENTRIES_MAX {
            self.entries.push_back(Entry { shown_at: now, range, count, is_in_flight });
        }
    }

    /// It differs in a slice that the flood has left, and has nothing in flight there. Most such slices lack nothing, so
    /// those that do not fit are left out.
    pub fn sampled(&mut self, now: Instant, slice: Slice, hash: u16) {
        if self.samples.len() < ENTRIES_MAX {
            self.samples.push_back(Sample { shown_at: now, slice, hash, searched: 0 });
        }
    }

    /// The flood has just brought the peer something in these slices, which are in order. That may be all that a wider
    /// range showed.
    pub fn in_flight(&mut self, slices: &[SliceRange]) {
        if !slices.is_empty() {
            let wide = self.entries.iter_mut().filter(|it| it.range.width() > 1);
            wide.for_each(|it| it.is_in_flight |= touches(slices, it.range));
        }
    }

    /// It has been asked what it holds.
    pub fn asked(&mut self, now: Instant) {
        self.asked_at.get_or_insert(now);
    }

    /// It has answered, and no part was refused.
    pub fn answered(&mut self) {
        (self.asked_at, self.is_mute, self.is_written_off) = (None, false, false);
    }

    /// It may be about to gain what it has not shown yet.
    pub fn begin_anew(&mut self, now: Instant) {
        (self.anew, self.is_due_anew) = ((now, None), true);
    }

    /// A comparison of all stamps that began then has ended, and no part was refused.
    pub fn compared(&mut self, began_at: Instant, now: Instant) {
        (self.anew.1, self.has_compared) = (self.anew.1.or((began_at > self.anew.0).then_some(now)), true);
    }

    /// Whether there has been one since, and all has come that it had shown by the end of that.
    pub fn is_settled_anew(&self) -> bool {
        self.anew.1.is_some_and(|at| self.is_settled_until(at))
    }

    pub fn is_settled_until(&self, time: Instant) -> bool {
        !self.has_any_from(time) && self.samples.front().is_none_or(|it| it.shown_at > time)
    }

    /// Its clock is so far away that no question reaches the stamps that it is taking.
    pub fn is_out_of_reach(&mut self) {
        self.is_mute = true;
    }

    /// Something came from it then. One that is silent altogether is beyond a cut, which the lease is for.
    pub fn heard(&mut self, at: Instant, round_trip: Duration) {
        self.round_trip = round_trip;
        self.is_mute |= self.asked_at.is_some_and(|asked_at| at - asked_at > LEASE + 2 * round_trip);
    }

    /// The node has been seen to hold all that the peer did in these ranges, which are in order, at that time or later.
    pub fn proven(&mut self, as_of: Instant, ranges: &[SliceRange]) {
        let is_left = |range: SliceRange| {
            ranges.get(ranges.partition_point(|it| it.end <= range.start)).is_none_or(|&it| range.within(it) != range)
        };
        if !ranges.is_empty() {
            self.entries.retain(|it| it.shown_at > as_of || is_left(it.range));
            self.samples.retain(|it| it.shown_at > as_of || is_left(SliceRange::of_slice(it.slice)));
        }
    }

    pub fn tick(
        &mut self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        salt: &Salt,
        View { present, is_behind }: View,
    ) {
        // Once part of a range has expired, its count tells nothing.
        let alive_from = holdings.span().start;
        let mut is_met = |it: &mut Entry| it.range.start < alive_from || holdings.count(it.range) >= it.count;
        while self.entries.pop_front_if(&mut is_met).is_some() {}

        let is_worth_it = self.lacks_sample || !is_behind && !self.lacks_count(now);
        // On a long path a claim is given two round trips before it is pulled, and may take two pulls.
        let due_after = OVERDUE + 4 * self.round_trip;
        let is_due = |it: &Sample| is_worth_it && now - it.shown_at >= due_after;
        while let Some(sample @ Sample { slice, hash, .. }) = self.samples.pop_front_if(|it| is_due(it)) {
            let searched = holdings.pool.count(slice);
            if slice < alive_from || searched != sample.searched && holds_sample(holdings, salt, slice, hash) {
                continue;
            }
            if !(present.0.saturating_sub(PASSING)..present.0).contains(&slice.0) {
                self.samples.push_front(Sample { searched, ..sample });
                break;
            }
            // Nothing is pulled while the present passes through it.
            self.samples.push_back(Sample { shown_at: now, ..sample });
        }
        self.lacks_sample = self.samples.front().is_some_and(is_due);
    }

    /// Whether it may hold something that should have come by now.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.is_mute() || self.is_lacking(now)
    }

    /// Whether it surely does, unless it lies.
    pub fn is_lacking(&self, now: Instant) -> bool {
        self.lacks_sample || self.lacks_count(now)
    }

    pub fn lacks_count(&self, now: Instant) -> bool {
        let due_after = |it: &Entry| if it.is_in_flight { OVERDUE + FLIGHT_TIME } else { OVERDUE };
        self.entries.front().is_some_and(|it| now - it.shown_at >= due_after(it))
    }

    /// Whether it has shown more in a slice, which should have come by now.
    pub fn awaits(&self, now: Instant, slice: Slice) -> bool {
        self.lacks_count(now) && self.entries.iter().any(|it| it.range.contains(slice))
    }

    /// Whether any count is left that it had shown by then.
    pub fn has_any_from(&self, time: Instant) -> bool {
        self.entries.front().is_some_and(|it| it.shown_at <= time)
    }

    pub fn is_mute(&self) -> bool {
        self.is_mute && !self.is_written_off
    }

    pub fn is_answering(&self) -> bool {
        !self.is_mute
    }

    pub fn has_been_mute_for(&self, now: Instant, time: Duration) -> bool {
        self.is_mute() && self.asked_at.is_some_and(|at| now - at > time)
    }

    pub fn has_counts(&self) -> bool {
        !self.entries.is_empty()
    }

    /// How many the node will have once so many of the entries have come. The widest were shown first.
    pub fn counts(&self, most: usize) -> Counts {
        let sample = self.samples.front().filter(|_| self.lacks_sample);
        let sample = sample.map(|it| (SliceRange::of_slice(it.slice), it.searched + 1));
        self.entries.iter().take(most).map(|it| (it.range, it.count)).chain(sample).collect()
    }

    /// The stamps of all that.
    pub fn stamps(&self) -> Option<SliceRange> {
        let samples = self.samples.iter().filter(|_| self.lacks_sample).map(|it| SliceRange::of_slice(it.slice));
        hull(self.entries.iter().map(|it| it.range).chain(samples))
    }
}

/// Whether the node has admitted the sample in a peer's fingerprint of a slice.
pub(super) fn holds_sample(holdings: &mut Holdings<impl Pool>, salt: &Salt, slice: Slice, sample: u16) -> bool {
    // In a stuffed slice, most hashes of 16 bits would be found by chance.
    let mut is_held = holdings.is_stuffed(slice);
    let is_read =
        is_held || holdings.for_each_key(slice, |key| is_held = is_held || salt.hash(key) as u16 == sample).is_ok();
    // No peer has asked for that.
    holdings.take_work();
    is_read && is_held
}
