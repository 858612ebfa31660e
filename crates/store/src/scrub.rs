//! Reading the whole pool slowly, to find the damage in records that nobody asks for.
//!
//! Such a record counts as held, so no peer is asked for it. Each segment is due a period after it has ended, or was last
//! read. The scrub takes them in turn, at the lowest even pace at which none is late. It only checks checksums. Those of
//! a segment's index come after its last record.
//!
//! Nothing records what an earlier run has read. So a segment of such a run keeps the deadline that its end gave it, and if
//! that has passed, is read soon.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crate::segment::Segment;
use crate::shared::Shared;

/// Less is not worth a read.
const STEP_BYTES_MIN: u64 = 256 << 10;
/// Time that was lost, to a pause or to other work, is not made up for beyond twice the pool's usual pace, within these bounds.
const STEP_BYTES_MAX: RangeInclusive<u64> = 16 << 20..=1 << 30;
/// What may be overdue at a start is read within this part of a period.
const OVERDUE_DIVISOR: u32 = 4;
/// The compactor may take so long to come round.
const SLACK: Duration = Duration::from_millis(1500);

pub(crate) struct Scrub {
    stepped_at: Instant,
    /// The numbers of the finished segments, each with when it is due. The first is being read.
    turns: VecDeque<(u64, Instant)>,
    /// No segment from this number on is among them.
    unlisted_from: u64,
    /// When the first was begun, and where its next record begins unless it has been rewritten.
    begun_at: Option<Instant>,
    bookmark: (Weak<Segment>, u32),
}

impl Scrub {
    pub fn new() -> Self {
        let (turns, unlisted_from, begun_at, bookmark) = Default::default();
        Self { stepped_at: Instant::now(), turns, unlisted_from, begun_at, bookmark }
    }

    /// One that begins with the segments of earlier runs. The wall clock shows `now_ms`.
    pub fn resumed(shared: &Shared, period: Duration, now: Instant, now_ms: u64) -> Self {
        let (period, folder) = (without_slack(period), shared.folder.upgrade());
        let segments = Vec::from_iter(shared.catalog().finished().map(|filed| filed.segment.clone()));
        let turn = |segment: &Arc<Segment>| {
            let times = segment.finished_rows().map(|rows| rows.times());
            let times = times.or_else(|| folder.as_ref()?.saved_times(segment.entry()));
            let age = times.map(|times| Duration::from_millis(now_ms.saturating_sub(times.latest_ms)));
            (segment.number(), now + age.and_then(|age| period.checked_sub(age)).unwrap_or(period / OVERDUE_DIVISOR))
        };
        let mut turns = Vec::from_iter(segments.iter().map(turn));
        turns.sort_by_key(|&(_, due_at)| due_at);
        let unlisted_from = segments.last().map_or(0, |last| last.number() + 1);
        Self { stepped_at: now, turns: turns.into(), unlisted_from, ..Self::new() }
    }

    /// Reads as much as is due.
    pub fn step(&mut self, shared: &Shared, period: Duration, now: Instant) {
        let period = without_slack(period);
        if self.turns.is_empty() {
            self.stepped_at = now;
        }
        while let Some(segment) = shared.catalog().first_finished_from(self.unlisted_from) {
            self.turns.push_back((segment.number(), now + period));
            self.unlisted_from = segment.number() + 1;
        }
        let Some(mut due) = self.bytes_due(shared, period, now) else { return };
        self.stepped_at = now;
        for _ in 0..self.turns.len() {
            let Some(&(number, _)) = self.turns.front().filter(|_| due > 0 && !shared.is_closing()) else { return };
            let (segment, begun_at) = (shared.catalog().segment(number), *self.begun_at.get_or_insert(now));
            if let Some(segment) = &segment {
                let Some((read, has_ended)) = self.read(shared, segment, due as u32) else { return };
                due = due.saturating_sub(read.into());
                if !has_ended {
                    return;
                }
                self.turns.push_back((number, begun_at + period));
            }
            self.turns.pop_front();
            self.begun_at = None;
        }
    }

    /// `None` if it is not worth a step yet.
    fn bytes_due(&self, shared: &Shared, period: Duration, now: Instant) -> Option<u64> {
        let (catalog, mut bytes, mut due, mut is_late) = (shared.catalog(), 0, 0, false);
        for &(number, due_at) in &self.turns {
            bytes += catalog.segment(number).map_or(0, |_| catalog.usage(number).size);
            let time_left = due_at.saturating_duration_since(self.stepped_at);
            let share = (now - self.stepped_at).div_duration_f64(time_left).min(1.0);
            due = due.max((bytes.saturating_sub(self.bookmark.1.into()) as f64 * share).ceil() as u64);
            is_late |= share == 1.0;
        }
        let usual = (bytes as f64 * SLACK.div_duration_f64(period).min(1.0)) as u64;
        let most = (2 * usual).clamp(*STEP_BYTES_MAX.start(), *STEP_BYTES_MAX.end());
        (due >= STEP_BYTES_MIN || is_late).then_some(due.clamp(1, most))
    }

