//! Whom the node subscribes to.
//!
//! A node that only dials has one near upstream peer. A listener has two and, half of the time, a random one, without
//! which the continents would be islands. All are outbound peers that have just answered: the dead are the ones that
//! seem to have room.
//!
//! 1. **One that falls silent is replaced at once.** Nobody asks whose fault it was, since a change loses nothing.
//! 2. **Any other doubt is settled by a trial.** If the flood lags, or the repair has to bring what it should have, one
//!    more peer is subscribed to for a while: the one that brought it, if any did. Then whichever upstream peer is
//!    [worth](crate::measure::Window) least goes. That is how the sides of a partition mix again, and how a node under
//!    siege finds its honest peer. Anybody can get a trial by making up a gap, but can stay only by delivering more.
//! 3. **A peer that is much nearer takes a near one's place,** unless that one has lately won it.

use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::BTreeMap;
use std::time::Duration;

use super::stream::{PLACES, QUIET_INTERVAL, places_for};
use crate::context::Context;
use crate::links::{Links, Peer};
use crate::measure::Rate;
use crate::wire::Report;
use crate::{Event, Instant, LinkId};

/// How lately a peer must have answered to be chosen. The probes see to it that several have.
const ANSWERED_WITHIN: Duration = Duration::from_millis(500);
const TRIAL: Duration = Duration::from_secs(2);
/// The share of the traffic that the repair must be bringing for a trial to be worth its announcements.
const GAP_SHARE: f64 = 0.02;
/// How long a peer that was dropped is not chosen for being near, and the winner of a trial is safe from those that are.
const VERDICT_LIFE: Duration = Duration::from_secs(60);

pub(super) struct Upstream {
    /// The places to fill. A trial comes on top.
    wanted: Vec<Role>,
    chosen: Vec<Choice>,
    changed_at: Instant,
    /// A gap in earlier stamps has had its trial. No other change clears a gap, since peers can force those at will.
    tried_ms: Option<u64>,
    passed_over: BTreeMap<LinkId, Instant>,
    /// What each peer has brought by repair that the present upstream peers should have by flood.
    gaps: BTreeMap<LinkId, Rate>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Role {
    Near,
    Random,
    Trial,
}

struct Choice {
    link: LinkId,
    role: Role,
    since: Instant,
    has_won: bool,
    /// How many outbound peers there were. The nearest answer first, so an early draw is not random.
    drawn_among: usize,
}

/// What is to be told to a peer.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Change {
    Subscribe { link: LinkId, insists: bool },
    Unsubscribe(LinkId),
}

/// What the choice goes by, beside the peers themselves.
pub(super) struct Outlook<'a> {
    pub links: &'a Links,
    /// The listeners that have subscribed to this node. A second link to one of them would add nothing.
    pub subscribers: &'a [LinkId],
    pub is_lagging: bool,
    /// Admissions a second.
    pub rate: f64,
    pub unix_ms: u64,
}

impl Upstream {
    pub fn new(context: &mut Context) -> Self {
        let (near, listens) = (context.config.upstream, context.config.listens);
        let mut wanted = vec![Role::Near; if listens { near } else { near.min(1) }];
        wanted.extend((listens && near > 0 && context.random.random_bool(knob!("prob", 0.5))).then_some(Role::Random));
        let (chosen, passed_over, gaps) = Default::default();
        Self { wanted, chosen, changed_at: context.now, tried_ms: None, passed_over, gaps }
    }

