//! What one peer has shown and the node has not been seen to hold, and whether it has left a question unanswered.
//!
//! Every answer is entered, whatever state the node is in, and nothing leaves for its age or for a change of that state.
//! Time can only make an entry *overdue*. The [gate](super::gate) decides whether it then stops the node's denials.

use std::collections::VecDeque;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::sample::Sample;
use super::unproven::{Unproven, hull};
use super::unresolved::Unresolved;
use super::{LEASE, Shown};
use crate::holdings::{self, Holdings};
use crate::range::touches;
use crate::range::{FLIGHT_TIME, FLOOD_TIME, LEAD_TIME};
use crate::wire::{Fingerprint, SliceFingerprint};
use crate::{Instant, Pool, STATUS_LIFE, Salt, SliceRange};

/// What a peer shows has had the flood's time already, and its claim may have to wait for what is in flight.
pub(super) const OVERDUE: Duration = FLIGHT_TIME.saturating_add(Duration::from_secs(1));
const ENTRIES_MAX: usize = 512;
/// How many slices are the flood's, and how many more have only just been.
const PASSING: u64 = (LEAD_TIME.as_millis() + FLOOD_TIME.as_millis() + FLIGHT_TIME.as_millis()) as u64 / Slice::MS;

#[derive(Clone, Copy)]
pub(super) struct View {
    /// Where the flood's slices end.
    pub present: Slice,
    /// Each claim costs the reading of a slice, which can wait while the node denies nothing anyway.
    pub is_behind: bool,
}

#[derive(Default)]
pub(crate) struct Record {
    /// Oldest first. The first has not come.
    entries: VecDeque<Entry>,
    /// The slices in which it differs, oldest first. They show a backlog where the node has as many of its own.
    claims: VecDeque<Claim>,
    lacks_claim: bool,
    /// The first count of the flood's slices that has yet to be met. It is never overdue, and only part of a debt.
    /// It may stay unmet for long, so the last is kept too.
    in_flood: [Option<(SliceRange, u64)>; 2],
    /// Those that only a pull can settle, until the repair takes them.
    pub to_pull: Vec<(Slice, SliceFingerprint)>,
    pub unresolved: Unresolved,

    /// When the oldest question was sent that it has not answered in full since.
    asked_at: Option<Instant>,
    /// It is there, and has let that go unanswered for a lease. That is as if it had shown anything.
    is_mute: bool,
    /// The same of any question of a comparison, a ping too, for as long as that is open.
    is_slow: bool,
    /// The node has asked it for something that it has announced.
    pub owes_bodies: bool,
    /// It has been mute for so long that it no longer counts.
    is_written_off: bool,
    round_trip: Duration,
    /// From when a comparison of all stamps counts [anew](Self::begin_anew), and when the first such ended.
    anew: (Instant, Option<Instant>),
    /// None has been begun for that.
    pub(super) is_due_anew: bool,
    /// Where the ranges end that did not fit since the stamps were last opened. Only another cover can make up for those.
    pub(super) lost_before: Option<Slice>,
}

struct Entry {
    shown_at: Instant,
    range: SliceRange,
    count: u64,
    /// The hash of its fingerprint, if the range is a slice.
    hash: Option<u32>,
    /// The flood had just brought the peer some of it, so it is not pulled until that has had time to come here too.
    is_in_flight: bool,
}

struct Claim {
    made_at: Instant,
    slice: Slice,
    theirs: SliceFingerprint,
    /// A later pull has ended in Done, and all that it brought was admitted.
    is_pulled: bool,
    /// Such a pull has been asked for, for the sake of proof alone.
    is_checked: bool,
    /// How many the slice held when it was last found wanting.
    wanting_at: u64,
    /// It then had fewer, or not the sample.
    is_short: bool,
}

#[derive(PartialEq, Eq)]
enum Finding {
    Met,
    /// The node has as many, and the sample. Most likely the peer had only missed one.
    Unproven,
    Lacking,
}

