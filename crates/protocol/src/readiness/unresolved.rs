//! The stamps in which a peer differs, while it is slow to say how, or to send what the node has pulled there.
//!
//! A peer that has fewer may hold some of its own all the same, and a count can be met by others. Only its slices tell, or a
//! pull that has ended. Both take a few round trips, unless its line is full, as that of the holder of a backlog is. Until then
//! those stamps are [unproven](super::unproven). It has not shown that it has more, so unless it is delivering old stamps,
//! this counts only for as long as a heal may take, and leaves no debt.
//!
//! A peer whose answers wait, or are refused, may differ anywhere. Most such are merely behind. So that counts only if it owes
//! what it has announced, or has lately been the first to bring something late, as one does whose line is full of its own clients' payments.
//! Those that it has announced, and been slow to send, it has shown. They stay owed if it leaves.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::absence::TIMEOUT;
use super::lag::Lag;
use super::record::OVERDUE;
use super::unproven::hull;
use crate::{Instant, SliceRange};

/// A longer one is a queue's, which is just what is being looked for.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(500);

/// A peer that was last heard so long before an answer was late has not been seen to keep it waiting.
const SILENT_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Unresolved {
    /// Where hashes have differed, and since when, until a comparison has come down to slices.
    differing: Option<(SliceRange, Instant)>,
    /// The same of its oldest open pull, unless that has been proven needless, and when the last such was sent.
    pull: Option<(SliceRange, Instant)>,
    needless_pull_at: Option<Instant>,
    /// The stamps of its own clients' payments, if it has been heard long after it announced them, and they have not come.
    submissions: Option<SliceRange>,
    /// They wait in a queue, whether or not for that long.
    pub(super) do_submissions_queue: bool,
    overdue: Option<Overdue>,
    /// Some comparison of all stamps has ended on this link.
    pub(super) has_compared: bool,
    /// What counts of what is overdue.
    heeded: Option<SliceRange>,
    /// It has lasted. Most such spells are short, and each word of one would go to all peers.
    has_lasted: bool,
    /// It has sent old stamps meanwhile. Any peer may have before, since those are late ones too.
    is_borne_out: bool,
}

struct Overdue {
    range: SliceRange,
    since: Instant,
    /// When an answer was last late. What the peer had claimed by then has yet to be checked.
    until: Instant,
}

impl Unresolved {
    /// It holds something in this range, and not just what the node does.
    pub fn differs(&mut self, now: Instant, range: SliceRange) {
        let (known, since) = self.differing.unwrap_or((range, now));
        self.differing = hull([known, range]).map(|both| (both, since));
    }

    /// A comparison of all stamps has ended, which has followed all that differs, or was prompt.
    pub fn compared(&mut self, now: Instant) {
        self.has_compared = true;
        // A difference that is newer than the last late answer renews nothing, or a trickle of late stamps would for ever.
        if let Some((_, since)) = self.differing.take() {
            self.overdue.iter_mut().filter(|it| since <= it.until).for_each(|it| it.until = now);
        }
    }

    pub(super) fn forget_differences(&mut self) {
        self.differing = None;
    }

    /// The node has been seen to hold all that the peer did at that time, but in the ranges that `are_left`.
    pub(super) fn proven(&mut self, as_of: Instant, are_left: impl Fn(SliceRange) -> bool) {
        self.differing.take_if(|&mut (range, since)| since <= as_of && !are_left(range));
        let needless = self.pull.take_if(|&mut (range, since)| since <= as_of && !are_left(range));
        self.needless_pull_at = needless.map(|(_, at)| at).or(self.needless_pull_at);
        self.overdue.take_if(|it| it.since <= as_of && !are_left(it.range));
    }

    /// `pull` has the slices of its oldest open pull, and when that was sent. One that is silent is not slow, but gone.
    pub fn note_delays(
        &mut self,
        now: Instant,
        heard_at: Instant,
        round_trip: Duration,
        pull: Option<(SliceRange, Instant)>,
    ) {
        self.pull = pull.filter(|&(_, at)| Some(at) != self.needless_pull_at);
        let as_of = now.min(heard_at + SILENT_AFTER);
        let late =
            self.differing.into_iter().chain(self.pull).filter(|&(_, since)| !is_prompt(as_of - since, round_trip));
        let late = hull(late.map(|(range, _)| range).chain(self.submissions));
        late.into_iter().for_each(|late| self.note_overdue(now, late));
    }

