//! The time between runs: the latest that the node had reason to believe, to check the next run's clock against.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Instant;
use tidewire_transaction::Lifetime;
use tokio::task::JoinHandle;
use tracing::warn;

use crate::downtime::{self, Uptime};
use crate::refutation_file::RefutationFile;
use crate::small_file;
use crate::steps_file::StepsFile;

/// Beside `time`, since earlier releases read that.
pub(crate) const UPTIME_FILE: &str = "uptime";
/// The same for the time that hiding went by. After a reboot that is ahead of `time`, until peers have confirmed it.
const EXPIRY_FILE: &str = "expiry";
/// For when that is damaged. The time cannot stand in for it: that may lag, which would bring back what has expired.
const EXPIRY_COPY: &str = "expiry.tidewire-copy";
/// No working clock runs fast by a thousandth.
const DRIFT_DIVISOR: u64 = 1000;

/// An earlier time, or none, only makes the node slower to delete and to notice a clock that is behind. So no trouble
/// with the file stops the node, and no client waits for it. A later one could confirm a clock that is ahead, and have
/// payments deleted, so every record has a checksum.
pub(crate) struct TimeFile {
    path: PathBuf,
    /// How stale the file may be: well within what clocks may differ by anyway.
    lag_max_ms: u64,
    pub time_ms: Option<u64>,
    /// At the start it is known only if the wall clock has been set ahead of it.
    pub expiry_ms: Option<u64>,
    /// When that was recorded. A stop may wait seconds for its peers before it saves.
    expiry_at: Instant,
    /// What the wall clock showed then, if it had been set ahead.
    stepped_ms: Option<u64>,
    steps: StepsFile,
    /// A file of its own, since earlier releases read this one.
    pub wrong_clock: RefutationFile,
    saved_ms: Option<u64>,
    saving: Option<JoinHandle<()>>,
}

impl TimeFile {
    /// The downtime is added if it is known. The wall clock shows `wall_ms`.
    pub fn load(data_dir: &Path, lifetime: &Lifetime, wall_ms: u64) -> Self {
        let path = data_dir.join("time");
        let recorded = |name| Uptime::now()?.read(&data_dir.join(name));
        let saved_ms = read(&path).unwrap_or_else(|error| {
            warn!(path = %path.display(), "cannot read when the node last ran: {error}");
            recorded(UPTIME_FILE).map(|(time_ms, _)| time_ms)
        });
        let time_ms = saved_ms.map(|saved_ms: u64| {
            let downtime_ms = Uptime::now().and_then(|uptime| uptime.since(&data_dir.join(UPTIME_FILE), saved_ms));
            downtime_ms.map_or(saved_ms, |downtime_ms| after_downtime(saved_ms, downtime_ms, wall_ms, lifetime))
        });
        let steps = StepsFile::new(data_dir, lifetime);
        let earlier = recorded_expiry(data_dir).into_iter().chain(steps.load());
        let expiry_ms = earlier.filter_map(|(then_ms, age_ms)| if_set_ahead(then_ms, age_ms, wall_ms, lifetime)).min();
        let wrong_clock = RefutationFile::load(data_dir);
        let (lag_max_ms, expiry_at) = (lag_max_ms(lifetime), Instant::now());
        Self {
            path,
            wrong_clock,
            lag_max_ms,
            time_ms,
            expiry_ms,
            expiry_at,
            stepped_ms: None,
            steps,
            saved_ms,
            saving: None,
        }
    }

    /// The pool is empty. If no time is on record either, hiding begins from this one.
    ///
    /// That is saved at once, since the clock may be set ahead, or the node killed, between the first payment and the next save.
    pub fn begin(&mut self, wall_ms: u64) {
        if self.time_ms.is_none() {
            self.expiry_ms = None;
            self.steps.clear();
            Uptime::now().inspect(|uptime| save_expiry(&self.path, uptime, wall_ms));
        }
    }

    pub fn record_expiry(&mut self, expiry_ms: Option<u64>, wall_ms: u64) {
        (self.expiry_ms, self.expiry_at) = (expiry_ms, Instant::now());
        self.stepped_ms = expiry_ms.is_none().then_some(wall_ms);
    }

    /// Saves in the background, if the file is stale.
    pub fn save_if_due(&mut self) {
        self.wrong_clock.save_if_due();
        let Some(time_ms) = self.time_ms else { return };
        let is_stale = self.saved_ms.is_none_or(|saved_ms| saved_ms.abs_diff(time_ms) > self.lag_max_ms);
        if is_stale && self.saving.as_ref().is_none_or(JoinHandle::is_finished) {
            self.saved_ms = Some(time_ms);
            self.saving = Some(tokio::task::spawn_blocking(self.saver()));
        }
    }

