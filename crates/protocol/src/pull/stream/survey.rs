//! Where a peer may have much that the node lacks, by one question: its count for each second of the last few minutes and the
//! next, and for every sixteen seconds before.
//!
//! A part is *sure* if the peer has so many more there that they pay for filters. But the sides of a partition count about the
//! same, and share nothing. Sets that differ in d members each way differ in size by about the root of d, so a run of such
//! parts is worth a try as well.

use std::cmp::Reverse;
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::context::Violation;
use crate::holdings::Holdings;
use crate::types::range::BUCKET;
use crate::wire::{Method, Parts, Query};
use crate::{Instant, LinkId, Pool, SliceRange};

/// A transaction pays for so many members of a filter: about a sixth of its bytes, and as much processor time as it takes itself.
pub(super) const MEMBERS_PER_GAIN: u64 = 16;
/// A backlog has so many for sure, in so many slices. Less comes as soon by claims.
pub(crate) const BACKLOG_FROM: u64 = 256;
const BACKLOG_SLICES_FROM: u64 = 4 * BUCKET;
/// Or else it has so many parts that are worth a try.
const UNLIKE_PARTS_FROM: usize = 8;
/// Counts that differ by no more may do so by a few misses.
const MISSES_MAX: u64 = 4;
/// So many parts in a row may agree by chance.
const GAP_MAX: usize = 3;
/// The widest queries whose parts are buckets, and sixteen buckets.
const FINE: u64 = (Query::PARTS_MAX - 1) * BUCKET;
const COARSE: u64 = FINE * BUCKET;
/// The pause after a survey if the peer has delivered since. Otherwise it doubles with each, between the other two.
const PAUSE_IF_PAID: Duration = Duration::from_millis(500);
const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(64);

#[derive(Default)]
pub(super) struct Survey {
    /// A comparison has shown a wide difference since the last.
    pub is_wanted: bool,
    /// The peer has sent all that the last one showed, and that was worth it.
    pub has_paid: bool,
    /// From where on the peer is known to have much.
    lead: Option<Slice>,
    asked: Vec<Query>,
    asked_at: Instant,
    answered_at: Option<Instant>,
    pause: Duration,
    /// What the last one found, in order.
    pub parts: Vec<Part>,
}

#[derive(Clone, Copy)]
pub(super) struct Part {
    pub range: SliceRange,
    pub theirs: u64,
    pub is_sure: bool,
}

/// Whether ranges that differ, by the peer's counts and the node's, may hide a backlog.
pub(super) fn is_called_for(ranges: impl Iterator<Item = (SliceRange, u64, u64)>) -> bool {
    let far_apart = ranges.filter(|&(_, theirs, ours)| theirs.min(theirs.abs_diff(ours)) >= BACKLOG_FROM / 4);
    far_apart.map(|(range, ..)| range.width()).sum::<u64>() >= BACKLOG_SLICES_FROM
}

pub(super) fn is_sure(theirs: u64, ours: u64) -> bool {
    theirs > ours + ours / MEMBERS_PER_GAIN
}

impl Survey {
    pub fn lead_from(&mut self, slice: Slice) {
        (self.lead, self.is_wanted, self.has_paid) = (Some(slice), true, true);
    }

    pub fn is_open(&self) -> bool {
        !self.asked.is_empty()
    }

    pub fn is_due(&self, now: Instant, is_flowing: bool) -> bool {
        let pause = if self.has_paid { PAUSE_IF_PAID } else { self.pause };
        let has_cause = self.is_wanted || self.has_paid || is_flowing && !self.parts.is_empty();
        has_cause && !self.is_open() && self.answered_at.is_none_or(|at| now - at >= pause)
    }

    /// A peer that has delivered goes first, and then the one that has waited longest.
    pub fn urgency(&self) -> impl Ord + use<> {
        (self.has_paid, Reverse(self.answered_at))
    }