    /// Returns how much it has read and whether that was the end, unless the disk failed.
    fn read(&mut self, shared: &Shared, segment: &Arc<Segment>, wanted: u32) -> Option<(u32, bool)> {
        let (marked, offset) = std::mem::take(&mut self.bookmark);
        let start = if marked.as_ptr() == Arc::as_ptr(segment) { offset } else { 0 };
        let mut scanner = segment.scan(start..u32::MAX);
        scanner.skim_to(start + wanted);
        scanner.check().inspect_err(|error| shared.report_failed_read(segment, error)).ok()?;
        if scanner.take_skipped() > 0 {
            shared.report_damage(segment);
        }
        let has_ended = scanner.offset() >= segment.records_end();
        if has_ended {
            // It is the compactor that tries a failed read again.
            let _ = shared.ask(segment, Segment::check_index);
        } else {
            self.bookmark = (Arc::downgrade(segment), scanner.offset());
        }
        Some((scanner.offset() - start, has_ended))
    }
}

fn without_slack(period: Duration) -> Duration {
    period - SLACK.min(period / 4)
}

#[cfg(test)]
mod tests {
    use tidewire_transaction::{Lifetime, Slice, Transaction};

    use super::*;
    use crate::{Config, Store};

    /// Each second of the test's own time brings a segment, and from the twelfth on one goes.
    fn seconds_until_found(damaged: u64, damaged_at: u64) -> Option<u64> {
        let (folder, lifetime) = (tempfile::tempdir().unwrap(), Lifetime { ttl_ms: 12_000, max_clock_error_ms: 0 });
        let mut store = Store::open(folder.path(), Config { max_size: 1 << 30, lifetime }, 0).unwrap();
        let (shared, mut scrub, began) = (store.reader().shared, Scrub::new(), Instant::now());
        let found_at = (0..damaged + 12).find(|&second| {
            let now_ms = 100_000 + 1024 * second;
            for serial in 0..5 {
                store.insert(&Transaction::new(now_ms, &[], &[serial; 60_000]).unwrap(), now_ms);
            }
            store.expire_before(Slice::containing(lifetime.oldest_alive_ms(now_ms)));
            store.tidy().unwrap();
            if second == damaged_at {
                let segment = shared.catalog().finished().nth(damaged as usize).unwrap().segment.clone();
                segment.file().write(100, b"rot").unwrap();
            }
            scrub.step(&shared, Duration::from_secs(6), began + Duration::from_secs(second));
            shared.catalog().stats().damage_found > 0
        });
        found_at.map(|second| second - damaged_at)
    }

    /// A pool of so many records of 60 kB, all admitted at 100 s by an earlier run. The last is damaged.
    fn reopened_with_damage(folder: &std::path::Path, count: u64) -> Store {
        let open = || Store::open(folder, Config { max_size: 1 << 30, lifetime: Lifetime::default() }, 0).unwrap();
        let mut store = open();
        for serial in 0..count {
            store.insert(&Transaction::new(100_000 + serial, &[], &[7; 60_000]).unwrap(), 100_000);
        }
        drop(store);
        let store = open();
        store.tidy().unwrap();
        let last = store.reader().shared.catalog().finished().last().unwrap().segment.clone();
        last.file().write(u64::from(last.records_end()) - 10, b"rot").unwrap();
        store
    }

    fn finds_damage_within(store: &Store, seconds: u64, period: Duration, now_ms: u64) -> bool {
        let (shared, began) = (store.reader().shared, Instant::now());
        let mut scrub = Scrub::resumed(&shared, period, began, now_ms);
        (0..=seconds).for_each(|second| scrub.step(&shared, period, began + Duration::from_secs(second)));
        shared.catalog().stats().damage_found > 0
    }

    #[test]
    fn a_restart_does_not_put_off_a_deadline_and_one_that_has_passed_is_made_up_for_soon() {
        for (now_ms, seconds) in [(150_000, 10), (170_000, 15)] {
            let folder = tempfile::tempdir().unwrap();
            let store = reopened_with_damage(folder.path(), 5);
            assert!(finds_damage_within(&store, seconds, Duration::from_secs(60), now_ms), "{now_ms}");
        }
    }

    #[test]
    fn a_pool_that_is_large_for_its_period_is_read_in_larger_steps() {
        let folder = tempfile::tempdir().unwrap();
        assert!(finds_damage_within(&reopened_with_damage(folder.path(), 700), 2, Duration::from_secs(2), 100_000));
    }

    #[test]
    fn damage_is_found_within_the_period_though_the_log_keeps_growing() {
        let delays =
            [(0, 2), (0, 3), (0, 4), (1, 4), (1, 5), (2, 5)].map(|(damaged, at)| seconds_until_found(damaged, at));
        assert!(delays.iter().all(|delay| delay.is_some_and(|seconds| seconds <= 6)), "{delays:?}");
    }
}
