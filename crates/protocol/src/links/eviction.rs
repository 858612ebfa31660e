//! Whom a full listener lets in, and who makes way.
//!
//! Refusing all newcomers would leave the slots for good to whoever came first, and admitting all would hand them to
//! whoever dials fastest. So there are three ways in, and none lets a crowded netgroup gain on a rarer one:
//!
//! - A peer that was lost to silence displaces the most junior one, which is how a partition heals.
//! - A newcomer displaces a peer from a netgroup that holds at least two more slots than its own.
//! - Every 10 s a stranger that insists displaces a peer that is neither senior nor useful. Otherwise, where slots are
//!   scarce, a node that restarts would find its own all taken, and never get in again.

use rand::seq::IteratorRandom;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Link;
use crate::context::Context;
use crate::types::address::Netgroup;
use crate::{Instant, LinkId, NodeKey};

const STRANGER_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Eviction {
    /// The inbound peers last lost to silence, as many as there are slots, with their seniority.
    missed: VecDeque<(NodeKey, Instant)>,
    stranger_welcome_at: Instant,
}

impl Eviction {
    pub fn miss(&mut self, link: &Link, slots: usize) {
        self.missed.push_front((link.key, link.seniority));
        self.missed.truncate(slots);
    }

    /// When a peer that has been missed was first linked. It is missed no longer.
    pub fn welcome_back(&mut self, key: NodeKey) -> Option<Instant> {
        let at = self.missed.iter().position(|&(missed, _)| missed == key)?;
        self.missed.remove(at).map(|(_, seniority)| seniority)
    }

    /// Which of the inbound peers makes way for a newcomer from this netgroup, if any does.
    pub fn choose(
        &mut self,
        context: &mut Context,
        mut inbound: Vec<(LinkId, &Link)>,
        netgroup: Netgroup,
        is_missed: bool,
        insists: bool,
    ) -> Option<LinkId> {
        let crowds = crowds(inbound.iter().map(|(_, link)| link.netgroup));
        let (own_crowd, crowd) = (crowds.get(&netgroup).copied().unwrap_or(0), |link: &Link| crowds[&link.netgroup]);
        inbound.sort_unstable_by_key(|&(id, link)| (link.seniority, id));
        let useful = most_useful(&inbound);
        let (junior_half, ranked) = (inbound.len().div_ceil(2), inbound.into_iter().enumerate());
        let fair = ranked.filter(|(_, (_, link))| link.netgroup == netgroup || crowd(link) > own_crowd);
        if is_missed {
            return fair.map(|(_, (id, _))| id).next_back();
        }
        let spare = fair.filter(|(_, (id, _))| !useful.contains(id));
        let crowding = spare.clone().filter(|(_, (_, link))| crowd(link) >= own_crowd + 2);
        if let Some((_, (id, _))) = crowding.max_by_key(|&(rank, (_, link))| (crowd(link), rank)) {
            return Some(id);
        }
        if !insists || context.now < self.stranger_welcome_at {
            return None;
        }
        let (_, (id, _)) = spare.filter(|&(rank, _)| rank >= junior_half).choose(&mut context.random)?;
        self.stranger_welcome_at = context.now + STRANGER_INTERVAL;
        Some(id)
    }
}

/// The peers, a quarter at most, that were last the first to bring a transaction.
fn most_useful(inbound: &[(LinkId, &Link)]) -> Vec<LinkId> {
    let mut useful: Vec<_> = inbound.iter().filter_map(|&(id, link)| Some((Reverse(link.supplied_at?), id))).collect();
    useful.sort_unstable();
    useful.into_iter().take(inbound.len() / 4).map(|(_, id)| id).collect()
}

/// How often each netgroup occurs.
pub(super) fn crowds(netgroups: impl Iterator<Item = Netgroup>) -> BTreeMap<Netgroup, usize> {
    let mut crowds = BTreeMap::new();
    netgroups.for_each(|netgroup| *crowds.entry(netgroup).or_default() += 1);
    crowds
}
