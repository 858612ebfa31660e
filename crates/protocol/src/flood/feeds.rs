//! Which peers announce everything to this node.
//!
//! The first feed is near, for speed. The others are drawn at random, which keeps the flood's graph in one piece and its
//! paths short. Each is the less loaded of two draws. Outbound peers come first, since an attacker can make inbound ones
//! at will.
//!
//! A feed is judged by what the node gets from all its peers: one that announces much less is lagging, withholding or
//! starved, and it does not matter which. But a partition silences both feeds at once, and leaves nothing to compare
//! with. So a feed that pauses while traffic is brisk is also asked whether it is still there, and a
//! **roll call** finds out who could take its place. And if good feeds leave a gap in the node's [`Coverage`], the near
//! one makes way for a peer that fills it.

use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::coverage::Coverage;
use super::prefer;
use crate::context::Context;
use crate::downloads::Downloads;
use crate::links::{Links, Peer};
use crate::node::Node;
use crate::standing::Rank;
use crate::wire::Lane;
use crate::{Event, Instant, LinkId, Message, NodeKey, Pool};

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Fewer transactions than this say nothing about a feed.
const EVIDENCE_MIN: u64 = 8;
/// If the repair has had to bring this many, of which a feed announced next to none, it needs no second review.
const EVIDENCE_CONCLUSIVE: u64 = 64;
/// One poor review may only mean that a burst reached the other feed first.
const POOR_REVIEWS_MAX: u8 = 2;
/// A pause in which this many transactions were to be expected, and no shorter than this, calls for that question.
const PAUSE_TRANSACTIONS: f32 = 10.0;
const PAUSE_MIN: Duration = Duration::from_millis(500);
/// How long the answer may take, beside two round trips.
const ANSWER_TIME: Duration = Duration::from_millis(400);
/// How long the answers to a roll call guide the choice of feeds, and the least time until the next.
const ROLL_CALL_LASTS: Duration = Duration::from_secs(4);
/// How long a peer that failed as a feed, or declined, is passed over.
const SHUNNED_FOR: Duration = Duration::from_secs(10);
/// After that, one that failed is still drawn last for this long. It may claim to be the least loaded of all.
const FAILURE_REMEMBERED_FOR: Duration = Duration::from_secs(120);
/// Even a good feed is drawn again now and then, so that load evens out and no unlucky graph lasts.
const TENURE: Duration = Duration::from_secs(300);

pub(crate) struct Feeds {
    /// The near one first.
    slots: Vec<Slot>,
    shunned: BTreeMap<LinkId, Instant>,
    /// The peers that have failed as feeds, and when they are as good as any again.
    failures: BTreeMap<LinkId, Instant>,
    /// When one last failed by more than being slow.
    cheated_at: Option<Instant>,
    trusted: BTreeSet<LinkId>,
    has_ever_trusted: bool,
    coverage: Coverage,
    review_at: Instant,
    roll_call_at: Option<Instant>,
}

#[derive(Default)]
struct Slot {
    feed: Option<Feed>,
    /// The feed that was last lost with its link's silence. If it comes back, so does the graph from before the split.
    missed: Option<NodeKey>,
}

struct Feed {
    link: LinkId,
    key: NodeKey,
    /// How many outbound peers it was drawn from.
    drawn_from: usize,
    redraw_at: Instant,
    /// When it was last sent a subscription, which it must answer.
    asked_at: Instant,
    announced: u64,
    appointed_at: Instant,
    /// Transactions of its time in office that any peer supplied.
    expected: u64,
    /// Those of them that no feed had announced. Unlike what it announces, a feed cannot fake this.
    missed: u64,
    /// Fresh transactions that no feed had announced, even from before its time.
    repaired: u64,
    poor_reviews: u8,
    /// As of its last review, it announces next to nothing.
    is_useless: bool,
    /// One that has not is never taken for the victim of a cut, or it could win its place back by hanging up.
    has_announced: bool,
}

impl Feeds {
    pub fn new(context: &Context) -> Self {
        let slots = std::iter::repeat_with(Slot::default).take(context.config.feeds).collect();
        Self {
            slots,
            shunned: BTreeMap::new(),
            failures: BTreeMap::new(),
            cheated_at: None,
            trusted: BTreeSet::new(),
            has_ever_trusted: false,
            coverage: Coverage::default(),
            review_at: context.now,
            roll_call_at: None,
        }
    }

