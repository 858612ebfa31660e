//! Bringing one peer, the *taker*, what another, the *giver*, has more. Then they change places.
//!
//! 1. Both are surveyed under one salt, and what differs is split until it is slices.
//! 2. The taker is invited to order those. If an order brings nothing, the giver may only be behind, so the slices in which
//!    it has fewer are dropped. Whatever is new in them is the giver's surplus once it has had the crossing back.
//!    A giver that is full has none. So all its slices that differ are ordered.
//! 3. The order is a pull, which goes to the giver. Its answer, the *load*, goes to the taker. That is repeated.
//!
//! What takes more than one crossing is kept in the [route](super::route).

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::{Slice, Transaction};

use super::load::{self, Load};
use super::route::Route;
use crate::context::{Context, Violation};
use crate::uploads::Class;
use crate::wire::{Description, Outcome, Parts, Pull, Query, Reason};
use crate::{Instant, LinkId, Salt};

/// So many of the parts that differ are followed on each level, and so many slices are invited at a time.
pub(super) const QUERIES_MAX: usize = 32;
const WIDE_QUERIES_MAX: usize = Parts::ALL_MAX / Query::SLICES_MAX as usize;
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
    /// The two change places, and are compared in these zones.
    TurnBack(Vec<Query>),
    End,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    BothWays,
    /// The giver is the full node at this depth of a row, and cannot take anything back.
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
    /// Its giver has a route in use, so it compares and carries as much at a time as messages allow.
    pub is_wide: bool,
    /// What the last survey took, which is the longer of the round trips to the two ends.
    round_trip: Duration,
    queries: Vec<Query>,
    answers: [Option<Vec<Parts>>; 2],
    /// The parts that differ and have not been followed. They are once the slices are done, if those brought something.
    later: Vec<Query>,
    has_carried: bool,
    /// Those that are still to be ordered, each with how many the giver and the taker had there.
    slices: BTreeMap<Slice, [u64; 2]>,
    /// The load is the next part of this one, in the giver's own order.
    walking: Option<Slice>,
    loads_until: Option<Instant>,
    /// The next invitation waits for the cap on uploads.
    is_held_back: bool,
    load: Load,
}

