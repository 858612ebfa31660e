//! Getting what clients submitted here off this node, and noticing when that is more than its uplink carries.
//!
//! 1. Each batch goes to a few *carriers*: an upstream peer and some others. It is *unbroadcast* until a peer sends its
//!    receipt. One that stays so is announced again to another, for a few seconds, and then left to the repair.
//! 2. A carrier whose receipt is late is replaced. While no peer's is prompt, each batch is divided among a few, and each
//!    among others. That finds one honest peer among 32 in half a second, and sends nothing twice over a thin line.
//! 3. If peers answer, and still no receipt is prompt, the uplink is the bottleneck. Then clients get a window too: the
//!    node accepts only while less is unbroadcast than has left in the last second or so. Attackers can stage that
//!    only until the search finds an honest peer, and a node that is cut off never sees it, since nobody answers.
//! 4. Receipts can be forged, and peers that keep the flood from a node will swallow what it sends as well. So a peer
//!    that has to mend the flood's gaps becomes a carrier, and is told of the last few seconds, whatever their receipts.

use std::collections::VecDeque;
use std::time::Duration;

use super::outbox::{Batch, Item};
use super::seen::SEEN_FOR;
use super::stream::QUIET_INTERVAL;
use crate::links::{Links, Peer};
use crate::measure::Rate;
use crate::wire::{Receipt, SHORT_IDS_MAX};
use crate::{Instant, LinkId};

/// How long a live carrier is given before a batch goes to another.
const REBROADCAST_AFTER: Duration = Duration::from_secs(3);
/// Peers must still know a batch by its short IDs.
const REBROADCAST_FOR: Duration = Duration::from_secs(6);
/// How many peers each batch is divided among while none is prompt.
const SEARCH_WIDTH: usize = 4;
/// Over a thin uplink, a batch counts against the clients' window for so long, unless its receipt comes.
pub(super) const QUEUED_FOR: Duration = Duration::from_secs(20);
/// So long without a prompt receipt, in which so much was accepted, shows a thin uplink.
const BOTTLENECK_AFTER: Duration = Duration::from_millis(1500);
const BOTTLENECK_BYTES: usize = 192 << 10;
/// With no answer from any peer for so long, the node is cut off.
const CUT_OFF_AFTER: Duration = Duration::from_millis(1200);
/// The clients' window, however little has left.
const WINDOW_FLOOR_BYTES: f64 = 8192.0;
/// The window is lifted once it has turned nobody away for so long.
const WINDOW_LIFE: Duration = Duration::from_secs(3);

const _: () = assert!(REBROADCAST_FOR.as_secs() < SEEN_FOR.as_secs());

#[derive(Default)]
pub(crate) struct FirstHop {
    pending: Vec<Item>,
    flushed_at: Instant,
    next_receipt: u16,
    carriers: Vec<Carrier>,
    /// Those of the last few seconds, oldest first.
    batches: VecDeque<Sent>,
    /// Of what is pending, or may still be waiting for the uplink.
    bytes: usize,
    /// The transactions that were left to the repair.
    stranded: usize,
    /// When the first batch was sent since the last prompt receipt.
    unanswered_since: Option<Instant>,
    /// When the newest whole batch was sent whose receipt was prompt. A piece slips through the thinnest line.
    flowed_at: Instant,
    answered_at: Instant,
    /// The peer that a search last tried.
    tried: Option<LinkId>,
    left: Rate,
    window_until: Instant,
}

struct Carrier {
    link: LinkId,
    /// When it was sent the first batch since its last prompt receipt.
    owes_since: Option<Instant>,
}

struct Sent {
    receipt: Receipt,
    batch: Batch,
    at: Instant,
    told: Vec<(LinkId, Instant)>,
    is_piece: bool,
    has_left: bool,
    is_confirmed: bool,
}