    /// The near ones first.
    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        let with = |is_near| self.chosen.iter().filter(move |it| (it.role == Role::Near) == is_near).map(|it| it.link);
        with(true).chain(with(false))
    }

    pub fn first(&self) -> Option<LinkId> {
        self.links().next()
    }

    /// Those that have had time to show how well they keep up.
    pub fn established(&self, now: Instant, links: &Links) -> impl Iterator<Item = LinkId> {
        let is_established =
            move |it: &&Choice| links.get(it.link).is_some_and(|peer| now - it.since > peer.round_trip().timeout());
        self.chosen.iter().filter(is_established).map(|choice| choice.link)
    }

    pub fn contains(&self, link: LinkId) -> bool {
        self.chosen.iter().any(|choice| choice.link == link)
    }

    /// The repair has brought a transaction with this stamp.
    pub fn missed(&mut self, now: Instant, link: LinkId, created_ms: u64) {
        if self.tried_ms.is_some_and(|tried_ms| created_ms >= tried_ms) {
            self.gaps.entry(link).or_default().add(now, 1);
        }
    }

    /// A peer has declined, or has gone.
    pub fn lost(&mut self, link: LinkId, now: Instant) {
        if self.chosen.extract_if(.., |choice| choice.link == link).count() > 0 {
            self.passed_over.insert(link, now + TRIAL);
        }
    }

    pub fn review(&mut self, context: &mut Context, outlook: &Outlook) -> Vec<Change> {
        let now = context.now;
        self.passed_over.retain(|_, until| now < *until);
        self.gaps.retain(|&link, _| outlook.links.get(link).is_some());
        let dropped = self.silent(now, outlook.links).or_else(|| self.judge_trial(now, outlook.links));
        let dropped = dropped.inspect(|&link| {
            context.count(Event::UpstreamReplaced, 1);
            self.passed_over.insert(link, now + VERDICT_LIFE);
        });
        let dropped = dropped.or_else(|| self.outgrown(context, outlook).inspect(|&link| {
            if outlook.links.get(link).is_some_and(|it| it.round_trip().smoothed() > distance(it) + Duration::from_millis(knob!("tol", 9999) as u64)) { self.passed_over.insert(link, now + VERDICT_LIFE); }
            context.count(Event::PeerIncompatible, 1);
        }));
        self.chosen.retain(|choice| Some(choice.link) != dropped);
        let mut changes: Vec<_> = dropped.map(Change::Unsubscribe).into_iter().collect();
        let supplier = self.supplier(now, outlook.rate, |link| self.is_eligible(link, outlook));
        while let Some((role, link)) = self.next_choice(context, outlook) {
            let drawn_among = outlook.links.outbound_count();
            self.chosen.push(Choice { link, role, since: now, has_won: false, drawn_among });
            let insists = outlook.links.get(link).is_some_and(|peer| !has_place(peer, context.config.listens));
            changes.push(Change::Subscribe { link, insists });
            context.count(Event::Trial, usize::from(role == Role::Trial));
            if self.tried_ms.is_none() || Some(link) == supplier {
                self.tried_ms = Some(outlook.unix_ms);
                self.gaps.clear();
            }
        }
        if !changes.is_empty() {
            self.changed_at = now;
        }
        changes
    }

    fn silent(&self, now: Instant, links: &Links) -> Option<LinkId> {
        let is_silent =
            |it: &&Choice| links.get(it.link).is_none_or(|peer| peer.is_silent(it.since, now - QUIET_INTERVAL));
        self.chosen.iter().find(is_silent).map(|choice| choice.link)
    }

    /// Returns the loser, if a trial is over.
    fn judge_trial(&mut self, now: Instant, links: &Links) -> Option<LinkId> {
        let challenger = self.chosen.iter().position(|choice| choice.role == Role::Trial)?;
        let worth = |at: &usize| links.get(self.chosen[*at].link).map_or(0, |peer| peer.worth(now) as u64);
        // A draw goes against the challenger.
        let loser = std::iter::once(challenger).chain(0..self.chosen.len()).min_by_key(worth)?;
        // One that brings nothing at all, while the challenger does, needs no long look.
        let length = if loser != challenger && worth(&loser) == 0 { TRIAL / 2 } else { TRIAL };
        let (role, loser) = match self.vacancy() {
            Some(role) => (role, None),
            None if now - self.chosen[challenger].since < length => return None,
            None => (self.chosen[loser].role, Some(self.chosen[loser].link)),
        };
        (self.chosen[challenger].role, self.chosen[challenger].has_won) = (role, loser.is_some());
        loser
    }

    /// A choice that would now be made much better.
    fn outgrown(&self, context: &Context, outlook: &Outlook) -> Option<LinkId> {
        let with_place =
            self.candidates(context.now, outlook).filter(|(_, peer)| knob!("pen", 0) > 0.0 || has_place(peer, context.config.listens));
        let nearest = with_place
            .filter(|(link, _)| !self.passed_over.contains_key(link))
            .map(|it| it.1.round_trip().smoothed() + penalty(it.1, context.config.listens))
            .min()?;
        let tol = Duration::from_millis(knob!("tol", 9999) as u64);
        let is_outgrown = |choice: &&Choice| match choice.role {
            _ if choice.has_won && context.now - choice.since < VERDICT_LIFE => false,
            Role::Near => outlook.links.get(choice.link).is_some_and(|it| distance(it).max(it.round_trip().smoothed().saturating_sub(tol)) > nearest * 3 / 2 + NEARER_BY),
            Role::Random if outlook.links.get(choice.link).is_some_and(|it| it.round_trip().smoothed().saturating_sub(tol) > distance(it).max(nearest) * 3 / 2 + NEARER_BY) => true,
            Role::Random => outlook.links.outbound_count() >= 2 * choice.drawn_among,
            Role::Trial => false,
        };
        let is_calm = self.chosen.len() == self.wanted.len() && !outlook.is_lagging;
        self.chosen.iter().filter(|_| is_calm).find(is_outgrown).map(|choice| choice.link)
    }

    /// Of some peers, the one that has mended most of the gap, if that is large enough to doubt the flood for.
    pub fn supplier(&self, now: Instant, rate: f64, is_among: impl Fn(LinkId) -> bool) -> Option<LinkId> {
        let best = self.gaps.iter().filter(|(link, _)| is_among(**link)).max_by_key(|(_, gap)| gap.count(now) as u64);
        let gap: f64 = self.gaps.values().map(|gap| gap.per_second(now)).sum();
        best.filter(|_| gap > 2.0 + GAP_SHARE * rate).map(|(&link, _)| link)
    }

    fn next_choice(&self, context: &mut Context, outlook: &Outlook) -> Option<(Role, LinkId)> {
        let (now, listens) = (context.now, context.config.listens);
        let supplier = self.supplier(now, outlook.rate, |link| self.is_eligible(link, outlook));
        let may_try = self.chosen.len() == self.wanted.len() && !self.wanted.is_empty();
        let is_in_doubt = supplier.is_some() || outlook.is_lagging && now - self.changed_at > TRIAL;
        let role = self.vacancy().or((may_try && is_in_doubt).then_some(Role::Trial))?;
        // Of peers that are full, the least full, and a peer that was passed over only if there is no other.
        let fullness = |peer: &Peer| peer.report.filter(|_| !has_place(peer, listens)).map(|it| it.places_taken);
        let rank = |&(link, peer): &(LinkId, &Peer)| (self.passed_over.get(&link).copied(), fullness(peer).filter(|_| knob!("pen", 0) == 0.0 || role == Role::Random));
        let best = self.candidates(now, outlook).map(|it| rank(&it)).min();
        let best =
            best.filter(|best| best.0.is_none() || self.chosen.is_empty() && now - self.changed_at > ANSWERED_WITHIN);
        let equals = self.candidates(now, outlook).filter(|it| Some(rank(it)) == best);
        let choice = match role {
            Role::Random => {
                let mut all: Vec<_> = outlook.links.outbound().map(|it| distance(it.1)).collect();
                all.sort_unstable();
                let at = |q: f64| all.get(((all.len() as f64 * q) as usize).min(all.len().saturating_sub(1))).copied().unwrap_or_default();
                let (lo, hi) = (at(knob!("lo", 0)), at(knob!("hi", 1)));
                equals.filter(|it| (lo..=hi).contains(&distance(it.1))).choose(&mut context.random)
            }
            Role::Near | Role::Trial => equals.min_by_key(|(_, peer)| distance(peer) + penalty(peer, listens)),
        };
        Some((role, supplier.or(choice.map(|(link, _)| link))?))
    }

    fn vacancy(&self) -> Option<Role> {
        let is_short = |role: &Role| {
            self.chosen.iter().filter(|it| it.role == *role).count()
                < self.wanted.iter().filter(|it| *it == role).count()
        };
        self.wanted.iter().copied().find(is_short)
    }

    fn candidates<'a>(&self, now: Instant, outlook: &Outlook<'a>) -> impl Iterator<Item = (LinkId, &'a Peer)> {
        let has_just_answered = move |(_, peer): &(LinkId, &Peer)| now - peer.answered_at <= ANSWERED_WITHIN;
        outlook.links.outbound().filter(has_just_answered).filter(|(link, _)| self.is_eligible(*link, outlook))
    }

    fn is_eligible(&self, link: LinkId, Outlook { links, subscribers, .. }: &Outlook) -> bool {
        let Some(peer) = links.get(link).filter(|peer| peer.is_outbound() && !self.contains(link)) else {
            return false;
        };
        let is_neighbour = subscribers.iter().any(|&it| links.get(it).is_some_and(|it| it.link.key == peer.link.key));
        !is_neighbour && peer.report.is_some_and(|report| report.places_taken != Report::NO_PLACES)
    }
}

/// Less than this is not worth a change, however it compares.
const NEARER_BY: Duration = Duration::from_millis(20);

fn distance(peer: &Peer) -> Duration {
    peer.round_trip().least()
}

fn penalty(peer: &Peer, listens: bool) -> Duration {
    let excess = peer.report.map_or(0, |it| (u32::from(it.places_taken) + u32::from(places_for(listens))).saturating_sub(PLACES.into()));
    Duration::from_millis(knob!("pen", 0) as u64) * excess
}

fn has_place(peer: &Peer, listens: bool) -> bool {
    peer.report.is_some_and(|report| report.places_taken <= PLACES - places_for(listens))
}

#[cfg(test)]
mod tests;
