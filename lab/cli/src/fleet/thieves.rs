//! Taking processor time from a machine, as a hypervisor does from a rented one.

use anyhow::Result;
use rand::Rng;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::thread;
use std::time::{Duration, Instant};

/// On average, each core is taken away once in this long.
const PERIOD: Duration = Duration::from_millis(30);

/// Keeps this thread, and all that it starts, to one of so many equal parts of its cores. Then takes a share of each of
/// those, until the process ends. Nodes are nicer than the threads that do so.
pub fn confine(part: usize, parts: usize, stolen: f64) -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    anyhow::ensure!(parts <= cores.len(), "{parts} machines need as many cores");
    let own = &cores[part * cores.len() / parts..(part + 1) * cores.len() / parts];
    // A thread starts on the cores of the one that starts it.
    for &core in own.iter().filter(|_| stolen > 0.0) {
        sched_setaffinity(None, &set_of(&[core]))?;
        thread::Builder::new().name("thief".into()).spawn(move || steal(stolen))?;
    }
    Ok(sched_setaffinity(None, &set_of(own))?)
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

fn steal(share: f64) {
    // The harness raises itself by less, where that is allowed at all.
    _ = rustix::process::setpriority_process(None, -20);
    let mut due = Instant::now();
    loop {
        let period = PERIOD.mul_f64(rand::rng().random_range(0.2..1.8));
        let began = Instant::now();
        while began.elapsed() < period.mul_f64(share) {}
        due += period;
        thread::sleep(due.saturating_duration_since(Instant::now()));
    }
}
