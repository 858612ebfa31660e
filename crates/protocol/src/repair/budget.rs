//! What a node may spend on exchanges that bring nothing.
//!
//! Sure leads and doubtful ones are paid for apart, so that noise never holds up a transaction that is known to be
//! missing. The purses fill with the traffic, which makes the waste a small share of it, and with time, so that the
//! last miss is mended even if the traffic has stopped.
//!
//! Each rank of peer has its own purse for sure leads, so that liars can waste only that of their like. Peers that are
//! doubted have no sure leads, and theirs is a small one.
//!
//! One trade of a stuffed slice would empty any purse, and leave nothing for other slices. So those are paid for in time:
//! each is followed by a rest, in proportion to what it had to read.

use std::time::Duration;

use super::leads::Lead;
use crate::Instant;
use crate::allowance::Allowance;
use crate::standing::Rank;

/// Sure leads are rare while all is well, and urgent when it is not.
const SURE_CAP: f64 = 64_000.0;
const SURE_PER_SECOND: f64 = 4000.0;
const SURE_PER_ADMISSION: f64 = 1.0;
/// Doubtful ones never run out, so all of this does get spent.
const DOUBTFUL_CAP: f64 = 16_000.0;
const DOUBTFUL_PER_SECOND: f64 = 400.0;
const DOUBTFUL_PER_ADMISSION: f64 = 0.15;
/// The more latecomers there are, the more searching it takes to find a miss among them.
const DOUBTFUL_PER_LATECOMER: f64 = 12.0;
/// Catching up leaves a few misses that are too small to show in a count. For a while, they are searched for harder.
const ALERT_FOR: Duration = Duration::from_secs(25);
const ALERT_FACTOR: f64 = 6.0;
/// Where one miss was hidden there are usually more, so a find pays for the next dozen tries. A straggler
/// was not hidden, and paying for those would keep the search going for ever.
const DOUBTFUL_PER_FIND: f64 = 4000.0;

/// What each transaction that a trade brings pays back: for the trade, and for the surveys that find the next.
const REFUND_PER_GAIN: f64 = 40.0;
/// What encrypting an exchange's messages costs.
const TRANSPORT_BYTES: f64 = 40.0;
/// A trade hashes all of its stretch at both ends. Charging for that too bounds the CPU that noise can cost.
const HASHES_PER_BYTE: f64 = 16.0;

/// The rest for each transaction in a stuffed slice. A trade takes about 0.3 µs for each, at both ends together, so sure
/// leads can take a tenth of a core, and doubtful ones a hundredth.
const REST_BEFORE_SURE: Duration = Duration::from_micros(3);
const REST_BEFORE_DOUBTFUL: Duration = Duration::from_micros(30);
/// Each that it brings makes up for reading so many, so that a slice of a million is caught up on without a rest.
const READS_PER_GAIN: u64 = 100;

