//! "A payment that a linked peer holds is never reported absent, however soon you ask."

use fixedbitset::FixedBitSet as Set;
use tidewire_protocol::PeerStatus;

use super::watching::is_in_reach;
use super::{Judge, LOOK, ON_ITS_WAY, Rule, in_at_least, without};
use crate::network::{Denial, Network};
use crate::oracle::world::Ingredient;

impl Judge<'_> {
    /// What a node's payees ask for now: all that its peers hold and it lacks.
    pub(super) fn sought_by_payees(&self, network: &Network, node: usize) -> Set {
        let are_asking = |it: &Ingredient| matches!(it, Ingredient::Payees(time) if time.contains(&self.now));
        if !self.world.ingredients.iter().any(are_asking) {
            return Set::new();
        }
        let it = &self.nodes[node];
        let theirs = it.status.peers.iter().map(|peer| self.nodes[network.peer_on(peer.link, node)].held.clone());
        &without(&in_at_least(1, theirs.collect()), &it.held) & &self.alive
    }

    /// The rule that a denial breaks, if a peer held that payment and was linked from the request to the answer.
    pub(super) fn broken_by(&self, network: &Network, denial: &Denial) -> Option<Rule> {
        let (it, place) = (&self.nodes[denial.node], self.places[&denial.id]);
        let asked_at = denial.asked_at.since_start().as_millis() as u64;
        let then = self.past.get(((self.now - asked_at) / LOOK) as usize).filter(|_| self.alive.contains(place))?;
        let rule_of = |status: &PeerStatus| {
            let peer = network.peer_on(status.link, denial.node);
            let was_held = then.held[peer].contains(place) && self.nodes[peer].held.contains(place);
            if !was_held || it.linked_at[&status.link] > asked_at {
                None
            } else if status.dialled.is_some() || it.suppliers.get(&status.link).is_some_and(|&at| at <= asked_at) {
                Some(Rule::Linked)
            } else {
                self.can_reply_in_time((denial.node, peer), asked_at).then_some(Rule::Stranger)
            }
        };
        it.status.peers.iter().filter_map(rule_of).min()
    }

    fn can_reply_in_time(&self, ends: (usize, usize), asked_at: u64) -> bool {
        let is_cap =
            |it: &Ingredient| matches!(*it, Ingredient::MaxUpload { node, .. } if node == ends.0 || node == ends.1);
        is_in_reach(self.world, ends, asked_at.saturating_sub(ON_ITS_WAY)..self.now)
            && !self.world.ingredients.iter().any(is_cap)
    }
}
