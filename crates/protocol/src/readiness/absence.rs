//! The two waits that follow an absence. Neither proves anything.
//!
//! 1. **The last look.** What the node missed may be new to its peers too, since a fault can keep it at its origin. So once
//!    they are covered, all are compared with again, until their answers are fresh at one moment. If something old does
//!    come, by a pull or by the flood, or is only announced, no answer is fresh until the rest has had time to spread.
//!    Late stamps never stop coming. So once they have not for a while, and no backlog has come, one more look is *final*: the
//!    node waits only for what that has shown. It is then no worse off than one that never left.
//!    Nor is one that has only fallen behind, as in a heal, and has been linked all along. That takes no last look.
//! 2. **The timeout** ends that, and makes the node fit for use. It is the node's and not its peers', so coming back
//!    under a new key renews nothing. Only a delivery of what is open does.

use std::time::Duration;

use super::gains::Gains;
use crate::Instant;
use crate::types::range::{FLOOD_TIME, LEAD_TIME};

/// As long as a heal may take.
pub(super) const TIMEOUT: Duration = Duration::from_secs(30);
/// The timeout may fall just as something old is spreading. So the peers are asked once more before it, and what a pull
/// then brings has this long to finish.
pub(super) const GRACE: Duration = Duration::from_secs(5);
/// Less than the repair takes to carry something from a few nodes to most. A slow peer has as long again as it took to
/// answer, which makes no other's answer older.
pub(super) const ANSWER_LIFE: Duration = Duration::from_millis(500);
/// By then the stamps of the absence have left the flood's slices. The peers that were linked first may have been away too,
/// so those that are being dialled are waited for as long.
const SETTLING_TIME: Duration = FLOOD_TIME.saturating_add(LEAD_TIME);

/// Late stamps never stop spreading. In this time a peer to which a backlog is coming has found that overdue, and said so.
const QUIET_WAIT_MAX: Duration = Duration::from_secs(6);

pub(super) struct Absence {
    returned_at: Instant,
    /// Otherwise it has only fallen behind.
    pub was_away: bool,
    /// No look counts that began before what a pull brought, or what the flood did, has had time to spread.
    pulls_quiet_from: Instant,
    flood_quiet_from: Instant,
    /// Nor one that began before the peers were covered, if they are.
    covered_at: Option<Instant>,
    /// When a backlog last came.
    backlog_at: Instant,
    /// When something from before the return last came, and since when such have without a gap, unless there is one now.
    arrived_at: Instant,
    restless_since: Option<Instant>,
    /// Something that a peer has claimed has yet to come, so no look would be of use.
    has_claims: bool,
    /// The same of what was claimed well before the final look was due. Late stamps bring new claims all the time.
    has_old_claims: bool,
    times_out_at: Instant,
    has_timed_out: bool,
    pub gains: Gains,
}

/// A comparison of everything.
#[derive(Clone, Copy, Default)]
pub(crate) struct Look {
    pub began_at: Instant,
    pub ended_at: Instant,
    /// The flood's own slices agreed too.
    pub is_exact: bool,
}

impl Absence {
    pub fn new(now: Instant, was_away: bool) -> Self {
        let times_out_at = now + TIMEOUT;
        Self {
            returned_at: now,
            was_away,
            pulls_quiet_from: now,
            flood_quiet_from: now,
            covered_at: None,
            backlog_at: now,
            arrived_at: now,
            restless_since: None,
            gains: Gains::default(),
            has_claims: false,
            has_old_claims: false,
            times_out_at,
            has_timed_out: false,
        }
    }

    /// A pull has brought something from before the node's return. If that lay at peers that are whole until the node had
    /// room, its time to spread runs from the return. The last look still shows whether more is coming.
    pub fn gained(&mut self, now: Instant, has_waited_for_room: bool, is_backlog: bool) {
        self.backlog_at = if is_backlog { now } else { self.backlog_at };
        (self.arrived_at, self.restless_since) = (now, self.restless_since.or(Some(now)));
        let spreads_from =
            if has_waited_for_room && now - self.returned_at >= FLOOD_TIME { self.returned_at } else { now };
        self.pulls_quiet_from = self.pulls_quiet_from.max(spreads_from + FLOOD_TIME);
    }

