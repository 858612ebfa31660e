//! The nodes' own counters. They explain a run; the figures that are judged come from outside.

use std::collections::BTreeMap;
use tidewire_scenario::{Measurements, Traffic};

const RECEIVED_BY_KIND: &str = "peer_received_bytes ";

/// One node's counters, as each of its processes last gave them.
#[derive(Default)]
pub(crate) struct Counters {
    by_process: BTreeMap<u32, Vec<(String, u64)>>,
}

impl Counters {
    /// Notes the counters in a process's metrics. `tidewire_answers_total{code="busy"}` is called `answers busy`.
    pub fn update(&mut self, process: u32, metrics: &str) {
        let counter = |line: &str| {
            let (series, value) = line.strip_prefix("tidewire_")?.rsplit_once(' ')?;
            let (name, labels) = series.split_once('{').unwrap_or((series, ""));
            let label_values = labels.split('"').skip(1).step_by(2);
            let words: Vec<_> = std::iter::once(name.strip_suffix("_total")?).chain(label_values).collect();
            Some((words.join(" "), value.parse::<f64>().ok()? as u64))
        };
        self.by_process.insert(process, metrics.lines().filter_map(counter).collect());
    }

    /// The bytes that the node says it has exchanged with peers.
    pub fn traffic(&self) -> Traffic {
        let counters = self.by_process.values().flatten();
        let sum = |prefix| counters.clone().filter(|(name, _)| name.starts_with(prefix)).map(|(_, bytes)| bytes).sum();
        Traffic { received: sum(RECEIVED_BY_KIND), sent: sum("peer_sent_bytes") }
    }
}

/// Each counter summed over all nodes and their restarts, at one moment.
#[derive(Default)]
pub(crate) struct Sums(BTreeMap<String, u64>);

impl Sums {
    /// Puts into `measurements` how much each counter has risen since `earlier`.
    pub fn note_rise_since(self, earlier: &Self, measurements: &mut Measurements) {
        for (name, value) in self.0 {
            let rise = value.saturating_sub(earlier.0.get(&name).copied().unwrap_or(0));
            match name.strip_prefix(RECEIVED_BY_KIND) {
                Some(kind) => measurements.received_by_kind.insert(kind.into(), rise),
                None => measurements.counters.insert(name, rise),
            };
        }
    }

    pub fn add(&mut self, counters: &Counters) {
        for (name, value) in counters.by_process.values().flatten() {
            *self.0.entry(name.clone()).or_default() += value;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_rise_across_a_restart() {
        let mut counters = Counters::default();
        let [earlier, _, later] = [(100, 5), (100, 7), (101, 6)].map(|(process, value)| {
            let metrics = format!(
                "# HELP tidewire_pulls_total x 1\ntidewire_peers 3\ntidewire_pulls_total {value}\n\
                 tidewire_peer_received_bytes_total{{kind=\"probes\"}} {value}0\n"
            );
            counters.update(process, &metrics);
            let mut sums = Sums::default();
            sums.add(&counters);
            sums
        });
        let mut measurements = Measurements::default();
        later.note_rise_since(&earlier, &mut measurements);
        assert_eq!(measurements.counters, [("pulls".into(), 8)].into());
        assert_eq!(measurements.received_by_kind, [("probes".into(), 80)].into());
    }
}