impl Claim {
    /// A pull that has ended is only the peer's word, so that takes the sample as well.
    fn find(&mut self, holdings: &mut Holdings<impl Pool>, salt: Salt) -> Finding {
        let (slice, theirs, ours) = (self.slice, self.theirs, holdings.pool.count(self.slice));
        if slice < holdings.span().start || ours >= theirs.whole.count && holdings.is_stuffed(slice) {
            return Finding::Met;
        }
        self.is_short |= ours < theirs.whole.count;
        if ours < theirs.whole.count || ours == self.wanting_at {
            return Finding::Lacking;
        }
        let hashes = holdings.hashes(slice, &salt);
        holdings.take_work();
        let Ok(mut hashes) = hashes else { return Finding::Lacking };
        // The orphans come last.
        hashes.truncate(ours as usize);
        (self.wanting_at, self.is_short) = (ours, hashes.iter().all(|&hash| hash as u16 != theirs.sample));
        match self.is_short {
            false if self.is_pulled || holdings::is_subset(theirs.whole, &hashes) => Finding::Met,
            false => Finding::Unproven,
            true => Finding::Lacking,
        }
    }
}

impl Record {
    /// It has more than the node in these ranges.
    pub(super) fn shown(&mut self, now: Instant, shown: &Shown, open: &[SliceRange]) {
        let entries =
            shown.iter().map(|&(range, count)| Entry { shown_at: now, range, count, hash: None, is_in_flight: false });
        entries.for_each(|entry| self.enter(entry, open));
    }

    /// The same for a slice.
    pub(super) fn shown_slice(&mut self, now: Instant, slice: Slice, theirs: SliceFingerprint, open: &[SliceRange]) {
        let SliceFingerprint { whole: Fingerprint { count, hash }, is_in_flight, .. } = theirs;
        let entry = Entry { shown_at: now, range: SliceRange::of_slice(slice), count, hash: Some(hash), is_in_flight };
        self.enter(entry, open);
    }

    /// The same for the flood's own slices. A later answer will show them again, unless the peer leaves first.
    pub fn shown_in_flood(&mut self, shown: (SliceRange, u64)) {
        self.in_flood[0].get_or_insert(shown);
        self.in_flood[1] = Some(shown);
    }

    /// It differs in a slice that the flood has left, and has nothing in flight there. Most such slices lack nothing, so
    /// those that do not fit are left to the sweeps.
    pub fn claimed(&mut self, now: Instant, slice: Slice, theirs: SliceFingerprint) {
        let (is_pulled, is_checked, wanting_at, is_short) = Default::default();
        let claim = Claim { made_at: now, slice, theirs, is_pulled, is_checked, wanting_at, is_short };
        self.claims.extend(Some(claim).filter(|_| self.claims.len() < ENTRIES_MAX));
    }

    /// What does not fit is lost, unless its range is `open`, and so waits for evidence anyway.
    fn enter(&mut self, entry: Entry, open: &[SliceRange]) {
        match self.entries.len() < ENTRIES_MAX {
            true => self.entries.push_back(entry),
            false if touches(open, entry.range) => {}
            false => self.lost_before = self.lost_before.max(Some(entry.range.end)),
        }
    }

    /// A pull that was sent then has ended in Done for these slices, which are in order.
    pub fn pulled(&mut self, asked_at: Instant, slices: &[Slice]) {
        let claims = self.claims.iter_mut().take_while(|it| it.made_at <= asked_at);
        claims
            .filter(|it| slices.binary_search(&it.slice).is_ok())
            .for_each(|it| (it.is_pulled, it.wanting_at) = (true, 0));
    }

    /// The flood has just brought the peer something in these slices, which are in order. That may be all that a wider
    /// range showed.
    pub fn in_flight(&mut self, slices: &[SliceRange]) {
        if !slices.is_empty() {
            let wide = self.entries.iter_mut().filter(|it| it.range.width() > 1);
            wide.for_each(|it| it.is_in_flight |= touches(slices, it.range));
        }
    }

    /// It has been asked what it holds. A ping is no such question.
    pub fn asked(&mut self, now: Instant) {
        self.asked_at.get_or_insert(now);
    }

    /// It has answered one, and no part was refused.
    pub fn answered(&mut self) {
        (self.asked_at, self.is_mute, self.is_written_off) = (None, false, false);
    }

