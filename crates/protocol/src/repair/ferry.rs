//! A full node carries from one peer to another what it has no room for itself.
//!
//! It may be all that links them, and then neither could know what it lacks. To tell them so would not do: they could not
//! tell that from a stranger's lie, and one small pool would stop all denials around it. So they get the transactions.
//!
//! Its peers take turns. Each is paired with the one that it has not met for longest, for a [crossing](Crossing) there and one back. The node
//! keeps nothing of what it carries, and vouches for none of it.
//!
//! A peer that is full too is asked to *extend* the crossing, by a [passage](Passage) to a peer of its own, and so on. Only
//! a peer with room begins such a crossing, so they cost nothing where all are full. Every other one [stops] on the way,
//! at a node that gives from its own pool.
//!
//! A peer is in one crossing or passage, and is asked one thing at a time. So one that is slow, or does not read, is sent no more until it has answered.

mod crossing;
mod load;
mod passage;
mod passages;
mod route;
mod share;
mod stops;

use rand::Rng;
use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_transaction::Transaction;

use crate::context::{Context, Violation};
use crate::links::Links;
use crate::uploads::Class;
use crate::wire::{Features, Outcome, Parts, Pull, Query, STOP};
use crate::{Instant, LinkId, Message};
use crossing::{Crossing, Kind, Step};
use passage::Passage;
use route::Route;
use share::Share;
use stops::Stops;

/// The most transactions in one load.
pub(super) const LOAD_MAX: usize = 8192;
const CROSSINGS_MAX: usize = 8;
/// So many of those may be [wide](route), each with a load of several megabytes.
const WIDE_MAX: usize = 2;
/// Through how many more full nodes a crossing may go.
const HOPS_MAX: u8 = 16;
/// Between two turns. Among a few peers, each has about one in this time.
const ROUND: Duration = Duration::from_secs(1);
const INTERVAL_MIN: Duration = Duration::from_millis(100);
/// A node that has no room for just a moment will soon pass everything on as usual.
const BEGINS_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Ferry {
    crossings: Vec<Crossing>,
    /// For each giver and taker, and each stop.
    routes: BTreeMap<([LinkId; 2], Kind), Route>,
    stops: Stops,
    /// When each [`pair`] was last in a crossing or a passage.
    met_at: BTreeMap<[LinkId; 2], Instant>,
    /// The peers whose crossings stop at this node.
    stopped: BTreeSet<LinkId>,
    /// For each peer that has asked for one, until it says that its crossing is over.
    passages: BTreeMap<LinkId, Passage>,
    /// When each peer's last passage was last open.
    passed_at: BTreeMap<LinkId, Instant>,
    share: Share,
    /// The peers that have been asked for one, and for how many hops.
    extended: BTreeMap<LinkId, u8>,
    /// Those that refused the last survey of a crossing, as a full node does.
    refusing: BTreeSet<LinkId>,
    /// What each peer has yet to answer, even if its crossing has been given up since.
    awaited: BTreeMap<LinkId, Awaited>,
    last_turn: Option<LinkId>,
    due_at: Instant,
}

#[derive(PartialEq, Eq)]
enum Awaited {
    Survey,
    Order,
    /// It may send so many more.
    Load(usize),
}

impl Ferry {
    /// `zones` gives the stamps in which two peers are to be compared. `is_pulled_from` is as for [`Self::ordered`].
    pub fn tick(
        &mut self,
        context: &mut Context,
        links: &Links,
        is_full: bool,
        zones: impl Fn(&Context, [LinkId; 2]) -> Vec<Query>,
        is_pulled_from: impl Fn(LinkId) -> bool,
    ) {
        let now = context.now;
        // Backwards, since a crossing that ends is replaced by the last.
        for at in (0..self.crossings.len()).rev() {
            let (crossing, route) = self.with_route(now, at);
            let step = crossing.tick(context, route);
            self.take_step(context, at, step);
        }
        self.routes.retain(|_, route| !route.is_stale(now));
        if !is_full {
            self.due_at = now + BEGINS_AFTER;
            self.passages.values_mut().for_each(Passage::close);
            // It has its own pulls to send now.
            self.crossings.retain(|crossing| !self.extended.keys().any(|&link| crossing.involves(link)));
        }
        self.stops.tell(context, links, is_full);
        self.tick_passages(context, links, is_pulled_from);
        if now >= self.due_at && self.crossings.len() < CROSSINGS_MAX && context.may_upload(Class::Repair) {
            let peers = || links.iter().filter(|(_, peer)| peer.features.has(Features::FERRY)).map(|(link, _)| link);
            self.due_at = now + INTERVAL_MIN.max(ROUND / peers().count().max(1) as u32);
            let free = peers().filter(|&link| self.is_free(link));
            if let Some(giver) = free.min_by_key(|&link| (Some(link) <= self.last_turn, link)) {
                self.last_turn = Some(giver);
                self.begin(context, links, giver, &zones);
            }
        }
    }

