//! The clocks by which the node has accepted, each carried forward by its own running time alone.
//!
//! Such a clock may have been behind, along with all that confirmed it. Once it is put right, what it stamped has expired for
//! the whole network, though its OK promised a `ttl`. The node cannot spread that, but neither deletes nor denies it.
//!
//! A reboot or a sleep makes the time leap just so. So that holds only for a clock that neither peers nor a time service
//! have confirmed, or that peers have since given reason to doubt:
//!
//! - If they tell a later time, the machine may have been frozen. That concerns what it has accepted since they last agreed.
//! - If one shares the error, or has been stepped to the time to which the node then leaps, they may always have been wrong.

use std::ops::Range;
use std::time::Duration;

use super::{Clock, Offset, Own, Reading, STEP_SETTLES_AFTER, Told, Voter, earliest_possible, longest_life, offset};
use crate::Instant;
use crate::io::Acceptance;
use crate::wire::Keeping;

/// With more steps in a lifetime, the last stands for those after it too.
const CLOCKS_MAX: usize = 16;
/// What peers had said before a freeze has been read by then.
const QUEUES_ARE_READ_AFTER: Duration = Duration::from_secs(3);
/// A peer that is still there has spoken again by then.
const STEP_COUNTS_FOR: Duration = Duration::from_secs(12);
/// The least of no stamps, or of no steps.
const NONE: u64 = u64::MAX;

#[derive(Clone, Copy)]
pub(super) struct AcceptedBy {
    clock: Offset,
    /// No stamp that it has taken is as late.
    before_ms: u64,
    /// When all of those will have had their time.
    lapses_at: Instant,
    /// See [`Acceptance`].
    doubted_from_ms: u64,
    peers_step_ms: u64,
    peer_stepped_at: Instant,
    /// The earliest stamps that it has taken until that moment and since, of those after which peers have yet to confirm it.
    unheard_ms: [u64; 2],
    unheard_until: Instant,
    /// Since when peers have told a later time.
    refuted_at: Option<Instant>,
}

impl AcceptedBy {
    fn new(clock: Offset, now: Instant) -> Self {
        Self {
            clock,
            before_ms: 0,
            lapses_at: now,
            doubted_from_ms: NONE,
            peers_step_ms: NONE,
            peer_stepped_at: now,
            unheard_ms: [NONE; 2],
            unheard_until: now,
            refuted_at: None,
        }
    }
}

