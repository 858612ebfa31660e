//! How long the node has been down, by a clock that nobody can set: the time since the machine was booted.
//!
//! Without it, a long downtime looks just like a wall clock that has been put forward, and peers that say it is the latter
//! bring back what has expired. It tells nothing after a reboot, or where `/proc` does not show it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::small_file;

/// A reading of that clock.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Uptime {
    boot_id: String,
    ms: u64,
}

impl Uptime {
    pub fn now() -> Option<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().to_owned();
        let seconds: f64 = fs::read_to_string("/proc/uptime").ok()?.split_whitespace().next()?.parse().ok()?;
        // A folder may move between containers, which can have an uptime of their own: as a file, or as an offset.
        let device = |path| fs::metadata(path).ok().map(|about| about.dev());
        let offset = boot_offset(&fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default());
        let ms = ((seconds - offset) * 1000.0) as u64;
        (device("/proc/uptime") == device("/proc")).then_some(Self { boot_id, ms })
    }

    /// Records that the node had reached this time by then. If that fails, the next run only knows less.
    ///
    /// It is not synced, since it is of no use after a loss of power.
    pub fn save(&self, path: &Path, time_ms: u64) {
        let _ = fs::write(path, format!("{time_ms} {} {}\n", self.boot_id, self.ms));
    }

    /// How long it is since this very time was [saved](Self::save), if that was since the same boot.
    pub fn since(&self, path: &Path, time_ms: u64) -> Option<u64> {
        let text = small_file::read(path).ok()??;
        let then_ms = text.strip_prefix(&format!("{time_ms} {} ", self.boot_id))?.strip_suffix('\n')?;
        self.ms.checked_sub(then_ms.parse().ok()?)
    }
}

/// The seconds that a time namespace adds to the uptime.
fn boot_offset(offsets: &str) -> f64 {
    let numbers = offsets.lines().find_map(|line| line.strip_prefix("boottime")).unwrap_or_default().split_whitespace();
    numbers.zip([1.0, 1e-9]).map(|(number, unit)| number.parse().unwrap_or(0.0) * unit).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_downtime_is_known_only_within_one_boot_and_for_the_time_that_was_saved_with_it() {
        let folder = tempfile::tempdir().unwrap();
        let (path, uptime) = (folder.path().join("uptime"), |boot: &str, ms| Uptime { boot_id: boot.into(), ms });
        assert_eq!(uptime("a", 900).since(&path, 5), None);
        uptime("a", 100).save(&path, 5);
        assert_eq!(uptime("a", 900).since(&path, 5), Some(800));
        assert_eq!(uptime("b", 900).since(&path, 5), None);
        assert_eq!(uptime("a", 900).since(&path, 6), None);
        assert_eq!(uptime("a", 99).since(&path, 5), None);
    }
}