    fn links(&self) -> impl Iterator<Item = LinkId> {
        self.slots.iter().flat_map(|slot| &slot.feed).map(|feed| feed.link)
    }

    /// Whether the node has lately had a feed that was there, and did not feed it.
    fn has_been_cheated(&self, now: Instant) -> bool {
        self.cheated_at.is_some_and(|at| now - at < FAILURE_REMEMBERED_FOR)
    }

    /// Whether a peer is a feed that is asked for all that it announces first. One that is late is not, while another is
    /// prompt: it could otherwise hold up everything until it is replaced, and so could its successor.
    pub fn has_priority(&self, Node { context, links, downloads, .. }: &Node<impl Pool>, link: LinkId) -> bool {
        let is_late = |link| downloads.is_late(links, link, Lane::Live, context.now);
        self.is_feed(link) && (!is_late(link) || self.links().all(is_late))
    }

    pub fn is_feed(&self, link: LinkId) -> bool {
        self.slot_of(link).is_some()
    }

    /// Whether a peer has been a good feed, which nobody can be without being part of the network.
    pub fn trusts(&self, link: LinkId) -> bool {
        self.trusted.contains(&link)
    }

    /// Whether any peer has, even one that is gone. A clogged uplink loses links, and must still be noticed then.
    pub fn has_ever_trusted(&self) -> bool {
        self.has_ever_trusted
    }

    /// Whether the node has been cheated, or some of its first feeds have yet to prove good.
    pub fn may_be_among_attackers(&self, now: Instant) -> bool {
        self.has_been_cheated(now) || (1..self.slots.len()).contains(&self.trusted.len())
    }

    /// Whether a peer is a feed, on this link or another.
    pub fn includes(&self, peer: &Peer) -> bool {
        self.slots.iter().flat_map(|slot| &slot.feed).any(|feed| feed.key == peer.link.key)
    }

    pub fn announced(&mut self, link: LinkId, count: usize) {
        for feed in self.feeds().filter(|feed| feed.link == link) {
            feed.announced += count as u64;
            feed.has_announced = true;
        }
    }

    /// A peer supplied a fresh transaction. A new feed is not to blame for one that was missed before its time.
    pub fn supplied(&mut self, was_announced: bool, made_at: Instant) {
        self.coverage.supplied();
        for feed in self.feeds() {
            let is_due = was_announced || made_at >= feed.appointed_at;
            feed.expected += u64::from(is_due);
            feed.missed += u64::from(is_due && !was_announced);
            feed.repaired += u64::from(!was_announced);
        }
    }

    /// A trade with this peer has brought so many transactions that the flood should have.
    pub fn missed(&mut self, link: LinkId, count: usize) {
        self.coverage.missed(link, count);
    }

    pub fn link_up(&mut self, context: &mut Context, links: &Links, link: LinkId) {
        let returned = links.get(link).filter(|peer| peer.is_outbound()).map(|peer| peer.link.key);
        if let Some(slot) = self.slots.iter().position(|slot| slot.missed.is_some() && slot.missed == returned) {
            self.slots[slot].missed = None;
            self.appoint(context, links, slot, link);
        }
        self.fill(context, links);
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.shunned.remove(&link);
        self.failures.remove(&link);
        self.trusted.remove(&link);
        self.coverage.link_down(link);
        if let Some(slot) = self.slot_of(link).map(|slot| &mut self.slots[slot]) {
            let gone = slot.feed.take();
            slot.missed = slot.missed.or(gone.filter(|feed| feed.has_announced).map(|feed| feed.key));
        }
    }

    pub fn declined(&mut self, context: &mut Context, links: &Links, link: LinkId) {
        if let Some(slot) = self.slot_of(link) {
            self.slots[slot].feed = None;
            // If it declined even so, the next try can wait for the tick.
            if self.shunned.insert(link, context.after_about(SHUNNED_FOR)).is_none() {
                self.fill(context, links);
            }
        }
    }

