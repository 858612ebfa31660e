//! Answering the checks of peers, within a budget of processor time. Nothing is kept from one question to the next.

use std::collections::BTreeMap;

use super::naming::ID_SIZE;
use super::{Checks, Node};
use crate::context::work::price;
use crate::holdings::{Holdings, STUFFED_FROM, subset};
use crate::pull::responder;
use crate::reconcile;
use crate::wire::{Check, Describe, Described, Outcome, ParityQuery, Parts, Pull, Statement};
use crate::{Instant, LinkId, Pool, Salt, SliceRange};

/// How many of the IDs that it is waiting for a node tells a peer that is about to give a digest. Any more are told as counts.
const MISSING_TOLD_MAX: usize = 8;
/// About what a part of a range takes in an answer.
const PART_SIZE: usize = 7;

impl Checks {
    pub(super) fn answer_describe(
        &mut self,
        node: &mut Node<impl Pool>,
        (link, salt): (LinkId, &Salt),
        Describe { missing_in, parity, queries }: Describe,
        mut room: usize,
    ) -> Described {
        let (now, mut answer, mut parts_left) = (node.context.now, Described::default(), Parts::ALL_MAX / 4);
        if let Some(range) = missing_in.filter(|_| self.work.allows(link, now)) {
            answer = self.missing_in(node, range, room);
            self.work.charge(link, now, price::RANGE * node.links.iter().count() as u64);
        }
        let (holdings, zones) = (&mut *node.holdings, node.zones);
        if let Some(query) = parity.filter(|it| (it.groups - 1) * size_of::<u128>() <= room) {
            answer.parities = self.paid(now, link, holdings, |it| subset::parities(it, query).ok()).unwrap_or_default();
        }
        for (query, hash) in queries {
            holdings.asked_from(query.range.start);
            let parts = self.paid(now, link, holdings, |holdings| {
                parts_left = parts_left.checked_sub(query.answers())?;
                reconcile::describe(holdings, (zones, salt), (query, Some(hash)), &mut 0).ok()
            });
            let parts = parts.filter(|it| *it == Parts::Same || room > 0).unwrap_or(Parts::Refused);
            room = room.saturating_sub(if parts == Parts::Same { 0 } else { PART_SIZE * query.answers() });
            answer.parts.push(parts);
        }
        while answer.parts.pop_if(|it| *it == Parts::Refused).is_some() {}
        answer
    }

    /// Only a node that rests gives one. Its peer asks again after a refusal.
    pub(super) fn answer_restate(
        &mut self,
        node: &mut Node<impl Pool>,
        link: LinkId,
        query: ParityQuery,
        room: usize,
    ) -> Option<Statement> {
        (node.links.rest.is_on && (query.groups - 1) * size_of::<u128>() <= room).then_some(())?;
        self.paid(node.context.now, link, node.holdings, |it| super::state_all(it, query))
    }

    /// What the node knows at first hand to exist and lacks, in about so many bytes. A stranger's word goes no further.
    fn missing_in(&self, node: &mut Node<impl Pool>, range: SliceRange, room: usize) -> Described {
        let (now, Node { holdings, pulls, standing, .. }) = (node.context.now, node);
        let is_heeded = |link| self.naming.is_linked(link) && !standing.is_stranger(now, link);
        let mut missing = Vec::from_iter(holdings.named.to_tell(range, is_heeded));
        let untold = missing.split_off(missing.len().min(MISSING_TOLD_MAX).min(1 + room / ID_SIZE));
        missing.sort_unstable();
        let mut claimed = BTreeMap::new();
        untold.iter().for_each(|id| *claimed.entry(id.slice()).or_insert_with(|| holdings.pool.count(id.slice())) += 1);
        missing.iter().for_each(|id| _ = claimed.entry(id.slice()).and_modify(|count| *count += 1));
        for (link, slice, count) in self.naming.due(now, range, is_heeded) {
            if pulls.has_claim(link, slice) && holdings.pool.count(slice) < count {
                claimed.entry(slice).and_modify(|it| *it = count.max(*it)).or_insert(count);
            }
        }
        let (mut claimed, most) = (Vec::from_iter(claimed), (room / PART_SIZE).clamp(MISSING_TOLD_MAX, Check::IDS_MAX));
        if claimed.len() > most {
            claimed.truncate(most);
            claimed[most - 1].1 = Described::CUT_SHORT;
        }
        Described { missing, claimed, ..Described::default() }
    }

    /// What a pull would bring last goes first: the newest slices, and in each what was admitted last.
    pub(super) fn answer_name(&mut self, node: &mut Node<impl Pool>, link: LinkId, pull: &Pull, room: usize) -> Check {
        let limit = (pull.limit as usize).min(Check::IDS_MAX).min(room.div_ceil(ID_SIZE));
        if limit == 0 {
            return Check::Named(Vec::new(), Vec::new());
        }
        let (mut outcomes, mut ids) = (vec![Outcome::Truncated; pull.slices.len()], Vec::new());
        for (held, outcome) in pull.slices.iter().zip(&mut outcomes).rev() {
            let room @ 1.. = limit - ids.len() else { break };
            let lacking = |it: &mut _| responder::lacking(it, &pull.salt, held, STUFFED_FROM as usize).ok();
            *outcome = match self.paid(node.context.now, link, node.holdings, lacking) {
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
        work: impl FnOnce(&mut Holdings<P>) -> Option<T>,
    ) -> Option<T> {
        self.work.allows(link, now).then_some(())?;
        holdings.limit_work(self.work.budget(link, now));
        let outcome = work(holdings);
        self.work.charge(link, now, holdings.take_work());
        outcome
    }
}
