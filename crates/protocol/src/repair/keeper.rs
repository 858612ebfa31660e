//! The other end of a [handover](super::handover): promising a peer that is stopping to keep what this node holds.
//!
//! The promise is given only once all of that is synced, and never by a node that has begun to stop. So whoever has
//! given it will cover the same transactions in its own handover, with a peer that promises later still. However many
//! nodes stop together, their promises cannot go round in a circle: the last finds nobody, and warns.
//!
//! The peer may still be waiting for others, so the promise is retracted if damage is found. That cannot wait for the
//! news of what is lost, which a slow, full or failing disk may bring only when the peer has gone.
//!
//! Anyone may ask, so all who ask share one sync, and at most one begins in each tick.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::context::Context;
use crate::links::Links;
use crate::wire::{Features, HandoverStep};
use crate::{Instant, LinkId, Message, Pool};

/// Longer than a handover lasts. A peer that asks sooner after damage may have compared what has been lost since.
const DOUBT_AFTER_DAMAGE: Duration = Duration::from_secs(5);

/// Who has asked, and for which round of its handover.
type Askers = BTreeMap<LinkId, u64>;

#[derive(Default)]
pub(super) struct Keeper {
    /// They asked before the sync that is under way began.
    syncing: Option<Askers>,
    waiting: Askers,
    promised: BTreeSet<LinkId>,
    doubts_until: Instant,
}

impl Keeper {
    /// Returns whether the node still holds what the peer has seen it hold.
    pub fn asked(&mut self, now: Instant, link: LinkId, round: u64) -> bool {
        let is_held = now >= self.doubts_until;
        if is_held {
            self.waiting.insert(link, round);
        }
        is_held
    }

    pub fn damaged(&mut self, context: &mut Context, links: &Links) {
        self.doubts_until = context.now + DOUBT_AFTER_DAMAGE;
        self.askers().for_each(Askers::clear);
        self.retract(context, links);
    }

    fn retract(&mut self, context: &mut Context, links: &Links) {
        for link in std::mem::take(&mut self.promised) {
            if links.get(link).is_some_and(|peer| peer.features.has(Features::RETRACT)) {
                context.send(link, Message::Handover(HandoverStep::Retracted));
            }
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.askers().for_each(|askers| _ = askers.remove(&link));
        self.promised.remove(&link);
    }

    /// Gives the answers that are due.
    pub fn tick(&mut self, context: &mut Context, links: &Links, pool: &mut impl Pool, is_stopping: bool) {
        if !self.promised.is_empty() && !pool.is_sound() {
            self.retract(context, links);
        }
        if is_stopping {
            for (link, _) in self.askers().flat_map(std::mem::take) {
                context.send(link, Message::Handover(HandoverStep::Leaving));
            }
        }
        if self.syncing.take_if(|askers| askers.is_empty()).is_some() {
            pool.forsake_sync();
        }
        if self.syncing.is_none() && !self.waiting.is_empty() {
            self.syncing = Some(std::mem::take(&mut self.waiting));
        }
        for (link, round) in self.syncing.take_if(|_| pool.poll_sync()).unwrap_or_default() {
            context.send(link, Message::Handover(HandoverStep::Kept(round)));
            self.promised.insert(link);
        }
    }

    fn askers(&mut self) -> impl Iterator<Item = &mut Askers> {
        self.syncing.iter_mut().chain([&mut self.waiting])
    }
}