    /// Replaces a feed that has done badly, if there is anyone better to replace it with.
    pub fn failed(&mut self, context: &mut Context, links: &Links, link: LinkId) {
        let Some(slot) = self.slot_of(link) else { return };
        let silent = links.get(link).map(|peer| &peer.link).filter(|link| context.now - link.heard_at > PAUSE_MIN);
        let Some(&Feed { has_announced, is_useless, .. }) = self.slots[slot].feed.as_ref() else { return };
        let silent = silent.filter(|_| has_announced || !is_useless);
        let is_bearable = silent.is_none() && !is_useless && links.rank(link, context.now) != Rank::Doubted;
        self.cheated_at = (silent.is_none() && !is_bearable).then_some(context.now).or(self.cheated_at);
        let Some(successor) = self.draw(context, links, slot, silent.map(|link| link.heard_at)) else { return };
        // A feed that is merely slow is no worse than a strained one.
        if is_bearable && links.get(successor).is_some_and(|peer| peer.audience.is_strained) {
            return;
        }
        self.slots[slot].missed = self.slots[slot].missed.or(silent.filter(|_| has_announced).map(|link| link.key));
        context.counters.count(Event::FeedReplaced, 1);
        self.failures.extend(silent.is_none().then_some((link, context.now + FAILURE_REMEMBERED_FOR)));
        self.shunned.insert(link, context.after_about(SHUNNED_FOR));
        self.appoint(context, links, slot, successor);
    }

    /// `rate` is the transactions a second that the node has been seeing. Returns the peers that did not answer.
    pub fn tick(&mut self, context: &mut Context, links: &Links, downloads: &Downloads, rate: f32) -> Vec<LinkId> {
        self.fill(context, links);
        let pause_max = Duration::from_secs_f32(PAUSE_TRANSACTIONS / rate.max(1.0)).max(PAUSE_MIN);
        self.call_roll(context, links, rate);
        let gone =
            self.feeds().filter_map(|feed| (!feed.check_presence(context, links, pause_max)).then_some(feed.link));
        let mut gone: Vec<_> = gone.collect();
        for &link in &gone {
            self.failed(context, links, link);
        }
        if self.review_at <= context.now {
            self.review(context, links, downloads);
        }
        gone.extend(self.absentees(links, context.now));
        gone
    }

    /// The outbound peers that have not answered the roll call, if that is nearly all. The few that are left may be an
    /// island, and the node dials no others until it gives these up.
    fn absentees(&self, links: &Links, now: Instant) -> Vec<LinkId> {
        let is_absent = |peer: &Peer| {
            let answer_time = ANSWER_TIME + 2 * peer.link.round_trip;
            self.roll_call_at.is_some_and(|at| peer.link.heard_at <= at && now - at >= answer_time)
        };
        let absent: Vec<_> = links.outbound().filter(|(_, peer)| is_absent(peer)).map(|(link, _)| link).collect();
        if 4 * absent.len() >= 3 * links.outbound_count() { absent } else { Vec::new() }
    }

    /// Whatever silences a feed may have silenced others too. So at its first pause the node finds out who is left.
    fn call_roll(&mut self, context: &mut Context, links: &Links, rate: f32) {
        let now = context.now;
        self.roll_call_at.take_if(|&mut at| now - at > ROLL_CALL_LASTS);
        let has_paused = |link| links.get(link).is_some_and(|peer| now - peer.link.heard_at > PAUSE_MIN);
        let is_brisk = rate * PAUSE_MIN.as_secs_f32() >= PAUSE_TRANSACTIONS;
        if self.roll_call_at.is_none() && is_brisk && !links.is_congested && self.links().any(has_paused) {
            self.roll_call_at = Some(now);
            links.outbound().for_each(|(link, _)| context.send(link, Message::RollCall));
        }
    }