    /// The queries for a span, if it is wide. They leave out the flood's slices, and the last that it has left.
    pub fn ask(&mut self, now: Instant, span: SliceRange, live: SliceRange) -> Option<Vec<Query>> {
        let before = |slices: u64| Slice(live.start.0.saturating_sub(2 * BUCKET + slices));
        let past = [Slice(0), before(FINE + 2 * COARSE), before(FINE + COARSE), before(FINE), before(0)];
        let past = past.windows(2).map(|ends| SliceRange { start: ends[0], end: ends[1] });
        let ranges = past.chain([SliceRange { start: live.end, end: Slice(live.end.0 + FINE) }]);
        let queries = ranges.map(|range| Query { range: range.within(span), method: Method::Count });
        self.asked = queries.filter(|query| !query.is_narrow()).collect();
        self.asked_at = now;
        self.is_open().then(|| self.asked.clone())
    }

    /// Returns how long that took.
    pub fn answered(
        &mut self,
        now: Instant,
        answers: &[Parts],
        mut held_in: impl FnMut(Part) -> u64,
    ) -> Result<Duration, Violation> {
        let all = read(&std::mem::take(&mut self.asked), answers)
            .ok_or(Violation("an answer that does not fit its question"))?;
        let all = Vec::from_iter(all.into_iter().map(|part| (part, held_in(part))));
        let sure = all.iter().filter(|(part, ours)| is_sure(part.theirs, *ours));
        let (surplus, slices) = sure.fold((0u64, 0), |(surplus, slices), (part, ours)| {
            (surplus.saturating_add(part.theirs - ours), slices + part.range.width())
        });
        let is_unlike = |&(Part { theirs, .. }, ours): &(Part, u64)| {
            theirs.abs_diff(ours) > MISSES_MAX.max((theirs / MEMBERS_PER_GAIN).isqrt())
        };
        let lead = self.lead.take();
        let is_backlog = surplus >= BACKLOG_FROM && slices >= BACKLOG_SLICES_FROM
            || all.iter().filter(|it| is_unlike(it)).count() >= UNLIKE_PARTS_FROM
            || lead.is_some();
        let worth_a_try = |(at, &(part, ours)): (usize, &(Part, u64))| {
            let (before, after) = (&all[at.saturating_sub(GAP_MAX)..=at], &all[at..all.len().min(at + 1 + GAP_MAX)]);
            let is_sure = is_sure(part.theirs, ours);
            let is_in_run = before.iter().any(is_unlike) && after.iter().any(is_unlike)
                || lead.is_some_and(|lead| part.range.end > lead);
            (is_backlog && (is_sure || is_in_run)).then_some(Part { is_sure, ..part })
        };
        self.parts = all.iter().enumerate().filter_map(worth_a_try).collect();
        self.pause = if self.has_paid { PAUSE_MIN } else { (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX) };
        (self.answered_at, self.is_wanted, self.has_paid) = (Some(now), false, false);
        Ok(now - self.asked_at)
    }

    /// What a slice of its fullest part has on average. Unknown, it has no bound.
    pub fn density_max(&self) -> f64 {
        self.parts.iter().map(|it| it.theirs as f64 / it.range.width() as f64).reduce(f64::max).unwrap_or(f64::MAX)
    }

    /// The parts that end after a slice.
    pub fn parts_from(&self, slice: Slice) -> &[Part] {
        &self.parts[self.parts.partition_point(|part| part.range.end <= slice)..]
    }
}

/// The parts in which the peer holds anything.
fn read(queries: &[Query], answers: &[Parts]) -> Option<Vec<Part>> {
    let mut parts = Vec::new();
    for (query, answer) in queries.iter().zip(answers) {
        match answer {
            Parts::Counts(counts) if counts.len() == query.parts().len() => {
                let all = query.parts().zip(counts).map(|(range, &theirs)| Part { range, theirs, is_sure: false });
                parts.extend(all.filter(|part| part.theirs > 0));
            }
            Parts::Refused => {}
            _ => return None,
        }
    }
    (answers.len() == queries.len()).then_some(parts)
}

/// How many the node holds there. If the peer has more, that includes what a pull would not bring: orphans, and what the flood
/// is about to.
pub(super) fn held_in(holdings: &mut Holdings<impl Pool>, link: LinkId, Part { range, theirs, .. }: Part) -> u64 {
    let admitted = holdings.count(range);
    if admitted >= theirs {
        return admitted;
    }
    let is_near = range.width() <= BUCKET;
    let in_flight: u64 = range.slices().take_while(|_| is_near).map(|slice| holdings.arrivals.in_flight(slice)).sum();
    theirs.min(admitted + in_flight + holdings.orphans.unwanted_of(link, range))
}
