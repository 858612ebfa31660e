//! What the [marks](crate::reconcile::MarkMeter) of a link's two ends, and the [seats](crate::reconcile::Seats), allow on it.

use std::cmp::Reverse;
use std::time::Duration;

use super::starting::Stage;
use super::{Parties, Repair};
use crate::context::Context;
use crate::links::Links;
use crate::reconcile::{Difference, Findings, Reconciler, Scope, Seats, Turn, Zones};
use crate::wire::{Features, Mark, Query};
use crate::{Instant, LinkId, Message, Pool, SliceRange};

/// A mark moves between two probes, and clocks differ a little.
const SLACK: Duration = Duration::from_millis(500);

impl Repair {
    /// Whether either end of a link is stopping. It has only seconds for its handover, so nothing holds that up.
    fn is_urgent(&self, link: LinkId) -> bool {
        self.handover.has_begun() || self.readiness.is_leaving(link)
    }

    /// The zones below the node's own mark.
    pub(super) fn own_zones(&self) -> Zones {
        Zones { lag: self.mark.own_lag(), ..self.zones }
    }

    /// The node's own and a peer's, each if it counts on their link.
    pub(super) fn lags(&self, links: &Links, link: LinkId) -> [Option<Duration>; 2] {
        let lags = links.get(link).map(|peer| self.mark.lags(peer.mark));
        lags.filter(|it| *it != [None; 2] && !self.is_urgent(link)).unwrap_or_default()
    }

    /// The zones below the marks of both ends.
    pub(super) fn zones_of(&self, links: &Links, link: LinkId) -> Zones {
        Zones { lag: self.lags(links, link).into_iter().flatten().max().unwrap_or_default(), ..self.zones }
    }

    fn needs_seat(&self, links: &Links, link: LinkId) -> bool {
        let [own, theirs] = self.lags(links, link);
        let is_own_need = match self.stage {
            Stage::Usual => own.is_some() && links.get(link).is_some_and(|it| !it.is_outbound()),
            Stage::BacklogFirst => !self.is_urgent(link),
            Stage::Covering => false,
        };
        !link.is_circuit() && (theirs.is_some() || is_own_need)
    }

    pub(super) fn seats_of(&mut self, links: &Links, link: LinkId) -> &mut Seats {
        &mut self.seats[usize::from(links.get(link).is_some_and(|it| it.is_outbound()))]
    }

    pub(super) fn lacks_seat(&self, links: &Links, link: LinkId) -> bool {
        self.needs_seat(links, link) && !self.seats.iter().any(|it| it.has(link))
    }

    fn has_work(&self, link: LinkId) -> bool {
        self.reconcilers.get(&link).is_some_and(|it| self.has_work_by(link, it))
    }

    fn has_work_by(&self, link: LinkId, reconciler: &Reconciler) -> bool {
        !reconciler.is_at_rest() || self.pulls.claims_of(link) > 0
    }

    /// Has a link that has found something take a seat if it needs one, or else forget that.
    pub(super) fn seat_or_drop(&mut self, now: Instant, links: &Links, link: LinkId) {
        if self.lacks_seat(links, link) && self.has_work(link) && !self.seats_of(links, link).take(now, link) {
            self.reconcilers.entry(link).and_modify(Reconciler::forget);
            if self.pulls.forget(link) {
                self.seats_of(links, link).wait(now, link, Turn::Probe(Scope::All));
            }
        }
    }

    /// Frees seats, and gives them to the links that wait. Returns the links that have something to split or pull.
    pub(super) fn review_seats(&mut self, parties: &mut Parties<impl Pool>) -> Vec<LinkId> {
        let (now, mut seats) = (parties.context.now, std::mem::take(&mut self.seats));
        let is_asked =
            |link| self.reconcilers.get(&link).is_some_and(Reconciler::is_asking) || self.pulls.has_open(link);
        let is_in_use = |link| self.needs_seat(parties.links, link) && (self.has_work(link) || is_asked(link));
        seats.iter_mut().for_each(|it| it.review(now, is_in_use));
        self.seats = seats;
        let mut busy = Vec::from_iter(
            self.reconcilers.iter().filter_map(|(&link, it)| self.has_work_by(link, it).then_some(link)),
        );
        let mut unseated = Vec::from_iter(busy.iter().copied().filter(|&link| self.lacks_seat(parties.links, link)));
        unseated.sort_by_cached_key(|&link| Reverse(parties.links.get(link).map(|peer| peer.repair.earned(now))));
        unseated.into_iter().for_each(|link| self.seat_or_drop(now, parties.links, link));
        for side in 0..self.seats.len() {
            while let Some((link, turn)) =
                self.seats[side].next(now, |link| self.reconcilers.get(&link).is_some_and(|it| !it.is_busy()))
            {
                match turn {
                    Turn::Probe(scope) => self.probe(parties, link, scope),
                    Turn::Pass => self.begin_pass(parties, link),
                }
                busy.extend(Some(link).filter(|link| !busy.contains(link)));
            }
        }
        busy
    }

    /// Tells a peer the node's mark if that has changed. It goes ahead of a probe or an echo, and so costs no packet.
    /// Only a probe says whether it `is_terse`.
    pub fn tell_mark(&self, context: &mut Context, links: &mut Links, link: LinkId, is_terse: Option<bool>) {
        if let Some(peer) = links.get_mut(link).filter(|it| it.features.has(Features::MARKS) && !link.is_circuit()) {
            let mark = Mark { is_terse: is_terse.unwrap_or(peer.told_mark.is_terse), ..self.mark.mark() };
            if std::mem::replace(&mut peer.told_mark, mark) != mark {
                context.send(link, Message::Mark(mark));
            }
        }
    }

    /// Whether the zones of a peer's probe that differ get only an outline: it has asked for that, or about what the flood is still
    /// bringing here.
    pub(super) fn answers_tersely(&self, links: &Links, link: LinkId, zones: &[(Query, Option<u32>)]) -> bool {
        let Some(peer) = links.get(link).filter(|it| it.features.has(Features::MARKS) && !link.is_circuit()) else {
            return false;
        };
        let start = Zones { lag: self.lags(links, link)[0].unwrap_or_default().saturating_sub(SLACK), ..self.zones }
            .live()
            .start;
        let unfinished = SliceRange { start, end: self.zones.live().start };
        let is_early = zones.iter().any(|(query, _)| query.range.within(unfinished).width() > 0);
        peer.mark.is_terse || is_early
    }

    /// Has a link wait for a seat if its outline calls for a closer look, and no longer if the two agree.
    pub(super) fn note_echo(&mut self, now: Instant, links: &Links, link: LinkId, echo: &Findings) {
        let scope = echo.scope.map_or(Scope::Ping, |it| it.min(Scope::All));
        if echo.is_outline
            && (settled(echo, self.zones_of(links, link)).any(Difference::is_surplus)
                || self.readiness.is_covering(link))
        {
            self.seats_of(links, link).wait(now, link, Turn::Probe(scope));
        } else if scope == Scope::All && echo.is_agreement() {
            self.seats_of(links, link).stop_waiting(link);
        }
    }
}

/// The wide parts that differ, but for those that the flood may explain. A mark may have moved since the question left.
pub(super) fn settled(found: &Findings, zones: Zones) -> impl Iterator<Item = &Difference> {
    let is_early = move |it: &Difference| found.is_outline && it.query.range.within(zones.live()).width() > 0;
    found.ranges.iter().filter(move |it| !it.may_be_in_flight && !is_early(it))
}
