//! The settings that the wall clock has had since it was set ahead of the time that hiding goes by.
//!
//! The node accepts by each of them. So when the record of that time has grown too old to count, the next run must hide by
//! the earliest that is not, or a second step would take what was accepted after the first.

use std::path::Path;
use tidewire_transaction::Lifetime;

use crate::downtime::Uptime;
use crate::small_file::{self, Reserved};
use crate::time_file::{UPTIME_FILE, age_max_ms, recorded_expiry};

const SETTINGS_MAX: usize = 64;
/// For a dozen of them, on a full disk.
const ROOM: usize = 1024;

/// A line for each, oldest first, with the last reading by it.
#[derive(Clone)]
pub(crate) struct StepsFile {
    file: Reserved,
    lifetime: Lifetime,
}

impl StepsFile {
    pub fn new(data_dir: &Path, lifetime: &Lifetime) -> Self {
        Self { file: Reserved::new(data_dir.join("clock-steps"), ROOM), lifetime: *lifetime }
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
        let _ = self.file.save(&text);
    }

    /// Hiding goes by the wall clock again.
    pub fn clear(&self) {
        let _ = self.file.remove();
    }

    fn text(&self) -> String {
        let Some(text) = small_file::read(&self.file.path).unwrap_or(Some(String::new())) else { return String::new() };
        let intact: String = small_file::intact_lines(&text).map(small_file::line_with_checksum).collect();
        if !intact.is_empty() && intact == text.trim_end_matches(' ') {
            return intact;
        }
        self.stand_in().unwrap_or_default() + &intact
    }

    /// For damaged lines: the last time that the node believed, or what hiding had come to by then if that is later, as
    /// after a reboot. No step is behind either, so it denies nothing.
    fn stand_in(&self) -> Option<String> {
        let (uptime, data_dir) = (Uptime::now()?, self.file.path.parent()?);
        let (believed_ms, age_ms) = uptime.read(&data_dir.join(UPTIME_FILE))?;
        let hidden_ms = recorded_expiry(data_dir).map_or(0, |(ms, age)| ms.saturating_add(age).saturating_sub(age_ms));
        Some(uptime.before(age_ms).line(believed_ms.max(hidden_ms)))
    }
}
