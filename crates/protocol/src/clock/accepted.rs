//! The clocks by which the node has accepted, each carried forward by its own running time alone.
//!
//! Such a clock may have been behind, along with all that confirmed it. Once it is put right, what it stamped has expired for
//! the whole network, though its OK promised a `ttl`. The node cannot spread that, but neither deletes nor denies it.
//!
//! A reboot or a sleep makes the time leap just so. So that holds only for a clock that neither peers nor a time service
//! have confirmed, or that peers have since given reason to doubt.

use std::ops::Range;

use super::{Clock, Offset, Told, earliest_possible, longest_life, offset};
use crate::Instant;
use crate::io::Acceptance;

/// With more steps in a lifetime, the last stands for those after it too.
const CLOCKS_MAX: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct AcceptedBy {
    clock: Offset,
    /// No stamp that it has taken is as late.
    before_ms: u64,
    /// When all of those will have had their time.
    lapses_at: Instant,
    is_confirmed: bool,
}

impl Clock {
    /// The stamps that the node may have accepted less than a lifetime of its running ago, and that hiding has leapt over.
    pub fn cut_short_ms(&self) -> Option<Range<u64>> {
        // A shorter leap still leaves a whole `ttl` to what was stamped by that clock.
        let is_left = |it: &&AcceptedBy| self.read(it.clock.saturating_add(self.step_min_ms())) < self.expiry_ms;
        let stamps = |it: &AcceptedBy| self.lifetime.oldest_alive_ms(self.read(it.clock))..it.before_ms;
        let ranges = self.unconfirmed().filter(is_left).map(stamps).filter(|it| !it.is_empty());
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
    pub(super) fn note_acceptance(&mut self) -> bool {
        // The second error is for what it accepts before the next save.
        let before_ms = self.now.unix_ms.saturating_add(2 * self.step_min_ms() as u64);
        let new = AcceptedBy {
            clock: self.wall,
            before_ms,
            lapses_at: self.now.instant + longest_life(&self.lifetime),
            is_confirmed: self.told == Told::SinceBoot || self.is_synchronised(),
        };
        let same = self.accepted_by.iter().position(|it| (it.clock - new.clock).abs() <= self.step_min_ms() / 2);
        match self.accepted_by.get_mut(same.unwrap_or(CLOCKS_MAX - 1)) {
            Some(it) => {
                *it = AcceptedBy {
                    clock: it.clock.min(new.clock),
                    before_ms: it.before_ms.max(before_ms),
                    is_confirmed: it.is_confirmed,
                    ..new
                }
            }
            None => self.accepted_by.push(new),
        }
        same.is_none()
    }

    fn unconfirmed(&self) -> impl Iterator<Item = &AcceptedBy> {
        self.accepted_by.iter().filter(|it| !it.is_confirmed)
    }

    /// A peer has been stepped forward to this time, so it may have confirmed an earlier clock wrongly.
    pub(super) fn doubt_acceptances_before(&mut self, said: Offset) {
        self.accepted_by.iter_mut().for_each(|it| it.is_confirmed &= !self.tolerance.is_behind(it.clock, said));
    }

    pub(super) fn review_acceptances(&mut self) {
        self.accepted_by.retain(|it| self.now.instant < it.lapses_at);
        let (wall, tolerance) = (self.wall, self.tolerance);
        let is_confirmed = self.is_synchronised()
            || self.poll.confirmed().is_some_and(|peers| !tolerance.is_behind(wall, peers.latest));
        for it in self.accepted_by.iter_mut().filter(|it| tolerance.is_same(it.clock, wall)) {
            it.is_confirmed = (it.is_confirmed || is_confirmed) && self.poll.later_than(wall).is_none();
        }
    }

    pub(super) fn acceptances(&self) -> Vec<Acceptance> {
        let saved = |&AcceptedBy { clock, before_ms, lapses_at, .. }| Acceptance {
            time_ms: self.read(clock),
            before_ms,
            lasts_ms: (lapses_at - self.now.instant).as_millis() as u64,
        };
        self.unconfirmed().map(saved).collect()
    }

    /// `passed_ms` is as much of the downtime as the machine's uptime shows.
    pub(super) fn recall_acceptances(&mut self, acceptances: &[Acceptance], passed_ms: u64) {
        let recalled = |&Acceptance { time_ms, before_ms, lasts_ms }| {
            let clock = offset(u64::saturating_add(time_ms, passed_ms), self.now.instant);
            Some(AcceptedBy {
                clock,
                before_ms,
                lapses_at: self.lapse_in(u64::checked_sub(lasts_ms, passed_ms)?),
                is_confirmed: false,
            })
        };
        self.accepted_by = acceptances.iter().filter_map(recalled).take(CLOCKS_MAX).collect();
    }
}
