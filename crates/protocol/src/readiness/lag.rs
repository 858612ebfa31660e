//! What bears out a peer's word, which is free: that it delivers.
//!
//! All of this fades. It only decides whether a [record](super::record) begins to [bind](super::gate), and never ends that.
//!
//! Until something does, the holder of a backlog looks just like a liar. So a peer that the node chose has the benefit of the
//! doubt, until it has said that it has sent all and has not, or has withheld it for as long as a heal may take.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::absence::TIMEOUT;
use super::record::OVERDUE;
use crate::measure::Rate;
use crate::types::range::{FLOOD_TIME, LEAD_TIME};
use crate::{Instant, STATUS_LIFE};

/// Of a delivery.
const LIFE: Duration = TIMEOUT;
/// What is pulled from so far before the end of the flood's slices is not just one of its usual misses.
const OLD_FROM: Duration = LEAD_TIME.saturating_add(FLOOD_TIME).saturating_add(OVERDUE);

/// A peer that has lost the benefit of the doubt gets it back once it has shown nothing in vain for so long.
const DISTRUST_TIME: Duration = Duration::from_secs(600);

/// So many old ones in this time are a backlog, even if no count shows it, as after an even split.
const POURING_FROM: f64 = 250.0;
const POURING_MEMORY: Duration = Duration::from_millis(250);

/// Anyone may dial in. So each one of a backlog earns an inbound peer just so much belief, and it takes nearly 100 a second.
const EARNED_BY_EACH: Duration = Duration::from_millis(12);
/// That counts once it has earned so much ahead, and until it has used all up.
const SUPPLYING_FROM: Duration = Duration::from_millis(500);
/// So much takes a large delivery.
const LARGE_FROM: Duration = Duration::from_secs(5);

pub(super) struct Lag {
    delivering_until: Instant,
    delivered: Rate,
    /// The same as delivering, by the flood. Late stamps come that way too, so it only leaves stamps [unproven](super::unproven).
    flooding_until: Instant,
    /// The same for any stamp that has left the flood's slices.
    flooding_late_until: Instant,

    supply: Supply,
    /// Since when the node has lacked something that it has shown.
    lacking_since: Option<Instant>,
    distrusted_until: Instant,
}

#[derive(Default)]
struct Supply {
    earned_until: Instant,
    counts: bool,
    last_at: Instant,
}

impl Default for Lag {
    fn default() -> Self {
        let (delivering_until, flooding_until, lacking_since, distrusted_until) = Default::default();
        let (delivered, flooding_late_until) = (Rate::new(POURING_MEMORY), flooding_until);
        Self {
            delivering_until,
            delivered,
            flooding_until,
            flooding_late_until,

            supply: Supply::default(),
            lacking_since,
            distrusted_until,
        }
    }
}

impl Lag {
    /// The flood's slices end at `present`.
    pub fn delivered(&mut self, now: Instant, (slice, count): (Slice, usize), present: Slice) {
        if is_old(slice, present) {
            self.delivering_until = now + LIFE;
            self.delivered.add(now, count);
            self.supplied(now, count);
        }
    }

    /// It has brought part of a backlog, by a pull or by the flood.
    pub fn supplied(&mut self, now: Instant, count: usize) {
        let earned = (self.supply.earned_until - now + EARNED_BY_EACH * count as u32).min(LIFE);
        let counts = self.is_supplying(now) || earned >= SUPPLYING_FROM;
        self.supply = Supply { earned_until: now + earned, counts, last_at: now };
    }

    pub fn is_supplying(&self, now: Instant) -> bool {
        self.supply.counts && now < self.supply.earned_until
    }

    pub fn has_just_supplied(&self, now: Instant) -> bool {
        self.is_supplying(now) && now - self.supply.last_at < STATUS_LIFE
    }

    /// For how long what it has supplied would count if it left now.
    pub fn supply_lasts(&self, now: Instant) -> Duration {
        let earned = self.supply.earned_until - now;
        if earned >= LARGE_FROM { LIFE } else { earned }
    }

    pub fn flooded(&mut self, now: Instant) {
        self.flooding_until = now + LIFE;
    }

    pub fn has_flooded_at(&self, now: Instant) -> bool {
        self.flooding_until == now + LIFE
    }

    pub fn flooded_late(&mut self, now: Instant) {
        self.flooding_late_until = now + LIFE;
    }

    /// It has said that it has sent all, and sent nothing. That counts against it only if something is then overdue.
    pub fn lied(&mut self, now: Instant) {
        self.distrusted_until = self.distrusted_until.max(now + 2 * OVERDUE);
    }

    /// Whether the node `is_lacking` what the peer has shown, and gives it the benefit of the doubt. Asked once in each tick.
    pub fn is_heeded(&mut self, now: Instant, is_lacking: bool) -> bool {
        self.lacking_since = self.lacking_since.or(Some(now)).filter(|_| is_lacking);
        let is_out_of_time = |at: Instant| now - at >= TIMEOUT || now < self.distrusted_until;
        if self.lacking_since.is_some_and(is_out_of_time) && !self.is_delivering(now) {
            self.distrusted_until = now + DISTRUST_TIME;
        }
        is_lacking && !self.is_distrusted(now)
    }

    pub fn is_distrusted(&self, now: Instant) -> bool {
        now < self.distrusted_until
    }

    pub fn has_long_been_lacking(&self, now: Instant) -> bool {
        self.lacking_since.is_some_and(|at| now - at >= OVERDUE)
    }

    pub fn is_delivering(&self, now: Instant) -> bool {
        now < self.delivering_until
    }

    pub fn has_just_delivered(&self, now: Instant) -> bool {
        now + (LIFE - OVERDUE) < self.delivering_until
    }

    pub fn is_flooding(&self, now: Instant) -> bool {
        now < self.flooding_until
    }

    /// Whether it has lately been the first to bring something that should have come before.
    pub fn has_been_late(&self, now: Instant) -> bool {
        now < self.flooding_late_until || self.is_delivering(now)
    }

    pub fn has_sent_old_since(&self, time: Instant) -> bool {
        time + LIFE < self.delivering_until.max(self.flooding_until)
    }

    /// Whether old stamps of its own are coming, in whichever way.
    pub fn is_sending(&self, now: Instant) -> bool {
        self.is_delivering(now) || self.is_flooding(now)
    }

    pub fn is_pouring(&self, now: Instant) -> bool {
        self.delivered.count(now) > POURING_FROM
    }
}

pub(super) fn is_old(slice: Slice, present: Slice) -> bool {
    slice.0.abs_diff(present.0) >= OLD_FROM.as_millis() as u64 / Slice::MS
}
