//! Which machines were under most strain in earlier runs, so that the next can do without them.
//!
//! It goes by what a machine did to its nodes, and never by how late the nodes were: that is what a run measures.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use super::Record;
use crate::report::{Gauge, Machine, Machines};

/// How far above the median machine each gauge is for a strain of 1, at which a machine begins to hold up a run.
const UNITS: [(Gauge, f32); 5] = [
    (Gauge::Stolen, 10.0),
    (Gauge::Busy, 25.0),
    (Gauge::DiskWait, 20.0),
    (Gauge::PathExcess, 30.0),
    (Gauge::Resent, 200.0),
];

/// How one machine stood out in the last run that it had a part in.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Strain {
    /// It left no result.
    Missing,
    /// Its worst gauge was this much above the median machine's, as a mean under load.
    Above(Gauge, f32),
}

impl Strain {
    /// Finds that of each host of these runs, by its name.
    pub fn of_hosts(records: &[Record]) -> BTreeMap<String, Self> {
        let mut runs: BTreeMap<_, Vec<_>> = BTreeMap::new();
        records.iter().for_each(|record| runs.entry(record.fleet.epoch_ms).or_default().push(record));
        let mut strains = BTreeMap::new();
        for records in runs.into_values() {
            strains.extend(records[0].fleet.hosts.iter().map(|host| (host.clone(), Self::Missing)));
            let machine = |record: &Record| {
                // One that lost power was busy catching up, which says nothing about the machine.
                let seconds = if record.outages.is_empty() { record.readings_under_load() } else { BTreeMap::new() };
                Some(Machine::new(record.fleet.hosts.get(record.machine)?.clone(), 0.0, seconds))
            };
            let Machines { median, each } = Machines::new(records.into_iter().filter_map(machine).collect());
            for Machine { name, means, .. } in each {
                let above = |(gauge, _): &_| Some(Self::Above(*gauge, means.get(gauge)? - median.means.get(gauge)?));
                let worst = UNITS.iter().filter_map(above).max_by(|one, other| one.size().total_cmp(&other.size()));
                strains.insert(name, worst.unwrap_or(Self::Above(Gauge::Busy, 0.0)));
            }
        }
        strains
    }

    /// On one scale for all gauges, on which the median machine has 0.
    pub fn size(self) -> f32 {
        match self {
            Self::Missing => f32::INFINITY,
            Self::Above(gauge, excess) => UNITS.iter().find(|it| it.0 == gauge).map_or(0.0, |(_, unit)| excess / unit),
        }
    }
}

impl Display for Strain {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Missing => write!(out, "no result"),
            Self::Above(gauge, excess) => {
                let (name, unit) = gauge.heading();
                write!(out, "{name}, {unit}: {excess:.0} above the median")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;
    use crate::fleet::{Fleet, Note};

    /// Each host that leaves a result has this much stolen.
    fn run(epoch_ms: u64, hosts: &str, stolen: &[f32]) -> Vec<Record> {
        let fleet =
            Fleet::new(Scenario::default(), hosts.split(' ').map(String::from).collect(), epoch_ms, false).unwrap();
        let record = |(machine, &stolen)| {
            let mut record = Record::new(fleet.clone(), machine);
            record.note(Note::Readings(1, [(Gauge::Stolen, stolen), (Gauge::Busy, 50.0 + stolen)].into()));
            record
        };
        stolen.iter().enumerate().map(record).collect()
    }

    #[test]
    fn a_machine_is_judged_by_its_last_run_against_the_others_in_that() {
        let records = [run(2, "a b d e", &[25.0, 5.0, 5.0]), run(1, "a b c d", &[1.0, 21.0, 31.0, 1.0])].concat();
        let sizes: Vec<_> = Strain::of_hosts(&records).into_values().map(Strain::size).collect();
        assert_eq!(sizes, [2.0, 0.0, 3.0, 0.0, f32::INFINITY]);
    }
}
