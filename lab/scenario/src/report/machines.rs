//! How each machine of a [fleet](crate::fleet) fared. None of it is judged: it says who slowed a run, and why.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use super::Spread;

/// Something that is read on every machine, every second.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gauge {
    /// From the OK, anywhere, to the last node here: the median of what was accepted in this second and no fault held back.
    Lag,
    /// The share of the cores' time that was not idle.
    Busy,
    /// The share that programs spent computing.
    Computing,
    /// The share that the kernel spent for them, mostly on sending, receiving and waking threads.
    Kernel,
    /// The share for which the hypervisor ran something else. It counts as busy too.
    Stolen,
    /// The share that was idle while something waited for the disk.
    DiskWait,
    /// The cores that the nodes used.
    Nodes,
    /// The share of the time for which the mean node's relay thread ran.
    RelayRunning,
    /// The share for which it had work, and waited for a core. For the rest it waits for a packet or a timer.
    RelayQueued,
    /// The cores that the harness used.
    Harness,
    /// How long the slowest node took to give its status, which waits its turn with the node's other work.
    Answer,
    /// What the nodes' sockets had received and the nodes had not read.
    Unread,
    /// The segments that those sockets received.
    Packets,
    /// The segments that they sent again.
    Resent,
    /// TCP's smoothed round trip, as the mean over links. It includes delayed acknowledgements.
    RoundTrip,
    /// The scenario's round trip for the same links.
    Intended,
    /// How much longer than intended the harness's own probes of other machines took.
    PathExcess,
}

/// The gauges of one machine. Those that could not be read are left out.
pub type Readings = BTreeMap<Gauge, f32>;

impl Gauge {
    /// In the order of a table's columns.
    pub const ALL: [Self; 17] = {
        use Gauge::*;
        [
            Lag,
            Busy,
            Computing,
            Kernel,
            Stolen,
            DiskWait,
            Nodes,
            RelayRunning,
            RelayQueued,
            Harness,
            Answer,
            Unread,
            Packets,
            Resent,
            RoundTrip,
            Intended,
            PathExcess,
        ]
    };

    /// A column's heading, and its unit.
    pub fn heading(self) -> (&'static str, &'static str) {
        match self {
            Self::Lag => ("lag", "ms"),
            Self::Busy => ("busy", "%"),
            Self::Computing => ("computing", "%"),
            Self::Kernel => ("kernel", "%"),
            Self::RelayRunning => ("running", "% of a relay"),
            Self::RelayQueued => ("queued", "% of a relay"),
            Self::Stolen => ("stolen", "%"),
            Self::DiskWait => ("disk", "%"),
            Self::Nodes => ("nodes", "cores"),
            Self::Harness => ("harness", "cores"),
            Self::Answer => ("answer", "ms"),
            Self::Unread => ("unread", "kB"),
            Self::Packets => ("packets", "a second"),
            Self::Resent => ("resent", "a second"),
            Self::RoundTrip => ("TCP RTT", "ms"),
            Self::Intended => ("intended", "ms"),
            Self::PathExcess => ("probes", "ms over"),
        }
    }

    /// Its reading among these, with as many digits as are worth reading.
    pub fn show(self, readings: &Readings) -> String {
        let digits = match self {
            Self::Nodes | Self::Harness => 2,
            Self::RelayRunning | Self::RelayQueued => 1,
            _ => 0,
        };
        readings.get(&self).map_or("-".into(), |value| format!("{value:.digits$}"))
    }
}

/// All the machines of a run, while the load lasted.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Machines {
    /// Each gauge's median over the machines.
    pub median: Machine,
    /// By how far they were behind the median at their worst, the furthest first. A mean would hide a stall among
    /// the machines that are merely distant.
    pub each: Vec<Machine>,
}

/// One machine.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// Its name, and its region if it has one.
    pub name: String,
    /// The share of the timed transactions that reached it last.
    pub last_for: f32,
    /// The means over its seconds.
    pub means: Readings,
    /// Only for the median and the slowest. The machines' own results have those of all.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub seconds: BTreeMap<u64, Readings>,
}

impl Machines {
    /// So many of the slowest are shown second by second.
    pub const SLOWEST: usize = 4;

    /// Compares machines, of which there is at least one.
    pub(crate) fn new(mut each: Vec<Machine>) -> Self {
        let mut by_second: BTreeMap<_, Vec<_>> = BTreeMap::new();
        each.iter().flat_map(|it| &it.seconds).for_each(|(&second, it)| by_second.entry(second).or_default().push(it));
        let median = Machine {
            name: "median".into(),
            last_for: median(each.iter().map(|machine| machine.last_for).collect()),
            means: sum_up(each.iter().map(|machine| &machine.means), median),
            seconds: by_second.into_iter().map(|(second, all)| (second, sum_up(all, median))).collect(),
        };
        let behind = |machine: &Machine| machine.worst_second(&median).map_or(0.0, |(_, lag, usual)| lag - usual);
        each.sort_by(|one, other| behind(other).total_cmp(&behind(one)));
        each.iter_mut().skip(Self::SLOWEST).for_each(|machine| machine.seconds.clear());
        Self { median, each }
    }

