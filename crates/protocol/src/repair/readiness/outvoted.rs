//! Peers that said it was later, were outvoted, and have left.
//!
//! If they were right, the node has compared another part of history with them. Anyone can say so and leave, so that costs
//! nothing until the node's own clock is set forward. Then each may hold anything, until it is back.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Debt, Readiness};
use crate::{Instant, LinkId};

const PEERS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Outvoted {
    /// Oldest first.
    peers: VecDeque<Departure>,
}

struct Departure {
    debt: Debt,
    /// How far its clock was ahead of the node's.
    lead: Duration,
    /// When all that it held will have expired.
    lapses_at: Instant,
}

impl Readiness {
    /// A link is about to go down, to a peer whose clock is further ahead than clocks may differ.
    pub fn leaves_ahead(&mut self, link: LinkId, lead: Duration, lapses_at: Instant) {
        let Some(witness) = self.witnesses.get(&link).filter(|it| self.is_believed(it)) else { return };
        let (debt, peers) = (Debt::of_anything(witness), &mut self.outvoted.peers);
        peers.retain(|it| !it.debt.is_of(witness));
        if peers.len() == PEERS_MAX {
            peers.pop_front();
        }
        peers.push_back(Departure { debt, lead, lapses_at });
    }

    /// The wall clock has been set forward by so much. That bears out those to whose time it has come at least halfway.
    pub fn clock_set_forward(&mut self, now: Instant, step: Duration) {
        let peers = std::mem::take(&mut self.outvoted.peers).into_iter().filter(|it| now < it.lapses_at);
        let (right, others): (VecDeque<_>, _) = peers.partition(|it| step >= it.lead / 2);
        self.outvoted.peers = others;
        right.into_iter().for_each(|it| self.debts.add(it.debt));
    }
}
