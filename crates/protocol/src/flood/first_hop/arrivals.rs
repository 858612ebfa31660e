//! Which batches have no receipt, and yet are not waiting for the line.
//!
//! A receipt says that a peer has kept a batch. One that is full, hostile or out of room for orphans gives none, however fast
//! the line. But a link keeps its order, so an echo shows that all has arrived that the network had before the probe. And a
//! peer asks for the oldest first, so what it has passed over, or has not asked for on an idle link, it does not want.

use std::collections::BTreeMap;
use std::time::Duration;

use super::FirstHop;
use super::sent::{Role, Told};
use super::watch::is_witness;
use crate::flood::stream::QUIET_INTERVAL;
use crate::links::Links;
use crate::uploads::Uploads;
use crate::wire::Receipt;
use crate::{Instant, LinkId};

/// A receipt waits for others to share its frame, and then for a tick.
const RECEIPT_DELAY: Duration = QUIET_INTERVAL.saturating_add(Duration::from_millis(150));
/// A push overtakes what was only announced, but by no more than this if the peer wants that.
const OVERTAKES_BY: Duration = Duration::from_secs(3);
/// A stranger is seldom probed. What it has been sent is taken to have arrived if it still speaks so much later.
const UNPROBED_AFTER: Duration = Duration::from_secs(4);

impl FirstHop {
    /// The last of a batch has been handed to the network, for one peer.
    pub fn left(&mut self, now: Instant, link: LinkId, receipt: Receipt) {
        let Some(sent) = self.find(receipt).map(|at| &mut self.batches[at]) else { return };
        let Some(told) = sent.last_told(link) else { return };
        (told.left_at, told.is_open) = (Some(now), true);
        let told_at = told.at;
        if told.role == Role::Follower {
            self.followers.took(now, link);
            self.uplink.copied(now, sent.size);
        } else if !sent.is_confirmed() {
            let requeued = if sent.is_queued() { 0 } else { sent.size };
            sent.queued_at.get_or_insert(told_at);
            self.uplink.taken(now, requeued);
        }
    }

    pub(super) fn note_arrivals(&mut self, now: Instant, links: &Links, uploads: &Uploads) {
        let mut told = self.batches.iter().flat_map(|sent| &sent.told);
        let is_overdue = told.any(|told| told.is_open && now - told.at > RECEIPT_DELAY);
        let passed_at = if is_overdue { self.newest_taken() } else { BTreeMap::new() };
        let has_echoed = |link, since: Instant| {
            links.get(link).is_some_and(|peer| {
                peer.read_until - since > RECEIPT_DELAY
                    || peer.link.heard_at - since > UNPROBED_AFTER && !is_witness(links, peer)
            })
        };
        let is_idle = |link, at: Instant| uploads.idle_since(link).is_some_and(|it| has_echoed(link, it.max(at)));
        let is_passed = |told: &Told| passed_at.get(&told.link).is_some_and(|&at| at > told.at);
        let is_linked = |told: &&Told| links.get(told.link).is_some();
        let is_over = |told: &Told| match told.left_at {
            _ if !is_linked(&told) => true,
            Some(at) => has_echoed(told.link, at),
            None => is_idle(told.link, told.at) || is_passed(told),
        };
        for sent in &mut self.batches {
            sent.told.iter_mut().filter(|told| told.is_open && is_over(told)).for_each(|told| told.is_open = false);
            let Some(queued_at) = sent.queued_at.filter(|_| sent.told.iter().all(|told| !told.is_open)) else {
                continue;
            };
            // One that no peer knows of is waiting for room at a first hop.
            let hops = || self.hops.iter().map(|hop| hop.link).filter(|&link| links.get(link).is_some());
            let is_unwanted = || hops().next().is_some() && hops().all(|link| is_idle(link, sent.at));
            if sent.told.iter().any(|told| is_linked(&told)) || is_unwanted() {
                let left_at = sent.told.iter().filter(is_linked).filter_map(|told| told.left_at).min();
                self.uplink.arrived(now, sent.size, left_at.map(|at| at - queued_at));
                sent.queued_at = None;
            }
        }
    }

    /// For each peer, the time before which it has had its turn to ask for what it was told of.
    fn newest_taken(&self) -> BTreeMap<LinkId, Instant> {
        let mut newest = BTreeMap::new();
        let all = self.batches.iter().flat_map(|sent| &sent.told);
        for told in all.filter(|told| !told.is_open && told.left_at.is_some()) {
            let until = told.at - if told.role == Role::Pushed { OVERTAKES_BY } else { QUIET_INTERVAL };
            let at = newest.entry(told.link).or_insert(until);
            *at = until.max(*at);
        }
        newest
    }
}
