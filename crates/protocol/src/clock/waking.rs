//! The signs that the machine may have been frozen with its clocks, which shows in neither of them.
//!
//! Its peers have dropped it meanwhile, so its links are reset, or are dead and still vote for the stale time. What it accepted
//! then would have expired everywhere else. So it accepts nothing:
//!
//! 1. Once its links have all been reset, until a redial has told it the time, or each has failed.
//! 2. Once a peer has told a later time, until others have confirmed the clock *since*. Votes from before that do not count here.
//!
//! Either is mostly over within a few round trips. A voter that has been overruled cannot raise the second again for a while.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::tolerance::{Own, Tolerance};
use super::votes::Reading;
use super::{Offset, Voter};
use crate::{Address, Busy, DIAL_TIMEOUT, Instant, LinkId};

/// A dead link is reset when it is next probed, and the probes have gone round by then.
const TOGETHER_WITHIN: Duration = Duration::from_secs(7);
/// A machine's network can wake later than its programs. If several links were reset, a redial that fails sooner counts only
/// if it was refused, which shows that the network works, and explains the reset.
const NETWORK_WAKES_WITHIN: Duration = Duration::from_secs(1);
/// Not every lost peer is dialled again.
const REDIALS_END_AFTER: Duration = DIAL_TIMEOUT.saturating_add(NETWORK_WAKES_WITHIN);
/// One peer may have been frozen along with the node.
const CONFIRMATIONS: usize = 2;
/// Dead links have been closed by then, and the votes are fresh again.
const DEAD_LINKS_LAST: Duration = Duration::from_secs(12);
const OVERRULED_FOR: Duration = Duration::from_secs(600);
/// Of resets, and of voters that were overruled.
const REMEMBERED_MAX: usize = 128;

#[derive(Default)]
pub(crate) struct Waking {
    pub is_watched: bool,
    /// The outbound links that the other end has lately closed.
    resets: VecDeque<(Instant, Address)>,
    redials: Option<Redials>,
    objection: Option<Objection>,
    overruled: VecDeque<(Instant, Voter)>,
}

struct Redials {
    since: Instant,
    any_failure_counts_from: Instant,
    awaited: BTreeSet<Address>,
}

struct Objection {
    since: Instant,
    voter: Voter,
    clock: Offset,
    needed: usize,
    needs_outbound: bool,
    confirmed_by: BTreeSet<LinkId>,
}

impl Waking {
    /// Why the node accepts nothing, and since when.
    pub fn doubt(&self) -> Option<(Busy, Instant)> {
        let objection = self.objection.as_ref().map(|it| (Busy::ClockContested, it.since));
        objection.or(self.redials.as_ref().map(|it| (Busy::LinksReset, it.since))).filter(|_| self.is_watched)
    }

    /// The other end has closed a link. Returns whether the lost peers are to be dialled at once.
    pub fn reset(&mut self, now: Instant, dialled: Option<Address>, was_last: bool) -> bool {
        self.resets.extend(dialled.filter(|_| self.resets.len() < REMEMBERED_MAX).map(|address| (now, address)));
        if !self.is_watched || !was_last || self.resets.is_empty() {
            return false;
        }
        let awaited = BTreeSet::from_iter(self.resets.drain(..).map(|(_, address)| address));
        let any_failure_counts_from = if awaited.len() > 1 { now + NETWORK_WAKES_WITHIN } else { now };
        self.redials = Some(Redials { since: now, any_failure_counts_from, awaited });
        true
    }

    pub fn dial_failed(&mut self, now: Instant, address: &Address, was_refused: bool) {
        if let Some(redials) = self.redials.as_mut().filter(|it| was_refused || now >= it.any_failure_counts_from) {
            redials.awaited.remove(address);
        }
        self.redials.take_if(|it| it.awaited.is_empty());
    }

    /// `votes_for` gives [the votes that it would contest](super::poll::Poll::votes_contested_by).
    pub(super) fn heard(
        &mut self,
        now: Instant,
        (link, Reading { voter, clock, .. }): (LinkId, Reading),
        own: Own,
        votes_for: impl FnOnce() -> (bool, usize),
    ) {
        self.redials = None;
        if let Some(objection) = &mut self.objection {
            if own.agrees(clock) && (voter != Voter::Inbound || !objection.needs_outbound) {
                objection.confirmed_by.insert(link);
            }
            if objection.confirmed_by.len() >= objection.needed {
                self.overruled.truncate(REMEMBERED_MAX - 1);
                self.overruled.push_front((now, objection.voter));
                self.objection = None;
            }
        } else if own.tolerance.is_behind(own.wall, clock) && self.overruled.iter().all(|it| it.1 != voter) {
            let (needs_outbound, votes_for) = votes_for();
            let needed = votes_for.min(CONFIRMATIONS);
            self.objection = (needed > 0).then(|| Objection {
                since: now,
                voter,
                clock,
                needed,
                needs_outbound,
                confirmed_by: BTreeSet::new(),
            });
        }
    }

    pub(super) fn advance(&mut self, now: Instant, tolerance: Tolerance, wall: Offset) {
        while self.resets.pop_front_if(|(at, _)| now - *at > TOGETHER_WITHIN).is_some() {}
        while self.overruled.pop_back_if(|(at, _)| now - *at > OVERRULED_FOR).is_some() {}
        self.redials.take_if(|it| now - it.since > REDIALS_END_AFTER);
        self.objection.take_if(|it| !tolerance.is_behind(wall, it.clock) || now - it.since > DEAD_LINKS_LAST);
    }
}
