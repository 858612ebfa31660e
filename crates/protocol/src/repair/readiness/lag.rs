//! Whether one peer's word shows that the node is behind, however small the backlog and however slow the peer.
//!
//! Words are free, so what follows depends on whose they are:
//!
//! - If most outbound peers have shown something that is *overdue*, or one is *pouring* in a backlog, the node's proof lapses.
//! - If one has, and *bears that out* by delivering, the node denies nothing meanwhile, and stays fit for use. An inbound
//!   peer has to deliver a large backlog for that, unless there is no outbound one, or it has doubled the node's history.
//! - The same holds if others *confirm* the word of an outbound peer: by bringing [just what it had shown](super::awaited), or
//!   because all other outbound peers doubt, so that none can say otherwise.

use std::collections::VecDeque;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::Shown;
use super::absence::TIMEOUT;
use super::sample::{SAMPLES_MAX, Sample};
use crate::holdings::Holdings;
use crate::measure::Rate;
use crate::repair::cover::touches;
use crate::repair::zones::{FLIGHT_TIME, FLOOD_TIME, LEAD_TIME};
use crate::{Instant, Pool, SliceRange};

/// What a peer shows has had the flood's time already, and its claim may have to wait for what is in flight.
pub(super) const OVERDUE: Duration = FLIGHT_TIME.saturating_add(Duration::from_secs(1));
/// Of a peer's word, and of a delivery. It is longer than a dead link lasts, so such a peer leaves a debt.
const LIFE: Duration = TIMEOUT;
const SHOWN_MAX: usize = 512;
/// What is pulled from so far before the end of the flood's slices is not just one of its usual misses.
const OLD_FROM: Duration = LEAD_TIME.saturating_add(FLOOD_TIME).saturating_add(OVERDUE);

/// So many old ones in this time are a backlog, even if no count shows it, as after an even split.
const POURING_FROM: f64 = 250.0;
const POURING_MEMORY: Duration = Duration::from_millis(250);

pub(super) struct Lag {
    /// When it showed how many in which range, oldest first. The first has not come.
    shown: VecDeque<(Instant, SliceRange, u64)>,
    /// When it gave which sample, oldest first. They show a backlog in slices in which the node has as many of its own.
    samples: VecDeque<(Instant, Sample)>,
    lacks_sample: bool,
    /// Something was forgotten that had not come, and is given until then to be shown again.
    overdue_until: Instant,
    delivering_until: Instant,
    delivered: Rate,
    /// The same as delivering, by the flood. Late stamps come that way too, so it only leaves stamps [unproven](super::unproven).
    flooding_until: Instant,
    is_flooding: bool,
    confirmed_until: Instant,
    uncontested_until: Instant,
}

impl Default for Lag {
    fn default() -> Self {
        let (shown, samples, lacks_sample, overdue_until, delivering_until) = Default::default();
        let (delivered, (flooding_until, is_flooding)) = (Rate::new(POURING_MEMORY), Default::default());
        let (confirmed_until, uncontested_until) = Default::default();
        Self {
            shown,
            samples,
            lacks_sample,
            overdue_until,
            delivering_until,
            delivered,
            flooding_until,
            is_flooding,
            confirmed_until,
            uncontested_until,
        }
    }
}

impl Lag {
    pub fn shown(&mut self, now: Instant, shown: &Shown) {
        let room = SHOWN_MAX - self.shown.len();
        self.shown.extend(shown.iter().take(room).map(|&(range, count)| (now, range, count)));
    }

    /// Takes one sample of an answer: the last, which would come last.
    pub fn sampled(&mut self, now: Instant, sample: Sample) {
        if self.samples.len() < SAMPLES_MAX && self.samples.iter().all(|(_, it)| it.slice != sample.slice) {
            self.samples.push_back((now, sample));
        }
    }

    /// The flood has just brought the peer something in these slices, which are in order. That may be all that a wider
    /// range showed.
    pub fn in_flight(&mut self, slices: &[SliceRange]) {
        self.shown.retain(|&(_, range, _)| range.width() == 1 || !touches(slices, range));
    }

