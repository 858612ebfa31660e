//! The nodes' own counters. They explain a run; the figures that are judged come from outside.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewire_scenario::Measurements;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::node::Node;

/// A node that takes longer is paused or down, and is left out.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(3);
const RECEIVED_BY_KIND: &str = "peer_received_bytes ";

/// The counters of every node that answered, with the ID of the process that kept them.
pub(crate) struct Scrape(BTreeMap<usize, (u32, BTreeMap<String, u64>)>);

impl Scrape {
    /// Asks all nodes at once, and leaves each answer beside the node's log.
    pub async fn take(nodes: Vec<Arc<Node>>) -> Self {
        let scrapes = nodes.into_iter().map(|node| async move {
            let text = timeout(SCRAPE_TIMEOUT, node.client.metrics()).await.ok()?.ok()?;
            let scrape = (node.index, (node.process_id()?, parse(&text)));
            // It is only a courtesy to whoever keeps the folder.
            tokio::task::spawn_blocking(move || std::fs::write(node.file("metrics"), text));
            Some(scrape)
        });
        Self(scrapes.collect::<JoinSet<_>>().join_all().await.into_iter().flatten().collect())
    }

    /// Adds how much each counter has risen since `earlier`. What a node counted before a restart is lost.
    pub fn add_rise_since(&self, earlier: &Self, measurements: &mut Measurements) {
        for (node, (process, counters)) in &self.0 {
            let Some((earlier_process, earlier_counters)) = earlier.0.get(node) else { continue };
            for (name, value) in counters {
                let before = earlier_counters.get(name).filter(|_| process == earlier_process).unwrap_or(&0);
                let sum = match name.strip_prefix(RECEIVED_BY_KIND) {
                    Some(kind) => measurements.received_by_kind.entry(kind.into()),
                    None => measurements.counters.entry(name.clone()),
                };
                *sum.or_default() += value.saturating_sub(*before);
            }
        }
    }
}

/// Reads `tidewire_answers_total{code="busy"} 7` as 7 of `answers busy`, and skips all but counters.
fn parse(text: &str) -> BTreeMap<String, u64> {
    let counter = |line: &str| {
        let (series, value) = line.strip_prefix("tidewire_")?.rsplit_once(' ')?;
        let (name, labels) = series.split_once('{').unwrap_or((series, ""));
        let words: Vec<_> =
            [name.strip_suffix("_total")?].into_iter().chain(labels.split('"').skip(1).step_by(2)).collect();
        Some((words.join(" "), value.parse::<f64>().ok()? as u64))
    };
    text.lines().filter_map(counter).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_are_summed_over_nodes_and_start_again_with_their_process() {
        let node = |process, value| {
            let text = format!(
                "# HELP tidewire_trades_total x 1\ntidewire_peers 3\ntidewire_trades_total {value}\n\
                 tidewire_peer_received_bytes_total{{kind=\"probes\"}} {value}0\n"
            );
            (process, parse(&text))
        };
        let earlier = Scrape([(0, node(100, 5)), (1, node(101, 5))].into());
        let later = Scrape([(0, node(100, 7)), (1, node(102, 6)), (2, node(103, 9))].into());
        let mut measurements = Measurements::default();
        later.add_rise_since(&earlier, &mut measurements);
        assert_eq!(measurements.counters, [("trades".into(), 8)].into());
        assert_eq!(measurements.received_by_kind, [("probes".into(), 80)].into());
    }
}
