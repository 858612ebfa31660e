//! What it takes to pass the pool off as whole: the node has caught up, it then turns out to hold all that its peers did when
//! the client asked, and it has still caught up after that.
//!
//! With `gaps=true` the same holds for a part of the stamps. A peer does not say where in a range its doubt lies, so a range that
//! is refused is split, and asked about again. No stamp is vouched for by less than a whole digest would take.

use std::ops::Range;
use std::time::Duration;
use tidewire_protocol::{Finding, SliceRange, Subject};
use tidewire_transaction::Slice;
use tokio::time::Instant;

use super::answer::Problem;
use super::stamps::StampSet;
use super::{Api, NOT_CAUGHT_UP};
use crate::driver::Asker;
use crate::milestones::CaughtUp;

/// A busy node admits more than a page while it asks its peers. A reader would never reach the end if it had to ask again.
const PAGES_SHARE_FOR: Duration = Duration::from_secs(2);
/// Ranges are split at multiples of this, as holders round their claims. So two nodes mostly find the same gaps.
const GRAIN_MS: u64 = 256 * Slice::MS;
/// The parts of one round, which then costs each peer about 500 B.
const PARTS_MAX: u64 = 64;
/// The first split leaves 131 s of two hours, and the second 16 s. A round takes a round trip, or up to 4 s if a peer is slow.
const SPLITS_MAX: usize = 2;
/// A peer that doubts a range says so at once, and one that is silent is waited for longer than this.
const SILENT_AFTER: Duration = Duration::from_secs(2);
/// By then its link has been closed.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const UNPROVEN: &str = "this node cannot vouch for all of these stamps, and its status says why";
const UNCONFIRMED: &str = "a peer may hold more with these stamps than this node does, or has not said what it has";

/// The stamps in which the pool has been found whole.
#[derive(Clone)]
pub(super) struct Whole {
    pub stamps: StampSet,
    /// As of before the peers were asked.
    since: CaughtUp,
}

impl Api {
    /// As a request's `partial` and `gaps` ask. There is nothing to confirm for the first.
    /// `since` is from before the pool was first read.
    pub(super) async fn confirm_as_asked(
        &self,
        since: CaughtUp,
        asked: StampSet,
        partial: Option<bool>,
        gaps: Option<bool>,
    ) -> Result<Option<Whole>, Problem> {
        match (partial == Some(true), gaps == Some(true)) {
            (true, true) => Err(Problem::invalid("partial=true vouches for nothing, so it cannot go with gaps=true")),
            (true, false) => Ok(None),
            (false, true) => self.confirm_but_for_gaps(since, asked).await.map(Some),
            (false, false) => self.confirm_whole(since, asked).await.map(Some),
        }
    }

    /// Refuses unless the node holds all that its peers do with these stamps. Read the pool after it.
    pub(super) async fn confirm_whole(&self, since: CaughtUp, stamps: StampSet) -> Result<Whole, Problem> {
        let whole = Whole { stamps, since };
        let reason = if !self.is_still_whole(&whole) {
            NOT_CAUGHT_UP
        } else if !self.unconfirmed(whole.stamps.ranges().collect()).await.is_empty() {
            self.milestones.note_refusal(whole.stamps.ranges());
            UNCONFIRMED
        } else if !self.is_still_whole(&Whole { since: self.caught_up_soon(true).await, ..whole.clone() }) {
            NOT_CAUGHT_UP
        } else {
            self.milestones.note_confirmation(whole.stamps.ranges());
            return Ok(whole);
        };
        Err(self.refusal(reason, &whole.stamps, "with gaps=true").await)
    }

    /// The same for as many of these stamps as it can. It refuses if that is none that a living transaction is likely to have.
    async fn confirm_but_for_gaps(&self, since: CaughtUp, asked: StampSet) -> Result<Whole, Problem> {
        let own = asked.clone().without(since.may_lack(&self.pool));
        let past = self.pool.expired_before_ms()..self.clock.unix_ms();
        let is_useless = |stamps: &StampSet| *stamps != asked && stamps.clone().within(&past).is_empty();
        let refused = if is_useless(&own) { Vec::new() } else { self.narrow_down(own.ranges().collect(), &past).await };
        match refused.is_empty() {
            true => self.milestones.note_confirmation(own.ranges()),
            false => self.milestones.note_refusal(refused.iter().cloned()),
        }
        let reason = if refused.is_empty() { NOT_CAUGHT_UP } else { UNCONFIRMED };
        let stamps = own.without(refused).without(self.caught_up_soon(true).await.may_lack(&self.pool));
        let whole = Whole { stamps, since };
        if is_useless(&whole.stamps) || !self.is_still_whole(&whole) {
            return Err(self.refusal(reason, &asked, "with partial=true").await);
        }
        Ok(whole)
    }

