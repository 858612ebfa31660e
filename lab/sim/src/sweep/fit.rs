//! Changing a scenario's size and links without changing what it tests.
//!
//! Times and limits are never touched. Whatever is a capacity shrinks with the load, so each line, pool and processor
//! is as full as before, and a backlog takes as long to clear.

use tidewire_scenario::{Fault, FaultKind, NodeSettings, Override, Scenario};

/// Listeners beyond a node's links, so that it has some choice.
const SPARE_LISTENERS: usize = 4;
/// Beyond this, losses would not just slow a link but stall it.
const LOSS_MAX: f64 = 0.02;

/// What scenarios are shrunk to.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Size {
    /// The fewest nodes. A network gets more if it would otherwise have too few listeners for its links.
    pub nodes: usize,
    /// Transactions a second. A scenario with fewer keeps its own rate.
    pub rate: f64,
}

pub(super) fn to_links(scenario: &Scenario, links: usize) -> Vec<Override> {
    let (mut changes, node) = (Changes::default(), &scenario.node);
    changes.scale("node.outbound", node.outbound as f64, links as f64 / node.outbound as f64);
    // Slots that were made scarce stay as scarce.
    if node.max_inbound < NodeSettings::default().max_inbound {
        let slots = (node.max_inbound * links).div_ceil(node.outbound);
        changes.set("node.max_inbound", node.max_inbound as f64, slots as f64);
    }
    changes.0
}

pub(super) fn to_size(scenario: &Scenario, size: Size, links: usize) -> Vec<Override> {
    let Scenario { network, node, load, hostile, .. } = scenario;
    let roomy = ((links + SPARE_LISTENERS) as f64 / network.listening).ceil() as usize;
    let nodes = if hostile.siege { size.nodes } else { roomy.max(size.nodes) };
    let ratios = Ratios::new(scenario, nodes, size.rate);
    let rate = ratios.rate;

    let mut changes = Changes::default();
    changes.set("network.nodes", network.nodes as f64, nodes as f64);
    changes.scale("load.rate", load.rate, rate);
    changes.scale("load.warm_up_rate", load.warm_up_rate, rate);
    changes.set("load.submitters", load.submitters, ratios.submitters);
    changes.scale("network.listener_mbit", network.listener_mbit, rate);
    changes.scale("network.dial_only_mbit", network.dial_only_mbit, rate);
    changes.scale("network.transaction_cost", network.transaction_cost, 1.0 / rate);
    // What TCP carries goes as one over the square root of its losses.
    changes.set("network.loss", network.loss, (network.loss / (rate * rate)).min(LOSS_MAX).max(network.loss));
    for (key, bytes) in [("node.max_pool_size", node.max_pool_size), ("node.max_upload", node.max_upload)] {
        let Some(bytes) = bytes.map(|bytes| bytes.as_u64() as f64) else { continue };
        changes.set(key, bytes, (bytes * rate).round());
    }
    if let Some(bits) = node.short_id_bits.map(f64::from) {
        changes.set("node.short_id_bits", bits, (bits + rate.log2().round()).max(8.0));
    }
    if hostile.is_present() {
        changes.set("hostile.pace", hostile.pace, (hostile.pace * rate).max(0.1));
        changes.set("hostile.stuffed", hostile.stuffed as f64, (hostile.stuffed as f64 * rate).round());
    }
    scenario.faults.iter().enumerate().for_each(|(index, fault)| changes.fit_fault(index, fault, &ratios));
    changes.0
}

/// The new over the old.
struct Ratios {
    nodes: f64,
    rate: f64,
    /// Of the load that each submitter takes.
    rate_per_submitter: f64,
    /// Not a ratio: the new share.
    submitters: f64,
    /// The share that one node is now.
    one_node: f64,
}