/// A batch to be sent to a peer.
pub(super) struct Dispatch {
    pub link: LinkId,
    pub batch: Batch,
    pub receipt: Receipt,
    pub is_repeat: bool,
}

impl FirstHop {
    pub fn add(&mut self, item: Item) {
        self.bytes += item.entry.size as usize;
        self.pending.push(item);
    }

    pub fn deadline(&self, batch_interval: Duration) -> Option<Instant> {
        (!self.pending.is_empty()).then_some(self.flushed_at + batch_interval)
    }

    /// Closes the batches that have been collected. Returns their transactions, and where to send them.
    pub(super) fn flush(
        &mut self,
        now: Instant,
        links: &Links,
        upstream: Option<LinkId>,
        fanout: usize,
    ) -> (Vec<Item>, Vec<Dispatch>) {
        let (items, mut dispatches) = (std::mem::take(&mut self.pending), Vec::new());
        // Trying several peers at once finds a prompt one sooner, and in pieces that costs no second copy.
        let pieces = if self.is_late(now, links) && !self.is_limited(now) { SEARCH_WIDTH } else { 1 };
        for batch in items.chunks(items.len().div_ceil(pieces).clamp(1, SHORT_IDS_MAX)).map(Batch::from) {
            self.choose_carriers(now, links, upstream, fanout);
            let receipt = Receipt(self.next_receipt);
            self.next_receipt = self.next_receipt.wrapping_add(1);
            if !self.carriers.is_empty() {
                self.unanswered_since.get_or_insert(now);
            }
            let mut sent = Sent {
                receipt,
                batch,
                at: now,
                told: Vec::new(),
                is_piece: pieces > 1,
                has_left: false,
                is_confirmed: false,
            };
            dispatches.extend(self.carriers.iter_mut().map(|carrier| sent.tell(carrier, now, false)));
            self.batches.push_back(sent);
        }
        self.flushed_at = now;
        (items, dispatches)
    }

    /// A peer holds a batch.
    pub fn confirmed(&mut self, now: Instant, link: LinkId, peer: &Peer, receipt: Receipt) {
        let Some(first) = self.batches.front().map(|sent| sent.receipt) else { return };
        let at = usize::from(receipt.0.wrapping_sub(first.0));
        let Some(sent) = self.batches.get_mut(at) else { return };
        let Some(&(_, told_at)) = sent.told.iter().find(|(told, _)| *told == link) else { return };
        sent.is_confirmed = true;
        let flowed_at = if sent.is_piece { self.flowed_at } else { self.flowed_at.max(sent.at) };
        // A link keeps its order, so what went before is not waiting for the uplink either, even if it gets no receipt.
        let is_ahead = |&(told, at): &(LinkId, Instant)| told == link && at <= told_at;
        for sent in self.batches.range_mut(..=at).filter(|sent| !sent.has_left && sent.told.iter().any(is_ahead)) {
            sent.has_left = true;
            self.bytes -= size_of(&sent.batch);
            self.left.add(now, size_of(&sent.batch));
        }
        if now - told_at <= patience(peer) {
            (self.unanswered_since, self.flowed_at) = (None, flowed_at);
            let is_searching = self.carriers.len() <= 1;
            match self.carriers.iter_mut().find(|carrier| carrier.link == link) {
                Some(carrier) => carrier.owes_since = None,
                None if is_searching => self.carriers.insert(0, Carrier { link, owes_since: None }),
                None => {}
            }
        }
    }

    /// Makes a peer a carrier, if it is none yet. Returns what to announce to it.
    pub(super) fn adopt(&mut self, now: Instant, link: LinkId, fanout: usize) -> Vec<Dispatch> {
        if fanout == 0 || self.is_limited(now) || self.carriers.iter().any(|carrier| carrier.link == link) {
            return Vec::new();
        }
        self.carriers.insert(0, Carrier { link, owes_since: None });
        let untold = self.batches.iter_mut().filter(|sent| sent.told.iter().all(|(told, _)| *told != link));
        untold.map(|sent| sent.tell(&mut self.carriers[0], now, true)).collect()
    }