    fn review(&mut self, context: &mut Context, links: &Links, downloads: &Downloads) {
        let now = context.now;
        self.review_at = now + REVIEW_INTERVAL;
        self.shunned.retain(|_, until| *until > now);
        self.failures.retain(|_, until| *until > now);
        if self.links().next().is_none() && !self.slots.is_empty() {
            let shunned: Vec<_> = self.shunned.keys().copied().filter(|&link| links.is_lively(link, now)).collect();
            if let Some(&link) = shunned.choose(&mut context.random) {
                return self.appoint(context, links, 0, link);
            }
        }
        let mut failing = Vec::new();
        for feed in self.slots.iter_mut().flat_map(|slot| &mut slot.feed) {
            // While this node's requests are slow to leave, a change would only leave a gap, unless it gets them a free link.
            let is_excused = links.is_clogged && links.get(feed.link).is_some_and(|peer| !peer.is_backed_up);
            let is_late = downloads.is_late(links, feed.link, Lane::Live, now);
            let has_evidence = feed.expected >= EVIDENCE_MIN;
            if !feed.review(is_late) && (feed.is_useless || !is_excused) || !links.is_lively(feed.link, now) {
                failing.push((feed.is_useless, feed.poor_reviews, feed.link));
            }
            self.trusted.extend((has_evidence && feed.poor_reviews == 0).then_some(feed.link));
        }
        self.has_ever_trusted |= !self.trusted.is_empty();
        // The nearest, since a network whose near feeds have all made way for far ones floods much more slowly.
        let informants = self.coverage.review().into_iter().filter(|&link| self.may_inform(links, link, now));
        if let Some(informant) = informants.min_by_key(|&link| links.round_trip(link)) {
            context.counters.count(Event::InformantTaken, 1);
            return self.appoint(context, links, 0, informant);
        }
        // A change of feed leaves a small gap, which the other feeds cover. So they are changed one at a time, the worst
        // first, unless they cover nothing.
        if let Some(worst) = failing.iter().copied().max() {
            let going = failing.into_iter().filter(|&feed @ (is_useless, ..)| is_useless || feed == worst);
            return going.for_each(|(.., link)| self.failed(context, links, link));
        }
        let is_due = |feed: &Feed| feed.redraw_at <= now || links.has_outgrown(feed.drawn_from);
        let due = self.slots.iter().position(|slot| slot.feed.as_ref().is_some_and(is_due));
        if let Some(slot) = due {
            let kept = self.slots[slot].feed.as_ref().map(|feed| feed.link);
            if let Some(link) = self.draw(context, links, slot, None).filter(|&link| is_outbound(links, link)).or(kept)
            {
                self.appoint(context, links, slot, link);
            }
        }
    }

    /// Whether a peer that has what the flood misses may take the near feed's place. It may be inbound, and an attacker
    /// can make itself that peer, so the other feeds are never chosen this way.
    fn may_inform(&self, links: &Links, link: LinkId, now: Instant) -> bool {
        let is_sound = |peer: &Peer| {
            peer.standing.letdowns(now) == 0 && !peer.standing.is_in_arrears(now) && !peer.audience.is_strained
        };
        self.slots.len() > 1
            && !links.is_congested
            && !self.shunned.contains_key(&link)
            && !self.failures.contains_key(&link)
            && links.get(link).is_some_and(|peer| is_sound(peer) && !self.includes(peer))
    }

    fn fill(&mut self, context: &mut Context, links: &Links) {
        for slot in 0..self.slots.len() {
            if self.slots[slot].feed.is_none()
                && let Some(link) = self.draw(context, links, slot, None)
            {
                self.appoint(context, links, slot, link);
            }
        }
    }