    /// It may be about to gain what it has not shown yet.
    pub(super) fn begin_anew(&mut self, now: Instant) {
        (self.anew, self.is_due_anew) = ((now, None), true);
    }

    /// A comparison of all stamps that began then has ended, and no part was refused.
    pub fn compared(&mut self, began_at: Instant, now: Instant) {
        self.anew.1 = self.anew.1.or((began_at > self.anew.0).then_some(now));
    }

    /// Whether there has been one since, and all has come that it had shown by the end of that.
    pub(super) fn is_settled_anew(&self) -> bool {
        self.anew.1.is_some_and(|at| self.is_settled_until(at))
    }

    fn is_settled_until(&self, time: Instant) -> bool {
        !self.has_any_from(time) && self.claims.front().is_none_or(|it| it.made_at > time)
    }

    /// Its clock is so far away that no question reaches the stamps that it is taking.
    pub fn is_out_of_reach(&mut self) {
        self.is_mute = true;
    }

    /// Something came from it then. One that is silent altogether is beyond a cut, which the lease is for.
    /// `open_since` is when the question was sent for which its comparison waits.
    pub fn heard(&mut self, at: Instant, round_trip: Duration, open_since: Option<Instant>) {
        let is_late = |asked_at| at - asked_at > LEASE + 2 * round_trip;
        (self.round_trip, self.is_slow) = (round_trip, open_since.is_some_and(is_late));
        self.is_mute |= self.asked_at.is_some_and(is_late);
        self.unresolved.note_wait(at, open_since.map_or(Duration::ZERO, |asked_at| at - asked_at), round_trip);
    }

    /// The node has been seen to hold all that the peer did in these ranges, which are in order, at that time or later.
    pub fn proven(&mut self, as_of: Instant, ranges: &[SliceRange]) {
        let is_left = |range: SliceRange| {
            ranges.get(ranges.partition_point(|it| it.end <= range.start)).is_none_or(|&it| range.within(it) != range)
        };
        if !ranges.is_empty() {
            self.entries.retain(|it| it.shown_at > as_of || is_left(it.range));
            self.claims.retain(|it| it.made_at > as_of || is_left(SliceRange::of_slice(it.slice)));
            self.unresolved.proven(as_of, is_left);
        }
    }

    /// The same for all stamps.
    pub(super) fn covered(&mut self, as_of: Instant) {
        self.entries.retain(|it| it.shown_at > as_of);
        self.claims.retain(|it| it.made_at > as_of);
        self.unresolved.proven(as_of, |_| false);
        self.unresolved.settle();
    }

    pub(super) fn tick(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>, salt: Salt, view: View) {
        let View { present, is_behind } = view;
        // Once part of a range has expired, its count tells nothing.
        let alive_from = holdings.span().start;
        let mut is_met = |it: &mut Entry| it.range.start < alive_from || holdings.count(it.range) >= it.count;
        while self.entries.pop_front_if(&mut is_met).is_some() {}
        for shown in &mut self.in_flood {
            shown.take_if(|&mut (range, count)| range.start < alive_from || holdings.count(range) >= count);
        }
        let is_worth_it = self.lacks_claim || !is_behind && !self.lacks_count(now);
        // On a long path a claim is given two round trips before it is pulled, and may take two pulls.
        let due_after = OVERDUE + 4 * self.round_trip;
        let is_due = |at: Instant| is_worth_it && now - at >= due_after;
        while let Some(mut claim) = self.claims.pop_front_if(|it| is_due(it.made_at)) {
            match claim.find(holdings, salt) {
                Finding::Met => {}
                // Nothing is pulled while the present passes through it.
                _ if (present.0.saturating_sub(PASSING)..present.0).contains(&claim.slice.0) => {
                    self.claims.push_back(Claim { made_at: now, wanting_at: 0, ..claim })
                }
                Finding::Unproven if !claim.is_checked => {
                    self.to_pull.push((claim.slice, claim.theirs));
                    self.claims.push_back(Claim { made_at: now, is_checked: true, ..claim });
                }
                Finding::Unproven | Finding::Lacking => {
                    self.claims.push_front(claim);
                    break;
                }
            }
        }
        self.lacks_claim = self.claims.front().is_some_and(|it| is_due(it.made_at));
        // The answer that ended that came before the next tick.
        if self.unresolved.late_until(now, self.round_trip).is_some_and(|at| self.is_settled_until(at + STATUS_LIFE)) {
            self.unresolved.settle();
        }
    }