    /// Some peer has answered something, so the node is not cut off.
    pub fn answered(&mut self, now: Instant) {
        self.answered_at = now;
    }

    /// A peer has been found to hold all that this node does.
    pub fn reconciled(&mut self) {
        self.stranded = 0;
    }

    /// Returns what to announce again.
    pub(super) fn tick(
        &mut self,
        now: Instant,
        links: &Links,
        upstream: Option<LinkId>,
        fanout: usize,
    ) -> Vec<Dispatch> {
        let is_limited = self.is_limited(now);
        let is_queued = |sent: &Sent| is_limited && !sent.has_left;
        while let Some(old) =
            self.batches.pop_front_if(|sent| now - sent.at > if is_queued(sent) { QUEUED_FOR } else { REBROADCAST_FOR })
        {
            self.bytes -= if old.has_left { 0 } else { size_of(&old.batch) };
            self.stranded += if old.is_confirmed { 0 } else { old.batch.len() };
        }
        if now - self.answered_at > CUT_OFF_AFTER {
            (self.unanswered_since, self.flowed_at) = (None, now);
        } else if self.is_bottleneck(now, links) {
            self.window_until = now + WINDOW_LIFE;
        }
        // On a thin uplink, a second copy would only hold up the first. But no uplink is too thin for a few.
        let is_few = self.bytes as f64 <= WINDOW_FLOOR_BYTES;
        let may_hurry = !self.is_limited(now) && (is_few || !self.is_late(now, links));
        let is_due = |sent: &Sent| {
            let is_lost = |&(link, at): &(LinkId, Instant)| {
                links.get(link).is_none_or(|peer| {
                    now - at > QUEUED_FOR / 2 || may_hurry && (now - at > REBROADCAST_AFTER || peer.is_silent(at, now))
                })
            };
            !sent.is_confirmed && sent.told.iter().all(is_lost)
        };
        if !self.batches.iter().any(is_due) {
            return Vec::new();
        }
        self.choose_carriers(now, links, upstream, fanout);
        let mut dispatches = Vec::new();
        for sent in self.batches.iter_mut().filter(|sent| is_due(sent)) {
            let other = self.carriers.iter_mut().find(|it| sent.told.iter().all(|(told, _)| *told != it.link));
            dispatches.extend(other.map(|carrier| sent.tell(carrier, now, true)));
        }
        dispatches
    }

    /// Whether the uplink has been found to be the bottleneck.
    pub fn is_limited(&self, now: Instant) -> bool {
        now < self.window_until
    }

    /// Whether peers are likely to want more of the node than it can send, since it alone has it.
    pub fn is_sole_holder(&self, now: Instant) -> bool {
        self.stranded > 0 || self.is_limited(now)
    }

    /// Whether a submission would be beyond the clients' window.
    pub fn is_full(&self, now: Instant) -> bool {
        self.is_limited(now) && self.bytes as f64 > WINDOW_FLOOR_BYTES + self.left.count(now)
    }

    /// A client has been turned away.
    pub fn refused(&mut self, now: Instant) {
        if self.is_full(now) && now - self.answered_at <= WINDOW_LIFE {
            self.window_until = now + WINDOW_LIFE;
        }
    }

    /// How many submissions no peer is known to hold.
    pub fn unbroadcast(&self) -> usize {
        let unconfirmed = self.batches.iter().filter(|sent| !sent.is_confirmed);
        self.stranded + self.pending.len() + unconfirmed.map(|sent| sent.batch.len()).sum::<usize>()
    }

    /// The submissions of the last few seconds, each with whether a peer has sent its receipt.
    pub fn recent(&self) -> impl Iterator<Item = (&Item, bool)> {
        let sent = self.batches.iter().flat_map(|sent| sent.batch.iter().map(|item| (item, sent.is_confirmed)));
        sent.chain(self.pending.iter().map(|item| (item, false)))
    }

