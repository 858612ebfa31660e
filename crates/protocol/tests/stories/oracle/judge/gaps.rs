//! Judges the gaps that nodes keep beside their debts. No answer goes by them, so it asks what would be left if debts were gone.
//!
//! Where no debt has a part in a refusal, both verdicts are the same, and the other rules judge that. Where one has, a gap has to
//! stand in for it. That is stricter than the promises, since the node may have a further reason to refuse.

use fixedbitset::FixedBitSet as Set;
use tidewire_protocol::Verdicts;

use super::{Judge, Life, Rule, in_at_least};
use crate::network::Network;
use crate::oracle::world::Ingredient;

impl Judge<'_> {
    pub(super) fn judge_gaps(&mut self, network: &Network, duties: &[Vec<(Rule, Set)>]) {
        let is_on = self.world.ingredients.iter().any(|it| matches!(it, Ingredient::Gaps));
        for (node, it) in self.nodes.iter_mut().enumerate() {
            it.verdicts = if is_on && it.life != Life::Dead { network.verdicts(node) } else { Verdicts::default() };
            it.gapless_at = if it.verdicts.gaps.is_empty() { self.now } else { it.gapless_at };
        }
        for (node, duties) in duties.iter().enumerate().filter(|_| is_on) {
            let all = in_at_least(1, duties.iter().map(|it| it.1.clone()).collect());
            if all.is_clear() || self.life(node) != Life::Running || self.is_older(node) || self.would_refuse_all(node)
            {
                continue;
            }
            let peers = Vec::from_iter(self.nodes[node].status.peers.iter().map(|it| network.peer_on(it.link, node)));
            let exposed: Set = all.ones().filter(|&place| self.would_be_exposed(node, &peers, place)).collect();
            if let Some((rule, set)) = duties.iter().find(|(_, set)| !set.is_disjoint(&exposed)) {
                self.fail(Rule::GapMissing, node, &format!("has no gap for a duty by {rule:?}:"), &(set & &exposed));
            }
        }
    }

    /// Such a node has no gaps, and goes on by its debts.
    fn is_older(&self, node: usize) -> bool {
        self.world.ingredients.iter().any(|it| matches!(*it, Ingredient::Older(older) if older == node))
    }

    /// Whether it has not caught up, and would not have without its debts either.
    fn would_refuse_all(&self, node: usize) -> bool {
        let it = &self.nodes[node];
        !it.status.caught_up && (it.status.peers.is_empty() || !it.verdicts.awaits_debt || it.verdicts.awaits_gap)
    }

    /// A peer is asked before any denial. It then gives what it holds, and its own debt or gap binds the node.
    fn would_be_exposed(&self, node: usize, peers: &[usize], place: usize) -> bool {
        let stamp = self.payments[place].0.id().created_ms;
        let has_debt = |&it: &usize| {
            let Verdicts { debts_ms, awaits_debt, .. } = &self.nodes[it].verdicts;
            *awaits_debt || debts_ms.iter().any(|range| range.contains(&stamp))
        };
        let has_gap = |it: &usize| {
            self.nodes[*it].verdicts.gaps.iter().any(|gap| gap.created_ms.contains(&stamp))
                || self.is_older(*it) && has_debt(it)
        };
        let asked = || peers.iter().chain([&node]);
        asked().any(has_debt) && !asked().any(has_gap) && !peers.iter().any(|&it| self.nodes[it].held.contains(place))
    }
}
