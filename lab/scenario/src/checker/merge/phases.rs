//! When the nodes finished each phase of a run, and what the machines did meanwhile.

use std::ops::Range;
use std::time::Duration;

use super::Merge;
use super::routes::Spreading;
use crate::fleet::{CatchUp, Record};
use crate::report::{Phase, Phases, Readings, Route, Spread, mean_of};

impl Merge<'_> {
    pub(super) fn phases(&self) -> Phases {
        let mut spreadings = self.spreadings();
        spreadings.sort_by(|one, other| one.times.max.total_cmp(&other.times.max));
        let typical = spreadings.get(spreadings.len() / 2).map(|it| self.spreading("spreading the median payment", it));
        let slowest =
            spreadings.last().map(|it| self.spreading(&format!("and the slowest of {}", spreadings.len()), it));
        let each = [self.linking(), typical, slowest].into_iter().flatten().chain(self.catch_ups()).collect();

        let whole: Vec<_> = spreadings.iter().filter_map(|it| it.routes).collect();
        let mean = |place: usize| Route::mean(&whole.iter().map(|routes| routes[place]).collect::<Vec<_>>());
        let routes = (0..Route::PERCENTILES.len()).filter(|_| !whole.is_empty()).map(mean).collect();
        Phases { each, routes }
    }

    /// The machines take no readings before the load.
    fn linking(&self) -> Option<Phase> {
        let seconds = |record: &Record| record.ending.linked_after.map_or(f64::INFINITY, |it| it.as_secs_f64());
        let records = self.records.iter().filter(|record| record.outages.is_empty());
        let last = records.clone().max_by(|one, other| seconds(one).total_cmp(&seconds(other)))?;
        Some(Phase {
            name: "linking, by machine".into(),
            times: Spread::of(records.map(seconds).collect()),
            usual: Readings::new(),
            last: self.fleet.name_of(last.machine),
            last_readings: Readings::new(),
        })
    }

    fn spreading(&self, name: &str, spreading: &Spreading) -> Phase {
        self.phase(name.into(), spreading.began_at, spreading.times, spreading.last)
    }

    /// A node has caught up when it has as many of the timed payments from before a fault's end as any other.
    fn catch_ups(&self) -> impl Iterator<Item = Phase> {
        self.fleet.first_faults().into_iter().enumerate().filter_map(|(place, fault)| {
            let of_record = |record: &Record| -> Vec<(usize, CatchUp)> {
                let catch_ups = record.ending.catch_ups.get(place).into_iter().flatten();
                self.fleet.nodes_of(record.machine).zip(catch_ups.copied()).collect()
            };
            let mut nodes: Vec<_> = self.records.iter().flat_map(of_record).collect();
            let most = nodes.iter().map(|(_, it)| it.count).max()?;
            nodes.retain(|&(node, _)| fault.kind.is_partition() || fault.strikes(node));
            let real_end = self.cut.as_ref().filter(|_| fault.kind.is_partition()).map(|cut| *cut.ended.start());
            let ended_at = real_end.unwrap_or(fault.until);
            let seconds = |it: CatchUp| match it.count == most {
                true => Duration::from_millis(it.last_ms).saturating_sub(ended_at).as_secs_f64(),
                false => f64::INFINITY,
            };
            let &(last, _) = nodes.iter().max_by(|one, other| seconds(one.1).total_cmp(&seconds(other.1)))?;
            let times = Spread::of(nodes.iter().map(|&(_, it)| seconds(it)).collect());
            Some(self.phase(format!("catching up after the {}", fault.kind.name()), ended_at, times, last))
        })
    }

    fn phase(&self, name: String, began_at: Duration, times: Spread, last: usize) -> Phase {
        // A reading is named by the second that it ends with.
        let lasting = |seconds: f64| {
            let first = began_at.as_secs() + 1;
            first..((began_at.as_secs_f64() + seconds) as u64).saturating_add(2)
        };
        let during = |records: &[&Record], seconds: Range<u64>| {
            mean_of(records.iter().flat_map(|record| record.readings.range(seconds.clone())).map(|(_, it)| it))
        };
        let machine = self.fleet.machine_of(last);
        Phase {
            name,
            times,
            usual: during(&Vec::from_iter(self.records), lasting(times.p90)),
            last: self.fleet.name_of(machine),
            last_readings: during(self.machines[machine].as_slice(), lasting(times.max)),
        }
    }
}