    fn is_bottleneck(&self, now: Instant, links: &Links) -> bool {
        let since =
            self.batches.iter().rev().take_while(|sent| sent.at > self.flowed_at).filter(|it| !it.told.is_empty());
        since.clone().last().is_some_and(|oldest| now - oldest.at > BOTTLENECK_AFTER && is_long(now - oldest.at, links))
            && since.map(|sent| size_of(&sent.batch)).sum::<usize>() >= BOTTLENECK_BYTES
    }

    fn is_late(&self, now: Instant, links: &Links) -> bool {
        self.unanswered_since.is_some_and(|since| is_long(now - since, links))
    }

    fn choose_carriers(&mut self, now: Instant, links: &Links, upstream: Option<LinkId>, fanout: usize) {
        let is_late = self.is_late(now, links);
        let is_prompt = |it: &Carrier| {
            links.get(it.link).is_some_and(|peer| it.owes_since.is_none_or(|since| now - since <= patience(peer)))
        };
        let failed: Vec<_> = self.carriers.extract_if(.., |it| is_late || !is_prompt(it)).map(|it| it.link).collect();
        let fanout = if is_late || self.is_limited(now) { fanout.min(1) } else { fanout };
        self.carriers.truncate(fanout);
        while self.carriers.len() < fanout {
            let is_new = |link: &LinkId| !failed.contains(link) && self.carriers.iter().all(|it| it.link != *link);
            // The probes go round, so the peer that last echoed is alive, and as good as random.
            let latest =
                links.iter().filter(|(link, _)| is_new(link)).max_by_key(|(_, it)| (it.is_outbound(), it.answered_at));
            // A search goes round by itself, faster than they do.
            let outbound = links.outbound().map(|(link, _)| link).filter(|link| is_late && is_new(link));
            self.tried = outbound.min_by_key(|&link| (Some(link) <= self.tried, link)).or(self.tried);
            let next = self.tried.filter(|link| is_late && is_new(link) && links.get(*link).is_some());
            let gap = |peer: &Peer| self.carriers.iter().filter_map(|it| links.get(it.link)).map(|it| it.round_trip().least().abs_diff(peer.round_trip().least())).min();
            let spread = links.outbound().filter(|(link, it)| knob!("spread", 0) > 0.0 && is_new(link) && (now - it.answered_at).as_secs_f64() < knob!("spread", 0)).max_by_key(|(_, it)| gap(it)).map(|it| it.0);
            let choice = upstream.filter(|link| !is_late && is_new(link)).or(next).or(spread).or(latest.map(|(link, _)| link));
            let Some(link) =
                choice.or(failed.first().copied().filter(|&it| self.carriers.is_empty() && links.get(it).is_some()))
            else {
                break;
            };
            self.carriers.push(Carrier { link, owes_since: None });
        }
    }
}

impl Sent {
    fn tell(&mut self, carrier: &mut Carrier, now: Instant, is_repeat: bool) -> Dispatch {
        carrier.owes_since.get_or_insert(now);
        self.told.push((carrier.link, now));
        Dispatch { link: carrier.link, batch: self.batch.clone(), receipt: self.receipt, is_repeat }
    }
}

/// How long a peer may take over a receipt, which waits for others to share its frame.
fn patience(peer: &Peer) -> Duration {
    peer.round_trip().timeout() + QUIET_INTERVAL
}

/// Whether this is longer than most peers need for a receipt.
fn is_long(wait: Duration, links: &Links) -> bool {
    2 * links.iter().filter(|(_, peer)| wait > patience(peer)).count() > links.iter().count()
}

fn size_of(batch: &Batch) -> usize {
    batch.iter().map(|item| item.entry.size as usize).sum()
}

#[cfg(test)]
mod tests;
