//! Peers that said it was later, and were outvoted.
//!
//! If they were right, the node has compared another part of history with them. Anyone can say so and leave, so that costs
//! nothing until the node's own clock is set forward, in this run or before the next. Then each may hold anything, until it
//! has been covered. So long as they wait for that, they are saved among the gaps, with the step that would bear them out.

use std::collections::VecDeque;
use tidewire_transaction::Slice;

use super::Readiness;
use super::departures::of_anything;
use crate::{Identity, Instant, Lead, LinkId, SavedGap};

const PEERS_MAX: usize = 16;
/// A peer's record is written anew only so often, and lasts that much longer.
const RENEWED_AFTER_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct Outvoted {
    /// Oldest first.
    peers: VecDeque<(Identity, Lead)>,
}

impl Outvoted {
    /// Finds those that wait for a step among the last run's gaps.
    pub fn recall(gaps: &[SavedGap]) -> Self {
        Self { peers: gaps.iter().filter_map(|gap| Some((gap.peer.clone()?, gap.lead?))).collect() }
    }

    /// Those that have not lapsed by then.
    pub fn saved(&self, unix_ms: u64) -> impl Iterator<Item = SavedGap> {
        let lasting = self.peers.iter().filter(move |(_, lead)| unix_ms < lead.lapses_ms);
        lasting.map(|(peer, lead)| SavedGap { lead: Some(*lead), ..of_anything(peer) })
    }
}

impl Readiness {
    /// A peer has told the time, which may be too far ahead.
    pub fn note_if_outvoted(&mut self, link: LinkId, is_outvoted: bool) {
        self.with(link, |it| it.is_outvoted = is_outvoted);
    }

    /// A peer's clock is further ahead than clocks may differ.
    pub fn note_lead(&mut self, link: LinkId, lead: Lead) {
        let Some(witness) = self.witnesses.get(&link).filter(|it| self.is_believed(it)) else { return };
        let covers = |known: Lead| lead.lapses_ms <= known.lapses_ms && known.ms.abs_diff(lead.ms) < lead.ms / 4;
        let peers = &mut self.outvoted.peers;
        if peers.iter().any(|(peer, known)| witness.identity.is(peer) && covers(*known)) {
            return;
        }
        peers.retain(|(peer, _)| !witness.identity.is(peer));
        if peers.len() == PEERS_MAX {
            peers.pop_front();
        }
        let lead = Lead { lapses_ms: lead.lapses_ms.saturating_add(RENEWED_AFTER_MS), ..lead };
        peers.push_back((witness.identity.clone(), lead));
    }

    /// The wall clock may have been set forward by a step, to this time, and by so much in all. That bears out those to whose time
    /// it has now come halfway, in however many steps. Returns whether there are any.
    pub fn clock_set_forward(&mut self, now: Instant, step_ms: u64, unix_ms: u64, gained_ms: u64) -> bool {
        let mut right = Vec::new();
        self.outvoted.peers.retain_mut(|(peer, lead)| {
            let step_ms = step_ms.max(gained_ms.saturating_sub(lead.gained_ms));
            let (ms, lapses_ms) = (lead.ms.saturating_sub(step_ms), lead.lapses_ms.saturating_add(step_ms));
            *lead = Lead { ms, lapses_ms, gained_ms };
            let since = Slice::containing(unix_ms);
            right.extend((unix_ms < lapses_ms && ms == 0).then(|| SavedGap { since, ..of_anything(peer) }));
            unix_ms < lapses_ms && ms > 0
        });
        let are_any = !right.is_empty();
        self.tracker.gaps.add(now, right);
        are_any
    }
}