    fn draw(&self, context: &mut Context, links: &Links, slot: usize, silent_since: Option<Instant>) -> Option<LinkId> {
        let is_eligible = |link: LinkId| links.is_lively(link, context.now) && !self.shunned.contains_key(&link);
        let mut candidates: Vec<_> =
            links.iter().filter(|(link, peer)| is_eligible(*link) && !self.includes(peer)).collect();
        prefer(&mut candidates, Peer::is_outbound);
        if let Some(called_at) = self.roll_call_at {
            let has_answered = |peer: &Peer| peer.is_outbound() && peer.link.heard_at > called_at;
            // A peer that has declined will make room for one that has nowhere else to go.
            if !candidates.iter().any(|(_, peer)| has_answered(peer)) {
                candidates.extend(links.iter().filter(|(_, peer)| has_answered(peer) && !self.includes(peer)));
            }
            prefer(&mut candidates, has_answered);
        }
        prefer(&mut candidates, |peer| !peer.is_backed_up);
        // Among attackers, what a peer has done counts for more than what it says, or than a clean record.
        if self.has_been_cheated(context.now) {
            prefer(&mut candidates, |peer| peer.rank(context.now) == Rank::Proven);
        }
        prefer(&mut candidates, |peer| peer.standing.letdowns(context.now) == 0);
        if candidates.iter().any(|(link, _)| !self.failures.contains_key(link)) {
            candidates.retain(|(link, _)| !self.failures.contains_key(link));
        }
        prefer(&mut candidates, |peer| !peer.audience.is_strained);
        // Whatever silenced the last feed may have silenced others too.
        if let Some(silent_since) = silent_since {
            prefer(&mut candidates, |peer| peer.link.heard_at > silent_since + PAUSE_MIN);
        }
        if !self.failures.is_empty() {
            prefer(&mut candidates, |peer| peer.rank(context.now) == Rank::Proven);
        }
        if slot == 0 {
            candidates.sort_by_key(|(_, peer)| peer.link.round_trip);
            candidates.truncate((candidates.len() / 4).max(2));
        }
        let draws = if self.failures.is_empty() { 2 } else { 1 };
        candidates
            .choose_multiple(&mut context.random, draws)
            .min_by_key(|(_, peer)| peer.audience.subscribers)
            .map(|&(link, _)| link)
    }

    fn appoint(&mut self, context: &mut Context, links: &Links, slot: usize, link: LinkId) {
        let Some(peer) = links.get(link).filter(|_| self.slot_of(link).is_none_or(|taken| taken == slot)) else {
            return;
        };
        let successor = Feed {
            link,
            key: peer.link.key,
            drawn_from: links.outbound_count(),
            redraw_at: context.after_about(TENURE),
            asked_at: context.now,
            appointed_at: context.now,
            announced: 0,
            expected: 0,
            missed: 0,
            repaired: 0,
            poor_reviews: 0,
            is_useless: false,
            has_announced: false,
        };
        // Attackers never decline, so a node among them would never find that everyone has.
        let insists = self.shunned.contains_key(&link) || self.has_been_cheated(context.now);
        context.send(link, Message::Subscribe { insists });
        if let Some(predecessor) = self.slots[slot].feed.replace(successor).filter(|feed| feed.link != link) {
            context.send(predecessor.link, Message::Unsubscribe);
        }
    }

    fn slot_of(&self, link: LinkId) -> Option<usize> {
        self.slots.iter().position(|slot| slot.feed.as_ref().is_some_and(|feed| feed.link == link))
    }

    fn feeds(&mut self) -> impl Iterator<Item = &mut Feed> {
        self.slots.iter_mut().flat_map(|slot| &mut slot.feed)
    }
}

impl Feed {
    /// Asks the feed whether it is there if it has paused for too long. Returns false if it has not answered that.
    fn check_presence(&mut self, context: &mut Context, links: &Links, pause_max: Duration) -> bool {
        let Some(link) = links.get(self.link).map(|peer| &peer.link) else { return false };
        if link.heard_at <= self.asked_at {
            return links.is_congested || context.now - self.asked_at < ANSWER_TIME + 2 * link.round_trip;
        }
        if context.now - link.heard_at > pause_max {
            self.asked_at = context.now;
            context.send(self.link, Message::Subscribe { insists: false });
        }
        true
    }

    /// Whether it is still good enough, given whether it is keeping a request waiting too long.
    fn review(&mut self, is_late: bool) -> bool {
        let is_useless = self.repaired >= EVIDENCE_CONCLUSIVE && self.announced * 16 < self.repaired;
        if self.expected >= EVIDENCE_MIN || is_useless {
            let is_poor =
                is_useless || is_late || self.announced * 4 < self.expected * 3 || self.missed * 4 > self.expected;
            self.is_useless = is_useless;
            self.poor_reviews = if is_poor { self.poor_reviews.saturating_add(1 + u8::from(is_useless)) } else { 0 };
            (self.announced, self.expected, self.missed, self.repaired) = (0, 0, 0, 0);
        }
        self.poor_reviews < POOR_REVIEWS_MAX
    }
}

fn is_outbound(links: &Links, link: LinkId) -> bool {
    links.get(link).is_some_and(Peer::is_outbound)
}