    /// Begins a crossing from a giver, if a taker is free.
    fn begin(
        &mut self,
        context: &mut Context,
        links: &Links,
        giver: LinkId,
        zones: impl Fn(&Context, [LinkId; 2]) -> Vec<Query>,
    ) {
        let has_room = !self.refusing.contains(&giver);
        let others = others(links, giver).filter(|&link| self.is_free(link)).collect();
        let Some(taker) = self.draw(context, giver, others, has_room) else { return };
        self.met_at.insert(pair(giver, taker), context.now);
        let zones = zones(context, [giver, taker]);
        let (mut ends, mut kind) = ([giver, taker], Kind::BothWays);
        if has_room && self.refusing.contains(&taker) {
            let resumes_at = |depth| self.routes.get(&([taker, giver], Kind::Stop(depth)))?.resumes_at;
            let stop = self.stops.next(ends, |depth| resumes_at(depth).is_some());
            if let Some(depth) = stop {
                (ends, kind) = ([taker, giver], Kind::Stop(depth));
            }
            self.extend(context, taker, stop.map_or(HOPS_MAX, |depth| STOP + depth));
        }
        let zones_back = if kind == Kind::BothWays { zones.clone() } else { Vec::new() };
        self.cross(context, (ends, kind), zones, zones_back);
    }

    /// Begins a crossing in one direction, where the last one on its route has ended.
    fn cross(&mut self, context: &mut Context, (ends, kind): ([LinkId; 2], Kind), zones: Vec<Query>, back: Vec<Query>) {
        let is_extended = ends.iter().any(|&end| self.is_extended(end));
        // A passage takes no more than the usual.
        let may_be_wide = !is_extended && self.crossings.iter().filter(|it| it.is_wide).count() < WIDE_MAX;
        let is_in_use = self.routes.iter().any(|(([giver, _], _), it)| *giver == ends[0] && it.is_in_use(context.now));
        let route = self.routes.entry((ends, kind)).or_insert_with(|| Route::new(context.now));
        let mut crossing = Crossing::new(context, ends, kind, back, is_extended);
        crossing.is_wide = may_be_wide && is_in_use;
        let step = crossing.survey(context.now, route.next_zones(context.now, zones));
        self.crossings.push(crossing);
        self.take_step(context, self.crossings.len() - 1, step);
    }

    /// Whether a peer owes it an answer, or would pass a survey on.
    pub fn is_busy_with(&self, link: LinkId) -> bool {
        self.awaited.contains_key(&link) || self.is_extended(link)
    }

    pub fn surveyed(&mut self, context: &mut Context, link: LinkId, parts: Vec<Parts>) -> Result<(), Violation> {
        self.answered(link, Awaited::Survey)?;
        if let Some(passage) = self.passage_to(link) {
            passage.surveyed(context, parts)?;
        } else if let Some(at) = self.find(link) {
            if !self.is_extended(link) {
                let is_refused = parts.iter().all(|it| *it == Parts::Refused);
                _ = if is_refused { self.refusing.insert(link) } else { self.refusing.remove(&link) };
            }
            let (crossing, route) = self.with_route(context.now, at);
            let step = crossing.surveyed(context, route, link, parts)?;
            self.take_step(context, at, step);
        }
        Ok(())
    }

    /// `is_pulled_from` says whether a peer still owes the answer to one of the node's own pulls, which would come first.
    pub fn ordered(
        &mut self,
        context: &mut Context,
        link: LinkId,
        order: Pull,
        is_pulled_from: impl Fn(LinkId) -> bool,
    ) -> Result<(), Violation> {
        self.answered(link, Awaited::Order)?;
        if let Some(passage) = self.passage_to(link) {
            passage.ordered(context, order);
        } else if let Some(at) = self.find(link) {
            let giver = self.crossings[at].giver();
            let (crossing, route) = self.with_route(context.now, at);
            let step = if is_pulled_from(giver) { Step::End } else { crossing.ordered(context, route, order) };
            self.take_step(context, at, step);
        }
        Ok(())
    }

    /// Whether a peer's oldest open pull is for another peer.
    pub fn is_loading(&self, link: LinkId) -> bool {
        matches!(self.awaited.get(&link), Some(Awaited::Load(_)))
    }

    /// Some of the answer to that has come.
    pub fn load(&mut self, context: &mut Context, link: LinkId, bodies: Vec<Transaction>) -> Result<(), Violation> {
        let unasked = Violation("transactions that were not pulled");
        let Some(Awaited::Load(left)) = self.awaited.get_mut(&link) else { return Err(unasked) };
        *left = left.checked_sub(bodies.len()).ok_or(unasked)?;
        if let Some(passage) = self.passage_to(link) {
            passage.load(context, bodies);
        } else if let Some(at) = self.find(link) {
            self.crossings[at].load(context, bodies);
        }
        Ok(())
    }

