//! The time from a payment's first submission to the last healthy node, which is one that no fault ever stops.
//!
//! Nothing is taken off. The time that its client spent on `busy`, on a dead node or on waiting for a parent counts, and
//! so does the time that it lay on a dead node's disk. One that was never accepted never arrives.

use super::Checker;
use super::delivery::seconds;
use crate::report::{Spread, Unit, Verdict};

impl Checker {
    pub(super) fn end_to_end_verdict(&self) -> Option<Verdict> {
        let (scenario, clients) = (&self.plan.scenario, self.clients.lock());
        let limit = scenario.limits.end_to_end_p99?;
        let (mut times, mut accepted, mut refused) = (Vec::new(), 0_usize, 0);
        for (serial, entry) in self.entries.iter().filter(|(_, entry)| entry.made_at >= scenario.warm_up) {
            accepted += usize::from(clients.owed.contains(serial));
            refused += usize::from(!clients.owed.contains(serial) && !clients.superseded.contains(serial));
            times.extend(entry.accepted.get().map(|_| seconds(entry.made_at, entry.healthy_arrival.get())));
        }
        // A fleet times only a sample of those that were accepted.
        let never = (refused * times.len().max(1)).div_ceil(accepted.max(1));
        times.resize(times.len() + never, f64::INFINITY);
        let times = Spread::of(times);
        let [p50, p90] = [times.p50, times.p90].map(|time| Unit::Seconds.show(time));
        let what = format!("from the first submission to the last healthy node at p99 (p50 {p50}, p90 {p90})");
        Some(Verdict::at_most("end-to-end", &what, Unit::Seconds, times.p99()?, limit.as_secs_f64()))
    }
}
