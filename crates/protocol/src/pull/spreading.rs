//! Which peer is sent a slice that many want.
//!
//! When few nodes hold a backlog, all their peers pull the same oldest slices from them, and each copy but the first could
//! have come from another peer a moment later.
//!
//! 1. **While the node is congested,** it sends a slice to one peer, and the others elsewhere. A peer that finds nothing
//!    elsewhere insists, and is served. That does not hold in an overload, when all are congested alike.
//! 2. **While it is drained,** first copies also go before those that are insisted on. It is drained if half of its outbound
//!    peers want the same slices, far more leaves that way than the flood brings, and their answers queue. That takes no knowledge
//!    of who else holds what, which a restart or a receipt from the same side of a cut would spoil. But once an overload
//!    has shut admission, every listener shows those signs, and all would refuse the nodes that are behind.
//! 3. **Its answers are short** from then on, since all that it asks of its peers waits behind them.
//!    Among many peers, each further copy of large transactions also waits until the last has had time to leave.
//!
//! A stranger may take the first copies and keep them. So each peer that insists still gets a share of the uplink, and none
//! waits once first copies have run out.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::links::{Links, Peer};
use crate::measure::Rate;
use crate::{Instant, LinkId};

/// How long a slice that has been sent is given to spread from there, and the same while it may still be queueing.
const SPREADING_TIME: Duration = Duration::from_secs(5);
const SPREADING_TIME_DRAINED: Duration = Duration::from_secs(60);
const SENT_MAX: usize = 8192;
/// To be drained, the node must be serving so many times its own traffic, and at least so many transactions a second.
const DRAINED_FROM_TIMES: f64 = 4.0;
const DRAINED_FROM: f64 = 100.0;
/// A large one counts once for so many bytes.
const TRANSACTION_BYTES: usize = 512;
const LARGE_FROM: usize = 32 * TRANSACTION_BYTES;
/// It stays so for this long after the last sign.
const DRAINED_FOR: Duration = Duration::from_secs(2);
/// On a very thin line, what has been served takes this long to leave.
const SERVED_MEMORY_MS: u64 = 10000;
/// One answer to each peer then comes to what leaves in a round trip and this time, but has at least so many bytes.
const QUEUE: Duration = Duration::from_millis(200);
const ANSWER_SIZE_MIN: usize = 2048;
/// Of more peers than these, most are being sent elsewhere. Short answers would then only split slices among them.
const SHARERS_MAX: usize = 6;
/// All peers together may insist on one byte for so many of first copies.
const FIRST_COPIES_PER_REPEAT: usize = 4;
/// First copies have run out if none has been pulled for so long. A share of them would then be nothing.
const RUN_OUT_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Spreading {
    /// When each slice was last sent, and to whom.
    sent: BTreeMap<Slice, (Instant, LinkId)>,
    /// When each of those that has been sent again may be so once more.
    repeatable_at: BTreeMap<Slice, Instant>,
    takers: BTreeMap<LinkId, Taker>,
    /// The bytes of all the first copies that have been sent, and when the last was.
    first_copies: usize,
    first_copy_at: Instant,
    /// The transactions that have been sent: just now, and lately.
    served: Rate,
    served_lately: Rate<SERVED_MEMORY_MS>,
    congested_until: Instant,
    drained_until: Instant,
    sparing_until: Instant,
    /// The alarm is on, and has shut the node.
    pub is_overloaded: bool,
    /// The node's own submissions wait for the uplink.
    pub is_line_in_use: bool,
}

/// A peer that has lately pulled what another had been sent.
struct Taker {
    pulled_at: Instant,
    /// It may insist again once the first copies have come to so many bytes.
    may_insist_from: usize,
}

impl Spreading {
    /// Whether to send a peer a slice now, or elsewhere.
    pub fn allows(&mut self, now: Instant, link: LinkId, slice: Slice, insists: bool) -> bool {
        if !self.is_repeat(link, slice) {
            return true;
        }
        // Once first copies have nearly run out, a share of them would leave the line idle.
        let is_idle = !self.is_line_in_use && 2.0 * self.served.per_second(now) < self.served_lately.per_second(now);
        let is_idle = is_idle || now - self.first_copy_at >= RUN_OUT_AFTER;
        let is_drained = self.is_drained(now);
        let taker = self.takers.entry(link).or_insert(Taker { pulled_at: now, may_insist_from: 0 });
        taker.pulled_at = now;
        let has_share = !is_drained || is_idle || self.first_copies >= taker.may_insist_from;
        let is_spaced = !is_drained || self.repeatable_at.get(&slice).is_none_or(|&at| now >= at);
        now >= self.congested_until || insists && has_share && is_spaced
    }

