//! Which peers announce everything to this node.
//!
//! The first feed is near, for speed. The others are drawn at random, which keeps the flood's graph in one piece and its
//! paths short. Each is the less loaded of two draws. Outbound peers come first, since an attacker can make inbound ones
//! at will.
//!
//! A feed is judged by what the node gets elsewhere: one that announces less than half as much is silent, lagging or
//! withholding, and it does not matter which.

use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::links::{Links, Peer};
use crate::{Event, Instant, LinkId, Message, NodeKey};

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Fewer transactions than this say nothing about a feed.
const EVIDENCE_MIN: u64 = 8;
/// One poor review may only mean that a burst reached the other feed first.
const POOR_REVIEWS_MAX: u8 = 2;
/// How long a peer that failed as a feed, or declined, is passed over.
const SHUNNED_FOR: Duration = Duration::from_secs(10);
/// Even a good feed is drawn again now and then, so that load evens out and no unlucky graph lasts.
const TENURE: Duration = Duration::from_secs(300);

pub(crate) struct Feeds {
    /// The near one first.
    slots: Vec<Slot>,
    shunned: BTreeMap<LinkId, Instant>,
    review_at: Instant,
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
    /// How many outbound peers it was drawn from. The nearest answer first, so an early draw is a biased one.
    drawn_from: usize,
    redraw_at: Instant,
    announced: u64,
    /// Fresh transactions that other peers supplied.
    elsewhere: u64,
    poor_reviews: u8,
}

impl Feeds {
    pub fn new(context: &Context) -> Self {
        let slots = std::iter::repeat_with(Slot::default).take(context.config.feeds).collect();
        Self { slots, shunned: BTreeMap::new(), review_at: context.now }
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.slots.iter().flat_map(|slot| &slot.feed).map(|feed| feed.link)
    }

    pub fn is_feed(&self, link: LinkId) -> bool {
        self.slot_of(link).is_some()
    }

    pub fn announced(&mut self, link: LinkId, count: usize) {
        self.feeds().filter(|feed| feed.link == link).for_each(|feed| feed.announced += count as u64);
    }

    /// A peer supplied a transaction that every good feed has announced, or is about to.
    pub fn supplied(&mut self, link: LinkId) {
        self.feeds().filter(|feed| feed.link != link).for_each(|feed| feed.elsewhere += 1);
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
        if let Some(slot) = self.slot_of(link).map(|slot| &mut self.slots[slot]) {
            slot.missed = slot.missed.or(slot.feed.take().map(|feed| feed.key));
        }
    }

    pub fn declined(&mut self, context: &mut Context, links: &Links, link: LinkId) {
        if let Some(slot) = self.slot_of(link) {
            self.slots[slot].feed = None;
            self.shunned.insert(link, context.after_about(SHUNNED_FOR));
            self.fill(context, links);
        }
    }

    /// Replaces a feed that has done badly, if there is anyone to replace it with.
    pub fn failed(&mut self, context: &mut Context, links: &Links, link: LinkId) {
        let Some(slot) = self.slot_of(link) else { return };
        let Some(successor) = self.draw(context, links, slot) else { return };
        if let Some(peer) = links.get(link).filter(|peer| context.now - peer.link.heard_at > REVIEW_INTERVAL) {
            self.slots[slot].missed.get_or_insert(peer.link.key);
        }
        context.counters.count(Event::FeedReplaced, 1);
        self.shunned.insert(link, context.after_about(SHUNNED_FOR));
        self.appoint(context, links, slot, successor);
    }

    pub fn tick(&mut self, context: &mut Context, links: &Links) {
        self.fill(context, links);
        let now = context.now;
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_INTERVAL;
        self.shunned.retain(|_, until| *until > now);
        let failing = self.feeds().filter_map(|feed| {
            (!feed.review() && !links.is_congested || !links.is_lively(feed.link, now)).then_some(feed.link)
        });
        let failing: Vec<_> = failing.collect();
        for &link in &failing {
            self.failed(context, links, link);
        }
        // A change of feed leaves a small gap, which the other feeds cover. So they are redrawn one at a time.
        let outbound = outbound_count(links);
        let is_due = |feed: &Feed| feed.redraw_at <= now || outbound * 4 > feed.drawn_from * 5;
        let due = self.slots.iter().position(|slot| slot.feed.as_ref().is_some_and(is_due));
        if let Some(slot) = due.filter(|_| failing.is_empty()) {
            let kept = self.slots[slot].feed.as_ref().map(|feed| feed.link);
            if let Some(link) = self.draw(context, links, slot).filter(|&link| is_outbound(links, link)).or(kept) {
                self.appoint(context, links, slot, link);
            }
        }
    }

    fn fill(&mut self, context: &mut Context, links: &Links) {
        for slot in 0..self.slots.len() {
            if self.slots[slot].feed.is_none()
                && let Some(link) = self.draw(context, links, slot)
            {
                self.appoint(context, links, slot, link);
            }
        }
    }

    fn draw(&self, context: &mut Context, links: &Links, slot: usize) -> Option<LinkId> {
        let is_taken =
            |peer: &Peer| self.slots.iter().flat_map(|slot| &slot.feed).any(|feed| feed.key == peer.link.key);
        let is_eligible = |link: LinkId| links.is_lively(link, context.now) && !self.shunned.contains_key(&link);
        let mut candidates: Vec<_> =
            links.iter().filter(|(link, peer)| is_eligible(*link) && !is_taken(peer)).collect();
        if candidates.iter().any(|(_, peer)| peer.is_outbound()) {
            candidates.retain(|(_, peer)| peer.is_outbound());
        }
        if slot == 0 {
            candidates.sort_by_key(|(_, peer)| peer.link.round_trip);
            candidates.truncate((candidates.len() / 4).max(2));
        }
        let two = candidates.choose_multiple(&mut context.random, 2);
        two.min_by_key(|(_, peer)| peer.audience.subscribers).map(|&(link, _)| link)
    }

    fn appoint(&mut self, context: &mut Context, links: &Links, slot: usize, link: LinkId) {
        let Some(peer) = links.get(link).filter(|_| self.slot_of(link).is_none_or(|taken| taken == slot)) else {
            return;
        };
        let successor = Feed {
            link,
            key: peer.link.key,
            drawn_from: outbound_count(links),
            redraw_at: context.after_about(TENURE),
            announced: 0,
            elsewhere: 0,
            poor_reviews: 0,
        };
        let predecessor = self.slots[slot].feed.replace(successor).map(|feed| feed.link);
        if predecessor != Some(link) {
            context.send(link, Message::Subscribe);
            predecessor.into_iter().for_each(|link| context.send(link, Message::Unsubscribe));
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
    /// Whether it is still good enough.
    fn review(&mut self) -> bool {
        if self.elsewhere >= EVIDENCE_MIN {
            let is_poor = self.announced * 2 < self.elsewhere;
            self.poor_reviews = if is_poor { self.poor_reviews.saturating_add(1) } else { 0 };
            (self.announced, self.elsewhere) = (0, 0);
        }
        self.poor_reviews < POOR_REVIEWS_MAX
    }
}

fn outbound_count(links: &Links) -> usize {
    links.iter().filter(|(_, peer)| peer.is_outbound()).count()
}

fn is_outbound(links: &Links, link: LinkId) -> bool {
    links.get(link).is_some_and(Peer::is_outbound)
}
