//! How far a peer's word is trusted.
//!
//! Whatever a peer says that it has, it may fail to deliver, and meanwhile the node has waited, or kept a stretch or a
//! place in a table for it. No single failure tells an attacker from an honest peer on a bad line, so nobody is banned.
//! Instead one rule holds wherever peers compete: **a peer can use up only what belongs to its own rank
//! and those below**.
//!
//! Rank comes from what an attacker cannot make at will: having been dialled by this node, and having delivered.
//! A new inbound link has neither, so a new key buys nothing. The record of an outbound peer is kept under its address,
//! and outlasts the link.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Address, Instant};

/// A peer that takes longer than this, beside the round trip, to send what it announced is late.
pub(crate) const PROMPT: Duration = Duration::from_millis(500);
/// What any peer may owe, in transactions, before it has delivered one: 70 ms of the peak.
const LOAN: usize = 512;
/// Credit stops growing here, so that a long good record cannot be spent on one great lie.
const CREDIT_MAX: usize = 16_384;
/// How long a peer is doubted after its first letdown. That doubles with each further one, up to 96 s.
const DOUBT_MIN: Duration = Duration::from_secs(3);
const DOUBLINGS_MAX: u32 = 5;
/// One letdown is forgotten for each such spell without any.
const FORGIVENESS: Duration = Duration::from_secs(120);
/// The former outbound peers whose letdowns are remembered.
const RECORDS_MAX: usize = 1024;

/// From the lowest to the highest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// It has let the node down lately.
    Doubted,
    /// It dialled this node, and has delivered nothing, or was late.
    Stranger,
    /// It dialled this node, and has delivered. Or this node dialled it, and it has yet to make up for a letdown, or for being late.
    Familiar,
    /// This node dialled it, and it has delivered nothing.
    Chosen,
    /// This node dialled it, and it has delivered.
    Proven,
}

impl Rank {
    pub const COUNT: usize = Self::Proven as usize + 1;
}

/// One peer's record.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Standing {
    /// The new transactions that it has delivered since it last failed to, or was late.
    credit: usize,
    has_delivered: bool,
    was_late: bool,
    letdowns: u32,
    doubted_until: Instant,
    /// Since it was linked, or last let the node down.
    pub clean_since: Instant,
}

impl Standing {
    pub fn new(now: Instant) -> Self {
        Self { credit: 0, has_delivered: false, was_late: false, letdowns: 0, doubted_until: now, clean_since: now }
    }

    pub fn rank(&self, is_outbound: bool, now: Instant) -> Rank {
        match (is_outbound, self.has_delivered) {
            _ if now < self.doubted_until => Rank::Doubted,
            (false, false) => Rank::Stranger,
            (false, true) => Rank::Familiar,
            (true, false) if self.is_in_arrears(now) => Rank::Familiar,
            (true, false) => Rank::Chosen,
            (true, true) => Rank::Proven,
        }
    }

    /// How many transactions the node will wait for at once on the peer's word alone. To hold up so many, a peer must
    /// first have delivered about as many. One that has failed gets no second loan until it has made up for that.
    pub fn credit(&self, now: Instant) -> usize {
        self.credit + if now < self.doubted_until || self.is_in_arrears(now) { 0 } else { LOAN }
    }

    /// Whether it has been late or let the node down, and has delivered nothing promptly since.
    pub fn is_in_arrears(&self, now: Instant) -> bool {
        !self.has_delivered && (self.was_late || self.letdowns(now) > 0)
    }

    /// Those that have not been forgiven.
    pub fn letdowns(&self, now: Instant) -> u32 {
        self.letdowns.saturating_sub((now - self.clean_since).div_duration_f32(FORGIVENESS) as u32)
    }

    /// It has sent so many transactions that were new, and promptly.
    pub fn delivered(&mut self, count: usize) {
        self.credit = CREDIT_MAX.min(self.credit + count);
        self.has_delivered |= count > 0;
    }

    /// It is keeping its word, but slowly.
    pub fn was_late(&mut self) {
        (self.credit, self.has_delivered, self.was_late) = (0, false, true);
    }

    /// It has failed to back up its word. All that fails within one spell of doubt counts as one letdown.
    pub fn let_down(&mut self, now: Instant) {
        self.credit = 0;
        if self.doubted_until <= now {
            let letdowns = self.letdowns(now).min(DOUBLINGS_MAX);
            *self = Self { letdowns: letdowns + 1, doubted_until: now + DOUBT_MIN * (1 << letdowns), ..Self::new(now) };
        }
    }

    /// It had something that the node lacked. That ends the doubt, or a slow peer could not be a node's only source.
    pub fn redeem(&mut self, now: Instant) {
        self.doubted_until = self.doubted_until.min(now);
    }
}

/// The standing of former outbound peers, where it is worse than a newcomer's.
#[derive(Default)]
pub(crate) struct Records(VecDeque<(Address, Standing)>);

impl Records {
    pub fn keep(&mut self, address: &Address, standing: Standing, now: Instant) {
        if standing.letdowns(now) > 0 {
            self.0.truncate(RECORDS_MAX - 1);
            self.0.push_front((address.clone(), standing));
        }
    }

    pub fn take(&mut self, address: &Address) -> Option<Standing> {
        let at = self.0.iter().position(|(kept, _)| kept == address)?;
        self.0.remove(at).map(|(_, standing)| standing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::from_start(Duration::from_secs(seconds))
    }

    #[test]
    fn doubt_doubles_with_each_letdown_and_good_behaviour_wears_it_off() {
        let mut standing = Standing::new(at(0));
        standing.delivered(100);
        assert_eq!((standing.rank(true, at(0)), standing.credit(at(0))), (Rank::Proven, LOAN + 100));
        [0, 1, 3].into_iter().for_each(|seconds| standing.let_down(at(seconds)));
        assert_eq!((standing.rank(true, at(8)), standing.credit(at(8))), (Rank::Doubted, 0));
        assert_eq!((standing.rank(true, at(9)), standing.credit(at(9))), (Rank::Familiar, 0));
        standing.delivered(1);
        assert_eq!((standing.rank(true, at(9)), standing.credit(at(9))), (Rank::Proven, LOAN + 1));
        assert_eq!([9, 130, 250].map(|seconds| standing.letdowns(at(seconds))), [2, 1, 0]);
    }
}
