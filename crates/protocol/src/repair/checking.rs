//! Driving the [barrier](super::barrier) and the [naming](super::naming), and answering the same questions of peers.

use std::collections::BTreeMap;
use tidewire_transaction::{Slice, TransactionId};

use super::barrier::{self, Standing};
use super::naming::ID_SIZE;
use super::{Parties, Repair, responder};
use crate::context::work::price;
use crate::context::{Context, Violation};
use crate::denial::Knowledge;
use crate::holdings::{Holdings, STUFFED_FROM};
use crate::links::Peer;
use crate::readiness::Readiness;
use crate::reconcile::{self, Reconciler};
use crate::wire::{Check, Describe, Described, Features, Outcome, Parts, Pull, Query, SliceFingerprint};
use crate::{Instant, LinkId, Message, Pool, Salt, SliceRange, Ticket};

/// How many of the IDs and slices that it is waiting for a node tells a peer that is about to give a digest.
const MISSING_TOLD_MAX: usize = 8;
/// About what a part of a range takes in an answer.
const PART_SIZE: usize = 7;

struct Standings<'a> {
    readiness: &'a Readiness,
    reconcilers: &'a BTreeMap<LinkId, Reconciler>,
}

impl Standing for Standings<'_> {
    fn is_behind(&self, link: LinkId) -> bool {
        self.readiness.is_catching_up(link)
    }

    fn is_part_of_bypass(&self, link: LinkId) -> bool {
        self.readiness.is_part_of_bypass(link)
    }

    fn open_splits(&self, link: LinkId) -> usize {
        usize::from(self.reconcilers.get(&link).is_some_and(|it| !it.asked(false).is_empty()))
    }
}

impl Repair {
    /// Finds out whether the node holds all that its peers do with the stamps of each read.
    pub fn check(&mut self, parties: &mut Parties<impl Pool>, reads: Vec<(Ticket, SliceRange)>) {
        for (ticket, stamps) in reads {
            self.barrier.ask(parties.context.now, parties.holdings, ticket, stamps);
        }
        self.advance_barrier(parties);
    }

    /// The checks that have ended, each with whether it does.
    pub fn take_checked(&mut self) -> Vec<(Ticket, bool)> {
        std::mem::take(&mut self.barrier.decided)
    }

    /// A peer may have something in these slices that the node lacks.
    pub(super) fn name_later(&mut self, now: Instant, link: LinkId, claims: &[(Slice, SliceFingerprint)]) {
        for &(slice, theirs) in claims.iter().filter(|(_, theirs)| theirs.whole.count > 0) {
            let is_in_flight = theirs.is_in_flight || self.zones.live().contains(slice);
            self.naming.claimed(now, link, slice, SliceFingerprint { is_in_flight, ..theirs });
        }
    }

    pub(super) fn tick_checks(&mut self, parties: &mut Parties<impl Pool>) {
        parties.holdings.named.note_strangers(parties.context.now, |link| self.readiness.is_unknown(link));
        self.advance_barrier(parties);
        let links = Vec::from_iter(parties.links.iter().map(|(link, _)| link));
        // Those that come first could use up the ration, so that is another one each time.
        let (last, first) = links.split_at(parties.context.now.since_start().as_millis() as usize % links.len().max(1));
        first.iter().chain(last).for_each(|&link| self.ask_for_names(parties, link));
    }

    fn advance_barrier(&mut self, Parties { context, links, holdings }: &mut Parties<impl Pool>) {
        if !self.barrier.is_idle() {
            let standings = Standings { readiness: &self.readiness, reconcilers: &self.reconcilers };
            self.barrier.advance(context, (links, &standings), holdings, self.zones.live());
        }
    }

    fn ask_for_names(&mut self, Parties { context, links, holdings }: &mut Parties<impl Pool>, link: LinkId) {
        let Some(peer) = links.get(link).filter(|it| it.features.has(Features::CHECK)) else { return };
        let awaited = self.barrier.unnamed(link).collect();
        self.naming.ask(context, (link, peer), holdings, awaited, &self.pulls);
        // The ration bounds that.
        holdings.take_work();
    }

    /// A probe has just left, so that the snapshot will be right behind its echo.
    pub(super) fn ask_for_snapshot(&mut self, context: &mut Context, (link, peer): (LinkId, &Peer), queries: &[Query]) {
        let (live, clock_error) = (self.zones.live(), context.config.lifetime.max_clock_error_ms / Slice::MS);
        let oldest_late = Slice(live.start.0.saturating_sub(clock_error));
        let may_ask = peer.features.has(Features::CHECK) && self.snapshots.may_ask();
        if may_ask && let Some(start) = self.readiness.ask_for_snapshot(link, oldest_late) {
            // The echo that is on its way may have a wider part there.
            let parts = queries.iter().filter(|it| !it.is_narrow()).flat_map(Query::parts);
            let start = parts.filter(|it| it.contains(start)).fold(start, |_, part| part.start);
            context.send(link, Message::Check(Box::new(Check::TakeSnapshot(start))));
        }
    }