    /// The flood's slices end at `present`.
    pub fn delivered(&mut self, now: Instant, slice: Slice, present: Slice) {
        if is_old(slice, present) {
            self.delivering_until = now + LIFE;
            self.delivered.add(now, 1);
        }
    }

    pub fn flooded(&mut self, now: Instant, slice: Slice, present: Slice) {
        if is_old(slice, present) {
            self.flooding_until = now + LIFE;
        }
    }

    pub fn confirm(&mut self, now: Instant) {
        self.confirmed_until = now + LIFE;
    }

    pub fn leave_uncontested(&mut self, now: Instant) {
        self.uncontested_until = now + LIFE;
    }

    pub fn tick(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>) {
        while let Some(&(shown_at, range, count)) = self.shown.front() {
            // Once part of a range has expired, its count tells nothing.
            if range.start < holdings.span().start || holdings.count(range) >= count {
                self.overdue_until = if self.shown.len() == 1 { now } else { self.overdue_until };
            } else if now - shown_at > LIFE {
                self.overdue_until = now + 2 * OVERDUE;
            } else {
                break;
            }
            self.shown.pop_front();
        }
        self.is_flooding = now < self.flooding_until && self.is_overdue(now);
        // Until the peer delivers, old ones must not keep new ones out.
        let life = if self.is_delivering(now) { LIFE } else { 2 * OVERDUE };
        while self.samples.pop_front_if(|(at, _)| now - *at > life).is_some() {}
    }

    /// Each sample costs the reading of a slice. That is not worth it for a claim alone, or if the node `is_behind` anyway.
    pub fn check_samples(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>, is_behind: bool) {
        let is_worth_it = self.is_delivering(now) && (self.lacks_sample || !is_behind && !self.is_overdue(now));
        let is_due = |at: Instant| is_worth_it && now - at >= OVERDUE;
        while self.samples.pop_front_if(|(at, sample)| is_due(*at) && sample.is_met(holdings)).is_some() {}
        self.lacks_sample = self.samples.front().is_some_and(|&(at, _)| is_due(at));
    }

    /// The node has been seen to hold all that the peer does.
    pub fn forget_shown(&mut self) {
        (self.shown, self.samples, self.overdue_until) = Default::default();
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        now < self.overdue_until || self.shown.front().is_some_and(|&(shown_at, ..)| now - shown_at >= OVERDUE)
    }

    pub fn is_delivering(&self, now: Instant) -> bool {
        now < self.delivering_until
    }

    /// Whether it has lately sent old stamps in either way.
    pub fn is_sending_old(&self, now: Instant) -> bool {
        self.is_delivering(now) || now < self.flooding_until
    }

    /// Whether it has shown something that is overdue, and has lately sent old stamps by the flood.
    pub fn is_flooding(&self) -> bool {
        self.is_flooding
    }

    pub fn is_pouring(&self, now: Instant) -> bool {
        self.delivered.count(now) > POURING_FROM
    }

    pub fn is_borne_out(&self, now: Instant) -> bool {
        self.is_delivering(now) && (self.is_overdue(now) || self.lacks_sample)
            || now < self.confirmed_until && self.is_overdue(now)
    }

    pub fn is_uncontested(&self, now: Instant) -> bool {
        now < self.uncontested_until && self.is_overdue(now)
    }

    pub fn has_outstanding(&self) -> bool {
        !self.shown.is_empty()
    }

    pub fn samples(&self) -> impl Iterator<Item = Sample> {
        self.samples.iter().map(|&(_, sample)| sample)
    }

    pub fn outstanding(&self) -> Shown {
        self.shown.iter().map(|&(_, range, count)| (range, count)).collect()
    }
}

pub(super) fn is_old(slice: Slice, present: Slice) -> bool {
    slice.0.abs_diff(present.0) >= OLD_FROM.as_millis() as u64 / Slice::MS
}
