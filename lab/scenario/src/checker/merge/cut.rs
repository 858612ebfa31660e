//! A partition that someone else made in the real network, at times that only the machines' probes can tell.
//!
//! Each machine is cut off, and joined again, at a slightly different moment. Wherever that leaves a choice, it goes
//! against the nodes: the time to heal runs from the first machine's return, and the cut's length from the last one's loss.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::fleet::{self, CUT_SHIFT_MAX, Fleet, Record};
use crate::{Episode, Plan};

/// From the first machine to the last.
pub(super) struct Cut {
    pub began: RangeInclusive<Duration>,
    pub ended: RangeInclusive<Duration>,
}

impl Cut {
    /// If any machine saw one.
    pub fn of(records: &[Record]) -> Option<Self> {
        let silences = || records.iter().filter_map(|record| record.ending.silence.as_ref());
        let (starts, ends) = (|| silences().map(|it| it.start), || silences().map(|it| it.end));
        Some(Self { began: starts().min()?..=starts().max()?, ended: ends().min()?..=ends().max()? })
    }

    /// Moves the plan's partition to where this was.
    pub fn correct(&self, plan: &mut Plan) {
        for episode in plan.episodes.iter_mut().filter(|episode| episode.kind.is_partition()) {
            (episode.from, episode.until) = (*self.began.start(), *self.ended.start());
        }
        plan.episodes.sort_by_key(|episode| episode.until);
    }

    pub fn describe(&self) -> String {
        let span = |it: &RangeInclusive<Duration>| {
            format!("{:.1} to {:.1} s", it.start().as_secs_f64(), it.end().as_secs_f64())
        };
        format!("The machines were cut off at {}, and joined at {}", span(&self.began), span(&self.ended))
    }
}

/// How the real cut fell short of the scenario's, which it must not if the run is to pass.
pub(super) fn shortfall(fleet: &Fleet, records: &[Record], healed_at: Duration) -> Option<String> {
    let plan = fleet.plan([]);
    let &Episode { from, until, .. } = fleet::partitions(&plan).next().filter(|_| fleet.real_network)?;
    let spared = records.iter().filter(|record| record.ending.silence.is_none() && record.outages.is_empty()).count();
    let Some(cut) = Cut::of(records).filter(|_| spared == 0) else {
        return Some(format!("{spared} machines did not see the network cut and joined again"));
    };
    let (lasted, load_end) = (cut.ended.start().saturating_sub(*cut.began.end()), fleet.scenario.load_end());
    // A heal that takes too long has failed, with a load or without.
    let loaded_until = healed_at.min(*cut.ended.start() + fleet.scenario.limits.heal);
    if lasted < until - from {
        Some(format!("the network was wholly cut for {lasted:.1?}, and not {:?}", until - from))
    } else if *cut.ended.start() + CUT_SHIFT_MAX < until {
        Some("the cut ended before the machines began to note the bytes of its heal".into())
    } else if until + fleet.scenario.limits.heal <= load_end && load_end < loaded_until {
        Some("the cut ended so late that the load did not last through its heal".into())
    } else {
        None
    }
}
