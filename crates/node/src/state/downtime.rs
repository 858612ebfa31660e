//! How long the node has been down, by a clock that nobody can set: the time since the machine was booted.
//!
//! Without it, a long downtime looks just like a wall clock that has been put forward, and peers that say it is the latter
//! bring back what has expired. After a reboot it tells only a part, and where `/proc` does not show it, nothing.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fmt, fs};

/// A reading of that clock.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Uptime {
    boot_id: String,
    ms: u64,
    /// A hash of what tells this machine from others, if it has that.
    pub machine: Option<u32>,
}

impl Uptime {
    pub fn now() -> Option<Self> {
        let id = fs::read_to_string("/etc/machine-id").ok().filter(|id| id.trim().len() == 32);
        Some(Self { machine: id.map(|id| crc32fast::hash(id.as_bytes())), ..Self::shown_in(Path::new("/proc"))? })
    }

    /// What tells this boot of the machine from any other.
    pub fn boot_id() -> Option<String> {
        Self::boot_id_in(Path::new("/proc"))
    }

    fn boot_id_in(proc: &Path) -> Option<String> {
        Some(fs::read_to_string(proc.join("sys/kernel/random/boot_id")).ok()?.trim().to_owned())
    }

    fn shown_in(proc: &Path) -> Option<Self> {
        let read = |name| fs::read_to_string(proc.join(name)).ok();
        let boot_id = Self::boot_id_in(proc)?;
        let seconds: f64 = read("uptime")?.split_whitespace().next()?.parse().ok()?;
        // A folder may move between containers, which can have an uptime of their own: as a file, or as an offset.
        let device = |name| fs::metadata(proc.join(name)).ok().map(|about| about.dev());
        let offset = boot_offset(&read("self/timens_offsets").unwrap_or_default());
        let ms = ((seconds - offset) * 1000.0) as u64;
        (device("uptime") == device(".")).then_some(Self { boot_id, ms, machine: None })
    }

    /// The reading of so long before.
    pub fn before(self, ms: u64) -> Self {
        Self { ms: self.ms.saturating_sub(ms), ..self }
    }

    /// How long ago the reading with this text was taken, if that was since the same boot.
    pub fn age_of(text: &str) -> Option<u64> {
        Self::now()?.since(text)
    }

    /// How long ago it was at least, if that was in an earlier boot of this machine. Some containers get a new boot ID and
    /// keep their host's uptime, so one that has not gone back may have run on.
    pub fn least_since_reboot(&self, text: &str, machine: u32) -> Option<u64> {
        let (_, then_ms) = text.split_once(' ').filter(|it| it.0 != self.boot_id && self.machine == Some(machine))?;
        Some(self.ms.checked_sub(then_ms.parse().ok()?).unwrap_or(self.ms))
    }

    fn since(&self, text: &str) -> Option<u64> {
        let (_, then_ms) = text.split_once(' ').filter(|(boot_id, _)| *boot_id == self.boot_id)?;
        self.ms.checked_sub(then_ms.parse().ok()?)
    }
}

impl fmt::Display for Uptime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.boot_id, self.ms)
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

    /// What a process sees of `/proc`. Without offsets, its kernel has no time namespaces.
    fn proc(uptime: &str, offsets: Option<&str>) -> tempfile::TempDir {
        let proc = tempfile::tempdir().unwrap();
        let files =
            [("sys/kernel/random/boot_id", Some("a\n")), ("uptime", Some(uptime)), ("self/timens_offsets", offsets)];
        for (path, text) in files.into_iter().filter_map(|(name, text)| Some((proc.path().join(name), text?))) {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
        }
        proc
    }

    #[test]
    fn a_move_into_a_time_namespace_is_no_downtime() {
        let views = [
            ("500.00 9.00\n", None),
            ("500.00 9.00\n", Some("monotonic           0         0\nboottime            0         0\n")),
            ("11300.50 9.00\n", Some("monotonic           7         0\nboottime        10800 500000000\n")),
            ("100.25 9.00\n", Some("monotonic           0         0\nboottime         -400 250000000\n")),
        ];
        for (uptime, offsets) in views {
            let uptime = Uptime::shown_in(proc(uptime, offsets).path());
            assert_eq!(uptime, Some(Uptime { boot_id: "a".into(), ms: 500_000, machine: None }), "{offsets:?}");
        }
    }

    /// A link stands in for the mount, which would take privileges.
    #[test]
    fn an_uptime_that_is_mounted_from_elsewhere_is_not_believed() {
        let proc = proc("", None);
        fs::remove_file(proc.path().join("uptime")).unwrap();
        std::os::unix::fs::symlink("/proc/uptime", proc.path().join("uptime")).unwrap();
        assert_eq!(Uptime::shown_in(proc.path()), None);
    }

    #[test]
    fn a_downtime_is_known_only_within_one_boot() {
        let uptime = |boot: &str, ms| Uptime { boot_id: boot.into(), ms, machine: None };
        let then = uptime("a", 100).to_string();
        let ages = [uptime("a", 900), uptime("b", 900), uptime("a", 99)].map(|now| now.since(&then));
        assert_eq!(ages, [Some(800), None, None]);
    }

    /// W1555.
    #[test]
    fn after_a_reboot_the_uptime_of_the_same_machine_is_a_part_of_the_downtime() {
        let readings =
            [("b", 60, Some(1)), ("b", 900, Some(1)), ("b", 60, Some(2)), ("b", 60, None), ("a", 60, Some(1))];
        let least = readings
            .map(|(boot, ms, machine)| Uptime { boot_id: boot.into(), ms, machine }.least_since_reboot("a 100", 1));
        assert_eq!(least, [Some(60), Some(800), None, None, None]);
    }
}