    /// Ask after reading the pool, since reading is what finds damage.
    pub(super) fn is_still_whole(&self, whole: &Whole) -> bool {
        let Whole { stamps, since } = whole;
        since.has_met_no_damage(&self.pool) && stamps.ranges().all(|range| since.holds_within(range, &self.pool))
    }

    /// The parts of these ranges that the peers do not confirm.
    async fn narrow_down(&self, ranges: Vec<Range<u64>>, past: &Range<u64>) -> Vec<Range<u64>> {
        let living = past.start..past.end.saturating_add(self.relay.lifetime.max_clock_error_ms);
        let mut refused = self.unconfirmed_in_the_end(ranges).await;
        for _ in 0..SPLITS_MAX {
            let parts = split(&refused, &living);
            if parts.len() == refused.len() {
                break;
            }
            let count = parts.len();
            refused = self.unconfirmed(parts).await;
            if refused.len() == count {
                break;
            }
        }
        refused
    }

    /// A silent peer may hold any stamp, so no split helps. But it soon answers or is dropped, and leaves only its gaps then.
    async fn unconfirmed_in_the_end(&self, mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let began = Instant::now();
        loop {
            let asked_at = Instant::now();
            ranges = self.unconfirmed(ranges).await;
            if asked_at.elapsed() < SILENT_AFTER || began.elapsed() >= SILENCE_MAX {
                return ranges;
            }
        }
    }

    /// Those of these in which a peer may hold more than the node.
    async fn unconfirmed(&self, ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let subject = |it: &Range<u64>| {
            Subject::Stamps(SliceRange {
                start: Slice::containing(it.start),
                end: Slice::containing(it.end - 1).next(),
            })
        };
        let findings = self.ask_peers(Asker::default(), ranges.iter().map(subject).collect()).await;
        ranges.into_iter().zip(findings).filter(|(_, finding)| *finding != Finding::Absent).map(|it| it.0).collect()
    }

    /// It names those of the stamps that the node may lack, as far as it knows.
    pub(super) async fn refusal(&self, reason: &str, asked: &StampSet, way_round: &str) -> Problem {
        let reason = if reason == NOT_CAUGHT_UP && self.caught_up().is_so() { UNPROVEN } else { reason };
        let known = self.shared_snapshot().await.map(|it| self.may_lack(&it)).unwrap_or_default();
        let sure = asked.clone().without(known.iter().map(|it| it.stamps.range()));
        let gaps = if sure == *asked { sure } else { asked.clone().without(sure.ranges()) }.to_json();
        let more = if gaps.len() > 1 { format!(", and in {} more ranges", gaps.len() - 1) } else { String::new() };
        let named = gaps.first().map_or_else(String::new, |first| format!("; it may lack {first}{more}"));
        Problem::not_ready(format_args!("{reason}{named}; ask again later, elsewhere, or {way_round}")).with_gaps(gaps)
    }

    /// Whether a page that reaches the end has to be confirmed. An empty one does. One with admissions must not be held up if
    /// its client is waiting for them.
    pub(super) fn must_confirm_page(&self, is_empty: bool, is_awaited: bool) -> bool {
        is_empty || !is_awaited && !self.milestones.was_page_confirmed_within(PAGES_SHARE_FOR)
    }
}

/// Cuts ranges among the `living` stamps, as finely as one round allows.
fn split(ranges: &[Range<u64>], living: &Range<u64>) -> Vec<Range<u64>> {
    let alive = |it: &Range<u64>| it.start.max(living.start)..it.end.min(living.end);
    let width_ms: u64 = ranges.iter().map(alive).map(|it| it.end.saturating_sub(it.start)).sum();
    let step_ms = GRAIN_MS * width_ms.div_ceil(GRAIN_MS * PARTS_MAX).next_power_of_two();
    let mut parts = Vec::new();
    for range in ranges {
        let (Range { start: first, end: last }, mut start) = (alive(range), range.start);
        for cut in (first / step_ms + 1..last.div_ceil(step_ms)).map(|at| at * step_ms) {
            parts.push(std::mem::replace(&mut start, cut)..cut);
        }
        parts.push(start..range.end);
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_split_keeps_every_stamp_and_makes_few_parts_until_they_are_a_grain_wide() {
        let living = 1_800_000_000_123..1_800_007_320_123;
        let inside = living.start + 1_000_000..living.start + 1_100_000;
        for ranges in
            [vec![super::super::stamps::ALL_STAMPS], vec![0..5, inside.clone(), living.end + 9..u64::MAX], vec![]]
        {
            let parts = split(&ranges, &living);
            assert_eq!(StampSet::from_iter(parts.clone()), StampSet::from_iter(ranges.clone()));
            assert!(parts.len() <= PARTS_MAX as usize + 2 * ranges.len() && parts.iter().all(|it| !it.is_empty()));
        }
        assert!(split(&[inside], &living).iter().all(|it| it.end - it.start <= GRAIN_MS));
    }
}
