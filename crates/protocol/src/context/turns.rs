//! The budget of the messages that a node sends of its own accord, beside the flood and its rotation of probes.
//!
//! A packet costs both ends more than the transactions in it. A node that is late differs from every peer, and has news of itself
//! for every peer. If it acted on all of that, a crowded network would spend its processors on being late, and stay so. So each
//! such message takes a *turn*, and turns come at a fixed rate, however many links the node has and however late it is.
//!
//! 1. Each [`Share`] has a token bucket, so that none can starve another. A node that keeps up never empties one.
//! 2. At a node with many links, a message takes the more turns, the longer its link's answers queue.
//!    So the node yields to the flood, as LEDBAT does to TCP.
//! 3. Each link is sure of an equal part of each share, and inbound links, which anyone can make, do not dilute the outbound ones'.
//!    That can double the budget. But peers that waste turns, or answer late on purpose, cannot take those of an honest one.
//! 4. A link earns turns by delivering, so a real catch-up is not slowed.
//!
//! Answers take no turn, since their questions did. Nor do the questions for which a client or a handover waits.

use std::time::Duration;

use crate::measure::TokenBucket;
use crate::types::link_map::LinkMap;
use crate::{Instant, LinkId};

/// Two idle nodes take so long to wake up. If a link's answers queue for twice as long, a message takes four turns, and so on.
const QUEUE_TOLERATED: Duration = Duration::from_millis(25);
/// It takes no more than so many, nor than so many for each link beyond a few.
const PRICE_MAX: usize = 40;
const PRICE_PER_LINK_MAX: usize = 3;
/// So many outbound links cannot crowd a network. Their queues are more likely a thin line's, which has to be kept busy.
pub(crate) const FEW_LINKS: usize = 16;
/// So many first copies earn a turn, or so many bytes of them.
const TRANSACTIONS_PER_TURN: f64 = 8.0;
const BYTES_PER_TURN: f64 = 8192.0;
/// A message takes at most so many of those. A thin line's queue is made of what it delivers.
const EARNED_PRICE_MAX: f64 = 4.0;

/// What a turn is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Share {
    /// Telling a peer how the node is doing.
    Notices,
    /// Asking what it holds.
    Comparisons,
    /// Asking for what it has claimed.
    Pulls,
}

struct Allowance {
    per_second: f64,
    /// How many turns the node can save up, and how many of its own part a link can.
    saved_max: f64,
    own_max: f64,
}

/// For each share. One of 32 outbound links is sure of three comparisons and three pulls in each rotation of the probes, which is
/// what the [bound under siege](crate::pull::pulls) takes.
const ALLOWANCES: [Allowance; 3] = [
    Allowance { per_second: 96.0, saved_max: 256.0, own_max: 1.0 },
    Allowance { per_second: 48.0, saved_max: 128.0, own_max: 3.0 },
    Allowance { per_second: 48.0, saved_max: 64.0, own_max: 3.0 },
];

pub(crate) struct Turns {
    shared: [TokenBucket; 3],
    accounts: LinkMap<Account>,
    ticked_at: Instant,
}

/// What a message on one link costs, and what that link may take of each share though it is spent.
struct Account {
    price: f64,
    own: [f64; 3],
    earned: [f64; 3],
}

/// What a link's part and price go by.
pub(crate) struct Terms {
    /// Among how many links a share is divided.
    pub sharers: usize,
    /// For how long its answers have lately queued.
    pub queue: Duration,
}

impl Turns {
    pub fn new(now: Instant) -> Self {
        let shared = ALLOWANCES.map(|it| TokenBucket::full(it.saved_max, it.per_second, now));
        Self { shared, accounts: LinkMap::default(), ticked_at: now }
    }

    pub fn link_up(&mut self, link: LinkId) {
        self.accounts.insert(link, Account { price: 1.0, own: [0.0; 3], earned: [0.0; 3] });
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.accounts.remove(&link);
    }