impl Crossing {
    pub fn new(
        context: &mut Context,
        ends: [LinkId; 2],
        kind: Kind,
        zones_back: Vec<Query>,
        is_extended: bool,
    ) -> Self {
        let (queries, answers, slices, loads_until, is_held_back) = Default::default();
        Self {
            ends,
            zones_back,
            kind,
            salt: context.new_salt(),
            asked_at: context.now,
            is_extended,
            is_wide: false,
            round_trip: Duration::ZERO,
            queries,
            answers,
            later: Vec::new(),
            has_carried: false,
            slices,
            walking: None,
            loads_until,
            is_held_back,
            load: Load::default(),
        }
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
        if givers == takers {
            // The crossing back would find no more.
            self.zones_back.retain(|zone| !self.queries.contains(zone));
        }
        let mut parts = Vec::new();
        for (query, answers) in self.queries.iter().zip(givers.iter().zip(takers)) {
            match answers {
                (Parts::Ranges(givers), Parts::Ranges(takers)) => {
                    let each = query.parts().zip(givers.iter().zip(takers));
                    let differing = each.filter(|(_, (giver, taker))| giver.count > 0 && giver != taker);
                    parts.extend(differing.map(|(range, _)| Query { range, ..*query }));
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
        // The next crossing asks first what was refused. What is refused even then must not hold up what is answered.
        let is_refused = |at: &usize| givers[*at] == Parts::Refused || takers[*at] == Parts::Refused;
        let answered = (0..self.queries.len()).find(|at| !is_refused(at)).unwrap_or(0);
        self.later.extend((answered..self.queries.len()).filter(is_refused).map(|at| self.queries[at]));
        let parts = self.follow(parts);
        self.round_trip = ROUND_TRIP_MAX.min(context.now - self.asked_at);
        if !parts.is_empty() {
            return Ok(self.survey(context.now, parts));
        }
        route.surveyed(context.now);
        let time = LOADING_TIME + if self.is_extended { 4 * self.round_trip } else { Duration::ZERO };
        self.loads_until.get_or_insert(context.now + time);
        Ok(self.invite(context, route))
    }

    /// Chooses which of the parts that differ are surveyed next. The oldest go first, since parents have to.
    fn follow(&mut self, mut parts: Vec<Query>) -> Vec<Query> {
        let most = if self.is_wide { WIDE_QUERIES_MAX } else { QUERIES_MAX };
        parts.sort_unstable_by_key(|query| query.range);
        self.later.extend(parts.drain(most.min(parts.len())..));
        parts
    }

    pub fn ordered(&mut self, context: &mut Context, route: &mut Route, mut order: Pull) -> Step {
        if load::is_walk(&order) || !order.slices.iter().all(|held| self.slices.contains_key(&held.slice)) {
            return self.turn_back();
        }
        // What the taker has passed over must not hold up the route, as the slices that are the flood's would for ever.
        let Some(last) = order.slices.last().map(|held| held.slice) else {
            (0..self.invited_max()).for_each(|_| _ = self.slices.pop_first());
            route.resumes_at = self.first_left();
            return self.turn_back();
        };
        self.slices.retain(|slice, _| *slice > last || order.slices.iter().any(|held| held.slice == *slice));
        let paged = load::first_if_paged(&order);
        let place = paged.and_then(|slice| route.place(context.now, slice, self.slices[&slice]));
        self.walking = paged.filter(|_| place.is_some());
        (self.load.capacity, self.load.is_wide) = (route.capacity, self.is_wide);
        order.slices.truncate(if place.is_some() { 1 } else { usize::MAX });
        let Some(mut pull) = self.load.begin(context, order) else { return self.turn_back() };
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
        route.loaded(context.now, self.load.capacity, is_empty);
        self.has_carried |= !is_empty;
        if let Some(slice) = self.walking.take() {
            route.walked(context.now, slice, self.load.passed, outcomes == [Outcome::Done] && !has_overflowed);
        }
        // A giver that cuts a load short without sending anything would otherwise have order after order made for it.
        if is_empty && outcomes.contains(&Outcome::Truncated) {
            route.rest(context.now);
        }
        let has_more = |at| !is_empty && (has_overflowed || outcomes.get(at) == Some(&Outcome::Truncated));
        let ordered = order.into_iter().flat_map(|order| order.slices).enumerate();
        ordered.filter(|&(at, _)| !has_more(at)).for_each(|(_, held)| _ = self.slices.remove(&held.slice));
        if self.kind == Kind::BothWays && is_empty {
            self.slices.retain(|_, [giver, taker]| giver >= taker);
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

    pub fn survey(&mut self, now: Instant, queries: Vec<Query>) -> Step {
        if queries.is_empty() {
            return self.turn_back();
        }
        (self.queries, self.answers, self.asked_at) = (queries, Default::default(), now);
        Step::Survey(self.salt, self.queries.clone())
    }

    fn invite(&mut self, context: &mut Context, route: &mut Route) -> Step {
        route.resumes_at = self.first_left();
        if self.loads_until.is_some_and(|until| context.now >= until) {
            return self.turn_back();
        }
        if self.slices.is_empty() {
            let later =
                if std::mem::take(&mut self.has_carried) { std::mem::take(&mut self.later) } else { Vec::new() };
            let parts = self.follow(later);
            return self.survey(context.now, parts);
        }
        (self.asked_at, self.is_held_back) = (context.now, !context.may_upload(Class::Repair));
        if self.is_held_back {
            return Step::Wait;
        }
        Step::Invite(self.slices.keys().copied().take(self.invited_max()).collect())
    }

    fn invited_max(&self) -> usize {
        if self.is_wide { Pull::SLICES_MAX } else { INVITED_MAX }
    }

    fn first_left(&self) -> Option<Slice> {
        self.slices.keys().next().copied().into_iter().chain(self.later.iter().map(|part| part.range.start)).min()
    }

    fn turn_back(&mut self) -> Step {
        if self.zones_back.is_empty() { Step::End } else { Step::TurnBack(std::mem::take(&mut self.zones_back)) }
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
