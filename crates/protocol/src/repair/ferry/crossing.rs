//! Bringing one peer, the *taker*, what another, the *giver*, has more. Then they change places.
//!
//! 1. Both are surveyed under one salt, and what differs is split until it is slices.
//! 2. The taker is invited to order those. If an order brings nothing, the giver may only be behind, so the slices in which
//!    it has fewer are dropped. Whatever is new in them is the giver's surplus once it has had the crossing back.
//!    A giver that is full, or of an older release, has none. So all its slices that differ are ordered.
//! 3. The order is a pull, which goes to the giver. Its answer, the *load*, goes to the taker. That is repeated.
//!
//! What takes more than one crossing is kept in the [route](super::route).

use rand::seq::IteratorRandom;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::{Slice, Transaction};

use super::load::{self, Load};
use super::route::Route;
use crate::context::{Context, Violation};
use crate::uploads::Class;
use crate::wire::{Description, Outcome, Parts, Pull, Query, Reason};
use crate::{Instant, LinkId, Salt};

/// On each level so many of the oldest parts that differ are followed, since parents have to go first. As many are drawn
/// from the rest, so that no difference can hide behind others. A crossing that goes one way leaves the rest to the next.
const FOLLOWED: usize = 16;
pub(super) const QUERIES_MAX: usize = 2 * FOLLOWED;
pub(super) const INVITED_MAX: usize = 64;
/// Loads grow while they come this promptly, beyond a round trip to each end.
const PROMPT_WITHIN: Duration = Duration::from_secs(1);
/// Neither peer can keep the other waiting for longer than the first, and no load is begun after the second.
pub(super) const ANSWER_TIME: Duration = Duration::from_secs(5);
const LOADING_TIME: Duration = Duration::from_secs(4);
/// Loads are given more time by the length of the way, up to this.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(1500);

/// What the ferry is to do next.
pub(super) enum Step {
    Wait,
    Survey(Salt, Vec<Query>),
    Invite(Vec<Slice>),
    Fetch(Pull),
    End,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    BothWays,
    /// The giver is of an older release. It answers under its link's own salt, and cannot take anything back.
    Older,
    /// Nor can this one, which is the full node at this depth of a row.
    Stop(u8),
}

pub(super) struct Crossing {
    /// The giver and the taker.
    ends: [LinkId; 2],
    /// Where the crossing back begins, unless this is that.
    zones_back: Vec<Query>,
    pub kind: Kind,
    salt: Salt,
    asked_at: Instant,
    /// It goes through other full nodes.
    is_extended: bool,
    /// What the last survey took, which is the longer of the round trips to the two ends.
    round_trip: Duration,
    queries: Vec<Query>,
    answers: [Option<Vec<Parts>>; 2],
    /// Where the first part begins that differs and has not been followed.
    passed_over: Option<Slice>,
    /// Those that are still to be ordered, each with how many the giver and the taker had there.
    slices: BTreeMap<Slice, [u64; 2]>,
    /// The load is the next part of this one, in the giver's own order.
    walking: Option<Slice>,
    loads_until: Instant,
    /// The next invitation waits for the cap on uploads.
    is_held_back: bool,
    load: Load,
}

impl Crossing {
    pub fn begin(
        context: &mut Context,
        ends: [LinkId; 2],
        kind: Kind,
        zones: Vec<Query>,
        is_extended: bool,
    ) -> (Self, Step) {
        let (queries, answers, slices, loads_until, is_held_back) = Default::default();
        let (salt, asked_at, load) = (context.new_salt(), context.now, Load::new());
        let mut crossing = Self {
            ends,
            zones_back: if kind == Kind::BothWays { zones.clone() } else { Vec::new() },
            kind,
            salt,
            asked_at,
            is_extended,
            round_trip: Duration::ZERO,
            queries,
            answers,
            passed_over: None,
            slices,
            walking: None,
            loads_until,
            is_held_back,
            load,
        };
        let step = if zones.is_empty() { Step::End } else { crossing.survey(context.now, zones) };
        (crossing, step)
    }

