//! Where the time of a [fleet](crate::fleet)'s run went. None of it is judged.

use serde::{Deserialize, Serialize};
use std::fmt::{self, Display, Formatter};

use super::{Gauge, Readings, Spread, Unit};

/// The phases of a run, and the ways that payments took.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Phases {
    /// In the order of the run.
    pub each: Vec<Phase>,
    /// To the median node, to that at 90% and to the last, each as a mean over the payments that were traced.
    pub routes: Vec<Route>,
}

/// Something that every node, or every machine, has to finish.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    /// What that is.
    pub name: String,
    /// How long they took.
    pub times: Spread,
    /// The mean over all machines, until 90% had finished.
    pub usual: Readings,
    /// The machine of the last to finish.
    pub last: String,
    /// That machine's mean until then.
    pub last_readings: Readings,
}

/// A payment's way from the node that accepted it to another, in seconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Route {
    /// The links that it crossed.
    pub hops: f64,
    /// How many of those it crossed by the repair.
    pub repaired: f64,
    /// From its admission at one end to that at the other.
    pub total: f64,
    /// What a single link between the two ends would have taken. Nothing can be faster.
    pub direct: f64,
    /// Half of each link's round trip.
    pub travelling: f64,
    /// A round trip for each link on which it had to be announced and requested.
    pub asking: f64,
}

impl Route {
    /// The percentiles of the nodes to which [`Phases::routes`] lead.
    pub const PERCENTILES: [usize; 3] = [50, 90, 100];

    pub(crate) fn mean(routes: &[Self]) -> Self {
        let mean = |part: fn(&Self) -> f64| routes.iter().map(part).sum::<f64>() / routes.len().max(1) as f64;
        Self {
            hops: mean(|it| it.hops),
            repaired: mean(|it| it.repaired),
            total: mean(|it| it.total),
            direct: mean(|it| it.direct),
            travelling: mean(|it| it.travelling),
            asking: mean(|it| it.asking),
        }
    }

    /// What is left: waiting in a node for the next batch, the end of a nap or a core, and in the machines' queues.
    pub fn held(&self) -> f64 {
        (self.total - self.travelling - self.asking).max(0.0)
    }
}

const GAUGES: [Gauge; 7] = {
    use Gauge::*;
    [Busy, Computing, Kernel, Stolen, DiskWait, RelayRunning, RelayQueued]
};

impl Display for Phases {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let row = |out: &mut Formatter<'_>, name: &str, cells: &mut dyn Iterator<Item = String>| {
            writeln!(out, "{name:<36}{}", cells.map(|cell| format!("{cell:>10}")).collect::<String>())
        };
        let headings = || ["half", "90%", "last"].map(String::from).into_iter();
        row(out, "Where the time goes", &mut headings())?;
        for Phase { name, times, .. } in &self.each {
            let times = [times.p50, times.p90, times.max];
            row(out, &format!("  {name}"), &mut times.into_iter().map(|it| Unit::Seconds.show(it)))?;
        }
        writeln!(out)?;
        row(out, "Meanwhile, in % of the time", &mut GAUGES.into_iter().map(|it| it.heading().0.into()))?;
        for phase in self.each.iter().filter(|it| !it.usual.is_empty()) {
            row(out, &format!("  {}", phase.name), &mut GAUGES.into_iter().map(|it| it.show(&phase.usual)))?;
            let last = format!("    last: {}", phase.last);
            row(out, &last, &mut GAUGES.into_iter().map(|it| it.show(&phase.last_readings)))?;
        }
        if self.routes.is_empty() {
            return Ok(());
        }
        writeln!(out)?;
        row(out, "A payment's way to the node at", &mut headings())?;
        let mut part = |name: &str, unit: Unit, figure: fn(&Route) -> f64| {
            row(out, name, &mut self.routes.iter().map(|route| unit.show(figure(route))))
        };
        part("  hops", Unit::Count, |it| it.hops)?;
        part("    by the repair", Unit::Count, |it| it.repaired)?;
        part("  time", Unit::Seconds, |it| it.total)?;
        part("    travelling", Unit::Seconds, |it| it.travelling)?;
        part("    being asked for", Unit::Seconds, |it| it.asking)?;
        part("    held in nodes and queues", Unit::Seconds, Route::held)?;
        part("  a direct link would take", Unit::Seconds, |it| it.direct)
    }
}
