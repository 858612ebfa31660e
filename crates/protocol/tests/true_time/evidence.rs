//! Whether a node has evidence of the true time, by "Time" in `docs/api.md`.
//!
//! That is worked out from what the node has been sent and what has been done to its clocks, and never from its state.

use std::collections::BTreeMap;
use tidewire_protocol::LinkId;

use crate::TTL_MS;

/// A time counts as right if it is no further out.
pub const RIGHT_WITHIN_MS: i64 = 1000;
/// A node need not notice that its clock is ahead by this: `max-clock-error` and 10 s.
pub const AHEAD_MAX_MS: i64 = 12_000;
/// It may count its votes once a second, and what it does is looked at twice a second.
const TAKES_MS: i64 = 1700;

#[derive(Default)]
pub struct Knowledge {
    readings: BTreeMap<LinkId, Reading>,
    /// Since when half or more of the votes have been right.
    are_right_since_ms: Option<i64>,
    /// When that was last so, for each number of outbound votes. With none, it was the inbound peers.
    told: BTreeMap<usize, Moment>,
    /// The same of outbound votes that were then for its clock, which has jumped ahead with those of most that are left.
    left: BTreeMap<usize, Moment>,
    /// When its own clock was last right, if it has accepted by that and nobody has misled it since.
    own: Option<Moment>,
    /// That has been followed by a reboot, so it shows only how early it cannot be.
    is_own_a_floor: bool,
    /// When it last accepted by a right clock, unless most of its peers have been wrong since.
    promised_ms: Option<i64>,
    /// When its peers last showed it the time before a reboot, unless a wrong one has had a vote since.
    shown_ms: Option<i64>,
    /// Its clock has been behind. A step back may then just undo a wrong step forward.
    was_behind: bool,
    /// It may have begun to reckon, from an OK or from what peers bore out.
    has_past: bool,
    /// Its clock's error when it last ran, and when that last jumped.
    error_ms: i64,
    jumped_ms: i64,
}

struct Reading {
    is_outbound: bool,
    /// It was an inbound peer's, and came while the node had an outbound vote.
    was_ignored: bool,
    /// The error of the time that was told, and the node's skew then.
    error_ms: i64,
    moment: Moment,
}

#[derive(Clone, Copy)]
struct Moment {
    true_ms: i64,
    skew_ms: i64,
    /// The node's clock had been too far ahead for a while.
    was_against: bool,
}

impl Moment {
    /// Whether the node can still carry forward on its steady clock what it knew then.
    fn counts_at(self, now: Self) -> bool {
        now.true_ms - self.true_ms < TTL_MS && (now.skew_ms - self.skew_ms).abs() <= RIGHT_WITHIN_MS
    }
}

impl Knowledge {
    /// Whether its peers have shown it the time.
    pub fn was_told(&self) -> bool {
        !self.told.is_empty()
    }

    /// Or else its own past.
    pub fn knows_the_time(&self) -> bool {
        self.was_told() || self.own.is_some() && !self.is_own_a_floor
    }

    /// Whether its clock shows a time well before one that it has lately accepted by or been shown, whatever has been
    /// rebooted since.
    pub fn is_behind_its_past(&self, true_ms: i64, error_ms: i64) -> bool {
        let last_ms = self.promised_ms.max(self.shown_ms);
        last_ms.is_some_and(|then_ms| true_ms - then_ms < TTL_MS && true_ms + error_ms < then_ms - AHEAD_MAX_MS)
    }

    /// Whether it has reason to doubt a later time, at least.
    pub fn may_doubt_a_later_time(&self) -> bool {
        self.was_told() || self.own.is_some() || !self.left.is_empty() || self.shown_ms.is_some()
    }

    pub fn heard(&mut self, link: LinkId, is_outbound: bool, error_ms: i64, skew_ms: i64, true_ms: i64) {
        let was_ignored = !is_outbound && self.readings.values().any(|it| it.is_outbound);
        self.readings
            .insert(link, Reading { is_outbound, was_ignored, error_ms, moment: self.moment(true_ms, skew_ms) });
        // One that is wrong for a moment may have ended something.
        self.review(true_ms, self.error_ms, skew_ms);
    }

    pub fn closed(&mut self, link: LinkId) {
        self.readings.remove(&link);
    }