    /// Takes a peer's question or answer. The node has `room` for an answer of about so many bytes.
    pub fn receive_check(
        &mut self,
        parties: &mut Parties<impl Pool>,
        link: LinkId,
        check: Check,
        room: usize,
    ) -> Result<(), Violation> {
        let Parties { context, links, holdings } = parties;
        let (Some(peer), now) = (links.get(link), context.now) else { return Ok(()) };
        let answer = match check {
            Check::Describe(describe) => {
                Check::Described(self.answer_describe(now, (link, &peer.salt), holdings, describe, room))
            }
            Check::Name(pull) => self.answer_name(now, link, holdings, &pull, room),
            Check::TakeSnapshot(start) => {
                let is_sound = self.readiness.is_fit() && holdings.pool.in_doubt().is_none();
                let snapshot = is_sound
                    .then(|| self.snapshots.take(now, (holdings, self.zones.now_ms), &peer.salt, (start, room)));
                // Snapshots have a budget of their own.
                holdings.take_work();
                Check::Snapshot(snapshot.flatten())
            }
            Check::Snapshot(snapshot) => {
                snapshot.iter().for_each(|it| self.snapshots.received(it));
                let was_asked = self.readiness.take_snapshot(link, snapshot);
                return was_asked.then_some(()).ok_or(Violation("an answer to no question"));
            }
            Check::Described(described) => return self.described(parties, link, described),
            Check::Named(outcomes, ids) => return self.take_names(parties, link, &outcomes, &ids),
        };
        context.send(link, Message::Check(Box::new(answer)));
        Ok(())
    }

    /// Takes the answer to the barrier's question, which may have been a split.
    pub(super) fn described(
        &mut self,
        parties: &mut Parties<impl Pool>,
        link: LinkId,
        answer: Described,
    ) -> Result<(), Violation> {
        let Parties { context, links, holdings } = parties;
        let (Some(peer), now) = (links.get(link), context.now) else { return Ok(()) };
        let bytes = Message::Check(Box::new(Check::Described(answer.clone()))).encoded_size();
        let read = self.barrier.answered(now, (link, peer), holdings, (answer, bytes));
        holdings.take_work();
        // No name will tell what an older peer has there.
        if let slices = read?
            && !peer.features.has(Features::CHECK)
        {
            slices.into_iter().for_each(|slice| self.hurry_pull(now, holdings, link, (slice, 1)));
        }
        self.ask_for_names(parties, link);
        self.advance_barrier(parties);
        Ok(())
    }

    fn take_names(
        &mut self,
        parties: &mut Parties<impl Pool>,
        link: LinkId,
        outcomes: &[Outcome],
        ids: &[TransactionId],
    ) -> Result<(), Violation> {
        let Parties { context, links, holdings } = parties;
        let (Some(peer), now) = (links.get(link), context.now) else { return Ok(()) };
        let (asked_at, done) = self.naming.answered(now, (link, peer), holdings, (outcomes, ids))?;
        self.barrier.named(link, asked_at, &done);
        for ids in ids
            .chunk_by(|one, next| one.slice() == next.slice())
            .filter(|_| !self.barrier.is_idle())
            .collect::<Vec<_>>()
        {
            let lacking = holdings.named.within(SliceRange::of_slice(ids[0].slice())).count().min(ids.len());
            self.hurry_pull(now, holdings, link, (ids[0].slice(), lacking as u64));
            if self.is_left_to_the_flood(holdings, ids[0].slice()) && !holdings.is_full() {
                self.barrier.awaited.extend(ids.iter().filter(|id| holdings.named.contains(id)).map(|&id| (link, id)));
            }
        }
        self.ask_for_names(parties, link);
        self.advance_barrier(parties);
        Ok(())
    }

    /// The flood does not pass a node that only dials, so what it has not brought soon has to be fetched.
    pub fn take_awaited(&mut self) -> Vec<(LinkId, TransactionId)> {
        std::mem::take(&mut self.barrier.awaited)
    }

    fn is_left_to_the_flood(&self, holdings: &Holdings<impl Pool>, slice: Slice) -> bool {
        self.zones.live().contains(slice) || holdings.arrivals.in_flight(slice) > 0
    }

