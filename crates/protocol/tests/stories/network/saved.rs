//! What a node keeps of departed peers from one run to the next. No story names the form in which it does: only this file.

use std::ops::Range;
use tidewire_protocol::wire::Source;
use tidewire_protocol::{Relay, Saved, SavedGap};

use super::Network;

/// The node's own format.
#[path = "../../../../node/src/state/gap_lines.rs"]
mod gap_lines;

impl Network {
    /// The stamps of which a node would give no digest, if it were killed now and started again. The node itself runs on.
    pub fn recalled_stamps(&self, node: usize) -> Range<u64> {
        let (it, pool) = (&self.nodes[node], self.nodes[node].relay.pool());
        let now = self.clocks(it.clock_error_ms);
        let restarted =
            Relay::new(it.config.clone(), self.key_of(node), [0; 32], pool.clone(), pool.saved.clone(), now);
        restarted.status().unproven_ms
    }

    /// Whether there are any.
    pub fn recalls_a_gap(&self, node: usize) -> bool {
        !self.recalled_stamps(node).is_empty()
    }

    /// Whether it has saved anything that it may lack because of this peer.
    pub fn has_gap_on_record_for(&self, node: usize, peer: usize) -> bool {
        self.recorded(node).iter().filter_map(|it| it.peer.as_ref()).any(|it| it.key == self.key_of(peer))
    }

    /// For how many peers it has saved that.
    pub fn peers_on_record(&self, node: usize) -> usize {
        (0..self.nodes.len()).filter(|&peer| self.has_gap_on_record_for(node, peer)).count()
    }

    /// The runs of those peers.
    pub fn runs_on_record(&self, node: usize) -> Vec<Source> {
        self.recorded(node).iter().filter_map(|it| it.peer.as_ref()?.run_name).collect()
    }

    /// One line for each, for a person to read.
    pub fn recorded_lines(&self, node: usize) -> Vec<String> {
        self.recorded(node).iter().map(|it| format!("{:?} {:?} of {:?}", it.cause, it.stamps, it.peer)).collect()
    }

    fn recorded(&self, node: usize) -> &[SavedGap] {
        &self.nodes[node].relay.pool().saved.gaps
    }

    /// Each start finds them and the claim as the node's file would give them back, which must be as they were (T1060).
    pub(super) fn reread_gaps(&mut self, node: usize) {
        let Saved { gaps, namers, claim, .. } = &mut self.pool(node).saved;
        for gap in gaps.iter().chain(namers.iter()) {
            assert_eq!(gap_lines::read_gap(&gap_lines::write_gap(gap)).as_ref(), Some(gap));
        }
        assert_eq!(gap_lines::read_claim(&gap_lines::write_claim(claim)).as_ref(), Some(&*claim));
    }

    /// The next start finds those of an earlier save, beside all else of the last one.
    pub fn put_gaps_back(&mut self, node: usize, earlier: &Saved) {
        self.pool(node).saved.gaps = earlier.gaps.clone();
    }

    /// The next start finds that their record is damaged.
    pub fn damage_gaps(&mut self, node: usize) {
        self.plant_gap(node, SavedGap::forgotten());
    }

    /// The next start finds only this one.
    pub fn plant_gap(&mut self, node: usize, gap: SavedGap) {
        self.pool(node).saved.gaps = [gap].into();
    }
}