    pub fn accepted(&mut self, true_ms: i64, error_ms: i64, skew_ms: i64) {
        if error_ms.abs() <= RIGHT_WITHIN_MS && !self.was_behind {
            self.promised_ms = Some(true_ms);
        }
        if !std::mem::replace(&mut self.has_past, true) && error_ms.abs() <= RIGHT_WITHIN_MS {
            self.own = Some(self.moment(true_ms, skew_ms));
        }
    }

    pub fn restarted(&mut self) {
        self.readings.clear();
        self.are_right_since_ms = None;
    }

    /// Without the uptime, all that it can know is that a clock which was refuted is as wrong as before.
    pub fn rebooted(&mut self, error_ms: i64) {
        self.restarted();
        self.is_own_a_floor = true;
        self.shown_ms = self.shown_ms.max(self.told.values().map(|it| it.true_ms).max());
        if error_ms != self.error_ms || error_ms.abs() <= AHEAD_MAX_MS + 2 * RIGHT_WITHIN_MS {
            self.told.clear();
            self.left.clear();
        }
    }

    fn moment(&self, true_ms: i64, skew_ms: i64) -> Moment {
        let was_against = self.error_ms > AHEAD_MAX_MS + 2 * RIGHT_WITHIN_MS && true_ms > self.jumped_ms + 2 * TAKES_MS;
        Moment { true_ms, skew_ms, was_against }
    }

    pub fn review(&mut self, true_ms: i64, error_ms: i64, skew_ms: i64) {
        if (error_ms - self.error_ms).abs() > RIGHT_WITHIN_MS {
            self.jumped_ms = true_ms;
        }
        let now = self.moment(true_ms, skew_ms);
        self.error_ms = error_ms;
        let are_outbound = self.readings.values().any(|it| it.is_outbound);
        let votes: Vec<_> = self.readings.values().filter(|it| it.is_outbound == are_outbound).collect();
        let errors_ms = || votes.iter().map(|it| it.error_ms + skew_ms - it.moment.skew_ms);
        let wrong = errors_ms().filter(|error_ms| error_ms.abs() > RIGHT_WITHIN_MS).count();
        let are_most_wrong = 2 * wrong > votes.len();
        // An inbound peer's earlier time is not credible once another confirms the clock.
        let confirms = |its_ms: i64| its_ms > RIGHT_WITHIN_MS && (error_ms - its_ms).abs() <= AHEAD_MAX_MS + 1000;
        let are_inbound_overruled = are_outbound || are_most_wrong || errors_ms().any(confirms);

        let stands = |then: usize| match then {
            0 => !are_inbound_overruled,
            _ => !(are_outbound && are_most_wrong && 2 * wrong > then),
        };
        self.told.retain(|&then, moment| moment.counts_at(now) && stands(then));
        self.left.retain(|&then, moment| moment.counts_at(now) && stands(then));
        if error_ms > RIGHT_WITHIN_MS && (are_most_wrong || !are_outbound && are_inbound_overruled) {
            self.left.extend(self.told.extract_if(.., |_, moment| !moment.was_against));
        }
        let are_right = !votes.is_empty() && if are_outbound { !are_most_wrong } else { !are_inbound_overruled };
        self.are_right_since_ms = are_right.then_some(self.are_right_since_ms.unwrap_or(true_ms));
        let right =
            votes.iter().zip(errors_ms()).filter(|(it, error_ms)| !it.was_ignored && error_ms.abs() <= RIGHT_WITHIN_MS);
        let last = right.map(|(it, _)| it.moment).max_by_key(|it| it.true_ms).filter(|it| it.counts_at(now));
        if let Some((last, _)) = last.zip(self.are_right_since_ms).filter(|(last, it)| last.true_ms >= it + TAKES_MS) {
            self.told.insert(if are_outbound { votes.len() } else { 0 }, last);
        }

        self.has_past |= wrong > 0 || !votes.is_empty() && error_ms.abs() > RIGHT_WITHIN_MS;
        self.promised_ms.take_if(|_| are_most_wrong);
        self.shown_ms.take_if(|then_ms| wrong > 0 || true_ms - *then_ms >= TTL_MS);
        self.was_behind |= error_ms < -RIGHT_WITHIN_MS;
        self.own = self.own.filter(|own| own.counts_at(now) && !are_most_wrong);
        if error_ms.abs() <= RIGHT_WITHIN_MS {
            self.own = self.own.map(|own| Moment { true_ms, ..own });
        }
    }
}
