//! When a node that has caught up is not ready all the same: while one of the peers that it goes by is delivering a backlog,
//! or is a *straggler*: it is there, and has yet to be covered after a pause that ended on the word of the others.
//! This only tells a load balancer to go elsewhere. Whether the node denies anything is decided apart from it.
//!
//! A liar can make up a backlog and let it trickle, and must not keep the node out of service by that. So unless nearly 100 a
//! second come, it draws on an allowance of 30 s, which grows back only while nothing is amiss.

use std::time::Duration;

use super::Readiness;
use super::absence::TIMEOUT;
use super::witness::Witness;
use crate::Instant;

/// So a peer that lies again and again takes the node out of service for a twentieth of the time.
const REGAINED_AT_ONE_IN: u32 = 19;

#[derive(Default)]
pub(super) struct Behind {
    is_so: bool,
    spent: Duration,
    reviewed_at: Instant,
    stragglers_until: Option<Instant>,
}

impl Behind {
    fn review(&mut self, now: Instant, is_coming: bool, is_coming_fast: bool) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.spent = match (is_coming, is_coming_fast) {
            (false, _) => self.spent.saturating_sub(elapsed / REGAINED_AT_ONE_IN),
            (true, false) => TIMEOUT.min(self.spent + elapsed),
            (true, true) => self.spent,
        };
        self.is_so = is_coming_fast || is_coming && self.spent < TIMEOUT;
    }
}

impl Readiness {
    pub fn is_behind(&self) -> bool {
        self.behind.is_so
    }

    /// A pause has ended.
    pub(super) fn keep_stragglers(&mut self, now: Instant) {
        let has_outbound = self.has_outbound;
        self.witnesses.values_mut().filter(|it| !it.is_trusted(has_outbound)).for_each(Witness::forget_pause);
        self.behind.stragglers_until = Some(now + TIMEOUT);
    }

    pub(super) fn review_if_behind(&mut self, now: Instant) {
        if self.paused_at.is_none() && self.behind.stragglers_until.take_if(|until| now >= *until).is_some() {
            self.witnesses.values_mut().for_each(Witness::forget_pause);
        }
        let is_straggler = |it: &Witness| !it.is_covered_since_pause() && !it.is_silent;
        let has_straggler = self.paused_at.is_none() && self.witnesses.values().any(is_straggler);
        let is_source = |it: &&Witness| it.is_binding && it.record.is_lacking(now) && it.lag.is_delivering(now);
        let sources = || self.trusted().filter(|it| !it.is_stranger).filter(is_source);
        let (is_coming, is_coming_fast) = (sources().next().is_some(), sources().any(|it| it.lag.is_supplying(now)));
        // A catch-up that has timed out has had its 30 s.
        if self.absence.as_ref().is_some_and(|it| it.has_timed_out()) {
            self.behind.spent = TIMEOUT;
        }
        self.behind.review(now, is_coming || has_straggler, is_coming_fast);
    }
}