    /// That was all.
    pub fn loaded(&mut self, context: &mut Context, link: LinkId, outcomes: &[Outcome]) {
        self.awaited.remove(&link);
        if let Some(passage) = self.passage_to(link) {
            passage.loaded(context, outcomes);
        } else if let Some(at) = self.find(link) {
            let (crossing, route) = self.with_route(context.now, at);
            let step = crossing.loaded(context, route, outcomes);
            self.take_step(context, at, step);
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.awaited.remove(&link);
        self.passages.remove(&link);
        self.unpair(link);
        self.passed_at.remove(&link);
        self.extended.remove(&link);
        self.refusing.remove(&link);
        self.stops.link_down(link);
        self.met_at.retain(|ends, _| !ends.contains(&link));
        self.stopped.remove(&link);
        self.routes.retain(|(ends, _), _| !ends.contains(&link));
    }

    fn with_route(&mut self, now: Instant, at: usize) -> (&mut Crossing, &mut Route) {
        let crossing = &mut self.crossings[at];
        let route =
            self.routes.entry(([crossing.giver(), crossing.taker()], crossing.kind)).or_insert_with(|| Route::new(now));
        (crossing, route)
    }

    /// Ends the crossing or the passage in which a peer is asked.
    fn unpair(&mut self, link: LinkId) {
        self.crossings.retain(|crossing| !crossing.involves(link));
        self.passage_to(link).into_iter().for_each(Passage::close);
    }

    fn answered(&mut self, link: LinkId, kind: Awaited) -> Result<(), Violation> {
        let awaited = self.awaited.remove(&link);
        (awaited == Some(kind)).then_some(()).ok_or(Violation("an answer to no question"))
    }

    /// The one of these that a peer has not met for longest. If it `prefers_room`, those that are not full are given half of the draws first, so that
    /// crossings through many full peers do not crowd out those that need none.
    fn draw(&self, context: &mut Context, one: LinkId, mut peers: Vec<LinkId>, prefers_room: bool) -> Option<LinkId> {
        let with_room = peers.iter().filter(|link| !self.refusing.contains(link)).count();
        let needs_room = prefers_room && (1..peers.len()).contains(&with_room) && context.random.random();
        peers.retain(|link| !(needs_room && self.refusing.contains(link)));
        peers.shuffle(&mut context.random);
        peers.into_iter().min_by_key(|&other| self.met_at.get(&pair(one, other)))
    }

    fn is_free(&self, link: LinkId) -> bool {
        !self.awaited.contains_key(&link) && !self.is_extended(link) && !self.is_paired(link)
    }

    fn is_paired(&self, link: LinkId) -> bool {
        let is_in = |(&asker, it): (&LinkId, &Passage)| it.far_end().is_some_and(|end| [asker, end].contains(&link));
        self.find(link).is_some() || self.passages.iter().any(is_in)
    }

    fn find(&self, link: LinkId) -> Option<usize> {
        self.crossings.iter().position(|crossing| crossing.involves(link))
    }

    fn take_step(&mut self, context: &mut Context, at: usize, step: Step) {
        let (giver, taker) = (self.crossings[at].giver(), self.crossings[at].taker());
        let mut ask = |link, awaited, message| {
            self.awaited.insert(link, awaited);
            context.send(link, message);
        };
        match step {
            Step::Wait => {}
            Step::Survey(salt, queries) => {
                ask(giver, Awaited::Survey, Message::Survey { salt, queries: queries.clone() });
                ask(taker, Awaited::Survey, Message::Survey { salt, queries });
            }
            Step::Invite(slices) => ask(taker, Awaited::Order, Message::Invite(slices)),
            Step::Fetch(pull) => ask(giver, Awaited::Load(pull.limit as usize), Message::Pull(pull)),
            Step::TurnBack(zones) => {
                self.crossings.swap_remove(at);
                self.cross(context, ([taker, giver], Kind::BothWays), zones, Vec::new());
            }
            Step::End => drop(self.crossings.swap_remove(at)),
        }
    }
}

fn pair(one: LinkId, other: LinkId) -> [LinkId; 2] {
    [one.min(other), one.max(other)]
}

/// The peers that one can be paired with. Two listeners may have a link each way.
fn others(links: &Links, one: LinkId) -> impl Iterator<Item = LinkId> {
    let key = links.get(one).map(|peer| peer.link.key);
    let able = links.iter().filter(move |(_, peer)| peer.features.has(Features::FERRY) && Some(peer.link.key) != key);
    able.map(|(link, _)| link)
}