    /// Takes the stamps of the submissions that it has announced and that have not come, and when the first were announced.
    pub fn note_submissions(&mut self, heard_at: Instant, round_trip: Duration, all: Option<(SliceRange, Instant)>) {
        let waited = all.map_or(Duration::ZERO, |(_, since)| heard_at - since);
        self.do_submissions_queue = is_queued(waited, round_trip);
        self.submissions = all.filter(|_| !is_prompt(waited, round_trip)).map(|(range, _)| range);
    }

    /// An answer had been waited for so long when the peer was last heard. What is overdue stays so until its queue has gone.
    pub(super) fn note_wait(&mut self, heard_at: Instant, waited: Duration, round_trip: Duration) {
        let overdue = self.overdue.iter_mut().filter(|_| is_queued(waited, round_trip));
        overdue.for_each(|it| it.until = it.until.max(heard_at));
    }

    /// It has many more in this range. On a new link that is a backlog, where later it may be what the flood has missed.
    pub fn has_many_more(&mut self, now: Instant, range: SliceRange) {
        if !self.has_compared {
            self.note_overdue(now, range);
        }
    }

    /// It may hold something in this range that should have come by now.
    pub(super) fn note_overdue(&mut self, now: Instant, range: SliceRange) {
        let (known, since) = self.overdue.as_ref().map_or((range, now), |it| (it.range, it.since));
        self.overdue = hull([known, range]).map(|range| Overdue { range, since, until: now });
    }

    /// When an answer was last late, once the next would have been by now.
    pub(super) fn late_until(&self, now: Instant, round_trip: Duration) -> Option<Instant> {
        self.overdue.as_ref().map(|it| it.until).filter(|&at| !is_prompt(now - at, round_trip))
    }

    /// Nothing is left that the peer had shown or claimed by then, or it has been covered.
    pub(super) fn settle(&mut self) {
        self.overdue = None;
    }

    /// Where it differs or is being pulled from, whether or not that is overdue.
    pub(super) fn under_way(&self) -> Option<SliceRange> {
        hull(self.differing.into_iter().chain(self.pull).map(|(range, _)| range))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.differing.is_none() && self.overdue.is_none()
    }

    /// Decides what counts. That is nothing unless the peer `is_believed`.
    pub(super) fn heed(&mut self, now: Instant, is_believed: bool, is_delivering: bool, lag: &Lag) {
        let overdue = self.overdue.as_ref().filter(|it| is_believed && (is_delivering || now - it.since < TIMEOUT));
        self.has_lasted = overdue.is_some_and(|it| it.until - it.since >= OVERDUE);
        self.is_borne_out = overdue.is_some_and(|it| lag.has_sent_old_since(it.since));
        self.heeded = overdue.map(|it| it.range);
    }

    pub(super) fn unproven(&self, must_have_lasted: bool) -> Option<SliceRange> {
        self.heeded.filter(|_| self.has_lasted || !must_have_lasted)
    }

    /// What stays so if it leaves for good. It announces a burst only a little ahead, so the rest may reach the `present`.
    pub(super) fn owed(&self, present: Slice) -> Option<SliceRange> {
        let burst = self.submissions.map(|it| SliceRange { end: it.end.max(present), ..it });
        let is_waiting = self.is_borne_out && (self.differing.is_some() || self.pull.is_some());
        self.heeded.and_then(|heeded| hull(is_waiting.then_some(heeded).into_iter().chain(burst)))
    }
}

fn is_queued(waited: Duration, round_trip: Duration) -> bool {
    waited > ROUND_TRIP_MAX + round_trip.min(ROUND_TRIP_MAX)
}

/// Whether it has taken no longer than a few splits do.
pub(crate) fn is_prompt(took: Duration, round_trip: Duration) -> bool {
    took < OVERDUE + 4 * round_trip.min(ROUND_TRIP_MAX)
}