/// The purses, in bytes.
pub(super) struct Budget {
    by_rank: [Allowance; Rank::COUNT],
    doubtful: Allowance,
    /// What the sure purses have earned since they were last looked at.
    admissions: f64,
    alert_until: Instant,
    /// When the last trade of a stuffed slice ended, and how much of its reading it did not make up for.
    stuffed_trade: (Instant, u32),
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self {
            by_rank: std::array::from_fn(|rank| match rank == Rank::Doubted as usize {
                true => Allowance::new(DOUBTFUL_CAP, DOUBTFUL_PER_SECOND, now),
                false => Allowance::new(SURE_CAP, SURE_PER_SECOND, now),
            }),
            admissions: 0.0,
            doubtful: Allowance::new(DOUBTFUL_CAP, DOUBTFUL_PER_SECOND, now),
            alert_until: now,
            stuffed_trade: (now, 0),
        }
    }

    pub fn allows(&mut self, lead: &Lead, now: Instant) -> bool {
        let earned = std::mem::take(&mut self.admissions) * SURE_PER_ADMISSION;
        self.by_rank[Rank::Stranger as usize..].iter_mut().for_each(|purse| purse.earn(earned));
        self.has_rested_for(lead, now) && self.purse(lead).level(now) > 0.0
    }

    pub fn has_rested_for(&self, lead: &Lead, now: Instant) -> bool {
        let ((ended_at, reads), rest) =
            (self.stuffed_trade, if lead.is_sure { REST_BEFORE_SURE } else { REST_BEFORE_DOUBTFUL });
        !lead.is_stuffed_trade() || now - ended_at >= rest * reads
    }

    /// Whether there is anything to spend on the doubtful leads of peers that are doubted, and on those of the rest.
    pub fn allows_doubtful(&mut self, now: Instant) -> (bool, bool) {
        (self.by_rank[Rank::Doubted as usize].level(now) > 0.0, self.doubtful.level(now) > 0.0)
    }

    pub fn admitted(&mut self, now: Instant, is_latecomer: bool) {
        self.admissions += 1.0;
        let zeal = if now < self.alert_until { ALERT_FACTOR } else { 1.0 };
        self.doubtful.earn(if is_latecomer { zeal * DOUBTFUL_PER_LATECOMER } else { DOUBTFUL_PER_ADMISSION });
    }

    /// Pays for an exchange that has ended, having sent and received so many bytes and gained so many transactions.
    pub fn settle(&mut self, now: Instant, lead: &Lead, bytes: usize, gained: u64) {
        if lead.is_large_trade() && gained > 0 {
            self.alert_until = now + ALERT_FOR;
        }
        if lead.is_stuffed_trade() {
            let reads = lead.gap.ours.saturating_sub(gained * READS_PER_GAIN);
            self.stuffed_trade = (now, reads.try_into().unwrap_or(u32::MAX));
        }
        let hashing = if lead.calls_for_trade() && !lead.is_stuffed_trade() {
            lead.gap.ours as f64 / HASHES_PER_BYTE
        } else {
            0.0
        };
        let reward = if gained > 0 && !lead.is_sure && !lead.has_stragglers { DOUBTFUL_PER_FIND } else { 0.0 };
        self.purse(lead).earn(gained as f64 * REFUND_PER_GAIN + reward - bytes as f64 - TRANSPORT_BYTES - hashing);
    }

    fn purse(&mut self, lead: &Lead) -> &mut Allowance {
        if lead.is_sure || lead.rank == Rank::Doubted {
            &mut self.by_rank[lead.rank as usize]
        } else {
            &mut self.doubtful
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::holdings::Gap;
    use crate::repair::leads::Place;
    use crate::wire::{Claim, Zone};
    use crate::{LinkId, Stretch};
    use tidewire_transaction::Slice;

    fn lead(ours: u64, is_sure: bool) -> Lead {
        Lead {
            link: LinkId(0),
            rank: Rank::Proven,
            clean_since: Instant::default(),
            stretch: Stretch::of_slice(Slice(0)),
            claim: Claim { count: ours + 1, fingerprint: 0 },
            gap: Gap { theirs: ours + 1, ours, held_back: 0 },
            place: Place { zone: Zone::Old, is_whole: false },
            is_sure,
            is_in_span: true,
            has_stragglers: false,
            found_at: Instant::default(),
        }
    }

    /// How many seconds a lead has to wait, after a trade of a million that has brought so many.
    fn wait(next: Lead, gained: u64) -> Option<u64> {
        let mut budget = Budget::new(Instant::default());
        budget.settle(Instant::default(), &lead(1_000_000, next.is_sure), 100, gained);
        (0..60).find(|&seconds| budget.allows(&next, Instant::from_start(Duration::from_secs(seconds))))
    }

    #[test]
    fn a_trade_of_a_stuffed_slice_holds_up_only_its_like_and_not_a_catch_up() {
        assert_eq!([true, false].map(|is_sure| wait(lead(1_000_000, is_sure), 0)), [Some(3), Some(30)]);
        assert_eq!([true, false].map(|is_sure| wait(lead(450, is_sure), 0)), [Some(0); 2]);
        assert_eq!(wait(lead(1_000_000, true), 12_288), Some(0));
    }
}