    /// The flood is carrying such a transaction. It may be the first of many that a fault held at their origin. Or a
    /// client's clock is behind, which can go on for hours.
    pub fn spreading(&mut self, now: Instant) {
        self.flood_quiet_from = now + ANSWER_LIFE;
        (self.arrived_at, self.restless_since) = (now, self.restless_since.or(Some(now)));
    }

    /// A peer that is waited for has delivered.
    pub fn renew(&mut self, now: Instant) {
        (self.times_out_at, self.has_timed_out) = (now + TIMEOUT, false);
    }

    /// Whether that has just been done. A heal cannot afford to look for a reason with each delivery.
    pub fn is_renewed(&self, now: Instant) -> bool {
        self.times_out_at + ANSWER_LIFE > now + TIMEOUT
    }

    /// `has_claims` says whether something has yet to come that was claimed by some time.
    pub fn tick(&mut self, now: Instant, is_covered: bool, has_claims: impl Fn(Instant) -> bool) {
        self.restless_since.take_if(|_| now - self.arrived_at > FLOOD_TIME);
        self.has_claims = has_claims(now);
        self.has_old_claims =
            self.has_claims && self.patient_until().is_some_and(|until| has_claims(until - FLOOD_TIME));
        self.covered_at = self.covered_at.or(Some(now)).filter(|_| is_covered);
        self.has_timed_out |= now >= self.pulls_quiet_from.clamp(self.times_out_at, self.times_out_at + GRACE);
    }

    pub fn has_timed_out(&self) -> bool {
        self.has_timed_out
    }

    /// Whether one has just come, or it is too soon to tell.
    pub fn has_backlog(&self, now: Instant) -> bool {
        now - self.backlog_at < FLOOD_TIME
    }

    pub fn waits_for_dials(&self, now: Instant) -> bool {
        now - self.returned_at < SETTLING_TIME
    }

    pub fn is_fresh(&self, now: Instant, look: Look) -> bool {
        let is_late_enough = look.is_exact || look.began_at >= self.returned_at + SETTLING_TIME;
        is_late_enough
            && self.counts_from().is_some_and(|from| look.began_at >= from)
            && now - look.ended_at <= ANSWER_LIFE + (look.ended_at - look.began_at)
    }

    /// Whether it is time to follow this look with another.
    pub fn wants_look(&self, now: Instant, last: Look) -> bool {
        let settled_at = self.returned_at + SETTLING_TIME;
        let is_timing_out = now + 2 * ANSWER_LIFE >= self.times_out_at;
        let is_final_due = self.final_from().is_some_and(|from| now >= from) && !self.has_old_claims;
        match self.counts_from().filter(|&from| now >= from) {
            _ if is_final_due && !self.is_final(last) => true,
            Some(from) if last.began_at < from => true,
            Some(_) if !last.is_exact && last.began_at < settled_at => now >= settled_at,
            from => (from.is_some() || is_timing_out) && now - last.ended_at >= ANSWER_LIFE / 2,
        }
    }

    /// Whether a look needs no other after it, once all that it has shown has come.
    pub fn is_final(&self, look: Look) -> bool {
        self.final_from().is_some_and(|from| look.began_at >= from)
    }

    fn final_from(&self) -> Option<Instant> {
        Some(self.covered_at?.max(self.patient_until()?))
    }

    fn patient_until(&self) -> Option<Instant> {
        self.restless_since.map(|at| at.max(self.backlog_at) + QUIET_WAIT_MAX)
    }

    fn counts_from(&self) -> Option<Instant> {
        self.covered_at.filter(|_| !self.has_claims).map(|at| at.max(self.pulls_quiet_from).max(self.flood_quiet_from))
    }
}