    /// Sets each link's price, and gives it its part of the time since the last call. So many of them are `outbound`.
    pub fn tick(&mut self, now: Instant, outbound: usize, terms: impl Fn(LinkId) -> Terms) {
        let elapsed = (now - std::mem::replace(&mut self.ticked_at, now)).as_secs_f64();
        let excess = if outbound > FEW_LINKS { self.accounts.len().saturating_sub(FEW_LINKS) } else { 0 };
        let price_max = (PRICE_PER_LINK_MAX * excess).clamp(1, PRICE_MAX) as f64;
        for (&link, account) in &mut self.accounts {
            let Terms { sharers, queue } = terms(link);
            account.price = queue.div_duration_f64(QUEUE_TOLERATED).powi(2).clamp(1.0, price_max);
            // No link owes more than one message's present price, so a queue that has drained costs nothing more.
            for (at, allowance) in ALLOWANCES.iter().enumerate() {
                let own = account.own[at] + elapsed * allowance.per_second / sharers.max(1) as f64;
                account.own[at] = own.clamp(-account.price, allowance.own_max);
            }
        }
    }

    pub fn allows(&mut self, now: Instant, share: Share, link: LinkId) -> bool {
        let has_own = |it: &Account| it.own[share as usize].max(it.earned[share as usize]) >= 1.0;
        self.shared[share as usize].balance(now) >= 1.0 || self.accounts.get(&link).is_some_and(has_own)
    }

    /// Whether there is room for a message that would only save some time.
    pub fn has_spare(&mut self, now: Instant, share: Share) -> bool {
        self.shared[share as usize].level(now) > 0.5
    }

    /// Whether turns are too few, and too dear on this link, to follow up a slice in which the end with more may have nothing to gain.
    pub fn is_frugal_with(&mut self, now: Instant, link: LinkId) -> bool {
        self.accounts.get(&link).is_some_and(|it| it.price > 1.0)
            && !(self.has_spare(now, Share::Comparisons) && self.has_spare(now, Share::Pulls))
    }

    /// Pays for a message, whether or not it was allowed. A link's own part is kept for when the share is spent.
    pub fn spend(&mut self, now: Instant, share: Share, link: LinkId) {
        let Some(Account { price, own, earned }) = self.accounts.get_mut(&link) else { return };
        let at = share as usize;
        if earned[at] >= 1.0 {
            earned[at] -= price.min(EARNED_PRICE_MAX);
            return;
        }
        if self.shared[at].balance(now) < 1.0 {
            own[at] = (own[at] - *price).max(-*price);
        }
        self.shared[at].spend(*price);
    }

    /// So many first copies, of so many bytes, have been pulled from a peer.
    pub fn earn(&mut self, link: LinkId, count: usize, bytes: usize) {
        let Some(Account { earned, .. }) = self.accounts.get_mut(&link) else { return };
        let turns = (count as f64 / TRANSACTIONS_PER_TURN).max(bytes as f64 / BYTES_PER_TURN);
        for at in [Share::Comparisons as usize, Share::Pulls as usize] {
            earned[at] = (earned[at] + turns).min(ALLOWANCES[at].saved_max);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    /// How many pulls each of so many links gets in a minute, if all want one at every tick and the first are asked first.
    fn pulls(links: u64, queue: impl Fn(LinkId) -> Duration, delivered: usize) -> Vec<usize> {
        let (mut turns, mut taken) = (Turns::new(at(0)), vec![0; links as usize]);
        (0..links).for_each(|link| turns.link_up(LinkId(link)));
        for now in (1..=1200).map(|tick| at(50 * tick)) {
            turns.tick(now, links as usize, |link| Terms { sharers: links as usize, queue: queue(link) });
            for (link, taken) in (0..).map(LinkId).zip(&mut taken) {
                if turns.allows(now, Share::Pulls, link) {
                    turns.spend(now, Share::Pulls, link);
                    turns.earn(link, delivered, 0);
                    *taken += 1;
                }
            }
        }
        taken
    }

    #[test]
    fn the_budget_does_not_grow_with_the_links_and_shrinks_with_their_queues() {
        let all = |links, queue| pulls(links, |_| queue, 0).into_iter().sum::<usize>();
        assert!(10 * all(128, ms(0)) < 11 * all(8, ms(0)));
        assert!(10 * all(32, ms(500)) < all(32, ms(0)));
    }

    #[test]
    fn peers_that_answer_late_and_take_every_turn_leave_an_honest_one_its_part() {
        let taken = pulls(32, |link| if link == LinkId(31) { ms(0) } else { ms(1500) }, 0);
        assert!(taken[31] >= 88, "{taken:?}");
    }

    #[test]
    fn links_that_deliver_are_never_held_back() {
        assert!(pulls(32, |_| ms(500), 32).into_iter().all(|taken| taken > 1150));
    }
}
