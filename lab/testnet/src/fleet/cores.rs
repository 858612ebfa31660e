//! Where the time of this machine's cores goes, on a system that says.

use tidewire_scenario::report::{Gauge, Readings};

/// Ticks since the machine started, over all its cores.
#[derive(Clone, Copy, Default)]
pub(super) struct CoreTimes {
    all: u64,
    computing: u64,
    kernel: u64,
    idle: u64,
    disk_wait: u64,
    stolen: u64,
}

impl CoreTimes {
    pub fn read() -> Self {
        std::fs::read_to_string("/proc/stat").ok().and_then(|stat| Self::parse(&stat)).unwrap_or_default()
    }

    fn parse(stat: &str) -> Option<Self> {
        // The two after these are for guests of our own, and are part of the first two.
        let ticks: Vec<u64> =
            stat.split_whitespace().skip(1).take(8).map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let &[user, nice, system, idle, disk_wait, interrupts, soft_interrupts, stolen] = &ticks[..] else {
            return None;
        };
        let (computing, kernel) = (user + nice, system + interrupts + soft_interrupts);
        Some(Self { all: ticks.iter().sum(), computing, kernel, idle, disk_wait, stolen })
    }

    /// The gauges for the time since an earlier reading.
    pub fn since(self, earlier: Self) -> Readings {
        let rise = |ticks: fn(Self) -> u64| ticks(self).saturating_sub(ticks(earlier)) as f32;
        let percent = |ticks| 100.0 * rise(ticks) / rise(|it| it.all);
        let readings = [
            (Gauge::Busy, 100.0 - percent(|it| it.idle + it.disk_wait)),
            (Gauge::Computing, percent(|it| it.computing)),
            (Gauge::Kernel, percent(|it| it.kernel)),
            (Gauge::Stolen, percent(|it| it.stolen)),
            (Gauge::DiskWait, percent(|it| it.disk_wait)),
        ];
        readings.into_iter().filter(|(_, value)| value.is_finite()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_busy_and_waiting_for_the_disk_is_not() {
        let [earlier, later] =
            ["cpu 5 5 5 5 5 5 5 5 0 0\ncpu0 1", "cpu 15 15 15 20 15 5 5 50 7 0\ncpu0 2"].map(CoreTimes::parse);
        let readings = [
            (Gauge::Busy, 75.0),
            (Gauge::Computing, 20.0),
            (Gauge::Kernel, 10.0),
            (Gauge::Stolen, 45.0),
            (Gauge::DiskWait, 10.0),
        ];
        assert_eq!(later.unwrap().since(earlier.unwrap()), readings.into());
        assert!(CoreTimes::default().since(CoreTimes::default()).is_empty());
    }
}