    /// Saves for the last time.
    pub async fn close(&mut self) {
        let saver = self.saver();
        let time = async {
            if let Some(saving) = self.saving.take() {
                let _ = saving.await;
            }
            let _ = tokio::task::spawn_blocking(saver).await;
        };
        tokio::join!(time, self.wrong_clock.close());
    }

    fn saver(&self) -> impl FnOnce() + use<> {
        let (path, time_ms, uptime) = (self.path.clone(), self.time_ms, Uptime::now());
        let by_now = |ms: u64| ms.saturating_add(self.expiry_at.elapsed().as_millis() as u64);
        let (step, steps) = (uptime.clone().zip(self.stepped_ms.map(by_now)), self.steps.clone());
        let expiry = uptime.zip(self.expiry_ms.map(by_now));
        move || {
            let Some(time_ms) = time_ms else { return };
            if let Some((uptime, expiry_ms)) = expiry {
                save_expiry(&path, &uptime, expiry_ms);
                steps.clear();
            }
            step.inspect(|(uptime, wall_ms)| steps.note(uptime, *wall_ms));
            save(&path, time_ms);
        }
    }
}

/// As far as the wall clock bears it out, unless that lags by more than clocks differ and drift: then it has been set back.
fn after_downtime(saved_ms: u64, downtime_ms: u64, wall_ms: u64, lifetime: &Lifetime) -> u64 {
    let surely_ms = saved_ms.saturating_add(downtime_ms - downtime_ms / DRIFT_DIVISOR);
    let is_set_back = surely_ms.saturating_sub(wall_ms) > lifetime.max_clock_error_ms.max(1000);
    if is_set_back { surely_ms } else { saved_ms + downtime_ms.min(wall_ms.saturating_sub(saved_ms)) }
}

/// What a time that was saved so long ago has come to, if the wall clock leads that by more than clocks differ and drift.
///
/// That matters only until all that was accepted before the step has had its time.
fn if_set_ahead(then_ms: u64, age_ms: u64, wall_ms: u64, lifetime: &Lifetime) -> Option<u64> {
    let now_ms = then_ms.checked_add(age_ms)?;
    let lead_max_ms = lifetime.max_clock_error_ms.max(1000) + age_ms / DRIFT_DIVISOR;
    (wall_ms.saturating_sub(now_ms) > lead_max_ms && age_ms <= age_max_ms(lifetime)).then_some(now_ms)
}

/// By then all has had its time that was accepted before the next save was due.
pub(crate) fn age_max_ms(lifetime: &Lifetime) -> u64 {
    lifetime.span_ms().saturating_add(lifetime.max_clock_error_ms).saturating_add(lag_max_ms(lifetime))
}

fn lag_max_ms(lifetime: &Lifetime) -> u64 {
    (lifetime.max_clock_error_ms / 4).max(1000)
}

fn read(path: &Path) -> io::Result<Option<u64>> {
    let parse = |text: String| {
        let time_ms = text.lines().next()?.parse().ok()?;
        (text == with_checksum(time_ms) || text == without_checksum(time_ms)).then_some(time_ms)
    };
    small_file::read(path)?.map(|text| parse(text).ok_or(io::Error::other("the file is damaged"))).transpose()
}

/// As 0.1.0 writes it.
fn without_checksum(time_ms: u64) -> String {
    format!("{time_ms}\n")
}

/// 0.1.0 allows only white space after the number, so each bit of the checksum is a space or a tab. In a file of its own
/// it could not be told whether damage had changed the number, or that release.
fn with_checksum(time_ms: u64) -> String {
    let line = without_checksum(time_ms);
    let checksum = format!("{:032b}", crc32fast::hash(line.as_bytes()));
    line + &checksum.replace('0', " ").replace('1', "\t")
}

/// The time that hiding last went by, and how long it is since.
pub(crate) fn recorded_expiry(data_dir: &Path) -> Option<(u64, u64)> {
    let name = if downtime::is_damaged(&data_dir.join(EXPIRY_FILE)) { EXPIRY_COPY } else { EXPIRY_FILE };
    Uptime::now()?.read(&data_dir.join(name))
}

fn save_expiry(time_path: &Path, uptime: &Uptime, expiry_ms: u64) {
    for name in [EXPIRY_COPY, EXPIRY_FILE] {
        uptime.save(&time_path.with_file_name(name), expiry_ms);
    }
}

