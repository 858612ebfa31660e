//! One spanning tree of short paths, which mends itself.
//!
//! The root sends a *beat* down the tree five times a second. A node is adopted only by one that has a newer beat, or
//! the same over a shorter distance, which no descendant has: that keeps cycles out. One that forms all the same gets no
//! beats, and falls apart. A listener that finds no parent founds a tree, and of two trees the older takes the other in.
//!
//! Beats are read off the wall clock and nothing here is signed. Both simplifications favour the tree.

use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;

use super::{Push, Treachery};
use crate::context::Context;
use crate::links::Links;
use crate::wire::Route;
use crate::{Event, Instant, LinkId, Message};

const BEAT_MS: u64 = 200;
/// Ages of a route, in beats: up to which it may adopt, at which its holder looks elsewhere, and at which it is void.
const FRESH: u64 = 5;
const STALE: u64 = 9;
const DEAD: u64 = 20;
/// Each child costs the whole traffic in upload. Seven is what the flood's busiest listener sends.
const CHILDREN_MAX: usize = 7;
/// Of listeners, and of the others. Otherwise leaves would fill the top of the tree.
const CHILDREN_ALIKE_MAX: usize = 4;
const PARENT_SILENCE_MAX: Duration = Duration::from_millis(600);
const ORPHANED_MAX: Duration = Duration::from_millis(1000);
/// What a hop costs beside its distance, and what a new parent must save, in milliseconds.
const HOP_MS: u64 = 8;
const GAIN_MIN_MS: u64 = 40;
/// The wait before a node leaves a parent that works. It lets a whole tree move by its root first.
const LOYALTY: Duration = Duration::from_secs(2);
const SHUNNED_FOR: Duration = Duration::from_secs(30);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const POOR_REVIEWS_MAX: u8 = 2;
/// A node that the tree serves badly, even under a new parent, leaves it for about this long and lives on the flood.
const REST: Duration = Duration::from_secs(20);
const POOR_REVIEWS_BEFORE_REST: u8 = 4;

#[derive(Default)]
pub(crate) struct Tree {
    route: Option<Route>,
    is_root: bool,
    parent: Option<LinkId>,
    parent_heard_at: Instant,
    /// With whether each listens, and whether it has confirmed. A slow node may ask several before the first answers.
    children: BTreeMap<LinkId, (bool, bool)>,
    told_at: Instant,
    offers: BTreeMap<LinkId, Route>,
    shunned: BTreeMap<LinkId, Instant>,
    asking: Option<(LinkId, Instant)>,
    leave_at: Option<Instant>,
    review: Review,
    resting_until: Instant,
    usurps: bool,
}

/// How fresh transactions have been coming.
#[derive(Default)]
struct Review {
    pushed: u64,
    requested: u64,
    duplicates: u64,
    poor: u8,
    due_at: Instant,
}

impl Tree {
    pub fn neighbours(&self) -> Vec<LinkId> {
        let children = self.children.iter().filter(|(_, (_, has_confirmed))| *has_confirmed).map(|(&link, _)| link);
        self.parent.into_iter().chain(children).collect()
    }

    pub fn supplied(&mut self, is_pushed: bool) {
        *(if is_pushed { &mut self.review.pushed } else { &mut self.review.requested }) += 1;
    }

    pub fn duplicated(&mut self) {
        self.review.duplicates += 1;
    }

    /// Whether a push from here would be in time. If beats come late, so do bodies, and the flood has overtaken them.
    pub fn is_timely(&self, now_ms: u64) -> bool {
        self.route.is_some_and(|route| age(&route, now_ms) <= FRESH)
    }

    /// Lets go of all neighbours. After a pause they have long since found others.
    pub fn leave(&mut self, context: &mut Context) {
        for link in self.parent.take().into_iter().chain(std::mem::take(&mut self.children).into_keys()) {
            context.send(link, Message::Prune);
        }
        (self.route, self.is_root, self.asking, self.parent_heard_at) = (None, false, None, context.now);
    }

    /// What peers that might want this node as a parent are told.
    pub fn offer(&self) -> Option<Route> {
        self.route.map(|route| Route { room: [false, true].map(|listens| self.has_room(listens)), ..route })
    }

    pub fn heard_route(&mut self, context: &mut Context, links: &Links, link: LinkId, route: Route) {
        if links.get(link).is_some_and(|peer| peer.is_outbound()) {
            self.offers.insert(link, route);
        }
        if self.parent == Some(link) {
            self.parent_heard_at = context.now;
            let route = Route { distance_ms: distance_by(links, link, &route), ..route };
            if self.route.replace(route).is_none_or(|old| (old.root, old.beat) != (route.root, route.beat)) {
                self.tell_children(context);
            }
        }
    }

    /// A peer that has this route wants to be a child.
    pub fn grafted(&mut self, context: &mut Context, links: &Links, link: LinkId, theirs: Route, now_ms: u64) {
        let listens = links.get(link).is_some_and(|peer| peer.hello.listens);
        let rank = |route: &Route| (route.root, std::cmp::Reverse(route.beat), route.distance_ms);
        let is_upstream = |own: &Route| age(own, now_ms) <= FRESH && (!listens || rank(own) < rank(&theirs));
        match self.offer().filter(|own| is_upstream(own) && self.has_room(listens) && self.parent != Some(link)) {
            Some(own) => {
                self.children.insert(link, (listens, false));
                context.send(link, Message::Adopt(own));
            }
            None => context.send(link, Message::Prune),
        }
    }

