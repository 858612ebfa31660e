//! Each machine's own readings, and beside them its lag, which only the merge can know.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Merge;
use crate::checker::Entry;
use crate::fleet::{Arrivals, Record};
use crate::report::{Gauge, Machine, Machines, median};

impl Merge<'_> {
    pub(super) fn machines(&self) -> Machines {
        let timed = self.timed();
        let lags_of = |record: &Record| -> Vec<_> {
            timed.iter().zip(&record.ending.arrivals).map(|(entry, arrivals)| self.lag(entry, arrivals)).collect()
        };
        let lags: Vec<_> = self.records.iter().map(lags_of).collect();
        let last_for = |place: usize| (0..lags.len()).filter_map(|it| Some(((*lags[it].get(place)?)?, it))).max();
        let lasts: Vec<_> = (0..timed.len()).filter_map(last_for).map(|(_, record)| record).collect();

        let machine = |(place, record): (usize, &Record)| {
            let mut by_second: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for (accepted, lag) in timed.iter().zip(&lags[place]).filter_map(|(it, lag)| it.accepted.get().zip(*lag)) {
                by_second.entry(accepted.at.as_secs()).or_default().push(lag.as_millis() as f32);
            }
            let mut seconds = record.readings_under_load();
            for (second, readings) in &mut seconds {
                readings.extend(by_second.remove(second).map(|lags| (Gauge::Lag, median(lags))));
            }
            let last_for = lasts.iter().filter(|&&last| last == place).count() as f32 / lasts.len().max(1) as f32;
            Machine::new(self.fleet.name_of(record.machine), last_for, seconds)
        };
        Machines::new(self.records.iter().enumerate().map(machine).collect())
    }

    /// From a transaction's OK to the last of one machine's nodes that no fault kept it from.
    fn lag(&self, entry: &Entry, arrivals: &Arrivals) -> Option<Duration> {
        let (accepted, deadline) = (entry.accepted.get()?, self.fleet.scenario.deadline());
        let lag = |&(node, delay_ms): &(usize, Option<u32>)| {
            let at = delay_ms.map_or(deadline, |ms| entry.made_at + Duration::from_millis(ms.into()));
            (!self.was_held_back(entry, accepted.node, node, at)).then(|| at.saturating_sub(accepted.at))
        };
        arrivals.iter().filter_map(lag).max()
    }

    /// Whether a fault came between a transaction's origin and a node before it arrived there.
    pub(super) fn was_held_back(&self, entry: &Entry, origin: usize, node: usize, arrived_at: Duration) -> bool {
        let mut faults = self.checker.plan.episodes_ending_after(entry.family_made_at);
        faults.any(|(_, it)| it.from <= arrived_at && it.separates(origin, node))
    }
}