    pub fn surveyed(
        &mut self,
        context: &mut Context,
        route: &mut Route,
        link: LinkId,
        parts: Vec<Parts>,
    ) -> Result<Step, Violation> {
        check_fit(&self.queries, &parts)?;
        self.answers[usize::from(link == self.taker())] = Some(parts);
        let [Some(givers), Some(takers)] = &self.answers else { return Ok(Step::Wait) };
        if self.kind != Kind::BothWays && [givers, takers].iter().any(|it| it.iter().all(|it| *it == Parts::Refused)) {
            return Ok(Step::End);
        }
        if givers == takers {
            // The crossing back would find no more.
            self.zones_back.retain(|zone| !self.queries.contains(zone));
        }
        let (mut parts, mut newest) = (Vec::new(), None);
        for (query, answers) in self.queries.iter().zip(givers.iter().zip(takers)) {
            match answers {
                (Parts::Ranges(givers), Parts::Ranges(takers)) => {
                    let each = query.parts().zip(givers.iter().zip(takers));
                    for (range, (giver, taker)) in each.filter(|(_, (giver, _))| giver.count > 0) {
                        let differs = giver.count != taker.count || self.kind != Kind::Older && giver != taker;
                        parts.extend(differs.then_some(Query { range, ..*query }));
                        newest = Some(Query { range, ..*query });
                    }
                }
                (Parts::Slices(givers), Parts::Slices(takers)) => {
                    let each = query.range.slices().zip(givers.iter().zip(takers));
                    let differing =
                        each.filter(|&(slice, (giver, taker))| route.compare(context.now, slice, giver, taker));
                    self.slices.extend(
                        differing.map(|(slice, (giver, taker))| (slice, [giver.whole.count, taker.whole.count])),
                    );
                }
                _ => {}
            }
        }
        // Counts may be equal by chance. One that is cut off shows it where it has last gained.
        let parts = self.follow(context, parts, newest.filter(|_| self.kind == Kind::Older));
        self.round_trip = ROUND_TRIP_MAX.min(context.now - self.asked_at);
        self.loads_until =
            context.now + LOADING_TIME + if self.is_extended { 4 * self.round_trip } else { Duration::ZERO };
        if !parts.is_empty() {
            return Ok(self.survey(context.now, parts));
        }
        route.surveyed(context.now);
        Ok(self.invite(context, route))
    }

    /// Chooses which of the parts that differ are surveyed next, beside one that is `wanted` anyway.
    fn follow(&mut self, context: &mut Context, mut parts: Vec<Query>, wanted: Option<Query>) -> Vec<Query> {
        parts.retain(|&part| Some(part) != wanted);
        if self.kind == Kind::BothWays {
            let rest = parts.split_off(parts.len().min(FOLLOWED));
            parts.extend(rest.into_iter().choose_multiple(&mut context.random, FOLLOWED));
        } else if let Some(next) = parts.get(QUERIES_MAX - 1).map(|part| part.range.start) {
            self.passed_over = self.passed_over.into_iter().chain([next]).min();
            parts.truncate(QUERIES_MAX - 1);
        }
        parts.extend(wanted);
        parts.sort_unstable_by_key(|query| query.range);
        parts
    }

    /// `can_walk` says whether the giver can send a slice in its own order.
    pub fn ordered(&mut self, context: &mut Context, route: &mut Route, mut order: Pull, can_walk: bool) -> Step {
        if load::is_walk(&order) || !order.slices.iter().all(|held| self.slices.contains_key(&held.slice)) {
            return self.turn_back(context);
        }
        let paged = load::first_if_paged(&order).filter(|_| can_walk);
        let place = paged.and_then(|slice| route.place(context.now, slice, self.slices[&slice]));
        (self.walking, self.load.limit) = (paged.filter(|_| place.is_some()), route.limit);
        order.slices.truncate(if place.is_some() { 1 } else { usize::MAX });
        let Some(mut pull) = self.load.begin(context, order) else { return self.turn_back(context) };
        if let Some(place) = place {
            pull.slices[0].description = Description::First(place);
        }
        Step::Fetch(pull)
    }

