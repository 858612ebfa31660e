//! This machine: what the nodes use of it, and whether it kept up.

use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tidewire_scenario::report::Spread;
use tidewire_scenario::{Footprint, Measurements, Usage};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};

use crate::node::{NODE_NICENESS, Node};

/// Timers that are later than this at p99 add to every hop about what the distance does.
const LATENESS_MAX: Duration = Duration::from_millis(50);
/// If the cores are busier than this for [`BUSY_READINGS`] in a row, the nodes are waiting for each other's.
const BUSY_PERCENT_MAX: f64 = 92.0;
const BUSY_READINGS: usize = 5;
const PULSE: Duration = Duration::from_millis(10);

/// Where it is allowed, raises the harness by as much as it lowers the nodes, so that they compete with other programs
/// as usual. Call it before starting threads.
pub(crate) fn take_precedence() {
    _ = rustix::process::setpriority_process(None, -NODE_NICENESS);
}

/// Readings of the machine, taken about once a second.
pub(crate) struct Gauges {
    system: System,
    /// The nodes, and last this process.
    meters: Vec<Meter>,
    footprints: Vec<Footprint>,
    measured: Duration,
    read_at: Instant,
    busy: BusyPercents,
    /// How late the timers of each runtime have been, in seconds.
    pulses: Vec<(&'static str, Arc<Mutex<Vec<f64>>>)>,
}

#[derive(Default)]
struct BusyPercents {
    steady: Vec<f64>,
    healing: Vec<f64>,
}

#[derive(Default, Clone)]
struct Meter {
    usage: Usage,
    /// The process at the last reading, and the milliseconds of CPU that it had used.
    last: Option<(Pid, u64)>,
}

impl Gauges {
    /// Starts feeling the pulse of some runtimes.
    pub fn new<'a>(nodes: usize, runtimes: impl IntoIterator<Item = (&'static str, &'a Handle)>) -> Self {
        let pulses = runtimes.into_iter().map(|(name, runtime)| {
            let lateness = Arc::default();
            runtime.spawn(feel_pulse(Arc::clone(&lateness)));
            (name, lateness)
        });
        let mut system = System::new();
        system.refresh_cpu_usage();
        let (meters, read_at) = (vec![Meter::default(); nodes + 1], Instant::now());
        Self {
            system,
            meters,
            footprints: Vec::new(),
            measured: Duration::ZERO,
            read_at,
            busy: BusyPercents::default(),
            pulses: pulses.collect(),
        }
    }

    /// Takes a reading. CPU time counts if the time since the last one `is_measured`.
    pub fn read(&mut self, nodes: &[Arc<Node>], is_measured: bool, is_healing: bool) {
        let ids = nodes.iter().map(|node| node.process_id()).chain([Some(std::process::id())]);
        let ids: Vec<_> = ids.map(|id| id.map(Pid::from_u32)).collect();
        let running: Vec<_> = ids.iter().flatten().copied().collect();
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&running), true, wanted);
        for (meter, id) in self.meters.iter_mut().zip(ids) {
            let Some(process) = id.and_then(|id| self.system.process(id)) else { continue };
            let (id, cpu_ms) = (process.pid(), process.accumulated_cpu_time());
            let before_ms = meter.last.replace((id, cpu_ms)).filter(|last| last.0 == id).map_or(0, |last| last.1);
            if is_measured {
                meter.usage.cpu += Duration::from_millis(cpu_ms.saturating_sub(before_ms));
            }
            meter.usage.peak_memory = meter.usage.peak_memory.max(high_water_mark(id).unwrap_or(process.memory()));
        }
        self.system.refresh_cpu_usage();
        let percents = if is_healing { &mut self.busy.healing } else { &mut self.busy.steady };
        percents.push(self.system.global_cpu_usage().into());
        let last_read_at = std::mem::replace(&mut self.read_at, Instant::now());
        if is_measured {
            self.measured += self.read_at - last_read_at;
            let processes = nodes.iter().filter_map(|node| self.system.process(Pid::from_u32(node.process_id()?)));
            let memory = processes.map(sysinfo::Process::memory).max().unwrap_or(0);
            self.footprints
                .push(Footprint { memory, disk: nodes.iter().map(|node| node.disk_used()).max().unwrap_or(0) });
        }
    }

    /// The CPU time that has counted so far: the nodes', and this process's.
    pub fn cpu_so_far(&self) -> [Duration; 2] {
        let (nodes, own) = self.meters.split_at(self.meters.len() - 1);
        [nodes, own].map(|meters| meters.iter().map(|meter| meter.usage.cpu).sum())
    }

    /// What the nodes used, and whether the machine kept up.
    pub fn finish(mut self) -> Measurements {
        let own = self.meters.pop().unwrap_or_default().usage;
        let usage = self.meters.iter().map(|meter| meter.usage).collect();
        let mut measurements = Measurements { usage, footprints: self.footprints, ..Measurements::default() };
        let Measurements { driver, overloads, heal_overloads, .. } = &mut measurements;
        // A machine that came back after the deadline has measured nothing.
        self.measured = self.measured.max(PULSE);
        driver.insert("cores used".into(), own.cpu.div_duration_f64(self.measured));
        let nodes_cpu: Duration = self.meters.iter().map(|meter| meter.usage.cpu).sum();
        driver.insert("cores used by nodes".into(), nodes_cpu.div_duration_f64(self.measured));

        // A heal takes all the cores that it can get, so finding them busy then is no fault in the run.
        for (percents, when, findings) in
            [(self.busy.steady, "", &mut *overloads), (self.busy.healing, " in a heal", heal_overloads)]
        {
            let stretches = percents.windows(BUSY_READINGS).map(|it| it.iter().sum::<f64>() / BUSY_READINGS as f64);
            let Some(busiest) = stretches.reduce(f64::max) else { continue };
            driver.insert(format!("machine at its busiest{when}, %"), busiest);
            if busiest > BUSY_PERCENT_MAX {
                findings.push(format!("the machine's cores were {busiest:.0}% busy for {BUSY_READINGS} s{when}"));
            }
        }
        for (name, lateness) in self.pulses {
            let late = Duration::from_secs_f64(Spread::of(std::mem::take(&mut lateness.lock())).p99);
            driver.insert(format!("{name} late at p99, ms"), late.as_secs_f64() * 1e3);
            if late > LATENESS_MAX {
                overloads.push(format!("the {name} ran {late:.0?} late at p99"));
            }
        }
        measurements
    }
}

async fn feel_pulse(lateness: Arc<Mutex<Vec<f64>>>) {
    let mut due = Instant::now();
    // Beats that a stall has swallowed are each counted, or a long stall would weigh no more than a short one.
    while Arc::strong_count(&lateness) > 1 {
        due += PULSE;
        sleep_until(due).await;
        lateness.lock().push(due.elapsed().as_secs_f64());
    }
}

/// The most memory that a process ever had resident, on a system that says.
fn high_water_mark(process: Pid) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().strip_suffix(" kB")?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}