fn save(path: &Path, time_ms: u64) {
    // First, so that whichever time a kill leaves has its uptime.
    let earlier_ms = read(path).ok().flatten();
    Uptime::now().inspect(|uptime| uptime.save_beside(&path.with_file_name(UPTIME_FILE), time_ms, earlier_ms));
    let text = with_checksum(time_ms);
    // A full disk needs it most, since only a time that is on record lets the next run delete anything.
    let in_place =
        || small_file::overwrite(path, &text).or_else(|_| small_file::overwrite(path, &without_checksum(time_ms)));
    if let Err(error) = small_file::replace(path, &text).or_else(|error| in_place().or(Err(error))) {
        warn!(path = %path.display(), "cannot record the time: {error}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: u64 = 3_600_000;

    /// Damages a file in every way. After each, a start with the clock three hours ahead must still know the time.
    fn assert_damage_confirms_no_wrong_clock(name: &str) {
        let folder = tempfile::tempdir().unwrap();
        let mut file = TimeFile::load(folder.path(), &Lifetime::default(), NOW_MS);
        file.time_ms = Some(NOW_MS);
        let began = Instant::now();
        file.record_expiry(Some(NOW_MS), NOW_MS);
        file.saver()();
        small_file::with_each_damage(&folder.path().join(name), || {
            let loaded = TimeFile::load(folder.path(), &Lifetime::default(), NOW_MS + 3 * HOUR_MS);
            // The uptime is shown in hundredths of a second.
            let right = NOW_MS..NOW_MS + began.elapsed().as_millis() as u64 + 50;
            let times = [loaded.time_ms, loaded.expiry_ms];
            assert!(times.iter().all(|ms| ms.is_some_and(|ms| right.contains(&ms))), "{times:?}");
        });
    }

    #[test]
    fn damage_to_the_time_confirms_no_wrong_clock() {
        assert_damage_confirms_no_wrong_clock("time");
    }

    #[test]
    fn nor_does_damage_to_the_uptime() {
        assert_damage_confirms_no_wrong_clock(UPTIME_FILE);
    }

    #[test]
    fn nor_to_the_time_that_hiding_went_by() {
        assert_damage_confirms_no_wrong_clock(EXPIRY_FILE);
    }

    /// After a reboot, hiding goes by the wall clock, while the time lags until peers confirm that.
    #[test]
    fn damage_to_that_brings_back_nothing_that_was_hidden() {
        let (folder, wall_ms) = (tempfile::tempdir().unwrap(), NOW_MS + HOUR_MS);
        let mut file = TimeFile::load(folder.path(), &Lifetime::default(), wall_ms);
        file.time_ms = Some(NOW_MS);
        file.record_expiry(Some(wall_ms), wall_ms);
        file.saver()();
        let hides_by = || TimeFile::load(folder.path(), &Lifetime::default(), wall_ms).expiry_ms;
        assert_eq!(hides_by(), None);
        std::fs::write(folder.path().join(EXPIRY_FILE), "").unwrap();
        assert_eq!(hides_by(), None, "W61: hiding has moved back");
    }

    #[test]
    #[should_panic(expected = "W63")]
    fn damage_to_both_its_copies_hides_nothing_that_was_accepted_before_a_step() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = TimeFile::load(folder.path(), &Lifetime::default(), NOW_MS);
        file.time_ms = Some(NOW_MS);
        file.record_expiry(Some(NOW_MS), NOW_MS);
        file.saver()();
        assert_eq!(hides_by(folder.path()), Some(0));
        [EXPIRY_FILE, EXPIRY_COPY].into_iter().for_each(|name| std::fs::write(folder.path().join(name), "").unwrap());
        assert_eq!(hides_by(folder.path()), Some(0), "W63: hiding goes by the clock that is ahead");
    }

    /// The time lags by an hour, as after a reboot, and then the clock is set ahead.
    #[test]
    fn damage_to_the_record_of_the_steps_brings_back_nothing_that_was_hidden_before_them() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = TimeFile::load(folder.path(), &Lifetime::default(), NOW_MS);
        file.time_ms = Some(NOW_MS);
        let hidden_ms = NOW_MS + HOUR_MS + 60_000;
        file.record_expiry(Some(hidden_ms), hidden_ms);
        file.saver()();
        run_ahead(folder.path(), 3);
        assert_eq!(hides_by(folder.path()), Some(1));
        std::fs::write(folder.path().join("clock-steps"), "").unwrap();
        assert_eq!(hides_by(folder.path()), Some(1), "hiding has moved back");
        run_ahead(folder.path(), 3);
        assert_eq!(hides_by(folder.path()), Some(1), "the next run has moved it back");
    }

    #[test]
    fn this_release_and_the_first_read_each_others_time_even_on_a_full_disk() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("time");
        save(&path, NOW_MS);
        assert_eq!(std::fs::read_to_string(&path).unwrap().trim().parse(), Ok(NOW_MS));
        std::fs::write(&path, "1800000000001\n").unwrap();
        assert_eq!(read(&path).unwrap(), Some(NOW_MS + 1));
        std::fs::create_dir(folder.path().join("time.new")).unwrap();
        save(&path, NOW_MS + 2);
        assert_eq!(read(&path).unwrap(), Some(NOW_MS + 2));
    }

    #[test]
    fn the_time_is_saved_even_if_no_file_can_be_made() {
        let folder = tempfile::tempdir().unwrap();
        save(&folder.path().join("time"), 1_800_000_000_000);
        std::fs::create_dir(folder.path().join("time.new")).unwrap();
        save(&folder.path().join("time"), 1_800_000_060_000);
        let loaded = TimeFile::load(folder.path(), &Lifetime::default(), 1_800_000_000_000);
        assert_eq!(loaded.saved_ms, Some(1_800_000_060_000));
    }

    /// The new time is of another length, so that it cannot be written in place either.
    #[test]
    fn a_save_of_the_time_that_does_not_end_leaves_the_downtime_known() {
        let folder = tempfile::tempdir().unwrap();
        save(&folder.path().join("time"), 1000);
        std::fs::create_dir(folder.path().join("time.new")).unwrap();
        [10_000, 20_000].into_iter().for_each(|time_ms| save(&folder.path().join("time"), time_ms));
        std::thread::sleep(std::time::Duration::from_millis(100));
        assert_eq!(TimeFile::load(folder.path(), &Lifetime::default(), 1050).time_ms, Some(1050));
    }

    #[tokio::test]
    async fn a_slow_stop_does_not_pass_for_a_clock_that_was_set_ahead() {
        let (folder, now_ms) = (tempfile::tempdir().unwrap(), 1_800_000_000_000);
        let lifetime = Lifetime { max_clock_error_ms: 1000, ..Lifetime::default() };
        let mut file = TimeFile::load(folder.path(), &lifetime, now_ms);
        file.time_ms = Some(now_ms);
        file.record_expiry(Some(now_ms), now_ms);
        std::thread::sleep(std::time::Duration::from_secs(2));
        file.close().await;
        assert_eq!(TimeFile::load(folder.path(), &lifetime, now_ms + 2000).expiry_ms, None);
    }

    #[tokio::test]
    async fn a_second_step_does_not_hide_what_was_accepted_after_the_first() {
        let (folder, lifetime, now_ms) = (tempfile::tempdir().unwrap(), Lifetime::default(), 1_800_000_000_000);
        // The file `expiry` is missing, which is as good as too old.
        for hours in 0..2 {
            let mut file = TimeFile::load(folder.path(), &lifetime, now_ms);
            file.time_ms = Some(now_ms);
            file.record_expiry(None, now_ms + hours * 3_600_000);
            file.close().await;
        }
        let expiry_ms = TimeFile::load(folder.path(), &lifetime, now_ms + 3_600_000).expiry_ms;
        assert!(expiry_ms.is_some_and(|ms| (now_ms..now_ms + 600_000).contains(&ms)), "{expiry_ms:?}");
    }

    /// A run in which the clock is so many hours ahead of what hiding goes by. The file `expiry` is as good as too old.
    fn run_ahead(folder: &Path, hours: u64) {
        let mut file = TimeFile::load(folder, &Lifetime::default(), NOW_MS);
        file.time_ms = Some(NOW_MS);
        file.record_expiry(None, NOW_MS + hours * HOUR_MS);
        file.saver()();
    }

    /// How many hours ahead the setting is that a start hides by, after a further step.
    fn hides_by(folder: &Path) -> Option<u64> {
        TimeFile::load(folder, &Lifetime::default(), NOW_MS + 9 * HOUR_MS).expiry_ms.map(|ms| (ms - NOW_MS) / HOUR_MS)
    }

    #[test]
    fn nor_does_it_after_damage_to_the_record_of_the_steps() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, path) = (folder.path(), folder.path().join("clock-steps"));
        (1..3).for_each(|hours| run_ahead(folder, hours));
        assert_eq!(hides_by(folder), Some(1));
        small_file::with_each_damage(&path, || assert_eq!(hides_by(folder), Some(0)));
        std::fs::write(path, "").unwrap();
        run_ahead(folder, 2);
        assert_eq!(hides_by(folder), Some(0));
    }

    #[test]
    fn nor_if_no_file_can_be_made() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join("clock-steps.new")).unwrap();
        (1..3).for_each(|hours| run_ahead(folder.path(), hours));
        assert_eq!(hides_by(folder.path()), Some(1));
    }

    #[test]
    fn a_clock_that_was_set_back_during_the_downtime_does_not_cut_that_short() {
        let time_ms = |wall_ms| after_downtime(1_000_000, 3_600_000, wall_ms, &Lifetime::default());
        assert_eq!(
            [1_600_000, 4_500_000, 4_600_000, 9_000_000].map(time_ms),
            [4_596_400, 4_500_000, 4_600_000, 4_600_000]
        );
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
