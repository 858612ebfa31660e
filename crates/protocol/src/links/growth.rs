//! How many of its outbound slots a node uses after a restart: a few at first, and more as processors allow, as in TCP's slow start.
//!
//! A listener's work for a link grows with how much the two ends differ. When a whole network starts under load, all differ, and
//! that work on a hundred links leaves no time to move a payment.
//!
//! 1. The slots open within a second, unless the node meets *strain*. It then opens few, and fewer still while it has a backlog.
//! 2. It is strain if the node is short of processor time. While no outbound peer has caught up, it also is if half of those say that
//!    they are. Late answers alone are none.
//! 3. Some always open, so nobody can keep a node at its first few. It is not ready meanwhile: it has caught up only once it has
//!    dialled for all slots, so that rests on no fewer peers.
//!
//! Listeners wait only so long for their diallers. So a node that has a slot for each of its seeds, and finds no others, dials them at once.

use std::time::Duration;

use super::Links;
use crate::context::Context;
use crate::{DIAL_TIMEOUT, Instant};

/// Nodes that each have so many random links are one network.
const FIRST_SLOTS: usize = 4;
/// So few links are cheap however they differ.
const FEW: usize = 8;
/// In a common start, the first links take so long to show their cost.
const PROBATION: Duration = Duration::from_secs(2);
/// The slots that open in a second: as a rule, after strain in a common start, under strain, and beside a backlog too.
const RATES: [f64; 4] = [32.0, 4.0, 1.0, 0.25];
/// A node that has had no peer for two rounds of dials may be beyond a partition. Those that take longer than this fill no slot then.
const HANGS_FROM: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Growth {
    /// It has addresses from an earlier run. A new network's pools are empty, and its links are never cheaper than at first.
    pub is_restart: bool,
    /// Beyond the first.
    opened: f64,
    hanging: usize,
    ticked_at: Instant,
    first_peer_at: Option<Instant>,
    was_strained: bool,
    /// When it last left a slot closed for which it had an address.
    held_at: Option<Instant>,
}

/// What the rest of the node sees.
pub(crate) struct Strain {
    pub is_short_of_time: bool,
    pub has_backlog: bool,
    /// An outbound peer says that it has caught up.
    pub is_network_up: bool,
}

impl Growth {
    /// How many slots are open, if the node knows so many addresses.
    pub fn slots(&self, context: &Context, addresses: usize) -> usize {
        let (all, open) = (context.config.outbound, FIRST_SLOTS + self.opened as usize + self.hanging);
        let are_peers_fixed = !context.config.discovers && addresses <= all;
        if all.min(addresses) <= FEW || are_peers_fixed || !self.is_restart { all } else { open.min(all) }
    }
}

impl Links {
    pub fn open_slots(&mut self, context: &Context, Strain { is_short_of_time, has_backlog, is_network_up }: Strain) {
        let (now, all, addresses) = (context.now, context.config.outbound, self.dialer.book.len());
        if FIRST_SLOTS + self.dialer.growth.opened as usize >= all || !self.dialer.growth.is_restart {
            return;
        }
        let late = self.outbound().filter(|(_, peer)| peer.mark.is_firm).count();
        let is_strained = is_short_of_time || !is_network_up && 2 * late >= self.outbound_count().max(1);
        let (is_alone, hanging) = (self.peers.is_empty(), self.dialer.dials_from(now - HANGS_FROM));
        let it = &mut self.dialer.growth;
        it.hanging = if is_alone && now.since_start() > 2 * DIAL_TIMEOUT { hanging } else { 0 };
        it.first_peer_at = it.first_peer_at.or((!is_alone).then_some(now));
        it.was_strained = !is_network_up && (it.was_strained || is_strained);
        let elapsed = now - std::mem::replace(&mut it.ticked_at, now);
        if it.first_peer_at.is_some_and(|at| is_network_up || now - at >= PROBATION) {
            let stage = if is_strained { 2 + usize::from(has_backlog) } else { usize::from(it.was_strained) };
            it.opened += RATES[stage] * elapsed.as_secs_f64();
        }
        it.held_at = (it.slots(context, addresses) < all.min(addresses)).then_some(now).or(it.held_at);
    }

    /// When the node last had an address that it did not dial for want of an open slot.
    pub fn held_back_at(&self) -> Option<Instant> {
        self.dialer.growth.held_at
    }
}
