//! The settings that the wall clock has had since it was set ahead of the time that hiding goes by.
//!
//! The node accepts by each of them. So when the record of that time has grown too old to count, the next run must hide by
//! the earliest that is not, or a second step would take what was accepted after the first.

use std::path::{Path, PathBuf};
use tidewire_transaction::Lifetime;

use crate::downtime::Uptime;
use crate::small_file;
use crate::time_file::age_max_ms;

const SETTINGS_MAX: usize = 64;

/// A line for each, oldest first, with the last reading by it.
#[derive(Clone)]
pub(crate) struct StepsFile {
    path: PathBuf,
    lifetime: Lifetime,
}

impl StepsFile {
    pub fn new(data_dir: &Path, lifetime: &Lifetime) -> Self {
        Self { path: data_dir.join("clock-steps"), lifetime: *lifetime }
    }

    /// Each reading, and how long it is since.
    pub fn load(&self) -> Vec<(u64, u64)> {
        let Some(uptime) = Uptime::now() else { return Vec::new() };
        self.text().split_inclusive('\n').filter_map(|line| uptime.parse(line)).collect()
    }

    /// Adds a reading, in place of those that are too old, and of those by this setting or a later one.
    pub fn note(&self, uptime: &Uptime, wall_ms: u64) {
        let counts = |(then_ms, age_ms): (u64, u64)| {
            age_ms <= age_max_ms(&self.lifetime) && wall_ms.saturating_sub(then_ms.saturating_add(age_ms)) > 1000
        };
        let text = self.text();
        let kept = text.split_inclusive('\n').filter(|line| uptime.parse(line).is_some_and(counts));
        let text = kept.take(SETTINGS_MAX - 1).collect::<String>() + &uptime.line(wall_ms);
        // If that fails, the next run only knows less.
        let _ = small_file::replace(&self.path, &text);
    }

    /// Hiding goes by the wall clock again.
    pub fn clear(&self) {
        let _ = std::fs::remove_file(&self.path);
    }

    fn text(&self) -> String {
        small_file::read(&self.path).ok().flatten().unwrap_or_default()
    }
}