    /// Those that are shown second by second, but for the median.
    pub fn slowest(&self) -> &[Machine] {
        &self.each[..self.each.len().min(Self::SLOWEST)]
    }

    /// When a machine was furthest behind, and which of its gauges were out of line then.
    pub fn explain(&self, machine: &Machine) -> Option<String> {
        let (second, lag, usual) = machine.worst_second(&self.median)?;
        // While those transactions were on their way.
        let on_their_way = second..=second + 1 + (lag / 1e3) as u64;
        let then = mean_of(machine.seconds.range(on_their_way).map(|(_, it)| it));
        let suspects = [
            (Gauge::Stolen, 10.0, "the hypervisor took {}% of its cores"),
            (Gauge::Busy, 90.0, "its cores were {}% busy"),
            (Gauge::DiskWait, 20.0, "it waited for its disk {}% of the time"),
            (Gauge::Answer, 100.0, "a node took {} ms to answer"),
            (Gauge::PathExcess, 30.0, "its round trips were {} ms too long"),
            (Gauge::Resent, 200.0, "it sent {} segments a second again"),
        ];
        let found = suspects.iter().filter(|(gauge, limit, _)| then.get(gauge).is_some_and(|value| value >= limit));
        let causes: Vec<_> = found.map(|(gauge, _, words)| words.replace("{}", &gauge.show(&then))).collect();
        let cause =
            if causes.is_empty() { "Nothing was amiss on it".into() } else { format!("Then {}", causes.join(", ")) };
        Some(format!(
            "{} was furthest behind at {second} s: {lag:.0} ms, and the median {usual:.0}. {cause}.",
            machine.name
        ))
    }
}

impl Machine {
    pub(crate) fn new(name: String, last_for: f32, seconds: BTreeMap<u64, Readings>) -> Self {
        Self { name, last_for, means: mean_of(seconds.values()), seconds }
    }

    /// The second in which its lag was furthest above the median's, and those two lags.
    fn worst_second(&self, median: &Self) -> Option<(u64, f32, f32)> {
        let lag = |machine: &Self, second| machine.seconds.get(&second)?.get(&Gauge::Lag).copied();
        let lags = self.seconds.keys().filter_map(|&second| Some((second, lag(self, second)?, lag(median, second)?)));
        lags.max_by(|one, other| (one.1 - one.2).total_cmp(&(other.1 - other.2)))
    }
}

/// One figure for each gauge that any of these have.
fn sum_up<'a>(all: impl IntoIterator<Item = &'a Readings>, figure: fn(Vec<f32>) -> f32) -> Readings {
    let mut values: BTreeMap<_, Vec<_>> = BTreeMap::new();
    all.into_iter().flatten().for_each(|(&gauge, &value)| values.entry(gauge).or_default().push(value));
    values.into_iter().map(|(gauge, values)| (gauge, figure(values))).collect()
}

pub(crate) fn mean_of<'a>(all: impl IntoIterator<Item = &'a Readings>) -> Readings {
    sum_up(all, |values| values.iter().sum::<f32>() / values.len() as f32)
}

pub(crate) fn median(values: Vec<f32>) -> f32 {
    Spread::of(values.into_iter().map(f64::from).collect()).p50 as f32
}

impl Display for Machines {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let shown = || [&self.median].into_iter().chain(self.slowest());
        let mut row = |name: &str, cell: &dyn Fn(&Machine) -> String| {
            writeln!(out, "{name:<26}{}", shown().map(|it| format!("{:>14.13}", cell(it))).collect::<String>())
        };
        let word = |machine: &Machine, place| machine.name.split(' ').nth(place).unwrap_or_default().to_owned();
        row("The slowest machines", &|machine| word(machine, 0))?;
        row("  as means under load", &|machine| word(machine, 1))?;
        row("  reached last, %", &|machine| format!("{:.1}", 100.0 * machine.last_for))?;
        for gauge in Gauge::ALL.into_iter().filter(|gauge| self.median.means.contains_key(gauge)) {
            let (name, unit) = gauge.heading();
            row(&format!("  {name}, {unit}"), &|machine| gauge.show(&machine.means))?;
        }
        self.slowest().iter().filter_map(|it| self.explain(it)).try_for_each(|line| writeln!(out, "  {line}"))
    }
}