impl Clock {
    /// The stamps that the node may have accepted less than a lifetime of its running ago, and that hiding has leapt over.
    pub fn cut_short_ms(&self) -> Option<Range<u64>> {
        let stamps = |it: &AcceptedBy| {
            // A shorter leap still leaves a whole `ttl` to what was stamped by that clock.
            let (time_ms, error_ms) = (self.read(it.clock), self.step_min_ms() as u64);
            let leap_ms = self.expiry_ms.checked_sub(time_ms).filter(|&leap_ms| leap_ms > error_ms)?;
            let from_ms = if leap_ms.saturating_add(error_ms) >= it.peers_step_ms { 0 } else { it.doubted_from_ms };
            Some(from_ms.max(self.lifetime.oldest_alive_ms(time_ms))..it.before_ms).filter(|it| !it.is_empty())
        };
        let ranges = self.accepted_by.iter().filter_map(stamps);
        ranges.chain(self.hidden_in_doubt_ms()).reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))
    }

    /// The stamps that a sleep or a reboot has hidden on the hardware clock's word alone, if no peer has ever told the time.
    pub fn hidden_in_doubt_ms(&self) -> Option<Range<u64>> {
        // A node without a record reckons from 1970, and knows of no leap.
        let has_record = self.reckoned.is_some_and(|it| it >= earliest_possible(self.now.instant));
        let from_ms = self.bounds.doubtful_from_ms.filter(|_| self.told == Told::Never && has_record)?;
        Some(self.lifetime.oldest_alive_ms(from_ms)..self.lifetime.oldest_alive_ms(self.expiry_ms))
    }

    /// Returns whether the wall clock is not among them yet.
    pub(super) fn note_acceptance(&mut self, created_ms: u64) -> bool {
        // The second error is for what it accepts before the next save.
        let before_ms = self.now.unix_ms.saturating_add(2 * self.step_min_ms() as u64);
        let (wall, lapses_at) = (self.wall, self.now.instant + longest_life(&self.lifetime));
        let same = self.accepted_by.iter().position(|it| (it.clock - wall).abs() <= self.step_min_ms() / 2);
        let at = same.unwrap_or(self.accepted_by.len().min(CLOCKS_MAX - 1));
        if at == self.accepted_by.len() {
            let doubted_from_ms = if self.has_witnesses() || self.is_synchronised() { NONE } else { 0 };
            self.accepted_by.push(AcceptedBy { doubted_from_ms, ..AcceptedBy::new(wall, self.now.instant) });
        }
        let it = &mut self.accepted_by[at];
        (it.clock, it.before_ms, it.lapses_at) = (it.clock.min(wall), it.before_ms.max(before_ms), lapses_at);
        it.unheard_ms[1] = it.unheard_ms[1].min(created_ms);
        same.is_none()
    }

    /// A peer has told the time.
    pub(super) fn hold_acceptances_against(&mut self, Reading { voter, clock, keeping, .. }: Reading, own: Own) {
        let (now, tolerance, is_refuted) =
            (self.now.instant, self.tolerance, self.poll.later_than(self.wall).is_some());
        let has_stepped = keeping == Keeping::AfterStep && (voter != Voter::Inbound || !self.poll.votes.has_outbound());
        for it in &mut self.accepted_by {
            if has_stepped && tolerance.is_behind(it.clock, clock) {
                (it.peers_step_ms, it.peer_stepped_at) = (it.peers_step_ms.min(clock.abs_diff(it.clock)), now);
            }
            // After a freeze its peers have all moved on. This one shares the error, and may have been among those that confirmed.
            if it.refuted_at.is_some_and(|at| now - at > QUEUES_ARE_READ_AFTER) && tolerance.is_same(it.clock, clock) {
                it.doubted_from_ms = 0;
            }
            let is_heard = || self.poll.has_confirmed_since(it.unheard_until + STEP_SETTLES_AFTER, own);
            if it.unheard_ms[0] == NONE || !is_refuted && tolerance.is_same(it.clock, own.wall) && is_heard() {
                (it.unheard_ms, it.unheard_until) = ([it.unheard_ms[1], NONE], now);
            }
        }
    }

    pub(super) fn review_acceptances(&mut self) {
        let (now, wall, tolerance) = (self.now.instant, self.wall, self.tolerance);
        self.accepted_by.retain(|it| now < it.lapses_at);
        let is_confirmed = self.is_synchronised()
            || self.has_witnesses() && self.poll.confirmed.is_some_and(|it| !tolerance.is_behind(wall, it.latest));
        for it in self.accepted_by.iter_mut().filter(|it| tolerance.is_same(it.clock, wall)) {
            if self.poll.later_than(wall).is_some() {
                it.doubted_from_ms = it.unheard_ms.into_iter().fold(it.doubted_from_ms, u64::min);
                it.refuted_at.get_or_insert(now);
            } else if is_confirmed {
                (it.doubted_from_ms, it.refuted_at) = (NONE, None);
                it.peers_step_ms = if now - it.peer_stepped_at > STEP_COUNTS_FOR { NONE } else { it.peers_step_ms };
            }
        }
    }

    pub(super) fn acceptances(&self) -> Vec<Acceptance> {
        let saved = |it: &AcceptedBy| Acceptance {
            time_ms: self.read(it.clock),
            before_ms: it.before_ms,
            lasts_ms: (it.lapses_at - self.now.instant).as_millis() as u64,
            doubted_from_ms: it.doubted_from_ms,
            peers_step_ms: it.peers_step_ms,
        };
        self.accepted_by.iter().filter(|it| it.doubted_from_ms.min(it.peers_step_ms) != NONE).map(saved).collect()
    }

    /// `passed_ms` is as much of the downtime as the machine's uptime shows.
    pub(super) fn recall_acceptances(&mut self, acceptances: &[Acceptance], passed_ms: u64) {
        let recalled = |&Acceptance { time_ms, before_ms, lasts_ms, doubted_from_ms, peers_step_ms }| {
            let clock = offset(u64::saturating_add(time_ms, passed_ms), self.now.instant);
            let (lapses_at, blank) =
                (self.lapse_in(u64::checked_sub(lasts_ms, passed_ms)?), AcceptedBy::new(clock, self.now.instant));
            Some(AcceptedBy { before_ms, lapses_at, doubted_from_ms, peers_step_ms, ..blank })
        };
        self.accepted_by = acceptances.iter().filter_map(recalled).take(CLOCKS_MAX).collect();
    }
}