    /// So many transactions of it have been sent, of so many bytes.
    pub fn sent(&mut self, now: Instant, link: LinkId, slice: Slice, (count, bytes): (usize, usize)) {
        let weight = count.max(bytes / TRANSACTION_BYTES);
        self.served.add(now, weight);
        self.served_lately.add(now, weight);
        if self.is_repeat(link, slice) {
            let price = if self.is_drained(now) { bytes * FIRST_COPIES_PER_REPEAT * self.takers.len() } else { 0 };
            let charge = |it: &mut Taker| it.may_insist_from = it.may_insist_from.max(self.first_copies) + price;
            self.takers.entry(link).and_modify(charge);
            // Among many takers a large transaction is long on the line, and all others would insist on their own meanwhile.
            if count > 0 && bytes / count >= LARGE_FROM && self.takers.len() > SHARERS_MAX {
                let takes = (weight * self.takers.len()) as f64 / self.served_lately.per_second(now);
                self.repeatable_at.insert(slice, now + Duration::from_secs_f64(takes).min(SPREADING_TIME));
            }
        } else {
            self.first_copies += bytes;
            self.first_copy_at = if count > 0 { now } else { self.first_copy_at };
        }
        if count > 0 && self.sent.len() < SENT_MAX {
            self.sent.entry(slice).or_insert((now, link));
        }
    }

    /// `flooded` and `pulled` are the transactions a second that the node itself is getting in each way. `is_queueing` says
    /// whether a peer's answers wait.
    pub fn tick(
        &mut self,
        now: Instant,
        links: &Links,
        (is_congested, flooded, pulled): (bool, f64, f64),
        is_queueing: impl Fn(LinkId, &Peer) -> bool,
    ) {
        // A peer that sends nothing at all is paused or cut off, which says nothing of this node's uplink.
        let is_queueing = |link, peer: &Peer| is_queueing(link, peer) && !peer.is_silent(Instant::default(), now);
        let memory = if self.is_drained(now) { SPREADING_TIME_DRAINED } else { SPREADING_TIME };
        self.sent.retain(|_, (at, _)| now - *at < memory);
        self.repeatable_at.retain(|_, at| now < *at);
        self.takers.retain(|&link, taker| now - taker.pulled_at < memory && links.get(link).is_some());
        let (served, served_min) = match self.is_drained(now) {
            true => (self.served_lately.per_second(now).max(self.served.per_second(now)), flooded),
            false => (self.served.per_second(now), DRAINED_FROM.max(DRAINED_FROM_TIMES * flooded)),
        };
        // A node that is pulling too has its queue in its downlink, and is one of many holders.
        if served > served_min.max(10.0 * pulled) {
            let takers = || links.outbound().filter(|(link, _)| self.takers.contains_key(link));
            let queueing = takers().filter(|&(link, peer)| is_queueing(link, peer)).count();
            if 2 * takers().count() >= links.outbound_count() && queueing >= 2 {
                (self.drained_until, self.sparing_until) = (now + DRAINED_FOR, now + SPREADING_TIME_DRAINED);
            }
        }
        // Others are sent elsewhere only to spare the uplink, which is not short if every outbound peer is heard promptly,
        // or every peer if there is none.
        let mut witnesses = links.iter().filter(|(_, peer)| peer.is_outbound() || links.outbound_count() == 0);
        let mut has_room = || !witnesses.any(|(link, peer)| is_queueing(link, peer));
        if is_congested && !has_room() || self.is_drained(now) {
            self.congested_until = now + SPREADING_TIME;
        }
    }

    pub fn is_congested(&self, now: Instant) -> bool {
        now < self.congested_until
    }

    pub fn forget_congestion(&mut self) {
        self.congested_until = Instant::default();
    }

    pub fn is_drained(&self, now: Instant) -> bool {
        now < self.drained_until && !self.is_overloaded
    }

    /// The most bytes that an answer may have, if the node has lately been drained. It grows for as long as the line has room.
    pub fn answer_size_max(&self, now: Instant, round_trip: Duration) -> Option<usize> {
        let served = self.served.per_second(now).max(self.served_lately.per_second(now)) * TRANSACTION_BYTES as f64;
        let share = served * (round_trip + QUEUE).as_secs_f64() / self.takers.len().max(1) as f64;
        (now < self.sparing_until && self.takers.len() <= SHARERS_MAX).then(|| ANSWER_SIZE_MIN.max(share as usize))
    }

    fn is_repeat(&self, link: LinkId, slice: Slice) -> bool {
        self.sent.get(&slice).is_some_and(|&(_, to)| to != link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    /// How many of eight outbound peers are refused a slice that all insist on, for seconds on end, while their answers queue.
    fn refused(is_overloaded: bool) -> usize {
        let (mut bench, mut spreading) = (Bench::new(8), Spreading { is_overloaded, ..Spreading::default() });
        let (peers, slice) = (Vec::from_iter(bench.links.outbound().map(|(link, _)| link)), slice_before(100));
        for _ in 0..30 {
            for &peer in &peers {
                if spreading.allows(bench.now(), peer, slice, true) {
                    spreading.sent(bench.now(), peer, slice, (100, 40_000));
                }
            }
            spreading.tick(bench.now(), &bench.links, (false, 0.0, 0.0), |_, _| true);
            bench.pass(ms(100));
        }
        peers.into_iter().filter(|&peer| !spreading.allows(bench.now(), peer, slice, true)).count()
    }

    #[test]
    fn a_node_whose_peers_all_want_the_same_slices_puts_them_off_but_not_in_an_overload() {
        assert!(refused(false) > 0);
        assert_eq!(refused(true), 0);
    }
}
