//! The time between runs: the latest that the node had reason to believe, to check the next run's clock against.

use std::path::{Path, PathBuf};
use tidewire_transaction::Lifetime;
use tokio::task::JoinHandle;
use tracing::warn;

use crate::downtime::Uptime;
use crate::refutation_file::RefutationFile;
use crate::small_file;

/// Beside `time`, since earlier releases read that.
const UPTIME_FILE: &str = "uptime";

/// An earlier time, or none, only makes the node slower to delete and to notice a clock that is behind. So no trouble
/// with the file stops the node, and no client waits for it.
pub(crate) struct TimeFile {
    path: PathBuf,
    /// How stale the file may be: well within what clocks may differ by anyway.
    lag_max_ms: u64,
    pub time_ms: Option<u64>,
    /// A file of its own, since earlier releases read this one.
    pub wrong_clock: RefutationFile,
    saved_ms: Option<u64>,
    saving: Option<JoinHandle<()>>,
}

impl TimeFile {
    /// The downtime is added if it is known, but only as far as the wall clock, which shows `wall_ms`, bears it out.
    pub fn load(data_dir: &Path, lifetime: &Lifetime, wall_ms: u64) -> Self {
        let path = data_dir.join("time");
        let parse = |text: String| text.trim().parse().map_err(std::io::Error::other);
        let saved_ms = small_file::read(&path).and_then(|text| text.map(parse).transpose()).unwrap_or_else(|error| {
            warn!(path = %path.display(), "cannot read when the node last ran: {error}");
            None
        });
        let time_ms = saved_ms.map(|saved_ms: u64| {
            let downtime_ms = Uptime::now().and_then(|uptime| uptime.since(&data_dir.join(UPTIME_FILE), saved_ms));
            saved_ms + downtime_ms.unwrap_or(0).min(wall_ms.saturating_sub(saved_ms))
        });
        let wrong_clock = RefutationFile::load(data_dir);
        Self {
            path,
            wrong_clock,
            lag_max_ms: (lifetime.max_clock_error_ms / 4).max(1000),
            time_ms,
            saved_ms,
            saving: None,
        }
    }

    /// Saves in the background, if the file is stale.
    pub fn save_if_due(&mut self) {
        self.wrong_clock.save_if_due();
        let Some(time_ms) = self.time_ms else { return };
        let is_stale = self.saved_ms.is_none_or(|saved_ms| saved_ms.abs_diff(time_ms) > self.lag_max_ms);
        if is_stale && self.saving.as_ref().is_none_or(JoinHandle::is_finished) {
            let path = self.path.clone();
            self.saved_ms = Some(time_ms);
            self.saving = Some(tokio::task::spawn_blocking(move || save(&path, time_ms)));
        }
    }

    /// Saves for the last time.
    pub async fn close(&mut self) {
        self.wrong_clock.close().await;
        if let Some(saving) = self.saving.take() {
            let _ = saving.await;
        }
        if let Some(time_ms) = self.time_ms {
            save(&self.path, time_ms);
        }
    }
}

fn save(path: &Path, time_ms: u64) {
    let (text, uptime) = (format!("{time_ms}\n"), Uptime::now());
    // A full disk needs it most, since only a time that is on record lets the next run delete anything.
    if let Err(error) =
        small_file::replace(path, &text).or_else(|error| small_file::overwrite(path, &text).or(Err(error)))
    {
        warn!(path = %path.display(), "cannot record the time: {error}");
    }
    if let Some(uptime) = uptime {
        uptime.save(&path.with_file_name(UPTIME_FILE), time_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_is_saved_even_if_no_file_can_be_made() {
        let folder = tempfile::tempdir().unwrap();
        save(&folder.path().join("time"), 1_800_000_000_000);
        std::fs::create_dir(folder.path().join("time.new")).unwrap();
        save(&folder.path().join("time"), 1_800_000_060_000);
        assert_eq!(TimeFile::load(folder.path(), &Lifetime::default(), 0).time_ms, Some(1_800_000_060_000));
    }

    #[test]
    fn the_downtime_is_added_as_far_as_the_wall_clock_bears_it_out() {
        let folder = tempfile::tempdir().unwrap();
        save(&folder.path().join("time"), 1000);
        std::thread::sleep(std::time::Duration::from_millis(100));
        let load = |wall_ms| TimeFile::load(folder.path(), &Lifetime::default(), wall_ms).time_ms.unwrap();
        assert_eq!([load(0), load(1050)], [1000, 1050]);
        assert!((1080..3_600_000).contains(&load(u64::MAX)));
    }
}
