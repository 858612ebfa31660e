//! How long the nodes' relay threads have run, and how long they have waited for a core, on a system that says.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;
use tidewire_scenario::report::{Gauge, Readings};

/// By process.
#[derive(Clone, Default)]
pub(super) struct RelayThreads(HashMap<u32, Thread>);

#[derive(Clone)]
struct Thread {
    folder: PathBuf,
    running_ns: u64,
    queued_ns: u64,
}

impl RelayThreads {
    /// Takes the next reading.
    pub fn read(&self, processes: impl Iterator<Item = u32>) -> Self {
        let read = |process| {
            let folder = self.0.get(&process).map(|it| it.folder.clone()).or_else(|| find(process))?;
            let text = fs::read_to_string(folder.join("schedstat")).ok()?;
            let mut times = text.split(' ').map(|it| it.parse().ok());
            Some((process, Thread { folder, running_ns: times.next()??, queued_ns: times.next()?? }))
        };
        Self(processes.filter_map(read).collect())
    }

    /// The means over the threads that both readings have.
    pub fn since(&self, earlier: &Self, elapsed: Duration) -> Readings {
        let pairs: Vec<_> = self.0.iter().filter_map(|(process, now)| Some((now, earlier.0.get(process)?))).collect();
        let percent = |time: fn(&Thread) -> u64| {
            let rise: u64 = pairs.iter().map(|(now, then)| time(now).saturating_sub(time(then))).sum();
            100.0 * Duration::from_nanos(rise).div_duration_f32(elapsed) / pairs.len() as f32
        };
        [(Gauge::RelayRunning, percent(|it| it.running_ns)), (Gauge::RelayQueued, percent(|it| it.queued_ns))].into()
    }
}

fn find(process: u32) -> Option<PathBuf> {
    let mut folders = fs::read_dir(format!("/proc/{process}/task")).ok()?.flatten().map(|it| it.path());
    folders.find(|folder| fs::read_to_string(folder.join("comm")).is_ok_and(|name| name.trim_end() == "relay"))
}