    pub fn adopted(&mut self, context: &mut Context, links: &Links, link: LinkId, route: Route) {
        if let Some((_, has_confirmed @ false)) = self.children.get_mut(&link) {
            *has_confirmed = true;
            return;
        }
        if self.asking.take_if(|(asked, _)| *asked == link).is_none() {
            return context.send(link, Message::Prune);
        }
        if let Some(old) = self.parent.replace(link) {
            context.send(old, Message::Prune);
        }
        context.send(link, Message::Adopt(route));
        context.counters.count(Event::ParentChanged, 1);
        (self.is_root, self.leave_at) = (false, None);
        self.heard_route(context, links, link, route);
    }

    /// The link is no part of the tree, or is gone altogether.
    pub fn pruned(&mut self, link: LinkId) {
        self.children.remove(&link);
        self.offers.remove(&link);
        self.parent.take_if(|parent| *parent == link);
        self.asking.take_if(|(asked, _)| *asked == link);
    }

    pub fn tick(&mut self, context: &mut Context, links: &Links, now_ms: u64) {
        let now = context.now;
        if matches!(context.config.treachery, Some(Treachery::Usurps | Treachery::Delays)) {
            (self.usurps, self.is_root) = (true, true);
            self.route = Some(Route { root: 0, beat: now_ms / BEAT_MS, ..Route::NONE });
            return self.tell_children(context);
        }
        self.shunned.retain(|_, until| *until > now);
        self.asking.take_if(|(_, until)| *until < now);
        let age_now = self.route.map_or(u64::MAX, |route| age(&route, now_ms));
        if let Some(parent) = self.parent.filter(|_| now - self.parent_heard_at > PARENT_SILENCE_MAX || age_now > DEAD)
        {
            context.send(parent, Message::Prune);
            self.pruned(parent);
        }
        self.review(context, age_now);
        if now < self.resting_until {
            self.parent_heard_at = now;
            return;
        }
        let is_abandoned = self.parent.is_none() && now - self.parent_heard_at > ORPHANED_MAX;
        if is_abandoned && !self.is_root && context.config.listens {
            let root = (now_ms / BEAT_MS) << 16 | u64::from(context.random.random::<u16>());
            (self.is_root, self.route) = (true, Some(Route { root, ..Route::NONE }));
        }
        let mut is_news = false;
        if let Some(route) = self.route.as_mut().filter(|_| self.is_root) {
            is_news = std::mem::replace(&mut route.beat, now_ms / BEAT_MS) != route.beat;
        }
        if is_news || now - self.told_at > Duration::from_millis(BEAT_MS + 50) {
            self.tell_children(context);
        }
        if self.asking.is_none() {
            self.seek_parent(context, links, now_ms);
        }
    }

    /// A parent that passes on beats but few bodies is withholding, or is behind one that does.
    fn review(&mut self, context: &mut Context, age: u64) {
        let now = context.now;
        if self.review.due_at > now {
            return;
        }
        let Review { pushed, requested, duplicates, poor, .. } = self.review;
        let poor = if requested + 4 * duplicates > pushed.max(8) && age <= FRESH { poor.saturating_add(1) } else { 0 };
        self.review = Review { poor, due_at: now + REVIEW_INTERVAL, ..Review::default() };
        if let Some(parent) = self.parent.filter(|_| poor >= POOR_REVIEWS_MAX) {
            self.shunned.insert(parent, now + SHUNNED_FOR);
        }
        let is_behind = age > FRESH && age != u64::MAX && duplicates > 8;
        if context.config.push == Push::ShadowedTree && (is_behind || poor >= POOR_REVIEWS_BEFORE_REST) {
            self.resting_until = context.after_about(REST);
            self.leave(context);
        }
    }

    fn seek_parent(&mut self, context: &mut Context, links: &Links, now_ms: u64) {
        let (now, listens, own) = (context.now, context.config.listens, self.route.unwrap_or(Route::NONE));
        let is_content = self.parent.is_some_and(|it| !self.shunned.contains_key(&it)) && age(&own, now_ms) < STALE;
        let candidates = self.offers.iter().filter(|&(&link, route)| {
            route.room[usize::from(listens)]
                && age(route, now_ms) <= DEAD
                && (route.root <= own.root || !listens)
                && self.parent != Some(link)
                && !self.children.contains_key(&link)
                && !self.shunned.contains_key(&link)
                && links.is_lively(link, now)
        });
        let best = candidates.map(|(&link, route)| (route.root, distance_by(links, link, route), link)).min();
        let best = best.filter(|&(root, distance_ms, _)| {
            !is_content && !self.is_root || (root, distance_ms + GAIN_MIN_MS) < (own.root, own.distance_ms)
        });
        let Some((_, _, link)) = best else {
            self.leave_at = None;
            return;
        };
        if is_content && *self.leave_at.get_or_insert_with(|| context.after_about(LOYALTY)) > now {
            return;
        }
        self.asking = Some((link, now + links.round_trip(link) + Duration::from_millis(200)));
        self.offers.remove(&link);
        context.send(link, Message::Graft(own));
    }

    fn tell_children(&mut self, context: &mut Context) {
        self.told_at = context.now;
        if let Some(route) = self.offer() {
            self.children.keys().for_each(|&child| context.send(child, Message::Route(route)));
        }
    }

    fn has_room(&self, listens: bool) -> bool {
        let alike = self.children.values().filter(|(other, _)| *other == listens).count();
        self.usurps || self.children.len() < CHILDREN_MAX && alike < CHILDREN_ALIKE_MAX
    }
}

fn age(route: &Route, now_ms: u64) -> u64 {
    (now_ms / BEAT_MS).saturating_sub(route.beat)
}

fn distance_by(links: &Links, link: LinkId, route: &Route) -> u64 {
    route.distance_ms + links.round_trip(link).as_millis() as u64 / 2 + HOP_MS
}
