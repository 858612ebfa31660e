//! Asking a peer of the last release, which knows no questions, by a survey of each ID's slice.
//!
//! It has said "no" once its fingerprint is that of the node's own slice, or of a subset. Otherwise it is surveyed again, while the
//! flood and the repair bring what differs. It forwards nothing, so what it has last said of itself stands for its word.
//!
//! One that is full refuses, which is not a "no", and nothing gets past it. That may be all that shows it to be full, so one that is behind is surveyed
//! before a digest too.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::wave::Leg;
use super::{Denial, Node};
use crate::context::{Context, Violation};
use crate::holdings::is_subset;
use crate::links::Peer;
use crate::wire::{HalfId, Method, Parts, Query, Word};
use crate::{LinkId, Message, Pool, SliceRange};

const INTERVAL: Duration = Duration::from_millis(100);

/// Returns the slices that it has asked about.
pub(super) fn send(context: &mut Context, (link, peer): (LinkId, &Peer), ids: &[HalfId], leg: &mut Leg) -> Vec<Slice> {
    let mut slices = Vec::from_iter(ids.iter().map(surveyed_slice).filter(|slice| !leg.cleared.contains(slice)));
    slices.extend(ids.is_empty().then_some(Slice(0)));
    slices.dedup();
    slices.truncate(Query::MAX);
    let queries = slices.iter().map(|&slice| Query { range: SliceRange::of_slice(slice), method: Method::Sum });
    context.send(link, Message::Survey { salt: peer.salt, queries: queries.collect() });
    leg.sent(context.now);
    slices
}

/// No query reaches beyond the last slice, where no node holds anything.
fn surveyed_slice(id: &HalfId) -> Slice {
    id.slice.min(Slice(SliceRange::END_MAX.0 - 1))
}

impl Denial {
    /// Whether a peer has one of these to answer.
    pub fn awaits_survey(&self, link: LinkId) -> bool {
        self.peers.owes_survey(link)
    }

    pub fn surveyed(&mut self, node: &mut Node<impl Pool>, link: LinkId, parts: &[Parts]) -> Result<(), Violation> {
        if !self.peers.owes_survey(link) {
            return Err(Violation("an answer to no question"));
        }
        let (Some((number, slices)), Some(peer)) = (self.peers.surveyed(link), node.links.get(link)) else {
            return Ok(());
        };
        if parts.len() != slices.len() {
            return Err(Violation("an answer that does not fit its survey"));
        }
        let (now, Some(wave)) = (node.context.now, self.waves.get_mut(&number)) else { return Ok(()) };
        let Some(leg) = wave.legs.get_mut(&link).filter(|leg| leg.is_open()) else { return Ok(()) };
        let role = node.knowledge.role(now, link);
        (leg.due_at, leg.is_heard) = (Some(now), true);
        for (slice, part) in slices.into_iter().zip(parts) {
            let is_cleared = match part {
                Parts::Slices(theirs) if theirs.len() == 1 && self.work.allows(link, now) => {
                    let theirs = theirs[0].whole;
                    // An orphan may be the very one that is sought, and be dropped before the wave ends.
                    let admitted = node.holdings.pool.count(slice) as usize;
                    let is_held = |own: Vec<u64>| is_subset(theirs, &own[..admitted.min(own.len())]);
                    theirs.count == 0 || node.holdings.hashes(slice, &peer.salt).is_ok_and(is_held)
                }
                _ => {
                    leg.word = Some(Word::Unable);
                    break;
                }
            };
            self.work.charge(link, now, node.holdings.take_work());
            if is_cleared {
                leg.cleared.insert(slice);
            } else {
                leg.due_at = Some(now + INTERVAL);
            }
        }
        if wave.topic.ids().iter().all(|id| leg.cleared.contains(&surveyed_slice(id))) {
            leg.stand_in(role, &wave.topic);
        }
        self.send_legs(node, number);
        self.review(node, number);
        Ok(())
    }
}
