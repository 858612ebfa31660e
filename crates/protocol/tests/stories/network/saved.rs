//! What a node keeps of departed peers from one run to the next. No story names the form in which it does: only this file.

use std::ops::Range;
use tidewire_protocol::wire::Source;
use tidewire_protocol::{Debt, Relay, Saved};

use super::Network;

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
        self.recorded_lines(node).iter().any(|it| it.contains(&self.key_of(peer).to_string()))
    }

    /// For how many peers it has saved that.
    pub fn peers_on_record(&self, node: usize) -> usize {
        (0..self.nodes.len()).filter(|&peer| self.has_gap_on_record_for(node, peer)).count()
    }

    /// The runs of those peers.
    pub fn runs_on_record(&self, node: usize) -> Vec<Source> {
        let run = |word: &str| word.strip_prefix("0/0/")?.strip_suffix("/9")?.parse().ok().map(Source);
        self.recorded_lines(node).iter().flat_map(|it| it.split(' ').filter_map(run)).collect()
    }

    /// One line for each, for a person to read.
    pub fn recorded_lines(&self, node: usize) -> Vec<String> {
        self.nodes[node].relay.pool().saved.debts.iter().map(Debt::to_string).collect()
    }

    /// The next start finds them as a file would give them back.
    pub fn reread_gaps(&mut self, node: usize) {
        let reread = |debt: &Debt| {
            let mut read: Debt = debt.to_string().parse().unwrap();
            debt.snapshot_text().inspect(|text| read.recall_snapshot(text).unwrap());
            read
        };
        self.pool(node).saved.debts = self.pool(node).saved.debts.iter().map(reread).collect();
    }

    /// The next start finds those of an earlier save, beside all else of the last one.
    pub fn put_gaps_back(&mut self, node: usize, earlier: &Saved) {
        self.pool(node).saved.debts = earlier.debts.clone();
    }

    /// The next start finds that their record is damaged.
    pub fn damage_gaps(&mut self, node: usize) {
        self.pool(node).saved.debts = [Debt::forgotten()].into();
    }

    /// The next start finds only this one, which is a `debt` line in the `state` of 0.2.1.
    pub fn plant_debt_line(&mut self, node: usize, line: &str) {
        self.pool(node).saved.debts = [line.parse().unwrap()].into();
    }
}
