//! How heavy the flood is, and what has to grow with that.
//!
//! The flood's constants suit some 7,000 transactions a second. Up to twice that, nothing here changes any of them.

use std::time::Duration;

use crate::Instant;
use crate::measure::Rate;

pub(super) const HEAVY_FROM: usize = 16_000;
/// Long enough to outlast the death of an upstream peer.
const MEMORY_MS: u64 = 2000;
/// A heavy flood that is held up brings less, and needs its room more than ever. So a peak fades by a factor of e in this time.
const PEAK_MEMORY: Duration = Duration::from_secs(15);
/// Tags get a bit more for each doubling of this rate. A full announcement then has a quarter of a false match.
const RATE_PER_TAG: usize = 4000;
/// Two false matches in a first hop have all its bodies sent, so its tags get so many more.
const FIRST_HOP_BITS: u8 = 3;

#[derive(Default)]
pub(crate) struct Volume {
    /// The bodies that come by the flood. Announcements would be free to forge.
    pub relayed: Rate<MEMORY_MS>,
    pub submitted: Rate<MEMORY_MS>,
    /// Transactions a second, as of the last tick, or what is left of a recent peak.
    pub rate: usize,
    ticked_at: Instant,
}

impl Volume {
    pub fn tick(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        let faded = self.heavy_rate() as f64 * (-elapsed.div_duration_f64(PEAK_MEMORY)).exp();
        self.rate = faded.max(self.relayed.per_second(now) + self.submitted.per_second(now)) as usize;
    }

    pub fn is_heavy(&self) -> bool {
        self.rate >= HEAVY_FROM
    }

    /// Whether it is for peers too, who may have yet to hear of what clients have submitted here.
    pub fn is_heavy_everywhere(&self, now: Instant) -> bool {
        self.relayed.per_second(now) as usize >= HEAVY_FROM
    }

    /// The rate, or nothing unless it is heavy.
    pub fn heavy_rate(&self) -> usize {
        if self.is_heavy() { self.rate } else { 0 }
    }

    /// What an upstream peer may owe or push before it has delivered anything. That stays under 2% of a second's traffic.
    pub fn scale(&self, floor: usize) -> usize {
        if self.is_heavy() { floor * 2 * self.rate / HEAVY_FROM } else { floor }
    }

    /// By how much the tags that a peer is sent are longer than it has asked for.
    pub fn more_bits(&self, wants_receipt: bool) -> u8 {
        if self.is_heavy() {
            (self.rate / RATE_PER_TAG).ilog2() as u8 + if wants_receipt { FIRST_HOP_BITS } else { 0 }
        } else {
            0
        }
    }
}
