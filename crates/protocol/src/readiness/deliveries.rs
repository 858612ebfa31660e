//! What bears out a peer's claims, which are free: that it is the first to deliver old stamps. All of this fades.
//!
//! Until something does, the holder of a backlog looks just like a liar. So a peer has the benefit of the doubt, until it has
//! said that it has sent all and has not, or has withheld it for as long as a heal may take.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::TIMEOUT;
use super::events::BACKLOG_FROM;
use super::record::OVERDUE;
use crate::types::range::{FLOOD_TIME, LEAD_TIME};
use crate::{Instant, Message};

/// What is pulled from so far before the end of the flood's slices is not just one of its usual misses.
const OLD_FROM: Duration = LEAD_TIME.saturating_add(FLOOD_TIME).saturating_add(OVERDUE);
/// A peer that has lost the benefit of the doubt gets it back once it has shown nothing in vain for so long.
const DISTRUST_TIME: Duration = Duration::from_secs(600);
/// Each transaction of a backlog earns a peer so much belief, so it takes nearly 100 a second to be *supplying* one.
const EARNED_BY_EACH: Duration = Duration::from_millis(12);
/// That counts once it has earned so much ahead, and until it has used all up.
const SUPPLYING_FROM: Duration = Duration::from_millis(500);
/// A backlog of large transactions earns so much by each byte. That takes 8 kB a second, which is 100 of the smallest.
const EARNED_BY_BYTE: Duration = Duration::from_micros(125);
/// Beyond this size, its bytes earn it belief too.
const LARGE_FROM: u32 = 1000;
/// So much ahead is a backlog even if no count shows it, as after an even split, while deliveries are no further apart.
const POURING_FROM: Duration = Duration::from_secs(5);
pub(super) const POURING_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Deliveries {
    /// When it last brought an old stamp by a pull, and by the flood. Clients' late stamps come the second way too.
    pulled_at: Option<Instant>,
    flooded_at: Option<Instant>,
    earned_until: Instant,
    /// The same, but for what a catch-up has [covered](Self::covered).
    poured_until: Instant,
    has_earned_enough: bool,
    earned_by_bytes_until: Instant,
    supplied_at: Instant,
    /// How many old ones it has brought by pulls, and their bytes, since it last agreed with the node or rested for a heal's time.
    run: (u64, usize),
    /// Since when the node has lacked something that it has shown.
    lacking_since: Option<Instant>,
    distrusted_until: Instant,
    /// That is not only for its delay: it has itself said that it has nothing to send of what it shows.
    pub has_lied: bool,
}

impl Deliveries {
    pub fn pulled(&mut self, now: Instant, count: usize, bytes: u32) {
        let (so_far, bytes_so_far) = if self.is_delivering(now) { self.run } else { (0, 0) };
        self.run = (so_far + count as u64, bytes_so_far + bytes as usize);
        self.pulled_at = Some(now);
        self.earned_by_bytes_until = now + (self.earned_by_bytes_until - now + EARNED_BY_BYTE * bytes).min(TIMEOUT);
        self.supplied(now, count, bytes);
    }

    /// Returns whether that is the first at this instant.
    pub fn flooded(&mut self, now: Instant) -> bool {
        self.flooded_at.replace(now) != Some(now)
    }

    /// It has brought part of a backlog, in whichever way.
    pub fn supplied(&mut self, now: Instant, count: usize, bytes: u32) {
        let worth = EARNED_BY_EACH * count as u32 + EARNED_BY_BYTE * bytes.saturating_sub(LARGE_FROM * count as u32);
        let earned = (self.earned_until - now + worth).min(TIMEOUT);
        // One or two are no backlog, however large.
        self.poured_until = now + (self.poured_until - now + worth.min(POURING_GAP * count as u32)).min(TIMEOUT);
        self.has_earned_enough = self.is_supplying(now) || earned >= SUPPLYING_FROM;
        (self.earned_until, self.supplied_at) = (now + earned, now);
    }

    /// All that it held has come. So it is pouring only if it goes on at that pace, and not with each straggler.
    pub fn covered(&mut self, now: Instant) {
        self.poured_until = self.poured_until.min(now + (POURING_FROM - SUPPLYING_FROM));
    }

    /// Its probe has agreed with the node's whole history.
    pub fn agreed(&mut self) {
        self.run = (0, 0);
    }

    /// Whether it has lately brought more than a few misses, and nothing has shown that to be all. Any one will do if it
    /// `has_shown_more`.
    pub fn is_amid_backlog(&self, now: Instant, has_shown_more: bool) -> bool {
        self.is_delivering(now) && (has_shown_more || self.run.0 > BACKLOG_FROM || self.run.1 >= Message::HISTORY_FROM)
    }

    /// It has said that it has sent all, and sent nothing. That counts against it only if something is then overdue.
    pub fn lied(&mut self, now: Instant) {
        self.distrusted_until = self.distrusted_until.max(now + 2 * OVERDUE);
        self.has_lied = true;
    }

    pub fn tick(&mut self, now: Instant, is_lacking: bool) {
        self.lacking_since = self.lacking_since.or(Some(now)).filter(|_| is_lacking);
        let is_out_of_time = |at: Instant| now - at >= TIMEOUT || self.is_distrusted(now);
        if self.lacking_since.is_some_and(is_out_of_time) && !self.is_delivering(now) {
            self.distrusted_until = now + DISTRUST_TIME;
        }
        self.has_lied &= self.is_distrusted(now);
    }

    pub fn is_distrusted(&self, now: Instant) -> bool {
        now < self.distrusted_until
    }

    pub fn has_delivered_within(&self, now: Instant, time: Duration) -> bool {
        self.pulled_at.is_some_and(|at| now - at < time)
    }

    pub fn is_delivering(&self, now: Instant) -> bool {
        self.has_delivered_within(now, TIMEOUT)
    }

    /// The same in whichever way.
    pub fn is_sending(&self, now: Instant) -> bool {
        self.pulled_at.max(self.flooded_at).is_some_and(|at| now - at < TIMEOUT)
    }

    pub fn is_supplying(&self, now: Instant) -> bool {
        self.has_earned_enough && now < self.earned_until
    }

    /// By the number of its transactions, or by their size.
    pub fn is_more_than_a_trickle(&self, now: Instant) -> bool {
        self.is_supplying(now) || now < self.earned_by_bytes_until
    }

    pub fn has_just_supplied(&self, now: Instant) -> bool {
        self.is_supplying(now) && now - self.supplied_at < OVERDUE
    }

    pub fn has_supplied_much(&self, now: Instant) -> bool {
        self.earned_until - now >= POURING_FROM
    }

    pub fn is_pouring(&self, now: Instant) -> bool {
        self.poured_until - now >= POURING_FROM && now - self.supplied_at < POURING_GAP
    }
}

/// The flood's slices end at `present`.
pub(super) fn is_old(slice: Slice, present: Slice) -> bool {
    slice.0.abs_diff(present.0) >= OLD_FROM.as_millis() as u64 / Slice::MS
}