    pub fn load(&mut self, context: &mut Context, bodies: Vec<Transaction>) {
        self.load.carry(context, (self.taker(), Reason::Ferried), bodies);
    }

    pub fn loaded(&mut self, context: &mut Context, route: &mut Route, outcomes: &[Outcome]) -> Step {
        let order = self.load.end(context.now - self.asked_at <= PROMPT_WITHIN + 2 * self.round_trip);
        let (is_empty, has_overflowed) = (self.load.is_empty(), self.load.has_overflowed);
        (route.limit, route.idle) = (self.load.limit, 0);
        if let Some(slice) = self.walking.take() {
            if self.is_extended && outcomes == [Outcome::Refused] {
                route.refused(slice);
            }
            route.walked(context.now, slice, self.load.passed, outcomes == [Outcome::Done] && !has_overflowed);
        }
        // A giver that cuts a load short without sending anything would otherwise have order after order made for it.
        let has_more = |at| !is_empty && (has_overflowed || outcomes.get(at) == Some(&Outcome::Truncated));
        let ordered = order.into_iter().flat_map(|order| order.slices).enumerate();
        let done = ordered.filter(|&(at, _)| !has_more(at)).filter_map(|(_, held)| self.slices.remove(&held.slice));
        let unequal = done.filter(|[giver, taker]| giver != taker).count();
        match self.kind {
            Kind::BothWays if is_empty => self.slices.retain(|_, [giver, taker]| giver >= taker),
            // So its equal counts are no chance.
            Kind::Older if is_empty && unequal == 0 => self.slices.retain(|_, [giver, taker]| giver != taker),
            _ => {}
        }
        self.invite(context, route)
    }

    pub fn tick(&mut self, context: &mut Context, route: &mut Route) -> Step {
        match self.is_held_back {
            true => self.invite(context, route),
            false if context.now - self.asked_at > ANSWER_TIME => Step::End,
            false => Step::Wait,
        }
    }

    pub fn involves(&self, link: LinkId) -> bool {
        self.ends.contains(&link)
    }

    pub fn giver(&self) -> LinkId {
        self.ends[0]
    }

    pub fn taker(&self) -> LinkId {
        self.ends[1]
    }

    fn survey(&mut self, now: Instant, queries: Vec<Query>) -> Step {
        (self.queries, self.answers, self.asked_at) = (queries, Default::default(), now);
        Step::Survey(self.salt, self.queries.clone())
    }

    fn invite(&mut self, context: &mut Context, route: &mut Route) -> Step {
        if self.kind != Kind::BothWays {
            route.resumes_at = self.slices.keys().next().copied().into_iter().chain(self.passed_over).min();
        }
        if self.slices.is_empty() || context.now >= self.loads_until {
            return self.turn_back(context);
        }
        (self.asked_at, self.is_held_back) = (context.now, !context.may_upload(Class::Repair));
        if self.is_held_back {
            return Step::Wait;
        }
        Step::Invite(self.slices.keys().copied().take(INVITED_MAX).collect())
    }

    fn turn_back(&mut self, context: &mut Context) -> Step {
        let (ends, zones) = ([self.taker(), self.giver()], std::mem::take(&mut self.zones_back));
        let (back, step) = Self::begin(context, ends, self.kind, zones, self.is_extended);
        *self = Self { zones_back: Vec::new(), ..back };
        step
    }
}

pub(super) fn check_fit(queries: &[Query], parts: &[Parts]) -> Result<(), Violation> {
    let all_fit = parts.len() == queries.len() && queries.iter().zip(parts).all(|(query, it)| fits(query, it));
    all_fit.then_some(()).ok_or(Violation("an answer that does not fit its question"))
}

fn fits(query: &Query, parts: &Parts) -> bool {
    match parts {
        Parts::Refused => true,
        Parts::Slices(slices) => query.is_narrow() && slices.len() as u64 == query.range.width(),
        Parts::Ranges(ranges) => !query.is_narrow() && ranges.len() == query.parts().len(),
        Parts::Same | Parts::Counts(_) => false,
    }
}