impl Ratios {
    fn new(Scenario { network, load, .. }: &Scenario, nodes: usize, rate_max: f64) -> Self {
        let (before, after) = (network.nodes as f64, nodes as f64);
        let rate = (rate_max / load.rate).min(1.0);
        // Where clients use only some nodes, a larger network does not spread them thinner.
        let submitters = if load.submitters < 1.0 { load.submitters * (before / after).min(1.0) } else { 1.0 };
        let submitters = submitters.max(1.0 / after);
        let rate_per_submitter = rate * (load.submitters * before).round() / (submitters * after).round();
        Self { nodes: after / before, rate, rate_per_submitter, submitters, one_node: 1.0 / after }
    }
}

#[derive(Default)]
struct Changes(Vec<Override>);

impl Changes {
    fn fit_fault(&mut self, index: usize, fault: &Fault, ratios: &Ratios) {
        let key = |name| format!("fault.{index}.{name}");
        if let Some(count) = fault.count.map(|count| count as f64) {
            self.set(&key("count"), count, (count * ratios.nodes).round().max(1.0));
        }
        if let Some(share) = fault.share {
            // Thin uplinks are those of submitters, and keep in step with them.
            let dilution = if fault.kind == FaultKind::ThinUplink { ratios.nodes.max(1.0) } else { 1.0 };
            self.set(&key("share"), share, (share / dilution).max(ratios.one_node));
        }
        match fault.kind {
            FaultKind::ThinUplink => self.scale(&key("degree"), fault.degree, ratios.rate_per_submitter),
            FaultKind::SlowLine | FaultKind::SlowDisk => self.scale(&key("degree"), fault.degree, ratios.rate),
            _ => {}
        }
    }

    fn scale(&mut self, key: &str, old: impl Into<Option<f64>>, ratio: f64) {
        old.into().into_iter().for_each(|old| self.set(key, old, old * ratio));
    }

    /// Rounded, to be fit for a command line.
    fn set(&mut self, key: &str, old: f64, new: f64) {
        if new != old {
            self.0.push(Override::new(key, (new * 1e4).round() / 1e4));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fitted(text: &str, links: usize) -> Scenario {
        let written = Scenario::parse(text, &[]).unwrap();
        let changes = [to_links(&written, links), to_size(&written, Size { nodes: 40, rate: 1000.0 }, links)].concat();
        let fitted = Scenario::parse(text, &changes).unwrap();
        assert_eq!((&fitted.limits, fitted.load_end()), (&written.limits, written.load_end()));
        fitted
    }

    #[test]
    fn capacities_shrink_with_the_load() {
        let text = "network = { nodes = 100, dial_only_mbit = 140 }\nload = { rate = 7000, submitters = 0.1 }
            node = { outbound = 8, max_inbound = 21, max_pool_size = '70MB' }
            fault = [{ kind = 'thin-uplink', lasting = '9s', share = 0.01, degree = 1.4 },
                { kind = 'kill', lasting = '1s', count = 10 }]";
        let Scenario { network, node, load, faults, .. } = fitted(text, 8);
        assert_eq!((network.nodes, load.rate, network.dial_only_mbit), (40, 1000.0, Some(20.0)));
        assert_eq!((node.max_pool_size.unwrap().as_u64(), faults[1].count), (10_000_000, Some(4)));
        // One node still, which takes 250 tx/s in place of 700.
        assert_eq!((faults[0].share, faults[0].degree), (Some(0.025), Some(0.5)));

        let Scenario { network, node, .. } = fitted(text, 32);
        assert_eq!((network.nodes, node.outbound, node.max_inbound), (90, 32, 84));
    }

    #[test]
    fn a_network_that_grows_keeps_its_few_submitters_and_its_low_rate() {
        let text = "network.nodes = 20\nload = { rate = 700, submitters = 0.1 }
            fault = [{ kind = 'thin-uplink', lasting = '9s', share = 0.05, degree = 0.5 }]";
        let Scenario { load, faults, .. } = fitted(text, 8);
        assert_eq!((load.rate, load.submitters), (700.0, 0.05));
        assert_eq!((faults[0].share, faults[0].degree), (Some(0.025), Some(0.5)));
    }
}