    /// Whether it may hold something that should have come by now.
    pub(super) fn is_overdue(&self, now: Instant) -> bool {
        self.is_mute() || self.lacks_claim || self.lacks_count(now)
    }

    /// Whether it surely does, unless it lies.
    pub(super) fn is_lacking(&self, now: Instant) -> bool {
        self.lacks_count(now) || self.lacks_claim && self.claims.front().is_some_and(|it| it.is_short)
    }

    pub(super) fn lacks_count(&self, now: Instant) -> bool {
        let due_after = |it: &Entry| if it.is_in_flight { OVERDUE + FLIGHT_TIME } else { OVERDUE };
        self.entries.front().is_some_and(|it| now - it.shown_at >= due_after(it))
    }

    /// Whether it has shown more in a slice, which should have come by now.
    pub(super) fn awaits(&self, now: Instant, slice: Slice) -> bool {
        self.lacks_count(now) && self.entries.iter().any(|it| it.range.contains(slice))
    }

    /// Whether anything is left that it had shown by then.
    pub(super) fn has_any_from(&self, time: Instant) -> bool {
        self.entries.front().is_some_and(|it| it.shown_at <= time)
    }

    /// Whether it has shown more in a range that reaches beyond this slice.
    pub(super) fn has_any_beyond(&self, end: Slice) -> bool {
        self.entries.iter().any(|it| it.range.end > end)
    }

    pub(super) fn is_mute(&self) -> bool {
        self.is_mute && !self.is_written_off
    }

    /// Whether its answers wait behind what the node lacks. A refusal tells that only of one that `has_been_late`.
    pub(super) fn is_backed_up(&self, has_been_late: bool) -> bool {
        self.is_slow && self.owes_bodies || has_been_late && (self.is_slow || self.is_mute())
    }

    pub(super) fn is_slow(&self) -> bool {
        self.is_slow || self.is_mute()
    }

    pub(super) fn is_answering(&self) -> bool {
        !self.is_mute
    }

    pub(super) fn has_been_mute_for(&self, now: Instant, time: Duration) -> bool {
        self.is_mute() && self.asked_at.is_some_and(|at| now - at > time)
    }

    pub(super) fn is_written_off(&self) -> bool {
        self.is_written_off
    }

    pub(super) fn write_off(&mut self) {
        self.is_written_off = true;
    }

    pub(super) fn has_counts(&self) -> bool {
        !self.entries.is_empty()
    }

    pub(super) fn counts(&self) -> Shown {
        self.entries.iter().map(|it| (it.range, it.count)).chain(self.counts_in_flood()).collect()
    }

    /// Where it may hold more by all that it has said so far, whether or not that is overdue.
    pub(super) fn under_way(&self) -> Option<SliceRange> {
        let claimed = self.claims.iter().map(|it| SliceRange::of_slice(it.slice));
        hull(claimed.chain(self.entries.iter().map(|it| it.range)).chain(self.unresolved.under_way()))
    }

    pub(super) fn counts_in_flood(&self) -> impl Iterator<Item = (SliceRange, u64)> {
        self.in_flood.into_iter().flatten()
    }

    pub(super) fn lacks_claim(&self) -> bool {
        self.lacks_claim
    }

    /// Of its claims, under this salt. The last would come last, so they are first.
    pub(super) fn samples(&self, salt: Salt) -> impl Iterator<Item = Sample> {
        self.claims.iter().rev().map(move |it| Sample::new(it.slice, salt, it.theirs.sample))
    }

    /// The slices of which it has given its fingerprints, under this salt.
    pub(super) fn slices(&self, salt: Salt) -> impl Iterator<Item = Unproven> {
        let theirs = |it: &Entry| Some((it.range.start, Fingerprint { count: it.count, hash: it.hash? }));
        self.entries.iter().filter_map(theirs).map(move |(slice, theirs)| Unproven::of_slice(salt, slice, theirs))
    }
}