    /// A read waits for so many that a peer has in a slice, and the next sweep would be too late for it.
    fn hurry_pull(
        &mut self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        link: LinkId,
        (slice, count): (Slice, u64),
    ) {
        let is_coming = self.is_left_to_the_flood(holdings, slice) || self.pulls.has_claim(link, slice);
        if count > 0 && !is_coming && !holdings.is_full() {
            self.pulls.freed(now, holdings, link, (slice, count));
        }
    }

    fn answer_describe(
        &mut self,
        now: Instant,
        (link, salt): (LinkId, &Salt),
        holdings: &mut Holdings<impl Pool>,
        Describe { missing_in, parity, queries }: Describe,
        mut room: usize,
    ) -> Described {
        let (mut answer, mut parts_left) = (Described::default(), Parts::ALL_MAX / 4);
        if let Some(range) = missing_in.filter(|_| self.checks.allows(link, now)) {
            answer = self.missing_in(now, holdings, range, MISSING_TOLD_MAX.min(1 + room / ID_SIZE));
            self.checks.charge(link, now, price::RANGE * self.reconcilers.len() as u64);
        }
        if let Some(query) = parity.filter(|it| (it.groups - 1) * size_of::<u128>() <= room) {
            answer.parities =
                self.paid(now, link, holdings, |_, it| barrier::parities(it, query).ok()).unwrap_or_default();
        }
        for (query, hash) in queries {
            holdings.asked_from(query.range.start);
            let parts = self.paid(now, link, holdings, |repair, holdings| {
                parts_left = parts_left.checked_sub(barrier::parts_of(query).len())?;
                reconcile::describe(holdings, (repair.zones, salt), (query, Some(hash)), &mut 0).ok()
            });
            let parts = parts.filter(|it| *it == Parts::Same || room > 0).unwrap_or(Parts::Refused);
            room =
                room.saturating_sub(if parts == Parts::Same { 0 } else { PART_SIZE * barrier::parts_of(query).len() });
            answer.parts.push(parts);
        }
        while answer.parts.pop_if(|it| *it == Parts::Refused).is_some() {}
        answer
    }

    /// So many examples of what the node knows at first hand to exist and lacks. A stranger's word goes no further.
    fn missing_in(&self, now: Instant, holdings: &mut Holdings<impl Pool>, range: SliceRange, few: usize) -> Described {
        let is_heeded = |link| self.naming.is_linked(link) && !self.role(now, link).is_stranger;
        let mut missing = Vec::from_iter(holdings.named.to_tell(range, is_heeded).take(few));
        missing.sort_unstable();
        let mut claimed = BTreeMap::new();
        for (link, slice, count) in self.naming.due(now, range, few) {
            if holdings.pool.count(slice) < count && self.pulls.has_claim(link, slice) && is_heeded(link) {
                claimed.insert(slice, count);
            }
        }
        Described { missing, claimed: claimed.into_iter().take(few).collect(), ..Described::default() }
    }

    /// What a pull would bring last goes first: the newest slices, and in each what was admitted last.
    fn answer_name(
        &mut self,
        now: Instant,
        link: LinkId,
        holdings: &mut Holdings<impl Pool>,
        pull: &Pull,
        room: usize,
    ) -> Check {
        let limit = (pull.limit as usize).min(Check::IDS_MAX).min(room.div_ceil(ID_SIZE));
        if limit == 0 {
            return Check::Named(Vec::new(), Vec::new());
        }
        let (mut outcomes, mut ids) = (vec![Outcome::Truncated; pull.slices.len()], Vec::new());
        for (held, outcome) in pull.slices.iter().zip(&mut outcomes).rev() {
            let room @ 1.. = limit - ids.len() else { break };
            let lacking = |_: &Self, it: &mut _| responder::lacking(it, &pull.salt, held, STUFFED_FROM as usize).ok();
            *outcome = match self.paid(now, link, holdings, lacking) {
                Some(None) => Outcome::Undecodable,
                Some(Some(entries)) => {
                    ids.extend(entries.iter().rev().take(room).map(|entry| entry.id));
                    if entries.len() > room { Outcome::Truncated } else { Outcome::Done }
                }
                None => Outcome::Refused,
            };
        }
        ids.sort_unstable();
        Check::Named(outcomes, ids)
    }

    /// Does some work for a peer, if that can pay for it.
    fn paid<P: Pool, T>(
        &mut self,
        now: Instant,
        link: LinkId,
        holdings: &mut Holdings<P>,
        work: impl FnOnce(&Self, &mut Holdings<P>) -> Option<T>,
    ) -> Option<T> {
        self.checks.allows(link, now).then_some(())?;
        holdings.limit_work(self.checks.budget(link, now));
        let outcome = work(self, holdings);
        self.checks.charge(link, now, holdings.take_work());
        outcome
    }
}
