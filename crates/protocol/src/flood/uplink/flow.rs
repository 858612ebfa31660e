//! How fast submissions leave, as far as their receipts tell.
//!
//! The uplink *flows* while whole batches get prompt receipts, and *trickles* from the first late one. The pace since it
//! last flowed is the line's only once it has stopped rising, as in BBR's startup: until then TCP's window or a peer's is
//! still opening.

use std::time::Duration;

use crate::Instant;
use crate::measure::Rate;

/// Receipts are coming faster if their rate has risen so much within so many round trips and the wait for a frame.
const GROWTH: f64 = 1.25;
const GROWTH_BASE: Duration = Duration::from_millis(250);
const GROWTH_ROUND_TRIPS: u32 = 3;
/// Receipts come in bunches, so a pace is measured over at least this long and as many round trips.
const MEASURED_FOR: Duration = Duration::from_millis(300);
/// After a mere hiccup, the other receipts follow the first late one within this time and two round trips.
const FOLLOW_IN: Duration = Duration::from_millis(100);
/// A load is one that the line has carried unless it is so many times what left while it flowed, and so many seconds of that.
const LOAD_JUMP: f64 = 1.5;
const CARRIED_SECONDS: f64 = 2.0;

#[derive(Default)]
pub(in crate::flood) struct Flow {
    /// The bytes that have lately got receipts, and when the last did.
    pub left: Rate,
    pub left_at: Instant,
    /// When the newest whole batch was sent whose receipt was prompt. A piece slips through the thinnest line.
    pub flowed_at: Instant,
    /// When that receipt came, and the bytes a second that were leaving then.
    prompt_at: Instant,
    carried: f64,
    trickles_since: Option<Instant>,
    /// When it last flowed or had nothing to send, and the bytes that have got receipts since.
    paced_from: Instant,
    paced_bytes: usize,
    /// The rate that growth is measured from, when it last grew, and the last receipt that has been looked at for that.
    base: f64,
    grew_at: Instant,
    sampled_at: Instant,
}

impl Flow {
    /// A batch of so many bytes has got its first receipt.
    pub fn confirmed(&mut self, now: Instant, bytes: usize, is_prompt: bool) {
        self.arrived(now, bytes);
        if !is_prompt {
            self.trickles_since.get_or_insert(now);
        }
    }

    /// So many bytes no longer wait for the line.
    pub fn arrived(&mut self, now: Instant, bytes: usize) {
        self.left.add(now, bytes);
        (self.left_at, self.paced_bytes) = (now, self.paced_bytes + bytes);
    }

    /// A whole batch that was sent at this time has got a prompt receipt.
    pub fn flowed(&mut self, now: Instant, sent_at: Instant) {
        (self.flowed_at, self.prompt_at, self.trickles_since) = (self.flowed_at.max(sent_at), now, None);
        (self.carried, self.base) = (self.left.per_second(now), self.left.per_second(now));
        (self.paced_from, self.paced_bytes) = (now, 0);
    }

    /// Something else than the line explains all that has been held up until now, and links may have to start from rest.
    pub fn interrupted(&mut self, now: Instant) {
        self.flowed(now, now);
        self.carried = 0.0;
    }

    /// Growth is looked for here and not at each receipt, since every bunch of them would pass for it.
    pub fn tick(&mut self, now: Instant, is_idle: bool) {
        if std::mem::replace(&mut self.sampled_at, self.left_at) != self.left_at {
            let rate = self.left.per_second(self.left_at);
            if rate > GROWTH * self.base {
                (self.base, self.grew_at) = (rate, self.left_at);
            }
            self.base = self.base.min(rate);
        }
        if is_idle {
            (self.paced_from, self.paced_bytes) = (now, 0);
        }
    }

    /// The bytes a second that are leaving, unless it is too early to tell on a path of this length.
    pub fn steady_pace(&self, now: Instant, path: Duration) -> Option<f64> {
        let is_measured = now - self.paced_from > MEASURED_FOR + GROWTH_ROUND_TRIPS * path;
        let is_growing = now - self.grew_at < GROWTH_BASE + GROWTH_ROUND_TRIPS * path;
        let is_resuming = self.trickles_since.is_some_and(|since| now - since < FOLLOW_IN + 2 * path);
        // The usual average would take seconds to forget a line that has just shrunk.
        let pace = || (self.paced_bytes as f64 / (now - self.paced_from).as_secs_f64()).min(self.left.per_second(now));
        (is_measured && !is_growing && !is_resuming).then(pace)
    }

    /// Whether so many bytes in so long are no more than the load that it carried just before, and so no burst.
    pub fn has_carried(&self, bytes: usize, time: Duration) -> bool {
        (bytes as f64) < CARRIED_SECONDS.max(LOAD_JUMP * time.as_secs_f64()) * self.carried
    }

    /// Whether receipts have come since it flowed, but late.
    pub fn is_trickling(&self) -> bool {
        self.trickles_since.is_some()
    }

    pub fn was_prompt_within(&self, now: Instant, time: Duration) -> bool {
        !self.is_trickling() && now - self.prompt_at < time
    }
}
